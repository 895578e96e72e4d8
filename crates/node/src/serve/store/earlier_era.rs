//! Bringing the players who were in memory when an era began into that era.
//!
//! The store may have a later state than a salvaged replica, so a session of an earlier era cannot just move.
//! Nor can it be written as it is: its last steps may be a deposed leader's, at ticks for which
//! clients were shown other states. So its row is read first, and the later of the two goes on.
//!
//! Until something changes it, only its row is lifted, and it stays of an earlier era until it is evicted. The
//! store may prove to be an old copy, and a lifted session would outrank its row in the latest one.

use surefoot_game::{Game, SessionId};
use surefoot_wire::Slot;

use crate::serve::quarantine;
use crate::serve::serving::Serving;
use crate::state::entry::Entry;
use crate::state::session::Session;
use crate::store::Row;

/// Every shard may ask at once, and the logins that follow a loss must not queue behind them all.
const MAX_FETCHES: usize = 16;

/// Asks for the rows of some sessions of an earlier era. One that fails is asked for again before the next write.
pub(in crate::serve) fn fetch_rows<G: Game>(serving: &mut Serving<G>) {
    if is_held(serving) {
        return;
    }
    let (sessions, reads) = (&serving.replica.sessions, &serving.players.reads);
    let locals = serving.players.locals.iter().enumerate();
    let unsettled = locals
        .filter(|(_, local)| !local.stored.outranks_its_row() && !local.stored.has_damaged_row());
    let unsettled = unsettled.filter_map(|(slot, _)| sessions.get(Slot(slot as u16)));
    let earlier = unsettled.filter(|it| sessions.awaits_its_row(it)).map(|it| it.id);
    // One goes in any case, so that a stream of logins starves nobody.
    let room = MAX_FETCHES.saturating_sub(reads.fetches()).max(1);
    for id in Vec::from_iter(earlier.filter(|id| reads.needs_fetch(*id)).take(room)) {
        serving.begin_fetch(id);
    }
}

/// Takes the store's row of a player. Returns false if what waits for it must be repeated.
///
/// The era's first write has shut out all earlier writers, so the row can change meanwhile only to
/// this very session, lifted. The serial of that first write is in the log, as an eviction needs.
pub(in crate::serve) fn settle<G: Game>(
    serving: &mut Serving<G>,
    id: SessionId,
    held: Option<&Row>,
) -> bool {
    let sessions = &serving.replica.sessions;
    let Some(slot) =
        sessions.find(id).filter(|it| sessions.is_from_earlier_era(serving.session(*it)))
    else {
        return true;
    };
    if is_held(serving) {
        return false;
    }
    if held.is_some_and(Row::is_damaged) {
        serving.local(slot).stored.note_damaged_row();
        return true;
    }
    // A stranded player's row is read only for a request that gives its steps up.
    if !serving.session(slot).is_current() {
        quarantine::give_up_steps(serving, slot, held);
    }
    let (session, sessions) = (serving.session(slot), &serving.replica.sessions);
    let ours =
        session.to_row(&serving.cx.env.cluster, sessions.last_term_of(session.tick.era()), None);
    // The log may lack the write that brought this row, so no eviction can rely on it.
    let is_ours = |held: &Row| held.version() == (sessions.era.first_tick(), session.revision);
    if let Some(held) = held.filter(|held| !ours.supersedes(held) && !is_ours(held)) {
        if (held.tick, &held.state) != (ours.tick, &ours.state) {
            quarantine::forget_inputs(serving, id);
        }
        serving.replica.record(&Entry::Evict(slot));
    } else {
        serving.local(slot).stored.note_earlier_row(held.is_some_and(|it| it.state.is_some()));
    }
    fetch_rows(serving);
    // This one still counts, so it was the last.
    if serving.players.reads.fetches() == 1 {
        serving.hurry_write();
    }
    true
}

/// Hastens a player of an earlier era on its way to the store. Returns false if it is not one, or cannot go.
pub(in crate::serve) fn hurry<G: Game>(serving: &mut Serving<G>, id: SessionId) -> bool {
    let sessions = &serving.replica.sessions;
    let earlier = sessions.find(id).filter(|it| sessions.awaits_its_row(serving.session(*it)));
    let earlier = earlier.filter(|it| !serving.players.local(*it).stored.has_damaged_row());
    match earlier {
        Some(slot) if serving.local(slot).stored.outranks_its_row() => serving.hurry_write(),
        Some(_) => serving.begin_fetch(id),
        None => {}
    }
    earlier.is_some()
}

/// A copy of a session of an earlier era, at the start of the present era.
pub(in crate::serve) fn lifted<G: Game>(serving: &Serving<G>, slot: Slot) -> Option<Session<G>> {
    let (session, sessions) = (serving.session(slot), &serving.replica.sessions);
    sessions.is_from_earlier_era(session).then(|| {
        let mut copy = session.duplicate();
        copy.lift(sessions.era, sessions.last_loss);
        copy
    })
}

/// While a shard says that the store is an old copy, its rows decide nothing.
fn is_held<G: Game>(serving: &Serving<G>) -> bool {
    serving.cx.vitals.store.is_behind_somewhere
}
