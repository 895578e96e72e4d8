//! The one place where a player of an earlier version of the game is migrated.
//!
//! It happens when the state is needed, and not before. The result is logged only if the player then
//! comes into memory. Otherwise the old bytes stay, and give the same result again.

use surefoot_game::{Game, Migrated};
use surefoot_wire::Slot;

use super::quarantine;
use super::reads::Found;
use super::serving::Serving;
use crate::incident::Call;
use crate::state::entry::Change;
use crate::state::packing::pack_state;

/// The player keeps its old state, and is in quarantine.
pub(super) struct Failed;

/// What a player would become, or `None` if it is of the cluster's version already.
pub(super) fn attempt<G: Game>(
    serving: &mut Serving<G>,
    found: &Found<G>,
) -> Result<Option<Migrated<G>>, Failed> {
    let (session, env) = (serving.session_of(found), &serving.cx.env);
    let incident = serving.replica.sessions.quarantine.incidents.get(&session.id);
    // Its migration may have ended a server.
    if session.earlier_version().is_some() && incident.is_some_and(|it| it.call == Call::Migrate) {
        return Err(Failed);
    }
    session.migrated(&env.game, &env.guard).map_err(|incident| {
        quarantine::quarantine(serving, *incident);
        Failed
    })
}

/// [`Serving::enter`], with what [`attempt`] has made of the player.
pub(super) fn enter<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
    migrated: Option<Migrated<G>>,
) -> Option<Slot> {
    let slot = serving.enter(found)?;
    if let Some(Migrated { state, commands }) = migrated {
        let mut packed = Vec::new();
        pack_state(&state, &mut packed);
        serving.change(slot, Change::Migrate { state: &packed, commands });
    }
    Some(slot)
}
