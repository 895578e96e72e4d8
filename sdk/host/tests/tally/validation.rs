//! States that a patch forbids, although it keeps the version.

use surefoot::server::api::{Page, Player, Restore};

use crate::studio::{Studio, wait_until};
use crate::world::{Build, FAR, Fault, NARROW, PLAYER, World};

#[test]
fn the_dry_run_tries_a_build_in_which_only_the_migration_differs() {
    let world = World::new();
    world.walk(1);
    world.patch(&world.build("-DVERSION=2"), &[], 0);
    let broken = world.build("-DVERSION=2 -DMIGRATES=0");
    for flags in [&["--dry-run"][..], &[]] {
        assert!(world.patch(&broken, flags, 1).contains("Player 1 fails (error): it is too old"));
    }
}

#[test]
fn a_patch_that_is_taken_back_has_quarantined_nobody() {
    let world = World::new();
    world.walk(FAR);
    let printed = world.patch(&world.build(NARROW), &["--quarantine", "--keep-closed"], 0);
    assert!(printed.contains("Player 1 fails"), "{printed}");
    world.patch(&world.first, &[], 0);
    assert!(world.visit(&world.first));
}

#[test]
fn nor_has_one_that_was_cut_short_between_its_reports_and_its_opening() {
    let world = World::new();
    world.walk(FAR);
    world.patch(&world.build(NARROW), &["--quarantine", "--keep-closed"], 0);
    let config = surefoot_coordinator::Config::embedded(world.studio.path("coordinator"));
    let coordinator = surefoot_coordinator::Coordinator::connect(&config, None).unwrap();
    let (_, planned) = coordinator.planned_quarantine().unwrap();
    let (by, last) = coordinator.read(|map| (*map.members.keys().next().unwrap(), map.last_report));
    coordinator.report_crash(by, last, &planned[0]).unwrap();
    world.patch(&world.first, &[], 0);
    assert!(world.visit(&world.first));
}

#[test]
fn the_way_back_frees_nobody_who_was_held_already() {
    let world = World::new();
    let narrow = world.build(NARROW);
    world.walk(FAR);
    world.patch(&narrow, &["--quarantine"], 0);
    wait_until("it is quarantined", || world.is_quarantined());
    world.patch(&world.build("-DLEVEL=99"), &["--quarantine", "--keep-closed"], 0);
    world.patch(&narrow, &[], 0);
    assert!(world.is_quarantined());
}

#[test]
fn the_dry_run_tries_the_commands_that_wait_for_a_deleted_player() {
    let world = World::new();
    let forgetful = world.build("-DVERSION=2 -DDROPS_COMMANDS");
    world.walk(1);
    world.admin.delete(PLAYER, "gone").unwrap();
    world.send(1, Fault::None);
    // In memory, and then in the store.
    for _ in 0..2 {
        let printed = world.patch(&forgetful, &["--dry-run"], 0);
        assert!(printed.contains("1 pending commands would be listed as lost"), "{printed}");
        wait_until("it is offline", || world.admin.online().unwrap() == 0);
    }
}

#[test]
fn a_third_build_is_tried_on_those_who_were_online_when_the_world_closed() {
    let world = World::new();
    let playing = world.first.play(&world.admin);
    world.send(FAR, Fault::None);
    wait_until("it has moved", || {
        let player = world.admin.player(PLAYER).unwrap().unwrap();
        player.commands.is_some_and(|it| it.pending.is_empty())
    });
    world.patch(&world.build("-DVERSION=2"), &["--keep-closed"], 0);
    drop(playing);
    let printed = world.patch(&world.build(&format!("-DVERSION=2 {NARROW}")), &[], 1);
    assert!(printed.contains("Player 1 fails"), "{printed}");
    world.patch(&world.build("-DVERSION=3"), &[], 0);
}

#[test]
fn a_new_cluster_of_a_stricter_build_refuses_an_earlier_builds_backup() {
    let mut world = World::new();
    world.walk(FAR);
    let backup = world.studio.path("all.jsonl");
    world.cli(&world.first, &format!("backup {}", backup.display()), 0);
    world.studio.stop();
    let studio = Studio::new();
    let new = World::of(Build::new(&studio, NARROW), studio);
    let printed = new.cli(&new.first, &format!("restore {}", backup.display()), 1);
    assert!(printed.contains("Player 1 could not play"), "{printed}");
}

#[test]
fn a_player_outside_the_new_level_is_quarantined_at_the_opening_until_it_is_teleported() {
    let world = World::new();
    let narrow = world.build(NARROW);
    world.walk(FAR);
    world.patch(&narrow, &["--quarantine", "--keep-closed"], 0);
    world.patch(&narrow, &[], 0);
    wait_until("it is quarantined", || world.is_quarantined());
    for (dx, plays) in [(-1, false), (-FAR, true)] {
        world.send(dx, Fault::None);
        world.admin.release(PLAYER, Default::default()).unwrap();
        assert_eq!(world.visit(&narrow), plays);
    }
}

#[test]
fn a_state_that_the_present_release_has_made_is_never_validated() {
    let mut world = World::new();
    let narrow = world.build(NARROW);
    world.patch(&narrow, &[], 0);
    world.send(FAR, Fault::None);
    assert!(world.visit(&narrow) && world.visit(&narrow));
    world.studio.stop();
    world.adopt(&narrow);
    world.studio.serve(|| narrow.server());
    assert!(world.visit(&narrow));
}

#[test]
fn a_restore_is_refused_if_the_level_has_shrunk_since_the_backup() {
    let world = World::new();
    let narrow = world.build(NARROW);
    world.walk(FAR);
    world.cli(&world.first, "backup all.jsonl", 0);
    world.walk(-FAR);
    world.patch(&narrow, &[], 0);
    assert!(world.cli(&narrow, "restore all.jsonl", 1).contains("Player 1 could not play"));
    assert!(world.visit(&narrow));
}

#[test]
fn a_cluster_that_adopts_a_store_remembers_that_the_game_was_patched() {
    let mut world = World::new();
    let narrow = world.build(&format!("-DVERSION=2 {NARROW}"));
    world.walk(FAR);
    let page = Page { after: None, skip_unreadable: false, deleted: true, bars: false };
    let shard = world.admin.cluster().unwrap().shard_of(PLAYER);
    let exported = world.admin.export(shard, page).unwrap().remove(0);
    world.cli(&world.first, "backup all.jsonl", 0);
    world.walk(-FAR);
    world.patch(&narrow, &[], 0);
    world.studio.stop();
    world.adopt(&narrow);
    world.studio.serve(|| narrow.server());

    let after = world.admin.status().unwrap().shards.iter().map(|it| it.era).max();
    world.cli(&narrow, "restore all.jsonl --quarantine", 0);
    assert!(world.is_quarantined());
    world.admin.release(PLAYER, Default::default()).unwrap();
    let import = |game_version| {
        world.admin.import(&[Player { game_version, ..exported.clone() }], Restore { after })
    };
    assert!(import(None).unwrap_err().to_string().contains("`game_version`"));
    assert_eq!(import(Some(2)).unwrap().saved, 1);
    assert!(!world.visit(&narrow));
}

#[test]
fn a_player_whom_a_waiting_teleport_frees_bars_no_patch_and_no_restore() {
    let world = World::new();
    let (narrow, narrower) = (world.build(NARROW), world.build("-DLEVEL=99"));
    world.walk(FAR);
    world.patch(&narrow, &["--quarantine"], 0);
    wait_until("it is quarantined", || world.is_quarantined());
    world.admin.release(PLAYER, Default::default()).unwrap();
    for (dx, code) in [(-1, 1), (-FAR, 0)] {
        world.send(dx, Fault::None);
        wait_until("the store has it", || {
            world.admin.players(&[PLAYER]).is_ok_and(|it| !it[0].online && !it[0].quarantined)
        });
        world.patch(&narrower, &["--dry-run"], code);
        world.cli(&narrow, &format!("backup {code}.jsonl"), 0);
        world.cli(&narrow, &format!("restore {code}.jsonl"), code);
    }
    assert!(world.visit(&narrow));
}
