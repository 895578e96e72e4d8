//! A crowd whose every state follows from its player and its tick, so that the judge need keep none.

use surefoot_game::fixed::{ONE, cos, mix, sin};
use surefoot_game::{Presence, Riding, Seat, SessionId, TICK, Tick, Time};
use surefoot_wire::Key;

use super::STILL_AFTER;
use crate::rng::Rng;

const HIDDEN: u64 = 1;
const IN_PARTY: u64 = 2;
/// Those with a lower ID are a party. All watchers are in it.
const PARTY: u64 = 8;

pub struct Players {
    pub riding: Option<Riding>,
    count: u64,
    seed: u64,
    spread_mm: u64,
    centre_mm: i64,
}

pub fn key_of(session: SessionId) -> Key {
    Key(u128::from(session.0).to_le_bytes())
}

pub fn may_see(_viewer: &Presence, other: &Presence) -> bool {
    other.visibility & HIDDEN == 0
}

pub fn rank(viewer: &Presence, other: &Presence) -> Option<u8> {
    may_see(viewer, other).then_some((viewer.visibility & other.visibility == IN_PARTY).into())
}

fn ticks_until(now: Time) -> u64 {
    now.millis() / TICK.as_millis() as u64
}

impl Players {
    pub fn new(count: u64, has_riders: bool, rng: &mut Rng) -> Players {
        let (spread_mm, centre_mm) =
            (rng.one_of([30_000, 140_000, 500_000]), rng.one_of([0, 100_000, -(1 << 39)]));
        Players {
            riding: has_riders.then(Riding::default),
            count,
            seed: rng.number(),
            spread_mm,
            centre_mm,
        }
    }

    /// Whether view servers are to take them for the players of a game that can be rewound.
    pub fn have_world_time(&self) -> bool {
        self.seed % 2 == 1
    }

    /// Another player's state in the read that has this one.
    pub fn beside(&self, known: &Presence, other: SessionId) -> Presence {
        self.after(other.0 & 0xffff, known.tick.0 - self.first_tick(known.session.0 & 0xffff))
    }

    pub fn all(&self, now: Time) -> Vec<(Presence, Key)> {
        (0..self.count).map(|nth| self.now(nth, now)).map(|it| (it, key_of(it.session))).collect()
    }

    pub fn now(&self, nth: u64, now: Time) -> Presence {
        self.after(nth, ticks_until(now))
    }

    /// The state that a player had saved by `now` at a tick with these low bits, if it had.
    pub fn saved(&self, session: SessionId, tick: u32, now: Time) -> Option<Presence> {
        let nth = Some(session.0 & 0xffff).filter(|it| *it < self.count)?;
        let steps = tick.wrapping_sub(self.first_tick(nth) as u32).into();
        Some(self.after(nth, steps)).filter(|it| steps <= ticks_until(now) && it.session == session)
    }

    fn session(&self, nth: u64) -> SessionId {
        SessionId(if nth < PARTY { nth } else { mix(self.seed ^ mix(nth)) << 16 | nth })
    }

    /// The low 32 bits wrap during the run. One player in four counts from somewhere else altogether.
    fn first_tick(&self, nth: u64) -> u64 {
        let luck = mix(self.seed ^ nth);
        (1 << 32) - 500 + if nth % 4 == 3 { luck >> 32 } else { luck % 20 }
    }

    /// It runs in a circle, now and then teleports, hides or changes its outfit, and at last stands.
    fn after(&self, nth: u64, steps: u64) -> Presence {
        let (own, moved) = (mix(self.seed ^ mix(nth)), steps.min(ticks_until(STILL_AFTER.into())));
        let luck = |every: u64| mix(own ^ every ^ ((moved + own % every) / every) << 16);
        let turn = ((own >> 48) + moved * (own % 600)) as u16;
        let place = |shift: u32, wave: i64| {
            let spot = ((luck(700) >> shift) % self.spread_mm) as i64 - self.spread_mm as i64 / 2;
            self.centre_mm + spot + wave * 6_000 / ONE
        };
        let mut outfit = [0; 24];
        outfit[(luck(300) % 24) as usize] = (luck(150) >> 8) as u8;
        if self.riding.is_some() {
            // Any other, or itself, or nobody who plays.
            let mount = self.session((luck(500) >> 8) % (self.count + 1));
            let seat = Seat { mount, offset_mm: [luck(500) as i8 as i16, 900, 0] };
            Seat::write((luck(250) % 3 == 0).then_some(seat), &mut outfit);
        }
        let heading = u64::from(turn) | (luck(40) & 0xff_0000) | (luck(400) & 0xff << 56);
        let visibility = if nth < PARTY { IN_PARTY } else { HIDDEN * u64::from(luck(90) % 5 == 0) };
        Presence {
            session: self.session(nth),
            tick: Tick(self.first_tick(nth) + steps),
            position_mm: [place(0, cos(turn)), (luck(30) % 900) as i64, place(24, sin(turn))],
            appearance: heading.to_le_bytes(),
            outfit,
            body: None,
            visibility,
        }
    }
}
