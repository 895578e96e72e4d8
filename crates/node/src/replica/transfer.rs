//! Sending a snapshot of a shard's memory to a peer while play goes on. The offline players follow
//! later, in the background.
//!
//! Under an accepted loss, the cold store goes with the snapshot instead. Its players go into the
//! receiver's cold store for the snapshot's lineage, so a replica of another lineage stays whole
//! until a whole one replaces it, and none of its players gets into the new one.

use surefoot_game::{Game, SessionId};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Rejected, ShardId};

use super::backfill::{PAGE_PLAYERS, keep_player, player_bytes};
use super::local::Replica;
use crate::context::Context;
use crate::disk::{Evicted, Lineage, ReadId};
use crate::state::log::LogOffset;
use crate::state::snapshot::lineage_in;

/// The next page is read once fewer bytes than this are waiting.
const READ_AHEAD_BYTES: u64 = 128 << 10;

/// A transfer is a run of frames, each a blob that begins with one of these.
const SNAPSHOT: u8 = 1;
const EVICTED: u8 = 2;
const END: u8 = 3;

pub(crate) struct Outgoing {
    pub id: u32,
    /// Where in the log the snapshot was taken.
    pub log_offset: LogOffset,
    /// The frames from the offset `start` on.
    frames: Vec<u8>,
    start: u64,
    lineage: Lineage,
    cold_store: ColdStore,
}

enum ColdStore {
    ReadUpTo(Option<SessionId>),
    Reading(ReadId),
    /// It is left out. The snapshot is finished once our log is durable up to this eviction: until
    /// then, a loss of power could leave the evicted player on no disk at all.
    LeftOut(LogOffset),
    Done,
}

pub(crate) struct Incoming {
    pub id: u32,
    pub received: u64,
    unread: Vec<u8>,
    snapshot: Vec<u8>,
    pub done: bool,
}

impl Outgoing {
    /// Takes the snapshot.
    pub fn start<G: Game>(
        cx: &mut Context<G>,
        replica: &mut Replica<G>,
        with_cold_store: bool,
    ) -> Box<Outgoing> {
        let (coverage, cold_store) = match replica.coverage {
            ours if with_cold_store => (ours, ColdStore::ReadUpTo(None)),
            ours => (ours.without_cold_store(), ColdStore::LeftOut(ours.last_eviction.offset)),
        };
        let mut snapshot = vec![SNAPSHOT];
        replica.write_snapshot(&cx.env.game, false, coverage, &mut snapshot);
        let mut frames = Vec::new();
        frames.put_blob(&snapshot);
        let (id, log_offset) = (u32::from_le_bytes(cx.io.entropy.bytes()), replica.log.end());
        Box::new(Outgoing {
            id,
            log_offset,
            frames,
            start: 0,
            lineage: replica.lineage,
            cold_store,
        })
    }

    pub fn end(&self) -> u64 {
        self.start + self.frames.len() as u64
    }

    pub fn is_complete(&self, acked: u64) -> bool {
        matches!(self.cold_store, ColdStore::Done) && acked == self.end()
    }

    /// The bytes from `offset`, which must not be before what was last acked.
    pub fn from(&self, offset: u64) -> &[u8] {
        &self.frames[(offset - self.start) as usize..]
    }

    /// Called in each pass: reads on in the cold store once the peer has most of what was read.
    pub fn advance<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        (shard, durable): (ShardId, LogOffset),
        acked: u64,
    ) {
        if matches!(self.cold_store, ColdStore::LeftOut(evicted) if evicted <= durable) {
            self.frames.put_blob(&[END]);
            self.cold_store = ColdStore::Done;
        } else if let ColdStore::ReadUpTo(after) = self.cold_store
            && self.end() - acked < READ_AHEAD_BYTES
        {
            self.frames.drain(..(acked - self.start) as usize);
            self.start = acked;
            self.cold_store =
                ColdStore::Reading(cx.io.disk.scan(shard, self.lineage, after, PAGE_PLAYERS));
        }
    }

    pub fn handle_page(&mut self, read: ReadId, page: &[Evicted]) {
        if !matches!(self.cold_store, ColdStore::Reading(awaited) if awaited == read) {
            return;
        }
        for player in page {
            self.frames.put_blob(&[&[EVICTED], &player_bytes(player)[..]].concat());
        }
        self.cold_store = match page.get(PAGE_PLAYERS - 1) {
            Some(last) => ColdStore::ReadUpTo(Some(last.session)),
            None => {
                self.frames.put_blob(&[END]);
                ColdStore::Done
            }
        };
    }
}

impl Incoming {
    pub fn new(id: u32) -> Incoming {
        Incoming { id, received: 0, unread: Vec::new(), snapshot: Vec::new(), done: false }
    }

    /// Takes the next bytes. With the last of them, returns the new replica.
    pub fn receive<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        shard: ShardId,
        bytes: &[u8],
    ) -> Result<Option<Box<Replica<G>>>, Rejected> {
        self.received += bytes.len() as u64;
        self.unread.put(bytes);
        let mut reader = Reader::new(&self.unread);
        let mut used = 0;
        while let Ok(frame) = reader.blob() {
            used = self.unread.len() - reader.rest().len();
            match frame {
                [SNAPSHOT, snapshot @ ..] => self.snapshot = snapshot.to_vec(),
                [EVICTED, player @ ..] => {
                    keep_player(&mut cx.io.disk, (shard, lineage_in(&self.snapshot)?), player)?;
                }
                [END] => {
                    let snapshot = std::mem::take(&mut self.snapshot);
                    (self.unread, self.done) = (Vec::new(), true);
                    return Replica::from_snapshot(cx, shard, &snapshot).map(Some);
                }
                _ => return Err(Rejected::Malformed),
            }
        }
        self.unread.drain(..used);
        Ok(None)
    }
}
