//! Copying offline players in the background, to a replica that a snapshot has left without them.
//!
//! The receiver asks for one page of players at a time, and for the next only once its disk has
//! taken the last. Any replica whose cold store holds what is missing can answer, so the copy goes
//! on where it was if its source dies. A page may hold players that left later. That is harmless:
//! only committed versions are ever evicted, and the newest wins.

use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Epoch, Rejected, ShardId};

use crate::budget::Purpose;
use crate::context::Context;
use crate::counters::Count;
use crate::disk::{Evicted, Lineage, ReadId};
use crate::disk_queue::DiskQueue;
use crate::link::message::{Message, PageWindow};
use crate::map::Peer;
use crate::state::log::Position;
use crate::status::Condition;
use crate::tuning::{INTERVAL, MAX_WINDOW_BYTES, STUCK_AFTER};

pub(super) const PAGE_PLAYERS: usize = 128;

/// Which page is wanted. A page begins with this, so it cannot be taken for another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PageKey {
    pub lineage: Lineage,
    /// The source's cold store must hold every eviction up to here.
    pub until: Position,
    after: Option<SessionId>,
}

/// The receiver's end.
pub(super) struct Download {
    pub key: PageKey,
    /// The peer that is answering.
    pub source: Option<Peer>,
    /// Whose page, and which, `bytes` are the beginning of.
    page: Option<(Peer, u64)>,
    bytes: Vec<u8>,
    /// How many bytes it asks for at once, and where the last that it asked for end.
    window: u64,
    asked_until: u64,
    asked_at: Time,
    /// It asks again at this time, if nothing comes.
    due_at: Time,
    pub heard_at: Time,
    /// A read that follows the last page through the disk, and whether that page was the very last.
    storing: Option<(ReadId, bool)>,
}

/// The source's end, for one page.
pub(super) struct Upload {
    pub to: Peer,
    pub key: PageKey,
    read: Option<ReadId>,
    bytes: Vec<u8>,
    /// What was last asked for, less what has been sent of it.
    unsent: std::ops::Range<u64>,
    pub heard_at: Time,
}

/// An offline player as it travels.
pub(super) fn player_bytes(Evicted { session, version, bytes }: &Evicted) -> Vec<u8> {
    [&session.0.to_le_bytes()[..], &version.to_le_bytes(), bytes].concat()
}

/// Gives such a player to the disk. Its state is not parsed: one bad player must not stop a copy.
pub(super) fn keep_player(
    disk: &mut DiskQueue,
    (shard, lineage): (ShardId, Lineage),
    bytes: &[u8],
) -> Result<SessionId, Rejected> {
    let mut player = Reader::new(bytes);
    let (session, version) = (SessionId(player.u64()?), u128::from_le_bytes(player.array()?));
    disk.keep(shard, lineage, (session, version, player.rest()));
    Ok(session)
}

impl PageKey {
    fn bytes(self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_varint(self.lineage.0);
        Position::write(&mut out, self.until);
        out.put_option(self.after, |out, id| out.put_u64(id.0));
        out
    }

    pub fn read(reader: &mut Reader) -> Result<PageKey, Rejected> {
        Ok(PageKey {
            lineage: Lineage(reader.varint()?),
            until: Position::read(reader)?,
            after: reader.option(Reader::u64)?.map(SessionId),
        })
    }
}

impl Download {
    pub fn new(now: Time, lineage: Lineage, until: Position) -> Box<Download> {
        Box::new(Download {
            key: PageKey { lineage, until, after: None },
            source: None,
            page: None,
            bytes: Vec::new(),
            window: MAX_WINDOW_BYTES / 16,
            asked_until: 0,
            asked_at: now,
            due_at: now,
            heard_at: now,
            storing: None,
        })
    }

    /// Asks for more, if that is due: of its source, or of all `peers` until one answers.
    pub fn advance<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        at: (ShardId, Epoch),
        peers: impl Iterator<Item = Peer>,
    ) {
        let now = cx.env.now;
        if now < self.due_at || self.storing.is_some() || cx.io.disk.is_backlogged() {
            return;
        }
        if now - self.heard_at > STUCK_AFTER {
            self.source = None;
        }
        if (self.bytes.len() as u64) < self.asked_until {
            self.window /= 4;
        }
        self.window = self.window.max(cx.io.links.max_payload_bytes() as u64);
        match self.source {
            Some(source) => self.ask(cx, at, source),
            None => peers.for_each(|peer| self.ask(cx, at, peer)),
        }
    }

    pub fn ask<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, epoch): (ShardId, Epoch),
        to: Peer,
    ) {
        let (now, offset) = (cx.env.now, self.bytes.len() as u64);
        let window =
            PageWindow { page: self.page.map_or(0, |(_, page)| page), offset, bytes: self.window };
        cx.io.send(to, shard, epoch, Message::AskForPage { key: &self.key.bytes(), window });
        let backoff = (now - self.heard_at).min(INTERVAL);
        self.due_at = now + cx.io.links.rtt(to).timeout().max(backoff);
        (self.asked_until, self.asked_at) = (offset + self.window, now);
    }

    /// Takes part of a page. With the last part, gives its players to the disk.
    pub fn handle_part<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, from): (ShardId, Peer),
        (page, offset): (u64, u64),
        part: &[u8],
    ) -> Result<(), Rejected> {
        if self.storing.is_some() || self.source.is_some_and(|source| source != from) {
            return Ok(());
        }
        let (now, rtt) = (cx.env.now, cx.io.links.rtt(from));
        (self.source, self.heard_at) = (Some(from), now);
        if part.is_empty() {
            self.due_at = now + INTERVAL;
            return Ok(());
        }
        if self.page.replace((from, page)) != Some((from, page)) {
            self.bytes.clear();
        }
        let Some(old) = (self.bytes.len() as u64).checked_sub(offset) else {
            // Something was lost. All that was in flight behind it will say the same.
            self.due_at = self.due_at.min(self.asked_at + rtt.smoothed());
            return Ok(());
        };
        let new = part.get(old as usize..).unwrap_or_default();
        self.bytes.put(new);
        self.window = MAX_WINDOW_BYTES.min(self.window + new.len() as u64);
        let is_done = self.bytes.len() as u64 >= self.asked_until;
        self.due_at = if is_done { now } else { now + rtt.timeout() };
        if Reader::new(&self.bytes).blob().is_err() {
            return Ok(());
        }
        (self.page, self.asked_until, self.due_at) = (None, 0, now);
        let bytes = std::mem::take(&mut self.bytes);
        self.store(cx, shard, Reader::new(Reader::new(&bytes).blob()?))
    }

    fn store<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        shard: ShardId,
        mut page: Reader,
    ) -> Result<(), Rejected> {
        if PageKey::read(&mut page)? != self.key {
            return Ok(());
        }
        let mut players = 0;
        while !page.is_empty() {
            let session = keep_player(&mut cx.io.disk, (shard, self.key.lineage), page.blob()?)?;
            cx.io.count(Count::OfflinePlayersReceived);
            (self.key.after, players) = (Some(session), players + 1);
        }
        let read = cx.io.disk.scan(shard, self.key.lineage, None, 0);
        self.storing = Some((read, players < PAGE_PLAYERS));
        Ok(())
    }

    /// Takes an answer from the disk, and returns whether the copy is finished.
    pub fn handle_read(&mut self, now: Time, read: ReadId) -> bool {
        let stored = self.storing.take_if(|(awaited, _)| *awaited == read);
        stored.inspect(|_| self.heard_at = now).is_some_and(|(_, was_last)| was_last)
    }
}

impl Upload {
    pub fn new(now: Time, to: Peer, key: PageKey) -> Upload {
        Upload { to, key, read: None, bytes: Vec::new(), unsent: 0..0, heard_at: now }
    }

    pub fn handle_request<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, epoch): (ShardId, Epoch),
        window: PageWindow,
    ) {
        let now = cx.env.now;
        // The last request is still waiting for its turn. The receiver must not give us up for that.
        if !self.unsent.is_empty() && cx.vitals.load.condition != Condition::DiskTrouble {
            cx.io.send(self.to, shard, epoch, Message::PagePart { page: 0, offset: 0, bytes: &[] });
        }
        let start = if self.read == Some(ReadId(window.page)) { window.offset } else { 0 };
        (self.unsent, self.heard_at) = (start..start.saturating_add(window.bytes), now);
    }

    pub fn handle_read(&mut self, read: ReadId, players: &[Evicted]) {
        if self.read == Some(read) {
            let mut page = self.key.bytes();
            players.iter().for_each(|player| page.put_blob(&player_bytes(player)));
            self.bytes.put_blob(&page);
        }
    }

    /// Reads the page once it is its turn, and sends what was asked for as the budget allows.
    pub fn flush<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, epoch): (ShardId, Epoch),
        purpose: Purpose,
    ) {
        if !self.bytes.is_empty() {
            self.unsent.end = self.unsent.end.min(self.bytes.len() as u64);
        }
        if self.unsent.is_empty() || !cx.budget.copies.may_backfill(purpose) {
            return;
        }
        let PageKey { lineage, after, .. } = self.key;
        let read =
            self.read.get_or_insert_with(|| cx.io.disk.scan(shard, lineage, after, PAGE_PLAYERS));
        let unsent = self.bytes.get(self.unsent.start as usize..self.unsent.end as usize);
        for bytes in unsent.unwrap_or_default().chunks(cx.io.links.max_payload_bytes()) {
            if !cx.budget.copies.spend(purpose, bytes.len()) {
                break;
            }
            let part = Message::PagePart { page: read.0, offset: self.unsent.start, bytes };
            cx.io.send(self.to, shard, epoch, part);
            self.unsent.start += bytes.len() as u64;
        }
    }
}
