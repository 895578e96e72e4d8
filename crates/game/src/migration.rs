//! Bringing a player of an earlier version of the game into the present one.

use bytemuck::{Pod, bytes_of, pod_read_unaligned};

use crate::{Game, MAX_COMMAND_BYTES, SessionId};

/// A command as the engine keeps it: padded with zeros.
pub type CommandBytes = [u8; MAX_COMMAND_BYTES];

/// What a player of an earlier version becomes.
pub struct Migrated<G: Game> {
    /// Its state.
    pub state: G::State,
    /// Each of its pending commands in turn, or `None` for one that is lost.
    pub commands: Vec<Option<CommandBytes>>,
}

impl<G: Game> Migrated<G> {
    /// Runs the game's migrations, and has it validate the result.
    pub fn from_version<'a>(
        game: &G,
        version: u32,
        session: SessionId,
        state: &[u8],
        commands: impl Iterator<Item = &'a CommandBytes>,
    ) -> Result<Self, String> {
        let state = game.migrate(version, session, state)?;
        game.validate(&state)?;
        let padded = |command: G::Command| {
            std::array::from_fn(|at| bytes_of(&command).get(at).copied().unwrap_or(0))
        };
        let commands = commands.map(|old| game.migrate_command(version, old).map(padded));
        Ok(Migrated { state, commands: commands.collect() })
    }
}

/// Reads an earlier version's state or command as the type that it had then. Any bytes beyond
/// that type must be padding.
pub fn decode<T: Pod>(bytes: &[u8]) -> Result<T, String> {
    match bytes.split_at_checked(size_of::<T>()) {
        Some((value, rest)) if rest.iter().all(|it| *it == 0) => Ok(pod_read_unaligned(value)),
        _ => {
            let (name, size) = (std::any::type_name::<T>(), size_of::<T>());
            Err(format!("{} bytes are no `{name}`, which has {size}", bytes.len()))
        }
    }
}
