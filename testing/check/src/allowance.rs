//! S7: how far a session's ticks may run ahead of real time.
//!
//! A reply can be delayed for any time, so its arrival says only that the state existed *by*
//! then. What bounds a state from the other side is its input: no step precedes the sending of
//! the input that it applied. Every bound here starts from such a moment, so none is a false alarm.

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::state::Account;

use crate::Promise;
use crate::violation::{Verdict, broken};

const TICK_US: i64 = TICK.as_micros() as i64;
const HEAD_START_TICKS: i64 = 25;
const MAX_BANKED_TICKS: i64 = 250;

/// The least, over all that is known, of the played time allowed less the real time.
pub(crate) struct Allowance {
    lead_us: i64,
}

impl Allowance {
    pub const UNKNOWN: Allowance = Allowance { lead_us: i64::MAX };

    /// A client set out to join a session that had not played before this run. Only the first counts.
    pub fn first_join(&mut self, at: Time) {
        if self.lead_us == Self::UNKNOWN.lead_us {
            self.tighten(Tick(0), at, HEAD_START_TICKS);
        }
    }

    /// The session had not passed `tick` at the time `at`.
    #[inline]
    pub fn not_past(&mut self, tick: Tick, at: Time) {
        self.tighten(tick, at, MAX_BANKED_TICKS);
    }

    #[inline]
    fn tighten(&mut self, tick: Tick, at: Time, spare_ticks: i64) {
        self.lead_us = self.lead_us.min(lead_us(tick, at) + spare_ticks * TICK_US);
    }

    #[inline(always)]
    pub fn check(&mut self, now: Time, account: &Account) -> Verdict {
        let lead_us = lead_us(account.tick, now);
        if lead_us > self.lead_us {
            let extra_us = lead_us - std::mem::replace(&mut self.lead_us, lead_us);
            return broken(Promise::S7, format!("{extra_us} us more were played than time allows"));
        }
        if i64::from(account.credit) > MAX_BANKED_TICKS {
            return broken(Promise::S7, format!("{} ticks are banked", account.credit));
        }
        Ok(())
    }
}

/// The time played in `tick`'s era, less the real time with its 1% for clock error.
#[inline]
fn lead_us(tick: Tick, at: Time) -> i64 {
    let played_ticks = tick.since(tick.era().first_tick()) as u32;
    let real_us = at.micros() as i64;
    i64::from(played_ticks) * TICK_US - real_us - real_us / 100
}
