//! The boards, and a wall across the rink with doorways that three skaters can hold.

/// From the middle to the boards.
pub const HALF_WIDTH: i32 = 450_000;
/// The wall runs along `z`. A skater's middle keeps this far from `x` = 0, except in a doorway.
pub const WALL_REACH: i32 = 800;
/// In a doorway, a skater's middle stays within this of the doorway's.
pub const DOOR_REACH: i32 = 800;
/// There is a doorway at each multiple of this.
pub const DOOR_EVERY: i32 = 40_000;

/// Whether a skater's middle can be there.
pub fn is_ice([x, z]: [i64; 2]) -> bool {
    let past_door = (z + i64::from(DOOR_REACH)).rem_euclid(DOOR_EVERY.into());
    let is_in_wall = x.abs() < WALL_REACH.into() && past_door > (2 * DOOR_REACH).into();
    x.abs().max(z.abs()) <= HALF_WIDTH.into() && !is_in_wall
}

pub(crate) fn nearest_ice(point: [i32; 2]) -> [i32; 2] {
    let [x, z] = point.map(|it| it.clamp(-HALF_WIDTH, HALF_WIDTH));
    if is_ice([x.into(), z.into()]) {
        [x, z]
    } else {
        [if x < 0 { -WALL_REACH } else { WALL_REACH }, z]
    }
}

/// What the boards and the wall leave of one tick's move.
pub(crate) fn clip(from: [i64; 3], [x, _, z]: [i64; 3]) -> [i64; 3] {
    let ends_on_ice = |[x, _, z]: &[i64; 3]| is_ice([from[0] + x, from[2] + z]);
    [[x, 0, z], [x, 0, 0], [0, 0, z]].into_iter().find(ends_on_ice).unwrap_or_default()
}
