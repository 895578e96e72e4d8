//! Deleted players, and their tombstones.

use surefoot_client::{Ending, Status};
use surefoot_game::SessionId;
use surefoot_node::admin::{Player, Request, Response};
use surefoot_node::commands::{Outcome, Vouched};
use surefoot_wire::ShardId;

use crate::cluster::Cluster;
use crate::damage::answer;
use crate::missed_news::renew;
use crate::restores::{restore, send, visit};
use crate::store::{OFFLINE, command, commands, depose_with_two_commands, salvage};

fn players(cluster: &mut Cluster, request: Request) -> Vec<Player> {
    match answer(cluster, request) {
        Response::Players(players) => players,
        other => panic!("{other:?}"),
    }
}

fn delete(cluster: &mut Cluster, session: SessionId) {
    assert_eq!(answer(cluster, Request::Delete { session, key: 0 }), Response::Done);
}

#[test]
fn a_deleted_player_is_kicked_and_starts_anew_at_a_later_tick() {
    let (mut cluster, session) = (Cluster::playing(), SessionId(1));
    cluster.run(50);
    delete(&mut cluster, session);
    cluster.run(250);
    assert_eq!(cluster.players[1].client.status(cluster.now), Status::Ended(Ending::Kicked));
    assert_eq!(players(&mut cluster, Request::Read { session }), []);
    let row = cluster.store.contents.rows().find(|row| row.session == session).unwrap();
    assert!(row.state.is_none() && row.position.is_none());

    answer(&mut cluster, Request::Command { session, key: 1, bytes: [0; _] });
    let anew = players(&mut cluster, Request::Read { session }).remove(0);
    assert_eq!(anew.state, [1; 70]);
    assert!(anew.tick > cluster.confirmed(1).unwrap());
}

/// A frozen server may pass a request on long after its repeat at another server has succeeded.
#[test]
fn a_late_copy_of_a_command_neither_brings_a_deleted_player_back_nor_reaches_its_successor() {
    let mut cluster = Cluster::playing();
    let request = Request::Command { session: OFFLINE, key: 1, bytes: [0; _] };
    let receipt = answer(&mut cluster, request.clone());
    delete(&mut cluster, OFFLINE);
    cluster.run(250);
    assert_eq!(answer(&mut cluster, request.clone()), receipt);
    assert_eq!(players(&mut cluster, Request::Read { session: OFFLINE }), []);

    command(&mut cluster, 2);
    assert_eq!(answer(&mut cluster, request), receipt);
    assert_eq!(commands(&mut cluster), Some(1));
}

#[test]
fn a_command_that_was_pending_at_a_deletion_is_lost_for_good_and_an_earlier_one_is_applied() {
    let mut cluster = Cluster::playing();
    let applied = send(&mut cluster, 1);
    visit(&mut cluster, |_| {});
    let pending = send(&mut cluster, 2);
    delete(&mut cluster, OFFLINE);
    let check = |cluster: &mut Cluster| {
        let Response::Commands(log, _) = answer(cluster, Request::Commands { session: OFFLINE })
        else {
            panic!("its commands cannot be read")
        };
        let told = [applied, pending].map(|(key, receipt, lineage)| {
            log.outcomes().answer(key, receipt, Some(lineage), Vouched::default())
        });
        assert_eq!(told, [Outcome::Applied, Outcome::Lost]);
        assert_eq!(send(cluster, 2), pending, "a repeat does nothing");
    };
    check(&mut cluster);
    cluster.run(250);
    check(&mut cluster);
    assert_eq!(players(&mut cluster, Request::Read { session: OFFLINE }), []);

    // Its successor has so many commands that both keys are forgotten.
    command(&mut cluster, 3);
    let backup = later_backup_with_a_new_token(&mut cluster);
    check(&mut cluster);
    restore(&mut cluster, &backup);
    check(&mut cluster);
}

fn later_backup_with_a_new_token(cluster: &mut Cluster) -> Player {
    cluster.players.push(crate::cluster::player::Player::new(cluster.now, OFFLINE.0 as u8));
    renew(cluster, 2);
    cluster.run(50);
    (100..170).for_each(|key| command(cluster, key));
    (0..25).for_each(|_| cluster.run(250));
    command(cluster, 170);
    cluster.players.pop();
    (0..4).for_each(|_| cluster.run(250));
    let backup = players(cluster, Request::Read { session: OFFLINE }).remove(0);
    assert!(backup.commands.as_ref().unwrap().applied.iter().all(|(key, _)| *key >= 100));
    backup
}

#[test]
fn a_late_copy_of_a_deletion_spares_the_player_who_has_started_anew() {
    for has_played in [true, false] {
        let mut cluster = Cluster::playing();
        has_played.then(|| command(&mut cluster, 1));
        delete(&mut cluster, OFFLINE);
        assert_eq!(players(&mut cluster, Request::Read { session: OFFLINE }), []);
        command(&mut cluster, 2);
        cluster.run(250);
        delete(&mut cluster, OFFLINE);
        assert_eq!(commands(&mut cluster), Some(1));

        answer(&mut cluster, Request::Delete { session: OFFLINE, key: 3 });
        assert_eq!(players(&mut cluster, Request::Read { session: OFFLINE }), []);
    }
}

#[test]
fn a_salvaged_replica_does_not_bring_a_deleted_player_back() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1);
    cluster.run(20);
    let old_disks = cluster.servers.each_ref().map(|it| it.disk.clone());
    delete(&mut cluster, OFFLINE);
    cluster.run(250);
    salvage(&mut cluster, old_disks);
    assert_eq!(commands(&mut cluster), Some(0));
}

#[test]
fn what_a_deposed_leader_never_committed_does_not_bring_a_deleted_player_back() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1);
    let its_disk = depose_with_two_commands(&mut cluster);
    delete(&mut cluster, OFFLINE);
    cluster.run(250);
    salvage(&mut cluster, its_disk);
    assert_eq!(commands(&mut cluster), Some(0));
}

#[test]
fn an_export_has_every_tombstone() {
    let mut cluster = Cluster::playing();
    for session in (100..=700).map(SessionId) {
        answer(&mut cluster, Request::Command { session, key: 1, bytes: [0; _] });
        (session.0 < 700).then(|| delete(&mut cluster, session));
    }
    for _ in ["some in memory", "all in the store"] {
        let mut found = Vec::new();
        loop {
            let after = Some(SessionId(found.last().map_or(1, |(id, _)| *id)));
            let page = players(&mut cluster, Request::Export { shard: ShardId(0), after });
            if page.is_empty() {
                break;
            }
            found.extend(page.iter().map(|it| (it.session.0, it.state.is_empty())));
        }
        assert_eq!(found, Vec::from_iter((100..=700).map(|id| (id, id < 700))));
        cluster.run(250);
    }
}
