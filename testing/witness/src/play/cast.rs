//! Who plays, how and when. All of it is drawn beforehand, so no client needs the API in a fault.

use std::ops::Range;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use surefoot_client::Token;

use crate::api::Api;
use crate::record::{MS, SECOND, now_us};

/// How long a session gets to come back at the end.
const READ_BACK_US: u64 = 8 * SECOND;
/// Long enough to show a join that is late, and a first pause that is too long.
const NEWCOMER_STAYS_US: u64 = 4 * SECOND;

/// A client that has no token yet: its number, its session, whether it is relayed, and its life.
type Part = (u32, u64, bool, (Role, Range<u64>));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Steady,
    /// Steady, while the backend teleports it.
    Commanded,
    /// Steady, while a stranger replays its packets.
    Copied,
    /// Crashes or leaves, above all around faults. Its successor knows only a token.
    Forgetful,
    /// Logs in again while its last client still plays.
    Twin,
    /// Makes inputs as fast as it may, and floods.
    Speeder,
    /// Sends rival payloads for a tick, to every server that it has known.
    Equivocator,
    /// Loses a fifth of its packets each way, and all of them now and then.
    Lossy,
    /// Logs in at the end, and leaves with its first state.
    Reader,
}

/// An odd count, so that each role is both direct and relayed.
const ROLES: [Role; 11] = {
    use Role::*;
    [
        Steady,
        Forgetful,
        Commanded,
        Copied,
        Twin,
        Equivocator,
        Steady,
        Speeder,
        Forgetful,
        Lossy,
        Steady,
    ]
};

/// One client, from its start to its end.
pub struct Life {
    pub client: u32,
    pub role: Role,
    pub token: Token,
    /// From the start of play.
    pub span_us: Range<u64>,
    pub says_goodbye: bool,
    pub seed: u64,
}

pub struct Cast {
    pub duration_us: u64,
    pub sessions: Vec<u64>,
    pub commanded: Vec<u64>,
    pub lives: Vec<Life>,
    rng: SmallRng,
}

impl Life {
    pub fn session(&self) -> u64 {
        self.token.session.0
    }
}

impl Cast {
    /// `moments_us` are when faults are expected. With `relays`, every other session uses them.
    pub fn draw(
        api: &Api,
        sessions: usize,
        duration_us: u64,
        moments_us: &[u64],
        relays: bool,
        seed: u64,
    ) -> Result<Cast> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut ids, mut commanded, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        for (index, role) in ROLES.into_iter().cycle().take(sessions).enumerate() {
            let session: u64 = rng.random();
            ids.push(session);
            commanded.extend((role == Role::Commanded).then_some(session));
            let spans = spans(role, duration_us, moments_us, &mut rng).into_iter();
            let lives = spans.map(|span| (role, span)).chain([read_back(duration_us)]);
            let relayed = relays && index % 2 == 1;
            parts.extend((0..).zip(lives).map(|(client, life)| (client, session, relayed, life)));
        }
        let mut cast = Cast { duration_us, sessions: ids, commanded, lives: vec![], rng };
        cast.admit(api, parts)?;
        Ok(cast)
    }

    /// Adds sessions that first log in within half a second of `at_us`, every other one by a relay.
    pub fn add_newcomers(&mut self, api: &Api, count: usize, at_us: u64) -> Result<()> {
        let mut parts = Vec::new();
        for index in 0..count {
            let (session, relayed) = (self.rng.random(), index % 2 == 1);
            let start_us = at_us + self.rng.random_range(0..500 * MS);
            let stay_us = start_us..self.duration_us.min(start_us + NEWCOMER_STAYS_US);
            self.sessions.push(session);
            parts.push((0, session, relayed, (Role::Steady, stay_us)));
            parts.push((1, session, relayed, read_back(self.duration_us)));
        }
        self.admit(api, parts)
    }

    fn admit(&mut self, api: &Api, mut parts: Vec<Part>) -> Result<()> {
        // A token bars the older ones, so each client's is issued after its forerunner's.
        parts.sort_by_key(|part| part.0);
        for (client, session, relayed, (role, span_us)) in parts {
            if self.lives.last().is_some_and(|last| last.client != client) {
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
            let valid_s = self.duration_us / SECOND + 3600;
            let body =
                json!({"session": session.to_string(), "relayed": relayed, "valid_s": valid_s});
            let answer = api.insist("tokens", Some(&body), now_us() + 5 * SECOND)?;
            let token = answer["token"].as_str().and_then(|text| text.parse().ok());
            let token = token.context("the API's token does not parse")?;
            let (says_goodbye, seed) = (self.rng.random_ratio(1, 3), self.rng.random());
            self.lives.push(Life { client, role, token, span_us, says_goodbye, seed });
        }
        Ok(())
    }
}

fn read_back(duration_us: u64) -> (Role, Range<u64>) {
    (Role::Reader, duration_us + 100 * MS..duration_us + READ_BACK_US)
}

fn spans(role: Role, duration_us: u64, moments_us: &[u64], rng: &mut SmallRng) -> Vec<Range<u64>> {
    let (mut spans, mut start) = (Vec::new(), rng.random_range(0..SECOND));
    if !matches!(role, Role::Forgetful | Role::Twin) {
        return std::iter::once(start..duration_us).collect();
    }
    loop {
        let mut end = start + rng.random_range(SECOND..6 * SECOND);
        if let Some(moment) = moments_us.iter().find(|it| (start + 500 * MS..end).contains(it)) {
            end = moment - 50 * MS + rng.random_range(0..450 * MS);
        }
        let next = match role {
            Role::Twin => end,
            // The longest absence outlasts the 5 s after which a silent session is closed.
            _ => end + [0, 0, 0, 300 * MS, 1500 * MS, 5500 * MS][rng.random_range(0..6)],
        };
        if next + SECOND > duration_us {
            break;
        }
        spans.push(start..if role == Role::Twin { end + SECOND } else { end });
        start = next;
    }
    spans.push(start..duration_us);
    spans
}
