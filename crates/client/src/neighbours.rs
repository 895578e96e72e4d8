//! The players nearby, played back a little late so that each moves smoothly between its views.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surefoot_game::{
    Appearance, LONGEST_LINE_TICKS, Outfit, SessionId, TELEPORT_MM_PER_TICK, TICK, Time,
};
use surefoot_wire::view::{Bend, Path, Sighting, View, ViewInterval};

/// A view server's lowest rate. A client that asks for less has chosen to see a lost view.
const SLOWEST_VIEWS: Duration = Duration::from_millis(100);
/// A player has gone once so many views in a row lack it, for so long. By then the last steps of a
/// near one have been drawn, and a view server that is new to it has had time to find it.
const GONE_AFTER_VIEWS: u8 = 3;
const GONE_AFTER: Duration = Duration::from_millis(280);
/// Longer than it takes to find another view server.
const GONE_AFTER_SILENCE: Duration = Duration::from_millis(2_500);
const POINTS_KEPT: usize = 32;
const LEAST_SPARE_TICKS: f64 = 1.0;
const UNNOTICED_HALT_TICKS: f64 = 7.5;
const UNNOTICED_LOSS: f64 = 0.05;
/// The usual wait is judged by so many of the last.
const WAITS: usize = 5;
/// A player's pace is measured over this long, or over all that is kept.
const PACE_OVER: Duration = Duration::from_secs(1);
/// Playback makes up for an error of so many ticks by running at twice its pace.
const CATCH_UP_TICKS: f64 = 30.0;
/// A guess changes a little with each offer, and is followed with this time constant.
const EASE_GUESS_OVER: Duration = Duration::from_millis(40);
/// One that changes by more has met a teleport, which is a cut.
const LONGEST_EASE_MM: f64 = 5.0 * TELEPORT_MM_PER_TICK as f64;

/// A change in who is in view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NeighbourEvent {
    /// This player is now among [`Neighbours::iter`].
    Came(SessionId),
    /// It no longer is: it is too far away, hidden or offline.
    Went(SessionId),
}

/// Another player, as it should be drawn now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbour {
    /// Who it is.
    pub session: SessionId,
    /// The moment that is drawn, in the low 32 bits of that player's own ticks, or of its world time if
    /// the game has one. `Player::neighbours` gives a world time in full, which is what a shot should name.
    pub tick: f64,
    /// On the line between two of its saved positions, unless it is near enough to be touched.
    pub position_mm: [f64; 3],
    /// How far from that line it is drawn. In a game with contact, near players are drawn ahead, where the
    /// step takes them to be. A rewind knows only the line, so take this from the point that a shot names.
    pub guessed_mm: [f64; 3],
    /// From the later of the two.
    pub appearance: Appearance,
    /// The same.
    pub outfit: Outfit,
}

/// Give it each view from a [`Watcher`](crate::Watcher). Every frame, call
/// [`Neighbours::advance`], and draw [`Neighbours::iter`].
#[derive(Default)]
pub struct Neighbours {
    tracks: BTreeMap<SessionId, Track>,
    view_at: Time,
    between_views: Waits,
    /// The running share of views that came a whole turn late or more.
    loss: f64,
    advanced_at: Time,
    guessed_at: Time,
    interval: ViewInterval,
}

struct Track {
    /// The newest first. Never empty.
    points: VecDeque<Point>,
    /// How many ticks before the newest sighting the player is drawn.
    behind: f64,
    between_sightings: Waits,
    /// The running mean of how far a sighting comes from when its tick would say, in real ticks.
    jitter: f64,
    /// Its ticks for each of ours. An overloaded server slows its players' time.
    pace: f64,
    guessed_mm: [f64; 3],
    views_missed: u8,
    listed_at: Time,
}

/// A sighting, or a bend on the way to one, which has that one's looks.
#[derive(Clone, Copy)]
struct Point {
    /// When it came. For a bend, when it would have.
    at: Time,
    sighting: Sighting,
    /// Whether no line leads to it.
    is_cut: bool,
}

/// The last few of some waits, in real ticks.
#[derive(Default)]
struct Waits {
    last: [f32; WAITS],
    count: usize,
    /// The second longest, so that one loss or stall does not count.
    usual: f64,
}

impl Waits {
    fn add(&mut self, wait: Duration) {
        self.last[self.count % WAITS] = wait.div_duration_f32(TICK);
        self.count += 1;
        let mut sorted = self.last;
        sorted.sort_unstable_by(|a, b| b.total_cmp(a));
        self.usual = sorted[usize::from(self.count > 2)].into();
    }
}

impl Neighbours {
    /// Says how seldom views were asked for, so that their silence is not taken for a failure.
    pub fn set_interval(&mut self, interval: ViewInterval) {
        self.interval = interval;
    }

    /// Takes in a view.
    pub fn handle_view(&mut self, now: Time, view: &View, mut report: impl FnMut(NeighbourEvent)) {
        let is_gap = (now - self.view_at).div_duration_f64(TICK) > 1.6 * self.between_views.usual;
        self.loss += (f64::from(is_gap) - self.loss) / 64.0;
        self.between_views.add((now - self.view_at).min(SLOWEST_VIEWS));
        self.view_at = now;
        for (&sighting, path) in view.sightings() {
            let track = self.tracks.entry(sighting.session).or_insert_with(|| {
                report(NeighbourEvent::Came(sighting.session));
                Track::new(now, sighting)
            });
            track.add(now, sighting, path);
        }
        self.tracks.values_mut().for_each(|it| it.views_missed = it.views_missed.saturating_add(1));
        for session in view.sessions() {
            self.tracks.entry(session).and_modify(|it| (it.views_missed, it.listed_at) = (0, now));
        }
        self.remove(
            |it| it.views_missed >= GONE_AFTER_VIEWS && now - it.listed_at >= GONE_AFTER,
            report,
        );
    }

    /// Moves everybody on to `now`.
    pub fn advance(&mut self, now: Time, report: impl FnMut(NeighbourEvent)) {
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        let spare = self.spare_ticks();
        self.tracks.values_mut().for_each(|track| track.advance(now, elapsed, spare));
        if now - self.view_at >= GONE_AFTER_SILENCE + self.interval.extra() {
            self.remove(|_| true, report);
        }
    }

    /// Eases each of `bodies` towards where the step takes it to be, and everybody else back to its line.
    /// In a game with contact, call it after [`Neighbours::advance`], with the IDs and positions of
    /// [`Client::near_bodies`](crate::Client::near_bodies).
    pub fn follow_bodies(
        &mut self,
        now: Time,
        bodies: impl Iterator<Item = (SessionId, [i64; 3])>,
    ) {
        let elapsed = now - std::mem::replace(&mut self.guessed_at, now);
        let left = (-elapsed.div_duration_f64(EASE_GUESS_OVER)).exp();
        let bodies = Vec::from_iter(bodies);
        for (session, track) in &mut self.tracks {
            let wanted =
                bodies.iter().find(|it| it.0 == *session).map_or([0.0; 3], |(_, at_mm)| {
                    let line_mm = track.on_its_line().position_mm;
                    std::array::from_fn(|axis| at_mm[axis] as f64 - line_mm[axis])
                });
            let off: [f64; 3] = std::array::from_fn(|axis| track.guessed_mm[axis] - wanted[axis]);
            let furthest = off.iter().fold(0.0, |most, it| it.abs().max(most));
            let left = if (1.0..LONGEST_EASE_MM).contains(&furthest) { left } else { 0.0 };
            track.guessed_mm = std::array::from_fn(|axis| wanted[axis] + off[axis] * left);
        }
    }

    /// Everybody in view, in order of ID.
    pub fn iter(&self) -> impl Iterator<Item = Neighbour> {
        self.tracks.values().map(Track::drawn)
    }

    /// One of them, as of the last [`Neighbours::advance`].
    pub fn get(&self, session: SessionId) -> Option<Neighbour> {
        self.tracks.get(&session).map(Track::drawn)
    }

    /// How late a sighting may come before its player halts. Covering a lost view delays everybody by
    /// a whole view. That is worth it if the halt would be long, or would happen often.
    fn spare_ticks(&self) -> f64 {
        let turn = self.between_views.usual;
        if turn > UNNOTICED_HALT_TICKS || self.loss > UNNOTICED_LOSS {
            turn
        } else {
            LEAST_SPARE_TICKS
        }
    }

    fn remove(
        &mut self,
        has_gone: impl Fn(&Track) -> bool,
        mut report: impl FnMut(NeighbourEvent),
    ) {
        let gone = self.tracks.extract_if(.., |_, track| has_gone(track));
        gone.for_each(|(session, _)| report(NeighbourEvent::Went(session)));
    }
}

impl Track {
    fn new(now: Time, first: Sighting) -> Track {
        Track {
            points: [Point { at: now, sighting: first, is_cut: true }].into(),
            behind: 0.0,
            between_sightings: Waits::default(),
            jitter: 0.0,
            pace: 1.0,
            guessed_mm: [0.0; 3],
            views_missed: 0,
            listed_at: now,
        }
    }

    fn add(&mut self, now: Time, sighting: Sighting, path: Option<&Path>) {
        let Point { at: newest_at, sighting: newest, .. } = self.points[0];
        let step = sighting.tick.wrapping_sub(newest.tick).cast_signed();
        if step.unsigned_abs() > LONGEST_LINE_TICKS {
            *self = Track::new(now, sighting);
        } else if step > 0 {
            self.behind += f64::from(step);
            self.between_sightings.add(now - newest_at);
            let error = (now - newest_at).div_duration_f64(TICK) - f64::from(step) / self.pace;
            self.jitter += (error.abs().min(self.between_sightings.usual) - self.jitter) / 8.0;
            let (bends, mut is_cut) = path.map_or((&[][..], false), |it| (&it.bends, it.is_cut));
            for &Bend { tick, position_mm } in bends.iter().rev().chain([&Bend::from(&sighting)]) {
                // A view server that has yet to hear of a sighting's arrival may begin before it.
                if tick.wrapping_sub(newest.tick).cast_signed() > 0 {
                    let part = f64::from(tick.wrapping_sub(newest.tick)) / f64::from(step);
                    let at = newest_at + (now - newest_at).mul_f64(part.min(1.0));
                    let sighting = Sighting { tick, position_mm, ..sighting };
                    self.points.push_front(Point { at, sighting, is_cut });
                }
                is_cut = false;
            }
            self.points.truncate(POINTS_KEPT);
            self.pace = self.measure_pace();
        }
    }

    fn measure_pace(&self) -> f64 {
        let Point { at: now, sighting: newest, .. } = self.points[0];
        let is_recent = |it: &Point| now - it.at < PACE_OVER;
        let first = self.points.partition_point(is_recent).min(self.points.len() - 1);
        let Point { at: then, sighting: earlier, .. } = self.points[first];
        let real = (now - then).div_duration_f64(TICK);
        let ticks = f64::from(newest.tick.wrapping_sub(earlier.tick));
        // Jitter must not pass for slowness.
        let is_slowed = ticks + 2.0 + 2.0 * self.jitter < 0.95 * real;
        if is_slowed { (ticks / real).max(0.01) } else { 1.0 }
    }

    /// Plays at between half and twice its pace, so as to reach the newest sighting when the next is
    /// overdue by `spare` and by twice the jitter.
    fn advance(&mut self, now: Time, elapsed: Duration, spare: f64) {
        let delay = self.between_sightings.usual + spare + 2.0 * self.jitter;
        let wanted = delay - (now - self.points[0].at).div_duration_f64(TICK);
        let ticks = elapsed.div_duration_f64(TICK);
        let excess = self.behind / self.pace - ticks - wanted;
        let speed = (1.0 + excess / CATCH_UP_TICKS.max(ticks)).clamp(0.5, 2.0);
        self.behind = (self.behind - ticks * speed * self.pace).max(0.0);
    }

    fn drawn(&self) -> Neighbour {
        let (it, guessed_mm) = (self.on_its_line(), self.guessed_mm);
        let position_mm = std::array::from_fn(|axis| it.position_mm[axis] + guessed_mm[axis]);
        Neighbour { position_mm, guessed_mm, ..it }
    }

    fn on_its_line(&self) -> Neighbour {
        let newest = &self.points[0].sighting;
        let age = |it: &Sighting| f64::from(newest.tick.wrapping_sub(it.tick));
        let later = self.points.partition_point(|it| age(&it.sighting) <= self.behind).max(1) - 1;
        let Point { sighting: after, is_cut, .. } = &self.points[later];
        let before = self.points.get(later + 1).filter(|_| !is_cut).map(|it| &it.sighting);
        let mut position_mm = after.position_mm.map(|along| along as f64);
        // A newcomer, or one who has teleported, waits at `after`, so that is the moment to name.
        let mut behind = age(after);
        if let Some(before) = before {
            let ticks = age(before) - age(after);
            let back = [0, 1, 2].map(|axis| before.position_mm[axis] as f64 - position_mm[axis]);
            if back.iter().all(|along| along.abs() <= ticks * f64::from(TELEPORT_MM_PER_TICK)) {
                let part = (self.behind - age(after)) / ticks;
                position_mm = [0, 1, 2].map(|axis| position_mm[axis] + back[axis] * part);
                behind = self.behind;
            }
        }
        let tick = f64::from(newest.tick) - behind;
        let &Sighting { session, appearance, outfit, .. } = after;
        Neighbour { session, tick, position_mm, guessed_mm: [0.0; 3], appearance, outfit }
    }
}
