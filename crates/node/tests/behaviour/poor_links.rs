//! Players whose own links lose packets.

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
