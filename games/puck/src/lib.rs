//! A whole game in one file: push a puck round a square rink.
//!
//! Lengths are in millimetres, and speeds in millimetres per tick.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::fixed::{ONE, Rng, cos, sin};
use surefoot::{Game, Movement, Playtest, SessionId};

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
}

/// A push. Players can send any bytes, so every value has to be fair.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// In 256ths of a turn.
    pub direction: u8,
    /// From none to full at 255.
    pub thrust: u8,
}

/// The referee's command: put the puck down at a point.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct FaceOff {
    /// A point outside the rink means the nearest one inside.
    pub at: [i32; 2],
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
        let angle = u16::from(input.direction) << 8;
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
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, state: &mut State, face_off: &FaceOff) {
        let position = face_off.at.map(|at| at.clamp(-self.rink, self.rink));
        *state = State { position, velocity: [0; 2] };
    }

    fn position(&self, state: &State) -> [i64; 3] {
        [state.position[0].into(), 0, state.position[1].into()]
    }
}

impl Playtest for Puck {
    type Bot = (Rng, Input);

    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot {
        let thrust = if movement == Movement::Active { u8::MAX } else { 0 };
        (Rng::new(seed), Input { direction: seed as u8, thrust })
    }

    fn play(&self, (rng, input): &mut Self::Bot, _predicted: &State) -> Input {
        input.direction = input.direction.wrapping_add_signed(if rng.one_in(2) { 3 } else { -3 });
        *input
    }

    fn sample_command(&self, seed: u64) -> FaceOff {
        let mut rng = Rng::new(seed);
        FaceOff { at: [(); 2].map(|()| rng.between((-self.rink).into(), self.rink.into()) as i32) }
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        for (from, to) in before.position.into_iter().zip(after.position) {
            if !(-self.rink..=self.rink).contains(&to) {
                return Err(format!("bounds: at {to}"));
            }
            if u64::from(from.abs_diff(to)) > steps.saturating_mul(TOP_SPEED as u64) {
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
