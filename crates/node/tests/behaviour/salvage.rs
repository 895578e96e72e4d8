//! What a deposed leader never committed is shown and stored only in the new era.

use surefoot_client::{Ending, Status};
use surefoot_game::{Era, SessionId, Tick};
use surefoot_node::admin::{self, Request, Response};
use surefoot_node::commands::{CommandLog, Lineage, MAX_PENDING_COMMANDS, Outcome, Receipt};
use surefoot_node::incident::Incident;
use surefoot_node::rescue::{Rescue, lift};
use surefoot_node::store::{Op, Row};
use surefoot_node::{MemoryDisk, MemoryStore};

use crate::cluster::player::Player;
use crate::cluster::toy::{PANICS, SPAWN_PANICS, Toy};
use crate::cluster::{Cluster, SERVERS, record};
use crate::damage::answer;
use crate::lasting_faults::SECOND;
use crate::losses::import;
use crate::missed_news::give_token;
use crate::quarantine::report;
use crate::restores::{later_backup, outcome, read, restore, send};
use crate::store::{OFFLINE, assign, begin_era, salvage};

/// The leader steps inputs that no follower hears of. Its successor confirms others for those ticks.
#[test]
fn a_deposed_leaders_unconfirmed_steps_reach_the_store_under_no_tick_of_the_old_era() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    for _ in 0..20 {
        cluster.run(1);
        cluster.to_peers.clear();
    }
    let last_shared = cluster.confirmed(0).unwrap() + 2;
    let mut disks: [MemoryDisk; SERVERS] = Default::default();
    disks[leader] = cluster.servers[leader].disk.clone();
    cluster.servers[leader].worker = None;
    cluster.run(100);
    assert!(cluster.confirmed(0).unwrap() > last_shared + 50);

    cluster.players.clear();
    salvage(&mut cluster, disks);
    let row = cluster.store.contents.rows().find(|it| it.session == SessionId(0)).unwrap();
    let is_unambiguous = row.tick.era() == Era(1) || row.tick <= last_shared;
    assert!(is_unambiguous, "{} is of a history that nobody saw", row.tick);
}

/// A leader takes command 1, steps on for `passes`, and dies unheard. Its successor confirms that
/// command for a later tick. Returns the first one's disk alone, and the receipt.
fn depose(cluster: &mut Cluster, passes: u32) -> ([MemoryDisk; SERVERS], (u128, Receipt, Lineage)) {
    log_in(cluster);
    depose_playing(cluster, passes)
}

fn log_in(cluster: &mut Cluster) {
    cluster.players.push(Player::new(cluster.now, OFFLINE.0 as u8));
    cluster.run(50);
}

fn depose_playing(
    cluster: &mut Cluster,
    passes: u32,
) -> ([MemoryDisk; SERVERS], (u128, Receipt, Lineage)) {
    let (leader, mut player) = (cluster.leader(), None);
    for pass in 0..20 {
        if pass == 3 + passes {
            player = cluster.players.pop();
        }
        if pass == 5 {
            cluster.ask(Request::Command { session: OFFLINE, key: 1, bytes: [0; _] });
        }
        cluster.run(1);
        cluster.to_peers.clear();
    }
    cluster.players.extend(player);
    let mut disks: [MemoryDisk; SERVERS] = Default::default();
    disks[leader] = cluster.servers[leader].disk.clone();
    cluster.servers[leader].worker = None;
    cluster.run(100);
    let confirmed = send(cluster, 1);
    cluster.run(10);
    cluster.players.clear();
    (disks, confirmed)
}

fn row(cluster: &mut Cluster) -> Row {
    cluster.store.contents.rows().find(|it| it.session == OFFLINE).unwrap().clone()
}

#[test]
fn a_deposed_leaders_command_is_given_no_tick_that_was_shown_without_it() {
    let mut cluster = Cluster::playing();
    let (disks, confirmed) = depose(&mut cluster, 10);
    salvage(&mut cluster, disks);
    let moved = Receipt { tick: Era(1).first_tick(), number: 1 };
    assert_eq!(send(&mut cluster, 1).1, moved);
    let first = read(&mut cluster, OFFLINE).unwrap();
    assert_eq!(*first.commands.as_ref().unwrap().applied, [(1, moved)]);
    let export = Request::Export { shard: record().shard_of(OFFLINE), after: None };
    let Response::Players(exported) = answer(&mut cluster, export) else { panic!() };
    assert!(exported.iter().any(|it| it.session == OFFLINE && it.commands == first.commands));

    // So it stays once its key has left the list, and across restores of either kind of backup.
    let later = later_backup(&mut cluster);
    assert!(later.commands.as_ref().unwrap().applied.iter().all(|it| it.0 != 1));
    for backup in [None, Some(&first), Some(&later)] {
        assert!(backup.is_none_or(|it| !restore(&mut cluster, it).contains(&1)));
        let repeated = send(&mut cluster, 1);
        assert_eq!(repeated.1, moved);
        assert_eq!(
            [confirmed, repeated].map(|it| outcome(&mut cluster, it)),
            [Outcome::Applied; 2]
        );
    }
}

#[test]
fn nor_is_one_that_a_deposed_leader_had_pending() {
    let mut cluster = Cluster::playing();
    let (disks, _) = depose(&mut cluster, 0);
    salvage(&mut cluster, disks);
    assert_eq!(read(&mut cluster, OFFLINE).unwrap().commands.unwrap().pending.len(), 1);
    later_backup(&mut cluster);
    assert_eq!(send(&mut cluster, 1).1, Receipt { tick: Era(1).first_tick() + 1, number: 1 });
}

/// The store is away, and then takes no writes, so that each step of the way is cut short.
#[test]
fn no_row_of_an_ended_era_is_written_though_a_failover_and_a_second_loss_come_between() {
    for (is_lifted, is_second_loss) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut cluster = Cluster::playing();
        let (disks, confirmed) = depose(&mut cluster, 10);
        let before = row(&mut cluster);
        cluster.store.is_away_for = [true; _];
        salvage(&mut cluster, disks);
        if is_lifted {
            cluster.store.is_away_for = [false; _];
            let serial = |it: &Cluster| it.store.contents.describe().unwrap().serials[0];
            cluster.run_until(|it| serial(it).era == Era(1));
            cluster.store.takes_no_writes = true;
        }
        cluster.run(100);
        assert_eq!(row(&mut cluster), before);
        let leader = cluster.leader();
        if is_second_loss {
            let mut disks: [MemoryDisk; SERVERS] = Default::default();
            disks[(leader + 1) % SERVERS] = cluster.servers[(leader + 1) % SERVERS].disk.clone();
            salvage(&mut cluster, disks);
        } else {
            cluster.servers[leader].worker = None;
        }
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([false; _], false);
        cluster.run(250);
        let era = cluster.placement.1.era;
        assert_eq!(row(&mut cluster).tick, era.first_tick());
        assert!(send(&mut cluster, 1).1.tick >= Era(1).first_tick());
        assert_eq!(outcome(&mut cluster, confirmed), Outcome::Applied);
        for request in &cluster.store.late_requests {
            let Op::Write(rows) = &request.op else { continue };
            assert!(rows.iter().all(|it| it.tick.era() == request.serial.era));
        }
    }
}

#[test]
fn an_orderly_stop_just_after_a_loss_stores_everybody_in_the_new_era() {
    let mut cluster = Cluster::playing();
    let (disks, _) = depose(&mut cluster, 10);
    cluster.store.is_away_for = [true; _];
    salvage(&mut cluster, disks);
    cluster.servers.iter_mut().flat_map(|it| &mut it.worker).for_each(|it| it.close());
    cluster.store.is_away_for = [false; _];
    cluster.run(50);
    assert!(cluster.store.contents.rows().all(|it| it.tick == Era(1).first_tick()));
    assert!(cluster.servers.iter().flat_map(|it| &it.worker).all(|it| it.load().unsaved == 0));
}

#[test]
fn a_rescued_row_is_in_the_new_era_and_only_a_better_disk_replaces_it() {
    let mut cluster = Cluster::playing();
    let (disks, _) = depose(&mut cluster, 10);
    let rescue = |disks: &[&MemoryDisk]| {
        let mut rescue = Rescue::<Toy>::default();
        disks.iter().flat_map(|it| it.recovered()).for_each(|held| rescue.add(&held, 1).unwrap());
        let rows = rescue.finish(&Toy, &record()).remove(0).rows;
        rows.into_iter().find(|it| it.session == OFFLINE).unwrap()
    };
    let deposed = rescue(&disks.each_ref());
    let best = rescue(&[&cluster.servers[cluster.leader()].disk]);
    let lifted = |row, held: &Row| lift::<Toy>(row, Some(held), &record(), Era(1)).unwrap();
    let first = lifted(&deposed, &row(&mut cluster)).unwrap();
    let second = lifted(&best, &first).unwrap();
    assert_eq!([first.tick, second.tick], [0, 1].map(|it| Era(1).first_tick() + it));
    assert!(second.supersedes(&first) && second.state == best.state);
    assert_eq!([lifted(&deposed, &second), lifted(&best, &second)], [None, None]);
    assert_eq!(lifted(&deposed, &Row { tick: Tick(1), ..best.clone() }), None, "its term is lower");

    // The first row is not known to show the second's command.
    assign(&mut cluster, Era(1));
    *cluster.store.contents.rows().find(|it| it.session == OFFLINE).unwrap() = second.clone();
    salvage(&mut cluster, Default::default());
    assert_eq!(send(&mut cluster, 1).1, Receipt { tick: second.tick, number: 1 });
}

fn leaders_disk_alone(cluster: &Cluster) -> [MemoryDisk; SERVERS] {
    let mut disks: [MemoryDisk; SERVERS] = Default::default();
    disks[cluster.leader()] = cluster.servers[cluster.leader()].disk.clone();
    disks
}

/// A step panics on a leader that nobody hears. On its successor, the player plays on.
fn incident_after_a_salvage(is_stored_later: bool) -> (Incident, Tick) {
    let mut cluster = Cluster::playing();
    log_in(&mut cluster);
    let leader = cluster.leader();
    for pass in 0..20 {
        cluster.servers[leader].quirk = (pass == 5).then_some(&PANICS);
        cluster.run(1);
        cluster.to_peers.clear();
    }
    let disks = leaders_disk_alone(&cluster);
    cluster.servers[leader].worker = None;
    cluster.run(100);
    cluster.players.clear();
    (0..4).filter(|_| is_stored_later).for_each(|_| cluster.run(250));
    salvage(&mut cluster, disks);
    let request = Request::Quarantined { shard: record().shard_of(OFFLINE) };
    let Response::Incidents(all) = answer(&mut cluster, request) else { panic!() };
    let incident = all.into_iter().find(|it| it.session == OFFLINE).unwrap();
    (incident, read(&mut cluster, OFFLINE).unwrap().tick)
}

#[test]
fn a_deposed_leaders_incident_lists_its_inputs_from_the_tick_that_a_read_shows() {
    let (incident, tick) = incident_after_a_salvage(false);
    assert_eq!(Vec::from_iter(incident.inputs.iter().map(|it| it.0)), [tick + 1]);
}

#[test]
fn it_lists_none_if_the_store_had_a_later_state_than_the_one_that_they_followed() {
    assert_eq!(incident_after_a_salvage(true).0.inputs, []);
}

/// The loss is accepted on an old copy of the store which is still in the same run, as if its machine
/// had been put back with its memory. So this shard cannot tell it from the latest.
#[test]
fn a_salvaged_player_that_nobody_asked_for_does_not_replace_its_row_in_a_later_copy_of_the_store() {
    assert!(keeps_its_later_row(|_| {}));
}

#[test]
fn nor_does_one_that_was_only_looked_at_or_whose_request_was_refused() {
    let session = OFFLINE;
    for request in [
        Request::Read { session },
        Request::Commands { session },
        Request::Receipt { session, key: 1 },
        Request::GiveUpSteps { session },
        import(session, Vec::new()),
    ] {
        assert!(keeps_its_later_row(|it| it.ask(request.clone())), "{request:?}");
    }
}

#[test]
fn nor_does_one_whose_login_was_refused_for_a_quarantine() {
    assert!(keeps_its_later_row(|cluster| {
        report(cluster, 1, OFFLINE.0);
        log_in(cluster);
        let status = cluster.players.pop().unwrap().client.status(cluster.now);
        assert_eq!(status, Status::Ended(Ending::Quarantined));
    }));
}

#[test]
fn nor_does_one_for_whom_a_request_changed_nothing() {
    let session = OFFLINE;
    for request in [
        Request::Command { session, key: 1, bytes: [0; _] },
        // A key is known whatever it was first used for, so this is a repeat too.
        Request::Delete { session, key: 1 },
        Request::Release { session, drop_commands: true },
    ] {
        let is_kept = keeps_its_later_row(|it| {
            let response = answer(it, request.clone());
            assert!(matches!(response, Response::Commanded(..) | Response::Done), "{response:?}");
        });
        assert!(is_kept, "{request:?}");
    }
}

/// A quarantine is in no row, so its end changes none.
#[test]
fn nor_does_one_who_was_only_released() {
    assert!(keeps_its_later_row(|cluster| {
        report(cluster, 1, OFFLINE.0);
        cluster.run(10);
        let release = Request::Release { session: OFFLINE, drop_commands: false };
        assert_eq!(answer(cluster, release), Response::Done);
        let held = answer(cluster, Request::Quarantined { shard: record().shard_of(OFFLINE) });
        assert_eq!(held, Response::Incidents(Vec::new()));
    }));
}

/// A row of the new era would outrank the player's row in any later copy of the store.
#[test]
fn a_command_that_finds_no_room_lifts_nobody_into_a_new_era() {
    let mut cluster = Cluster::playing();
    begin_era(&mut cluster);
    cluster.run(100);
    let pending = (0..MAX_PENDING_COMMANDS).map(|key| (key as u128, [1; _])).collect();
    let commands = CommandLog { pending, ..CommandLog::default() }.into();
    let (session, state) = (OFFLINE, vec![9; 70]);
    let import = Request::Import {
        session,
        tick: Tick(0),
        after: None,
        state,
        commands,
        since: None,
        may_migrate: true,
        quarantined: false,
        oldest_token_unix_ms: 0,
        earlier_version: None,
    };
    assert!(matches!(answer(&mut cluster, import), Response::Imported(_)));
    (0..4).for_each(|_| cluster.run(250));
    begin_era(&mut cluster);
    cluster.run(250);
    let before = row(&mut cluster);
    let command = Request::Command { session, key: u128::MAX, bytes: [0; _] };
    assert_eq!(answer(&mut cluster, command), Response::Failed(admin::Failure::TooManyCommands));
    (0..4).for_each(|_| cluster.run(250));
    assert_eq!(row(&mut cluster).tick, before.tick);
}

#[test]
fn nor_does_one_for_a_deleted_player_whom_a_quarantine_keeps_from_starting_afresh() {
    let mut cluster = Cluster::playing();
    send(&mut cluster, 1);
    answer(&mut cluster, Request::Delete { session: OFFLINE, key: 2 });
    cluster.run(250);
    report(&mut cluster, 1, OFFLINE.0);
    cluster.run(250);
    let before = row(&mut cluster).version();
    begin_era(&mut cluster);
    cluster.run(100);
    let command = Request::Command { session: OFFLINE, key: 3, bytes: [0; _] };
    assert_eq!(answer(&mut cluster, command), Response::Failed(admin::Failure::Quarantined));
    cluster.run(250);
    assert_eq!(row(&mut cluster).version(), before);
}

#[test]
fn nor_does_a_command_or_a_login_for_which_the_game_cannot_start_a_deleted_player_afresh() {
    let versions = [false, true].map(|is_login| {
        let mut cluster = Cluster::playing();
        send(&mut cluster, 1);
        answer(&mut cluster, Request::Delete { session: OFFLINE, key: 2 });
        (0..2).for_each(|_| cluster.run(250));
        let before = row(&mut cluster).version();
        begin_era(&mut cluster);
        cluster.run(100);
        let mut player = Player::new(cluster.now, OFFLINE.0 as u8);
        give_token(&mut player, cluster.now, cluster.now);
        SPAWN_PANICS.set(true);
        if is_login {
            cluster.players.push(player);
            cluster.run(50);
            let status = cluster.players.pop().unwrap().client.status(cluster.now);
            assert_eq!(status, Status::Ended(Ending::Quarantined));
        } else {
            let command = Request::Command { session: OFFLINE, key: 3, bytes: [0; _] };
            let refusal = Response::Failed(admin::Failure::Quarantined);
            assert_eq!(answer(&mut cluster, command), refusal);
        }
        (0..2).for_each(|_| cluster.run(250));
        SPAWN_PANICS.set(false);
        (row(&mut cluster).version(), before)
    });
    assert_eq!(versions.map(|(after, before)| after == before), [true; 2], "{versions:?}");
}

/// Whether the player is as the latest copy has it, once that is back. `meanwhile` has the old one.
fn keeps_its_later_row(meanwhile: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::playing();
    let (disks, _) = depose(&mut cluster, 10);
    let old_copy = cluster.store.contents.clone();
    cluster.coordinator_is_down = true;
    let confirmed = send(&mut cluster, 2);
    (0..4).for_each(|_| cluster.run(250));
    (0..SERVERS).for_each(|server| cluster.servers[server].worker = None);
    cluster.coordinator_is_down = false;
    let (latest, kept) =
        (std::mem::replace(&mut cluster.store.contents, old_copy), row(&mut cluster));
    cluster.store.is_away_for = [true; _];
    salvage(&mut cluster, disks);
    cluster.store.is_away_for = [false; _];
    cluster.run_until(|it| it.store.contents.describe().unwrap().serials[0].era == Era(1));
    // So it would be once another shard had noticed.
    cluster.store.takes_no_writes = true;
    cluster.run(100);
    meanwhile(&mut cluster);
    cluster.run(100);
    assert_eq!(row(&mut cluster), kept);

    (cluster.store.contents, cluster.store.takes_no_writes) = (latest, false);
    let later = row(&mut cluster);
    let era = begin_era(&mut cluster);
    assign(&mut cluster, era);
    (0..3).for_each(|_| cluster.run(250));
    row(&mut cluster) == later && outcome(&mut cluster, confirmed) != Outcome::Lost
}

/// Each question has the player's row read, so that a read is under way whenever a write ends.
#[test]
fn questions_about_a_salvaged_players_commands_keep_nobody_from_reading_or_exporting_it() {
    let mut cluster = Cluster::playing();
    let (disks, _) = depose(&mut cluster, 10);
    cluster.store.is_away_for = [true; _];
    salvage(&mut cluster, disks);
    cluster.store.is_away_for = [false; _];
    for _ in 0..2 * SECOND {
        cluster.ask(Request::Commands { session: OFFLINE });
        cluster.run(1);
    }
    cluster.responses.clear();
    cluster.ask(Request::Read { session: OFFLINE });
    cluster.ask(Request::Export { shard: record().shard_of(OFFLINE), after: None });
    cluster.run(10);
    let shows_it = |response: &&Response| {
        let is_lifted =
            |it: &admin::Player| (it.session, it.tick) == (OFFLINE, Era(1).first_tick());
        matches!(response, Response::Players(found) if found.iter().any(is_lifted))
    };
    assert_eq!(cluster.responses.iter().filter(shows_it).count(), 2, "{:?}", cluster.responses);
}

/// The store answers a read before it takes the write, and that answer comes after the write's.
#[test]
fn a_read_from_before_a_salvaged_players_write_does_not_bring_back_its_old_row() {
    for passes in 0..12 {
        let mut cluster = Cluster::playing();
        let (disks, confirmed) = depose(&mut cluster, 10);
        cluster.store.is_away_for = [true; _];
        salvage(&mut cluster, disks);
        cluster.store.is_away_for = [false; _];
        cluster.run_until(|it| it.store.contents.describe().unwrap().serials[0].era == Era(1));
        cluster.run(passes);
        cluster.store.holds_fetches = true;
        cluster.ask(Request::Command { session: OFFLINE, key: 2, bytes: [0; _] });
        cluster.run(50);
        cluster.store.holds_fetches = false;
        cluster.run(250);
        assert_eq!(outcome(&mut cluster, confirmed), Outcome::Applied, "after {passes}");
        let pending = read(&mut cluster, OFFLINE).unwrap().commands.unwrap().pending;
        assert_eq!(pending.len(), 1, "after {passes}");
    }
}

/// What is done to a shard, some passes after the store has come back to it.
#[derive(Clone, Copy, Debug)]
enum Blow {
    Failover,
    SecondLoss,
    OrderlyStop,
    SlowStore,
    StoreGoesBack,
    Login,
}

/// Beside the deposed leader's player, forty have a command pending, and every fifth is deleted.
#[test]
fn no_blow_at_any_pass_of_the_lifts_loses_or_repeats_anything() {
    use Blow::*;
    let blows = [Failover, SecondLoss, OrderlyStop, SlowStore, StoreGoesBack, Login];
    for (blow, passes) in blows.into_iter().flat_map(|it| (0..12).map(move |at| (it, at))) {
        let (mut cluster, crowd) = (Cluster::playing(), (100..140).map(SessionId));
        log_in(&mut cluster);
        cluster.store.takes_no_writes = true;
        for session in crowd.clone() {
            answer(&mut cluster, Request::Command { session, key: 1, bytes: [0; _] });
            if session.0.is_multiple_of(5) {
                answer(&mut cluster, Request::Delete { session, key: 2 });
            }
        }
        let (disks, confirmed) = depose_playing(&mut cluster, 10);
        cluster.store.is_away_for = [true; _];
        salvage(&mut cluster, disks);
        (cluster.store.is_away_for, cluster.store.takes_no_writes) = ([false; _], false);
        cluster.run_until(|it| it.store.contents.describe().unwrap().serials[0].era == Era(1));
        let dump = cluster.store.contents.clone();
        cluster.run(passes);
        strike(&mut cluster, blow, dump);
        (0..3).for_each(|_| cluster.run(250));

        let why = format!("{blow:?} after {passes}");
        assert_eq!(outcome(&mut cluster, confirmed), Outcome::Applied, "{why}");
        let CommandLog { applied, pending, .. } =
            read(&mut cluster, OFFLINE).unwrap().commands.unwrap();
        assert!(applied.len() == 1 && pending.is_empty(), "{why}");
        assert!(applied[0].1.tick.era() > Era(0), "{why}");
        for session in crowd {
            let pending = read(&mut cluster, session).map(|it| it.commands.unwrap().pending.len());
            assert_eq!(pending, (!session.0.is_multiple_of(5)).then_some(1), "{why}");
        }
        assert!(cluster.store.contents.rows().all(|it| it.tick.era() > Era(0)), "{why}");
    }
}

fn strike(cluster: &mut Cluster, blow: Blow, dump: MemoryStore) {
    match blow {
        Blow::Failover => cluster.servers[cluster.leader()].worker = None,
        Blow::SecondLoss => salvage(cluster, leaders_disk_alone(cluster)),
        Blow::OrderlyStop => {
            cluster.servers.iter_mut().flat_map(|it| &mut it.worker).for_each(|it| it.close());
            cluster.run(60);
            assert_eq!(cluster.store.contents.rows().count(), 43);
            salvage(cluster, Default::default());
        }
        Blow::SlowStore => {
            cluster.store.holds_answers = true;
            cluster.run(30);
            cluster.ask(Request::Read { session: OFFLINE });
            cluster.run(30);
            cluster.store.holds_answers = false;
        }
        // It must be noticed if anybody has left memory for it. The latest copy is then put back.
        Blow::StoreGoesBack => {
            let latest = std::mem::replace(&mut cluster.store.contents, dump);
            cluster.servers[cluster.leader()].worker = None;
            cluster.run(250);
            cluster.store.contents.merge(&latest);
        }
        Blow::Login => {
            log_in(cluster);
            assert!(cluster.players.pop().unwrap().client.round_trip().is_some());
        }
    }
}

/// The successor's history had applied the command and forgotten its key, and a backup brings it back.
#[test]
fn a_restore_does_not_bring_back_the_receipt_of_a_command_that_a_deposed_leader_had_pending() {
    let mut cluster = Cluster::playing();
    let (disks, confirmed) = depose(&mut cluster, 0);
    let dump = cluster.store.contents.clone();
    let backup = later_backup(&mut cluster);
    cluster.store.contents = dump;
    assign(&mut cluster, Era(1));
    salvage(&mut cluster, disks);
    assert_eq!(read(&mut cluster, OFFLINE).unwrap().commands.unwrap().pending.len(), 1);
    assert_eq!(restore(&mut cluster, &backup), []);
    let (_, repeated, _) = send(&mut cluster, 1);
    assert!(repeated == confirmed.1 || repeated.tick.era() > Era(0), "{repeated:?}, {confirmed:?}");
    assert_eq!(read(&mut cluster, OFFLINE).unwrap().commands.unwrap().pending, []);
}
