//! Measures what "saved means disk" costs on the disk under a directory.
//!
//! `cargo run --release -p surefoot-disk --example sync_cost -- DIR`
//!
//! It submits 3 KB about every millisecond and waits for each sync. The first rounds grow new
//! segments, and the later ones reuse them. Run it under `taskset`, as a worker's threads are.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use surefoot_disk::{Disk, Options};
use surefoot_types::disk::{BatchNumber, Event, Op};
use surefoot_wire::ShardId;

const ROUNDS: u64 = 5;
const BATCHES_PER_ROUND: u64 = 2000;
const BATCH_BYTES: usize = 3000;

fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir_in(env::args().nth(1).ok_or("name a directory")?)?;
    let worker = thread::current();
    let wake = Arc::new(move || worker.unpark());
    let options =
        Options { wake, segment_bytes: 4 << 20, copies_last_frame: true, ..Options::default() };
    let (mut disk, _) = Disk::open_with(dir.path(), "sync_cost", options)?;
    let shard = ShardId(0);
    for round in 0..ROUNDS {
        let cpu_before = cpu_ns("journal");
        let mut waits = Vec::new();
        for index in 0..BATCHES_PER_ROUND {
            let mut batch = disk.spare_batch();
            batch.number = BatchNumber(round * BATCHES_PER_ROUND + index + 1);
            batch.bytes.resize(BATCH_BYTES, 1);
            batch.ops.extend((index == 0).then_some(Op::Checkpoint { shard, bytes: 0..0 }));
            batch.ops.push(Op::Append { shard, bytes: 0..BATCH_BYTES });
            let started = Instant::now();
            disk.submit(batch);
            await_sync(&mut disk)?;
            waits.push(started.elapsed().as_micros());
            thread::sleep(Duration::from_millis(1).saturating_sub(started.elapsed()));
        }
        waits.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|rank| waits[(waits.len() - 1) * rank / 100]);
        let cpu_us = (cpu_ns("journal") - cpu_before) / BATCHES_PER_ROUND / 1000;
        println!("wait us: p50 {p50} p99 {p99} max {max}; CPU us: {cpu_us}");
    }
    let closing = Instant::now();
    disk.close()?;
    let opening = Instant::now();
    Disk::open(dir.path(), "sync_cost")?;
    println!("close {:?}, reopen {:?}", opening - closing, opening.elapsed());
    Ok(())
}

fn await_sync(disk: &mut Disk) -> Result<(), String> {
    loop {
        match disk.poll() {
            Some(Event::Full) => return Err("the disk is full".into()),
            Some(Event::Failed(reason)) => return Err(reason),
            Some(_) => return Ok(()),
            None => thread::park(),
        }
    }
}

/// The time that the thread of this name has run for, or 0 where the system does not say.
fn cpu_ns(name: &str) -> u64 {
    let mut tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let found = tasks.find_map(|task| {
        let read = |file| fs::read_to_string(task.path().join(file)).ok();
        read("comm").filter(|comm| comm.trim() == name)?;
        read("schedstat")?.split(' ').next()?.parse().ok()
    });
    found.unwrap_or(0)
}
