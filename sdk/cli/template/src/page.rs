//! How the game looks to `web/main.js`. Nothing here is a rule, so it may use any arithmetic.

use std::f64::consts::TAU;

use serde::Deserialize;
use surefoot::web::{Page, Value, json};

use crate::{Input, Puck};

surefoot::web::export_page!(PuckPage);

/// What the wasm module exports.
pub struct PuckPage;

/// What the page passes to `steer`: a stick, from -1 to 1 along each axis.
#[derive(Deserialize)]
pub struct Stick {
    x: f64,
    z: f64,
}

impl Page for PuckPage {
    type Game = Puck;
    type Controls = Stick;

    fn input(Stick { x, z }: Stick) -> Input {
        let direction = (z.atan2(x) / TAU * 256.0).round() as i32 as u8;
        Input { direction, thrust: (x.hypot(z) * 255.0) as u8 }
    }

    fn query(game: &Puck, _: Value) -> Result<Value, String> {
        Ok(json!({ "rink_m": f64::from(game.rink) / 1000.0 }))
    }
}
