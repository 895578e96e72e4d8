//! The protocol keeps its promises within small bounds, and breaks them without any one rule.
//!
//! With `--nocapture`, the tests print their counts of states and their counterexamples.

use stateright::{Checker, Model};
use surefoot_model::{Bounds, Disk, Flaw, Followers, Learners, Member, Protocol, Sizes, Step};

const LEAST: Bounds = Bounds {
    servers: 3,
    sizes: Sizes::UpToTwo,
    claims: 1,
    appends: 1,
    changes: 0,
    restarts: 0,
    resumes: true,
    learners: Learners::None,
    shortcuts: true,
};

fn holds(bounds: Bounds) {
    let checker = Protocol::new(bounds, None).unwrap().check();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(bounds: Bounds, flaw: Option<Flaw>) {
    let steps = Protocol::new(bounds, flaw).unwrap().counterexample();
    println!("{flaw:?}: {:?}", steps.expect("no run breaks a promise"));
}

#[test]
fn two_takeovers_a_change_and_a_restart_are_safe() {
    holds(Bounds { claims: 2, changes: 1, restarts: 1, ..LEAST });
}

#[test]
fn two_takeovers_and_two_restarts_are_safe() {
    holds(Bounds { claims: 2, restarts: 2, ..LEAST });
}

#[test]
fn three_takeovers_and_a_change_are_safe() {
    holds(Bounds { claims: 3, changes: 1, ..LEAST });
}

#[test]
fn two_restarts_and_two_changes_are_safe() {
    holds(Bounds { changes: 2, restarts: 2, ..LEAST });
}

#[test]
fn a_fourth_server_is_safe() {
    holds(Bounds { servers: 4, changes: 2, restarts: 1, ..LEAST });
}

#[test]
fn every_order_is_safe_without_shortcuts() {
    holds(Bounds { changes: 1, restarts: 1, shortcuts: false, ..LEAST });
    holds(Bounds { claims: 2, shortcuts: false, ..LEAST });
}

#[test]
fn fencing_one_follower_is_not_enough() {
    breaks(LEAST, Some(Flaw::FenceOneFollower));
}

#[test]
fn an_unsealed_disk_is_no_proof() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::TrustUnsealedDisks));
}

#[test]
fn a_seal_counts_only_for_the_next_incarnation() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::TrustOldSeal));
}

#[test]
fn a_resume_needs_disks_without_gaps() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::ResumeFromGaps));
}

#[test]
fn a_pending_change_needs_the_joint_rule() {
    breaks(Bounds { changes: 1, ..LEAST }, Some(Flaw::NoJointRule));
}

#[test]
fn a_proposal_must_wait_for_its_members() {
    breaks(Bounds { changes: 1, ..LEAST }, Some(Flaw::ProposeEarly));
}

#[test]
fn a_restarted_server_must_not_count_at_once() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::RestartCountsAtOnce));
}

#[test]
fn a_pull_must_reach_the_position_that_was_answered() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::UncheckedPull));
}

#[test]
fn a_candidate_that_is_not_named_needs_the_old_leader() {
    breaks(Bounds { claims: 2, shortcuts: false, ..LEAST }, Some(Flaw::ActWithoutOldLeader));
}

#[test]
fn a_candidate_that_is_not_named_needs_an_old_voter() {
    breaks(Bounds { claims: 2, learners: Learners::Any, ..LEAST }, Some(Flaw::ActWithoutOldVoter));
}

#[test]
fn any_follower_may_be_a_learner() {
    holds(Bounds { claims: 2, changes: 1, learners: Learners::Any, ..LEAST });
    holds(Bounds { changes: 2, restarts: 1, learners: Learners::Any, ..LEAST });
}

#[test]
fn a_learners_ack_must_not_count() {
    breaks(Bounds { learners: Learners::Any, ..LEAST }, Some(Flaw::LearnerCommits));
}

#[test]
fn voters_outside_the_leaders_zone_make_a_zone_one_failure() {
    holds(Bounds { claims: 2, changes: 1, restarts: 1, learners: Learners::ByZone, ..LEAST });
    holds(Bounds { servers: 4, changes: 2, restarts: 1, learners: Learners::ByZone, ..LEAST });
}

#[test]
fn a_voter_must_not_share_the_leaders_zone() {
    breaks(Bounds { learners: Learners::ByZone, ..LEAST }, Some(Flaw::VoterInLeadersZone));
}

/// The search that found this run takes most of a minute, so the test only replays it.
#[test]
fn a_refilled_disk_must_not_vouch_for_its_predecessor() {
    use Step::*;
    let followers = Followers::One(Member { server: 1, incarnation: 0 });
    let run = [
        Claim { by: 0 },
        Fence { epoch: 1, to: 0 },
        Lead { epoch: 1 },
        Deliver { epoch: 1, to: 1, len: 2 },
        Propose { epoch: 1, followers },
        Land { epoch: 1 },
        Learn { epoch: 1 },
        Append { epoch: 1 },
        Deliver { epoch: 1, to: 1, len: 3 },
        Save { epoch: 1 },
        // The leader stays away, and its follower's copy of the saved entry goes.
        Restart { server: 1, disk: Disk::Empty },
        // Late messages bring the empty disk into the active epoch, short of that entry.
        Deliver { epoch: 0, to: 1, len: 1 },
        Deliver { epoch: 1, to: 1, len: 2 },
        Claim { by: 1 },
        Fence { epoch: 2, to: 1 },
    ];
    let keeps_promise_after_leading = |flaw| {
        let protocol = Protocol::new(Bounds { claims: 2, restarts: 2, ..LEAST }, flaw).unwrap();
        let take = |state, &step| protocol.next_state(&state, step).unwrap();
        let fenced = run.iter().fold(protocol.init_states()[0], take);
        let led = protocol.next_state(&fenced, Resume { epoch: 2 })?;
        Some((protocol.property("saved stays saved").condition)(&protocol, &led))
    };
    assert_eq!(keeps_promise_after_leading(Some(Flaw::RefilledDiskVouches)), Some(false));
    assert_eq!(keeps_promise_after_leading(None), None);
}

#[test]
fn old_disks_on_every_server_are_safe() {
    holds(Bounds { restarts: 3, ..LEAST });
}

#[test]
fn a_false_word_is_beyond_the_protocol() {
    breaks(Bounds { restarts: 1, ..LEAST }, Some(Flaw::FalseWord));
}
