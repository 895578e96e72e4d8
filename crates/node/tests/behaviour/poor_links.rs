//! Players whose own links lose packets.

use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_game::fixed::Rng;
use surefoot_node::counters::Count;
use surefoot_wire::Kind;

use crate::cluster::{Cluster, Datagram, ports};
use crate::lasting_faults::SECOND;

#[test]
fn a_short_link_that_loses_half_of_its_packets_costs_no_input() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (player, mut rng) = (cluster.players[0].address, Rng::new(1));
    for _ in 0..120 * SECOND {
        cluster.from_players.retain(|it| it.from != player || rng.between(0, 1) == 0);
        cluster.players[0].held = (rng.between(0, 1) == 0).then(Vec::new);
        cluster.run(1);
    }
    assert_eq!(cluster.count(Count::Fillers), 0);
}

#[test]
fn inputs_that_a_probe_has_overtaken_are_still_applied() {
    let mut cluster = Cluster::playing();
    let (player, owner) = (cluster.players[0].address, ports(cluster.leader()));
    let mut held = Vec::new();
    let is_probe = |it: &Datagram| Kind::of(&it.bytes) == Ok(Kind::Probe);
    // A burst takes all of its packets, until it probes the owner.
    while !held.last().is_some_and(is_probe) {
        let its_own = cluster.from_players.extract_if(.., |it| it.from == player);
        held.extend(its_own.filter(|it| it.to == owner.players));
        cluster.run(1);
    }
    // Only that probe and the packet before it get through, and jitter swaps them.
    let before = cluster.confirmed(0);
    cluster.from_players.retain(|it| it.from != player);
    cluster.from_players.extend(held.into_iter().rev().take(2));
    for _ in 0..8 {
        cluster.run(1);
        cluster.from_players.retain(|it| it.from != player);
    }
    assert!(cluster.confirmed(0) > before);
}

#[test]
fn inputs_that_did_not_fit_into_the_probe_that_overtook_them_are_still_applied() {
    let mut cluster = Cluster::playing();
    let (player, owner) = (cluster.players[0].address, ports(cluster.leader()));
    let is_probe = |it: &Datagram| Kind::of(&it.bytes) == Ok(Kind::Probe);
    // It hears nothing, so its unconfirmed inputs outgrow a probe, although the owner has them all.
    cluster.players[0].held = Some(Vec::new());
    for nth in 0..40 {
        cluster.players[0].input = Some([nth, !nth, 3 * nth]);
        cluster.from_players.retain(|it| it.from != player || it.to == owner.players);
        cluster.run(1);
    }
    // Jitter holds its next Input up until a probe has passed.
    let mut held = Vec::new();
    while held.iter().all(is_probe) || !held.last().is_some_and(is_probe) {
        let its_own = cluster.from_players.extract_if(.., |it| it.from == player);
        held.extend(its_own.filter(|it| it.to == owner.players));
        cluster.run(1);
    }
    cluster.from_players.retain(|it| it.from != player);
    cluster.from_players.extend(held.into_iter().rev());
    // Then its link fails. The other player's inputs are lost too, so as not to be counted.
    cluster.from_players.retain(|it| it.from == player);
    let before = cluster.count(Count::Inputs);
    cluster.run(1);
    assert!(cluster.count(Count::Inputs) > before);
}

/// A stranger has every packet of a player whose last Inputs were lost and whose probes were not. The
/// player is gone. Returns the inputs applied, and the passes until its session rests.
fn after_probes_alone(replays: u32) -> (u64, u32) {
    let mut cluster = Cluster::playing();
    let (player, stranger) = (cluster.players[0].address, ([10, 9, 9, 9], 1).into());
    let is_probe = |it: &Datagram| Kind::of(&it.bytes) == Ok(Kind::Probe);
    let owner = ports(cluster.leader()).players;
    cluster.players.truncate(1);
    // It hears nothing, so its unconfirmed inputs outgrow a probe.
    cluster.players[0].held = Some(Vec::new());
    let mut recorded = Vec::new();
    for nth in 0..52 {
        cluster.players[0].input = Some([nth, !nth, 3 * nth]);
        recorded.extend(cluster.from_players.iter().cloned());
        cluster.from_players.retain(|it| it.to == owner && (nth < 40 || is_probe(it)));
        cluster.run(1);
    }
    recorded.truncate(recorded.iter().rposition(|it| is_probe(it) && it.to == owner).unwrap());
    recorded.retain(|it| it.from == player && !is_probe(it));
    cluster.players.clear();
    cluster.from_players.clear();
    let mut passes = 0;
    while crate::offline::read(&mut cluster, SessionId(0)).online {
        assert!(passes < 10 * SECOND, "it is kept alive");
        for it in recorded.iter().filter(|_| passes < replays) {
            let copies = [stranger, player].map(|from| Datagram { from, ..it.clone() });
            cluster.from_players.extend(copies);
        }
        cluster.run(1);
        passes += 1;
    }
    assert_eq!([Count::AddressChanges, Count::Strikes].map(|it| cluster.count(it)), [0, 0]);
    // Once the session rests, it has no connection.
    let is_reset = |it: &Datagram| Kind::of(&it.bytes) == Ok(Kind::Reset);
    assert!(cluster.to_strangers.iter().filter(|it| it.to == stranger).all(is_reset));
    (cluster.count(Count::Inputs), passes)
}

#[test]
fn replays_of_overtaken_inputs_are_applied_once_get_no_state_and_keep_nobody_online() {
    let [never, once, always] = [0, 1, u32::MAX].map(after_probes_alone);
    assert!(once.0 > never.0, "{once:?} {never:?}");
    assert_eq!((always, once.1), (once, never.1));
}

/// Two of a player's packets are lost, the third gets through, and then its link fails. Returns how
/// many of the inputs that it had made by then were not applied.
fn lost_to_a_short_burst(is_throttled: bool) -> u64 {
    let mut cluster = Cluster::playing();
    // A new link is expected to lose bursts, and this one is to have lost none.
    (0..6).for_each(|_| cluster.run(100));
    cluster.servers.iter_mut().for_each(|it| it.pass.backlogged = is_throttled);
    cluster.run(60);
    let player = cluster.players[0].address;
    let mut next_packet = |is_lost: bool| {
        cluster.from_players.retain(|it| it.from == player);
        while cluster.from_players.is_empty() {
            cluster.run(1);
            cluster.from_players.retain(|it| it.from == player);
        }
        let (newest, _) = cluster.players[0].client.predicted().unwrap();
        cluster.from_players.retain(|_| !is_lost);
        cluster.run(1);
        (newest, cluster.count(Count::Inputs))
    };
    let [before, .., after] = [false, true, true, false].map(&mut next_packet);
    after.0.since(before.0) - (after.1 - before.1)
}

#[test]
#[should_panic(expected = "throttle-homes-drops")]
fn a_short_burst_just_before_a_link_fails_costs_no_more_inputs_in_a_throttle() {
    assert_eq!(lost_to_a_short_burst(false), 0);
    assert_eq!(lost_to_a_short_burst(true), 0, "throttle-homes-drops");
}

#[test]
fn a_new_leader_does_not_take_what_went_to_the_old_one_for_a_burst() {
    fn bytes_sent(cluster: &mut Cluster) -> usize {
        (0..3).for_each(|_| cluster.run(200));
        let player = cluster.players[0].address;
        let pass = |nth: u8| {
            cluster.players[0].input = Some([nth, !nth, nth.wrapping_mul(3)]);
            cluster.run(1);
            let its_own = cluster.from_players.iter().filter(|it| it.from == player);
            its_own.map(|it| it.bytes.len()).sum::<usize>()
        };
        (0..200).map(pass).skip(50).sum()
    }
    let mut cluster = Cluster::playing();
    cluster.players[0].delay = Duration::from_millis(150);
    cluster.run(200);
    let before = bytes_sent(&mut cluster);
    cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
    let after = bytes_sent(&mut cluster);
    assert!(10 * after <= 11 * before, "{after} bytes against {before}");
}

#[test]
fn a_player_who_hears_nothing_for_as_long_as_it_can_predict_loses_no_input() {
    for tenths in 20..=25 {
        let mut cluster = Cluster::playing();
        cluster.players[0].delay = Duration::from_millis(50);
        cluster.run(200);
        cluster.players[0].held = Some(Vec::new());
        (0..tenths * SECOND / 10).for_each(|_| cluster.run(1));
        cluster.players[0].held = None;
        cluster.run(200);
        assert_eq!(cluster.count(Count::Fillers), 0, "after {tenths} tenths of a second");
    }
}
