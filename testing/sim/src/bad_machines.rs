//! The story in which up to a third of the servers are bad, and then others in their place: promise T7.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use surefoot_game::{Playtest, TICK, Time};
use surefoot_load::Report;
use surefoot_node::map::ServerId;
use surefoot_wire::ShardId;

use crate::cast;
use crate::fault::{Act, Script};
use crate::noisy_fleet::NoisyFleet;
use crate::plan::{Fixed, Plan, Story};
use crate::resources::Costs;
use crate::rng::Rng;
use crate::world::{Event, World};

/// Counted from when the players begin to join.
const BEGINS_S: u64 = 3;
/// T7: how soon inputs must be on time again.
const GRACE_S: u64 = 10;
const ON_TIME_SHARE: f64 = 0.99;
const LONGEST_PAUSE_MS: f64 = 250.0;
/// By then every server must lead players again, counted from the end of the last turn.
const BACK_WITHIN_S: u64 = 14;
/// In each turn a shard may leave a bad server, be evened out, and go to one that has recovered.
const MOST_MOVES_PER_TURN: u32 = 3;

/// What is wrong with a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// It is stopped for 5 to 50 ms, about twice a second
    Stalls,
    /// Its work takes two and a half times as long
    Slow,
    /// Its link holds everything for 20 to 60 ms, about twice a second
    Jitter,
}

/// The bad servers of each turn, and how often each shard has moved.
#[derive(Clone, Debug)]
pub(crate) struct BadMachines {
    turns: Vec<Vec<(ServerId, Flaw)>>,
    turn_s: u64,
    moves: BTreeMap<ShardId, u32>,
}

impl Flaw {
    /// What befalls a server during `span`.
    pub(crate) fn script(self, id: ServerId, span: [Duration; 2], rng: &mut Rng) -> Script {
        let [mut at, until] = span;
        if self == Flaw::Slow {
            return vec![(at, Act::SlowDown(id, 2.5)), (until, Act::SlowDown(id, 1.0))];
        }
        let mut script = Script::new();
        while at < until {
            let act = match self {
                Flaw::Stalls => Act::Pause(id, rng.millis(5..=50)),
                _ => Act::HoldLink(id, rng.millis(20..=60)),
            };
            script.push((at, act));
            at += rng.millis(100..=900);
        }
        script
    }
}

impl BadMachines {
    pub fn plan(fixed: &Fixed, rng: &mut Rng) -> Plan {
        if let Some(noise) = fixed.noisy.noise {
            return NoisyFleet::plan(fixed, noise, rng);
        }
        let servers = fixed.servers.unwrap_or(rng.one_of([4, 6, 6, 9, 12]));
        let (story, turn_s) = (Some(Story::Shortage), fixed.seconds.unwrap_or(GRACE_S + 5));
        let plan = Plan::draw(&Fixed { story, servers: Some(servers), ..fixed.clone() }, rng);
        let turn = |_| {
            let mut all = Vec::from_iter((0..servers).map(ServerId));
            rng.shuffle(&mut all);
            all.truncate(rng.within(1..=usize::from(servers / 3)));
            let drawn = |rng: &mut Rng| rng.pick(Flaw::value_variants()).expect("some");
            Vec::from_iter(all.into_iter().map(|id| (id, fixed.flaw.unwrap_or(drawn(rng)))))
        };
        let bad = BadMachines { turns: (0..2).map(turn).collect(), turn_s, moves: BTreeMap::new() };
        let (each, lasts) = (6, Duration::from_secs(bad.ends_s() + BACK_WITHIN_S));
        let input = TICK.mul_f64(rng.within(0.25..0.4)) / each;
        Plan {
            story: Story::BadMachines,
            players: u32::from(servers) * each,
            // A new cluster has evened out by then.
            warm_up: Duration::from_secs(2),
            scenario: cast::crowd(lasts, rng),
            costs: Costs::for_input(input, rng.within(0.6..0.85)),
            shortage: None,
            bad_machines: Some(bad),
            ..plan
        }
    }

    fn begins_s(&self, turn: usize) -> u64 {
        BEGINS_S + self.turn_s * turn as u64
    }

    fn ends_s(&self) -> u64 {
        self.begins_s(self.turns.len())
    }
}

impl<G: Playtest> World<G> {
    /// Called as the players begin to join.
    pub fn schedule_bad_machines(&mut self) {
        let Some(bad) = self.plan.bad_machines.clone() else { return };
        for (turn, flaws) in bad.turns.iter().enumerate() {
            let span = [turn, turn + 1].map(|it| Duration::from_secs(bad.begins_s(it)));
            for (id, flaw) in flaws {
                for (delay, act) in flaw.script(*id, span, &mut self.rng) {
                    self.after(delay, Event::Act(act));
                }
            }
        }
    }

    /// A shard has a new leader.
    pub fn judge_move_among_bad_machines(&mut self, shard: ShardId, players_began: Time) {
        self.plan.noisy_fleet.iter_mut().for_each(NoisyFleet::note_move);
        let since_s = (self.now - players_began).as_secs();
        let Some(bad) = self.plan.bad_machines.as_mut().filter(|_| since_s >= BEGINS_S) else {
            return;
        };
        let most = MOST_MOVES_PER_TURN * bad.turns.len() as u32;
        let moves = *bad.moves.entry(shard).and_modify(|it| *it += 1).or_insert(1);
        let all: u32 = bad.moves.values().sum();
        if moves > most || all > most * u32::from(self.plan.shards) / 2 {
            self.breach(
                "storm",
                format!("shard {} has moved {moves} times, and all {all}", shard.0),
            );
        }
    }

    pub fn judge_bad_machines(&mut self, report: &Report) {
        self.judge_noisy_fleet(report);
        let Some(bad) = self.plan.bad_machines.clone() else { return };
        let pause_ms = report.players.pause_max_ms_outside_faults;
        self.outcome.worst_pause = Some(Duration::from_secs_f64(pause_ms / 1e3));
        if pause_ms > LONGEST_PAUSE_MS {
            self.breach("T7", format!("a player paused for {pause_ms:.0} ms"));
        }
        for (turn, flaws) in bad.turns.iter().enumerate() {
            let judged = (bad.begins_s(turn) + GRACE_S) as usize..bad.begins_s(turn + 1) as usize;
            let shares = report.seconds[judged.clone()].iter().map(|it| it.on_time_share);
            let late = shares.map(|it| 1.0 - it.unwrap_or(0.0)).sum::<f64>() / judged.len() as f64;
            // So few are late that it would be 1% even if they were all one server's.
            if late * f64::from(self.plan.servers) > 1.0 - ON_TIME_SHARE {
                self.breach(
                    "T7",
                    format!("{:.2}% were late in {judged:?} s, with {flaws:?}", 100.0 * late),
                );
            }
        }
        let leaders =
            self.coordinator.shards().flat_map(|it| &self.coordinator.placement(it).active);
        let leaders = Vec::from_iter(leaders.map(|it| it.leader.worker.server));
        if let Some(idle) = (0..self.plan.servers).find(|it| !leaders.contains(&ServerId(*it))) {
            self.breach("T7", format!("server {idle} has recovered, and leads nothing"));
        }
    }
}
