//! A player's commands, as the API and a backup show them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, MAX_COMMAND_BYTES, SessionId, Tick};
use surefoot_types::commands::{CommandLog, Crossing, Lineage, Outcome, Receipt};
use utoipa::ToSchema;

use super::{Commanded, decimal};

/// All that is kept of one player's commands. Each list is oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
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
    /// The hashes of the keys of those that were pending at a new era.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub carried: Vec<KeyHash>,
    /// Names the cluster in which this history began. The receipts of its commands have the same.
    #[serde(default)]
    #[schema(value_type = u32, format = Int64)]
    pub lineage: Lineage,
    /// Receipts that carried, resent, salvaged and lost commands were given, by which a restore recognises them.
    #[serde(default)]
    pub earlier: Vec<EarlierReceipt>,
    /// The hashes of the keys of those that were listed as lost, and then sent again.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub resent: Vec<KeyHash>,
    /// The hashes of the keys of those that were applied just before an accepted loss.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub salvaged: Vec<KeyHash>,
    /// The first halves of the key hashes of the last commands that are no longer listed as applied.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub fingerprints: Vec<Fingerprint>,
    /// For each era, the first commands of this history that the history of that era had too.
    #[serde(default)]
    pub shared: Vec<SharedCommands>,
    /// The eras in which the receipt of an applied command may also have been given to a lost one.
    #[serde(default)]
    #[schema(value_type = Vec<u32>)]
    pub disputed: Vec<Era>,
    /// The last era in which `carried` or `salvaged` had no room for a command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub overflowed: Option<Era>,
    /// The receipts of those that were pending at new eras which lost nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crossings: Vec<CrossedCommands>,
    /// Those that were pending when the player was deleted, if any were.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erased: Option<ErasedCommands>,
}

/// All that were pending at the end of one era. They have kept their numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CrossedCommands {
    /// The first one's receipt. The others have the same tick, and the next numbers.
    pub first: Commanded,
    /// How many there were.
    pub count: u64,
}

/// Commands that a deletion has dropped. They keep their numbers, and a repeat of one does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ErasedCommands {
    /// The latest of them, with the receipts that their repeats get.
    pub commands: Vec<PastCommand>,
    /// The number of the last one that is no longer listed, or 0.
    pub last_unlisted: u64,
    /// The number with which `applied` would begin, if it had these too.
    pub applied_from: u64,
}

/// What another era's history had in common with a player's present one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SharedCommands {
    /// The era.
    #[schema(value_type = u32)]
    pub era: Era,
    /// How many of the first commands.
    pub count: u64,
}

/// The first 8 bytes of the BLAKE3 hash of a command's key, in hex.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "hex")] pub [u8; 8]);

/// A receipt that no longer says where its command is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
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
#[serde(deny_unknown_fields)]
pub struct ConfirmedCommand {
    /// Whose it was.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Its idempotency key.
    pub key: String,
    /// The answer that confirmed it.
    pub receipt: Commanded,
    /// Says that the request has every receipt which the command was ever given. An answer is then
    /// not `unknown` just because the command might have had an earlier one.
    #[serde(default)]
    pub all_receipts: bool,
    /// Says that no second cluster has ever begun a history for this player. An answer is then not
    /// `unknown` just because the receipt has no `lineage`, or 0, and might be another cluster's.
    #[serde(default)]
    pub one_history: bool,
}

/// What has become of a confirmed command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CommandOutcome {
    /// The player's state reflects it.
    Applied,
    /// It waits for the player's next step.
    Pending,
    /// The state does not reflect it, and will not unless it is sent again. If it was pending at a
    /// deletion, even that does nothing.
    Lost,
    /// It is applied or lost, and the player has had too many commands since for anyone to tell which.
    Unknown,
}

impl From<Outcome> for CommandOutcome {
    fn from(outcome: Outcome) -> CommandOutcome {
        match outcome {
            Outcome::Applied => CommandOutcome::Applied,
            Outcome::Pending => CommandOutcome::Pending,
            Outcome::Lost => CommandOutcome::Lost,
            Outcome::Unknown => CommandOutcome::Unknown,
        }
    }
}

/// A command that was applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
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
#[serde(deny_unknown_fields)]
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
            + self.resent.len()
            + self.salvaged.len()
            + self.fingerprints.len()
            + self.shared.len()
            + self.disputed.len()
            + self.crossings.len()
            + self.erased.as_ref().map_or(0, |it| it.commands.len())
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
        let hashes = |keys: &[u128]| keys.iter().map(|key| KeyHash(key.to_le_bytes())).collect();
        let place = |&Receipt { tick, number }: &Receipt| Commanded { tick, number, lineage: None };
        let crossed = |it: &Crossing| CrossedCommands { first: place(&it.first), count: it.count };
        let erased = BTreeSet::from_iter(log.erased.iter().map(|(_, receipt)| receipt.number));
        let applied = log.applied.iter().filter(|(_, receipt)| !erased.contains(&receipt.number));
        Commands {
            applied: applied.copied().map(PastCommand::from).collect(),
            pending: log.pending.into_iter().map(pending).collect(),
            lost: log.lost.into_iter().map(PastCommand::from).collect(),
            forgotten: log.forgotten.iter().map(place).collect(),
            carried: hashes(&log.carried),
            lineage: log.lineage,
            earlier: log.earlier.into_iter().map(earlier).collect(),
            resent: hashes(&log.resent),
            salvaged: hashes(&log.salvaged),
            fingerprints: log.fingerprints.iter().map(|it| Fingerprint(it.to_le_bytes())).collect(),
            shared: log
                .shared
                .into_iter()
                .map(|(era, count)| SharedCommands { era, count })
                .collect(),
            disputed: log.disputed.into_iter().collect(),
            overflowed: log.overflowed,
            crossings: log.crossings.iter().map(crossed).collect(),
            erased: (!erased.is_empty()).then(|| ErasedCommands {
                commands: log.erased.into_iter().map(PastCommand::from).collect(),
                last_unlisted: log.last_unlisted_erased,
                applied_from: log.applied.first().map_or(1, |(_, receipt)| receipt.number),
            }),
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
        let keys = |hashes: &[KeyHash]| hashes.iter().map(|it| u128::from_le_bytes(it.0)).collect();
        let crossing = |it: &CrossedCommands| Crossing { first: it.first.into(), count: it.count };
        let mut applied = Vec::from_iter(commands.applied.iter().map(past));
        if let Some(ErasedCommands { commands, applied_from, .. }) = &commands.erased {
            applied.extend(commands.iter().filter(|it| it.number >= *applied_from).map(past));
            applied.sort_by_key(|(_, receipt)| receipt.number);
        }
        CommandLog {
            applied: applied.into(),
            pending: commands.pending.iter().map(pending).collect(),
            lost: commands.lost.iter().map(past).collect(),
            forgotten: commands.forgotten.iter().map(|&receipt| receipt.into()).collect(),
            carried: keys(&commands.carried),
            lineage: commands.lineage,
            earlier: commands.earlier.iter().map(earlier).collect(),
            resent: keys(&commands.resent),
            salvaged: keys(&commands.salvaged),
            fingerprints: commands.fingerprints.iter().map(|it| u64::from_le_bytes(it.0)).collect(),
            shared: commands.shared.iter().map(|it| (it.era, it.count)).collect(),
            disputed: commands.disputed.iter().copied().collect(),
            overflowed: commands.overflowed,
            crossings: commands.crossings.iter().map(crossing).collect(),
            erased: commands.erased.iter().flat_map(|it| &it.commands).map(past).collect(),
            last_unlisted_erased: commands.erased.as_ref().map_or(0, |it| it.last_unlisted),
            hold: None,
        }
    }
}

/// What stands for an idempotency key inside the cluster, and in its lists of commands.
pub fn hash_key(key: &str) -> u128 {
    let mut hash = [0; 16];
    hash.copy_from_slice(&blake3::hash(key.as_bytes()).as_bytes()[..16]);
    u128::from_le_bytes(hash)
}
