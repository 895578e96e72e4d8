//! What a client sends while its owner has slowed the players' time, or is stalled behind a full link.
//!
//! The owner is short of CPU or network, so what a client sends must fall in proportion to the rate,
//! whatever else goes wrong. It sends one packet for every four ticks of the slowed time, and that has
//! only a few new inputs, however many are waiting.

use std::time::Duration;

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::state::{Account, MAX_SEND_EVERY};
use surefoot_wire::{Entropy, TimeRate};

use crate::repeats::{MOST_REPEATED_BYTES, REWIND_AGAIN_AFTER};

/// The longest wait between packets. An owner's change of the rate takes about as long to be heard.
const LONGEST_GAP: Duration = Duration::from_millis(320);
/// The wait between packets while an owner whose time passes at the full rate is stalled.
const GAP_IN_A_STALL: Duration = Duration::from_millis(160);
/// A backlog leaves so much faster than inputs are made.
const CATCH_UP: f64 = 1.5;
/// A silence counts only once it has lasted so much longer than at the full rate. Behind an overloaded
/// owner's queues, a round trip can take a second.
pub(crate) const PATIENCE: Duration = Duration::from_millis(1_200);
/// An owner that only tells of a stall may be out of our reach, so it is not waited for longer than this.
const LONGEST_STALL: Duration = Duration::from_secs(8);

pub(crate) struct SlowMotion {
    pub rate: TimeRate,
    /// When the owner last said that it has no state for us.
    stall_heard: Time,
    /// The credit in the owner's last reply. `None` if it has told of a stall since.
    credit: Option<u8>,
    /// The newest tick in the last packet, and in the one before.
    carried: (Tick, Tick),
    /// The owner's tick at the last rewind, and when that was.
    rewound: (Tick, Time),
}

/// The time until the next packet. A stall makes all clients send at once, and this spreads them out again.
pub(crate) fn draw_gap(rate: TimeRate, entropy: &mut Entropy) -> Duration {
    (if rate.is_slow() { gap(rate) } else { GAP_IN_A_STALL }) * (85 + entropy.below(31) as u32)
        / 100
}

/// The mean time between two packets.
fn gap(rate: TimeRate) -> Duration {
    rate.stretch(TICK * MAX_SEND_EVERY.into()).min(LONGEST_GAP)
}

impl SlowMotion {
    pub fn new(rate: TimeRate) -> SlowMotion {
        let (carried, rewound) = Default::default();
        SlowMotion { rate, stall_heard: Time(0), credit: Some(u8::MAX), carried, rewound }
    }

    /// Whether a silence `since` then calls for what it would after `wait` at the full rate.
    pub fn has_waited(&self, now: Time, since: Time, wait: Duration) -> bool {
        now - since.max(self.stall_heard) > wait + PATIENCE || now - since > LONGEST_STALL
    }

    /// Takes in the newest reply, and goes back to the oldest input if the owner lacks one.
    pub fn hear(&mut self, now: Time, account: &Account) {
        self.credit = Some(account.credit);
        // The packets that were on their way behind a lost one all draw a complaint for one tick.
        let is_news = account.tick > self.rewound.0 || now - self.rewound.1 > REWIND_AGAIN_AFTER;
        if account.lacks_input() && is_news {
            self.rewound = (account.tick, now);
            self.rewind();
        }
    }

    /// The owner takes no inputs, or gets none, so one is enough to draw a reply.
    pub fn hear_of_stall(&mut self, now: Time) {
        (self.stall_heard, self.credit) = (now, None);
    }

    pub fn rewind(&mut self) {
        self.carried = Default::default();
    }

    /// Says which of the `waiting` inputs after `confirmed` go into the next packet: how many it leaves
    /// out, and how many follow at most. Those of the last packet go again if they are small.
    pub fn choose(&self, (confirmed, waiting): (Tick, u64), input_bytes: u64) -> (u8, usize) {
        let Some(credit) = self.credit else { return (0, 1) };
        let earned = self.rate.shrink(gap(self.rate)).div_duration_f64(TICK);
        // Without credit in hand, the owner can take only what it has granted since the last packet.
        let new = f64::from(credit).clamp(earned, CATCH_UP * earned).ceil() as u64;
        let past = |tick: Tick| tick.0.saturating_sub(confirmed.0).min(waiting).min(u8::MAX.into());
        let (once, twice) = (past(self.carried.0), past(self.carried.0.min(self.carried.1)));
        let is_cheap = u64::from(MAX_SEND_EVERY) * input_bytes <= MOST_REPEATED_BYTES;
        let omitted = if is_cheap { twice } else { once };
        (omitted as u8, (once - omitted + new) as usize)
    }

    /// A packet has left with the inputs up to `carried`. Returns whether the owner would take more,
    /// and there are more: they reach to `newest`.
    pub fn note_carried(&mut self, (carried, newest): (Tick, Tick)) -> bool {
        self.carried = (carried, self.carried.0);
        carried < newest && self.credit.is_some()
    }
}
