//! The one way by which a login or a request reaches its player: at once, or after waiting for the store.

use surefoot_game::{Game, SessionId};

use super::reads::{Found, PendingOperation, Read};
use super::{earlier_era, eviction};
use crate::admin::{Failure, Request, RequestId, Response};
use crate::commands::CommandLog;
use crate::counters::Count;
use crate::serve::login::handshake;
use crate::serve::login::request::Login;
use crate::serve::requests::admin;
use crate::serve::serving::Serving;
use crate::state::session::Session;
use crate::store::{self, Answer, Row};

pub fn handle_login<G: Game>(serving: &mut Serving<G>, login: Login) {
    handshake::handle_login(serving, login, run);
}

pub fn handle_request<G: Game>(serving: &mut Serving<G>, id: RequestId, request: Request) {
    admin::handle_request(serving, id, request, run);
}

/// The shard may have closed since the operation arrived, and have counted its players as saved.
fn run<G: Game>(serving: &mut Serving<G>, operation: PendingOperation, found: Found<G>) {
    match operation {
        _ if serving.is_stalled() => turn_away(serving, &operation),
        PendingOperation::Login(login) => handshake::finish_login(serving, &login, found),
        PendingOperation::Expired(login) => handshake::refuse_expired(serving, &login, Some(found)),
        // A bulk read must know of this failure before it begins to answer.
        PendingOperation::Request(id, Request::ReadIfSmall { session })
            if is_unreadable(serving, &found) =>
        {
            admin::answer(serving, id, &Request::Read { session }, found)
        }
        PendingOperation::Request(
            id,
            Request::ReadIfSmall { .. } | Request::CommandsIfSmall { .. },
        ) if serving.session_of(&found).commands().is_some_and(CommandLog::is_large) => {
            admin::respond(serving, id, Response::Failed(Failure::TooLarge))
        }
        PendingOperation::Request(id, Request::ReadIfSmall { session }) => {
            run(serving, PendingOperation::Request(id, Request::Read { session }), found)
        }
        PendingOperation::Request(id, Request::CommandsIfSmall { session }) => {
            admin::answer(serving, id, &Request::Commands { session }, found)
        }
        PendingOperation::Request(id, Request::Read { session })
            if await_departure(serving, &found, PendingOperation::Reread(id, session)) => {}
        PendingOperation::Request(id, request) => admin::answer(serving, id, &request, found),
        PendingOperation::Reread(id, session) => {
            admin::answer(serving, id, &Request::Read { session }, found)
        }
    }
}

fn is_unreadable<G: Game>(serving: &Serving<G>, found: &Found<G>) -> bool {
    let session = serving.session_of(found);
    crate::serve::migration::has_failed(serving, session)
        || matches!(found, Found::InMemory(_)) && !session.is_current()
}

/// A read of a player who is online only for want of a write gives the store a moment to take that.
fn await_departure<G: Game>(
    serving: &mut Serving<G>,
    found: &Found<G>,
    read: PendingOperation,
) -> bool {
    let &Found::InMemory(slot) = found else { return false };
    let &Session { id, playing, .. } = serving.session(slot);
    !playing && serving.is_online(slot) && eviction::await_write(serving, id, read)
}

/// A client repeats its login by itself.
fn turn_away<G: Game>(serving: &mut Serving<G>, operation: &PendingOperation) {
    if let PendingOperation::Expired(login) = operation {
        handshake::refuse_expired(serving, login, None);
    }
    operation.request_id().into_iter().for_each(|id| serving.say_busy(id));
}

pub fn handle_answer<G: Game>(serving: &mut Serving<G>, Answer { serial, outcome, .. }: Answer) {
    let is_current = serial.era == serving.replica.sessions.era && serial.epoch == serving.epoch;
    serving.players.store.note_outcome(&outcome, is_current);
    match (serving.players.reads.finish(serial), outcome) {
        (None, outcome) => eviction::handle_answer(serving, serial, outcome.is_ok(), after_write),
        (Some(Read::Fetch(id)), Ok(found)) if !earlier_era::settle(serving, id, found.first()) => {
            refuse_all(serving, id)
        }
        (Some(awaited), Ok(found)) => handle_read(serving, awaited, &found),
        (Some(Read::Export(id, _)), Err(_)) => serving.say_busy(id),
        (Some(Read::Fetch(id)), Err(_)) => refuse_all(serving, id),
    }
}

fn refuse_all<G: Game>(serving: &mut Serving<G>, id: SessionId) {
    let operations = serving.players.reads.take_operations(id);
    operations.iter().for_each(|it| turn_away(serving, it));
}

fn handle_read<G: Game>(serving: &mut Serving<G>, awaited: Read, found: &[Row]) {
    // A player that cannot be read stays in the store, and must not be taken for a new one.
    let read = |player: &Row| {
        let (shard, session) = (serving.shard.0, player.session.0);
        Session::<G>::from_row(player, &serving.cx.env.cluster)
            .inspect_err(|_| tracing::error!(shard, session, "cannot read an offline player"))
            .ok()
    };
    let (mut evicted, mut unreadable) = (Vec::new(), Vec::new());
    for player in found {
        match read(player) {
            Some(session) => evicted.push(session),
            None => unreadable.push(player.session),
        }
    }
    let sessions = &serving.replica.sessions;
    evicted.iter_mut().for_each(|session| session.lift(sessions.era, sessions.last_loss));
    match awaited {
        Read::Export(id, mut in_memory) => {
            // The next page begins after the last of this one, and must not skip a stored player.
            if let Some(last) = found.last().filter(|_| store::fills_page(found)) {
                in_memory.retain(|session, _| *session <= last.session);
            }
            admin::finish_export(serving, id, in_memory, &evicted, &unreadable)
        }
        Read::Fetch(id) => {
            serving.cx.io.count(Count::StoreReads);
            for operation in serving.players.reads.take_operations(id) {
                after_fetch(serving, id, operation, found.first().map(|it| (it, evicted.first())));
            }
        }
    }
}

/// `stored` is the player's row, if it has one, with the session in it, if that can be read.
fn after_fetch<G: Game>(
    serving: &mut Serving<G>,
    id: SessionId,
    operation: PendingOperation,
    stored: Option<(&Row, Option<&Session<G>>)>,
) {
    match (serving.replica.sessions.find(id), stored) {
        (Some(slot), _) if !serving.local(slot).stored.has_damaged_row() => {
            match earlier_era::lifted(serving, slot) {
                Some(copy) => run(serving, operation, Found::Evicted(&copy)),
                None => run(serving, operation, Found::InMemory(slot)),
            }
        }
        (None, Some((_, Some(session)))) => run(serving, operation, Found::Evicted(session)),
        (None, _) if stored.is_none_or(|(row, _)| may_replace(serving, &operation, row)) => {
            run(serving, operation, Found::New(&Session::tombstone(id)))
        }
        _ => {
            if let Some(request) = operation.request_id() {
                admin::respond(serving, request, Response::Failed(Failure::Unreadable(id)));
            }
        }
    }
}

/// Whether an operation needs nothing of a row that cannot be read. That row must be of an era that has
/// ended, so that no tick is used twice, and a restore undoes no visit.
fn may_replace<G: Game>(serving: &Serving<G>, operation: &PendingOperation, row: &Row) -> bool {
    match operation {
        _ if row.is_damaged() => false,
        PendingOperation::Request(_, Request::Import { after, .. }) => (row.tick.era()
            ..serving.replica.sessions.last_loss)
            .contains(&after.unwrap_or_default()),
        PendingOperation::Request(_, Request::Delete { .. }) => {
            row.tick.era() < serving.replica.sessions.era
        }
        _ => false,
    }
}

/// Called about once a tick.
pub fn end_overdue_waits<G: Game>(serving: &mut Serving<G>) {
    for id in serving.players.reads.overdue(serving.cx.env.now) {
        after_write(serving, id);
    }
}

/// Goes on with what waited for a player to be written, whether or not it has been.
fn after_write<G: Game>(serving: &mut Serving<G>, id: SessionId) {
    for operation in serving.players.reads.take_awaiting_write(id) {
        let slot = serving.replica.sessions.find(id).expect("an eviction ends the wait first");
        // A newcomer's login would only wait again, and its client repeats it.
        if operation.request_id().is_some() || serving.local(slot).stored.has_state {
            run(serving, operation, Found::InMemory(slot));
        }
    }
}
