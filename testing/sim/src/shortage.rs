//! The story in which servers run short of CPU or network, and what it must show.

use std::time::Duration;

use surefoot_game::{Playtest, Time};
use surefoot_load::Report;
use surefoot_node::map::ServerId;

use crate::fault::{Act, Script};
use crate::resources::Resource;
use crate::rng::Rng;
use crate::world::{Event, World};

/// T6: with at least this share of what it needs, a cluster only slows down.
const LEAST_PROMISED_SHARE: f64 = 0.75;
const LONGEST_PAUSE_MS: f64 = 2_000.0;
const ON_TIME_SHARE: f64 = 0.99;
/// Tight links stay so for this long after play must have recovered on them.
const TIGHT_FOR: Duration = Duration::from_secs(4);
/// Slowed clients send several inputs at once, so a few fall on the other side of a second's end.
const APPLIED_SHARE: f64 = 0.95;

/// One shortage, drawn from the seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortage {
    resource: Resource,
    /// Of what each server used just before.
    share: f64,
    /// How many servers it hits.
    servers: u16,
    /// From when the players begin to join.
    begins: Duration,
    lasts: Duration,
    /// Whether a server also crashes in the middle of it.
    crash: bool,
    /// The share that is left to each server afterwards, if the limit is not lifted at once.
    afterwards: Option<f64>,
}

impl Shortage {
    pub fn draw(servers: u16, rng: &mut Rng) -> Shortage {
        let period = Duration::from_millis(rng.one_of([10, 100]));
        let resource =
            rng.one_of([Resource::NetworkOut, Resource::NetworkIn, Resource::Cpu { period }]);
        let share = rng.one_of([0.98, 0.9, 0.9, 0.75, 0.75, 0.5, 0.15]);
        let some = rng.within(1..=servers);
        Shortage {
            resource,
            share,
            servers: if share < 0.5 { 1 } else { rng.one_of([servers, servers, some]) },
            begins: rng.millis(2_500..=3_000),
            lasts: rng.millis(2_000..=5_000),
            crash: share == 0.9 && rng.chance(0.5),
            afterwards: None,
        }
    }

    /// The same shortage, but of network, behind policers, and for long enough to do harm.
    pub fn policed(self, rng: &mut Rng) -> Shortage {
        let resource = rng.one_of([Resource::PolicedOut, Resource::PolicedIn]);
        Shortage { resource, lasts: 3 * self.lasts, ..self }
    }

    /// All `servers` may receive as little as T6 allows, and then one of them crashes.
    pub fn with_crash(self, servers: u16) -> Shortage {
        let (resource, share, lasts) = (Resource::NetworkIn, LEAST_PROMISED_SHARE, 3 * self.lasts);
        Shortage { resource, share, servers, lasts, crash: true, ..self }
    }

    /// All `servers` may receive far too little, and then just enough to play.
    pub fn on_tight_links(self, servers: u16, rng: &mut Rng) -> Shortage {
        let is_policed = matches!(self.resource, Resource::PolicedIn | Resource::PolicedOut);
        Shortage {
            resource: if is_policed { Resource::PolicedIn } else { Resource::NetworkIn },
            share: rng.one_of([0.02, 0.1, 0.25, 0.25, 0.4]),
            servers,
            // A new client repeats its inputs more often, which is not what it needs later.
            begins: self.begins + Duration::from_secs(5),
            lasts: rng.millis(1_000..=8_000),
            crash: false,
            afterwards: Some(rng.one_of([0.8, 1.1])),
        }
    }

    fn is_promised(&self) -> bool {
        self.share >= LEAST_PROMISED_SHARE
    }

    /// When play must have recovered.
    fn recovered_by(&self) -> Duration {
        self.begins + self.lasts + Duration::from_secs(if self.is_promised() { 3 } else { 5 })
    }

    /// When the last limit is lifted.
    fn lifted_at(&self) -> Duration {
        self.afterwards.map_or(self.begins + self.lasts, |_| self.recovered_by() + TIGHT_FOR)
    }

    /// When inputs must be on time again. On a tight link, they may be slowed down.
    fn on_time_by(&self) -> Duration {
        self.recovered_by().max(self.lifted_at() + Duration::from_secs(3))
    }

    /// How long the players play: a whole second after that, to be judged.
    pub fn play_for(&self) -> Duration {
        Duration::from_secs(self.on_time_by().as_secs() + 2)
    }

    fn script(&self) -> Script {
        let hit = (0..self.servers).map(ServerId).flat_map(|server| {
            let throttle = |share| Act::Throttle(server, self.resource, share);
            let eased = self.afterwards.map(|it| (self.begins + self.lasts, throttle(Some(it))));
            [(self.begins, throttle(Some(self.share))), (self.lifted_at(), throttle(None))]
                .into_iter()
                .chain(eased)
        });
        let crash = (self.begins + self.lasts / 2, Act::Crash(ServerId(0)));
        hit.chain(self.crash.then_some(crash)).collect()
    }
}

impl<G: Playtest> World<G> {
    /// Called as the players begin to join.
    pub fn schedule_shortage(&mut self) {
        for (delay, act) in self.plan.shortage.iter().flat_map(Shortage::script).collect::<Script>()
        {
            self.after(delay, Event::Act(act));
        }
    }

    pub fn throttle(&mut self, id: ServerId, resource: Resource, share: Option<f64>) {
        let is_tight = self.plan.shortage.is_some_and(|it| it.afterwards.is_some());
        let (now, server) = (self.now, self.server(id));
        server.inward.needs_room = is_tight;
        match resource {
            Resource::NetworkOut => server.outward.throttle(now, share),
            Resource::NetworkIn => server.inward.throttle(now, share),
            Resource::PolicedOut => server.outward.police(now, share),
            Resource::PolicedIn => server.inward.police(now, share),
            Resource::Cpu { period } => {
                for thread in server.process.iter_mut().flat_map(|it| &mut it.threads) {
                    match share {
                        Some(share) => thread.core.throttle(now, share, period),
                        None => thread.core.unthrottle(),
                    }
                }
            }
        }
    }

    /// A shard has a new leader in place of `old`. While every server is equally short, a move
    /// can only add work.
    pub fn judge_move_in_shortage(&mut self, old: ServerId, players_began: Time) {
        let Some(shortage) = self.plan.shortage else { return };
        // A move that was agreed before anybody could know of the shortage may still finish.
        let felt_from = players_began + shortage.begins + Duration::from_secs(1);
        let until = players_began + shortage.begins + shortage.lasts;
        if (felt_from..until).contains(&self.now)
            && shortage.is_promised()
            && shortage.servers == self.plan.servers
            && self.server(old).process.is_some()
        {
            self.breach("T6", format!("a shard left server {}, though all were short", old.0));
        }
    }

    pub fn judge_shortage(&mut self, report: &Report) {
        let Some(shortage) = self.plan.shortage else { return };
        let players = &report.players;
        if players.sessions_joined < players.sessions_offered {
            self.breach("T5", "a cluster with room kept players out, which lightens the shortage");
        }
        let dropped = players.inputs_scheduled - players.inputs_applied;
        let pause_ms = players.pause_max_ms_outside_faults;
        if shortage.is_promised() {
            self.outcome.worst_pause = Some(Duration::from_secs_f64(pause_ms / 1e3));
            if pause_ms > LONGEST_PAUSE_MS || dropped > 0 {
                let detail = format!("a pause of {pause_ms:.0} ms, and {dropped} inputs dropped");
                self.breach("T6", detail);
            }
        }
        if shortage.afterwards.is_some() {
            let first = shortage.recovered_by().as_secs() as usize;
            let percent = |second: usize| {
                let applied = report.seconds.get(second).map_or(0, |it| it.inputs_applied);
                applied as f64 / f64::from(self.plan.players)
            };
            let judged = first..shortage.lifted_at().as_secs() as usize;
            let mean = judged.clone().map(percent).sum::<f64>() / judged.len() as f64;
            if mean < 100.0 * APPLIED_SHARE {
                self.breach("T6", format!("{mean:.0}% of inputs applied from second {first}"));
            }
        }
        let second = shortage.on_time_by().as_secs() as usize + 1;
        let on_time = report.seconds.get(second).and_then(|it| it.on_time_share).unwrap_or(0.0);
        if on_time < ON_TIME_SHARE {
            self.breach("T6", format!("{:.1}% on time in second {second}", 100.0 * on_time));
        }
    }
}
