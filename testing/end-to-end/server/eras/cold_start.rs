//! Starts of the whole cluster from copies, which no process has run through.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use surefoot_game::SessionId;
use surefoot_node::status::ShardStatus;
use surefoot_server::api::AbsentServers;

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run};
use crate::store::{VOUCHED, adopt};
use crate::wait_until;

const ONLINE: SessionId = SessionId(1);

pub fn disks(rig: &Rig) -> Vec<PathBuf> {
    rig.configs.iter().map(|it| it.data.clone()).collect()
}

pub fn copy(volumes: &[PathBuf]) {
    for volume in volumes {
        run(Command::new("cp").arg("-a").args([volume, &volume.with_extension("copy")])).unwrap();
    }
}

pub fn put_back(volumes: &[PathBuf]) {
    for volume in volumes {
        fs::remove_dir_all(volume).unwrap();
        run(Command::new("cp").arg("-a").args([&volume.with_extension("copy"), volume])).unwrap();
    }
}

/// Returns once the coordinator is in doubt for this reason. No shard may be served before that.
#[track_caller]
fn assert_doubts(rig: &Rig, why: &str) {
    wait_until(why, || {
        let Ok(status) = rig.admin(0).status() else { return false };
        assert!(!status.shards.iter().any(ShardStatus::is_served));
        status.coordinator_trouble.is_some_and(|it| it.contains(why))
    });
}

/// The sealed disks and the coordinator go back, so only the store knows that the cluster went on.
fn put_back_all_but_the_store(after_the_copy: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = Rig::started(3);
    let volumes = [disks(&rig), vec![rig.file("coordinator")]].concat();
    rig.stop_all();
    copy(&volumes);
    after_the_copy(&mut rig);
    rig.start_all();
    let player = Player::playing(&rig.admin(0), ONLINE);
    rig.admin(0).send_command(ONLINE, &teleport("gift", 1_000.0)).unwrap();
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    (0..3).for_each(|server| rig.kill(server));
    drop(player);
    put_back(&volumes);
    rig
}

#[test]
fn a_store_that_is_away_at_the_start_is_still_heard_before_seals_are_believed() {
    let mut rig = put_back_all_but_the_store(|_| {});
    rig.kill_store();
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "servers 0, 1, 2 have not reached the player store");
    rig.start_store();
    assert_doubts(&rig, "servers 0, 1, 2 have found a later leader's write in the player store");
}

#[test]
fn a_doubt_that_rests_on_the_store_outlasts_the_store_and_a_restart() {
    let mut rig = put_back_all_but_the_store(|_| {});
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "servers 0, 1, 2 have found a later leader's write in the player store");
    rig.kill_store();
    sleep(Duration::from_secs(2));
    let refusal = rig.cli(&["resume", "--yes"]).unwrap_err();
    assert!(refusal.contains("in an epoch that the coordinator lacks"), "{refusal}");
    rig.stop_all();
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "servers 0, 1, 2 have not reached the player store");
}

#[test]
fn servers_start_although_the_store_knows_better_so_that_the_loss_can_be_accepted() {
    let mut rig = put_back_all_but_the_store(|_| {});
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "servers 0, 1, 2 have found a later leader's write in the player store");
    let refusal = rig.cli(&["resume", "--yes"]).unwrap_err();
    assert!(refusal.contains("in an epoch that the coordinator lacks"), "{refusal}");
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    assert!(Player::playing(&rig.admin(0), ONLINE).seen().told_of_loss);
}

#[test]
fn a_store_that_has_restarted_since_the_coordinators_copy_is_adopted_with_its_rows() {
    let mut rig = put_back_all_but_the_store(|rig| {
        rig.kill_store();
        rig.start_store();
    });
    rig.kill_store();
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "servers 0, 1, 2 have not reached the player store");
    rig.start_store();
    assert_doubts(&rig, "servers 0, 1, 2 have found a later leader's write in the player store");
    let refusal = rig.cli(&["accept-loss", "--yes"]).unwrap_err();
    assert!(refusal.contains("surefoot adopt-store"), "{refusal}");

    rig.stop_all();
    wait_until("the store is adopted", || adopt(&rig, 0, VOUCHED).is_ok());
    rig.start_all();
    assert!(rig.admin(0).player(ONLINE).unwrap().is_some());
    assert!(Player::playing(&rig.admin(0), ONLINE).seen().told_of_loss);
}

/// The absent server may have become any shard's follower, and then its leader, in a forgotten map.
#[test]
fn a_word_on_a_doubted_coordinator_spares_no_shard() {
    let mut rig = Rig::started(5);
    rig.stop_all();
    (0..4).for_each(|server| rig.start(server));
    assert_doubts(&rig, "server 4 has not answered");
    let absent = AbsentServers { absent_are_stopped: true, ..AbsentServers::default() };
    let moved = rig.admin(0).resume(absent).unwrap();
    assert_eq!(moved.len(), rig.admin(0).status().unwrap().shards.len());
}

#[test]
fn an_orderly_start_needs_nobody_though_the_store_comes_last() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), ONLINE);
    rig.stop_all();
    let era = player.seen().tick.era();
    rig.kill_store();
    (0..3).for_each(|server| rig.start(server));
    assert_doubts(&rig, "not reached the player store");
    rig.start_store();
    wait_until("it plays again", || player.seen().tick.era() > era);
    assert!(!player.seen().told_of_loss);
}

#[test]
fn no_tick_is_used_twice_when_a_copy_from_before_an_adopters_first_start_is_put_back() {
    let mut rig = Rig::started(3);
    rig.stop_all();
    let erase_disks = |rig: &Rig| disks(rig).iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    erase_disks(&rig);
    fs::remove_dir_all(rig.file("coordinator")).unwrap();
    wait_until("the store is adopted", || adopt(&rig, 0, VOUCHED).is_ok());
    let volumes = ["coordinator", "store"].map(|name| rig.file(name));
    rig.kill_store();
    copy(&volumes);
    let play = |rig: &mut Rig| {
        rig.start_store();
        rig.start_all();
        let era = Player::playing(&rig.admin(0), ONLINE).seen().tick.era();
        rig.stop_all();
        rig.kill_store();
        era
    };
    let first = play(&mut rig);
    erase_disks(&rig);
    put_back(&volumes);
    assert!(play(&mut rig) > first);
}
