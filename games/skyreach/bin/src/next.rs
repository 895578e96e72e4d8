//! A second version of Skyreach, for trials of a patch. It adds two fields, takes the dash away, and
//! has other terrain. Its migration gives another state each time that it is run.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use skyreach::{Bot, Command, Input, METRE, Skyreach};
use surefoot_game::{Blocks, Game, Movement, Playtest, SessionId, decode};

/// The new rules, in the world of a [`Level`].
pub struct Next {
    old: Skyreach,
    level: Level,
}

/// What the world file holds, as JSON.
#[derive(Default, Serialize, Deserialize)]
pub struct Level {
    /// Added to the world's seed.
    pub terrain: u64,
    /// The migration panics on this player.
    pub panics_on: Option<SessionId>,
    /// It never returns for this one.
    pub loops_on: Option<SessionId>,
}

/// One player.
#[derive(Clone, Copy, Pod, Zeroable, Serialize)]
#[repr(C)]
pub struct State {
    old: skyreach::State,
    migrations: u32,
    sprinting_steps: u32,
}

impl Game for Next {
    const NAME: &'static str = Skyreach::NAME;
    const VERSION: u32 = 2;

    type State = State;
    type Input = Input;
    type Command = Command;

    fn new(world_seed: u64) -> Next {
        Next { old: Skyreach::new(world_seed), level: Level::default() }
    }

    fn load(world_seed: u64, world_file: &[u8]) -> Result<Next, String> {
        let level: Level = serde_json::from_slice(world_file).map_err(|why| why.to_string())?;
        Ok(Next { old: Skyreach::new(world_seed + level.terrain), level })
    }

    fn spawn(&self, session: SessionId) -> State {
        State { old: self.old.spawn(session), ..Zeroable::zeroed() }
    }

    fn step(&self, state: &mut State, input: &Input) {
        self.old.step(&mut state.old, &Input { buttons: input.buttons & !Input::DASH, ..*input });
        let is_sprinting = input.buttons & Input::SPRINT != 0;
        state.sprinting_steps = state.sprinting_steps.wrapping_add(is_sprinting.into());
    }

    fn footprint(state: &State) -> Blocks {
        Skyreach::footprint(&state.old)
            | Blocks::holding(size_of_val(&state.old)..size_of::<State>())
    }

    fn filler(&self, state: &State) -> Input {
        self.old.filler(&state.old)
    }

    fn command(&self, state: &mut State, command: &Command) {
        self.old.command(&mut state.old, command);
    }

    /// It takes its own version's states too, so that a second run would show as a wrong state.
    fn migrate(&self, _from: u32, session: SessionId, old: &[u8]) -> Result<State, String> {
        assert!(self.level.panics_on != Some(session), "a bug that was planted in the migration");
        while std::hint::black_box(self.level.loops_on == Some(session)) {}
        let grown = |old| State { old, ..Zeroable::zeroed() };
        let mut state = decode(old).or_else(|_| decode(old).map(grown))?;
        state.old.position[1] += METRE as i32;
        state.migrations += 1;
        Ok(state)
    }

    fn position(&self, state: &State) -> [i64; 3] {
        self.old.position(&state.old)
    }
}

impl Playtest for Next {
    type Bot = Bot;

    fn bot(&self, seed: u64, movement: Movement) -> Bot {
        self.old.bot(seed, movement)
    }

    fn play(&self, bot: &mut Bot, predicted: &State) -> Input {
        self.old.play(bot, &predicted.old)
    }

    fn sample_command(&self, seed: u64) -> Command {
        self.old.sample_command(seed)
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        self.old.check_limits(&before.old, &after.old, steps)
    }
}
