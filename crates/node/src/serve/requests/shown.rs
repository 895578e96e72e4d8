//! A session as the API shows it.

use surefoot_game::Game;
use surefoot_wire::Slot;

use crate::admin::{Failure, Player};
use crate::serve::serving::Serving;
use crate::state::session::Session;

pub(super) fn exported<G: Game>(serving: &Serving<G>, slot: Slot) -> Result<Player, Failure> {
    let session = serving.session(slot);
    let player = has_known_state(serving, slot).then(|| in_full(player_in(serving, slot), session));
    player.ok_or(Failure::Unreadable(session.id))
}

/// Not if its steps do not replay, or a damaged row may have a later state.
pub(super) fn has_known_state<G: Game>(serving: &Serving<G>, slot: Slot) -> bool {
    serving.session(slot).is_current() && !serving.players.local(slot).stored.has_damaged_row()
}

pub(super) fn player_in<G: Game>(serving: &Serving<G>, slot: Slot) -> Player {
    let strikes = serving.players.local(slot).strikes;
    Player { strikes, online: serving.is_online(slot), ..player(serving, serving.session(slot)) }
}

pub(super) fn player<G: Game>(serving: &Serving<G>, session: &Session<G>) -> Player {
    Player {
        session: session.id,
        tick: session.tick,
        fillers: session.fillers,
        online: false,
        quarantined: serving.replica.sessions.quarantine.holds(session.id),
        barred_before_unix_ms: session.bar(),
        oldest_token_unix_ms: session.oldest_token_unix_ms,
        strikes: 0,
        commands: None,
        state: state_of(session).to_vec(),
        earlier_version: session.earlier_version(),
    }
}

/// Empty for a deleted player.
pub(super) fn state_of<G: Game>(session: &Session<G>) -> &[u8] {
    if session.is_deleted { &[] } else { session.state_bytes() }
}

pub(super) fn in_full<G: Game>(player: Player, session: &Session<G>) -> Player {
    Player { commands: session.commands().cloned(), ..player }
}

pub(super) fn if_alive<G: Game>(player: Player, session: &Session<G>) -> Option<Player> {
    (!session.is_deleted).then(|| in_full(player, session))
}
