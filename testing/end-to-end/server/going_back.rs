//! A coordinator that is restored from a copy, and the ways back.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use surefoot_coordinator::Coordinator;
use surefoot_game::SessionId;
use surefoot_node::status::{ShardHealth, ShardStatus};
use surefoot_server::api;
use surefoot_server::config::StoreConfig;
use surefoot_store::Client;

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run, surefoot};
use crate::store::VOUCHED;
use crate::wait_until;

pub fn copy(rig: &Rig, from: &str, to: &str) {
    _ = fs::remove_dir_all(rig.file(to));
    run(Command::new("cp").arg("-r").args([rig.file(from), rig.file(to)])).unwrap();
}

/// Starts four servers. Then the coordinator is copied, and the shards leave server 0.
fn copy_the_coordinator_and_lose_a_server() -> Rig {
    let mut rig = Rig::started(4);
    (0..4).for_each(|server| rig.signal(server, Signal::STOP));
    copy(&rig, "coordinator", "old");
    rig.kill(0);
    (1..4).for_each(|server| rig.signal(server, Signal::CONT));
    wait_until("it is replaced", || {
        let shards = rig.admin(1).status().map(|it| it.shards).unwrap_or_default();
        let mut members = shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
        !shards.is_empty() && members.all(|it| it.server.0 != 0)
    });
    rig
}

/// Gives players a command each, and then stops every server but 0.
fn change_and_stop(rig: &mut Rig) -> Vec<api::Player> {
    let (admin, sessions) = (rig.admin(1), Vec::from_iter((0..40).map(SessionId)));
    sessions.iter().for_each(|it| _ = admin.send_command(*it, &teleport("a", 7.0)).unwrap());
    let players = admin.players(&sessions).unwrap();
    wait_until("all are saved", || admin.status().is_ok_and(|it| it.store.unsaved == 0));
    (1..4).for_each(|server| rig.signal(server, Signal::TERM));
    (1..4).for_each(|server| assert!(rig.wait(server).success()));
    players
}

#[track_caller]
fn assert_ends(rig: &mut Rig, server: usize, why: &str) {
    assert!(!rig.wait(server).success());
    let log = rig.log(server);
    let is_reason = |line: &str| line.contains(why) && line.contains("adopt-store");
    assert!(log.lines().any(is_reason), "{log}");
}

#[track_caller]
fn assert_refuses(rig: &mut Rig, server: usize, why: &str) {
    rig.start(server);
    assert_ends(rig, server, why);
}

fn assert_have_their_commands(rig: &Rig, before: &[api::Player]) {
    let sessions = Vec::from_iter(before.iter().map(|it| it.session));
    let after = rig.admin(1).players(&sessions).unwrap();
    let pending = |it: &api::Player| it.commands.as_ref().map(|log| log.pending.len());
    assert_eq!(Vec::from_iter(after.iter().map(pending)), vec![Some(1); before.len()]);
    Player::playing(&rig.admin(1), sessions[0]);
}

#[test]
fn an_old_coordinator_is_refused_by_all_and_its_latest_data_loses_nothing() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let before = change_and_stop(&mut rig);
    copy(&rig, "coordinator", "latest");
    copy(&rig, "old", "coordinator");
    // It has seen nothing since the copy, but the store has.
    assert_refuses(&mut rig, 0, "in an epoch that the coordinator lacks");

    rig.kill_store();
    assert_refuses(&mut rig, 1, "the coordinator lacks version");
    assert_refuses(&mut rig, 0, "a write which server 1 has seen");
    let files = fs::read_dir(&rig.configs[2].data).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.is_file()).for_each(|seen| fs::remove_file(seen).unwrap());
    assert_refuses(&mut rig, 2, "the coordinator lacks epoch");

    rig.start_store();
    copy(&rig, "latest", "coordinator");
    rig.start_all();
    assert_have_their_commands(&rig, &before);
    assert_eq!(
        rig.admin(1).player(before[0].session).unwrap().unwrap().tick.era(),
        before[0].tick.era()
    );
}

#[test]
fn a_server_that_could_not_tell_ends_once_another_can_and_a_new_cluster_has_every_player() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let before = change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    rig.kill_store();
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok());
    assert_refuses(&mut rig, 1, "the coordinator lacks version");
    assert_ends(&mut rig, 0, "a write which server 1 has seen");

    rig.start_store();
    let file = rig.file("server-1.toml");
    let adopt = || run(surefoot().args(["adopt-store", "--config"]).arg(&file).args(VOUCHED));
    let is_refused = || adopt().is_err_and(|why| why.contains("use an empty one"));
    wait_until("the old coordinator is refused", is_refused);
    let disks = rig.configs.iter().map(|config| config.data.clone());
    disks.chain([rig.file("coordinator")]).for_each(|dir| fs::remove_dir_all(dir).unwrap());
    wait_until("the store is adopted", || adopt().is_ok());
    rig.start_all();
    assert_have_their_commands(&rig, &before);
}

#[test]
fn a_server_that_started_without_the_store_ends_once_that_shows_the_coordinator_to_be_old() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    rig.kill_store();
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok());
    rig.start_store();
    assert_ends(&mut rig, 0, "a write which server 0 has seen");
}

#[test]
fn servers_that_run_while_the_coordinator_is_restored_play_on_and_let_no_other_start() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let player = Player::playing(&rig.admin(1), SessionId(1));
    rig.kill_store();
    copy(&rig, "old", "coordinator");
    let has_objected = |server| rig.log(server).contains("the coordinator has lost writes");
    wait_until("they have noticed", || (1..4).all(has_objected));
    assert_refuses(&mut rig, 0, "a write which server 1 has seen");
    player.plays_on();
}

#[test]
fn a_server_that_cannot_reach_the_store_ends_once_one_that_can_is_back_with_its_disk() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    rig.configs[0].store = StoreConfig::embedded(([127, 0, 0, 1], 1).into());
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok());
    assert_refuses(&mut rig, 1, "the coordinator lacks");
    assert_ends(&mut rig, 0, "a write which server 1 has seen");
}

#[test]
fn an_objection_that_rests_on_the_store_is_not_taken_back_while_the_store_is_away() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    rig.kill_store();
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok());
    rig.start_store();
    assert_ends(&mut rig, 0, "a write which server 0 has seen");
    rig.kill_store();
    assert_refuses(&mut rig, 0, "a write which server 0 has seen");
}

/// The whole cluster is copied while it is stopped. One copy runs on, and the other is the original.
#[test]
fn a_disk_from_a_clone_that_ran_further_ends_every_server_and_loses_nothing() {
    let mut rig = Rig::started(4);
    let before = change_and_stop(&mut rig);
    rig.kill(0);
    rig.kill_store();
    let original = tempfile::tempdir().unwrap();
    let copy_all = |from: &Path, to: &Path| {
        run(Command::new("cp").arg("-a").arg(from.join(".")).arg(to)).unwrap();
    };
    copy_all(&rig.file(""), original.path());
    rig.start_store();
    rig.start_all();
    for _ in 0..2 {
        rig.kill(0);
        rig.start(0);
        wait_until("it runs", || rig.admin(0).status().is_ok());
    }
    rig.stop_all();
    rig.kill_store();
    let (disk, cloned) = (rig.configs[0].data.clone(), tempfile::tempdir().unwrap());
    copy_all(&disk, cloned.path());
    fs::remove_dir_all(rig.file("")).unwrap();
    copy_all(original.path(), &rig.file(""));
    rig.start_store();
    rig.start_all();

    rig.kill(0);
    fs::remove_dir_all(&disk).unwrap();
    copy_all(cloned.path(), &disk);
    assert_refuses(&mut rig, 0, "the coordinator lacks version");
    (1..4).for_each(|server| assert_ends(&mut rig, server, "a write which server 0 has seen"));

    fs::remove_dir_all(&disk).unwrap();
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok());
    (1..4).for_each(|server| rig.start(server));
    wait_until("all is protected", || rig.admin(1).status().is_ok_and(|it| it.is_protected()));
    assert_have_their_commands(&rig, &before);
}

/// Copies the coordinator. Returns the server that leads `session` in the copy, and the two others.
fn copy_the_coordinator(rig: &Rig, session: SessionId) -> (usize, [usize; 2]) {
    copy(rig, "coordinator", "old");
    let coordinator = Coordinator::connect(&rig.configs[0].coordinator, None).unwrap();
    let leader = coordinator.read(|map| map.leader(map.cluster.as_ref()?.shard_of(session)));
    let leader = usize::from(leader.unwrap().worker.server.0);
    (leader, [1, 2].map(|nth| (leader + nth) % 3))
}

/// Two servers confirm a command, and lose their disks.
fn confirm_and_vanish(rig: &mut Rig, servers: [usize; 2], session: SessionId) {
    let admin = rig.admin(servers[0]);
    wait_until("it is confirmed", || admin.send_command(session, &teleport("a", 7.0)).is_ok());
    assert!(admin.player(session).unwrap().unwrap().commands.is_some());
    for server in servers {
        rig.kill(server);
        fs::remove_dir_all(&rig.configs[server].data).unwrap();
    }
}

/// Puts the copy back, and starts two servers on it. A read is tried for 10 s, which is time enough
/// for any takeover.
fn restore_and_read(rig: &mut Rig, servers: [usize; 2], session: SessionId) {
    copy(rig, "old", "coordinator");
    servers.into_iter().for_each(|server| rig.start(server));
    let (admin, mut read) = (rig.admin(servers[0]), None);
    wait_until("they are up or end", || admin.status().is_ok() || !rig.ended().is_empty());
    wait_until("they answer, end or stall", || {
        read = admin.player(session).ok();
        read.is_some() || !rig.ended().is_empty() || admin.status().is_ok_and(|it| it.is_stalled())
    });
    let is_right = read.is_none_or(|found| found.is_some_and(|it| it.commands.is_some()));
    assert!(is_right, "unseen-restore: a read lacks a confirmed command");
}

/// The two servers that confirmed the command lose their disks, and the third has seen nothing of it.
#[test]
fn a_restored_coordinator_shows_no_old_state_while_all_that_knew_better_is_absent() {
    let (mut rig, session) = (Rig::started(3), SessionId(1));
    let player = Player::playing(&rig.admin(0), session);
    rig.kill_store();
    drop(player);
    (0..3).for_each(|server| rig.signal(server, Signal::TERM));
    (0..3).for_each(|server| _ = rig.wait(server));
    let (leader, others) = copy_the_coordinator(&rig, session);
    rig.start_store();
    others.into_iter().for_each(|server| rig.start(server));
    confirm_and_vanish(&mut rig, others, session);
    rig.kill_store();
    restore_and_read(&mut rig, [leader, others[0]], session);
}

#[test]
fn the_store_shows_a_coordinator_to_be_old_though_no_player_was_ever_written() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let store = Client::new(&rig.configs[0].store, rig.secrets.for_store()).unwrap();
    wait_until("a successor has written", || {
        store.describe().unwrap().unwrap().serials.iter().any(|it| it.epoch.0 > 1)
    });
    (1..4).for_each(|server| rig.kill(server));
    copy(&rig, "old", "coordinator");
    assert_refuses(&mut rig, 0, "in an epoch that the coordinator lacks");
}

/// The followers outlive their leader, so they must take over although the store is away.
pub fn restore_after_a_failover_without_the_store(followers: u8) {
    let (mut rig, session) = (Rig::new(3), SessionId(1));
    rig.configs.iter_mut().for_each(|config| config.node.followers = followers);
    rig.start_all();
    let player = Player::playing(&rig.admin(0), session);
    rig.kill_store();
    drop(player);
    let (leader, others) = copy_the_coordinator(&rig, session);
    others.into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    rig.signal(leader, Signal::TERM);
    rig.wait(leader);
    copy(&rig, "coordinator", "old");
    others.into_iter().for_each(|server| rig.signal(server, Signal::CONT));
    confirm_and_vanish(&mut rig, others, session);
    rig.start_store();
    restore_and_read(&mut rig, [leader, others[0]], session);
}

#[test]
fn a_restored_coordinator_shows_no_old_state_after_two_followers_took_over_without_the_store() {
    restore_after_a_failover_without_the_store(2);
}

/// The tests above let a shard stall. With the true coordinator, one side's disks must be enough.
#[test]
fn after_an_orderly_stop_every_shard_resumes_without_one_server() {
    let (mut rig, sessions) = (Rig::started(3), Vec::from_iter((0..40).map(SessionId)));
    let admin = rig.admin(1);
    sessions.iter().for_each(|it| _ = admin.send_command(*it, &teleport("a", 7.0)).unwrap());
    let before = admin.players(&sessions).unwrap();
    rig.stop_all();
    (1..3).for_each(|server| rig.start(server));
    let is_served = |it: &ShardStatus| it.health == ShardHealth::Unprotected;
    wait_until("all is served", || admin.status().is_ok_and(|it| it.shards.iter().all(is_served)));
    assert_have_their_commands(&rig, &before);
}
