//! The round in which a leader visits each of its sessions, to count it and to give it fillers.

use std::ops::Range;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::Slot;

use super::round_trips::RoundTrips;
use crate::health::census::Census;
use crate::health::vitals::FILLER_HOLD;

/// A sweep visits a part of the sessions in each of so many ticks, so that no pass takes long.
pub(in crate::serve) const SWEEP_TICKS: usize = 5;

#[derive(Default)]
pub(in crate::serve) struct Sweep {
    next_slot: usize,
    ticks: usize,
    turns: usize,
    /// Whether the shard's time passes at this worker's rate, and no longer at one that it has inherited.
    pub has_own_rate: bool,
    /// When the shard's time was last slowed, or it was last stalled in slowed time.
    pub stalled_at: Time,
    /// Of the sessions that this round has visited.
    census: Census,
    /// The sessions whose grace may run out before the next round, and how many ticks that is away.
    nearly_due: Vec<(Slot, usize)>,
    fillers_held_until: Time,
    /// What the last leader has said of the players, and when this one began.
    distant: (RoundTrips, Time),
    /// When it last ran, and when it last ran again after an outage of the shard.
    ran_at: Time,
    resumed_at: Time,
}

impl Sweep {
    /// A new leader's clients need time to find it.
    pub fn new(now: Time) -> Sweep {
        Sweep {
            fillers_held_until: now + FILLER_HOLD,
            ran_at: now,
            resumed_at: now,
            ..Sweep::default()
        }
    }

    pub fn hold_fillers(&mut self, now: Time) {
        self.fillers_held_until = now + FILLER_HOLD;
    }

    pub fn end_hold(&mut self) {
        self.fillers_held_until = Time(0);
    }

    pub fn await_distant(&mut self, now: Time, round_trips: RoundTrips) {
        self.distant = (round_trips, now);
    }

    /// Whether the player's inputs may still be on their way round by the last leader.
    #[inline]
    pub fn awaits(&self, now: Time, slot: Slot) -> bool {
        self.distant.0.hold(slot).is_some_and(|hold| now - self.distant.1 < hold)
    }

    pub fn holds_fillers(&self, now: Time) -> bool {
        now < self.fillers_held_until
    }

    /// Notes that the shard is being served. It was not while its worker was frozen, or it stalled.
    pub fn begin_tick(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.ran_at, now) > FILLER_HOLD {
            self.resumed_at = now;
        }
    }

    /// For how long the shard has not been served.
    pub fn idle_for(&self, now: Time) -> Duration {
        now - self.ran_at
    }

    /// For how long the shard has been served, however slowly.
    pub fn served_for(&self, now: Time) -> Duration {
        now - self.resumed_at
    }

    /// Counts from 0 to just under `turns`, over and over.
    pub fn next_turn(&mut self, turns: usize) -> usize {
        self.turns = (self.turns + 1) % turns;
        self.turns
    }

    /// This tick's part of so many slots.
    pub fn part(&self, slots: usize) -> Range<usize> {
        self.next_slot..slots.min(self.next_slot + slots.div_ceil(SWEEP_TICKS))
    }

    pub fn census(&mut self) -> &mut Census {
        &mut self.census
    }

    pub fn has_counted_nobody(&self) -> bool {
        self.census.playing == 0
    }

    pub fn note_visit(&mut self, slot: usize) {
        self.next_slot = slot + 1;
    }

    /// Gives the round's census, if this tick has ended it.
    pub fn end_tick(&mut self, slots: usize) -> Option<Census> {
        self.ticks += 1;
        (self.next_slot >= slots && self.ticks >= SWEEP_TICKS).then(|| {
            (self.next_slot, self.ticks) = (0, 0);
            std::mem::take(&mut self.census)
        })
    }

    /// Has a session looked at in each tick until its next visit.
    pub fn watch(&mut self, slot: Slot) {
        self.nearly_due.push((slot, SWEEP_TICKS - 1));
    }

    /// The watched session in this place of the list.
    pub fn watched(&self, index: usize) -> Option<Slot> {
        self.nearly_due.get(index).map(|(slot, _)| *slot)
    }

    /// Every watched session has been looked at in this tick.
    pub fn age_watched(&mut self) {
        self.nearly_due.retain_mut(|(_, ticks)| {
            *ticks -= 1;
            *ticks > 0
        });
    }
}
