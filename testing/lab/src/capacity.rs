//! `capacity`: the number that matters most.
//!
//! Each probe is a whole trial of `capacity.toml`, on a new cluster and a fresh seed. It holds
//! only if every promise does, before and after its kill.

use anyhow::{Result, ensure};
use surefoot_game::Playtest;
use surefoot_load::{Rigour, Scenario};

use crate::cli::{Capacity, Cluster, Play};
use crate::findings::Findings;
use crate::rig::Sandbox;
use crate::{floor, search, trial, wait};
use surefoot_node::settings::Admit;

/// Searches, printing each probe and then the result. Fails if no load holds.
pub fn run<G: Playtest>(sandbox: &Sandbox, options: &Capacity) -> Result<bool> {
    let fleet = &options.cluster.fleet;
    ensure!(fleet.servers >= 3, "a cluster needs 3 servers to play on through a kill");
    options.output.prepare()?;
    let scenario: Scenario = include_str!("capacity.toml").parse()?;
    let mut seed = options.seed.unwrap_or_else(|| wait::unix_time().as_millis() as u64);
    let mut last = None;
    // The servers would refuse what they take to be too many, and hide what they can really carry.
    let admit = options.cluster.admit.or(Some(Admit::Everyone));
    let cluster = Cluster { admit, ..options.cluster.clone() };
    let most = search::highest(options.from.saturating_mul(fleet.cores()), |sessions| {
        let record = options.record.clone();
        let play = Play {
            scenario: None,
            sessions,
            world: options.world.clone(),
            seed: None,
            mtu: None,
            record,
            rigour: Rigour::Full,
            replay: options.replay,
            views: 0,
            quiet: true,
        };
        let scenario = Scenario { seed, ..scenario.clone() };
        let mut findings = trial::run::<G>(sandbox, &cluster, &play, scenario)?;
        let players = &findings.report.players;
        if players.sessions_joined < players.sessions_offered {
            findings.fail("not every session got in".into());
        }
        println!("probe {sessions:>7} sessions: {} (seed {seed})", findings.summary());
        seed = seed.wrapping_add(1);
        // Half of all probes fail on purpose: only the last one's logs are worth their space.
        let earlier = last.replace(findings.clone()).and_then(|earlier: Findings| earlier.logs);
        if let Some(logs) = earlier.filter(|_| !options.cluster.keep_logs) {
            logs.parent().map_or(Ok(()), std::fs::remove_dir_all)?;
        }
        let report = findings.report;
        // Overload may cost time, but never a right answer: no lower load makes up for that.
        ensure!(report.violations == 0, Unsafe);
        Ok(report.passed)
    });
    let most = most.or_else(|error| error.downcast::<Unsafe>().map(|Unsafe| 0))?;
    if let Some(findings) = last {
        findings.publish(&options.output)?;
    }
    let per_core = most / fleet.cores();
    if options.floor {
        let echo = floor::measure(fleet)?;
        let share = 100.0 * f64::from(per_core) / f64::from(echo.max(1));
        println!("floor: a bare echo holds {echo} a core; the cluster holds {share:.0}% of that");
    }
    if fleet.route.relays > 0 {
        let (relays, all) = (fleet.route.relays, fleet.cores() + u32::from(fleet.route.relays));
        println!("relayed: with the {relays} cores of relays counted, {} a core", most / all);
    } else if fleet.route.bundled {
        println!("bundled: the generators stood in for relays, whose cores are not counted");
    }
    println!("{most} sessions on {} server cores, through a kill", fleet.cores());
    println!("{per_core} sessions per core");
    Ok(most > 0)
}

#[derive(Debug)]
struct Unsafe;

impl std::fmt::Display for Unsafe {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a safety promise was broken")
    }
}
