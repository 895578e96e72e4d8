//! Taking unread events from one cluster to the next: through a backup, or through the player store,
//! where `save-disks` has left them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use surefoot_game::{Era, MAX_EVENT_BYTES};
use surefoot_node::admin::{Request, Response};
use surefoot_node::events::{
    self, CarriedEvents, EventCursor, EventPage, MAX_UNACKNOWLEDGED_EVENTS,
};
use surefoot_service::Failures;
use surefoot_wire::{Epoch, ShardId};

use super::caller::Shared;
use super::event_cursor::Cursor;
use super::store_loss::with_store;
use crate::api::{Event, EventsImport, EventsImported, UnreadEvents};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// All of a shard's events that have not been acknowledged. It acknowledges none.
#[utoipa::path(get, path = "/v1/shards/{shard}/events", tag = "backup",
    params(("shard" = u16, Path)), responses((status = 200, body = UnreadEvents)))]
pub async fn export_events(
    State(hub): Shared,
    Path(shard): Path<ShardId>,
) -> Answer<Json<UnreadEvents>> {
    let EventPage { events, dropped, next, .. } = whole_page(&hub, shard).await?;
    let events = events.into_iter().map(|it| Event::new(it, None)).collect();
    let cursor = Cursor { cluster: hub.cluster.id, shards: [(shard, next)].into() };
    Ok(Json(UnreadEvents { events, dropped, cursor: Some(cursor.write()) }))
}

/// Put exported events in front of a shard's own.
///
/// A shard takes one such request in each era, so a repeat does nothing. Nor does one with the
/// `cursor` of this very shard, which may have given later events of the same players since.
/// With another cluster's `cursor`, it leaves out any that could come after later ones of their players,
/// and counts those as dropped. Without a `cursor` it takes all, whatever their order.
#[utoipa::path(put, path = "/v1/shards/{shard}/events", tag = "backup",
    params(("shard" = u16, Path), EventsImport), request_body = UnreadEvents,
    responses((status = 200, body = EventsImported)))]
pub async fn import_events(
    State(hub): Shared,
    Path(shard): Path<ShardId>,
    Query(EventsImport { era }): Query<EventsImport>,
    Json(UnreadEvents { events, dropped, cursor }): Json<UnreadEvents>,
) -> Answer<Json<EventsImported>> {
    let present = whole_page(&hub, shard).await?.next;
    let fits = |it: &Event| {
        hub.cluster.shard_of(it.session) == shard
            && it.tick.era() < era
            && it.hex.len() <= MAX_EVENT_BYTES
            && it.index < u32::MAX
    };
    if era == Era(0) || era > present.era {
        return Err(Refusal::bad_request(
            "`era` must be one that a restore has begun in this shard",
        ));
    } else if events.len() > MAX_UNACKNOWLEDGED_EVENTS {
        let why = format!(
            "a shard keeps {MAX_UNACKNOWLEDGED_EVENTS} events: count the older ones as `dropped`"
        );
        return Err(Refusal::bad_request(why));
    } else if let Some(unfit) = events.iter().find(|it| !fits(it)) {
        return Err(Refusal::bad_request(format!(
            "an event of player {} is of another shard, is not from before `era`, or is no exported event",
            unfit.session
        )));
    }
    let may_be_late = cursor.is_some();
    // Those that such a shard no longer has, the backend has acknowledged, or is told of as a gap.
    // They stay dropped after a loss too, since that also takes the record of what has been read.
    if Cursor::read(cursor, hub.cluster.id)?.shards.contains_key(&shard) {
        return Ok(Json(EventsImported { left_out: 0 }));
    }
    let events = events.into_iter().map(events::Event::from).collect();
    let left_out =
        carry(&hub, (shard, era), CarriedEvents { events, dropped }, may_be_late).await?;
    Ok(Json(EventsImported { left_out }))
}

/// The shard first takes what the store keeps for it.
async fn whole_page(hub: &Arc<Hub>, shard: ShardId) -> Answer<EventPage> {
    if shard.0 >= hub.cluster.shards {
        return Err(Refusal::not_found(format!("there are {} shards", hub.cluster.shards)));
    }
    loop {
        let request = Request::Events { shard, after: EventCursor::default(), limit: usize::MAX };
        let page = match hub.ask_one(request).await? {
            Response::Events(page) => page,
            other => return Err(Refusal::unexpected(&other)),
        };
        match Awaited::of(hub).by(shard, page.next) {
            Some(era) => take_from_store(hub, shard, era).await?,
            None => return Ok(page),
        }
    }
}

/// The shards for which `save-disks` has left events in the store.
pub(super) struct Awaited(Option<(Era, BTreeSet<ShardId>)>);

impl Awaited {
    pub fn of(hub: &Hub) -> Awaited {
        Awaited(hub.coordinator.kept_events())
    }

    /// The adoption's era, if a shard whose count has come to `at` has yet to take its own. Until it
    /// has, none of its events may be shown, or a player's later ones would come first.
    pub fn by(&self, shard: ShardId, at: EventCursor) -> Option<Era> {
        let (era, shards) = self.0.as_ref()?;
        (shards.contains(&shard) && !at.has_carried(*era)).then_some(*era)
    }
}

/// Has each shard that this server leads take its events from the store, so that they are counted and
/// replicated whether or not a backend asks.
pub async fn take_kept_events(hub: Arc<Hub>) {
    let (mut taken_in, mut failures) = (BTreeMap::new(), Failures::default());
    loop {
        let (adoption, shards) = hub.coordinator.kept_events().unwrap_or_default();
        for shard in shards {
            // A later era may go on from a replica that had yet to take them.
            let era = hub.coordinator.read(|map| map.placements.get(&shard).map(|it| it.1.era));
            let is_ours = hub.leader(shard).is_some_and(|it| it.worker.server == hub.me.id);
            if !is_ours || taken_in.get(&(adoption, shard)).copied() >= era {
                continue;
            }
            let why = match whole_page(&hub, shard).await {
                Ok(page) => {
                    taken_in.insert((adoption, shard), page.next.era);
                    continue;
                }
                Err(Refusal(_, why)) => why,
            };
            if failures.is_new(&why) {
                tracing::warn!("an earlier cluster's events wait in the store: {why}");
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn take_from_store(hub: &Arc<Hub>, shard: ShardId, era: Era) -> Answer<()> {
    let read =
        move |hub: &Hub| Ok((hub.store.describe()?, hub.store.kept_events(hub.cluster.id, shard)?));
    let (store, kept) = with_store(hub, read).await?;
    // Until the shard has written to this copy of the store, `save-disks` may still fill it.
    let serial = store.and_then(|it| it.serials.get(usize::from(shard.0)).copied());
    if !serial.is_some_and(|it| it.era >= era && it.epoch > Epoch(0)) {
        return Err(Refusal::unavailable("the shard has yet to write to the player store"));
    }
    let promised = hub.coordinator.kept_counts(era).remove(&shard).unwrap_or_default();
    // No event of this shard has been shown yet.
    carry(hub, (shard, era), kept.into_carried(&promised), false).await?;
    with_store(hub, move |hub| hub.store.forget_events(hub.cluster.id, (shard, era))).await
}

/// Returns how many were left out.
async fn carry(
    hub: &Hub,
    (shard, era): (ShardId, Era),
    carried: CarriedEvents,
    may_be_late: bool,
) -> Answer<u32> {
    let request = Request::CarryEvents { shard, era, carried: carried.into(), may_be_late };
    match hub.ask_while_answered(&[request]).await.remove(0)? {
        Response::LeftOut(count) => Ok(count),
        other => Err(Refusal::unexpected(&other)),
    }
}
