//! The leader's half of the handshake, from a genuine token to a committed connection.

use std::ops::ControlFlow;
use std::time::Duration;

use surefoot_game::{Era, Game};
use surefoot_wire::join::{Answer, Cookie, Dismissal, Refusal, Stamp, connection_key};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Claims, Slot};

use super::directory;
use super::request::{COOKIE_LIFE, Login};
use crate::admin::Failure;
use crate::context::Context;
use crate::counters::Count;
use crate::health::admission::{Applicant, Verdict};
use crate::serve::input::filler_steps::record_fillers;
use crate::serve::input::offers;
use crate::serve::input::reply::reply;
use crate::serve::input::{awaiting_lease, path};
use crate::serve::migration;
use crate::serve::requests::deletion;
use crate::serve::serving::{Run, Serving};
use crate::serve::store::eviction;
use crate::serve::store::reads::{Found, PendingOperation};
use crate::state::entry::{Change, Entry};
use crate::state::session::Connection;

/// Each login costs a whole state, so one session gets only so many.
const LOGIN_EVERY_NS: u64 = 50_000_000;
/// Whoever has ever had a token has an expired one, so those get few of a shard's reads.
const READ_FOR_EXPIRED_EVERY: Duration = Duration::from_millis(500);

pub(in crate::serve) fn handle_login<G: Game>(
    serving: &mut Serving<G>,
    mut login: Login,
    run: Run<G>,
) {
    // A player who is banned will get no fresh token with which to learn of it.
    let resident = serving.find(login.claims.session).map(Found::InMemory);
    if resident.is_some_and(|it| tell_of_dismissal(serving, &login, &it).is_break()) {
        return;
    }
    // Only the leader judges dates, so that one wrong clock does not refuse every shard's
    // players.
    let Some(verdict) = serving.cx.env.wall_clock.check(serving.cx.env.now, &login.claims) else {
        return;
    };
    match verdict {
        Ok(()) => {}
        Err(Refusal::Expired) if repeats_connection(serving, &login) => login.is_expired = true,
        Err(Refusal::Expired) if login.resumes.is_some() => return handle_expired(serving, login),
        Err(why) => return login.refuse(serving.cx, why, serving.out),
    }
    if login.stamp(serving.cx).is_none_or(|stamp| stamp.epoch != serving.epoch) {
        return challenge(serving, &login);
    }
    let id = login.claims.session;
    if serving.is_stalled() {
        // The time of one who is playing runs on, so that login is not put off.
        let is_playing = serving.find(id).is_some_and(|slot| serving.session(slot).playing);
        if serving.cx.vitals.reactions.hushes_clients && !is_playing {
            login.put_off(serving.cx, serving.out);
        }
        return;
    }
    if let Some(slot) = serving.find(id) {
        run(serving, PendingOperation::Login(login), Found::InMemory(slot));
    } else if serving.find_stranded(id).is_some() {
        refuse_when_committed(serving, &login, Refusal::Quarantined);
    } else if has_room_for(serving, &login) {
        // Asking for room first spares the store when the cluster is full.
        if !serving.cx.vitals.take_login() {
            return login.put_off(serving.cx, serving.out);
        }
        // If too much is waiting, the client repeats its login by itself.
        serving.fetch(id, PendingOperation::Login(login));
        login.defer(serving.cx, serving.out);
    }
}

/// Whether a client that plays is only looking for a carrier. The attempt is no secret, but the stamp is.
fn repeats_connection<G: Game>(serving: &Serving<G>, login: &Login) -> bool {
    serving.find(login.claims.session).map(|slot| serving.session(slot)).is_some_and(|session| {
        session.connection.is_some_and(|it| it.attempt == login.echo.attempt)
            && login.resumes == Some(session.last_login)
    })
}

/// A client stops asking once it has heard of the expiry, so any dismissal in its row must come first.
fn handle_expired<G: Game>(serving: &mut Serving<G>, login: Login) {
    let (id, now) = (login.claims.session, serving.cx.env.now);
    let is_reading = !serving.is_stalled()
        && serving.find(id).or(serving.find_stranded(id)).is_none()
        && serving.players.reads_for_expired.take(now, READ_FOR_EXPIRED_EVERY)
        && serving.fetch(id, PendingOperation::Expired(login));
    if !is_reading {
        refuse_expired(serving, &login, None);
    }
}

pub(in crate::serve) fn refuse_expired<G: Game>(
    serving: &mut Serving<G>,
    login: &Login,
    found: Option<Found<G>>,
) {
    if found.is_some_and(|it| tell_of_dismissal(serving, login, &it).is_break()) {
        return;
    }
    match serving.replica.sessions.quarantine.holds(login.claims.session) && !serving.is_stalled() {
        true => refuse_when_committed(serving, login, Refusal::Quarantined),
        false => login.refuse(serving.cx, Refusal::Expired, serving.out),
    }
}

/// A new cookie carries on the wait of the last one, or each move of the shard would put a refusal
/// off. Another leader's cookie cannot be checked, but a client that lies only hears its verdict sooner.
fn challenge<G: Game>(serving: &mut Serving<G>, login: &Login) {
    let now = serving.cx.env.now;
    let (stamp, clock) =
        (Stamp { epoch: serving.epoch, at_ns: now.0 }, serving.replica.clock_at(now));
    let last = login.cookie.filter(|_| login.waited(clock) < COOKIE_LIFE);
    let first_tick = last.map_or(clock as u16, |it| it.first_tick);
    let cookie = login.sign(serving.cx, Cookie { stamp, first_tick, ..Cookie::default() });
    login.answer(serving.cx, &Answer::Challenge { shard: serving.shard, cookie }, serving.out);
}

/// Makes a `change` that ends a session's connection.
pub(in crate::serve) fn close<G: Game>(serving: &mut Serving<G>, slot: Slot, change: Change) {
    serving.void_cookies(slot);
    serving.change(slot, change);
}

fn has_room_for<G: Game>(serving: &mut Serving<G>, login: &Login) -> bool {
    let (sessions, id) = (&serving.replica.sessions, login.claims.session);
    let (is_returning, playing) = (sessions.has_played_lately(id), serving.players.census.playing);
    let has_seat = &|| sessions.left_together_with(id) > playing as usize;
    let Context { env, vitals, gossip, io, .. } = &mut *serving.cx;
    let waited = serving.replica.rate().stretch(login.waited(serving.replica.clock_at(env.now)));
    let applicant = Applicant { waited, is_returning, has_seat };
    let verdict =
        vitals.admission.judge(env.now, (&vitals.load, applicant), gossip.view(), &env.settings);
    if let Verdict::Refuse(why) = verdict {
        io.counters.refusals[why] += 1;
        login.refuse(serving.cx, Refusal::Full, serving.out);
    } else if verdict == Verdict::Defer {
        login.defer(serving.cx, serving.out);
    }
    verdict == Verdict::Admit
}

/// Breaks if the client resumes a login that has been kicked or replaced.
fn tell_of_dismissal<G: Game>(
    serving: &mut Serving<G>,
    login: &Login,
    found: &Found<G>,
) -> ControlFlow<()> {
    let session = serving.session_of(found);
    // Without a new era no login is forgotten, so a later one than the last is of a world that was wiped.
    let is_of_wiped_world =
        serving.replica.sessions.era == Era(0) && login.resumes > Some(session.last_login);
    let dismissal = login.resumes.and_then(|stamp| {
        let last = session.dismissed.filter(|_| is_of_wiped_world);
        session.dismissal_of(stamp).or(last.map(|(_, why)| why))
    });
    let Some(why) = dismissal else { return ControlFlow::Continue(()) };
    // Answers would pile up behind a log that is not being committed.
    if !serving.is_stalled() {
        // Or it was made at a later leader. One more entry shows that there is none.
        is_of_wiped_world.then(|| serving.replica.record(&Entry::Clock(0)));
        answer_when_committed(serving, login, &Answer::Dismissed(why));
    }
    ControlFlow::Break(())
}

/// Only `resume::run` calls this.
pub(in crate::serve) fn finish_login<G: Game>(
    serving: &mut Serving<G>,
    login: &Login,
    found: Found<G>,
) {
    let Some(Cookie { stamp, .. }) = login.cookie else { return };
    if tell_of_dismissal(serving, login, &found).is_break() {
        return;
    }
    let session = serving.session_of(&found);
    let (old, last, was_active) = (session.connection, session.last_login, session.playing);
    let (clock, now) = (&serving.cx.env.wall_clock, serving.cx.env.now);
    if clock.unix_ms(now).is_none() {
        return;
    }
    // A token that was used while most clocks were ahead must not supersede those of today.
    let last_used = Some(session.oldest_token_unix_ms).filter(|it| !clock.is_far_ahead(now, *it));
    if login.claims.issued_unix_ms < session.barred_before_unix_ms.max(last_used.unwrap_or(0)) {
        return refuse_when_committed(serving, login, Refusal::Superseded);
    }
    if let Found::InMemory(slot) = found
        && old.is_some_and(|old| old.attempt == login.echo.attempt)
    {
        welcome(serving, login, slot);
        // The first state was of no use without the welcome, and the player's time is running.
        let hot = &serving.players.local(slot).hot;
        if !hot.knows_leader() && hot.may_tell(now, serving.session(slot).tick) {
            reply(serving, slot);
        }
        return;
    }
    if login.is_expired {
        return refuse_expired(serving, login, None);
    }
    // A replayed request has an old stamp, and whoever replays it cannot read a new one.
    let is_replayed = stamp < Stamp { at_ns: last.at_ns.saturating_add(LOGIN_EVERY_NS), ..last };
    // With a cookie from before a kick, this login would later pass for one that the kick ended.
    let is_void = serving.players.void_cookies.contains(login.claims.session, stamp);
    if is_replayed || session.dismissal_of(stamp).is_some() || is_void {
        return challenge(serving, login);
    }
    if !was_active && !has_room_for(serving, login) {
        return;
    }
    let Some(slot) = enter_or_refuse(serving, login, found) else { return };
    let key = connection_key(&login.claims.key, login.echo.attempt, stamp);
    let connection = Connection::new(key, login.echo.attempt, login.from);
    let token_issued_unix_ms = login.claims.issued_unix_ms;
    serving.replica.record_clock(serving.cx);
    // If every replica were lost, nothing else would show that this player has progress to miss.
    if serving.session(slot).is_newcomer && !serving.local(slot).stored.has_state {
        // A session that has never been changed counts as having nothing to lose.
        if serving.session(slot).revision == 0 {
            serving.change(slot, Change::Rest);
        }
        eviction::await_write(serving, login.claims.session, PendingOperation::Login(*login));
        return login.defer(serving.cx, serving.out);
    }
    let is_predicting = was_active && login.resumes.is_some();
    if !is_predicting && show_the_world(serving, slot).is_break() {
        return refuse_when_committed(serving, login, Refusal::Quarantined);
    }
    // After an accepted loss, or in a world that was wiped, there may be a client of whose login nothing is known.
    if login.resumes.is_none() {
        serving.change(slot, Change::Dismiss(stamp, Dismissal::Replaced));
    }
    warn_newcomer(serving, slot, &login.claims);
    serving.change(slot, Change::Login { connection, stamp, token_issued_unix_ms });
    let strikes = serving.local(slot).strikes;
    serving.reset_local(slot);
    let (now, local) = (serving.cx.env.now, serving.local(slot));
    local.strikes = strikes;
    local.stored.note_login();
    local.path.note_address(now, login.from);
    serving.cx.io.count(Count::Logins);
    serving.cx.vitals.load.sessions += u32::from(!was_active);
    serving.players.census.playing += u32::from(!was_active);
    serving.notify_when_committed(old, &Notice::Replaced);
    serving.players.pending.cancel_farewell(login.claims.session);
    welcome(serving, login, slot);
    directory::greet(serving, slot);
    awaiting_lease::add(serving, slot);
}

/// A saved state has the world as its player left it, and only a step can change that. So the first
/// step is a filler, and the client never predicts from the old world.
///
/// The filler comes before the login's entry, since the next leader's log may end between the two.
fn show_the_world<G: Game>(serving: &mut Serving<G>, slot: Slot) -> ControlFlow<()> {
    // A player who has no credit was online a moment ago.
    let is_due = serving.cx.env.game.surroundings().is_some()
        && serving.session(slot).credit(serving.replica.sessions.clock) > 0;
    record_fillers(serving, slot, is_due.into())?;
    offers::fence_in(serving, slot);
    ControlFlow::Continue(())
}

fn enter_or_refuse<G: Game>(
    serving: &mut Serving<G>,
    login: &Login,
    found: Found<G>,
) -> Option<Slot> {
    match enter_unless_quarantined(serving, found) {
        Ok(slot) => return slot,
        Err(Failure::Busy) => login.refuse(serving.cx, Refusal::Full, serving.out),
        Err(_) => refuse_when_committed(serving, login, Refusal::Quarantined),
    }
    None
}

/// A player is judged before it is brought into memory, where it would outrank its row in a later
/// copy of the store.
fn enter_unless_quarantined<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
) -> Result<Option<Slot>, Failure> {
    let session = serving.session_of(&found);
    if serving.replica.sessions.quarantine.holds(session.id) {
        return Err(Failure::Quarantined);
    } else if session.is_deleted {
        return deletion::enter_afresh(serving, found).map(Some);
    }
    migration::enter_to_play(serving, found)
}

/// After a loss, one who seems new may have played before. Only the backend knows an account's age.
fn warn_newcomer<G: Game>(serving: &mut Serving<G>, slot: Slot, claims: &Claims) {
    let last_loss = serving.replica.sessions.last_loss;
    let is_younger = claims.is_new_account && last_loss.began_before(claims.issued_unix_ms);
    // A deleted player who starts anew is a newcomer too, but may have been told already.
    let session = serving.session(slot);
    if session.is_newcomer && session.last_login_era < last_loss && !is_younger {
        serving.change(slot, Change::ProgressLost);
    }
}

fn welcome<G: Game>(serving: &mut Serving<G>, login: &Login, slot: Slot) {
    let mut route = serving.route_for(login.from);
    // A client sends only to endpoints that an encrypted packet has named.
    if let Some(carrier) = serving.cx.outside_carrier(serving.placement, login.from) {
        let ports = serving.cx.view().ports(carrier.worker);
        route.endpoints.extend(ports.map(|it| it.endpoint(login.from.socket.is_ipv6())));
        // It need not be the one that made the connection, whose Welcome may have been lost.
        path::vouch_to(serving, slot, carrier);
    }
    let session = serving.session(slot);
    let (stamp, follows_loss) = (session.last_login, session.has_untold_loss);
    let continues_from = session.continues_from;
    let address = login.from.tag(&serving.cx.env.cluster);
    let answer = Answer::Welcome {
        shard: serving.shard,
        slot,
        stamp,
        route,
        follows_loss,
        address,
        continues_from,
        last_loss: serving.replica.sessions.last_loss,
    };
    answer_when_committed(serving, login, &answer);
}

/// For a refusal that depends on the player. One more entry shows that no later leader has released it.
fn refuse_when_committed<G: Game>(serving: &mut Serving<G>, login: &Login, why: Refusal) {
    serving.cx.io.count(Count::LoginsRefused);
    serving.replica.record(&Entry::Clock(0));
    answer_when_committed(serving, login, &Answer::Refused { why, retry_after: Duration::ZERO });
}

fn answer_when_committed<G: Game>(serving: &mut Serving<G>, login: &Login, answer: &Answer) {
    serving.players.pending.packet(
        (serving.cx.env.now, &mut serving.cx.replies),
        serving.replica.log.end(),
        &login.from,
        |out, _| {
            answer.write(login.echo, &login.claims.key, &mut serving.cx.io.entropy, out);
        },
    );
}
