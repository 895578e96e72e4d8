//! How the API fails.

use serde::{Deserialize, Serialize};
use surefoot_game::SessionId;
use surefoot_wire::ShardId;
use utoipa::ToSchema;

use super::decimal;

/// The body of every failure.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What went wrong, for a person.
    pub error: String,
    /// If only some players or shards of a list could not be read, the answer without them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<serde_json::Value>,
    /// The players that `partial` lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "decimal::list")]
    #[schema(value_type = Vec<String>)]
    pub failed: Vec<SessionId>,
    /// The shards that `partial` lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u16>)]
    pub missing_shards: Vec<ShardId>,
}
