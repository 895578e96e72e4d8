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
