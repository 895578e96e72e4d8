//! Writing players to the store, and dropping from memory those that it has confirmed.
//!
//! A shard has one write under way at most. One that fails is not repeated: the next has a higher
//! serial, and takes the players as they are by then.

use std::time::Duration;

use surefoot_game::fixed::mix;
use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::Slot;

use super::earlier_era;
use super::reads::{Found, PendingOperation};
use super::store_sync::SentWrite;
use crate::counters::Count;
use crate::incident::Call;
use crate::serve::serving::Serving;
use crate::serve::{migration, quarantine};
use crate::state::entry::Entry;
use crate::store::{Op, Row, Serial, fills_page, take_page};

/// A player who was read for a command stays in memory for this long. More commands may follow, and
/// so may the news that the store is an old copy, which an operator has perhaps had already.
const REQUESTED_FOR: Duration = Duration::from_secs(1);
/// A read or a login waits no longer than this for its player to be written.
const WRITTEN_WITHIN: Duration = Duration::from_millis(500);
const MAX_WRITE_ROWS: usize = 256;

pub fn advance<G: Game>(serving: &mut Serving<G>) {
    let (now, commit) = (serving.cx.env.now, serving.commit.offset);
    if serving.cx.vitals.is_patching && !serving.is_closed() && serving.may_read_store() {
        // Everybody is about to log in again, and a log that went on would never settle.
        serving.players.store.skip_write(now);
    } else if serving.players.store.is_write_due(now) {
        take(serving);
        earlier_era::fetch_rows(serving);
    } else if let Some(rows) = serving.players.store.take_committed_rows(commit) {
        let written = |row: &Row| (row.session, row.version(), row.state.is_some());
        let versions = rows.iter().map(written).collect();
        let is_full = rows.len() == MAX_WRITE_ROWS || fills_page(&rows);
        let serial = serving.ask_store(Op::Write(rows));
        let mark = serving.cx.vitals.store.listed.mark;
        serving.players.store.note_sent(now, SentWrite { serial, mark, versions, is_full });
    }
    if serving.players.store.take_check(now) {
        serving.ask_store(Op::PROBE);
    }
}

/// Has `operation` wait for a resting player to be written. Returns false if that would be in vain.
pub(in crate::serve) fn await_write<G: Game>(
    serving: &mut Serving<G>,
    id: SessionId,
    operation: PendingOperation,
) -> bool {
    serving.hurry_write();
    let (now, players) = (serving.cx.env.now, &mut *serving.players);
    serving.cx.vitals.store.failure(now).is_none()
        && players.reads.await_write(id, now + WRITTEN_WITHIN, operation)
}

/// An era's first write goes even if it is empty, to shut out the writers of earlier ones. So does
/// a leader's first in each run of the store, for the sake of a successor that has lost the log.
fn take<G: Game>(serving: &mut Serving<G>) {
    let slots = (0..serving.players.locals.len()).map(|slot| Slot(slot as u16));
    let mut due: Vec<Slot> = slots.filter(|slot| is_due(serving, *slot)).collect();
    let is_marked = serving.players.store.has_left(serving.cx.vitals.store.listed.mark);
    let is_idle = due.is_empty()
        && !serving.players.store.is_trial_due
        && serving.may_read_store()
        && is_marked
        && !serving.players.is_superseded();
    // Nobody is served in an era before its first write.
    let is_early = !serving.may_read_store()
        && serving
            .cx
            .env
            .wall_clock
            .is_too_early_for(serving.cx.env.now, serving.replica.sessions.era);
    if is_idle || is_early || is_held(serving) {
        return serving.players.store.skip_write(serving.cx.env.now);
    }
    // A newcomer is the last to have come, and its login must not wait for the whole of a backlog.
    due.sort_by_cached_key(|slot| {
        let is_awaited = serving.players.reads.awaits_write_of(serving.session(*slot).id);
        (!is_awaited, serving.players.local(*slot).stored.at())
    });
    let rows = take_page(due.into_iter().take(MAX_WRITE_ROWS).map(|slot| row(serving, slot)));
    serving.replica.log_inputs();
    serving.players.store.hold_rows(serving.replica.log.end(), rows);
}

/// A store that lacks another shard's write is an old copy, which an operator may be about to
/// replace. No player may exist only there. The shard that misses the write is refused anyway, and
/// goes on trying so that it learns at once when that is over.
pub(in crate::serve) fn is_held<G: Game>(serving: &Serving<G>) -> bool {
    let store = &serving.cx.vitals.store;
    // Logins wait for an era's first write, which follows an accepted loss at once.
    let is_in_doubt = store.may_be_behind(serving.cx.env.now) && serving.may_read_store();
    (store.is_behind_somewhere || is_in_doubt) && !serving.players.store.is_behind()
}

fn is_due<G: Game>(serving: &Serving<G>, slot: Slot) -> bool {
    let (now, sessions) = (serving.cx.env.now, &serving.replica.sessions);
    let Some(session) = sessions.get(slot).filter(|it| it.is_current()) else { return false };
    let local = serving.players.local(slot);
    if sessions.is_from_earlier_era(session) {
        local.stored.outranks_its_row()
    } else if serving.is_closed() {
        local.stored.version() != Some(session.version())
    } else if has_turn_come(serving, session.id, local.stored.at()) {
        true
    } else if session.playing {
        // Only fillers follow a goodbye, and they leave the revision alone.
        let is_written = local.stored.version().is_some_and(|(_, it)| it == session.revision);
        session.connection.is_none() && !is_written
    } else if local.stored.is_only_requested() && !serving.players.reads.awaits_write_of(session.id)
    {
        // A crowd that waited, as in a restore, would keep other players from being read.
        let is_crowded = serving.players.resting(serving.replica) > MAX_WRITE_ROWS;
        is_crowded || local.hot.silence(now) > REQUESTED_FOR
    } else {
        true
    }
}

/// Each player's turn to be written comes once in `store_online_every_ms`, at a date that follows from
/// its ID. So neither a crowd that logs in together nor a new leader makes a burst. The date only sets
/// the phase: turns go on while it is unknown, and after it has jumped.
fn has_turn_come<G: Game>(serving: &Serving<G>, id: SessionId, stored_at: i64) -> bool {
    let env = &serving.cx.env;
    let phase = (env.wall_clock.unix_ms(Time(0)).unwrap_or(0) + (mix(!id.0) >> 2)).cast_signed();
    let turns_by = |ms: i64| (ms + phase).checked_div(env.settings.store_online_every_ms.into());
    turns_by(env.now.millis().cast_signed()) > turns_by(stored_at)
}

fn row<G: Game>(serving: &mut Serving<G>, slot: Slot) -> Row {
    let position = position(serving, slot);
    let lifted = earlier_era::lifted(serving, slot);
    let session = lifted.as_ref().unwrap_or(serving.session(slot));
    let term = serving.replica.sessions.last_term_of(session.tick.era());
    session.to_row(&serving.cx.env.cluster, term, position)
}

/// An unmigrated player's row keeps its old state, and says where its migration would put it.
fn position<G: Game>(serving: &mut Serving<G>, slot: Slot) -> Option<[i64; 3]> {
    let session = serving.session(slot);
    // The game's code has failed on a quarantined player once, perhaps in this very call.
    let is_quarantined = serving.replica.sessions.quarantine.holds(session.id);
    // A build that has not opened may yet be taken back, and must have quarantined nobody by then.
    if session.is_deleted || is_quarantined || serving.cx.vitals.is_patching {
        return None;
    }
    let migrated = migration::attempt(serving, &Found::InMemory(slot)).ok()?;
    let (session, env) = (serving.session(slot), &serving.cx.env);
    let state = migrated.as_ref().map_or(&session.state, |it| &it.state);
    let asked = env.guard.run(session.id, Call::Position, || env.game.position(state));
    asked.map_err(|incident| quarantine::quarantine(serving, *incident)).ok()
}

/// `resume` is called for each player whom the store now has as it is, before that one is evicted.
pub(in crate::serve) fn handle_answer<G: Game>(
    serving: &mut Serving<G>,
    serial: Serial,
    is_durable: bool,
    resume: fn(&mut Serving<G>, SessionId),
) {
    let (now, players) = (serving.cx.env.now, &mut *serving.players);
    let is_awaited = players.reads.awaits_write();
    let has_all = !players.store.is_write_full();
    let Some(versions) = players.store.finish_write(now, serial, is_durable, is_awaited) else {
        return;
    };
    serving.cx.vitals.store.saved_at = Some(now);
    if is_held(serving) || (versions.is_empty() && serving.may_read_store()) {
        return;
    }
    // Even if nobody leaves: a save of online players is all that is left of them after a disaster.
    serving.replica.record_stored(now, serial, has_all);
    earlier_era::fetch_rows(serving);
    for (id, version, has_state) in versions {
        let slot = serving.replica.sessions.find(id).expect("only unwritten ones leave otherwise");
        serving.cx.io.count(Count::StoreWrites);
        if serving.replica.sessions.is_from_earlier_era(serving.session(slot)) {
            serving.replica.record(&Entry::Evict(slot));
            // A read that is under way may bring the row that this write has replaced.
            if serving.players.reads.is_fetching(id) {
                let read = serving.ask_store(Op::Fetch(id));
                serving.players.reads.replace_fetch(id, read);
            }
            continue;
        }
        serving.local(slot).stored.note_written(now, version, has_state);
        if serving.session(slot).version() == version {
            resume(serving, id);
        }
        let session = serving.session(slot);
        if !session.playing && session.version() == version {
            serving.replica.record(&Entry::Evict(slot));
        }
    }
}
