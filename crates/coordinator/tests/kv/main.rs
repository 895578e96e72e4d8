//! Both back ends against one contract, then each against its own faults.

mod contract;
mod embedded;
mod etcd;
mod etcd_cluster;
mod vouching;

use std::time::{Duration, Instant};

use surefoot_coordinator::{Kv, Write};
use surefoot_types::map::{Incarnation, Member, Ports, ServerId};

fn member(id: u16) -> Member {
    let at = |port| ([127, 0, 0, 1], port).into();
    Member {
        id: ServerId(id),
        incarnation: Incarnation(0),
        zone: String::new(),
        admin: at(1),
        workers: vec![Ports { players: at(2), players_ipv6: None, peers: at(3) }],
        departures: Default::default(),
    }
}

fn write(key: &str, expected: u32, value: &str) -> Write {
    Write { key: key.into(), expected, value: value.into() }
}

fn version(kv: &Kv, key: &str) -> u32 {
    kv.get(key).map_or(0, |entry| entry.version)
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Writes 256 keys twice, as a failover does, repeating every 100 ms as a worker does. Returns how
/// long it took until `watcher` had seen it all.
fn time_a_failover(writer: &Kv, watcher: &Kv) -> Duration {
    let keys: Vec<_> = (0..256).map(|shard| format!("shard/{shard}")).collect();
    let (started, base) = (Instant::now(), version(writer, &keys[0]));
    for expected in [base, base + 1] {
        let mut due = Instant::now();
        wait_until("the writes are seen", || {
            if due <= Instant::now() {
                keys.iter().for_each(|key| writer.write(write(key, expected, &"x".repeat(250))));
                due += Duration::from_millis(100);
            }
            keys.iter().all(|key| [writer, watcher].iter().all(|kv| version(kv, key) > expected))
        });
    }
    let took = started.elapsed();
    assert!(keys.iter().all(|key| version(watcher, key) == base + 2), "a write counted twice");
    took
}
