//! Bounds the steps that this worker's death would leave one heir to replay.
//!
//! An heir replays while it waits to be sure of the death. Any steps beyond that lengthen the pause.
//! See `journal/decisions/what-ends-a-search.md`.

use std::collections::BTreeMap;

use surefoot_game::Game;

use super::shards::Shards;
use crate::io::budget::StepBudget;
use crate::map::ServerId;
use crate::replica::core::replay_window;
use crate::settings::Settings;
use crate::state::session::snapshot_every;

/// Whether some server would inherit more steps than it can make in time, with states at their usual
/// interval. Each of its workers gets about as many from all of ours as the whole server gets from one.
pub(super) fn is_too_large<G: Game>(shards: &Shards<G>, settings: &Settings) -> bool {
    let legacies = shards.awake().filter_map(|shard| {
        Some((shard.core.named_followers().first()?.worker.server, shard.census()?.playing))
    });
    outlasts_window(legacies, snapshot_every::<G>(), settings)
}

/// Each legacy is a shard's heir and its players, who are half an interval past a state on average.
fn outlasts_window(
    legacies: impl Iterator<Item = (ServerId, u32)>,
    interval: usize,
    settings: &Settings,
) -> bool {
    let mut inherited = BTreeMap::<_, usize>::new();
    legacies.for_each(|(heir, players)| *inherited.entry(heir).or_default() += players as usize);
    let most_steps = StepBudget::steps_in(replay_window(settings));
    inherited.into_values().any(|players| players * interval / 2 > most_steps)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_one_heir_gets_counts() {
        let outlasts = |heirs: u16, interval, suspect_after_ms| {
            let legacies = (0..36).map(|shard| (ServerId(shard % heirs), 150));
            outlasts_window(
                legacies,
                interval,
                &Settings { suspect_after_ms, ..Settings::default() },
            )
        };
        assert!(outlasts(2, 500, 220));
        assert!(!outlasts(3, 500, 220) && !outlasts(2, 250, 220) && !outlasts(2, 500, 400));
    }
}
