//! Rules written in C, as a [`Game`].
//!
//! The engine's sizes are fixed at compile time, and a C game's are not known until it is loaded.
//! So its state is padded to the largest, which no delta ever carries. An input's padding would be
//! in every packet and in the log, so inputs come in two sizes, and the engine is compiled for each.

use std::process::ExitCode;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use surefoot_game::{
    Appearance, Body, Contact, EventsLayout, Game, Layout, MAX_COMMAND_BYTES, MAX_INPUT_BYTES,
    MAX_STATE_BYTES, Movement, Near, Outfit, Playtest, Presence, Riding, Seat, SessionId,
    SurroundingsLayout, decode,
};

use crate::boundary::rules::{BotMemory, Rules, World};

/// The size on the wire of any input up to this size.
/// cbindgen:ignore
pub const SMALL_INPUT: usize = 16;
/// The size on the wire of any larger input.
/// cbindgen:ignore
pub const ANY_INPUT: usize = MAX_INPUT_BYTES;

const LIBRARY_VARIABLE: &str = "SUREFOOT_GAME";

/// The game of a server or a lab. [`Game::new`] has no other way to learn of it.
static HOSTED: OnceLock<Rules> = OnceLock::new();

/// A C game whose inputs are padded to `INPUT` bytes.
pub struct Foreign<const INPUT: usize>(pub(crate) World);

/// Words, so that C may see any struct in it. The engine cannot show its fields as JSON.
#[derive(Clone, Copy, Pod, Zeroable, Serialize)]
#[repr(C)]
#[serde(into = "()")]
pub struct State([u64; MAX_STATE_BYTES / 8]);

/// In JSON, a list of its bytes. Those that are left out are zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Command(pub(crate) [u8; MAX_COMMAND_BYTES]);

/// What a program needs of the game that it hosts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hosted {
    /// The rules.
    ByServer,
    /// Its bots and limits too.
    ByLab,
}

/// Loads the library that `SUREFOOT_GAME` names, and runs the `main` for the size of its inputs.
pub fn host(hosted: Hosted, small: fn() -> ExitCode, any: fn() -> ExitCode) -> ExitCode {
    let library = std::env::var_os(LIBRARY_VARIABLE);
    let library = library.ok_or_else(|| "it must name your game's shared library".to_owned());
    let rules = library.and_then(|file| Rules::load(file.as_ref())).and_then(|rules| {
        let is_enough = hosted == Hosted::ByServer || rules.can_playtest();
        let lack = "the lab needs `play`, `sample_command` and `check_limits`";
        is_enough.then_some(rules).ok_or(lack.into())
    });
    match rules.map(|rules| HOSTED.get_or_init(|| rules).input_bytes()) {
        Ok(..=SMALL_INPUT) => small(),
        Ok(_) => any(),
        Err(why) => {
            eprintln!("error: {LIBRARY_VARIABLE}: {why}");
            ExitCode::from(2)
        }
    }
}

fn hosted() -> &'static Rules {
    HOSTED.get().expect("`host` loads the game first")
}

impl<const INPUT: usize> Game for Foreign<INPUT> {
    const NAME: &'static str = "foreign";
    const VERSION: u32 = 0;

    type State = State;
    type Input = [u8; INPUT];
    type Command = Command;

    fn name(&self) -> &str {
        &self.0.name
    }

    fn version(&self) -> u32 {
        self.0.version()
    }

    fn library() -> Option<std::path::PathBuf> {
        std::env::var_os(LIBRARY_VARIABLE).map(Into::into)
    }

    fn layout(&self) -> Layout {
        self.0.layout()
    }

    fn new(world_seed: u64) -> Self {
        Foreign(hosted().world(world_seed))
    }

    fn load(world_seed: u64, world_file: &[u8]) -> Result<Self, String> {
        hosted().load_world(world_seed, world_file).map(Foreign)
    }

    fn spawn(&self, session: SessionId) -> State {
        self.0.spawn(session.0)
    }

    fn step(&self, state: &mut State, input: &[u8; INPUT]) {
        match self.0.contact() {
            None => self.0.step(state, input),
            Some(_) => self.0.step_among(state, input, &Near::nobody()),
        }
    }

    fn step_among(&self, state: &mut State, input: &[u8; INPUT], near: &Near) {
        self.0.step_among(state, input, near);
    }

    #[inline]
    fn contact(&self) -> Option<Contact> {
        self.0.contact()
    }

    fn body(&self, state: &State) -> Option<Body> {
        self.0.body(state)
    }

    #[inline]
    fn may_touch(&self, player: &Presence, other: &Presence) -> bool {
        self.0.may_touch(player, other)
    }

    #[inline]
    fn riding(&self) -> Option<Riding> {
        self.0.riding()
    }

    fn seat(&self, state: &State) -> Option<Seat> {
        self.0.seat(state)
    }

    fn filler(&self, state: &State) -> [u8; INPUT] {
        self.0.filler(state)
    }

    fn command(&self, state: &mut State, command: &Command) {
        self.0.command(state, &command.0);
    }

    fn migrate(&self, from: u32, session: SessionId, old: &[u8]) -> Result<State, String> {
        self.0.migrate(from, session.0, &decode(old)?)
    }

    fn migrate_command(&self, from: u32, old: &[u8]) -> Option<Command> {
        self.0.migrate_command(from, old).map(Command)
    }

    #[inline]
    fn surroundings(&self) -> Option<SurroundingsLayout> {
        self.0.surroundings()
    }

    #[inline]
    fn events(&self) -> Option<EventsLayout> {
        self.0.events()
    }

    fn migrate_fact(&self, from: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        self.0.migrate_fact(from, old)
    }

    fn validate(&self, state: &State) -> Result<(), String> {
        self.0.validate(state)
    }

    fn position(&self, state: &State) -> [i64; 3] {
        self.0.position(state)
    }

    fn appearance(&self, state: &State) -> Appearance {
        self.0.appearance(state)
    }

    fn outfit(&self, state: &State) -> Outfit {
        self.0.outfit(state)
    }

    #[inline]
    fn priority(&self, viewer: &Presence, other: &Presence) -> u8 {
        self.0.priority(viewer, other)
    }

    fn visibility(&self, state: &State) -> u64 {
        self.0.visibility(state)
    }

    #[inline]
    fn may_see(&self, viewer: &Presence, other: &Presence) -> bool {
        self.0.may_see(viewer, other)
    }

    #[inline]
    fn may_see_figure(&self, viewer: &Presence, figure: &Presence) -> bool {
        self.0.may_see_figure(viewer, figure)
    }

    fn view_range_mm(&self) -> u32 {
        self.0.view_range_mm()
    }
}

impl<const INPUT: usize> Playtest for Foreign<INPUT> {
    type Bot = (BotMemory, u64, Movement);

    fn bot(&self, seed: u64, movement: Movement) -> Self::Bot {
        (Zeroable::zeroed(), seed, movement)
    }

    fn play(&self, (memory, seed, movement): &mut Self::Bot, predicted: &State) -> [u8; INPUT] {
        self.0.play(memory, *seed, *movement == Movement::Active, predicted)
    }

    fn sample_command(&self, seed: u64) -> Command {
        Command(self.0.sample_command(seed))
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        self.0.broken_limit(before, after, steps).map_or(Ok(()), Err)
    }
}

impl From<State> for () {
    fn from(_: State) {}
}

impl<'a> Deserialize<'a> for Command {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Command, D::Error> {
        let (given, mut command) = (Vec::<u8>::deserialize(from)?, Command::zeroed());
        let room = command.0.get_mut(..given.len());
        room.ok_or_else(|| D::Error::custom("a command has 16 bytes at most"))?
            .copy_from_slice(&given);
        Ok(command)
    }
}
