//! Finding a carrier for a connection that hears no replica.
//!
//! A Join that repeats the connection's own attempt replaces nothing. The leader only welcomes it
//! again, and gives the key to the server that has carried it. So this can begin long before a new
//! login should, and need not ask whether the replicas seem alive, which a stranger could fake.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Identity, Time};
use surefoot_wire::join::{Answer, Attempt, Body, Cookie, Echo, Request, Stamp};
use surefoot_wire::{Entropy, Token};

use crate::connection::Connection;
use crate::login::{RETRY, SLOW_RETRY, clock_ms, jitter};

/// Several endpoints share the time of one try, so that each has had two before a login begins.
const SIDE_BY_SIDE: usize = 3;
/// If no replica answers either, all endpoints share this time, however many they are.
const LONGEST_LAP: Duration = Duration::from_millis(300);
/// After this long the leader is more likely in trouble than out of reach, and haste would not help it.
const PATIENCE: Duration = Duration::from_secs(1);
/// A Redirect and a Challenge may each lead to one more request.
const FOLLOW_UPS: u8 = 2;
/// No answer is awaited for longer. Any other is a replay.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub(crate) struct Rejoin {
    pub attempt: Attempt,
    stamp: Stamp,
    started: Time,
    /// The last endpoint that has reached the leader.
    pub challenger: Option<SocketAddr>,
    turn: usize,
    turn_at: Time,
    due: VecDeque<Ask>,
    /// An answer's source is not authenticated, so only its echo says whom we had asked.
    asked: VecDeque<(Time, Ask)>,
}

#[derive(Clone, Copy)]
struct Ask {
    endpoint: SocketAddr,
    route: u8,
    cookie: Option<Cookie>,
    follow_ups: u8,
}

impl Rejoin {
    pub fn new(now: Time, (attempt, stamp): (Attempt, Stamp), entropy: &mut Entropy) -> Rejoin {
        // A crowd that has lost one leader should not all ask one server.
        let turn = entropy.below(1 << 16) as usize;
        Rejoin {
            attempt,
            stamp,
            started: now,
            challenger: None,
            turn,
            turn_at: now,
            due: VecDeque::new(),
            asked: VecDeque::new(),
        }
    }

    pub fn send_at(&self) -> Time {
        if self.due.is_empty() { self.turn_at } else { Time(0) }
    }

    pub fn poll_transmit(
        &mut self,
        now: Time,
        (game, token): (Identity, &Token),
        (endpoints, connection): (&[SocketAddr], &Connection),
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        // An answer never puts off the next turn: it may be to a stranger's copy.
        if self.turn_at <= now {
            let mut others = endpoints.iter().filter(|it| !connection.is_replica(**it));
            let count = others.clone().count();
            let is_lap = RETRY * count as u32 > LONGEST_LAP * SIDE_BY_SIDE as u32
                && connection.hears_no_replica(now);
            let wait = match () {
                _ if now - self.started >= PATIENCE => SLOW_RETRY,
                _ if self.challenger.is_some() => RETRY,
                _ if is_lap => LONGEST_LAP / count as u32,
                _ => RETRY / count.clamp(1, SIDE_BY_SIDE) as u32,
            };
            // Several turns of a lap may fall into one of the game's frames.
            let began = if is_lap && now - self.turn_at < RETRY { self.turn_at } else { now };
            (self.turn, self.turn_at) = (self.turn + 1, began + wait + jitter(wait, entropy));
            let endpoint = *others.nth(self.turn.checked_rem(count)?)?;
            // On a short path, the request that follows a Redirect comes too soon to be answered.
            let last = self.asked.iter().rfind(|(_, it)| it.endpoint == endpoint);
            let route = last.map_or(connection.route(), |(_, it)| it.route);
            self.due.push_back(Ask { endpoint, route, cookie: None, follow_ups: FOLLOW_UPS });
        }
        let ask = self.due.pop_front()?;
        self.asked.retain(|(at, _)| now - *at < ANSWER_WITHIN);
        // Those that leave together need echoes of their own.
        let at =
            self.asked.back().map_or(now, |(last, _)| now.max(*last + Duration::from_millis(1)));
        self.asked.push_back((at, ask));
        let echo = Echo { attempt: self.attempt, sent_ms: clock_ms(at) };
        let (resumes, unanswered_route) = (Some(self.stamp), Some(ask.route));
        let body = Body { cookie: ask.cookie, resumes, unanswered_route };
        Request::new(echo, game, Some(connection.uplink.shard), token.encrypted)
            .write(body, &token.key, entropy, out);
        Some(ask.endpoint)
    }

    /// Refusals and dismissals are left to the login that follows.
    pub fn handle(&mut self, now: Time, echo: Echo, answer: Answer, connection: &mut Connection) {
        let asked = self.asked.iter_mut().rev().find(|(at, _)| clock_ms(*at) == echo.sent_ms);
        let Some((_, ask)) = asked else { return };
        let next = match answer {
            Answer::Redirect { route, .. } if route.version as u8 != ask.route => {
                Ask { route: route.version as u8, ..*ask }
            }
            Answer::Challenge { cookie, .. } => {
                self.challenger = Some(ask.endpoint);
                Ask { cookie: Some(cookie), ..*ask }
            }
            Answer::Welcome { stamp, route, address, .. }
                if stamp == self.stamp && route.endpoints.contains(&ask.endpoint) =>
            {
                connection.addresses.note_welcome(address);
                return connection.add_carrier(now, ask.endpoint, route);
            }
            _ => return,
        };
        if let Some(follow_ups) = std::mem::take(&mut ask.follow_ups).checked_sub(1) {
            self.due.push_back(Ask { follow_ups, ..next });
        }
    }
}
