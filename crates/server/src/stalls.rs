//! Stalled shards in words, for the log, the readiness check and the command line.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surefoot_node::status::{ShardHealth, ShardStatus};

use crate::hub::Hub;

/// What an operator does about a stall. The dashboard says the same.
pub const REMEDY: &str = "Bring those servers back, with their disks, and see that the player \
    store answers. If the shards still do not resume, run `surefoot accept-loss`, which changes nothing without --yes.";

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A cluster that is starting looks stalled until its servers have heard from each other.
const CHECKS_BEFORE_LOGGING: u32 = 3;
const CHECKS_BETWEEN_REMINDERS: u32 = 60;

/// One line for each reason, with the shards that it has stalled.
pub fn describe(shards: &[ShardStatus]) -> Vec<String> {
    let mut by_reason = BTreeMap::<_, Vec<_>>::new();
    for shard in shards {
        if let ShardHealth::Stalled(reason) = &shard.health {
            by_reason.entry(reason).or_default().push(shard.id.0.to_string());
        }
    }
    by_reason.iter().map(|(why, shards)| format!("Stalled: {}: {why}", shards.join(" "))).collect()
}

/// The whole stall in one line, with its remedy. `None` if no shard is stalled.
pub fn headline(shards: &[ShardStatus]) -> Option<String> {
    let mut stalled = shards.iter().filter_map(|shard| match &shard.health {
        ShardHealth::Stalled(reason) => Some((shard.id.0, reason)),
        _ => None,
    });
    let (first, reason) = stalled.next()?;
    Some(format!(
        "{} of {} shards are stalled, and their players cannot move. `surefoot status` names the \
         servers that each waits for (shard {first}: {reason}). {REMEDY}",
        1 + stalled.count(),
        shards.len(),
    ))
}

/// Logs a stall when it begins, every minute while it lasts, and when it ends.
pub async fn log(hub: Arc<Hub>) {
    let mut checks_stalled = 0_u32;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let Some(status) = hub.status().await else { continue };
        let Some(headline) = headline(&status.shards) else {
            if std::mem::take(&mut checks_stalled) >= CHECKS_BEFORE_LOGGING {
                tracing::info!("no shard is stalled any more");
            }
            continue;
        };
        checks_stalled += 1;
        if checks_stalled % CHECKS_BETWEEN_REMINDERS == CHECKS_BEFORE_LOGGING {
            tracing::error!("{headline}");
        }
    }
}
