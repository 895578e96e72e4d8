//! The simulator with four replicas to a shard. `surefoot-lab sim` replays a seed that fails here.

use std::ops::Range;

use skyreach::Skyreach;
use surefoot_sim::Fault::*;
use surefoot_sim::{Fault, Fixed, Simulator, Story, Summary};

fn check(story: Option<Story>, faults: Option<Vec<Fault>>, seeds: Range<u64>) -> Summary {
    let fixed = Fixed { story, faults, followers: Some(3), ..Fixed::default() };
    let summary = Simulator::<Skyreach>::new(fixed).sweep(seeds, 1);
    if let Some(failure) = summary.failures.values().next() {
        panic!("{failure}");
    }
    summary
}

#[test]
fn any_two_servers_may_crash_at_once() {
    let summary = check(Some(Story::Within), Some(vec![TwoCrashes]), 0..300);
    assert!(summary.simultaneous_crashes >= 300, "{summary}");
}

#[test]
fn two_crashes_lose_nothing_while_the_number_of_followers_changes() {
    for story in [Story::Within, Story::Beyond] {
        check(Some(story), Some(vec![ChangeFollowers, ChangeFollowers, TwoCrashes]), 0..100);
    }
}

#[test]
fn a_fault_within_one_zone_is_a_single_fault() {
    let faults = vec![ZoneCrash, ZoneCut, ZoneDeaf, ZoneMute, ZoneLossy, ZoneFlap];
    check(Some(Story::Within), Some(faults), 0..100);
}

#[test]
fn every_other_promise_holds_too() {
    check(None, None, 0..300);
}
