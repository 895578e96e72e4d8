//! How the game looks to `web/main.js`. Nothing here is a rule, so it may use any arithmetic.

use std::f64::consts::TAU;

use serde::Deserialize;
use surefoot::web::{Page, Value, json};

use crate::level::YARD_M;
use crate::{Input, Walker};

surefoot::web::export_page!(WalkerPage);

/// What the wasm module exports.
pub struct WalkerPage;

/// A stick, from -1 to 1 along each axis, and a button.
#[derive(Deserialize)]
pub struct Controls {
    x: f64,
    z: f64,
    jump: bool,
}

impl Page for WalkerPage {
    type Game = Walker;
    type Controls = Controls;

    fn input(Controls { x, z, jump }: Controls) -> Input {
        let heading = (z.atan2(x) / TAU * 65_536.0).round() as i32 as u16;
        Input { heading, pace: (x.hypot(z) * 255.0) as u8, jump: jump.into() }
    }

    fn merge(unused: Input, newer: Input) -> Input {
        Input { jump: unused.jump | newer.jump, ..newer }
    }

    fn query(game: &Walker, _: Value) -> Result<Value, String> {
        Ok(json!({ "yard_m": YARD_M, "blocks": game.blocks }))
    }
}
