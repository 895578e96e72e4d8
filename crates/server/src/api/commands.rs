//! A player's commands, as the API and a backup show them.

use serde::{Deserialize, Serialize};
use surefoot_game::{MAX_COMMAND_BYTES, SessionId, Tick};
use surefoot_node::commands::{CommandLog, Receipt};
use utoipa::ToSchema;

use super::decimal;

/// All that is kept of one player's commands. Each list is oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Commands {
    /// The latest of those that the state reflects.
    pub applied: Vec<PastCommand>,
    /// Those that wait for the next step.
    pub pending: Vec<PendingCommand>,
    /// Those whose effect a restore has undone, and that have not been sent again.
    pub lost: Vec<PastCommand>,
}

/// A command that was applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PastCommand {
    /// The first 16 bytes of the BLAKE3 hash of its key, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub key_hash: [u8; 16],
    /// The first state that showed it.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// Its number among the player's commands.
    pub number: u64,
}

/// A command that waits for the player's next step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingCommand {
    /// The first 16 bytes of the BLAKE3 hash of its key, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub key_hash: [u8; 16],
    /// Its bytes, padded with zeros.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub hex: [u8; MAX_COMMAND_BYTES],
}

/// A confirmed command whose effect a restore has undone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostCommand {
    /// Whose it was.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Which it was.
    pub command: PastCommand,
}

impl Commands {
    /// How many commands it lists in all.
    pub fn count(&self) -> usize {
        self.applied.len() + self.pending.len() + self.lost.len()
    }
}

impl From<(u128, Receipt)> for PastCommand {
    fn from((key, Receipt { tick, number }): (u128, Receipt)) -> PastCommand {
        PastCommand { key_hash: key.to_le_bytes(), tick, number }
    }
}

impl From<CommandLog> for Commands {
    fn from(log: CommandLog) -> Commands {
        let pending = |(key, hex): (u128, _)| PendingCommand { key_hash: key.to_le_bytes(), hex };
        Commands {
            applied: log.applied.into_iter().map(PastCommand::from).collect(),
            pending: log.pending.into_iter().map(pending).collect(),
            lost: log.lost.into_iter().map(PastCommand::from).collect(),
        }
    }
}

impl From<&Commands> for CommandLog {
    fn from(commands: &Commands) -> CommandLog {
        let past = |&PastCommand { key_hash, tick, number }| {
            (u128::from_le_bytes(key_hash), Receipt { tick, number })
        };
        let pending = |it: &PendingCommand| (u128::from_le_bytes(it.key_hash), it.hex);
        CommandLog {
            applied: commands.applied.iter().map(past).collect(),
            pending: commands.pending.iter().map(pending).collect(),
            lost: commands.lost.iter().map(past).collect(),
            pending_from_backup: 0,
        }
    }
}
