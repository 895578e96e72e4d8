//! One run on this machine: a cluster, a load, the recording clients and a schedule of faults.

mod cluster;
mod slowdown;

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;
use surefoot_game::Playtest;

use self::cluster::{Cluster, Part};
use crate::api::{Api, is_protected};
use crate::play::{self, Cast};
use crate::record::{Fault, MS, Record, SECOND, now_us, sleep_until};
use crate::schedule::{Action, Schedule, When};

/// How many play.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    /// Sessions that are recorded and judged
    #[arg(long, default_value_t = 220)]
    pub witnesses: usize,
    /// Sessions that `surefoot-lab load` plays beside them
    #[arg(long, default_value_t = 3000)]
    pub load: usize,
}

type Step<'a> = (u64, Action, &'a [u8]);

/// Readies a new network namespace, which partitions need.
pub(crate) fn prepare_network() -> Result<()> {
    let links = std::fs::read_to_string("/proc/net/route")?;
    ensure!(links.lines().count() <= 1, "this is not a network namespace of our own");
    cluster::tool(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    cluster::heal()
}

/// Plays one schedule. `binaries` holds `surefoot` and `surefoot-lab`; disks and logs go in `directory`.
pub fn run<G: Playtest>(
    binaries: &Path,
    directory: &Path,
    schedule: &Schedule,
    size: Size,
    seed: u64,
) -> Result<Record> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut draw = |when| match when {
        When::At(ms) => ms * MS,
        When::Between(low, high) => rng.random_range(low * MS..=high.max(low) * MS),
    };
    let steps = schedule.steps.iter().map(|(when, action, whom)| (draw(*when), *action, &whom[..]));
    let steps: Vec<Step> = steps.collect();
    let moments: Vec<u64> = steps.iter().map(|step| step.0).collect();

    let mut cluster = Cluster::start(binaries, directory, schedule, size.load + size.witnesses)?;
    let api = Api::new(cluster::admin_addresses(), &directory.join("secrets.toml"))?;
    let deadline_us = now_us() + 30 * SECOND;
    while !is_protected(&api.insist("status", None, deadline_us)?) {
        ensure!(now_us() < deadline_us, "the cluster did not form");
        sleep_until(now_us() + 100 * MS);
    }
    let mut cast =
        Cast::draw(&api, size.witnesses, schedule.play_ms * MS, &moments, true, rng.random())?;
    if let Some(storm_ms) = schedule.storm_ms {
        cast.add_newcomers(&api, schedule.newcomers, storm_ms * MS)?;
    }
    let start_us = (now_us() + 500 * MS).next_multiple_of(SECOND);
    if size.load > 0 {
        std::fs::write(directory.join("load.toml"), load_scenario(schedule))?;
        let mut flags =
            vec![format!("--sessions={}", size.load), format!("--start-at={}", start_us / SECOND)];
        flags.extend(schedule.bundled.then(|| "--bundled".into()));
        cluster.launch(Part::Load, &flags)?;
    }

    let (done, record) = std::thread::scope(|scope| {
        let playing = scope.spawn(|| play::record::<G>(&api, &cast, start_us));
        (strike(&mut cluster, &api, &steps, start_us, &mut rng), playing.join())
    });
    let (Record { mut faults, loss_accepted_us, .. }, record) =
        (done?, record.ok().context("play failed")??);
    cluster.expect_no_failure()?;
    ensure!(record.online as usize >= size.load * 2 / 3, "the load did not come");
    faults.extend(schedule.beyond_ms.iter().map(|(from, to)| Fault::Beyond {
        from_us: start_us + from * MS,
        to_us: start_us + to * MS,
    }));
    // An era that is no loss takes sealed disks, or an operator's word.
    let may_restart = steps.iter().any(|step| matches!(step.1, Action::Stop | Action::Resume));
    let restarts = schedule.beyond_ms.first().filter(|_| may_restart);
    let restarts_from_us = restarts.map(|(from, _)| start_us + from * MS);
    Ok(Record { faults, loss_accepted_us, restarts_from_us, ..record })
}

/// Carries out the steps, and returns a record of those that excuse something.
fn strike(
    cluster: &mut Cluster,
    api: &Api,
    steps: &[Step],
    start_us: u64,
    rng: &mut SmallRng,
) -> Result<Record> {
    let mut done = Record::default();
    for &(offset_us, action, whom) in steps {
        sleep_until(start_us + offset_us);
        for &number in whom {
            use Action::*;
            let at_us = now_us();
            cluster.strike(action, number, rng)?;
            done.faults.extend(match action {
                Kill | Stop | Freeze | Isolate | Mute | Deafen | Flake | Stutter(..) | Hog(_) => {
                    Some(Fault::Server { at_us, id: number.into() })
                }
                KillRelay => Some(Fault::Other { at_us }),
                _ => None,
            });
        }
        match action {
            _ if !whom.is_empty() => {}
            Action::Heal => cluster::heal()?,
            Action::FreezeLeader => cluster.signal_etcd(true, Signal::STOP)?,
            Action::FreezeEtcd => cluster.signal_etcd(false, Signal::STOP)?,
            Action::ThawEtcd => cluster.signal_etcd(false, Signal::CONT)?,
            Action::Resume => _ = api.insist("resume", Some(&json!({})), now_us() + 5 * SECOND)?,
            Action::AcceptLoss => {
                done.loss_accepted_us.get_or_insert(now_us());
                api.insist(
                    "accept-loss",
                    Some(&json!({"shards": "stalled"})),
                    now_us() + 5 * SECOND,
                )?;
            }
            _ => bail!("{action:?} needs numbers"),
        }
    }
    Ok(done)
}

fn load_scenario(schedule: &Schedule) -> String {
    let late_s = schedule.storm_ms.map_or(1.5, |ms| ms as f64 / 1e3);
    format!(
        "name = 'beside-the-witness'\nduration_s = {}\nmeasure_from_s = 2\njoin_retry = {{ every_ms = [30, 100] }}\n\
         [[population]]\nname = 'early'\nshare = 0.667\njoin_s = [0, 1.5]\n\
         [[population]]\nname = 'late'\nshare = 0.333\nids = 'sequential'\njoin_s = [{late_s}, {}]\n",
        schedule.play_ms / 1000 + 10,
        late_s + 0.5,
    )
}
