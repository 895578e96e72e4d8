//! Patches: the world closes, every disk is settled and sealed, and another version goes on from there.

use surefoot_client::{Refusal, Status};
use surefoot_game::{Game, SessionId};
use surefoot_node::admin::{Failure, Player, Request, Response};
use surefoot_node::counters::Count;
use surefoot_node::dry_run::SavedPlayer;
use surefoot_node::incident::Call;
use surefoot_wire::ShardId;

use crate::cluster::toy::{MIGRATION_PANICS_ON, Toy};
use crate::cluster::{Cluster, SERVERS, player, ports};
use crate::damage::answer;
use crate::eras::{assert_nothing_lost, play_in_next_era};
use crate::offline::read;
use crate::overload::{load, press_others, run_s};
use crate::restores::enter_new_era;
use crate::store::OFFLINE;

fn set_patching(cluster: &mut Cluster, is_patching: bool) {
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.for_each(|it| it.set_patching(is_patching));
}

fn close_and_settle(cluster: &mut Cluster) {
    set_patching(cluster, true);
    let mut settled_rounds = 0;
    for _ in 0..300 {
        cluster.run(1);
        let (now, workers) =
            (cluster.now, cluster.servers.iter_mut().flat_map(|it| &mut it.worker));
        let answers = Vec::from_iter(workers.map(|it| it.settle(now, &mut Default::default())));
        settled_rounds = if answers.contains(&false) { 0 } else { settled_rounds + 1 };
        if settled_rounds == 2 {
            return;
        }
    }
    panic!("the cluster does not settle");
}

/// Leaves the world closed.
fn switch(cluster: &mut Cluster, version: u32) {
    (0..SERVERS).for_each(|server| cluster.stop(server));
    cluster.to_peers.clear();
    cluster.players.iter_mut().for_each(|player| player.audit.expect_restarts());
    (cluster.record.game.version, cluster.patches) = (version, cluster.patches + 1);
    (0..SERVERS).for_each(|server| cluster.start(server));
    set_patching(cluster, true);
    let era = cluster.placement.1.era;
    cluster.run_until(|it| it.placement.1.era > era);
    cluster.run(250);
}

pub fn patch(cluster: &mut Cluster, version: u32) {
    close_and_settle(cluster);
    switch(cluster, version);
    set_patching(cluster, false);
    cluster.run(100);
}

pub fn export(cluster: &mut Cluster) -> Vec<Player> {
    match answer(cluster, Request::Export { shard: ShardId(0), after: None }) {
        Response::Players(players) => players,
        other => panic!("the export failed: {other:?}"),
    }
}

pub fn command(cluster: &mut Cluster, key: u128, byte: u8) -> Response {
    let bytes = std::array::from_fn(|at| if at == 0 { byte } else { 0 });
    answer(cluster, Request::Command { session: OFFLINE, key, bytes })
}

pub fn migrated(from: u32, old: &[u8]) -> Vec<u8> {
    Toy.migrate(from, SessionId(u64::MAX), old).unwrap().into()
}

fn last_confirmed(cluster: &Cluster, player: usize) -> Vec<u8> {
    cluster.players[player].client.confirmed().unwrap().1.to_vec()
}

#[test]
fn clients_are_told_of_the_break_and_play_on_if_the_game_is_the_same() {
    let mut cluster = Cluster::playing();
    close_and_settle(&mut cluster);
    cluster.run(20);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Refused(Refusal::Patching));
    switch(&mut cluster, 1);
    set_patching(&mut cluster, false);
    play_in_next_era(&mut cluster);
    assert_nothing_lost(&cluster);
}

#[test]
fn a_world_that_opens_again_without_a_switch_goes_on_in_its_era() {
    let mut cluster = Cluster::playing();
    close_and_settle(&mut cluster);
    cluster.run(200);
    let before = cluster.confirmed(0).unwrap();
    set_patching(&mut cluster, false);
    cluster.run_until(|it| it.confirmed(0) > Some(before + 100));
    assert_eq!(cluster.confirmed(0).unwrap().era(), before.era());
    // The successor has to read the inputs that were logged since.
    cluster.servers[cluster.leader()].worker = None;
    cluster.run_until(|it| it.confirmed(0) > Some(before + 300));
    assert_nothing_lost(&cluster);
}

#[test]
fn those_who_were_online_have_room_however_busy_their_logins_keep_the_new_servers() {
    /// More than a new worker takes on trust.
    const ONLINE: u8 = 250;
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..ONLINE).map(|number| player::Player::new(cluster.now, number)));
    run_s(&mut cluster, 2);
    close_and_settle(&mut cluster);
    press_others(&mut cluster, SERVERS, 99, true);
    switch(&mut cluster, 1);
    cluster.players.push(player::Player::new(cluster.now, ONLINE));
    set_patching(&mut cluster, false);
    run_s(&mut cluster, 3);
    assert_eq!(load(&cluster, cluster.leader()).sessions, u32::from(ONLINE));
    assert!(cluster.confirmed(ONLINE.into()).is_none() && cluster.count(Count::LoginsRefused) > 0);
}

#[test]
fn a_leader_that_has_not_heard_of_its_term_is_not_settled() {
    let mut cluster = Cluster::playing();
    close_and_settle(&mut cluster);
    let dead = cluster.leader();
    cluster.servers[dead].worker = None;
    cluster.run_until(|it| it.leader() != dead);
    cluster.run(1);
    let heir = cluster.leader();
    cluster.lacks_coordinator[heir] = true;
    cluster.run_until(|it| it.placement.1.claim.is_none());
    for _ in 0..50 {
        let worker = cluster.servers[heir].worker.as_mut().unwrap();
        assert!(!worker.settle(cluster.now, &mut Default::default()));
        cluster.run(1);
    }
}

#[test]
fn each_last_state_is_migrated_once_whichever_server_is_killed_before_its_seal() {
    for killed in 0..SERVERS {
        let mut cluster = Cluster::playing();
        cluster.run(77);
        close_and_settle(&mut cluster);
        cluster.servers[killed].worker = None;
        switch(&mut cluster, 2);
        set_patching(&mut cluster, false);
        cluster.run(200);
        for player in 0..2 {
            let state = read(&mut cluster, SessionId(player as u64)).state;
            assert_eq!(state, migrated(1, &last_confirmed(&cluster, player)));
            assert!(cluster.players[player].client.status(cluster.now).needs_update());
        }
    }
}

#[test]
fn going_back_before_the_world_has_opened_loses_nothing() {
    let mut cluster = Cluster::playing();
    close_and_settle(&mut cluster);
    switch(&mut cluster, 2);
    switch(&mut cluster, 1);
    set_patching(&mut cluster, false);
    play_in_next_era(&mut cluster);
    assert_nothing_lost(&cluster);
}

#[test]
fn a_stop_before_the_world_has_opened_saves_everybody_and_quarantines_nobody() {
    let mut cluster = Cluster::playing();
    close_and_settle(&mut cluster);
    MIGRATION_PANICS_ON.set(Some(SessionId(0)));
    switch(&mut cluster, 2);
    cluster.servers.iter_mut().flat_map(|it| &mut it.worker).for_each(|it| it.close());
    cluster.run(100);
    assert_eq!(cluster.store.contents.rows().count(), 2);
    switch(&mut cluster, 1);
    set_patching(&mut cluster, false);
    cluster.run(100);
    let incidents = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
    assert_eq!(incidents, Response::Incidents(Vec::new()));
}

#[test]
fn a_dry_run_has_something_to_try_on_a_state_from_the_feed() {
    let cluster = Cluster::playing();
    let (state, record) = (last_confirmed(&cluster, 0), &cluster.record);
    let player = SavedPlayer::<Toy>::online(SessionId(0), record.game.version, &state, record);
    assert!(!player.unwrap().has_nothing_to_try());
}

#[test]
fn an_offline_player_and_its_pending_commands_come_from_any_version_back() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 200);
    command(&mut cluster, 2, 3);
    let before = read(&mut cluster, OFFLINE).state;
    [2, 3].into_iter().for_each(|version| patch(&mut cluster, version));
    // The first read leaves the row as it is. After the command, it is of the new version.
    for pending in [vec![(2, 6)], vec![(2, 6), (3, 5)], vec![(2, 6), (3, 5)]] {
        let Player { state, commands, .. } = read(&mut cluster, OFFLINE);
        let log = commands.unwrap();
        assert_eq!(state, migrated(1, &before));
        assert_eq!(Vec::from_iter(log.pending.iter().map(|(key, it)| (*key, it[0]))), pending);
        assert_eq!(Vec::from_iter(log.lost.iter().map(|(key, _)| *key)), [1]);
        command(&mut cluster, 3, 5);
        cluster.run(250);
    }
}

#[test]
fn a_bulk_read_learns_at_its_first_question_that_a_large_player_cannot_be_migrated() {
    let mut cluster = Cluster::playing();
    for key in 1..=600 {
        cluster.ask(Request::Command { session: OFFLINE, key, bytes: [0; _] });
        cluster.run(1);
    }
    cluster.run(250);
    MIGRATION_PANICS_ON.set(Some(OFFLINE));
    patch(&mut cluster, 2);
    let if_small = || Request::ReadIfSmall { session: OFFLINE };
    assert_eq!(answer(&mut cluster, if_small()), Response::Failed(Failure::TooLarge));
    for request in [Request::Read { session: OFFLINE }, if_small()] {
        assert_eq!(answer(&mut cluster, request), Response::Failed(Failure::Unmigrated(OFFLINE)));
    }
}

#[test]
fn a_failed_migration_quarantines_that_player_alone_with_its_old_state() {
    let (mut cluster, victim) = (Cluster::playing(), SessionId(0));
    MIGRATION_PANICS_ON.set(Some(victim));
    patch(&mut cluster, 2);
    let old = last_confirmed(&cluster, 0);
    let refused = Response::Failed(Failure::Unmigrated(victim));
    assert_eq!(answer(&mut cluster, Request::Read { session: victim }), refused);
    let command = Request::Command { session: victim, key: 1, bytes: [0; _] };
    assert_eq!(answer(&mut cluster, command), refused);
    assert_eq!(
        answer(&mut cluster, Request::Kick { session: victim, asked_unix_ms: u64::MAX }),
        Response::Done
    );
    cluster.run(250);
    let incidents = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
    assert!(matches!(&incidents, Response::Incidents(all)
        if matches!(&all[..], [it] if (it.session, it.call) == (victim, Call::Migrate))));
    let exported = export(&mut cluster).remove(0);
    assert_eq!((exported.earlier_version, &exported.state), (Some(1), &old));
    assert_eq!(read(&mut cluster, SessionId(1)).state, migrated(1, &last_confirmed(&cluster, 1)));

    MIGRATION_PANICS_ON.set(None);
    patch(&mut cluster, 3);
    answer(&mut cluster, Request::Release { session: victim, drop_commands: false });
    assert_eq!(read(&mut cluster, victim).state, migrated(1, &old));
}

#[test]
fn a_backup_of_an_earlier_version_is_migrated_once_however_often_it_is_imported() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 3);
    let Player { session, tick, state, commands, .. } = read(&mut cluster, OFFLINE);
    patch(&mut cluster, 2);
    command(&mut cluster, 2, 7);
    let (after, earlier_version) = (Some(cluster.placement.1.era), Some(1));
    enter_new_era(&mut cluster);
    cluster.run(250);
    let (expected, commands) = (migrated(1, &state), commands.unwrap().into());
    let import = Request::Import {
        session,
        tick,
        state,
        commands,
        after,
        since: None,
        may_migrate: true,
        quarantined: false,
        oldest_token_unix_ms: 0,
        earlier_version,
    };
    for _ in 0..2 {
        let imported = answer(&mut cluster, import.clone());
        assert_eq!(imported, Response::Imported(Vec::new()));
        let player = read(&mut cluster, OFFLINE);
        let pending = Vec::from_iter(player.commands.unwrap().pending.iter().map(|it| it.1[0]));
        assert_eq!((player.state, pending), (expected.clone(), vec![6, 7]));
        cluster.run(250);
    }
}

/// Each worker seems full, as it does to a new process in a storm of logins.
#[test]
fn all_who_played_until_a_restart_are_taken_back_whatever_the_new_process_measures() {
    for is_patch in [true, false] {
        let mut cluster = Cluster::playing();
        cluster.players.extend((2..30).map(|number| player::Player::new(cluster.now, number)));
        cluster.run(100);
        cluster.players[20..].iter_mut().for_each(|it| it.client.leave());
        run_s(&mut cluster, 3);
        if is_patch {
            close_and_settle(&mut cluster);
            switch(&mut cluster, 1);
            set_patching(&mut cluster, false);
        } else {
            (0..SERVERS).for_each(|server| cluster.stop(server));
            (0..SERVERS).for_each(|server| cluster.start(server));
        }
        press_others(&mut cluster, SERVERS, 99, false);
        for returning in [0..20, 20..30] {
            cluster.players[returning].iter_mut().for_each(|it| it.log_in_again(cluster.now));
            run_s(&mut cluster, 5);
            assert_eq!(load(&cluster, cluster.leader()).sessions, 20, "{is_patch}");
        }
    }
}

/// It has deferred steps, so the next version would set it aside as unreadable, which alerts the operator.
#[test]
fn a_spare_replica_is_dropped_as_the_world_closes() {
    let mut cluster = Cluster::<4>::new(Default::default());
    let followers = |it: &Cluster<4>| {
        let followers = it.placement.1.active.iter().flat_map(|it| it.members().skip(1));
        Vec::from_iter(followers.map(|it| usize::from(it.worker.server.0)))
    };
    cluster.run(100);
    let spare = followers(&cluster)[0];
    let mut passes_as_spare = 0;
    // Its first request to drop the replica is lost too.
    for _ in 0..3_000 {
        cluster.run(1);
        cluster
            .to_peers
            .retain(|it| it.from != ports(spare).players && it.to != ports(spare).peers);
        passes_as_spare += usize::from(!followers(&cluster).contains(&spare));
        if passes_as_spare == 10 {
            break;
        }
    }
    cluster.run(20);
    assert_eq!(cluster.servers[spare].disk.recovered().len(), 1);
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.for_each(|it| it.set_patching(true));
    cluster.run(4);
    cluster.stop(spare);
    assert_eq!(cluster.servers[spare].disk.recovered().len(), 0);
}
