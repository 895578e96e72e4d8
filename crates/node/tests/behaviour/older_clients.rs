//! Clients that know nothing of carrying, and cannot reach their leader.

use std::time::Duration;

use surefoot_game::fixed::Rng;
use surefoot_node::counters::Count;
use surefoot_wire::join::{Answer, Attempt, Body, Echo, Request};
use surefoot_wire::{Entropy, Kind};

use crate::carrying::{WAYS, assert_short, play_cut_off};
use crate::cluster::player::Player;
use crate::cluster::toy::TOY;
use crate::cluster::{Cluster, Datagram, ports};
use crate::detours::servers;
use crate::handovers::begin_handover;
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::strangers::play;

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

/// The first player is about to log in for the first time.
fn with_an_older_newcomer() -> Cluster {
    let mut cluster = with_older(0);
    let mut player = Player::new(cluster.now, 10);
    (player.is_older, player.is_uncarried) = (true, true);
    player.token.endpoints = members(&cluster)[..2].iter().map(|it| ports(*it).players).collect();
    player.log_in_again(cluster.now);
    cluster.players.insert(0, player);
    cluster
}

/// After its Challenge the leader answers nothing for 2 s, since it waits for the store.
#[test]
fn an_older_client_whose_leader_is_only_slow_to_welcome_it_is_not_carried() {
    let mut cluster = with_an_older_newcomer();
    let logins = cluster.count(Count::Logins);
    cluster.store.holds_answers = true;
    cluster.run(200);
    assert!(cluster.count(Count::Logins) == logins && cluster.count(Count::Carried) > 0);
    cluster.store.holds_answers = false;
    cluster.run(50);
    assert!(cluster.count(Count::Logins) == logins + 1 && is_direct(&cluster));
}

/// Its direct Joins are not kept waiting but dropped, so a carried one may be the first to succeed.
#[test]
fn an_older_client_that_logs_in_while_the_store_fails_is_not_carried() {
    for (passes, reads) in (100..250).step_by(5).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = with_an_older_newcomer();
        let logins = cluster.count(Count::Logins);
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([!reads; _], true);
        cluster.run(passes);
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([false; _], false);
        cluster.run(200);
        assert_eq!(cluster.count(Count::Logins), logins + 1);
        assert!(is_direct(&cluster), "after {passes} passes, with reads: {reads}");
    }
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
    let began = cluster.now;
    while cluster.count(Count::Logins) == logins {
        assert!(cluster.now - began <= Duration::from_secs(2), "it is not carried");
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

/// Its Challenge has come straight from the leader, and then the cut begins.
#[test]
fn a_cut_in_the_middle_of_its_login_does_not_keep_an_older_client_out() {
    for way in WAYS {
        let mut cluster = with_older(1);
        let leader = [cluster.leader()];
        cluster.players[0].log_in_again(cluster.now);
        let (key, mut is_challenged) = (cluster.players[0].token.key, false);
        while !is_challenged {
            play(&mut cluster, 1, (&[], way), |_, arrived| {
                let open = |it: &Datagram| Answer::open(&mut it.bytes.clone(), &key);
                let mut answers = arrived.iter().flat_map(open);
                is_challenged = answers.any(|(_, it)| matches!(it, Answer::Challenge { .. }));
            });
        }
        assert_short(play(&mut cluster, 8 * SECOND, (&leader, way), |_, _| {}));
    }
}

/// The stranger has recorded the Joins of an earlier login, and sends the followers one in 100 ms.
#[test]
fn joins_of_an_earlier_login_do_not_keep_an_older_client_from_being_carried() {
    for is_new in [false, true] {
        let mut cluster = with_older(1);
        let [leader, followers @ ..] = members(&cluster);
        let (mut earlier, mut joins) = (Player::new(cluster.now, 0), Vec::new());
        for seconds in 0..60 {
            earlier.play(cluster.now + Duration::from_secs(seconds), |_, it| joins.push(it));
        }
        if is_new {
            cluster.players[0].log_in_again(cluster.now);
        }
        let (from, mut pass) = (([10, 6, 6, 6], 1).into(), 0);
        assert_short(play(&mut cluster, 6 * SECOND, (&[leader], (true, true)), |sent, _| {
            for to in followers.map(|it| ports(it).players).into_iter().filter(|_| pass % 10 == 0) {
                sent.push(Datagram { from, to, bytes: joins[pass / 10].clone() });
            }
            pass += 1;
        }));
    }
}

/// Its carrier goes out of reach, and the leader or the other follower or both are left.
#[test]
fn an_older_client_leaves_a_carrier_that_it_can_reach_no_longer() {
    for (way, also) in WAYS.into_iter().flat_map(|way| [0, 1, 2].map(|it| (way, it))) {
        let mut cluster = with_older(1);
        let set @ [leader, carrier, other] = members(&cluster);
        assert_short(play(&mut cluster, 3 * SECOND, (&[leader, other], way), |_, _| {}));
        let pause = play(&mut cluster, 6 * SECOND, (&[carrier, set[also]], way), |_, _| {});
        assert!(pause <= 2 * SECOND, "{pause} passes with {way:?} and {also}");
    }
}

/// The longest pause of an older client whose packets take so many more passes to arrive.
fn pause_with_lag(lag: usize) -> u32 {
    let pauses = WAYS.map(|way| {
        let (mut cluster, mut late) = (with_older(1), vec![Vec::new(); lag]);
        let mut delay = |sent: &mut Vec<Datagram>, _: &mut Vec<Datagram>| {
            late.push(std::mem::take(sent));
            *sent = late.remove(0);
        };
        let leader = [cluster.leader()];
        play(&mut cluster, 3 * SECOND, (&[], way), &mut delay);
        play(&mut cluster, 6 * SECOND, (&leader, way), &mut delay)
    });
    pauses.into_iter().max().unwrap()
}

#[test]
fn an_older_client_with_a_round_trip_of_200_ms_is_carried_in_time() {
    assert_short(pause_with_lag(18));
}

#[test]
fn an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time() {
    let pause = pause_with_lag(28);
    assert!(pause < 3 * SECOND, "it is not carried at all");
    assert!(pause <= 2 * SECOND, "older-client-waits: a pause of {pause} passes");
}

#[test]
#[should_panic(expected = "older-client-waits")]
fn an_older_client_with_a_round_trip_of_400_ms_is_carried_in_time() {
    let pause = pause_with_lag(38);
    assert!(pause < 3 * SECOND, "it is not carried at all");
    assert!(pause <= 2 * SECOND, "older-client-waits: a pause of {pause} passes");
}

/// Only the leader at which it logged in knows its protocol.
#[test]
#[should_panic(expected = "older-client-waits")]
fn an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time_by_a_later_leader() {
    let (mut cluster, mut late) = (with_older(1), vec![Vec::new(); 28]);
    let mut delay = |sent: &mut Vec<Datagram>, _: &mut Vec<Datagram>| {
        late.push(std::mem::take(sent));
        *sent = late.remove(0);
    };
    let [_, heir, _] = begin_handover(&mut cluster);
    play(&mut cluster, 3 * SECOND, (&[], (true, true)), &mut delay);
    let pause = play(&mut cluster, 6 * SECOND, (&[heir], (true, true)), &mut delay);
    assert!(pause < 3 * SECOND, "it is not carried at all");
    assert!(pause <= 2 * SECOND, "older-client-waits: a pause of {pause} passes");
}

/// The server dies between the Reset and the Welcome, or near them.
#[test]
fn a_crash_while_an_older_client_looks_for_a_carrier_costs_it_one_more_pause_at_most() {
    for (nth, after) in (0..3).flat_map(|nth| (70..90).step_by(2).map(move |it| (nth, it))) {
        let mut cluster = with_older(1);
        let members = members(&cluster);
        let cut = (&members[..1], (true, true));
        play(&mut cluster, after, cut, |_, _| {});
        cluster.servers[members[nth]].worker = None;
        let pause = play(&mut cluster, 4 * SECOND, cut, |_, _| {});
        assert!(pause <= 2 * SECOND, "{pause} passes with {nth} and {after}");
    }
}

#[test]
#[should_panic(expected = "older-client-waits")]
fn an_older_client_that_can_reach_no_replica_is_carried_in_time() {
    let mut cluster = servers::<4>();
    let player = &mut cluster.players[0];
    (player.is_older, player.is_uncarried) = (true, true);
    player.log_in_again(cluster.now);
    cluster.run(200);
    let replicas = members(&cluster);
    let pause = play(&mut cluster, 8 * SECOND, (&replicas, (true, true)), |_, _| {});
    assert!(pause < 4 * SECOND, "it is not carried at all");
    assert!(pause <= 2 * SECOND, "older-client-waits: a pause of {pause} passes");
}

/// This client follows the protocol's page, and keeps nothing of a Redirect but its first endpoint. It
/// tries one of its five endpoints in 150 ms, and only the leader is out of reach.
fn passes_to_log_in(mut pick: impl FnMut(usize) -> usize) -> u32 {
    let mut cluster = servers::<5>();
    let (player, leader) = (Player::new(cluster.now, 10), ports(cluster.leader()).players);
    let (key, mut entropy, mut cookie) = (player.token.key, Entropy::new([1; 32]), None);
    let welcomed_after = (0..4 * SECOND).find(|pass| {
        let mut to = (pass % 15 == 0).then(|| ports(pick(*pass as usize / 15)).players);
        for mut it in cluster.to_strangers.drain(..) {
            match Answer::open(&mut it.bytes, &key).map(|(_, answer)| answer) {
                Ok(Answer::Redirect { route, .. }) => to = Some(route.endpoints[0]),
                Ok(Answer::Challenge { cookie: new, .. }) => {
                    (to, cookie) = (Some(it.from), Some(new))
                }
                Ok(Answer::Welcome { .. }) => return true,
                _ => {}
            }
        }
        if let Some(to) = to.filter(|to| *to != leader) {
            let (echo, mut bytes) = (Echo { attempt: Attempt(1), sent_ms: 0 }, Vec::new());
            let body = Body { cookie, resumes: None, unanswered_route: None };
            Request::new(echo, TOY.identity(), None, player.token.sealed).write(
                body,
                &key,
                &mut entropy,
                &mut bytes,
            );
            cluster.from_players.push(Datagram { from: player.address, to, bytes });
        }
        cluster.run(1);
        false
    });
    welcomed_after.expect("it is not carried at all")
}

#[test]
fn a_login_that_tries_each_endpoint_in_turn_is_carried_in_time() {
    let passes = passes_to_log_in(|nth| nth % 5);
    assert!(passes <= 2 * SECOND, "older-client-waits: a login of {passes} passes");
}

#[test]
fn logins_that_try_endpoints_at_random_are_carried_in_time() {
    let logins =
        (0..200).map(Rng::new).map(|mut rng| passes_to_log_in(|_| rng.between(0, 4) as usize));
    let late = logins.filter(|passes| *passes > 2 * SECOND).count();
    assert!(late <= 2, "{late} of 200 were late");
}

/// Its player is in memory, so it needs no store.
#[test]
fn a_cut_in_the_middle_of_its_login_does_not_keep_an_older_client_out_while_the_store_fails() {
    for way in WAYS {
        let mut cluster = with_older(1);
        cluster.store.is_away_for = [true; _];
        cluster.run(100);
        let leader = [cluster.leader()];
        cluster.players[0].log_in_again(cluster.now);
        let (key, mut is_challenged) = (cluster.players[0].token.key, false);
        while !is_challenged {
            play(&mut cluster, 1, (&[], way), |_, arrived| {
                let open = |it: &Datagram| Answer::open(&mut it.bytes.clone(), &key);
                let mut answers = arrived.iter().flat_map(open);
                is_challenged = answers.any(|(_, it)| matches!(it, Answer::Challenge { .. }));
            });
        }
        assert_short(play(&mut cluster, 8 * SECOND, (&leader, way), |_, _| {}));
    }
}
