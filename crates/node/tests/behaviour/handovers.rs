//! Handovers that an outage of the coordinator cuts short.

use surefoot_game::Era;
use surefoot_game::fixed::Rng;
use surefoot_node::map::{Claim, Placement, Proposal, Version};
use surefoot_node::settings::{Saved, Settings};
use surefoot_wire::{Epoch, ShardId};

use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::lasting_faults::{SECOND, add_absent_members, longest_pause, members};
use crate::pauses::run_apart;

/// Returns at the moment when the claim is written, with the old leader, the heir and the third.
pub fn begin_handover(cluster: &mut Cluster) -> [usize; 3] {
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
fn the_players_of_a_handover_do_not_wait_for_a_slow_coordinator() {
    let mut cluster = Cluster::playing();
    let [_, heir, _] = begin_handover(&mut cluster);
    (cluster.coordinator_is_down, cluster.lacks_coordinator[heir]) = (true, true);
    let pause = longest_pause(&mut cluster, SECOND, |_| {});
    // Each message takes a pass here.
    assert!(pause <= SECOND / 5, "a pause of {pause} passes");
}

/// Every server sees it. Afterwards, the writes of `last` land a little later than the others'.
fn stall_coordinator(cluster: &mut Cluster, last: usize) {
    cluster.coordinator_is_down = true;
    longest_pause(cluster, 4 * SECOND, |it| {
        let workers = it.servers.iter_mut().flat_map(|server| &mut server.worker);
        workers.for_each(|worker| worker.handle_slow_coordinator(it.now));
    });
    (cluster.coordinator_is_down, cluster.proposes_in_vain[last]) = (false, true);
    cluster.run(25);
    cluster.proposes_in_vain[last] = false;
    assert_plays_on(cluster);
}

#[test]
fn an_heir_is_not_deposed_for_a_stall_of_the_coordinator_that_all_have_seen() {
    let mut cluster = Cluster::playing();
    let [_, heir, _] = begin_handover(&mut cluster);
    let epoch = cluster.placement.1.claim.unwrap().epoch;
    stall_coordinator(&mut cluster, heir);
    assert_eq!(cluster.placement.1.latest_claim().unwrap().epoch, epoch);
}

#[test]
fn a_leader_keeps_its_shard_through_a_stall_of_the_coordinator_that_all_have_seen() {
    let mut cluster = Cluster::playing();
    let ([leader, _, leaving], claim) = (members(&cluster), cluster.placement.1.latest_claim());
    cluster.servers[leaving].worker.as_mut().unwrap().drain();
    stall_coordinator(&mut cluster, leader);
    assert_eq!(cluster.placement.1.latest_claim(), claim);
}

/// To vouch for the coordinator, an operator raises the era and the latest claim's epoch in one write.
#[test]
fn an_heir_does_not_undo_an_operators_era_of_which_only_the_old_leader_has_heard() {
    let mut cluster = Cluster::playing();
    let [_, heir, _] = begin_handover(&mut cluster);
    cluster.proposes_in_vain[heir] = true;
    cluster.run(20);
    let (expected, before) = cluster.placement.clone();
    let claim = before.claim.map(|it| Claim { epoch: Epoch(it.epoch.0 + 1), ..it });
    let placement = Placement { claim, ..before.in_era(Era(1)) };
    cluster.land(Proposal { shard: ShardId(0), expected, placement });
    (cluster.proposes_in_vain[heir], cluster.lacks_coordinator[heir]) = (false, true);
    cluster.run(100);
    assert_eq!((cluster.placement.1.era, cluster.placement.1.last_loss), (Era(1), Era(1)));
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
    let era = placement.era.next(0).unwrap();
    cluster.placement = (Version(version.0 + 1), placement.in_era(era));
    cluster.coordinator_is_down = false;
    cluster.run_until(|it| it.confirmed(0).unwrap().era() == era);
    assert_eq!((cluster.leader(), cluster.placement.1.claim), (heir, None));
}

/// The rival's claim lands late, and the heir plays on. Only it has not heard of a fourth member.
#[test]
fn an_accepted_loss_allows_for_the_lease_of_an_heir_whose_claim_was_displaced() {
    let mut cluster = Cluster::playing();
    let [old, heir, rival] = begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    assert_plays_on(&mut cluster);
    cluster.lacks_coordinator = [true; SERVERS];
    let is_rivals = |claim: Claim| usize::from(claim.by.worker.server.0) == rival;
    let late = cluster.lost_proposals.iter().find(|it| it.placement.claim.is_some_and(is_rivals));
    cluster.land(late.unwrap().clone());
    assert_eq!(cluster.leader(), rival);
    assert_plays_on(&mut cluster);

    let mut status = cluster.servers[rival].worker.as_ref().unwrap().status();
    [old, rival].iter().for_each(|it| status.servers[*it].loads[0].lease_quorum = 3);
    assert_eq!(status.servers[heir].loads[0].lease_quorum, 2);
    assert_eq!(status.too_few_for_any_lease(&cluster.placement.1), Some(1));
}

#[test]
fn an_heir_that_is_cut_off_with_the_old_leader_stops_before_their_loss_is_served() {
    for delay in (0..100).step_by(10) {
        let mut cluster = Cluster::<5>::new(Settings::default());
        cluster.run(200);
        let old = cluster.leader();
        cluster.servers[old].worker.as_mut().unwrap().drain();
        cluster.run_until(|it| it.placement.1.claim.is_some());
        let island = [old, cluster.leader()];
        cluster.coordinator_is_down = true;
        cluster.run(delay);

        let (version, placement) = cluster.placement.clone();
        cluster.placement = (Version(version.0 + 1), placement.with_loss_accepted(0, 2).unwrap());
        cluster.coordinator_is_down = false;
        cluster.lacks_coordinator = std::array::from_fn(|it| island.contains(&it));
        cluster.proposes_in_vain = cluster.lacks_coordinator;
        run_apart(&mut cluster, island, 3 * SECOND);
        assert!(cluster.placement.1.loss_accepted);
        let confirmed = cluster.confirmed(0);
        run_apart(&mut cluster, island, 5 * SECOND);
        assert!(!cluster.placement.1.loss_accepted);
        assert_eq!(cluster.confirmed(0), confirmed);
    }
}

/// One handover into an outage, and then faults at random. Returns whether play goes on once all is
/// well again, which it need not after two crashes.
fn plays_on_after_random_faults<const N: usize>(seed: u64) -> bool {
    let mut rng = Rng::new(seed);
    let mut draw = |below: usize| rng.between(0, below as i64 - 1) as usize;
    let saved = [Saved::Memory, Saved::Disk][draw(2)];
    let mut cluster = Cluster::<N>::new(Settings { saved, ..Settings::default() });
    cluster.run(100);
    let (trio, copies) = (members(&cluster), cluster.servers.each_ref().map(|it| it.disk.clone()));
    cluster.servers[trio[0]].worker.as_mut().unwrap().drain();
    cluster.run_until(|it| it.placement.1.claim.is_some());
    cluster.run(draw(4) as u8);
    cluster.coordinator_is_down = true;
    cluster.lacks_coordinator = std::array::from_fn(|_| draw(3) == 0);

    let mut frozen = [const { None }; N];
    let (mut cuts, mut spoilt_disks) = (Vec::new(), 0);
    for _ in 0..10 {
        let is_cut = |it: &Datagram| cuts.contains(&(it.from, it.to));
        let passes = [draw(5), draw(50), draw(200)][draw(3)];
        longest_pause(&mut cluster, passes as u32, |it| it.to_peers.retain(|it| !is_cut(it)));
        let server = trio[draw(3)];
        match draw(12) {
            0 => std::mem::swap(&mut frozen[server], &mut cluster.servers[server].worker),
            1 | 2 => cuts.push((ports(server).players, ports(trio[draw(3)]).peers)),
            3 => cuts.clear(),
            4 => cluster.coordinator_is_down ^= true,
            5 => cluster.lacks_coordinator[server] ^= true,
            6 => cluster.proposes_in_vain[server] ^= true,
            7 | 8 if !cluster.lost_proposals.is_empty() => {
                let late = cluster.lost_proposals.swap_remove(draw(cluster.lost_proposals.len()));
                cluster.land(late);
            }
            9 => cluster.players[1].log_in_again(cluster.now),
            10 => {
                frozen[server] = None;
                match draw(4) {
                    0 => cluster.stop(server),
                    1 => cluster.servers[server].disk = Default::default(),
                    2 if spoilt_disks == 0 => {
                        cluster.servers[server].disk = copies[server].clone();
                        spoilt_disks += 1;
                    }
                    _ => {}
                }
                cluster.start(server);
            }
            _ => {}
        }
    }

    for (server, worker) in frozen.into_iter().enumerate().filter(|(_, it)| it.is_some()) {
        cluster.servers[server].worker = worker;
    }
    cluster.coordinator_is_down = false;
    (cluster.lacks_coordinator, cluster.proposes_in_vain) = ([false; N], [false; N]);
    cluster.tell_of_members(None);
    longest_pause(&mut cluster, 5 * SECOND, |_| {});
    let plays = longest_pause(&mut cluster, SECOND, |_| {}) < SECOND / 2;
    for player in &cluster.players {
        assert_eq!(player.audit.findings().violations, [], "seed {seed}");
        assert_eq!(player.losses, 0, "seed {seed}");
    }
    plays || cluster.servers.iter().map(|it| it.starts - 1).sum::<u32>() > 1
}

#[test]
fn no_saved_move_is_lost_to_faults_that_strike_while_an_heir_acts() {
    for seed in 0..100 {
        assert!(plays_on_after_random_faults::<3>(seed), "seed {seed}");
        assert!(plays_on_after_random_faults::<5>(seed), "seed {seed}");
    }
}
