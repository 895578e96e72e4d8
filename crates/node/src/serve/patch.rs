//! What a leader does with its players while the world is closed for a patch.

use surefoot_game::Game;
use surefoot_wire::notice::Notice;

use super::input::reply::reply;
use super::login::handshake;
use super::serving::Serving;
use crate::state::entry::{Change, Entry};

/// Ends every connection with its last state, and all that waits for the store. A client that
/// misses the notice learns the same from its next login. Called about once a tick.
pub fn keep_closed<G: Game>(serving: &mut Serving<G>) {
    if !serving.cx.vitals.is_patching {
        return serving.players.has_shared_states = false;
    }
    let playing = serving.replica.sessions.iter().filter(|(_, it)| it.playing);
    for slot in Vec::from_iter(playing.map(|(slot, _)| slot)) {
        let connection = serving.session(slot).connection;
        reply(serving, slot);
        handshake::close(serving, slot, Change::Rest);
        serving.notify_when_committed(connection, &Notice::Patching);
    }
    serving.players.census = Default::default();
    let requests = std::mem::take(&mut serving.players.reads).into_requests();
    requests.for_each(|id| serving.say_busy(id));
}

/// Logs every state, since the next build could not make the steps that followers have deferred.
pub fn share_states<G: Game>(serving: &mut Serving<G>) {
    keep_closed(serving);
    if !std::mem::replace(&mut serving.players.has_shared_states, true) {
        let slots = Vec::from_iter(serving.replica.sessions.iter().map(|(slot, _)| slot));
        slots.into_iter().for_each(|slot| serving.replica.share_state(slot));
        serving.replica.record(&Entry::ForgetInputs);
    }
}
