//! The players nearby, played back a little late so that each moves smoothly between its views.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surefoot_game::{Appearance, LONGEST_LINE_TICKS, SessionId, TELEPORT_MM_PER_TICK, TICK, Time};
use surefoot_wire::view::{Sighting, View, ViewInterval};

/// Two views at a view server's lowest rate, so that one lost view does not show.
const BEHIND_TICKS: f64 = 22.0;
/// A player has gone once so many views in a row lack it. By then its last steps have been drawn.
const GONE_AFTER_VIEWS: u8 = 3;
/// Longer than it takes to find another view server.
const GONE_AFTER_SILENCE: Duration = Duration::from_millis(2_500);
const SIGHTINGS_KEPT: usize = 32;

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
    /// On the line between two of its saved positions. It is never guessed beyond the last.
    pub position_mm: [f64; 3],
    /// From the later of the two.
    pub appearance: Appearance,
}

/// Give it each view from a [`Watcher`](crate::Watcher). Every frame, call
/// [`Neighbours::advance`], and draw [`Neighbours::iter`].
#[derive(Default)]
pub struct Neighbours {
    tracks: BTreeMap<SessionId, Track>,
    view_at: Time,
    advanced_at: Time,
    interval: ViewInterval,
}

struct Track {
    /// The newest first. Never empty.
    sightings: VecDeque<Sighting>,
    newest_at: Time,
    /// How many ticks before the newest sighting the player is drawn.
    behind: f64,
    views_missed: u8,
}

impl Neighbours {
    /// Says how seldom views come. Everybody is drawn so much later, and so still moves smoothly.
    pub fn set_interval(&mut self, interval: ViewInterval) {
        self.interval = interval;
    }

    /// Takes in a view.
    pub fn handle_view(&mut self, now: Time, view: &View, mut report: impl FnMut(NeighbourEvent)) {
        self.view_at = now;
        let delay = self.delay_ticks();
        self.tracks.values_mut().for_each(|track| track.views_missed += 1);
        for &sighting in &view.neighbours {
            let track = self.tracks.entry(sighting.session).or_insert_with(|| {
                report(NeighbourEvent::Came(sighting.session));
                Track::new(now, sighting, delay)
            });
            track.add(now, sighting, delay);
        }
        self.remove(|track| track.views_missed >= GONE_AFTER_VIEWS, report);
    }

    /// Moves everybody on to `now`.
    pub fn advance(&mut self, now: Time, report: impl FnMut(NeighbourEvent)) {
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        let delay = self.delay_ticks();
        self.tracks.values_mut().for_each(|track| track.advance(now, elapsed, delay));
        if now - self.view_at >= GONE_AFTER_SILENCE + self.interval.extra() {
            self.remove(|_| true, report);
        }
    }

    /// Everybody in view, in order of ID.
    pub fn iter(&self) -> impl Iterator<Item = Neighbour> {
        self.tracks.values().map(Track::drawn)
    }

    /// How far behind a sighting that has just arrived its player should be drawn.
    fn delay_ticks(&self) -> f64 {
        BEHIND_TICKS + self.interval.extra().div_duration_f64(TICK)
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
    fn new(now: Time, first: Sighting, delay: f64) -> Track {
        Track { sightings: [first].into(), newest_at: now, behind: delay, views_missed: 0 }
    }

    fn add(&mut self, now: Time, sighting: Sighting, delay: f64) {
        self.views_missed = 0;
        let step = sighting.tick.wrapping_sub(self.sightings[0].tick).cast_signed();
        if step.unsigned_abs() > LONGEST_LINE_TICKS {
            *self = Track::new(now, sighting, delay);
        } else if step > 0 {
            self.sightings.push_front(sighting);
            self.sightings.truncate(SIGHTINGS_KEPT);
            (self.newest_at, self.behind) = (now, self.behind + f64::from(step));
        }
    }

    /// Plays at between half and twice the true speed, to get back to the usual delay.
    fn advance(&mut self, now: Time, elapsed: Duration, delay: f64) {
        let wanted = delay - (now - self.newest_at).div_duration_f64(TICK);
        let ticks = elapsed.div_duration_f64(TICK);
        let speed = (1.0 + (self.behind - ticks - wanted) / 50.0).clamp(0.5, 2.0);
        self.behind = (self.behind - ticks * speed).max(0.0);
    }

    fn drawn(&self) -> Neighbour {
        let newest = &self.sightings[0];
        let age = |it: &Sighting| f64::from(newest.tick.wrapping_sub(it.tick));
        let later = self.sightings.iter().rposition(|it| age(it) <= self.behind).unwrap_or(0);
        let (after, before) = (&self.sightings[later], self.sightings.get(later + 1));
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
        Neighbour { session: newest.session, tick, position_mm, appearance: after.appearance }
    }
}
