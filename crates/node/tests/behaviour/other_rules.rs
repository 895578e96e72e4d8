//! Builds whose rules differ where no fingerprint looks, and which replay each other's steps.

use std::cell::Cell;
use std::thread::LocalKey;

use surefoot_client::{Ending, Status};
use surefoot_game::{Era, SessionId};
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::counters::Count;
use surefoot_node::incident::{Call, Cause};
use surefoot_node::map::Version;
use surefoot_wire::ShardId;

use crate::cluster::Cluster;
use crate::cluster::toy::{DRIFTS, PANICS};
use crate::damage::answer;

const ALICE: SessionId = SessionId(0);

type Quirk = &'static LocalKey<Cell<bool>>;

/// Kills the leader, whose first `odd` followers have other rules until one of them leads.
fn fail_over(quirk: Quirk, odd: usize) -> Cluster {
    let mut cluster = Cluster::playing();
    let replica_set = cluster.placement.1.active.clone().unwrap();
    for follower in &replica_set.followers[..odd] {
        cluster.servers[usize::from(follower.worker.server.0)].quirk = Some(quirk);
    }
    cluster.run(40);
    cluster.servers[cluster.leader()].worker = None;
    cluster.run_until(|it| it.placement.1.active.as_ref().unwrap().epoch > replica_set.epoch);
    cluster.servers.iter_mut().for_each(|server| server.quirk = None);
    cluster.run(50);
    cluster
}

fn assert_no_violation(cluster: &Cluster) {
    cluster.players.iter().for_each(|it| assert_eq!(it.audit.findings().violations, []));
}

#[test]
fn a_successor_with_other_rules_takes_the_true_states_from_the_other_follower() {
    for quirk in [&DRIFTS, &PANICS] {
        let cluster = fail_over(quirk, 1);
        assert_eq!(cluster.count(Count::FailedReplays), 2);
        assert!(cluster.players.iter().all(|it| it.client.status(cluster.now) == Status::Playing));
        assert_no_violation(&cluster);
    }
}

#[test]
fn a_follower_never_runs_the_game() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    for (_, server) in cluster.servers.iter_mut().enumerate().filter(|(at, _)| *at != leader) {
        server.quirk = Some(&PANICS);
    }
    cluster.ask(Request::Command { session: ALICE, key: 1, bytes: [1; _] });
    cluster.players.truncate(1);
    (0..4).for_each(|_| cluster.run(200));
    assert!(cluster.count(Count::Fillers) > 0 && cluster.count(Count::FailedReplays) == 0);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
}

#[test]
fn a_player_whom_nobody_can_replay_is_kept_and_shown_to_nobody_until_the_right_build_releases_it() {
    for (quirk, cause) in [(&DRIFTS, Cause::Mismatch), (&PANICS, Cause::Panic)] {
        let mut cluster = fail_over(quirk, 2);
        let seen = cluster.confirmed(0).unwrap();
        assert_eq!(
            cluster.players[0].client.status(cluster.now),
            Status::Ended(Ending::Quarantined)
        );
        let listed = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
        let Response::Incidents(incidents) = listed else { panic!("{listed:?}") };
        assert_eq!((incidents[0].cause, incidents[0].call), (cause, Call::Replay));
        assert!(incidents[0].inputs.last().unwrap().0 >= seen);

        (0..2).for_each(|_| cluster.run(200));
        let unreplayed = Response::Failed(Failure::Unreplayed(ALICE));
        assert_eq!(answer(&mut cluster, Request::Read { session: ALICE }), unreplayed);
        let exported = answer(&mut cluster, Request::Export { shard: ShardId(0), after: None });
        assert_eq!(exported, Response::Failed(Failure::Unreadable(ALICE)));
        assert_eq!(cluster.count(Count::StoreWrites), 0);

        let release = Request::Release { session: ALICE, drop_commands: false };
        quirk.set(true);
        cluster.ask(release.clone());
        quirk.set(false);
        cluster.run(5);
        assert_eq!(cluster.responses.last(), Some(&unreplayed));
        assert_eq!(answer(&mut cluster, release), Response::Done);
        cluster.players[0].log_in_again(cluster.now);
        cluster.run_until(|it| it.confirmed(0) > Some(seen + 20));
        assert_no_violation(&cluster);
    }
}

#[test]
fn a_new_era_gives_up_the_steps_that_nobody_can_replay() {
    let mut cluster = fail_over(&DRIFTS, 2);
    let (version, placement) = &cluster.placement;
    cluster.placement = (Version(version.0 + 1), placement.in_era(Era(1)));
    cluster.run(100);
    let release = Request::Release { session: ALICE, drop_commands: false };
    assert_eq!(answer(&mut cluster, release), Response::Done);
    cluster.players[0].log_in_again(cluster.now);
    cluster.run_until(|it| it.confirmed(0).is_some());
    assert_eq!(cluster.confirmed(0).unwrap().era(), Era(1));
}
