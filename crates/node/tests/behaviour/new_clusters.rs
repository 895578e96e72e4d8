//! What a cluster owes to the clients and the backend of the one that it replaces.

use std::sync::LazyLock;

use surefoot_client::{Ending, Status};
use surefoot_game::bytemuck::from_bytes_mut;
use surefoot_game::{Events, SessionId};
use surefoot_node::admin::{Request, Response};
use surefoot_node::events::{CarriedEvents, EventCursor, EventPage, MAX_UNACKNOWLEDGED_EVENTS};
use surefoot_node::map::{Placement, Version};
use surefoot_node::store::Assignment;
use surefoot_wire::ShardId;

use crate::cluster::toy::{EMITS_BY, TOY};
use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::missed_news::renew;
use crate::overload::run_s;
use crate::restores::{enter_new_era, read};

/// Does what `adopt-store` does with an empty coordinator, and starts servers with empty disks.
fn adopt_store(cluster: &mut Cluster) {
    (0..SERVERS).for_each(|server| cluster.stop(server));
    cluster.to_peers.clear();
    let (from, era) = (Some(cluster.record.id), cluster.placement.1.era.next(0).unwrap());
    cluster.record.id += 1;
    let (to, shards) = (cluster.record.clone(), vec![ShardId(0)]);
    cluster.store.contents.assign(&Assignment { from, to, shards, era, patches: 0 }).unwrap();
    cluster.placement = (Version(1), Placement::default().in_era(era));
    for server in 0..SERVERS {
        cluster.servers[server].disk = Default::default();
        cluster.start(server);
    }
    run_s(cluster, 3);
}

/// A device sleeps through its kick and `afterwards`, and wakes with a fresh token.
fn status_of_kicked_sleeper(afterwards: fn(&mut Cluster)) -> Status {
    let mut cluster = Cluster::playing();
    let sleeper = cluster.players.remove(0);
    cluster.players.clear();
    let kick = Request::Kick { session: SessionId(0), asked_unix_ms: cluster.unix_ms() };
    assert_eq!(answer(&mut cluster, kick), Response::Done);
    run_s(&mut cluster, 15);
    afterwards(&mut cluster);
    let stored = read(&mut cluster, SessionId(0)).unwrap();
    assert!(!stored.online && stored.barred_before_unix_ms > 0);
    cluster.players.push(sleeper);
    renew(&mut cluster, 0);
    run_s(&mut cluster, 5);
    cluster.players[0].client.status(cluster.now)
}

#[test]
#[should_panic(expected = "sleeper-misses-kick")]
fn a_client_that_slept_through_its_kick_and_an_adoption_ends() {
    let kicked = Status::Ended(Ending::Kicked);
    assert_eq!(status_of_kicked_sleeper(|_| {}), kicked);
    let status = status_of_kicked_sleeper(adopt_store);
    assert!([Status::Playing, kicked].contains(&status), "{status:?}");
    assert_eq!(status, kicked, "sleeper-misses-kick");
}

#[test]
fn a_client_that_slept_through_an_adoption_and_then_its_kick_ends() {
    let mut cluster = Cluster::playing();
    // Its login is then of a later epoch than a cluster's first.
    cluster.stop(cluster.leader());
    run_s(&mut cluster, 2);
    cluster.players[0].log_in_again(cluster.now);
    run_s(&mut cluster, 1);
    let sleeper = cluster.players.remove(0);
    assert_eq!(sleeper.client.status(cluster.now), Status::Playing);
    cluster.players.clear();
    run_s(&mut cluster, 15);
    adopt_store(&mut cluster);
    let kick = Request::Kick { session: SessionId(0), asked_unix_ms: cluster.unix_ms() };
    assert_eq!(answer(&mut cluster, kick), Response::Done);
    run_s(&mut cluster, 3);
    cluster.players.push(sleeper);
    renew(&mut cluster, 0);
    run_s(&mut cluster, 5);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Kicked));
}

fn unread(cluster: &mut Cluster) -> EventPage {
    let (after, limit) = (EventCursor::default(), MAX_UNACKNOWLEDGED_EVENTS);
    match answer(cluster, Request::Events { shard: ShardId(0), after, limit }) {
        Response::Events(page) => page,
        other => panic!("{other:?}"),
    }
}

#[test]
#[should_panic(expected = "restored-event-comes-late")]
fn a_restore_into_a_new_cluster_revives_no_event_that_the_old_one_has_dropped() {
    LazyLock::force(&TOY);
    EMITS_BY.set(Some(|state, count| {
        (0..count).for_each(|_| from_bytes_mut::<Events<u8, 2>>(&mut state[..10]).emit(0));
    }));
    let mut cluster = Cluster::playing();
    cluster.players.truncate(1);
    cluster.players[0].input = Some([2, 0, 0]);
    run_s(&mut cluster, 1);
    let EventPage { events, dropped, .. } = unread(&mut cluster);
    let backup = CarriedEvents { events, dropped };
    // The backend is away for so long that the shard drops all of those, and then it reads the rest.
    run_s(&mut cluster, 25);
    let of_player = |page: EventPage| page.events.into_iter().filter(|it| it.session.0 == 0);
    let mut given = Vec::from_iter(of_player(unread(&mut cluster)));
    assert!(!backup.events.is_empty() && backup.events.iter().all(|it| !given.contains(it)));
    assert!(!given.is_empty() && given.is_sorted());

    cluster.players.clear();
    adopt_store(&mut cluster);
    enter_new_era(&mut cluster);
    let (era, carried) = (cluster.placement.1.era, backup.into());
    let carry = Request::CarryEvents { shard: ShardId(0), era, carried, may_be_late: true };
    assert!(matches!(answer(&mut cluster, carry), Response::LeftOut(_)));
    given.extend(of_player(unread(&mut cluster)));
    assert!(given.is_sorted(), "restored-event-comes-late");
}
