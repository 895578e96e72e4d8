//! The first look at a request to join, and the answer to a packet with no connection. Strangers
//! come here, so it keeps nothing for them, and limits what it spends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::input::Header;
use surefoot_wire::join::{Body, Refusal, Request, StatelessReject};
use surefoot_wire::notice::Reset;
use surefoot_wire::{PROTOCOL_VERSION, TAG_BYTES};

use super::answered::Answered;
use super::request::Login;
use crate::context::Context;
use crate::counters::Dropped;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::time::interval::Interval;

/// A request that has been answered before, from wherever it comes, must wait this long after its
/// session's last answer: anyone can replay it.
const REPEAT_EVERY: Duration = Duration::from_millis(10);
/// Fewer Joins are carried than are answered, and it must take as many replays to use them up.
const CARRIED_REPEAT_EVERY: Duration = Duration::from_micros(31_250);
/// One session is answered this often, so that no account can use up a rate limit.
const SESSION_EVERY: Duration = Duration::from_millis(2);

const REJECT_COST: Duration = Duration::from_millis(2);
const RESET_COST: Duration = Duration::from_micros(200);
const UNTIMELY_COST: Duration = Duration::from_micros(200);
const FIRST_REQUEST_COST: Duration = Duration::from_micros(40);
const LOGIN_COST: Duration = Duration::from_micros(125);
/// Replays pay this too, so that all of them together use under a third of any class's limit for logins.
const REPEAT_COST: Duration = Duration::from_micros(400);

type RateLimiter = surefoot_game::RateLimiter<10>;

pub(crate) struct HandshakeGate {
    /// Each class has a rate limit of its own, so that a flood of one does not starve the next.
    rejects: RateLimiter,
    resets: RateLimiter,
    untimely: RateLimiter,
    first_requests: RateLimiter,
    logins: RateLimiter,
    /// For telling those who find no room among the logins that they have been heard.
    deferrals: RateLimiter,
    repeats: RateLimiter,
    /// A hash of each session that was answered lately, and when it may be again. None displaces
    /// another, or an account could have itself forgotten. The rate limits bound the size.
    recent: BTreeMap<u64, Turns>,
    sweep_timer: Interval,
    answered: Answered,
}

/// Replays have turns of their own, or they could take all of their client's.
#[derive(Clone, Copy, Default)]
struct Turns {
    new: Time,
    repeat: Time,
}

/// How much a request with a genuine token has shown.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    Untimely,
    First,
    /// Its cookie may be good at the leader, to which it may be carried.
    Passing,
    WithCookie,
}

impl HandshakeGate {
    pub fn new() -> HandshakeGate {
        HandshakeGate {
            rejects: RateLimiter::default(),
            resets: RateLimiter::default(),
            untimely: RateLimiter::default(),
            first_requests: RateLimiter::default(),
            logins: RateLimiter::default(),
            deferrals: RateLimiter::default(),
            repeats: RateLimiter::default(),
            recent: BTreeMap::new(),
            sweep_timer: Interval::default(),
            answered: Answered::default(),
        }
    }

    /// Returns the login for its shard to answer, if its token is genuine and there is time for it.
    /// `None` if it has been refused here.
    pub fn handle_join<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        from: PlayerAddress,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> Result<Option<Login>, Dropped> {
        let request = Request::read(packet)?;
        let mismatch = request.game.check(&cx.env.cluster.game).err().map(Refusal::from);
        let claims = match request.protocol {
            PROTOCOL_VERSION => request
                .token
                .open(&cx.env.keys.tokens)
                .map_err(|_| mismatch.unwrap_or(Refusal::BadToken)),
            _ => Err(Refusal::WrongProtocol),
        };
        let claims = claims.map_err(|why| {
            if self.rejects.take(cx.env.now, REJECT_COST) {
                out.to_players.push(from, |out| {
                    StatelessReject { attempt: request.echo.attempt, why }.write(out)
                });
            }
            Dropped::LoginRejected
        })?;
        let Body { cookie, resumes, unanswered_route } = Request::open(packet, &claims.key)?;
        let (echo, is_expired) = (request.echo, false);
        let login = Login { from, claims, echo, cookie, resumes, unanswered_route, is_expired };
        let class = if cx.env.wall_clock.check(cx.env.now, &claims) != Some(Ok(())) {
            Class::Untimely
        } else if login.stamp(cx).is_some() {
            Class::WithCookie
        } else if cookie.is_some() {
            Class::Passing
        } else {
            Class::First
        };
        // Its tag tells one request from another, and nobody without the key can vary that.
        if !self.limit_rate(cx, &login, class, &packet[packet.len() - TAG_BYTES..])? {
            login.defer(cx, out);
            return Err(Dropped::LoginBacklog);
        }
        // After a patch, every client at once needs one of these, and rejects are too few for that.
        // Until it has opened, nobody can say which version a client will need.
        let refusal = if cx.vitals.is_patching { Some(Refusal::Patching) } else { mismatch };
        refusal.inspect(|why| login.refuse(cx, *why, out));
        Ok(refusal.is_none().then_some(login))
    }

    /// Tells the sender of a packet that opens under no connection to log in.
    #[cold]
    pub fn reset(&mut self, now: Time, from: PlayerAddress, header: Header, out: &mut Outbox) {
        if self.resets.take(now, RESET_COST) {
            out.to_players.push(from, |out| Reset::answering(header).write(out));
        }
    }

    /// Returns whether the login may go on. If not, it may still be told to ask again.
    fn limit_rate<G: Game>(
        &mut self,
        cx: &Context<G>,
        login: &Login,
        class: Class,
        tag: &[u8],
    ) -> Result<bool, Dropped> {
        // A passing request spends the session's share of first ones. It may come hard on the heels
        // of one, so it may take the next turn early.
        let (share, early) = match class {
            Class::Passing => (Class::First, SESSION_EVERY),
            Class::Untimely if login.cookie.is_some() => (class, SESSION_EVERY),
            _ => (class, Duration::ZERO),
        };
        let session = cx.env.mac((login.claims.session, share));
        let request = cx.env.mac((session, tag));
        let now = cx.env.now;
        if self.sweep_timer.fire(now, REPEAT_EVERY) {
            self.recent.retain(|_, turns| now < turns.repeat);
        }
        let mut turns = self.recent.get(&session).copied().unwrap_or_default();
        let is_repeat = self.answered.contains(now, request);
        let has_turn = if is_repeat { turns.repeat <= now } else { turns.new <= now + early };
        if !has_turn || (is_repeat && !self.repeats.take(now, REPEAT_COST)) {
            return Err(Dropped::LoginBacklog);
        }
        let allowed = match class {
            Class::Untimely => self.untimely.take(now, UNTIMELY_COST),
            Class::First | Class::Passing => self.first_requests.take(now, FIRST_REQUEST_COST),
            Class::WithCookie => self.logins.take(now, LOGIN_COST),
        };
        let may_defer = class == Class::WithCookie && !is_repeat;
        if !(allowed || may_defer && self.deferrals.take(now, FIRST_REQUEST_COST)) {
            return Err(Dropped::LoginBacklog);
        }
        let rest = login.unanswered_route.map_or(REPEAT_EVERY, |_| CARRIED_REPEAT_EVERY);
        turns.repeat = turns.repeat.max(now + rest);
        if !is_repeat {
            turns.new = turns.new.max(now) + SESSION_EVERY;
        }
        self.recent.insert(session, turns);
        self.answered.insert(request);
        Ok(allowed)
    }
}
