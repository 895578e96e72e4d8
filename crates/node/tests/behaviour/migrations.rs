//! What a patch means for pending commands, and for states that it does not migrate.

use surefoot_client::{Ending, Status};
use surefoot_game::SessionId;
use surefoot_node::admin::{Failure, Player, Request, Response};
use surefoot_node::incident::{Call, Incident, ReportNumber};
use surefoot_wire::ShardId;

use crate::cluster::Cluster;
use crate::cluster::toy::{FORBIDDEN_PLAYER, KEEPS_COMMANDS, MIGRATION_PANICS_ON, ON_POSITION};
use crate::damage::answer;
use crate::offline::read;
use crate::patches::{command, export, migrated, patch};
use crate::restores::enter_new_era;
use crate::store::OFFLINE;

/// No migration can double it.
const DOOMED: u8 = 200;

/// The keys and bytes of the pending commands, and the keys of the lost ones.
fn commands(cluster: &mut Cluster) -> (Vec<(u128, u8)>, Vec<u128>) {
    let Response::Commands(log, _) = answer(cluster, Request::Commands { session: OFFLINE }) else {
        panic!("no commands");
    };
    let pending = log.pending.iter().map(|(key, bytes)| (*key, bytes[0]));
    (pending.collect(), log.lost.iter().map(|(key, _)| *key).collect())
}

fn begin_restore(cluster: &mut Cluster, backup: Player) -> Request {
    let Player { session, tick, state, commands, earlier_version, .. } = backup;
    let (after, commands) = (Some(cluster.placement.1.era), commands.unwrap_or_default().into());
    enter_new_era(cluster);
    cluster.run(250);
    Request::Import {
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
    }
}

#[test]
fn a_command_that_the_migration_drops_is_called_lost_and_its_player_keeps_its_old_state() {
    ask_about_a_doomed_command(false);
}

#[test]
fn a_command_that_was_called_lost_stays_so_although_a_later_version_would_keep_it() {
    ask_about_a_doomed_command(true);
}

fn ask_about_a_doomed_command(is_kept_later: bool) {
    let session = OFFLINE;
    let receipt = Request::Receipt { session, key: 1 };
    for request in [Request::Commands { session }, receipt, Request::Read { session }] {
        let mut cluster = Cluster::playing();
        command(&mut cluster, 1, DOOMED);
        command(&mut cluster, 2, 3);
        KEEPS_COMMANDS.set(false);
        patch(&mut cluster, 2);
        match answer(&mut cluster, request) {
            Response::Commands(log, _) => assert_eq!(log.lost.len(), 1),
            Response::Players(all) => assert_eq!(all[0].commands.as_ref().unwrap().lost.len(), 1),
            other => assert_eq!(other, Response::Failed(Failure::UnknownKey)),
        }
        (0..4).for_each(|_| cluster.run(250));
        let saved = export(&mut cluster).into_iter().find(|it| it.session == session);
        assert_eq!(saved.unwrap().earlier_version, Some(1));
        KEEPS_COMMANDS.set(is_kept_later);
        patch(&mut cluster, 3);
        let (pending, lost) = commands(&mut cluster);
        let migrated = if is_kept_later { 3 } else { 6 };
        assert_eq!((pending, lost), (vec![(2, migrated)], vec![1]), "lost-command-returns");
    }
}

#[test]
fn a_restore_keeps_the_pending_commands_of_any_later_version() {
    for (last_version, pending) in [(2, [(2, 6), (3, 7)]), (3, [(2, 6), (3, 14)])] {
        let mut cluster = Cluster::playing();
        command(&mut cluster, 1, DOOMED);
        command(&mut cluster, 2, 3);
        patch(&mut cluster, 2);
        let backup = export(&mut cluster).into_iter().find(|it| it.session == OFFLINE).unwrap();
        command(&mut cluster, 3, 7);
        patch(&mut cluster, last_version);
        let (state, import) = (migrated(1, &backup.state), begin_restore(&mut cluster, backup));
        for _ in 0..2 {
            let imported = answer(&mut cluster, import.clone());
            let is_right =
                matches!(&imported, Response::Imported(it) if matches!(it[..], [(1, _)]));
            assert!(is_right, "{imported:?}");
            assert_eq!(commands(&mut cluster), (pending.into(), vec![1]));
            assert_eq!(read(&mut cluster, OFFLINE).state, state);
            cluster.run(250);
        }
    }
}

#[test]
fn it_keeps_those_of_a_player_whose_present_state_the_level_forbids() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 3);
    let backup = Player { earlier_version: Some(1), ..read(&mut cluster, OFFLINE) };
    patch(&mut cluster, 2);
    command(&mut cluster, 2, 7);
    let incident = Incident::refusal(OFFLINE, "it is in a wall");
    for worker in cluster.servers.iter_mut().flat_map(|it| &mut it.worker) {
        let out = &mut Default::default();
        worker.handle_crash_report(cluster.now, ReportNumber(1), incident.clone(), out);
    }
    let import = begin_restore(&mut cluster, backup);
    assert_eq!(answer(&mut cluster, import), Response::Imported(Vec::new()));
    assert_eq!(commands(&mut cluster), (vec![(1, 6), (2, 7)], Vec::new()));
}

#[test]
fn no_read_migrates_what_an_import_might_not_although_its_player_was_held_for_a_step() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 3);
    let backup = Player { earlier_version: Some(1), ..read(&mut cluster, OFFLINE) };
    patch(&mut cluster, 2);
    command(&mut cluster, 2, 7);
    let incident = Incident { call: Call::Step, ..Incident::refusal(OFFLINE, "it fell") };
    for worker in cluster.servers.iter_mut().flat_map(|it| &mut it.worker) {
        let out = &mut Default::default();
        worker.handle_crash_report(cluster.now, ReportNumber(1), incident.clone(), out);
    }
    let mut import = begin_restore(&mut cluster, backup);
    if let Request::Import { may_migrate, .. } = &mut import {
        *may_migrate = false;
    }
    assert!(matches!(answer(&mut cluster, import), Response::Imported(_)));
    let read = answer(&mut cluster, Request::Read { session: OFFLINE });
    assert_eq!(read, Response::Failed(Failure::Unmigrated(OFFLINE)));
}

#[test]
fn the_row_of_an_import_that_might_not_be_migrated_is_written_without_a_migration() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 3);
    let backup = Player { earlier_version: Some(1), ..read(&mut cluster, OFFLINE) };
    patch(&mut cluster, 2);
    command(&mut cluster, 2, 7);
    let mut import = begin_restore(&mut cluster, backup);
    if let Request::Import { may_migrate, .. } = &mut import {
        *may_migrate = false;
    }
    MIGRATION_PANICS_ON.set(Some(OFFLINE));
    assert!(matches!(answer(&mut cluster, import), Response::Imported(_)));
    (0..4).for_each(|_| cluster.run(250));
    let held = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
    let Response::Incidents(held) = held else { panic!("{held:?}") };
    assert!(matches!(&held[..], [it] if it.message.contains("backup")), "{held:?}");
}

#[test]
fn the_row_of_a_player_who_is_restored_in_quarantine_is_written_without_its_position() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1, 3);
    let mut backup = read(&mut cluster, OFFLINE);
    backup.state[..4].copy_from_slice(b"fell");
    let mut import = begin_restore(&mut cluster, backup);
    if let Request::Import { quarantined, .. } = &mut import {
        *quarantined = true;
    }
    ON_POSITION.set(|state| assert!(!state.starts_with(b"fell")));
    assert!(matches!(answer(&mut cluster, import), Response::Imported(_)));
    (0..4).for_each(|_| cluster.run(250));
    let held = answer(&mut cluster, Request::Quarantined { shard: ShardId(0) });
    let Response::Incidents(held) = held else { panic!("{held:?}") };
    assert!(matches!(&held[..], [it] if it.message.contains("backup")), "{held:?}");
}

#[test]
fn nobody_plays_from_a_saved_or_restored_state_that_the_patched_level_forbids() {
    for is_restored in [false, true] {
        let mut cluster = Cluster::playing();
        cluster.players.iter_mut().for_each(|it| it.client.leave());
        cluster.run(250);
        let mut backup = read(&mut cluster, SessionId(0));
        backup.state[68] ^= if is_restored { 0x80 } else { 0 };
        FORBIDDEN_PLAYER.set(Some(backup.state[68]));
        patch(&mut cluster, 1);
        if is_restored {
            let import = begin_restore(&mut cluster, backup);
            assert_eq!(answer(&mut cluster, import), Response::Imported(Vec::new()));
        }
        cluster.players.iter_mut().for_each(|it| it.log_in_again(cluster.now));
        cluster.run(200);
        let statuses = [0, 1].map(|it| cluster.players[it].client.status(cluster.now));
        assert_eq!(
            statuses,
            [Status::Ended(Ending::Quarantined), Status::Playing],
            "moved-after-dry-run"
        );
    }
}

#[test]
fn a_command_that_waits_on_a_tombstone_is_migrated_too() {
    for comes_from_backup in [false, true] {
        let mut cluster = Cluster::playing();
        let take = |it: &mut Cluster| export(it).into_iter().find(|it| it.session == OFFLINE);
        let restore = |cluster: &mut Cluster, backup| {
            let import = begin_restore(cluster, backup);
            assert_eq!(answer(cluster, import), Response::Imported(Vec::new()));
        };
        answer(&mut cluster, Request::Delete { session: OFFLINE, key: 1 });
        let tombstone = take(&mut cluster).unwrap();
        command(&mut cluster, 2, 3);
        restore(&mut cluster, tombstone);
        [2, 3].into_iter().for_each(|version| patch(&mut cluster, version));
        let saved = take(&mut cluster).unwrap();
        assert_eq!((saved.state.len(), saved.earlier_version), (0, Some(1)));
        command(&mut cluster, 3, 7);
        if comes_from_backup {
            restore(&mut cluster, saved);
        }
        assert_eq!(commands(&mut cluster), (vec![(2, 6), (3, 7)], vec![]));
        assert_eq!(take(&mut cluster).unwrap().state.is_empty(), comes_from_backup);
    }
}
