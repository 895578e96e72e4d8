//! Bringing the players who were in memory when an era began into that era.
//!
//! The store may have a later state than a salvaged replica, so a stale session cannot just move.
//! Nor can it be written as it is: its last steps may be a deposed leader's, at ticks for which
//! clients were shown other states. So its row is read first, and the later of the two goes on.

use surefoot_game::{Game, SessionId};

use super::serving::Serving;
use crate::state::entry::Entry;
use crate::store::Row;

/// Every shard may ask at once, and the logins that follow a loss must not queue behind them all.
const MAX_FETCHES: usize = 16;

/// Asks for the rows of some stale sessions. One that fails is asked for again before the next write.
pub(super) fn fetch_rows<G: Game>(serving: &mut Serving<G>) {
    if is_held(serving) {
        return;
    }
    let (sessions, reads) = (&serving.replica.sessions, &serving.players.reads);
    let stale = sessions.sessions().filter(|it| sessions.awaits_its_row(it)).map(|it| it.id);
    // One goes in any case, so that a stream of logins starves nobody.
    let room = MAX_FETCHES.saturating_sub(reads.fetches()).max(1);
    for id in Vec::from_iter(stale.filter(|id| reads.needs_fetch(*id)).take(room)) {
        serving.begin_fetch(id);
    }
}

/// Takes the store's row of a player. Returns false if the player is stale, and has to stay so.
///
/// The era's first write has shut out all earlier writers, and nobody writes a stale session, so
/// the row cannot change meanwhile. That write's serial is in the log, as an eviction needs.
pub(super) fn settle<G: Game>(serving: &mut Serving<G>, id: SessionId, held: Option<&Row>) -> bool {
    let sessions = &serving.replica.sessions;
    let Some(slot) = sessions.find(id).filter(|it| sessions.is_stale(serving.session(*it))) else {
        return true;
    };
    if is_held(serving) {
        return false;
    }
    let session = serving.session(slot);
    let ours =
        session.to_row(&serving.cx.env.cluster, sessions.last_term_of(session.tick.era()), None);
    if held.is_none_or(|held| ours.supersedes(held)) {
        // A follower may have steps to replay yet, which it could not do across the jump.
        serving.replica.record_state(slot, &{ session.state });
        serving.replica.record(&Entry::Lift(slot));
        serving.reset_local(slot);
        serving.local(slot).is_known_to_store = held.is_some_and(|it| it.state.is_some());
    } else {
        serving.replica.record(&Entry::Evict(slot));
    }
    fetch_rows(serving);
    // This one still counts, so it was the last.
    if serving.players.reads.fetches() == 1 {
        serving.hurry_write();
    }
    true
}

/// While a shard says that the store is an old copy, its rows decide nothing.
fn is_held<G: Game>(serving: &Serving<G>) -> bool {
    serving.cx.vitals.store.is_behind_somewhere
}
