//! What a backup and a restore exchange with the cluster, beside players.

use serde::{Deserialize, Serialize};
use surefoot_game::SessionId;
use surefoot_types::admin::Moment;
use utoipa::{IntoParams, ToSchema};

use super::{Fact, decimal};

/// What tells whom a restore must spare, until it has begun its era.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RestoreStart {
    /// The present moment of each shard, in order.
    #[schema(value_type = Vec<Object>)]
    pub moments: Vec<Moment>,
    /// The players who are connected at those moments.
    #[serde(with = "decimal::list")]
    #[schema(value_type = Vec<String>)]
    pub connected: Vec<SessionId>,
}

/// The world's facts, as they were at one moment.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExportedFacts {
    /// In the regions of how many facts a point may lie.
    pub slots: usize,
    /// In order of name.
    pub facts: Vec<Fact>,
}

/// How to put exported facts back.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FactsImport {
    /// Put them even where there is no room, because a later request moves others out of their way.
    /// Until then, players in such a place do not know all of its facts.
    pub may_crowd: bool,
}

/// A player that could not be restored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailedImport {
    /// Who it is.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// Why not.
    pub error: String,
}
