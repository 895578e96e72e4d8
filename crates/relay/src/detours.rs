//! Going round a leader that this relay cannot reach: a follower then carries the packets.
//!
//! Players' packets only raise the doubt, since anyone can send those. Queries settle it. They make
//! the round trip, so they find a cut in either direction, and a slow worker still answers them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::Time;

const ASK_EVERY: Duration = Duration::from_millis(25);
/// A worker is out of reach once so many queries in a row have brought no answer.
const MOST_UNANSWERED: u32 = 8;
/// A check ends when no packet has been meant for its worker for this long.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Detours {
    /// Only workers that the map names get here.
    checks: BTreeMap<SocketAddr, Check>,
}

struct Check {
    asked_at: Time,
    unanswered: u32,
    wanted_at: Time,
}

impl Detours {
    /// Someone is waiting for an answer from the leader of this route.
    pub fn doubt(&mut self, now: Time, route: &[SocketAddr]) {
        for endpoint in route {
            let check = Check { asked_at: now, unanswered: 0, wanted_at: now };
            self.checks.entry(*endpoint).or_insert(check).wanted_at = now;
        }
    }

    /// The first endpoint of `route` that is within reach, or else its leader.
    #[inline]
    pub fn next_hop(&mut self, now: Time, route: &[SocketAddr]) -> Option<SocketAddr> {
        let mut is_within_reach = |endpoint| {
            self.checks.get_mut(endpoint).is_none_or(|check| {
                check.wanted_at = now;
                check.unanswered <= MOST_UNANSWERED
            })
        };
        route.iter().find(|endpoint| is_within_reach(*endpoint)).or(route.first()).copied()
    }

    pub fn handle_answer(&mut self, from: SocketAddr) {
        self.checks.remove(&from);
    }

    /// The workers that are due a query.
    pub fn poll_queries(&mut self, now: Time) -> Vec<SocketAddr> {
        self.checks.retain(|_, check| now - check.wanted_at < FORGET_AFTER);
        let due = self.checks.iter_mut().filter(|(_, check)| now - check.asked_at >= ASK_EVERY);
        let ask = |(endpoint, check): (&SocketAddr, &mut Check)| {
            (check.asked_at, check.unanswered) = (now, check.unanswered.saturating_add(1));
            *endpoint
        };
        due.map(ask).collect()
    }
}
