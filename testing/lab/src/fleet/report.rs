//! One run's report: a trial's findings, with the machines and the floor beside them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use strum::VariantArray;
use surefoot_load::report::{self, Latency, ServerTraces, percent};
use surefoot_load::{ServerSide, Tally};

use super::lateness::Lateness;
use super::machine::{CpuUse, Probe};
use super::plan::Keys;
use super::players::Played;
use super::punctuality::Punctuality;
use super::server::Served;
use super::skeleton::{Outcome, Traffic};
use super::stage::Stage;
use super::strikes::Targets;
use super::watch::Watched;
use crate::findings::Findings;
use crate::rig::Spent;

/// T1's limit.
const ON_TIME_SHARE: f64 = 0.99;

/// What one machine hands in after play.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub cpu: CpuUse,
    pub served: Option<Served>,
    pub played: Option<Played>,
}

#[derive(Serialize)]
pub struct RunReport {
    name: String,
    /// The promises on which this run says nothing, because the floor itself missed T1.
    void_for: Vec<&'static str>,
    floor: Option<Floor>,
    #[serde(flatten)]
    pub findings: Findings,
    fleet: Fleet,
    /// A table for a file of its own.
    #[serde(skip)]
    pub traces: String,
}

#[derive(Serialize)]
struct Floor {
    on_time_share: f64,
    worst_server_on_time_share: f64,
    punctual_on_time_share: Option<f64>,
    punctual_input_share: f64,
    latency_ms: Latency,
    /// The share on time, by server ID.
    servers: BTreeMap<u16, f64>,
    /// The same, for each second.
    seconds: Vec<f64>,
    #[serde(flatten)]
    traffic: Traffic,
}

#[derive(Serialize)]
struct Fleet {
    #[serde(flatten)]
    keys: Keys,
    /// Every core of the machines in each role, whether or not a thread was given it.
    machine_cores: BTreeMap<&'static str, usize>,
    left_out: Vec<usize>,
    /// The servers that each fault hit.
    targets: Targets,
    /// By server ID.
    lateness: BTreeMap<u16, Lateness>,
    machines: Vec<Machine>,
}

#[derive(Serialize)]
struct Machine {
    index: usize,
    role: String,
    #[serde(flatten)]
    probe: Probe,
    #[serde(flatten)]
    cpu: Option<CpuUse>,
    #[serde(skip_serializing_if = "Option::is_none")]
    server_cpu_s: Option<f64>,
    /// Of a generator's own players.
    #[serde(skip_serializing_if = "Option::is_none")]
    on_time_share: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    generator_late_share: Option<f64>,
    #[serde(flatten)]
    punctuality: Option<Punctuality>,
}

impl RunReport {
    /// Adds up the machines' shares, and judges the sum.
    pub fn new(
        stage: &Stage,
        targets: Targets,
        watched: Watched,
        shares: &BTreeMap<usize, Share>,
    ) -> RunReport {
        let (keys, roles) = (&stage.run.keys, &stage.roles);
        let served = || shares.values().filter_map(|it| it.served.as_ref());
        let played = || shares.values().filter_map(|it| it.played.as_ref());
        let spent = served().map(|it| it.spent.clone()).fold(Spent::default(), Spent::plus);
        let (route, generators) = (stage.run.route(), roles.generators.len() as u32);
        let cpu_s = |(machine, share): (&usize, &Share)| {
            Some((roles.server_on(*machine)?.0, share.served.as_ref()?.spent.cpu_s))
        };
        let mut servers = ServerSide {
            path: route.name().into(),
            server_cores: u32::from(keys.servers) * u32::from(keys.workers),
            relay_cores: generators * u32::from(route.relays),
            relay_cpu_s: played().map(|it| it.relay_cpu_s).sum(),
            generator_cores: generators * roles.generator_threads as u32,
            server_cpu_s: spent.cpu_s,
            server_rss_mb: served().map(|it| it.rss_mb).sum(),
            replication_bytes: spent.replication_bytes as u64,
            disk_bytes: spent.disk_bytes as u64,
            moves: spent.moves,
            protected_after_ms: watched.protected_after_ms,
            cpu_s_by_server: shares.iter().filter_map(cpu_s).collect(),
            ..ServerSide::default()
        };
        for (machine, share) in shares {
            if let Some((id, served)) = roles.server_on(*machine).zip(share.served.as_ref()) {
                served.collected.add_to(&mut servers, id);
            }
        }
        let mut tally = Tally::default();
        played().for_each(|it| tally.merge(&it.tally));
        let mut findings = Findings::new(tally.report(&servers, keys.rigour), watched.seconds);
        findings.report.warnings.extend(served().flat_map(|it| it.warnings.clone()));
        let failures =
            served().flat_map(|it| &it.failures).chain(played().flat_map(|it| &it.failures));
        failures.for_each(|why| findings.fail(why.clone()));
        for machine in roles.in_use().filter(|it| !shares.contains_key(it)) {
            let which = format!("machine {machine} ({})", roles.describe(machine));
            match &keys.outside {
                Some(outside) if outside.machine == machine => findings.report.warnings.push(
                    format!("{which} was destroyed, so its CPU, bytes and moves are not counted"),
                ),
                _ => findings.fail(format!("{which} vanished")),
            }
        }
        if !roles.left_out.is_empty() {
            let (left_out, all) = (&roles.left_out, stage.probes.len());
            findings
                .report
                .warnings
                .push(format!("of {all} machines, the probe left out {left_out:?}"));
        }
        let fleet = Fleet::new(stage, targets, shares);
        let (name, traces) = (keys.name.clone(), traces_csv(shares, &servers.traces));
        RunReport { name, void_for: Vec::new(), floor: None, findings, fleet, traces }
    }

    /// What the floor is to imitate.
    pub fn traffic(&self, stage: &Stage) -> Traffic {
        let (report, scenario) = (&self.findings.report, &stage.run.scenario);
        Traffic {
            sessions: report.seconds.iter().map(|second| second.sessions).max().unwrap_or(0),
            up_bytes: report.bytes_per_input.up,
            down_bytes: report.bytes_per_input.down,
            replication_bytes: report.bytes_per_input.replication,
            timed_s: scenario.duration_s - scenario.measure_from_s,
        }
    }

    /// Puts the floor's counts, by server ID, beside the run.
    pub fn set_floor(&mut self, traffic: Traffic, counts: &BTreeMap<u16, Outcome>) {
        let mut sum = Outcome::default();
        counts.values().for_each(|it| sum.add(it));
        let all = sum.total();
        let servers: BTreeMap<_, _> =
            counts.iter().map(|(id, it)| (*id, it.total().share())).collect();
        let worst = servers.values().copied().fold(all.share(), f64::min);
        if worst < ON_TIME_SHARE {
            self.void_for = vec!["T1", "T4"];
        }
        self.floor = Some(Floor {
            on_time_share: all.share(),
            worst_server_on_time_share: worst,
            punctual_on_time_share: (sum.punctual.sent > 0).then(|| sum.punctual.share()),
            punctual_input_share: sum.punctual.sent as f64 / all.sent.max(1) as f64,
            latency_ms: sum.latency(),
            servers,
            seconds: sum.seconds.values().map(|it| it.share()).collect(),
            traffic,
        });
    }

    /// One line.
    pub fn summary(&self) -> String {
        let floor = self.floor.as_ref().map_or("no floor".into(), |floor| {
            let (all, worst) = (floor.on_time_share, floor.worst_server_on_time_share);
            format!("floor {}, {} at the worst server", percent(all), percent(worst))
        });
        let void = if self.void_for.is_empty() { "" } else { ", so void for T1 and T4" };
        format!("{}: {}; {floor}{void}", self.name, self.findings.summary())
    }
}

/// A row for each sampled input. What is unknown is left empty.
fn traces_csv(shares: &BTreeMap<usize, Share>, traces: &ServerTraces) -> String {
    let stages = String::from_iter(
        report::Stage::VARIANTS.iter().map(|it| format!(",{}_us", <&str>::from(it))),
    );
    let mut csv = format!("scheduled_us,machine,server,late_cause,latency_us{stages}\n");
    let cell = |value: Option<u32>| value.map_or(String::new(), |it| it.to_string());
    for (machine, share) in shares {
        for it in share.played.iter().flat_map(|it| it.tally.traced_inputs(traces)) {
            let (server, cause) =
                (cell(it.server.map(u32::from)), it.cause.map_or("", <&str>::from));
            csv +=
                &format!("{},{machine},{server},{cause},{}", it.scheduled_us, cell(it.latency_us));
            for nth in 0..report::Stage::VARIANTS.len() {
                csv += &format!(",{}", cell(it.stages_us.map(|all| all[nth])));
            }
            csv.push('\n');
        }
    }
    csv
}

impl Fleet {
    fn new(stage: &Stage, targets: Targets, shares: &BTreeMap<usize, Share>) -> Fleet {
        let roles = &stage.roles;
        let machine = |(&index, probe): (&usize, &Probe)| {
            let share = shares.get(&index);
            let played = share.and_then(|it| it.played.as_ref());
            let own =
                played.map(|it| it.tally.report(&ServerSide::default(), stage.run.keys.rigour));
            Machine {
                index,
                role: roles.describe(index),
                probe: probe.clone(),
                cpu: share.map(|it| it.cpu),
                server_cpu_s: share.and_then(|it| it.served.as_ref()).map(|it| it.spent.cpu_s),
                on_time_share: own.as_ref().map(|it| it.players.on_time_share),
                generator_late_share: own.map(|it| it.generator_late_share),
                punctuality: played.map(|it| it.punctuality.clone()),
            }
        };
        let lateness = |(machine, share): (&usize, &Share)| {
            Some((roles.server_on(*machine)?.0, share.served.as_ref()?.lateness?))
        };
        let etcd = roles.etcd.iter().copied().filter(|it| !roles.generators.contains(it)).collect();
        let by_role = [
            ("servers", &roles.servers),
            ("generators_and_relays", &roles.generators),
            ("etcd", &etcd),
            ("postgres", &roles.postgres),
        ];
        let cores = |machines: &Vec<usize>| machines.iter().map(|it| stage.probes[it].cores).sum();
        Fleet {
            keys: Keys {
                generators: roles.generators.len().try_into().ok(),
                generator_threads: roles.generator_threads.try_into().ok(),
                relays: stage.run.route().relays,
                ..stage.run.keys.clone()
            },
            machine_cores: by_role.map(|(role, machines)| (role, cores(machines))).into(),
            left_out: roles.left_out.clone(),
            targets,
            lateness: shares.iter().filter_map(lateness).collect(),
            machines: stage.probes.iter().map(machine).collect(),
        }
    }
}

impl fmt::Display for RunReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cpu = || self.fleet.machines.iter().filter_map(|it| it.cpu);
        let busiest = cpu().map(|it| it.busy_cores).fold(0.0, f64::max);
        let stolen = cpu().map(|it| it.stolen_cores).fold(0.0, f64::max);
        write!(f, "{}", self.findings)?;
        writeln!(f, "server      late  host's stalls  own queues  followers  generators")?;
        for row in &self.findings.report.servers {
            if let (Some(why), Some(on_time)) =
                (self.fleet.lateness.get(&row.id), row.on_time_share)
            {
                let shares = [
                    1.0 - on_time,
                    why.host_stalls,
                    why.own_queues,
                    why.followers,
                    row.generator_late_share,
                ];
                let [late, host, own, followers, generators] = shares.map(percent);
                writeln!(
                    f,
                    "{:>6} {late:>9} {host:>14} {own:>11} {followers:>10} {generators:>11}",
                    row.id
                )?;
            }
        }
        writeln!(f, "on any one machine, at most {busiest} cores were busy and {stolen} stolen")
    }
}
