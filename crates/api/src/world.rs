//! The world's time, facts, events and batches of commands, as the API and a backup show them.
//!
//! A world time and a revision are below 2⁵³, so they are plain numbers.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use surefoot_game::{Era, Region, SessionId, Tick, WorldTime};
use surefoot_types::events;
use surefoot_wire::ShardId;
use utoipa::{IntoParams, ToSchema};

use super::{Commanded, decimal};
use crate::protocol::read_json;

/// See [`EventsRequest::wait_ms`].
pub const DEFAULT_WAIT_MS: u16 = 1_000;

/// The cluster's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Now {
    /// Unix time in ticks of 10 ms, by the median of the servers' clocks.
    #[schema(value_type = u64)]
    pub world_time: WorldTime,
}

/// A new value for a fact. Give either `fact` or `hex`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FactRequest {
    /// The least corner of the region in which players know the fact.
    pub min_mm: [i64; 3],
    /// Its greatest corner.
    pub max_mm: [i64; 3],
    /// The game's own JSON form of the fact.
    #[serde(default, deserialize_with = "small_json")]
    pub fact: Option<Value>,
    /// The fact's bytes.
    pub hex: Option<String>,
    /// The version of the game that `hex` is of, if that is an earlier one.
    #[schema(format = Int64)]
    pub game_version: Option<u32>,
    /// Change nothing unless the fact has this revision. 0 means that it must not exist.
    pub if_revision: Option<u64>,
}

fn small_json<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Value>, D::Error> {
    let text = Option::<Box<RawValue>>::deserialize(from)?;
    text.map(|it| read_json(&it).map_err(serde::de::Error::custom)).transpose()
}

impl FactRequest {
    /// For a fact of the game's own type.
    ///
    /// # Panics
    ///
    /// If that type has no JSON form.
    pub fn new(Region { min_mm, max_mm }: Region, fact: &impl Serialize) -> FactRequest {
        let fact = Some(serde_json::to_value(fact).expect("a fact is plain data"));
        FactRequest { min_mm, max_mm, fact, ..FactRequest::default() }
    }
}

/// Changes of facts, which are made together or not at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct FactChanges {
    /// The new values, by name.
    pub put: BTreeMap<String, FactRequest>,
    /// The names of the facts to delete.
    pub delete: Vec<String>,
    /// First give up any confirmed changes that the store has lost, and that no running server has.
    pub accept_loss: bool,
}

/// When to delete a fact.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FactCondition {
    /// Only if it has this revision.
    pub if_revision: Option<u64>,
}

/// A saved fact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fact {
    /// The backend's name for it.
    pub name: String,
    /// Rises with every change. No other value of any fact has the same.
    pub revision: u64,
    /// The least corner of its region.
    pub min_mm: [i64; 3],
    /// The greatest.
    pub max_mm: [i64; 3],
    /// Its bytes as they were put.
    #[serde(with = "const_hex::serde::no_prefix")]
    #[schema(value_type = String)]
    pub hex: Vec<u8>,
    /// The version of the game that they are of. Players know what `migrate_fact` makes of an earlier one's.
    #[schema(format = Int64)]
    pub game_version: u32,
}

impl From<&Fact> for FactRequest {
    fn from(&Fact { min_mm, max_mm, ref hex, game_version, .. }: &Fact) -> FactRequest {
        let (hex, game_version) = (Some(hex::encode(hex)), Some(game_version));
        FactRequest { min_mm, max_mm, hex, game_version, ..FactRequest::default() }
    }
}

/// Which facts to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FactsAfter {
    /// The last name of the page before.
    pub after: Option<String>,
}

/// Asks for events, and acknowledges earlier ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EventsRequest {
    /// The `cursor` of the last answer that the backend has dealt with. Its events are then dropped, unless a new era has begun meanwhile.
    pub acknowledge: Option<String>,
    /// How long to wait for an event, up to 5,000. The default is 1,000.
    pub wait_ms: Option<u16>,
    /// `[i, k]` reads only the shards whose numbers are `i` modulo `k`, so that `k` readers can share the work.
    pub part: Option<[u16; 2]>,
}

/// The oldest events that have not been acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Events {
    /// Each player's are in order.
    pub events: Vec<Event>,
    /// Where events are missing.
    pub gaps: Vec<Gap>,
    /// The shards whose leaders did not answer this time. Their events are kept.
    #[schema(value_type = Vec<u16>)]
    pub missing_shards: Vec<ShardId>,
    /// Give this as `acknowledge` in the next request.
    pub cursor: String,
}

/// What one step has told the backend. It may be given again: no other has the same session, tick and index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Whose step it was.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// That step's tick.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// How many of that step's events came before it.
    #[schema(format = Int64)]
    pub index: u32,
    /// The player's world time after that step, or 0 if the game has none.
    #[schema(value_type = u64)]
    pub world_time: WorldTime,
    /// The game's own JSON form of it. Rules in C have none, and nor has an event from before a patch.
    pub event: Option<Value>,
    /// Its bytes.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub hex: Vec<u8>,
    /// The version of the game that emitted it.
    #[schema(format = Int64)]
    pub game_version: u32,
}

impl Event {
    /// As a shard keeps it, together with the game's JSON form.
    pub fn new(kept: events::Event, event: Option<Value>) -> Event {
        let events::Event { session, tick, index, world_time, game_version, bytes } = kept;
        Event { session, tick, index, world_time, event, hex: bytes.to_vec(), game_version }
    }
}

impl From<Event> for events::Event {
    fn from(Event { session, tick, index, world_time, hex, game_version, .. }: Event) -> Self {
        events::Event { session, tick, index, world_time, game_version, bytes: hex.into() }
    }
}

/// A shard's events that have not been acknowledged, as a backup holds them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnreadEvents {
    /// Each player's are in order. They have no `event`.
    pub events: Vec<Event>,
    /// How many others were dropped, of which the backend has yet to be told.
    pub dropped: u64,
    /// Says which cluster and shard they were exported from, and when.
    pub cursor: Option<String>,
}

/// The query of an import of events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventsImport {
    /// The shard's era in the status, once this restore has begun it.
    #[param(value_type = u32)]
    pub era: Era,
}

/// What a shard has made of exported events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventsImported {
    /// How many it has not taken, because the backend may have read later events of their players.
    pub left_out: u32,
}

/// Events of one shard that the backend will never be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// How many were dropped, because too many were unacknowledged, or one step emitted too many. A step in C whose events are in doubt counts as one.
    pub dropped: u64,
    /// Whether an accepted loss or a restore may have taken others.
    pub follows_loss: bool,
}

/// One command of a batch. Give either `command` or `hex`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(bound = "")]
pub struct BatchedCommand<Json = Value> {
    /// Whom it is for.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Any text. A command is not applied again if its key is pending or among the player's last 64.
    pub key: String,
    /// The game's own JSON form of the command.
    #[schema(value_type = Option<Value>)]
    pub command: Option<Json>,
    /// The command's bytes.
    pub hex: Option<String>,
    /// Take it only if the player is online, and the world's time is before this.
    #[schema(value_type = Option<u64>)]
    pub expires: Option<WorldTime>,
}

/// What came of one command of a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CommandAnswer {
    /// What a request for this command alone would have had: 200 if it is saved, 410 if it has expired, and
    /// 503 if it must be sent again.
    pub status: u16,
    /// If it is saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Commanded>,
    /// If it is not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}
