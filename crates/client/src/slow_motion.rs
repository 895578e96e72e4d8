//! What a client sends while its owner has slowed the players' time.
//!
//! The owner is short of CPU or network, so what a client sends must fall in proportion to the rate,
//! whatever else goes wrong. It sends one packet for every four ticks of the slowed time, and that has
//! only a few new inputs, however many are waiting.

use std::time::Duration;

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::TimeRate;
use surefoot_wire::state::{Account, MAX_SEND_EVERY};

use crate::repeats::{MOST_REPEATED_BYTES, REWIND_AGAIN_AFTER};

/// The longest wait between packets. An owner's change of the rate takes about as long to be heard.
const LONGEST_GAP: Duration = Duration::from_millis(320);
/// A packet has so many new inputs at most, so a backlog leaves half as fast again as it was made.
const MOST_NEW_INPUTS: u64 = 6;
/// A silence counts only once it has lasted for so many more gaps than at the full rate.
const PATIENT_GAPS: u32 = 4;

pub(crate) struct SlowMotion {
    pub rate: TimeRate,
    /// When the owner last said that it hears us and cannot save.
    pub stall_heard: Time,
    /// How many new inputs the owner can use in the next packet.
    allowed: u64,
    /// The newest tick in the last packet, and in the one before.
    carried: (Tick, Tick),
    /// The owner's tick at the last rewind, and when that was.
    rewound: (Tick, Time),
}

/// The time between two packets.
pub(crate) fn gap(rate: TimeRate) -> Duration {
    rate.stretch(TICK * MAX_SEND_EVERY.into()).min(LONGEST_GAP)
}

impl SlowMotion {
    pub fn new(rate: TimeRate) -> SlowMotion {
        let (carried, rewound) = Default::default();
        SlowMotion { rate, stall_heard: Time(0), allowed: MOST_NEW_INPUTS, carried, rewound }
    }

    /// How much longer than usual the owner may be silent.
    pub fn patience(&self) -> Duration {
        PATIENT_GAPS * gap(self.rate)
    }

    /// Takes in the newest reply, and goes back to the oldest input if the owner lacks one.
    pub fn hear(&mut self, now: Time, account: &Account) {
        self.allowed = u64::from(account.credit).clamp(MAX_SEND_EVERY.into(), MOST_NEW_INPUTS);
        let lacks_one = account.spare.is_some_and(|it| i64::from(it) < account.credit.into());
        // The packets that were on their way behind a lost one all draw a complaint for one tick.
        let is_news = account.tick > self.rewound.0 || now - self.rewound.1 > REWIND_AGAIN_AFTER;
        if lacks_one && is_news {
            self.rewound = (account.tick, now);
            self.rewind();
        }
    }

    /// The owner takes no inputs until its log has crossed the link, so one is enough to draw a reply.
    pub fn hear_of_stall(&mut self, now: Time) {
        (self.stall_heard, self.allowed) = (now, 1);
    }

    pub fn rewind(&mut self) {
        self.carried = Default::default();
    }

    /// Says which of the `waiting` inputs after `confirmed` go into the next packet: how many it leaves
    /// out, and how many follow at most. Those of the last packet go again if they are small.
    pub fn choose(&self, (confirmed, waiting): (Tick, u64), input_bytes: u64) -> (u8, usize) {
        if self.allowed == 1 {
            return (0, 1);
        }
        let past = |tick: Tick| tick.0.saturating_sub(confirmed.0).min(waiting).min(u8::MAX.into());
        let (once, twice) = (past(self.carried.0), past(self.carried.0.min(self.carried.1)));
        let is_cheap = u64::from(MAX_SEND_EVERY) * input_bytes <= MOST_REPEATED_BYTES;
        let omitted = if is_cheap { twice } else { once };
        (omitted as u8, (once - omitted + self.allowed) as usize)
    }

    /// A packet has left with the inputs up to `newest`.
    pub fn note_carried(&mut self, newest: Tick) {
        self.carried = (newest, self.carried.0);
    }
}
