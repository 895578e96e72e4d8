//! A simulated player. It roams on foot, rides an updraft, flies at an island, and starts again.

use surefoot::Movement;
use surefoot::fixed::Rng;

use crate::terrain::TERRAIN_TOP;
use crate::units::{MAX_STAMINA, METRE, Vector};
use crate::{Input, Mode, Skyreach, State};

/// Further from the origin than this, a bot roams back, so that a visitor has company.
const HOME_RANGE: i64 = 300 * METRE;
const TURN_PER_STEP: i64 = 400;

/// What a simulated player remembers between inputs.
#[derive(Clone, Debug)]
pub struct Bot {
    rng: Rng,
    movement: Movement,
    plan: Plan,
    goal: Vector,
    steps_left: i64,
    sprinting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plan {
    /// Run towards the goal.
    Roam,
    /// Reach the updraft at the goal, and ride it to the goal's height.
    Climb,
    /// Glide at the goal, which is on an island or inside one.
    Fly,
}

impl Bot {
    pub(crate) fn new(seed: u64, movement: Movement) -> Bot {
        let (rng, goal) = (Rng::new(seed), Vector::ZERO);
        Bot { rng, movement, plan: Plan::Fly, goal, steps_left: 0, sprinting: false }
    }

    pub(crate) fn play(&mut self, world: &Skyreach, state: &State) -> Input {
        if self.movement == Movement::Idle {
            return Input { yaw: state.yaw, ..Input::default() };
        }
        let at = Vector::from(state.position);
        self.steps_left -= 1;
        if self.steps_left <= 0 || self.plan_is_done(state, at) {
            self.next_plan(world, at);
        }
        let to_goal = self.goal - at;
        let mut input = Input {
            yaw: self.steer(state.yaw, to_goal),
            pitch: self.rng.between(-6, 12) as i8,
            forward: 127,
            right: self.rng.between(-20, 20) as i8,
            buttons: self.footwork(state),
        };
        let off = to_goal.x.abs().max(to_goal.z.abs());
        let high = at.y > TERRAIN_TOP;
        match self.plan {
            Plan::Climb if off < 6 * METRE => {
                let hop = state.mode().on_foot() && state.buttons & Input::JUMP == 0;
                input.forward = 20;
                input.buttons = Input::GLIDE | if hop { Input::JUMP } else { 0 };
            }
            Plan::Climb if state.mode() == Mode::Gliding => input.buttons = Input::GLIDE,
            Plan::Fly => {
                input.buttons = Input::GLIDE;
                if -to_goal.y * 4 > off {
                    input.pitch -= 100;
                }
            }
            // It falls most of the way from an island, and opens the glider late.
            _ if !high && i64::from(state.fall_from) > TERRAIN_TOP => input.buttons = Input::GLIDE,
            _ => {}
        }
        input
    }

    fn plan_is_done(&self, state: &State, at: Vector) -> bool {
        match self.plan {
            Plan::Roam => false,
            Plan::Climb => at.y >= self.goal.y && state.mode() == Mode::Gliding,
            Plan::Fly => state.mode().on_foot() || at.y < self.goal.y - 20 * METRE,
        }
    }

    fn next_plan(&mut self, world: &Skyreach, at: Vector) {
        (self.plan, self.goal, self.steps_left) = match self.plan {
            Plan::Roam => {
                let updraft = world.nearest_updraft(at);
                let height = self.rng.between(125 * METRE, updraft.top - 5 * METRE);
                (Plan::Climb, [updraft.x, height, updraft.z].into(), 4_000)
            }
            Plan::Climb if at.y >= self.goal.y => (Plan::Fly, self.landing_place(world, at), 2_000),
            Plan::Climb | Plan::Fly => {
                let [x, z] = [(); 2].map(|()| self.rng.between(-HOME_RANGE, HOME_RANGE));
                (Plan::Roam, [x, 0, z].into(), self.rng.between(1, 3_000))
            }
        };
    }

    /// The highest island below, at a height that sometimes means a crash into its side.
    fn landing_place(&mut self, world: &Skyreach, at: Vector) -> Vector {
        let error = self.rng.between(-20 * METRE, 10 * METRE);
        let below = world.islands_near(at.x, at.z, 32 * METRE).filter(|island| island.y < at.y);
        let best = below.max_by_key(|island| island.y);
        best.map_or(Vector::ZERO, |island| [island.x, island.y + error, island.z].into())
    }

    /// Turns towards the goal with an unsteady hand. The yaw never stays the same.
    fn steer(&mut self, yaw: u16, to_goal: Vector) -> u16 {
        let side = Vector::bearing(yaw).right().dot(to_goal);
        let turn = self.rng.between(1, TURN_PER_STEP) * if side < 0 { -1 } else { 1 };
        yaw.wrapping_add_signed(turn as i16)
    }

    fn footwork(&mut self, state: &State) -> u8 {
        if self.rng.one_in(300) {
            self.sprinting = state.stamina > MAX_STAMINA / 2;
        }
        let jump = self.rng.one_in(if state.mode() == Mode::Sliding { 40 } else { 300 });
        let dash = self.rng.one_in(800);
        let hold = |held: bool, button: u8| if held { button } else { 0 };
        hold(self.sprinting, Input::SPRINT) | hold(jump, Input::JUMP) | hold(dash, Input::DASH)
    }
}
