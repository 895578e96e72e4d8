//! Fleets that shrink and grow. `surefoot-lab sim` replays a seed that fails here.

use std::ops::Range;

use skyreach::Skyreach;
use surefoot_sim::Fault::*;
use surefoot_sim::{Fault, Fixed, Simulator, Story};

fn check(beside: &[Fault], seeds: Range<u64>) {
    let (story, faults) = (Some(Story::Beyond), Some([&[Shrink, Shrink], beside].concat()));
    let fixed = Fixed { story, faults, servers: Some(7), ..Fixed::default() };
    let summary = Simulator::<Skyreach>::new(fixed).sweep(seeds.clone(), 1);
    if let Some(failure) = summary.failures.values().next() {
        panic!("{failure}");
    }
    assert!(summary.departures >= seeds.end, "{summary}");
}

#[test]
fn servers_leave_and_return_among_crashes_and_cuts() {
    check(&[Crash, Split, LaggingWatch, CoordinatorOutage], 0..40);
}

#[test]
fn no_island_outlives_its_loss_by_a_quorum_that_has_shrunk() {
    check(&[Island, TroubledIsland, LaggingWatch], 0..40);
}

#[test]
fn no_old_coordinator_is_believed_because_servers_have_left() {
    check(&[OldCoordinator, CoordinatorRestart, StopAll], 0..40);
}
