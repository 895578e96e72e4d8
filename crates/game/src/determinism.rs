//! The test that every game should run: play, roll back, replay and compare.

use bytemuck::{Zeroable, bytes_of, pod_read_unaligned};

use crate::contact::step_in_made_up_crowd;
use crate::fixed::{Rng, mix};
use crate::surroundings::{MISUSED, spawn_in_made_up_world};
use crate::{Game, Movement, Playtest, SessionId, SurroundingsLayout, fits};

const PLAYERS: u64 = 24;
const STEPS: usize = 6_000;
/// As far back as a client goes after an outage.
const DEEPEST_ROLLBACK: i64 = 250;

/// One step as the log would hold it, and its result.
struct Played<G: Game> {
    command: Option<G::Command>,
    input: G::Input,
    state: G::State,
}

/// Plays a game with bots, fillers, and inputs and commands of random bytes. Every stretch is
/// then rolled back and replayed in a second copy of the world, as a client or a follower would.
///
/// Returns a hash of every state. Compare it with a constant, and the test also catches a change
/// of the rules, or a processor that computes them differently.
///
/// # Panics
///
/// If a replay differs in any byte, if a step writes outside [`Game::footprint`], if the game does not
/// advance its surroundings or changes them, or if [`Playtest::check_limits`] objects to honest steps.
pub fn assert_deterministic<G: Playtest>() -> u64 {
    const { fits::<G>() };
    let mut hash = 0;
    for player in 0..PLAYERS {
        let history = play(&G::new(player), player);
        replay(&G::new(player), player, &history);
        for played in &history {
            hash = bytes_of(&played.state).chunks(8).fold(hash, |hash, bytes| {
                mix(bytes.iter().fold(hash, |word, &byte| word.rotate_left(8) ^ u64::from(byte)))
            });
        }
    }
    hash
}

/// Holds another build of the game, such as wasm, to this one, over the play of
/// [`assert_deterministic`]. `other` is given a number and a script. It must return what
/// [`play_script`] does in that build, with the number as both the world's seed and the session.
///
/// # Panics
///
/// If the two differ in any byte of any state.
pub fn assert_same_in<G: Playtest>(build: &str, mut other: impl FnMut(u64, &[u8]) -> Vec<u8>) {
    for player in 0..PLAYERS {
        let game = G::new(player);
        let history = play(&game, player);
        let mut script = Vec::new();
        for Played { command, input, .. } in &history {
            script.push(command.is_some().into());
            script.extend(bytes_of(&command.unwrap_or(Zeroable::zeroed())));
            script.extend(bytes_of(input));
        }
        let (states, size) = (other(player, &script), size_of::<G::State>());
        assert_eq!(states.len(), history.len() * size, "{build} has other types: rebuild it");
        for ((ours, theirs), tick) in history.iter().zip(states.chunks(size)).zip(1..) {
            if let Some(byte) = bytes_of(&ours.state).iter().zip(theirs).position(|(a, b)| a != b) {
                panic!(
                    "{}, player {player}, tick {tick}: {build} differs at byte {byte} of the \
                     state. Look for the system's `cos`, `powf` or the like, a NaN, or a `usize`",
                    game.name()
                );
            }
        }
    }
}

/// Spawns a player, plays a script, and returns the bytes of the state after each step.
///
/// Each step of a script is one byte, a command and an input. The command is applied, before the
/// step, unless that byte is 0.
pub fn play_script<G: Game>(game: &G, session: SessionId, script: &[u8]) -> Vec<u8> {
    let mut state = spawn_in_made_up_world(game, session);
    let mut states = Vec::new();
    for step in script.chunks_exact(1 + size_of::<G::Command>() + size_of::<G::Input>()) {
        let (command, input) = step[1..].split_at(size_of::<G::Command>());
        if step[0] != 0 {
            game.command(&mut state, &pod_read_unaligned(command));
        }
        step_in_made_up_crowd(game, &mut state, &pod_read_unaligned(input));
        states.extend_from_slice(bytes_of(&state));
    }
    states
}

fn advance<G: Game>(game: &G, state: &mut G::State, played: &Played<G>) {
    let start = *state;
    if let Some(command) = &played.command {
        game.command(state, command);
    }
    let (before, footprint) = (*state, G::footprint(state));
    step_in_made_up_crowd(game, state, &played.input);
    let mut pairs = bytes_of(&before).iter().zip(bytes_of(state)).enumerate();
    if let Some((byte, _)) = pairs.find(|(at, (old, new))| old != new && !footprint.holds(*at)) {
        panic!("{}: a step changed byte {byte}, outside its footprint", game.name());
    }
    let is_kept =
        |it: SurroundingsLayout| it.is_only_advanced(bytes_of(&start), bytes_of(state), 1);
    assert!(game.surroundings().is_none_or(is_kept), "{}: {MISUSED}", game.name());
}

/// Every second player is honest. The others hold random inputs and suffer random commands.
fn play<G: Playtest>(game: &G, player: u64) -> Vec<Played<G>> {
    let honest = player.is_multiple_of(2);
    let mut rng = Rng::new(player);
    let mut bot = game.bot(player, if player == 0 { Movement::Idle } else { Movement::Active });
    let mut state = spawn_in_made_up_world(game, SessionId(player));
    let mut held = rng.any();
    let next = |_| {
        if rng.one_in(20) {
            held = rng.any();
        }
        let input = if honest { game.play(&mut bot, &state) } else { held };
        let input = if rng.one_in(500) { game.filler(&state) } else { input };
        let command = match honest {
            true => rng.one_in(3_000).then(|| game.sample_command(rng.roll())),
            false => rng.one_in(100).then(|| rng.any()),
        };
        let mut played = Played { command, input, state };
        advance(game, &mut state, &played);
        played.state = state;
        played
    };
    (0..STEPS).map(next).collect()
}

fn replay<G: Playtest>(game: &G, player: u64, history: &[Played<G>]) {
    let name = game.name();
    let mut rng = Rng::new(!player);
    for done in 0..history.len() {
        let depth = if rng.one_in(50) { rng.between(2, DEEPEST_ROLLBACK) as usize } else { 1 };
        let before = match done.checked_sub(1) {
            Some(last) => history[last].state,
            None => spawn_in_made_up_world(game, SessionId(player)),
        };
        let mut state = before;
        let mut commanded = false;
        for (played, steps) in history[done..].iter().take(depth).zip(1..) {
            let place = || format!("{name}, player {player}, {steps} steps after tick {done}");
            advance(game, &mut state, played);
            let (first, second) = (bytes_of(&played.state), bytes_of(&state));
            if first != second {
                let byte = first.iter().zip(second).take_while(|(a, b)| a == b).count();
                panic!("{}: the replay differs at byte {byte}", place());
            }
            commanded |= played.command.is_some();
            if !commanded && let Err(broken) = game.check_limits(&before, &state, steps) {
                panic!("{}: {broken}", place());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;
    use crate::Blocks;

    /// Keeps a count outside the state, which a rollback does not undo.
    struct Leaky<const FOOTPRINT: u32>(AtomicU32);

    impl<const FOOTPRINT: u32> Game for Leaky<FOOTPRINT> {
        const NAME: &'static str = "leaky";
        const VERSION: u32 = 1;
        type State = u32;
        type Input = u8;
        type Command = ();

        fn new(_: u64) -> Self {
            Leaky(AtomicU32::new(0))
        }
        fn spawn(&self, _: SessionId) -> u32 {
            0
        }
        fn step(&self, state: &mut u32, _: &u8) {
            *state = self.0.fetch_add(1, Ordering::Relaxed);
        }
        fn footprint(_: &u32) -> Blocks {
            Blocks(FOOTPRINT)
        }
        fn filler(&self, _: &u32) -> u8 {
            0
        }
        fn command(&self, _: &mut u32, (): &()) {}
        fn position(&self, _: &u32) -> [i64; 3] {
            [0; 3]
        }
    }

    impl<const FOOTPRINT: u32> Playtest for Leaky<FOOTPRINT> {
        type Bot = ();

        fn bot(&self, _: u64, _: Movement) {}
        fn play(&self, (): &mut (), _: &u32) -> u8 {
            0
        }
        fn sample_command(&self, _: u64) {}
        fn check_limits(&self, _: &u32, _: &u32, _: u64) -> Result<(), String> {
            Ok(())
        }
    }

    #[test]
    #[should_panic(expected = "the replay differs")]
    fn catches_state_kept_outside_the_state() {
        assert_deterministic::<Leaky<1>>();
    }

    #[test]
    #[should_panic(expected = "outside its footprint")]
    fn catches_a_footprint_that_is_too_small() {
        assert_deterministic::<Leaky<0>>();
    }
}
