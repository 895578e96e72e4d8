//! How long a packet loop naps between its passes.
//!
//! A packet waits half a period at each loop that it crosses. But each pass costs a waking and a
//! datagram for each peer, however few packets it has. So a loop passes as often as its idle time
//! pays for. See `journal/decisions/naps.md`.

use std::time::Duration;

use surefoot_game::Time;

/// A loop that has no time to spare naps for so long.
const LONGEST_NAP: Duration = Duration::from_micros(500);
/// A pass that took as long as so many naps has gathered enough by itself, and none follows it.
const NAPS_IN_LONGEST_PERIOD: u32 = 3;
/// A shorter period would take most of a core for a few players, and nobody would feel the gain.
const SHORTEST_PERIOD: Duration = Duration::from_micros(150);
/// A period is this many times what a turn runs for, so haste never takes over 85% of a core.
const RAN_WEIGHT: f32 = 1.12;
/// A thread wakes within this on a core of its own, even in a virtual machine.
const PROMPT_WAKING: Duration = Duration::from_micros(60);
/// Any further time in which it wanted a core counts so many times more, since others need that core too.
const HINDERED_WEIGHT: u32 = 5;
/// Naps that are short beside the network's round trip gain little, and their datagrams lengthen it.
const PERIODS_IN_ROUND_TRIP: u32 = 2;
/// Longer than the period of a CPU quota, so that its stops are remembered from one to the next.
const MEMORY: Duration = Duration::from_millis(200);

/// Chooses one thread's naps. It reads no clock. A *turn* is a pass and a nap.
pub struct Pacer {
    /// What the operator has chosen instead.
    fixed_nap: Option<Duration>,
    least_period: Duration,
    /// When the last turn ended, and the thread's CPU time then.
    turned: (Time, Duration),
    sums: Sums,
}

/// Sums over the latest turns, which fade. Times are in seconds.
#[derive(Default)]
struct Sums {
    turns: f32,
    /// The periods that would have paid for them.
    cost: f32,
    /// By how much the naps fell short of the longest.
    forgone: f32,
}

impl Pacer {
    /// Unless `fixed_nap` is zero, it takes the place of the longest nap, and there is no haste.
    pub fn new(now: Time, cpu_time: Duration, fixed_nap: Duration) -> Pacer {
        Pacer {
            fixed_nap: Some(fixed_nap).filter(|it| !it.is_zero()),
            least_period: SHORTEST_PERIOD,
            turned: (now, cpu_time),
            sums: Sums::default(),
        }
    }

    /// A turn has ended, in which the thread meant to sleep for `slept` at most.
    pub fn note_turn(&mut self, now: Time, cpu_time: Duration, slept: Duration) {
        let (began, cpu_before) = std::mem::replace(&mut self.turned, (now, cpu_time));
        let (lasted, ran) = (now - began, cpu_time.saturating_sub(cpu_before));
        let kept = 1.0 - lasted.div_duration_f32(MEMORY).min(0.5);
        let lost = lasted.saturating_sub(ran + slept);
        let hindered = lost.saturating_sub(PROMPT_WAKING);
        let Sums { turns, cost, forgone } = &mut self.sums;
        *turns = kept * *turns + 1.0;
        *cost = kept * *cost
            + RAN_WEIGHT * ran.as_secs_f32()
            + (lost + HINDERED_WEIGHT * hindered).as_secs_f32();
        *forgone *= kept;
    }

    /// Gives it the usual round trip to those whom the loop sends to. [`Duration::MAX`] ends all haste.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.least_period = (round_trip / PERIODS_IN_ROUND_TRIP).max(SHORTEST_PERIOD);
    }

    /// How long to nap after a pass that `took` so long, and emptied the queues.
    pub fn choose_nap(&mut self, took: Duration) -> Duration {
        let usual = self.fixed_nap.unwrap_or(LONGEST_NAP);
        let longest = usual.min((NAPS_IN_LONGEST_PERIOD * usual).saturating_sub(took));
        let Sums { turns, cost, forgone } = &mut self.sums;
        let period = Duration::from_secs_f32(*cost / turns.max(1.0)).max(self.least_period);
        let nap = match self.fixed_nap {
            Some(_) => longest,
            None => longest.min(period.saturating_sub(took)),
        };
        *forgone += (longest - nap).as_secs_f32();
        nap
    }

    /// The share of the latest passes that the longest naps would have spared.
    pub fn haste(&self) -> f32 {
        let Sums { turns, forgone, .. } = self.sums;
        (forgone / (turns.max(1.0) * LONGEST_NAP.as_secs_f32())).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thread whose packets take `load` of a core, and whose every turn has these costs too.
    #[derive(Clone, Copy)]
    struct Thread {
        load: f32,
        fixed_us: u64,
        lost_us: u64,
        round_trip_us: u64,
        fixed_nap_us: u64,
    }

    const QUIET: Thread =
        Thread { load: 0.3, fixed_us: 40, lost_us: 10, round_trip_us: 200, fixed_nap_us: 0 };

    impl Thread {
        /// Returns the nap in microseconds, the share of the core and the haste at which it settles.
        fn settle(self) -> (u128, f32, f32) {
            let us = Duration::from_micros;
            let mut pacer = Pacer::new(Time(0), Duration::ZERO, us(self.fixed_nap_us));
            pacer.set_round_trip(us(self.round_trip_us));
            let (mut now, [mut cpu_time, mut period, mut nap, mut ran]) = (Time(0), [us(0); 4]);
            while now < Duration::from_secs(10).into() {
                ran = us(self.fixed_us) + period.mul_f32(self.load);
                nap = pacer.choose_nap(ran);
                period = ran + nap + us(self.lost_us);
                (now, cpu_time) = (now + period, cpu_time + ran);
                pacer.note_turn(now, cpu_time, nap);
            }
            (nap.as_micros(), ran.div_duration_f32(period), pacer.haste())
        }
    }

    #[test]
    fn idle_time_is_spent_on_short_naps_and_some_is_always_left() {
        for load in [0.0, 0.1, 0.3, 0.6] {
            let (nap_us, share, haste) = Thread { load, ..QUIET }.settle();
            assert!(nap_us < 120 && share < 0.86 && haste > 0.75, "{load}: {nap_us}, {share}");
        }
    }

    #[test]
    fn load_or_dear_passes_or_rivals_or_a_long_network_bring_the_longest_naps() {
        for thread in [
            Thread { load: 0.9, ..QUIET },
            Thread { fixed_us: 900, load: 0.4, ..QUIET },
            Thread { lost_us: 180, ..QUIET },
            Thread { round_trip_us: 2_500, ..QUIET },
        ] {
            let (nap_us, _, haste) = thread.settle();
            assert_eq!(nap_us, Thread { fixed_nap_us: 500, ..thread }.settle().0);
            assert!(haste < 0.001);
        }
    }

    #[test]
    fn a_fixed_nap_is_kept_unless_the_pass_was_long() {
        let nap_us = |load| Thread { load, fixed_nap_us: 1_000, ..QUIET }.settle().0;
        assert_eq!([nap_us(0.1), nap_us(0.99)], [1_000, 0]);
    }
}
