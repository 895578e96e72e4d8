//! A player who has fallen behind costs little more than one who keeps up.

use std::time::Duration;

use surefoot_node::counters::Count;
use surefoot_node::settings::Replies;
use surefoot_wire::state::Form;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS, ports};
use crate::overload::{press_others, run_s};

fn playing() -> Cluster {
    let mut cluster = Cluster::playing();
    assert_eq!(cluster.settings.replies, Replies::Delta);
    cluster.players.truncate(1);
    run_s(&mut cluster, 7);
    cluster
}

#[track_caller]
fn assert_sound(cluster: &Cluster) {
    for findings in cluster.players.iter().map(|it| it.audit.findings()) {
        assert_eq!((&findings.violations[..], findings.honest_states_undecided), (&[][..], 0));
    }
}

/// Runs, and counts the whole states that the first player is sent. It loses the first `lost` of them.
fn count_whole_states(cluster: &mut Cluster, passes: u32, lost: usize) -> usize {
    let mut count = 0;
    for _ in 0..passes {
        cluster.players[0].held = Some(Vec::new());
        cluster.run(1);
        let (now, from) = (cluster.now, ports(cluster.leader()).players);
        let player = &mut cluster.players[0];
        for packet in player.held.take().unwrap() {
            let form = player.client.open_reply(&mut packet.clone()).map(|it| it.form);
            count += usize::from(form == Ok(Form::Whole));
            if form != Ok(Form::Whole) || count > lost {
                player.hear(now, from, &packet);
            }
        }
    }
    count
}

#[test]
fn fillers_take_under_half_the_log_that_they_would_one_by_one() {
    const PLAYERS: usize = 100;
    /// An input, a digest and a slot.
    const BYTES_OF_ONE_FILLER: usize = 3 + 4 + 1;
    let mut cluster = playing();
    cluster.players.extend((2..=PLAYERS as u8).map(|number| Player::new(cluster.now, number)));
    run_s(&mut cluster, 3);
    let players = std::mem::take(&mut cluster.players);
    run_s(&mut cluster, 1);
    let (follower, fillers) =
        (ports((cluster.leader() + 1) % SERVERS).peers, cluster.count(Count::Fillers));
    let mut bytes = 0;
    for _ in 0..100 {
        cluster.run(1);
        let its_own = cluster.to_peers.iter().filter(|it| it.to == follower);
        bytes += its_own.map(|it| it.bytes.len()).sum::<usize>();
    }
    let fillers = (cluster.count(Count::Fillers) - fillers) as usize;
    assert!(fillers >= 95 * PLAYERS && 2 * bytes < fillers * BYTES_OF_ONE_FILLER, "{bytes} bytes");

    // The heir must make the same states of those entries.
    cluster.servers[cluster.leader()].worker = None;
    cluster.players = players;
    let before = cluster.confirmed(0).unwrap();
    run_s(&mut cluster, 2);
    assert!(cluster.confirmed(0).unwrap().since(before) > 300);
    assert_eq!(cluster.count(Count::FailedReplays), 0);
    assert_sound(&cluster);
}

#[test]
fn a_client_replays_a_run_of_fillers_from_its_mark() {
    let mut cluster = playing();
    let before = cluster.confirmed(0).unwrap();
    let player = cluster.players.pop().unwrap();
    cluster.run(90);
    cluster.players.push(player);
    cluster.run_until(|it| it.confirmed(0).unwrap().since(before) > 30);
    assert!(cluster.count(Count::Fillers) > 30);
    assert_eq!(cluster.players[0].told_by, Some(Form::Digest));
    assert_sound(&cluster);
}

#[test]
fn a_new_owner_sends_a_distant_client_its_whole_state_once() {
    for lost in [0, 1] {
        let mut cluster = playing();
        cluster.players[0].delay = Duration::from_millis(150);
        run_s(&mut cluster, 1);
        cluster.servers[cluster.leader()].worker = None;
        let before = cluster.confirmed(0).unwrap();
        assert_eq!(count_whole_states(&mut cluster, 200, lost), 1);
        assert!(cluster.confirmed(0).unwrap().since(before) >= 195);
        assert_sound(&cluster);
    }
}

#[test]
fn a_lost_whole_state_goes_again_to_a_client_that_cannot_predict() {
    let mut cluster = playing();
    cluster.players[0].drifts = true;
    cluster.servers[cluster.leader()].worker = None;
    let before = cluster.confirmed(0).unwrap();
    assert_eq!(count_whole_states(&mut cluster, 200, 2), 3);
    assert!(cluster.confirmed(0).unwrap().since(before) >= 195);
}

#[test]
fn an_overloaded_owner_repeats_a_first_state_ever_more_seldom() {
    let mut cluster = playing();
    press_others(&mut cluster, SERVERS, 60, true);
    run_s(&mut cluster, 1);
    cluster.players[0].log_in_again(cluster.now);
    let repeats = count_whole_states(&mut cluster, 90, usize::MAX);
    assert!((3..=4).contains(&repeats), "{repeats}");
    cluster.run(50);
    assert!(cluster.confirmed(0).is_some());
    assert_sound(&cluster);
}
