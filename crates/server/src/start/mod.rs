//! `surefoot serve`: starts one server, keeps its secrets fresh, and stops it in good order.

mod clock_file;
pub mod devices;
mod memif;
mod patch;
mod rehearsal;
mod shutdown;
mod store_runs;
mod supervisor;
pub mod versions_file;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use surefoot_api::protocol::random;
use surefoot_coordinator::{Coordinator, Record, Stage};
use surefoot_disk::Held;
use surefoot_game::{Loaded, Time};
use surefoot_net::thread::pin_to_cores;
use surefoot_node::map::{Incarnation, Member, Peer, WorkerId};
use surefoot_node::players_port::PlayersPort;
use surefoot_node::settings::Keys;
use surefoot_node::{Setup, Worker};
use surefoot_service::Reloaded;
use surefoot_service::signals::{self, Stop};
use tokio::sync::Notify;

pub use self::patch::Switched;
pub use self::shutdown::PlayersLeftBehind;
pub use self::supervisor::FingerprintSupervisor;
use self::versions_file::VersionsFile;
use crate::config::{Config, read_world};
use crate::founding;
use crate::game::rules::Served;
use crate::game::translator::Translator;
use crate::hub::Hub;
use crate::hub::view_servers::ViewServers;
use crate::hub::{failover_watch, stalls};
use crate::process;
use crate::process::build;
use crate::process::lookout::HUNG_AFTER;
use crate::process::staging::{self, Release};
use crate::process::unix_ms;
use crate::worker::disks::Disks;
use crate::worker::{self, Control, Devices, Loop, Mailbox, watchdog};
use crate::{Secrets, http};

pub fn run<G: Served>(config: Config) -> Result<()> {
    let _logging = process::start_logging(&config.log)?;
    // The game's library may be replaced while we build the world or wait for the coordinator.
    let build = build::name::<G>()?;
    // This comes early because the fingerprint's run must be able to catch a panic of the game's.
    let supervisor = Arc::new(FingerprintSupervisor::default());
    let world = read_world(staging::world_file(config.world.as_deref()).as_deref())?;
    let game = Loaded::<G>::load_under(supervisor.clone(), config.cluster.world_seed, &world)
        .map_err(|why| anyhow!("cannot load the world file: {why}"))?;
    process::give_back(world);
    process::abort_on_panic();
    process::keep_freed_memory();
    let secrets = Secrets::load(config.secrets.as_deref())?;
    keys(0, 0, &secrets)?;
    secrets.relay_keys()?;
    memif::check(&config, &secrets)?;
    devices::check_cores(&config.cores)?;
    process::keep_off_cores(&config.cores)?;
    let store = surefoot_store::Client::new(&config.store, secrets.for_store())?;
    let coordinator = Coordinator::connect(&config.coordinator, secrets.etcd_password.as_deref());
    let ours = Release { build, game: game.identity() };
    if let Some(expected) = staging::rehearsed_release() {
        return rehearsal::finish(&config, (coordinator, &store), &ours, &expected);
    }
    let coordinator = coordinator?;
    if !patch::may_serve(&config, &coordinator, &ours) {
        patch::start_clusters_release(&config, &coordinator);
    }
    let game = (game, supervisor.step_cost());
    let outcome = join(config.clone(), (coordinator.clone(), store), secrets, game, ours.clone());
    if outcome.as_ref().is_err_and(|why| why.is::<Switched>()) {
        signals::exit_with(PlayersLeftBehind::EXIT_CODE);
        // The patch may have been taken back already.
        match patch::may_serve(&config, &coordinator, &ours) {
            true => process::start_afresh(&[]),
            false => patch::start_clusters_release(&config, &coordinator),
        }
    }
    outcome
}

/// Registers, starts the workers, and serves. The game comes with what a step costs.
fn join<G: Served>(
    config: Config,
    (coordinator, store): (Coordinator, surefoot_store::Client),
    secrets: Secrets,
    (game, step_cost): (Loaded<G>, Option<Duration>),
    release: Release,
) -> Result<()> {
    let cluster = founding::found_or_join(&config, &coordinator, &store, release.game)?;
    let record = coordinator.cluster_record().filter(|it| it.cluster == cluster).ok_or(Switched)?;
    build::admit(&coordinator, &record, &release.build, config.admit_build.as_deref())?;

    // All that can fail comes before registering, which would end a server that has this ID.
    let listener = http::bind(&config)?;
    let ca = config.tls.as_ref().map(|tls| &*tls.ca);
    let http = surefoot_api::protocol::client(ca).context("bad tls.ca")?.build()?;
    let (opened, new_formats) = devices::open(&config, &secrets, &record)?;
    let replicas = opened.iter().flat_map(|(_, held)| devices::replicas(held));
    let versions = VersionsFile::check::<G>(&config, cluster.id, &coordinator, replicas)?;
    // Threads that outlive this function wait on them, and would panic if they were shut down.
    let (for_batches, runtime) =
        &*Box::leak(Box::new((process::runtime_for_batches()?, process::runtime()?)));
    let _inside = runtime.enter();
    let member = Member {
        id: config.id,
        incarnation: Incarnation(0),
        zone: config.zone.clone(),
        admin: config.admin.advertised(),
        workers: config.advertised_ports(),
        departures: Default::default(),
    };
    // To register voids the disks' seals, so from here a request to stop must wait for new ones.
    let stop = Stop::in_good_order();
    signals::exit_with(1);
    let me = versions.join(|| {
        coordinator.register(member.clone(), devices::held_alone(&config), &release.build)
    })?;

    let (workers, mailboxes): (_, Vec<_>) = opened.iter().map(|_| worker::queues()).unzip();
    let disks = Disks::and_then({
        let versions = versions.clone();
        move || drop(versions.seal())
    });
    let translator = Translator::start(game.shared(), me.id, coordinator.clone(), disks.clone())?;
    let hub = Arc::new(Hub {
        config,
        cluster,
        patches: record.patches(),
        patched_to: crate::http::origin::in_record(&record).patched_to,
        release,
        release_mark: coordinator.release_mark(&record),
        new_formats,
        me,
        rules: game.shared(),
        translator,
        coordinator,
        heard_leaders: Default::default(),
        store,
        workers,
        disks: disks.clone(),
        secrets: secrets.into(),
        failovers: Default::default(),
        views: ViewServers::new(game.view_range_mm()),
        quotas: Default::default(),
        draining: false.into(),
        recent_servers: Default::default(),
        http,
        for_batches: for_batches.handle().clone(),
    });
    versions.keep_fresh(&hub)?;
    if process::inherits_drain() {
        hub.drain_for_good();
    }
    let endings = forward_records(&hub);
    let facts = crate::facts::start(&hub)?;
    for (index, (opened, mailbox)) in (0..).zip(opened.into_iter().zip(mailboxes)) {
        let game = (game.clone(), step_cost);
        spawn_worker(&hub, game, index, opened, mailbox, disks.clone())?;
    }
    clock_file::keep_fresh(hub.clone())?;
    let api = http::serve(listener, hub.clone(), facts);
    serve_until_stopped(runtime, hub, api, versions, endings, stop)
}

#[inline(never)]
fn serve_until_stopped(
    runtime: &tokio::runtime::Runtime,
    hub: Arc<Hub>,
    api: impl Future<Output = Result<()>>,
    versions: VersionsFile,
    endings: Arc<Endings>,
    stop: Stop,
) -> Result<()> {
    log_start(&hub);

    runtime.spawn(store_runs::keep_listed(hub.clone()));
    let _secrets = follow_secrets(hub.clone())?;
    // `stop` ends with the wait for it. A signal must not end the process before its last seal either.
    let until_sealed = Stop::in_good_order();
    let mut outcome = runtime.block_on(async {
        let is_drained = serve(hub.clone(), api, &endings, stop).await?;
        if hub.config.retire_on_stop {
            shutdown::retire(hub, is_drained).await?;
        } else if !hub.new_formats.are_allowed() {
            // The release before might take a departure for a process that left no seal.
            tracing::warn!(
                "an upgrade is under way, so the others count it as down until it returns"
            );
        } else if is_drained {
            shutdown::leave(hub).await;
        } else {
            tracing::warn!("it was not drained, so the others count it as down until it returns");
        }
        anyhow::Ok(())
    });
    let sealed = versions.seal();
    if outcome.as_ref().is_err_and(|why| why.is::<Switched>()) {
        signals::exit_with(PlayersLeftBehind::EXIT_CODE);
        drop(until_sealed);
        if signals::was_stop_requested() {
            outcome = Err(PlayersLeftBehind.into());
        }
    }
    // Only these two endings tell an operator that the cluster can start again by itself.
    let is_orderly = outcome.as_ref().err().is_none_or(|why| why.is::<PlayersLeftBehind>());
    if is_orderly { sealed.and(outcome) } else { outcome }
}

fn log_start(hub: &Hub) {
    let (id, incarnation, admin) = (hub.me.id.0, hub.me.incarnation.0, hub.me.admin);
    let (workers, game) = (hub.workers.len(), hub.rules.name());
    tracing::info!(id, incarnation, %admin, workers, game, "serving");
}

/// Answers the HTTP API until the server has a reason to end. Returns whether it was drained.
async fn serve(
    hub: Arc<Hub>,
    api: impl Future<Output = Result<()>>,
    endings: &Endings,
    stop: Stop,
) -> Result<bool> {
    tokio::spawn(failover_watch::track(hub.clone()));
    tokio::spawn(stalls::log(hub.clone()));
    tokio::spawn(http::carried_events::take_kept_events(hub.clone()));
    tokio::spawn(crate::hub::route::keep_leaders_known(hub.clone()));
    tokio::select! {
        failed = api => failed.map(|()| false),
        forgotten = store_runs::find_forgotten_patch(hub.clone()) => Err(forgotten.into()),
        () = endings.switched.notified() => {
            tracing::info!("stopping, because a patch switches builds");
            shutdown::seal_disks(&hub, Duration::ZERO).await?;
            Err(Switched.into())
        }
        () = endings.superseded.notified() => {
            match hub.coordinator.read(|map| map.retired.contains(&hub.me.id)) {
                true => bail!("server {} has been retired", hub.me.id.0),
                false => bail!("another process has registered as server {}", hub.me.id.0),
            }
        }
        stopped = shutdown::when_told(&hub, stop) => stopped,
    }
}

fn keys(patches: u32, cluster_id: u64, secrets: &Secrets) -> Result<Keys> {
    Keys::after_patches(patches, cluster_id, &secrets.tokens, &secrets.peers)
        .map_err(|rule| anyhow!("bad `tokens` or `peers` secrets: {rule}"))
}

/// What the coordinator can say that ends this process.
#[derive(Default)]
struct Endings {
    /// A later incarnation has registered.
    superseded: Notify,
    /// A patch has switched builds.
    switched: Notify,
}

/// Passes every record to every worker.
fn forward_records(hub: &Hub) -> Arc<Endings> {
    let (workers, id, ours) = (hub.workers.clone(), hub.me.id, hub.me.incarnation);
    let (endings, patches) = (Arc::<Endings>::default(), hub.patches);
    let (notify, store, new_formats) =
        (endings.clone(), hub.store.clone(), hub.new_formats.clone());
    hub.coordinator.subscribe(move |record| {
        match &record {
            Record::Member(it) if it.id == id && it.incarnation > ours => {
                notify.superseded.notify_one();
            }
            Record::Cluster(it) => {
                let has_switched = it.patches() != patches;
                if !has_switched && !it.has_switched() {
                    new_formats.allow();
                }
                let is_patching = has_switched || *it.stage() != Stage::Open;
                workers.iter().for_each(|worker| worker.tell(Control::Patching(is_patching)));
                if has_switched {
                    notify.switched.notify_one();
                }
            }
            Record::StoreRun(it) => store.note_listed(it.run),
            _ => {}
        }
        workers.iter().for_each(|worker| worker.tell(Control::Record(record.clone())));
    });
    endings
}

fn spawn_worker<G: Served>(
    hub: &Hub,
    (game, step_cost): (Loaded<G>, Option<Duration>),
    index: u8,
    (devices, held): (Devices, Held),
    mailbox: Mailbox,
    disks: Disks,
) -> Result<()> {
    let origin = surefoot_net::thread::BootInstant::now();
    let setup = Setup {
        me: Peer { worker: WorkerId { server: hub.me.id, index }, incarnation: hub.me.incarnation },
        cluster: hub.cluster.clone(),
        patches: hub.patches,
        settings: hub.config.node.clone(),
        keys: keys(hub.patches, hub.cluster.id, &hub.secrets.read())?,
        random_seed: random(),
        unix_ms: unix_ms(),
    };
    let port = PlayersPort::new(hub.secrets.read().relay_keys()?, random());
    let core = hub.config.cores.get(usize::from(index)).copied();
    let gather = Duration::from_micros(hub.config.gather_us.into());
    let (id, coordinator) = (hub.me.id, hub.coordinator.clone());
    let (store, release_mark) = (hub.store.port(), hub.release_mark);
    let clock_error_ms = clock_file::read(&hub.config.data);
    let run = move || {
        let _span = tracing::info_span!("worker", index).entered();
        let mut worker = Worker::new(Time(0), game.shared(), setup, devices::replicas(&held));
        process::give_back(held);
        worker.set_extrapolation(game.extrapolation());
        worker.set_release(release_mark);
        worker.recall_clock_error(clock_error_ms);
        worker.set_epochs_at_move(coordinator.epochs_at_move(id));
        let own = disks.add(devices.disk.clone(), worker.unwritten());
        watchdog::watch_this_thread(&worker.guard(), id, &coordinator, disks, own, HUNG_AFTER);
        step_cost.inspect(|cost| worker.guard().expect_step_cost(*cost));
        process::catch_panics_under(worker.guard());
        if let Some(Err(error)) = core.map(|core| pin_to_cores(&[core])) {
            tracing::warn!(core, "cannot pin the worker: {error}");
        }
        Loop::new(worker, port, devices, mailbox, coordinator, store).run(origin, gather);
    };
    let thread = std::thread::Builder::new().name(format!("worker-{index}"));
    thread.spawn(run).map(drop).context("cannot start a worker")
}

fn follow_secrets(hub: Arc<Hub>) -> Result<Reloaded<Secrets>> {
    let (first, file) = (hub.secrets.read().clone(), hub.config.secrets.clone());
    let apply = move |fresh: &Secrets| {
        let (keys, for_relays) = (keys(hub.patches, hub.cluster.id, fresh)?, fresh.relay_keys()?);
        memif::check(&hub.config, fresh)?;
        hub.workers
            .iter()
            .for_each(|worker| worker.tell(Control::Keys(keys.clone(), for_relays.clone())));
        hub.store.set_credentials(fresh.for_store());
        hub.secrets.write().clone_from(fresh);
        Ok(())
    };
    Reloaded::applying("secrets", first, move || Secrets::load(file.as_deref()), apply)
}
