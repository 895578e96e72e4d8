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

    fn is_promised(&self) -> bool {
        self.share >= LEAST_PROMISED_SHARE
    }

    /// When inputs must be on time again.
    fn recovered_by(&self) -> Duration {
        self.begins + self.lasts + Duration::from_secs(if self.is_promised() { 3 } else { 5 })
    }

    /// How long the players play: a whole second after that, to be judged.
    pub fn play_for(&self) -> Duration {
        Duration::from_secs(self.recovered_by().as_secs() + 2)
    }

    fn script(&self) -> Script {
        let hit = (0..self.servers).map(ServerId).flat_map(|server| {
            let throttle = |share| Act::Throttle(server, self.resource, share);
            [(self.begins, throttle(Some(self.share))), (self.begins + self.lasts, throttle(None))]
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
        let (now, server) = (self.now, self.server(id));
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
        let second = shortage.recovered_by().as_secs() as usize + 1;
        let on_time = report.seconds.get(second).and_then(|it| it.on_time_share).unwrap_or(0.0);
        if on_time < ON_TIME_SHARE {
            self.breach("T6", format!("{:.1}% on time in second {second}", 100.0 * on_time));
        }
    }
}
