//! What the API says of the player store.

use serde::{Deserialize, Serialize};
use surefoot_types::map::ServerId;
use surefoot_types::status::{Condition, ServerStatus, StoreHealth};
use surefoot_wire::ShardId;
use utoipa::ToSchema;

/// The store of offline players.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct StoreStatus {
    /// Whether it is `surefoot store`, which is one copy and not for production.
    pub embedded: bool,
    /// The worst that any worker finds: `ready`, `not_saving`, `unlisted`, `unavailable`,
    /// `behind`, `superseded`, `empty` or `foreign`.
    #[schema(value_type = String)]
    pub health: StoreHealth,
    /// The servers that find it so, unless it is ready.
    #[schema(value_type = Vec<u16>)]
    pub found_by: Vec<ServerId>,
    /// What that means and what to do, unless it is ready.
    pub advice: Option<String>,
    /// How many players wait in memory to be written to it.
    pub unsaved: u64,
    /// Why the server that answers can neither list nor change the world's facts, if it cannot.
    /// `health` speaks only of players.
    #[serde(default)]
    pub facts_trouble: Option<String>,
}

/// What the player store has lost writes of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreLoss {
    /// The shards that rely on a write which the store lacks, or have lost the replicas that could tell.
    #[schema(value_type = Vec<u16>)]
    pub behind: Vec<ShardId>,
    /// Those that could not be judged, because no leader answered.
    #[schema(value_type = Vec<u16>)]
    pub unanswered: Vec<ShardId>,
    /// Whether it lacks changes of the world's facts that a server has seen.
    #[serde(default)]
    pub lacks_facts: bool,
    /// Why the facts are not served, if they are not. The store may then lack some, whatever `lacks_facts` says.
    #[serde(default)]
    pub facts_trouble: Option<String>,
}

impl StoreStatus {
    /// A worker that leads no shard keeps nobody from logging in.
    #[doc(hidden)]
    pub fn worst_for_leaders(servers: &[ServerStatus]) -> StoreHealth {
        let loads = servers.iter().flat_map(|it| &it.loads);
        let leaders = loads.filter(|it| it.shards > 0 && it.condition != Condition::Down);
        leaders.map(|it| it.store).max().unwrap_or_default()
    }

    #[doc(hidden)]
    pub fn new(
        embedded: bool,
        servers: &[ServerStatus],
        facts_trouble: Option<String>,
    ) -> StoreStatus {
        let loads = || servers.iter().flat_map(|server| &server.loads);
        let health = loads().map(|load| load.store).max().unwrap_or_default();
        let advice = health.advice().map(String::from);
        let finds_it = |it: &&ServerStatus| it.loads.iter().any(|load| load.store == health);
        let found_by = servers.iter().filter(|it| advice.is_some() && finds_it(it));
        let found_by = found_by.map(|server| server.member.id).collect();
        let unsaved = loads().map(|load| u64::from(load.unsaved)).sum();
        StoreStatus { embedded, health, found_by, advice, unsaved, facts_trouble }
    }
}
