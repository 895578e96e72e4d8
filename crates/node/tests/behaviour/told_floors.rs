//! Who remembers how far a shard's log has got, while the coordinator is away.

use surefoot_game::{Era, SessionId};
use surefoot_node::admin::{Request, Response};
use surefoot_node::map::Version;
use surefoot_node::settings::{Saved, Settings};

use crate::cluster::Cluster;
use crate::lasting_faults::{SECOND, members};

pub type Five = Cluster<5>;

fn run_seconds(cluster: &mut Five, seconds: u8) {
    (0..seconds).for_each(|_| cluster.run(SECOND as u8));
}

fn answer(cluster: &mut Five, request: Request) -> Response {
    cluster.responses.clear();
    cluster.ask(request);
    cluster.run_until(|it| !it.responses.is_empty());
    cluster.responses.remove(0)
}

pub fn command(cluster: &mut Five) {
    let request = Request::Command { session: SessionId(0), key: 1, bytes: [0; _] };
    assert!(matches!(answer(cluster, request), Response::Commanded(..)));
}

fn saving_to_disk() -> Five {
    let mut cluster = Five::new(Settings { saved: Saved::Disk, ..Settings::default() });
    cluster.players = vec![crate::cluster::player::Player::new(cluster.now, 0)];
    cluster.run_until(|it| it.confirmed(0).is_some());
    run_seconds(&mut cluster, 3);
    cluster
}

pub fn without_store_or_coordinator() -> Five {
    let mut cluster = saving_to_disk();
    (cluster.store.is_away_for, cluster.coordinator_is_down) = ([true; _], true);
    run_seconds(&mut cluster, 2);
    cluster
}

/// The disks of `servers` and the store go back to before `lost`, and the outage ends. No client waits.
pub fn go_back(cluster: &mut Five, servers: &[usize], lost: fn(&mut Five)) {
    let copies = cluster.servers.each_ref().map(|it| it.disk.clone());
    let dump = cluster.store.contents.clone();
    lost(cluster);
    cluster.players.clear();
    // What they have sent arrives before they are back. It would be dropped as stale afterwards.
    servers.iter().for_each(|&server| cluster.servers[server].worker = None);
    cluster.run(1);
    (cluster.store.contents, cluster.store.is_away_for) = (dump, [false; _]);
    cluster.coordinator_is_down = false;
    for &server in servers {
        (cluster.servers[server].disk, cluster.proposes_in_vain[server]) =
            (copies[server].clone(), false);
        cluster.start(server);
    }
}

pub fn is_taken_over(cluster: &mut Five) -> bool {
    let before = cluster.placement.1.active.clone();
    run_seconds(cluster, 6);
    cluster.placement.1.active != before
}

fn assert_noticed(mut cluster: Five, lost: fn(&mut Five)) {
    let replicas = members(&cluster);
    go_back(&mut cluster, &replicas, lost);
    assert!(!is_taken_over(&mut cluster), "the shard goes on from the copies");
}

#[test]
fn other_servers_remember_a_command_that_was_confirmed_without_store_or_coordinator() {
    // Whenever it comes, between two of the regular messages.
    for passes in (0..25).step_by(3) {
        let mut cluster = without_store_or_coordinator();
        cluster.run(passes);
        assert_noticed(cluster, command);
    }
}

#[test]
fn they_remember_what_a_read_has_shown() {
    assert_noticed(without_store_or_coordinator(), |it| {
        answer(it, Request::Read { session: SessionId(0) });
    });
}

#[test]
fn they_remember_the_moves_of_the_outage() {
    assert_noticed(without_store_or_coordinator(), |it| it.run(30));
}

#[test]
fn they_remember_a_command_for_which_the_store_stood_in() {
    let mut cluster = saving_to_disk();
    cluster.coordinator_is_down = true;
    assert_noticed(cluster, command);
}

#[test]
fn they_tell_the_replicas_if_the_coordinator_takes_no_record_of_theirs() {
    let mut cluster = saving_to_disk();
    cluster.proposes_in_vain = [true; _];
    assert_noticed(cluster, command);
}

#[test]
fn what_they_have_had_recorded_outlasts_them() {
    let mut cluster = without_store_or_coordinator();
    let replicas = members(&cluster);
    go_back(&mut cluster, &replicas, command);
    cluster.run(20);
    (0..5).for_each(|server| cluster.start(server));
    cluster.to_peers.clear();
    assert!(!is_taken_over(&mut cluster));
}

#[test]
fn what_they_remember_does_not_stall_the_latest_disks() {
    for passes in 0..10 {
        let mut cluster = without_store_or_coordinator();
        command(&mut cluster);
        cluster.run(passes);
        let replicas = members(&cluster);
        go_back(&mut cluster, &replicas, |_| {});
        assert!(is_taken_over(&mut cluster));
        assert_eq!(cluster.placement.1.era, Era(0));
    }
}

#[test]
fn nor_does_it_once_the_loss_has_been_accepted() {
    let mut cluster = without_store_or_coordinator();
    let replicas = members(&cluster);
    go_back(&mut cluster, &replicas, |it| run_seconds(it, 20));
    assert!(!is_taken_over(&mut cluster));
    let (version, placement) = cluster.placement.clone();
    cluster.placement = (Version(version.0 + 1), placement.with_loss_accepted(0, u16::MAX));
    assert!(is_taken_over(&mut cluster));

    let replicas = members(&cluster);
    go_back(&mut cluster, &replicas, |_| {});
    assert!(is_taken_over(&mut cluster));
    assert_eq!(cluster.placement.1.era, Era(1));
}
