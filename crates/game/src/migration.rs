//! Bringing a player of an earlier version of the game into the present one.

use bytemuck::{Pod, pod_read_unaligned};

use crate::{Game, MAX_COMMAND_BYTES};

/// A command as the engine keeps it: padded with zeros.
pub type CommandBytes = [u8; MAX_COMMAND_BYTES];

/// What a player of an earlier version becomes.
pub struct Migrated<G: Game> {
    /// Its state.
    pub state: G::State,
    /// Each of its pending commands in turn, or `None` for one that is lost.
    pub commands: Vec<Option<CommandBytes>>,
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
