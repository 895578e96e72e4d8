//! Times the step, the limits and the bot: `cargo run --release -p skyreach --example step_cost`.
//!
//! Like a server, it steps each player once in turn, so that neither the cache nor the branch
//! predictor is flattered by seeing one player over and over.

use std::hint::black_box;
use std::time::{Duration, Instant};

use skyreach::{Input, Skyreach, State};
use surefoot::{Game, Movement, Playtest, SessionId};

/// Long enough for the bots to spread over the ground, the air and the islands.
const WARM_UP_TICKS: u32 = 4_000;
const TIMED_TICKS: u32 = 1_000;

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn measure(world: &Skyreach, players: u32) {
    let seeds = 0..u64::from(players);
    let mut bots: Vec<_> = seeds.clone().map(|seed| world.bot(seed, Movement::Active)).collect();
    let mut states: Vec<State> = seeds.map(|seed| world.spawn(SessionId(seed))).collect();
    let mut before = states.clone();
    let mut inputs = vec![Input::default(); states.len()];
    let [mut bot_time, mut step_time, mut limits_time] = [Duration::ZERO; 3];
    for tick in 0..WARM_UP_TICKS + TIMED_TICKS {
        if tick == WARM_UP_TICKS {
            [bot_time, step_time, limits_time] = [Duration::ZERO; 3];
        }
        if tick >= WARM_UP_TICKS {
            before.copy_from_slice(&states);
        }
        bot_time += timed(|| {
            for ((input, bot), state) in inputs.iter_mut().zip(&mut bots).zip(&states) {
                *input = world.play(bot, state);
            }
        });
        step_time += timed(|| {
            states.iter_mut().zip(&inputs).for_each(|(state, input)| world.step(state, input));
        });
        if tick >= WARM_UP_TICKS {
            limits_time += timed(|| {
                for (before, after) in before.iter().zip(&states) {
                    assert_eq!(black_box(world).check_limits(before, after, 1), Ok(()));
                }
            });
        }
    }
    let [step, limits, bot] =
        [step_time, limits_time, bot_time].map(|time| (time / TIMED_TICKS / players).as_nanos());
    println!("{players:>6} players: step {step} ns, limits {limits} ns, bot {bot} ns");
}

fn main() {
    let world = Skyreach::new(1);
    for players in [500, 10_000] {
        measure(&world, players);
    }
}
