//! What is in the rink: a ferry that keeps to the world's time, a wall whose door the backend opens,
//! and a plate that tells the backend who has crossed it.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::fixed::{ONE, cos};
use surefoot::{Region, WorldTime};

use crate::{Event, State};

/// From the ferry's middle to each of its sides.
pub const FERRY_REACH: u32 = 4_000;
/// It never moves further in a tick.
pub const FERRY_SPEED: i32 = 50;
const FERRY_RANGE: i64 = 18_000;
const FERRY_Z: i32 = -15_000;
const ROUND_TRIP_TICKS: u64 = 2_400;

/// The wall runs right across the rink.
pub const WALL_Z: i32 = 15_000;
/// From the middle of the wall to each side of the door.
pub const DOOR_REACH: u32 = 6_000;

/// The plate's middle.
pub const PLATE: [i32; 2] = [-12_000, 6_000];
/// From there to each of its sides.
pub const PLATE_REACH: u32 = 3_000;

/// A fact: the door is open for a while. With no such fact, it is shut.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct OpenDoor {
    /// Half a second ahead or more, so that every player knows in time.
    pub from: WorldTime,
    /// When it shuts again.
    pub until: WorldTime,
}

impl OpenDoor {
    /// Who must know: a puck can slide some 60 m before a failover lets it hear of anything.
    pub fn region() -> Region {
        Region::around([0, 0, WALL_Z.into()], 70_000)
    }
}

/// The ferry's middle. It goes to and fro for ever.
pub fn ferry_at(time: WorldTime) -> [i32; 2] {
    let angle = ((time.0 % ROUND_TRIP_TICKS) << u16::BITS) / ROUND_TRIP_TICKS;
    [(cos(angle as u16) * FERRY_RANGE / ONE) as i32, FERRY_Z]
}

/// Whether the door is open, for all that this player knows.
pub fn is_door_open(state: &State) -> bool {
    state.world.facts().any(|door| (door.from..door.until).contains(&state.world.now()))
}

/// Roughly the direction in which to push for the plate, unless the puck is on it.
pub fn way_to_plate(state: &State) -> Option<u8> {
    let side = |axis: usize| ((PLATE[axis] - state.position[axis]) / PLATE_REACH as i32).signum();
    let sides = [(1, 0), (1, 1), (0, 1), (-1, 1), (-1, 0), (-1, -1), (0, -1), (1, -1)];
    sides.iter().position(|it| *it == (side(0), side(1))).map(|eighths| eighths as u8 * 32)
}

/// Lets the ferry and the wall act on a puck that has slid away from the point `from`.
pub(crate) fn step(state: &mut State, from: [i32; 2], rink: i32) {
    let (ferry, ferry_next) = (ferry_at(state.world.now()), ferry_at(state.world.advance()));
    if is_within(from, ferry, FERRY_REACH) {
        state.position[0] = (state.position[0] + ferry_next[0] - ferry[0]).clamp(-rink, rink);
    }

    let [x, z] = state.position;
    let meets_wall = (from[1] < WALL_Z) != (z < WALL_Z);
    if meets_wall && !(x.unsigned_abs() <= DOOR_REACH && is_door_open(state)) {
        (state.position[1], state.velocity[1]) = (from[1], -state.velocity[1]);
    }
}

/// Call it once nothing more can move the puck, since an event cannot be taken back.
pub(crate) fn tell_of_plate(state: &mut State, from: [i32; 2]) {
    let is_on_plate = |at| is_within(at, PLATE, PLATE_REACH);
    if is_on_plate(state.position) && !is_on_plate(from) {
        state.events.emit(Event { kind: Event::PLATE_CROSSED, at: state.position, ticks_ago: 0 });
    }
}

fn is_within([x, z]: [i32; 2], middle: [i32; 2], reach: u32) -> bool {
    x.abs_diff(middle[0]).max(z.abs_diff(middle[1])) <= reach
}
