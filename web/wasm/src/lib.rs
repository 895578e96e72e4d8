//! Skyreach, as its page sees it.
//!
//! No rule and no protocol lives here: it only changes units, to metres and degrees.

mod solid;
mod world;

use serde::Deserialize;
use skyreach::{Figure, Input, Skyreach, State};
use surefoot::Appearance;
use surefoot::web::{Page, Value, json};

pub use self::solid::SolidPage;

#[cfg(not(feature = "solid"))]
surefoot::web::export_page!(SkyreachPage);
#[cfg(feature = "solid")]
surefoot::web::export_page!(SolidPage);

/// What the wasm module exports.
pub struct SkyreachPage;

/// The aim is in degrees, and the stick runs from -1 to 1.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Controls {
    yaw: f64,
    pitch: f64,
    forward: f64,
    right: f64,
    buttons: u8,
}

impl Page for SkyreachPage {
    type Game = Skyreach;
    type Controls = Controls;

    fn input(Controls { yaw, pitch, forward, right, buttons }: Controls) -> Input {
        Input::facing(yaw, pitch).moving(forward, right).holding(buttons)
    }

    fn merge(unused: Input, newer: Input) -> Input {
        newer.holding(unused.buttons)
    }

    fn pose(state: &State) -> Value {
        json!(state.view())
    }

    fn figure(appearance: Appearance) -> Value {
        json!(Figure::from(appearance))
    }

    fn query(game: &Skyreach, question: Value) -> Result<Value, String> {
        let question = Deserialize::deserialize(question).map_err(|error| error.to_string())?;
        Ok(world::answer(game, question))
    }
}
