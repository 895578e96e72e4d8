//! Single cases of a command's fate. `model` draws the rest.

use surefoot_wire::codec::Reader;

use super::*;

fn log(applied: impl IntoIterator<Item = u128>, pending: &[u128]) -> CommandLog {
    let mut log = CommandLog::default();
    applied.into_iter().for_each(|key| log.push(key, [0; _], Era(0)));
    log.note_applied(Tick(10));
    pending.iter().for_each(|key| log.push(*key, [0; _], Era(0)));
    log
}

/// Both the player and its backup are at tick 10.
fn restore(log: &CommandLog, backup: &CommandLog) -> CommandLog {
    let mut backup = backup.clone();
    backup.leave_era(Tick(10));
    log.restored(Tick(10), &backup)
}

fn knows(log: &CommandLog, key: u128) -> bool {
    log.listed_receipt(key, Tick(0)).is_some()
}

fn keys<T>(list: &[(u128, T)]) -> Vec<u128> {
    list.iter().map(|(key, _)| *key).collect()
}

#[test]
fn a_restore_leaves_each_command_applied_or_pending_or_lost() {
    let backup = log([1], &[2]);
    let mut restored = restore(&log([1, 2, 3], &[4]), &backup);
    assert_eq!(keys(&restored.applied), [1]);
    assert_eq!(keys(&restored.pending), [2, 4]);
    assert_eq!(keys(&restored.lost), [3]);
    assert_eq!(restore(&restored, &backup), restored);
    restored.push(3, [0; _], Era(0));
    assert_eq!(restored.lost, []);
}

#[test]
fn a_newer_backup_after_an_older_one_neither_repeats_nor_loses_what_it_has_forgotten() {
    let older = log([1], &[2]);
    let mut newer = older.clone();
    newer.note_applied(Tick(20));
    (3..100).for_each(|key| newer.push(key, [0; _], Era(0)));
    newer.note_applied(Tick(21 + RECENT_TICKS));
    assert!(!knows(&newer, 1) && !knows(&newer, 2));

    let mut mistaken = restore(&newer, &older);
    mistaken.push(100, [0; _], Era(0));
    let restored = restore(&mistaken, &newer);
    assert_eq!((keys(&restored.pending), keys(&restored.lost)), (vec![100], vec![]));
    assert_eq!(restore(&restored, &newer), restored);
}

#[test]
fn a_receipt_tells_a_lost_command_from_a_forgotten_one() {
    let mut saved = log([1], &[2]);
    let mut ahead = saved.clone();
    ahead.push(3, [0; _], Era(0));
    let receipts = [1, 2, 3].map(|key| (key, ahead.listed_receipt(key, Tick(10)).unwrap()));
    let outcomes =
        |log: &CommandLog| receipts.map(|(key, receipt)| log.outcomes().of(key, receipt, None));
    saved.leave_era(Tick(10));
    assert_eq!(outcomes(&saved), [Outcome::Applied, Outcome::Pending, Outcome::Lost]);

    // Others take the lost command's number, and push out every key.
    for (minute, keys) in [(1, 10..100), (2, 100..200), (4, 200..300)] {
        keys.for_each(|key| saved.push(key, [0; _], Era(0)));
        saved.note_applied(Era(5).first_tick() + minute * RECENT_TICKS);
    }
    assert!(!knows(&saved, 1) && !knows(&saved, 2));
    assert_eq!(outcomes(&saved), [Outcome::Applied, Outcome::Applied, Outcome::Lost]);

    saved.push(300, [0; _], Era(0));
    saved.leave_era(Tick(10));
    let mut bytes = Vec::new();
    CommandLog::write(&mut bytes, &saved);
    assert_eq!(CommandLog::read(&mut Reader::new(&bytes)), Ok(saved));
}

#[test]
fn a_new_era_does_not_age_the_keys_of_a_burst() {
    let mut log = log(1..=1_000, &[1_001]);
    log.note_applied(Era(5).first_tick() + 1);
    assert!(knows(&log, 1));
    log.push(1_002, [0; _], Era(0));
    log.note_applied(Era(5).first_tick() + RECENT_TICKS + 1);
    assert_eq!(log.applied.len(), REMEMBERED_COMMANDS);
}

#[test]
fn the_keys_of_a_burst_are_remembered_for_a_minute_of_play() {
    let mut log = log(1..=1_000, &[1_001]);
    log.note_applied(Tick(10 + RECENT_TICKS));
    assert_eq!(log.listed_receipt(1, Tick(0)), Some(Receipt { tick: Tick(10), number: 1 }));
    log.push(1_002, [0; _], Era(0));
    log.note_applied(Tick(11 + RECENT_TICKS));
    assert_eq!((log.applied.len(), log.next_number()), (REMEMBERED_COMMANDS, 1_003));
}

#[test]
fn a_log_that_an_older_build_wrote_is_read() {
    let key = |byte| [byte; 16];
    let (applied, pending) =
        ([&[1][..], &key(7), &[10, 65]].concat(), [&[1][..], &key(8)].concat());
    let [from_backup, forgotten, carried]: [&[u8]; 3] = [&[1], &[1, 9, 64], &[1, 2]];
    let bytes =
        [&applied, &[0][..], &pending, &[0; MAX_COMMAND_BYTES], from_backup, forgotten, carried];
    let log = CommandLog::read(&mut Reader::new(&bytes.concat())).unwrap();
    assert_eq!((keys(&log.pending), log.next_number()), (log.carried.clone(), 66));
    let first = Receipt { tick: Tick(1), number: 1 };
    assert_eq!(log.outcomes().of(1, first, None), Outcome::Applied);
}

#[test]
fn a_command_that_the_backup_lists_as_lost_is_not_called_applied_because_its_fate_is_in_doubt() {
    // An older build began this history, and has forgotten its first commands.
    let mut backup = log(100..200, &[200]);
    backup.note_applied(Tick(10) + RECENT_TICKS + 1);
    backup.fingerprints.clear();
    backup.push(1, [0; _], Era(0));
    let tick = Era(1).first_tick();
    backup.leave_era(tick);
    backup.drop_pending(tick);

    let another_history = log([1], &[]);
    let restored = restore(&another_history, &backup);
    let (key, receipt) = another_history.applied[0];
    assert_eq!(restored.outcomes().of(key, receipt, None), Outcome::Unknown);
}

#[test]
fn a_dropped_command_does_not_pass_for_the_one_in_its_first_place_once_the_resent_are_too_many() {
    let send = |log: &mut CommandLog, keys: std::ops::Range<u128>| {
        keys.for_each(|key| log.push(key, [0; _], Era(0)));
    };
    let mut log = log([], &[1]);
    let first = log.listed_receipt(1, Tick(10)).unwrap();
    log.drop_pending(Tick(10));
    // Another takes its place, and becomes nameless.
    send(&mut log, 1_000..2_000);
    log.note_applied(Tick(11));
    send(&mut log, 2_000..2_001);
    log.note_applied(Tick(10_000));

    // It is sent again in a later era, and is the next to leave the list of such commands.
    log.push(1, [0; _], Era(1));
    log.resent.extend(10_000..10_000 + MAX_KEPT_KEYS as u128 - 1);
    log.lost.push((2, Receipt { tick: Tick(9_000), number: 1_001 }));
    log.push(2, [0; _], Era(1));
    log.drop_pending(Era(1).first_tick());
    assert_ne!(log.outcomes().by_one_of_all(1, first, None), Outcome::Applied);
}

#[test]
fn a_restore_that_lets_go_of_a_displaced_receipt_no_longer_goes_by_its_place() {
    let mut backup = log([], &[1]);
    let first = backup.listed_receipt(1, Tick(10)).unwrap();
    backup.drop_pending(Tick(10));
    (1_000..2_000).for_each(|key| backup.push(key, [0; _], Era(0)));
    backup.note_applied(Tick(11));
    backup.lineage = Lineage(1);
    backup.earlier.iter_mut().for_each(|(_, (_, lineage))| *lineage = Lineage(1));

    // Another cluster has it waiting again, before so many others that no list keeps its key.
    let waiting = Vec::from_iter([1].into_iter().chain((10_000..).take(MAX_KEPT_KEYS)));
    let ours = CommandLog { lineage: Lineage(2), ..log([], &waiting) };
    let tick = Era(1).first_tick();
    let mut restored = ours.restored(tick, &backup);
    restored.drop_pending(tick + 1);
    restored.push(2_000, [0; _], Era(1));
    restored.note_applied(tick + 10_000);
    assert_ne!(restored.outcomes().by_one_of_all(1, first, Some(Lineage(1))), Outcome::Applied);
}

#[test]
fn a_command_that_was_sent_again_to_an_earlier_place_of_a_disputed_era_is_not_called_lost() {
    let mut ours = log([], &Vec::from_iter((10_000..10_900).chain([1])));
    ours.lineage = Lineage(1);
    ours.leave_era(Tick(9));

    // Here all were dropped, and a full list let this one go before it came again.
    let mut backup = log([1].into_iter().chain(1_000..2_000), &[2_000]);
    let place = backup.applied[0].1;
    backup.note_applied(Tick(10_000));
    (backup.lineage, backup.disputed) = (Lineage(1), [Era(0)].into());
    let restored = ours.restored(Era(1).first_tick(), &backup);
    assert_eq!(restored.outcomes().by_one_of_all(1, place, None), Outcome::Unknown);
}

#[test]
fn a_dropped_command_that_was_sent_again_keeps_the_receipt_at_which_it_was_applied() {
    for (is_carried, era) in [(false, Era(1)), (true, Era(1)), (false, Era(2)), (true, Era(2))] {
        let mut log = log([], &[1]);
        is_carried.then(|| log.leave_era(Tick(10)));
        let dropped_at = Era(1).first_tick();
        log.drop_pending(dropped_at);
        log.push(2, [0; _], Era(1));
        log.note_applied(dropped_at + 1);

        let tick = era.first_tick() + 50;
        log.push(1, [0; _], era);
        log.note_applied(tick);
        let applied = Some((Receipt { tick, number: 2 }, log.lineage));
        (100..200).for_each(|key| log.push(key, [0; _], era));
        let now = tick + RECENT_TICKS + 1;
        log.note_applied(now);
        assert!(!knows(&log, 1));
        assert_eq!(log.receipt(1, now), applied);
        log.leave_era(now);
        assert_eq!(log.receipt(1, now), applied);
        assert_eq!(restore(&log, &log).receipt(1, now), applied);
    }
}

/// Three eras each begin with 2,100 pending, and all are applied. Returns how many are not called so.
fn unknown_after(last_loss: Era, leave: fn(&mut CommandLog, Tick)) -> usize {
    let (mut log, mut tick) =
        (CommandLog { lineage: Lineage(7), ..CommandLog::default() }, Tick(0));
    let mut confirmed = Vec::new();
    let mut send = |log: &mut CommandLog, tick: Tick, count: usize| {
        for key in (confirmed.len() as u128..).take(count) {
            log.push(key, [0; _], tick.era());
            confirmed.push((key, log.listed_receipt(key, tick).unwrap(), Some(log.lineage)));
        }
    };
    for era in [1, 2, 3].map(Era) {
        send(&mut log, tick, 2_100);
        leave(&mut log, tick);
        log.note_applied(era.first_tick() + 1);
        tick = era.first_tick() + 7_000;
        send(&mut log, tick, 600);
        tick = tick + 1;
        log.note_applied(tick);
    }
    let (outcomes, vouched) = (log.outcomes(), Vouched { all_receipts: true, one_history: false });
    let answer = |&it: &(u128, _, _)| {
        outcomes.settle(outcomes.answer(it.0, it.1, it.2, vouched), it, last_loss)
    };
    confirmed.iter().map(answer).filter(|it| *it != Outcome::Applied).count()
}

#[test]
fn with_no_loss_commands_are_applied_however_many_were_pending_at_new_eras() {
    // An earlier build left every era in the first way.
    for leave in [CommandLog::leave_era, CommandLog::leave_whole_era] {
        assert_eq!(unknown_after(Era(0), leave), 0);
    }
}

#[test]
fn after_a_loss_commands_that_were_pending_at_several_restarts_are_known() {
    assert_eq!(unknown_after(Era(4), CommandLog::leave_whole_era), 0);
}

#[test]
#[should_panic(expected = "unknown-after-a-loss")]
fn commands_that_were_pending_at_several_losses_are_known() {
    assert_eq!(unknown_after(Era(4), CommandLog::leave_era), 0, "unknown-after-a-loss");
}

#[test]
fn a_salvaged_command_that_was_sent_again_takes_no_other_receipt_into_the_next_era() {
    let (mut log, start) = (log([1], &[]), Era(1).first_tick());
    log.carry_recent(Tick(10));
    log.leave_era(Tick(10));
    log.move_salvaged(Tick(10), Era(1));
    log = log.restored(start, &CommandLog::default());
    [1, 2].into_iter().for_each(|key| log.push(key, [0; _], Era(1)));
    log.note_applied(start + 5);
    let receipt = log.listed_receipt(2, start).unwrap();

    log.leave_era(start + 20);
    log.move_salvaged(start + 20, Era(2));
    for (minutes, keys) in [(1, 1_000..2_000), (3, 2_000..2_001)] {
        keys.for_each(|key| log.push(key, [0; _], Era(2)));
        log.note_applied(Era(2).first_tick() + minutes * RECENT_TICKS);
    }
    assert_eq!(log.outcomes().by_one_of_all(2, receipt, None), Outcome::Applied);
}

#[test]
fn a_held_key_outlasts_any_burst_and_the_store_and_is_then_forgotten() {
    let (mut log, hold) = (CommandLog::default(), Hold { number: 1, ticks: 18_000 });
    log.push(0, [0; _], Era(0));
    log.extend_hold(hold);
    for tick in 1..=hold.ticks {
        if log.has_room(Tick(tick - 1)) {
            log.push(tick.into(), [0; _], Era(0));
        }
        log.note_applied(Tick(tick));
    }
    let mut bytes = Vec::new();
    CommandLog::write(&mut bytes, &log);
    let mut log = CommandLog::read(&mut surefoot_wire::codec::Reader::new(&bytes)).unwrap();
    assert!(log.receipt(0, Tick(hold.ticks)).is_some() && log.hold == Some(hold));

    log.note_applied(Tick(hold.ticks + 2));
    assert!(log.hold.is_none() && log.applied.len() == REMEMBERED_COMMANDS);
}
