//! Barring a player's tokens and clients.
//!
//! A bar is a date, because backends make tokens without asking the cluster. Only setting it needs
//! a clock: a login compares it with the token, and never changes it.

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::join::{Dismissal, Stamp};
use surefoot_wire::notice::Notice;

use super::serving::Serving;
use crate::admin::Failure;
use crate::state::entry::Change;
use crate::wall_clock::unissued_at;

/// A copy of the request that comes after a later kick must spare a player who has come back since.
pub(super) fn kick<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    asked_unix_ms: u64,
) -> Result<(), Failure> {
    match sound_bar(serving, slot) >= unissued_at(asked_unix_ms) {
        true => Ok(()),
        false => bar_logins(serving, slot),
    }
}

/// Refuses every token that the player has been given so far, and every client that has logged in.
pub(super) fn bar_logins<G: Game>(serving: &mut Serving<G>, slot: Slot) -> Result<(), Failure> {
    let today = serving.cx.env.wall_clock.unix_ms(serving.cx.env.now).ok_or(Failure::Busy)?;
    let unix_ms = unissued_at(today).max(sound_bar(serving, slot));
    dismiss_and_bar(serving, slot, unix_ms);
    Ok(())
}

/// The player's bar, or 0 if most clocks were ahead when that was set. A new kick then replaces it.
fn sound_bar<G: Game>(serving: &Serving<G>, slot: Slot) -> u64 {
    let (env, bar) = (&serving.cx.env, serving.session(slot).barred_before_unix_ms);
    if env.wall_clock.is_far_ahead(env.now, bar) { 0 } else { bar }
}

fn dismiss_and_bar<G: Game>(serving: &mut Serving<G>, slot: Slot, unix_ms: u64) {
    let session = serving.session(slot);
    let connection = session.connection;
    // Only once for each login, since it supersedes tokens by another millisecond.
    if session.dismissal_of(session.last_login) != Some(Dismissal::Kicked) {
        serving.change(slot, Change::Kick);
    }
    let stamp = Stamp { epoch: serving.epoch, at_ns: serving.cx.env.now.0 + 1 };
    serving.change(slot, Change::Dismiss(stamp, Dismissal::Kicked));
    // This comes last, so that a kick which a takeover cuts short is not taken for done.
    serving.change(slot, Change::Bar { unix_ms });
    serving.notify_when_committed(connection, &Notice::Kicked);
}
