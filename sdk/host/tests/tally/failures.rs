//! Failures of the game's code that no guard sees directly, and stops at awkward moments.

use crate::studio::{Studio, wait_until};
use crate::world::{Build, Fault, PLAYER, World};

#[test]
fn a_crash_on_a_thread_of_the_games_ends_one_server_and_quarantines_its_player() {
    let mut world = World::new();
    world.send(0, Fault::CrashesInAJob);
    let _playing = world.first.play(&world.admin);
    wait_until("it is quarantined", || world.is_quarantined());
    assert!(world.admin.quarantine().unwrap()[0].message.contains("SIGABRT"));
    world.wait_for_losses(1);
    assert_eq!(world.studio.servers_lost(), 1);
}

#[test]
fn a_rescue_saves_a_player_on_whom_the_game_loops() {
    let mut studio = Studio::new();
    studio.settings.push("node.saved=disk".into());
    let build = Build::new(&studio, "-DVERSION=1");
    let mut world = World::of(build.clone(), studio);
    world.send(7, Fault::LoopsInARescue);
    let playing = build.play(&world.admin);
    wait_until("it plays", || world.steps() != [0; 4]);
    world.studio.crash();
    drop(playing);
    world.adopt(&build);
    let printed = world.as_server(0, &build, "save-disks old-0 old-1 old-2 old-3", 0);
    assert!(printed.contains("fails on player 1: it had not returned"), "{printed}");
    world.studio.serve(|| build.server());
    let saved = world.admin.players(&[PLAYER]).unwrap().remove(0);
    assert!(saved.quarantined && saved.state[0] == 7);
}

#[test]
fn a_stop_while_the_servers_wait_for_their_facts_leaves_their_disks_sealed() {
    let studio = Studio::new();
    let build = Build::new(&studio, "-DFACTS=1");
    let mut world = World::of(build.clone(), studio);
    world.walk(1);
    world.studio.stop();
    world.start_store();
    world.studio.freeze_store();
    world.studio.start(|| build.server(), 4);
    let config = surefoot_coordinator::Config::embedded(world.studio.path("coordinator"));
    let coordinator = surefoot_coordinator::Coordinator::connect(&config, None).unwrap();
    wait_until("all have registered", || {
        coordinator.read(|map| map.members.values().all(|it| it.incarnation.0 == 2))
    });
    (0..4).for_each(|server| world.studio.signal(server, "TERM"));
    world.studio.kill_store();
    world.start_store();
    world.wait_for_losses(4);
    world.studio.serve(|| build.server());
    assert!(world.visit(&build));
}

/// A new cluster of a version whose migration crashes on every player of the backup `all.jsonl`.
/// If the old cluster `was_patched` to that version, they are in quarantine there.
fn with_a_fatal_backup(was_patched: bool) -> (World, Build) {
    let mut world = World::new();
    let next = world.build("-DVERSION=2 -DMIGRATION_CRASHES");
    world.walk(1);
    if was_patched {
        world.patch(&next, &["--quarantine"], 0);
        wait_until("it is quarantined", || world.is_quarantined());
    }
    world.cli(&next, "backup all.jsonl", 0);
    world.studio.crash();
    for dir in ["store", "coordinator", "data-0", "data-1", "data-2", "data-3"] {
        std::fs::remove_dir_all(world.studio.path(dir)).unwrap();
    }
    world.studio.serve(|| next.server());
    (world, next)
}

#[test]
fn the_check_of_a_restore_tries_no_second_server_after_a_crash() {
    let (mut world, next) = with_a_fatal_backup(false);
    let refusal = world.cli(&next, "restore all.jsonl", 1);
    assert!(refusal.contains("cannot try the players"), "{refusal}");
    world.wait_for_losses(1);
    // The report is under a hash of the state, since the player may be sound as it is now.
    wait_until("it is reported", || world.admin.quarantine().is_ok_and(|all| all.len() == 1));
    assert_eq!(world.studio.servers_lost(), 1);
}

#[test]
fn a_read_does_not_migrate_a_player_who_was_restored_in_quarantine() {
    let (world, next) = with_a_fatal_backup(true);
    world.cli(&next, "restore all.jsonl", 0);
    assert!(world.admin.players(&[PLAYER]).unwrap_err().to_string().contains("409"));
    let [incident] = world.admin.quarantine().unwrap().try_into().unwrap();
    assert!(incident.message.contains("backup"), "{incident:?}");
}
