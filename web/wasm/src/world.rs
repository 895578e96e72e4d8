//! What the page asks of the rules: the shapes that they collide with, and where players begin.

use serde::Deserialize;
use skyreach::{Skyreach, from_metres, to_metres};
use surefoot::web::{Value, json};
use surefoot::{Game, SessionId};

/// An island's outline is given at this many steps from its axis to its wall.
const PROFILE_STEPS: i64 = 6;

/// A point is given as metres east and south.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// The height of the ground.
    Height(f64, f64),
    /// The `islands` and `updrafts` of the cell of the sky that holds the point.
    Sky(f64, f64),
    /// The point at which a new player of this ID begins.
    Spawn(u64),
}

pub fn answer(game: &Skyreach, question: Question) -> Value {
    match question {
        Question::Height(x, z) => {
            json!(to_metres(game.terrain_height(from_metres(x), from_metres(z))))
        }
        Question::Sky(x, z) => sky(game, from_metres(x), from_metres(z)),
        Question::Spawn(id) => {
            let [x, _, z] = game.spawn(SessionId(id)).view().position_m;
            json!([x, z])
        }
    }
}

fn sky(game: &Skyreach, x: i64, z: i64) -> Value {
    let islands = game.islands_near(x, z, 0).map(|island| {
        let profile = (0..=PROFILE_STEPS).map(|step| {
            let distance = island.radius * step / PROFILE_STEPS;
            let (underside, top) = island.profile(distance);
            [distance, underside, top].map(to_metres)
        });
        let profile: Vec<_> = profile.collect();
        json!({"x": to_metres(island.x), "z": to_metres(island.z), "profile": profile})
    });
    let updrafts = game.updrafts_near(x, z, 0).map(|it| {
        let [x, z, radius, top] = [it.x, it.z, it.radius, it.top].map(to_metres);
        json!({"x": x, "z": z, "radius": radius, "top": top})
    });
    let (islands, updrafts): (Vec<_>, Vec<_>) = (islands.collect(), updrafts.collect());
    json!({"islands": islands, "updrafts": updrafts})
}
