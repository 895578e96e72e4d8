//! W1 across a change of leader: no player goes back to an earlier fact, whatever its heir has read.

use std::sync::{Arc, LazyLock};

use surefoot_game::{Game, Region, SessionId, Tick};
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::facts::{Fact, Facts};
use surefoot_node::facts_head::FactsOffer;
use surefoot_node::status::Condition;
use surefoot_wire::ShardId;

use crate::cluster::toy::{HAS_WORLD, TOY};
use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::eras::play_in_next_era;
use crate::ranking::{load, replicas};

/// Gives those servers the facts as of `position`: one with this revision, or none.
fn tell(cluster: &mut Cluster, to: impl Fn(usize) -> bool, position: u64, revision: Option<u64>) {
    let mut facts = Facts::default();
    facts.position = position;
    if let Some(revision) = revision {
        facts.insert(Fact { revision, region: Region::EVERYWHERE, bytes: [0; _] }.into());
    }
    for (_, server) in cluster.servers.iter_mut().enumerate().filter(|(id, _)| to(*id)) {
        server.worker.iter_mut().for_each(|it| it.set_facts(Arc::new(facts.clone())));
    }
}

/// The first player's confirmed tick, and the revision that it knows.
fn confirmed(cluster: &Cluster) -> (Tick, Option<u64>) {
    let (tick, state) = cluster.players[0].client.confirmed().unwrap();
    let (head, _) = TOY.surroundings().unwrap().slot(state, 0);
    (tick, head.is_known().then_some(head.revision))
}

/// Only the leader has read the change from `old` to `new`, and its players know of it.
fn leader_ahead(old: Option<u64>, new: Option<u64>) -> Cluster {
    LazyLock::force(&TOY);
    HAS_WORLD.set(true);
    let mut cluster = Cluster::playing();
    tell(&mut cluster, |_| true, 1, old);
    cluster.run(10);
    let leader = cluster.leader();
    tell(&mut cluster, |it| it == leader, 2, new);
    cluster.run(10);
    cluster
}

fn keeps(cluster: &mut Cluster, passes: u32, revision: Option<u64>) {
    for pass in 0..passes {
        cluster.run(1);
        assert_eq!(confirmed(cluster).1, revision, "in pass {pass}");
    }
}

fn kill_leader(cluster: &mut Cluster) {
    cluster.servers[cluster.leader()].worker = None;
}

fn drain_leader(cluster: &mut Cluster) {
    cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
}

#[test]
fn an_heir_that_is_behind_takes_no_change_back_and_its_players_play_on() {
    for (old, new) in [(Some(1), Some(2)), (Some(1), None), (None, Some(2))] {
        for fault in [kill_leader, drain_leader] {
            let mut cluster = leader_ahead(old, new);
            let (leader, (tick, _)) = (cluster.leader(), confirmed(&cluster));
            fault(&mut cluster);
            keeps(&mut cluster, 150, new);
            assert!(cluster.leader() != leader && confirmed(&cluster).0 > tick + 140);
            tell(&mut cluster, |_| true, 3, Some(3));
            cluster.run(10);
            assert_eq!(confirmed(&cluster).1, Some(3));
        }
    }
}

/// The later heirs have their replicas from snapshots.
#[test]
fn no_later_heir_takes_a_deletion_back() {
    let mut cluster = leader_ahead(Some(1), None);
    for _ in 0..6 {
        let leader = cluster.leader();
        kill_leader(&mut cluster);
        keeps(&mut cluster, 150, None);
        cluster.start(leader);
        tell(&mut cluster, |it| it == leader, 1, Some(1));
        keeps(&mut cluster, 300, None);
    }
}

#[test]
fn an_heir_makes_no_step_while_it_waits_briefly_for_the_facts() {
    let mut cluster = leader_ahead(Some(1), Some(2));
    let leader = cluster.leader();
    kill_leader(&mut cluster);
    cluster.run(10);
    let before = confirmed(&cluster);
    cluster.run(35);
    assert_eq!(confirmed(&cluster), before);
    tell(&mut cluster, |_| true, 2, Some(2));
    cluster.run(10);
    assert!(cluster.leader() != leader && confirmed(&cluster).0 > before.0);
}

/// The store's log ends with a change that is not confirmed, so no server has facts until shard 0 answers.
#[test]
fn after_a_stop_of_everything_shard_0_answers_for_the_head_before_its_players_step() {
    let mut cluster = leader_ahead(Some(1), Some(2));
    (0..SERVERS).for_each(|it| cluster.stop(it));
    cluster.run(10);
    let before = confirmed(&cluster);
    cluster.servers.iter_mut().for_each(|it| it.is_yet_to_read_facts = true);
    (0..SERVERS).for_each(|it| cluster.start(it));
    cluster.run_until(|it| it.placement.1.era > before.0.era() && it.placement.1.claim.is_none());
    cluster.run(5);
    let head = answer(&mut cluster, Request::FactsHead(FactsOffer::default()));
    assert!(matches!(head, Response::FactsHead(_)), "{head:?}");
    (0..3).for_each(|_| cluster.run(100));
    let command = Request::Command { session: SessionId(10), key: 1, bytes: [0; _] };
    let refusal = answer(&mut cluster, command);
    assert!(matches!(refusal, Response::Failed(Failure::Busy)), "{refusal:?}");
    assert_eq!(confirmed(&cluster), before);
    tell(&mut cluster, |_| true, 3, Some(3));
    play_in_next_era(&mut cluster);
    assert_eq!(confirmed(&cluster).1, Some(3));
}

/// Restarts every server without facts, and returns the one that then leads.
fn restart_without_facts(cluster: &mut Cluster) -> usize {
    let era = cluster.placement.1.era;
    (0..SERVERS).for_each(|it| cluster.stop(it));
    cluster.servers.iter_mut().for_each(|it| it.is_yet_to_read_facts = true);
    (0..SERVERS).for_each(|it| cluster.start(it));
    cluster.run_until(|it| it.placement.1.era > era && it.placement.1.claim.is_none());
    cluster.run(5);
    cluster.leader()
}

#[test]
fn a_leader_without_facts_keeps_its_shard_only_until_another_server_has_them() {
    let mut cluster = leader_ahead(Some(1), Some(2));
    let leader = restart_without_facts(&mut cluster);
    (0..3).for_each(|_| cluster.run(100));
    let own = load(&cluster, leader);
    assert_eq!((cluster.leader(), own.condition, own.lacks_facts), (leader, Condition::Fit, true));
    let last_write = answer(&mut cluster, Request::LastWrite { shard: ShardId(0) });
    assert!(matches!(last_write, Response::LastWrite(_)), "{last_write:?}");

    tell(&mut cluster, |it| it != leader, 3, Some(3));
    cluster.run(150);
    assert_ne!(cluster.leader(), leader);
    assert_eq!(load(&cluster, leader).condition, Condition::AwaitsFacts);
    cluster.run_until(|it| confirmed(it).1 == Some(3));

    tell(&mut cluster, |it| it == leader, 3, Some(3));
    cluster.run(10);
    assert_eq!(load(&cluster, leader).condition, Condition::Fit);
}

#[test]
fn a_follower_without_facts_is_no_heir() {
    for fault in [kill_leader, drain_leader] {
        let mut cluster = leader_ahead(Some(1), Some(2));
        let (leader, factless) = (cluster.leader(), replicas(&cluster)[1]);
        cluster.stop(factless);
        cluster.servers[factless].is_yet_to_read_facts = true;
        cluster.start(factless);
        (0..3).for_each(|_| cluster.run(100));
        fault(&mut cluster);
        cluster.run_until(|it| it.leader() != leader);
        assert_ne!(cluster.leader(), factless);
    }
}
