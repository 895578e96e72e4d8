//! Sound rules in C that announce no event. They halt at every other step, and most never reset their events.

use surefoot::server::api::EventsRequest;

use crate::studio::{Studio, wait_until};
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
fn rules_that_assert_their_unused_slots_to_be_blank_are_shown_no_mark_there() {
    assert_undisturbed(&after_an_event("-DEVENTS=4 -DALWAYS_CHECKS", Fault::None));
}

#[test]
fn a_mark_that_crashes_only_in_play_ends_no_server_and_quarantines_nobody() {
    let world = after_an_event("-DEVENTS=4", Fault::ChecksItsSlots);
    wait_until("the event has come", || {
        world.admin.events(&EventsRequest::default()).is_ok_and(|it| it.events.len() == 1)
    });
}

#[test]
fn nor_does_one_that_makes_the_rules_loop() {
    after_an_event("-DEVENTS=4", Fault::LoopsOnItsSlots);
}

#[test]
fn the_other_marks_still_find_a_respawns_events() {
    let world = after_an_event("-DEVENTS=4", Fault::ChecksItsCount);
    let _playing = world.first.play(&world.admin);
    wait_until("many have come", || {
        world.admin.events(&EventsRequest::default()).is_ok_and(|it| it.events.len() > 15)
    });
}
