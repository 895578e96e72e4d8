//! The steps of the inputs that are [traced](crate::trace::is_traced). The caller has the clock, so it
//! follows each one from here, by asking for its [`Standing`].

use surefoot_game::{SessionId, Tick};
use surefoot_wire::Slot;

use super::outbox::PlayerAddress;

/// A traced input that has been stepped.
#[derive(Clone, Copy, Debug)]
pub struct TracedStep {
    /// Whose it is.
    pub session: SessionId,
    /// The tick that it made.
    pub tick: Tick,
    /// The end of its shard's log, just after the step.
    pub log_end: u64,
    /// Where in memory the packet lay that brought it, which tells the caller its datagram. `None`
    /// if the step was put off.
    pub packet: Option<usize>,
    pub(crate) slot: Slot,
}

/// How far a traced step's player and shard have got.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// Where its reply goes, once that has been made.
    pub replied_to: Option<PlayerAddress>,
    /// The end of the log.
    pub log_end: u64,
    /// How much of it enough replicas hold. That is committed at the end of a pass.
    pub acked: u64,
    /// How much of it is committed.
    pub committed: u64,
}

#[derive(Default)]
pub(crate) struct TracedSteps {
    /// `None` unless the caller collects them.
    pub steps: Option<Vec<TracedStep>>,
    /// Whether the last one has yet to be told its packet.
    lacks_packet: bool,
}

impl TracedSteps {
    #[cold]
    pub fn add(&mut self, (session, slot): (SessionId, Slot), tick: Tick, log_end: u64) {
        if let Some(steps) = &mut self.steps {
            steps.push(TracedStep { session, tick, log_end, packet: None, slot });
            self.lacks_packet = true;
        }
    }

    /// A packet for `slot` has just been handled.
    #[inline(always)]
    pub fn note_packet(&mut self, slot: Slot, packet: &[u8]) {
        if self.lacks_packet {
            std::hint::cold_path();
            self.lacks_packet = false;
            if let Some(step) = self.steps.iter_mut().flatten().last().filter(|it| it.slot == slot)
            {
                step.packet = Some(packet.as_ptr().addr());
            }
        }
    }
}
