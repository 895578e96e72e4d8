//! The load: one pinned thread for each part of the crowd.

mod audience;
mod bundled;
mod courier;
mod news;
mod rewinds;
mod sources;
mod thread;
pub mod transport;
mod way;
mod xdp;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Sender, bounded, unbounded};
use surefoot_check::MarkedSteps;
use surefoot_game::{Loaded, Playtest};
use surefoot_load::views::{Audience, Ledger, RewindReport, ViewTally};
use surefoot_load::{Crowd, Hit, OfflinePlayers, Replay, Scenario, Setup, Tally};
use surefoot_net::thread::pin_to_cores;
use surefoot_node::status::Status;
use surefoot_server::api::ClusterStatus;
use surefoot_server::config::read_world;
use surefoot_server::{AdminClient, Secrets};
use surefoot_wire::Keyring;

use crate::cli::{Part, Play};
use crate::wait;
use courier::Couriers;
use news::News;
use thread::Generator;
use transport::Lane;
pub use way::Way;

/// About what a simulated player comes to use, with room for a short outage.
const BYTES_PER_USER: usize = 64 << 10;
/// So many virtual users read their sessions back at once, over all parts. That keeps the player store
/// busy, and a login then waits for the store to answer it, and not for a whole crowd ahead of it.
const READ_BACKS_AT_ONCE: usize = 32_768;
/// One thread can check the views of about so many.
const WATCHERS_PER_THREAD: usize = 1_000;

/// What to generate, and against which cluster.
pub struct Plan<'a> {
    pub scenario: &'a Scenario,
    pub play: &'a Play,
    /// This machine's share.
    pub part: Part,
    /// The wall clock at which to begin. By default, as soon as every thread is ready.
    pub start_at: Option<Duration>,
    /// Whether these sessions may have played in this cluster before.
    pub returning: bool,
    /// Whether a studio's backend may send them commands.
    pub has_backend: bool,
    /// The players that were put into the world for this run.
    pub offline: OfflinePlayers,
    /// One input in so many is traced, if the servers' traces are collected.
    pub trace_one_in: Option<u32>,
    /// The folder that the servers' `marked_steps` names.
    pub marked_steps: Option<PathBuf>,
    /// The cores of each thread.
    pub cores: &'a [Vec<usize>],
    /// Each view server, with the cores of the threads of watchers that are started for it.
    pub audiences: Vec<(SocketAddr, &'a Vec<usize>)>,
    pub way: Way,
    pub admin: &'a AdminClient,
    pub secrets: &'a Secrets,
    pub status: &'a ClusterStatus,
}

/// The running threads. Dropping this stops them.
pub struct Generators {
    start: Instant,
    /// The threads wait on this for the moment at which the run begins.
    go: Option<Sender<Instant>>,
    threads: Vec<(Sender<News>, JoinHandle<Option<Tally>>)>,
    /// Each is told when the run begins, and watches until its sender is dropped.
    audiences: Vec<(Sender<Instant>, JoinHandle<ViewTally>)>,
    rewinders: Option<rewinds::Rewinders>,
    sources: sources::Sources,
    couriers: Couriers,
    status: Arc<Status>,
}

impl Generators {
    /// Returns at the moment that the run begins.
    pub fn start<G: Playtest>(plan: &Plan) -> Result<Generators> {
        let mut all = Generators::prepare::<G>(plan)?;
        plan.start_at.map_or(Ok(()), wait::until_unix_time)?;
        all.begin()?;
        Ok(all)
    }

    /// Returns once every thread is ready to [`begin`](Self::begin).
    pub fn prepare<G: Playtest>(plan: &Plan) -> Result<Generators> {
        let (setup, status) = (plan.setup()?, Arc::new(node_status(plan.status)));
        let game = plan.load_game::<G>()?;
        let couriers = Couriers::start::<G>(plan.admin.clone());
        let ((go, signal), (ready, readiness)) = (bounded(plan.cores.len()), unbounded());
        let (start, go) = (Instant::now(), Some(go));
        let (herd, sources) = sources::start(plan, &*game)?;
        let ledger = (!plan.audiences.is_empty()).then(|| Arc::new(Ledger::new(herd)));
        let audiences = ledger.as_ref().map(|ledger| plan.start_audiences(&game, ledger));
        let rewinders = plan.start_rewinders(&*game, ledger.as_ref())?;
        let mut all = Generators {
            start,
            go,
            threads: Vec::new(),
            audiences: audiences.transpose()?.unwrap_or_default(),
            rewinders,
            sources,
            couriers,
            status,
        };
        let count = plan.cores.len() as u32;
        let marked_steps = plan.marked_steps.clone().map(|it| Arc::new(MarkedSteps::new(it)));
        for (index, cores) in (0..).zip(plan.cores.iter().cloned()) {
            let setup = Setup { part: plan.part_of_thread(index), ..setup.clone() };
            let record = plan.create_record(setup.part)?;
            let ((own_news, news), has_backend) = (unbounded(), plan.has_backend);
            let (game, status, connect) =
                (game.clone(), all.status.clone(), plan.way.connect.clone());
            let (ready, signal, admin_calls) =
                (ready.clone(), signal.clone(), all.couriers.admin_calls.clone());
            let (inlet, returning, offline) = (own_news.clone(), plan.returning, plan.offline);
            let (start_at, replay, ledger) = (plan.start_at, plan.play.replay, ledger.clone());
            let (lean, rehearses, one_in) = (plan.play.lean, plan.play.rehearse, plan.trace_one_in);
            let read_backs = READ_BACKS_AT_ONCE.div_ceil(setup.parts as usize);
            let marked_steps = marked_steps.clone();
            let work = move || {
                let seated = pin_to_cores(&cores).map_err(Into::into).and_then(|()| {
                    let mut crowd = Crowd::new(game, setup, &status);
                    record.into_iter().for_each(|sink| crowd.record_to(Box::new(sink)));
                    ledger.into_iter().for_each(|ledger| crowd.keep_ledger(ledger));
                    marked_steps.into_iter().for_each(|it| crowd.audit().read_marked_steps(it));
                    crowd.expect_offline_players(offline);
                    crowd.read_through_api();
                    crowd.limit_read_backs(read_backs);
                    crowd.allow_lean(lean);
                    crowd.put_dear_turns_last();
                    one_in.into_iter().for_each(|one_in| crowd.trace(one_in));
                    if replay == Replay::Predicted {
                        crowd.reuse_predictions();
                    }
                    if returning {
                        crowd.allow_returning_sessions();
                    }
                    if has_backend {
                        crowd.audit().expect_foreign_commands();
                    }
                    crowd.rehearse(|| rehearses && has_time(start_at) && !wait::interrupted());
                    touch_memory(crowd.users() as usize * BYTES_PER_USER, start_at);
                    let transport = connect(Lane { index, count, users: crowd.users() })?;
                    one_in.map_or(Ok(()), |_| transport.report_arrivals())?;
                    Ok(Generator { crowd, transport, news, own_news, admin_calls })
                });
                let generator = seated.map_err(|error| ready.send(error)).ok()?;
                drop(ready);
                Some(generator.run(signal.recv().ok()?))
            };
            let name = format!("generator-{index}");
            all.threads.push((inlet, std::thread::Builder::new().name(name).spawn(work)?));
        }
        drop(ready);
        readiness.recv().map_or(Ok(all), Err)
    }

    /// Begins the run now.
    pub fn begin(&mut self) -> Result<()> {
        let go = self.go.take().context("the run has begun already")?;
        self.start = Instant::now();
        self.audiences.iter().try_for_each(|(run, _)| run.send(self.start))?;
        self.rewinders.iter().try_for_each(|(run, _)| run.send(self.start))?;
        self.sources.iter().try_for_each(|run| run.send(self.start))?;
        Ok(self.threads.iter().try_for_each(|_| go.send(self.start))?)
    }

    /// When the run began.
    pub fn began(&self) -> Instant {
        self.start
    }

    /// The time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Passes on what a server says of the cluster, and sends commands to that server from now on.
    pub fn update(&mut self, witness: &AdminClient, status: &ClusterStatus) {
        self.couriers.redirect(witness);
        self.status = Arc::new(node_status(status));
        self.tell(&News::Status(self.status.clone()));
    }

    /// Says that the scenario's fault number `index` strikes now.
    pub fn fault_hit(&self, index: usize, hit: Hit) {
        self.fault_hit_at(self.elapsed(), index, hit);
    }

    /// Says that it struck a moment ago, at `at` from the start of the run.
    pub fn fault_hit_at(&self, at: Duration, index: usize, hit: Hit) {
        self.tell(&News::Fault { at: at.into(), index, hit });
    }

    /// Says that the store has worked since `at`.
    pub fn store_returned(&self, at: Instant) {
        self.tell(&News::StoreReturned(self.elapsed().saturating_sub(at.elapsed()).into()));
    }

    /// Whether every session has been played and read back.
    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(|(_, thread)| thread.is_finished())
    }

    /// Stops any thread that still runs, and adds up what all of them counted.
    pub fn finish(&mut self) -> Result<Tally> {
        self.go = None;
        self.tell(&News::Stop);
        let mut sum = Tally::default();
        for (_, thread) in self.threads.drain(..) {
            sum.merge(&thread.join().ok().flatten().context("a generator thread failed")?);
        }
        Ok(sum)
    }

    /// Stops the watchers, if there are any, and adds up what they counted.
    pub fn finish_views(&mut self) -> Result<Option<ViewTally>> {
        self.sources.clear();
        let mut sum = None::<ViewTally>;
        for (run, thread) in self.audiences.drain(..) {
            drop(run);
            sum.get_or_insert_default()
                .merge(thread.join().ok().context("a watching thread failed")?);
        }
        Ok(sum)
    }

    /// Stops asking for rewinds, if it was, and judges the last answers.
    pub fn finish_rewinds(&mut self) -> Result<Option<RewindReport>> {
        let thread = self.rewinders.take().map(|(_run, thread)| thread);
        thread.map(|it| it.join().ok().context("a rewinding thread failed")).transpose()
    }

    fn tell(&self, news: &News) {
        for (inlet, _) in &self.threads {
            // A thread that has finished needs no news.
            let _ = inlet.send(news.clone());
        }
    }
}

impl Drop for Generators {
    fn drop(&mut self) {
        let _ = self.finish();
    }
}

impl Plan<'_> {
    fn load_game<G: Playtest>(&self) -> Result<Loaded<G>> {
        let game =
            Loaded::<G>::load(self.status.world_seed, &read_world(self.play.world.as_deref())?)
                .map_err(|why| anyhow::anyhow!("cannot load the world file: {why}"))?;
        game.identity()
            .check(&self.status.identity)
            .context("this lab does not match the cluster")?;
        Ok(game)
    }

    fn start_rewinders(
        &self,
        game: &impl Playtest,
        ledger: Option<&Arc<Ledger>>,
    ) -> Result<Option<rewinds::Rewinders>> {
        let start = || rewinds::start(self, game, ledger.context("--rewinds needs --views")?);
        (self.play.rewinds > 0).then(start).transpose()
    }

    fn start_audiences<G: Playtest>(
        &self,
        game: &Loaded<G>,
        ledger: &Arc<Ledger>,
    ) -> Result<Vec<(Sender<Instant>, JoinHandle<ViewTally>)>> {
        let servers: Vec<_> = self.audiences.iter().map(|(server, _)| *server).collect();
        let mut threads = Vec::new();
        let wanted =
            (self.play.sessions as usize).div_ceil(WATCHERS_PER_THREAD * servers.len()).max(1);
        let seats =
            self.audiences.iter().flat_map(|(_, cores)| vec![cores; wanted.min(cores.len())]);
        for (index, cores) in seats.clone().enumerate() {
            let part = (index, seats.clone().count());
            let audience =
                Audience::new(game.shared(), self.scenario, ledger.clone(), servers.clone(), part);
            let (socket, cores, (run, start)) =
                (audience::open_socket()?, cores.to_vec(), bounded(1));
            let work = move || {
                pin_to_cores(&cores).expect("these cores were allowed a moment ago");
                audience::watch(audience, socket, &start)
            };
            threads.push((
                run,
                std::thread::Builder::new().name(format!("audience-{index}")).spawn(work)?,
            ));
        }
        Ok(threads)
    }

    /// Players who are dealt by shard go to a machine's threads from one stretch of the shards, so
    /// that the machine talks to few servers. Others are interleaved, so that a machine's share does
    /// not depend on how many threads it has.
    fn part_of_thread(&self, index: u32) -> u32 {
        match self.way.by_shard || !self.way.relays.is_empty() {
            true => (self.part.number - 1) * self.cores.len() as u32 + index,
            false => index * self.part.of + self.part.number - 1,
        }
    }

    /// The file for that part's record, if one is wanted.
    fn create_record(&self, part: u32) -> Result<Option<File>> {
        let Some(directory) = &self.play.record else { return Ok(None) };
        let path = directory.join(format!("part-{part}.jsonl"));
        let file = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        file.map(Some).with_context(|| format!("cannot write {}", path.display()))
    }

    /// The setup of this machine's first thread.
    fn setup(&self) -> Result<Setup> {
        let token_keys = Keyring::for_tokens(&self.secrets.tokens);
        // Every machine has as many relays, and its own share out its stretch of the shards.
        let machines = if self.way.relays.len() > 1 { self.part.of as usize } else { 1 };
        Ok(Setup {
            scenario: self.scenario.clone(),
            sessions: self.play.sessions,
            part: self.part_of_thread(0),
            parts: self.part.of * self.cores.len() as u32,
            cluster: self.admin.cluster()?,
            token_keys: token_keys.map_err(anyhow::Error::msg).context("token secrets")?,
            unix_ms: self.start_at.unwrap_or_else(wait::unix_time).as_millis() as u64,
            relays: self.way.relays.repeat(machines),
            by_shard: self.way.by_shard,
        })
    }
}

/// Uses so much memory once, unless the run is about to begin. A virtual machine's host supplies
/// each page at its first use, and that can stop a thread for 8 ms.
fn touch_memory(bytes: usize, start_at: Option<Duration>) {
    const PIECE_BYTES: usize = 64 << 10;
    // Otherwise the allocator gives the pages back within a second, and the kernel then to the host.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let pieces = (0..bytes / PIECE_BYTES).take_while(|_| has_time(start_at));
    std::hint::black_box(Vec::from_iter(pieces.map(|_| vec![1u8; PIECE_BYTES])));
}

/// Whether preparations may go on.
fn has_time(start_at: Option<Duration>) -> bool {
    start_at.is_none_or(|at| wait::unix_time() + Duration::from_millis(500) < at)
}

fn node_status(status: &ClusterStatus) -> Status {
    Status { servers: status.servers.clone(), shards: status.shards.clone() }
}

/// Removes an earlier run's record, which `check` would otherwise read as part of the new one.
pub fn clear_record(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).into_iter().flatten() {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with("part-") && name.ends_with(".jsonl") {
            fs::remove_file(&path)?;
        }
    }
    Ok(())
}
