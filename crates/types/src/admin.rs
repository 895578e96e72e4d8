//! What the studio's backend and operators can ask of a shard's leader.
//!
//! Each request gets exactly one response, and only once all that it reveals is committed.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, MAX_COMMAND_BYTES, Presence, SessionId, Tick, WorldTime};
use surefoot_wire::{Epoch, ShardId};

use crate::commands::{CommandLog, Lineage, MAX_PENDING_COMMANDS, Receipt};
use crate::events::{CarriedEvents, EventCursor, EventPage};
use crate::facts_head::{FACTS_SHARD, FactsHead, FactsOffer};
use crate::incident::Incident;
use crate::map::Cluster;
use crate::store::Serial;

/// How far the clock that dates a token may be ahead of the leader's.
pub const CLOCK_SKEW: Duration = Duration::from_secs(1);

/// Pairs a request with its response. The caller picks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A request for the leader of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Request {
    /// Reads a player, online or not. Gives [`Response::Players`] with none or one.
    Read { session: SessionId },
    /// Applies a command, padded with zeros, before the player's next step, unless one with this
    /// idempotency key has been taken already. Gives [`Response::Commanded`] either way.
    Command { session: SessionId, key: u128, bytes: [u8; MAX_COMMAND_BYTES] },
    /// Ends the player's connection, and bars its tokens that are dated up to [`CLOCK_SKEW`] from now.
    /// A late copy fails with [`Failure::Overtaken`] if the player has been kicked since `asked_unix_ms`.
    Kick { session: SessionId, asked_unix_ms: u64 },
    /// Ends the player's quarantine, if it is in one. With `drop_commands`, the commands that wait
    /// for its next step are never applied.
    Release { session: SessionId, drop_commands: bool },
    /// Lists the shard's quarantined players. Gives [`Response::Incidents`].
    Quarantined { shard: ShardId },
    /// Reads the shard's online players whose position in millimetres is inside `region`. Gives
    /// [`Response::Surveyed`].
    Survey { shard: ShardId, region: [RangeInclusive<i64>; 3] },
    /// Reads the shard's online players that have sent something that an honest client does not.
    Suspects { shard: ShardId },
    /// Reads the next page of all the shard's players, deleted ones too, in order of ID. An empty
    /// page is the end.
    Export { shard: ShardId, after: Option<SessionId> },
    /// Restores a player's state and commands from a backup, in which it was at `tick`. Gives
    /// [`Response::Imported`]. An empty state restores a deleted player.
    ///
    /// `after` is the last era before this restore began. Without it, that is era 0, and no other
    /// such import of the player is taken afterwards, since either could be the late one.
    /// The import is refused unless a loss or a restore has begun a later era. It is also refused if the player has
    /// been online in a later era or at its start, or was deleted in one, or a later restore has
    /// reached it. So no tick ever has two states, and a late copy of the request undoes nothing.
    /// Nor does a player take two histories of commands in one era.
    Import {
        session: SessionId,
        tick: Tick,
        state: Vec<u8>,
        commands: Box<CommandLog>,
        after: Option<Era>,
        /// What [`Request::Visitors`] gave as this restore began. A login or a deletion since then
        /// bars the import too.
        since: Option<Moment>,
        /// The version of the game that the state and the commands are of, unless that is the cluster's.
        earlier_version: Option<u32>,
        /// Whether the leader may migrate that state at once, which pending commands of another
        /// version need. Otherwise those are lost, and the player is quarantined.
        may_migrate: bool,
        /// Whether the game's code has failed on that state. The player is then held before it has it.
        quarantined: bool,
        /// See [`Player::oldest_token_unix_ms`]. The player's own stays if it is later.
        oldest_token_unix_ms: u64,
    },
    /// A [`Request::Survey`] without the states, which are most of its cost. Gives
    /// [`Response::Positions`].
    Glance { shard: ShardId, region: [RangeInclusive<i64>; 3] },
    /// Asks any worker, not only the leader, how far its replica has got. Gives [`Response::LogPosition`].
    LogPosition { shard: ShardId },
    /// Gives [`Response::FactsHead`], as it is after this offer. It is answered in a closed world too.
    FactsHead(FactsOffer),
    /// Asks which era the shard's players are in. Gives [`Response::Era`].
    Era { shard: ShardId },
    /// Counts the shard's players whom a read would call online. Gives [`Response::Online`].
    Online { shard: ShardId },
    /// Kicks the player, and forgets its state and its commands. If it logs in again, is sent a
    /// command or is imported, it starts as a new player would, but its ticks go on.
    /// The key is kept like a command's, and a known one does nothing.
    Delete { session: SessionId, key: u128 },
    /// Asks for the last write to the store that the shard relies on. Gives [`Response::LastWrite`].
    LastWrite { shard: ShardId },
    /// Reads what view servers need of the shard's online players. Gives [`Response::Presences`].
    Presences { shard: ShardId },
    /// Reads a player's commands, which outlive its deletion. Gives [`Response::Commands`].
    Commands { session: SessionId },
    /// Takes a player whose saved steps do not replay back to its last whole state. Fails with
    /// [`Failure::Unreplayed`] until a loss has begun a later era than those steps'.
    GiveUpSteps { session: SessionId },
    /// Answers as a repeated [`Request::Command`] would, but fails with [`Failure::UnknownKey`]
    /// where that would be taken as a new one.
    Receipt { session: SessionId, key: u128 },
    /// Asks any worker what its replica is worth to a takeover. Gives [`Response::Standing`].
    Standing { shard: ShardId },
    /// Acknowledges the shard's events up to `after`, and reads up to `limit` of the others. Gives
    /// [`Response::Events`].
    Events { shard: ShardId, after: EventCursor, limit: usize },
    /// A [`Request::Command`] if the player is online and the world's time is before `expires`, and
    /// otherwise a [`Request::Receipt`].
    ExpiringCommand {
        session: SessionId,
        key: u128,
        bytes: [u8; MAX_COMMAND_BYTES],
        expires: WorldTime,
    },
    /// Asks who is connected, and for a moment that every later login and deletion comes after.
    /// It logs nobody out. Gives [`Response::Visitors`].
    Visitors { shard: ShardId },
    /// The next page of the players in memory, as an export has them. It is answered in a closed world too.
    Residents { shard: ShardId, after: Option<SessionId> },
    /// Puts back what a backup holds against a player: a kick's bar, unless it has a later one, and its quarantine.
    Bar { session: SessionId, before_unix_ms: u64, quarantined: bool },
    /// Counts the shard's players whose visits have yet to end in the store. Gives [`Response::Online`].
    Visiting { shard: ShardId },
    /// Does `act`, unless the shard has lately done one with this key. Gives [`Response::Done`] or [`Response::DoneBefore`].
    Once { session: SessionId, key: u64, act: Act },
    /// A [`Request::Read`] that fails with [`Failure::TooLarge`] for a player with many commands.
    ReadIfSmall { session: SessionId },
    /// The same for [`Request::Commands`].
    CommandsIfSmall { session: SessionId },
    /// Puts events from before `era` in front of the shard's own, unless it has taken some for that era
    /// or a later one. If it `may_be_late`, it takes only those that cannot follow later ones of their players.
    /// Gives [`Response::LeftOut`] either way.
    CarryEvents { shard: ShardId, era: Era, carried: Box<CarriedEvents>, may_be_late: bool },
    /// Has the player remember the key of a command or a deletion for so many more ticks of play. It fails with
    /// [`Failure::UnknownKey`] if that is forgotten already.
    HoldKey { session: SessionId, key: u128, ticks: u64 },
}

/// What would do harm if a late copy of its request did it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is described by the request of its name")]
pub enum Act {
    Kick { asked_unix_ms: u64 },
    Release { drop_commands: bool },
}

impl Act {
    /// The request that does this to `session`.
    pub fn on(self, session: SessionId) -> Request {
        match self {
            Act::Kick { asked_unix_ms } => Request::Kick { session, asked_unix_ms },
            Act::Release { drop_commands } => Request::Release { session, drop_commands },
        }
    }
}

/// A point in one shard's history, which any later leader can compare with its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The leader's epoch.
    pub epoch: Epoch,
    /// The leader's own clock.
    pub at_ns: u64,
}

/// How much a worker has kept of what it acked as a member of a shard's last replica set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It has no replica from that set's epoch.
    Missing,
    /// It crashed, and its disk may lack the last entries.
    Partial,
    /// It crashed, and its disk has everything unless that is an old copy. Nothing on it can tell.
    Unsealed,
    /// Everything: its process never stopped, or sealed the disk as it ended.
    Proven,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// What was read.
    Players(Vec<Player>),
    /// The command is committed.
    Commanded(Receipt, Lineage),
    /// The import is committed. These are the player's [lost](CommandLog::lost) commands.
    Imported(Vec<(u128, Receipt)>),
    /// The kick, the release or the deletion is committed.
    Done,
    /// Why each quarantined player is so.
    Incidents(Vec<Incident>),
    /// It was not done, or may not have been.
    Failed(Failure),
    /// Who was seen, at what tick, and where in millimetres.
    Positions(Vec<(SessionId, Tick, [i64; 3])>),
    /// The same, with the whole players.
    Surveyed(Vec<(Player, [i64; 3])>),
    /// The epoch and the length of the worker's log, if it has a replica. The highest is the best.
    LogPosition(Option<(Epoch, u64)>),
    /// The shard's entry into this era is committed.
    Era(Era),
    /// See [`Request::FactsHead`].
    FactsHead(FactsHead),
    /// How many players are online.
    Online(u64),
    /// A store whose serial for the shard is lower than this has lost writes.
    LastWrite(Serial),
    /// The world's time, and each online player with the bytes of its connection's view key.
    Presences(WorldTime, Vec<(Presence, [u8; 16])>),
    /// All that is kept of a player's commands, and the last era that began with a loss or a restore.
    Commands(Box<CommandLog>, Era),
    /// See [`Request::Standing`].
    Standing(Standing),
    /// See [`Request::Events`].
    Events(EventPage),
    /// See [`Request::Visitors`].
    Visitors(Moment, Vec<SessionId>),
    /// An earlier [`Request::Once`] had this key, so this one did nothing.
    DoneBefore,
    /// How many of the events of a [`Request::CarryEvents`] could have come out of order.
    LeftOut(u32),
}

/// Why a request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The request may or may not have taken effect. Repeat it at the shard's leader.
    #[error("this worker does not own the shard")]
    NotLeader,
    /// Repeat it later.
    #[error(
        "the player store cannot be used or the world is closed for a patch (see the status), or too much is waiting for this player or shard"
    )]
    Busy,
    /// Release the player first.
    #[error("the game could not spawn this player, who is in quarantine")]
    Quarantined,
    /// See [`Request::Import`].
    #[error("the player has been online, deleted or restored otherwise since the restore began")]
    NotImportable,
    /// No server of this game can have exported it.
    #[error("the state has the wrong size or version, or the commands are damaged")]
    BadImport,
    /// The command was not taken. There is room again once the player has played on.
    #[error(
        "{MAX_PENDING_COMMANDS} commands are already waiting for this player's next step, or it has \
         been sent twice as many within 15 s of play, or within the life of a long deadline"
    )]
    TooManyCommands,
    /// Its bytes stay as they are. An export stops before such a player, and can go on after it.
    #[error(
        "player {0} cannot be read: either its stored bytes are unreadable, or this build cannot \
         replay its saved steps, and then `surefoot quarantine` lists it"
    )]
    Unreadable(SessionId),
    /// It is in quarantine with its saved inputs. To an export it is [`Failure::Unreadable`].
    #[error(
        "this build cannot replay the saved steps of player {0}: release the player on the build \
         that made them, or give them up with `release --accept-loss`"
    )]
    Unreplayed(SessionId),
    /// See [`Request::Receipt`].
    #[error("no command with this key is known")]
    UnknownKey,
    /// It is in quarantine with its old state, which an export still gives.
    #[error(
        "player {0} could not be migrated to this version of the game, and keeps its old state: see \
         `surefoot quarantine`"
    )]
    Unmigrated(SessionId),
    /// See [`Request::ReadIfSmall`].
    #[error("the player has too many commands to be read among thousands")]
    TooLarge,
    /// See [`Request::Kick`].
    #[error("this kick did nothing, as it seems older than the player's last one: repeat it")]
    Overtaken,
}

/// A committed state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Player {
    /// Whose it is.
    pub session: SessionId,
    /// Its tick.
    pub tick: Tick,
    /// How many of its steps in this era were fillers.
    pub fillers: u64,
    /// False only if no client is connected, and the store has the player as it is here.
    pub online: bool,
    /// Whether the game's code has failed on it, and no operator has released it since.
    pub quarantined: bool,
    /// A kick or a deletion has barred the tokens that were issued before this. Otherwise it is 0.
    pub barred_before_unix_ms: u64,
    /// The tokens that were issued before this are superseded by one that it has used.
    pub oldest_token_unix_ms: u64,
    /// How many suspicious packets its present leader has had from it.
    pub strikes: u32,
    /// Every byte. Only an export has deleted players, whose states are empty.
    pub state: Vec<u8>,
    /// The version of the game that the state is of, unless that is the cluster's. Only an export has any.
    pub earlier_version: Option<u32>,
    /// Its commands, if it has had any. Only a read and an export have them.
    pub commands: Option<CommandLog>,
}

impl Request {
    /// The shard whose leader must answer it.
    pub fn shard(&self, cluster: &Cluster) -> ShardId {
        match self {
            Request::Read { session }
            | Request::Commands { session }
            | Request::ReadIfSmall { session }
            | Request::CommandsIfSmall { session }
            | Request::Once { session, .. }
            | Request::Command { session, .. }
            | Request::ExpiringCommand { session, .. }
            | Request::Receipt { session, .. }
            | Request::HoldKey { session, .. }
            | Request::Kick { session, .. }
            | Request::Bar { session, .. }
            | Request::GiveUpSteps { session }
            | Request::Delete { session, .. }
            | Request::Release { session, .. }
            | Request::Import { session, .. } => cluster.shard_of(*session),
            Request::Survey { shard, .. }
            | Request::Glance { shard, .. }
            | Request::Suspects { shard }
            | Request::Quarantined { shard }
            | Request::Era { shard }
            | Request::Online { shard }
            | Request::Visiting { shard }
            | Request::Visitors { shard }
            | Request::LastWrite { shard }
            | Request::Presences { shard }
            | Request::LogPosition { shard }
            | Request::Standing { shard }
            | Request::Events { shard, .. }
            | Request::CarryEvents { shard, .. }
            | Request::Residents { shard, .. }
            | Request::Export { shard, .. } => *shard,
            Request::FactsHead(_) => FACTS_SHARD,
        }
    }
}
