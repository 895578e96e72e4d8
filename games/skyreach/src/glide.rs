//! The glider: opening it, banking it, diving, and riding wind and updrafts.

use surefoot::fixed::ONE;

use crate::gear::{Ability, Slot};
use crate::state::count;
use crate::step::Stepping;
use crate::units::{GRAVITY, Vector, acceleration, speed};
use crate::{Input, Mode};

const REOPEN_STEPS: u32 = 30;
pub(crate) const SPREAD_PERCENT_PER_STEP: u8 = 4;
/// With the stick at rest, a glider is slow enough to stay in an updraft.
const DRIFT_SPEED: i64 = speed(2);
const CRUISE_SPEED: i64 = speed(13);
const SIDESLIP_SPEED: i64 = speed(5);
const SINK_SPEED: i64 = speed(2);
/// What looking straight down adds, both forwards and downwards.
const DIVE_SPEED: i64 = speed(14);
const UPDRAFT_SPEED: i64 = speed(16);
const ACCELERATION: i64 = acceleration(28);
const COST: i64 = 2;
const FULL_BANK: i64 = 100;
const BANK_PER_STEP: i64 = 8;
/// At full bank, this is about 220 degrees a second.
pub(crate) const TURN_PER_BANK: i64 = 4;

impl Stepping<'_> {
    pub fn open_or_fold_glider(&mut self) {
        let wanted = self.state.buttons & Input::GLIDE != 0 && !self.exhausted();
        let state = &mut *self.state;
        // It waits for the top of a jump, so one key can do for both.
        let ready = self.velocity.y <= 0 && state.since(state.stamps.folded) >= REOPEN_STEPS;
        match state.mode() {
            Mode::Gliding if !wanted => state.set_mode(Mode::Airborne),
            Mode::Airborne if wanted && ready => {
                state.set_mode(Mode::Gliding);
                state.glider.heading = state.yaw;
                state.wear(Slot::Wings);
                count(&mut state.record.glides);
            }
            _ => {}
        }
    }

    pub fn glide(&mut self, stick: Vector) {
        self.trim_glider();
        let air = if self.world.nearest_updraft(self.position).holds(self.position) {
            self.recover();
            Vector::ZERO.with_y(UPDRAFT_SPEED)
        } else {
            self.spend(COST);
            self.world.wind(self.position)
        };
        let dive = DIVE_SPEED * -i64::from(self.state.pitch.min(0)) / 127;
        let cruise = self.abilities.raise(Ability::GlideSpeed, CRUISE_SPEED);
        let airspeed = (DRIFT_SPEED + cruise * stick.z / ONE).max(0) + dive;
        let sink = self.abilities.lower(Ability::Lift, SINK_SPEED) + dive;
        let heading = Vector::bearing(self.state.glider.heading);
        let sideslip = heading.right().scaled(SIDESLIP_SPEED * stick.x / ONE);
        let target = air + (heading.scaled(airspeed) + sideslip).with_y(-sink);

        let spread = i64::from(self.state.glider.spread);
        self.velocity.y -= GRAVITY * (100 - spread) / 100;
        self.velocity = self.velocity.towards(target, ACCELERATION * spread / 100);
    }

    /// Opens the glider further, and banks it towards the pilot's aim.
    fn trim_glider(&mut self) {
        let glider = &mut self.state.glider;
        glider.spread = glider.spread.saturating_add(SPREAD_PERCENT_PER_STEP).min(100);
        let off_course = i64::from(self.state.yaw.wrapping_sub(glider.heading) as i16);
        let wanted = (off_course / 64).clamp(-FULL_BANK, FULL_BANK);
        let bank = i64::from(glider.bank);
        let bank = bank + (wanted - bank).clamp(-BANK_PER_STEP, BANK_PER_STEP);
        glider.bank = bank as i8;
        glider.heading = glider.heading.wrapping_add_signed((bank * TURN_PER_BANK) as i16);
    }
}
