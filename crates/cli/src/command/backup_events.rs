//! The unread events in a backup.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use surefoot_game::Era;
use surefoot_node::events::CarriedEvents;
use surefoot_node::map::Cluster;
use surefoot_wire::ShardId;

use super::say;
use crate::AdminClient;
use crate::api::{Event, EventsImport, UnreadEvents};

const ERA_SHOWN_WITHIN: Duration = Duration::from_secs(10);

/// Gives each shard the events of its players, in the era that the restore has begun `after` that one.
/// The backup's shards may be other ones than the cluster's.
pub fn restore(
    client: &AdminClient,
    cluster: &Cluster,
    after: Era,
    backup: BTreeMap<ShardId, UnreadEvents>,
) -> Result<()> {
    if backup.is_empty() {
        return Ok(());
    }
    let total: usize = backup.values().map(|it| it.events.len()).sum();
    let mut shards = BTreeMap::<ShardId, CarriedEvents>::new();
    for (from, UnreadEvents { events, dropped, .. }) in &backup {
        // Nothing says whose the dropped ones were.
        let nearest = events.first().map(|it| cluster.shard_of(it.session));
        let gap = &mut shards
            .entry(nearest.unwrap_or(ShardId(from.0 % cluster.shards)))
            .or_default()
            .dropped;
        *gap = gap.saturating_add(*dropped);
        for event in events {
            shards
                .entry(cluster.shard_of(event.session))
                .or_default()
                .events
                .push(event.clone().into());
        }
    }
    let (eras, mut kept, mut late) = (eras_after(client, after)?, 0, 0);
    for (shard, all) in shards {
        let mut carried = CarriedEvents::default();
        carried.extend(all);
        kept += carried.events.len();
        let unread = UnreadEvents {
            events: carried.events.into_iter().map(|it| Event::new(it, None)).collect(),
            dropped: carried.dropped,
            // Any shard's says which cluster they are of.
            cursor: backup.get(&shard).or(backup.values().next()).and_then(|it| it.cursor.clone()),
        };
        let how = EventsImport { era: eras[usize::from(shard.0)] };
        let imported = client.import_events(shard, &unread, how);
        late += imported.with_context(|| format!("shard {}", shard.0))?.left_out as usize;
    }
    say(&format!(
        "Restored {} unread events, unless the backup is of this cluster, which keeps its own.",
        kept - late
    ))?;
    if late > 0 {
        say(&format!(
            "{late} more are left out, because your backend may have read later events of their players. \
             It is told of gaps, and the file still holds them."
        ))?;
    }
    match total - kept {
        0 => Ok(()),
        left => say(&format!(
            "{left} more have no room in its shards. The backend is told of them as gaps."
        )),
    }
}

/// The server that answers may not have heard of the new era yet.
fn eras_after(client: &AdminClient, after: Era) -> Result<Vec<Era>> {
    let asked_at = Instant::now();
    loop {
        let eras = Vec::from_iter(client.status()?.shards.iter().map(|it| it.era));
        if eras.iter().all(|it| *it > after) {
            return Ok(eras);
        }
        ensure!(asked_at.elapsed() < ERA_SHOWN_WITHIN, "the status does not show the new era");
        std::thread::sleep(ERA_SHOWN_WITHIN / 100);
    }
}
