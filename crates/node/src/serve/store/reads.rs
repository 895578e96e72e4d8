//! Work that has to wait for a player to be read from the store, or written to it.

use std::collections::BTreeMap;

use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::Slot;

use crate::admin::{Failure, Player, Request, RequestId};
use crate::serve::login::request::Login;
use crate::state::session::Session;
use crate::store::Serial;

/// Bounds what a shard keeps waiting behind a slow store.
const MAX_READS: usize = 1_024;
const MAX_OPERATIONS: usize = 16;

pub(in crate::serve) enum PendingOperation {
    Login(Login),
    /// A login whose token has expired, and that may have missed its dismissal.
    Expired(Login),
    Request(RequestId, Request),
    /// A read that has waited once for its player to be written.
    Reread(RequestId, SessionId),
}

impl PendingOperation {
    pub fn request_id(&self) -> Option<RequestId> {
        match *self {
            PendingOperation::Request(id, _) | PendingOperation::Reread(id, _) => Some(id),
            PendingOperation::Login(_) | PendingOperation::Expired(_) => None,
        }
    }
}

/// Part of an export. A deleted player is `None`.
pub(in crate::serve) type Page = BTreeMap<SessionId, Result<Player, Failure>>;

#[derive(Default)]
pub(in crate::serve) struct Reads {
    /// Only this read can bring the player into memory, so its answer cannot be out of date.
    fetching: BTreeMap<SessionId, Vec<PendingOperation>>,
    awaited: BTreeMap<Serial, Read>,
    /// What waits for a player in memory to be written, and until when.
    writing: BTreeMap<SessionId, (Time, Vec<PendingOperation>)>,
}

pub(in crate::serve) enum Read {
    Fetch(SessionId),
    /// With the players that were in memory when the scan was asked for.
    Export(RequestId, Page),
}

/// Where a player was found.
pub(in crate::serve) enum Found<'a, G: Game> {
    InMemory(Slot),
    /// Or a lifted copy of a session of an earlier era, which is likewise brought in only to be changed.
    Evicted(&'a Session<G>),
    /// Neither memory nor the store has it. This is a tombstone, until something needs a state.
    New(&'a Session<G>),
}

impl Reads {
    /// Whether this player has yet to be asked for, and may be.
    pub fn needs_fetch(&self, id: SessionId) -> bool {
        self.awaited.len() < MAX_READS && !self.is_fetching(id)
    }

    pub fn is_fetching(&self, id: SessionId) -> bool {
        self.fetching.contains_key(&id)
    }

    pub fn fetches(&self) -> usize {
        self.fetching.len()
    }

    pub fn await_fetch(&mut self, id: SessionId, read: Serial) {
        self.awaited.insert(read, Read::Fetch(id));
        self.fetching.insert(id, Vec::new());
    }

    /// What waits for this player takes the answer to `read`, and the earlier one's is ignored.
    pub fn replace_fetch(&mut self, id: SessionId, read: Serial) {
        self.awaited.retain(|_, it| !matches!(it, Read::Fetch(other) if *other == id));
        self.awaited.insert(read, Read::Fetch(id));
    }

    /// Has `operation` wait for the player to be read. Returns false if too much is waiting already.
    pub fn wait(&mut self, id: SessionId, operation: PendingOperation) -> bool {
        let waiting = self.fetching.get_mut(&id).filter(|it| it.len() < MAX_OPERATIONS);
        waiting.map(|operations| operations.push(operation)).is_some()
    }

    /// Waits for a page of the store, to be merged with `in_memory`.
    pub fn await_page(&mut self, id: RequestId, read: Serial, in_memory: Page) {
        self.awaited.insert(read, Read::Export(id, in_memory));
    }

    /// What `read` was for, if it was ours.
    pub fn finish(&mut self, read: Serial) -> Option<Read> {
        self.awaited.remove(&read)
    }

    /// The operations that were waiting for this player, oldest first.
    pub fn take_operations(&mut self, id: SessionId) -> Vec<PendingOperation> {
        self.fetching.remove(&id).unwrap_or_default()
    }

    /// Has `operation` wait for the player to be written. Returns false if too much is waiting already.
    pub fn await_write(&mut self, id: SessionId, until: Time, operation: PendingOperation) -> bool {
        let (_, waiting) = self.writing.entry(id).or_insert((until, Vec::new()));
        (waiting.len() < MAX_OPERATIONS).then(|| waiting.push(operation)).is_some()
    }

    pub fn awaits_write(&self) -> bool {
        !self.writing.is_empty()
    }

    pub fn awaits_write_of(&self, id: SessionId) -> bool {
        self.writing.contains_key(&id)
    }

    pub fn take_awaiting_write(&mut self, id: SessionId) -> Vec<PendingOperation> {
        self.writing.remove(&id).map(|(_, operations)| operations).unwrap_or_default()
    }

    /// The players whose writes have been awaited for long enough.
    pub fn overdue(&self, now: Time) -> Vec<SessionId> {
        self.writing.iter().filter(|(_, (until, _))| *until <= now).map(|(id, _)| *id).collect()
    }

    pub fn into_requests(self) -> impl Iterator<Item = RequestId> {
        let waiting = self.fetching.into_values().chain(self.writing.into_values().map(|it| it.1));
        let operations = waiting.flatten().filter_map(|operation| operation.request_id());
        operations.chain(self.awaited.into_values().filter_map(|read| match read {
            Read::Export(id, _) => Some(id),
            Read::Fetch(_) => None,
        }))
    }
}
