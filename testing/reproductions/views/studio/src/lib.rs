//! A game in f64, by the rules of docs/floats.md: inputs and commands are integers. Its one fact is a wind.
use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use surefoot::{Game, SessionId, Surroundings, SurroundingsLayout};

pub struct Glider;

#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Wind {
    pub push: f64,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    pub x: f64,
    pub speed: f64,
    pub world: Surroundings<Wind, 2>,
}

impl Game for Glider {
    const NAME: &'static str = "glider";
    const VERSION: u32 = 1;
    type State = State;
    type Input = i8;
    type Command = i32;

    fn new(_: u64) -> Glider {
        Glider
    }
    fn spawn(&self, _: SessionId) -> State {
        State::zeroed()
    }
    fn step(&self, state: &mut State, input: &i8) {
        state.world.advance();
        state.speed = state.speed.mul_add(0.1, f64::from(*input) / 999.0);
        state.x = (state.x + state.speed) % 50.0;
    }
    fn filler(&self, _: &State) -> i8 {
        0
    }
    fn command(&self, state: &mut State, to: &i32) {
        state.x = (*to).into();
    }
    fn position(&self, state: &State) -> [i64; 3] {
        [(state.x * 1e3) as i64, 0, 0]
    }
    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &State| &state.world))
    }
}
