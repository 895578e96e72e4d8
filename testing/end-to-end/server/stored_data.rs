//! What earlier builds stored opens whole: their disks, stores, coordinators and backups.
//!
//! `samples/make.py` has a build write such samples. Add a pair whenever a format changes.

use std::fs;

use serde::Deserialize;
use surefoot_client::Status;
use surefoot_game::SessionId;
use surefoot_server::api::{self, CommandOutcome, Commands, ConfirmedCommand, hash_key};

use crate::api::teleport;
use crate::database::PASSWORD;
use crate::player::Player;
use crate::rig::Rig;
use crate::{samples, wait_until};

const DELETED: SessionId = SessionId(100);
const KICKED: SessionId = SessionId(200);

/// What the earlier build's API said last.
#[derive(Deserialize)]
struct Expected {
    players: Vec<api::Player>,
    commands: Vec<ConfirmedCommand>,
}

/// A cluster that is not started, with the sample's files in place of its own.
fn unpacked(sample: &str) -> Rig {
    let mut rig = Rig::new(3);
    rig.kill_store();
    _ = fs::remove_dir_all(rig.file("store"));
    samples::unpack(sample, &rig.file(""));
    let build = rig.cli(&["build"]).unwrap();
    for config in &mut rig.configs {
        (config.cluster.shards, config.admit_build) = (Some(4), Some(build.trim().into()));
    }
    rig
}

/// The keys of the applied commands, and the pending commands.
fn commands_of(player: &api::Player) -> (Vec<[u8; 16]>, Vec<api::PendingCommand>) {
    let Commands { applied, pending, .. } = player.commands.clone().unwrap_or_default();
    (applied.iter().map(|it| it.key_hash).collect(), pending)
}

fn assert_has(rig: &Rig, players: &[api::Player]) {
    assert!(players.len() >= 12, "the sample has {} players", players.len());
    for stored in players {
        let found = rig.admin(0).player(stored.session).unwrap().expect("the player is there");
        assert!(found.state == stored.state, "player {} has another state", stored.session);
        assert!(found.tick >= stored.tick && !found.quarantined);
        assert_eq!(commands_of(&found), commands_of(stored));
    }
    assert_eq!(rig.admin(0).players(&[DELETED, KICKED]).unwrap(), []);
}

/// Nobody is told of a loss, and the new build's own data opens afterwards. No operator is asked,
/// unless the earlier `build` kept no record of the coordinator, by which its servers could vouch.
fn assert_opens_whole(rig: &mut Rig, build: &str) {
    let Expected { players, commands } =
        serde_json::from_slice(&fs::read(rig.file("expected.json")).unwrap()).unwrap();
    for needs_word in [build == "9de5545", false] {
        if needs_word {
            (0..3).for_each(|server| rig.start(server));
            let is_up = |server| rig.admin(server).status().is_ok();
            wait_until("all are up", || (0..3).all(is_up));
            // The sample's servers had other addresses, so their processes might still run there.
            rig.cli(&["resume", "--yes", "--absent-are-stopped"]).unwrap();
        } else {
            rig.start_all();
        }
        assert_has(rig, &players);
        let outcomes = rig.admin(1).command_outcomes(&commands).unwrap();
        for (command, outcome) in commands.iter().zip(outcomes) {
            let key = hash_key(&command.key).to_le_bytes();
            let own = players.iter().filter(|it| it.session == command.session);
            let is_pending = own.flat_map(|it| commands_of(it).1).any(|it| it.key_hash == key);
            let right = if is_pending { CommandOutcome::Pending } else { CommandOutcome::Applied };
            assert_eq!(outcome, right, "{command:?}");
        }
        rig.stop_all();
    }
    rig.start_all();
    rig.admin(2).send_command(DELETED, &teleport("applied", 0.0)).unwrap();
    assert_eq!(rig.admin(2).player(DELETED).unwrap(), None);
    for stored in &players {
        let seen = Player::playing(&rig.admin(2), stored.session).seen();
        assert!(seen.status == Status::Playing && seen.tick > stored.tick);
        // One of them has never played, and nothing says that its account is new.
        let has_played = !commands_of(stored).0.is_empty();
        assert!(!(has_played && seen.told_of_loss), "player {} is told of a loss", stored.session);
    }
}

/// Twelve players' last visits are only on the disks.
fn disks_and_embedded_stores_open(build: &str) {
    let mut rig = unpacked(&format!("{build}-embedded"));
    rig.start_store();
    assert_opens_whole(&mut rig, build);
}

fn etcd_and_postgres_open(build: &str) {
    let mut rig = unpacked(&format!("{build}-etcd-postgres"));
    let (etcd, database) = samples::load_etcd_and_postgres(&rig.file(""));
    for config in &mut rig.configs {
        (config.coordinator, config.store) = (etcd.config(0), database.config(&[&database]));
    }
    rig.secrets.store_password = Some(PASSWORD.into());
    rig.write_secrets();
    assert_opens_whole(&mut rig, build);
}

fn backup_restores(build: &str) {
    let sample = unpacked(&format!("{build}-embedded"));
    let backup = fs::read_to_string(sample.file("backup.jsonl")).unwrap();
    drop(sample);
    let rig = Rig::started(2);
    fs::write(rig.file("backup.jsonl"), &backup).unwrap();
    rig.cli(&["restore", "backup.jsonl"]).unwrap();
    let players =
        backup.lines().filter_map(|it| it.strip_prefix(r#"{"player":"#)?.strip_suffix('}'));
    let players = players.map(|it| serde_json::from_str::<api::Player>(it).unwrap());
    assert_has(
        &rig,
        &Vec::from_iter(players.filter(|it| ![DELETED, KICKED].contains(&it.session))),
    );
}

#[test]
fn the_disks_and_embedded_stores_of_9de5545_open() {
    disks_and_embedded_stores_open("9de5545");
}

#[test]
fn the_disks_and_embedded_stores_of_f130a716_open() {
    disks_and_embedded_stores_open("f130a716");
}

#[test]
fn the_disks_and_embedded_stores_of_9f52cbd2_open() {
    disks_and_embedded_stores_open("9f52cbd2");
}

#[test]
fn the_disks_and_embedded_stores_of_5205a21d_open() {
    disks_and_embedded_stores_open("5205a21d");
}

#[test]
fn the_disks_and_embedded_stores_of_04a29ea8_open() {
    disks_and_embedded_stores_open("04a29ea8");
}

#[test]
fn the_etcd_and_postgres_of_9de5545_open() {
    etcd_and_postgres_open("9de5545");
}

#[test]
fn the_etcd_and_postgres_of_f130a716_open() {
    etcd_and_postgres_open("f130a716");
}

#[test]
fn the_etcd_and_postgres_of_9f52cbd2_open() {
    etcd_and_postgres_open("9f52cbd2");
}

#[test]
fn the_etcd_and_postgres_of_5205a21d_open() {
    etcd_and_postgres_open("5205a21d");
}

#[test]
fn the_etcd_and_postgres_of_04a29ea8_open() {
    etcd_and_postgres_open("04a29ea8");
}

#[test]
fn a_backup_of_9de5545_restores() {
    backup_restores("9de5545");
}

#[test]
fn a_backup_of_f130a716_restores() {
    backup_restores("f130a716");
}

#[test]
fn a_backup_of_9f52cbd2_restores() {
    backup_restores("9f52cbd2");
}

#[test]
fn a_backup_of_5205a21d_restores() {
    backup_restores("5205a21d");
}

#[test]
fn a_backup_of_04a29ea8_restores() {
    backup_restores("04a29ea8");
}
