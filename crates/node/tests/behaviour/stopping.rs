//! Whom a worker leaves behind when it stops, and how a disk's players reach the store after all.

use surefoot_game::fixed::Rng;
use surefoot_game::{Era, SessionId, Tick};
use surefoot_node::MemoryStore;
use surefoot_node::rescue::Rescue;
use surefoot_node::settings::{Saved, Settings};
use surefoot_node::store::{self, Op, Row, Serial};
use surefoot_wire::ShardId;

use crate::cluster::player::Player;
use crate::cluster::toy::Toy;
use crate::cluster::{Cluster, SERVERS, ports, record};
use crate::handovers::begin_handover;
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::quarantine::report;

fn close(cluster: &mut Cluster, server: usize) {
    cluster.servers[server].worker.as_mut().unwrap().close();
}

fn left_behind(cluster: &mut Cluster, server: usize) -> usize {
    cluster.servers[server].worker.as_mut().unwrap().left_behind().unwrap()
}

fn stored_ticks(cluster: &mut Cluster) -> Vec<Option<Tick>> {
    cluster.store.contents.rows().map(|row| Some(row.tick)).collect()
}

#[test]
fn the_followers_of_a_dead_leader_leave_its_players_behind() {
    let mut cluster = Cluster::playing();
    let [leader, followers @ ..] = members(&cluster);
    cluster.coordinator_is_down = true;
    followers.into_iter().take(1).for_each(|it| close(&mut cluster, it));
    cluster.run(50);
    assert_eq!(left_behind(&mut cluster, followers[0]), 0, "the shard goes on without it");
    cluster.servers[leader].worker = None;
    close(&mut cluster, followers[1]);
    cluster.run(100);
    assert_eq!(followers.map(|it| left_behind(&mut cluster, it)), [2, 2]);
}

#[test]
fn no_replica_calls_its_players_saved_before_the_store_has_them() {
    let mut cluster = Cluster::playing();
    cluster.store.takes_no_writes = true;
    (0..SERVERS).for_each(|server| close(&mut cluster, server));
    cluster.run(200);
    assert!((0..SERVERS).all(|server| left_behind(&mut cluster, server) == 2));
    cluster.store.takes_no_writes = false;
    cluster.run(100);
    assert!((0..SERVERS).all(|server| left_behind(&mut cluster, server) == 0));
}

#[test]
fn followers_remember_that_a_leader_saved_everybody_before_it_stopped() {
    let mut cluster = Cluster::playing();
    let [leader, followers @ ..] = members(&cluster);
    cluster.coordinator_is_down = true;
    close(&mut cluster, leader);
    cluster.run(50);
    cluster.stop(leader);
    cluster.run(250);
    followers.into_iter().for_each(|it| close(&mut cluster, it));
    assert_eq!(followers.map(|it| left_behind(&mut cluster, it)), [0, 0]);
}

#[test]
fn a_leader_saves_its_players_before_its_last_follower_stops_and_later_plays_on() {
    let mut cluster = Cluster::playing();
    let [leader, dead, last] = members(&cluster);
    cluster.servers[dead].worker = None;
    cluster.run(100);
    close(&mut cluster, last);
    cluster.run(50);
    assert_eq!(left_behind(&mut cluster, last), 0);
    cluster.stop(last);
    cluster.run(200);
    assert_eq!(stored_ticks(&mut cluster), [0, 1].map(|it| cluster.confirmed(it)));

    let before = cluster.confirmed(0).unwrap();
    cluster.start(last);
    cluster.run_until(|it| it.confirmed(0).unwrap() > before + 100);
    assert_eq!(cluster.leader(), leader);
}

/// The heir leads without having been named. Returns the old leader, the heir and the third.
fn hand_over_unconfirmed(cluster: &mut Cluster) -> [usize; 3] {
    let servers = begin_handover(cluster);
    cluster.coordinator_is_down = true;
    let before = cluster.confirmed(0).unwrap();
    cluster.run_until(|it| it.confirmed(0).unwrap() > before + 50);
    servers
}

#[test]
fn an_old_leader_hears_when_its_unconfirmed_heir_has_saved_everybody() {
    let mut cluster = Cluster::playing();
    let servers = hand_over_unconfirmed(&mut cluster);
    cluster.store.takes_no_writes = true;
    servers.into_iter().for_each(|it| close(&mut cluster, it));
    cluster.run(200);
    assert_eq!(servers.map(|it| left_behind(&mut cluster, it)), [2; 3]);
    cluster.store.takes_no_writes = false;
    cluster.run(100);
    assert_eq!(stored_ticks(&mut cluster), [0, 1].map(|it| cluster.confirmed(it)));
    assert_eq!(servers.map(|it| left_behind(&mut cluster, it)), [0; 3]);
}

#[test]
fn an_unconfirmed_heir_saves_its_players_before_the_old_leader_stops_and_later_plays_on() {
    let mut cluster = Cluster::playing();
    let [old, ..] = hand_over_unconfirmed(&mut cluster);
    cluster.store.takes_no_writes = true;
    close(&mut cluster, old);
    cluster.run(50);
    assert_eq!(left_behind(&mut cluster, old), 2);
    cluster.store.takes_no_writes = false;
    cluster.run(100);
    assert_eq!(left_behind(&mut cluster, old), 0);
    cluster.stop(old);
    cluster.run(200);
    assert_eq!(stored_ticks(&mut cluster), [0, 1].map(|it| cluster.confirmed(it)));

    let before = cluster.confirmed(0).unwrap();
    cluster.coordinator_is_down = false;
    cluster.run_until(|it| it.confirmed(0).unwrap() > before + 100);
}

/// Each server closes at its own time, and stops as soon as it leaves nobody behind. Meanwhile the
/// store, the coordinator and one link come and go. Returns whether all have stopped.
fn stop_around_a_handover(seed: u64) -> bool {
    let mut rng = Rng::new(seed);
    let mut draw = |below: usize| rng.between(0, below as i64 - 1) as usize;
    let saved = [Saved::Memory, Saved::Disk][draw(2)];
    let mut cluster = Cluster::playing_with(Settings { saved, ..Settings::default() });
    begin_handover(&mut cluster);
    cluster.coordinator_is_down = true;
    let (closes_at, mut cut) = ([(); SERVERS].map(|()| draw(150)), None);
    for pass in 0..600 {
        match draw(200) {
            0 | 1 => cluster.store.takes_no_writes ^= true,
            2 => cluster.coordinator_is_down ^= true,
            3 => cut = Some((ports(draw(SERVERS)).players, ports(draw(SERVERS)).peers)),
            4 | 5 => cut = None,
            _ => {}
        }
        cluster.to_peers.retain(|it| cut != Some((it.from, it.to)));
        cluster.run(1);
        for server in (0..SERVERS).filter(|it| pass >= closes_at[*it]) {
            let Some(worker) = &mut cluster.servers[server].worker else { continue };
            worker.close();
            if worker.left_behind() == Some(0) {
                cluster.stop(server);
            }
        }
    }
    let have_stopped = cluster.servers.iter().all(|it| it.worker.is_none());
    if have_stopped {
        let stored = stored_ticks(&mut cluster);
        assert!((0..2).all(|it| stored[it] >= cluster.confirmed(it)), "seed {seed}");
    }
    have_stopped
}

#[test]
fn the_store_has_everybody_if_no_server_that_stops_around_a_handover_leaves_anybody_behind() {
    let stopped = (0..500).filter(|seed| stop_around_a_handover(*seed)).count();
    assert!(stopped >= 50, "only {stopped} runs were judged");
}

#[test]
fn an_unconfirmed_heir_plays_on_while_it_can_do_without_the_server_that_stops() {
    let mut cluster = Cluster::<4>::new(Settings::default());
    cluster.run(200);
    let old = cluster.leader();
    cluster.servers[old].worker.as_mut().unwrap().drain();
    cluster.run_until(|it| it.placement.1.claim.is_some());
    cluster.coordinator_is_down = true;
    cluster.run(100);
    let other = (0..4).find(|it| ![old, cluster.leader()].contains(it)).unwrap();
    cluster.servers[other].worker.as_mut().unwrap().close();
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < 5);
}

#[test]
fn the_best_disk_gives_each_players_last_state_in_whatever_order_the_disks_come() {
    let mut cluster = Cluster::playing();
    let [_, early, _] = members(&cluster);
    cluster.stop(early);
    cluster.run(130);
    // As after a crash, the disks end in steps that have to be replayed.
    let seen = cluster.players[0].client.confirmed().map(|(tick, _)| tick).unwrap();
    cluster.run(10);
    let rescue = |order: [usize; SERVERS]| {
        let mut rescue = Rescue::<Toy>::default();
        let held = order.into_iter().flat_map(|it| cluster.servers[it].disk.recovered());
        held.for_each(|held| rescue.add(&held, 1).unwrap());
        rescue.finish(&Toy, &record()).remove(0)
    };
    let (rescued, reversed) = (rescue([0, 1, 2]), rescue([2, 1, 0]));
    assert!(rescued.rewound.is_empty() && rescued.rows == reversed.rows);
    assert!(rescued.rows[0].session == SessionId(0) && rescued.rows[0].tick >= seen);
}

#[test]
fn a_followers_disk_gives_the_last_state_of_a_quarantined_player() {
    let mut cluster = Cluster::playing();
    let [_, follower, _] = members(&cluster);
    cluster.run(30);
    report(&mut cluster, 1, 0);
    cluster.run(20);
    let mut rescue = Rescue::<Toy>::default();
    rescue.add(&cluster.servers[follower].disk.recovered()[0], 1).unwrap();
    let rescued = rescue.finish(&Toy, &record()).remove(0);
    assert!(rescued.rewound.is_empty() && Some(rescued.rows[0].tick) >= cluster.confirmed(0));
}

#[test]
fn a_replica_that_hears_no_leader_leaves_nobody_behind_whom_the_store_has() {
    let mut cluster = Cluster::playing();
    let [leader, other, spare] = members(&cluster);
    cluster.lacks_coordinator[spare] = true;
    let run_cut_off = |cluster: &mut Cluster| {
        for _ in 0..3 * SECOND {
            cluster.to_peers.retain(|it| it.to != ports(spare).peers);
            cluster.to_peers.retain(|it| it.from != ports(spare).players);
            cluster.run(1);
        }
    };
    run_cut_off(&mut cluster);
    (0..SERVERS).for_each(|server| close(&mut cluster, server));
    run_cut_off(&mut cluster);
    assert_eq!([leader, other].map(|it| left_behind(&mut cluster, it)), [0, 0]);
    assert_eq!(stored_ticks(&mut cluster).len(), 2);
    assert_eq!(left_behind(&mut cluster, spare), 0, "unheard-replica");
}

/// For 3 s, `server` hears neither its peers nor the coordinator.
fn run_without(cluster: &mut Cluster, server: usize) {
    cluster.lacks_coordinator[server] = true;
    for _ in 0..3 * SECOND {
        cluster.to_peers.retain(|it| it.to != ports(server).peers);
        cluster.to_peers.retain(|it| it.from != ports(server).players);
        cluster.run(1);
    }
}

/// A crowd has played on without one member of the replica set, and the other two have saved it.
fn saved_without(nth: usize) -> (Cluster, usize) {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..50).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    let unheard = members(&cluster)[nth];
    run_without(&mut cluster, unheard);
    (0..SERVERS).filter(|it| *it != unheard).for_each(|it| close(&mut cluster, it));
    run_without(&mut cluster, unheard);
    (cluster, unheard)
}

#[test]
fn a_leader_that_was_deposed_unknown_to_it_leaves_nobody_behind_whom_the_store_has() {
    let (mut cluster, deposed) = saved_without(0);
    close(&mut cluster, deposed);
    run_without(&mut cluster, deposed);
    assert_eq!(left_behind(&mut cluster, deposed), 0);
}

#[test]
fn a_replica_that_hears_no_leader_counts_a_player_whose_row_is_older_or_of_another_era() {
    let spoilers: [fn(&mut Row); 2] =
        [|row| row.tick = Tick(1), |row| row.tick = Era(1).first_tick()];
    for (nth, spoil) in [0, 2].into_iter().flat_map(|nth| spoilers.map(|it| (nth, it))) {
        let (mut cluster, unheard) = saved_without(nth);
        let row = cluster.store.contents.rows().last().unwrap();
        let sound = row.clone();
        spoil(row);
        close(&mut cluster, unheard);
        run_without(&mut cluster, unheard);
        assert!(left_behind(&mut cluster, unheard) > 0);
        *cluster.store.contents.rows().last().unwrap() = sound;
        run_without(&mut cluster, unheard);
        assert_eq!(left_behind(&mut cluster, unheard), 0);
    }
}

#[test]
fn a_replica_that_hears_no_leader_counts_everybody_while_the_store_is_away_or_lacks_a_write() {
    for is_away in [true, false] {
        let (mut cluster, unheard) = saved_without(2);
        if is_away {
            cluster.store.is_away_for[unheard] = true;
        } else {
            // It has every row, but not the serial of the last write that the replica knows of.
            let rows = cluster.store.contents.rows().map(|it| it.clone()).collect();
            let probe = store::Request::probe(record().id, ShardId(0), Default::default());
            let serial = Serial { number: 1, ..Serial::default() };
            cluster.store.contents = MemoryStore::founded_by(&record());
            cluster
                .store
                .contents
                .apply(store::Request { serial, op: Op::Write(rows), ..probe })
                .unwrap();
        }
        close(&mut cluster, unheard);
        run_without(&mut cluster, unheard);
        assert_eq!(left_behind(&mut cluster, unheard), 50);
    }
}

/// The store has an earlier state of each, and the followers have the only copies of the last.
#[test]
fn the_followers_of_a_dead_leader_do_not_take_an_earlier_save_for_their_own_copy() {
    let settings = Settings { store_online_every_ms: 1_000, ..Settings::default() };
    let mut cluster = Cluster::playing_with(settings);
    cluster.run(200);
    (cluster.store.takes_no_writes, cluster.coordinator_is_down) = (true, true);
    cluster.run(5);
    let [leader, followers @ ..] = members(&cluster);
    cluster.servers[leader].worker = None;
    followers.into_iter().for_each(|it| close(&mut cluster, it));
    cluster.run(250);
    assert_eq!(followers.map(|it| left_behind(&mut cluster, it)), [2, 2]);
}
