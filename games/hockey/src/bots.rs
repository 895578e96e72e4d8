//! Bots for the lab and the simulator, which keep to one scrum, and the limits that judge them.

use surefoot::fixed::Rng;
use surefoot::{Movement, Playtest};

use crate::{FaceOff, Hockey, Input, State, TOP_SPEED, rink};

/// A bot that strays further than this from the scrum's middle turns back.
const SCRUM_REACH: i32 = 5_000;
const SCRUM: [i32; 2] = [-4_000, 0];

/// One bot.
#[derive(Clone)]
pub struct Bot {
    rng: Rng,
    input: Input,
    movement: Movement,
}

impl Playtest for Hockey {
    type Bot = Bot;

    fn bot(&self, seed: u64, movement: Movement) -> Bot {
        Bot { rng: Rng::new(seed), input: Input::default(), movement }
    }

    fn play(&self, Bot { rng, input, movement }: &mut Bot, predicted: &State) -> Input {
        if *movement == Movement::Idle {
            return *input;
        }
        if rng.one_in(40) {
            let side =
                |axis: usize| ((SCRUM[axis] - predicted.position[axis]) / SCRUM_REACH).signum();
            let sides = [(1, 0), (1, 1), (0, 1), (-1, 1), (-1, 0), (-1, -1), (0, -1), (1, -1)];
            let back = sides.iter().position(|it| *it == (side(0), side(1)));
            (input.direction, input.thrust) = (back.map_or(rng.any(), |it| it as u8 * 32), 150);
        }
        if rng.one_in(200) {
            let buttons =
                [0, 0, 0, Input::BRACE, Input::SHOVE, Input::CARRY, Input::CARRY, Input::RIDE];
            input.buttons = buttons[usize::from(rng.any::<u8>()) % buttons.len()];
        }
        input.direction = input.direction.wrapping_add_signed(if rng.one_in(2) { 1 } else { -1 });
        *input
    }

    fn sample_command(&self, seed: u64) -> FaceOff {
        let mut rng = Rng::new(seed);
        FaceOff { at: SCRUM.map(|it| it + rng.between(-8_000, 8_000) as i32) }
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        if !rink::is_ice(after.position.map(i64::from)) {
            return Err(format!("bounds: at {:?}", after.position));
        }
        // A rider catches up with its mount in jumps, and may have got on and off between two states.
        let may_have_ridden = steps > 1 || after.is_riding != 0;
        let most = if may_have_ridden {
            crate::ride::FALLS_OFF_BEYOND + rink::WALL_REACH as u64
        } else {
            TOP_SPEED as u64 + 20
        };
        let mut moves = before.position.into_iter().zip(after.position);
        match moves.find(|(from, to)| u64::from(from.abs_diff(*to)) > steps.saturating_mul(most)) {
            Some((from, to)) => Err(format!("speed: from {from} to {to} in {steps} steps")),
            None => Ok(()),
        }
    }
}
