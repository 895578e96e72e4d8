//! The simulator's game with contact: discs that block and push, and a wall with a doorway.
//!
//! A player's ID gives its part, so that a scene needs no commands. Lengths are in millimetres.

use std::mem::offset_of;

use surefoot_game::fixed::{ONE, Rng, mix, sqrt};
use surefoot_game::{
    Body, Coder, Contact, Field, Game, Movement, Near, OfferName, Playtest, Pod, Presence,
    SessionId, Surroundings, SurroundingsLayout, Touch, Zeroable,
};

/// A disc's middle keeps this far from `x` = 0, except in the doorway.
pub(super) const WALL_MM: i64 = 800;
/// In the doorway it stays within this of `z` = 0, which three guards fill.
const DOOR_MM: i64 = 800;
const BOARDS_MM: i64 = 100_000;
/// In a tick: 10 m/s.
const TOP_SPEED: i64 = 100;
const WALK: i64 = 60;
const GRIP: i64 = 5;
/// A sprinter is this many times as fast, and needs no run-up. The time that anybody may bank then covers
/// more than an offer's reach, as it does at the usual speed after a takeover.
const SPRINT: i64 = 4;
/// A charger backs off once in so many ticks, and then runs at the doorway again.
pub(super) const CHARGE_TICKS: u64 = 200;
const IDS_A_PART: u64 = 1_000_000;

/// What a player's bot does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(super) enum Part {
    /// It roams a small yard. Any ID that names no other part has this one.
    Rover,
    /// It stands in the doorway, and never gives way.
    Guard,
    /// It paces beyond the wall, within reach of the guards, and touches nobody.
    Bystander,
    /// It runs at the doorway.
    Charger,
    /// The same, for a client that cheats.
    Cheat,
    /// A cheat who stands against the guards, rests, and runs as it logs in again.
    Sleeper,
    /// It walks through the doorway with a crowd.
    Walker,
    /// It stands on one spot with many others, against the guards, and fills a cheat's offer.
    Friend,
    /// A cheat who starts on that spot.
    Creeper,
    /// A cheat who is spawned beside the guards, and runs at once.
    Newcomer,
    /// A cheat who dashes at the guards from beyond an offer's reach, and holds its inputs back.
    Sprinter,
}

pub(crate) struct Doorway;

#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
pub(crate) struct State {
    position: [i32; 2],
    velocity: [i16; 2],
    wish: [i8; 2],
    part: u8,
    /// Players of one team pass through each other. 0 is no team.
    team: u8,
    world: Surroundings,
    touch: Touch,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
pub(crate) struct Input {
    wish: [i8; 2],
    /// The planted bugs' triggers need more bytes.
    spare: [u8; 5],
    offer: OfferName,
}

impl Part {
    pub fn first_id(self) -> u64 {
        self as u64 * IDS_A_PART
    }

    pub fn cheats(self) -> bool {
        use Part::*;
        matches!(self, Cheat | Sleeper | Creeper | Newcomer | Sprinter)
    }

    pub fn of(session: SessionId) -> Part {
        u8::try_from(session.0 / IDS_A_PART).ok().and_then(Part::from_repr).unwrap_or(Part::Rover)
    }
}

impl State {
    fn is_sprinter(&self) -> bool {
        self.part == Part::Sprinter as u8
    }
}

fn at_most([x, z]: [i64; 2], most: i64) -> [i64; 2] {
    let length = (sqrt((x * x + z * z) as u64) as i64).max(most);
    [x, z].map(|it| (it.abs() * most + length / 2) / length * it.signum())
}

fn is_floor(x: i64, z: i64) -> bool {
    x.abs().max(z.abs()) <= BOARDS_MM && (x.abs() >= WALL_MM || z.abs() <= DOOR_MM)
}

impl Game for Doorway {
    const NAME: &'static str = "doorway";
    const VERSION: u32 = 1;

    type State = State;
    type Input = Input;
    /// A teleport into the yard.
    type Command = [i16; 2];

    fn new(_world_seed: u64) -> Doorway {
        Doorway
    }

    fn spawn(&self, session: SessionId) -> State {
        let (part, nth) = (Part::of(session), (session.0 % IDS_A_PART) as i32);
        let luck = |shift: u32| (mix(session.0) >> shift) as u16 as i32;
        let position = match part {
            Part::Rover => [-2_000 - luck(0) % 3_000, luck(16) % 3_000 - 1_500],
            Part::Guard => [0, nth % 3 * 800 - 800],
            Part::Bystander => [5_000, 0],
            Part::Charger => [-6_000 - nth / 4 * 1_200, nth % 4 * 1_200 - 1_800],
            Part::Cheat => [-4_000, nth % 8 * 1_200 - 600],
            Part::Sleeper => [-1_500, 400],
            Part::Walker => [-4_000 - nth % 1_000 / 14 * 1_200, nth % 14 * 1_200 - 7_800],
            Part::Friend => [-320, 400],
            Part::Creeper => [-310, 400],
            Part::Newcomer => [-500 - nth % 4 * 300, if nth % 2 == 0 { -400 } else { 400 }],
            Part::Sprinter => [-13_000, if nth % 2 == 0 { -400 } else { 400 }],
        };
        let team = u8::from(part == Part::Rover && luck(32) % 3 == 0);
        State { position, part: part as u8, team, ..State::zeroed() }
    }

    fn step(&self, state: &mut State, input: &Input) {
        self.step_among(state, input, &Near::nobody());
    }

    fn step_among(&self, state: &mut State, input: &Input, near: &Near) {
        state.world.advance();
        if state.part == Part::Guard as u8 || state.part == Part::Friend as u8 {
            return;
        }
        let (from, mut wanted) =
            (self.position(state), at_most(input.wish.map(i64::from), TOP_SPEED));
        state.wish = wanted.map(|it| it as i8);
        for other in near.bodies(from).filter(|it| it.gap_mm() < 50) {
            let ([x, z, is_guard, ..], away) = (other.saved.body.data, other.away());
            let press = (i64::from(x as i8) * away[0] + i64::from(z as i8) * away[1]) / ONE;
            let speed = press.max(0) / 2 + (-other.gap_mm() * 4 / 25).clamp(0, WALK);
            let speed = if is_guard == 0 { speed / 2 } else { speed };
            wanted = [0, 1].map(|axis| wanted[axis] + away[axis] * speed / ONE);
        }
        let (wanted, old) = (at_most(wanted, TOP_SPEED), state.velocity.map(i64::from));
        let change = at_most([0, 1].map(|axis| wanted[axis] - old[axis]), GRIP);
        let [x, z] = at_most([0, 1].map(|axis| old[axis] + change[axis]), TOP_SPEED);
        let [x, z] = if state.is_sprinter() { wanted.map(|it| it * SPRINT) } else { [x, z] };
        let [x, _, z] = near.slide(from, [x, 0, z], |[x, _, z]| {
            let moves = [[x, 0, z], [x, 0, 0], [0, 0, z]].into_iter();
            moves
                .into_iter()
                .find(|it| is_floor(from[0] + it[0], from[2] + it[2]))
                .unwrap_or_default()
        });
        state.velocity = [x as i16, z as i16];
        state.position = [(from[0] + x) as i32, (from[2] + z) as i32];
    }

    fn extrapolate(coder: &mut impl Coder) {
        for axis in 0..2 {
            let speed = coder.keep(Field::at::<i16>(offset_of!(State, velocity) + 2 * axis), 4);
            let position = Field::at::<i32>(offset_of!(State, position) + 4 * axis);
            let guess = coder.get(position) + speed;
            coder.update(position, guess, 0);
        }
        let time = Field::at::<u32>(offset_of!(State, world));
        let guess = coder.get(time) + 1;
        coder.update(time, guess, 0);
    }

    fn filler(&self, _state: &State) -> Input {
        Input::zeroed()
    }

    fn command(&self, state: &mut State, to: &[i16; 2]) {
        state.position = [-4_000 + i32::from(to[0] % 3_000), i32::from(to[1] % 3_000)];
    }

    fn position(&self, state: &State) -> [i64; 3] {
        [state.position[0].into(), 0, state.position[1].into()]
    }

    fn visibility(&self, state: &State) -> u64 {
        state.team.into()
    }

    fn surroundings(&self) -> Option<SurroundingsLayout> {
        Some(SurroundingsLayout::of(|state: &State| &state.world))
    }

    fn contact(&self) -> Option<Contact> {
        Some(Contact::of(|state: &State| &state.touch, |input: &Input| &input.offer))
    }

    fn body(&self, State { velocity: [x, z], wish, part, .. }: &State) -> Option<Body> {
        let data = [wish[0] as u8, wish[1] as u8, (*part == Part::Guard as u8).into(), 0, 0, 0];
        Some(Body { velocity_mm: [*x, 0, *z], data })
    }

    fn may_touch(&self, player: &Presence, other: &Presence) -> bool {
        player.visibility == 0 || player.visibility != other.visibility
    }
}

impl Playtest for Doorway {
    /// Its luck, how many inputs it has made, and its present aim.
    type Bot = (Rng, u64, [i64; 2]);

    fn bot(&self, seed: u64, _movement: Movement) -> Self::Bot {
        (Rng::new(seed), mix(seed) % CHARGE_TICKS, [0; 2])
    }

    fn play(&self, (rng, count, aim): &mut Self::Bot, predicted: &State) -> Input {
        let [x, _, z] = self.position(predicted);
        *count += 1;
        if rng.one_in(40) {
            *aim = [(); 2].map(|()| rng.between(-1_200, 1_200));
        }
        let toward = |[to_x, to_z]: [i64; 2], speed| at_most([to_x - x, to_z - z], speed);
        let wish = match Part::from_repr(predicted.part).unwrap_or(Part::Rover) {
            Part::Rover => toward([-3_000 + aim[0], aim[1]], TOP_SPEED),
            Part::Guard | Part::Friend => [0; 2],
            Part::Bystander => {
                toward([5_000, if *count % 200 < 100 { 3_000 } else { -3_000 }], WALK)
            }
            Part::Charger | Part::Cheat if *count % CHARGE_TICKS < CHARGE_TICKS / 3 => {
                toward([-6_000 + aim[0], 2 * aim[1]], TOP_SPEED)
            }
            Part::Sprinter if *count % CHARGE_TICKS < CHARGE_TICKS * 2 / 3 => {
                toward([-13_000, 400 * z.signum()], TOP_SPEED * SPRINT).map(|it| it / SPRINT)
            }
            Part::Sleeper | Part::Creeper | Part::Newcomer | Part::Sprinter => [TOP_SPEED, 0],
            Part::Charger | Part::Cheat => toward([x.max(0) + 2_000, aim[1]], TOP_SPEED),
            Part::Walker if x < WALL_MM => toward([x.max(-1_000) + 1_500, aim[1] * 2 / 3], WALK),
            Part::Walker => toward([x + 3_000, z + z.signum() * 1_000], WALK),
        };
        Input { wish: wish.map(|it| it as i8), ..Input::zeroed() }
    }

    fn sample_command(&self, seed: u64) -> [i16; 2] {
        Rng::new(seed).any()
    }

    fn check_limits(&self, before: &State, after: &State, steps: u64) -> Result<(), String> {
        let ([from_x, _, from_z], [x, _, z]) = (self.position(before), self.position(after));
        let speed = TOP_SPEED * if after.is_sprinter() { SPRINT } else { 1 };
        let most = steps.saturating_mul(speed as u64 + 16);
        match () {
            () if !is_floor(x, z) => Err(format!("bounds: at {x}, {z}")),
            () if x.abs_diff(from_x).max(z.abs_diff(from_z)) > most => {
                Err(format!("speed: to {x}, {z}"))
            }
            () => Ok(()),
        }
    }
}

#[test]
fn replays_exactly_within_its_limits() {
    surefoot_game::assert_deterministic::<Doorway>();
}
