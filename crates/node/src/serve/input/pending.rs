//! Replies that are ready, but must wait until the entries that they reveal are committed.

use std::collections::VecDeque;

use surefoot_game::{SessionId, Time, prefetch_ends};
use surefoot_wire::lanes::Unencrypted;

use crate::admin::{RequestId, Response};
use crate::counters::Durations;
use crate::health::lateness::Lateness;
use crate::io::outbox::{CommandList, Outbox, PlayerAddress};
use crate::io::reply_buffers::{ReplyBuffers, Span};
use crate::lease::Lease;
use crate::state::log::LogOffset;

type PendingResponse = ((LogOffset, Time), RequestId, Response);
type Farewell = ((LogOffset, Time), (SessionId, PlayerAddress), Vec<u8>);

#[derive(Default)]
pub(in crate::serve) struct PendingReplies {
    /// The newest packets, which the next may join.
    open: Group,
    /// Oldest first.
    closed: VecDeque<Group>,
    /// Each also waits for the lease to be renewed since a moment. Those for which any lease will do
    /// have the first queue, so that the others do not hold them up.
    responses: [VecDeque<PendingResponse>; 2],
    /// The last states of closed connections. Each also waits for the lease to be renewed since a moment.
    farewells: VecDeque<Farewell>,
    command_lists: VecDeque<(LogOffset, CommandList)>,
}

/// Packets of one pass. Their entries travel together and are acked together, so they wait
/// together too, and releasing costs next to nothing for each.
#[derive(Clone, Copy, Default)]
struct Group {
    /// The log offset that the last of them waits for.
    until: LogOffset,
    made_at: Time,
    packets: Span,
}

impl PendingReplies {
    /// Returns the packet's length.
    #[inline(always)]
    pub fn packet(
        &mut self,
        (now, buffers): (Time, &mut ReplyBuffers),
        until: LogOffset,
        to: &PlayerAddress,
        write: impl FnOnce(&mut Vec<u8>, &mut Unencrypted),
    ) -> usize {
        if !buffers.ends_with(&self.open.packets) || self.open.packets.len() == 0 {
            self.close_group();
            (self.open.made_at, self.open.packets) = (now, buffers.begin_span());
        }
        let group = &mut self.open;
        assert!(group.until <= until, "the log only grows");
        group.until = until;
        buffers.push(&mut group.packets, to, write)
    }

    #[inline]
    fn close_group(&mut self) {
        if self.open.packets.len() > 0 {
            self.closed.push_back(std::mem::take(&mut self.open));
        }
    }

    /// Starts to fetch what a release touches.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_ends(&self.closed);
    }

    /// Takes back the packet that has just been made.
    pub fn take_last_packet(&mut self, buffers: &mut ReplyBuffers) -> Vec<u8> {
        buffers.pop(&mut self.open.packets)
    }

    #[cold]
    pub fn farewell(
        &mut self,
        until: (LogOffset, Time),
        to: (SessionId, PlayerAddress),
        packet: Vec<u8>,
    ) {
        self.farewells.push_back((until, to, packet));
    }

    /// The player has logged in again, so its client no longer has the key of a farewell.
    pub fn cancel_farewell(&mut self, session: SessionId) {
        self.farewells.retain(|(_, (its, _), _)| *its != session);
    }

    pub fn response(&mut self, until: (LogOffset, Time), id: RequestId, response: Response) {
        self.responses[usize::from(until.1 > Time(0))].push_back((until, id, response));
    }

    pub fn command_list(&mut self, until: LogOffset, list: CommandList) {
        self.command_lists.push_back((until, list));
    }

    #[inline]
    pub fn release(
        &mut self,
        (now, buffers): (Time, &mut ReplyBuffers),
        committed: LogOffset,
        lease: Lease,
        (holds, lateness): (&mut Durations, &mut Lateness),
        out: &mut Outbox,
    ) {
        self.close_group();
        while let Some(group) = self.closed.pop_front_if(|group| group.until <= committed) {
            assert!(group.until <= committed, "no reply reveals what is not committed");
            holds.record_many(now - group.made_at, group.packets.len());
            lateness.release(now, group.made_at, group.packets.len());
            buffers.send(&group.packets, &mut out.to_players);
        }
        self.closed.iter().for_each(|group| buffers.keep(&group.packets));
        let is_due = |(until, since)| until <= committed && lease.was_renewed_since(since);
        for queue in &mut self.responses {
            while let Some(((until, _), id, response)) = queue.pop_front_if(|it| is_due(it.0)) {
                assert!(until <= committed, "no response reveals what is not committed");
                out.responses.push((id, response));
            }
        }
        while let Some((_, (_, to), packet)) = self.farewells.pop_front_if(|it| is_due(it.0)) {
            out.to_players.push(to, |out| out.extend(&packet));
        }
        while let Some((_, list)) = self.command_lists.pop_front_if(|it| it.0 <= committed) {
            out.command_lists.get_or_insert_default().push(list);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.packets.len() == 0
            && self.closed.is_empty()
            && self.responses.iter().all(VecDeque::is_empty)
            && self.farewells.is_empty()
            && self.command_lists.is_empty()
    }

    pub fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.responses.into_iter().flatten().map(|(_, id, _)| id)
    }
}
