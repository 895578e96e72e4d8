//! What the store must have before a player is called offline, or is let in for the first time.

use surefoot_client::Client;
use surefoot_game::{Era, SessionId};
use surefoot_node::MemoryStore;
use surefoot_node::admin::{self, Request, Response};
use surefoot_wire::ShardId;

use crate::cluster::player::Player;
use crate::cluster::toy::TOY;
use crate::cluster::{Cluster, SERVERS, record};
use crate::damage::answer;
use crate::lasting_faults::{SECOND, members};
use crate::losses::accept_loss;
use crate::missed_news::{renew, renew_as_new_account};
use crate::store::{OFFLINE, assign, begin_era, command, salvage};
use crate::store_runs::restore_store;

/// The first player marks a byte that no filler touches, and leaves. Then so many passes go by.
fn mark_and_leave(cluster: &mut Cluster, passes: u32) {
    for (input, passes) in [([9, 0, 0xff], 1), ([0; 3], 5)] {
        cluster.players[0].input = Some(input);
        cluster.run(passes);
    }
    cluster.players[0].client.leave();
    (0..passes).for_each(|_| cluster.run(1));
}

pub fn read(cluster: &mut Cluster, session: SessionId) -> admin::Player {
    match answer(cluster, Request::Read { session }) {
        Response::Players(mut found) if found.len() == 1 => found.remove(0),
        other => panic!("{other:?}"),
    }
}

/// The store is away from before the first player leaves until every replica has been lost.
fn after_a_disaster_in_an_outage() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.store.is_away_for = [true; _];
    mark_and_leave(&mut cluster, 10 * SECOND);
    cluster.store.is_away_for = [false; _];
    salvage(&mut cluster, Default::default());
    cluster
}

/// Whether a read, an export or the count says that the first player is offline.
fn is_called_offline(cluster: &mut Cluster) -> [bool; 3] {
    let (shard, session) = (ShardId(0), SessionId(0));
    let page = answer(cluster, Request::Export { shard, after: None });
    [
        matches!(page, Response::Players(all) if !all[0].online),
        answer(cluster, Request::Online { shard }) != Response::Online(2),
        !read(cluster, session).online,
    ]
}

/// The third replica misses `meanwhile`. Then the other two are lost.
fn after_two_crashes(meanwhile: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    let [leader, follower, third] = members(&cluster);
    let frozen = cluster.servers[third].worker.take();
    meanwhile(&mut cluster);
    cluster.servers[third].worker = frozen;
    cluster.to_peers.clear();
    for server in [leader, follower] {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    accept_loss(&mut cluster);
    cluster.run_until(|it| !it.placement.1.loss_accepted);
    cluster.run(100);
    cluster
}

#[test]
fn two_crashes_do_not_cost_a_player_who_has_just_left_its_moves() {
    for passes in [SECOND / 2, SECOND, 5 * SECOND] {
        let mut cluster = after_two_crashes(|it| mark_and_leave(it, passes));
        let player = read(&mut cluster, SessionId(0));
        assert!(!player.online && player.state[9] == 0xff, "after {passes} passes");
    }
}

#[test]
fn two_crashes_do_not_touch_a_player_from_the_moment_that_it_is_called_offline() {
    let mut last_read = None;
    let mut cluster = after_two_crashes(|it| {
        mark_and_leave(it, 0);
        let left_at = it.now;
        while !is_called_offline(it).contains(&true) {
            assert!((it.now - left_at).as_millis() < 1_500, "it stays online");
        }
        last_read = Some(read(it, SessionId(0)).state);
    });
    assert_eq!(Some(read(&mut cluster, SessionId(0)).state), last_read);
    assert_eq!(last_read.unwrap()[9], 0xff);
}

#[test]
fn a_player_who_has_left_is_online_until_the_store_takes_it() {
    for is_away in [false, true] {
        let mut cluster = Cluster::playing();
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([is_away; _], true);
        mark_and_leave(&mut cluster, 10 * SECOND);
        assert_eq!(is_called_offline(&mut cluster), [false; 3]);
        cluster.servers[cluster.leader()].worker = None;
        cluster.run(200);
        assert_eq!(is_called_offline(&mut cluster), [false; 3], "after a failover");

        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([false; _], false);
        cluster.run(50);
        assert_eq!(is_called_offline(&mut cluster), [true; 3]);
        salvage(&mut cluster, Default::default());
        assert_eq!(read(&mut cluster, SessionId(0)).state[9], 0xff);
    }
}

/// Every copy of its visit is destroyed, which is a limit of any system.
#[test]
fn a_player_who_has_left_while_the_store_is_away_is_told_if_every_replica_is_lost() {
    let mut cluster = after_a_disaster_in_an_outage();
    assert_ne!(read(&mut cluster, SessionId(0)).state[9], 0xff, "a copy of its visit was left");
    cluster.players[0] = Player::new(cluster.now, 0);
    cluster.run(100);
    assert_eq!(cluster.players[0].losses, 1);
}

#[test]
fn no_crashes_touch_the_command_with_which_a_player_was_called_offline() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1);
    assert_eq!(answer(&mut cluster, Request::Visiting { shard: ShardId(0) }), Response::Online(2));
    assert!(!read(&mut cluster, OFFLINE).online);
    salvage(&mut cluster, Default::default());
    assert_eq!(read(&mut cluster, OFFLINE).commands.unwrap().pending.len(), 1);
}

#[test]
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

/// The store goes back to a dump from before the visit, by when the replicas have let the player go.
#[test]
fn a_player_whose_only_visit_is_lost_by_the_store_is_told() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    cluster.players[0].client.leave();
    cluster.run(250);
    cluster.store.contents = MemoryStore::founded_by(&record());
    let era = begin_era(&mut cluster);
    assign(&mut cluster, era);
    cluster.run(250);
    assert_eq!(cluster.players[1].losses, 1, "not even the player who stayed is told");

    cluster.players[0].log_in_again(cluster.now);
    cluster.run(100);
    assert_eq!(cluster.confirmed(0).unwrap().era(), era);
    assert_eq!(cluster.players[0].losses, 1, "only-visit: it is taken for new");
}

/// Every replica is lost as well, so nothing is left that names the player.
#[test]
fn a_player_whose_only_visit_is_lost_by_the_store_and_every_replica_is_told() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    let mut visitor = cluster.players.remove(0);
    visitor.client.leave();
    restore_store(&mut cluster, MemoryStore::founded_by(&record()));
    salvage(&mut cluster, Default::default());
    let era = begin_era(&mut cluster);
    assign(&mut cluster, era);
    cluster.run_until(|it| it.confirmed(0).is_some_and(|tick| tick.era() == era));
    assert_eq!(cluster.players[0].losses, 1, "not even the player who stayed is told");

    visitor.log_in_again(cluster.now);
    cluster.players.insert(0, visitor);
    cluster.run(100);
    assert_eq!(cluster.confirmed(0).unwrap().era(), era);
    assert_eq!(cluster.players[0].losses, 1, "only-visit: it is taken for new");
}

/// The first two have played, and the second was deleted. The fourth's token predates the loss.
#[test]
fn of_those_whom_an_old_store_lacks_only_new_accounts_are_not_told() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    cluster.players.iter_mut().for_each(|it| it.client.leave());
    answer(&mut cluster, Request::Delete { session: SessionId(1), key: 1 });
    cluster.run(250);
    for server in 0..SERVERS {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
        (0..3).for_each(|_| cluster.run(200));
    }
    cluster.store.contents = MemoryStore::founded_by(&record());
    let era = begin_era(&mut cluster);
    assign(&mut cluster, era);
    cluster.run(100);
    answer(&mut cluster, Request::Command { session: SessionId(0), key: 1, bytes: [0; _] });

    let date_of_loss = (1_767_225_600 + u64::from(era.0) + 2) * 1_000;
    for losses in [[1, 1, 0, 1], [0; 4]] {
        cluster.players = Vec::from_iter((0..4).map(|number| Player::new(cluster.now, number)));
        for player in &mut cluster.players {
            player.client =
                Client::new(cluster.now, &TOY, player.token.clone(), [losses[0] as u8; 32]);
        }
        renew_as_new_account(&mut cluster, 2, date_of_loss);
        renew_as_new_account(&mut cluster, 3, date_of_loss - 1);
        cluster.run(200);
        assert!((0..4).all(|player| cluster.confirmed(player).is_some()));
        assert_eq!(Vec::from_iter(cluster.players.iter().map(|it| it.losses)), losses);
    }
}

#[test]
fn a_player_who_was_told_of_a_loss_is_not_told_again_after_its_deletion() {
    let mut cluster = Cluster::playing();
    salvage(&mut cluster, Default::default());
    assert_eq!(cluster.players[0].losses, 1);
    answer(&mut cluster, Request::Delete { session: SessionId(0), key: 1 });
    cluster.run(250);
    cluster.players[0] = Player::new(cluster.now, 0);
    renew(&mut cluster, 0);
    cluster.run(100);
    assert!(cluster.confirmed(0).is_some());
    assert_eq!(cluster.players[0].losses, 0);
}

/// The store is slow to take the newcomer, and every replica is lost as soon as it has had a state.
#[test]
fn a_first_visit_begins_only_once_the_store_knows_of_it() {
    let session = SessionId(2);
    let [commanded, deleted] =
        [Request::Command { session, key: 1, bytes: [0; _] }, Request::Delete { session, key: 1 }];
    for (before, is_stored) in [(None, false), (Some(commanded), false), (Some(deleted), true)] {
        let mut cluster = Cluster::playing();
        cluster.store.takes_no_writes = !is_stored;
        before.into_iter().for_each(|request| drop(answer(&mut cluster, request)));
        cluster.run(250);
        cluster.store.takes_no_writes = true;
        cluster.players.push(Player::new(cluster.now, 2));
        // The deletion has barred every token up to its date.
        renew(&mut cluster, 2);
        cluster.run(100);
        cluster.servers[cluster.leader()].worker = None;
        cluster.run(100);
        assert_eq!(cluster.confirmed(2), None);

        cluster.store.takes_no_writes = false;
        cluster.run_until(|it| it.confirmed(2).is_some());
        let mut visitor = cluster.players.remove(2);
        salvage(&mut cluster, Default::default());
        visitor.log_in_again(cluster.now);
        cluster.players.push(visitor);
        cluster.run(100);
        assert_eq!(cluster.players[2].losses, 1);
    }
}

#[test]
fn a_goodbye_brings_the_inputs_that_have_not_been_sent() {
    let mut cluster = Cluster::playing();
    cluster.players[0].input = Some([0; 3]);
    cluster.run(10);
    let before = read(&mut cluster, SessionId(0)).state[9];
    cluster.players[0].client.push_input(cluster.now, [9, 0, 0xff]).unwrap();
    cluster.players[0].client.leave();
    cluster.run(200);
    let left = read(&mut cluster, SessionId(0));
    assert_eq!((left.state[9], left.online), (before ^ 0xff, false));
}

#[test]
fn the_count_has_a_player_whose_command_the_store_lacks() {
    let (mut cluster, shard) = (Cluster::playing(), ShardId(0));
    cluster.store.takes_no_writes = true;
    command(&mut cluster, 1);
    assert!(read(&mut cluster, OFFLINE).online);
    assert_eq!(answer(&mut cluster, Request::Online { shard }), Response::Online(3));
    assert_eq!(answer(&mut cluster, Request::Visiting { shard }), Response::Online(2));
}
