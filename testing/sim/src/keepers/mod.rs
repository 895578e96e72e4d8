//! The story `facts`: a backend changes facts while servers and the store fail.
//!
//! Each server runs the real [`Service`] and its keeper. Workers are left out, so that a seed is quick:
//! what they would be given is judged instead, and shard 0 is a model. A run has rounds of faults, and after each,
//! every server must give and change facts again by itself, unless a confirmed change may be lost.

mod backend;
mod executor;
mod host;
mod judge;
mod known_issues;
mod nemesis;
mod operator;
mod shard;
mod store;
mod trials;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use strum::VariantArray;
use surefoot_facts::Service;
use surefoot_game::{SurroundingsLayout, Time};
use surefoot_node::facts::Facts;
use surefoot_node::facts_head::Tip;
use surefoot_node::map::ServerId;
use surefoot_node::store::Run;

use self::backend::MOST_GROUPS;
use self::executor::Executor;
use self::host::Machine;
use self::judge::{Judge, Verdict};
pub use self::known_issues::KnownIssue;
use self::nemesis::Fault;
use self::shard::Shard;
use self::store::Store;
use crate::rng::Rng;
use crate::{Breach, Outcome};

/// A set of the network's ends, with a bit for each server.
type Ends = u16;
const STORE: Ends = 1 << 14;
const COORDINATOR: Ends = 1 << 15;

const GOSSIP_EVERY: Duration = Duration::from_millis(50);

fn end_of(server: ServerId) -> Ends {
    1 << server.0
}

#[derive(Debug)]
struct Plan {
    servers: u16,
    zones: u16,
    /// The first so many servers often fail together.
    rack: u16,
    rounds: u32,
    faults: Vec<Fault>,
    fault_every_ms: u64,
    keeps_later_copies: bool,
    groups: usize,
    change_every_ms: u64,
    slowest_way_us: u64,
    /// The share of calls to the store that fail by themselves.
    mishaps: f64,
}

impl Plan {
    fn draw(rng: &mut Rng) -> Plan {
        let servers = rng.one_of([3, 3, 4, 5, 7]);
        let mut faults =
            Vec::from_iter(Fault::VARIANTS.iter().copied().filter(|_| rng.chance(0.4)));
        faults.push(rng.one_of([Fault::CutOffWithStore, Fault::PutStoreBack]));
        Plan {
            servers,
            zones: rng.one_of([1, 1, 3]),
            rack: rng.within(1..=servers / 2),
            rounds: rng.within(1..=2),
            faults,
            fault_every_ms: rng.one_of([700, 1_500, 4_000]),
            keeps_later_copies: rng.chance(0.4),
            groups: rng.within(1..=MOST_GROUPS),
            change_every_ms: rng.one_of([20, 100, 400]),
            slowest_way_us: rng.one_of([500, 3_000, 20_000]),
            mishaps: rng.one_of([0.0, 0.0, 0.005]),
        }
    }
}

/// What the coordinator holds.
#[derive(Clone, Default, PartialEq)]
struct Map {
    members: BTreeMap<ServerId, String>,
    runs: Vec<Run>,
}

#[derive(Default)]
struct Server {
    zone: u16,
    date_ahead_ms: u64,
    /// For how long a hypervisor has stopped its clocks, and when its date is next voted on.
    pause: (Duration, Time),
    /// What its disk holds.
    noted: Option<Tip>,
    disk_failures: u32,
    /// How long each write takes beyond the usual, and when those that have begun will have ended.
    disk_queue: (Duration, Time),
    process: Option<Rc<Service<Machine>>>,
    /// Whether its process answers, which it does only once its keeper has started.
    is_listening: bool,
    map: Map,
    heard: BTreeMap<ServerId, Time>,
    published: Option<Arc<Facts>>,
    /// Whether its workers have been told not to wait for any.
    steps_without_facts: bool,
    /// When it last had clients warned, and of which facts.
    forecast: Option<(Time, Arc<Facts>)>,
    /// The furthest that any of its earlier processes has held.
    had_held: Option<Tip>,
}

impl Server {
    fn new(zone: u16, rng: &mut Rng) -> Server {
        let (date_ahead_ms, noted) = (rng.within(0..20), Some(Tip::default()));
        Server { zone, date_ahead_ms, noted, ..Server::default() }
    }

    fn has_held(&self) -> Option<Tip> {
        self.had_held.max(self.process.as_ref().and_then(|it| it.held()))
    }
}

struct Scene {
    plan: Plan,
    tasks: Executor,
    rng: RefCell<Rng>,
    servers: RefCell<Vec<Server>>,
    map: RefCell<Map>,
    store: RefCell<Store>,
    shard: RefCell<Shard>,
    cuts: RefCell<Vec<(Ends, Ends)>>,
    /// The furthest position that any worker has been given.
    shown: Cell<u64>,
    has_lost_disk: Cell<bool>,
    /// Between rounds, the backend rests, and no call fails by itself.
    is_quiet: Cell<bool>,
    is_over: Cell<bool>,
    judge: RefCell<Judge>,
    fingerprint: RefCell<DefaultHasher>,
    outcome: RefCell<Outcome>,
}

pub(crate) fn run(mut outcome: Outcome, known: Option<KnownIssue>) -> Outcome {
    let mut rng = Rng::new(outcome.seed);
    let plan = Plan::draw(&mut rng);
    outcome.plan = format!("{plan:?}");
    let servers =
        Vec::from_iter((0..plan.servers).map(|it| Server::new(it % plan.zones, &mut rng)));
    let (tasks, map, store, cuts, has_lost_disk, is_quiet, is_over) = Default::default();
    let (shown, judge, fingerprint) = Default::default();
    let scene = Rc::new(Scene {
        plan,
        tasks,
        rng: rng.into(),
        servers: servers.into(),
        map,
        store,
        shard: Shard::founded().into(),
        cuts,
        shown,
        has_lost_disk,
        is_quiet,
        is_over,
        judge,
        fingerprint,
        outcome: outcome.into(),
    });
    scene.tasks.spawn(None, scene.clone().tell(known));
    let ran = catch_unwind(AssertUnwindSafe(|| {
        while !scene.is_over.get() {
            crate::trace::set_time(scene.now());
            scene.tasks.step();
        }
    }));
    scene.note(
        ran.map_err(|panic| ("an assertion", crate::simulator::text_of(&*panic).into())),
        "it panics",
    );
    scene.tasks.end(|_| true);
    scene.servers.take();
    let (lasted, fingerprint) = (scene.now() - Time(0), scene.fingerprint.borrow().finish());
    let facts_confirmed = scene.judge.borrow().confirmed;
    Outcome { lasted, fingerprint, facts_confirmed, ..scene.outcome.borrow().clone() }
}

impl Scene {
    async fn tell(self: Rc<Self>, known: Option<KnownIssue>) {
        self.map.borrow_mut().runs.push(Run(0));
        self.tasks.spawn(None, self.clone().gossip());
        futures::future::join_all(self.ids().into_iter().map(|it| self.start(it))).await;
        self.tasks.spawn(None, self.clone().run_backend());
        self.sleep_millis(500..=1_000).await;
        if let Some(known) = known {
            self.is_quiet.set(true);
            self.note(self.show(known).await, "with that fault alone");
            return self.is_over.set(true);
        }
        self.copy_store();
        for _ in 0..self.plan.rounds {
            self.trouble().await;
            self.is_quiet.set(true);
            let verdict = self.settle().await;
            self.note(verdict, "with no fault left");
            self.is_quiet.set(false);
            self.has_lost_disk.set(false);
        }
        self.is_quiet.set(true);
        let verdict = self.restart_during_a_change().await;
        self.note(verdict, "after a restart during a change");
        let verdict = self.put_on_trial().await;
        self.note(verdict, "in the last trial");
        self.is_over.set(true);
    }

    /// Returns once the round's last fault has been undone.
    async fn trouble(self: &Rc<Self>) {
        let ends_at = self.now() + self.rng.borrow_mut().millis(2_000..=10_000);
        let mut faults = Vec::new();
        while self.now() < ends_at {
            let (fault, copies) = {
                let mut rng = self.rng.borrow_mut();
                (rng.pick(&self.plan.faults).expect("there is one"), rng.chance(0.5))
            };
            let pause = self.rng.borrow_mut().millis(1..=self.plan.fault_every_ms);
            if copies {
                self.copy_store();
            }
            self.sleep_millis(1..=self.plan.fault_every_ms).await;
            let (scene, (done, is_done)) = (self.clone(), futures::channel::oneshot::channel());
            self.tasks.spawn(None, scene.strike(fault).map(|()| _ = done.send(())));
            faults.push(is_done);
            self.tasks.sleep(pause).await;
        }
        futures::future::join_all(faults).await;
        self.log("the last fault has ended".into());
    }

    /// Passes on who is up, and the coordinator's news.
    async fn gossip(self: Rc<Self>) {
        loop {
            let mut awake = self.ids();
            awake.retain(|it| self.is_awake(*it));
            self.tend_shard();
            for &id in &awake {
                let heard = awake.iter().filter(|it| self.reaches(end_of(id), end_of(**it)));
                self.server(id).heard.extend(heard.map(|it| (*it, self.now())));
                if self.reaches(end_of(id), COORDINATOR) {
                    let (mut map, mut store) = (self.map.borrow_mut(), self.store.borrow_mut());
                    if *map != self.server(id).map {
                        self.server(id).map = map.clone();
                    }
                    let run = store.log_for(end_of(id)).head.run;
                    // Servers that use different stores list them in turn.
                    let is_due = match &store.fork {
                        Some((users, _)) if store.is_fork_deposed => users & end_of(id) == 0,
                        fork => fork.is_none() || self.rng.borrow_mut().chance(0.02),
                    };
                    let is_new = map.runs.last() != Some(&run) && is_due;
                    if is_new && store.outages == 0 && self.reaches(end_of(id), STORE) {
                        map.runs.push(run);
                    }
                }
            }
            self.tasks.sleep(GOSSIP_EVERY).await;
        }
    }

    /// Starts a server as soon as it reaches the coordinator, unless it runs.
    async fn start(self: &Rc<Self>, id: ServerId) {
        while !self.reaches(end_of(id), COORDINATOR) {
            self.tasks.sleep(GOSSIP_EVERY).await;
        }
        if self.server(id).process.is_some() {
            return;
        }
        self.log(format!("server {} starts", id.0));
        let (mut server, mut map) = (self.server(id), self.map.borrow_mut());
        map.members.insert(id, server.zone.to_string());
        let layout =
            SurroundingsLayout { offset: 0, slots: 1, fact_bytes: 4, parse_fact: |_| Ok(vec![]) };
        let (waiting_since, deadline_unix_ms) = Default::default();
        let machine = Machine { scene: self.clone(), id, waiting_since, deadline_unix_ms };
        let (facts, mut keeper) = Service::new(machine, layout);
        let (facts, scene) = (Rc::new(facts), self.clone());
        (server.process, server.map) = (Some(facts.clone()), map.clone());
        self.tasks.spawn(Some(id), async move {
            keeper.start(&facts).await;
            scene.server(id).is_listening = true;
            futures::future::join3(keeper.run(&facts), facts.keep_borrowing(), facts.follow_head())
                .await;
        });
    }

    fn crash(&self, id: ServerId) {
        if self.server(id).process.is_some() {
            self.log(format!("server {} crashes", id.0));
            self.shard.borrow_mut().lose(id);
            self.end(id);
        }
    }

    fn end(&self, id: ServerId) {
        self.tasks.end(|owner| owner == Some(id));
        let mut server = self.server(id);
        server.had_held = server.has_held();
        (server.process, server.is_listening, server.published) = (None, false, None);
        server.steps_without_facts = false;
    }

    fn now(&self) -> Time {
        self.tasks.now()
    }

    fn ids(&self) -> Vec<ServerId> {
        (0..self.servers.borrow().len() as u16).map(ServerId).collect()
    }

    fn any_server(&self) -> ServerId {
        self.rng.borrow_mut().pick(&self.ids()).expect("there are servers")
    }

    fn server(&self, id: ServerId) -> RefMut<'_, Server> {
        RefMut::map(self.servers.borrow_mut(), |it| &mut it[usize::from(id.0)])
    }

    /// The server's process, if that answers.
    fn process(&self, id: ServerId) -> Option<Rc<Service<Machine>>> {
        let server = self.server(id);
        server.process.clone().filter(|_| server.is_listening)
    }

    fn is_awake(&self, id: ServerId) -> bool {
        self.server(id).process.is_some() && !self.tasks.is_paused(id)
    }

    fn reaches(&self, from: Ends, to: Ends) -> bool {
        let parts = |these: Ends, those: Ends| from & these != 0 && to & those != 0;
        !self.cuts.borrow().iter().any(|&(a, b)| parts(a, b) || parts(b, a))
    }

    fn has_mishap(&self) -> bool {
        !self.is_quiet.get() && self.rng.borrow_mut().chance(self.plan.mishaps)
    }

    async fn sleep_millis(&self, range: RangeInclusive<u64>) {
        let span = self.rng.borrow_mut().any_scale_millis(range);
        self.tasks.sleep(span).await
    }

    async fn travel(&self) {
        let span = self.rng.borrow_mut().micros(100..=self.plan.slowest_way_us);
        self.tasks.sleep(span).await
    }

    async fn cross(&self, (from, to): (Ends, Ends)) -> Option<()> {
        self.travel().await;
        if !self.reaches(from, to) {
            self.sleep_millis(200..=6_000).await;
        }
        self.reaches(from, to).then_some(())
    }

    fn log(&self, line: String) {
        tracing::warn!("{line}");
        self.outcome.borrow_mut().schedule.push((self.now(), line));
    }

    /// Ends the run at the first broken promise.
    fn note(&self, verdict: Verdict, whose: &str) {
        (self.now(), whose).hash(&mut *self.fingerprint.borrow_mut());
        if let Err((promise, detail)) = verdict {
            let (at, promise, detail) = (self.now(), promise.into(), format!("{whose}: {detail}"));
            self.outcome.borrow_mut().breach.get_or_insert(Breach { at, promise, detail });
            self.is_over.set(true);
        }
    }
}
