//! The time that one pass has for steps that are owed, and the sessions that wait for it.
//!
//! A packet's first few inputs are *due*: a player waits for them. Fillers, a backlog and a goodbye's inputs
//! are only *owed*, and can come to a whole bank for each session at once. They get a fixed time in
//! each pass, and the next pass follows at once. So they take all the time that due work leaves.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::{ShardId, Slot};

use crate::counters::{Count, Counters};
use crate::tuning::{LEAVERS_FIRST_ONE_IN, OWED_FOR, OWED_IN_A_PASS};

/// Gives the time since any origin, when so many steps have been made. A simulator works it out from those.
pub(crate) type Stopwatch = Box<dyn Fn(u64) -> Duration + Send>;

#[derive(Default)]
pub(crate) struct Allowance {
    /// Without one, nothing takes time.
    pub stopwatch: Option<Stopwatch>,
    spent: Duration,
    /// The part of that which went to leavers, in this pass and in the last.
    spent_on_leavers: [Duration; 2],
    /// Those who play come before those who have left, since nobody waits for the latter.
    players: VecDeque<(ShardId, Slot)>,
    leavers: VecDeque<(ShardId, Slot)>,
    passes: u32,
    was_used_up: bool,
    /// When a pass last had enough time for all who play.
    sufficed_at: Time,
}

impl Allowance {
    pub fn read(&self, Counters { counts, .. }: &Counters) -> Duration {
        let steps = counts[Count::Inputs] + counts[Count::Fillers];
        self.stopwatch.as_ref().map_or(Duration::ZERO, |read| read(steps))
    }

    /// Counts the time `since` a reading as spent, and moves that on.
    pub fn spend(&mut self, since: &mut Duration, counters: &Counters, is_leaver: bool) {
        let now = self.read(counters);
        let took = now.saturating_sub(std::mem::replace(since, now));
        self.spent += took;
        self.spent_on_leavers[0] += took * u32::from(is_leaver);
    }

    #[inline]
    pub fn has_time(&self) -> bool {
        self.spent < OWED_IN_A_PASS
    }

    pub fn enqueue(&mut self, session: (ShardId, Slot), is_leaver: bool) {
        if is_leaver { &mut self.leavers } else { &mut self.players }.push_back(session);
    }

    /// How many turns the players and the leavers may get in this pass, in order. None gets two.
    #[inline]
    pub fn turns(&self) -> [(bool, usize); 2] {
        let (players, leavers) = ((false, self.players.len()), (true, self.leavers.len()));
        match self.passes.is_multiple_of(LEAVERS_FIRST_ONE_IN) {
            true => [leavers, players],
            false => [players, leavers],
        }
    }

    /// Whose turn it is, if there is time.
    pub fn next(&mut self, is_leaver: bool) -> Option<(ShardId, Slot)> {
        let has_time = self.has_time();
        if is_leaver { &mut self.leavers } else { &mut self.players }.pop_front_if(|_| has_time)
    }

    #[inline]
    pub fn end_pass(&mut self, now: Time) {
        self.was_used_up = !self.has_time();
        if !self.was_used_up || self.players.is_empty() {
            self.sufficed_at = now;
        }
        self.spent_on_leavers = [Duration::ZERO, self.spent_on_leavers[0]];
        (self.spent, self.passes) = (Duration::ZERO, self.passes.wrapping_add(1));
    }

    /// Whether the last pass would have made more steps.
    #[inline]
    pub fn was_used_up(&self) -> bool {
        self.was_used_up
    }

    /// What the last pass spent on leavers. That is no load, since it yields to any player.
    #[inline]
    pub fn spent_on_leavers(&self) -> Duration {
        self.spent_on_leavers[1]
    }

    /// Whether players have been owed steps for so long that this is a shortage, and no burst.
    #[inline]
    pub fn is_overdrawn(&self, now: Time) -> bool {
        self.was_used_up && now.is_past(self.sufficed_at, OWED_FOR)
    }
}
