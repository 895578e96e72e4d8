//! The server of ../players/tally.h with `SMALL`. Rules in C always have inputs of 16 bytes or
//! more on the wire, so only a game in Rust can be sent compact Inputs, or send step codes.

use std::mem::offset_of;
use std::process::ExitCode;

use bytemuck::{Pod, Zeroable};
use serde::Serialize;
use surefoot::{Coder, Field, Game, Loaded, SessionId};

const RING: u32 = 48;
const COMMAND: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Run {
    step: u32,
    who: u32,
    tick: u64,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize)]
#[repr(C)]
struct State {
    session: u64,
    chain: u64,
    steps: u32,
    inputs: u32,
    commands: u32,
    runs: u32,
    #[serde(skip)]
    ring: [Run; RING as usize],
    #[serde(skip)]
    /// Only its first word is used, for the parts of the last input that seldom change.
    trail: [[u64; 13]; 4],
}

impl State {
    fn begin_run(&mut self, who: u32, tick: u64) {
        self.ring[(self.runs % RING) as usize] = Run { step: self.steps, who, tick };
        self.runs += 1;
    }
}

fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

struct Tally;

impl Game for Tally {
    const NAME: &'static str = "tally";
    const VERSION: u32 = 1;

    type State = State;
    type Input = [u8; 8];
    type Command = [u8; 16];

    fn new(_world_seed: u64) -> Tally {
        Tally
    }

    fn spawn(&self, session: SessionId) -> State {
        State { session: session.0, chain: session.0, ..State::zeroed() }
    }

    fn step(&self, state: &mut State, input: &[u8; 8]) {
        let bits = u64::from_le_bytes(*input);
        let (who, noise, tick) = (bits as u32 & 0xff_ffff, bits >> 24 & 0xffff, bits >> 40);
        let last = state.ring[((state.runs + RING - 1) % RING) as usize];
        let next_tick = last.tick.wrapping_add((state.steps - last.step).into());
        if state.runs == 0 || last.who != who || who != 0 && next_tick != tick {
            state.begin_run(who, tick);
        }
        let payload = u64::from(who) << 32 | noise;
        state.chain = mix(state.chain.wrapping_add(mix(tick)).wrapping_add(payload + 1));
        state.trail[0][0] = u64::from(who) | tick >> 8 << 32;
        state.steps += 1;
        state.inputs += u32::from(who != 0);
    }

    /// ../players/codes.go has it a second time. It has every kind of guess: one that costs no bits,
    /// one that is near, one that is always wrong, and echoes. The ring is left to the code's delta.
    fn extrapolate(coder: &mut impl Coder) {
        const STEPS: Field = Field::at::<u32>(offset_of!(State, steps));
        const INPUTS: Field = Field::at::<u32>(offset_of!(State, inputs));
        const CHAIN: usize = offset_of!(State, chain);
        const TRAIL: usize = offset_of!(State, trail);

        let (steps, inputs) = (coder.get(STEPS), coder.get(INPUTS));
        coder.update(STEPS, steps + 1, 0);
        coder.update(INPUTS, inputs + 1, 2);
        coder.echo(Field::at::<[u8; 3]>(TRAIL), Field::at::<[u8; 3]>(0), 1);
        coder.keep(Field::at::<u32>(CHAIN), 32);
        coder.keep(Field::at::<u32>(CHAIN + 4), 1);
        coder.echo(Field::at::<u16>(TRAIL + 4), Field::at::<u16>(6), 2);
    }

    fn filler(&self, _state: &State) -> [u8; 8] {
        [0; 8]
    }

    fn command(&self, state: &mut State, command: &[u8; 16]) {
        let [id, session]: [u64; 2] = bytemuck::cast(*command);
        state.begin_run(COMMAND, id);
        state.chain = mix(state.chain.wrapping_add(mix(id)).wrapping_add(session));
        state.commands += 1;
    }

    fn position(&self, state: &State) -> [i64; 3] {
        [(state.chain & 0xffff) as i64, 0, (state.chain >> 16 & 0xffff) as i64]
    }
}

#[global_allocator]
static ALLOCATOR: surefoot::server::Allocator = surefoot::server::Allocator;

fn main() -> ExitCode {
    if std::env::args().nth(1).is_some_and(|it| it == "extrapolation") {
        println!("{}", Loaded::<Tally>::new(1).extrapolation());
        return ExitCode::SUCCESS;
    }
    surefoot::server::main::<Tally>()
}
