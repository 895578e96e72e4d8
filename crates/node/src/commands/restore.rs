//! What becomes of a player's commands when its state is replaced by a backup's.
//!
//! The backup need not be from this history's past. After a wrong restore, or the return of an old
//! dump, it reflects commands that this history has pending or lost, and it may have forgotten
//! their keys. Those are recognised by the receipts that they were given.

use std::collections::BTreeSet;

use surefoot_game::Tick;

use super::{CommandLog, Lineage, Outcome, Receipt};

impl CommandLog {
    /// The log for a player at `tick` whose state is replaced by a backup's. A command that the
    /// backup lacks stays pending if it was, and is otherwise lost with the state that it changed.
    /// Restoring again changes nothing, so a repeated request reports the same losses.
    ///
    /// The backup's own pending commands must have been carried.
    pub(crate) fn restored(&self, tick: Tick, backup: &CommandLog) -> CommandLog {
        let mut ours = self.clone();
        ours.carry_pending(tick);
        let in_this_history = |(key, receipt): (u128, Receipt)| (key, (receipt, ours.lineage));
        let applied = ours.applied.iter().copied().map(in_this_history);

        let outcomes = backup.outcomes();
        let (mut recognised, mut numbers) = (BTreeSet::new(), BTreeSet::new());
        for (key, (receipt, lineage)) in ours.earlier.iter().copied().chain(applied) {
            if outcomes.has_forgotten(key, receipt, Some(lineage)) {
                recognised.insert(key);
                numbers.insert(receipt.number);
            }
        }
        let lacks = |key: &u128| {
            !recognised.contains(key)
                && outcomes.by_key.get(key).is_none_or(|outcome| *outcome == Outcome::Lost)
        };

        let mut log = backup.clone();
        if backup.applied.is_empty() && backup.lineage == Lineage::default() {
            log.lineage = ours.lineage;
        }
        let unlisted =
            ours.applied.iter().copied().filter(|(it, _)| lacks(it) || recognised.contains(it));
        log.earlier.extend(ours.earlier.iter().copied().chain(unlisted.map(in_this_history)));
        log.lost.extend(ours.lost.iter().chain(&ours.applied));
        // A command that was sent again after a loss may be one of the backup's that nobody can name.
        // Only the backend knows its first receipt, so it is listed as lost, and not applied twice.
        if ours.accounts_for_forgotten(backup, &numbers) {
            log.pending.extend(ours.pending.iter().filter(|(key, _)| lacks(key)));
        } else {
            let dropped = || ours.pending_receipts(tick).filter(|(key, _)| lacks(key));
            log.lost.extend(dropped());
            log.earlier.extend(dropped().map(in_this_history));
        }
        // Carried commands that this history has applied and forgotten can still be named.
        log.lost.extend(ours.earlier.iter().map(|&(key, (receipt, _))| (key, receipt)));
        let pending = BTreeSet::from_iter(log.pending.iter().map(|(key, _)| *key));
        log.lost.retain(|(key, _)| lacks(key) && !pending.contains(key));
        let lost = BTreeSet::from_iter(log.lost.iter().map(|(key, _)| *key));
        let is_placed =
            |key: &&u128| [&recognised, &pending, &lost].iter().any(|it| it.contains(key));
        log.carried.extend(ours.carried.iter().filter(is_placed));
        // The backup's own list was wrong about these, and a repeat must not believe it.
        log.carried
            .extend(backup.lost.iter().map(|(key, _)| key).filter(|it| recognised.contains(it)));
        log.trim();
        log
    }

    /// Whether each command that `backup` has forgotten is one that this log has forgotten too, or
    /// has one of these `numbers`.
    fn accounts_for_forgotten(&self, backup: &CommandLog, numbers: &BTreeSet<u64>) -> bool {
        let in_both = backup.forgotten.iter().filter_map(|theirs| {
            let ours = self.last_forgotten_in(theirs.tick.era())?;
            (self.lineage == backup.lineage).then_some(ours.number.min(theirs.number))
        });
        let shared = in_both.max().unwrap_or(0);
        let named = numbers.iter().filter(|number| **number > shared).count() as u64;
        backup.forgotten.last().is_none_or(|last| last.number.saturating_sub(shared) <= named)
    }
}
