//! Who is listed as a suspect, and what a client earns with packets that bring no step.

use surefoot_game::TICK;
use surefoot_node::counters::Count;
use surefoot_wire::Kind;
use surefoot_wire::input::{Report, SILENCE_PACKETS};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram};

#[test]
fn honest_players_get_no_strike_after_their_packets_were_lost() {
    for seconds in [2, 4, 6, 8, 10, 15] {
        let mut cluster = Cluster::playing();
        for _ in 0..3 {
            for _ in 0..100 * seconds {
                cluster.from_players.clear();
                cluster.run(1);
            }
            let before = cluster.confirmed(0).unwrap();
            (0..4).for_each(|_| cluster.run(100));
            assert!(cluster.confirmed(0).unwrap().since(before) > 100);
        }
        assert_eq!(cluster.count(Count::Strikes), 0, "after {seconds} s");
    }
}

#[test]
fn a_player_whose_first_state_in_a_new_world_is_lost_gets_another_and_no_strike() {
    let (mut old, mut new) = (Cluster::playing(), Cluster::playing());
    old.players.push(Player::new(old.now, 2));
    (0..5).for_each(|_| [&mut old, &mut new].into_iter().for_each(|it| it.run(100)));
    let (mut player, mut lost_at) = (old.players.remove(2), None);
    while player.losses == 0 {
        new.run(1);
        assert!(lost_at.is_none_or(|at| new.now - at < TICK * 15), "no other state came");
        for it in new.to_strangers.drain(..) {
            match Kind::of(&it.bytes) {
                Ok(Kind::State) if lost_at.is_none() => lost_at = Some(new.now),
                _ => player.hear(new.now, it.from, &it.bytes),
            }
        }
        let from = player.address;
        player.play(new.now, |to, bytes| new.from_players.push(Datagram { from, to, bytes }));
        assert!(new.now - old.now < TICK * 500);
    }
    new.run(10);
    assert_eq!(new.count(Count::Strikes), 0);
}

#[test]
fn a_client_that_stays_far_ahead_of_its_credit_gets_strikes() {
    let mut cluster = Cluster::playing();
    cluster.players.truncate(1);
    let (mut confirmed, inputs) = (cluster.confirmed(0).unwrap(), cluster.count(Count::Inputs));
    let first = confirmed;
    let Player { mut client, .. } = cluster.players.remove(0);
    let mut packet = cluster.from_players.remove(0);
    let route = cluster.placement.0.0 as u8;
    for _ in 0..800 {
        let report = Report { confirmed: Some(confirmed), route, ..Report::default() };
        packet.bytes.clear();
        client.uplink().unwrap().write_inputs(&report, [&[1; 3][..]; 100], &mut packet.bytes);
        cluster.from_players = vec![packet.clone()];
        cluster.run(1);
        confirmed = first + (cluster.count(Count::Inputs) - inputs);
    }
    assert!(cluster.count(Count::Strikes) > 100);
}

/// How many States the only player is sent in 300 ms, before any filler is due.
fn replies_to(cluster: &mut Cluster, mut send: impl FnMut(&mut Cluster)) -> u64 {
    let before = cluster.count(Count::Replies);
    for _ in 0..400 {
        cluster.from_players.clear();
        send(cluster);
        cluster.run_spaced(1, std::time::Duration::from_micros(750));
    }
    cluster.count(Count::Replies) - before
}

#[test]
fn skipping_packet_numbers_earns_no_more_replies() {
    let mut cluster = Cluster::playing();
    cluster.players.truncate(1);
    let replies = replies_to(&mut cluster, |cluster| {
        cluster.players[0].client.uplink().unwrap().sent += SILENCE_PACKETS;
        cluster.from_players = vec![cluster.forge(0, Report::default(), 0)];
    });
    assert!((5..=11).contains(&replies), "{replies}");
}

#[test]
fn repeating_a_join_earns_no_more_replies() {
    let mut cluster = Cluster::playing();
    cluster.players.clear();
    (0..10).for_each(|_| cluster.run(100));
    cluster.players = vec![Player::new(cluster.now, 2)];
    let (logins, mut join) = (cluster.count(Count::Logins), None);
    while cluster.count(Count::Logins) == logins {
        let mut joins =
            cluster.from_players.iter().filter(|it| Kind::of(&it.bytes) == Ok(Kind::Join));
        join = joins.next_back().cloned().or(join);
        cluster.run(1);
    }
    let replies = replies_to(&mut cluster, |cluster| cluster.from_players.extend(join.clone()));
    assert!((5..=12).contains(&replies), "{replies}");
}
