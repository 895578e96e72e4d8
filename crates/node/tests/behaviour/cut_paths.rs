//! Cuts between a player and its leader that come at an awkward moment, or on a long path.

use std::time::Duration;

use surefoot_node::counters::Count;
use surefoot_wire::join::Answer;

use crate::carrying::{WAYS, assert_short, warmed_up};
use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, ports};
use crate::handovers::begin_handover;
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::strangers::play;

#[test]
fn replays_of_a_join_that_does_not_ask_for_it_are_not_carried() {
    let mut cluster = warmed_up();
    let (mut player, mut bytes) = (Player::new(cluster.now, 10), Vec::new());
    player.play(cluster.now, |_, it| bytes = it);
    let join = Datagram { from: player.address, to: ports(members(&cluster)[1]).players, bytes };
    longest_pause(&mut cluster, SECOND, |it| it.from_players.push(join.clone()));
    assert!(cluster.to_strangers.len() > 50 && cluster.count(Count::Carried) == 0);
}

/// The first player's Challenge comes straight from the leader, and then the cut begins.
fn log_in_across_a_cut(cluster: &mut Cluster, way: (bool, bool)) {
    let leader = [cluster.leader()];
    cluster.players[0].log_in_again(cluster.now);
    let (key, mut is_challenged) = (cluster.players[0].token.key, false);
    while !is_challenged {
        play(cluster, 1, (&[], way), |_, arrived| {
            let open = |it: &Datagram| Answer::open(&mut it.bytes.clone(), &key);
            let mut answers = arrived.iter().flat_map(open);
            is_challenged = answers.any(|(_, it)| matches!(it, Answer::Challenge { .. }));
        });
    }
    assert_short(play(cluster, 8 * SECOND, (&leader, way), |_, _| {}));
}

#[test]
fn a_cut_in_the_middle_of_a_login_does_not_keep_its_player_out() {
    WAYS.into_iter().for_each(|way| log_in_across_a_cut(&mut warmed_up(), way));
}

/// The player is in memory, so its login needs no store.
#[test]
fn a_cut_in_the_middle_of_a_login_does_not_keep_its_player_out_while_the_store_fails() {
    for way in WAYS {
        let mut cluster = warmed_up();
        cluster.store.is_away_for = [true; _];
        cluster.run(100);
        log_in_across_a_cut(&mut cluster, way);
    }
}

/// The carrier goes out of reach, and the leader or the other follower or both are left.
#[test]
fn a_client_leaves_a_carrier_that_it_can_reach_no_longer() {
    for (way, also) in WAYS.into_iter().flat_map(|way| [0, 1, 2].map(|it| (way, it))) {
        let mut cluster = warmed_up();
        let set @ [leader, carrier, other] = members(&cluster);
        assert_short(play(&mut cluster, 3 * SECOND, (&[leader, other], way), |_, _| {}));
        let pause = play(&mut cluster, 6 * SECOND, (&[carrier, set[also]], way), |_, _| {});
        assert!(pause <= 2 * SECOND, "{pause} passes with {way:?} and {also}");
    }
}

#[test]
fn clients_with_round_trips_of_200_to_400_ms_are_carried_in_time() {
    let cases = WAYS.into_iter().flat_map(|way| [18, 28, 38].map(|lag| (way, lag)));
    for ((way, lag), hands_over) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, mut late) = (warmed_up(), vec![Vec::new(); lag]);
        let mut delay = |sent: &mut Vec<Datagram>, _: &mut Vec<Datagram>| {
            late.push(std::mem::take(sent));
            *sent = late.remove(0);
        };
        if hands_over {
            begin_handover(&mut cluster);
        }
        let leader = [cluster.leader()];
        play(&mut cluster, 3 * SECOND, (&[], way), &mut delay);
        assert_short(play(&mut cluster, 6 * SECOND, (&leader, way), &mut delay));
    }
}

#[test]
fn a_crash_while_a_client_looks_for_a_carrier_costs_it_one_more_pause_at_most() {
    for (nth, after) in (0..3).flat_map(|nth| (10..90).step_by(2).map(move |it| (nth, it))) {
        let mut cluster = warmed_up();
        let members = members(&cluster);
        let cut = (&members[..1], (true, true));
        play(&mut cluster, after, cut, |_, _| {});
        cluster.servers[members[nth]].worker = None;
        let pause = play(&mut cluster, 4 * SECOND, cut, |_, _| {});
        assert!(pause <= 2 * SECOND, "{pause} passes with {nth} and {after}");
    }
}

/// The stranger has recorded the Joins of an earlier login, and sends the followers one in 100 ms.
#[test]
fn joins_of_an_earlier_login_do_not_keep_a_player_from_being_carried() {
    for logs_in_again in [false, true] {
        let mut cluster = warmed_up();
        let [leader, followers @ ..] = members(&cluster);
        let (mut earlier, mut joins) = (Player::new(cluster.now, 0), Vec::new());
        for seconds in 0..60 {
            earlier.play(cluster.now + Duration::from_secs(seconds), |_, it| joins.push(it));
        }
        if logs_in_again {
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

#[test]
fn a_few_players_who_cannot_reach_their_leader_are_carried_and_move_no_shard() {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    let (placement, unreachable) = (cluster.placement.clone(), ports(cluster.leader()).players);
    let cut_off = Vec::from_iter(cluster.players[..3].iter().map(|it| it.address));
    assert_short(longest_pause(&mut cluster, 6 * SECOND, |it| {
        it.from_players.retain(|it| it.to != unreachable || !cut_off.contains(&it.from))
    }));
    assert_eq!(cluster.placement, placement);
}

#[test]
fn a_leader_that_nobody_can_reach_steps_aside_though_its_players_keep_changing_carriers() {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    let (set, began) = (members(&cluster), cluster.now);
    longest_pause(&mut cluster, 4 * SECOND, |it| {
        let turn = (it.now - began).as_millis() as usize / 450;
        let unreachable = [set[0], set[1 + turn % 2]].map(|it| ports(it).players);
        it.from_players.retain(|it| !unreachable.contains(&it.to));
    });
    assert_ne!(cluster.leader(), set[0]);
}

/// A leader that waits for the store looks like one that is cut off.
#[test]
fn a_login_that_waited_for_the_store_happens_once_and_takes_the_direct_path() {
    for (passes, reads) in (100..250).step_by(5).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = warmed_up();
        cluster.players.insert(0, Player::new(cluster.now, 10));
        let logins = cluster.count(Count::Logins);
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([!reads; _], true);
        cluster.run(passes);
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([false; _], false);
        cluster.run(200);
        assert_eq!(cluster.count(Count::Logins), logins + 1);
        let (endpoint, leader) = (cluster.players[0].client.endpoint(), cluster.leader());
        assert_eq!(endpoint, Some(ports(leader).players), "{passes} passes, with reads: {reads}");
    }
}
