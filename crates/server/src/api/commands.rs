//! A player's commands, as the API and a backup show them.

use serde::{Deserialize, Serialize};
use surefoot_game::{MAX_COMMAND_BYTES, SessionId, Tick};
use surefoot_node::commands::{CommandLog, Lineage, Outcome, Receipt};
use utoipa::ToSchema;

use super::{Commanded, decimal};

/// All that is kept of one player's commands. Each list is oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Commands {
    /// The latest of those that the state reflects.
    pub applied: Vec<PastCommand>,
    /// Those that wait for the next step.
    pub pending: Vec<PendingCommand>,
    /// Those whose effect a restore has undone, and that have not been sent again.
    pub lost: Vec<PastCommand>,
    /// For each era, the last applied command that is no longer listed.
    #[serde(default)]
    pub forgotten: Vec<Commanded>,
    /// The hashes of the keys of those that were pending at a new era, applied just before a loss, or sent again.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub carried: Vec<KeyHash>,
    /// Names the cluster in which this history began. The receipts of its commands have the same.
    #[serde(default)]
    #[schema(value_type = u32)]
    pub lineage: Lineage,
    /// Receipts that carried and lost commands were given, by which a restore recognises them.
    #[serde(default)]
    pub earlier: Vec<EarlierReceipt>,
}

/// A receipt that no longer says where its command is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EarlierReceipt {
    /// The first 16 bytes of the BLAKE3 hash of the command's key, in hex.
    #[schema(value_type = String)]
    pub key_hash: KeyHash,
    /// The answer that confirmed it then.
    pub receipt: Commanded,
}

/// The first 16 bytes of the BLAKE3 hash of a command's key, in hex.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyHash(#[serde(with = "hex")] pub [u8; 16]);

/// A command as the backend recorded it when it was confirmed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ConfirmedCommand {
    /// Whose it was.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Its idempotency key.
    pub key: String,
    /// The answer that confirmed it.
    pub receipt: Commanded,
}

/// What has become of a confirmed command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CommandOutcome {
    /// The player's state reflects it.
    Applied,
    /// It waits for the player's next step.
    Pending,
    /// The state does not reflect it, and will not unless it is sent again.
    Lost,
}

impl From<Outcome> for CommandOutcome {
    fn from(outcome: Outcome) -> CommandOutcome {
        match outcome {
            Outcome::Applied => CommandOutcome::Applied,
            Outcome::Pending => CommandOutcome::Pending,
            Outcome::Lost => CommandOutcome::Lost,
        }
    }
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
        self.applied.len()
            + self.pending.len()
            + self.lost.len()
            + self.forgotten.len()
            + self.carried.len()
            + self.earlier.len()
    }
}

impl From<(Receipt, Lineage)> for Commanded {
    fn from((Receipt { tick, number }, lineage): (Receipt, Lineage)) -> Commanded {
        Commanded { tick, number, lineage: Some(lineage) }
    }
}

impl From<Commanded> for Receipt {
    fn from(Commanded { tick, number, .. }: Commanded) -> Receipt {
        Receipt { tick, number }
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
        let earlier = |(key, receipt): (u128, (Receipt, Lineage))| EarlierReceipt {
            key_hash: KeyHash(key.to_le_bytes()),
            receipt: receipt.into(),
        };
        Commands {
            applied: log.applied.into_iter().map(PastCommand::from).collect(),
            pending: log.pending.into_iter().map(pending).collect(),
            lost: log.lost.into_iter().map(PastCommand::from).collect(),
            forgotten: log
                .forgotten
                .iter()
                .map(|&Receipt { tick, number }| Commanded { tick, number, lineage: None })
                .collect(),
            carried: log.carried.iter().map(|key| KeyHash(key.to_le_bytes())).collect(),
            lineage: log.lineage,
            earlier: log.earlier.into_iter().map(earlier).collect(),
        }
    }
}

impl From<&Commands> for CommandLog {
    fn from(commands: &Commands) -> CommandLog {
        let past = |&PastCommand { key_hash, tick, number }| {
            (u128::from_le_bytes(key_hash), Receipt { tick, number })
        };
        let pending = |it: &PendingCommand| (u128::from_le_bytes(it.key_hash), it.hex);
        let earlier = |&EarlierReceipt { key_hash: KeyHash(key), receipt }: &_| {
            (u128::from_le_bytes(key), (receipt.into(), receipt.lineage.unwrap_or_default()))
        };
        CommandLog {
            applied: commands.applied.iter().map(past).collect(),
            pending: commands.pending.iter().map(pending).collect(),
            lost: commands.lost.iter().map(past).collect(),
            forgotten: commands.forgotten.iter().map(|&receipt| receipt.into()).collect(),
            carried: commands.carried.iter().map(|key| u128::from_le_bytes(key.0)).collect(),
            lineage: commands.lineage,
            earlier: commands.earlier.iter().map(earlier).collect(),
        }
    }
}

/// What stands for an idempotency key inside the cluster, and in its lists of commands.
pub fn hash_key(key: &str) -> u128 {
    let mut hash = [0; 16];
    hash.copy_from_slice(&blake3::hash(key.as_bytes()).as_bytes()[..16]);
    u128::from_le_bytes(hash)
}
