//! The head of the facts in a shard's log: what it takes, and what it outlives.

use surefoot_game::Era;
use surefoot_node::admin::{Request, Response};
use surefoot_node::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_node::store::Run;

use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::eras::play_in_next_era;
use crate::losses::accept_loss;

fn head(term: u64, position: u64) -> FactsHead {
    FactsHead { salvaged_in: Era(0), term, run: Run(term), confirmed: Tip { term, position } }
}

fn offer(cluster: &mut Cluster, in_term: u64, head: FactsHead) -> FactsHead {
    match answer(cluster, Request::FactsHead(FactsOffer { in_term, head })) {
        Response::FactsHead(head) => head,
        other => panic!("{other:?}"),
    }
}

fn read(cluster: &mut Cluster) -> FactsHead {
    offer(cluster, 0, FactsHead::default())
}

#[test]
fn the_head_only_rises_and_takes_nothing_from_an_ended_term() {
    let cluster = &mut Cluster::playing();
    assert_eq!(read(cluster), FactsHead::default());
    assert_eq!(offer(cluster, 0, head(5, 20)), head(5, 20));
    assert_eq!(offer(cluster, 0, head(6, 30)), head(5, 20), "two terms began after one");
    assert_eq!(offer(cluster, 5, head(5, 10)), head(5, 20));
    assert_eq!(offer(cluster, 5, head(7, 15)), head(7, 15));
    assert_eq!(offer(cluster, 5, head(5, 40)), head(7, 15));
}

#[test]
fn it_outlives_its_leader_and_a_stop_of_all() {
    let cluster = &mut Cluster::playing();
    offer(cluster, 0, head(5, 20));
    let old = cluster.leader();
    cluster.servers[old].disk = Default::default();
    cluster.start(old);
    (0..4).for_each(|_| cluster.run(250));
    assert_eq!(read(cluster), head(5, 20));
    (0..SERVERS).for_each(|server| cluster.stop(server));
    (0..SERVERS).for_each(|server| cluster.start(server));
    play_in_next_era(cluster);
    assert_eq!(read(cluster), head(5, 20));
}

#[test]
fn a_salvaged_shard_has_no_term_until_a_server_that_knows_of_the_salvage_begins_one() {
    let cluster = &mut Cluster::playing();
    offer(cluster, 0, head(5, 20));
    cluster.run(250);
    (0..SERVERS).for_each(|server| cluster.start(server));
    accept_loss(cluster);
    play_in_next_era(cluster);
    let salvaged_in = cluster.placement.1.salvaged_in;
    let unsure = FactsHead { salvaged_in, term: 0, run: Run(0), ..head(5, 20) };
    assert_eq!(offer(cluster, 5, head(5, 30)), unsure);
    assert_eq!(offer(cluster, 0, head(6, 30)), unsure);
    let sure = FactsHead { salvaged_in, ..head(6, 30) };
    assert_eq!(offer(cluster, 0, sure), sure);
}
