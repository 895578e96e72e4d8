//! Whether a command that expires is taken.

use surefoot_game::fixed::mix;
use surefoot_game::{Game, WorldTime};

use crate::admin::Request;
use crate::serve::serving::Serving;
use crate::state::done_acts::ActKey;
use crate::state::entry::Entry;

/// Gives the plain command, or else a question for the receipt that an earlier copy may have.
///
/// An online player steps within the grace, so a command that is taken now never waits for a login.
pub(in crate::serve) fn judge<G: Game>(
    serving: &mut Serving<G>,
    time: WorldTime,
    request: Request,
) -> Request {
    let Request::ExpiringCommand { session, key, bytes, expires } = request else { return request };
    let words = [session.0, key as u64, (key >> 64) as u64, expires.0];
    let refusal = ActKey::of_refusal(words.into_iter().fold(0, |hash, it| mix(hash ^ it)));
    if time < expires && !serving.replica.sessions.done_acts.contains(refusal) {
        if serving.find(session).is_some_and(|slot| serving.session(slot).playing) {
            return Request::Command { session, key, bytes };
        }
        // The backend takes the refusal for final, and a late copy may find the player online.
        serving.replica.record(&Entry::ActDone(refusal));
    }
    Request::Receipt { session, key }
}
