//! With three voters the protocol keeps its promises and survives any two crashes. Without any one
//! of the rules for them, it does not.

use stateright::Checker;
use surefoot_model::{Bounds, Flaw, Learners, Protocol, Sizes};

const THREE: Bounds = Bounds {
    servers: 4,
    sizes: Sizes::Three,
    claims: 1,
    appends: 1,
    changes: 0,
    restarts: 0,
    resumes: false,
    learners: Learners::None,
    shortcuts: true,
};
/// With shortcuts the last candidate is never named, so a handover takes two claims.
const HANDOVER: Bounds = Bounds { claims: 2, appends: 0, ..THREE };

fn holds(bounds: Bounds) {
    let checker = Protocol::new(bounds, None).unwrap().check();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(bounds: Bounds, flaw: Flaw, promise: &'static str) {
    let checker = Protocol::new(bounds, Some(flaw)).unwrap().check();
    println!("{flaw:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
}

#[test]
fn two_takeovers_are_safe() {
    holds(Bounds { claims: 2, ..THREE });
}

#[test]
fn any_two_crashes_leave_a_proof_during_a_handover() {
    holds(Bounds { restarts: 1, ..HANDOVER });
}

#[test]
fn any_two_crashes_leave_a_proof_while_a_fifth_server_replaces_a_follower() {
    holds(Bounds { servers: 5, changes: 1, restarts: 1, ..THREE });
}

#[test]
fn a_leader_may_change_between_any_numbers_of_followers() {
    holds(Bounds { sizes: Sizes::UpToThree, changes: 2, ..THREE });
    holds(Bounds { sizes: Sizes::UpToThree, changes: 1, restarts: 1, ..THREE });
}

#[test]
fn one_voter_of_three_may_share_the_leaders_zone() {
    holds(Bounds { servers: 5, changes: 1, learners: Learners::ByZone, ..THREE });
}

#[test]
fn one_ack_of_three_is_not_enough() {
    breaks(THREE, Flaw::OneAckOfThree, "saved stays saved");
}

#[test]
fn fencing_one_voter_of_three_is_not_enough() {
    breaks(THREE, Flaw::FenceOneFollower, "saved stays saved");
}

#[test]
fn a_set_must_not_be_named_before_a_quorum_of_it_has_the_epoch() {
    breaks(HANDOVER, Flaw::NameWithoutQuorum, "saved stays saved");
}

#[test]
fn a_set_must_not_shrink_for_a_straggler() {
    breaks(HANDOVER, Flaw::ShrinkForStraggler, "any two crashes leave a proof");
}

#[test]
fn a_stragglers_answer_must_count() {
    breaks(HANDOVER, Flaw::StragglerIsStranger, "any two crashes leave a proof");
}

#[test]
fn a_restarted_server_must_not_pass_for_a_straggler() {
    breaks(Bounds { restarts: 1, ..THREE }, Flaw::RestartPassesForStraggler, "saved stays saved");
}
