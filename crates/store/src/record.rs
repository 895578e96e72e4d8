//! The record of its cluster that a store keeps, as JSON.

use serde::{Deserialize, Serialize};
use surefoot_game::Identity;
use surefoot_node::map::Cluster;

#[derive(Serialize, Deserialize)]
pub struct OwnerRecord {
    #[serde(flatten)]
    pub cluster: Cluster,
    /// The games that its players had before patches, whose backups may be restored. Earlier
    /// releases noted none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_games: Vec<Identity>,
}

impl OwnerRecord {
    /// The record that replaces the `last` one when the store is assigned to `cluster`.
    pub fn following(last: Option<OwnerRecord>, cluster: &Cluster) -> OwnerRecord {
        let games =
            last.into_iter().flat_map(|it| it.former_games.into_iter().chain([it.cluster.game]));
        let former_games = games.filter(|it| *it != cluster.game).collect();
        OwnerRecord { cluster: cluster.clone(), former_games }
    }
}
