//! A capsule that walks, jumps, climbs stairs and slides down ramps, moved by Rapier's kinematic
//! character controller. It is all in `f32`, within the rules of `docs/build/floats.md`.
//!
//! Rapier holds only the fixed world. All that changes is in a player's [`State`], which is why a
//! client can roll back, and another server take over.

mod level;
pub mod page;

use std::f32::consts::TAU;

use bytemuck::{Pod, Zeroable};
use rapier3d::control::{CharacterAutostep, CharacterLength, KinematicCharacterController};
use rapier3d::prelude::{Capsule, PhysicsWorld, Pose, Vector};
use serde::{Deserialize, Serialize};
use surefoot::fixed::Rng;
use surefoot::{Game, Movement, Playtest, SessionId};

use crate::level::{Block, CLEARING_M, YARD_M};

const TICK_S: f32 = 0.01;
const WALK_M_S: f32 = 6.0;
const JUMP_M_S: f32 = 7.0;
const FASTEST_FALL_M_S: f32 = 20.0;
const GRAVITY_M_S2: f32 = 20.0;
/// Above everything but the walls.
const DROP_FROM_M: f32 = 5.0;
/// Further than a step can go, even with a stair climbed and an overlap pushed apart.
const MOST_IN_A_STEP_M: f32 = 0.75;

/// The world, and the controller's settings.
pub struct Walker {
    blocks: Vec<Block>,
    physics: PhysicsWorld,
    controller: KinematicCharacterController,
    body: Capsule,
}

/// One player.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    /// The capsule's centre, in metres.
    pub position: [f32; 3],
    /// Upwards, in metres a second.
    pub climb: f32,
    /// 1 if the last step ended on the ground.
    pub is_grounded: u32,
}

/// Inputs and commands are integers, because a cheater would send a NaN in a float.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Input {
    /// In 65,536ths of a turn, from +x towards +z.
    pub heading: u16,
    /// From standing to a full walk at 255.
    pub pace: u8,
    /// Anything but 0 jumps, from the ground.
    pub jump: u8,
}

/// Drops the player from the air.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
pub struct DropAt {
    /// Along x and z. A point outside the yard means the nearest one inside.
    pub at_mm: [i32; 2],
}

/// `libm` is written in Rust, so it gives the same bits everywhere. `f32::cos` does not.
fn cos(radians: f32) -> f32 {
    if cfg!(feature = "planted-cos") { radians.cos() } else { libm::cosf(radians) }
}

impl Game for Walker {
    const NAME: &'static str = "walker";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    type Command = DropAt;

    fn new(world_seed: u64) -> Walker {
        let blocks = level::blocks(world_seed);
        let autostep = Some(CharacterAutostep {
            max_height: CharacterLength::Absolute(0.3),
            min_width: CharacterLength::Absolute(0.2),
            include_dynamic_bodies: false,
        });
        let controller = KinematicCharacterController { autostep, ..Default::default() };
        Walker {
            physics: level::build(&blocks),
            blocks,
            controller,
            body: Capsule::new_y(0.5, 0.4),
        }
    }

    fn spawn(&self, session: SessionId) -> State {
        let mut rng = Rng::new(session.0);
        let [x, z] = [(); 2].map(|()| rng.between(-100, 100) as f32 / 100.0 * CLEARING_M);
        State { position: [x, 1.0, z], ..State::zeroed() }
    }

    fn step(&self, state: &mut State, input: &Input) {
        let angle = f32::from(input.heading) * (TAU / 65_536.0);
        let speed = f32::from(input.pace) * (WALK_M_S / 255.0);
        if state.is_grounded != 0 && state.climb <= 0.0 {
            state.climb = if input.jump != 0 { JUMP_M_S } else { 0.0 };
        }
        state.climb = (state.climb - GRAVITY_M_S2 * TICK_S).max(-FASTEST_FALL_M_S);
        let velocity = Vector::new(cos(angle) * speed, state.climb, libm::sinf(angle) * speed);

        let from = Pose::from_translation(state.position.into());
        let world = self.physics.query_pipeline();
        let moved =
            self.controller.move_shape(TICK_S, &world, &self.body, &from, velocity * TICK_S, drop);
        state.position = (from.translation + moved.translation).into();
        state.is_grounded = moved.grounded.into();
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, state: &mut State, DropAt { at_mm }: &DropAt) {
        let [x, z] = at_mm.map(|mm| (mm as f32 / 1000.0).clamp(1.0 - YARD_M, YARD_M - 1.0));
        *state = State { position: [x, DROP_FROM_M, z], ..State::zeroed() };
    }

    fn position(&self, state: &State) -> [i64; 3] {
        state.position.map(|metres| (metres * 1000.0) as i64)
    }
}

impl Playtest for Walker {
    type Bot = (Rng, Input);

    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot {
        let (mut rng, pace) = (Rng::new(seed), if movement == Movement::Active { 255 } else { 0 });
        let heading = rng.any();
        (rng, Input { heading, pace, jump: 0 })
    }

    fn play(&self, (rng, input): &mut Self::Bot, _predicted: &State) -> Input {
        input.heading = input.heading.wrapping_add_signed(rng.between(-900, 1000) as i16);
        Input { jump: (input.pace > 0 && rng.one_in(150)).into(), ..*input }
    }

    fn sample_command(&self, seed: u64) -> DropAt {
        let mut rng = Rng::new(seed);
        DropAt { at_mm: [(); 2].map(|()| rng.between(-15_000, 15_000) as i32) }
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        let [x, y, z] = after.position;
        // A NaN fails this too.
        if !(x.abs() < YARD_M && z.abs() < YARD_M && (0.0..8.0).contains(&y)) {
            return Err(format!("bounds: at {:?}", after.position));
        }
        let distance = Vector::from(before.position).distance(after.position.into());
        if distance > steps as f32 * MOST_IN_A_STEP_M {
            return Err(format!("speed: {distance} m in {steps} steps"));
        }
        Ok(())
    }
}
