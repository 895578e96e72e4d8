//! Replies that are ready, but must wait until the entries that they reveal are committed.

use std::collections::VecDeque;

use surefoot_game::Time;

use crate::admin::{RequestId, Response};
use crate::counters::Durations;
use crate::outbox::{Outbox, PlayerAddress};
use crate::state::log::LogOffset;

#[derive(Default)]
pub(super) struct PendingReplies {
    /// Sealed packets, end to end. Those before `head` have gone.
    bytes: Vec<u8>,
    head: usize,
    /// The log offset that each waits for, where it goes, its length, and when it was made.
    packets: VecDeque<(LogOffset, PlayerAddress, usize, Time)>,
    responses: VecDeque<(LogOffset, RequestId, Response)>,
}

impl PendingReplies {
    #[inline]
    pub fn packet(
        &mut self,
        now: Time,
        until: LogOffset,
        to: PlayerAddress,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        // Packets leave from the front, so one that waited for less than an earlier one would be late.
        assert!(self.packets.back().is_none_or(|last| last.0 <= until), "the log only grows");
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.packets.push_back((until, to, self.bytes.len() - start, now));
    }

    pub fn response(&mut self, until: LogOffset, id: RequestId, response: Response) {
        self.responses.push_back((until, id, response));
    }

    #[inline]
    pub fn release(
        &mut self,
        now: Time,
        committed: LogOffset,
        holds: &mut Durations,
        out: &mut Outbox,
    ) {
        while let Some((until, to, len, made_at)) =
            self.packets.pop_front_if(|it| it.0 <= committed)
        {
            assert!(until <= committed, "no reply reveals what is not committed");
            holds.record(now - made_at);
            let packet = &self.bytes[self.head..][..len];
            out.to_players.push(to, |out| out.extend_from_slice(packet));
            self.head += len;
        }
        if self.head > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.head));
        }
        while let Some((until, id, response)) = self.responses.pop_front_if(|it| it.0 <= committed)
        {
            assert!(until <= committed, "no response reveals what is not committed");
            out.responses.push((id, response));
        }
    }

    /// Gives back the memory that a stall or a burst of whole states took.
    pub fn shrink(&mut self) {
        self.bytes.shrink_to(2 * self.bytes.len() + 4_096);
        self.packets.shrink_to(2 * self.packets.len() + 64);
    }

    pub fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.responses.into_iter().map(|(_, id, _)| id)
    }
}
