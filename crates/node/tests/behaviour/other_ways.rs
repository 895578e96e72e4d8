//! Players whose tokens, or whose routes, no longer name the way to their shard.

use std::net::SocketAddr;

use surefoot_client::{Refusal, Status};
use surefoot_node::counters::Count;
use surefoot_wire::{Claims, Entropy, Keyring, Kind};

use crate::cluster::{Cluster, Datagram, SECRET, ports};
use crate::detours::servers;
use crate::lasting_faults::{SECOND, members};
use crate::strangers::{NO_CUT, begins_login, play};

/// The API's tokens name four servers.
fn reach_only_an_unnamed_server<const N: usize>(nth: usize) {
    let mut cluster = servers::<N>();
    let within_reach = (0..N).filter(|it| !members(&cluster).contains(it)).nth(nth);
    let cut = Vec::from_iter((0..N).filter(|it| Some(*it) != within_reach));
    let player = &mut cluster.players[0];
    player.token.endpoints = cut.iter().take(4).map(|it| ports(*it).players).collect();
    player.client.set_token(cluster.now, player.token.clone());
    let pause = play(&mut cluster, 4 * SECOND, (&cut, (true, true)), |_, _| {});
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes, among {N} servers");
}

#[test]
fn a_player_who_can_reach_only_a_server_that_its_token_does_not_name_plays_on() {
    reach_only_an_unnamed_server::<5>(0);
    (0..37).step_by(9).for_each(reach_only_an_unnamed_server::<40>);
}

/// Its network is gone for a while, and then reaches only the servers of its token.
#[test]
fn a_long_directory_does_not_hold_up_a_login_that_its_token_would_serve() {
    for gap in [150, 300, 450] {
        let mut cluster = servers::<40>();
        let named = (0..40).filter(|it| !members(&cluster).contains(it)).take(4);
        let named = Vec::from_iter(named);
        let player = &mut cluster.players[0];
        player.token.endpoints = named.iter().map(|it| ports(*it).players).collect();
        player.client.set_token(cluster.now, player.token.clone());
        let cut = Vec::from_iter((0..40).filter(|it| !named.contains(it)));
        play(&mut cluster, gap, NO_CUT, |sent, arrived| {
            [sent, arrived].into_iter().for_each(Vec::clear)
        });
        let pause = play(&mut cluster, 3 * SECOND, (&cut, (true, true)), |_, _| {});
        assert!(pause <= 2 * SECOND, "a pause of {pause} passes, after {gap}");
    }
}

/// The connection has closed meanwhile, so no search for a carrier can help.
#[test]
fn a_login_finds_a_server_that_only_the_directory_names() {
    let mut cluster = servers::<8>();
    let within_reach = (0..8).rfind(|it| !members(&cluster).contains(it));
    let cut = Vec::from_iter((0..8).filter(|it| Some(*it) != within_reach));
    let player = &mut cluster.players[0];
    player.token.endpoints = cut.iter().take(4).map(|it| ports(*it).players).collect();
    player.client.set_token(cluster.now, player.token.clone());
    play(&mut cluster, 7 * SECOND, (&Vec::from_iter(0..8), (true, true)), |_, _| {});
    let pause = play(&mut cluster, 3 * SECOND, (&cut, (true, true)), |_, _| {});
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes");
}

/// Four servers, and a first player who has played for 4 s on a token that lasts so long.
fn playing_on_a_token_for(life_ms: u64) -> Cluster<4> {
    let mut cluster = servers::<4>();
    let (issued_unix_ms, player) = (cluster.unix_ms(), &mut cluster.players[0]);
    let (session, key, expires_unix_ms) =
        (player.token.session, player.token.key, issued_unix_ms + life_ms);
    let claims = Claims { session, issued_unix_ms, expires_unix_ms, key, is_new_account: false };
    let (keys, endpoints) =
        (Keyring::for_tokens(&[SECRET]).unwrap(), player.token.endpoints.clone());
    player.token = claims.issue(&keys, &mut Entropy::new([9; 32]), 0, endpoints, false);
    player.log_in_again(cluster.now);
    (0..2).for_each(|_| cluster.run(200));
    cluster
}

#[test]
fn a_player_whose_token_has_expired_is_carried_by_a_server_without_its_shard() {
    // The way to that server opens at once, or only after the client has begun a new login.
    for closed_for in [0, 120] {
        let mut cluster = playing_on_a_token_for(1_000);
        let (cut, logins, mut pass) = (members(&cluster), cluster.count(Count::Logins), 0);
        let pause = play(&mut cluster, 6 * SECOND, (&cut, (true, true)), |sent, _| {
            pass += 1;
            sent.retain(|_| pass > closed_for);
        });
        assert!(pause <= closed_for + SECOND, "a pause of {pause} passes");
        assert_eq!(cluster.count(Count::Logins), logins);
    }
}

#[test]
fn an_expired_token_brings_no_connection_back_once_that_has_closed() {
    let mut cluster = playing_on_a_token_for(1_000);
    let logins = cluster.count(Count::Logins);
    play(&mut cluster, 7 * SECOND, (&[0, 1, 2, 3], (true, true)), |_, _| {});
    play(&mut cluster, 3 * SECOND, NO_CUT, |_, _| {});
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Refused(Refusal::Expired));
    assert_eq!(cluster.count(Count::Logins), logins);
}

#[test]
fn a_login_whose_token_expires_after_its_challenge_leaves_no_refusal_on_a_client_that_plays() {
    let (mut cluster, mut pass) = (playing_on_a_token_for(6_000), 0);
    play(&mut cluster, 3 * SECOND, NO_CUT, |sent, _| {
        pass += 1;
        sent.retain(|it| {
            if pass < 250 { begins_login(it) } else { Kind::of(&it.bytes) == Ok(Kind::Join) }
        });
    });
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Refused(Refusal::Expired));
    play(&mut cluster, SECOND, NO_CUT, |_, _| {});
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

#[test]
fn a_player_who_moves_to_a_network_with_only_ipv6_soon_goes_straight_to_its_leader() {
    let both = [0, 1, 2, 3].map(ports).map(|it| (it.players, it.players_ipv6.unwrap()));
    for first in 0..both.len() {
        let mut cluster = servers::<4>();
        let (leader, player) = (cluster.leader(), &mut cluster.players[0]);
        player.token.endpoints = both.iter().flat_map(|it| [it.0, it.1]).collect();
        player.token.endpoints.rotate_left(2 * first);
        player.client.set_token(cluster.now, player.token.clone());
        let (home, away) = (player.address, SocketAddr::from(([0xfd01, 0, 0, 0, 0, 0, 0, 1], 1)));
        let translate = |sent: &mut Vec<Datagram>, arrived: &mut Vec<Datagram>| {
            sent.retain(|it| it.to.is_ipv6());
            for it in sent {
                (it.from, it.to) = (away, both.iter().find(|at| at.1 == it.to).unwrap().0);
            }
            arrived.retain(|it| it.to == away);
            for it in arrived {
                (it.from, it.to) = (both.iter().find(|at| at.0 == it.from).unwrap().1, home);
            }
        };
        assert!(play(&mut cluster, 3 * SECOND, NO_CUT, translate) <= SECOND);
        let carried = cluster.count(Count::Carried);
        assert!(play(&mut cluster, 2 * SECOND, NO_CUT, translate) <= 2);
        assert_eq!(cluster.players[0].client.endpoint(), Some(both[leader].1));
        assert_eq!(cluster.count(Count::Carried), carried);
    }
}
