//! Bounds the steps that this worker's death would leave one heir to replay.
//!
//! An heir replays while it waits to be sure of the death. Any steps beyond that lengthen the pause.
//! See `journal/decisions/cheaper-takeover.md`.

use std::collections::BTreeMap;

use surefoot_game::Game;

use super::shards::Shards;
use crate::io::budget::StepBudget;
use crate::replica::core::replay_window;
use crate::settings::Settings;
use crate::state::session::snapshot_every;

/// Whether some server would inherit more steps than it can make in time, with states at their usual
/// interval. Each of its workers inherits about as many from all of ours as it does in all from one.
pub(super) fn is_too_large<G: Game>(shards: &Shards<G>, settings: &Settings) -> bool {
    let mut inherited = BTreeMap::<_, u32>::new();
    for shard in shards.awake() {
        if let (Some(census), Some(heir)) = (shard.census(), shard.core.named_followers().first()) {
            *inherited.entry(heir.worker.server).or_default() += census.playing;
        }
    }
    let sessions = inherited.into_values().max().unwrap_or(0) as usize;
    sessions * snapshot_every::<G>() / 2 > StepBudget::steps_in(replay_window(settings))
}
