//! Shards that have lost every replica, and a player store that has or has not restarted.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use surefoot_coordinator::Coordinator;
use surefoot_game::SessionId;
use surefoot_node::status::{ShardHealth, ShardStatus, StoreHealth};
use surefoot_node::store::{ListedRun, Request};
use surefoot_server::config::CoordinatorConfig;
use surefoot_store::Client;
use surefoot_wire::ShardId;

use crate::etcd_cluster::EtcdCluster;
use crate::player::Player;
use crate::rig::{Rig, run};
use crate::store::{
    VOUCHED, adopt, change, copy_dir, pending_commands, run_with_config, swap_store,
    wait_for_health, with_an_old_copy,
};
use crate::wait_until;

fn store(rig: &Rig) -> Client {
    Client::new(&rig.configs[0].store, rig.secrets.for_store()).unwrap()
}

fn listed_runs(rig: &Rig) -> Vec<ListedRun> {
    let coordinator = Coordinator::connect(&rig.configs[0].coordinator, None).unwrap();
    coordinator.read(|map| map.store_runs.clone())
}

fn lose_every_server(rig: &mut Rig) {
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    for server in 0..3 {
        rig.kill(server);
        fs::remove_dir_all(&rig.configs[server].data).unwrap();
    }
}

fn start_stalled(rig: &mut Rig) {
    (0..3).for_each(|server| rig.start(server));
    let is_stalled = |it: &ShardStatus| matches!(it.health, ShardHealth::Stalled(_));
    let all_are_stalled = || rig.admin(0).status().is_ok_and(|it| it.shards.iter().all(is_stalled));
    wait_until("every shard stalls", all_are_stalled);
}

fn go_back_to_the_old_copy(rig: &mut Rig) {
    swap_store(rig, |rig| {
        copy_dir(rig, "store", "later");
        copy_dir(rig, "old", "store");
    });
}

/// Expects the old copy to be refused, and the later one to have `session`'s second command.
fn accept_loss_and_merge(rig: &mut Rig, session: SessionId) {
    start_stalled(rig);
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    wait_for_health(rig, StoreHealth::Behind);
    assert!(rig.cli(&["accept-store-loss"]).unwrap_err().contains("--yes"));
    rig.with_other_store("later", |url| {
        run_with_config(rig, 0, "merge-store", &["--from", url, "--yes"]).unwrap()
    });
    rig.cli(&["accept-store-loss", "--yes"]).unwrap();
    wait_for_health(rig, StoreHealth::Ready);
    assert_eq!(pending_commands(rig, session), 2);
}

#[test]
fn an_old_copy_is_refused_though_every_server_has_lost_its_disk() {
    let mut rig = Rig::started(3);
    let (sessions, _) = with_an_old_copy(&mut rig);
    lose_every_server(&mut rig);
    go_back_to_the_old_copy(&mut rig);
    accept_loss_and_merge(&mut rig, sessions[0]);
}

#[test]
fn an_old_copy_is_refused_though_the_write_that_it_lacks_was_made_without_the_coordinator() {
    let mut rig = Rig::started(3);
    let session = change(&rig, 0..1, "before the copy")[0];
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "old"));
    change(&rig, 1..2, "once this run is listed");
    fs::rename(rig.file("coordinator"), rig.file("away")).unwrap();
    let lacks_it = |server| rig.admin(server).status().is_ok_and(|it| !it.coordinator_reachable);
    wait_until("all have noticed", || (0..3).all(lacks_it));
    change(&rig, 0..1, "in the outage");
    lose_every_server(&mut rig);
    fs::rename(rig.file("away"), rig.file("coordinator")).unwrap();
    go_back_to_the_old_copy(&mut rig);
    accept_loss_and_merge(&mut rig, session);
}

#[test]
fn an_old_copy_is_refused_that_lacks_only_the_writes_of_an_orderly_stop() {
    let mut rig = Rig::started(3);
    let _online = Player::playing(&rig.admin(0), SessionId(0));
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "old"));
    rig.stop_all();
    rig.configs.iter().for_each(|it| fs::remove_dir_all(&it.data).unwrap());
    go_back_to_the_old_copy(&mut rig);
    start_stalled(&mut rig);
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    wait_for_health(&rig, StoreHealth::Behind);
}

#[test]
fn a_store_that_has_run_on_since_its_last_restart_needs_no_second_word() {
    let mut rig = Rig::started(3);
    let (sessions, _) = with_an_old_copy(&mut rig);
    let runs = listed_runs(&rig);
    assert_eq!(runs.len(), 2, "each run costs the coordinator one write");
    let marks = || store(&rig).describe().unwrap().unwrap().marks;
    wait_until("idle shards are marked too", || marks().iter().all(|it| *it == runs[1].mark));
    lose_every_server(&mut rig);
    start_stalled(&mut rig);
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    assert_eq!(pending_commands(&rig, sessions[0]), 2);
    assert_eq!(rig.admin(0).preview_store_loss().unwrap().behind, []);
}

#[test]
fn a_store_that_restarts_while_the_coordinator_is_away_loses_nothing() {
    let (mut rig, etcd) = (Rig::new(3), EtcdCluster::start(1));
    rig.configs.iter_mut().for_each(|config| config.coordinator = etcd.config(0));
    rig.start_all();
    let session = change(&rig, 0..1, "before")[0];
    etcd.signal(0, Signal::STOP);
    swap_store(&mut rig, |_| {});
    rig.admin(0).send_command(session, &crate::api::teleport("meanwhile", 0.0)).unwrap();
    wait_for_health(&rig, StoreHealth::Unlisted);
    etcd.signal(0, Signal::CONT);
    let is_saved = || rig.admin(0).status().is_ok_and(|it| it.store.unsaved == 0);
    wait_until("it is saved", is_saved);
    wait_for_health(&rig, StoreHealth::Ready);
    assert_eq!(pending_commands(&rig, session), 2);
}

/// The other holder is a server of the cluster that this one is a copy of.
#[test]
fn the_word_that_absent_servers_have_stopped_is_refused_while_one_holds_the_store() {
    let mut rig = Rig::started(3);
    lose_every_server(&mut rig);
    start_stalled(&mut rig);
    let other = store(&rig);
    let (port, cluster) = (other.port(), other.describe().unwrap().unwrap().cluster.id);
    port.submit(Request::probe(cluster, ShardId(0), ListedRun::default()));
    port.wait();
    for word in ["accept-loss", "resume"] {
        let refusal = rig.cli(&[word, "--yes", "--absent-are-stopped"]).unwrap_err();
        assert!(refusal.contains("4 servers hold the player store"), "{refusal}");
    }
    drop((other, port));
    rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap();
}

#[test]
fn a_build_of_other_rules_adopts_nothing() {
    let mut rig = Rig::started(2);
    rig.stop_all();
    let owner = |rig: &Rig| store(rig).describe().unwrap().unwrap().cluster.id;
    let before = owner(&rig);
    rig.configs[0].coordinator = CoordinatorConfig::embedded(rig.file("new-coordinator"));
    let brittle = env!("CARGO_BIN_EXE_surefoot-brittle");
    rig.configs[0].write(&rig.file("operator.toml")).unwrap();
    let mut command = Command::new(brittle);
    command.args(["adopt-store", "--config"]).arg(rig.file("operator.toml")).args(VOUCHED);
    assert!(run(&mut command).unwrap_err().contains("this build does not match the player store"));
    assert_eq!(owner(&rig), before);
    adopt(&rig, 0, VOUCHED).unwrap();
    assert_ne!(owner(&rig), before);
}

/// To the store's marks, a coordinator that has forgotten a run looks like the original of a clone.
#[test]
fn a_store_with_marks_that_the_coordinator_has_forgotten_can_be_adopted() {
    let mut rig = Rig::started(3);
    let session = change(&rig, 0..1, "before")[0];
    copy_dir(&rig, "coordinator", "old-coordinator");
    swap_store(&mut rig, |_| {});
    change(&rig, 0..1, "in the next run");
    lose_every_server(&mut rig);
    copy_dir(&rig, "old-coordinator", "coordinator");
    assert!(run(&mut rig.serve(0)).unwrap_err().contains("adopt-store"));
    adopt(&rig, 0, VOUCHED).unwrap();
    start_stalled(&mut rig);
    rig.cli(&["accept-loss", "--yes"]).unwrap();
    rig.cli(&["accept-store-loss", "--yes"]).unwrap();
    assert_eq!(pending_commands(&rig, session), 2);
}
