//! The fingerprint of a game's rules: a hash of the states in a fixed run of steps.
//!
//! The run gives the rules inputs that no player has sent, so a bug that it meets must not keep a
//! program from starting. It goes on after a panic. It has a thread of its own, so that it can end
//! at a call that never returns, with the hash of the states so far.
//!
//! The extrapolation is then tried on the same steps. It comes last, because it is no part of the
//! identity, which its bugs must therefore not change.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytemuck::bytes_of;

use crate::contact::step_in_made_up_crowd;
use crate::events::UNANNOUNCED;
use crate::fixed::Rng;
use crate::surroundings::{MISUSED, spawn_in_made_up_world};
use crate::{Contact, Digest, Game, SessionId, SurroundingsLayout, extrapolation};

// Every saved identity depends on these numbers, and on `Rng`.
const PLAYERS: u64 = 8;
const INPUTS_PER_PLAYER: u32 = 16;
/// Each input is held for long enough that a player gathers speed and meets obstacles.
const STEPS_PER_INPUT: u32 = 32;
/// How many steps the run makes. Each input's are followed by one with a filler.
pub const FINGERPRINT_STEPS: u32 = PLAYERS as u32 * INPUTS_PER_PLAYER * (STEPS_PER_INPUT + 1);

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A call has failed if this many looks find it unfinished. A clock would also count the time for
/// which the whole program was suspended.
const LOOKS_AT_ONE_CALL: u32 = 300;

/// What a program can do about game code that loops or crashes in the fingerprint's run.
pub trait Supervisor: Send + Sync + 'static {
    /// Calls `run`. This is called on the run's own thread.
    fn supervise(&self, run: &mut dyn FnMut());
    /// Whether that thread has crashed.
    fn has_crashed(&self) -> bool;
    /// Nobody waits for that thread any longer. `why` is a sentence for the game's developers.
    fn give_up(&self, why: &str);
}

/// The most that portable code can do: it says why, and leaves the thread in its loop.
pub(crate) struct Portable;

impl Supervisor for Portable {
    fn supervise(&self, run: &mut dyn FnMut()) {
        run();
    }

    fn has_crashed(&self) -> bool {
        false
    }

    fn give_up(&self, why: &str) {
        eprintln!("surefoot: {why} One thread stays in that call.");
    }
}

#[derive(Default)]
struct Progress {
    hasher: blake3::Hasher,
    /// What the game is working on, or was last.
    call: Option<Call>,
    has_misused_surroundings: bool,
    /// Whether the rules have written events, and announced none so far.
    is_silent: bool,
    extrapolation: u32,
}

/// What the run has found.
pub(crate) struct Findings {
    pub rules: Digest,
    /// It is 0 if the game has no extrapolation, or if the run did not come to its end.
    pub extrapolation: u32,
    /// Whether the rules can be played at all.
    pub verdict: Result<(), &'static str>,
}

impl Progress {
    fn findings(&self) -> Findings {
        let faults = [(self.has_misused_surroundings, MISUSED), (self.is_silent, UNANNOUNCED)];
        let verdict = faults.into_iter().find(|it| it.0).map_or(Ok(()), |it| Err(it.1));
        Findings { rules: Digest::finish(&self.hasher), extrapolation: self.extrapolation, verdict }
    }
}

#[derive(Clone, PartialEq, Eq)]
enum Call {
    Spawn { player: u64 },
    Play { player: u64, turn: u32, input: Vec<u8>, command: Option<Vec<u8>> },
    Extrapolate,
}

pub(crate) fn fingerprint<G: Game>(game: &Arc<G>, supervisor: Arc<dyn Supervisor>) -> Findings {
    if let verdict @ Err(_) = Contact::check(&**game) {
        return Findings { rules: Digest::default(), extrapolation: 0, verdict };
    }
    let progress = Arc::new(Mutex::new(Progress::default()));
    let (is_running, has_ended) = mpsc::channel::<()>();
    let shared = (game.clone(), progress.clone(), supervisor.clone());
    let thread = std::thread::Builder::new().name("fingerprint".into()).spawn(move || {
        let ((game, progress, supervisor), _is_running) = (shared, is_running);
        supervisor.supervise(&mut || _ = attempt(|| play(&*game, &progress)));
    });
    if thread.is_err() {
        // A browser has no threads.
        play(&**game, &progress);
    }
    let (mut last, mut looks) = (None, 0);
    while thread.is_ok() && has_ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
        let has_crashed = supervisor.has_crashed();
        let call = lock(&progress).call.clone();
        looks = if call == last { looks + 1 } else { 0 };
        if let Some(call) = call.as_ref().filter(|_| has_crashed || looks >= LOOKS_AT_ONE_CALL) {
            let findings = lock(&progress).findings();
            supervisor.give_up(&call.explain(if has_crashed {
                "crashed"
            } else {
                "never returned"
            }));
            return findings;
        }
        last = call;
    }
    lock(&progress).findings()
}

/// Plays a few players, and hashes their states. After a panic it goes on from the state before.
fn play<G: Game>(game: &G, progress: &Mutex<Progress>) {
    let mut turns = Vec::new();
    // It listens to no state of the run, so it hears each event as one on a copy.
    let hooked = game.events().filter(|it| it.is_hooked).map(|it| (it, it.listen(&0_u8)));
    for player in 0..PLAYERS {
        let mut rng = Rng::new(player);
        lock(progress).call = Some(Call::Spawn { player });
        let Some(mut state) = attempt(|| spawn_in_made_up_world(game, SessionId(player))) else {
            continue;
        };
        lock(progress).hasher.update(bytes_of(&state));
        for turn in 1..=INPUTS_PER_PLAYER {
            // Random commands may leave a player far from the level, so only half get any.
            let command: Option<G::Command> = (player % 2 == 1 && turn % 4 == 0).then(|| rng.any());
            let input = game.sample_input(&mut rng);
            lock(progress).call = Some(Call::Play {
                player,
                turn,
                input: bytes_of(&input).into(),
                command: command.map(|it| bytes_of(&it).into()),
            });
            let mut states = Vec::with_capacity(STEPS_PER_INPUT as usize + 2);
            let played = attempt(|| {
                let mut next = state;
                states.push(next);
                command.iter().for_each(|command| game.command(&mut next, command));
                for step in 0..=STEPS_PER_INPUT {
                    let input = if step < STEPS_PER_INPUT { input } else { game.filler(&next) };
                    step_in_made_up_crowd(game, &mut next, &input);
                    states.push(next);
                }
                next
            });
            if let Some((layout, listener)) = &hooked {
                let has_written = states.iter().any(|it| layout.count(bytes_of(it)) > 0);
                let progress = &mut *lock(progress);
                progress.is_silent = (progress.is_silent || has_written) && !listener.has_heard();
            }
            turns.push(states);
            let is_kept = |(layout, next): (SurroundingsLayout, &G::State)| {
                let steps = u64::from(STEPS_PER_INPUT) + 1;
                layout.is_only_advanced(bytes_of(&state), bytes_of(next), steps)
            };
            let is_misused = !game.surroundings().zip(played.as_ref()).is_none_or(is_kept);
            lock(progress).has_misused_surroundings |= is_misused;
            state = played.unwrap_or(state);
            lock(progress).hasher.update(&[played.is_some().into()]).update(bytes_of(&state));
        }
    }
    lock(progress).call = Some(Call::Extrapolate);
    let steps = turns.iter().flat_map(|states| states.array_windows());
    let extrapolation = attempt(|| extrapolation::fingerprint::<G>(steps));
    lock(progress).extrapolation = extrapolation.unwrap_or(0);
}

fn attempt<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok()
}

/// The game is never called under this lock.
fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Call {
    fn explain(&self, failure: &str) -> String {
        let work = match self {
            Call::Extrapolate => {
                return format!(
                    "The game's `extrapolate` {failure}, in the run that fingerprints it, and will not be used."
                );
            }
            Call::Spawn { player } => format!("spawning player {player}"),
            Call::Play { input, command: None, .. } => format!("the input {}", hex::encode(input)),
            Call::Play { input, command: Some(command), .. } => {
                format!("the command {} or the input {}", hex::encode(command), hex::encode(input))
            }
        };
        format!(
            "The game's code {failure} on {work}, in the run that fingerprints its rules. \
             The fingerprint covers only the steps before that, and a player who sends the same will be \
             quarantined."
        )
    }
}
