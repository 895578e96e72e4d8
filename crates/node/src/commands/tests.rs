//! Single cases of a command's fate. `model` draws the rest.

use super::*;

fn log(applied: impl IntoIterator<Item = u128>, pending: &[u128]) -> CommandLog {
    let mut log = CommandLog::default();
    applied.into_iter().for_each(|key| log.push(key, [0; _]));
    log.note_applied(Tick(10));
    pending.iter().for_each(|key| log.push(*key, [0; _]));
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
    restored.push(3, [0; _]);
    assert_eq!(restored.lost, []);
}

#[test]
fn a_newer_backup_after_an_older_one_neither_repeats_nor_loses_what_it_has_forgotten() {
    let older = log([1], &[2]);
    let mut newer = older.clone();
    newer.note_applied(Tick(20));
    (3..100).for_each(|key| newer.push(key, [0; _]));
    newer.note_applied(Tick(21 + RECENT_TICKS));
    assert!(!knows(&newer, 1) && !knows(&newer, 2));

    let mut mistaken = restore(&newer, &older);
    mistaken.push(100, [0; _]);
    let restored = restore(&mistaken, &newer);
    assert_eq!((keys(&restored.pending), keys(&restored.lost)), (vec![100], vec![]));
    assert_eq!(restore(&restored, &newer), restored);
}

#[test]
fn a_receipt_tells_a_lost_command_from_a_forgotten_one() {
    let mut saved = log([1], &[2]);
    let mut ahead = saved.clone();
    ahead.push(3, [0; _]);
    let receipts = [1, 2, 3].map(|key| (key, ahead.listed_receipt(key, Tick(10)).unwrap()));
    let outcomes =
        |log: &CommandLog| receipts.map(|(key, receipt)| log.outcomes().of(key, receipt, None));
    saved.leave_era(Tick(10));
    assert_eq!(outcomes(&saved), [Outcome::Applied, Outcome::Pending, Outcome::Lost]);

    // Others take the lost command's number, and push out every key.
    for (minute, keys) in [(1, 10..100), (2, 100..200), (4, 200..300)] {
        keys.for_each(|key| saved.push(key, [0; _]));
        saved.note_applied(Era(5).first_tick() + minute * RECENT_TICKS);
    }
    assert!(!knows(&saved, 1) && !knows(&saved, 2));
    assert_eq!(outcomes(&saved), [Outcome::Applied, Outcome::Applied, Outcome::Lost]);

    saved.push(300, [0; _]);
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
    log.push(1_002, [0; _]);
    log.note_applied(Era(5).first_tick() + RECENT_TICKS + 1);
    assert_eq!(log.applied.len(), REMEMBERED_COMMANDS);
}

#[test]
fn the_keys_of_a_burst_are_remembered_for_a_minute_of_play() {
    let mut log = log(1..=1_000, &[1_001]);
    log.note_applied(Tick(10 + RECENT_TICKS));
    assert_eq!(log.listed_receipt(1, Tick(0)), Some(Receipt { tick: Tick(10), number: 1 }));
    log.push(1_002, [0; _]);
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
