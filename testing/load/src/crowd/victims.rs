//! The victims of a fault wait for the other players' turns.
//!
//! A failover costs each victim's client and checker as much as fifty inputs, and all at one moment.
//! Real players do not share a processor, so that must not make the others late. The wait counts
//! against the victims' own pause.

use std::collections::VecDeque;

use surefoot_game::{Playtest, Time};

use super::{Crowd, Stragglers};
use crate::stage::{RECOVERY, Strike};

const VICTIMS_PER_ADVANCE: usize = 16;

pub(super) struct Victims {
    /// By virtual user: until when it waits for the others.
    until: Vec<Time>,
    /// The latest of those times.
    horizon: Time,
    /// Those whose turn has come, the longest overdue first.
    waiting: VecDeque<u32>,
}

impl<G: Playtest> Crowd<G> {
    /// Lets others take their turns ahead of a fault's victims, and of players whom the caller has
    /// left far behind. It matters only where turns take time.
    pub fn put_dear_turns_last(&mut self) {
        self.stragglers = Some(Stragglers::new(self.users.len()));
        let until = vec![Time(0); self.users.len()];
        self.victims = Some(Victims { until, horizon: Time(0), waiting: VecDeque::new() });
    }
}

impl Victims {
    /// A victim has the second half of its time to recover to catch up in.
    pub fn add(&mut self, user: usize, strike: &Strike) {
        if !strike.is_throttle && !strike.degrades {
            self.until[user] = strike.at + RECOVERY / 2;
            self.horizon = self.horizon.max(self.until[user]);
        }
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes the victims out of `due`, and puts a few of those who wait at its end.
    pub fn reorder(&mut self, now: Time, due: &mut Vec<u32>) {
        if now < self.horizon {
            let waits = |user: &mut u32| self.until.get(*user as usize).is_some_and(|it| now < *it);
            self.waiting.extend(due.extract_if(.., waits));
        }
        due.extend(self.waiting.drain(..self.waiting.len().min(VICTIMS_PER_ADVANCE)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn victims_go_last_and_few_at_a_time_and_none_loses_its_turn() {
        let until = Vec::from_iter((0..60).map(|user| Time(if user < 40 { 5 } else { 0 })));
        let mut victims = Victims { until, horizon: Time(5), waiting: VecDeque::new() };
        let mut order = |now, mut due: Vec<u32>| {
            victims.reorder(Time(now), &mut due);
            due
        };
        assert_eq!(order(1, (0..61).collect()), Vec::from_iter((40..61).chain(0..16)));
        assert_eq!(order(2, vec![0, 50]), Vec::from_iter([50].into_iter().chain(16..32)));
        assert_eq!(order(5, vec![1]), Vec::from_iter([1].into_iter().chain(32..40).chain([0])));
        assert!(!victims.are_waiting());
    }
}
