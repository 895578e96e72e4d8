//! The first machine watches the cluster: when it is ready, and how soon after each fault it could
//! survive another.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use surefoot_load::scenario::{Action, Fault};
use surefoot_server::AdminClient;
use surefoot_server::api::ClusterStatus;

use super::barrier::Barrier;
use super::owners::Owners;
use super::stage::Stage;
use super::strikes::{Strikes, Targets};
use crate::findings::Second;
use crate::trial::protection::{Stopwatches, is_protected_by, is_spread_over};
use crate::wait;

pub const FOUNDING_LIMIT: Duration = Duration::from_secs(90);
const WATCH_EVERY: Duration = Duration::from_millis(100);
const PRINT_EVERY_S: u64 = 10;

/// What was seen during play.
pub struct Watched {
    pub seconds: Vec<Second>,
    pub protected_after_ms: Vec<Option<f64>>,
}

/// Waits until every shard of the new cluster is protected, and they are evenly spread.
pub fn until_founded(stage: &Stage, admin: &AdminClient) -> Result<ClusterStatus> {
    let (config, servers) = (&stage.run.config, Vec::from_iter(stage.roles.server_ids()));
    let workers = u32::from(config.workers) * servers.len() as u32;
    let mut last_seen = "no server answered".to_owned();
    let founded = wait::until("every shard to be protected and spread", FOUNDING_LIMIT, || {
        let Ok(status) = admin.status() else { return Ok(None) };
        last_seen = format!("last seen: {}", Second::of(Duration::ZERO, &status));
        let is_ready = is_protected_by(&servers, config.node.followers, &status)
            && is_spread_over(workers, &status);
        Ok(is_ready.then_some(status))
    });
    founded.context(last_seen)
}

/// Returns when the scenario's time is up, and no fault's verdict needs more watching.
pub fn play(
    stage: &Stage,
    admins: &[AdminClient],
    start: Instant,
    targets: &Targets,
    barrier: &Barrier,
) -> Result<Watched> {
    let scenario = &stage.run.scenario;
    let mut stopwatches = Stopwatches::new(scenario.faults.len());
    let (mut seconds, mut struck) = (Vec::<Second>::new(), Vec::new());
    let (mut strikes, mut owners) = (Strikes::new(stage.run, barrier, start), Owners::default());
    let mut turn = 0;
    wait::until_instant(start)?;
    while start.elapsed() < scenario.duration()
        || struck.iter().any(|(it, _)| stopwatches.is_open(*it))
    {
        wait::go_on()?;
        // One server's view times a fault's repair. At other times, each bears a share of the asking.
        turn += usize::from(!struck.iter().any(|(it, _)| stopwatches.is_open(*it)));
        let status = admins[turn % admins.len()].status().ok();
        if let Some(news) = status.as_ref().and_then(|it| owners.learn(&it.servers, &it.shards)) {
            barrier.tell_owners(news)?;
        }
        while let Some((index, at)) = strikes.poll() {
            let (fault, ids) = (&scenario.faults[index], targets[index].iter().map(|id| id.0));
            let (at_s, ids) = (at.as_secs_f64(), Vec::from_iter(ids));
            eprintln!("{at_s:>6.1} s  {}: {:?}, servers {ids:?}", fault.id, fault.action);
            stopwatches.start(index, at);
            struck.push((index, at));
        }
        let now = start.elapsed();
        let mut present = Vec::from_iter(stage.roles.server_ids());
        for &(index, at) in &struck {
            if keeps_away(&scenario.faults[index], now.saturating_sub(at)) {
                present.retain(|id| !targets[index].contains(id));
            }
        }
        let followers = stage.run.config.node.followers;
        let is_protected =
            status.as_ref().is_some_and(|it| is_protected_by(&present, followers, it));
        stopwatches.observe(now, is_protected);
        if let Some(status) = status
            && seconds.last().is_none_or(|last| last.second < now.as_secs())
        {
            let second = Second::of(now, &status);
            if second.second.is_multiple_of(PRINT_EVERY_S) {
                eprintln!("{second}");
            }
            seconds.push(second);
        }
        std::thread::sleep(WATCH_EVERY);
    }
    Ok(Watched { seconds, protected_after_ms: stopwatches.milliseconds() })
}

/// Whether a fault that struck so long ago still keeps its target out of the cluster.
fn keeps_away(fault: &Fault, age: Duration) -> bool {
    fault.action != Action::Throttle
        && !fault.action.degrades()
        && fault.lasts().is_none_or(|lasts| age < lasts)
}
