//! Trying a new version of the game on a saved player, as a leader would after the patch.

use surefoot_game::bytemuck::pod_read_unaligned;
use surefoot_game::{Game, SessionId};

use crate::admin::Player;
use crate::game::guard::Guard;
use crate::incident::{Call, Incident};
use crate::map::Cluster;
use crate::state::session::Session;
use crate::store::Row;

/// A saved player, as the new version reads it.
pub struct SavedPlayer<G: Game>(Session<G>);

impl<G: Game> SavedPlayer<G> {
    /// `patched` is the cluster as the patch would leave it. `None` if that could not read the row.
    pub fn from_row(row: &Row, patched: &Cluster) -> Option<Self> {
        Session::from_row(row, patched).ok().map(SavedPlayer)
    }

    /// The same for the state of an online player, which is of this `version`.
    pub fn online(id: SessionId, version: u32, state: &[u8], patched: &Cluster) -> Option<Self> {
        let mut session = Session::tombstone(id);
        session.set_state_bytes((version < patched.game.version).then_some(version), state).ok()?;
        session.is_deleted = state.is_empty();
        Some(SavedPlayer(session))
    }

    /// The same for a player in a leader's memory, with its pending commands.
    pub fn resident(player: &Player, version: u32, patched: &Cluster) -> Option<Self> {
        let mut saved = match player.state.is_empty() && version >= patched.game.version {
            true => SavedPlayer(Session::tombstone(player.session)),
            false => SavedPlayer::online(player.session, version, &player.state, patched)?,
        };
        if let Some(commands) = &player.commands {
            saved.0.change_commands(|log| log.pending.clone_from(&commands.pending));
        }
        Some(saved)
    }

    /// Who it is.
    pub fn id(&self) -> SessionId {
        self.0.id
    }

    /// Whether it was deleted, and has no command that a patch would migrate.
    pub fn has_nothing_to_try(&self) -> bool {
        self.0.is_deleted && !(self.needs_migration() && self.0.has_pending_commands())
    }

    /// Whether a leader would migrate it, and so find out by itself if that fails.
    pub fn needs_migration(&self) -> bool {
        self.0.earlier_version().is_some()
    }

    /// Migrates and validates it. Returns how many of its pending commands would be lost.
    pub fn try_with(&self, game: &G, guard: &Guard) -> Result<usize, Box<Incident>> {
        if let Some(migrated) = self.0.migrated(game, guard)? {
            return Ok(migrated.commands.iter().filter(|it| it.is_none()).count());
        }
        let mut state = self.0.state;
        let mut verdict = self.0.validate(&state, game, guard);
        // As at a login, a state also passes if its waiting commands mend it.
        if verdict.is_err() && self.0.has_pending_commands() {
            for (_, bytes) in self.0.commands().into_iter().flat_map(|it| &it.pending) {
                let command = pod_read_unaligned(&bytes[..size_of::<G::Command>()]);
                guard.run_uncharged(self.id(), Call::Migrate, || {
                    game.command(&mut state, &command)
                })?;
            }
            verdict = self.0.validate(&state, game, guard);
        }
        verdict.map(|()| 0)
    }
}
