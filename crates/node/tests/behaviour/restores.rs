//! Whom a restore spares, and what it makes of their commands.

use surefoot_game::{Era, SessionId, Tick};
use surefoot_node::MemoryDisk;
use surefoot_node::admin::{self, Failure, Request, Response};
use surefoot_node::commands::{
    CommandLog, Lineage, MAX_FINGERPRINTS, MAX_PENDING_COMMANDS, Outcome, Receipt, Vouched,
};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS};
use crate::damage::answer;
use crate::losses::import;
use crate::store::{OFFLINE, assign, begin_era, command, salvage};

const REFUSED: Response = Response::Failed(Failure::NotImportable);

pub fn read(cluster: &mut Cluster, session: SessionId) -> Option<admin::Player> {
    match answer(cluster, Request::Read { session }) {
        Response::Players(mut found) => found.pop(),
        other => panic!("{other:?}"),
    }
}

pub fn enter_new_era(cluster: &mut Cluster) {
    begin_era(cluster);
    cluster.run(100);
}

fn import_of(backup: &admin::Player, after: Era) -> Request {
    let admin::Player { session, tick, state, commands, .. } = backup.clone();
    let commands = Box::new(commands.unwrap_or_default());
    Request::Import {
        session,
        tick,
        state,
        commands,
        after: Some(after),
        since: None,
        may_migrate: true,
        quarantined: false,
        oldest_token_unix_ms: 0,
        earlier_version: None,
    }
}

/// Returns the keys that are reported as lost.
pub fn restore(cluster: &mut Cluster, backup: &admin::Player) -> Vec<u128> {
    let after = cluster.placement.1.era;
    enter_new_era(cluster);
    match answer(cluster, import_of(backup, after)) {
        Response::Imported(lost) => lost.into_iter().map(|(key, _)| key).collect(),
        other => panic!("{other:?}"),
    }
}

pub fn send(cluster: &mut Cluster, key: u128) -> (u128, Receipt, Lineage) {
    match answer(cluster, Request::Command { session: OFFLINE, key, bytes: [0; _] }) {
        Response::Commanded(receipt, lineage) => (key, receipt, lineage),
        other => panic!("{other:?}"),
    }
}

pub fn outcome(
    cluster: &mut Cluster,
    (key, receipt, lineage): (u128, Receipt, Lineage),
) -> Outcome {
    match answer(cluster, Request::Commands { session: OFFLINE }) {
        Response::Commands(log, _) => log.outcomes().of(key, receipt, Some(lineage)),
        other => panic!("{other:?}"),
    }
}

/// The player logs in, does `meanwhile`, and leaves.
pub fn visit(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
    cluster.run(50);
    meanwhile(cluster);
    cluster.players.pop();
    (0..4).for_each(|_| cluster.run(250));
}

/// A backup from after the player has applied its first commands, and forgotten their keys.
pub fn later_backup(cluster: &mut Cluster) -> admin::Player {
    visit(cluster, |cluster| {
        (100..170).for_each(|key| command(cluster, key));
        (0..25).for_each(|_| cluster.run(250));
        command(cluster, 170);
    });
    let backup = read(cluster, OFFLINE).unwrap();
    assert!(!backup.commands.as_ref().unwrap().forgotten.is_empty());
    backup
}

fn commands(cluster: &mut Cluster) -> CommandLog {
    read(cluster, OFFLINE).unwrap().commands.unwrap()
}

/// A backup from after so many commands that nothing is left of the earlier ones' keys.
fn much_later_backup(cluster: &mut Cluster) -> admin::Player {
    (10_000..).take(MAX_FINGERPRINTS).for_each(|key| command(cluster, key));
    later_backup(cluster)
}

pub fn as_older_builds_left(mut player: admin::Player) -> admin::Player {
    let log = player.commands.as_mut().unwrap();
    (log.lineage, log.fingerprints) = (Lineage(0), Vec::new());
    player
}

#[test]
fn a_restore_spares_whomever_it_logs_out_though_the_shard_moves_and_its_era_is_begun_twice() {
    let mut cluster = Cluster::playing();
    let backup = read(&mut cluster, SessionId(1)).unwrap();
    cluster.run(50);
    // Their clients cannot log in again, as when the login service is closed.
    cluster.players.clear();
    let leader = cluster.leader();
    cluster.servers[leader].worker = None;
    cluster.run_until(|it| it.leader() != leader && it.placement.1.claim.is_none());
    for _ in 0..2 {
        enter_new_era(&mut cluster);
        assert_eq!(answer(&mut cluster, import_of(&backup, Era(0))), REFUSED);
    }
    assert_ne!(read(&mut cluster, SessionId(1)).unwrap().state, backup.state);

    restore(&mut cluster, &backup);
    assert_eq!(read(&mut cluster, SessionId(1)).unwrap().state, backup.state);
}

#[test]
fn a_late_copy_of_an_import_does_not_bring_a_deleted_player_back() {
    let mut cluster = Cluster::playing();
    enter_new_era(&mut cluster);
    let import = import(OFFLINE, vec![9; 70]);
    assert!(matches!(answer(&mut cluster, import.clone()), Response::Imported(_)));
    let backup = read(&mut cluster, OFFLINE).unwrap();
    answer(&mut cluster, Request::Delete { session: OFFLINE, key: 1 });
    cluster.run(250);
    assert_eq!(answer(&mut cluster, import), REFUSED);
    enter_new_era(&mut cluster);
    assert_eq!(answer(&mut cluster, import_of(&backup, Era(0))), REFUSED);
    assert_eq!(read(&mut cluster, OFFLINE), None);

    restore(&mut cluster, &backup);
    assert_eq!(read(&mut cluster, OFFLINE).unwrap().state, backup.state);
}

#[test]
fn a_late_copy_of_an_import_does_not_undo_a_later_restore() {
    let mut cluster = Cluster::playing();
    command(&mut cluster, 1);
    let right = read(&mut cluster, OFFLINE).unwrap();
    let wrong = admin::Player { state: vec![9; 70], ..right.clone() };
    restore(&mut cluster, &wrong);
    restore(&mut cluster, &right);
    assert_eq!(answer(&mut cluster, import_of(&wrong, Era(0))), REFUSED);
}

#[test]
fn a_late_copy_of_an_import_that_names_no_restore_undoes_nothing_in_any_era() {
    let overtakers = [
        Request::Delete { session: OFFLINE, key: 1 },
        Request::Import {
            may_migrate: true,
            quarantined: false,
            oldest_token_unix_ms: 0,
            session: OFFLINE,
            tick: Tick(0),
            state: vec![8; 70],
            commands: <_>::default(),
            after: Some(Era(1)),
            since: None,
            earlier_version: None,
        },
    ];
    for overtaker in overtakers {
        let (mut cluster, late) = (Cluster::playing(), import(OFFLINE, vec![9; 70]));
        enter_new_era(&mut cluster);
        for _ in 0..2 {
            assert_eq!(answer(&mut cluster, late.clone()), Response::Imported(Vec::new()));
        }
        enter_new_era(&mut cluster);
        assert!(!matches!(answer(&mut cluster, overtaker), Response::Failed(_)));
        for _ in 0..2 {
            assert_eq!(answer(&mut cluster, late.clone()), REFUSED);
            enter_new_era(&mut cluster);
        }
    }
}

#[test]
fn a_backup_over_an_older_dump_neither_repeats_nor_loses_a_command_that_it_reflects() {
    for plays in [false, true] {
        let mut cluster = Cluster::playing();
        let gift = send(&mut cluster, 1);
        cluster.run(250);
        let dump = cluster.store.contents.clone();
        let backup = later_backup(&mut cluster);

        cluster.store.contents = dump;
        let era = begin_era(&mut cluster);
        assign(&mut cluster, era);
        cluster.run(100);
        let repeated = send(&mut cluster, 1);
        plays.then(|| visit(&mut cluster, |_| {}));
        assert_eq!(restore(&mut cluster, &backup), []);
        let again = send(&mut cluster, 1);
        let outcomes = [gift, repeated, again].map(|it| outcome(&mut cluster, it));
        assert_eq!(outcomes, [Outcome::Applied; 3]);
    }
}

#[test]
fn the_right_backup_after_a_wrong_one_does_not_call_a_command_lost_that_it_reflects() {
    let mut cluster = Cluster::playing();
    let gift = send(&mut cluster, 1);
    let (older, newer) = (read(&mut cluster, OFFLINE).unwrap(), later_backup(&mut cluster));
    restore(&mut cluster, &older);
    visit(&mut cluster, |_| {});
    assert_eq!(restore(&mut cluster, &newer), []);
    assert_eq!(outcome(&mut cluster, gift), Outcome::Applied);
}

#[test]
fn a_command_that_was_sent_again_after_a_wrong_restore_is_not_applied_twice_after_the_right_one() {
    let mut cluster = Cluster::playing();
    let older = admin::Player { session: OFFLINE, ..read(&mut cluster, SessionId(0)).unwrap() };
    let gift = send(&mut cluster, 1);
    let newer = later_backup(&mut cluster);
    restore(&mut cluster, &older);
    assert_eq!(outcome(&mut cluster, gift), Outcome::Lost);
    send(&mut cluster, 1);
    restore(&mut cluster, &newer);
    assert_eq!(outcome(&mut cluster, gift), Outcome::Applied);
}

#[test]
fn a_command_from_before_a_new_clusters_restore_is_not_taken_for_one_of_the_old_clusters() {
    let mut backup = later_backup(&mut Cluster::playing());
    // These clusters all have one ID, as real ones never do.
    backup.commands.as_mut().unwrap().lineage.0 += 1;
    let mut cluster = Cluster::playing();
    let purchase = send(&mut cluster, 1);
    visit(&mut cluster, |_| {});
    for _ in 0..2 {
        assert_eq!(restore(&mut cluster, &backup), [1]);
        assert_eq!(outcome(&mut cluster, purchase), Outcome::Lost);
    }
}

#[test]
fn a_lost_command_stays_lost_though_a_deposed_leader_gave_its_place_to_another() {
    let mut cluster = Cluster::playing();
    cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
    cluster.run(50);
    let leader = cluster.leader();
    for pass in 0..20 {
        if pass == 3 {
            cluster.ask(Request::Command { session: OFFLINE, key: 1, bytes: [0; _] });
        }
        cluster.run(1);
        cluster.to_peers.clear();
    }
    cluster.players.pop();
    cluster.servers[leader].worker = None;
    cluster.run_until(|it| it.leader() != leader && it.placement.1.claim.is_none());
    cluster.run(2);
    let purchase = send(&mut cluster, 2);

    let mut disks: [MemoryDisk; SERVERS] = Default::default();
    disks[leader] = cluster.servers[leader].disk.clone();
    salvage(&mut cluster, disks);
    let (key, its_place) = read(&mut cluster, OFFLINE).unwrap().commands.unwrap().applied[0];
    assert!(key == 1 && its_place.number == purchase.1.number && its_place.tick >= purchase.1.tick);
    later_backup(&mut cluster);
    assert_eq!(outcome(&mut cluster, purchase), Outcome::Lost);
    assert_eq!(outcome(&mut cluster, (key, its_place, purchase.2)), Outcome::Applied);
}

#[test]
fn the_latest_receipt_of_a_command_that_was_sent_again_tells_its_fate_after_a_second_restore() {
    let mut cluster = Cluster::playing();
    let older = admin::Player { session: OFFLINE, ..read(&mut cluster, SessionId(0)).unwrap() };
    let first = send(&mut cluster, 1);
    let newer = later_backup(&mut cluster);
    restore(&mut cluster, &older);
    let latest = send(&mut cluster, 1);
    restore(&mut cluster, &newer);
    assert_eq!(outcome(&mut cluster, first), Outcome::Applied);
    assert_eq!(outcome(&mut cluster, latest), Outcome::Applied);
}

#[test]
fn a_second_backup_in_one_era_does_not_get_a_command_called_lost_that_the_first_reflects() {
    let mut cluster = Cluster::playing();
    let older = admin::Player { session: OFFLINE, ..read(&mut cluster, SessionId(0)).unwrap() };
    let first = send(&mut cluster, 1);
    let newer = much_later_backup(&mut cluster);
    restore(&mut cluster, &older);
    let after = cluster.placement.1.era;
    restore(&mut cluster, &newer);
    let between = read(&mut cluster, OFFLINE).unwrap();
    assert!(matches!(answer(&mut cluster, import_of(&newer, after)), Response::Imported(_)));

    let second = answer(&mut cluster, import_of(&older, after));
    // A backend that sends again what is lost, and keeps only the latest receipt.
    let is_lost = outcome(&mut cluster, first) == Outcome::Lost;
    let latest = if is_lost { send(&mut cluster, 1) } else { first };
    restore(&mut cluster, &between);
    assert_ne!(outcome(&mut cluster, latest), Outcome::Lost);
    assert_eq!(second, REFUSED);
    restore(&mut cluster, &older);
}

/// The first two imports leave the log as it is, but move the tick as play would.
#[test]
fn backups_that_differ_only_in_their_states_bar_another_history_in_their_era_too() {
    let mut cluster = Cluster::playing();
    let older = admin::Player { session: OFFLINE, ..read(&mut cluster, SessionId(0)).unwrap() };
    let first = send(&mut cluster, 1);
    let newer = much_later_backup(&mut cluster);
    enter_new_era(&mut cluster);
    for byte in [8, 9] {
        let moved = admin::Player { state: vec![byte; 70], ..newer.clone() };
        assert_eq!(answer(&mut cluster, import_of(&moved, Era(0))), Response::Imported(Vec::new()));
    }
    let between = read(&mut cluster, OFFLINE).unwrap();

    let third = answer(&mut cluster, import_of(&older, Era(0)));
    let is_lost = outcome(&mut cluster, first) == Outcome::Lost;
    let latest = if is_lost { send(&mut cluster, 1) } else { first };
    restore(&mut cluster, &between);
    assert_ne!(outcome(&mut cluster, latest), Outcome::Lost);
    assert_eq!(third, REFUSED);
    restore(&mut cluster, &older);
}

#[test]
fn a_command_of_one_history_without_a_lineage_is_not_taken_for_one_of_another() {
    let without_lineage = |mut player: admin::Player| {
        player.commands.as_mut().unwrap().lineage = Lineage(0);
        player
    };
    let backup = without_lineage(later_backup(&mut Cluster::playing()));
    let mut cluster = Cluster::playing();
    let (key, receipt, _) = send(&mut cluster, 1);
    visit(&mut cluster, |_| {});
    let as_older_builds_left_it = without_lineage(read(&mut cluster, OFFLINE).unwrap());
    let mut cluster = Cluster::playing();
    restore(&mut cluster, &as_older_builds_left_it);
    restore(&mut cluster, &backup);
    let told = outcome(&mut cluster, (key, receipt, Lineage(0)));
    assert_eq!(told, Outcome::Lost);
}

#[test]
fn commands_that_are_sent_again_do_not_crowd_out_one_that_was_pending_at_a_new_era() {
    let mut cluster = Cluster::playing();
    let gift = send(&mut cluster, 1);
    enter_new_era(&mut cluster);
    let backup = later_backup(&mut cluster);
    assert_eq!(outcome(&mut cluster, gift), Outcome::Applied);
    let send_burst = |cluster: &mut Cluster| {
        for key in (1_000..).take(MAX_PENDING_COMMANDS) {
            send(cluster, key);
        }
    };
    send_burst(&mut cluster);
    visit(&mut cluster, |_| {});
    restore(&mut cluster, &backup);
    send_burst(&mut cluster);
    assert_eq!(outcome(&mut cluster, gift), Outcome::Applied);
}

#[test]
fn a_command_that_may_have_had_an_earlier_receipt_among_the_nameless_is_not_called_lost() {
    let mut cluster = Cluster::playing();
    let older = admin::Player { session: OFFLINE, ..read(&mut cluster, SessionId(0)).unwrap() };
    send(&mut cluster, 1);
    let newer = much_later_backup(&mut cluster);
    restore(&mut cluster, &older);
    let (resent, fresh) = (send(&mut cluster, 1), send(&mut cluster, 2));
    assert_eq!(restore(&mut cluster, &newer), []);
    assert_eq!([resent, fresh].map(|it| outcome(&mut cluster, it)), [Outcome::Unknown; 2]);
    let by_all = commands(&mut cluster).outcomes().by_one_of_all(fresh.0, fresh.1, Some(fresh.2));
    assert_eq!(by_all, Outcome::Lost);
}

#[test]
fn restores_that_only_go_back_leave_no_fate_unknown() {
    let mut cluster = Cluster::playing();
    let gift = send(&mut cluster, 1);
    let backup = much_later_backup(&mut cluster);
    let mut undone = Vec::new();
    for key in 2..5 {
        undone.push(send(&mut cluster, key));
        visit(&mut cluster, |_| {});
        assert_eq!(restore(&mut cluster, &backup), Vec::from_iter(2..=key));
        assert!(undone.iter().all(|it| outcome(&mut cluster, *it) == Outcome::Lost));
        assert_eq!(outcome(&mut cluster, gift), Outcome::Applied);
    }
}

#[test]
fn a_command_whose_place_is_among_the_nameless_of_another_old_history_is_not_called_applied() {
    let backup = as_older_builds_left(later_backup(&mut Cluster::playing()));
    let mut cluster = Cluster::playing();
    let (key, receipt, _) = send(&mut cluster, 1);
    visit(&mut cluster, |_| {});
    let ours = as_older_builds_left(read(&mut cluster, OFFLINE).unwrap());
    let mut cluster = Cluster::playing();
    restore(&mut cluster, &ours);
    restore(&mut cluster, &backup);
    assert_eq!(outcome(&mut cluster, (key, receipt, Lineage(0))), Outcome::Unknown);
}

#[test]
fn an_import_that_names_no_restore_is_refused_for_a_spared_player_who_has_its_state() {
    let mut cluster = Cluster::playing();
    cluster.players.clear();
    enter_new_era(&mut cluster);
    let admin::Player { session, tick, state, .. } = read(&mut cluster, SessionId(1)).unwrap();
    let commands = CommandLog { pending: vec![(1, [0; _])], ..CommandLog::default() };
    let import = Request::Import {
        session,
        tick,
        state,
        commands: commands.into(),
        after: None,
        since: None,
        may_migrate: true,
        quarantined: false,
        oldest_token_unix_ms: 0,
        earlier_version: None,
    };
    assert_eq!(answer(&mut cluster, import), REFUSED);
}

/// The cluster that gave the receipt is gone, and its log never meets the backup.
#[test]
fn a_receipt_without_a_lineage_from_a_third_cluster_is_not_taken_for_one_of_the_backups() {
    let backup = as_older_builds_left(later_backup(&mut Cluster::playing()));
    let (key, receipt, _) = send(&mut Cluster::playing(), 1);
    let mut cluster = Cluster::playing();
    restore(&mut cluster, &backup);
    let log = commands(&mut cluster);
    let told = log.outcomes().answer(key, receipt, Some(Lineage(0)), Vouched::default());
    assert_ne!(told, Outcome::Applied);
}

#[test]
fn a_visit_or_a_deletion_between_a_restores_start_and_its_era_is_spared_and_nothing_else() {
    type Act = fn(&mut Cluster);
    let plays: Act = |it| visit(it, |_| {});
    let is_deleted: Act = |it| _ = answer(it, Request::Delete { session: OFFLINE, key: 9 });
    let (is_commanded, rests): (Act, Act) = (|it| command(it, 2), |_| {});
    let fails_over: Act = |cluster| {
        let leader = cluster.leader();
        cluster.servers[leader].worker = None;
        cluster.run_until(|it| it.leader() != leader && it.placement.1.claim.is_none());
        cluster.run(250);
    };
    let cases = [
        (rests, [plays, rests], true),
        (rests, [is_deleted, fails_over], true),
        (rests, [fails_over, is_deleted], true),
        (rests, [is_deleted, is_commanded], true),
        (plays, [is_commanded, rests], false),
        (is_deleted, [fails_over, rests], false),
    ];
    for (case, (before, meanwhile, is_spared)) in cases.into_iter().enumerate() {
        let mut cluster = Cluster::playing();
        command(&mut cluster, 1);
        let mut import = import_of(&read(&mut cluster, OFFLINE).unwrap(), Era(0));
        before(&mut cluster);
        let start = Request::Visitors { shard: surefoot_wire::ShardId(0) };
        let (Response::Visitors(moment, connected), Request::Import { since, .. }) =
            (answer(&mut cluster, start), &mut import)
        else {
            panic!("no moment was given");
        };
        assert!(connected.contains(&SessionId(1)));
        *since = Some(moment);
        meanwhile.iter().for_each(|act| act(&mut cluster));
        while read(&mut cluster, OFFLINE).is_some_and(|it| it.online) {
            cluster.run(250);
        }
        enter_new_era(&mut cluster);
        let answered = answer(&mut cluster, import);
        assert_eq!(
            (answered == REFUSED, matches!(answered, Response::Imported(_))),
            (is_spared, !is_spared),
            "case {case}: {answered:?}"
        );
    }
}
