//! The yard: a floor, four walls, and ramps, stairs and crates that the world's seed scatters.

use rapier3d::prelude::{ColliderBuilder, PhysicsWorld, Vector};
use serde::Serialize;
use surefoot::fixed::Rng;

/// From the centre to the walls.
pub const YARD_M: f32 = 16.0;
/// Nothing stands within this distance of the centre, along either axis, so players start there.
pub const CLEARING_M: f32 = 2.0;
const PLOT_M: f32 = 6.0;

/// A solid box.
#[derive(Clone, Copy, Serialize)]
pub struct Block {
    centre: [f32; 3],
    half_size: [f32; 3],
    /// In radians about the z axis, which makes it a ramp that rises to the east.
    tilt: f32,
}

pub fn blocks(world_seed: u64) -> Vec<Block> {
    let upright = |centre, half_size| Block { centre, half_size, tilt: 0.0 };
    let mut blocks = vec![upright([0.0, -1.0, 0.0], [YARD_M, 1.0, YARD_M])];
    for side in [-YARD_M, YARD_M] {
        blocks.push(upright([side, 4.0, 0.0], [0.5, 4.0, YARD_M]));
        blocks.push(upright([0.0, 4.0, side], [YARD_M, 4.0, 0.5]));
    }
    let mut rng = Rng::new(world_seed);
    for plot in (0..25).filter(|plot| *plot != 12) {
        let [x, z] = [plot % 5 - 2, plot / 5 - 2].map(|along| along as f32 * PLOT_M);
        let size = rng.between(2, 10) as f32 / 10.0;
        match rng.between(0, 2) {
            0 => blocks.push(upright([x, size, z], [size; 3])),
            // The steepest of these are too steep to climb.
            1 => blocks.push(Block { centre: [x, 0.0, z], half_size: [2.0, 0.2, 1.5], tilt: size }),
            _ => blocks.extend((1..=5).map(|stair| {
                let stair = stair as f32;
                upright([x - 1.8 + 0.6 * stair, 0.1 * stair, z], [0.3, 0.1 * stair, 1.5])
            })),
        }
    }
    blocks
}

/// Rapier's world is only ever queried after this, so all the players on all threads share it.
pub fn build(blocks: &[Block]) -> PhysicsWorld {
    let mut world = PhysicsWorld::new();
    for &Block { centre, half_size: [x, y, z], tilt } in blocks {
        let collider = ColliderBuilder::cuboid(x, y, z).translation(centre.into());
        world.insert_collider(collider.rotation(Vector::Z * tilt), None);
    }
    // One step fills the tree that queries search.
    world.step();
    world
}
