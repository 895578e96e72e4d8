//! Searches for the most sessions per core at which renet, only echoing, is on time.
//!
//! On time is Surefoot's: 99% of inputs answered within 20 ms of when they were due to leave.

mod clients;
/// The very search that `surefoot-lab capacity` uses.
#[path = "../../../testing/lab/src/search.rs"]
mod search;
mod server;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use renet::{ChannelConfig, ConnectionConfig, SendType};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use clients::{Crowd, Tally};
use server::Echo;

const PROTOCOL: u64 = 1;
const CHANNEL: u8 = 0;
const KEY: [u8; 32] = [7; 32];
const ON_TIME_SHARE: f64 = 0.99;
/// The most clients that renet lets one server have.
const CLIENT_CAP: u32 = 1_024;

/// Servers take the first of the allowed cores, and clients all the rest.
#[derive(Parser)]
struct Options {
    /// Server cores, each with one thread.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=1024))]
    cores: u32,
    /// renet servers on each thread, or as many more as the client cap needs.
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=1024))]
    servers_per_core: u32,
    /// How often each server is updated.
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(1..=20_000))]
    tick_us: u64,
    /// The sessions per core to try first.
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u32).range(1..=10_000))]
    from: u32,
    /// Tries only that load.
    #[arg(long)]
    once: bool,
    /// How long each probe is measured for.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let allowed = sched_getaffinity(None)?;
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    ensure!(allowed.len() > options.cores as usize, "the clients need cores too: lower --cores");
    let (for_servers, for_clients) = allowed.split_at(options.cores as usize);
    let holds = |sessions| probe(&options, for_servers, for_clients, sessions);
    let first = options.from * options.cores;
    if options.once {
        return holds(first).map(drop);
    }
    println!("{} sessions per core", search::highest(first, holds)? / options.cores);
    Ok(())
}

/// One load, on new servers and new clients.
fn probe(
    options: &Options,
    for_servers: &[usize],
    for_clients: &[usize],
    sessions: u32,
) -> Result<bool> {
    let per_core = options.servers_per_core.max(sessions.div_ceil(options.cores * CLIENT_CAP));
    let count = per_core * options.cores;
    let echoes = (0..count).map(|_| Echo::bind(sessions.div_ceil(count)));
    let mut echoes = echoes.collect::<Result<Vec<_>>>()?;
    let endpoints: Vec<_> = echoes.iter().map(Echo::address).collect();
    let crowds = (0..for_clients.len() as u32)
        .map(|part| Crowd::new((part..sessions).step_by(for_clients.len()), sessions, &endpoints));
    let crowds = crowds.collect::<Result<Vec<_>>>()?;

    let (tick, measured) =
        (Duration::from_micros(options.tick_us), Duration::from_secs(options.seconds));
    let (stop, joined, start) =
        (&AtomicBool::new(false), &Barrier::new(crowds.len()), &OnceLock::new());
    let tally = std::thread::scope(|scope| {
        for (echoes, &core) in echoes.chunks_mut(per_core as usize).zip(for_servers) {
            scope.spawn(move || {
                pin(core);
                server::serve(echoes, tick, stop);
            });
        }
        let play = |(mut crowd, &core): (Crowd, _)| {
            scope.spawn(move || {
                pin(core);
                crowd.join();
                joined.wait();
                crowd.play(*start.get_or_init(Instant::now), measured)
            })
        };
        let threads: Vec<_> = crowds.into_iter().zip(for_clients).map(play).collect();
        let tallies: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
        stop.store(true, Ordering::Relaxed);
        tallies.into_iter().map(|it| it.expect("a client thread")).fold(Tally::new(), Tally::plus)
    });
    let holds = tally.on_time_share() >= ON_TIME_SHARE;
    println!("renet {sessions:>7} sessions: {}, {tally}", if holds { "holds" } else { "fails" });
    Ok(holds)
}

fn pin(core: usize) {
    let mut set = CpuSet::new();
    set.set(core);
    sched_setaffinity(None, &set).expect("the core is one of those allowed");
}

/// One unreliable channel each way, without the two reliable ones that renet has by default.
fn connection() -> ConnectionConfig {
    let channels = vec![ChannelConfig {
        channel_id: CHANNEL,
        max_memory_usage_bytes: 1 << 20,
        send_type: SendType::Unreliable,
    }];
    ConnectionConfig {
        server_channels_config: channels.clone(),
        client_channels_config: channels,
        ..ConnectionConfig::default()
    }
}
