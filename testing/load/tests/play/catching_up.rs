//! A generator whose steps take time, and which has stood still for longer than the grace before fillers.

use std::cell::Cell;
use std::rc::Rc;

use skyreach::{Bot, Command, Input, Skyreach, State};
use surefoot_game::{Blocks, Coder, Game, Movement, Playtest, SessionId};
use surefoot_wire::Kind;

use crate::rig::{Rig, STEPS_PER_DATAGRAM};

const SESSIONS: u32 = 200;

thread_local! {
    /// How many steps the crowd has made since this was last taken.
    pub static STEPS: Cell<u32> = const { Cell::new(0) };
}

/// Skyreach as the crowd runs it.
pub struct Counted(Skyreach);

impl Game for Counted {
    const NAME: &'static str = Skyreach::NAME;
    const VERSION: u32 = Skyreach::VERSION;
    const INPUT_BITS: &'static [u8] = Skyreach::INPUT_BITS;
    type State = State;
    type Input = Input;
    type Command = Command;

    fn new(world_seed: u64) -> Self {
        Counted(Skyreach::new(world_seed))
    }
    fn spawn(&self, session: SessionId) -> State {
        self.0.spawn(session)
    }
    fn step(&self, state: &mut State, input: &Input) {
        STEPS.set(STEPS.get().wrapping_add(1));
        self.0.step(state, input);
    }
    fn footprint(state: &State) -> Blocks {
        Skyreach::footprint(state)
    }
    fn extrapolate(coder: &mut impl Coder) {
        Skyreach::extrapolate(coder);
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

impl Playtest for Counted {
    type Bot = Bot;

    fn bot(&self, seed: u64, movement: Movement) -> Bot {
        self.0.bot(seed, movement)
    }
    fn play(&self, bot: &mut Bot, predicted: &State) -> Input {
        self.0.play(bot, predicted)
    }
    fn sample_command(&self, seed: u64) -> Command {
        self.0.sample_command(seed)
    }
    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        self.0.check_limits(before, after, steps)
    }
}

#[test]
fn a_busy_generator_catches_up_after_fillers_have_come() {
    let rig = Rig::new("duration_s = 16\nmeasure_from_s = 2\n[defaults]\njoin_s = [0, 2]\n");
    let rig = rig.with(|rig| {
        (rig.sessions, rig.lean, rig.generator_freezes_s) = (SESSIONS, 0.9, (3.0, 4.5));
        // A lean player's input takes one step, and a real one's two. With its two datagrams, that is
        // 80% of this speed.
        rig.generator_steps_per_s = Some(SESSIONS * (110 + 200 * STEPS_PER_DATAGRAM) * 10 / 8);
    });
    let states = Rc::new(Cell::new(0));
    let counter = states.clone();
    let rig = rig.meddling(move |it| {
        let is_state = it.to_player && Kind::of(it.bytes) == Ok(Kind::State);
        counter.set(counter.get() + u64::from(is_state && it.at_s < 16.0));
        Some(0)
    });
    let report = rig.play_by::<true>().report;
    let dropped =
        Vec::from_iter(report.seconds.iter().map(|it| it.inputs_scheduled - it.inputs_applied));
    assert!(dropped[3] > 0 && dropped[11..].iter().all(|it| *it == 0), "{dropped:?}");
    // No input is excused, and no reply goes unchecked.
    let scheduled: u64 = report.seconds[2..13].iter().map(|it| it.inputs_scheduled).sum();
    assert!(scheduled >= u64::from(SESSIONS) * 1_090, "{scheduled}");
    assert!(report.players.states_checked >= states.get());
    assert_eq!((report.violations, report.states_undecided), (0, 0));
}
