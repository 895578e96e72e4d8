//! The receiving end of a stream: taking the log, or a snapshot, from this epoch's one source.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::Rejected;
use surefoot_wire::codec::Writer;

use super::transfer::Incoming;
use super::{Role, Shard};
use crate::context::Context;
use crate::map::Peer;
use crate::peer::message::Word;

const QUIET: Duration = Duration::from_millis(80);

pub(crate) struct Intake {
    pub from: Peer,
    pub heard_at: Time,
    /// The beginning of an entry whose end has not arrived.
    partial: Vec<u8>,
    incoming: Option<Incoming>,
    /// The last `saved` that we acked. `None` until the source has sent log, because only that
    /// shows that it takes our copy for a prefix of its own.
    acked: Option<u64>,
    /// The source repeated itself, so our last ack may have been lost; or it sent part of an entry.
    asked: bool,
    chunk_ack_due: bool,
}

impl Intake {
    pub fn new(now: Time, from: Peer) -> Intake {
        Intake {
            from,
            heard_at: now,
            partial: Vec::new(),
            incoming: None,
            acked: None,
            asked: false,
            chunk_ack_due: false,
        }
    }

    pub fn is_copying(&self) -> bool {
        self.incoming.as_ref().is_some_and(|incoming| !incoming.done)
    }
}

impl<G: Game> Shard<G> {
    pub(super) fn handle_greet(&mut self, cx: &mut Context<G>, from: Peer) {
        // If we were its source for a pull, it has all that it needed.
        self.streams.clear();
        self.intake = Some(Intake::new(cx.now, from));
        self.say(cx, from, Word::Stand(self.evidence().position));
    }

    #[inline]
    pub(super) fn handle_append(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        let intake = self.intake.as_mut().filter(|intake| intake.from == from);
        let (Some(intake), Some(copy)) = (intake, &mut self.copy) else {
            self.say(cx, from, Word::Stand(None));
            return Ok(());
        };
        intake.heard_at = cx.now;
        intake.acked.get_or_insert(0);
        let have = copy.log.end() + intake.partial.len() as u64;
        let new = have.checked_sub(offset).and_then(|old| bytes.get(old as usize..));
        intake.asked |= new.is_none_or(|new| new.is_empty() || new.len() < bytes.len());
        let new = new.unwrap_or_default();
        let replayed = if intake.partial.is_empty() {
            copy.replay(cx, new).map(|used| intake.partial.put(&new[used..]))
        } else {
            intake.partial.put(new);
            copy.replay(cx, &intake.partial).map(|used| drop(intake.partial.drain(..used)))
        };
        intake.asked |= !intake.partial.is_empty();
        if replayed.is_err() {
            tracing::error!(shard = self.id.0, "the log does not apply; setting this copy aside");
            let mut snapshot = Vec::new();
            copy.write_snapshot(&cx.game, false, &mut snapshot);
            let log = if intake.partial.is_empty() { new } else { &intake.partial };
            cx.disk.quarantine(self.id, &snapshot, log);
            self.drop_copy();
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
        let Some(intake) = self.intake.as_mut().filter(|it| it.from == from) else { return Ok(()) };
        intake.incoming.take_if(|incoming| incoming.id != transfer);
        let incoming = intake.incoming.get_or_insert_with(|| Incoming::new(transfer));
        (intake.heard_at, intake.chunk_ack_due) = (cx.now, true);
        let new = incoming.received.checked_sub(offset).and_then(|old| bytes.get(old as usize..));
        let Some(new) = new.filter(|_| !incoming.done && !cx.disk.is_backlogged()) else {
            return Ok(());
        };
        match incoming.receive(cx, self.id, new) {
            Ok(None) => return Ok(()),
            // Going back could lose an entry that we have confirmed.
            Ok(Some(mut copy)) if copy.log.position() >= highest => {
                let unbroken_since = self.copy.as_ref().map(|old| old.unbroken_since);
                copy.unbroken_since = unbroken_since.unwrap_or(cx.me.incarnation);
                if let Some(old) = self.copy.as_mut().filter(|old| old.lineage != copy.lineage) {
                    old.set_aside(cx);
                }
                copy.checkpoint(cx, false);
                self.copy = Some(copy);
                (intake.partial, intake.acked) = (Vec::new(), Some(0));
                return Ok(());
            }
            _ => intake.incoming = None,
        }
        Err(Rejected::Malformed)
    }

    /// An owner that has gone quiet may be dead. Its heir uses the time that it takes to be sure,
    /// as does one that has accepted an offer.
    #[inline]
    pub(super) fn prepare_to_inherit(&mut self, cx: &mut Context<G>) {
        let is_heir =
            || self.placement.active.as_ref().and_then(|it| it.followers.first()) == Some(&cx.me);
        let is_invited = matches!(&self.role, Role::Watching(watch) if watch.expects_shard(cx.now));
        if let (Some(intake), Some(copy)) = (&self.intake, &mut self.copy)
            && (is_invited || cx.now - intake.heard_at > QUIET && is_heir())
        {
            copy.settle(cx);
        }
    }

    /// Tells the source how far we have got, if that is news.
    #[inline]
    pub(super) fn flush_acks(&mut self, cx: &mut Context<G>) {
        let Some(intake) = &mut self.intake else { return };
        if std::mem::take(&mut intake.chunk_ack_due)
            && let Some(incoming) = &intake.incoming
        {
            let word = Word::ChunkAck { transfer: incoming.id, offset: incoming.received };
            cx.send(intake.from, self.id, self.promised, word);
        }
        if let (Some(acked), Some(copy)) = (&mut intake.acked, &mut self.copy) {
            let saved = copy.saved(cx);
            if std::mem::take(&mut intake.asked) | (std::mem::replace(acked, saved) != saved) {
                let word = Word::Ack { held: copy.log.end() + intake.partial.len() as u64, saved };
                cx.send(intake.from, self.id, self.promised, word);
            }
        }
    }
}
