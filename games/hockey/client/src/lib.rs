//! Hockey's client: as wasm for `web/main.js`, and as a shared library for an engine.

use std::f64::consts::TAU;

use hockey::{Hockey, Input, State, rink};
use serde::Deserialize;
use surefoot::web::{Page, Value, json};
use surefoot::{Appearance, Game};

#[cfg(not(target_family = "wasm"))]
surefoot::c::export_game!(hockey_game, Hockey);
surefoot::web::export_page!(HockeyPage);

/// What the wasm module exports.
pub struct HockeyPage;

/// What the page passes to `steer`: a stick, from -1 to 1 along each axis, and the buttons that are held.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Controls {
    x: f64,
    z: f64,
    brace: bool,
    shove: bool,
    carry: bool,
    ride: bool,
}

impl Page for HockeyPage {
    type Game = Hockey;
    type Controls = Controls;

    fn input(Controls { x, z, brace, shove, carry, ride }: Controls) -> Input {
        let held = [
            (brace, Input::BRACE),
            (shove, Input::SHOVE),
            (carry, Input::CARRY),
            (ride, Input::RIDE),
        ];
        let buttons = held.iter().filter(|it| it.0).map(|it| it.1).sum();
        let direction = (z.atan2(x) / TAU * 256.0).round() as i32 as u8;
        Input { buttons, ..Input::push(direction, (x.hypot(z) * 255.0) as u8) }
    }

    /// A shove may be a tap that lasts less than a tick.
    fn merge(unused: Input, newer: Input) -> Input {
        Input { buttons: newer.buttons | unused.buttons & Input::SHOVE, ..newer }
    }

    fn pose(state: &State) -> Value {
        look(state.heading, state.shown_buttons())
    }

    fn figure([_, heading, buttons, ..]: Appearance) -> Value {
        look(heading, buttons)
    }

    /// Gives the rink, in metres. The rules bound a skater's middle, so the walls are a radius further off.
    fn query(game: &Hockey, _: Value) -> Result<Value, String> {
        let radius_m = f64::from(game.contact().ok_or("no contact")?.width_mm) / 2e3;
        let metres = |mm: i32| f64::from(mm) / 1e3;
        Ok(json!({
            "radius_m": radius_m,
            "boards_m": metres(rink::HALF_WIDTH) + radius_m,
            "wall_m": metres(rink::WALL_REACH) - radius_m,
            "door_every_m": metres(rink::DOOR_EVERY),
            "door_m": metres(rink::DOOR_REACH) + radius_m,
        }))
    }
}

fn look(heading: u8, buttons: u8) -> Value {
    json!({
        "heading": f64::from(heading) / 256.0 * TAU,
        "braces": buttons & Input::BRACE != 0,
        "shoves": buttons & Input::SHOVE != 0,
        "carries": buttons & Input::CARRY != 0,
    })
}
