//! Which Joins a worker carries although they do not ask for it.
//!
//! An older client sends only to the first endpoint of its route, and takes another route only if its
//! version is higher. But a Welcome may name any route. So such a client is carried by a login whose
//! Welcome names the carrier first. It never tries the direct path after that, so this is kept for
//! those who have shown that they cannot reach the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{SessionId, Time};
use surefoot_wire::join::Attempt;

use crate::interval::Interval;

/// Each sends the client to the leader. One that can ask to be carried does so before it has had these.
const REDIRECTS: u8 = 3;
/// One that comes back this long after the first has tried the leader. On a long path it may yet be
/// answered there, but that login is then ahead of the carried one.
const PATIENCE: Duration = Duration::from_millis(350);
/// A client comes round to each endpoint within this. One that a full leader refuses waits for longer.
const LIFE: Duration = Duration::from_millis(1_500);

/// The rate limits on logins bound its size.
#[derive(Default)]
pub(crate) struct Redirected {
    /// Each attempt counts by itself, or a stranger could start the count again with recorded Joins.
    /// A Reset has no attempt: its login has yet to begin.
    logins: BTreeMap<(SessionId, Option<u64>), Tries>,
    sweep_timer: Interval,
}

struct Tries {
    count: u8,
    since: Time,
    at: Time,
}

impl Redirected {
    /// The leader has told this client to log in here.
    pub fn note_reset(&mut self, now: Time, session: SessionId) {
        self.note((session, None), Tries { count: REDIRECTS, since: now, at: now });
    }

    /// Notes a Join, and returns whether another Redirect would be in vain.
    pub fn is_in_vain(&mut self, now: Time, session: SessionId, attempt: Attempt) -> bool {
        let login = (session, Some(attempt.0));
        let known = [login, (session, None)].into_iter().filter_map(|it| self.logins.get(&it));
        let known = known.filter(|it| now - it.at < LIFE).max_by_key(|it| it.count);
        let (count, since) = known.map_or((0, now), |it| (it.count, it.since));
        self.note(login, Tries { count: REDIRECTS.min(count + 1), since, at: now });
        count == REDIRECTS || now - since >= PATIENCE
    }

    fn note(&mut self, login: (SessionId, Option<u64>), tries: Tries) {
        if self.sweep_timer.fire(tries.at, LIFE) {
            self.logins.retain(|_, it| tries.at - it.at < LIFE);
        }
        self.logins.insert(login, tries);
    }
}
