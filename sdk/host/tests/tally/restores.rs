//! Restores of an earlier version's backup, whose states the migration has never met.

use surefoot::server::api::Player;

use crate::studio::wait_until;
use crate::world::{Build, FAR, Fault, NARROW, PLAYER, World};

/// It crashes on the player as the backup has it, but not as it is at the patch.
const FATAL: &str = "-DVERSION=2 -DMIGRATION_CRASHES";

/// A cluster that has been patched since the backup `all.jsonl`, and whose player has been migrated.
fn patched_since_a_backup(macros: &str, was_quarantined: bool) -> (World, Build) {
    let world = World::new();
    let mut old = world.first.clone();
    world.walk(FAR);
    if was_quarantined {
        old = world.build(NARROW);
        world.patch(&old, &["--quarantine"], 0);
        wait_until("it is quarantined", || world.is_quarantined());
    }
    world.cli(&old, "backup all.jsonl", 0);
    world.send(-FAR, Fault::None);
    world.admin.release(PLAYER, Default::default()).unwrap();
    assert!(world.visit(&old));
    let next = world.build(macros);
    world.patch(&next, &[], 0);
    assert!(world.visit(&next));
    (world, next)
}

fn lose_a_server_to_the_check(world: &mut World, next: &Build) {
    let refusal = world.cli(next, "restore all.jsonl", 1);
    assert!(refusal.contains("cannot try the players"), "{refusal}");
    world.wait_for_losses(1);
    world.studio.restart_lost(|| next.server());
    let restarted = world.studio.client_of(0);
    wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
}

/// A leader that had met the crash would have reported the player itself.
fn assert_is_held_with_no_second_crash(world: &mut World) {
    let incident = world.admin.quarantine().unwrap().into_iter().find(|it| it.session == PLAYER);
    assert!(incident.as_ref().unwrap().message.contains("backup"), "{incident:?}");
    assert_eq!(world.studio.servers_lost(), 0);
}

#[test]
fn a_restore_does_not_run_again_a_migration_that_has_crashed_its_check() {
    let (mut world, next) = patched_since_a_backup(FATAL, false);
    lose_a_server_to_the_check(&mut world, &next);
    world.cli(&next, "restore all.jsonl --quarantine", 0);
    assert_is_held_with_no_second_crash(&mut world);
}

#[test]
fn a_player_whom_the_backup_has_in_quarantine_is_not_migrated_without_need() {
    let (mut world, next) = patched_since_a_backup(FATAL, true);
    world.cli(&next, "restore all.jsonl", 0);
    assert_is_held_with_no_second_crash(&mut world);
}

#[test]
fn if_a_pending_command_needs_that_migration_the_check_tries_it_first() {
    let (mut world, next) = patched_since_a_backup(FATAL, true);
    world.send(1, Fault::None);
    lose_a_server_to_the_check(&mut world, &next);
    world.cli(&next, "restore all.jsonl", 0);
    assert_is_held_with_no_second_crash(&mut world);
}

#[test]
fn a_player_who_is_restored_in_quarantine_keeps_its_pending_command() {
    let (world, next) = patched_since_a_backup("-DVERSION=2", true);
    world.send(1, Fault::None);
    world.cli(&next, "restore all.jsonl", 0);
    let player = world.admin.player(PLAYER).unwrap().unwrap();
    assert!(player.quarantined);
    assert_eq!(player.commands.unwrap().pending.len(), 1);
}

#[test]
fn the_check_loses_no_command_that_the_present_version_would_drop() {
    let world = World::new();
    world.walk(1);
    let saved = world.admin.player(PLAYER).unwrap().unwrap();
    world.send(1, Fault::None);
    world.patch(&world.build("-DVERSION=2 -DDROPS_COMMANDS"), &[], 0);
    let saved = Player { quarantined: true, game_version: Some(1), ..saved };
    assert!(world.admin.try_players(&[saved]).unwrap().is_empty());
    world.patch(&world.build("-DVERSION=3"), &[], 0);
    let player = world.admin.player(PLAYER).unwrap().unwrap();
    assert_eq!(player.commands.unwrap().pending.len(), 1);
}

#[test]
fn the_check_tries_the_commands_that_a_backup_has_pending() {
    let mut world = World::new();
    // The migration of commands crashes on this one.
    world.send(13, Fault::None);
    world.cli(&world.first, "backup all.jsonl", 0);
    assert!(world.visit(&world.first));
    let next = world.build("-DVERSION=2 -DDROPS_COMMANDS");
    world.patch(&next, &[], 0);
    assert!(world.visit(&next));
    lose_a_server_to_the_check(&mut world, &next);
    world.cli(&next, "restore all.jsonl --quarantine", 0);
    assert_is_held_with_no_second_crash(&mut world);
}
