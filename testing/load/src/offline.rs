//! Players who are in the world before the run begins. Each one's state follows from its ID, so
//! that nobody has to remember millions of them.

use std::ops::Range;

use surefoot_game::{Era, Playtest, SessionId, Tick};

use crate::Scenario;
use crate::scenario::{Ids, Population, Span};

/// Far from the IDs that any population counts from by default.
const FIRST_ID: u64 = 0x0ff1 << 48;
/// The virtual users in which offline players come back, as a share of the run's sessions.
const RETURNING_SHARE: f64 = 0.01;
const FEWEST_RETURNING_USERS: f64 = 4.0;

/// So many offline players.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfflinePlayers(pub u32);

impl OfflinePlayers {
    /// Their IDs.
    pub fn ids(self) -> Range<u64> {
        FIRST_ID..FIRST_ID + u64::from(self.0)
    }

    /// The tick that an import gives a player in this era. The first belongs to the state before it.
    pub fn tick(era: Era) -> Tick {
        era.first_tick() + 1
    }

    /// The state that one of them was left in. It is not a new player's.
    pub fn state<G: Playtest>(game: &G, session: SessionId) -> G::State {
        let mut state = game.spawn(session);
        game.command(&mut state, &game.sample_command(session.0));
        state
    }

    /// Adds the population `offline` to a run of `sessions`: all through the run, players who
    /// were offline log in, play for a second or two, and make room for the next.
    pub fn add_logins_to(self, scenario: &mut Scenario, sessions: u32) {
        if self.0 > 0 {
            scenario.populations.push(Population {
                name: "offline".into(),
                share: RETURNING_SHARE.max(FEWEST_RETURNING_USERS / f64::from(sessions)),
                ids: Ids::Sequential,
                id_start: Some(FIRST_ID),
                stay_s: Some(Span::between(1.0, 2.0)),
                ..Population::default()
            });
        }
    }
}
