//! Puck with contact: skaters who block, push, shove and carry each other.
//!
//! Lengths are in millimetres, and speeds in millimetres per tick. A pair is along `x` and `z`.

mod bots;
mod contact;
mod crowd;
mod ride;
pub mod rink;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::fixed::{ONE, cos, mix, sin, sqrt};
use surefoot::{Appearance, Body, Contact, Game, Near, OfferName, Presence, Riding, Seat};
use surefoot::{SessionId, Surroundings, SurroundingsLayout, Touch, WorldTime};

use crate::contact::Stance;
pub use crate::ride::SEAT_MM;

/// At full thrust: 10 m/s.
pub const TOP_SPEED: i64 = 100;
/// The most that a skater's velocity changes in a tick, and the same just after a shove.
const GRIP: i64 = 5;
const GRIP_WHEN_SHOVED: i64 = 1;
const SHOVE_EVERY_TICKS: u64 = 100;
const USUAL_SCRUM: i32 = 8_000;
const LARGEST_SCRUM: i32 = 400_000;
const RIDING: Riding = Riding { heading_offset: Some(0) };

/// The world. It is the same for every seed.
pub struct Hockey {
    /// The side of the square in which skaters start, and bots play.
    scrum: i32,
    /// The others start all over the far side of the wall, and touch nobody. At 0 the game has no contact, which
    /// shows what contact costs.
    percent_in_scrum: u64,
}

/// One skater.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    /// From the middle of the rink.
    pub position: [i32; 2],
    /// Per tick.
    pub velocity: [i32; 2],
    /// When it last shoved.
    pub shoved_at: WorldTime,
    /// When the last shove that hit it was made, so that no shove hits twice.
    pub hit_by_shove_of: WorldTime,
    /// It has little grip until then.
    pub reels_until: WorldTime,
    /// When it last rode.
    pub rode_at: WorldTime,
    /// The ID of whoever carries it, if `is_riding`.
    pub mount: u64,
    /// Contact needs the time that all players share.
    pub world: Surroundings,
    /// The engine's.
    pub touch: Touch,
    /// 0 or 1.
    pub is_riding: u8,
    /// In 256ths of a turn: the way that it last pushed.
    pub heading: u8,
    /// From its last input.
    pub thrust: u8,
    /// The same.
    pub buttons: u8,
}

/// Players can send any bytes, so every value has to be fair.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// In 256ths of a turn.
    pub direction: u8,
    /// From none to full at 255.
    pub thrust: u8,
    /// Any of [`Input::BRACE`], [`Input::SHOVE`], [`Input::CARRY`] and [`Input::RIDE`].
    pub buttons: u8,
    /// The client library fills it in.
    pub offer: OfferName,
}

/// The referee's command: put the skater down at a point.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct FaceOff {
    /// A point outside the rink means the nearest one inside.
    pub at: [i32; 2],
}

impl Input {
    /// Stand still, and give way to no push or shove.
    pub const BRACE: u8 = 1;
    /// Knock back everybody within arm's length, once a second at most.
    pub const SHOVE: u8 = 2;
    /// Let others ride.
    pub const CARRY: u8 = 4;
    /// Climb onto somebody close by who lets others ride, and stay on while this is held.
    pub const RIDE: u8 = 8;

    /// With no button.
    pub fn push(direction: u8, thrust: u8) -> Input {
        Input { direction, thrust, ..Input::default() }
    }

    /// With no thrust.
    pub fn holding(buttons: u8) -> Input {
        Input { buttons, ..Input::default() }
    }
}

impl Hockey {
    /// The square lies 2 m before the wall.
    fn middle_of_scrum(&self) -> [i32; 2] {
        [-2_000 - self.scrum / 2, 0]
    }

    fn is_in_scrum(&self, session: SessionId) -> bool {
        mix(!session.0) % 100 < self.percent_in_scrum
    }
}

impl State {
    fn position_mm(&self) -> [i64; 3] {
        [self.position[0].into(), 0, self.position[1].into()]
    }
}

impl Game for Hockey {
    const NAME: &'static str = "hockey";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    type Command = FaceOff;

    fn new(_world_seed: u64) -> Hockey {
        Hockey { scrum: USUAL_SCRUM, percent_in_scrum: 100 }
    }

    fn load(_world_seed: u64, world_file: &[u8]) -> Result<Hockey, String> {
        let text = String::from_utf8_lossy(world_file);
        let (side, percent) = text.trim().split_once(' ').unwrap_or((text.trim(), "100"));
        match (side.parse(), percent.parse()) {
            (Ok(scrum @ 1_000..=LARGEST_SCRUM), Ok(percent_in_scrum @ 0..=100)) => {
                Ok(Hockey { scrum, percent_in_scrum })
            }
            _ => Err(format!(
                "it must hold the side of the starting square, from 1000 to {LARGEST_SCRUM} mm, and \
                 may then give the percentage of skaters who start there"
            )),
        }
    }

    fn spawn(&self, session: SessionId) -> State {
        let ([x, z], side) = match self.is_in_scrum(session) {
            true => (self.middle_of_scrum(), self.scrum),
            false => ([rink::HALF_WIDTH / 2, 0], LARGEST_SCRUM),
        };
        let (spread, luck) = (|bits: u64| (bits % side as u64) as i32 - side / 2, mix(session.0));
        State { position: [x + spread(luck), z + spread(luck >> 32)], ..State::zeroed() }
    }

    fn step(&self, state: &mut State, input: &Input) {
        self.step_among(state, input, &Near::nobody());
    }

    fn step_among(&self, state: &mut State, input: &Input, near: &Near) {
        let now = state.world.advance();
        let is_braced = input.buttons & Input::BRACE != 0;
        (state.thrust, state.buttons) = (if is_braced { 0 } else { input.thrust }, input.buttons);
        if state.thrust > 0 {
            state.heading = input.direction;
        }
        if ride::step(state, near) {
            return;
        }
        if input.buttons & Input::SHOVE != 0 && now >= state.shoved_at + SHOVE_EVERY_TICKS {
            state.shoved_at = now;
        }
        contact::take_shoves(state, near);

        // Speed up towards what the skater wants, plus what others make it do.
        let close = near.bodies(state.position_mm()).filter(|it| it.gap_mm() < crowd::MINDS_WITHIN);
        let close = Vec::from_iter(close);
        let is_fellow = crowd::fellows(state, near);
        let wish = crowd::wish_among(state, &close, &is_fellow);
        let pushed = contact::push_on(state, &close, &is_fellow);
        let wanted = at_most([0, 1].map(|axis| wish[axis] + pushed[axis]), TOP_SPEED);
        let velocity = at_most(state.velocity.map(i64::from), TOP_SPEED);
        let grip = if now < state.reels_until { GRIP_WHEN_SHOVED } else { GRIP };
        let change = toward([0, 1].map(|axis| wanted[axis] - velocity[axis]), grip);

        // Move as far as bodies and boards allow.
        let (from, wanted) = (self.position(state), [0, 1].map(|it| velocity[it] + change[it]));
        let [x, _, z] = near.slide(from, [wanted[0], 0, wanted[1]], |it| rink::clip(from, it));
        state.velocity = [x as i32, z as i32];
        state.position = [(from[0] + x) as i32, (from[2] + z) as i32];
    }

    /// A guard stays braced, and a rider seated, while its inputs are missing.
    fn filler(&self, state: &State) -> Input {
        Input::holding(state.buttons & !Input::SHOVE)
    }

    fn command(&self, state: &mut State, face_off: &FaceOff) {
        state.position = rink::nearest_ice(face_off.at);
        (state.velocity, state.is_riding, state.mount) = ([0; 2], 0, 0);
    }

    fn position(&self, state: &State) -> [i64; 3] {
        state.position_mm()
    }

    fn appearance(&self, state: &State) -> Appearance {
        [0, state.heading, state.shown_buttons(), 0, 0, 0, 0, 0]
    }

    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &State| &state.world))
    }

    fn contact(&self) -> Option<Contact> {
        let contact = Contact::of(|state: &State| &state.touch, |input: &Input| &input.offer);
        (self.percent_in_scrum > 0).then_some(contact)
    }

    fn body(&self, state: &State) -> Option<Body> {
        let [x, z] = state.velocity.map(|it| it as i16);
        Some(Body { velocity_mm: [x, 0, z], data: bytemuck::cast(Stance::of(state)) })
    }

    /// A rider is in nobody's way. It is still offered the others, who block it as soon as it gets off.
    fn may_touch(&self, player: &Presence, other: &Presence) -> bool {
        [player, other].iter().all(|it| self.is_in_scrum(it.session))
            && RIDING.seat(&other.outfit).is_none()
    }

    fn riding(&self) -> Option<Riding> {
        Some(RIDING)
    }

    fn seat(&self, state: &State) -> Option<Seat> {
        (state.is_riding != 0).then_some(Seat { mount: SessionId(state.mount), offset_mm: SEAT_MM })
    }
}

fn along(direction: u8, length: i64) -> [i64; 2] {
    let angle = u16::from(direction) << 8;
    [cos(angle), sin(angle)].map(|share| share * length / ONE)
}

fn dot(one: [i64; 2], other: [i64; 2]) -> i64 {
    one[0] * other[0] + one[1] * other[1]
}

fn length([x, z]: [i64; 2]) -> i64 {
    sqrt((x * x) as u64 + (z * z) as u64) as i64
}

fn at_most(vector: [i64; 2], most: i64) -> [i64; 2] {
    let length = length(vector);
    if length > most { vector.map(|it| it * most / length) } else { vector }
}

/// As [`at_most`], but rounded to the nearest, or a small grip would change nothing.
fn toward(vector: [i64; 2], most: i64) -> [i64; 2] {
    let length = length(vector).max(most);
    vector.map(|it| (it.abs() * most + length / 2) / length * it.signum())
}

#[test]
fn replays_exactly_within_its_limits() {
    surefoot::assert_deterministic::<Hockey>();
}
