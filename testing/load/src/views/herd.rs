//! Figures for a run to stream. Each one's place follows from its ID and the time, so a judge needs
//! to remember only which lists were sent.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use surefoot_client::Sighting;
use surefoot_game::fixed::{ONE, cos, mix, sin};
use surefoot_game::{Presence, SessionId, Tick, Time, WorldTime};
use surefoot_wire::view::Range;

use super::judge::objection;

/// Each figure walks in a circle of this radius, at 3 m/s.
const CIRCLE_MM: i64 = 3_000;
const TURN_PER_TICK: u64 = 100;
/// It is left out of its list for one such stretch in sixteen.
const ABSENT_TICKS: u64 = 300;

/// The figures with the IDs from 0 up, and the lists of them that have been sent.
pub struct Herd {
    count: u64,
    sources: u64,
    pastures: Vec<Presence>,
    /// By source and the low bits of its time: that time in full, and when the list was made.
    lists: Mutex<HashMap<(u64, u32), (WorldTime, Time)>>,
}

impl Herd {
    /// They crowd around the first of `pastures`, and thin out up to 2 km from each. Every fourth
    /// has its pasture's visibility.
    pub fn new(count: u64, sources: u64, pastures: Vec<Presence>) -> Herd {
        Herd { count, sources, pastures, lists: Mutex::default() }
    }

    /// How many sources share them.
    pub fn sources(&self) -> u64 {
        self.sources
    }

    /// One source's list, which from now on may be shown.
    pub fn stream(&self, now: Time, source: u64, time: WorldTime) -> Vec<Presence> {
        self.lists.lock().entry((source, time.0 as u32)).or_insert((time, now));
        self.list(source, time).collect()
    }

    /// What one source's list at that time is, or would be.
    pub fn list(&self, source: u64, time: WorldTime) -> impl Iterator<Item = Presence> {
        let ids = (source..self.count).step_by(self.sources as usize);
        ids.filter_map(move |id| self.figure(id, time))
    }

    /// Which source has a figure.
    pub fn source_of(&self, figure: SessionId) -> u64 {
        figure.0 % self.sources
    }

    /// Gives the age of a figure that `viewer` was sent, or why it is wrong.
    pub fn judge(
        &self,
        now: Time,
        sight: (Range, impl Fn(&Presence, &Presence) -> bool),
        viewer: &Presence,
        sighting: &Sighting,
    ) -> Result<Duration, &'static str> {
        let (figure, made_at) = self.streamed(sighting).ok_or("which was in no list")?;
        objection(sight, viewer, sighting, &figure).map_or(Ok(now - made_at), Err)
    }

    /// The figure with that ID and tick, and when it was streamed, if it was.
    pub(super) fn streamed(&self, sighting: &Sighting) -> Option<(Presence, Time)> {
        let id = Some(sighting.session).filter(|it| it.0 < self.count)?;
        let (time, made_at) = *self.lists.lock().get(&(self.source_of(id), sighting.tick))?;
        Some((self.figure(id.0, time)?, made_at))
    }

    fn figure(&self, id: u64, time: WorldTime) -> Option<Presence> {
        let [rank, scale, bearing, phase] = [0, 16, 32, 48].map(|at| (mix(id + 1) >> at) & 0xffff);
        if (time.0.wrapping_add(phase) / ABSENT_TICKS).is_multiple_of(16) {
            return None;
        }
        let pasture = &self.pastures[(rank as usize % self.pastures.len()) >> (rank >> 13)];
        let distance_mm = (1_000 + scale as i64 % 1_000) << (scale % 11);
        let turn = (phase + time.0 * TURN_PER_TICK) as u16;
        let along = |wave: fn(u16) -> i64| {
            (wave(bearing as u16) * distance_mm + wave(turn) * CIRCLE_MM) / ONE
        };
        let [x, y, z] = pasture.position_mm;
        Some(Presence {
            session: SessionId(id),
            tick: Tick(time.0),
            position_mm: [x + along(cos), y, z + along(sin)],
            appearance: mix(id ^ time.0).to_le_bytes(),
            outfit: <_>::default(),
            body: None,
            visibility: if id.is_multiple_of(4) { pasture.visibility } else { 0 },
        })
    }
}
