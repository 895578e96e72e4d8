//! What happens to sessions that send nothing: fillers, then rest.

use std::time::Duration;

use surefoot_game::{Game, TICK, Tick, Time};
use surefoot_wire::Slot;
use surefoot_wire::notice::Notice;

use super::awaiting_lease;
use super::client_path::COMPLAINT_LIFE;
use super::offers;
use super::owed;
use super::path;
use super::reply::reply_unasked;
use super::round_trips::RoundTrips;
use super::slow_time;
use super::sweep::SWEEP_TICKS;
use crate::health::vitals::FILLER_HOLD;
use crate::serve::login::handshake;
use crate::serve::players::Players;
use crate::serve::serving::Serving;
use crate::state::entry::Change;
use crate::state::session::{HEAD_START, MAX_CREDIT};

/// A sweep fetches so many sessions from memory together.
const SWEEP_GROUP: usize = 32;
/// No session trails real time by more ticks than this, so nobody can hang in mid-air.
const MOST_LAG: u64 = 50;
/// Unspent credit beyond this is spent on fillers. The head start is credit, but no time that the
/// player has let pass.
const GRACE: u64 = HEAD_START + MOST_LAG;
/// A session with no more credit than this can be left alone until the next sweep.
const GRACE_UNTIL_SWEPT: u64 = GRACE - SWEEP_TICKS as u64;
/// A hold on fillers gives this much grace and no more, whatever its cause. Credit beyond the most
/// that can be banked would be lost, and with it the player's time, so this leaves two sweeps' room.
const GRACE_WHEN_HELD: u64 = MAX_CREDIT - 10;
/// With more credit than this, or after so long a stall, time must be slowed at once if fillers are not to come.
const NEAR_FILLERS: u64 = 180;
const LONG_STALL: Duration = Duration::from_millis(1_300);
/// A long outage fills every bank. Clients then have this long to deliver the inputs that they kept.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);
/// A client that is silent for this long has gone.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Time passes for this long after a goodbye.
const LINGER: Duration = Duration::from_secs(1);
/// A client tries the direct path several times within this. One that is carried for longer cannot
/// reach us, and a worker that most of its players cannot reach should not lead.
const BRIEF_DETOUR: Duration = Duration::from_millis(600);

/// For a new leader after a handover with no fault. A hold would stop the time of whoever withholds its
/// inputs. But credit far beyond the grace shows that the last leader had cause for one, which then stays.
pub fn go_on_without_hold<G: Game>(serving: &mut Serving<G>) {
    let sessions = &serving.replica.sessions;
    let playing = sessions.iter().filter(|(_, it)| it.playing);
    if playing.map(|(_, it)| it.credit(sessions.clock)).max() <= Some(GRACE + MOST_LAG / 2) {
        serving.players.sweep.end_hold();
    }
}

/// For a leader that offers the shard.
pub fn round_trips<G: Game>(serving: &Serving<G>) -> RoundTrips {
    let mut all = RoundTrips::default();
    for (slot, session) in serving.replica.sessions.iter().filter(|it| it.1.connection.is_some()) {
        all.add(serving.cx.env.now, slot, session.tick, &serving.players.local(slot).hot);
    }
    all
}

/// For a new leader that was offered the shard.
pub fn await_distant<G: Game>(serving: &mut Serving<G>, round_trips: RoundTrips) {
    serving.players.sweep.await_distant(serving.cx.env.now, round_trips);
}

/// Called about once a tick.
pub fn sweep<G: Game>(serving: &mut Serving<G>) {
    let now = serving.cx.env.now;
    slow_time::obey_share(serving);
    if serving.is_stalled() {
        // The silence is ours, not the players'.
        serving.players.sweep.hold_fillers(now);
        let Players { census, sweep, .. } = serving.players;
        census.carried = 0;
        if sweep.idle_for(now) > LONG_STALL {
            census.near_fillers = census.playing;
        }
        return;
    }
    serving.players.sweep.begin_tick(now);
    // A client sets its pace by the credit in its first state. On a quiet shard that would lag.
    if !serving.players.awaiting_lease.is_empty() {
        serving.replica.record_clock(serving.cx);
    }
    let slots = serving.players.locals.len();
    fill_nearly_due(serving);
    let part = serving.players.sweep.part(slots);
    for at in part.clone() {
        if (at - part.start).is_multiple_of(SWEEP_GROUP) {
            (at..part.end)
                .take(SWEEP_GROUP)
                .for_each(|at| serving.players.prefetch_visit(serving.replica, Slot(at as u16)));
        }
        visit(serving, Slot(at as u16));
        serving.players.sweep.note_visit(at);
    }
    if let Some(census) = serving.players.sweep.end_tick(slots) {
        serving.players.census = census;
    }
}

/// Counts a session, and fills or rests it if that is due.
fn visit<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let now = serving.cx.env.now;
    let Some(session) = serving.replica.sessions.get(slot).filter(|it| it.playing) else {
        return;
    };
    // It may have had its carrier since before this worker led the shard.
    let carrier = session.connection.and_then(|it| it.address.carrier);
    let inherited = carrier.filter(|it| *it != serving.cx.env.me.worker);
    let inherited_for = inherited.map(|_| serving.players.sweep.served_for(now));
    let (local, census) =
        (&serving.players.locals[usize::from(slot.0)], serving.players.sweep.census());
    let (silence, is_connected) = (local.hot.silence(now), session.connection.is_some());
    let complained = local.path.has_complained(now);
    census.playing += 1;
    census.leaving += u32::from(!is_connected);
    let is_heard = silence < COMPLAINT_LIFE;
    let carried_for = local.path.carried_for(now).or(inherited_for);
    census.heard += u32::from(is_heard);
    census.near_fillers +=
        u32::from(is_heard && session.credit(serving.replica.sessions.clock) > NEAR_FILLERS);
    census.carried += u32::from(is_heard && carried_for > Some(BRIEF_DETOUR));
    if local.path.is_vouch_due(now) {
        path::vouch(serving, slot);
    }
    if serving.cx.env.game.contact().is_some() && is_heard {
        offers::repeat(serving, slot);
    }
    serving.replica.record_clock(serving.cx);
    // A player who has said goodbye has no inputs waiting in our queues.
    // One who complains is still there, and only its complaints can bring it help.
    let has_gone = match is_connected {
        true => silence > TIMEOUT && !complained && would_have_heard(serving),
        false => silence > LINGER,
    };
    let session = serving.session(slot);
    let horizon = session.tick + session.credit(serving.replica.sessions.clock);
    let debt = &mut serving.local(slot).debt;
    if has_gone {
        // A rest forgives no time, or each one would add a grace to the last. But the time stops now,
        // since a worker that is short might never catch up with a crowd of the departed.
        let debt = debt.get_or_insert_default();
        if !std::mem::replace(&mut debt.ends_in_rest, true) {
            debt.until = horizon;
        }
        return settle(serving, slot, Tick(0));
    }
    debt.iter_mut().for_each(|it| it.ends_in_rest = false);
    let grace = grace(serving, slot, silence);
    fill(serving, slot, grace);
    let credit = serving.session(slot).credit(serving.replica.sessions.clock);
    if grace == GRACE && credit > GRACE_UNTIL_SWEPT {
        serving.players.sweep.watch(slot);
    }
}

/// A filler that came sooner could displace an input that is not half a second late, and one that
/// waited for the next sweep would let the session trail by more.
fn fill_nearly_due<G: Game>(serving: &mut Serving<G>) {
    for index in 0.. {
        let Some(slot) = serving.players.sweep.watched(index) else { break };
        if serving.replica.sessions.get(slot).is_some_and(|it| it.playing) {
            serving.replica.record_clock(serving.cx);
            let silence = serving.players.local(slot).hot.silence(serving.cx.env.now);
            fill(serving, slot, grace(serving, slot, silence).max(GRACE));
        }
    }
    serving.players.sweep.age_watched();
}

fn holds_fillers<G: Game>(serving: &Serving<G>) -> bool {
    let now = serving.cx.env.now;
    serving.players.sweep.holds_fillers(now) || now < serving.cx.vitals.fillers_held_until
}

/// Whether a client that has long been silent must have gone. An overload is no excuse while others
/// are heard: no queue holds a packet for so long, and the fillers of the departed would prolong it.
fn would_have_heard<G: Game>(serving: &Serving<G>) -> bool {
    let is_served = serving.players.sweep.served_for(serving.cx.env.now) >= FILLER_HOLD;
    !holds_fillers(serving) || (is_served && serving.cx.vitals.hears_players)
}

/// How much credit a session may leave unspent.
fn grace<G: Game>(serving: &Serving<G>, slot: Slot, silence: Duration) -> u64 {
    let reactions = &serving.cx.vitals.reactions;
    let after_outage = |ended: Time| serving.cx.env.now - ended < CATCH_UP_WITHIN;
    let rate = serving.replica.rate();
    if rate.is_slow() {
        // Players often come into slowed time with a full bank, and can spend it only slowly.
        let room = 1 + (MAX_CREDIT - GRACE_WHEN_HELD) * u64::from(rate.percent()) / 100;
        let is_excused =
            serving.cx.env.now - serving.players.sweep.stalled_at < 2 * CATCH_UP_WITHIN;
        if is_excused { MAX_CREDIT } else { MAX_CREDIT - room }
    } else if holds_fillers(serving) {
        let is_excused = serving.replica.outage_ended_at.is_some_and(after_outage);
        if is_excused { MAX_CREDIT } else { GRACE_WHEN_HELD }
    } else if serving.players.sweep.awaits(serving.cx.env.now, slot) {
        GRACE_WHEN_HELD
    } else if reactions.slows_sessions() || (!reactions.is_calm && silence < FILLER_HOLD) {
        // Its queue, and the slower pace that it has asked for, use up grace that a poor link needs.
        // The level swings while a shortage lasts, and the inputs on their way must outlive that.
        GRACE_WHEN_HELD
    } else if silence > TICK * MOST_LAG as u32 {
        GRACE_UNTIL_SWEPT
    } else {
        GRACE
    }
}

/// Spends on fillers all of the session's credit but `grace`.
#[inline]
fn fill<G: Game>(serving: &mut Serving<G>, slot: Slot, grace: u64) {
    let session = serving.session(slot);
    let overdue = session.credit(serving.replica.sessions.clock).saturating_sub(grace);
    if overdue > 0 || serving.players.local(slot).debt.is_some() {
        settle(serving, slot, session.tick + overdue);
    }
}

/// A session's turn has come for the steps that it is owed. If its shard is stalled, a sweep will find them.
#[cold]
pub fn take_turn<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let local = serving.players.locals.get_mut(usize::from(slot.0));
    let Some(debt) = local.and_then(|it| it.debt.as_mut()) else { return };
    debt.is_queued = false;
    if !serving.is_stalled() && serving.replica.sessions.get(slot).is_some_and(|it| it.playing) {
        settle(serving, slot, Tick(0));
    }
}

/// Works off the session's debt, which reaches at least to `until`, and does what follows from that.
#[cold]
fn settle<G: Game>(serving: &mut Serving<G>, slot: Slot, until: Tick) {
    let (before, debt) = (serving.session(slot).tick, serving.local(slot).debt.as_deref());
    let (owed, rests) = debt.map_or((until, false), |it| (it.until.max(until), it.ends_in_rest));
    if owed::owe_steps(serving, slot, owed).is_break() {
        return;
    }
    let reached = serving.session(slot).tick;
    if reached > before {
        tell_of_steps(serving, slot);
    }
    if rests && reached >= owed {
        awaiting_lease::answer_before_rest(serving, slot);
        handshake::close(serving, slot, Change::Rest);
    }
}

fn tell_of_steps<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    // A client that cannot reach us would take these states for answers, and stop complaining.
    let (now, local) = (serving.cx.env.now, serving.local(slot));
    if local.hot.silence(now) < COMPLAINT_LIFE {
        reply_unasked(serving, slot);
    } else if local.path.has_complained(now) {
        return;
    } else if serving.session(slot).connection.is_some() {
        awaiting_lease::add(serving, slot);
    }
    // A client that missed the takeover still writes to the old leader, and since it hears
    // these states it will not go looking.
    if !serving.local(slot).hot.knows_leader()
        && let Some(connection) = serving.session(slot).connection
    {
        let route = Notice::Route(serving.route_for(connection.address));
        serving.notify_when_committed(Some(connection), &route);
    }
}
