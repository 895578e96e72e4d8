//! Going on with the logins and requests that were waiting for the cold store.

use surefoot_game::Game;
use surefoot_wire::codec::Reader;
use surefoot_wire::join::Refusal;

use super::cold_reads::{Found, PendingOperation, Read};
use super::serving::Serving;
use super::{admin, handshake, quarantine};
use crate::admin::{Failure, Request, Response};
use crate::disk::{Evicted, ReadId};
use crate::state::session::Session;

pub fn handle_read<G: Game>(serving: &mut Serving<G>, read: ReadId, found: &[Evicted]) {
    let Some(awaited) = serving.players.reads.finish(read) else { return };
    // A player that cannot be read stays in the cold store, and must not be taken for a new one.
    let read = |player: &Evicted| {
        let (shard, session) = (serving.shard.0, player.session.0);
        Session::<G>::read(&mut Reader::new(&player.bytes))
            .inspect_err(|_| tracing::error!(shard, session, "cannot read an offline player"))
            .ok()
    };
    let mut evicted: Option<Vec<_>> = found.iter().map(read).collect();
    evicted.iter_mut().flatten().for_each(|session| session.lift(serving.replica.sessions.era));
    match (awaited, evicted) {
        (Read::Export(id, in_memory), Some(evicted)) => {
            admin::finish_export(serving, id, in_memory, &evicted)
        }
        (Read::Export(id, _), None) => serving.fail(id, Failure::Busy),
        (Read::Fetch(id), evicted) => {
            let is_new = evicted.as_ref().is_some_and(Vec::is_empty);
            let new = if is_new { quarantine::spawn(serving, id) } else { None };
            for operation in serving.players.reads.take_operations(id) {
                match (serving.replica.sessions.find(id), evicted.as_deref()) {
                    (Some(slot), _) => run(serving, operation, Found::InMemory(slot)),
                    (None, Some([session, ..])) => run(serving, operation, Found::Evicted(session)),
                    (None, Some([])) => match &new {
                        Some(new) => run(serving, operation, Found::New(new)),
                        None => run_unspawned(serving, operation),
                    },
                    (None, None) => give_up(serving, operation),
                }
            }
        }
    }
}

fn run<G: Game>(serving: &mut Serving<G>, operation: PendingOperation, found: Found<G>) {
    match operation {
        PendingOperation::Login(login) => handshake::finish_login(serving, &login, found),
        PendingOperation::Request(id, request) => {
            admin::finish_request(serving, id, &request, found)
        }
    }
}

/// A client repeats its login by itself.
fn give_up<G: Game>(serving: &mut Serving<G>, operation: PendingOperation) {
    if let PendingOperation::Request(id, _) = operation {
        serving.fail(id, Failure::Busy);
    }
}

/// Runs an operation for a player who could not be spawned.
fn run_unspawned<G: Game>(serving: &mut Serving<G>, operation: PendingOperation) {
    match operation {
        PendingOperation::Login(login) => {
            login.refuse(serving.cx, Refusal::Quarantined, serving.out)
        }
        PendingOperation::Request(id, Request::Read { .. }) => {
            admin::respond(serving, id, Response::Players(Vec::new()));
        }
        PendingOperation::Request(id, Request::Release { session, .. }) => {
            quarantine::release_player(serving, session, None, false);
            admin::respond(serving, id, Response::Done);
        }
        PendingOperation::Request(id, _) => {
            admin::respond(serving, id, Response::Failed(Failure::Quarantined))
        }
    }
}
