//! A request to join, once its token has been checked, and the answers that need no session.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{Game, SessionId, TICK, Time};
use surefoot_wire::Claims;
use surefoot_wire::join::{Answer, Cookie, Echo, Refusal, Stamp};

use crate::context::Context;
use crate::counters::Count;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::time::interval::Interval;

pub(in crate::serve) const COOKIE_LIFE: Duration = Duration::from_secs(5);
/// A client repeats its Join a little later than this.
const DEFER_AFTER: Duration = Duration::from_millis(100);
/// Give or take a half, so that a crowd does not come back together.
const PUT_OFF_FOR: Duration = Duration::from_millis(1_500);
const RETRY_WHEN_FULL: Duration = Duration::from_secs(2);

/// A request from someone who holds a genuine token and its key.
#[derive(Clone, Copy)]
pub(crate) struct Login {
    pub from: PlayerAddress,
    pub claims: Claims,
    pub echo: Echo,
    pub cookie: Option<Cookie>,
    /// The stamp of the client's last welcome, if it is logging in again by itself.
    pub resumes: Option<Stamp>,
    /// See [`surefoot_wire::join::Body::unanswered_route`].
    pub unanswered_route: Option<u8>,
    /// Whether the leader has found its token expired, and let it on only to be welcomed again.
    pub is_expired: bool,
}

impl Login {
    pub fn answer<G: Game>(&self, cx: &mut Context<G>, answer: &Answer, out: &mut Outbox) {
        let write =
            |out: &mut _| answer.write(self.echo, &self.claims.key, &mut cx.io.entropy, out);
        out.to_players.push(self.from, write);
    }

    pub fn refuse<G: Game>(&self, cx: &mut Context<G>, why: Refusal, out: &mut Outbox) {
        cx.io.count(Count::LoginsRefused);
        let retry_after = if why == Refusal::Full { RETRY_WHEN_FULL } else { Duration::ZERO };
        self.answer(cx, &Answer::Refused { why, retry_after }, out);
    }

    /// A client takes a leader that says nothing for one that it cannot reach, and asks to be carried.
    /// Most waits are over before it asks a second time, and need no word.
    pub fn defer<G: Game>(&self, cx: &mut Context<G>, out: &mut Outbox) {
        if self.cookie.is_some_and(|it| cx.env.now - Time(it.stamp.at_ns) >= DEFER_AFTER) {
            let shard = cx.env.cluster.shard_of(self.claims.session);
            self.answer(cx, &Answer::Deferred { shard, retry_after: Duration::ZERO }, out);
        }
    }

    /// Has the client wait, because Joins would fill the link that its login must cross.
    pub fn put_off<G: Game>(&self, cx: &mut Context<G>, out: &mut Outbox) {
        let shard = cx.env.cluster.shard_of(self.claims.session);
        let retry_after = PUT_OFF_FOR * (50 + cx.io.entropy.below(100) as u32) / 100;
        self.answer(cx, &Answer::Deferred { shard, retry_after }, out);
    }

    /// `cookie`, with the MAC that this worker gives it for this login.
    pub(in crate::serve) fn sign<G: Game>(&self, cx: &Context<G>, cookie: Cookie) -> Cookie {
        let login = (self.from.via(None), self.claims.key.0, self.echo.attempt.0);
        let Cookie { stamp, first_tick, .. } = cookie;
        let [mac @ .., _, _] =
            cx.env.mac((login, stamp.epoch, stamp.at_ns, first_tick)).to_le_bytes();
        Cookie { mac, ..cookie }
    }

    /// How long before this reading of the shard's `clock` it was first challenged, by any leader.
    pub(in crate::serve) fn waited(&self, clock: u64) -> Duration {
        TICK * self.cookie.map_or(0, |it| (clock as u16).wrapping_sub(it.first_tick)).into()
    }

    /// The stamp of its cookie, if this worker made that lately, for this address.
    pub fn stamp<G: Game>(&self, cx: &Context<G>) -> Option<Stamp> {
        let cookie = self.cookie.filter(|cookie| *cookie == self.sign(cx, *cookie))?;
        let age = Duration::from_nanos(cx.env.now.0.saturating_sub(cookie.stamp.at_ns));
        (age < COOKIE_LIFE).then_some(cookie.stamp)
    }
}

/// When each connection was closed lately, which voids the cookies from before. The limits on logins
/// bound its size.
#[derive(Default)]
pub(in crate::serve) struct VoidCookies {
    closed_at: BTreeMap<SessionId, Time>,
    all_closed_at: Option<Time>,
    sweep_timer: Interval,
}

impl VoidCookies {
    pub fn add(&mut self, now: Time, id: SessionId) {
        if self.sweep_timer.fire(now, COOKIE_LIFE) {
            self.closed_at.retain(|_, at| now - *at < COOKIE_LIFE);
        }
        self.closed_at.insert(id, now);
    }

    pub fn add_all(&mut self, now: Time) {
        self.all_closed_at = Some(now);
    }

    pub fn contains(&self, id: SessionId, stamp: Stamp) -> bool {
        self.closed_at
            .get(&id)
            .copied()
            .max(self.all_closed_at)
            .is_some_and(|at| stamp.at_ns <= at.0)
    }
}
