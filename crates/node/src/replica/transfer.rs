//! Sending a whole shard to a peer while play goes on: a snapshot of memory, then the cold store.
//!
//! The cold store is read after the snapshot is taken, so it may hold players that left later. That
//! is harmless: only committed versions are ever evicted, and the newest wins. The players go into
//! the receiver's cold store for the snapshot's lineage, so a replica of another lineage stays
//! whole until it is replaced, and none of its players gets into the new one.

use surefoot_game::{Game, SessionId};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Rejected, ShardId};

use super::local::Replica;
use crate::context::Context;
use crate::disk::{Evicted, Lineage, ReadId};
use crate::state::log::LogOffset;
use crate::state::snapshot::lineage_in;

const PAGE_PLAYERS: usize = 128;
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
    pub fn start<G: Game>(cx: &mut Context<G>, replica: &mut Replica<G>) -> Box<Outgoing> {
        let mut snapshot = vec![SNAPSHOT];
        replica.write_snapshot(&cx.env.game, false, &mut snapshot);
        let mut frames = Vec::new();
        frames.put_blob(&snapshot);
        let (id, log_offset) = (u32::from_le_bytes(cx.io.entropy.bytes()), replica.log.end());
        Box::new(Outgoing {
            id,
            log_offset,
            frames,
            start: 0,
            lineage: replica.lineage,
            cold_store: ColdStore::ReadUpTo(None),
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
    pub fn advance<G: Game>(&mut self, cx: &mut Context<G>, shard: ShardId, acked: u64) {
        if let ColdStore::ReadUpTo(after) = self.cold_store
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
        for Evicted { session, version, bytes } in page {
            let (session, version) = (session.0.to_le_bytes(), version.to_le_bytes());
            self.frames.put_blob(&[&[EVICTED][..], &session, &version, bytes].concat());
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
                // Its bytes are not parsed: one bad player must not cost a shard its new follower.
                [EVICTED, player @ ..] => {
                    let mut player = Reader::new(player);
                    let session = SessionId(player.u64()?);
                    let version = u128::from_le_bytes(player.array()?);
                    let lineage = lineage_in(&self.snapshot)?;
                    cx.io.disk.keep(shard, lineage, (session, version, player.rest()));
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
