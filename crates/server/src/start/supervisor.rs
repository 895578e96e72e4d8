//! Leaves the fingerprint's run behind if the game's code loops or crashes in it, so that the server starts.

use std::sync::OnceLock;
use std::time::Duration;

use surefoot_game::{FINGERPRINT_STEPS, Supervisor};
use surefoot_net::thread::{Watched, cpu_time, trap_exits};

#[derive(Default)]
pub struct FingerprintSupervisor {
    thread: OnceLock<Watched>,
    cpu_time: OnceLock<Duration>,
}

impl FingerprintSupervisor {
    /// What a step cost in that run, if it came to its end.
    pub fn step_cost(&self) -> Option<Duration> {
        self.cpu_time.get().map(|all| *all / FINGERPRINT_STEPS)
    }
}

impl Supervisor for FingerprintSupervisor {
    fn supervise(&self, run: &mut dyn FnMut()) {
        // If threads cannot be watched, the first worker fails to start and says so.
        if let Ok(thread) = Watched::this_thread() {
            self.thread.get_or_init(|| thread);
            trap_exits().ok();
        }
        let before = cpu_time();
        run();
        self.cpu_time.get_or_init(|| cpu_time() - before);
    }

    fn has_crashed(&self) -> bool {
        self.thread.get().is_some_and(|thread| thread.crash().is_some())
    }

    fn give_up(&self, why: &str) {
        tracing::error!("{why}");
        if let Some(Err(error)) = self.thread.get().map(Watched::sideline) {
            tracing::warn!(
                "the thread that is stuck in that call keeps its share of time: {error}"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::Arc;

    use surefoot_game::{Coder, Field, Game, Loaded, SessionId};

    use super::*;

    /// Adds up its inputs. On one in eight it crashes if its seed is 1, and loops if that is 2.
    /// Its extrapolation does the same by `GUESSES`.
    struct Fragile<const GUESSES: u64 = 0>(u64);

    fn overflow_stack(depth: u64) -> u64 {
        if black_box(true) { black_box(overflow_stack(depth + 1)) + 1 } else { depth }
    }

    fn fail(how: u64) {
        match how {
            1 => _ = overflow_stack(0),
            2 => while black_box(true) {},
            _ => {}
        }
    }

    impl<const GUESSES: u64> Game for Fragile<GUESSES> {
        const NAME: &'static str = "fragile";
        const VERSION: u32 = 1;
        type State = u32;
        type Input = u8;
        type Command = ();

        fn new(seed: u64) -> Self {
            Fragile(seed)
        }
        fn spawn(&self, _: SessionId) -> u32 {
            0
        }
        fn step(&self, sum: &mut u32, input: &u8) {
            fail(if input % 8 == 7 { self.0 } else { 0 });
            *sum += u32::from(*input);
        }
        fn extrapolate(coder: &mut impl Coder) {
            coder.keep(Field::at::<u32>(0), 8);
            fail(GUESSES);
        }
        fn filler(&self, _: &u32) -> u8 {
            0
        }
        fn command(&self, _: &mut u32, (): &()) {}
        fn position(&self, _: &u32) -> [i64; 3] {
            [0; 3]
        }
    }

    #[test]
    fn a_game_that_crashes_or_loops_on_common_inputs_has_a_fingerprint_of_the_steps_before() {
        let [sound, crashing, looping] = [0, 1, 2].map(|seed| {
            let supervisor = Arc::new(FingerprintSupervisor::default());
            let game = Loaded::<Fragile>::load_under(supervisor, seed, &[]).unwrap();
            game.identity().rules
        });
        assert_eq!(crashing, looping);
        assert_ne!(sound, looping);
    }

    #[test]
    fn an_extrapolation_that_crashes_or_loops_is_not_used_and_leaves_the_identity_alone() {
        fn load<const GUESSES: u64>() -> (surefoot_game::Identity, bool) {
            let supervisor = Arc::new(FingerprintSupervisor::default());
            let game = Loaded::<Fragile<GUESSES>>::load_under(supervisor, 0, &[]).unwrap();
            (game.identity(), game.extrapolation() != 0)
        }
        let (identity, is_used) = load::<0>();
        assert!(is_used);
        assert_eq!([load::<1>(), load::<2>()], [(identity, false); 2]);
    }
}
