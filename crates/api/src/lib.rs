//! The HTTP API as a backend sees it: [`AdminClient`], and the bodies of the requests and responses.
//! `docs/openapi.json` is made from those.
//!
//! Session IDs and ticks use all 64 bits, which JavaScript's numbers cannot hold, so they are
//! written as decimal strings. Either form is read.

mod backup;
mod client;
mod commands;
mod decimal;
mod figures;
mod problem;
pub mod protocol;
mod rewind;
mod secrets;
mod status;
mod store;
mod trace;
mod world;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, SessionId, Tick};
use surefoot_types::commands::Lineage;
use surefoot_types::incident::{Call, Cause};
use surefoot_types::map::{ServerId, WorkerId};
use surefoot_wire::ShardId;
use utoipa::{IntoParams, ToSchema};

pub use self::backup::{ExportedFacts, FactsImport, FailedImport, RestoreStart};
pub use self::client::{AdminClient, AdminError, FigureSource, Metrics, ViewClient};
pub use self::commands::{
    CommandOutcome, Commands, ConfirmedCommand, EarlierReceipt, KeyHash, LostCommand, PastCommand,
    PendingCommand, hash_key,
};
pub use self::figures::{Figure, FiguresRequest};
pub use self::problem::Problem;
pub use self::rewind::{Rewind, RewindAnswer, Rewound, RewoundPlayer, SavedPresence};
pub use self::secrets::Secrets;
pub use self::status::{
    ClusterStatus, Contact, Failover, HEALTH_NAMES, Readiness, ReadinessCheck, StatusQuery,
    condition_name, health_name,
};
pub use self::store::{StoreLoss, StoreStatus};
pub use self::trace::{Trace, TraceQuery, TracedInput};
pub use self::world::{
    BatchedCommand, CommandAnswer, DEFAULT_WAIT_MS, Event, Events, EventsImport, EventsImported,
    EventsRequest, Fact, FactChanges, FactCondition, FactRequest, FactsAfter, Gap, Now,
    UnreadEvents,
};

/// The most sessions or players that one request may name.
pub const MAX_BULK: usize = 4_096;

/// Asks for a connect token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// Who may play.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// For how long it can be used to log in. 300 if absent.
    #[schema(format = Int64)]
    pub valid_s: Option<u32>,
    /// Send the client through the configured relays.
    #[serde(default)]
    pub relayed: bool,
    /// When you created the account. After a loss, a player who is new to the cluster is told that
    /// it may have lost progress, unless this shows that its account is younger than the loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_unix_ms: Option<u64>,
    /// Lets the player see more neighbours than the view servers' `--nearest`, as a game master might.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view_grant: Option<ViewGrant>,
}

/// More neighbours for one player, with more bytes in proportion.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ViewGrant {
    /// How many, up to 1,000.
    pub neighbours: u16,
    /// For how long. It cannot be taken back sooner, and outlasts the token's own expiry.
    #[schema(format = Int64)]
    pub for_s: u32,
}

impl TokenRequest {
    /// With every default.
    pub fn new(session: SessionId) -> TokenRequest {
        TokenRequest {
            session,
            valid_s: None,
            relayed: false,
            created_unix_ms: None,
            view_grant: None,
        }
    }
}

/// A connect token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// For the client. It is a credential.
    pub token: String,
    /// No login is accepted after this.
    pub expires_unix_ms: u64,
    /// For the client too: the view servers that are running, as `ip:port`.
    #[schema(value_type = Vec<String>)]
    pub views: Vec<std::net::SocketAddr>,
}

/// Some sessions, 4,096 at most.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sessions {
    /// Their IDs.
    #[serde(with = "decimal::list")]
    #[schema(value_type = Vec<String>)]
    pub sessions: Vec<SessionId>,
}

/// Where a session lives.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Location {
    /// Which session.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Its shard, for ever.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// The `server` and worker `index` of the shard's last active leader.
    #[schema(value_type = Option<Object>)]
    pub owner: Option<WorkerId>,
}

/// A player's saved state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Player {
    /// Whose it is.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Its tick.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// How many of its steps in this era the server made up.
    pub fillers: u64,
    /// False only if no client is connected, and the player store has the player as it is here.
    pub online: bool,
    /// Whether the game's code has failed on it. `/v1/quarantine` says how.
    #[serde(default)]
    pub quarantined: bool,
    /// Whether it is a tombstone: a deleted player's tick and the keys of its commands, with an empty
    /// `state`. Only an export that asks for them has those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// A kick or a deletion has barred the tokens that were issued before this. Only an export that
    /// asks for bars has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub barred_before_unix_ms: Option<u64>,
    /// Earlier tokens are superseded by one that it has used. Only an export that asks for bars has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_token_unix_ms: Option<u64>,
    /// How many suspicious packets its present leader has had from it.
    pub strikes: u32,
    /// Every byte, in hex.
    // The crate `hex` takes a third of a backup's time.
    #[serde(with = "const_hex::serde::no_prefix")]
    #[schema(value_type = String)]
    pub state: Vec<u8>,
    /// The version of the game that the state and the pending commands are of. Only an export has it.
    /// An import needs it once the game has been patched to a version above 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = Int64)]
    pub game_version: Option<u32>,
    /// The game's own JSON form of the state. Only a read of one player has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<serde_json::Value>,
    /// Its commands, if it has had any. Only reads and exports have them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commands: Option<Commands>,
    /// Only for an import: its shard's moment from `/v1/restore-start`. If the player has logged in or
    /// was deleted since, it is left alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub spared_since: Option<surefoot_types::admin::Moment>,
}

impl Player {
    /// Whether it has a state or a pending command, which only the game can judge.
    #[doc(hidden)]
    pub fn has_bytes(&self) -> bool {
        !self.deleted || self.commands.as_ref().is_some_and(|it| !it.pending.is_empty())
    }
}

/// Why a player is in quarantine. To replay it, read the player, apply its pending commands to its
/// state, and step with each of `inputs`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Incident {
    /// Whose it is.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// `panic`, `loop`, `crash`, `slow`, `mismatch` or `error`.
    #[schema(value_type = String)]
    pub cause: Cause,
    /// What the game was asked for: `step`, `filler`, `spawn`, `position`, `replay`, `json`, `parse` or `migrate`.
    #[schema(value_type = String)]
    pub call: Call,
    /// The panic's message, or how the server ended.
    pub message: String,
    /// For a `step`, the client's inputs after the saved state. The last one failed.
    pub inputs: Vec<KeptInput>,
}

/// An input that was never applied.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeptInput {
    /// The tick that it was for.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// Every byte, in hex.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub input: Vec<u8>,
}

/// How to release a player from quarantine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Release {
    /// List the player's pending commands as lost, and never apply them. Use it if one of them failed.
    pub drop_commands: bool,
    /// If this build cannot replay the player's saved steps, give them up. That begins a new era for
    /// the player's shard, and costs no other player a step.
    pub accept_loss: bool,
}

/// A command for one player. Give either `command` or `hex`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandRequest {
    /// Any text. A command is not applied again if its key is pending or among the player's last 64.
    pub key: String,
    /// The game's own JSON form of the command.
    pub command: Option<serde_json::Value>,
    /// The command's bytes.
    pub hex: Option<String>,
}

/// A saved command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commanded {
    /// The first state that shows it.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// A player's commands are numbered from 1, in the order in which they are applied.
    pub number: u64,
    /// Tells this receipt from another cluster's, which also counts from tick 0. Keep it with the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>, format = Int64)]
    pub lineage: Option<Lineage>,
}

/// Which shards to move to a new era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "shards", deny_unknown_fields)]
pub enum AcceptLoss {
    /// Those that are stalled, whatever they have lost.
    Stalled {
        /// Your word that no server which is down or cut off is still running. It is needed if they
        /// are enough to go on without the others. If it is untrue, two histories may be confirmed.
        #[serde(default)]
        absent_are_stopped: bool,
        /// Your word that none of them is a paused virtual machine, which could confirm moves for
        /// 2 s once it resumed. It is needed if a shard's last leader is not known to have ended.
        /// `absent_are_stopped` says this too.
        #[serde(default)]
        absent_are_not_paused: bool,
    },
    /// Those of which the player store has lost writes. Their offline players go back to what the
    /// store has now.
    Store,
    /// All of them, as a restore needs. They lose nothing, so none may be stalled.
    All {
        /// The highest era in the backup. The new one is higher, whatever the calendar says.
        #[serde(default)]
        #[schema(value_type = u32)]
        after: Era,
    },
}

/// What an operator knows of the servers that are down or cut off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AbsentServers {
    /// Your word that none of them is still running. It is needed if they are enough to go on
    /// without the others. If it is untrue, two histories may be confirmed.
    pub absent_are_stopped: bool,
    /// Your word that none of them is a paused virtual machine. It is needed if a shard's last
    /// leader is not known to have ended. `absent_are_stopped` says this too.
    pub absent_are_not_paused: bool,
}

/// The shards that have gone on from their disks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Resumed {
    /// Their IDs.
    #[schema(value_type = Vec<u16>)]
    pub shards: Vec<ShardId>,
}

/// What accepting the loss of one stalled shard would keep, and where more may be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LossPreview {
    /// Which shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// The server with the best copy, of all that answered. Without one, the shard would have
    /// only what is in the player store.
    #[schema(value_type = Option<u16>)]
    pub best_copy_on: Option<ServerId>,
    /// At most so many epochs, which are terms of a leader, has that copy missed. Even at 0 it
    /// lacks whatever was saved after its server stopped following the shard.
    pub epochs_behind: u32,
    /// Servers of the shard's last leader and followers that did not answer. They likely hold more.
    #[schema(value_type = Vec<u16>)]
    pub absent_replicas: Vec<ServerId>,
    /// Other servers that did not answer. They may have held the shard earlier.
    #[schema(value_type = Vec<u16>)]
    pub absent_others: Vec<ServerId>,
}

/// The shards that were moved to a new era.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LossAccepted {
    /// Their IDs.
    #[schema(value_type = Vec<u16>)]
    pub shards: Vec<ShardId>,
}

/// Names the restore that an import is part of.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Restore {
    /// The highest era in the status before the restore began. A player who has been online or deleted
    /// in a later era is left alone. Without this it is 0, and a player takes only one such import.
    #[param(value_type = Option<u32>)]
    pub after: Option<Era>,
}

/// What an import did.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Imported {
    /// How many players were saved.
    pub saved: usize,
    /// Players that were left alone, as they have been online, deleted or restored otherwise since the restore began, or are in `failed`.
    #[serde(with = "decimal::list")]
    #[schema(value_type = Vec<String>)]
    pub refused: Vec<SessionId>,
    /// Confirmed commands whose effect is not in the restored states. Each may be sent again.
    pub lost_commands: Vec<LostCommand>,
    /// Those of `refused` that had another cause.
    #[serde(default)]
    pub failed: Vec<FailedImport>,
}

/// Names a deletion.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Deletion {
    /// The same for every repeat of this deletion, and different for any other of this player.
    pub key: String,
}

/// Where a page of an export starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The last session of the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<u64>,
    /// Leave out players whose bytes cannot be read or whose steps do not replay, in place of failing.
    #[serde(default)]
    pub skip_unreadable: bool,
    /// Add the tombstones of deleted players. Without them, a new cluster takes such a player's
    /// commands for lost, and a repeated one brings the player back.
    #[serde(default)]
    pub deleted: bool,
    /// Add `barred_before_unix_ms`, `oldest_token_unix_ms`, and a tombstone for each player who was kicked before it ever played.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bars: bool,
}

/// What a subscriber wants to watch.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Subscription {
    /// The region's low corner, as `x,y,z` in millimetres. Unbounded if absent.
    pub min_mm: Option<String>,
    /// Its high corner.
    pub max_mm: Option<String>,
    /// Frames a second, from 1 to 100. 10 if absent.
    pub hz: Option<u32>,
    /// Only the shards that this server owns. Subscribe to every server to spread the work.
    pub local: Option<bool>,
    /// Add each player's `view`.
    pub view: Option<bool>,
    /// Add each player's `state`.
    pub state: Option<bool>,
}

/// One line of the feed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Frame {
    /// When it was taken.
    pub unix_ms: u64,
    /// The online players in the region.
    pub players: Vec<Sighting>,
    /// Shards that did not answer in time. Their players are absent from this frame, not gone.
    #[schema(value_type = Vec<u16>)]
    pub missing_shards: Vec<ShardId>,
}

/// One player in a frame of the feed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sighting {
    /// Who it is.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// The tick of its saved state.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// Where it is, with `y` up.
    pub position_mm: [i64; 3],
    /// The game's own JSON form of the state, if asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view: Option<serde_json::Value>,
    /// Every byte in hex, if asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
}
