//! A coordinator that is restored from a copy, and the ways back.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use surefoot_coordinator::Coordinator;
use surefoot_game::SessionId;
use surefoot_node::status::{ShardHealth, ShardStatus, StoreHealth};
use surefoot_server::api;
use surefoot_store::Client;

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run, surefoot};
use crate::store::{VOUCHED, wait_for_health};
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
fn assert_refuses(rig: &mut Rig, server: usize, why: &str) {
    rig.start(server);
    assert!(!rig.wait(server).success());
    let log = rig.log(server);
    let is_reason = |line: &str| line.contains(why) && line.contains("adopt-store");
    assert!(log.lines().any(is_reason), "{log}");
}

/// Waits until `server` says that every shard is stalled, and that the coordinator is in doubt.
#[track_caller]
fn assert_stalls(rig: &Rig, server: usize, why: &str) {
    wait_until(why, || {
        rig.admin(server).status().is_ok_and(|it| {
            let has_reason = it.coordinator_trouble.as_ref().is_some_and(|it| it.contains(why));
            has_reason && it.is_stalled() && !it.shards.iter().any(ShardStatus::is_served)
        })
    });
}

/// Gives an operator's word through `server`.
fn say(rig: &Rig, server: usize, word: &str) -> Result<String, String> {
    let mut command = rig.command(&[word]);
    run(command.args(VOUCHED).env("SUREFOOT_CLUSTER", rig.configs[server].admin.bind.to_string()))
}

fn seen_file(rig: &Rig, server: usize) -> PathBuf {
    let files = fs::read_dir(&rig.configs[server].data).unwrap().map(|it| it.unwrap().path());
    files.into_iter().find(|it| it.to_string_lossy().contains("/coordinator-")).unwrap()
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
    rig.start(0);
    assert_stalls(&rig, 0, "server 0 has found a later leader's write in the player store");
    rig.kill(0);

    rig.kill_store();
    assert_refuses(&mut rig, 1, "the coordinator lacks version");
    rig.start(0);
    assert_stalls(&rig, 0, "server 1 has seen a write that it lacks");
    fs::remove_file(seen_file(&rig, 2)).unwrap();
    assert_refuses(&mut rig, 2, "the coordinator lacks epoch");

    rig.kill(0);
    rig.start_store();
    copy(&rig, "latest", "coordinator");
    (0..4).for_each(|server| rig.start(server));
    assert_stalls(&rig, 1, "old copy; servers 0, 2 have crashed or lost a disk");
    say(&rig, 1, "resume").unwrap();
    assert_have_their_commands(&rig, &before);
    let coordinator = Coordinator::connect(&rig.configs[0].coordinator, None).unwrap();
    assert!(coordinator.read(|map| map.placements.values().all(|(_, it)| it.last_loss.0 == 0)));
}

#[test]
fn no_word_overrides_an_objection_and_a_new_cluster_has_every_player() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let before = change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    rig.kill_store();
    rig.start(0);
    assert_stalls(&rig, 0, "servers 1, 2, 3 have not answered");
    assert_refuses(&mut rig, 1, "the coordinator lacks version");
    assert_stalls(&rig, 0, "server 1 has seen a write that it lacks");
    for word in ["resume", "accept-loss"] {
        assert!(say(&rig, 0, word).unwrap_err().contains("server 1 has seen a write"));
    }
    rig.kill(0);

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

/// Every server that knew better has lost its disk, and the store was away when the others started.
#[test]
fn the_store_keeps_an_operator_from_resuming_on_an_old_coordinator_and_its_rows_are_kept() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let before = change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    (1..4).for_each(|server| fs::remove_dir_all(&rig.configs[server].data).unwrap());
    rig.kill_store();
    (0..3).for_each(|server| rig.start(server));
    assert_stalls(&rig, 1, "server 3 has not answered; servers 0, 1, 2 have crashed");
    rig.start_store();
    wait_for_health(&rig, StoreHealth::Unlisted);
    assert!(say(&rig, 1, "resume").unwrap_err().contains("in an epoch that the coordinator lacks"));
    say(&rig, 1, "accept-loss").unwrap();
    // The store has restarted too, so the salvaged shards cannot tell it from an old copy.
    wait_for_health(&rig, StoreHealth::Behind);
    rig.cli(&["accept-store-loss", "--yes"]).unwrap();
    assert_have_their_commands(&rig, &before);
}

#[test]
fn no_word_vouches_for_an_old_coordinator_while_the_store_that_knows_better_is_silent() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    change_and_stop(&mut rig);
    copy(&rig, "old", "coordinator");
    (1..4).for_each(|server| fs::remove_dir_all(&rig.configs[server].data).unwrap());
    rig.kill_store();
    (0..3).for_each(|server| rig.start(server));
    assert_stalls(&rig, 1, "server 3 has not answered; servers 0, 1, 2 have crashed");
    for word in ["resume", "accept-loss"] {
        let answer = say(&rig, 1, word);
        assert!(rig.admin(1).status().unwrap().coordinator_in_doubt, "{word}: {answer:?}");
        assert!(answer.unwrap_err().contains("the player store does not answer"));
    }
}

#[test]
fn servers_that_run_while_the_coordinator_is_restored_play_on_and_let_no_other_use_it() {
    let mut rig = copy_the_coordinator_and_lose_a_server();
    let player = Player::playing(&rig.admin(1), SessionId(1));
    rig.kill_store();
    copy(&rig, "old", "coordinator");
    let has_objected = |server| rig.log(server).contains("the coordinator has lost writes");
    wait_until("they have noticed", || (1..4).all(has_objected));
    rig.start(0);
    wait_until("it has heard them", || {
        let trouble = rig.admin(0).status().ok().and_then(|it| it.coordinator_trouble);
        trouble.is_some_and(|it| it.contains("servers 1, 2, 3 have seen a write that it lacks"))
    });
    assert!(say(&rig, 0, "accept-loss").is_err());
    player.plays_on();
}

#[test]
fn a_damaged_file_neither_objects_nor_vouches() {
    let mut rig = Rig::started(4);
    let rot = |rig: &Rig| {
        let sound = fs::read_to_string(seen_file(rig, 3)).unwrap();
        let rotten = sound.replace(r#""member/1":1"#, r#""member/1":3"#);
        assert_ne!(rotten, sound);
        fs::write(seen_file(rig, 3), rotten).unwrap();
    };
    rig.signal(3, Signal::TERM);
    rig.wait(3);
    rot(&rig);
    rig.start(3);
    // One that holds nothing would leave at the stop, and nobody waits for the word of one that has left.
    wait_until("all is protected, and it leads again", || {
        let leads = |it: &ShardStatus| it.leader.is_some_and(|it| it.server.0 == 3);
        rig.admin(3).status().is_ok_and(|it| it.is_protected() && it.shards.iter().any(leads))
    });

    rig.stop_all();
    rot(&rig);
    (0..4).for_each(|server| rig.start(server));
    assert_stalls(&rig, 0, "old copy; server 3 has crashed or lost a disk");
}

/// The whole cluster is copied while it is stopped. One copy runs on, and the other is the original.
#[test]
fn a_disk_from_a_clone_that_ran_further_costs_only_its_own_server() {
    let mut rig = Rig::started(4);
    let before = change_and_stop(&mut rig);
    rig.signal(0, Signal::TERM);
    rig.wait(0);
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
        wait_until("it runs", || rig.admin(0).status().is_ok_and(|it| it.coordinator_reachable));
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
    wait_until("all is protected", || rig.admin(1).status().is_ok_and(|it| it.is_protected()));

    fs::remove_dir_all(&disk).unwrap();
    rig.start(0);
    wait_until("it runs", || rig.admin(0).status().is_ok_and(|it| it.coordinator_reachable));
    assert!(rig.ended().is_empty());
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
    let admin = rig.admin(servers[0]);
    wait_until("they are up or end", || admin.status().is_ok() || !rig.ended().is_empty());
    let read = admin.player(session).ok();
    let is_right = read.is_none_or(|found| found.is_some_and(|it| it.commands.is_some()));
    assert!(is_right, "unseen-restore: a read lacks a confirmed command");
    if rig.ended().is_empty() {
        assert_stalls(rig, servers[0], "may be an old copy");
    }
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
    assert_stalls(&rig, others[0], &format!("old copy; server {leader} has not answered"));
    say(&rig, others[0], "resume").unwrap();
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
    rig.start(0);
    assert_stalls(&rig, 0, "server 0 has found a later leader's write in the player store");
}

/// The followers outlive their leader, so they must take over although the store is away.
fn restore_after_a_failover_without_the_store(followers: u8) {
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

/// To the old leader, this is how it looks if its sole follower has crashed.
#[test]
fn a_restored_coordinator_shows_no_old_state_after_a_sole_follower_took_over_without_the_store() {
    restore_after_a_failover_without_the_store(1);
}

/// The server that is missing could have gone on with others. One side's disks are enough, though.
#[test]
fn after_an_orderly_stop_every_shard_resumes_without_one_server_once_an_operator_vouches() {
    let (mut rig, sessions) = (Rig::started(3), Vec::from_iter((0..40).map(SessionId)));
    let admin = rig.admin(1);
    sessions.iter().for_each(|it| _ = admin.send_command(*it, &teleport("a", 7.0)).unwrap());
    let before = admin.players(&sessions).unwrap();
    rig.stop_all();
    (1..3).for_each(|server| rig.start(server));
    assert_stalls(&rig, 1, "old copy; server 0 has not answered");
    assert!(rig.cli(&["retire", "0"]).is_err());
    rig.cli(&["resume", "--yes", "--absent-are-not-paused"]).unwrap();
    let is_served = |it: &ShardStatus| it.health == ShardHealth::Unprotected;
    wait_until("all is served", || admin.status().is_ok_and(|it| it.shards.iter().all(is_served)));
    assert_have_their_commands(&rig, &before);
}
