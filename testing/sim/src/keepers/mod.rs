//! The story `facts`: a backend changes facts while servers and the store fail.
//!
//! Each server runs the real [`Service`] and its keeper. Workers are left out, so that a seed takes
//! milliseconds: what they would be given is judged instead. A run has rounds of faults, and after each,
//! every server must give and change facts again by itself, unless a confirmed change may be lost.

mod backend;
mod executor;
mod host;
mod judge;
mod nemesis;
mod store;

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
use surefoot_facts::{Service, Start};
use surefoot_game::{SurroundingsLayout, Time};
use surefoot_node::facts::Facts;
use surefoot_node::map::ServerId;
use surefoot_node::store::Run;

use self::backend::{MOST_GROUPS, listing_of};
use self::executor::Executor;
use self::host::Machine;
use self::judge::{Judge, Verdict};
use self::nemesis::Fault;
use self::store::Store;
use crate::rng::Rng;
use crate::{Breach, Outcome};

/// A set of the network's ends, with a bit for each server.
type Ends = u16;
const STORE: Ends = 1 << 14;
const COORDINATOR: Ends = 1 << 15;

const GOSSIP_EVERY: Duration = Duration::from_millis(50);
/// After the last fault has ended.
const SERVED_WITHIN: Duration = Duration::from_secs(5);
/// After that, every server's workers have the last change.
const LEARNT_WITHIN: Duration = Duration::from_millis(200);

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
struct Disk {
    position: u64,
    is_sealed: bool,
    has_forgotten: bool,
    is_newcomers: bool,
}

#[derive(Default)]
struct Server {
    zone: u16,
    date_ahead_ms: u64,
    disk: Disk,
    process: Option<Rc<Service<Machine>>>,
    /// Whether its process answers, which it does only once its keeper has started.
    is_listening: bool,
    map: Map,
    heard: BTreeMap<ServerId, Time>,
    published: Option<Arc<Facts>>,
    /// The furthest that any of its processes has held, since a loss was last accepted.
    has_held: Option<u64>,
}

impl Server {
    fn new(zone: u16, rng: &mut Rng) -> Server {
        Server { zone, date_ahead_ms: rng.within(0..20), ..Server::default() }
    }
}

struct Scene {
    plan: Plan,
    tasks: Executor,
    rng: RefCell<Rng>,
    servers: RefCell<Vec<Server>>,
    map: RefCell<Map>,
    store: RefCell<Store>,
    cuts: RefCell<Vec<(Ends, Ends)>>,
    has_lost_disk: Cell<bool>,
    /// Between rounds, the backend rests, and no call fails by itself.
    is_quiet: Cell<bool>,
    is_over: Cell<bool>,
    judge: RefCell<Judge>,
    fingerprint: RefCell<DefaultHasher>,
    outcome: RefCell<Outcome>,
}

pub(crate) fn run(mut outcome: Outcome) -> Outcome {
    let mut rng = Rng::new(outcome.seed);
    let plan = Plan::draw(&mut rng);
    outcome.plan = format!("{plan:?}");
    let servers =
        Vec::from_iter((0..plan.servers).map(|it| Server::new(it % plan.zones, &mut rng)));
    let (tasks, map, store, cuts, has_lost_disk, is_quiet, is_over) = Default::default();
    let (judge, fingerprint) = Default::default();
    let scene = Rc::new(Scene {
        plan,
        tasks,
        rng: rng.into(),
        servers: servers.into(),
        map,
        store,
        cuts,
        has_lost_disk,
        is_quiet,
        is_over,
        judge,
        fingerprint,
        outcome: outcome.into(),
    });
    scene.tasks.spawn(None, scene.clone().tell());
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
    async fn tell(self: Rc<Self>) {
        self.map.borrow_mut().runs.push(Run(0));
        self.tasks.spawn(None, self.clone().gossip());
        futures::future::join_all(self.ids().into_iter().map(|it| self.start(it))).await;
        self.tasks.spawn(None, self.clone().run_backend());
        self.sleep_millis(500..=1_000).await;
        self.copy_store();
        for _ in 0..self.plan.rounds {
            self.trouble().await;
            self.is_quiet.set(true);
            let verdict = self.settle().await;
            self.note(verdict, "with no fault left");
            self.is_quiet.set(false);
            self.has_lost_disk.set(false);
        }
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

    async fn settle(&self) -> Verdict {
        if let Err(trouble) = self.await_progress().await {
            if !self.may_have_lost() {
                return Err(("a stall", format!("no confirmed change is lost, and yet {trouble}")));
            }
            self.accept_loss().await;
            self.await_progress().await.map_err(|it| ("a stall", format!("even now, {it}")))?;
        }
        let last_confirmed = self.now();
        self.tasks.sleep(LEARNT_WITHIN).await;
        for id in self.ids() {
            let listing = self.server(id).published.as_deref().map(listing_of).unwrap_or_default();
            let verdict = self.judge.borrow().check_answers(last_confirmed, &listing);
            self.note(verdict, &format!("server {} has given its workers", id.0));
        }
        Ok(())
    }

    /// Waits until a change has been confirmed through each server.
    async fn await_progress(&self) -> Result<(), String> {
        for id in self.ids() {
            let mut deadline = self.now() + SERVED_WITHIN;
            loop {
                match self.change([id; 2]).await {
                    Some(true) => break,
                    // It has lost to a change of the round, and that is progress too.
                    Some(false) => deadline += Duration::from_millis(100),
                    None => {}
                }
                if self.now() > deadline {
                    let why = self.process(id).and_then(|it| it.trouble());
                    return Err(format!("server {} confirms no change: {why:?}", id.0));
                }
                self.tasks.sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(())
    }

    /// A change can have been confirmed only if two servers have held it.
    fn may_have_lost(&self) -> bool {
        let servers = self.servers.borrow();
        let mut ever = Vec::from_iter(servers.iter().map(|it| it.has_held));
        ever.sort();
        servers.iter().filter_map(|it| it.process.as_ref()?.held()).max() < ever[ever.len() - 2]
    }

    fn note_held(&self, id: ServerId) {
        let mut server = self.server(id);
        server.has_held = server.has_held.max(server.process.as_ref().and_then(|it| it.held()));
    }

    async fn accept_loss(&self) {
        self.log("the operator accepts the loss".into());
        self.outcome.borrow_mut().losses_accepted += 1;
        self.judge.borrow_mut().given_up_before = Time(u64::MAX);
        self.ask(self.any_server(), async |it| it.accept_loss(Vec::new()).await).await;
        self.judge.borrow_mut().given_up_before = self.now();
        self.servers.borrow_mut().iter_mut().for_each(|it| it.has_held = None);
    }

    /// Passes on who is up, and the coordinator's news. It also stands in for the servers' slower chores.
    async fn gossip(self: Rc<Self>) {
        loop {
            let mut awake = self.ids();
            awake.retain(|it| self.server(*it).process.is_some() && !self.tasks.is_paused(*it));
            for &id in &awake {
                let heard = awake.iter().filter(|it| self.reaches(end_of(id), end_of(**it)));
                self.server(id).heard.extend(heard.map(|it| (*it, self.now())));
                if self.rng.borrow_mut().chance(0.25) {
                    self.save(id);
                }
                if self.reaches(end_of(id), COORDINATOR) {
                    let (mut map, store) = (self.map.borrow_mut(), self.store.borrow());
                    if *map != self.server(id).map {
                        self.server(id).map = map.clone();
                    }
                    let is_new = map.runs.last() != Some(&store.log.head.run);
                    if is_new && store.outages == 0 && self.reaches(end_of(id), STORE) {
                        map.runs.push(store.log.head.run);
                    }
                }
            }
            self.tasks.sleep(GOSSIP_EVERY).await;
        }
    }

    fn save(&self, id: ServerId) {
        let mut server = self.server(id);
        let Some((remembers, position)) = server.process.as_ref().map(|it| it.to_note()) else {
            return;
        };
        server.disk.position = position;
        server.disk.has_forgotten &= !remembers;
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
        let is_new = map.members.insert(id, server.zone.to_string()).is_none();
        let disk = &mut server.disk;
        disk.is_newcomers |= is_new && self.now() > Time(0);
        disk.has_forgotten |= !std::mem::take(&mut disk.is_sealed);
        let (position, remembers) = (disk.position, !disk.has_forgotten);
        let is_newcomer = disk.is_newcomers;
        let start = Start { position, remembers, is_newcomer, inherited: None };
        let layout =
            SurroundingsLayout { offset: 0, slots: 1, fact_bytes: 4, parse_fact: |_| Ok(vec![]) };
        let machine = Machine { scene: self.clone(), id, waiting_since: Cell::default() };
        let (facts, mut keeper) = Service::new(machine, layout, start);
        let (facts, scene) = (Rc::new(facts), self.clone());
        (server.process, server.map) = (Some(facts.clone()), map.clone());
        self.tasks.spawn(Some(id), async move {
            keeper.start(&facts).await;
            scene.server(id).is_listening = true;
            let settle_in = async {
                if is_newcomer {
                    facts.settle_in().await;
                    scene.server(id).disk.is_newcomers = false;
                }
            };
            futures::future::join3(keeper.run(&facts), facts.tend(), settle_in).await;
        });
    }

    fn stop(&self, id: ServerId) {
        if self.server(id).process.is_some() {
            self.server(id).disk.is_sealed = true;
            self.end(id);
        }
    }

    fn crash(&self, id: ServerId) {
        if self.server(id).process.is_some() {
            self.log(format!("server {} crashes", id.0));
            self.end(id);
        }
    }

    fn end(&self, id: ServerId) {
        self.tasks.end(|owner| owner == Some(id));
        let mut server = self.server(id);
        (server.process, server.is_listening, server.published) = (None, false, None);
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
