//! The story `crowd`: a moving crowd, view servers that fail, and watchers on a bad network.
//!
//! Views never meet a worker, so this story has no shards. One watcher lies about what it has taken.

mod judge;
mod mounts;
mod players;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use surefoot_client::{ViewInterval, ViewPass, Watcher};
use surefoot_game::{TICK, Time};
use surefoot_view::{Settings, Snapshot, Watchers, World};
use surefoot_wire::Entropy;
use surefoot_wire::view::{Ack, Watch};

use self::judge::{Judge, Verdict};
use self::players::{Players, key_of, rank};
use crate::event_queue::EventQueue;
use crate::figures::machines::{Machine, Server, address_of, index_of};
use crate::figures::range;
use crate::rng::Rng;
use crate::{Breach, Outcome};

const WATCHERS: usize = 4;
const LIAR: usize = 0;
const FAULTS_FOR: Duration = Duration::from_secs(10);
/// From then on everybody stands still, so that there is only one right view.
const STILL_AFTER: Duration = Duration::from_secs(13);
const SETTLED_AFTER: Duration = Duration::from_secs(16);
const ENDS_AFTER: Duration = Duration::from_secs(18);

enum Event {
    Tick,
    Strike,
    /// To a view server from a watcher, and the other way.
    Up(usize, usize, Vec<u8>),
    Down(usize, usize, Vec<u8>),
}

struct ViewServer {
    world: World,
    snapshot: Snapshot,
    watchers: Watchers,
}

struct Scene {
    now: Time,
    rng: Rng,
    events: EventQueue<Event>,
    loss: f64,
    settings: Settings,
    server: Server,
    views: Vec<Machine<ViewServer>>,
    /// Each one's place here is its ID.
    watchers: Vec<Watcher>,
    judge: Judge,
    fingerprint: DefaultHasher,
    outcome: Outcome,
}

pub(crate) fn run(rng: Rng, outcome: Outcome, has_riders: bool) -> Outcome {
    let mut scene = Scene::new(rng, outcome, has_riders);
    let breach = scene.play().err();
    Outcome {
        breach: breach.map(|(promise, detail)| Breach {
            at: scene.now,
            promise: promise.into(),
            detail,
        }),
        fingerprint: scene.fingerprint.finish(),
        lasted: scene.now - Time(0),
        sightings_checked: scene.judge.checked,
        ..scene.outcome
    }
}

impl ViewServer {
    fn new(index: usize, settings: Settings, players: &Players, rng: &mut Rng) -> ViewServer {
        let watchers =
            Watchers::new(Settings { address: address_of(index), ..settings }, rng.bytes())
                .with_riding(players.riding);
        let world =
            if players.have_world_time() { World::with_rewinds() } else { World::default() };
        ViewServer { world, snapshot: Snapshot::default(), watchers }
    }
}

impl Scene {
    fn new(mut rng: Rng, mut outcome: Outcome, has_riders: bool) -> Scene {
        let (nearest, bytes_per_s) =
            rng.one_of([(8, 3_000), (32, 5_000), (100, 9_000), (250, 12_000)]);
        let settings = Settings {
            address: address_of(0),
            range: range(),
            nearest,
            nearest_figures: 0,
            bytes_per_s,
            interval: Duration::from_millis(rng.one_of([50, 50, 100])),
        };
        let (count, views) = (rng.one_of([12, 80, 80, 500, 500, 1_500]), rng.within(1..4));
        outcome.plan =
            format!("{nearest} of {count} players in {bytes_per_s} B/s, {views} view servers");
        let watchers = Vec::from_iter((0..WATCHERS).map(|_| {
            let mut watcher = Watcher::new((0..views).map(address_of).collect(), rng.bytes());
            watcher.set_interval(ViewInterval::of_rate(rng.one_of([10, 20, 20])));
            watcher
        }));
        let mut events = EventQueue::new();
        [Event::Tick, Event::Strike].into_iter().for_each(|event| events.add(Time(0), event));
        let (loss, server) = (rng.one_of([0.0, 0.02, 0.3]), Server::new(&mut rng));
        let players = Players::new(count, has_riders, &mut rng);
        Scene {
            now: Time(0),
            events,
            loss,
            settings,
            server,
            views: (0..views)
                .map(|it| Machine::new(ViewServer::new(it, settings, &players, &mut rng)))
                .collect(),
            watchers,
            judge: Judge::new(players, settings),
            fingerprint: DefaultHasher::new(),
            rng,
            outcome,
        }
    }

    fn play(&mut self) -> Verdict {
        while let Some((now, event)) = self.events.next().filter(|(at, _)| *at < ENDS_AFTER.into())
        {
            self.now = now;
            match event {
                Event::Tick => self.tick()?,
                Event::Strike => self.strike(),
                Event::Up(view, ..) if now < self.views[view].frozen_until => {
                    self.events.add(self.views[view].frozen_until, event);
                }
                Event::Up(view, ..) if !self.views[view].runs(now) => {}
                Event::Up(view, nth, mut packet) => {
                    let ViewServer { snapshot, watchers, .. } = &mut self.views[view].process;
                    let answer =
                        watchers.handle_datagram(now, snapshot, address_of(nth), &mut packet);
                    if let Some(answer) = answer.map(Vec::from) {
                        self.send(|| Event::Down(nth, view, answer.clone()));
                    }
                }
                Event::Down(nth, view, mut packet) => {
                    let taken =
                        self.watchers[nth].handle_datagram(now, address_of(view), &mut packet);
                    if let Some(view) = taken.ok().flatten().filter(|_| nth != LIAR) {
                        self.judge.judge_view(now, nth, &view)?;
                    }
                }
            }
        }
        self.judge.finish(self.now)
    }

    /// It may be lost, late or doubled.
    fn send(&mut self, event: impl Fn() -> Event) {
        let is_calm = self.now >= FAULTS_FOR.into();
        let copies = match () {
            _ if is_calm => 1,
            _ if self.rng.chance(self.loss) => 0,
            _ => 1 + usize::from(self.rng.chance(0.02)),
        };
        for _ in 0..copies {
            let longest_ms = if is_calm || self.rng.chance(0.9) { 40 } else { 1_500 };
            self.events.add(self.now + self.rng.any_scale_millis(5..=longest_ms), event());
        }
    }

    fn tick(&mut self) -> Verdict {
        let now = self.now;
        self.events.add(now + TICK, Event::Tick);
        let running = Vec::from_iter((0..self.views.len()).filter(|it| self.views[*it].runs(now)));
        if now.millis().is_multiple_of(50) {
            for (view, frame) in self.server.round(now, &running, &self.judge.players.all(now)) {
                let ViewServer { world, snapshot, .. } = &mut self.views[view].process;
                world.handle_frame(now, frame);
                *snapshot = world.snapshot(now);
            }
        }
        (0..WATCHERS).for_each(|nth| self.watch(nth));
        for view in running {
            let (Machine { process, dead_until, .. }, mut sent) =
                (&mut self.views[view], Vec::new());
            let send = |to, packet: &[u8]| sent.push((index_of(to), packet.to_vec()));
            let worlds = (&process.snapshot, &Snapshot::default());
            process.watchers.advance(now, worlds, |_, viewer, it| rank(viewer, it), send);
            self.judge.judge_memory(&process.watchers)?;
            let process = (view, *dead_until);
            for (to, packet) in sent {
                (now, &packet).hash(&mut self.fingerprint);
                self.judge.judge_bytes(now, process, to, &packet)?;
                self.judge.judge_sent(now, to, &packet)?;
                self.send(|| Event::Down(to, view, packet.clone()));
            }
        }
        Ok(())
    }

    fn watch(&mut self, nth: usize) {
        let me = self.judge.players.now(nth as u64, self.now);
        let (key, tile) = (key_of(me.session), range().tile_of(me.position_mm));
        let (pass, mut packet) =
            (ViewPass { session: me.session, key, tile, server: None }, Vec::new());
        let Some(to) = self.watchers[nth].poll_transmit(self.now, &pass, &mut packet) else {
            return;
        };
        if nth == LIAR {
            let mut watch = Watch::open(&mut packet, &key).expect("it has just been made");
            let ([ack, _], [newest, earlier]) =
                (&mut watch.acks, [(); 2].map(|()| self.rng.number() as u16));
            *ack = match self.now.millis() / 3_000 % 3 {
                0 => Ack::default(),
                1 => Ack { newest, earlier, ..*ack },
                _ => self.rng.one_of([Ack::default(), Ack { earlier, ..*ack }]),
            };
            packet.clear();
            watch.encrypt(&key, &mut Entropy::new(self.rng.bytes()), &mut packet);
        }
        self.send(|| Event::Up(index_of(to), nth, packet.clone()));
    }

    fn strike(&mut self) {
        let (rng, now) = (&mut self.rng, self.now);
        let (until, view) =
            (now + rng.any_scale_millis(30..=2_500), rng.within(0..self.views.len()));
        let what = if rng.chance(0.5) {
            self.views[view]
                .restart(until, ViewServer::new(view, self.settings, &self.judge.players, rng));
            "dead"
        } else {
            self.views[view].frozen_until = until;
            "frozen"
        };
        self.outcome
            .schedule
            .push((now, format!("view server {view} is {what} for {:.3?}", until - now)));
        let next = now + rng.any_scale_millis(200..=4_000);
        if next < FAULTS_FOR.into() {
            self.events.add(next, Event::Strike);
        }
    }
}
