//! The story `figures`: sources, servers, view servers and watchers, each of which may fail.
//!
//! Figures never meet a worker, so this story has no shards. Its players only stand and watch.

mod judge;
pub(crate) mod machines;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use surefoot_client::{ViewInterval, ViewPass, Watcher};
use surefoot_game::{Presence, SessionId, TICK, Time, WorldTime};
use surefoot_load::views::Herd;
use surefoot_view::{BadList, FigureList, FigureNews, Frame};
use surefoot_wire::Key;
use surefoot_wire::view::Range;

use self::judge::Judge;
use self::machines::{Machine, Server, View, address_of, index_of};
use crate::event_queue::EventQueue;
use crate::rng::Rng;
use crate::{Breach, Outcome};

/// The low 32 bits of the world's time wrap five seconds into each run.
const START: WorldTime = WorldTime((42 << 32) - 500);
const FAULTS_FOR: Duration = Duration::from_secs(12);
const LONGEST_FAULT_MS: u64 = 3_000;
/// From then on every list of the time of faults has ended, and views must be complete.
const SETTLED_AFTER: Duration = Duration::from_secs(20);
const ENDS_AFTER: Duration = Duration::from_secs(24);
/// No server's clock is further off than this.
const CLOCK_ERROR_TICKS: u64 = 20;

enum Event {
    Tick,
    Strike,
    Stream(usize),
    List(usize, FigureList),
    /// To a view server, from a server, as asked for at that time.
    Frame(usize, usize, Time, Frame),
    News(usize, usize, Time, Vec<u8>),
    Up(usize, usize, Vec<u8>),
    Down(usize, usize, Vec<u8>),
}

struct Source {
    server: usize,
    /// Whether each list goes to any server, as through a load balancer.
    roams: bool,
    silent_until: Time,
}

struct Scene {
    now: Time,
    rng: Rng,
    events: EventQueue<Event>,
    loss: f64,
    /// Each one's place here is its ID, which some figure has too. The first few watch.
    players: Vec<(Presence, Key)>,
    watchers: Vec<Watcher>,
    sources: Vec<Source>,
    servers: Vec<Machine<Server>>,
    views: Vec<Machine<View>>,
    judge: Judge,
    fingerprint: DefaultHasher,
    outcome: Outcome,
}

pub(crate) fn range() -> Range {
    Range::new(200_000)
}

fn may_see(viewer: &Presence, other: &Presence) -> bool {
    other.visibility == 0 || other.visibility == viewer.visibility
}

pub(crate) fn run(rng: Rng, outcome: Outcome) -> Outcome {
    let mut scene = Scene::new(rng, outcome);
    let breach = scene.play().err().map(|(promise, detail)| Breach {
        at: scene.now,
        promise: promise.into(),
        detail,
    });
    Outcome {
        breach,
        fingerprint: scene.fingerprint.finish(),
        lasted: scene.now - Time(0),
        sightings_checked: scene.judge.checked,
        ..scene.outcome
    }
}

impl Scene {
    fn new(mut rng: Rng, mut outcome: Outcome) -> Scene {
        let spread_mm = rng.one_of([20_000, 150_000, 700_000]);
        let players = Vec::from_iter((0..rng.within(4..60)).map(|id| {
            let position_mm = [spread_mm, 1_000, spread_mm].map(|most| rng.within(-most..most));
            let (session, appearance, visibility) = (SessionId(id), rng.bytes(), rng.within(0..3));
            (
                Presence { session, position_mm, appearance, visibility, ..Presence::default() },
                Key(rng.bytes()),
            )
        }));
        let [sources, servers, views] = [1..5, 2..5, 1..4].map(|range| rng.within(range));
        let count = rng.one_of([8, 60, 400]);
        outcome.plan = format!(
            "{count} figures of {sources} sources, {servers} servers, {views} view servers"
        );
        let standing = Vec::from_iter(players.iter().map(|(it, _)| *it));
        let watchers = Vec::from_iter((0..judge::WATCHERS).map(|nth| {
            let mut watcher = Watcher::new((0..views).map(address_of).collect(), rng.bytes());
            watcher.set_interval(ViewInterval::of_rate(rng.one_of([3, 5, 20, 20])));
            if nth == judge::WITHOUT_FIGURES { watcher } else { watcher.with_figures() }
        }));
        let mut events = EventQueue::new();
        let first = [Event::Tick, Event::Strike].into_iter().chain((0..sources).map(Event::Stream));
        first.for_each(|event| events.add(Time(0), event));
        let source = |_| Source {
            server: rng.within(0..servers),
            roams: rng.chance(0.3),
            silent_until: Time(0),
        };
        Scene {
            now: Time(0),
            events,
            sources: (0..sources).map(source).collect(),
            servers: (0..servers).map(|_| Machine::new(Server::new(&mut rng))).collect(),
            views: (0..views).map(|nth| Machine::new(View::new(nth, &mut rng))).collect(),
            judge: Judge::new(Herd::new(count, sources as u64, standing.clone()), standing),
            loss: rng.one_of([0.0, 0.02, 0.2]),
            fingerprint: DefaultHasher::new(),
            players,
            watchers,
            rng,
            outcome,
        }
    }

    fn play(&mut self) -> judge::Verdict {
        while let Some((now, event)) = self.events.next().filter(|(at, _)| *at < ENDS_AFTER.into())
        {
            self.now = now;
            let (dead_until, frozen_until) = match event {
                Event::List(server, _) => self.servers[server].troubles(),
                Event::Frame(view, ..) | Event::News(view, ..) | Event::Up(view, ..) => {
                    self.views[view].troubles()
                }
                _ => (now, now),
            };
            if now < frozen_until {
                self.events.add(frozen_until, event);
            } else if dead_until <= now {
                self.handle(event)?;
            }
        }
        self.judge.finish()
    }

    fn handle(&mut self, event: Event) -> judge::Verdict {
        let now = self.now;
        match event {
            Event::Tick => self.tick()?,
            Event::Strike => self.strike(),
            Event::Stream(source) => self.stream(source),
            Event::List(server, list) => match self.servers[server].process.put(now, list) {
                Ok(()) | Err(BadList::Untimely { .. } | BadList::Superseded(_)) => {}
                Err(why) => return Err((judge::RETURN, format!("a list was refused: {why}"))),
            },
            // An answer to an earlier process went with its connection.
            Event::Frame(view, _, asked_at, _) | Event::News(view, _, asked_at, _)
                if asked_at < self.views[view].dead_until => {}
            Event::Frame(view, server, asked_at, frame) => {
                let (asker, asked) = (&mut self.views[view].process, &self.servers[server]);
                let heard =
                    asker.handle_frame(now, server, asked_at, frame).filter(|_| asked.runs(now));
                let news = heard.and_then(|it| asked.process.sources.news(now, asker.name, it));
                news.into_iter().for_each(|it| self.send(Event::News(view, server, now, it)));
            }
            Event::News(view, server, asked_at, bytes) => {
                let news = FigureNews::read(&bytes)
                    .map_err(|why| (judge::RETURN, format!("news: {why:?}")))?;
                self.views[view].process.handle_news(now, server, asked_at, news);
            }
            Event::Up(view, watcher, mut packet) => {
                let answer =
                    self.views[view].process.handle_watch(now, address_of(watcher), &mut packet);
                answer.into_iter().for_each(|it| self.send(Event::Down(watcher, view, it)));
            }
            Event::Down(nth, view, mut packet) => {
                let watcher = &mut self.watchers[nth];
                if let Ok(Some(view)) = watcher.handle_datagram(now, address_of(view), &mut packet)
                {
                    self.judge.judge_players(nth, &view)?;
                }
                if let Some(figures) =
                    watcher.take_figures().filter(|_| now >= SETTLED_AFTER.into())
                {
                    self.judge.judge_settled(now, nth, &figures)?;
                }
            }
        }
        Ok(())
    }

    fn is_calm(&self) -> bool {
        self.now >= FAULTS_FOR.into()
    }

    fn send(&mut self, event: Event) {
        let longest_ms = if self.is_calm() || self.rng.chance(0.97) { 30 } else { 1_500 };
        if self.is_calm() || !self.rng.chance(self.loss) {
            self.events.add(self.now + self.rng.any_scale_millis(1..=longest_ms), event);
        }
    }

    fn tick(&mut self) -> judge::Verdict {
        let (now, mut sent) = (self.now, Vec::new());
        self.events.add(now + TICK, Event::Tick);
        let running = Vec::from_iter((0..self.views.len()).filter(|it| self.views[*it].runs(now)));
        for (nth, server) in self.servers.iter_mut().enumerate() {
            if now.millis().is_multiple_of(50) && server.runs(now) {
                let frames = server.process.round(now, &running, &self.players);
                sent.extend(frames.into_iter().map(|(view, it)| Event::Frame(view, nth, now, it)));
            }
        }
        for (nth, (watcher, (me, key))) in self.watchers.iter_mut().zip(&self.players).enumerate() {
            let pass = ViewPass {
                session: me.session,
                key: *key,
                tile: range().tile_of(me.position_mm),
                server: None,
            };
            let mut packet = Vec::new();
            let to = watcher.poll_transmit(now, &pass, &mut packet);
            sent.extend(to.map(|to| Event::Up(index_of(to), nth, packet)));
        }
        for view in running {
            for (to, packet) in self.views[view].process.advance(now) {
                (now, &packet).hash(&mut self.fingerprint);
                let process = (view, self.views[view].dead_until);
                self.judge.judge_sent(now, process, (to, &self.players[to].1), &packet)?;
                sent.push(Event::Down(to, view, packet));
            }
        }
        sent.into_iter().for_each(|event| self.send(event));
        Ok(())
    }

    fn stream(&mut self, nth: usize) {
        // In the calm, lists come at whole seconds, so that in between there is only one right answer.
        let next = match self.is_calm() {
            true => Duration::from_secs(self.now.millis() / 1_000 + 1).into(),
            false => self.now + self.rng.any_scale_millis(20..=400),
        };
        self.events.add(next, Event::Stream(nth));
        let source = &mut self.sources[nth];
        if source.silent_until <= self.now {
            let (server, time) = (source.server, date_at(self.now));
            if source.roams || !self.servers[server].runs(self.now) {
                source.server = self.rng.within(0..self.servers.len());
            }
            let figures = self.judge.stream(self.now, nth as u64, time);
            self.send(Event::List(server, FigureList { source: nth.to_string(), time, figures }));
        }
    }

    fn strike(&mut self) {
        let (rng, now) = (&mut self.rng, self.now);
        let mut until = now + rng.any_scale_millis(30..=LONGEST_FAULT_MS);
        let [source, server, view] =
            [self.sources.len(), self.servers.len(), self.views.len()].map(|it| rng.within(0..it));
        let what = match rng.within(0..11) {
            0 | 1 => {
                self.servers[server].restart(until, Server::new(rng));
                format!("server {server} is dead")
            }
            2 | 3 => {
                self.servers[server].frozen_until = until;
                format!("server {server} is frozen")
            }
            4 | 5 => {
                self.views[view].restart(until, View::new(view, rng));
                format!("view server {view} is dead")
            }
            6 | 7 => {
                self.views[view].frozen_until = until;
                format!("view server {view} is frozen")
            }
            kind => {
                until = if kind == 10 { ENDS_AFTER.into() } else { until };
                self.sources[source].silent_until = self.sources[source].silent_until.max(until);
                format!("source {source} is silent")
            }
        };
        self.outcome.schedule.push((now, format!("{what} for {:.3?}", until - now)));
        let next = now + rng.any_scale_millis(100..=3_000);
        if next < FAULTS_FOR.into() {
            self.events.add(next, Event::Strike);
        }
    }
}

fn date_at(now: Time) -> WorldTime {
    START + now.millis() / TICK.as_millis() as u64
}
