//! What a stop, a drain and the status say is safe, and the way back when etcd's data is lost.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use rustix::process::Signal;
use surefoot_game::SessionId;
use surefoot_node::map::WorkerId;
use surefoot_node::status::{ShardHealth, ShardStatus, StoreHealth};

use crate::api::teleport;
use crate::etcd_cluster::EtcdCluster;
use crate::player::Player;
use crate::rig::{Rig, run, surefoot};
use crate::store::{
    VOUCHED, adopt, copy_dir, pending_commands, swap_store, wait_for_health, with_an_old_copy,
};
use crate::wait_until;

const SAVED: &str = "all of its players are in the player store, or";
const UNSAVED: &str = "NOT all of its players";

fn crowd(rig: &Rig) -> (Vec<SessionId>, Vec<Player>) {
    let sessions = Vec::from_iter((0..12).map(SessionId));
    let players = sessions.iter().map(|it| Player::playing(&rig.admin(0), *it)).collect();
    (sessions, players)
}

/// Returns their exit codes.
fn stop(rig: &mut Rig, servers: &[usize]) -> Vec<i32> {
    servers.iter().for_each(|&server| rig.signal(server, Signal::TERM));
    servers.iter().map(|&server| rig.wait(server).code().unwrap()).collect()
}

fn save_disks(rig: &Rig, disks: &[&str]) -> Result<String, String> {
    save_disks_with(rig, disks, &[])
}

fn save_disks_with(rig: &Rig, disks: &[&str], flags: &[&str]) -> Result<String, String> {
    let mut command = surefoot();
    command.args(["save-disks", "--config"]).arg(rig.file("server-0.toml")).args(flags);
    run(command.args(disks.iter().map(|disk| rig.file(disk))))
}

#[test]
fn an_orderly_stop_says_whether_every_player_was_saved() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), SessionId(1));
    rig.stop_all();
    assert!((0..3).all(|it| rig.log(it).contains(SAVED)));
    rig.start_all();
    player.plays_on();
    rig.kill_store();
    let exits = stop(&mut rig, &[0, 1, 2]);
    assert!(exits.contains(&4));
    assert!((0..3).all(|it| rig.log(it).contains(UNSAVED) == (exits[it] != 0)));
}

#[test]
fn a_stop_waits_for_a_store_that_is_briefly_away() {
    let mut rig = Rig::started(3);
    let _crowd = crowd(&rig);
    rig.kill_store();
    (0..3).for_each(|server| rig.signal(server, Signal::TERM));
    wait_until("one begins to save", || (0..3).any(|it| rig.log(it).contains("stopping, because")));
    std::thread::sleep(Duration::from_millis(700));
    rig.start_store();
    assert!((0..3).all(|it| rig.wait(it).success() && rig.log(it).contains(SAVED)));
}

#[test]
fn servers_that_stop_one_after_another_save_every_player() {
    let mut rig = Rig::started(3);
    let _crowd = crowd(&rig);
    for server in 0..3 {
        assert_eq!(stop(&mut rig, &[server]), [0]);
        assert!(rig.log(server).contains(SAVED));
    }
}

#[test]
fn a_server_retires_itself_only_if_it_was_drained() {
    let mut rig = Rig::started(4);
    let is_protected = |rig: &Rig| rig.admin(0).status().is_ok_and(|it| it.is_protected());
    let warns = |rig: &Rig| rig.cli(&["status"]).is_ok_and(|it| it.contains("members are down"));
    for server in [2, 3] {
        rig.kill(server);
        wait_until("the status warns", || warns(&rig));
        rig.start_to_retire_on_stop(server);
        wait_until("it is back", || is_protected(&rig) && !warns(&rig));
    }
    assert_eq!(stop(&mut rig, &[3]), [0]);
    wait_until("it is no member", || rig.admin(0).status().is_ok_and(|it| it.servers.len() == 3));

    stop(&mut rig, &[1]);
    stop(&mut rig, &[0, 2]);
    (0..3).for_each(|server| rig.start(server));
    wait_until("all three are back", || is_protected(&rig));
}

#[test]
fn a_server_leaves_only_if_it_was_drained_and_is_not_waited_for_until_it_returns() {
    let mut rig = Rig::started(6);
    let _crowd = crowd(&rig);
    let left = |rig: &Rig| {
        let servers = rig.admin(0).status().map_or(Vec::new(), |it| it.servers);
        Vec::from_iter(
            servers.iter().filter(|it| it.member.departures.has_left).map(|it| it.member.id.0),
        )
    };
    let is_protected = |rig: &Rig| rig.admin(0).status().is_ok_and(|it| it.is_protected());
    rig.kill(5);
    wait_until("it is replaced", || {
        rig.cli(&["status"]).is_ok_and(|it| it.contains(" down ")) && is_protected(&rig)
    });
    assert_eq!(stop(&mut rig, &[3, 4]), [0, 0]);
    wait_until("only those two have left", || left(&rig) == [3, 4]);
    rig.start(5);
    wait_until("it is back", || rig.cli(&["status"]).is_ok_and(|it| !it.contains(" down ")));
    wait_until("it is sure", || rig.admin(5).status().is_ok_and(|it| it.coordinator_reachable));
    assert_eq!(stop(&mut rig, &[5]), [0]);
    wait_until("it has left too", || left(&rig) == [3, 4, 5]);
    assert!(!rig.cli(&["status"]).unwrap().contains("members are down"));

    // The roll call needs no word from 4 and 5, and none from the empty disk of 3.
    stop(&mut rig, &[0, 1, 2]);
    fs::remove_dir_all(&rig.configs[3].data).unwrap();
    [3, 0, 1, 2].into_iter().for_each(|server| rig.start(server));
    wait_until("they go on by themselves", || is_protected(&rig) && left(&rig) == [4, 5]);
    Player::playing(&rig.admin(3), SessionId(1));
    rig.cli(&["retire", "5"]).unwrap();
}

/// The freeze is meant to come once it has handed its shards over, and while it still follows others.
#[test]
fn a_server_that_stops_waits_out_a_short_absence_of_the_coordinator_and_leaves() {
    let (mut rig, etcd) = (Rig::new(5), EtcdCluster::start(1));
    rig.configs.iter_mut().for_each(|config| config.coordinator = etcd.config(0));
    rig.start_all();
    let _crowd = crowd(&rig);
    let status = |rig: &Rig| rig.admin(0).status().unwrap();
    for _ in 0..3 {
        rig.signal(4, Signal::TERM);
        let leads = |it: &ShardStatus| it.leader.is_none_or(|it| it.server.0 == 4);
        while status(&rig).shards.iter().any(leads) {}
        etcd.signal(0, Signal::STOP);
        std::thread::sleep(Duration::from_millis(1_500));
        etcd.signal(0, Signal::CONT);
        assert!(rig.wait(4).success());
        wait_until("it has left", || status(&rig).servers[4].member.departures.has_left);
        rig.start(4);
        wait_until("it leads again", || status(&rig).shards.iter().any(leads));
        wait_until("all is protected", || status(&rig).is_protected());
    }
}

#[test]
fn the_disk_of_a_retired_server_is_not_asked_for() {
    let mut rig = Rig::started(4);
    let _crowd = crowd(&rig);
    rig.kill(3);
    wait_until("it is retired", || rig.cli(&["retire", "3"]).is_ok());
    // What they have noted of the retirement must not keep them from starting.
    stop(&mut rig, &[0, 1, 2]);
    (0..3).for_each(|server| rig.start(server));
    for admin in (0..3).map(|server| rig.admin(server)) {
        wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    }
    stop(&mut rig, &[0, 1, 2]);

    let disks = lose_the_coordinator(&rig);
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(save_disks(&rig, &disks[..2]).unwrap_err().contains("servers 2 are missing"));
    save_disks(&rig, &disks).unwrap();
}

#[test]
fn players_who_are_only_on_the_disks_reach_a_new_cluster_when_the_coordinator_is_lost() {
    let mut rig = Rig::started(3);
    let (sessions, players) = crowd(&rig);
    let admin = rig.admin(0);
    sessions.iter().for_each(|it| _ = admin.send_command(*it, &teleport("a", 1_000.0)).unwrap());
    let applied = |rig: &Rig| {
        let logs = rig.admin(0).players(&sessions).unwrap().into_iter().flat_map(|it| it.commands);
        logs.map(|log| log.applied.len()).sum::<usize>()
    };
    wait_until("the commands are applied", || applied(&rig) == sessions.len());
    rig.kill_store();
    rig.kill(2);
    assert_eq!(stop(&mut rig, &[0, 1]), [4, 4]);
    assert!((0..2).all(|it| rig.log(it).contains(UNSAVED) && rig.log(it).contains("save-disks")));
    let seen = Vec::from_iter(players.into_iter().map(|player| player.seen().tick));

    let disks = lose_the_coordinator(&rig);
    rig.start_store();
    let too_soon = || save_disks(&rig, &disks).unwrap_err().contains("adopt-store` first");
    wait_until("the store is back, and still the old cluster's", too_soon);
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(save_disks(&rig, &["store"]).unwrap_err().contains("no server's"));
    let refusal = save_disks(&rig, &disks[..2]).unwrap_err();
    assert!(refusal.contains("nothing was done") && refusal.contains("servers 2"), "{refusal}");
    for _ in 0..2 {
        assert!(save_disks(&rig, &disks).unwrap().contains("has the 12 players"));
    }
    save_disks_with(&rig, &disks[..2], &["--others-are-lost"]).unwrap();
    rig.start_all();
    assert_eq!(applied(&rig), sessions.len());
    let found = rig.admin(0).players(&sessions).unwrap();
    assert!(found.iter().zip(seen).all(|(player, seen)| player.tick.era() > seen.era()));
    Player::playing(&rig.admin(0), sessions[0]);
    assert!(save_disks(&rig, &disks).unwrap_err().contains("has served from this store"));
}

/// Moves the disks of three stopped servers aside, and loses the coordinator's data.
pub fn lose_the_coordinator(rig: &Rig) -> [&'static str; 3] {
    fs::remove_dir_all(rig.file("coordinator")).unwrap();
    let disks = ["old-0", "old-1", "old-2"];
    (0..3).for_each(|it| fs::rename(&rig.configs[it].data, rig.file(disks[it])).unwrap());
    disks
}

fn put_back(rig: &mut Rig, copy: &str) {
    swap_store(rig, |rig| copy_dir(rig, copy, "store"));
    let is_away = |it: String| it.contains("cannot use the store");
    wait_until("the store answers", || !save_disks(rig, &["store"]).is_err_and(is_away));
}

#[test]
fn disks_that_know_the_store_to_be_an_old_copy_say_so_before_and_after_it_is_adopted() {
    let mut rig = Rig::started(3);
    with_an_old_copy(&mut rig);
    rig.stop_all();
    let disks = lose_the_coordinator(&rig);
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "latest"));
    put_back(&mut rig, "old");
    assert!(save_disks(&rig, &disks).unwrap_err().contains("give it to `merge-store`"));
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(save_disks(&rig, &disks).unwrap_err().contains("is an old copy"));
    save_disks_with(&rig, &disks, &["--accept-store-loss"]).unwrap();

    put_back(&mut rig, "latest");
    fs::remove_dir_all(rig.file("coordinator")).unwrap();
    adopt(&rig, 0, VOUCHED).unwrap();
    save_disks(&rig, &disks).unwrap();
    rig.start_all();
    assert_eq!(pending_commands(&rig, SessionId(0)), 2);
}

/// The serials that would show it are gone. So they are in a copy from before the disks' cluster.
#[test]
fn an_old_copy_that_was_adopted_from_another_cluster_than_the_disks_is_not_believed() {
    let mut rig = Rig::started(3);
    with_an_old_copy(&mut rig);
    rig.stop_all();
    let disks = lose_the_coordinator(&rig);
    put_back(&mut rig, "old");
    adopt(&rig, 0, VOUCHED).unwrap();
    fs::remove_dir_all(rig.file("coordinator")).unwrap();
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(save_disks(&rig, &disks).unwrap_err().contains("may be an old copy"));
    save_disks_with(&rig, &disks, &["--accept-store-loss"]).unwrap();
}

/// The first adoption's serials say nothing of the copy that the second has taken.
#[test]
fn nor_is_one_that_was_adopted_after_the_latest_with_the_same_coordinator() {
    let mut rig = Rig::started(3);
    with_an_old_copy(&mut rig);
    rig.stop_all();
    lose_the_coordinator(&rig).iter().for_each(|it| fs::remove_dir_all(rig.file(it)).unwrap());
    adopt(&rig, 0, VOUCHED).unwrap();
    rig.start_all();
    rig.admin(0).send_command(SessionId(0), &teleport("later", 7.0)).unwrap();
    rig.stop_all();
    let disks = lose_the_coordinator(&rig);
    adopt(&rig, 0, VOUCHED).unwrap();
    put_back(&mut rig, "old");
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(save_disks(&rig, &disks).unwrap_err().contains("may be an old copy"));
}

/// Nor do the second's of the copy that the first took.
#[test]
fn nor_is_one_that_was_adopted_before_the_latest_and_comes_back() {
    let mut rig = Rig::started(3);
    with_an_old_copy(&mut rig);
    rig.stop_all();
    let disks = lose_the_coordinator(&rig);
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "latest"));
    put_back(&mut rig, "old");
    adopt(&rig, 0, VOUCHED).unwrap();
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "dump"));
    put_back(&mut rig, "latest");
    adopt(&rig, 0, VOUCHED).unwrap();
    put_back(&mut rig, "dump");
    assert!(save_disks(&rig, &disks).unwrap_err().contains("may be an old copy"));
}

/// Has `save-disks` write a crowd twice, and the store lose that. Returns the disks.
fn lose_what_was_saved_from_disks(rig: &mut Rig) -> [&'static str; 3] {
    let (sessions, _players) = crowd(rig);
    rig.kill_store();
    let admin = rig.admin(0);
    sessions.iter().for_each(|it| _ = admin.send_command(*it, &teleport("a", 1_000.0)).unwrap());
    stop(rig, &[0, 1, 2]);
    let disks = lose_the_coordinator(rig);
    rig.start_store();
    wait_until("the store is adopted", || adopt(rig, 0, VOUCHED).is_ok());
    swap_store(rig, |rig| copy_dir(rig, "store", "adopted"));
    put_back(rig, "adopted");
    (0..2).for_each(|_| _ = save_disks(rig, &disks).unwrap());
    put_back(rig, "adopted");
    disks
}

#[test]
fn a_store_that_loses_what_was_saved_from_disks_is_not_believed() {
    let mut rig = Rig::started(3);
    lose_what_was_saved_from_disks(&mut rig);
    (0..3).for_each(|server| rig.start(server));
    wait_for_health(&rig, StoreHealth::Behind);
}

#[test]
fn disks_can_be_saved_again_to_a_store_that_has_lost_them() {
    let mut rig = Rig::started(3);
    let disks = lose_what_was_saved_from_disks(&mut rig);
    save_disks(&rig, &disks).unwrap();
    rig.start_all();
    let players = rig.admin(0).players(&Vec::from_iter((0..12).map(SessionId))).unwrap();
    let logs = players.into_iter().flat_map(|it| it.commands);
    assert_eq!(logs.map(|log| log.applied.len() + log.pending.len()).sum::<usize>(), 12);
}

#[test]
fn two_servers_are_not_called_protected_and_neither_can_be_drained() {
    let rig = Rig::started(2);
    let printed = rig.cli(&["status"]).unwrap();
    assert!(!printed.contains(" protected") && printed.contains("too few servers"), "{printed}");
    assert!(rig.cli(&["drain", "1"]).unwrap_err().contains("no other server"));
}

#[test]
fn no_shard_is_called_protected_by_a_server_that_has_just_died() {
    let mut rig = Rig::new(3);
    rig.configs.iter_mut().for_each(|it| it.node.followers = 1);
    rig.start_all();
    rig.kill(2);
    let printed = String::from_utf8(rig.command(&["status"]).output().unwrap().stdout).unwrap();
    assert!(printed.contains("unprotected") && !printed.contains(" protected"), "{printed}");
}

/// Answers every request with `status`, as a server whose map has stopped would. Returns its address.
fn answer_with(status: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length";
            write!(stream, "{head}: {}\r\n\r\n{status}", status.len()).ok();
        }
    });
    address
}

#[test]
fn a_drain_does_not_end_by_a_map_from_before_the_server_got_its_shards() {
    let rig = Rig::started(3);
    let mut old = rig.admin(0).status().unwrap();
    let worker = |server: usize| WorkerId { server: rig.configs[server].id, index: 0 };
    for shard in &mut old.shards {
        (shard.leader, shard.followers) = (Some(worker(0)), vec![worker(1)]);
        shard.health = ShardHealth::Unprotected;
    }
    for (is_reachable, why) in [(false, "may be old"), (true, "has not said that it is empty")] {
        old.coordinator_reachable = is_reachable;
        // The command also asks for the time.
        let mut answer = serde_json::to_value(&old).unwrap();
        answer["world_time"] = 1.into();
        let mut drain = surefoot();
        drain.args(["drain", "3", "--cluster", &answer_with(answer.to_string())]);
        let error = run(drain.arg("--secrets").args(&rig.configs[0].secrets)).unwrap_err();
        assert!(error.contains(why), "{error}");
    }
}

#[test]
fn the_status_fails_while_shards_stay_unserved() {
    let rig = Rig::unfounded();
    assert_eq!(rig.command(&["status"]).output().unwrap().status.code(), Some(3));
    assert!(rig.cli(&["accept-loss", "--yes"]).unwrap_err().contains("not served"));
}

#[test]
fn accepting_a_loss_does_not_vouch_for_players_whom_the_store_lacks() {
    let mut rig = Rig::started(3);
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    (0..3).for_each(|server| rig.kill(server));
    (0..3).for_each(|server| rig.start(server));
    wait_until("shards stall", || rig.admin(0).status().is_ok_and(|it| it.is_stalled()));
    let printed =
        String::from_utf8(rig.command(&["accept-loss"]).output().unwrap().stdout).unwrap();
    assert!(printed.contains("not yet written") && !printed.contains("lose nothing"), "{printed}");
}
