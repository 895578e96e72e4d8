//! Which inputs are traced, and what a server measures of them. `docs/test/trace.md` is the guide.

use serde::{Deserialize, Serialize};
use surefoot_game::fixed::mix;
use surefoot_game::{SessionId, Tick};

/// A server traces one of each player's inputs in so many.
pub const TRACED_ONE_IN: u32 = 1 << TRACED_BITS;
const TRACED_BITS: u32 = 10;

/// Whether the input for this tick is traced. A client can work that out too, so no packet says so.
#[inline(always)]
pub fn is_traced(session: SessionId, tick: Tick) -> bool {
    // Fibonacci hashing spreads the players' turns evenly, whatever pattern their IDs have.
    let turn = session.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TRACED_BITS);
    tick.0 % u64::from(TRACED_ONE_IN) == turn
}

/// Whether it is in a smaller sample, of one input in so many. That is a multiple of [`TRACED_ONE_IN`].
pub fn is_among(one_in: u32, session: SessionId, tick: Tick) -> bool {
    let thinning = u64::from(one_in / TRACED_ONE_IN).max(1);
    is_traced(session, tick) && mix(session.0 ^ mix(tick.0)).is_multiple_of(thinning)
}

/// An input's time at its owner, in microseconds. Each stage begins where the one before it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages {
    /// From the kernel's receipt of the packet until the worker read it.
    pub socket_queue_us: u32,
    /// Until the end of that pass, when the log leaves.
    pub pass_us: u32,
    /// Until the end of the pass that made its reply, if a worker in overload put that off.
    pub thinned_us: u32,
    /// Until the kernel's receipt of the ack that saved it.
    pub follower_us: u32,
    /// In place of that, if the owner's own disk was the last to have it.
    pub disk_us: u32,
    /// Until the worker read that ack.
    pub ack_queue_us: u32,
    /// Until the end of that pass, when the reply is sent.
    pub release_us: u32,
    /// Until the reply's bundle left, if it had to wait for one.
    pub reply_bundle_us: u32,
    /// No stage: for how much of [`Stages::own_us`] the machine kept the worker from running.
    pub stalled_us: u32,
}

impl Stages {
    /// The time in which it waited for nobody but the owner's worker.
    pub fn own_us(&self) -> u32 {
        let before_the_log = self.socket_queue_us + self.pass_us + self.thinned_us;
        before_the_log + self.ack_queue_us + self.release_us + self.reply_bundle_us
    }

    /// From its arrival until its reply left.
    pub fn total_us(&self) -> u32 {
        self.own_us() + self.follower_us + self.disk_us
    }
}

/// Where the time of one or more workers has gone, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerTime {
    /// Running in user space.
    pub computing_us: u64,
    /// Running in the kernel, chiefly to send and receive.
    pub kernel_us: u64,
    /// Asleep while replies waited for the disk, which they do only with `node.saved = "disk"`.
    pub disk_us: u64,
    /// Neither running nor asleep by choice: another thread or the host had the core.
    pub waiting_for_core_us: u64,
    /// Asleep by choice.
    pub idle_us: u64,
}

impl WorkerTime {
    /// Each use, by name.
    pub fn by_use(&self) -> [(&'static str, u64); 5] {
        [
            ("computing", self.computing_us),
            ("kernel", self.kernel_us),
            ("disk", self.disk_us),
            ("waiting_for_core", self.waiting_for_core_us),
            ("idle", self.idle_us),
        ]
    }

    /// What has been added since `earlier`. `None` if any total has fallen, as at a restart.
    pub fn since(self, earlier: WorkerTime) -> Option<WorkerTime> {
        self.combine(earlier, u64::checked_sub)
    }

    /// The sum of both.
    pub fn plus(self, other: WorkerTime) -> WorkerTime {
        self.combine(other, u64::checked_add).unwrap_or(self)
    }

    fn combine(self, other: WorkerTime, each: fn(u64, u64) -> Option<u64>) -> Option<WorkerTime> {
        Some(WorkerTime {
            computing_us: each(self.computing_us, other.computing_us)?,
            kernel_us: each(self.kernel_us, other.kernel_us)?,
            disk_us: each(self.disk_us, other.disk_us)?,
            waiting_for_core_us: each(self.waiting_for_core_us, other.waiting_for_core_us)?,
            idle_us: each(self.idle_us, other.idle_us)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_spread_over_time_whatever_the_ids() {
        for stride in [1, 1_024, 1 << 32] {
            let sampled = |one_in, ticks: std::ops::Range<u64>| {
                let sessions = (0..4_096).map(|nth| SessionId(nth * stride));
                let of = |session| {
                    ticks.clone().filter(|it| is_among(one_in, session, Tick(*it))).count()
                };
                sessions.map(of).sum::<usize>()
            };
            assert_eq!(sampled(TRACED_ONE_IN, 0..1_024), 4_096);
            assert!((900..1_150).contains(&sampled(TRACED_ONE_IN, 0..256)), "{stride}");
            assert!((900..1_150).contains(&sampled(4 * TRACED_ONE_IN, 0..1_024)), "{stride}");
        }
    }
}
