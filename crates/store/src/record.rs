//! The record of its cluster that a store keeps, as JSON.

use serde::{Deserialize, Serialize};
use surefoot_game::Identity;
use surefoot_types::map::Cluster;
use surefoot_types::store::{Assignment, GameStamp};

#[derive(Serialize, Deserialize)]
pub struct OwnerRecord {
    #[serde(flatten)]
    pub cluster: Cluster,
    #[serde(flatten)]
    pub history: GameHistory,
}

/// How a store has come by its game. Earlier releases noted none of this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GameHistory {
    /// The games that its players had before patches, whose backups may be restored.
    pub former_games: Vec<Identity>,
    /// Of the present game.
    pub stamp: GameStamp,
}

impl OwnerRecord {
    /// The record that replaces the `last` one.
    pub fn following(last: Option<OwnerRecord>, assignment: &Assignment) -> OwnerRecord {
        let held = last.as_ref().map(|it| (it.cluster.clone(), it.history.stamp));
        let (cluster, stamp) = assignment.record_after(held);
        let games = last
            .into_iter()
            .flat_map(|it| it.history.former_games.into_iter().chain([it.cluster.game]));
        let former_games = games.filter(|it| *it != cluster.game).collect();
        OwnerRecord { cluster, history: GameHistory { former_games, stamp } }
    }
}
