//! The receiving end of a stream: taking the log, or a snapshot, from this epoch's one source.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::Rejected;
use surefoot_wire::codec::Writer;

use super::transfer::Incoming;
use super::{Role, Shard};
use crate::context::Context;
use crate::map::Peer;
use crate::peer::message::Message;

const QUIET: Duration = Duration::from_millis(80);

pub(crate) struct LogReceiver {
    pub from: Peer,
    pub heard_at: Time,
    /// The beginning of an entry whose end has not arrived.
    partial: Vec<u8>,
    incoming: Option<Incoming>,
    /// The last `durable` that we acked. `None` until the source has sent log, because only that
    /// shows that it takes our replica for a prefix of its own.
    acked: Option<u64>,
    /// The source repeated itself, so our last ack may have been lost; or it sent part of an entry.
    asked: bool,
    chunk_ack_due: bool,
}

impl LogReceiver {
    pub fn new(now: Time, from: Peer) -> LogReceiver {
        LogReceiver {
            from,
            heard_at: now,
            partial: Vec::new(),
            incoming: None,
            acked: None,
            asked: false,
            chunk_ack_due: false,
        }
    }

    pub fn is_transferring(&self) -> bool {
        self.incoming.as_ref().is_some_and(|incoming| !incoming.done)
    }
}

impl<G: Game> Shard<G> {
    pub(super) fn handle_log_probe(&mut self, cx: &mut Context<G>, from: Peer) {
        // If we were its source for a pull, it has all that it needed.
        self.progress.clear();
        self.receiver = Some(LogReceiver::new(cx.now, from));
        self.say(cx, from, Message::LogProbeReply(self.fence_reply().position));
    }

    #[inline]
    pub(super) fn handle_append(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        let receiver = self.receiver.as_mut().filter(|receiver| receiver.from == from);
        let (Some(receiver), Some(replica)) = (receiver, &mut self.replica) else {
            self.say(cx, from, Message::LogProbeReply(None));
            return Ok(());
        };
        receiver.heard_at = cx.now;
        receiver.acked.get_or_insert(0);
        let have = replica.log.end() + receiver.partial.len() as u64;
        let new = have.checked_sub(offset).and_then(|old| bytes.get(old as usize..));
        receiver.asked |= new.is_none_or(|new| new.is_empty() || new.len() < bytes.len());
        let new = new.unwrap_or_default();
        let replayed = if receiver.partial.is_empty() {
            replica.replay(cx, new).map(|used| receiver.partial.put(&new[used..]))
        } else {
            receiver.partial.put(new);
            replica.replay(cx, &receiver.partial).map(|used| drop(receiver.partial.drain(..used)))
        };
        receiver.asked |= !receiver.partial.is_empty();
        if replayed.is_err() {
            tracing::error!(
                shard = self.id.0,
                "the log does not apply; setting this replica aside"
            );
            let mut snapshot = Vec::new();
            replica.write_snapshot(&cx.game, false, &mut snapshot);
            let log = if receiver.partial.is_empty() { new } else { &receiver.partial };
            cx.disk.quarantine(self.id, &snapshot, log);
            self.drop_replica();
        }
        replayed
    }

    pub(super) fn handle_chunk(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        (transfer, offset): (u32, u64),
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        let highest = self.highest();
        let Some(receiver) = self.receiver.as_mut().filter(|it| it.from == from) else {
            return Ok(());
        };
        receiver.incoming.take_if(|incoming| incoming.id != transfer);
        let incoming = receiver.incoming.get_or_insert_with(|| Incoming::new(transfer));
        (receiver.heard_at, receiver.chunk_ack_due) = (cx.now, true);
        let new = incoming.received.checked_sub(offset).and_then(|old| bytes.get(old as usize..));
        let Some(new) = new.filter(|_| !incoming.done && !cx.disk.is_backlogged()) else {
            return Ok(());
        };
        match incoming.receive(cx, self.id, new) {
            Ok(None) => return Ok(()),
            // Going back could lose an entry that we have confirmed.
            Ok(Some(mut replica)) if replica.log.position() >= highest => {
                let unbroken_since = self.replica.as_ref().map(|old| old.unbroken_since);
                replica.unbroken_since = unbroken_since.unwrap_or(cx.me.incarnation);
                if let Some(old) =
                    self.replica.as_mut().filter(|old| old.lineage != replica.lineage)
                {
                    old.set_aside(cx);
                }
                replica.checkpoint(cx, false);
                self.replica = Some(replica);
                (receiver.partial, receiver.acked) = (Vec::new(), Some(0));
                return Ok(());
            }
            _ => receiver.incoming = None,
        }
        Err(Rejected::Malformed)
    }

    /// A leader that has gone quiet may be dead. Its preferred successor uses the time that it
    /// takes to be sure, as does one that has accepted an offer.
    #[inline]
    pub(super) fn prepare_to_inherit(&mut self, cx: &mut Context<G>) {
        let is_successor =
            || self.placement.active.as_ref().and_then(|it| it.followers.first()) == Some(&cx.me);
        let is_invited = matches!(&self.role, Role::Follower(watch) if watch.expects_shard(cx.now));
        if let (Some(receiver), Some(replica)) = (&self.receiver, &mut self.replica)
            && (is_invited || cx.now - receiver.heard_at > QUIET && is_successor())
        {
            replica.apply_deferred(cx);
        }
    }

    /// Tells the source how far we have got, if that is news.
    #[inline]
    pub(super) fn flush_acks(&mut self, cx: &mut Context<G>) {
        let Some(receiver) = &mut self.receiver else { return };
        if std::mem::take(&mut receiver.chunk_ack_due)
            && let Some(incoming) = &receiver.incoming
        {
            let message = Message::ChunkAck { transfer: incoming.id, offset: incoming.received };
            cx.send(receiver.from, self.id, self.promised, message);
        }
        if let (Some(acked), Some(replica)) = (&mut receiver.acked, &mut self.replica) {
            let durable = replica.durable(cx);
            if std::mem::take(&mut receiver.asked) | (std::mem::replace(acked, durable) != durable)
            {
                let message = Message::Ack {
                    held: replica.log.end() + receiver.partial.len() as u64,
                    durable,
                };
                cx.send(receiver.from, self.id, self.promised, message);
            }
        }
    }
}
