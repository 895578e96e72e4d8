//! Logins whose first answer is out of date, and strangers who replay it or its Join.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_wire::join::{Answer, Attempt, Body, Echo, Refusal, Request};
use surefoot_wire::notice::Route;
use surefoot_wire::{Entropy, ShardId};

use crate::carrying::{assert_short, warmed_up};
use crate::cluster::player::Player;
use crate::cluster::toy::TOY;
use crate::cluster::{Cluster, Datagram, ports};
use crate::lasting_faults::{SECOND, longest_pause, members};

/// Puts a new player first, whose first Join gets `answer` and goes no further. Returns both packets.
fn answer_a_newcomer(cluster: &mut Cluster, answer: Answer) -> (Vec<u8>, Vec<u8>) {
    let (mut player, mut join, mut bytes) = (Player::new(cluster.now, 2), Vec::new(), Vec::new());
    player.play(cluster.now, |_, it| join = it);
    let echo = Request::read(&join).unwrap().echo;
    answer.write(echo, &player.token.key, &mut Entropy::new([0; 32]), &mut bytes);
    player.hear(cluster.now, player.token.endpoints[0], &bytes);
    cluster.players.insert(0, player);
    (join, bytes)
}

fn redirect(version: u32, endpoints: Vec<SocketAddr>) -> Answer {
    Answer::Redirect { shard: ShardId(0), route: Route { version, endpoints } }
}

#[test]
fn a_replayed_answer_keeps_no_login_out() {
    let gone = Vec::from_iter((7..10).map(|it| SocketAddr::from(([127, 0, 0, it], 1))));
    let refusal = Answer::Refused { why: Refusal::Full, retry_after: Duration::ZERO };
    let waits = [redirect(1, gone.clone()), redirect(1_000, gone), refusal].map(|answer| {
        let mut cluster = warmed_up();
        let (_, recorded) = answer_a_newcomer(&mut cluster, answer);
        longest_pause(&mut cluster, 6 * SECOND, |it| {
            it.players[0].hear(it.now, ([10, 6, 6, 6], 1).into(), &recorded)
        })
    });
    assert!(waits.iter().all(|it| *it <= 2 * SECOND), "waits of {waits:?} passes");
}

/// The next cluster is up a second after the last Redirect, at the same addresses.
#[test]
fn a_login_that_must_be_carried_gets_into_the_next_cluster_at_once() {
    let mut cluster = warmed_up();
    let endpoints = members(&cluster).map(|it| ports(it).players);
    answer_a_newcomer(&mut cluster, redirect(1_000, endpoints.into()));
    let address = cluster.players[0].address;
    longest_pause(&mut cluster, SECOND, |it| it.from_players.retain(|it| it.from != address));
    let wait = longest_pause(&mut cluster, 10 * SECOND, |it| {
        it.from_players.retain(|it| (it.from, it.to) != (address, endpoints[0]))
    });
    assert!(wait < 10 * SECOND, "it never got in");
    assert!(wait <= 2 * SECOND, "a wait of {wait} passes");
}

/// The old route's version may seem earlier or later by its low byte, and its servers may be gone.
#[test]
fn a_login_that_must_be_carried_is_quick_whatever_route_it_has_kept() {
    let gone = Vec::from_iter((7..10).map(|it| SocketAddr::from(([127, 0, 0, it], 1))));
    for (version, gap) in
        [1_000, 1_100].into_iter().flat_map(|it| [10, 100, 280, 400].map(|gap| (it, gap)))
    {
        for is_gone in [false, true] {
            let mut cluster = warmed_up();
            let endpoints = members(&cluster).map(|it| ports(it).players);
            let old = if is_gone { gone.clone() } else { endpoints.into() };
            answer_a_newcomer(&mut cluster, redirect(version, old));
            let address = cluster.players[0].address;
            longest_pause(&mut cluster, gap, |it| it.from_players.retain(|it| it.from != address));
            let wait = longest_pause(&mut cluster, 6 * SECOND, |it| {
                it.from_players.retain(|it| (it.from, it.to) != (address, endpoints[0]))
            });
            // Each dead endpoint takes a try of up to 0.6 s.
            let most = 2 * SECOND + if is_gone { 60 } else { 0 };
            assert!(wait <= most, "a wait of {wait} passes with {version}, {gap} and {is_gone}");
        }
    }
}

/// The first Join has earned a Redirect, and the stranger's replays reach the leader before the second.
#[test]
fn replays_of_its_first_join_keep_no_login_out() {
    let wait_with = |is_replayed: bool| {
        let mut cluster = warmed_up();
        let endpoints = members(&cluster).map(|it| ports(it).players);
        let answer = redirect(cluster.placement.0.0, endpoints.into());
        let (bytes, _) = answer_a_newcomer(&mut cluster, answer);
        let from = ([10, 6, 6, 6], 1).into();
        let replays = endpoints.map(|to| Datagram { from, to, bytes: bytes.clone() });
        longest_pause(&mut cluster, 6 * SECOND, |it| {
            it.from_players.splice(..0, replays.iter().filter(|_| is_replayed).cloned());
        })
    };
    assert_short(wait_with(false));
    let wait = wait_with(true);
    assert!(wait <= 2 * SECOND, "a wait of {wait} passes");
}

/// The stranger has 249 Joins of this login and of earlier ones. It sends some in each pass, so that
/// it never runs out of those that have waited longest.
#[test]
fn replays_of_many_of_its_joins_keep_no_login_out() {
    for (is_cut_off, is_forged) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = warmed_up();
        let endpoints = members(&cluster).map(|it| ports(it).players);
        let version = cluster.placement.0.0;
        let (first, _) = answer_a_newcomer(&mut cluster, redirect(version, endpoints.into()));
        let (Player { token, address, .. }, now) = (&cluster.players[0], cluster.now);
        let (address, mut entropy) = (*address, Entropy::new([6; 32]));
        let attempts = [Request::read(&first).unwrap().echo.attempt, Attempt(1), Attempt(2)];
        let recorded = Vec::from_iter((0..249).map(|nth| {
            let (echo, mut bytes) = (Echo { attempt: attempts[nth % 3], sent_ms: 0 }, Vec::new());
            let unanswered_route = (nth % 2 == 0).then_some(version as u8);
            let body = Body { unanswered_route, ..Body::default() };
            let request = Request::new(echo, TOY.identity(), None, token.encrypted);
            request.write(body, &token.key, &mut entropy, &mut bytes);
            bytes
        }));
        let from = if is_forged { address } else { ([10, 6, 6, 6], 1).into() };
        let replay = |cluster: &mut Cluster| {
            let pass = (cluster.now - now).as_millis() as usize / 10;
            for bytes in recorded.iter().cycle().skip(pass).take(5) {
                let replays = endpoints.map(|to| Datagram { from, to, bytes: bytes.clone() });
                cluster.from_players.splice(..0, replays);
            }
        };
        // A pass has only one of the session's turns, where a real worker has five in that time.
        cluster.players[0].held = Some(Vec::new());
        longest_pause(&mut cluster, 250, |it| {
            it.from_players.retain(|it| it.from != address);
            replay(it);
        });
        cluster.players[0].held = None;
        assert_short(longest_pause(&mut cluster, 6 * SECOND, |it| {
            it.from_players
                .retain(|it| !(is_cut_off && (it.from, it.to) == (address, endpoints[0])));
            replay(it);
        }));
    }
}
