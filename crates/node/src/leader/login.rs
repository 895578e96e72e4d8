//! The leader's half of the handshake, from a genuine token to a committed connection.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::join::{Answer, Attempt, Cookie, Refusal, Stamp, connection_key};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Claims, Slot};

use super::Serving;
use super::cold_store::{Found, PendingOperation};
use crate::context::Context;
use crate::counters::Count;
use crate::fleet::admission::Admission;
use crate::outbox::{Outbox, PlayerAddress};
use crate::replica::entry::Change;
use crate::replica::session::Connection;

const COOKIE_LIFE_NS: u64 = 5_000_000_000;
/// Each login costs a whole state, so one session gets only so many.
const LOGIN_EVERY_NS: u64 = 50_000_000;
const RETRY_WHEN_FULL: Duration = Duration::from_secs(2);

/// A request from someone who holds a genuine token and its key.
#[derive(Clone, Copy)]
pub(crate) struct Login {
    pub from: PlayerAddress,
    pub claims: Claims,
    pub attempt: Attempt,
    pub cookie: Option<Cookie>,
}

impl Login {
    pub fn answer<G: Game>(&self, cx: &mut Context<G>, answer: &Answer, out: &mut Outbox) {
        let write =
            |out: &mut _| answer.write(self.attempt, &self.claims.key, &mut cx.entropy, out);
        out.to_players.push(self.from, write);
    }

    pub fn refuse<G: Game>(&self, cx: &mut Context<G>, why: Refusal, out: &mut Outbox) {
        cx.count(Count::LoginsRefused);
        let retry_after = if why == Refusal::Full { RETRY_WHEN_FULL } else { Duration::ZERO };
        self.answer(cx, &Answer::Refused { why, retry_after }, out);
    }

    fn cookie_for<G: Game>(&self, cx: &Context<G>, stamp: Stamp) -> Cookie {
        let mac = cx.mac((self.from, self.claims.key.0, self.attempt.0, stamp.epoch, stamp.at_ns));
        Cookie { stamp, mac }
    }

    /// The stamp of its cookie, if this worker made that lately, for this address.
    pub fn stamp<G: Game>(&self, cx: &Context<G>) -> Option<Stamp> {
        let cookie = self.cookie.filter(|cookie| *cookie == self.cookie_for(cx, cookie.stamp))?;
        (cx.now.0.saturating_sub(cookie.stamp.at_ns) < COOKIE_LIFE_NS).then_some(cookie.stamp)
    }
}

impl<G: Game> Serving<'_, G> {
    pub fn handle_login(&mut self, login: Login) {
        // Only the leader judges dates, so that one wrong clock does not refuse every shard's
        // players.
        if let Err(why) = self.cx.wall_clock.check(self.cx.now, &login.claims) {
            return login.refuse(self.cx, why, self.out);
        }
        if login.stamp(self.cx).is_none_or(|stamp| stamp.epoch != self.epoch) {
            return self.challenge(&login);
        }
        let known = self.replica.sessions.find(login.claims.session).is_some();
        // Asking here too spares the disk when the cluster is full.
        if !self.is_stalled() && (known || self.has_room_for(&login)) {
            self.with_player(login.claims.session, PendingOperation::Login(login));
        }
    }

    fn challenge(&mut self, login: &Login) {
        let cookie = login.cookie_for(self.cx, Stamp { epoch: self.epoch, at_ns: self.cx.now.0 });
        login.answer(self.cx, &Answer::Challenge { shard: self.shard, cookie }, self.out);
    }

    fn has_room_for(&mut self, login: &Login) -> bool {
        let admission = self.cx.admission();
        if admission == Admission::Full {
            login.refuse(self.cx, Refusal::Full, self.out);
        }
        admission == Admission::Open
    }

    pub(super) fn finish_login(&mut self, login: &Login, found: Found<G>) {
        let Some(Cookie { stamp, .. }) = login.cookie else { return };
        let session = match found {
            Found::InMemory(slot) => self.session(slot),
            Found::Evicted(session) | Found::New(session) => session,
        };
        let (old, last, was_active) = (session.connection, session.last_login, session.playing);
        if self.cx.wall_clock.is_superseded(
            self.cx.now,
            &login.claims,
            session.oldest_token_unix_ms,
        ) {
            return login.refuse(self.cx, Refusal::Superseded, self.out);
        }
        if let Found::InMemory(slot) = found
            && old.is_some_and(|old| old.attempt == login.attempt)
        {
            self.welcome(login, slot);
            // The first state was of no use without the welcome, and the player's time is running.
            if !self.local(slot).knows_leader {
                self.reply(slot, None);
            }
            return;
        }
        // A replayed request has an old stamp, and whoever replays it cannot read a new one.
        if stamp < (Stamp { at_ns: last.at_ns.saturating_add(LOGIN_EVERY_NS), ..last }) {
            return self.challenge(login);
        }
        if !was_active && !self.has_room_for(login) {
            return;
        }
        let Some(slot) = self.enter(found) else {
            return login.refuse(self.cx, Refusal::Full, self.out);
        };
        let key = connection_key(&login.claims.key, login.attempt, stamp);
        let connection = Connection::new(key, login.attempt, login.from);
        let token_issued_unix_ms = login.claims.issued_unix_ms;
        self.replica.record_clock(self.cx);
        self.fill_before_login(slot);
        if self.replica.sessions.quarantine.holds(login.claims.session) {
            return login.refuse(self.cx, Refusal::Quarantined, self.out);
        }
        self.change(slot, Change::Login { connection, stamp, token_issued_unix_ms });
        let strikes = self.local(slot).strikes;
        self.reset_local(slot);
        self.local(slot).strikes = strikes;
        self.cx.count(Count::Logins);
        self.cx.load.sessions += u32::from(!was_active);
        self.leader.census.playing += u32::from(!was_active);
        self.notify_when_committed(old, &Notice::Replaced);
        self.welcome(login, slot);
        self.reply(slot, None);
    }

    fn welcome(&mut self, login: &Login, slot: Slot) {
        let route = self.cx.route(self.version, self.placement);
        let stamp = self.session(slot).last_login;
        let answer = Answer::Welcome { shard: self.shard, slot, stamp, route };
        self.leader.pending.packet(self.cx.now, self.replica.log.end(), login.from, |out| {
            answer.write(login.attempt, &login.claims.key, &mut self.cx.entropy, out);
        });
    }
}
