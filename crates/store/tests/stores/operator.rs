//! What an operator's commands need of the real stores: merging two copies, and counting readers.

use std::sync::Mutex;

use surefoot_store::{Client, later_shards};
use surefoot_types::MemoryStore;
use surefoot_types::store::Failure::Behind;
use surefoot_types::store::{Op, Request, Row};
use surefoot_wire::ShardId;

use crate::database::Database;
use crate::embedded::Embedded;
use crate::subject::*;

fn write_to(store: &impl Subject, shard: u16, number: u64, rows: impl Iterator<Item = Row>) {
    let request = request(serial(0, 1, number), Op::Write(rows.collect()));
    store.ask(Request { shard: ShardId(shard), ..request }).unwrap();
}

/// Rows so small that only their number ends a page.
fn rows(ids: impl IntoIterator<Item = u64>, tick: u64) -> impl Iterator<Item = Row> {
    ids.into_iter()
        .map(move |id| Row { state: (id != 2).then(|| vec![tick as u8]), ..row(id, tick) })
}

fn everything(store: &impl Subject) -> Vec<Outcome> {
    let all = |shard| store.ask(Request { shard: ShardId(shard), ..scan(None, usize::MAX) });
    (0..SHARDS).map(all).collect()
}

/// Shards 0 and 2 are later in the other copy, and shard 1 in ours. Ours also has rows of shards 0
/// and 2 that the other's history lacks.
fn fork(ours: &impl Subject, theirs: &impl Subject) {
    ours.found();
    theirs.found();
    write_to(ours, 0, 1, rows([0, 1, 3, 5_001, 9_000], 7));
    write_to(theirs, 0, 2, rows((1..3_000).map(|it| 2 * it).chain([1, u64::MAX]), 5));
    write_to(ours, 1, 2, rows([1, 2], 9));
    write_to(theirs, 1, 1, rows([1, 3], 5));
    write_to(ours, 2, 1, rows([1, u64::MAX], 5));
    write_to(theirs, 2, 2, rows([1], 9));
}

fn each_shard_is_taken_whole_from_the_copy_that_has_its_last_write(ours: &Client, theirs: &Client) {
    let models = [(); 2].map(|()| Mutex::new(MemoryStore::default()));
    fork(&models[0], &models[1]);
    models[0].lock().unwrap().merge(&models[1].lock().unwrap());
    fork(ours, theirs);
    let relies_on_theirs = Request { after: serial(0, 1, 2), ..fetch(1) };
    assert_eq!(ours.ask(relies_on_theirs.clone()), Err(Behind));

    let later =
        || later_shards(&Subject::describe(ours).unwrap(), &Subject::describe(theirs).unwrap());
    let shards = later();
    assert_eq!(Vec::from_iter(shards.iter().map(|it| it.shard.0)), [0, 2]);
    assert!(!ours.take_shard(theirs, 1, shards[0]).is_ok_and(|it| it), "it is another cluster's");
    assert!(shards.iter().all(|it| ours.take_shard(theirs, CLUSTER, *it).unwrap()));
    assert_eq!(later(), []);
    assert!(ours.ask(relies_on_theirs).is_ok());
    for (store, model) in [ours, theirs].into_iter().zip(&models) {
        assert!(everything(store) == everything(model));
        assert_eq!(contents(store), contents(model));
    }

    write_to(ours, 2, 3, rows([1, 4], 11));
    let before = everything(ours);
    assert!(!ours.take_shard(theirs, CLUSTER, shards[1]).unwrap(), "it was written meanwhile");
    assert!(everything(ours) == before);
}

#[test]
fn postgres_takes_the_later_shards_of_another_copy() {
    let (ours, theirs) = (Database::start(), Embedded::start());
    each_shard_is_taken_whole_from_the_copy_that_has_its_last_write(
        &ours.client(),
        &theirs.client(),
    );
}

#[test]
fn the_embedded_store_takes_the_later_shards_of_another_copy() {
    let (ours, theirs) = (Embedded::start(), Database::start());
    each_shard_is_taken_whole_from_the_copy_that_has_its_last_write(
        &ours.client(),
        &theirs.client(),
    );
}

fn readers_are_counted_by_cluster_until_they_hang_up(connect: impl Fn() -> Client) {
    let (operator, ours, theirs) = (connect(), connect(), connect());
    operator.found();
    let counts = || [CLUSTER, 1].map(|cluster| operator.count_readers(cluster).unwrap());
    assert_eq!(counts(), [0, 0]);
    insist(&ours, &fetch(1)).unwrap();
    insist(&theirs, &Request { cluster: 1, ..fetch(1) }).unwrap_err();
    wait_for("one reader each", || (counts() == [1, 1]).then_some(()));
    drop(ours);
    wait_for("ours has gone", || (counts() == [0, 1]).then_some(()));
}

#[test]
fn postgres_counts_each_clusters_readers() {
    let store = Database::start();
    readers_are_counted_by_cluster_until_they_hang_up(|| store.client());
}

#[test]
fn the_embedded_store_counts_each_clusters_readers() {
    let store = Embedded::start();
    readers_are_counted_by_cluster_until_they_hang_up(|| store.client());
}
