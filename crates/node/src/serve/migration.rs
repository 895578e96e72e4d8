//! The one place where a player of an earlier version of the game is migrated.
//!
//! It happens when the state is needed, and not before. The result is logged only if the player then
//! comes into memory. Otherwise the old bytes stay, and give the same result again.

use surefoot_game::{CommandBytes, Game, Migrated};
use surefoot_wire::Slot;

use super::quarantine;
use super::reads::Found;
use super::serving::Serving;
use crate::incident::{Call, Cause, Incident};
use crate::state::entry::Change;
use crate::state::packing::pack_state;
use crate::state::session::Session;

/// The player keeps its old state, and is in quarantine.
pub(super) struct Failed;

/// What a player would become, or `None` if it is of the cluster's version already.
pub(super) fn attempt<G: Game>(
    serving: &mut Serving<G>,
    found: &Found<G>,
) -> Result<Option<Migrated<G>>, Failed> {
    let (session, env) = (serving.session_of(found), &serving.cx.env);
    let Some(version) = session.earlier_version() else { return Ok(None) };
    let (id, call) = (session.id, Call::Migrate);
    // It may have ended a server.
    if serving.replica.sessions.quarantine.incidents.get(&id).is_some_and(|it| it.call == call) {
        return Err(Failed);
    }
    let state = session.state_bytes();
    let migrate = || Migrated::from_version(&*env.game, version, id, state, pending(session));
    let incident = match env.guard.run(id, call, migrate) {
        Ok(Ok(migrated)) => return Ok(Some(migrated)),
        Ok(Err(why)) => Incident::new(id, Cause::Error, call, &why),
        Err(incident) => *incident,
    };
    quarantine::quarantine(serving, incident);
    Err(Failed)
}

fn pending<G: Game>(session: &Session<G>) -> impl Iterator<Item = &CommandBytes> {
    session.commands().into_iter().flat_map(|log| &log.pending).map(|(_, bytes)| bytes)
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
