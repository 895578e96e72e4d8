//! Telling a client that runs fast from one that has a backlog.
//!
//! An outage costs credit, so an honest client can come back with all its unconfirmed inputs ahead
//! of that. It then waits until they are stepped. Only a lead that outlasts any backlog is a cheat's.

use surefoot_game::Tick;

/// A packet is ahead if its newest input is this many ticks beyond the credit.
pub(in crate::serve) const SUSPICIOUS_LEAD: u64 = 50;
/// A backlog has up to 235 ticks, and a client that hears no reply meanwhile makes as many again.
const LONGEST_BACKLOG: u64 = 600;
/// A lead has ended once so many ticks were stepped with no packet that was ahead.
const ENDED_AFTER: u64 = 100;

/// The session's ticks at the first and the last packet of its latest lead.
#[derive(Default)]
pub(in crate::serve) struct Lead {
    first: Tick,
    last: Tick,
}

impl Lead {
    /// Takes a packet that is ahead, of a session at `tick`. Returns whether it is suspicious.
    pub fn extend_to(&mut self, tick: Tick) -> bool {
        if tick.0.abs_diff(self.last.0) > ENDED_AFTER {
            self.first = tick;
        }
        self.last = tick;
        tick.since(self.first) > LONGEST_BACKLOG
    }
}
