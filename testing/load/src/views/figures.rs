//! Holds the figures that clients are sent against the lists that were streamed.

use std::sync::Arc;
use std::time::Duration;

use surefoot_game::{Game, Presence, Time, WorldTime};
use surefoot_wire::view::Range;

use super::Herd;
use super::judge::{Received, Sightings, true_nearest};

/// Finding the true nearest means placing every figure, so only one datagram in this long is used.
const RANK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct FigureJudge {
    pub herd: Arc<Herd>,
    pub measure_from: Time,
    pub ranked_at: Time,
    pub tally: Sightings,
}

impl FigureJudge {
    /// `viewer` is the state from which the figures were chosen, if its own client has learnt that.
    pub fn judge(&mut self, game: &impl Game, viewer: Option<&Presence>, received: &Received) {
        let Received { by, at, view, .. } = received;
        let Some(viewer) = viewer else {
            self.tally.unchecked += view.neighbours.len() as u64;
            return;
        };
        let may_see = |viewer: &Presence, it: &Presence| game.may_see_figure(viewer, it);
        let sight = (Range::new(game.view_range_mm()), may_see);
        for sighting in &view.neighbours {
            let verdict = self.herd.judge(*at, sight, viewer, sighting);
            self.tally.count(*by, sighting, verdict.err());
            if let Some(age) = verdict.ok().filter(|_| *at >= self.measure_from) {
                self.tally.staleness.record(age);
            }
        }
        let is_ranked = *at >= self.measure_from && *at - self.ranked_at >= RANK_EVERY;
        let newest = view.neighbours.iter().filter(|_| is_ranked).max_by_key(|it| it.tick);
        if let Some((newest, _)) = newest.and_then(|it| self.herd.streamed(it)) {
            self.ranked_at = *at;
            let list = |source| self.herd.list(source, WorldTime(newest.tick.0));
            let all = (0..self.herd.sources()).flat_map(list);
            self.tally.rank(&true_nearest(sight, viewer, all), view, &[]);
        }
    }
}
