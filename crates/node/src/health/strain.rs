//! How hard pressed a worker is, told from its own passes. That needs no knowledge of the machine
//! or the game, so it protects a cluster whose session limit is set too high.

use std::time::Duration;

use crate::health::pressure::{Pressure, Queue};
use surefoot_game::{TICK, Time};

use super::lateness::Lateness;

/// Every player's packet may come at the same moment. That is overload only if it outlasts a tick.
const SHED_AFTER: Duration = TICK;
const STRAINED_AFTER: Duration = Duration::from_millis(250);
/// The share of time spent in passes is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(150);
/// A longer pass means that the machine stood still, which says nothing of the load.
const LONGEST_PASS: Duration = Duration::from_millis(10);
/// The gap keeps impatient players from slipping in at every lull.
const CROWDED_ABOVE: f32 = 0.88;
const ROOMY_BELOW: f32 = 0.8;
/// Replies are late while passes are this far apart, or once the queue has lasted this long.
const LATE_GAP: Duration = Duration::from_millis(20);
const LATE_QUEUE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Strain {
    ended_at: Time,
    behind_since: Option<Time>,
    busy_share: f32,
    crowded: bool,
    lateness: Lateness,
}

impl Strain {
    /// Notes whether the pass that began at `now` left packets in the players' queue.
    pub fn note_queue(&mut self, now: Time, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
    }

    pub fn note_pass(&mut self, began: Time, took: Duration, has_slow_links: bool) {
        let rested = began - std::mem::replace(&mut self.ended_at, began + took);
        let is_late = has_slow_links || rested + took > LATE_GAP || self.is_behind_for(LATE_QUEUE);
        self.lateness.note(rested + took, is_late);
        let [rested, took] = [rested, took].map(|it| it.min(LONGEST_PASS).div_duration_f32(MEMORY));
        self.busy_share += took - self.busy_share * (rested + took);
        // Many small passes, or a shared core, also look busy. They leave no queue.
        self.crowded = self.crowded && self.busy_share > ROOMY_BELOW
            || self.busy_share > CROWDED_ABOVE && self.behind_since.is_some();
    }

    pub fn pressure(&self) -> Pressure {
        let queue = match self.behind_since {
            None => Queue::Emptied,
            _ if self.is_behind_for(STRAINED_AFTER) => Queue::Strained,
            _ if self.is_behind_for(SHED_AFTER) => Queue::Shedding,
            Some(_) => Queue::Behind,
        };
        let gait = self.lateness.gait();
        Pressure {
            queue,
            busy_percent: (self.busy_share * 100.0) as u8,
            crowded: self.crowded,
            gait,
        }
    }

    fn is_behind_for(&self, span: Duration) -> bool {
        self.behind_since.is_some_and(|since| self.ended_at - since >= span)
    }
}

#[cfg(test)]
mod tests {
    use crate::health::pressure::Gait;

    use super::*;

    /// Two seconds of passes, of which `behind` in every ten leave packets in the queue.
    fn play(strain: &mut Strain, busy_percent: u64, behind: u32) -> (bool, bool) {
        let percent = |percent| Duration::from_micros(20 * percent);
        for pass in 0..1_000 {
            let began = strain.ended_at + percent(100 - busy_percent);
            strain.note_queue(began, pass % 10 < behind);
            strain.note_pass(began, percent(busy_percent), false);
        }
        let Pressure { queue, crowded, .. } = strain.pressure();
        (crowded, queue == Queue::Strained)
    }

    #[test]
    fn long_gaps_and_slow_links_each_make_a_limp_that_passes_with_them() {
        for (gap_ms, has_slow_links) in [(30, false), (1, true)] {
            let mut strain = Strain::default();
            while strain.ended_at.millis() < 600 {
                let began = strain.ended_at + Duration::from_millis(gap_ms);
                strain.note_pass(began, Duration::ZERO, has_slow_links);
            }
            assert_eq!(strain.pressure().gait, Gait::Limping);
            play(&mut strain, 50, 0);
            assert_eq!(strain.pressure().gait, Gait::Steady);
        }
    }

    #[test]
    fn a_worker_is_crowded_before_it_is_strained_and_stays_so_through_a_lull() {
        let mut strain = Strain::default();
        assert_eq!(play(&mut strain, 70, 6), (false, false));
        assert_eq!(play(&mut strain, 95, 0), (false, false));
        assert_eq!(play(&mut strain, 92, 2), (true, false));
        assert_eq!(play(&mut strain, 100, 10), (true, true));
        assert_eq!(play(&mut strain, 84, 0), (true, false));
        assert_eq!(play(&mut strain, 70, 0), (false, false));
    }
}
