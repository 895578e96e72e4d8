//! A game with bugs planted in it, to test that each costs only the player who meets it.

use std::hint::black_box;
use std::path::Path;

use bytemuck::{Pod, bytes_of, bytes_of_mut};
use serde::{Deserialize, Serialize};

use crate::fixed::Rng;
use crate::{Appearance, Blocks, Coder, Game, Layout, Outfit, Presence, SessionId};

/// The rules of `G`, except that they fail on each [`Bug::trigger`]. It goes by the name of `G`,
/// so clients that run the sound rules can play on it. Never build a real server from it.
pub struct Buggy<G>(G);

/// A way for a game's code to fail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bug {
    /// It panics.
    #[default]
    Panic,
    /// It never returns.
    Loop,
    /// It overflows its stack, which raises the same signal as a bad pointer in C.
    Crash,
    /// It sleeps for ever, as in a deadlock.
    Hang,
}

impl Bug {
    /// The input, the command or the session's ID (to be spawned) on which [`Buggy`] fails so.
    pub fn trigger<T: Pod>(self) -> T {
        let mut trigger = T::zeroed();
        bytes_of_mut(&mut trigger).fill(0xb0 + self as u8);
        trigger
    }

    /// A type of under four bytes has none, because honest players would meet it by chance.
    pub fn has_trigger<T>() -> bool {
        size_of::<T>() >= 4
    }

    fn triggered_by<T: Pod>(value: &T) -> Option<Bug> {
        let matches = |bug: &Bug| bytes_of(value) == bytes_of(&bug.trigger::<T>());
        [Bug::Panic, Bug::Loop, Bug::Crash, Bug::Hang]
            .into_iter()
            .find(matches)
            .filter(|_| Bug::has_trigger::<T>())
    }

    fn strike(self) {
        if std::env::var_os(MENDED_BY_FILE).is_some_and(|file| Path::new(&file).exists()) {
            return;
        }
        match self {
            Bug::Panic => panic!("{PLANTED_PANIC}"),
            Bug::Loop => while black_box(true) {},
            Bug::Crash => _ = overflow_stack(0),
            Bug::Hang => std::thread::sleep(std::time::Duration::MAX),
        }
    }
}

/// A variable of the environment. While the file that it names exists, no bug strikes in that process,
/// so one server can make steps that the others cannot replay.
pub const MENDED_BY_FILE: &str = "SUREFOOT_MENDED_BY_FILE";

/// What [`Bug::Panic`] says.
pub const PLANTED_PANIC: &str = "a bug that was planted in the game";

fn overflow_stack(depth: u64) -> u64 {
    if black_box(true) { black_box(overflow_stack(depth + 1)) + 1 } else { depth }
}

/// Each bug strikes after the sound rules have run, so that the state is left half changed.
impl<G: Game> Game for Buggy<G> {
    const NAME: &'static str = G::NAME;
    const VERSION: u32 = G::VERSION;
    const INPUT_BITS: &'static [u8] = G::INPUT_BITS;

    type State = G::State;
    type Input = G::Input;
    type Command = G::Command;

    fn name(&self) -> &str {
        self.0.name()
    }

    fn version(&self) -> u32 {
        self.0.version()
    }

    fn library() -> Option<std::path::PathBuf> {
        G::library()
    }

    fn layout(&self) -> Layout {
        self.0.layout()
    }

    fn new(world_seed: u64) -> Self {
        Buggy(G::new(world_seed))
    }

    fn load(world_seed: u64, world_file: &[u8]) -> Result<Self, String> {
        G::load(world_seed, world_file).map(Buggy)
    }

    fn sample_input(&self, rng: &mut Rng) -> G::Input {
        self.0.sample_input(rng)
    }

    fn spawn(&self, session: SessionId) -> G::State {
        Bug::triggered_by(&session.0).into_iter().for_each(Bug::strike);
        self.0.spawn(session)
    }

    fn step(&self, state: &mut G::State, input: &G::Input) {
        self.0.step(state, input);
        Bug::triggered_by(input).into_iter().for_each(Bug::strike);
    }

    fn step_among(&self, state: &mut G::State, input: &G::Input, near: &crate::Near) {
        self.0.step_among(state, input, near);
        Bug::triggered_by(input).into_iter().for_each(Bug::strike);
    }

    #[inline]
    fn footprint(state: &G::State) -> Blocks {
        G::footprint(state)
    }

    #[inline]
    fn extrapolate(coder: &mut impl Coder) {
        G::extrapolate(coder);
    }

    fn filler(&self, state: &G::State) -> G::Input {
        self.0.filler(state)
    }

    fn command(&self, state: &mut G::State, command: &G::Command) {
        self.0.command(state, command);
        Bug::triggered_by(command).into_iter().for_each(Bug::strike);
    }

    #[inline(always)]
    fn surroundings(&self) -> Option<crate::SurroundingsLayout> {
        self.0.surroundings()
    }

    #[inline(always)]
    fn events(&self) -> Option<crate::EventsLayout> {
        self.0.events()
    }

    #[inline(always)]
    fn contact(&self) -> Option<crate::Contact> {
        self.0.contact()
    }

    fn body(&self, state: &G::State) -> Option<crate::Body> {
        self.0.body(state)
    }

    fn may_touch(&self, player: &Presence, other: &Presence) -> bool {
        self.0.may_touch(player, other)
    }

    fn riding(&self) -> Option<crate::Riding> {
        self.0.riding()
    }

    fn seat(&self, state: &G::State) -> Option<crate::Seat> {
        self.0.seat(state)
    }

    fn migrate_fact(&self, from: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        self.0.migrate_fact(from, old)
    }

    fn migrate(&self, from: u32, session: SessionId, old: &[u8]) -> Result<G::State, String> {
        self.0.migrate(from, session, old)
    }

    fn migrate_command(&self, from: u32, old: &[u8]) -> Option<G::Command> {
        self.0.migrate_command(from, old)
    }

    fn validate(&self, state: &G::State) -> Result<(), String> {
        self.0.validate(state)
    }

    fn position(&self, state: &G::State) -> [i64; 3] {
        self.0.position(state)
    }

    fn appearance(&self, state: &G::State) -> Appearance {
        self.0.appearance(state)
    }

    fn outfit(&self, state: &G::State) -> Outfit {
        self.0.outfit(state)
    }

    fn priority(&self, viewer: &Presence, other: &Presence) -> u8 {
        self.0.priority(viewer, other)
    }

    fn visibility(&self, state: &G::State) -> u64 {
        self.0.visibility(state)
    }

    fn may_see(&self, viewer: &Presence, other: &Presence) -> bool {
        self.0.may_see(viewer, other)
    }

    fn may_see_figure(&self, viewer: &Presence, figure: &Presence) -> bool {
        self.0.may_see_figure(viewer, figure)
    }

    fn view_range_mm(&self) -> u32 {
        self.0.view_range_mm()
    }
}
