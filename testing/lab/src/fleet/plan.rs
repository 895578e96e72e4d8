//! The plan: a list of runs, which every machine reads from its own copy of one file.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use surefoot_load::scenario::{Action, Fault, Target};
use surefoot_load::{LeanShare, Replay, Rigour, Scenario};
use surefoot_node::map::ServerId;
use surefoot_node::settings::Replies;
use surefoot_relay::Shape;
use surefoot_server::Config;
use surefoot_server::config::CoordinatorConfig;
use surefoot_service::file::read_text;
use toml::{Table, Value};

use crate::cli::{FleetPlan, Io, Route, StoreKind};
use crate::trial::throttle;

/// The runs that were chosen, in the file's order.
pub struct Plan {
    pub runs: Vec<Run>,
    /// Machines that disagree on this would not play the same runs.
    pub digest: u64,
}

/// One run, on a new cluster.
pub struct Run {
    pub keys: Keys,
    pub scenario: Scenario,
    /// The server's configuration, but for its ID, addresses and files.
    pub config: Config,
}

/// What the file says of one run. `docs/test/fleet.md` describes each key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    pub name: String,
    pub scenario: PathBuf,
    pub seed: Option<u64>,
    pub sessions: u32,
    pub servers: u8,
    pub workers: u8,
    pub shards: u16,
    pub mtu: u16,
    pub bundle_wait_us: u16,
    pub path: Way,
    pub replies: Replies,
    pub admit: Option<String>,
    pub followers: Option<u8>,
    pub generators: Option<u16>,
    pub generator_threads: Option<u8>,
    pub relays: u8,
    pub relay_io: Io,
    pub etcd_members: u8,
    pub etcd_on: EtcdOn,
    pub store: StoreKind,
    pub outside: Option<Outside>,
    pub floor: bool,
    pub rigour: Rigour,
    pub replay: Replay,
    pub lean: LeanShare,
    pub rehearse: bool,
    pub world: Option<PathBuf>,
    pub set: Vec<String>,
}

/// How players' packets reach the servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    Bundled,
    Relayed,
    Direct,
}

/// Where etcd's members run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EtcdOn {
    OwnMachines,
    Generators,
}

/// A kill that the operator carries out, by destroying a machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outside {
    /// The fault's ID in the scenario.
    pub fault: String,
    /// The machine's place in the list of hosts.
    pub machine: usize,
}

impl Default for Keys {
    fn default() -> Keys {
        Keys {
            name: String::new(),
            scenario: PathBuf::new(),
            seed: None,
            sessions: 0,
            servers: 3,
            workers: 1,
            shards: surefoot_server::config::default_shards(1),
            mtu: 1_500,
            bundle_wait_us: Shape::default().wait_us,
            path: Way::Bundled,
            replies: Replies::Delta,
            admit: None,
            followers: None,
            generators: None,
            generator_threads: None,
            relays: 3,
            relay_io: Io::Sockets,
            etcd_members: 3,
            etcd_on: EtcdOn::OwnMachines,
            store: StoreKind::Embedded,
            outside: None,
            floor: true,
            rigour: Rigour::Full,
            replay: Replay::Own,
            lean: LeanShare::default(),
            rehearse: false,
            world: None,
            set: Vec::new(),
        }
    }
}

impl Plan {
    /// Reads the file and its scenarios. Every mistake that can be found before a run is found here.
    pub fn read(options: &FleetPlan) -> Result<Plan> {
        let mut common: Table = read_text(&options.plan)?.parse()?;
        let Some(Value::Array(tables)) = common.remove("run") else { bail!("it has no [[run]]") };
        let overrides: Table = options.set.iter().map(|it| key_value(it)).collect::<Result<_>>()?;
        let directory = options.plan.parent().unwrap_or(Path::new(""));
        let (mut runs, mut digest) = (Vec::<Run>::new(), DefaultHasher::new());
        for (table, number) in tables.into_iter().zip(1..) {
            let Value::Table(own) = table else { bail!("run {number} is not a table") };
            let mut table = common.clone();
            table.extend(own.into_iter().chain(overrides.clone()));
            let keys: Keys = table.try_into().with_context(|| format!("run {number}"))?;
            let name = keys.name.clone();
            ensure!(runs.iter().all(|it| it.keys.name != name), "two runs are called `{name}`");
            if options.only.is_empty() || options.only.contains(&name) {
                let run = Run::new(keys, directory).with_context(|| format!("run `{name}`"))?;
                format!("{:?}{:?}", run.keys, run.scenario).hash(&mut digest);
                runs.push(run);
            }
        }
        for name in &options.only {
            ensure!(runs.iter().any(|it| it.keys.name == *name), "no run is called `{name}`");
        }
        for world in runs.iter_mut().filter_map(|run| run.keys.world.as_mut()) {
            *world = std::path::absolute(directory.join(&world))?;
        }
        Ok(Plan { runs, digest: digest.finish() })
    }
}

impl Run {
    fn new(keys: Keys, directory: &Path) -> Result<Run> {
        keys.check()?;
        let file = directory.join(&keys.scenario);
        let mut scenario: Scenario =
            read_text(&file)?.parse().with_context(|| file.display().to_string())?;
        scenario.seed = keys.seed.unwrap_or(scenario.seed);
        ensure!(scenario.measure_from() < scenario.duration(), "its scenario times nothing");
        scenario.faults.iter().try_for_each(|fault| check_fault(fault, keys.store))?;
        if let Some(Outside { fault, machine }) = &keys.outside {
            let is_it = |it: &Fault| it.id == *fault && it.action == Action::Kill;
            ensure!(scenario.faults.iter().any(is_it), "the scenario has no kill called `{fault}`");
            ensure!(*machine > 0, "the first machine writes the report, so it cannot be destroyed");
        }
        let mut run = Run { config: keys.configure()?, keys, scenario };
        throttle::fix_pace(&run.scenario, &mut run.config.gather_us, throttle::NAP_US);
        run.route().shape()?;
        Ok(run)
    }

    /// The players' path, from one generator's machine.
    pub fn route(&self) -> Route {
        let (keys, shape) = (&self.keys, Shape::for_mtu(self.keys.mtu));
        let mut bundle_wait_us = keys.bundle_wait_us;
        throttle::fix_pace(&self.scenario, &mut bundle_wait_us, throttle::BUNDLE_WAIT_US);
        Route {
            relays: if keys.path == Way::Relayed { keys.relays } else { 0 },
            relay_io: keys.relay_io,
            bundled: keys.path == Way::Bundled,
            by_shard: true,
            bundle_bytes: shape.bytes,
            bundle_wait_us,
        }
    }

    /// The machine that the operator will destroy for this fault, if the lab is not to make it.
    pub fn destroyed_by(&self, fault: &Fault) -> Option<usize> {
        self.keys.outside.as_ref().filter(|it| it.fault == fault.id).map(|it| it.machine)
    }
}

impl Keys {
    fn check(&self) -> Result<()> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
        let rules = [
            (
                !self.name.is_empty() && self.name.chars().all(is_plain),
                "`name` must be letters, digits, - and _",
            ),
            (!self.scenario.as_os_str().is_empty(), "`scenario` is needed"),
            ((1..=10_000_000).contains(&self.sessions), "`sessions` must be from 1 to 10000000"),
            ([1, 3, 5].contains(&self.etcd_members), "`etcd_members` must be 1, 3 or 5"),
            ((1..255).contains(&self.relays), "`relays` must be from 1 to 254"),
            (self.generators != Some(0), "`generators` must be at least 1"),
            (self.generator_threads != Some(0), "`generator_threads` must be at least 1"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| bail!(rule))
    }

    /// Goes through a file, so that the server's own reader judges `set`.
    fn configure(&self) -> Result<Config> {
        let mut config = Config::new(ServerId(0), "unused");
        config.coordinator = CoordinatorConfig::embedded("unused");
        (config.workers, config.cluster.shards) = (self.workers, Some(self.shards));
        (config.node.mtu, config.node.founding_servers) = (self.mtu, self.servers.into());
        config.node.replies = self.replies;
        let file = tempfile::NamedTempFile::new()?;
        config.write(file.path())?;
        let admit = self.admit.iter().map(|whom| format!("node.admit={whom}"));
        let followers = self.followers.iter().map(|count| format!("node.followers={count}"));
        let set = Vec::from_iter(admit.chain(followers).chain(self.set.clone()));
        Config::load(Some(file.path()), &set)
    }
}

fn check_fault(fault: &Fault, store: StoreKind) -> Result<()> {
    let id = &fault.id;
    ensure!(fault.with.is_none(), "fault `{id}`: a fleet takes no `with`, so write two kills");
    if fault.target == Target::Store {
        let is_for_good = fault.action == Action::Kill && fault.lasts().is_none();
        ensure!(
            is_for_good && store == StoreKind::Postgres,
            "fault `{id}`: all that a fleet can do to its store is to kill PostgreSQL's primary for good"
        );
        return Ok(());
    }
    let is_possible = match fault.action {
        Action::Kill => fault.lasts().is_none(),
        action => matches!(action, Action::Pause | Action::Throttle) || action.degrades(),
    };
    ensure!(
        is_possible,
        "fault `{id}`: a fleet can kill a server for good, pause it, throttle it, or give it `stalls`, `slow` or `jitter`"
    );
    ensure!(
        matches!(fault.target, Target::Busiest | Target::Random | Target::All | Target::Same(_)),
        "fault `{id}`: a fleet's targets are busiest, random, all, store and same:ID"
    );
    Ok(())
}

/// A value that is not TOML is taken as a string, so that a shell needs no quotes.
fn key_value(text: &str) -> Result<(String, Value)> {
    let (key, value) = text.split_once('=').context("--set takes KEY=VALUE")?;
    Ok((key.into(), value.parse().unwrap_or_else(|_| value.into())))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::cli::Command;

    fn read_shipped(flags: &str) -> Result<Plan> {
        let plan = concat!(env!("CARGO_MANIFEST_DIR"), "/../../plans/twenty-servers.toml");
        let flags = format!("--hosts a,b --index 0 --out out --data data {flags}");
        let words = ["lab", "fleet", plan].into_iter().chain(flags.split_whitespace());
        let Command::Fleet(options) = Command::parse_from(words) else { unreachable!() };
        Plan::read(&options)
    }

    #[test]
    fn a_plan_sets_the_number_of_followers() {
        let followers = |flags| read_shipped(flags).map(|it| it.runs[0].config.node.followers).ok();
        let each = ["", "--set followers=3", "--set followers=4"].map(followers);
        assert_eq!(each, [Some(2), Some(3), None]);
    }

    #[test]
    fn the_shipped_plan_can_be_narrowed_and_changed() {
        let plan = read_shipped("--only relayed-1,faults --set servers=12").unwrap();
        let servers: Vec<_> = plan.runs.iter().map(|it| it.config.node.founding_servers).collect();
        assert_eq!(servers, [12, 12]);
        assert_eq!(plan.runs[0].route().bundle_bytes, 16_000);
        assert_ne!(plan.digest, read_shipped("--only relayed-1,faults").unwrap().digest);
    }

    #[test]
    fn a_mistake_is_named_before_any_run() {
        for (flags, complaint) in [
            ("--set srevers=3", "srevers"),
            ("--only faults --set mtu=100", "mtu"),
            ("--only nothing", "no run is called"),
            ("--only faults --set scenario=../scenarios/drain.toml", "a fleet can kill"),
        ] {
            let error = format!("{:#}", read_shipped(flags).err().unwrap());
            assert!(error.contains(complaint), "{error}");
        }
    }
}
