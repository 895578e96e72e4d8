//! Two servers crash together: at rest, or in the middle of a move of a shard.
//!
//! A set that is too small lasts for a few milliseconds, so a time drawn at random would seldom meet
//! one. The crashes therefore wait for a write to the map, and strike that shard's servers.

use std::time::Duration;

use surefoot_game::{Playtest, Time};
use surefoot_node::map::ServerId;
use surefoot_wire::ShardId;

use crate::fault::{Act, Aim, Found, Script};
use crate::plan::Story;
use crate::rng::Rng;
use crate::world::{Event, World};

/// If the map does not change within this, the crashes strike anyway.
const PATIENCE: Duration = Duration::from_millis(700);
/// The longest that the second crash follows the first, while that one's shards are repaired.
const LONGEST_GAP_MS: u64 = 800;
/// The longest that a server is away for an orderly restart.
const RESTART_MS: u64 = 512;

/// Crashes that have yet to strike.
#[derive(Clone, Copy)]
pub(crate) struct DueCrashes {
    left: u8,
    /// When the servers start again, with empty disks.
    back_at: Time,
    /// They strike at this time, unless a write to the map brings them forward.
    due_at: Time,
    /// The shard whose write has done so.
    shard: Option<ShardId>,
}

/// Sets shards moving in some way, or in none, and then has two servers crash.
pub(crate) fn script(aim: &Aim, rng: &mut Rng) -> Script {
    let (at_once, target) = (Duration::ZERO, aim.target);
    let (back, is_over) = (rng.any_scale_millis(1..=RESTART_MS), longest(aim.lasts));
    let mut script = match rng.within(0..5) {
        0 => vec![(at_once, Act::Stop(target)), (back, Act::Start(target, Found::Kept))],
        1 | 2 => vec![
            (at_once, Act::Drain(target)),
            (is_over, Act::Stop(target)),
            (is_over, Act::Start(target, Found::Kept)),
        ],
        _ => Vec::new(),
    };
    script.push((at_once, Act::AwaitTwoCrashes(is_over)));
    script
}

/// How long the whole fault takes, if the servers are away for at least `lasts`.
pub(crate) fn longest(lasts: Duration) -> Duration {
    PATIENCE + Duration::from_millis(LONGEST_GAP_MS) + lasts
}

impl<G: Playtest> World<G> {
    pub fn await_two_crashes(&mut self, over_after: Duration) {
        let due =
            DueCrashes { left: 2, back_at: self.now + over_after, due_at: self.now, shard: None };
        let delay = self.rng.within(Duration::ZERO..=PATIENCE);
        self.set_crashes_due(due, delay);
    }

    fn set_crashes_due(&mut self, due: DueCrashes, delay: Duration) {
        self.due_crashes = Some(DueCrashes { due_at: self.now + delay, ..due });
        self.after(delay, Event::Act(Act::StrikeDueCrashes));
    }

    /// The shard's placement has just changed.
    pub fn hasten_crashes(&mut self, shard: ShardId) {
        if let Some(due) = self.due_crashes.filter(|it| it.shard.is_none())
            && self.rng.chance(0.3)
        {
            let delay = self.rng.any_scale_millis(1..=32) - Duration::from_millis(1);
            self.set_crashes_due(DueCrashes { shard: Some(shard), ..due }, delay);
        }
    }

    pub fn strike_due_crashes(&mut self) {
        let Some(mut due) = self.due_crashes.take_if(|it| it.due_at == self.now) else { return };
        let shard =
            due.shard.take().unwrap_or_else(|| ShardId(self.rng.within(0..self.plan.shards)));
        // Two crashes are survived only once every server asks for three followers.
        if self.plan.story == Story::Within && self.servers.iter().any(|it| it.followers < 3) {
            due.left = 1;
        }
        let at_once = if self.rng.chance(0.75) { due.left } else { 1 };
        for victim in self.victims(shard).into_iter().take(at_once.into()) {
            self.act(Act::Crash(victim));
            self.events.add(due.back_at, Event::Act(Act::Start(victim, Found::Empty)));
        }
        self.referee.fault_struck(self.now);
        self.outcome.simultaneous_crashes += u64::from(at_once == 2);
        if at_once < due.left {
            let gap = self.rng.any_scale_millis(1..=LONGEST_GAP_MS - 32);
            self.set_crashes_due(DueCrashes { left: 1, ..due }, gap);
        }
    }

    /// The servers that run, in any order, but mostly with the shard's replica set and its candidate first.
    fn victims(&mut self, shard: ShardId) -> Vec<ServerId> {
        let placement = self.coordinator.placement(shard);
        let members = placement.active.iter().flat_map(|set| set.members());
        let involved = Vec::from_iter(members.chain(placement.claim.map(|claim| claim.by)));
        let running = (0..).zip(&self.servers).filter(|(_, server)| server.process.is_some());
        let mut servers = Vec::from_iter(running.map(|(id, _)| ServerId(id)));
        self.rng.shuffle(&mut servers);
        if self.rng.chance(0.9) {
            servers.sort_by_key(|id| involved.iter().all(|it| it.worker.server != *id));
        }
        servers
    }
}
