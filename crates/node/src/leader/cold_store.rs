//! Work that has to wait for a player to be read from the cold store.

use std::collections::BTreeMap;

use surefoot_game::{Game, SessionId};
use surefoot_wire::Slot;
use surefoot_wire::codec::Reader;

use super::Serving;
use super::login::Login;
use crate::admin::{Failure, Player, Request, RequestId, Response};
use crate::disk::{Evicted, ReadId};
use crate::replica::entry::Entry;
use crate::replica::session::Session;

/// Bounds what a shard keeps waiting behind a slow disk.
const MAX_READS: usize = 1_024;
const MAX_OPERATIONS: usize = 16;

pub(super) enum PendingOperation {
    Login(Login),
    Request(RequestId, Request),
}

#[derive(Default)]
pub(super) struct Reads {
    /// Only this read can bring the player into memory, so its answer cannot be out of date.
    fetching: BTreeMap<SessionId, Vec<PendingOperation>>,
    awaited: BTreeMap<ReadId, Read>,
}

enum Read {
    Fetch(SessionId),
    /// With the players that were in memory when the scan was asked for.
    Export(RequestId, Vec<Player>),
}

/// Where a player was found.
pub(super) enum Found<'a, G: Game> {
    InMemory(Slot),
    Evicted(&'a Session<G>),
    /// It has never played. This is how it would start.
    New(&'a Session<G>),
}

impl Reads {
    pub fn into_requests(self) -> impl Iterator<Item = RequestId> {
        let operations =
            self.fetching.into_values().flatten().filter_map(|operation| match operation {
                PendingOperation::Request(id, _) => Some(id),
                PendingOperation::Login(_) => None,
            });
        operations.chain(self.awaited.into_values().filter_map(|read| match read {
            Read::Export(id, _) => Some(id),
            Read::Fetch(_) => None,
        }))
    }
}

impl<G: Game> Serving<'_, G> {
    /// Runs an operation for a player: now if it is in memory, and otherwise once it has been read.
    pub(super) fn with_player(&mut self, id: SessionId, operation: PendingOperation) {
        if let Some(slot) = self.replica.sessions.find(id) {
            return self.run(operation, Found::InMemory(slot));
        }
        let reads = &mut self.leader.reads;
        if reads.awaited.len() < MAX_READS && !reads.fetching.contains_key(&id) {
            let read = self.cx.disk.fetch(self.shard, self.replica.lineage, id);
            reads.awaited.insert(read, Read::Fetch(id));
            reads.fetching.insert(id, Vec::new());
        }
        match reads.fetching.get_mut(&id).filter(|operations| operations.len() < MAX_OPERATIONS) {
            Some(operations) => operations.push(operation),
            None => self.give_up(operation),
        }
    }

    /// Reads a page of the cold store, to be merged with `in_memory`.
    pub(super) fn scan(&mut self, id: RequestId, read: ReadId, in_memory: Vec<Player>) {
        self.leader.reads.awaited.insert(read, Read::Export(id, in_memory));
    }

    pub fn handle_read(&mut self, read: ReadId, found: &[Evicted]) {
        let Some(awaited) = self.leader.reads.awaited.remove(&read) else { return };
        // A player that cannot be read stays in the cold store, and must not be taken for a new
        // one.
        let read = |player: &Evicted| {
            let (shard, session) = (self.shard.0, player.session.0);
            Session::<G>::read(&mut Reader::new(&player.bytes))
                .inspect_err(|_| tracing::error!(shard, session, "cannot read an offline player"))
                .ok()
        };
        let mut evicted: Option<Vec<_>> = found.iter().map(read).collect();
        evicted.iter_mut().flatten().for_each(|session| session.lift(self.replica.sessions.era));
        match (awaited, evicted) {
            (Read::Export(id, in_memory), Some(evicted)) => {
                self.finish_export(id, in_memory, &evicted)
            }
            (Read::Export(id, _), None) => self.fail(id, Failure::Busy),
            (Read::Fetch(id), evicted) => {
                let new = evicted.as_ref().filter(|it| it.is_empty()).and_then(|_| self.spawn(id));
                for operation in self.leader.reads.fetching.remove(&id).unwrap_or_default() {
                    match (self.replica.sessions.find(id), evicted.as_deref()) {
                        (Some(slot), _) => self.run(operation, Found::InMemory(slot)),
                        (None, Some([session, ..])) => self.run(operation, Found::Evicted(session)),
                        (None, Some([])) => match &new {
                            Some(new) => self.run(operation, Found::New(new)),
                            None => self.run_unspawned(operation),
                        },
                        (None, None) => self.give_up(operation),
                    }
                }
            }
        }
    }

    fn run(&mut self, operation: PendingOperation, found: Found<G>) {
        match operation {
            PendingOperation::Login(login) => self.finish_login(&login, found),
            PendingOperation::Request(id, request) => self.finish_request(id, &request, found),
        }
    }

    /// A client repeats its login by itself.
    fn give_up(&mut self, operation: PendingOperation) {
        if let PendingOperation::Request(id, _) = operation {
            self.fail(id, Failure::Busy);
        }
    }

    pub(super) fn fail(&mut self, id: RequestId, failure: Failure) {
        self.out.responses.push((id, Response::Failed(failure)));
    }

    /// Brings a player into memory on every replica. `None` if the shard has no slot left.
    pub(super) fn enter(&mut self, found: Found<G>) -> Option<Slot> {
        let session = match found {
            Found::InMemory(slot) => return Some(slot),
            Found::Evicted(session) | Found::New(session) => session,
        };
        let slot = self.replica.sessions.free_slot()?;
        let mut bytes = Vec::new();
        session.write(&mut bytes);
        self.replica.record(self.cx, &Entry::Enter(slot, &bytes));
        self.reset_local(slot);
        Some(slot)
    }
}
