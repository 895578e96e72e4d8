//! Short headers and digests: each is used while it can be, and given up when it cannot.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_check::Promise;
use surefoot_node::PlayerPacket;
use surefoot_node::counters::{Count, Dropped};
use surefoot_node::settings::{Replies, Settings};
use surefoot_wire::ccm::MOST_FAILURES;
use surefoot_wire::input::Header;
use surefoot_wire::state::{Form, is_compact};

use crate::cluster::{Cluster, SERVERS};
use crate::overload::press;

fn playing(replies: Replies) -> Cluster {
    let mut cluster = Cluster::playing_with(Settings { replies, ..Settings::default() });
    cluster.run(50);
    cluster
}

/// How many ticks the first player confirms in so many passes.
fn progress(cluster: &mut Cluster, passes: u8) -> u64 {
    let before = cluster.confirmed(0).unwrap();
    cluster.run(passes);
    cluster.confirmed(0).unwrap().since(before)
}

#[track_caller]
fn assert_steady(cluster: &mut Cluster, form: Form) {
    assert!(progress(cluster, 20) >= 19);
    assert!(Form::of_short(&cluster.players[0].heard).is_some());
    assert_eq!(cluster.players[0].told_by, Some(form));
    assert!(Header::read(&cluster.from_players[0].bytes).unwrap().short.is_some());
}

#[test]
fn headers_are_short_again_after_a_failover() {
    for (replies, form) in [
        (Replies::Delta, Form::Delta),
        (Replies::Digest, Form::Digest),
        (Replies::Whole, Form::Whole),
    ] {
        let mut cluster = playing(replies);
        assert_steady(&mut cluster, form);
        let dead = cluster.leader();
        cluster.servers[dead].worker = None;
        assert!(progress(&mut cluster, 200) >= 190);
        assert_steady(&mut cluster, form);
        assert_eq!((cluster.count(Count::Logins), cluster.count(Count::Fillers)), (0, 0));
        assert_eq!(cluster.players[0].audit.findings().violations, []);
    }
}

/// Its header is that of a new packet again every 64 packets and 256 ticks.
#[test]
fn a_short_input_is_never_opened_twice() {
    let mut cluster = playing(Replies::Delta);
    let old = cluster.from_players[0].clone();
    for _ in 0..600 {
        cluster.run(1);
        cluster.from_players.insert(0, old.clone());
    }
    cluster.run(1);
    let dropped = &cluster.servers[cluster.leader()].worker.as_ref().unwrap().counters().dropped;
    assert_eq!(dropped[Dropped::Replayed] + dropped[Dropped::OutOfContext], 600);
    assert_steady(&mut cluster, Form::Delta);
}

#[test]
fn a_client_demands_full_tags_after_so_many_forgeries_and_opens_no_short_one_again() {
    let mut cluster = playing(Replies::Delta);
    let forge = |cluster: &mut Cluster, count| {
        let mut forged = cluster.players[0].heard.clone();
        *forged.last_mut().unwrap() ^= 1;
        let from = cluster.players[0].client.endpoint().unwrap();
        (0..count).for_each(|_| cluster.players[0].hear(cluster.now, from, &forged));
    };
    forge(&mut cluster, MOST_FAILURES - 1);
    assert_steady(&mut cluster, Form::Delta);
    let mut genuine = cluster.players[0].heard.clone();
    assert!(is_compact(&genuine));
    assert!(cluster.players[0].client.open_reply(&mut genuine.clone()).is_ok());
    forge(&mut cluster, 1);
    assert!(cluster.players[0].client.open_reply(&mut genuine).is_err());
    assert_steady(&mut cluster, Form::Delta);
    assert!(!is_compact(&cluster.players[0].heard) && is_compact(&cluster.players[1].heard));
    assert_eq!((cluster.count(Count::Logins), cluster.count(Count::Fillers)), (2, 0));
}

/// Its rows would otherwise be laid on the input from before the fillers.
#[test]
fn a_compact_input_is_stepped_unless_it_comes_after_a_filler() {
    for fillers in [0, 1] {
        let mut cluster = playing(Replies::Delta);
        let (mut late, player) = (cluster.from_players[0].clone(), &mut cluster.players[0]);
        let confirmed = player.client.confirmed().unwrap().0;
        let inputs = Vec::from_iter((0..24).map(|nth| [nth; 3]));
        let rows = (&[0; 3][..], inputs.iter().map(|it| &it[..]));
        late.bytes.clear();
        player.client.uplink().unwrap().write_compact((confirmed, 0), rows, &mut late.bytes, None);
        while cluster.count(Count::Fillers) < fillers {
            cluster.from_players.clear();
            cluster.run(1);
        }
        let (inputs, replies) = (cluster.count(Count::Inputs), cluster.count(Count::Replies));
        cluster.from_players = vec![late];
        cluster.run(1);
        assert!(cluster.count(Count::Replies) > replies, "it was not opened");
        assert_eq!(cluster.count(Count::Inputs) > inputs, fillers == 0);
    }
}

#[test]
fn play_is_compact_again_soon_after_seconds_of_delay_either_way() {
    for (up, down) in [(300, 0), (0, 300), (150, 150), (40, 0), (0, 40), (600, 600)] {
        let mut cluster = playing(Replies::Delta);
        let mut on_the_way = VecDeque::from(vec![Vec::new(); up]);
        cluster.players[0].delay = Duration::from_millis(10 * down);
        for _ in 0..1_500 {
            on_the_way.push_back(std::mem::take(&mut cluster.from_players));
            cluster.from_players = on_the_way.pop_front().unwrap();
            cluster.run(1);
        }
        cluster.from_players.extend(on_the_way.into_iter().flatten());
        cluster.players[0].delay = Duration::ZERO;
        (0..5).for_each(|_| cluster.run(100));
        let fillers = cluster.count(Count::Fillers);
        assert_steady(&mut cluster, Form::Delta);
        assert!(is_compact(&cluster.players[0].heard), "{up} {down}");
        assert_eq!(cluster.count(Count::Fillers), fillers);
        assert_eq!(cluster.players[0].audit.findings().violations, []);
    }
}

#[test]
fn a_client_that_drifts_is_sent_states_until_it_agrees_again() {
    let mut cluster = playing(Replies::Digest);
    cluster.players[0].drifts = true;
    assert!(progress(&mut cluster, 50) >= 48);
    assert_eq!(Form::of_short(&cluster.players[0].heard), Some(Form::Delta));
    cluster.players[0].drifts = false;
    assert_steady(&mut cluster, Form::Digest);

    // Its corrections are noticed, and every state that it adopted is the true one.
    let findings = cluster.players[0].audit.findings();
    assert!(findings.violation_count > 0);
    assert!(findings.violations.iter().all(|violation| violation.promise == Promise::S9));
    assert_eq!(findings.honest_states_undecided, 0);
}

#[test]
fn a_slowed_session_is_sent_digests_until_the_overload_ends() {
    let mut cluster = playing(Replies::Delta);
    (0..SERVERS).for_each(|server| press(&mut cluster, server, 100, true));
    cluster.run(200);
    assert!(progress(&mut cluster, 100) >= 90);
    assert_eq!(Form::of_short(&cluster.players[0].heard), Some(Form::Digest));
    assert_eq!(cluster.players[0].told_by, Some(Form::Digest));
    (0..SERVERS).for_each(|server| press(&mut cluster, server, 10, false));
    (0..5).for_each(|_| cluster.run(200));
    assert_steady(&mut cluster, Form::Delta);
    assert_eq!(cluster.players[0].audit.findings().violations, []);
}

#[test]
fn packets_do_not_grow_with_the_round_trip_and_a_lost_one_costs_nothing() {
    let sizes = [8, 16].map(|delay_passes| {
        let mut cluster = playing(Replies::Delta);
        let mut on_the_way = VecDeque::from(vec![Vec::new(); delay_passes]);
        for pass in 0..2_600 {
            on_the_way.push_back(std::mem::take(&mut cluster.from_players));
            cluster.from_players = on_the_way.pop_front().unwrap();
            let before = cluster.confirmed(0);
            let is_lost = pass % 50 == 25;
            cluster.players[0].held = is_lost.then(Vec::new);
            cluster.run(1);
            assert!(pass < 300 || is_lost || cluster.confirmed(0) > before);
        }
        assert_eq!(cluster.count(Count::Fillers), 0);
        assert_eq!(cluster.players[0].audit.findings().violations, []);
        (cluster.from_players[0].bytes.len(), cluster.players[0].heard.len())
    });
    assert!(sizes[1].0 <= sizes[0].0 + 2 && sizes[1].1 <= sizes[0].1 + 2, "{sizes:?}");
}

#[test]
fn a_batch_gets_a_reply_for_each_packet_and_a_backlog_one_for_each_session() {
    for (is_backlog, expected) in [(false, 10), (true, 2)] {
        let (mut cluster, mut held) = (playing(Replies::Delta), Vec::new());
        for _ in 0..5 {
            held.append(&mut cluster.from_players);
            cluster.run(1);
        }
        // A last packet that draws no reply must not cost the earlier ones theirs.
        let mut forged = cluster.from_players[0].clone();
        *forged.bytes.last_mut().unwrap() ^= 1;
        cluster.from_players.clear();
        held.push(forged);
        let (now, leader, replies) = (cluster.now, cluster.leader(), cluster.count(Count::Replies));
        let before = [0, 1].map(|it| cluster.confirmed(it).unwrap());
        let batch =
            held.iter_mut().map(|it| PlayerPacket { from: it.from.into(), bytes: &mut it.bytes });
        let (batch, out) = (&mut Vec::from_iter(batch), &mut Default::default());
        let worker = cluster.servers[leader].worker.as_mut().unwrap();
        match is_backlog {
            true => worker.handle_backlog(now, batch, out),
            false => worker.handle_players(now, batch, out),
        }
        assert_eq!(cluster.count(Count::Replies) - replies, expected);
        for _ in 0..3 {
            cluster.from_players.clear();
            cluster.run(1);
        }
        for (player, before) in before.into_iter().enumerate() {
            assert!(cluster.confirmed(player) >= Some(before + 5));
            assert_eq!(cluster.players[player].audit.findings().violations, []);
        }
    }
}
