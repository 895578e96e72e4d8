//! A game whose footprint depends on what its state knows of the world.

use std::sync::{Arc, LazyLock};

use surefoot_client::Status;
use surefoot_game::Region;
use surefoot_node::counters::Count;
use surefoot_node::facts::{Fact, Facts};

use crate::cluster::Cluster;
use crate::cluster::toy::{HAS_WORLD, IS_FRUGAL, TOY};

fn learn_a_fact_and_fail_over(is_frugal: bool) {
    LazyLock::force(&TOY);
    HAS_WORLD.set(true);
    IS_FRUGAL.set(is_frugal);
    let (mut cluster, mut facts) = (Cluster::playing(), Facts::default());
    cluster.run(40);
    facts.insert(Arc::new(Fact { revision: 1, region: Region::EVERYWHERE, bytes: [0; _] }));
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.for_each(|it| it.set_facts(Arc::new(facts.clone())));
    (0..5).for_each(|_| cluster.run(250));
    let epoch = cluster.placement.1.active.as_ref().unwrap().epoch;
    cluster.servers[cluster.leader()].worker = None;
    cluster.run_until(|it| it.placement.1.active.as_ref().unwrap().epoch > epoch);
    cluster.run(100);
    assert_eq!(cluster.count(Count::FailedReplays), 0);
    assert!(cluster.players.iter().all(|it| it.client.status(cluster.now) == Status::Playing));
    cluster.players.iter().for_each(|it| assert_eq!(it.audit.findings().violations, []));
}

#[test]
fn a_fact_is_learned_within_a_whole_footprint() {
    learn_a_fact_and_fail_over(false);
}

#[test]
fn a_fact_may_widen_the_footprint_of_the_step_that_learns_it() {
    learn_a_fact_and_fail_over(true);
}
