//! Copies of a backend's request that arrive long after it was done, but before its deadline.

use surefoot_client::Status;
use surefoot_game::SessionId;
use surefoot_node::admin::{Act, Request, Response};
use surefoot_node::commands::REMEMBERED_FOR;

use crate::cluster::Cluster;
use crate::damage::answer;
use crate::missed_news::renew;
use crate::overload::run_s;

/// The answers to a command and to its copy 20 s later, with so many `others` in each pass between.
fn answers_around(others: u128) -> [Response; 2] {
    let mut cluster = Cluster::playing();
    let command = |key| Request::Command { session: SessionId(0), key, bytes: [0; _] };
    let (sent_at, first) = (cluster.now, answer(&mut cluster, command(0)));
    for pass in 0..2_000 {
        (1..=others).for_each(|nth| cluster.ask(command(pass * others + nth)));
        cluster.run(1);
    }
    cluster.run(20);
    assert!(cluster.responses.iter().all(|it| matches!(it, Response::Commanded(..))));
    let copy = answer(&mut cluster, command(0));
    assert!(cluster.now - sent_at < REMEMBERED_FOR, "a server would have had the key held");
    assert!([&first, &copy].iter().all(|it| matches!(it, Response::Commanded(..))));
    [first, copy]
}

#[test]
#[should_panic(expected = "busy-player-forgets-key")]
fn a_late_copy_of_a_command_is_known_after_thousands_of_others() {
    let [first, copy] = answers_around(2);
    assert_eq!(first, copy);
    let [first, copy] = answers_around(3);
    assert_eq!(first, copy, "busy-player-forgets-key");
}

/// The server that takes a copy gives it the present date.
fn kick(cluster: &Cluster, player: u64) -> Request {
    let act = Act::Kick { asked_unix_ms: cluster.unix_ms() };
    Request::Once { session: SessionId(player), key: player, act }
}

/// A player is kicked and comes back. So many `others` are kicked, and then a copy of its kick arrives.
fn status_after_late_kick(others: u64) -> Status {
    let mut cluster = Cluster::playing();
    let (sent_at, first) = (cluster.now, kick(&cluster, 0));
    assert_eq!(answer(&mut cluster, first), Response::Done);
    run_s(&mut cluster, 3);
    renew(&mut cluster, 0);
    cluster.players[0].log_in_again(cluster.now);
    for player in (100..).take(others as usize) {
        cluster.ask(kick(&cluster, player));
        cluster.run((player % 4 == 0).into());
    }
    run_s(&mut cluster, 1);
    assert_eq!(cluster.responses, vec![Response::Done; others as usize]);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
    assert!((cluster.now - sent_at).as_secs() < 10);
    cluster.ask(kick(&cluster, 0));
    run_s(&mut cluster, 1);
    cluster.players[0].client.status(cluster.now)
}

#[test]
#[should_panic(expected = "many-kicks-forget-key")]
fn a_late_copy_of_a_kick_is_known_after_over_a_thousand_others() {
    assert_eq!(status_after_late_kick(1_000), Status::Playing);
    assert_eq!(status_after_late_kick(1_100), Status::Playing, "many-kicks-forget-key");
}
