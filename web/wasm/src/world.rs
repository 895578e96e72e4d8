//! The shapes that the rules collide with, so that the page draws exactly those.

use serde_json::json;
use skyreach::{Command, Input, Skyreach, from_metres, to_metres};
use surefoot::bytemuck::{bytes_of, pod_read_unaligned};
use surefoot::{Game, SessionId};
use wasm_bindgen::prelude::wasm_bindgen;

/// An island's outline is given at this many steps from its axis to its wall.
const PROFILE_STEPS: i64 = 6;

/// One world of Skyreach.
#[wasm_bindgen]
pub struct World(Skyreach);

#[wasm_bindgen]
impl World {
    /// The world with this seed.
    #[wasm_bindgen(constructor)]
    pub fn new(seed: u64) -> World {
        World(Skyreach::new(seed))
    }

    /// The height of the ground.
    pub fn height(&self, x: f64, z: f64) -> f64 {
        to_metres(self.0.terrain_height(from_metres(x), from_metres(z)))
    }

    /// As JSON, the `islands` and `updrafts` of the cell of the sky that holds a point.
    pub fn sky(&self, x: f64, z: f64) -> String {
        let (x, z) = (from_metres(x), from_metres(z));
        let islands = self.0.islands_near(x, z, 0).map(|island| {
            let profile = (0..=PROFILE_STEPS).map(|step| {
                let distance = island.radius * step / PROFILE_STEPS;
                let (underside, top) = island.profile(distance);
                [distance, underside, top].map(to_metres)
            });
            let profile: Vec<_> = profile.collect();
            json!({"x": to_metres(island.x), "z": to_metres(island.z), "profile": profile})
        });
        let updrafts = self.0.updrafts_near(x, z, 0).map(|it| {
            let [x, z, radius, top] = [it.x, it.z, it.radius, it.top].map(to_metres);
            json!({"x": x, "z": z, "radius": radius, "top": top})
        });
        let (islands, updrafts): (Vec<_>, Vec<_>) = (islands.collect(), updrafts.collect());
        crate::json(&json!({"islands": islands, "updrafts": updrafts}))
    }

    /// Plays a script, in which each step is a command's bytes and then an input's. Returns the
    /// bytes of every state, by which a test compares this build with a native one.
    pub fn replay(&self, session: u64, script: &[u8]) -> Vec<u8> {
        let mut state = self.0.spawn(SessionId(session));
        let mut states = Vec::new();
        for step in script.chunks_exact(size_of::<Command>() + size_of::<Input>()) {
            let (command, input) = step.split_at(size_of::<Command>());
            self.0.command(&mut state, &pod_read_unaligned(command));
            self.0.step(&mut state, &pod_read_unaligned(input));
            states.extend_from_slice(bytes_of(&state));
        }
        states
    }
}
