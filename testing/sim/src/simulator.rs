//! Running one seed, or many on every core.

use std::any::Any;
use std::hash::Hasher;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{LazyLock, Mutex, Once};

use surefoot_game::{Loaded, PLANTED_PANIC, Playtest, Time};
use surefoot_node::map::ServerId;

use crate::contact::Doorway;
use crate::keepers::KnownIssue;
use crate::plan::{Fixed, Plan};
use crate::rng::Rng;
use crate::world::{WORLD_SEED, World};
use crate::{Outcome, Story, Summary};

/// Runs seeds of one game.
pub struct Simulator<G: Playtest> {
    game: Loaded<G>,
    fixed: Fixed,
}

impl<G: Playtest> Simulator<G> {
    /// Builds the game's world. Whatever `fixed` leaves open, each seed decides.
    pub fn new(fixed: Fixed) -> Self {
        hush_planted_panics();
        Simulator { game: Loaded::new(WORLD_SEED), fixed }
    }

    /// Runs one seed. A panic anywhere in it is a failure like any other.
    pub fn run(&self, seed: u64) -> Outcome {
        let mut rng = Rng::new(seed);
        self.run_plan(seed, Plan::draw(&self.fixed, &mut rng), rng)
    }

    /// Runs three clusters in turn, which carry the backend's unread events from each to the next.
    pub fn run_chain(&self, seed: u64) -> Outcome {
        crate::chain::run(&self.game, &self.fixed, seed)
    }

    fn run_plan(&self, seed: u64, plan: Plan, rng: Rng) -> Outcome {
        let outcome = Outcome::new(seed, &plan);
        if plan.story == Story::Figures {
            return crate::figures::run(rng, outcome);
        }
        if matches!(plan.story, Story::Crowd | Story::Riding) {
            return crate::crowd::run(rng, outcome, plan.story == Story::Riding);
        }
        if plan.story == Story::Facts {
            return crate::keepers::run(outcome, None);
        }
        match plan.scene {
            Some(_) => run_with_contact(plan, rng, outcome),
            None => run_world(World::new(self.game.clone(), plan, rng, outcome)),
        }
    }

    /// Runs seeds in order on every core, and begins no more once `most_failures` have failed.
    pub fn sweep(&self, seeds: Range<u64>, most_failures: usize) -> Summary {
        sweep(seeds, most_failures, |seed| self.run(seed))
    }
}

fn run_world<G: Playtest>(mut world: World<G>) -> Outcome {
    let ran = catch_unwind(AssertUnwindSafe(|| {
        world.found();
        world.run();
    }));
    if let Err(panic) = ran {
        world.breach("an assertion", text_of(&*panic));
    }
    (0..world.servers.len() as u16).for_each(|id| drop(world.end_process(ServerId(id))));
    let (fingerprint, lasted) = (world.fingerprint.finish(), world.now - Time(0));
    Outcome { fingerprint, lasted, ..world.outcome }
}

/// It is not generic, so that the engine is compiled for that game only once.
#[inline(never)]
fn run_with_contact(plan: Plan, rng: Rng, outcome: Outcome) -> Outcome {
    static GAME: LazyLock<Loaded<Doorway>> = LazyLock::new(|| Loaded::new(WORLD_SEED));
    run_world(World::new(GAME.clone(), plan, rng, outcome))
}

/// Runs one seed of the story `facts`, which is the same for every game.
pub fn run_facts(seed: u64) -> Outcome {
    run_facts_with(seed, None)
}

/// The same, or else with no fault but that of a `known` issue.
pub fn run_facts_with(seed: u64, known: Option<KnownIssue>) -> Outcome {
    let fixed = Fixed { story: Some(Story::Facts), ..Fixed::default() };
    crate::keepers::run(Outcome::new(seed, &Plan::draw(&fixed, &mut Rng::new(seed))), known)
}

/// [`Simulator::sweep`], for any way to `run` a seed.
pub fn sweep(
    seeds: Range<u64>,
    most_failures: usize,
    run: impl Fn(u64) -> Outcome + Sync,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let trade = |finished: Option<Outcome>| {
        let (seeds, summary) = &mut *shared.lock().expect("a run's panic is caught");
        finished.into_iter().for_each(|outcome| summary.add(outcome));
        seeds.next().filter(|_| summary.failures.len() < most_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                let mut finished = None;
                while let Some(seed) = trade(finished) {
                    finished = Some(run(seed));
                }
            });
        }
    });
    shared.into_inner().expect("a run's panic is caught").1
}

pub(crate) fn text_of(panic: &(dyn Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref().copied()).unwrap_or_default()
}

/// A sweep sets off thousands, and their reports would bury those of real panics.
fn hush_planted_panics() {
    static HUSHED: Once = Once::new();
    HUSHED.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if panic.payload_as_str() != Some(PLANTED_PANIC) {
                report(panic);
            }
        }));
    });
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use surefoot_load::scenario::{Behaviour, Population, Span, Windows};

    use super::*;

    /// Two copies of a request come far enough apart to be answered twice.
    #[test]
    fn a_network_that_doubles_every_datagram_makes_no_server_an_amplifier() {
        let (story, faults) = (Some(Story::Beyond), Some(Vec::new()));
        let fixed = Fixed { story, faults, seconds: Some(1), ..Fixed::default() };
        let simulator = Simulator::<skyreach::Skyreach>::new(fixed);
        let drawn = (0..).map(|seed| {
            let mut rng = Rng::new(seed);
            (seed, Plan::draw(&simulator.fixed, &mut rng), rng)
        });
        let with_strangers = drawn.filter(|(_, plan, _)| !plan.scenario.outsiders.is_empty());
        for (seed, mut plan, rng) in with_strangers.take(12) {
            plan.link_profile.duplicates = 1.0;
            plan.link_profile.jitter = Duration::from_millis(20);
            let outcome = simulator.run_plan(seed, plan, rng);
            assert!(outcome.breach.is_none(), "{outcome}");
        }
    }

    /// The cheat is all of its worker's players in each of the other's silences.
    #[test]
    fn a_cheat_who_complains_moves_no_shard() {
        let (story, faults) = (Some(Story::Within), Some(Vec::new()));
        let fixed = Fixed { story, faults, seconds: Some(24), ..Fixed::default() };
        let simulator = Simulator::<skyreach::Skyreach>::new(fixed);
        let silences = (1..24).step_by(2).map(f64::from).map(|at| Span::between(at, at + 1.5));
        let silent_windows_s = Windows(silences.collect());
        let player = Population { share: 0.5, silent_windows_s, ..Population::default() };
        let behaviour = Some(Behaviour::Hover);
        let cheat = Population { share: 0.5, honest: false, behaviour, ..Population::default() };
        for seed in 0..16 {
            let mut rng = Rng::new(seed);
            let mut plan = Plan { shards: 1, players: 2, ..Plan::draw(&simulator.fixed, &mut rng) };
            plan.scenario.populations = vec![player.clone(), cheat.clone()];
            let outcome = simulator.run_plan(seed, plan, rng);
            assert!(outcome.breach.is_none(), "{outcome}");
            assert_eq!(outcome.handovers, 0, "{outcome}");
        }
    }
}
