//! What a step usually does, in a few additions. Replies carry only how far off this is.

use std::mem::offset_of;

use surefoot::{Coder, Field};

use crate::glide::{SPREAD_PERCENT_PER_STEP, TURN_PER_BANK};
use crate::state::TRAIL_STEPS;
use crate::terrain::SLOPE_ONE;
use crate::units::{GRAVITY, Vector};
use crate::{Input, Mode, State, TrailEntry};

const POSITION: [Field; 3] = axes::<i32>(offset_of!(State, position));
const VELOCITY: [Field; 3] = axes::<i16>(offset_of!(State, velocity));
const YAW: Field = Field::at::<u16>(offset_of!(State, yaw));
const PITCH: Field = Field::at::<i8>(offset_of!(State, pitch));
const BUTTONS: Field = Field::at::<u8>(offset_of!(State, buttons));
const MODE: Field = Field::at::<u8>(offset_of!(State, mode));
const STEPS: Field = Field::at::<u32>(offset_of!(State, steps));
const STAMINA: Field = Field::at::<u16>(offset_of!(State, stamina));
const TRAIL_HEAD: Field = Field::at::<u8>(offset_of!(State, trail_head));
const SLOPE_EAST: Field = Field::at::<i16>(offset_of!(State, ground_slope));
const SLOPE_SOUTH: Field = Field::at::<i16>(offset_of!(State, ground_slope) + size_of::<i16>());
const HEADING: Field = Field::at::<u16>(offset_of!(State, glider.heading));
const BANK: Field = Field::at::<i8>(offset_of!(State, glider.bank));
const SPREAD: Field = Field::at::<u8>(offset_of!(State, glider.spread));
const FALL_FROM: Field = Field::at::<i32>(offset_of!(State, fall_from));
const STRIDE: Field = Field::at::<u32>(offset_of!(State, stride));
const EXERTED: Field = Field::at::<u32>(offset_of!(State, stamps.exerted));

const fn axes<T>(offset: usize) -> [Field; 3] {
    let size = size_of::<T>();
    [Field::at::<T>(offset), Field::at::<T>(offset + size), Field::at::<T>(offset + 2 * size)]
}

/// Each count of bits covers what the rules allow in one ordinary step.
#[inline(always)]
pub(crate) fn extrapolate(coder: &mut impl Coder) {
    let old_yaw = coder.get(YAW);
    let mode = Mode::from_byte(coder.keep(MODE, 1) as u8);
    coder.echo(BUTTONS, Field::at::<u8>(offset_of!(Input, buttons)), 1);
    coder.echo(YAW, Field::at::<u16>(offset_of!(Input, yaw)), 10);
    coder.echo(PITCH, Field::at::<i8>(offset_of!(Input, pitch)), 6);
    let steps = add(coder, STEPS, 1, 0);
    let moved = match mode {
        Mode::Running | Mode::Sprinting => run(coder, steps),
        Mode::Gliding => glide(coder, steps),
        Mode::Airborne => fall(coder, steps, 1, [0, 1]),
        // The slope turns a slider aside, and holds it up.
        Mode::Sliding => fall(coder, steps, 7, [8, 8]),
    };

    let head = (coder.get(TRAIL_HEAD) as u8 as usize + 1) % TRAIL_STEPS;
    coder.update(TRAIL_HEAD, head as i64, 0);
    let entry = offset_of!(State, trail) + head * size_of::<TrailEntry>();
    let [east, up, south] = axes::<i16>(entry + offset_of!(TrailEntry, moved));
    coder.update(east, moved.x, 0);
    coder.update(up, moved.y, 0);
    coder.update(south, moved.z, 0);
    coder.update(Field::at::<u16>(entry + offset_of!(TrailEntry, yaw)), old_yaw, 0);
}

#[inline(always)]
fn tire(coder: &mut impl Coder, steps: i64, bits: u32) {
    if add_and_compare(coder, STAMINA, 0, bits) < 0 {
        coder.update(EXERTED, steps, 0);
    }
}

/// Like the other two ways to move, it returns how far the player went.
#[inline(always)]
fn run(coder: &mut impl Coder, steps: i64) -> Vector {
    tire(coder, steps, 6);
    let (x, z) = (coder.keep(VELOCITY[0], 8), coder.keep(VELOCITY[2], 8));
    coder.update(VELOCITY[1], 0, 0);
    add(coder, STRIDE, Vector { x, y: 0, z }.length(), 0);
    let y = (x * coder.keep(SLOPE_EAST, 3) + z * coder.keep(SLOPE_SOUTH, 3)) / SLOPE_ONE;
    travel(coder, Vector { x, y, z }, [0, 6])
}

#[inline(always)]
fn glide(coder: &mut impl Coder, steps: i64) -> Vector {
    tire(coder, steps, 7);
    let (x, z) = (coder.keep(VELOCITY[0], 7), coder.keep(VELOCITY[2], 7));
    let y = coder.keep(VELOCITY[1], 7);
    let bank = coder.keep(BANK, 5);
    add(coder, HEADING, bank * TURN_PER_BANK, 0);
    let spread = coder.get(SPREAD) + i64::from(SPREAD_PERCENT_PER_STEP);
    coder.update(SPREAD, spread.min(100), 0);
    let moved = travel(coder, Vector { x, y, z }, [0, 1]);
    let height = coder.get(POSITION[1]);
    coder.update(FALL_FROM, height, 0);
    moved
}

#[inline(always)]
fn fall(coder: &mut impl Coder, steps: i64, rise_bits: u32, travel_bits: [u32; 2]) -> Vector {
    tire(coder, steps, 1);
    let (x, z) = (coder.keep(VELOCITY[0], 7), coder.keep(VELOCITY[2], 7));
    let y = add(coder, VELOCITY[1], -GRAVITY, rise_bits);
    let moved = travel(coder, Vector { x, y, z }, travel_bits);
    let highest = coder.get(FALL_FROM).max(coder.get(POSITION[1]));
    coder.update(FALL_FROM, highest, 0);
    moved
}

#[inline(always)]
fn travel(coder: &mut impl Coder, expected: Vector, [level_bits, height_bits]: [u32; 2]) -> Vector {
    Vector {
        x: add_and_compare(coder, POSITION[0], expected.x, level_bits),
        y: add_and_compare(coder, POSITION[1], expected.y, height_bits),
        z: add_and_compare(coder, POSITION[2], expected.z, level_bits),
    }
}

/// Updates a field that is expected to rise by `rise`, and returns its new value.
#[inline(always)]
fn add(coder: &mut impl Coder, field: Field, rise: i64, bits: u32) -> i64 {
    let old = coder.get(field);
    coder.update(field, old + rise, bits)
}

/// The same, but returns how far it really rose.
#[inline(always)]
fn add_and_compare(coder: &mut impl Coder, field: Field, rise: i64, bits: u32) -> i64 {
    let old = coder.get(field);
    coder.update(field, old + rise, bits) - old
}
