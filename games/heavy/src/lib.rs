//! A test game that is as heavy as a game is likely to get: each input has 100 bytes, and each step
//! changes 300 of the state's 1,200.
//!
//! Think of a tracked body. The bytes are noise, so no coding can shrink them, and the figures that
//! the lab measures with it are an upper bound for a real game of these sizes. The step itself is
//! cheap, so they show the engine's cost and not the rules'.

use std::mem::offset_of;

use bytemuck::{Pod, Zeroable, bytes_of_mut};
use serde::{Deserialize, Serialize};
use surefoot::fixed::Rng;
use surefoot::{Blocks, Game, Movement, Playtest, SessionId};

/// From the origin to each wall, in millimetres.
const WORLD: i32 = 1_000_000;
/// The most that a stick moves a player along one axis in one step.
const TOP_SPEED: u64 = 128;

/// The world, which is an empty square.
pub struct Heavy;

/// One player.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    /// From the origin.
    pub position: [i32; 2],
    /// Every step changes all of it.
    pub pose: [[u32; 15]; 5],
    /// No step changes it.
    #[serde(skip)]
    pub belongings: [u32; 223],
}

/// One tick's controls and sensors.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// The first two bytes are also a stick.
    pub sensors: [u32; 25],
}

/// Puts a player at a point, or at the nearest one inside the world.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct Teleport {
    /// Where to.
    pub to: [i32; 2],
}

const _: () = assert!(size_of::<State>() == 1_200 && size_of::<Input>() == 100);

impl Game for Heavy {
    const NAME: &'static str = "heavy";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    type Command = Teleport;

    fn new(_world_seed: u64) -> Heavy {
        Heavy
    }

    fn spawn(&self, session: SessionId) -> State {
        State { position: [0; 2], ..Rng::new(session.0).any() }
    }

    fn step(&self, state: &mut State, input: &Input) {
        for (at, stick) in state.position.iter_mut().zip(input.sensors[0].to_le_bytes()) {
            *at = at.saturating_add((stick as i8).into()).clamp(-WORLD, WORLD);
        }
        for joints in state.pose.as_flattened_mut().chunks_exact_mut(input.sensors.len()) {
            for (joint, sensor) in joints.iter_mut().zip(input.sensors) {
                *joint = (*joint ^ sensor).wrapping_mul(0x9e37_79b1).rotate_left(15);
            }
        }
    }

    fn footprint(_state: &State) -> Blocks {
        Blocks::holding(0..offset_of!(State, belongings))
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, state: &mut State, teleport: &Teleport) {
        state.position = teleport.to.map(|at| at.clamp(-WORLD, WORLD));
    }

    fn position(&self, state: &State) -> [i64; 3] {
        [state.position[0].into(), 0, state.position[1].into()]
    }
}

impl Playtest for Heavy {
    type Bot = (Rng, Movement);

    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot {
        (Rng::new(seed), movement)
    }

    fn play(&self, (rng, movement): &mut Self::Bot, _predicted: &State) -> Input {
        let mut input = Input::zeroed();
        if *movement == Movement::Active {
            for bytes in bytes_of_mut(&mut input).chunks_mut(8) {
                bytes.copy_from_slice(&rng.roll().to_le_bytes()[..bytes.len()]);
            }
        }
        input
    }

    fn sample_command(&self, seed: u64) -> Teleport {
        let mut rng = Rng::new(seed);
        Teleport { to: [(); 2].map(|()| rng.between((-WORLD).into(), WORLD.into()) as i32) }
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        for (from, to) in before.position.into_iter().zip(after.position) {
            if !(-WORLD..=WORLD).contains(&to) {
                return Err(format!("bounds: at {to}"));
            }
            if u64::from(from.abs_diff(to)) > steps.saturating_mul(TOP_SPEED) {
                return Err(format!("speed: from {from} to {to} in {steps} steps"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::bytes_of;

    use super::*;

    #[test]
    fn replays_exactly_within_its_limits() {
        surefoot::assert_deterministic::<Heavy>();
    }

    #[test]
    fn a_step_changes_about_300_bytes() {
        let (mut bot, mut state) = (Heavy.bot(1, Movement::Active), Heavy.spawn(SessionId(1)));
        for _ in 0..100 {
            let before = state;
            Heavy.step(&mut state, &Heavy.play(&mut bot, &before));
            let changed = bytes_of(&before).iter().zip(bytes_of(&state)).filter(|(a, b)| a != b);
            assert!((290..=308).contains(&changed.count()));
        }
    }
}
