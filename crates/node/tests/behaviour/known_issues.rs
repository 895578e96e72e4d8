//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_game::{Era, SessionId};
use surefoot_node::admin::{Request, Response};

use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::disks::{lose_the_time_since_a_floor, saving_to_disk};
use crate::lasting_faults::{SECOND, members};
use crate::losses::accept_loss;
use crate::outrunning::PLAIN;
use crate::store::{command, commands, salvage};
use crate::witnesses::{add_older_clients, resumes_despite_two_cheats};

/// No client comes back, so the servers hold the same bytes as after a crash at the time of the copy.
#[test]
#[should_panic(expected = "two-old-disks")]
fn disks_that_go_back_by_less_than_a_second_are_noticed_without_any_witness() {
    let mut cluster = saving_to_disk();
    let placement = cluster.placement.clone();
    lose_the_time_since_a_floor(&mut cluster);
    cluster.players.clear();
    (0..3).for_each(|_| cluster.run(200));
    assert!(cluster.placement == placement, "two-old-disks: the shard goes on from the copies");
}

/// They send what two honest clients of version 4 would send to old disks.
#[test]
#[should_panic(expected = "false-witnesses")]
fn two_cheats_who_pose_as_older_clients_and_are_alone_cannot_stall_a_shard() {
    let mut cluster = saving_to_disk();
    cluster.players.clear();
    add_older_clients(&mut cluster, [2, 3]);
    assert!(resumes_despite_two_cheats(&mut cluster, &[]), "false-witnesses: the shard stalls");
}

/// The first player marks a byte that no filler touches, and leaves. Then so many passes go by.
fn mark_and_leave(cluster: &mut Cluster, passes: u32) {
    for (input, passes) in [([9, 0, 0xff], 1), ([0; 3], 5)] {
        cluster.players[0].input = Some(input);
        cluster.run(passes);
    }
    cluster.players[0].client.leave();
    (0..passes).for_each(|_| cluster.run(1));
}

fn has_left_with_its_mark(cluster: &mut Cluster) -> bool {
    let Response::Players(found) = answer(cluster, Request::Read { session: SessionId(0) }) else {
        panic!("the read was refused")
    };
    found.iter().any(|it| !it.online && it.state[9] == 0xff)
}

/// The third replica misses the last moves. So many passes after they end, the other two are lost.
fn last_moves_survive_two_crashes(passes: u32) -> bool {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    let [leader, follower, third] = members(&cluster);
    let frozen = cluster.servers[third].worker.take();
    mark_and_leave(&mut cluster, passes);
    assert!(has_left_with_its_mark(&mut cluster));
    cluster.servers[third].worker = frozen;
    cluster.to_peers.clear();
    for server in [leader, follower] {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    accept_loss(&mut cluster);
    cluster.run_until(|it| !it.placement.1.loss_accepted);
    cluster.run(100);
    has_left_with_its_mark(&mut cluster)
}

#[test]
#[should_panic(expected = "just-left")]
fn two_crashes_do_not_touch_a_player_who_has_left_a_second_ago() {
    assert!(last_moves_survive_two_crashes(5 * SECOND), "even the store has lost them");
    assert!(last_moves_survive_two_crashes(SECOND), "just-left: an offline player has gone back");
}

#[test]
#[should_panic(expected = "just-left")]
fn no_crashes_touch_a_player_who_has_left_while_the_store_is_away() {
    let mut cluster = Cluster::playing();
    cluster.store.is_away_for = [true; _];
    mark_and_leave(&mut cluster, 10 * SECOND);
    assert!(has_left_with_its_mark(&mut cluster));
    cluster.store.is_away_for = [false; _];
    salvage(&mut cluster, Default::default());
    assert!(has_left_with_its_mark(&mut cluster), "just-left: its visit is lost");
}

#[test]
#[should_panic(expected = "only-visit")]
fn a_player_whose_only_visit_is_erased_by_an_accepted_loss_is_told() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    assert!(cluster.confirmed(0).is_some());
    let mut visitor = cluster.players.remove(0);
    salvage(&mut cluster, Default::default());
    assert_eq!(cluster.players[0].losses, 1, "not even the player who stayed is told");

    visitor.log_in_again(cluster.now);
    cluster.players.insert(0, visitor);
    cluster.run(100);
    assert_eq!(cluster.confirmed(0).unwrap().era(), Era(1));
    assert_eq!(cluster.players[0].losses, 1, "only-visit: it is taken for new");
}

/// The second command reaches the store while the coordinator is away.
#[test]
#[should_panic(expected = "unrecorded-write")]
fn a_lost_write_is_noticed_though_neither_a_replica_nor_the_coordinator_remembers_it() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1);
    cluster.run(250);
    let dump = cluster.store.contents.clone();
    let recorded = cluster.servers[cluster.leader()].worker.as_ref().unwrap().last_writes();
    cluster.coordinator_is_down = true;
    command(&mut cluster, 2);
    cluster.run(250);
    assert_eq!(commands(&mut cluster), Some(2));

    (cluster.store.contents, cluster.coordinator_is_down) = (dump, false);
    for server in 0..SERVERS {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
        cluster.servers[server].worker.as_mut().unwrap().handle_last_writes(&recorded);
    }
    accept_loss(&mut cluster);
    cluster.run_until(|it| !it.placement.1.loss_accepted);
    cluster.run(100);
    assert_ne!(commands(&mut cluster), Some(1), "unrecorded-write: the old copy is believed");
}

#[test]
#[should_panic(expected = "outrun-behind-a-cut")]
fn a_stranger_cannot_keep_the_replies_of_a_player_whom_the_followers_see_at_another_host() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (pause, _) = PLAIN.behind_nat(([10, 7, 7, 7], 1).into()).run(&mut cluster);
    assert!(pause <= 2 * SECOND, "outrun-behind-a-cut: a pause of {pause} passes");
}
