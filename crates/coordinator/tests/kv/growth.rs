//! etcd keeps every version of a key until it compacts, and takes no writes once it is full.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_coordinator::{Config, Coordinator, Kv};
use surefoot_game::Era;
use surefoot_node::map::ServerId;
use surefoot_node::store::Serial;
use surefoot_wire::{Epoch, ShardId};

use crate::{wait_until, write};

/// With the guide's retention of an hour, etcd holds up to two.
const KEPT_FOR: Duration = Duration::from_secs(2 * 3_600);
/// Of etcd's 2 GB, half is left for its half-empty pages.
const ROOM: f64 = 0.5e9;
/// What etcd adds to a version's key and value.
const OVERHEAD_BYTES: usize = 60;

fn serial(round: u16) -> Serial {
    Serial { era: Era(220_000_000), epoch: Epoch(12), number: (1 << 44) + u64::from(round) }
}

/// Records as fast as it may, once for all of 256 shards and then for `news` of them at a time.
/// Returns the bytes that etcd would come to hold, and the average wait between two records.
fn record_without_rest(news: u16) -> (f64, Duration) {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::embedded(dir.path());
    let (coordinator, kv) =
        (Coordinator::connect(&config, None).unwrap(), Kv::connect(&config, None).unwrap());
    let (mut latest, mut bytes, mut waited) = (BTreeMap::new(), 0, Duration::ZERO);
    for round in 0..128 {
        let shards = if round == 0 { 0..256 } else { round * news..(round + 1) * news };
        latest.extend(shards.map(|it| (ShardId(it % 256), serial(round))));
        let before = kv.versions();
        waited += coordinator.record_writes(ServerId(1), &Vec::from_iter(latest.clone())).unwrap();
        wait_until("it is recorded", || {
            coordinator.read(|map| map.last_writes == latest) && kv.versions() != before
        });
        let changed = kv.versions().into_iter().filter(|(key, it)| before.get(key) != Some(it));
        let entries = changed.map(|(key, _)| kv.get(&key).unwrap());
        bytes += entries.map(|it| it.key.len() + it.value.len() + OVERHEAD_BYTES).sum::<usize>();
    }
    let later = Coordinator::connect(&config, None).unwrap();
    assert_eq!(later.read(|map| map.last_writes.clone()), latest, "a write is forgotten");
    (bytes as f64 * KEPT_FOR.div_duration_f64(waited), waited / 128)
}

#[test]
fn records_that_are_waited_for_do_not_fill_etcd() {
    for news in [1, 7, 40, 256] {
        let (bytes, gap) = record_without_rest(news);
        assert!(bytes < ROOM, "{bytes:.0} bytes, with {news} shards in each record");
        assert!(news > 1 || gap < Duration::from_millis(40), "a lone shard waits {gap:?}");
    }
}

#[test]
fn the_records_of_older_builds_still_count() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::embedded(dir.path());
    let kv = Kv::connect(&config, None).unwrap();
    for key in ["written/1", "floor/1"] {
        kv.settle(&write(key, 0, r#"[[7,{"era":1,"epoch":2,"number":3}]]"#)).unwrap();
    }
    let expected =
        BTreeMap::from([(ShardId(7), Serial { era: Era(1), epoch: Epoch(2), number: 3 })]);
    let map = Coordinator::connect(&config, None).unwrap().read(Clone::clone);
    assert_eq!(map.last_writes, expected);
}
