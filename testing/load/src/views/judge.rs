//! Holds each view against the ledger, and adds up what it finds.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;
use surefoot_client::{Sighting, View};
use surefoot_game::{Game, Presence, SessionId, Time};
use surefoot_wire::view::Range;

use super::ledger::{Entry, Page};
use crate::tally::Spread;

/// What view servers send by default.
const NEAREST: usize = 32;
/// Finding the true nearest means looking at every player, so only one view in this long is used.
const RANK_EVERY: Duration = Duration::from_millis(25);

/// A view, who got it and when.
pub(super) struct Received {
    pub by: SessionId,
    pub at: Time,
    pub view: View,
}

/// What an audience has counted.
#[derive(Default)]
pub struct ViewTally {
    pub(super) views: u64,
    pub(super) bytes: u64,
    pub(super) too_large: u64,
    pub(super) pause_max: Duration,
    checked: u64,
    unchecked: u64,
    wrong: u64,
    first_wrong: Option<String>,
    staleness: Spread,
    nearest: u64,
    nearest_received: u64,
}

/// The report's `views`. `docs/views.md` explains each key.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the guide explains each key")]
pub struct ViewReport {
    pub staleness_ms: Quantiles,
    pub nearest_share: f64,
    pub wrong: u64,
    pub first_wrong: Option<String>,
    pub checked: u64,
    pub unchecked: u64,
    pub pause_max_ms: f64,
    pub received: u64,
    pub bytes_per_view: f64,
    pub datagrams_too_large: u64,
    pub cpu_s: f64,
}

/// Three figures of a spread.
#[derive(Clone, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "they are quantiles")]
pub struct Quantiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Quantiles {
    pub(super) fn of(spread: &Spread) -> Quantiles {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| spread.quantile_ms(quantile));
        Quantiles { p50, p99, max }
    }
}

pub(super) struct Judge<G> {
    pub game: Arc<G>,
    pub pages: HashMap<SessionId, Arc<Page>>,
    pub measure_from: Time,
    pub ranked_at: Time,
    pub tally: ViewTally,
}

impl<G: Game> Judge<G> {
    /// Returns false, and counts nothing, if it `may_wait` and a player in the view has yet to hear
    /// of its own state.
    pub fn judge(&mut self, received: &Received, may_wait: bool) -> bool {
        let Received { by, at, view } = received;
        let mut is_early = false;
        let mut saved = |session, tick| {
            let trail = self.pages.get(&session)?.trail.lock();
            is_early |= trail.is_ahead(tick);
            trail.saved(tick).copied()
        };
        let viewer = saved(*by, view.tick);
        let others: Vec<_> = view.neighbours.iter().map(|it| saved(it.session, it.tick)).collect();
        if is_early && may_wait {
            return false;
        }
        for (sighting, other) in view.neighbours.iter().zip(others) {
            let (Some(viewer), Some(other)) = (viewer, other) else {
                self.tally.unchecked += 1;
                continue;
            };
            self.tally.checked += 1;
            if let Some(why) = objection(&*self.game, &viewer.presence, sighting, &other.presence) {
                self.tally.wrong += 1;
                self.tally.first_wrong.get_or_insert(format!("{by} was sent {sighting:?}, {why}"));
            }
            if *at >= self.measure_from {
                self.tally.staleness.record(*at - other.made_at);
            }
        }
        let is_ranked = *at >= self.measure_from && *at - self.ranked_at >= RANK_EVERY;
        if let Some(viewer) = viewer.filter(|_| is_ranked) {
            self.ranked_at = *at;
            self.rank(&viewer, view);
        }
        true
    }

    /// Finds the true nearest by brute force, at the moment of the viewer's own state in the view.
    fn rank(&mut self, Entry { presence: viewer, made_at, .. }: &Entry, view: &View) {
        let range = Range::new(self.game.view_range_mm()).enter_mm();
        let everyone = self.pages.values().filter(|page| page.session != viewer.session);
        let mut seen: Vec<_> = everyone
            .filter_map(|page| page.trail.lock().around(*made_at).map(|it| it.presence))
            .filter(|other| self.game.may_see(viewer, other))
            .map(|other| (other.distance_squared(viewer.position_mm), other.session))
            .filter(|(distance, _)| *distance <= range.pow(2))
            .collect();
        if seen.len() > NEAREST {
            seen.select_nth_unstable(NEAREST);
            seen.truncate(NEAREST);
        }
        let was_sent = |session| view.neighbours.iter().any(|it| it.session == session);
        self.tally.nearest += seen.len() as u64;
        self.tally.nearest_received += seen.iter().filter(|it| was_sent(it.1)).count() as u64;
    }
}

fn objection<G: Game>(
    game: &G,
    viewer: &Presence,
    sighting: &Sighting,
    saved: &Presence,
) -> Option<&'static str> {
    let range = Range::new(game.view_range_mm()).leave_mm();
    if *sighting != Sighting::from(saved) {
        Some("which is not the state that was saved")
    } else if !game.may_see(viewer, saved) {
        Some("whom the game hides")
    } else if saved.distance_squared(viewer.position_mm) > range.pow(2) {
        Some("who is out of range")
    } else {
        None
    }
}

impl ViewTally {
    /// Adds another audience's count.
    pub fn merge(&mut self, other: ViewTally) {
        self.views += other.views;
        self.bytes += other.bytes;
        self.too_large += other.too_large;
        self.pause_max = self.pause_max.max(other.pause_max);
        self.checked += other.checked;
        self.unchecked += other.unchecked;
        self.wrong += other.wrong;
        self.first_wrong = self.first_wrong.take().or(other.first_wrong);
        self.staleness.merge(&other.staleness);
        self.nearest += other.nearest;
        self.nearest_received += other.nearest_received;
    }

    /// `cpu_s` is what the view servers used.
    pub fn report(self, cpu_s: f64) -> ViewReport {
        ViewReport {
            staleness_ms: Quantiles::of(&self.staleness),
            nearest_share: self.nearest_received as f64 / self.nearest.max(1) as f64,
            wrong: self.wrong,
            first_wrong: self.first_wrong,
            checked: self.checked,
            unchecked: self.unchecked,
            pause_max_ms: self.pause_max.as_secs_f64() * 1e3,
            received: self.views,
            bytes_per_view: self.bytes as f64 / self.views.max(1) as f64,
            datagrams_too_large: self.too_large,
            cpu_s,
        }
    }
}

impl ViewReport {
    /// Why the run fails, if it does.
    pub fn failure(&self) -> Option<String> {
        let wrong = self.first_wrong.as_ref();
        let wrong = wrong.map(|first| format!("{} wrong positions in views: {first}", self.wrong));
        wrong.or_else(|| (self.received == 0).then(|| "no view was received".into()))
    }
}

impl fmt::Display for ViewReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ViewReport { wrong, checked, unchecked, pause_max_ms, received, cpu_s, .. } = self;
        let (Quantiles { p50, p99, max }, bytes) = (&self.staleness_ms, self.bytes_per_view);
        writeln!(f, "views: {received} of {bytes:.0} bytes, for {cpu_s:.1} s of CPU")?;
        if self.datagrams_too_large > 0 {
            writeln!(f, "  dropped as too large for the MTU: {}", self.datagrams_too_large)?;
        }
        writeln!(f, "  positions: {checked} checked, {wrong} wrong, {unchecked} unchecked")?;
        writeln!(f, "  staleness: p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms")?;
        let nearest = 100.0 * self.nearest_share;
        write!(
            f,
            "  {nearest:.2}% of the true nearest, and a longest pause of {pause_max_ms:.0} ms"
        )
    }
}

#[cfg(test)]
mod tests {
    use skyreach::Skyreach;
    use surefoot_game::Tick;

    use super::*;

    #[test]
    fn a_position_that_is_unsaved_hidden_or_far_away_is_wrong() {
        let game = Skyreach::new(1);
        let viewer = Presence::of(&game, SessionId(1), Tick(0), &game.spawn(SessionId(1)));
        let [x, y, z] = viewer.position_mm;
        let at =
            |east, visibility| Presence { position_mm: [x + east, y, z], visibility, ..viewer };
        let is_wrong =
            |sent, saved| objection(&game, &viewer, &Sighting::from(&sent), &saved).is_some();
        assert!(!is_wrong(at(9_000, 0), at(9_000, 0)));
        assert!(is_wrong(at(9_001, 0), at(9_000, 0)));
        assert!(is_wrong(at(9_000, viewer.visibility), at(9_000, viewer.visibility)));
        assert!(is_wrong(at(221_000, 0), at(221_000, 0)));
    }
}
