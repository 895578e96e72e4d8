//! The generator's half of the trace: what happened to a sampled input before it left, and after its
//! reply arrived. Servers sample the same inputs, so no packet says which are traced.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use surefoot_game::{SessionId, Tick, Time};
use surefoot_node::trace::is_among;

/// Enough for the seconds that an input can be late by, at a few thousand flushes a second.
const FLUSHES_KEPT: usize = 16_384;

/// A timed input of the sample, on a clean link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sampled {
    pub session: u64,
    pub tick: u64,
    /// The server that was answering its player.
    pub server: Option<u16>,
    /// From the start of the run.
    pub scheduled_us: u64,
    /// `None` if it was never applied.
    pub latency_us: Option<u32>,
    /// From its scheduled time until its player's turn.
    pub wait_us: u32,
    /// From then until its client first put it in a packet.
    pub client_us: u32,
    /// From then until the generator flushed its socket.
    pub send_us: u32,
    /// The time for which its reply lay in the generator's socket.
    pub read_us: u32,
}

#[derive(Default)]
pub(crate) struct Tracer {
    /// `None` while nothing is traced.
    pub one_in: Option<u32>,
    /// For how long the datagram that is being handled had waited in the socket.
    pub queued_us: u32,
    /// Oldest first.
    flushes: VecDeque<Time>,
    /// The inputs that their clients held back, and until when.
    held: BTreeMap<(SessionId, Tick), Time>,
}

impl Tracer {
    pub fn note_flush(&mut self, now: Time) {
        if self.flushes.len() == FLUSHES_KEPT {
            self.flushes.pop_front();
        }
        self.flushes.push_back(now);
    }

    /// A client has only now sent an input that it made earlier.
    pub fn note_held(&mut self, session: SessionId, tick: Tick, now: Time) {
        if self.one_in.is_some_and(|one_in| is_among(one_in, session, tick)) {
            self.held.insert((session, tick), now);
        }
    }

    /// The record of an input, if it is in the sample. `answered` is `None` if it was never applied.
    pub fn sample(
        &self,
        (session, tick): (SessionId, Tick),
        server: Option<u16>,
        [scheduled, made]: [Time; 2],
        answered: Option<Time>,
    ) -> Option<Sampled> {
        is_among(self.one_in?, session, tick).then_some(())?;
        let us = |from: Time, to: Time| (to.nanos_since(from) / 1_000) as u32;
        let sent = self.held.get(&(session, tick)).copied().unwrap_or(made);
        let flushed = self.flushes.get(self.flushes.partition_point(|at| *at < sent));
        Some(Sampled {
            session: session.0,
            tick: tick.0,
            server,
            scheduled_us: scheduled.micros(),
            latency_us: answered.map(|at| us(scheduled, at)),
            wait_us: us(scheduled, made),
            client_us: us(made, sent),
            send_us: flushed.map_or(0, |at| us(sent, *at)),
            read_us: self.queued_us,
        })
    }
}
