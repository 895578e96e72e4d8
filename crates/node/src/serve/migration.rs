//! The one place where a player of an earlier version of the game is migrated.
//!
//! It happens when the state is needed, and not before. The result is logged only if the player then
//! comes into memory. Otherwise the old bytes stay, and give the same result again.
//!
//! A patch may also keep the version, and yet forbid a state. So each release validates a player once.

use std::task::Poll;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Migrated};
use surefoot_wire::Slot;

use super::quarantine;
use super::serving::Serving;
use super::store::reads::Found;
use crate::admin::{Failure, Request};
use crate::context::Context;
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
    let session = serving.session_of(found);
    // Its migration may have ended a server.
    if has_failed(serving, session) {
        return Err(Failed);
    }
    let outcome = session.migrated(&serving.cx.env.game, &serving.cx.env.guard);
    outcome.map_err(|incident| fail(serving, *incident))
}

/// An import as it would be from a backup of the cluster's version, if the player needs that.
///
/// A player's state and pending commands are all of one version, and those commands outlive a restore.
pub(super) fn of_import<G: Game>(
    serving: &mut Serving<G>,
    request: &Request,
    found: &Found<G>,
) -> Option<Request> {
    let &Request::Import {
        session: id,
        tick,
        ref state,
        ref commands,
        after,
        since,
        earlier_version,
        may_migrate: true,
        quarantined,
        oldest_token_unix_ms,
    } = request
    else {
        return None;
    };
    let session = serving.session_of(found);
    if earlier_version? >= serving.cx.env.cluster.game.version
        || earlier_version == session.earlier_version()
        || session.commands().is_none()
        || !commands.is_plausible()
    {
        return None;
    }
    let (mut backup, mut commands) = (Session::tombstone(id), commands.clone());
    backup.set_state_bytes(earlier_version, state).ok()?;
    backup.change_commands(|log| log.pending.clone_from(&commands.pending));
    // A player whose present state was merely refused has shown nothing of this migration.
    let incident = serving.replica.sessions.quarantine.incidents.get(&id);
    let is_refused =
        session.earlier_version().is_none() && incident.is_some_and(|it| it.cause == Cause::Error);
    if !is_refused && has_failed(serving, &backup) {
        return None;
    }
    // After a failure the old bytes are imported, and whoever next needs them meets that failure.
    let migrated = backup.migrated(&serving.cx.env.game, &serving.cx.env.guard).ok()??;
    let state = if state.is_empty() { Vec::new() } else { bytes_of(&migrated.state).to_vec() };
    // A repeat must find nothing to change, even if the first has left no command pending.
    let is_repeat = session.earlier_version().is_none()
        && session.is_deleted == state.is_empty()
        && session.state_bytes() == bytes_of(&migrated.state);
    // This notes the receipts that the backend has, before a loss renumbers those that stay.
    commands.leave_era(tick);
    commands.migrate_pending(tick, &migrated.commands);
    let import = Request::Import {
        session: id,
        tick,
        state,
        commands,
        after,
        since,
        earlier_version: None,
        may_migrate: true,
        quarantined,
        oldest_token_unix_ms,
    };
    (session.has_pending_commands() || is_repeat).then_some(import)
}

pub(super) fn has_failed<G: Game>(serving: &Serving<G>, session: &Session<G>) -> bool {
    let incident = serving.replica.sessions.quarantine.incidents.get(&session.id);
    session.earlier_version().is_some() && incident.is_some_and(|it| it.call == Call::Migrate)
}

fn fail<G: Game>(serving: &mut Serving<G>, incident: Incident) -> Failed {
    quarantine::quarantine(serving, incident);
    Failed
}

/// [`Serving::enter`], with what [`attempt`] has made of the player.
pub(super) fn enter<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
    migrated: Option<Migrated<G>>,
) -> Option<Slot> {
    let slot = serving.enter(found)?;
    if let Some(Migrated { state, commands }) = migrated {
        // A migration alone does not have the row rewritten, and a later version could then apply
        // a command that the backend was told is lost. This only raises the revision.
        if commands.contains(&None) {
            serving.change(slot, Change::Rest);
        }
        let mut packed = Vec::new();
        pack_state(&state, &mut packed);
        serving.change(slot, Change::Migrate { state: &packed, commands });
    }
    Some(slot)
}

/// Logs which commands a migration loses, and leaves the old state. A backend that is told of a loss
/// makes up for it, so no later version may apply that command.
pub(super) fn log_losses<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
    migrated: &Migrated<G>,
) -> Result<(), Failure> {
    if migrated.commands.contains(&None) {
        let slot = serving.enter(found).ok_or(Failure::Busy)?;
        let are_lost = migrated.commands.iter().map(Option::is_none).collect();
        serving.change(slot, Change::LoseCommands(are_lost));
    }
    Ok(())
}

/// Brings a player into memory with a state that this release allows, or else quarantines it.
/// `None` if its waiting commands need another turn, which the client's repeat will give them.
pub(super) fn enter_to_play<G: Game>(
    serving: &mut Serving<G>,
    found: Found<G>,
) -> Result<Option<Slot>, Failure> {
    let migrated = attempt(serving, &found).map_err(|_| Failure::Quarantined)?;
    let session = serving.session_of(&found);
    if migrated.is_none() && session.allowed_by != serving.cx.env.release {
        match validate(&session.duplicate(), serving.cx) {
            Ok(Poll::Ready(())) => {}
            Ok(Poll::Pending) => return Ok(None),
            Err(incident) => {
                quarantine::quarantine(serving, *incident);
                return Err(Failure::Quarantined);
            }
        }
    }
    let slot = enter(serving, found, migrated).ok_or(Failure::Busy)?;
    note_allowed(serving, slot);
    Ok(Some(slot))
}

/// A state also passes if its waiting commands mend it, as a teleport out of a new wall does.
fn validate<G: Game>(session: &Session<G>, cx: &mut Context<G>) -> Result<Poll<()>, Box<Incident>> {
    let (game, guard) = (&*cx.env.game, &*cx.env.guard);
    let verdict = session.validate(&session.state, game, guard);
    if verdict.is_ok() || !session.has_pending_commands() {
        return verdict.map(Poll::Ready);
    }
    match cx.command_runs.advance((game, guard), cx.env.now, session, Call::Filler)? {
        Some(commanded) => session.validate(&commanded.state, game, guard).map(Poll::Ready),
        None => Ok(Poll::Pending),
    }
}

/// For a state that this release has validated, or has made itself.
pub(super) fn note_allowed<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let release = serving.cx.env.release;
    if serving.session(slot).allowed_by != release {
        serving.change(slot, Change::Allow(release));
    }
}
