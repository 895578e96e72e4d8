//! A client's prediction is as strict a replay as the checker's own: with a bug planted in the
//! servers' rules, the two find the very same violations.

use std::mem::offset_of;

use skyreach::{Command, Input, Skyreach, State};
use surefoot_game::bytemuck::bytes_of_mut;
use surefoot_game::{Blocks, Coder, Game, SessionId};

use crate::rig::Rig;

const SESSIONS: u32 = 3;

/// What the servers get wrong.
#[derive(Clone, Copy, Default)]
pub enum Planted {
    #[default]
    Nothing,
    /// Each step flips one bit, in each byte of the state in turn.
    EveryByte,
    /// Each 20th step flips one bit, in each of these bytes in turn.
    Bytes { first: usize, count: usize },
    /// A step now and then is made with an input that nobody sent.
    WrongInput,
    /// A step now and then leaves the state as it was.
    SkippedStep,
}

/// Skyreach as the servers run it. They reply with step codes if `CODES`, and else with deltas.
pub struct Rules<const CODES: bool>(pub Skyreach, pub Planted);

impl<const CODES: bool> Game for Rules<CODES> {
    const NAME: &'static str = Skyreach::NAME;
    const VERSION: u32 = Skyreach::VERSION;
    type State = State;
    type Input = Input;
    type Command = Command;

    fn new(world_seed: u64) -> Self {
        Rules(Skyreach::new(world_seed), Planted::Nothing)
    }
    fn spawn(&self, session: SessionId) -> State {
        self.0.spawn(session)
    }
    fn step(&self, state: &mut State, input: &Input) {
        let step = state.steps as usize;
        match self.1 {
            Planted::WrongInput if step % 100 == 50 => {
                self.0.step(state, &Input { yaw: !input.yaw, ..*input });
            }
            Planted::SkippedStep if input.yaw.is_multiple_of(100) => {}
            _ => self.0.step(state, input),
        }
        let flipped = match self.1 {
            Planted::EveryByte => Some(step),
            Planted::Bytes { first, count } if step % 20 == 19 && step / 20 < count => {
                Some(first + step / 20)
            }
            _ => None,
        };
        if let Some(nth) = flipped.filter(|nth| *nth < size_of::<State>()) {
            // The count of steps comes last, since it chooses the byte.
            let first = offset_of!(State, steps) + size_of::<u32>();
            bytes_of_mut(state)[(first + nth) % size_of::<State>()] ^= 1;
        }
    }
    fn footprint(_: &State) -> Blocks {
        Blocks::ALL
    }
    fn extrapolate(coder: &mut impl Coder) {
        if CODES {
            Skyreach::extrapolate(coder);
        }
    }
    fn filler(&self, state: &State) -> Input {
        self.0.filler(state)
    }
    fn command(&self, state: &mut State, command: &Command) {
        self.0.command(state, command);
    }
    fn position(&self, state: &State) -> [i64; 3] {
        self.0.position(state)
    }
}

/// Plays with and without the checker's own replay, and returns how many violations both found.
fn violations(planted: Planted, one_way_ms: u64) -> u64 {
    let [own, reused] = [false, true].map(|reuses_predictions| {
        let rig = Rig::new("duration_s = 13\nmeasure_from_s = 1\n[defaults]\njoin_s = 0\n");
        let rig = rig.with(|rig| {
            (rig.sessions, rig.planted) = (SESSIONS, planted);
            rig.reuses_predictions = reuses_predictions;
        });
        let tally = rig.meddling(move |_| Some(one_way_ms)).play().tally;
        (tally.violations, tally.violation_examples)
    });
    assert_eq!(own, reused);
    own.0
}

#[test]
fn a_wrong_bit_in_any_byte_is_found_at_any_round_trip() {
    for one_way_ms in [0, 25] {
        // The first few steps may share a reply.
        let least = u64::from(SESSIONS) * (size_of::<State>() as u64 - 10);
        assert!(violations(Planted::EveryByte, one_way_ms) >= least);
    }
}

#[test]
fn a_wrong_step_is_found_and_a_right_one_is_not() {
    assert_eq!(violations(Planted::Nothing, 25), 0);
    assert!(violations(Planted::WrongInput, 25) >= u64::from(SESSIONS) * 12);
    assert!(violations(Planted::SkippedStep, 25) > 0);
}
