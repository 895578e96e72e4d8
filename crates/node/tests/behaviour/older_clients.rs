//! Clients that know nothing of carrying, and cannot reach their leader.

use surefoot_node::counters::Count;
use surefoot_wire::Kind;

use crate::carrying::{WAYS, assert_short, play_cut_off};
use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, ports};
use crate::lasting_faults::{SECOND, longest_pause, members};

/// Ten players, of whom the first `count` are older.
fn with_older(count: usize) -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    for player in &mut cluster.players[..count] {
        (player.is_older, player.is_uncarried) = (true, true);
        player.log_in_again(cluster.now);
    }
    cluster.run(200);
    cluster
}

fn is_direct(cluster: &Cluster) -> bool {
    cluster.players[0].client.endpoint() == Some(ports(cluster.leader()).players)
}

#[test]
fn a_few_players_who_cannot_be_carried_do_not_wait_for_a_cut_to_end() {
    for count in [10, 3] {
        let mut cluster = with_older(count);
        let (placement, unreachable) = (cluster.placement.clone(), ports(cluster.leader()).players);
        let cut_off = Vec::from_iter(cluster.players[..count].iter().map(|it| it.address));
        assert_short(longest_pause(&mut cluster, 6 * SECOND, |it| {
            it.from_players.retain(|it| it.to != unreachable || !cut_off.contains(&it.from))
        }));
        assert_eq!(cluster.placement == placement, count == 3);
    }
}

#[test]
fn one_follower_within_reach_is_enough_for_an_older_client_to_play_on_or_log_in() {
    for (way, nth) in WAYS.into_iter().flat_map(|way| [0, 1, 2].map(|it| (way, it))) {
        for is_new in [false, true] {
            let mut cluster = with_older(1);
            let cut = [cluster.leader(), members(&cluster)[nth]];
            if is_new {
                cluster.players[0].log_in_again(cluster.now);
            }
            let pause = play_cut_off(&mut cluster, &cut, way);
            assert!(pause <= 2 * SECOND, "{pause} passes with {way:?}, {nth} and {is_new}");
            assert!(play_cut_off(&mut cluster, &cut, way) < 5);
        }
    }
}

#[test]
fn an_older_client_that_is_carried_follows_later_routes_and_outlives_any_server() {
    for dead in [None, Some(0), Some(1), Some(2)] {
        for is_mended in [false, true] {
            let mut cluster = with_older(1);
            let leader = [cluster.leader()];
            assert_short(play_cut_off(&mut cluster, &leader, (true, true)));
            match dead {
                Some(dead) => cluster.servers[dead].worker = None,
                None => cluster.placement.0.0 += 1,
            }
            let cut = if is_mended { &[][..] } else { &leader };
            let pause = play_cut_off(&mut cluster, cut, (true, true));
            assert!(pause <= 2 * SECOND, "{pause} passes with {dead:?} and {is_mended}");
            assert!(!is_mended || is_direct(&cluster));
        }
    }
}

/// After its Challenge the leader answers nothing for 2 s, as if it waited for the store.
#[test]
fn an_older_client_whose_leader_is_only_slow_to_welcome_it_is_not_carried() {
    let mut cluster = with_older(1);
    let leader = ports(cluster.leader()).players;
    cluster.players[0].token.endpoints = vec![leader, ports(members(&cluster)[1]).players];
    cluster.players[0].log_in_again(cluster.now);
    let (address, joins) = (cluster.players[0].address, std::cell::Cell::new(0));
    longest_pause(&mut cluster, 2 * SECOND, |it| {
        it.from_players.retain(|it| {
            let is_direct = (it.from, it.to) == (address, leader);
            let is_join = is_direct && Kind::of(&it.bytes) == Ok(Kind::Join);
            joins.set(joins.get() + u32::from(is_join));
            !is_join || joins.get() == 1
        })
    });
    cluster.run(50);
    assert!(is_direct(&cluster));
}

#[test]
fn a_client_that_takes_invitations_heeds_no_reset_that_is_meant_for_an_older_one() {
    let mut cluster = with_older(0);
    cluster.players[0].held = Some(Vec::new());
    cluster.run(90);
    let held = cluster.players[0].held.take().unwrap();
    let reset = held.iter().find(|it| Kind::of(it) == Ok(Kind::Reset)).unwrap();
    let (from, logins) = (ports(members(&cluster)[1]).players, cluster.count(Count::Logins));
    cluster.players[0].hear(cluster.now, from, reset);
    assert!(cluster.players[0].client.next_input_at(cluster.now).is_some());
    cluster.run(100);
    assert_eq!(cluster.count(Count::Logins), logins);
}

#[test]
fn a_client_that_knows_of_carriers_goes_back_from_one_that_it_has_not_asked_for() {
    let mut cluster = with_older(1);
    let (leader, logins) = ([cluster.leader()], cluster.count(Count::Logins));
    let address = cluster.players[0].address;
    cluster.players[0].log_in_again(cluster.now);
    while cluster.count(Count::Logins) == logins {
        cluster.from_players.retain(|it| (it.from, it.to) != (address, ports(leader[0]).players));
        cluster.run(1);
    }
    cluster.players[0].is_uncarried = false;
    assert_short(play_cut_off(&mut cluster, &leader, (true, true)));
    assert!(play_cut_off(&mut cluster, &[], (true, true)) < 5 && is_direct(&cluster));
    assert_eq!(cluster.count(Count::Logins), logins + 1);
}

/// Each would otherwise count as one more Redirect in vain, and then take a place among carried Joins.
#[test]
fn replays_of_a_join_that_does_not_ask_for_it_are_not_carried() {
    let mut cluster = with_older(0);
    let (mut player, mut bytes) = (Player::new(cluster.now, 10), Vec::new());
    player.play(cluster.now, |_, it| bytes = it);
    let join = Datagram { from: player.address, to: ports(members(&cluster)[1]).players, bytes };
    longest_pause(&mut cluster, SECOND, |it| it.from_players.push(join.clone()));
    assert!(cluster.to_strangers.len() > 50 && cluster.count(Count::Carried) == 0);
}
