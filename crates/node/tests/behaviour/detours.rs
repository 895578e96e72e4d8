//! Relays that cannot reach a leader, followers that have missed a change, and carriers that are no
//! followers.

use std::cell::RefCell;
use std::net::SocketAddr;

use surefoot_node::counters::Count;
use surefoot_node::settings::Settings;
use surefoot_relay::{Limits, Relay, Setup, Shape};
use surefoot_wire::input::Report;

use crate::carrying::{WAYS, assert_short, play_cut_off, warmed_up};
use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports, relay_keys};
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::strangers::{begins_login, is_welcome, play};

fn new_relay(cluster: &Cluster, seed: u8) -> Relay<()> {
    let seeds = (0..SERVERS).map(|it| ports(it).players).collect();
    let (limits, shape) = (Limits::default(), Shape::default());
    Relay::new(cluster.now, Setup { keys: relay_keys(), seeds, limits, shape }, [seed; 32])
}

/// Puts a new player first, and returns its relay.
fn add_relayed_player(cluster: &mut Cluster) -> RefCell<Relay<()>> {
    let relay = RefCell::new(new_relay(cluster, 9));
    let mut player = Player::new(cluster.now, 2);
    (player.token.relayed, player.token.endpoints) = (true, vec![([192, 0, 2, 9], 1).into()]);
    player.log_in_again(cluster.now);
    cluster.players.insert(0, player);
    relay
}

/// A pass in which the first player's packets go through `relay`, which is cut off from `server`.
fn relay_pass(cluster: &mut Cluster, relay: &mut Relay<()>, server: usize, way: (bool, bool)) {
    let (address, cut) = (SocketAddr::from(([192, 0, 2, 9], 1)), ports(server).players);
    let (now, player) = (cluster.now, &mut cluster.players[0]);
    for Datagram { from, mut bytes, .. } in cluster.to_strangers.drain(..) {
        if !(way.1 && from == cut) {
            relay.handle_server(now, from, &mut bytes, |(), it| player.hear(now, address, it));
        }
    }
    let sent = Vec::from_iter(cluster.from_players.extract_if(.., |it| it.from == player.address));
    let mut send = |to, bytes: &[u8]| {
        let bundle = Datagram { from: address, to, bytes: bytes.into() };
        cluster.from_players.extend((!(way.0 && to == cut)).then_some(bundle));
    };
    sent.iter().for_each(|it| relay.handle_player(now, (), &it.bytes, &mut send));
    relay.end_pass(now, send);
}

/// The relay reaches the servers by IPv4, whichever family its players use.
#[test]
fn a_relayed_player_is_told_of_a_view_server_by_its_own_family_of_ip() {
    let view_server: [SocketAddr; 2] = [([192, 0, 2, 7], 1).into(), ([7; 8], 1).into()];
    for own in view_server {
        let mut cluster = warmed_up();
        let relay = add_relayed_player(&mut cluster);
        cluster.players[0].token.endpoints = vec![(own.ip(), 9).into()];
        cluster.players[0].log_in_again(cluster.now);
        longest_pause(&mut cluster, 5 * SECOND, |it| {
            let workers = it.servers.iter_mut().filter_map(|it| it.worker.as_mut());
            workers.for_each(|worker| worker.set_view_servers(it.now, vec![view_server]));
            relay_pass(it, &mut relay.borrow_mut(), 0, (false, false));
        });
        assert_eq!(cluster.players[0].client.view_pass().unwrap().server, Some(own));
    }
}

/// The followers in the old leader's zone go on inviting the player at the address that they see.
#[test]
fn a_handover_is_quick_behind_a_relay_that_the_heir_sees_at_another_address() {
    for lost in [0, 15, 30] {
        let mut cluster = warmed_up();
        let (heir, relay) = (members(&cluster)[1], add_relayed_player(&mut cluster));
        let play = |cluster: &mut Cluster, passes, way| {
            longest_pause(cluster, passes, |it| {
                relay_pass(it, &mut relay.borrow_mut(), heir, way);
                let to_heir = it.from_players.iter_mut().filter(|it| it.to == ports(heir).players);
                for bundle in to_heir.filter(|it| it.from == address_of(1)) {
                    bundle.from.set_ip([198, 51, 100, 9].into());
                }
            })
        };
        play(&mut cluster, 3 * SECOND, (false, false));
        let logins = cluster.count(Count::Logins);
        cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
        while cluster.placement.1.claim.is_none() {
            play(&mut cluster, 1, (false, false));
        }
        // A player who is left waiting for a moment begins to ask every replica.
        play(&mut cluster, lost, (true, true));
        let pause = play(&mut cluster, 6 * SECOND, (false, false));
        assert!(pause <= SECOND / 4, "a pause of {pause} passes, after {lost} were lost");
        assert_eq!((cluster.leader(), cluster.count(Count::Logins)), (heir, logins));
    }
}

#[test]
fn a_relay_goes_round_a_leader_that_it_cannot_reach_and_then_back() {
    for way in WAYS {
        let mut cluster = warmed_up();
        let (leader, placement) = (cluster.leader(), cluster.placement.clone());
        let relay = add_relayed_player(&mut cluster);
        // The first cut meets a login, and the second a player.
        for way in [way, (false, false), way, (false, false)] {
            let pass = |it: &mut Cluster| relay_pass(it, &mut relay.borrow_mut(), leader, way);
            assert_short(longest_pause(&mut cluster, 3 * SECOND, pass));
            let carried = cluster.count(Count::Carried);
            assert!(longest_pause(&mut cluster, SECOND, pass) < 5);
            assert_eq!(cluster.count(Count::Carried) > carried, way.0 || way.1);
        }
        assert_eq!(cluster.placement, placement);
    }
}

/// The first follower has missed one write of the placement. The second could carry.
#[test]
fn a_relay_that_cannot_reach_a_leader_goes_round_a_follower_that_lacks_the_coordinator_too() {
    let mut cluster = warmed_up();
    let set @ [leader, blind, _] = members(&cluster);
    (cluster.lacks_coordinator[blind], cluster.proposes_in_vain[blind]) = (true, true);
    cluster.placement.0.0 += 1;
    let relay = add_relayed_player(&mut cluster);
    let mut play = |way| {
        let pass = |it: &mut Cluster| relay_pass(it, &mut relay.borrow_mut(), leader, way);
        longest_pause(&mut cluster, 5 * SECOND, pass)
    };
    assert_short(play((false, false)));
    let pause = play((true, true));
    assert_eq!(members(&cluster), set);
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

#[test]
fn a_follower_that_has_missed_a_change_carries_a_login_and_its_player() {
    for is_relayed in [false, true] {
        let mut cluster = warmed_up();
        let [leader, blind, other] = members(&cluster);
        (cluster.lacks_coordinator[blind], cluster.proposes_in_vain[blind]) = (true, true);
        cluster.placement.0.0 += 1;
        if is_relayed {
            let relay = add_relayed_player(&mut cluster);
            assert_short(longest_pause(&mut cluster, 5 * SECOND, |it| {
                relay_pass(it, &mut relay.borrow_mut(), leader, (true, true))
            }));
        } else {
            cluster.players.insert(0, Player::new(cluster.now, 2));
            assert_short(play_cut_off(&mut cluster, &[leader, other], (true, true)));
        }
    }
}

/// The player can reach the fourth server, which can reach the three replicas.
#[test]
fn a_player_who_can_reach_only_a_server_without_its_shard_plays_on() {
    let mut cluster = Cluster::<4>::new(Settings::default());
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    cluster.players[0].token.endpoints = (0..4).map(|it| ports(it).players).collect();
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(200);
    assert!(longest_pause(&mut cluster, SECOND, |_| {}) < 5);

    let (player, cut) = (cluster.players[0].address, members(&cluster).map(|it| ports(it).players));
    cluster.players[0].deaf_to = cut.into();
    let pause = longest_pause(&mut cluster, 6 * SECOND, |it| {
        it.from_players.retain(|it| it.from != player || !cut.contains(&it.to))
    });
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

/// Ten players on so many servers. The first knows them all.
pub fn servers<const N: usize>() -> Cluster<N> {
    let mut cluster = Cluster::new(Settings::default());
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    cluster.players[0].token.endpoints = (0..N).map(|it| ports(it).players).collect();
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(200);
    cluster
}

/// The first player can reach none of `servers`. Returns its longest pause in 4 s.
pub fn play_without(cluster: &mut Cluster<4>, servers: &[usize], (up, down): (bool, bool)) -> u32 {
    let player = cluster.players[0].address;
    let cut = Vec::from_iter(servers.iter().map(|it| ports(*it).players));
    cluster.players[0].deaf_to = if down { cut.clone() } else { Vec::new() };
    let pause = longest_pause(cluster, 4 * SECOND, |it| {
        it.from_players.retain(|it| !(up && it.from == player && cut.contains(&it.to)))
    });
    assert_eq!(cluster.players[0].audit.findings().violations, []);
    pause
}

#[test]
fn a_server_without_the_shard_carries_a_player_for_as_long_as_it_must() {
    for (way, is_new) in WAYS.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        let mut cluster = servers::<4>();
        let replicas = members(&cluster);
        if is_new {
            cluster.players[0].log_in_again(cluster.now);
        }
        let pause = play_without(&mut cluster, &replicas, way);
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes with {way:?} and {is_new}");
        let logins = cluster.count(Count::Logins);
        assert!(play_without(&mut cluster, &replicas, way) < 5);
        cluster.placement.0.0 += 1;
        assert!(play_without(&mut cluster, &replicas, way) < SECOND / 2);
        cluster.players[0].address.set_port(2);
        assert!(play_without(&mut cluster, &replicas, way) < SECOND / 2);
        assert!(play_without(&mut cluster, &[], way) < 5);
        assert_eq!(cluster.players[0].client.endpoint(), Some(ports(replicas[0]).players));
        assert_eq!(cluster.count(Count::Logins), logins);
    }
}

#[test]
fn a_server_without_the_shard_carries_nothing_for_a_stranger_or_a_player_who_has_gone_back() {
    let mut cluster = servers::<4>();
    let replicas = members(&cluster);
    let to = ports((0..4).find(|it| !replicas.contains(it)).unwrap()).players;
    let carries = |cluster: &mut Cluster<4>, is_forged: bool| {
        let (from, mut bytes) = (cluster.players[0].address, Vec::new());
        let report = Report { route: cluster.placement.0.0 as u8, ..Report::default() };
        cluster.players[0].client.uplink().unwrap().write_inputs(&report, [], &mut bytes);
        *bytes.last_mut().unwrap() ^= u8::from(is_forged);
        cluster.from_players = vec![Datagram { from, to, bytes }];
        let before = cluster.count(Count::Carried);
        cluster.run(1);
        cluster.count(Count::Carried) > before
    };
    assert!(!carries(&mut cluster, false));
    play_without(&mut cluster, &replicas, (true, true));
    assert!(carries(&mut cluster, false) && !carries(&mut cluster, true));
    play_without(&mut cluster, &[], (true, true));
    assert!(!carries(&mut cluster, false));
}

/// Its link loses a burst, and then all on the way up until its session has been closed. A follower
/// carries nothing for a closed session, so no Reset comes.
#[test]
fn a_carriers_challenge_does_not_pass_for_a_sign_that_the_old_connection_lives() {
    let mut cluster = warmed_up();
    let (replicas, player) = (members(&cluster), cluster.players[0].address);
    let cut = &replicas[..2];
    for lost in [10, 11 * SECOND / 2] {
        play_cut_off(&mut cluster, cut, (true, true));
        longest_pause(&mut cluster, lost, |it| it.from_players.retain(|it| it.from != player));
    }
    assert_short(play_cut_off(&mut cluster, cut, (true, true)));
}

/// As above, but the player cannot tell that its relay is being carried.
#[test]
fn a_challenge_by_way_of_a_relay_does_not_pass_for_a_sign_that_the_old_connection_lives() {
    for lost in (510..600).step_by(10) {
        let mut cluster = warmed_up();
        let (leader, relay) = (cluster.leader(), add_relayed_player(&mut cluster));
        let mut play = |passes, is_lost: bool| {
            longest_pause(&mut cluster, passes, |it| {
                let player = it.players[0].address;
                it.from_players.retain(|it| !(is_lost && it.from == player));
                relay_pass(it, &mut relay.borrow_mut(), leader, (true, true))
            })
        };
        for lost in [10, lost] {
            play(3 * SECOND, false);
            play(lost, true);
        }
        assert_short(play(6 * SECOND, false));
    }
}

/// With several workers on a server, a token need name none of the replicas' endpoints. Here it names
/// four others, and only one of the seven is within reach. The Welcomes to its repeated Joins come
/// too late, so a new login begins.
#[test]
fn a_login_begins_with_the_server_that_was_about_to_carry_its_connection() {
    for (way, nth) in WAYS.into_iter().flat_map(|way| [0, 1, 2, 3].map(|it| (way, it))) {
        let mut cluster = servers::<7>();
        let others = Vec::from_iter((0..7).filter(|it| !members(&cluster).contains(it)));
        let cut = Vec::from_iter((0..7).filter(|it| *it != others[nth]));
        let player = &mut cluster.players[0];
        player.token.endpoints = others.iter().map(|it| ports(*it).players).collect();
        player.client.set_token(cluster.now, player.token.clone());
        let (key, mut has_begun) = (player.token.key, false);
        let pause = play(&mut cluster, 4 * SECOND, (&cut, way), |sent, arrived| {
            has_begun |= sent.iter().any(begins_login);
            arrived.retain(|it| has_begun || !is_welcome(it, &key));
        });
        assert!(has_begun && pause <= 2 * SECOND, "{pause} passes with {way:?} and {nth}");
    }
}

/// What becomes of packets through one of a token's relays.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Works,
    Unreachable,
    /// It passes the player's packets on, but no answer comes back.
    Mute,
}

fn address_of(relay: usize) -> SocketAddr {
    ([192, 0, 2, 9], relay as u16).into()
}

/// A pass in which the first player's packets go through the relays that they are sent to.
fn pass_through(cluster: &mut Cluster, relays: &mut [Relay<()>], ways: &[Way]) {
    let (now, player) = (cluster.now, &mut cluster.players[0]);
    let sent = Vec::from_iter(cluster.from_players.extract_if(.., |it| it.from == player.address));
    for (index, (relay, way)) in relays.iter_mut().zip(ways).enumerate() {
        let address = address_of(index);
        for mut bundle in cluster.to_strangers.extract_if(.., |it| it.to == address) {
            relay.handle_server(now, bundle.from, &mut bundle.bytes, |(), packet| {
                if *way == Way::Works {
                    player.hear(now, address, packet);
                }
            });
        }
        let mut send = |to, bytes: &[u8]| {
            cluster.from_players.push(Datagram { from: address, to, bytes: bytes.into() });
        };
        for packet in sent.iter().filter(|it| it.to == address && *way != Way::Unreachable) {
            relay.handle_player(now, (), &packet.bytes, &mut send);
        }
        relay.end_pass(now, send);
    }
}

#[test]
fn when_its_relay_dies_a_player_finds_the_one_that_works_among_any_that_do_not() {
    let cases = [Way::Unreachable, Way::Mute].into_iter().flat_map(|way| [(way, 4), (way, 8)]);
    for (unusable, count, survivor) in
        cases.flat_map(|(way, count)| (1..count).map(move |it| (way, count, it)))
    {
        let (mut cluster, mut ways) = (warmed_up(), vec![unusable; count]);
        (ways[0], ways[survivor]) = (Way::Works, Way::Works);
        let relays = Vec::from_iter((0..count).map(|it| new_relay(&cluster, it as u8)));
        let relays = RefCell::new(relays);
        let play = |cluster: &mut Cluster, ways: &[Way]| {
            longest_pause(cluster, 3 * SECOND, |it| {
                pass_through(it, &mut relays.borrow_mut(), ways)
            })
        };
        // The relays learn the map.
        play(&mut cluster, &ways);
        let mut player = Player::new(cluster.now, 2);
        player.token.relayed = true;
        player.token.endpoints = (0..count).map(address_of).collect();
        player.log_in_again(cluster.now);
        cluster.players.insert(0, player);
        play(&mut cluster, &ways);
        let logins = cluster.count(Count::Logins);

        assert_eq!(cluster.players[0].client.endpoint(), Some(address_of(0)));
        ways[0] = Way::Unreachable;
        let pause = play(&mut cluster, &ways);
        assert!(pause <= SECOND / 4, "a pause of {pause} passes among {ways:?}");
        assert_eq!((cluster.count(Count::Logins), cluster.players[0].corrections), (logins, 0));
    }
}
