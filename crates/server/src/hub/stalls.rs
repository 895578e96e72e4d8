//! Stalled shards in words, for the log, the readiness check and the command line.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surefoot_node::status::{ServerStatus, ShardHealth, ShardStatus};
use surefoot_wire::ShardId;

use crate::hub::Hub;

/// What an operator does about a stall. The dashboard says the same.
const REMEDY: &str = "Start any server that is down, with its disk. If that is not enough, \
    run `surefoot resume` if the disks and the coordinator are the latest. It refuses shards whose \
    servers crashed without `node.saved = \"disk\"`. For those, or if you cannot tell, run \
    `surefoot accept-loss`. Neither changes anything without --yes.";

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A cluster that is starting looks stalled until its servers have heard from each other.
const CHECKS_BEFORE_LOGGING: u32 = 3;
const CHECKS_BETWEEN_REMINDERS: u32 = 60;

/// No era can begin without a date, and no word of an operator helps with that.
pub fn remedy(servers: &[ServerStatus]) -> &'static str {
    match servers.iter().flat_map(|it| &it.loads).any(|it| it.lacks_date) {
        true => {
            "Too few servers agree on the date. Set their clocks right, or start those that are down."
        }
        false => REMEDY,
    }
}

/// One line for each reason, with the shards that it has stalled.
pub fn describe(shards: &[ShardStatus]) -> Vec<String> {
    by_reason(reasons(shards)).iter().map(|line| format!("Stalled: {line}")).collect()
}

/// One line for each reason: the shards that have it, and then the reason.
pub fn by_reason<'a>(reasons: impl Iterator<Item = (ShardId, &'a String)>) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    reasons.for_each(|(shard, why)| groups.entry(why).or_default().push(shard.0.to_string()));
    groups.iter().map(|(why, shards)| format!("{}: {why}", shards.join(" "))).collect()
}

fn reasons(shards: &[ShardStatus]) -> impl Iterator<Item = (ShardId, &String)> {
    shards.iter().filter_map(|shard| match &shard.health {
        ShardHealth::Stalled(reason) => Some((shard.id, reason)),
        _ => None,
    })
}

/// The whole stall in one line, with its remedy. `None` if no shard is stalled.
pub fn headline(shards: &[ShardStatus], servers: &[ServerStatus]) -> Option<String> {
    let mut stalled = reasons(shards);
    let (ShardId(first), reason) = stalled.next()?;
    Some(format!(
        "{} of {} shards are stalled, and their players cannot move. `surefoot status` names the \
         servers that each waits for (shard {first}: {reason}). {}",
        1 + stalled.count(),
        shards.len(),
        remedy(servers),
    ))
}

/// Logs a stall when it begins, every minute while it lasts, and when it ends.
pub async fn log(hub: Arc<Hub>) {
    let mut checks_stalled = 0_u32;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        // A status has every shard of the cluster, and the first worker's players wait while it is made.
        let (mut shards, mut servers) = (Vec::new(), Vec::new());
        if hub.coordinator.doubt().is_some()
            || checks_stalled > 0
            || hub.workers[0].may_see_stall().await
        {
            let Some(status) = hub.status().await else { continue };
            (shards, servers) = (status.shards, status.servers);
        }
        let doubt =
            || Some(format!("No shard can move: {}. {REMEDY}", hub.coordinator.doubt()?.doubt));
        let Some(headline) = headline(&shards, &servers).or_else(doubt) else {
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
