//! Deleting a player, and starting it afresh if it comes back.
//!
//! The session stays as a tombstone, in the log and then in the store. Without one, a salvaged
//! replica could bring the player back, and a new player of that ID would use its ticks again.

use surefoot_game::Game;
use surefoot_game::bytemuck::bytes_of;
use surefoot_wire::Slot;

use super::kick;
use crate::admin::Failure;
use crate::serve::serving::Serving;
use crate::serve::store::reads::Found;
use crate::serve::{migration, quarantine};
use crate::state::entry::Change;

/// A late copy of the request must not delete a player who has started anew since.
pub(in crate::serve) fn delete<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    key: u128,
) -> Result<(), Failure> {
    let id = serving.session(slot).id;
    if serving.session(slot).receipt(key).is_none() {
        tracing::info!(session = id.0, "deleting a player");
        // A takeover may cut the log after any entry, and a repeat skips all this once it finds the key.
        kick::bar_logins(serving, slot)?;
        serving.give_lineage(slot);
        serving.change(slot, Change::Delete { key });
    }
    // The record of an incident holds some of the player's inputs.
    if serving.session(slot).is_deleted {
        quarantine::end_quarantine(serving, id);
    }
    Ok(())
}

/// Brings a player who has no state into memory with a new player's, or else quarantines it. Nothing
/// else in a leader runs the game's `spawn`.
pub(in crate::serve) fn enter_afresh<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
) -> Result<Slot, Failure> {
    // This comes first, since a player who is refused must not be lifted into the present era.
    let new = quarantine::spawn(serving, serving.session_of(&found).id);
    let mut new = new.ok_or(Failure::Quarantined)?;
    new.allowed_by = serving.cx.env.release;
    if let Found::New(_) = found {
        return serving.enter(Found::New(&new)).ok_or(Failure::Busy);
    }
    let migrated = migration::attempt(serving, &found).map_err(|_| Failure::Quarantined)?;
    let slot = migration::enter(serving, found, migrated).ok_or(Failure::Busy)?;
    let commands = serving.session(slot).commands().cloned();
    // A deletion leaves its key. Without one, the player was only kicked before it ever played.
    let (skips_tick, state) = (commands.is_some(), bytes_of(&new.state));
    let commands = commands.unwrap_or_default().into();
    serving.change(slot, Change::Restore { skips_tick, state, commands, earlier_version: None });
    migration::note_allowed(serving, slot);
    serving.reset_local(slot);
    Ok(slot)
}
