//! Work that has to wait for a player to be read from the vault.

use std::collections::BTreeMap;

use surefoot_game::{Game, SessionId};
use surefoot_wire::Slot;
use surefoot_wire::codec::Reader;

use super::Serving;
use super::login::Login;
use crate::admin::{Failure, Player, Request, RequestId, Response};
use crate::copy::entry::Entry;
use crate::copy::session::Session;
use crate::disk::{Parked, ReadId};

/// Bounds what a shard keeps waiting behind a slow disk.
const MAX_READS: usize = 1_024;
const MAX_ERRANDS: usize = 16;

pub(super) enum Errand {
    Login(Login),
    Request(RequestId, Request),
}

#[derive(Default)]
pub(super) struct Reads {
    /// Only this read can bring the player into memory, so its answer cannot be out of date.
    fetching: BTreeMap<SessionId, Vec<Errand>>,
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
    Parked(&'a Session<G>),
    /// It has never played. This is how it would start.
    New(&'a Session<G>),
}

impl Reads {
    pub fn into_requests(self) -> impl Iterator<Item = RequestId> {
        let errands = self.fetching.into_values().flatten().filter_map(|errand| match errand {
            Errand::Request(id, _) => Some(id),
            Errand::Login(_) => None,
        });
        errands.chain(self.awaited.into_values().filter_map(|read| match read {
            Read::Export(id, _) => Some(id),
            Read::Fetch(_) => None,
        }))
    }
}

impl<G: Game> Serving<'_, G> {
    /// Runs an errand for a player: now if it is in memory, and otherwise once it has been read.
    pub(super) fn with_player(&mut self, id: SessionId, errand: Errand) {
        if let Some(slot) = self.copy.roster.find(id) {
            return self.run(errand, Found::InMemory(slot));
        }
        let reads = &mut self.owner.reads;
        if reads.awaited.len() < MAX_READS && !reads.fetching.contains_key(&id) {
            let read = self.cx.disk.fetch(self.shard, self.copy.lineage, id);
            reads.awaited.insert(read, Read::Fetch(id));
            reads.fetching.insert(id, Vec::new());
        }
        match reads.fetching.get_mut(&id).filter(|errands| errands.len() < MAX_ERRANDS) {
            Some(errands) => errands.push(errand),
            None => self.give_up(errand),
        }
    }

    /// Reads a page of the vault, to be merged with `in_memory`.
    pub(super) fn scan(&mut self, id: RequestId, read: ReadId, in_memory: Vec<Player>) {
        self.owner.reads.awaited.insert(read, Read::Export(id, in_memory));
    }

    pub fn handle_read(&mut self, read: ReadId, found: &[Parked]) {
        let Some(awaited) = self.owner.reads.awaited.remove(&read) else { return };
        // A player that cannot be read stays in the vault, and must not be taken for a new one.
        let read = |player: &Parked| {
            let (shard, session) = (self.shard.0, player.session.0);
            Session::<G>::read(&mut Reader::new(&player.bytes))
                .inspect_err(|_| tracing::error!(shard, session, "cannot read an offline player"))
                .ok()
        };
        let mut parked: Option<Vec<_>> = found.iter().map(read).collect();
        parked.iter_mut().flatten().for_each(|session| session.lift(self.copy.roster.era));
        match (awaited, parked) {
            (Read::Export(id, in_memory), Some(parked)) => {
                self.finish_export(id, in_memory, &parked)
            }
            (Read::Export(id, _), None) => self.fail(id, Failure::Busy),
            (Read::Fetch(id), parked) => {
                let new = parked.as_ref().filter(|it| it.is_empty()).and_then(|_| self.spawn(id));
                for errand in self.owner.reads.fetching.remove(&id).unwrap_or_default() {
                    match (self.copy.roster.find(id), parked.as_deref()) {
                        (Some(slot), _) => self.run(errand, Found::InMemory(slot)),
                        (None, Some([session, ..])) => self.run(errand, Found::Parked(session)),
                        (None, Some([])) => match &new {
                            Some(new) => self.run(errand, Found::New(new)),
                            None => self.run_unspawned(errand),
                        },
                        (None, None) => self.give_up(errand),
                    }
                }
            }
        }
    }

    fn run(&mut self, errand: Errand, found: Found<G>) {
        match errand {
            Errand::Login(login) => self.finish_login(&login, found),
            Errand::Request(id, request) => self.finish_request(id, &request, found),
        }
    }

    /// A client repeats its login by itself.
    fn give_up(&mut self, errand: Errand) {
        if let Errand::Request(id, _) = errand {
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
            Found::Parked(session) | Found::New(session) => session,
        };
        let slot = self.copy.roster.free_slot()?;
        let mut bytes = Vec::new();
        session.write(&mut bytes);
        self.copy.record(self.cx, &Entry::Enter(slot, &bytes));
        self.reseat(slot);
        Some(slot)
    }
}
