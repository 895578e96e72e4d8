//! Snapshots of players who have thousands of commands.

use std::time::{Duration, Instant};

use surefoot_game::{SessionId, Tick};
use surefoot_node::admin::{Request, Response};
use surefoot_node::commands::{CommandLog, MAX_PENDING_COMMANDS};
use surefoot_node::counters::Count;
use surefoot_wire::codec::Reader;

use crate::cluster::{Cluster, PASS, SERVERS};
use crate::damage::answer;
use crate::lasting_faults::{SECOND, longest_pause};
use crate::lossy_links::lose;
use crate::store::{begin_era, salvage};

/// They stay in memory, since the store takes no writes. Each has other commands than the last.
fn with_large_players(count: u64) -> Cluster {
    let mut cluster = Cluster::playing();
    begin_era(&mut cluster);
    cluster.run(100);
    cluster.store.takes_no_writes = true;
    for session in (10..10 + count).map(SessionId) {
        let pending = (0..MAX_PENDING_COMMANDS).map(|key| (key as u128, [session.0 as u8; _]));
        let commands = CommandLog { pending: pending.collect(), ..CommandLog::default() }.into();
        let (tick, state, after, since) = (Tick(0), vec![9; 70], None, None);
        let earlier_version = None;
        let import = Request::Import {
            session,
            tick,
            state,
            commands,
            after,
            since,
            earlier_version,
            may_migrate: true,
            quarantined: false,
            oldest_token_unix_ms: 0,
        };
        answer(&mut cluster, import);
    }
    cluster.run(250);
    cluster
}

fn logs(cluster: &mut Cluster, count: u64) -> Vec<CommandLog> {
    let read = |session| match answer(cluster, Request::Read { session: SessionId(session) }) {
        Response::Players(mut found) => found.remove(0).commands.expect("it has commands"),
        other => panic!("{other:?}"),
    };
    (10..10 + count).map(read).collect()
}

fn empty_and_restart(cluster: &mut Cluster, server: usize) {
    cluster.servers[server].disk = Default::default();
    cluster.start(server);
}

fn has_checkpoint(cluster: &mut Cluster, server: usize) -> bool {
    !cluster.servers[server].disk.contents().is_empty()
}

/// The real time of each pass while a follower is sent the shard, and for a round of checkpoints.
fn passes_of_a_copy() -> Vec<Duration> {
    let mut cluster = with_large_players(200);
    let follower = (cluster.leader() + 1) % SERVERS;
    empty_and_restart(&mut cluster, follower);
    let pass = |_| {
        cluster.servers.iter_mut().for_each(|it| it.disk_worked = Duration::ZERO);
        let began = Instant::now();
        cluster.run_spaced(1, PASS / 4);
        began.elapsed() - cluster.servers.iter().map(|it| it.disk_worked).sum()
    };
    // With longer passes, the links would seem too slow for a quick copy.
    let passes = (0..26 * 4 * SECOND).map(pass).collect();
    assert!(has_checkpoint(&mut cluster, follower), "the copy never ended");
    passes
}

/// Each run makes the same passes, so the least time of each is that with no stall of the machine's.
#[test]
fn a_snapshot_of_two_hundred_large_players_makes_no_neighbour_late() {
    let runs = [(); 3].map(|()| passes_of_a_copy());
    let least = |pass: usize| runs.iter().map(|it| it[pass]).min().unwrap();
    for (first, tick) in Vec::from_iter((0..runs[0].len()).map(least)).windows(4).enumerate() {
        let took: Duration = tick.iter().sum();
        assert!(took <= Duration::from_millis(20), "a tick from pass {first} took {took:?}");
    }
}

#[test]
fn large_players_are_whole_after_a_lossy_copy_during_which_they_changed_and_after_a_restart() {
    let mut cluster = with_large_players(12);
    let leader = cluster.leader();
    let followers = [1, 2].map(|it| (leader + it) % SERVERS);
    for (follower, session) in followers.into_iter().zip([20, 21].map(SessionId)) {
        empty_and_restart(&mut cluster, follower);
        let sent = cluster.count(Count::SnapshotsSent);
        cluster.run_until(|it| it.count(Count::SnapshotsSent) > sent);
        answer(&mut cluster, Request::Delete { session, key: u128::MAX });
        assert!(!has_checkpoint(&mut cluster, follower), "the copy was over too soon");
        longest_pause(&mut cluster, 8 * SECOND, lose(1, 5, |_, _| true));
        assert!(has_checkpoint(&mut cluster, follower), "the copy never ended");
    }
    let ask_all = |cluster: &mut Cluster| {
        let fates =
            [20, 21].map(|it| answer(cluster, Request::Commands { session: SessionId(it) }));
        (logs(cluster, 10), format!("{fates:?}"))
    };
    let before = ask_all(&mut cluster);
    cluster.servers[leader].worker = None;
    cluster.run(200);
    assert!(ask_all(&mut cluster) == before, "the copies differ");
    for follower in followers {
        cluster.stop(follower);
        cluster.start(follower);
        longest_pause(&mut cluster, 3 * SECOND, |_| {});
    }
    // A new era has begun, which adds to each log.
    let pending = |logs: Vec<CommandLog>| Vec::from_iter(logs.into_iter().map(|it| it.pending));
    assert!(pending(logs(&mut cluster, 10)) == pending(before.0), "the disks differ");
}

#[test]
fn a_copy_of_large_players_that_is_set_aside_is_whole() {
    let mut cluster = with_large_players(3);
    let away = (cluster.leader() + 1) % SERVERS;
    cluster.stop(away);
    let kept = std::mem::take(&mut cluster.servers[away].disk);
    let checkpoint = kept.recovered().remove(0).checkpoint;
    cluster.store.takes_no_writes = false;
    salvage(&mut cluster, Default::default());
    cluster.run(200);
    cluster.servers[away].disk = kept;
    cluster.start(away);
    longest_pause(&mut cluster, 10 * SECOND, |_| {});
    let [copy] = &cluster.servers[away].disk.set_aside[..] else { panic!("no copy was kept") };
    let snapshot = Reader::new(copy).blob().unwrap();
    // Only their authors differ.
    assert!(checkpoint.len() > 3 * MAX_PENDING_COMMANDS * 32);
    assert!(snapshot.ends_with(&checkpoint[16..]));
}
