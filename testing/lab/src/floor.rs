//! `floor`: what a bare echo holds on the same path and cores.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use surefoot_net::{SocketOptions, thread};
use surefoot_testbed::Carrier;
use surefoot_testbed::echo::{Outcome, Plan, Rig};
use surefoot_wire::bundle::{LABEL_BYTES, OVERHEAD_BYTES};

use crate::cli::{Fleet, Floor, Route};
use crate::cores::Cores;
use crate::rig::Sandbox;
use crate::{search, wait};

const FIRST_PER_CORE: u32 = 2_000;
const ON_TIME_SHARE: f64 = 0.99;

/// Searches, and prints the result last.
pub fn run(options: &Floor) -> Result<bool> {
    ensure!(options.fleet.route.relays == 0, "an echo has no relays: try --bundled");
    Sandbox::enter()?;
    let per_core = measure(&options.fleet)?;
    println!("{per_core} sessions per core");
    Ok(per_core > 0)
}

/// Searches, printing each probe, and gives sessions per core. Unlike `capacity`, it keeps no
/// room for a server's loss: every core echoes.
pub fn measure(fleet: &Fleet) -> Result<u32> {
    let allowed = thread::allowed_cores()?;
    ensure!(fleet.data_plane.is_none(), "an echo has no data plane");
    ensure!(fleet.more_in_first == 0, "an echo's servers all have as many workers");
    let most = search::highest(FIRST_PER_CORE * fleet.cores(), |sessions| {
        wait::go_on()?;
        let cores = Cores::divide(&allowed, fleet.demand(0, sessions));
        let pinned = |sets: &[Vec<usize>]| if cores.separate { sets.concat() } else { Vec::new() };
        let plan = Plan {
            sessions,
            duration: Duration::from_secs(3),
            worker_cores: pinned(&cores.servers),
            generator_cores: pinned(&cores.generators),
            ..Plan::default()
        };
        let (workers, generators) = (fleet.cores() as usize, cores.generators.len());
        let plan = as_bundles(plan, &fleet.route, workers * generators)?;
        let mut rig = match fleet.testbed(&cores)? {
            Some((shape, Carrier::Xdp)) => Rig::xdp(shape).context("--io xdp")?,
            Some((shape, _)) => Rig::memif(shape).context("--io memif")?,
            None => Rig::sockets(workers, generators, socket_options(&plan))?,
        };
        Ok(judge(sessions, &plan, &rig.run(&plan)?))
    })?;
    Ok(most / fleet.cores())
}

/// Unless the route is direct: the same packets, in datagrams as full as a relay would make them
/// on each of `lanes` paths between a generator and a worker. Replies are the larger, and set the
/// count, so requests go in somewhat more datagrams than a relay would use.
fn as_bundles(plan: Plan, route: &Route, lanes: usize) -> Result<Plan> {
    if route.is_direct() {
        return Ok(plan);
    }
    let (shape, empty_bytes) = (route.shape()?, OVERHEAD_BYTES - LABEL_BYTES);
    let packet_bytes = plan.request_bytes.max(plan.reply_bytes) + LABEL_BYTES;
    let per_s = plan.sessions as usize * plan.send_hz as usize;
    // Without a wait, a loaded relay's passes come about a millisecond apart.
    let period_us = if shape.wait_us == 0 { 1_000 } else { usize::from(shape.wait_us) };
    let gathered = per_s * period_us / 1_000_000 / lanes;
    let packets = gathered.min((usize::from(shape.bytes) - empty_bytes) / packet_bytes).max(1);
    Ok(Plan {
        sessions: plan.sessions.div_ceil(packets as u32),
        request_bytes: empty_bytes + packets * (plan.request_bytes + LABEL_BYTES),
        reply_bytes: empty_bytes + packets * (plan.reply_bytes + LABEL_BYTES),
        ..plan
    })
}

fn socket_options(plan: &Plan) -> SocketOptions {
    let max_datagram_bytes = plan.request_bytes.max(plan.reply_bytes);
    SocketOptions { max_datagram_bytes, ..SocketOptions::default() }
}

fn judge(sessions: u32, plan: &Plan, outcome: &Outcome) -> bool {
    let holds = outcome.on_time_share() >= ON_TIME_SHARE;
    println!(
        "echo  {sessions:>7} sessions: {}, {:.3}% on time, p99 {}, {} datagrams/s of {} and {} bytes",
        if holds { "holds" } else { "fails" },
        100.0 * outcome.on_time_share(),
        outcome.latency(0.99).map_or("never answered".into(), |p99| format!("{p99:.1?}")),
        u64::from(plan.sessions) * u64::from(plan.send_hz),
        plan.request_bytes,
        plan.reply_bytes,
    );
    holds
}
