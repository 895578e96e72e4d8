//! Eras that are no loss: after a start that no process survived, and after an operator's `resume`.

use std::collections::BTreeMap;

use surefoot_game::{Era, SessionId, Tick};
use surefoot_node::admin::{Failure, Request, Response, Standing};
use surefoot_node::commands::{Outcome, Vouched};
use surefoot_node::map::{Placement, Version};
use surefoot_node::settings::Saved;
use surefoot_node::{MemoryDisk, MemoryStore};
use surefoot_wire::ShardId;

use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::disks::{assert_stalled, crash_onto_older_disks, saving_to_disk};
use crate::lasting_faults::members;
use crate::losses::{accept_loss, import};
use crate::store::{OFFLINE, command, commands};

/// The operator says that the disks are the latest.
pub fn resume<const N: usize>(cluster: &mut Cluster<N>) {
    let (version, placement) = &cluster.placement;
    let resumed = placement.resumed(0, Placement::ABSENT_ARE_STOPPED).unwrap();
    cluster.placement = (Version(version.0 + 1), resumed);
    cluster.players.iter_mut().for_each(|player| player.audit.expect_restarts());
}

/// Runs until every player has played for a second in a later era than it was last confirmed in.
pub fn play_in_next_era<const N: usize>(cluster: &mut Cluster<N>) {
    let eras = |it: &Cluster<N>| {
        Vec::from_iter((0..it.players.len()).map(|at| it.confirmed(at).map(Tick::era)))
    };
    let before = eras(cluster);
    cluster.run_until(|it| eras(it).iter().zip(&before).all(|(now, before)| now > before));
    cluster.run(100);
}

/// Each player's checker has replayed the way from its last state into the new era, and its client
/// has found that era to go on from no earlier tick than it was confirmed.
#[track_caller]
pub fn assert_nothing_lost<const N: usize>(cluster: &Cluster<N>) {
    assert_eq!(cluster.placement.1.last_loss, Era(0));
    for player in &cluster.players {
        let findings = player.audit.findings();
        assert_eq!((&findings.violations, findings.states_undecided), (&Vec::new(), 0));
        assert_eq!(player.losses, 0, "a player was told of a loss");
    }
}

fn stop_all(cluster: &mut Cluster) {
    (0..SERVERS).for_each(|server| cluster.stop(server));
    cluster.to_peers.clear();
    cluster.players.iter_mut().for_each(|player| player.audit.expect_restarts());
}

fn start_all(cluster: &mut Cluster) {
    (0..SERVERS).for_each(|server| cluster.start(server));
}

fn restart_all(cluster: &mut Cluster) {
    stop_all(cluster);
    start_all(cluster);
}

/// Every volume of a stopped cluster.
#[derive(Clone)]
struct Site {
    disks: [(MemoryDisk, u32); SERVERS],
    placement: (Version, Placement),
    store: MemoryStore,
}

impl Site {
    fn of(cluster: &Cluster) -> Site {
        let disks = cluster.servers.each_ref().map(|it| (it.disk.clone(), it.starts));
        Site { disks, placement: cluster.placement.clone(), store: cluster.store.contents.clone() }
    }

    fn put_back(self, cluster: &mut Cluster) {
        for (server, disk) in cluster.servers.iter_mut().zip(self.disks) {
            (server.disk, server.starts) = disk;
        }
        (cluster.placement, cluster.store.contents) = (self.placement, self.store);
    }
}

#[test]
fn an_orderly_stop_of_everything_needs_no_operator_and_tells_nobody_of_a_loss() {
    for passes in 0..10 {
        let mut cluster = Cluster::playing();
        for _ in 0..3 {
            cluster.run(passes);
            restart_all(&mut cluster);
            play_in_next_era(&mut cluster);
        }
        assert_nothing_lost(&cluster);
    }
}

#[test]
fn a_restart_that_changes_from_saving_to_disk_to_memory_loses_nothing() {
    let mut cluster = saving_to_disk();
    cluster.settings.saved = Saved::Memory;
    restart_all(&mut cluster);
    play_in_next_era(&mut cluster);
    assert_nothing_lost(&cluster);
}

#[test]
fn a_player_who_was_offline_or_is_new_is_told_of_no_loss_either() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    let mut visitor = cluster.players.remove(0);
    visitor.client.leave();
    (0..3).for_each(|_| cluster.run(200));
    for _ in 0..2 {
        restart_all(&mut cluster);
        play_in_next_era(&mut cluster);
    }
    visitor.log_in_again(cluster.now);
    cluster.players.extend([visitor, crate::cluster::player::Player::new(cluster.now, 9)]);
    cluster.players.iter_mut().for_each(|player| player.audit.expect_restarts());
    cluster.run(100);
    assert!((0..3).all(|it| cluster.confirmed(it).unwrap().era() == cluster.placement.1.era));
    assert_nothing_lost(&cluster);
}

#[test]
fn a_client_that_sleeps_through_two_such_eras_is_told_of_no_loss() {
    let mut cluster = Cluster::playing();
    let mut sleeper = cluster.players.remove(0);
    for _ in 0..2 {
        restart_all(&mut cluster);
        play_in_next_era(&mut cluster);
    }
    sleeper.audit.expect_restarts();
    cluster.players = vec![sleeper];
    play_in_next_era(&mut cluster);
    assert_nothing_lost(&cluster);
}

#[test]
fn a_loss_is_still_told_to_a_player_who_returns_after_a_later_era_without_one() {
    for has_new_client in [false, true] {
        let mut cluster = Cluster::playing();
        let mut away = cluster.players.remove(0);
        accept_loss(&mut cluster);
        play_in_next_era(&mut cluster);
        restart_all(&mut cluster);
        play_in_next_era(&mut cluster);
        assert_eq!(cluster.players[0].losses, 1, "the player who stayed was told twice");
        if has_new_client {
            away.log_in_again(cluster.now);
        }
        cluster.players = vec![away];
        play_in_next_era(&mut cluster);
        assert_eq!(cluster.players[0].losses, 1);
    }
}

#[test]
fn a_restart_that_one_process_survives_begins_no_era() {
    for survivor in 0..SERVERS {
        let mut cluster = Cluster::playing();
        let others = || (0..SERVERS).filter(|it| *it != survivor);
        others().for_each(|server| cluster.stop(server));
        others().for_each(|server| cluster.start(server));
        let before = cluster.confirmed(0).unwrap();
        cluster.run_until(|it| it.confirmed(0).unwrap() > before + 100);
        assert_eq!(cluster.placement.1.era, Era(0));
    }
}

#[test]
fn commands_stay_applied_and_pending_ones_survive() {
    let mut cluster = Cluster::playing();
    let session = SessionId(0);
    let applied = Request::Command { session, key: 1, bytes: [0; _] };
    let Response::Commanded(receipt, lineage) = answer(&mut cluster, applied.clone()) else {
        panic!()
    };
    command(&mut cluster, 2);
    cluster.run(10);
    restart_all(&mut cluster);
    play_in_next_era(&mut cluster);

    let Response::Commands(log, _) = answer(&mut cluster, Request::Commands { session }) else {
        panic!()
    };
    assert_eq!(
        log.outcomes().answer(1, receipt, Some(lineage), Vouched::default()),
        Outcome::Applied
    );
    assert_eq!(answer(&mut cluster, applied), Response::Commanded(receipt, lineage));
    assert_eq!(commands(&mut cluster), Some(1));
}

#[test]
fn such_an_era_lets_no_import_in() {
    let mut cluster = Cluster::playing();
    restart_all(&mut cluster);
    play_in_next_era(&mut cluster);
    let refused = answer(&mut cluster, import(OFFLINE, vec![9; 70]));
    assert_eq!(refused, Response::Failed(Failure::NotImportable));
}

/// Each run is stopped as soon as it has confirmed a state, and the same copy is put back at once.
#[test]
fn no_tick_is_used_twice_though_the_whole_site_is_put_back_again_and_again() {
    let mut cluster = Cluster::playing();
    stop_all(&mut cluster);
    let copy = Site::of(&cluster);
    let mut runs = BTreeMap::new();
    for run in 0..8 {
        copy.clone().put_back(&mut cluster);
        start_all(&mut cluster);
        cluster.players[0].log_in_again(cluster.now);
        cluster.run_until(|it| it.confirmed(0).is_some());
        let era = cluster.confirmed(0).unwrap().era();
        assert_eq!(runs.insert(era, run), None, "run {run} used era {} again", era.0);
        stop_all(&mut cluster);
    }
}

/// Both starts count to the same incarnations, and would count to the same epoch.
#[test]
fn the_sealed_disks_of_another_start_from_the_same_copy_are_no_proof() {
    let mut cluster = Cluster::playing();
    stop_all(&mut cluster);
    let copy = Site::of(&cluster);
    let [tested, live] = [(); 2].map(|()| {
        copy.clone().put_back(&mut cluster);
        start_all(&mut cluster);
        play_in_next_era(&mut cluster);
        stop_all(&mut cluster);
        Site::of(&cluster)
    });
    Site { disks: tested.disks, ..live }.put_back(&mut cluster);
    start_all(&mut cluster);
    assert_stalled(&mut cluster);
}

#[test]
fn nor_if_the_copy_was_taken_while_an_operators_word_waited() {
    let mut cluster = Cluster::playing();
    stop_all(&mut cluster);
    accept_loss(&mut cluster);
    let copy = Site::of(&cluster);
    let eras = [(); 2].map(|()| {
        copy.clone().put_back(&mut cluster);
        start_all(&mut cluster);
        cluster.players[0].log_in_again(cluster.now);
        cluster.run_until(|it| it.confirmed(0).is_some());
        stop_all(&mut cluster);
        cluster.confirmed(0).unwrap().era()
    });
    assert!(eras[0] < eras[1]);
}

#[test]
fn a_client_that_had_confirmed_more_than_a_site_that_was_put_back_is_told() {
    let mut cluster = Cluster::playing();
    stop_all(&mut cluster);
    let copy = Site::of(&cluster);
    start_all(&mut cluster);
    play_in_next_era(&mut cluster);
    stop_all(&mut cluster);
    copy.put_back(&mut cluster);
    start_all(&mut cluster);
    (0..4).for_each(|_| cluster.run(200));
    assert!(cluster.players.iter().all(|player| player.losses == 1));
}

#[test]
fn a_client_that_had_confirmed_more_than_the_disks_of_a_false_resume_is_told() {
    let mut cluster = saving_to_disk();
    crash_onto_older_disks(&mut cluster, 30, |_| {});
    resume(&mut cluster);
    play_in_next_era(&mut cluster);
    assert!(cluster.players.iter().all(|player| player.losses == 1));
}

/// The client is away while the shard is resumed, and perhaps until it has restarted once more.
#[test]
fn a_client_that_comes_back_after_a_resume_is_told_only_if_the_disks_were_old() {
    for (age, restarts) in [0, 30].into_iter().flat_map(|age| [(age, false), (age, true)]) {
        let mut cluster = saving_to_disk();
        crash_onto_older_disks(&mut cluster, age, |_| {});
        let mut late = cluster.players.remove(0);
        assert_stalled(&mut cluster);
        resume(&mut cluster);
        play_in_next_era(&mut cluster);
        if restarts {
            restart_all(&mut cluster);
            play_in_next_era(&mut cluster);
        }
        late.audit.expect_restarts();
        cluster.players = vec![late];
        play_in_next_era(&mut cluster);
        match age {
            0 => assert_nothing_lost(&cluster),
            _ => assert_eq!(cluster.players[0].losses, 1, "with a restart: {restarts}"),
        }
    }
}

#[test]
fn a_resume_goes_on_from_no_disks_that_may_have_gaps() {
    let mut cluster = Cluster::playing();
    crash_onto_older_disks(&mut cluster, 0, |_| {});
    cluster.run(1);
    let standing = answer(&mut cluster, Request::Standing { shard: ShardId(0) });
    assert_eq!(standing, Response::Standing(Standing::Partial));
    resume(&mut cluster);
    assert_stalled(&mut cluster);
    accept_loss(&mut cluster);
    cluster.run_until(|it| it.players.iter().all(|player| player.losses == 1));
}

/// Otherwise whichever server is first to outlast the old leases would take every shard that it has.
#[test]
fn a_resumed_shard_goes_to_its_preferred_successor() {
    let mut cluster = saving_to_disk();
    for _ in 0..6 {
        let successor = cluster.placement.1.active.as_ref().unwrap().followers[0].worker;
        crash_onto_older_disks(&mut cluster, 0, |_| {});
        assert_stalled(&mut cluster);
        resume(&mut cluster);
        play_in_next_era(&mut cluster);
        assert_eq!(cluster.placement.1.active.as_ref().unwrap().leader.worker, successor);
    }
}

#[test]
fn a_resume_needs_the_leaders_disk_or_those_of_all_its_followers() {
    for (emptied, resumes) in [(&[0][..], true), (&[1, 2], true), (&[0, 1], false)] {
        let mut cluster = saving_to_disk();
        let leader = cluster.leader();
        for nth in emptied {
            cluster.servers[(leader + nth) % SERVERS].disk = MemoryDisk::default();
        }
        crash_onto_older_disks(&mut cluster, 0, |_| {});
        resume(&mut cluster);
        if resumes {
            play_in_next_era(&mut cluster);
            assert_nothing_lost(&cluster);
        } else {
            assert_stalled(&mut cluster);
        }
    }
}

#[test]
fn the_best_copy_is_set_aside_after_a_mistaken_resume_whatever_kept_its_server_away() {
    for absence in ["stopped", "paused", "crashed twice"] {
        let mut cluster = saving_to_disk();
        let [leader, follower, absent] = members(&cluster);
        let old_disks = [leader, follower].map(|it| (it, cluster.servers[it].disk.clone()));
        cluster.run(100);
        match absence {
            "stopped" => cluster.stop(absent),
            "crashed twice" => cluster.start(absent),
            _ => {}
        }
        let paused = cluster.servers[absent].worker.take();
        for (server, disk) in old_disks {
            cluster.servers[server].disk = disk;
            cluster.start(server);
        }
        cluster.to_peers.clear();
        resume(&mut cluster);
        play_in_next_era(&mut cluster);
        match absence {
            "paused" => cluster.servers[absent].worker = paused,
            _ => cluster.start(absent),
        }
        cluster.tell_of_members(None);
        (0..5).for_each(|_| cluster.run(200));
        assert_eq!(cluster.servers[absent].disk.set_aside.len(), 1, "{absence}");
    }
}
