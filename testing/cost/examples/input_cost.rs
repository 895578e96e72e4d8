//! What an input costs a generator and the servers, without the kernel: a real crowd, relay and
//! workers take turns on one thread, on a made-up clock, so every run does the very same work.
//!
//!     cargo run --release -p surefoot-cost --example input_cost -- [SESSIONS] [TIMED_MS] [DELAY_MS] [LEAN_SHARE]
//!
//! `cargo xtask cost` counts the instructions inside [`timed_players`] and [`timed_servers`].

use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use skyreach::Skyreach;
use surefoot_cost::{Plan, Rig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static IS_VALGRIND: LazyLock<bool> =
    LazyLock::new(|| std::env::var("LD_PRELOAD").is_ok_and(|it| it.contains("valgrind")));

/// Counting is slow, so Valgrind is started without it, and told here to begin.
fn start_counting() {
    let mut vgdb = Command::new("vgdb");
    vgdb.arg(format!("--pid={}", std::process::id()));
    let mut vgdb = vgdb.args(["--max-invoke-ms=0", "instrumentation", "on"]).spawn().unwrap();
    // Valgrind listens only while the program runs.
    while vgdb.try_wait().unwrap().is_none() {}
}

/// Reading the clock crashes Valgrind, where the time would mean nothing anyway.
fn cpu_time() -> Duration {
    if *IS_VALGRIND { Duration::ZERO } else { surefoot_net::thread::cpu_time() }
}

#[inline(never)]
fn timed_players(work: &mut dyn FnMut()) -> Duration {
    let started = cpu_time();
    work();
    std::hint::black_box((cpu_time() - started, "players")).0
}

#[inline(never)]
fn timed_servers(work: &mut dyn FnMut()) -> Duration {
    let started = cpu_time();
    work();
    std::hint::black_box((cpu_time() - started, "servers")).0
}

fn main() {
    let argument = |nth, usual| std::env::args().nth(nth).map_or(usual, |it| it.parse().unwrap());
    let plan = Plan {
        sessions: argument(1, 4_000),
        shards: 6,
        warm_ms: 1_500,
        timed_ms: argument(2, 2_500).into(),
        mtu: 60_000,
        seed: 0,
        saved_on_disk: false,
    };
    let mut rig = Rig::<Skyreach>::new(plan, argument(3, 0) as usize);
    rig.lean = std::env::args().nth(4).map(|it| it.parse().unwrap()).unwrap_or_default();
    for _ in 0..plan.untimed_ms() {
        rig.advance();
        rig.serve();
        rig.play();
    }
    if *IS_VALGRIND {
        start_counting();
    }
    let (mut served, mut played) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..plan.timed_ms {
        rig.advance();
        served += timed_servers(&mut || rig.serve());
        played += timed_players(&mut || rig.play());
    }
    rig.finish();
    let inputs = plan.sessions * plan.timed_ms as u32 / 10;
    println!(
        "an input takes the servers {:?}, the generator {:?}",
        served / inputs,
        played / inputs
    );
}
