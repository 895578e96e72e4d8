//! Who remembers a write to the store, once every replica of its shard is lost.

use surefoot_game::SessionId;
use surefoot_node::admin::{Request, Response};
use surefoot_node::map::Version;
use surefoot_node::settings::{Saved, Settings};
use surefoot_node::status::StoreHealth;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, PASS};
use crate::lasting_faults::{SECOND, members};
use crate::store::OFFLINE;

type Five = Cluster<5>;

fn answer(cluster: &mut Five, request: Request) -> Response {
    cluster.responses.clear();
    cluster.ask(request);
    cluster.run_until(|it| !it.responses.is_empty());
    cluster.responses.remove(0)
}

fn command_until_offline(cluster: &mut Five, key: u128) {
    answer(cluster, Request::Command { session: OFFLINE, key, bytes: [0; _] });
    let (read, deadline) = (Request::Read { session: OFFLINE }, cluster.now + 3 * SECOND * PASS);
    while !matches!(answer(cluster, read.clone()), Response::Players(it) if !it[0].online) {
        assert!(cluster.now < deadline, "it stays online");
    }
}

/// The store goes back to before `write`, and at once the `lost` servers lose their disks.
fn assert_noticed(write: impl FnOnce(&mut Five), lost: fn(&Five) -> Vec<usize>) {
    let mut cluster = Five::new(Settings::default());
    command_until_offline(&mut cluster, 1);
    cluster.run(250);
    (0..5).for_each(|server| cluster.record_writes(server));
    let dump = cluster.store.contents.clone();
    write(&mut cluster);

    cluster.players.clear();
    (cluster.store.contents, cluster.coordinator_is_down) = (dump, false);
    cluster.proposes_in_vain = [false; _];
    for server in lost(&cluster) {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    let (version, placement) = cluster.placement.clone();
    cluster.placement = (Version(version.0 + 1), placement.with_loss_accepted(0, u16::MAX));
    for _ in 0..6 {
        cluster.run(SECOND as u8);
        (0..5).for_each(|server| cluster.record_writes(server));
    }
    assert!(!cluster.placement.1.loss_accepted);
    let leader = cluster.servers[cluster.leader()].worker.as_ref().unwrap();
    assert_eq!(leader.load().store, StoreHealth::Behind, "the old copy is believed");
}

fn every_server(_: &Five) -> Vec<usize> {
    (0..5).collect()
}

fn the_replicas(cluster: &Five) -> Vec<usize> {
    members(cluster).into()
}

#[test]
fn the_coordinator_knows_of_a_write_before_its_player_is_called_offline() {
    assert_noticed(|it| command_until_offline(it, 2), every_server);
}

#[test]
fn the_coordinator_knows_of_a_newcomers_row_before_its_first_state() {
    let first_login = |cluster: &mut Five| {
        cluster.players.push(Player::new(cluster.now, 2));
        cluster.run_until(|it| it.confirmed(2).is_some());
        assert!(cluster.store.contents.rows().any(|it| it.session == SessionId(2)));
    };
    assert_noticed(first_login, every_server);
}

#[test]
fn other_servers_remember_a_write_that_was_made_while_the_coordinator_was_away() {
    let in_an_outage = |cluster: &mut Five| {
        cluster.coordinator_is_down = true;
        command_until_offline(cluster, 2);
    };
    assert_noticed(in_an_outage, the_replicas);
}

#[test]
fn they_do_so_too_if_the_coordinator_seems_to_be_up_but_takes_no_record() {
    let in_vain = |cluster: &mut Five| {
        cluster.proposes_in_vain = [true; _];
        command_until_offline(cluster, 2);
        let began = cluster.now;
        command_until_offline(cluster, 3);
        assert!(cluster.now - began < 20 * PASS, "each write waits for the coordinator");
    };
    assert_noticed(in_vain, the_replicas);
}

#[test]
fn a_server_that_missed_the_news_of_a_write_is_told_again() {
    let unheard = |cluster: &mut Five| {
        cluster.coordinator_is_down = true;
        let others = Vec::from_iter((0..5).filter(|it| !the_replicas(cluster).contains(it)));
        command_until_offline(cluster, 2);
        others.into_iter().for_each(|server| cluster.start(server));
        cluster.run(50);
    };
    assert_noticed(unheard, the_replicas);
}

/// A login waits for the write that is under way, and then for its own.
#[test]
fn a_slow_coordinator_keeps_no_newcomer_waiting_for_two_seconds() {
    for delay in [20, 35, 50, 70, 90, 120] {
        let mut cluster = Five::new(Settings::default());
        command_until_offline(&mut cluster, 1);
        cluster.players.clear();
        cluster.proposes_in_vain = [true; _];
        let (mut came, mut under_way) = (Vec::new(), Vec::new());
        for pass in 0..8 * SECOND {
            if pass % delay == 0 {
                cluster.last_writes.extend(under_way);
                under_way =
                    cluster.servers[cluster.leader()].worker.as_ref().unwrap().last_writes();
            }
            if pass % 13 == 0 && pass < 6 * SECOND {
                cluster.players.push(Player::new(cluster.now, 100 + came.len() as u8));
                came.push(pass);
            }
            cluster.run(1);
            let is_late = |it: &usize| pass - came[*it] >= 2 * SECOND;
            let waits = (0..came.len()).filter(is_late).find(|it| cluster.confirmed(*it).is_none());
            assert_eq!(waits, None, "with records that take {delay} passes");
        }
    }
}

/// The restart makes every server forget what it was told.
#[test]
fn the_replicas_alone_notice_the_loss_of_a_write_that_was_never_recorded() {
    let mut cluster = Five::new(Settings { saved: Saved::Disk, ..Settings::default() });
    command_until_offline(&mut cluster, 1);
    cluster.run(250);
    let dump = cluster.store.contents.clone();
    cluster.proposes_in_vain = [true; _];
    command_until_offline(&mut cluster, 2);
    cluster.run(100);
    (cluster.store.contents, cluster.proposes_in_vain) = (dump, [false; _]);
    (0..5).for_each(|server| cluster.stop(server));
    (0..5).for_each(|server| cluster.start(server));
    cluster.to_peers.clear();
    (0..2).for_each(|_| cluster.run(250));
    let leader = cluster.servers[cluster.leader()].worker.as_ref().unwrap();
    assert_eq!(leader.load().store, StoreHealth::Behind, "the old copy is believed");
}
