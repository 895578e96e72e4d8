//! A whole game: push a puck round a square rink.
//!
//! Lengths are in millimetres, and speeds in millimetres per tick.

pub mod level;
pub mod shot;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::fixed::{ONE, Rng, cos, sin};
use surefoot::{Events, EventsLayout, Region, Surroundings, SurroundingsLayout, WorldTime};
use surefoot::{Game, Movement, Playtest, SessionId};

use crate::level::{FERRY_SPEED, OpenDoor};
use crate::shot::Shot;

const USUAL_RINK: i32 = 30_000;
const FULL_THRUST: i64 = 8;
/// Along each axis. Friction keeps a puck below it.
const TOP_SPEED: i32 = 256;

/// The world. It is the same for every seed.
pub struct Puck {
    /// From the centre spot to the boards.
    rink: i32,
}

/// One player's puck.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    /// From the centre spot.
    pub position: [i32; 2],
    /// Per tick.
    pub velocity: [i32; 2],
    /// The time that all players share, and up to four facts that the backend has put nearby.
    pub world: Surroundings<OpenDoor, 4>,
    /// What a step tells the backend.
    pub events: Events<Event, 2>,
    /// Ticks until it can shoot again.
    pub reload: u32,
}

/// A push and a shot. Players can send any bytes, so every value has to be fair.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// In 256ths of a turn.
    pub direction: u8,
    /// From none to full at 255.
    pub thrust: u8,
    /// Most inputs have none.
    pub shot: Shot,
}

/// The referee's command: put the puck down at a point.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct FaceOff {
    /// A point outside the rink means the nearest one inside.
    pub at: [i32; 2],
}

/// What a step tells the backend.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct Event {
    /// [`Event::PLATE_CROSSED`] or [`Event::SHOT_FIRED`].
    pub kind: u32,
    /// Where the puck was, or where it aimed.
    pub at: [i32; 2],
    /// How long before a shot's own world time its target was drawn.
    pub ticks_ago: u32,
}

impl Event {
    /// A puck has slid onto the plate.
    pub const PLATE_CROSSED: u32 = 1;
    /// A puck has fired.
    pub const SHOT_FIRED: u32 = 2;
}

impl Input {
    /// With no shot.
    pub fn push(direction: u8, thrust: u8) -> Input {
        Input { direction, thrust, shot: Shot::default() }
    }
}

impl Game for Puck {
    const NAME: &'static str = "puck";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    type Command = FaceOff;

    fn new(_world_seed: u64) -> Puck {
        Puck { rink: USUAL_RINK }
    }

    fn load(_world_seed: u64, world_file: &[u8]) -> Result<Puck, String> {
        match String::from_utf8_lossy(world_file).trim().parse() {
            Ok(rink @ 1..) => Ok(Puck { rink }),
            _ => Err("it must hold the rink's size in millimetres".into()),
        }
    }

    fn spawn(&self, _session: SessionId) -> State {
        State::zeroed()
    }

    fn step(&self, state: &mut State, input: &Input) {
        let (from, angle) = (state.position, u16::from(input.direction) << 8);
        for (axis, share) in [cos(angle), sin(angle)].into_iter().enumerate() {
            // Thrust, less friction.
            let push = (share * FULL_THRUST * i64::from(input.thrust) / (255 * ONE)) as i32;
            let velocity = state.velocity[axis].clamp(-TOP_SPEED, TOP_SPEED) * 31 / 32 + push;
            // Move, and bounce off the boards.
            let wanted = state.position[axis].saturating_add(velocity);
            state.position[axis] = wanted.clamp(-self.rink, self.rink);
            let bounced = state.position[axis] != wanted;
            state.velocity[axis] = if bounced { -velocity } else { velocity };
        }
        level::step(state, from, self.rink);
        level::tell_of_plate(state, from);
        shot::step(state, input.shot);
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, state: &mut State, face_off: &FaceOff) {
        state.position = face_off.at.map(|at| at.clamp(-self.rink, self.rink));
        state.velocity = [0; 2];
    }

    fn position(&self, state: &State) -> [i64; 3] {
        [state.position[0].into(), 0, state.position[1].into()]
    }

    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &State| &state.world))
    }

    fn events(&self) -> Option<EventsLayout> {
        Some(EventsLayout::of(|state: &State| &state.events))
    }
}

impl Playtest for Puck {
    type Bot = (Rng, Input);

    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot {
        let thrust = if movement == Movement::Active { u8::MAX } else { 0 };
        (Rng::new(seed), Input::push(seed as u8, thrust))
    }

    fn play(&self, (rng, input): &mut Self::Bot, predicted: &State) -> Input {
        // A new bot first crosses the plate a few times.
        let to_plate = level::way_to_plate(predicted).filter(|_| predicted.events.count() < 6);
        input.direction = to_plate.unwrap_or(input.direction);
        input.direction = input.direction.wrapping_add_signed(if rng.one_in(2) { 3 } else { -3 });
        *input
    }

    fn sample_command(&self, seed: u64) -> FaceOff {
        let mut rng = Rng::new(seed);
        FaceOff { at: [(); 2].map(|()| rng.between((-self.rink).into(), self.rink.into()) as i32) }
    }

    fn sample_fact(&self, seed: u64, date: WorldTime) -> Option<(Region, Vec<u8>)> {
        let [x, z] = self.sample_command(seed).at.map(i64::from);
        let door = OpenDoor { from: date, until: date + 500 };
        Some((Region::around([x, 0, z], 25_000), bytemuck::bytes_of(&door).into()))
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        for (from, to) in before.position.into_iter().zip(after.position) {
            if !(-self.rink..=self.rink).contains(&to) {
                return Err(format!("bounds: at {to}"));
            }
            if u64::from(from.abs_diff(to)) > steps.saturating_mul((TOP_SPEED + FERRY_SPEED) as u64)
            {
                return Err(format!("speed: from {from} to {to} in {steps} steps"));
            }
        }
        Ok(())
    }
}

#[test]
fn replays_exactly_within_its_limits() {
    surefoot::assert_deterministic::<Puck>();
}
