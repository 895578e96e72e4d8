//! The same page, for Skyreach with contact.

use skyreach::{SolidInput, SolidSkyreach, SolidState};
use surefoot::Appearance;
use surefoot::web::{Page, Value};

use crate::{Controls, SkyreachPage};

/// What the wasm module exports with the feature `solid`.
pub struct SolidPage;

impl Page for SolidPage {
    type Game = SolidSkyreach;
    type Controls = Controls;

    fn input(controls: Controls) -> SolidInput {
        SkyreachPage::input(controls).into()
    }

    fn merge(unused: SolidInput, newer: SolidInput) -> SolidInput {
        SkyreachPage::merge(unused.plain, newer.plain).into()
    }

    fn pose(state: &SolidState) -> Value {
        SkyreachPage::pose(&state.plain())
    }

    fn figure(appearance: Appearance) -> Value {
        SkyreachPage::figure(appearance)
    }

    fn query(game: &SolidSkyreach, question: Value) -> Result<Value, String> {
        SkyreachPage::query(&game.0, question)
    }
}
