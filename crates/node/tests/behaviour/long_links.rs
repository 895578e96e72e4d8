//! Links with a long round trip, from the start or all of a sudden.

use std::collections::VecDeque;

use surefoot_game::fixed::Rng;
use surefoot_node::counters::Count;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram};
use crate::lasting_faults::SECOND;
use crate::strangers::{NO_CUT, play};

/// The first player's link.
struct Link {
    /// What is on its way up and down, each with the pass in which it left.
    ways: [VecDeque<(u32, Datagram)>; 2],
    pass: u32,
    rng: Rng,
}

impl Link {
    fn new(seed: u64) -> Link {
        Link { ways: Default::default(), pass: 0, rng: Rng::new(seed) }
    }

    fn play(&mut self, cluster: &mut Cluster, seconds: u32, lag_ms: u32, loses_half: bool) {
        play(cluster, seconds * SECOND, NO_CUT, |sent, arrived| {
            self.pass += 1;
            for (way, datagrams) in self.ways.iter_mut().zip([sent, arrived]) {
                let kept = datagrams.drain(..).filter(|_| !(loses_half && self.rng.one_in(2)));
                way.extend(kept.map(|it| (self.pass, it)));
                while let Some((_, it)) = way.pop_front_if(|it| it.0 + lag_ms / 20 <= self.pass) {
                    datagrams.push(it);
                }
            }
        });
    }
}

#[test]
fn no_input_is_dropped_on_a_clean_link_with_a_round_trip_of_up_to_two_seconds() {
    let outcomes = [200, 400, 460, 500, 600, 800, 1_000, 1_300, 1_500, 2_000].map(|lag_ms| {
        let (mut cluster, mut link) = (Cluster::playing(), Link::new(0));
        cluster.players.insert(0, Player::new(cluster.now, 2));
        link.play(&mut cluster, 12, lag_ms, false);
        let (fillers, tick) = (cluster.count(Count::Fillers), cluster.confirmed(0).unwrap());
        link.play(&mut cluster, 10, lag_ms, false);
        assert!(cluster.confirmed(0).unwrap().since(tick) >= 980, "at {lag_ms} ms");
        let logins = cluster.count(Count::Logins) - 3;
        (lag_ms, cluster.players[0].corrections, cluster.count(Count::Fillers) - fillers, logins)
    });
    assert!(outcomes.iter().all(|it| (it.1, it.2, it.3) == (0, 0, 0)), "{outcomes:?}");
}

#[test]
fn no_input_is_dropped_from_three_seconds_after_a_round_trip_has_risen_for_good() {
    let outcomes = [700, 860, 920, 1_000, 1_100, 1_200, 1_400].map(|lag_ms| {
        let (mut cluster, mut link) = (Cluster::playing(), Link::new(0));
        link.play(&mut cluster, 7, 40, false);
        link.play(&mut cluster, 3, lag_ms, false);
        let before = cluster.count(Count::Fillers);
        link.play(&mut cluster, 14, lag_ms, false);
        (lag_ms, cluster.count(Count::Fillers) - before)
    });
    assert!(outcomes.iter().all(|it| it.1 == 0), "{outcomes:?}");
}

#[test]
fn a_client_that_has_made_up_for_a_queue_loses_nothing_when_that_drains() {
    for (lag_ms, seconds) in [(1_000, 4), (1_200, 6), (1_600, 6), (2_000, 6)] {
        let (mut cluster, mut link) = (Cluster::playing(), Link::new(0));
        link.play(&mut cluster, 7, 40, false);
        link.play(&mut cluster, seconds, lag_ms, false);
        let before = cluster.count(Count::Fillers);
        link.play(&mut cluster, 14, 40, false);
        let harm = (cluster.count(Count::Fillers) - before, cluster.count(Count::Strikes));
        assert_eq!(harm, (0, 0), "after {lag_ms} ms");
    }
}

#[test]
fn a_jump_in_lag_costs_no_input_while_half_of_all_packets_are_lost() {
    let corrected = Vec::from_iter((0..100).filter(|seed| {
        let (mut cluster, mut link) = (Cluster::playing(), Link::new(*seed));
        for lag_ms in [0, 400, 0, 400] {
            link.play(&mut cluster, 4, lag_ms, true);
        }
        cluster.count(Count::Fillers) > 0
    }));
    assert_eq!(corrected, [0_u64; 0]);
}
