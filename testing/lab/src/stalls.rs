//! The time for which a generator's thread neither ran nor meant to sleep.

use std::time::Duration;

use surefoot_game::Time;

/// A machine that takes a thread's core for this long puts the 20 ms at risk.
const STALL: Duration = Duration::from_millis(5);

pub struct Stalls {
    pub by_second_us: Vec<u64>,
    /// When the last turn of the loop ended, and the thread's CPU time then.
    turned_at: Time,
    ran: Duration,
}

impl Stalls {
    /// `now` counts from the start of the run, and `ran` is the thread's CPU time.
    pub fn new(now: Time, ran: Duration) -> Stalls {
        Stalls { by_second_us: Vec::new(), turned_at: now, ran }
    }

    /// A stall counts in full in every second that it touches, since it makes inputs late in each.
    pub fn note_turn(&mut self, now: Time, ran: Duration, nap: Duration) {
        let lost = (now - self.turned_at).saturating_sub(ran.saturating_sub(self.ran) + nap);
        if lost >= STALL {
            let [first, last] = [self.turned_at, now].map(|at| (at.millis() / 1_000) as usize);
            self.by_second_us.resize(last + 1, 0);
            self.by_second_us[first..].iter_mut().for_each(|it| *it += lost.as_micros() as u64);
        }
        (self.turned_at, self.ran) = (now, ran);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_that_was_neither_worked_nor_slept_is_a_stall() {
        let ms = Duration::from_millis;
        let mut stalls = Stalls::new(Time(0), ms(0));
        stalls.note_turn(ms(990).into(), ms(500), ms(488));
        assert!(stalls.by_second_us.is_empty());
        stalls.note_turn(ms(1_022).into(), ms(501), ms(1));
        assert_eq!(stalls.by_second_us, [30_000, 30_000]);
    }
}
