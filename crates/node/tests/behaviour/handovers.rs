//! Handovers that an outage of the coordinator cuts short.

use surefoot_node::map::Version;

use crate::cluster::{Cluster, SERVERS, ports};
use crate::lasting_faults::{SECOND, add_absent_members, longest_pause, members};

/// Returns at the moment when the claim is written, with the old leader, the heir and the third.
fn begin_handover(cluster: &mut Cluster) -> [usize; 3] {
    cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
    cluster.run_until(|it| it.placement.1.claim.is_some());
    let (old, heir) = (members(cluster)[0], cluster.leader());
    [old, heir, SERVERS - old - heir]
}

#[track_caller]
fn assert_plays_on(cluster: &mut Cluster) {
    assert!(longest_pause(cluster, 4 * SECOND, |_| {}) <= 2 * SECOND);
    assert!(cluster.players.iter().all(|it| it.audit.findings().violations.is_empty()));
}

#[test]
fn a_handover_is_not_held_up_by_an_outage_of_the_coordinator() {
    let mut cluster = Cluster::playing();
    begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    assert_plays_on(&mut cluster);
}

#[test]
fn play_goes_on_whenever_the_outage_begins_and_whoever_hears_the_last_write() {
    for (passes, hearers) in (0..12).flat_map(|passes| (0..8).map(move |it| (passes, it))) {
        let mut cluster = Cluster::playing();
        begin_handover(&mut cluster);
        cluster.run(passes);
        cluster.coordinator_is_down = true;
        cluster.lacks_coordinator = std::array::from_fn(|server| hearers >> server & 1 == 0);
        assert_plays_on(&mut cluster);
        (cluster.coordinator_is_down, cluster.lacks_coordinator) = (false, [false; SERVERS]);
        assert_plays_on(&mut cluster);
        assert_eq!(cluster.placement.1.claim, None);
    }
}

#[test]
fn an_acting_leader_confirms_only_what_the_old_leader_holds_too() {
    let mut cluster = Cluster::playing();
    let [old, heir, _] = begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    assert_plays_on(&mut cluster);
    let is_to_old = |from, to| from == ports(heir).players && to == ports(old).peers;
    let cut = |it: &mut Cluster| it.to_peers.retain(|it| !is_to_old(it.from, it.to));
    assert!(longest_pause(&mut cluster, SECOND, cut) > SECOND - 5);

    cluster.servers[heir].worker = None;
    cluster.coordinator_is_down = false;
    assert_plays_on(&mut cluster);
}

/// Half of the members are absent, so only a follower's free renewals could have given it a lease.
#[test]
fn a_candidate_does_not_act_on_the_lease_that_it_had_as_a_follower() {
    let mut cluster = Cluster::playing();
    add_absent_members(&mut cluster, SERVERS);
    begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    assert!(longest_pause(&mut cluster, 2 * SECOND, |_| {}) > 2 * SECOND - 10);
}

#[test]
fn an_acting_leader_enters_a_new_era_and_is_named_in_it() {
    let mut cluster = Cluster::playing();
    let [_, heir, _] = begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    cluster.run(60);
    let (version, placement) = cluster.placement.clone();
    let era = placement.era.next(0);
    cluster.placement = (Version(version.0 + 1), placement.in_era(era));
    cluster.coordinator_is_down = false;
    cluster.run_until(|it| it.confirmed(0).unwrap().era() == era);
    assert_eq!((cluster.leader(), cluster.placement.1.claim), (heir, None));
}
