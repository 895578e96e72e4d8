//! Replies that are ready, but must wait until the entries that they reveal are committed.

use std::collections::VecDeque;

use surefoot_game::Time;

use crate::admin::{RequestId, Response};
use crate::counters::Durations;
use crate::outbox::{Outbox, PlayerAddress};

#[derive(Default)]
pub(super) struct PendingReplies {
    /// Sealed packets, end to end. Those before `head` have gone.
    bytes: Vec<u8>,
    head: usize,
    /// The log offset that each waits for, where it goes, its length, and when it was made.
    packets: VecDeque<(u64, PlayerAddress, usize, Time)>,
    responses: VecDeque<(u64, RequestId, Response)>,
}

impl PendingReplies {
    #[inline]
    pub fn packet(
        &mut self,
        now: Time,
        until: u64,
        to: PlayerAddress,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.packets.push_back((until, to, self.bytes.len() - start, now));
    }

    pub fn response(&mut self, until: u64, id: RequestId, response: Response) {
        self.responses.push_back((until, id, response));
    }

    #[inline]
    pub fn release(&mut self, now: Time, committed: u64, holds: &mut Durations, out: &mut Outbox) {
        while let Some((_, to, len, made_at)) = self.packets.pop_front_if(|it| it.0 <= committed) {
            holds.record(now - made_at);
            let packet = &self.bytes[self.head..][..len];
            out.to_players.push(to, |out| out.extend_from_slice(packet));
            self.head += len;
        }
        if self.head > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.head));
        }
        while let Some((_, id, response)) = self.responses.pop_front_if(|it| it.0 <= committed) {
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
