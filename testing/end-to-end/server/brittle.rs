//! A game whose state is its last input, and which fails on a server if that is one of a few.

use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, abort};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use surefoot_game::bytemuck::{Pod, Zeroable};
use surefoot_game::{Game, Presence, SessionId};

/// The clients are modified ones, on which nothing fails.
pub static IS_SERVER: AtomicBool = AtomicBool::new(false);

pub const SLEEPS_15_MS: u64 = u64::from_le_bytes(*b"sleeping");
pub const WORKS_1_MS: u64 = u64::from_le_bytes(*b"spinning");
pub const WORKS_15_MS: u64 = u64::from_le_bytes(*b"grinding");
pub const ENDS_SILENTLY: u64 = u64::from_le_bytes(*b"silently");
pub const LOOPS_IN_KERNEL: u64 = u64::from_le_bytes(*b"syscalls");
pub const CRASHES_JSON: u64 = u64::from_le_bytes(*b"bad json");
pub const CRASHES_MAY_SEE: u64 = u64::from_le_bytes(*b"bad view");
pub const CRASHES_AS_VIEWER: u64 = u64::from_le_bytes(*b"bad eyes");
pub const CRASHES_ON_FIGURES: u64 = u64::from_le_bytes(*b"no wolf!");
pub const LOOPS_MAY_SEE: u64 = u64::from_le_bytes(*b"for ever");
pub const SLOWS_MAY_SEE: u64 = u64::from_le_bytes(*b"slow eye");
pub const LOOPS_JSON: u64 = u64::from_le_bytes(*b"all json");
pub const SLOWS_JSON: u64 = u64::from_le_bytes(*b"big json");
pub const COSTLY_JSON: u64 = u64::from_le_bytes(*b"fat json");
pub const GOES_FAR: u64 = u64::from_le_bytes(*b"far away");
pub const CRASHES_PARSER: u8 = 13;
pub const LOOPS_PARSER: u8 = 14;
/// So does every order above it.
pub const ALSO_CRASHES_PARSER: u8 = 200;

pub struct Brittle;

/// The padding makes it as large as a real one, which sets how many steps a takeover repeats.
#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
pub struct State(pub u64, [u64; 63]);

#[derive(Clone, Copy, Pod, Zeroable)]
#[bytemuck(crate = "surefoot_game::bytemuck")]
#[repr(C)]
pub struct Order(u8);

fn is_sprung(value: u64, trap: u64) -> bool {
    value == trap && IS_SERVER.load(Ordering::Relaxed)
}

fn work(millis: u64) {
    let started = Instant::now();
    while started.elapsed() < Duration::from_millis(millis) {}
}

/// Like [`work`], but the time for which the thread has no core does not count.
fn run_for(millis: u64) {
    let (mut ran, mut last) = (Duration::ZERO, Instant::now());
    while ran < Duration::from_millis(millis) {
        let now = Instant::now();
        (ran, last) = (ran + (now - last).min(Duration::from_micros(50)), now);
    }
}

impl<'de> Deserialize<'de> for Order {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Order, D::Error> {
        let order = u8::deserialize(from)?;
        if is_sprung(order.into(), CRASHES_PARSER.into())
            || is_sprung(order.min(ALSO_CRASHES_PARSER).into(), ALSO_CRASHES_PARSER.into())
        {
            abort();
        } else if is_sprung(order.into(), LOOPS_PARSER.into()) {
            work(60_000);
        }
        Ok(Order(order))
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if is_sprung(self.0, CRASHES_JSON) {
            abort();
        } else if is_sprung(self.0, LOOPS_JSON) {
            work(60_000);
        } else if is_sprung(self.0, SLOWS_JSON) {
            run_for(15);
        } else if is_sprung(self.0, COSTLY_JSON) {
            run_for(3);
        }
        to.serialize_u64(self.0)
    }
}

impl Game for Brittle {
    const NAME: &'static str = "brittle";
    const VERSION: u32 = 1;
    type State = State;
    type Input = u64;
    type Command = Order;

    fn new(_: u64) -> Self {
        Brittle
    }

    fn spawn(&self, _: SessionId) -> State {
        State::zeroed()
    }

    fn step(&self, state: &mut State, &input: &u64) {
        if is_sprung(input, SLEEPS_15_MS) {
            std::thread::sleep(Duration::from_millis(15));
        } else if is_sprung(input, WORKS_1_MS) {
            work(1);
        } else if is_sprung(input, WORKS_15_MS) {
            run_for(15);
        } else if is_sprung(input, ENDS_SILENTLY) {
            // As with `_exit`, there is no signal, and no handler runs.
            _ = Command::new("/bin/false").exec();
        } else if is_sprung(input, LOOPS_IN_KERNEL) {
            let (mut noise, mut buffer) = (File::open("/dev/urandom").unwrap(), vec![0; 4 << 20]);
            while noise.read_exact(&mut buffer).is_ok() {}
        }
        state.0 = input;
    }

    fn filler(&self, _: &State) -> u64 {
        0
    }

    fn command(&self, _: &mut State, _: &Order) {}

    fn position(&self, state: &State) -> [i64; 3] {
        [if state.0 == GOES_FAR { 5_000_000 } else { 1_000 }, 1_000, 1_000]
    }

    fn visibility(&self, state: &State) -> u64 {
        state.0
    }

    fn may_see(&self, viewer: &Presence, other: &Presence) -> bool {
        if is_sprung(other.visibility, CRASHES_MAY_SEE)
            || is_sprung(viewer.visibility, CRASHES_AS_VIEWER)
        {
            abort();
        } else if is_sprung(other.visibility, LOOPS_MAY_SEE) {
            work(60_000);
        } else if is_sprung(other.visibility, SLOWS_MAY_SEE) {
            work(15);
        }
        true
    }

    fn may_see_figure(&self, viewer: &Presence, figure: &Presence) -> bool {
        if is_sprung(viewer.visibility, CRASHES_ON_FIGURES) {
            abort();
        }
        self.may_see(viewer, figure)
    }
}
