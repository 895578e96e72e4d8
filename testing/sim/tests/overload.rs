//! Overloads far beyond T6, and troubles that every server has at once.

use std::ops::Range;

use skyreach::Skyreach;
use surefoot_sim::{
    Bottleneck, Fixed, FixedNoise, FixedOverload, Onset, Simulator, Story, Trouble,
};

fn check(fixed: Fixed, seeds: Range<u64>) {
    let summary = Simulator::<Skyreach>::new(fixed).sweep(seeds, 1);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
}

fn check_overload(onset: Onset, short_of: Bottleneck, times: u8) {
    let overload =
        FixedOverload { short_of: Some(short_of), onset: Some(onset), times: Some(times) };
    check(Fixed { story: Some(Story::Overload), overload, ..Fixed::default() }, 0..4);
}

#[test]
fn servers_that_are_left_a_fifth_of_their_need_serve_what_fits_and_recover() {
    for short_of in [Bottleneck::Cpu, Bottleneck::Queue, Bottleneck::Policer] {
        check_overload(Onset::Cut, short_of, 5);
    }
}

#[test]
fn servers_behind_policers_at_a_twelfth_of_their_need_serve_what_fits_and_recover() {
    check_overload(Onset::Cut, Bottleneck::Policer, 12);
}

/// About half of the seeds show it, and any change of timing deals them anew.
fn check_known_cut(short_of: Bottleneck, times: u8, symptom: &str) {
    let overload =
        FixedOverload { short_of: Some(short_of), onset: Some(Onset::Cut), times: Some(times) };
    let fixed = Fixed { story: Some(Story::Overload), overload, ..Fixed::default() };
    let simulator = Simulator::<Skyreach>::new(fixed);
    for verdict in (0..24).map(|seed| simulator.run(seed).verdict()) {
        assert!(!verdict.contains(symptom), "deep-queue-stall: {verdict}");
    }
}

#[test]
#[should_panic(expected = "deep-queue-stall")]
fn a_queue_that_fills_slowly_does_not_stop_play() {
    check_known_cut(Bottleneck::QueueOut, 4, "of capacity");
}

#[test]
#[should_panic(expected = "deep-queue-stall")]
fn a_policer_at_a_third_of_the_need_brings_no_fillers() {
    check_known_cut(Bottleneck::PolicerIn, 3, "steps were fillers");
}

#[test]
fn a_crowd_that_logs_in_behind_a_full_link_does_not_stop_play() {
    check_overload(Onset::Crowd, Bottleneck::Queue, 6);
}

/// Logins that grow too freely stop play here, and too few leave some of the crowd unread at the end.
#[test]
fn a_crowd_of_twelve_times_capacity_neither_stops_play_nor_is_kept_out() {
    check_overload(Onset::Crowd, Bottleneck::Queue, 12);
}

#[test]
fn admission_keeps_a_crowd_from_making_the_first_players_late_on_a_full_link() {
    for short_of in [Bottleneck::Queue, Bottleneck::Policer] {
        check_overload(Onset::Admission, short_of, 3);
    }
}

#[test]
fn a_queue_that_passes_while_a_crowd_joins_does_not_keep_logins_closed() {
    check_overload(Onset::Dip, Bottleneck::Queue, 2);
}

#[test]
fn no_shard_moves_for_a_trouble_that_every_server_has() {
    for trouble in <Trouble as clap::ValueEnum>::value_variants() {
        check(
            Fixed { story: Some(Story::Shared), trouble: Some(*trouble), ..Fixed::default() },
            0..3,
        );
    }
}

#[test]
fn moves_make_a_noisy_fleet_less_late() {
    let late_share = |no_moves| {
        let (story, noisy) = (Some(Story::BadMachines), FixedNoise { noise: Some(1.0), no_moves });
        let fixed =
            Fixed { story, noisy, servers: Some(10), seconds: Some(25), ..Fixed::default() };
        let outcome = Simulator::<Skyreach>::new(fixed).run(1);
        assert!(outcome.breach.is_none(), "{}", outcome.verdict());
        outcome.noisy_play.expect("it was played to the end").late_share
    };
    let [with, without] = [false, true].map(late_share);
    assert!(with < 0.85 * without, "{with} with moves, and {without} without");
}

/// In these, a slow server has passes so long that its followers' acks wait for them.
#[test]
fn a_slow_server_takes_no_shard_when_it_is_busy_and_gives_some_up_when_it_is_late() {
    for seed in [1033, 1163, 1214] {
        check(Fixed { story: Some(Story::BadMachines), ..Fixed::default() }, seed..seed + 1);
    }
}
