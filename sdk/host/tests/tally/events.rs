//! Rules in C that have events must announce them. Tally halts at every other step, and may check its ring.

use std::process::Command;

use surefoot::server::api::EventsRequest;

use crate::studio::{Studio, run, wait_until};
use crate::world::{Build, Fault, PLAYER, World};

/// Has a player emit one event and play on. Nobody may end or be quarantined.
fn after_an_event(macros: &str, fault: Fault) -> World {
    let studio = Studio::new();
    let mut world = World::of(Build::new(&studio, macros), studio);
    world.send(0, fault);
    let _playing = world.first.play(&world.admin);
    wait_until("it has played for a second", || {
        let player = world.admin.player(PLAYER).ok().flatten();
        player.is_some_and(|it| it.quarantined || it.tick.0 > 100)
    });
    assert!(!world.is_quarantined());
    assert_eq!(world.studio.servers_lost(), 0);
    world
}

fn assert_undisturbed(world: &World) {
    let answer = world.admin.events(&EventsRequest::default()).unwrap();
    assert_eq!((answer.events.len(), answer.gaps.len()), (1, 0));
    assert!(world.admin.status().unwrap().servers.iter().all(|it| it.member.incarnation.0 == 1));
}

#[test]
fn a_halt_makes_no_gap() {
    assert_undisturbed(&after_an_event("-DEVENTS=4", Fault::None));
}

#[test]
fn rules_that_check_their_unused_slots_are_shown_only_states_of_their_own() {
    assert_undisturbed(&after_an_event("-DEVENTS=4 -DALWAYS_CHECKS", Fault::None));
}

#[test]
fn so_are_rules_that_begin_to_check_them_in_play() {
    assert_undisturbed(&after_an_event("-DEVENTS=4", Fault::ChecksItsSlots));
}

#[test]
fn and_rules_that_would_loop_on_any_other() {
    assert_undisturbed(&after_an_event("-DEVENTS=4", Fault::LoopsOnItsSlots));
}

/// The command emits 1, and then every tenth step emits `each`, from the first on.
fn assert_gives_every_event(fault: Fault, each: &[u8]) {
    let world = after_an_event("-DEVENTS=4", fault);
    wait_until("it is offline", || world.admin.online().unwrap() == 0);
    let steps = u32::from_le_bytes(world.steps().try_into().unwrap());
    let answer = world.admin.events(&EventsRequest::default()).unwrap();
    let given = Vec::from_iter(answer.events.iter().map(|it| it.hex[0]));
    assert_eq!(given, [vec![1], each.repeat(steps.div_ceil(10) as usize)].concat());
    assert_eq!(answer.gaps, []);
}

#[test]
fn a_respawn_that_leaves_the_field_as_it_was_gives_its_event() {
    assert_gives_every_event(Fault::Respawns, &[1]);
}

#[test]
fn an_event_that_a_respawn_wipes_in_the_same_step_is_given() {
    assert_gives_every_event(Fault::Dies, &[2, 1]);
}

#[test]
fn rules_that_do_not_announce_their_events_are_neither_served_nor_staged() {
    let studio = Studio::new();
    let world = World::of(Build::new(&studio, "-DEVENTS=4"), studio);
    for (announces, advice) in [(-1, "Export the variable"), (0, "without announcing them")] {
        let build = world.build(&format!("-DEVENTS=4 -DANNOUNCES={announces}"));
        for words in ["serve", "stage", "patch"] {
            let printed = world.as_server(9, &build, words, if announces < 0 { 2 } else { 1 });
            assert!(
                printed.contains(advice) && printed.contains("surefoot_emitting("),
                "{printed}"
            );
        }
    }
}

/// The sample's rules were built with `-DANNOUNCES=-1`, and their events were guessed.
#[test]
fn what_5205a21d_stored_of_such_rules_opens_once_they_announce() {
    let mut studio = Studio::new();
    let sample = "testing/end-to-end/server/samples/5205a21d-tally-embedded.tar.gz";
    run(
        Command::new("tar").args(["--no-same-owner", "-xzf", sample, "-C"]).arg(studio.path("")),
        0,
    );
    let expected: serde_json::Value =
        serde_json::from_slice(&std::fs::read(studio.path("expected.json")).unwrap()).unwrap();
    let build = Build::new(&studio, "-DEVENTS=4");
    let admit = format!("admit_build={}", run(build.server().arg("build"), 0).trim());
    studio.settings.extend([admit, "cluster.shards=4".into(), "workers=2".into()]);
    let admin = studio.start(|| build.server(), 3);
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    let player = serde_json::to_value(admin.player(PLAYER).unwrap()).unwrap();
    assert_eq!(player["state"], expected["players"][0]["state"]);
    let unread = || admin.events(&EventsRequest::default()).unwrap().events;
    assert_eq!(serde_json::to_value(unread()).unwrap(), expected["events"]);
    assert_eq!(unread().len(), 2);

    admin.command(PLAYER, "after", &[0; 16]).unwrap();
    let _playing = build.play(&admin);
    wait_until("the pending command and the new one have emitted", || unread().len() == 4);
}
