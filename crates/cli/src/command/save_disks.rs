//! `surefoot save-disks`: writes the players and the unread events on an old cluster's disks to the player store.
//!
//! It runs after `adopt-store`, which has shut the old cluster out and begun a new era, and before
//! the new cluster's first leader. It writes in epoch 0 of that era, so the store itself refuses it
//! once a leader has written, and no leader reads before that.
//!
//! It wants every disk in one run. A deposed leader's disk can have higher versions, never committed,
//! than its successor's, and the store would not let a second run replace those.
//!
//! The disks remember the store's last writes, so it notices an old copy of the store. No log
//! remembers its own writes, so the new cluster takes those shards for salvaged ones.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use surefoot_coordinator::Coordinator;
use surefoot_game::{Era, Loaded};
use surefoot_node::facts_head::Tip;
use surefoot_node::incident::Cause;
use surefoot_node::incident::ReportNumber;
use surefoot_node::kept_events::{KeptEvents, RescuedEvents};
use surefoot_node::map::{Cluster, Placement, Proposal, ServerId, WorkerId};
use surefoot_node::rescue::{Rescue, Rescued, lift};
use surefoot_node::store::writes::{LastWrites, LostWrites};
use surefoot_node::store::{Description, Failure, ListedRun, Op, Request, Row, Serial, take_page};
use surefoot_server::facts::noted_in;
use surefoot_server::founding::load_game;
use surefoot_server::start::devices::{cluster_id, is_of_cluster, of_cluster, worker_id};
use surefoot_server::start::versions_file::{self, KnownMember};
use surefoot_store::Port;
use surefoot_wire::{Epoch, ShardId};

use super::say;
use super::tester::Tester;
use crate::{Config, Secrets, Served};

const ROWS_PER_WRITE: usize = 256;
const ANSWERED_WITHIN: Duration = Duration::from_secs(30);
const TOO_LATE: &str = "a cluster has served from this store since `adopt-store` last ran. Stop its \
    servers, run `adopt-store` with an empty coordinator, and then run this again";
const GIVE_ALL: &str =
    "Give every disk that is left in one run, and if that is all, add --others-are-lost";
const ANOTHER_STORE: &str = "these disks are of a cluster that had another store";

const UNCOMPARED: &str = "nothing was done: the player store may be an old copy. `adopt-store` did \
    not last take this copy from these disks' cluster, so they cannot check it. If a later copy \
    exists, dump this one, restore that, and begin again with `adopt-store` and an empty \
    coordinator. Otherwise add --accept-store-loss";

#[derive(Args)]
pub struct SaveDisks {
    /// The `data` directories of all the old servers, or copies of them. They are only read
    #[arg(required = true, value_name = "DIR")]
    disks: Vec<PathBuf>,
    /// The TOML file of any server, which names the store, the new coordinator and the world
    #[arg(long, short, env = "SUREFOOT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The file of secrets, unless the configuration names it
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Override any key, such as store.url=postgres://...
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Give up saved steps that this build cannot replay, and write those players as they were before
    #[arg(long)]
    accept_loss: bool,
    /// Go on without some of the old servers' disks. A later run with those may not undo this one
    #[arg(long)]
    others_are_lost: bool,
    /// Go on although the store lacks, or may lack, writes that it confirmed to the old servers
    #[arg(long)]
    accept_store_loss: bool,
}

impl SaveDisks {
    pub fn run<G: Served>(self) -> Result<()> {
        let config = Config::load(self.config.as_deref(), &self.set)?;
        let secrets = Secrets::load(self.secrets.as_deref().or(config.secrets.as_deref()))?;
        let store = surefoot_store::Client::new(&config.store, secrets.for_store())?;
        let found =
            store.describe_saved()?.context("the player store is empty: correct `store.url`")?;
        let game = load_game::<G>(&config, &found.cluster)?;

        let (mut rescue, old, given) = read_disks::<G>(&self.disks, &found.cluster)?;
        set_fatal_players_aside(&mut rescue, &game, &old)?;
        let mut shards = rescue.finish(&game.shared(), &old);
        let confirmed = || confirmed_writes(&self.disks, &old, &shards);
        if old.id == found.cluster.id {
            let remedy = "If a later copy exists, give it to `merge-store` before `adopt-store`";
            check_latest(&LastWrites::of(&found), &confirmed()?, remedy)?;
            bail!(
                "the store has every write that these disks know of, but still belongs to their \
                 cluster. Start that again, or if its coordinator's data is lost, run \
                 `surefoot adopt-store` first"
            );
        }
        check_fit(&shards, &found)?;
        let password = secrets.etcd_password.as_deref();
        let coordinator = Coordinator::connect(&config.coordinator, password)?;
        let (ours, runs) = coordinator.read(|map| (map.cluster.clone(), map.store_runs.clone()));
        ensure!(
            ours.is_some_and(|it| it.id == found.cluster.id) && !found.has_unlisted_mark(&runs),
            "nothing was done: give this the `coordinator` that `adopt-store` was given"
        );
        if !self.accept_store_loss {
            let adopted =
                coordinator.adopted_writes(old.id, found.highest_era())?.context(UNCOMPARED)?;
            let remedy = "If a later copy exists, dump this one, restore that, and begin again with \
                `adopt-store` and an empty coordinator. Otherwise add --accept-store-loss";
            check_latest(&adopted, &confirmed()?, remedy)?;
        }
        let missing = usize::from(old.shards) - shards.len();
        let missing_servers = self.count_missing_servers(old.id, &given, missing)?;
        let events = events_to_keep(&store, &found, &shards, missing_servers)?;
        hand_on_quarantines(&coordinator, &shards)?;
        shards.retain(|it| it.rows.len() + it.rewound.len() > 0 || events.contains_key(&it.shard));
        let (port, mut written, mut left_out) = (store.port(), 0, Vec::new());
        let listed = coordinator.list_store_run(&runs, found.run)?;
        note_salvage(&coordinator, &found, shards.iter().map(|it| it.shard).collect())?;
        keep_events(&store, &coordinator, &found, old.id, events)?;
        for Rescued { shard, mut rows, rewound, .. } in shards {
            match self.accept_loss {
                true => rows.extend(rewound),
                false => left_out.extend(rewound.iter().map(|row| row.session.0.to_string())),
            }
            written += rows.len();
            write_shard::<G>(&port, (&found, listed), &old, shard, rows)?;
        }
        say(&format!(
            "The store has the {written} players of these disks, or later states of them."
        ))?;
        if missing > 0 {
            say(&format!(
                "{missing} shards are on none of them, so their players stay as the store has them."
            ))?;
        }
        ensure!(
            left_out.is_empty(),
            "players {} were NOT written, since this build does not replay their last steps. Use \
             the build that made those, or add --accept-loss",
            left_out.join(", ")
        );
        Ok(())
    }

    /// Fails if anything is missing, unless the operator has said that it is lost.
    fn count_missing_servers(
        &self,
        cluster: u64,
        given: &BTreeSet<WorkerId>,
        missing_shards: usize,
    ) -> Result<usize> {
        let absent = Absent::find(&self.disks, cluster, given);
        let count = absent.as_ref().map_or(usize::MAX, Absent::count_servers);
        if !self.others_are_lost {
            absent?.check_none(missing_shards)?;
        }
        Ok(count)
    }
}

/// A replica with none counts too, if an earlier run may have kept those of a worse one.
fn events_to_keep(
    store: &surefoot_store::Client,
    found: &Description,
    shards: &[Rescued],
    missing_servers: usize,
) -> Result<BTreeMap<ShardId, RescuedEvents>> {
    let kept = store.shards_with_events(found.cluster.id)?;
    let all = shards.iter().map(|it| (it.shard, it.events(missing_servers)));
    Ok(all.filter(|(shard, events)| !events.is_empty() || kept.contains(shard)).collect())
}

/// Leaves the unread events in the store, from which each shard takes its own before it shows any.
fn keep_events(
    store: &surefoot_store::Client,
    coordinator: &Coordinator,
    found: &Description,
    old_cluster: u64,
    shards: BTreeMap<ShardId, RescuedEvents>,
) -> Result<()> {
    let (cluster, era, mut counts) = (found.cluster.id, found.highest_era(), BTreeMap::new());
    let (mut kept, mut unproven) = (0, 0);
    for (shard, events) in shards {
        (kept, unproven) = (kept + events.events.len(), unproven + events.unproven.len());
        let all = store.keep_events(cluster, (shard, era), KeptEvents::of(old_cluster, events))?;
        counts.insert(shard, all.counts());
    }
    coordinator.note_kept_events(era, counts)?;
    if kept > 0 {
        say(&format!("The new cluster will give your backend {kept} unread events."))?;
    }
    match unproven {
        0 => Ok(()),
        _ => say(&format!(
            "{unproven} unread events may never have been saved, as only the missing disks could \
             show. The backend is told of them as gaps, unless another run has those disks."
        )),
    }
}

/// One player on whom the game's code loops or crashes must not keep all others from being saved.
fn set_fatal_players_aside<G: Served>(
    rescue: &mut Rescue<G>,
    game: &Loaded<G>,
    old: &Cluster,
) -> Result<()> {
    let outcomes = Tester::start(game.shared())?.try_all(rescue.players().collect())?;
    for incident in outcomes.into_iter().filter_map(Result::err) {
        if matches!(incident.cause, Cause::Loop | Cause::Crash) {
            say(&format!(
                "The game's code fails on player {}: {}",
                incident.session, incident.message
            ))?;
            rescue.quarantine(old, *incident);
        }
    }
    Ok(())
}

/// Writes those of `old`'s `rows` that are later than the store's. It writes once even if there are none,
/// since the run's mark and the serial are also what shows that a copy has the shard's events.
fn write_shard<G: Served>(
    port: &Port,
    (found, listed): (&Description, ListedRun),
    old: &Cluster,
    shard: ShardId,
    rows: Vec<Row>,
) -> Result<()> {
    let probe = Request::probe(found.cluster.id, shard, listed);
    let mut serial = found.serials[usize::from(shard.0)];
    let mut rows = rows.into_iter();
    loop {
        let page = take_page(rows.by_ref().take(ROWS_PER_WRITE));
        let fetches = Vec::from_iter(page.iter().map(|row| Op::Fetch(row.session)));
        let held = ask(port, &probe, &mut serial, &fetches)?;
        let held = BTreeMap::from_iter(held.iter().map(|row| (row.session, row)));
        let mut later = Vec::new();
        for row in &page {
            let lifted = lift::<G>(row, held.get(&row.session).copied(), old, serial.era);
            later.extend(lifted.map_err(|_| anyhow!("cannot read player {}", row.session.0))?);
        }
        ask(port, &probe, &mut serial, &[Op::Write(later)])?;
        if rows.len() == 0 {
            return Ok(());
        }
    }
}

/// Rows do not say who is in quarantine, but every leader acts on the coordinator's crash reports.
fn hand_on_quarantines(coordinator: &Coordinator, shards: &[Rescued]) -> Result<()> {
    for (earlier, incident) in (0..).zip(shards.iter().flat_map(|it| &it.incidents)) {
        coordinator.report_crash(ServerId(0), ReportNumber(earlier), incident)?;
    }
    Ok(())
}

/// Has the first leaders of `shards` believe the store only if it is still in the run that we write to.
fn note_salvage(
    coordinator: &Coordinator,
    store: &Description,
    mut shards: Vec<ShardId>,
) -> Result<()> {
    let deadline = Instant::now() + ANSWERED_WITHIN;
    while !shards.is_empty() {
        ensure!(Instant::now() < deadline, "the coordinator takes no writes: run this again");
        shards.retain(|&shard| {
            let salvaged_in = store.serials[usize::from(shard.0)].era;
            let held = coordinator.read(|map| map.placements.get(&shard).cloned());
            let (expected, held) = held.unwrap_or_default();
            let is_due = held.salvaged_in < salvaged_in;
            if is_due {
                let placement = Placement { salvaged_in, ..held };
                coordinator.propose(&Proposal { shard, expected, placement });
            }
            is_due
        });
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Also returns the cluster that wrote them, which is `new` or left it its store, and whose they are.
fn read_disks<G: Served>(
    disks: &[PathBuf],
    new: &Cluster,
) -> Result<(Rescue<G>, Cluster, BTreeSet<WorkerId>)> {
    let (mut rescue, mut old, mut workers) = (Rescue::default(), None, BTreeSet::new());
    let mut unread = Vec::new();
    for dir in disks.iter().map(|data| workers_of(data)).collect::<Result<Vec<_>>>()?.concat() {
        let (name, (identity, held)) = (dir.display(), surefoot_disk::read(&dir)?);
        let id = cluster_id(&identity).with_context(|| format!("{name} is no server's disk"))?;
        let old = old.get_or_insert_with(|| Cluster { id, ..new.clone() });
        ensure!(
            is_of_cluster(&identity, old),
            "{name} belongs to \"{identity}\", and not to a worker{}",
            of_cluster(old)
        );
        workers.extend(worker_id(&identity));
        for replica in held.shards() {
            let replica = replica?;
            if rescue.add(&replica, new.game.version).is_err() {
                unread.push((name.to_string(), replica));
            }
        }
    }
    for (name, held) in unread {
        ensure!(
            rescue.has_successor_of(&held, new.game.version),
            "cannot read shard {} in {name}, which may be its best copy. Use the build that wrote it, \
             or leave that disk out and add --others-are-lost",
            held.shard.0
        );
    }
    Ok((rescue, old.context("no disk was given")?, workers))
}

/// What the given disks know of and do not include, unless it has left or is retired.
struct Absent {
    servers: Vec<ServerId>,
    /// Those of the other servers.
    workers: Vec<WorkerId>,
}

impl Absent {
    /// `disks` are those of the `given` workers.
    fn find(disks: &[PathBuf], cluster: u64, given: &BTreeSet<WorkerId>) -> Result<Absent> {
        let mut members = BTreeMap::<_, KnownMember>::new();
        for data in disks {
            for (id, known) in versions_file::members(data, cluster)? {
                let latest = members.entry(id).or_default();
                *latest = known.max(*latest);
            }
        }
        ensure!(
            !members.is_empty(),
            "nothing was done: no directory has a sound `coordinator-*.json`, which names the other \
             servers. {GIVE_ALL}"
        );
        members.retain(|_, it| !it.is_retired && !it.has_left);
        let absent = members.extract_if(.., |id, _| given.iter().all(|it| it.server != *id));
        let servers = absent.map(|(id, _)| id).collect();
        let most = given.iter().map(|it| usize::from(it.index) + 1).max().unwrap_or_default();
        let workers = members.iter().flat_map(|(&server, known)| {
            (0..=u8::MAX)
                .take(known.workers.unwrap_or(most))
                .map(move |index| WorkerId { server, index })
        });
        Ok(Absent { servers, workers: workers.filter(|it| !given.contains(it)).collect() })
    }

    /// Those that are missing whole or in part.
    fn count_servers(&self) -> usize {
        self.servers.len() + self.workers.chunk_by(|a, b| a.server == b.server).count()
    }

    fn check_none(&self, missing_shards: usize) -> Result<()> {
        let Absent { servers, workers } = self;
        ensure!(
            servers.is_empty(),
            "nothing was done: the disks of servers {} are missing, and may have later states. {GIVE_ALL}",
            Vec::from_iter(servers.iter().map(|it| it.0.to_string())).join(", ")
        );
        let name = |it: &WorkerId| format!("worker-{} of server {}", it.index, it.server.0);
        ensure!(
            workers.is_empty(),
            "nothing was done: these directories are missing, and may have later states: {}. {GIVE_ALL}",
            Vec::from_iter(workers.iter().map(name)).join(", ")
        );
        ensure!(
            missing_shards == 0,
            "nothing was done: {missing_shards} shards are on none of these disks. {GIVE_ALL}"
        );
        Ok(())
    }
}

fn workers_of(data: &Path) -> Result<Vec<PathBuf>> {
    let all = (0..=u8::MAX).map(|index| data.join(format!("worker-{index}")));
    let found = Vec::from_iter(all.filter(|dir| dir.is_dir()));
    ensure!(!found.is_empty(), "{} is no server's `data` directory", data.display());
    Ok(found)
}

/// The last writes that the `disks` of the `old` cluster, which hold these `shards`, know of.
fn confirmed_writes(disks: &[PathBuf], old: &Cluster, shards: &[Rescued]) -> Result<LastWrites> {
    let (mut serials, mut tip) = (vec![Serial::default(); old.shards.into()], Tip::default());
    for Rescued { shard, stored, .. } in shards {
        *serials.get_mut(usize::from(shard.0)).context(ANOTHER_STORE)? = *stored;
    }
    for data in disks {
        let noted = noted_in(data, old.id).with_context(|| {
            format!(
                "nothing was done: {} cannot tell whether the store has every fact. Copy its \
                 `facts-*.json` again, or move that aside to go by the other disks",
                data.display()
            )
        });
        tip = tip.max(noted?.unwrap_or_default());
    }
    Ok(LastWrites { serials, facts_position: tip.position })
}

/// Fails if a store with the `held` writes lacked one that it had confirmed.
fn check_latest(held: &LastWrites, confirmed: &LastWrites, remedy: &str) -> Result<()> {
    let LostWrites { shards, facts } = held.lack(confirmed);
    let shards = Vec::from_iter(shards.iter().map(|it| it.0.to_string())).join(" ");
    let players = (!shards.is_empty()).then(|| format!("offline players of shards {shards}"));
    let lost = Vec::from_iter(players.into_iter().chain(facts.then(|| "the world's facts".into())));
    ensure!(
        lost.is_empty(),
        "nothing was done: the player store is an old copy, and {} would go back. {remedy}",
        lost.join(" and ")
    );
    Ok(())
}

/// Fails unless every row belongs in this store, where nobody can have read its player yet.
fn check_fit(shards: &[Rescued], store: &Description) -> Result<()> {
    for Rescued { shard, rows, rewound, .. } in shards {
        let rows = || rows.iter().chain(rewound);
        let is_here = rows().all(|row| store.cluster.shard_of(row.session) == *shard);
        let serial = store.serials.get(usize::from(shard.0)).filter(|_| is_here);
        let serial = serial.context(ANOTHER_STORE)?;
        let era = rows().map(|row| row.tick.era()).max().unwrap_or(Era(0));
        ensure!(serial.epoch == Epoch(0), TOO_LATE);
        ensure!(
            serial.era > era,
            "shard {} has a player from an era that is not before the store's. Set this machine's \
             clock right, and run `adopt-store` again with an empty coordinator",
            shard.0
        );
    }
    Ok(())
}

/// Makes some reads at once, or one write. `last` is the shard's last serial, and becomes a write's.
fn ask(port: &Port, probe: &Request, last: &mut Serial, ops: &[Op]) -> Result<Vec<Row>> {
    let (deadline, mut serial) = (Instant::now() + ANSWERED_WITHIN, *last);
    loop {
        for op in ops {
            serial.number += 1;
            port.submit(Request { serial, after: *last, op: op.clone(), ..*probe });
        }
        let outcomes = Vec::from_iter(ops.iter().map(|_| port.wait().outcome));
        match outcomes.into_iter().collect::<Result<Vec<_>, _>>() {
            Ok(found) => {
                if let [Op::Write(_)] = ops {
                    *last = serial;
                }
                return Ok(found.concat());
            }
            Err(Failure::Unavailable) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(100));
            }
            Err(why) => return Err(refused(why)),
        }
    }
}

fn refused(why: Failure) -> anyhow::Error {
    match why {
        Failure::Superseded => anyhow!(TOO_LATE),
        _ => anyhow!("the player store refused a request ({why:?}): run this again"),
    }
}
