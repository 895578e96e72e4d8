//! How a shard that has lost its log tells an old copy of the store, and what a later leader's
//! write there means.

use surefoot_game::SessionId;
use surefoot_node::MemoryStore;
use surefoot_node::admin::{Request, Response};
use surefoot_node::commands::Outcome;
use surefoot_node::status::StoreHealth::{self, Behind, Ready, Superseded, Unlisted};
use surefoot_node::store::{self, Op, Run, Serial};
use surefoot_wire::{Epoch, ShardId};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS, record};
use crate::damage::answer;
use crate::lasting_faults::SECOND;
use crate::losses::accept_loss;
use crate::restores::outcome;
use crate::store::{OFFLINE, assign, begin_era, command, commands, load, salvage};

fn health(cluster: &Cluster) -> StoreHealth {
    load(cluster, cluster.leader()).store
}

/// Begins another run, on the same contents.
fn restart_store(cluster: &mut Cluster) {
    cluster.store.contents.run = Run(cluster.now.0);
}

/// Starts the store on `copy`, and returns what it held.
pub fn restore_store(cluster: &mut Cluster, copy: MemoryStore) -> MemoryStore {
    let replaced = std::mem::replace(&mut cluster.store.contents, copy);
    restart_store(cluster);
    replaced
}

fn store_command(cluster: &mut Cluster, key: u128) {
    command(cluster, key);
    cluster.run(250);
    let Response::Players(found) = answer(cluster, Request::Read { session: OFFLINE }) else {
        panic!()
    };
    assert!(!found[0].online, "it is not stored");
}

fn lose_every_replica(cluster: &mut Cluster) {
    cluster.coordinator_is_down = false;
    salvage(cluster, Default::default());
}

fn assert_is_refused(cluster: &mut Cluster) {
    let second = Request::Command { session: OFFLINE, key: 9, bytes: [0; _] };
    assert!(matches!(answer(cluster, second), Response::Failed(_)), "it goes on from the copy");
    assert_eq!((commands(cluster), health(cluster)), (None, Behind), "the old copy is believed");
}

fn accept_store_loss(cluster: &mut Cluster) {
    let era = begin_era(cluster);
    assign(cluster, era);
    cluster.run(100);
    assert_eq!(health(cluster), Ready);
}

#[test]
fn an_old_copy_is_refused_though_no_replica_survives_and_the_latest_loses_nothing() {
    for is_coordinator_away in [true, false] {
        let mut cluster = Cluster::playing();
        store_command(&mut cluster, 1);
        let dump = cluster.store.contents.clone();
        cluster.coordinator_is_down = is_coordinator_away;
        store_command(&mut cluster, 2);
        let latest = restore_store(&mut cluster, dump);
        lose_every_replica(&mut cluster);
        assert_is_refused(&mut cluster);

        // Nothing shows that this copy is the latest, so that is for the operator to say.
        cluster.store.contents.merge(&latest);
        cluster.run(100);
        assert_is_refused(&mut cluster);
        accept_store_loss(&mut cluster);
        assert_eq!(commands(&mut cluster), Some(2));
    }
}

/// Either the store never took the second command, or it has gone back to a dump.
#[test]
fn a_command_that_is_lost_with_every_replica_is_called_lost_and_its_player_is_told() {
    for is_written in [false, true] {
        let mut cluster = Cluster::playing();
        store_command(&mut cluster, 1);
        let dump = cluster.store.contents.clone();
        (cluster.coordinator_is_down, cluster.store.takes_no_writes) = (true, !is_written);
        let second = Request::Command { session: OFFLINE, key: 2, bytes: [0; _] };
        let Response::Commanded(receipt, lineage) = answer(&mut cluster, second) else { panic!() };
        cluster.run(250);
        if is_written {
            restore_store(&mut cluster, dump);
        }
        cluster.store.takes_no_writes = false;
        lose_every_replica(&mut cluster);
        if is_written {
            assert_is_refused(&mut cluster);
            accept_store_loss(&mut cluster);
        }
        assert_eq!(outcome(&mut cluster, (2, receipt, lineage)), Outcome::Lost);
        cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
        cluster.run(100);
        assert_eq!(cluster.players[2].losses, 1);
    }
}

#[test]
fn an_old_copy_is_refused_though_a_newcomers_row_is_all_that_it_lacks() {
    let mut cluster = Cluster::playing();
    let dump = cluster.store.contents.clone();
    cluster.players.push(Player::new(cluster.now, 2));
    cluster.run_until(|it| it.confirmed(2).is_some());
    assert!(restore_store(&mut cluster, dump).rows().any(|it| it.session == SessionId(2)));
    lose_every_replica(&mut cluster);
    assert_is_refused(&mut cluster);
}

#[test]
fn a_store_that_restarted_while_the_shard_had_its_log_needs_no_word_after_a_disaster() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    for _ in 0..3 {
        restart_store(&mut cluster);
        cluster.run(60);
    }
    assert_eq!(cluster.store_runs.len(), 3, "each restart costs the coordinator one write");
    lose_every_replica(&mut cluster);
    assert_eq!((commands(&mut cluster), health(&cluster)), (Some(1), Ready));
}

/// The first copy never stops, as a deposed primary may not.
#[test]
fn a_copy_that_the_cluster_has_left_is_refused_when_it_comes_back_in_the_same_run() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    let left = cluster.store.contents.clone();
    restart_store(&mut cluster);
    store_command(&mut cluster, 2);
    cluster.store.contents = left;
    lose_every_replica(&mut cluster);
    assert_is_refused(&mut cluster);
}

#[test]
fn the_successor_of_a_salvaged_leader_refuses_the_old_copy_too() {
    let mut cluster = Cluster::playing();
    let dump = cluster.store.contents.clone();
    store_command(&mut cluster, 1);
    restore_store(&mut cluster, dump);
    cluster.store.is_away_for = [true; _];
    lose_every_replica(&mut cluster);
    cluster.servers[cluster.leader()].worker = None;
    cluster.run(100);
    cluster.store.is_away_for = [false; _];
    cluster.run(100);
    assert_is_refused(&mut cluster);
}

/// Its log is whole as far as it goes, and knows of no write that the old copy lacks.
#[test]
fn a_deposed_leader_does_not_vouch_for_an_old_copy() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    let (dump, deposed) = (cluster.store.contents.clone(), cluster.leader());
    let frozen = cluster.servers[deposed].worker.take();
    cluster.run(100);
    store_command(&mut cluster, 2);
    restore_store(&mut cluster, dump);
    (0..SERVERS).for_each(|server| cluster.servers[server].worker = None);
    (cluster.servers[deposed].worker, cluster.lacks_coordinator[deposed]) = (frozen, true);
    cluster.run(100);
    cluster.lacks_coordinator[deposed] = false;
    cluster.run(100);
    for server in (0..SERVERS).filter(|it| *it != deposed) {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    accept_loss(&mut cluster);
    cluster.run_until(|it| !it.placement.1.loss_accepted);
    cluster.run(100);
    assert_is_refused(&mut cluster);
}

#[test]
fn a_store_that_restarts_without_the_coordinator_is_read_and_is_written_once_that_is_back() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    cluster.coordinator_is_down = true;
    restart_store(&mut cluster);
    let before = cluster.store.contents.describe();
    command(&mut cluster, 2);
    (0..3).for_each(|_| cluster.run(200));
    assert_eq!((commands(&mut cluster), health(&cluster)), (Some(2), Unlisted));
    assert_eq!(cluster.store.contents.describe(), before);

    cluster.coordinator_is_down = false;
    cluster.run(100);
    assert_eq!(health(&cluster), Ready);
    lose_every_replica(&mut cluster);
    assert_eq!(commands(&mut cluster), Some(2));
}

#[test]
fn it_is_read_without_the_coordinator_though_its_last_run_took_no_write() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    cluster.store.takes_no_writes = true;
    restart_store(&mut cluster);
    cluster.run(100);
    cluster.coordinator_is_down = true;
    restart_store(&mut cluster);
    assert_eq!((cluster.store_runs.len(), commands(&mut cluster)), (1, Some(1)));
}

#[test]
fn a_leader_that_alone_cannot_hear_of_the_stores_new_run_gives_its_shard_away() {
    let mut cluster = Cluster::playing();
    let deaf = cluster.leader();
    (cluster.lacks_coordinator[deaf], cluster.proposes_in_vain[deaf]) = (true, true);
    cluster.store.is_away_for = [true; _];
    cluster.run(250);
    restart_store(&mut cluster);
    cluster.store.is_away_for = [false; _];
    cluster.players.push(Player::new(cluster.now, 2));
    cluster.run(2 * SECOND as u8);
    assert!(cluster.leader() != deaf && cluster.confirmed(2).is_some(), "a newcomer still waits");
}

/// Until then, a write of the last era could still land, and change a player who has been shown.
#[test]
fn a_new_era_reads_nobody_until_the_store_has_taken_its_first_write() {
    let mut cluster = Cluster::playing();
    store_command(&mut cluster, 1);
    cluster.store.takes_no_writes = true;
    begin_era(&mut cluster);
    cluster.run(200);
    assert_eq!(commands(&mut cluster), None);
    cluster.store.takes_no_writes = false;
    cluster.run(100);
    assert_eq!(commands(&mut cluster), Some(1));
}

#[test]
fn no_login_waits_for_a_coordinator_that_takes_no_write() {
    let mut cluster = Cluster::playing();
    cluster.proposes_in_vain = [true; _];
    for newcomer in 2..10 {
        cluster.players.push(Player::new(cluster.now, newcomer));
        cluster.run(20);
        assert!(cluster.confirmed(newcomer.into()).is_some());
    }
}

/// The coordinator has gone back, or the later leader is a clone's.
#[test]
fn a_leader_that_the_store_knows_a_successor_of_confirms_nothing_and_says_so() {
    let mut cluster = Cluster::playing();
    let ours = cluster.store.contents.clone();
    let serial = Serial { epoch: Epoch(9), number: 1, ..Serial::default() };
    let probe = store::Request::probe(record().id, ShardId(0), Default::default());
    let later = store::Request { serial, op: Op::Write(Vec::new()), ..probe };
    cluster.store.contents.apply(later).unwrap();
    cluster.run(2 * SECOND as u8 + 10);
    let last = cluster.confirmed(0).unwrap();
    let online = Request::Command { session: SessionId(0), key: 1, bytes: [0; _] };
    assert!(matches!(answer(&mut cluster, online), Response::Failed(_)));
    (0..2).for_each(|_| cluster.run(200));
    assert_eq!((cluster.confirmed(0), health(&cluster)), (Some(last), Superseded));

    restore_store(&mut cluster, ours);
    cluster.run_until(|it| it.confirmed(0).is_some_and(|tick| tick > last + 100));
    cluster.run(30);
    assert_eq!(health(&cluster), Ready);
}
