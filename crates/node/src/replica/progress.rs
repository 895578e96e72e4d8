//! Keeping one peer's replica up to date with ours: by the log if its replica is a prefix of ours,
//! and by a snapshot first if not. Lost bytes are sent again from the last ack.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::{Epoch, ShardId};

use super::local::Replica;
use super::transfer::Outgoing;
use crate::context::Context;
use crate::counters::Count;
use crate::disk::{Evicted, ReadId};
use crate::link::message::Message;
use crate::map::Peer;
use crate::state::log::LogOffset;

const LOG_WINDOW_BYTES: u64 = 128 << 10;
const SNAPSHOT_WINDOW_BYTES: u64 = 32 << 10;
const FIRST_RESEND: Duration = Duration::from_millis(15);
const LAST_RESEND: Duration = Duration::from_millis(60);
/// A peer that takes nothing in for this long is stuck, even if its heartbeats go on.
const STUCK_AFTER: Duration = Duration::from_millis(600);
/// A shard must be able to survive another crash soon, however busy its leader is.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// The log is not kept for a peer that is further behind than this.
const MAX_LAG_BYTES: usize = 16 << 20;

/// How far one peer has got with our log, and what it is sent next.
pub(crate) struct Progress {
    pub to: Peer,
    phase: Phase,
    /// Offsets in the log, or in the snapshot while that is being sent.
    sent: u64,
    acked: u64,
    /// How much may be in flight. A link drops what was overtaken, so where the network reorders
    /// datagrams, only a short burst has a fair chance that its first arrives.
    window: u64,
    /// The offset in the log up to which the peer counts as holding it.
    pub durable: LogOffset,
    /// When the peer last got further, or had nothing left to get.
    progressed_at: Time,
    resend_at: Time,
}

enum Phase {
    Probing,
    /// It needs a snapshot, and is waiting for its turn.
    Queued {
        since: Time,
    },
    Snapshot(Box<Outgoing>),
    Log,
}

impl Progress {
    pub fn new(now: Time, to: Peer) -> Progress {
        let (phase, window, progressed_at) = (Phase::Probing, LOG_WINDOW_BYTES, now);
        let durable = LogOffset::START;
        Progress { to, phase, sent: 0, acked: 0, window, durable, progressed_at, resend_at: now }
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        now - self.progressed_at > STUCK_AFTER
    }

    pub fn is_transferring(&self) -> bool {
        matches!(self.phase, Phase::Queued { .. } | Phase::Snapshot(_))
    }

    /// The offset from which it still needs our log.
    pub fn needs_from(&self, end: LogOffset) -> LogOffset {
        match &self.phase {
            Phase::Probing | Phase::Queued { .. } => end,
            Phase::Snapshot(transfer) => transfer.log_offset,
            Phase::Log => LogOffset(self.acked),
        }
        .max(end - MAX_LAG_BYTES)
    }

    /// This worker did not run for a while, which is not the peer's fault. Resends are not put
    /// off: it may stop again before the next one is due, and again.
    pub fn excuse(&mut self, now: Time) {
        self.progressed_at = now;
    }

    #[inline]
    fn progressed(&mut self, now: Time) {
        (self.progressed_at, self.resend_at) = (now, now + FIRST_RESEND);
    }

    #[inline]
    fn note_acked(&mut self, offset: u64) {
        self.window = LOG_WINDOW_BYTES.min(self.window + offset.saturating_sub(self.acked));
        (self.acked, self.sent) = (self.acked.max(offset), self.sent.max(offset));
    }

    fn enter(&mut self, now: Time, phase: Phase, offset: u64) {
        (self.phase, self.sent, self.acked) = (phase, offset, offset);
        self.progressed(now);
    }

    #[inline]
    pub fn handle<G: Game>(&mut self, now: Time, replica: &Replica<G>, message: Message) {
        match (message, &self.phase) {
            (Message::Ack { held, durable }, Phase::Log) if held <= replica.log.end() => {
                if durable > self.durable {
                    self.progressed(now);
                } else if held.0 > self.acked {
                    self.resend_at = now + FIRST_RESEND;
                }
                self.durable = self.durable.max(durable);
                self.note_acked(held.0);
            }
            (Message::LogProbeReply(Some(position)), Phase::Probing)
                if replica.log.extends(position) =>
            {
                self.enter(now, Phase::Log, position.offset.0);
            }
            (Message::LogProbeReply(_), Phase::Probing) => {
                self.enter(now, Phase::Queued { since: now }, 0)
            }
            (Message::LogProbeReply(None), Phase::Log) => {
                self.durable = LogOffset::START;
                self.enter(now, Phase::Probing, 0);
            }
            (Message::ChunkAck { transfer: id, offset }, Phase::Snapshot(transfer))
                if id == transfer.id && offset > self.acked && offset <= transfer.end() =>
            {
                let rest = transfer.is_complete(offset).then_some(transfer.log_offset);
                self.note_acked(offset);
                if let Some(log_offset) = rest {
                    self.enter(now, Phase::Log, log_offset.0);
                }
                self.progressed(now);
            }
            _ => {}
        }
    }

    pub fn handle_page(&mut self, read: ReadId, page: &[Evicted]) {
        if let Phase::Snapshot(transfer) = &mut self.phase {
            transfer.handle_page(read, page);
        }
    }

    /// Sends whatever is new or overdue. A snapshot `can_wait` if no player is waiting for it.
    #[inline]
    pub fn flush<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, epoch): (ShardId, Epoch),
        replica: &mut Replica<G>,
        can_wait: bool,
    ) {
        assert!(self.acked <= self.sent, "a peer cannot ack what it was not sent");
        let (now, to) = (cx.env.now, self.to);
        if matches!(self.phase, Phase::Log) && self.durable == replica.log.end() {
            return self.progressed(now);
        }
        let overdue = self.resend_at <= now;
        if overdue {
            self.resend_at = now + (now - self.progressed_at).clamp(FIRST_RESEND, LAST_RESEND);
        }
        // If nothing was waiting for an ack, the time since the last one was only idleness.
        let resend = overdue && (self.durable.0 < self.sent || self.is_transferring());
        let room = cx.io.links.max_payload_bytes();
        if resend && self.sent > self.acked {
            self.window = ((self.sent - self.acked) / 4).max(room as u64);
            self.sent = self.acked;
            cx.io.count(Count::Retransmits);
        }
        let stuck = self.is_stuck(now);
        match &mut self.phase {
            Phase::Probing if overdue => cx.io.send(to, shard, epoch, Message::LogProbe),
            Phase::Probing => {}
            &mut Phase::Queued { since } => {
                self.progressed(now);
                let can_wait = can_wait && now - since < LONGEST_WAIT;
                if let Some(transfer) = Outgoing::start(cx, replica, can_wait) {
                    cx.io.count(Count::SnapshotsSent);
                    self.enter(now, Phase::Snapshot(transfer), 0);
                    self.flush(cx, (shard, epoch), replica, can_wait);
                }
            }
            // Give its turn to another, and begin again if it answers.
            Phase::Snapshot(_) if stuck => self.phase = Phase::Probing,
            Phase::Snapshot(transfer) => {
                transfer.advance(cx, shard, self.acked);
                let window = self.window.min(SNAPSHOT_WINDOW_BYTES);
                let window = (self.acked + window).saturating_sub(self.sent);
                for bytes in first(transfer.from(self.sent), window).chunks(room) {
                    let message =
                        Message::Chunk { transfer: transfer.id, offset: self.sent, bytes };
                    cx.io.send(to, shard, epoch, message);
                    self.sent += bytes.len() as u64;
                }
            }
            Phase::Log => {
                let Some(unsent) = replica.log.from(LogOffset(self.sent)) else {
                    return self.enter(now, Phase::Queued { since: now }, 0);
                };
                if unsent.is_empty() && resend {
                    // It has the bytes, but we have not heard that they are durable.
                    cx.io.send(
                        to,
                        shard,
                        epoch,
                        Message::Append { offset: LogOffset(self.sent), bytes: &[] },
                    );
                }
                let window = (self.acked + self.window).saturating_sub(self.sent);
                for bytes in first(unsent, window).chunks(room) {
                    cx.io.send(
                        to,
                        shard,
                        epoch,
                        Message::Append { offset: LogOffset(self.sent), bytes },
                    );
                    self.sent += bytes.len() as u64;
                }
            }
        }
    }
}

#[inline]
fn first(bytes: &[u8], limit: u64) -> &[u8] {
    &bytes[..bytes.len().min(limit as usize)]
}
