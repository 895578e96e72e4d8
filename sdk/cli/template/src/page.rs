//! How the game looks to `web/main.js`. Nothing here is a rule, so it may use any arithmetic.

use std::f64::consts::TAU;

use serde::Deserialize;
use surefoot::web::{Page, Value, json};
use surefoot::{Appearance, WorldTime};

use crate::shot::Shot;
use crate::{Input, Puck, State, level};

surefoot::web::export_page!(PuckPage);

/// What the wasm module exports.
pub struct PuckPage;

/// What the page passes to `steer`: a stick, from -1 to 1 along each axis, and any shot.
#[derive(Deserialize)]
pub struct Controls {
    x: f64,
    z: f64,
    aim: Option<Aim>,
}

/// A point, and the moment at which the page drew whoever is there.
#[derive(Deserialize)]
struct Aim {
    position_m: [f64; 3],
    world_time: f64,
}

impl Page for PuckPage {
    type Game = Puck;
    type Controls = Controls;

    fn input(Controls { x, z, aim }: Controls) -> Input {
        let direction = (z.atan2(x) / TAU * 256.0).round() as i32 as u8;
        let shot = aim.map(|it| Shot::at(it.position_m.map(|metres| metres * 1e3), it.world_time));
        Input { direction, thrust: (x.hypot(z) * 255.0) as u8, shot: shot.unwrap_or_default() }
    }

    /// A click lasts less than a tick.
    fn merge(unused: Input, newer: Input) -> Input {
        if newer.shot == Shot::default() { Input { shot: unused.shot, ..newer } } else { newer }
    }

    fn pose(state: &State) -> Value {
        json!({ "is_door_open": level::is_door_open(state) })
    }

    /// The backend gives the sweeper's heading in 256ths of a turn.
    fn streamed_figure([heading, ..]: Appearance) -> Value {
        json!({ "heading": f64::from(heading) / 256.0 * TAU })
    }

    /// Gives the level at the world time that is asked for. Lengths are in metres.
    fn query(game: &Puck, time: Value) -> Result<Value, String> {
        let metres = |mm: i32| f64::from(mm) / 1000.0;
        let square = |[x, z]: [i32; 2], reach: u32| [x, z, reach as i32].map(metres);
        // A frame falls between two ticks.
        let time = time.as_f64().unwrap_or_default();
        let [[from, z], [to, _]] = [0, 1].map(|ticks| level::ferry_at(WorldTime(time as u64) + ticks));
        let ferry = [from + (f64::from(to - from) * time.fract()) as i32, z];
        Ok(json!({
            "rink_m": metres(game.rink),
            "ferry": square(ferry, level::FERRY_REACH),
            "door": square([0, level::WALL_Z], level::DOOR_REACH),
            "plate": square(level::PLATE, level::PLATE_REACH),
        }))
    }
}
