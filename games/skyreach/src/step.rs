//! One step: buttons, then forces, then movement and what comes of it.

use surefoot::Near;
use surefoot::fixed::ONE;

use crate::collide::{self, Footing, Moved};
use crate::gear::{Abilities, Ability, Slot};
use crate::state::{LONG_AGO_STEPS, count};
use crate::terrain::SLOPE_ONE;
use crate::units::{GRAVITY, MAX_SPEED, MAX_STAMINA, METRE, Vector, acceleration, speed};
use crate::{Contact, Input, Mode, Skyreach, State, TrailEntry, solid};

const RUN_SPEED: i64 = speed(6);
const SPRINT_SPEED: i64 = speed(10);
const RUN_ACCELERATION: i64 = acceleration(50);
const FRICTION: i64 = acceleration(35);
const AIR_ACCELERATION: i64 = acceleration(10);
/// The share of its level speed that a body in the air keeps at each step.
const AIR_DRAG: i64 = ONE - ONE / 512;

const JUMP_SPEED: i64 = speed(8);
const JUMP_COOLDOWN_STEPS: u32 = 20;
/// A jump pressed this much too early or too late still works.
const JUMP_GRACE_STEPS: u32 = 10;
const DASH_SPEED: i64 = speed(12);
const DASH_COOLDOWN_STEPS: u32 = 150;
const HARD_FALL: i64 = 12 * METRE;
const STRIDE_PER_WEAR: u32 = 64 * METRE as u32;

const SPRINT_COST: i64 = 10;
const AIR_JUMP_COST: i64 = 1_000;
const DASH_COST: i64 = 1_500;
const RECOVERY: i64 = 25;
const REST_STEPS: u32 = 60;
const EXHAUSTED_STEPS: u32 = 200;

/// A player in the middle of a step.
pub(crate) struct Stepping<'a> {
    pub world: &'a Skyreach,
    pub state: &'a mut State,
    pub abilities: Abilities,
    pub position: Vector,
    pub velocity: Vector,
}

/// Only [`crate::SolidSkyreach`] has anybody `near`. One copy serves both games, so its parts are inlined.
pub(crate) fn step(world: &Skyreach, state: &mut State, input: &Input, near: Option<&Near>) {
    let pressed = input.buttons & !state.buttons;
    let old_yaw = state.yaw;
    state.steps = state.steps.wrapping_add(1);
    state.yaw = input.yaw;
    state.pitch = input.pitch.max(-127);
    state.buttons = input.buttons & Input::BUTTONS;

    let (stick, facing) = (input.stick(), Vector::bearing(input.yaw));
    let wish = facing.scaled(stick.z) + facing.right().scaled(stick.x);
    let from = Vector::from(state.position).in_bounds();
    let (abilities, velocity) = (Abilities::gather(state), state.velocity.into());
    let mut player = Stepping { world, state, abilities, position: from, velocity };

    player.jump(pressed & Input::JUMP != 0);
    if pressed & Input::DASH != 0 {
        player.dash(if wish == Vector::ZERO { facing } else { wish });
    }
    player.open_or_fold_glider();
    match player.state.mode() {
        Mode::Running | Mode::Sprinting => player.run(wish),
        Mode::Airborne | Mode::Sliding => player.fall(wish),
        Mode::Gliding => player.glide(stick),
    }
    let (velocity, mode) = (player.velocity.capped(MAX_SPEED), player.state.mode());
    let moved = match near {
        None => collide::travel(world, from, velocity, mode.on_foot()),
        Some(near) => solid::travel(world, near, from, velocity, mode),
    };
    player.settle(&moved);
    state.extend_trail(TrailEntry { moved: (moved.position - from).to_motion(), yaw: old_yaw });
}

impl Stepping<'_> {
    fn jump(&mut self, pressed: bool) {
        let state = &mut *self.state;
        if pressed {
            state.stamps.asked_to_jump = state.steps;
        }
        if state.since(state.stamps.asked_to_jump) > JUMP_GRACE_STEPS
            || state.since(state.stamps.jumped) < JUMP_COOLDOWN_STEPS
        {
            return;
        }
        if !state.mode().on_foot() && state.since(state.stamps.left_ground) > JUMP_GRACE_STEPS {
            if state.air_jumps > 0 || !self.afford(AIR_JUMP_COST) {
                return;
            }
            self.state.air_jumps = 1;
        }
        self.velocity.y = self.velocity.y.max(self.abilities.raise(Ability::Jump, JUMP_SPEED));
        let state = &mut *self.state;
        state.set_mode(Mode::Airborne);
        state.fall_from = state.position[1];
        state.stamps.jumped = state.steps;
        state.stamps.asked_to_jump = state.steps.wrapping_sub(LONG_AGO_STEPS);
        state.wear(Slot::Greaves);
        count(&mut state.record.jumps);
    }

    fn dash(&mut self, direction: Vector) {
        let cooled = self.state.since(self.state.stamps.dashed) >= DASH_COOLDOWN_STEPS;
        if cooled && self.afford(DASH_COST) {
            self.velocity = self.velocity + direction.scaled(DASH_SPEED);
            self.state.stamps.dashed = self.state.steps;
            self.state.wear(Slot::Belt);
            count(&mut self.state.record.dashes);
        }
    }

    fn run(&mut self, wish: Vector) {
        let moving = wish != Vector::ZERO;
        let sprinting = moving && self.state.buttons & Input::SPRINT != 0 && !self.exhausted();
        if sprinting {
            self.spend(SPRINT_COST);
        } else {
            self.recover();
        }
        self.state.set_mode(if sprinting { Mode::Sprinting } else { Mode::Running });

        let [east, south] = self.state.ground_slope;
        let climb = wish.dot([east, 0, south].into()) / SLOPE_ONE;
        let pace = (ONE - climb / 2).clamp(ONE / 2, ONE * 11 / 10);
        let top_speed = if sprinting { SPRINT_SPEED } else { RUN_SPEED };
        let target = wish.scaled(self.abilities.raise(Ability::Speed, top_speed) * pace / ONE);
        let grip = if moving { RUN_ACCELERATION } else { FRICTION };
        let grip = self.abilities.raise(Ability::Grip, grip);
        self.velocity = self.velocity.level().towards(target, grip);

        let stride = self.state.stride.wrapping_add(self.velocity.length() as u32);
        if stride / STRIDE_PER_WEAR != self.state.stride / STRIDE_PER_WEAR {
            self.state.wear(Slot::Boots);
        }
        self.state.stride = stride;
    }

    fn fall(&mut self, wish: Vector) {
        let mut level = self.velocity.level().scaled(AIR_DRAG);
        if wish != Vector::ZERO {
            // Steering turns a fast body but never speeds it up, so there is no air-strafing.
            let target = wish.scaled(level.length().max(RUN_SPEED));
            let control = self.abilities.raise(Ability::AirControl, AIR_ACCELERATION);
            level = level.towards(target, control);
        }
        self.velocity = level.with_y(self.velocity.y - GRAVITY);
    }

    /// Writes the move into the state, with the change of mode that it brings.
    fn settle(&mut self, moved: &Moved) {
        const CRASH: u8 = Contact::ISLAND_WALL | Contact::ISLAND_KEEL;
        let state = &mut *self.state;
        if moved.contacts & CRASH != 0 && state.contacts & CRASH == 0 {
            state.wear(Slot::Harness);
            count(&mut state.record.crashes);
        }
        state.position = moved.position.to_position();
        state.velocity = moved.velocity.to_motion();
        state.contacts = moved.contacts;
        if let Some(footing) = &moved.footing {
            state.ground_slope = [footing.slope.x as i16, footing.slope.z as i16];
            if !state.mode().on_foot() {
                self.land(footing);
            }
        } else if state.mode() == Mode::Gliding {
            state.fall_from = state.position[1];
        } else {
            let sliding = moved.contacts & Contact::CLIFF != 0;
            state.set_mode(if sliding { Mode::Sliding } else { Mode::Airborne });
            state.fall_from = state.fall_from.max(state.position[1]);
        }
    }

    fn land(&mut self, footing: &Footing) {
        let state = &mut *self.state;
        let fallen = i64::from(state.fall_from) - i64::from(state.position[1]);
        if state.mode() == Mode::Airborne && fallen > HARD_FALL {
            state.add_effect(Ability::Speed, -40, 150);
            state.wear(Slot::Cloak);
            count(&mut state.record.hard_landings);
        }
        if footing.island.is_some_and(|island| state.find_island(island)) {
            state.add_effect(Ability::Recovery, 50, 1_000);
            state.add_effect(Ability::GlideSpeed, 20, 3_000);
            state.mend_equipment();
            state.wear(Slot::Charm);
        }
        state.set_mode(Mode::Running);
        state.air_jumps = 0;
        count(&mut state.record.landings);
    }

    pub fn exhausted(&self) -> bool {
        self.state.stamina == 0 || self.state.since(self.state.stamps.exhausted) < EXHAUSTED_STEPS
    }

    /// Pays in full or not at all.
    fn afford(&mut self, cost: i64) -> bool {
        let enough = i64::from(self.state.stamina) > self.abilities.lower(Ability::Endurance, cost);
        if enough {
            self.spend(cost);
        }
        enough
    }

    pub fn spend(&mut self, cost: i64) {
        let state = &mut *self.state;
        let cost = self.abilities.lower(Ability::Endurance, cost);
        state.stamina = state.stamina.saturating_sub(cost as u16);
        state.stamps.exerted = state.steps;
        if state.stamina == 0 {
            state.stamps.exhausted = state.steps;
            state.wear(Slot::Ring);
            count(&mut state.record.exhaustions);
        }
    }

    pub fn recover(&mut self) {
        if self.state.since(self.state.stamps.exerted) >= REST_STEPS {
            let gain = self.abilities.raise(Ability::Recovery, RECOVERY) as u16;
            self.state.stamina = self.state.stamina.saturating_add(gain).min(MAX_STAMINA);
        }
    }
}
