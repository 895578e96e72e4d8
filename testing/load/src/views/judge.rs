//! Holds each view against the ledger, and adds up what it finds.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;
use surefoot_client::{Bend, Sighting, View};
use surefoot_game::{Game, Presence, SessionId, TICK, Time, prefetch};
use surefoot_wire::view::Range;

use super::figures::FigureJudge;
use super::ledger::{Entry, Page};
use super::screen::{ScreenReport, ScreenTally};
use crate::tally::Spread;

/// So many of the nearest must be sent ten times a second.
const NEAREST: usize = 32;
/// Finding the true nearest means looking at every player, so only one view in this long is used.
const RANK_EVERY: Duration = Duration::from_millis(25);
/// For each so many players, one more of those views comes from one moment, and shares that look.
const PLAYERS_PER_RANK: usize = 2_500;

/// A view, who got it and when.
pub(super) struct Received {
    pub by: SessionId,
    pub at: Time,
    pub view: View,
    pub is_of_figures: bool,
    /// If it is to be ranked: who else the client has been sent within the same tenth of a second.
    pub just_sent: Option<Vec<SessionId>>,
}

/// What an audience has counted.
#[derive(Default)]
pub struct ViewTally {
    pub(super) views: u64,
    pub(super) bytes: u64,
    pub(super) too_large: u64,
    pub(super) timed: Timed,
    pub(super) screens: ScreenTally,
    pub(super) players: Sightings,
    pub(super) figures: Option<Sightings>,
}

/// What has been counted since the scenario's `measure_from_s`.
#[derive(Default)]
pub(super) struct Timed {
    /// Summed over the clients.
    pub watched: Duration,
    /// As they left the view servers, of every kind.
    pub datagrams: u64,
    pub bytes: u64,
    pub bytes_up: u64,
    /// As clients took them.
    pub views: u64,
    pub in_view: u64,
    pub sightings: u64,
}

/// What has been counted of the players, or of the figures, that clients were sent.
#[derive(Default)]
pub(super) struct Sightings {
    pub pause_max: Duration,
    pub unchecked: u64,
    pub staleness: Spread,
    checked: u64,
    wrong: u64,
    first_wrong: Option<String>,
    nearest: u64,
    nearest_received: u64,
}

/// The report's `views`. `docs/internals/lab.md` explains each key.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the guide explains each key")]
pub struct ViewReport {
    #[serde(flatten)]
    pub players: SightingReport,
    pub received: u64,
    pub bytes_per_view: f64,
    pub views_per_s: f64,
    pub bytes_per_s: f64,
    pub bytes_up_per_s: f64,
    pub in_view: f64,
    pub sightings_per_view: f64,
    pub datagrams_too_large: u64,
    pub cpu_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub figures: Option<SightingReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drawn: Option<ScreenReport>,
}

/// The keys that players and figures have alike.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the guide explains each key")]
pub struct SightingReport {
    pub staleness_ms: Quantiles,
    pub nearest_share: f64,
    pub wrong: u64,
    pub first_wrong: Option<String>,
    pub checked: u64,
    pub unchecked: u64,
    pub pause_max_ms: f64,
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
    /// Each player's saved state that was last looked up. In a crowd, many are sent the same one, and
    /// the ledger's pages are in other cores' caches.
    pub recent: HashMap<SessionId, Entry>,
    pub measure_from: Time,
    pub tally: ViewTally,
    pub figures: Option<FigureJudge>,
    pub ranking: Ranking,
    /// The saved states of one view's viewer and neighbours.
    pub truths: Vec<Option<Entry>>,
}

/// Which views are ranked, and against whom.
#[derive(Default)]
pub(super) struct Ranking {
    due_at: Time,
    left: usize,
    /// Every player at that moment.
    everyone: (Time, Vec<Presence>),
}

impl<G> Judge<G> {
    /// Whether the view after one that has just come is to be ranked.
    pub fn picks_for_ranking(&mut self, now: Time) -> bool {
        let ranking = &mut self.ranking;
        if now >= ranking.due_at.max(self.measure_from) {
            ranking.left = self.pages.len().div_ceil(PLAYERS_PER_RANK);
            ranking.due_at = now + RANK_EVERY * ranking.left as u32;
        }
        ranking.left.checked_sub(1).inspect(|left| ranking.left = *left).is_some()
    }
}

impl<G: Game> Judge<G> {
    /// Returns false, and counts nothing, if it `may_wait` and a player in the view has yet to hear
    /// of its own state.
    pub fn judge(&mut self, received: &Received, may_wait: bool) -> bool {
        let Received { by, at, view, is_of_figures, just_sent } = received;
        let players = view.neighbours.iter().filter(|_| !is_of_figures);
        let wanted = [(*by, view.tick)].into_iter().chain(players.map(|it| (it.session, it.tick)));
        let is_early = self.look_up(wanted);
        let viewer = self.truths[0];
        if is_early && may_wait {
            return false;
        }
        if let Some(figures) = self.figures.as_mut().filter(|_| *is_of_figures) {
            figures.judge(&*self.game, viewer.as_ref().map(|it| &it.presence), received);
            return true;
        }
        for (sighting, other) in view.neighbours.iter().zip(&self.truths[1..]) {
            let figure = self.figures.as_ref().and_then(|it| it.herd.streamed(sighting));
            if figure.is_some_and(|(it, _)| Sighting::from(&it) == *sighting) {
                self.tally.players.count(*by, sighting, Some("a figure in a player's place"));
                continue;
            }
            let (Some(viewer), Some(other)) = (&viewer, other) else {
                self.tally.players.unchecked += 1;
                continue;
            };
            let why = objection(sight(&*self.game), &viewer.presence, sighting, &other.presence);
            self.tally.players.count(*by, sighting, why);
            if *at >= self.measure_from {
                self.tally.players.staleness.record(*at - other.made_at);
            }
        }
        for (nth, path) in &view.paths {
            path.bends.iter().for_each(|bend| self.judge_bend(*by, &view.neighbours[*nth], bend));
        }
        if let Some((viewer, just_sent)) = viewer.zip(just_sent.as_ref()) {
            self.rank(&viewer, view, just_sent);
        }
        true
    }

    /// Fills in [`Judge::truths`], and says whether any of those players has yet to hear of that state.
    ///
    /// Pages are written by other cores. So those that are needed are all fetched at once, and then all
    /// of their entries.
    fn look_up(&mut self, wanted: impl Iterator<Item = (SessionId, u32)>) -> bool {
        let mut missed = Vec::with_capacity(64);
        self.truths.clear();
        for (nth, (session, tick)) in wanted.enumerate() {
            let recent = self.recent.get(&session).filter(|it| it.presence.tick.0 as u32 == tick);
            self.truths.push(recent.copied());
            if let Some(page) = recent.map_or_else(|| self.pages.get(&session), |_| None) {
                prefetch(&**page);
                missed.push((nth, page, tick));
            }
        }
        missed.iter().for_each(|(_, page, tick)| page.prefetch_entry(*tick));
        let mut is_early = false;
        for (nth, page, tick) in missed {
            let trail = page.trail.lock();
            is_early |= trail.is_ahead(tick);
            self.truths[nth] = trail.saved(tick).copied();
            self.recent.extend(self.truths[nth].map(|it| (page.session, it)));
        }
        is_early
    }

    fn judge_bend(&mut self, by: SessionId, to: &Sighting, &Bend { tick, position_mm }: &Bend) {
        let page = self.pages.get(&to.session);
        match page.and_then(|it| Some(it.trail.lock().saved(tick)?.presence.position_mm)) {
            None => self.tally.players.unchecked += 1,
            Some(saved_mm) => {
                let why = (saved_mm != position_mm).then_some("as a bend that was not saved");
                self.tally.players.count(by, &Sighting { tick, position_mm, ..*to }, why);
            }
        }
    }

    /// Finds the true nearest by brute force, at the moment of the viewer's own state in the view.
    fn rank(&mut self, viewer: &Entry, view: &View, just_sent: &[SessionId]) {
        let (Entry { presence: viewer, made_at, .. }, (at, everyone)) =
            (viewer, &mut self.ranking.everyone);
        if (*made_at - *at).max(*at - *made_at) >= TICK {
            let then = |page: &Arc<Page>| page.trail.lock().around(*made_at).map(|it| it.presence);
            (*at, *everyone) = (*made_at, self.pages.values().filter_map(then).collect());
        }
        let others = everyone.iter().filter(|it| it.session != viewer.session).copied();
        self.tally.players.rank(&true_nearest(sight(&*self.game), viewer, others), view, just_sent);
    }
}

/// How far players see each other, and the game's rule for it.
fn sight<G: Game>(game: &G) -> (Range, impl Fn(&Presence, &Presence) -> bool) {
    (Range::new(game.view_range_mm()), |viewer, other| game.may_see(viewer, other))
}

/// Those of `all` that a view must have, by brute force.
pub fn true_nearest(
    (range, may_see): (Range, impl Fn(&Presence, &Presence) -> bool),
    viewer: &Presence,
    all: impl Iterator<Item = Presence>,
) -> Vec<SessionId> {
    let mut seen: Vec<_> = all
        .filter(|other| may_see(viewer, other))
        .map(|other| (other.distance_squared(viewer.position_mm), other.session))
        .filter(|(distance, _)| *distance <= range.enter_mm().pow(2))
        .collect();
    if seen.len() > NEAREST {
        seen.select_nth_unstable(NEAREST);
        seen.truncate(NEAREST);
    }
    seen.into_iter().map(|(_, session)| session).collect()
}

/// Why `viewer` should not have been sent `sighting` of the state `truth`, if it should not.
pub fn objection(
    (range, may_see): (Range, impl Fn(&Presence, &Presence) -> bool),
    viewer: &Presence,
    sighting: &Sighting,
    truth: &Presence,
) -> Option<&'static str> {
    if *sighting != Sighting::from(truth) {
        Some("which is not what was saved or streamed")
    } else if !may_see(viewer, truth) {
        Some("whom the game hides")
    } else if truth.distance_squared(viewer.position_mm) > range.leave_mm().pow(2) {
        Some("who is out of range")
    } else {
        None
    }
}

impl Sightings {
    pub fn count(&mut self, by: SessionId, sighting: &Sighting, objection: Option<&str>) {
        self.checked += 1;
        if let Some(why) = objection {
            self.wrong += 1;
            self.first_wrong.get_or_insert_with(|| format!("{by} was sent {sighting:?}, {why}"));
        }
    }

    pub fn rank(&mut self, nearest: &[SessionId], view: &View, just_sent: &[SessionId]) {
        let was_sent = |id: &&SessionId| {
            view.neighbours.iter().any(|it| it.session == **id) || just_sent.contains(id)
        };
        self.nearest += nearest.len() as u64;
        self.nearest_received += nearest.iter().filter(was_sent).count() as u64;
    }

    fn merge(&mut self, other: Sightings) {
        self.pause_max = self.pause_max.max(other.pause_max);
        self.checked += other.checked;
        self.unchecked += other.unchecked;
        self.wrong += other.wrong;
        self.first_wrong = self.first_wrong.take().or(other.first_wrong);
        self.staleness.merge(&other.staleness);
        self.nearest += other.nearest;
        self.nearest_received += other.nearest_received;
    }

    fn report(self) -> SightingReport {
        SightingReport {
            staleness_ms: Quantiles::of(&self.staleness),
            nearest_share: self.nearest_received as f64 / self.nearest.max(1) as f64,
            wrong: self.wrong,
            first_wrong: self.first_wrong,
            checked: self.checked,
            unchecked: self.unchecked,
            pause_max_ms: self.pause_max.as_secs_f64() * 1e3,
        }
    }
}

impl Timed {
    fn merge(&mut self, other: &Timed) {
        self.watched += other.watched;
        self.datagrams += other.datagrams;
        self.bytes += other.bytes;
        self.bytes_up += other.bytes_up;
        self.views += other.views;
        self.in_view += other.in_view;
        self.sightings += other.sightings;
    }
}

impl ViewTally {
    /// Adds another audience's count.
    pub fn merge(&mut self, other: ViewTally) {
        self.views += other.views;
        self.bytes += other.bytes;
        self.too_large += other.too_large;
        self.timed.merge(&other.timed);
        self.screens.merge(&other.screens);
        self.players.merge(other.players);
        other.figures.into_iter().for_each(|it| self.figures.get_or_insert_default().merge(it));
    }

    /// `cpu_s` is what the view servers used.
    pub fn report(self, cpu_s: f64) -> ViewReport {
        let per_s = |count: u64| count as f64 / self.timed.watched.as_secs_f64().max(1e-3);
        let per_view = |count: u64| count as f64 / self.timed.views.max(1) as f64;
        ViewReport {
            views_per_s: per_s(self.timed.datagrams),
            bytes_per_s: per_s(self.timed.bytes),
            bytes_up_per_s: per_s(self.timed.bytes_up),
            in_view: per_view(self.timed.in_view),
            sightings_per_view: per_view(self.timed.sightings),
            drawn: self.screens.report(),
            players: self.players.report(),
            received: self.views,
            bytes_per_view: self.bytes as f64 / self.views.max(1) as f64,
            datagrams_too_large: self.too_large,
            cpu_s,
            figures: self.figures.map(Sightings::report),
        }
    }
}

impl ViewReport {
    /// Why the run fails, if it does.
    pub fn failure(&self) -> Option<String> {
        let wrong = |what, it: &SightingReport| {
            Some(format!("{} wrong {what} in views: {}", it.wrong, it.first_wrong.as_ref()?))
        };
        let figures = self.figures.as_ref();
        wrong("positions", &self.players)
            .or_else(|| wrong("figures", figures?))
            .or_else(|| (self.received == 0).then(|| "no view was received".into()))
            .or_else(|| (figures?.checked == 0).then(|| "no figure was received".into()))
    }
}

impl fmt::Display for ViewReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ViewReport { received, bytes_per_view: bytes, cpu_s, .. } = self;
        writeln!(f, "views: {received} of {bytes:.0} bytes, for {cpu_s:.1} s of CPU")?;
        let ViewReport { views_per_s, bytes_per_s, bytes_up_per_s, in_view, .. } = self;
        let sent = self.sightings_per_view;
        writeln!(f, "  each client: {in_view:.1} in view, of whom {sent:.1} are in each")?;
        writeln!(
            f,
            "  a second: {views_per_s:.1} datagrams, {bytes_per_s:.0} bytes, {bytes_up_per_s:.0} up"
        )?;
        if self.datagrams_too_large > 0 {
            writeln!(f, "  dropped as too large for the MTU: {}", self.datagrams_too_large)?;
        }
        write!(f, "  positions: {}", self.players)?;
        self.drawn.iter().try_for_each(|drawn| write!(f, "\ndrawn: {drawn}"))?;
        self.figures.iter().try_for_each(|figures| write!(f, "\nfigures: {figures}"))
    }
}

impl fmt::Display for SightingReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SightingReport { wrong, checked, unchecked, pause_max_ms, .. } = self;
        let Quantiles { p50, p99, max } = self.staleness_ms;
        writeln!(f, "{checked} checked, {wrong} wrong, {unchecked} unchecked")?;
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
        let is_wrong = |sent, saved| {
            objection(sight(&game), &viewer, &Sighting::from(&sent), &saved).is_some()
        };
        assert!(!is_wrong(at(9_000, 0), at(9_000, 0)));
        assert!(is_wrong(at(9_001, 0), at(9_000, 0)));
        assert!(is_wrong(at(9_000, viewer.visibility), at(9_000, viewer.visibility)));
        assert!(is_wrong(at(221_000, 0), at(221_000, 0)));
    }
}
