//! Bots for the lab and the simulator, which keep to one scrum, and the limits that judge them.

use surefoot::fixed::Rng;
use surefoot::{Movement, Playtest};

use crate::{FaceOff, Hockey, Input, State, TOP_SPEED, rink};

/// A bot turns back once it is this far outside the starting square.
const STRAYS_MM: i32 = 2_000;

/// One bot.
#[derive(Clone)]
pub struct Bot {
    rng: Rng,
    input: Input,
    movement: Movement,
    /// The middle of the square that it keeps to.
    home: Option<[i32; 2]>,
}

impl Playtest for Hockey {
    type Bot = Bot;

    fn bot(&self, seed: u64, movement: Movement) -> Bot {
        Bot { rng: Rng::new(seed), input: Input::default(), movement, home: None }
    }

    fn play(&self, Bot { rng, input, movement, home }: &mut Bot, predicted: &State) -> Input {
        if *movement == Movement::Idle {
            return *input;
        }
        if rng.one_in(40) {
            let is_apart = self.percent_in_scrum < 100 && predicted.position[0] > 0;
            let middle = if is_apart { predicted.position } else { self.middle_of_scrum() };
            let (middle, reach) = (*home.get_or_insert(middle), self.scrum / 2 + STRAYS_MM);
            let side = |axis: usize| ((middle[axis] - predicted.position[axis]) / reach).signum();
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
        let most = i64::from(self.scrum / 2 + 2 * STRAYS_MM);
        FaceOff { at: self.middle_of_scrum().map(|it| it + rng.between(-most, most) as i32) }
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        if !rink::is_ice(after.position.map(i64::from)) {
            return Err(format!("bounds: at {:?}", after.position));
        }
        // A rider catches up with its mount in jumps.
        let most = if after.rode_at != before.rode_at {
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
