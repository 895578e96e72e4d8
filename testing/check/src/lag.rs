//! S11: how far an online session's ticks may fall behind real time.
//!
//! A late reply makes any session look behind, so only states that answer something are judged: a
//! login, or an input. Such a state was the newest at some moment after its question was sent, and
//! shows that the session's time ran on for a second more, since even a goodbye or a kick leaves it
//! running for that long. While each answer arrives within that second of the question before, the
//! session was never at rest, and the cluster had no long outage.

use std::time::Duration;

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::Epoch;

use crate::Promise;
use crate::violation::{Objection, broken};

const RUNS_ON_FOR: Duration = Duration::from_secs(1);
/// The grace is half a second, but a record does not show when an owner had cause to stretch it.
const LONGEST_GRACE_US: i64 = 2_500_000;

#[derive(Default)]
pub(crate) struct Lag {
    /// The owner that answered last. A change of owner is an outage of the cluster's own.
    epoch: Epoch,
    /// Until then, the session's time is known to have run.
    running_until: Time,
    /// The most that the time played has led real time, since it has run without a break.
    best_lead_us: i64,
}

impl Lag {
    /// The state at `tick`, received at `now`, was sent after the time `asked`.
    #[inline]
    pub fn check(
        &mut self,
        (asked, now): (Time, Time),
        epoch: Epoch,
        tick: Tick,
    ) -> Result<(), Objection> {
        let is_unbroken = epoch == self.epoch && now < self.running_until;
        let lag_us = if is_unbroken { self.best_lead_us - lead_us(tick, asked) } else { 0 };
        let is_too_far = lag_us > LONGEST_GRACE_US;
        if is_unbroken && !is_too_far {
            self.best_lead_us = self.best_lead_us.max(lead_us(tick, now));
            self.running_until = self.running_until.max(asked + RUNS_ON_FOR);
            return Ok(());
        }
        *self = Lag { epoch, running_until: asked + RUNS_ON_FOR, best_lead_us: lead_us(tick, now) };
        if is_too_far {
            return broken(Promise::S11, format!("it fell {lag_us} us behind while it was online"));
        }
        Ok(())
    }
}

/// The time played in `tick`'s era, less the real time without its 1% for clock error.
#[inline]
fn lead_us(tick: Tick, at: Time) -> i64 {
    let played_ticks = tick.since(tick.era().first_tick()) as u32;
    let real_us = at.micros() as i64;
    i64::from(played_ticks) * TICK.as_micros() as i64 - real_us + real_us / 100
}
