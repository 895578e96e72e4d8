//! Writing online players to the store now and then, with the default settings.

use std::collections::BTreeMap;

use surefoot_game::{SessionId, Tick};
use surefoot_node::counters::Count;
use surefoot_node::settings::Settings;

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::lasting_faults::SECOND;

fn saved_ticks(cluster: &mut Cluster) -> BTreeMap<SessionId, Tick> {
    cluster.store.contents.rows().map(|row| (row.session, row.tick)).collect()
}

#[test]
fn a_crowd_that_came_together_is_saved_within_five_minutes_and_in_no_burst_even_at_a_failover() {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..60).map(|number| Player::new(cluster.now, number)));
    (0..5).for_each(|_| cluster.run(SECOND as u8));
    let first = saved_ticks(&mut cluster);
    assert_eq!(first.len(), 60);
    let mut last = first.clone();
    for second in 0..302 {
        if second == 100 {
            cluster.servers[cluster.leader()].worker = None;
        }
        cluster.run(SECOND as u8);
        let before = std::mem::replace(&mut last, saved_ticks(&mut cluster));
        let written = last.iter().filter(|(id, tick)| before[id] != **tick).count();
        assert!(written <= 6, "{written} players were written in second {second}");
    }
    assert!(last.iter().all(|(id, tick)| *tick > first[id]), "somebody was passed over");
}

#[test]
fn a_turn_that_was_missed_while_the_store_was_away_is_made_up_by_the_next_leader() {
    let mut cluster = Cluster::playing();
    (0..10).for_each(|_| cluster.run(SECOND as u8));
    let before = saved_ticks(&mut cluster);
    cluster.store.is_away_for = [true; _];
    (0..301).for_each(|_| cluster.run(SECOND as u8));
    cluster.servers[cluster.leader()].worker = None;
    cluster.run(SECOND as u8);
    cluster.store.is_away_for = [false; _];
    cluster.run(SECOND as u8);
    assert!(saved_ticks(&mut cluster).iter().all(|(id, tick)| *tick > before[id] + 30_000));
}

/// A write takes 256 players at most.
#[test]
fn so_are_the_turns_of_those_whom_the_last_leader_had_yet_to_write_in_a_backlog() {
    let settings = Settings { store_online_every_ms: 20_000, ..Settings::default() };
    let mut cluster = Cluster::playing_with(settings);
    cluster.players.extend((2..400).map(|number| Player::numbered(cluster.now, number)));
    (0..3).for_each(|_| cluster.run(SECOND as u8));
    cluster.store.is_away_for = [true; _];
    (0..21).for_each(|_| cluster.run(SECOND as u8));
    let (before, writes) = (saved_ticks(&mut cluster), cluster.count(Count::StoreWrites));
    assert_eq!(before.len(), 400);
    cluster.store.is_away_for = [false; _];
    cluster.run_until(|it| it.count(Count::StoreWrites) > writes);
    cluster.store.is_away_for = [true; _];
    cluster.run(10);
    cluster.servers[cluster.leader()].worker = None;
    cluster.run(SECOND as u8);
    cluster.store.is_away_for = [false; _];
    (0..2).for_each(|_| cluster.run(SECOND as u8));
    let after = saved_ticks(&mut cluster);
    assert_eq!(after.iter().filter(|(id, tick)| **tick == before[id]).count(), 0);
}
