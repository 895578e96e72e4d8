//! What becomes of a player's commands when its state is replaced by a backup's.
//!
//! The backup need not be from this history's past. After a wrong restore, or the return of an old
//! dump, it reflects commands that this history has pending or lost, and it may have forgotten
//! their keys. Those are recognised by the receipts that they were given.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_game::{Era, Tick};

use super::{CommandLog, Lineage, Outcome, Outcomes, Receipt};

impl CommandLog {
    /// The log for a player at `tick` whose state is replaced by a backup's. A command that the
    /// backup lacks stays pending if it was, and is otherwise lost with the state that it changed.
    /// Restoring again changes nothing, so a repeated request reports the same losses, unless a list
    /// has overflowed.
    ///
    /// The backup must have left its era.
    pub fn restored(&self, tick: Tick, backup: &CommandLog) -> CommandLog {
        if self == backup && self.pending.is_empty() {
            return self.clone();
        }
        let mut ours = self.clone();
        ours.leave_era(tick);
        let in_this_history = |(key, receipt): (u128, Receipt)| (key, (receipt, ours.lineage));

        let mut log = backup.clone();
        if ours.lineage == backup.lineage {
            log.disputed.extend(&ours.disputed);
        }
        if ours.may_be_confused_with(backup) {
            log.disputed.insert(Era(0));
        }
        let in_doubt = log.clone();
        let outcomes = in_doubt.outcomes();
        let (recognised, numbers, unknown) = ours.look_up_in(&outcomes);
        let lacks = |key: &u128| {
            !recognised.contains(key) && !unknown.contains(key) && outcomes.by_name(*key).is_none()
        };

        if backup.applied.is_empty() && backup.lineage == Lineage::default() {
            log.lineage = ours.lineage;
        }
        // A carried command is given this era's receipt when it is repeated, and a second import
        // could bring that receipt's lineage back.
        if log.lineage != ours.lineage {
            log.earlier.extend(ours.pending_receipts(tick).map(in_this_history));
        }
        // A repeat gets the latest receipt, and this one's last may be a deposed leader's.
        let found = ours.pending_receipts(tick).filter(|(key, _)| recognised.contains(key));
        log.earlier.extend(found.map(in_this_history));
        let unlisted =
            ours.applied.iter().copied().filter(|(it, _)| lacks(it) || recognised.contains(it));
        log.earlier.extend(ours.earlier.iter().copied().chain(unlisted.map(in_this_history)));
        log.earlier
            .extend(ours.truer_receipts(tick, backup, &outcomes).into_iter().map(in_this_history));
        log.lost.extend(ours.lost.iter().chain(&*ours.applied));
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
        // Only its place among the lost kept such a key from counting as applied.
        for list in [&mut log.carried, &mut log.resent, &mut log.salvaged] {
            list.retain(|key| !unknown.contains(key));
        }
        // A pending command of unknown fate must not run, nor pass for the one that takes its place.
        log.earlier.retain(|(key, (it, _))| !unknown.contains(key) || it.tick.era() == tick.era());
        let given_up = || ours.pending_receipts(tick).filter(|(key, _)| unknown.contains(key));
        log.earlier.extend(given_up().map(in_this_history));
        let lost = BTreeSet::from_iter(log.lost.iter().map(|(key, _)| *key));
        let is_placed =
            |key: &&u128| [&recognised, &pending, &lost].iter().any(|it| it.contains(key));
        log.carried.extend(ours.carried.iter().filter(is_placed));
        // These stay, and we may have had no room to keep their first receipts.
        if pending.len() > backup.pending.len() || !recognised.is_empty() {
            log.overflowed = log.overflowed.max(ours.overflowed);
        }
        log.resent.extend(ours.resent.iter().filter(is_placed));
        log.salvaged.extend(ours.salvaged.iter().filter(is_placed));
        // The backup's own list was wrong about these, and a repeat must not believe it.
        log.carried
            .extend(backup.lost.iter().map(|(key, _)| key).filter(|it| recognised.contains(it)));
        log.lost.extend(given_up());

        // The later receipts of those whose fate is unknown must not pass for lost.
        let common = if unknown.is_empty() { ours.count_in_common(backup) } else { 0 };
        ours.hand_on_shared(&mut log, common, tick.era());
        let placed = log.make_room_in_carried();
        log.trim(tick.era());
        log.dispute_what_is_gone_of(backup, &placed, tick.era());
        log
    }

    /// A repeat gets the latest receipt that is kept, and ours may be of a step that never had the
    /// command. If the backup reflects it from before, it needs a later one: ours if we have applied
    /// it, and otherwise the import's tick.
    fn truer_receipts(
        &self,
        tick: Tick,
        backup: &CommandLog,
        outcomes: &Outcomes,
    ) -> Vec<(u128, Receipt)> {
        let is_placed = |(key, (receipt, lineage)): &&(u128, (Receipt, Lineage))| {
            outcomes.by_place(*key, *receipt, Some(*lineage)) == Outcome::Applied
        };
        let is_named = |(key, _): &&(u128, _)| outcomes.by_name(*key) == Some(Outcome::Applied);
        let unlisted =
            self.earlier.iter().filter(is_placed).chain(backup.earlier.iter().filter(is_named));
        let mut theirs = latest_by_key(unlisted);
        theirs.extend(backup.applied.iter().copied());

        let applied = BTreeMap::from_iter(self.applied.iter().copied());
        let unlisted = self.applied.iter().filter(|it| it.1.number <= self.last_unlisted_erased);
        let erased = self.erased.iter().chain(unlisted);
        let erased = Vec::from_iter(erased.map(|&(key, receipt)| (key, (receipt, self.lineage))));
        let lost = self.lost.iter().map(|(key, _)| key).chain(erased.iter().map(|(key, _)| key));
        let absent = BTreeSet::from_iter(lost.chain(self.pending.iter().map(|(key, _)| key)));
        let truer = |(key, latest): (u128, Receipt)| {
            let Receipt { number, .. } = *theirs.get(&key).filter(|it| it.tick < latest.tick)?;
            let imported = absent.contains(&key).then_some(Receipt { tick: tick + 1, number });
            let own = applied.get(&key).copied().filter(|it| it.tick > latest.tick);
            Some((key, imported.or(own)?))
        };
        latest_by_key(self.earlier.iter().chain(&erased)).into_iter().filter_map(truer).collect()
    }

    /// The keys of our commands that another log reflects by their places, the numbers of those
    /// places, and the keys of those whose fate it cannot tell.
    fn look_up_in(&self, outcomes: &Outcomes) -> (BTreeSet<u128>, BTreeSet<u64>, BTreeSet<u128>) {
        let applied = self.applied.iter().map(|&(key, receipt)| (key, (receipt, self.lineage)));
        let (mut recognised, mut numbers) = (BTreeSet::new(), BTreeSet::new());
        let mut unknown = BTreeSet::new();
        for (key, (receipt, lineage)) in self.earlier.iter().copied().chain(applied) {
            match outcomes.by_place(key, receipt, Some(lineage)) {
                Outcome::Applied => {
                    recognised.insert(key);
                    numbers.insert(receipt.number);
                }
                Outcome::Unknown if outcomes.by_name(key).is_none() => drop(unknown.insert(key)),
                _ => {}
            }
        }
        // We keep one receipt of each era. If it was sent again there, it may have a nameless place.
        // Without a lineage, an era is mostly disputed for being another history's, and no list was full.
        let has_lineage = |(_, (_, lineage)): &&(u128, (_, Lineage))| lineage.0 != 0;
        for &(key, (receipt, lineage)) in self.earlier.iter().filter(has_lineage) {
            let at_first = outcomes.by_place(key, Receipt { number: 1, ..receipt }, Some(lineage));
            if at_first == Outcome::Unknown && outcomes.by_name(key).is_none() {
                unknown.insert(key);
            }
        }
        unknown.retain(|key| !recognised.contains(key));
        (recognised, numbers, unknown)
    }

    /// A key that has left the backup's `lost` may be in no list now, so that `trim` overlooks it.
    /// Those that are `placed` have gone only because their places are their own.
    fn dispute_what_is_gone_of(&mut self, backup: &CommandLog, placed: &BTreeSet<u128>, era: Era) {
        let kept = BTreeSet::from_iter(self.earlier.iter().map(|(key, (it, _))| (*key, it.tick)));
        let gone = backup.earlier.iter().filter(|(key, (it, _))| !kept.contains(&(*key, it.tick)));
        self.dispute(gone.filter(|(key, _)| !placed.contains(key)).copied().collect(), era);
    }

    /// Tells `log`, which replaces this one in `era`, what the eras that this history knows had of
    /// its commands. The two have their first `common` ones in common.
    fn hand_on_shared(&self, log: &mut CommandLog, common: u64, era: Era) {
        // Commands that were confirmed in this era before the import were confirmed by our history.
        let has_confirmed = !self.pending.is_empty()
            || self.earlier.iter().any(|(_, (receipt, _))| receipt.tick.era() == era);
        let all = log.next_number() - 1;
        for (earlier, count) in self.shared.iter().filter(|_| common > 0) {
            let known = log.shared.entry(*earlier).or_default();
            *known = common.min(*count).max(*known);
        }
        if all > 0 {
            log.shared.entry(era).or_insert(if has_confirmed { common } else { all });
        }
    }

    /// Whether it has the backup's commands, as it does after that backup's import.
    pub fn includes(&self, backup: &CommandLog) -> bool {
        self.applied == backup.applied && self.pending.starts_with(&backup.pending)
    }

    /// Whether `era` already has its history, and the backup's is another. Backups that were taken
    /// since say which commands that era had, and a second history would make them wrong.
    pub fn has_other_history(&self, tick: Tick, era: Era, backup: &CommandLog) -> bool {
        let has_history = self.shared.contains_key(&era)
            || (tick.era() == era && self.is_history_of_its_era(tick));
        has_history && !self.includes(backup)
    }

    /// Those of `lost` that cannot be among the nameless.
    pub fn surely_lost(&self) -> Vec<(u128, Receipt)> {
        let outcomes = self.outcomes();
        let is_lost = |(key, receipt): &(u128, Receipt)| {
            let lineages = outcomes.displaced_in(*key, receipt.tick.era());
            lineages.iter().all(|it| outcomes.of(*key, *receipt, Some(*it)) == Outcome::Lost)
        };
        self.lost.iter().copied().filter(is_lost).collect()
    }

    /// The number of the last command in each era, but for those that a deposed leader may have applied.
    fn last_numbers(&self) -> BTreeMap<Era, u64> {
        let salvaged = BTreeSet::from_iter(&self.salvaged);
        let listed = self.applied.iter().filter(|(key, _)| !salvaged.contains(key));
        let receipts = self.forgotten.iter().chain(listed.map(|(_, receipt)| receipt));
        receipts.map(|it| (it.tick.era(), it.number)).collect()
    }

    /// How many first commands the two histories are known to have in common.
    fn count_in_common(&self, other: &CommandLog) -> u64 {
        let theirs = other.last_numbers();
        let ours = self.last_numbers().into_iter().filter(|_| self.lineage == other.lineage);
        ours.filter_map(|(era, last)| Some(last.min(*theirs.get(&era)?))).max().unwrap_or(0)
    }

    /// Whether this history may have begun in another cluster than the backup's, with no lineage to
    /// tell their receipts apart. Every cluster has an era 0, but names its later ones by the date.
    fn may_be_confused_with(&self, backup: &CommandLog) -> bool {
        if self.lineage != Lineage::default() || backup.lineage != Lineage::default() {
            return false;
        }
        let (ours, theirs) = (self.last_numbers(), backup.last_numbers());
        let has_same_era = ours.keys().any(|era| *era > Era(0) && theirs.contains_key(era));
        let last_in_both = self.next_number().min(backup.next_number()) - 1;
        let has_same_command = self
            .fingerprint_of(last_in_both)
            .is_some_and(|it| Some(it) == backup.fingerprint_of(last_in_both));
        let has_receipts = self.listed_keys().next().is_some() || !self.lost.is_empty();
        has_receipts && !backup.applied.is_empty() && !has_same_era && !has_same_command
    }

    /// Whether each command that `backup` has forgotten is one that this log has forgotten too, or
    /// has one of these `numbers`.
    fn accounts_for_forgotten(&self, backup: &CommandLog, numbers: &BTreeSet<u64>) -> bool {
        // A command that a full list let go may not be counted among the forgotten.
        if backup.overflowed.is_some() && self.count_in_common(backup) < backup.nameless() {
            return false;
        }
        let in_both = backup.forgotten.iter().filter_map(|theirs| {
            let ours = self.last_forgotten_in(theirs.tick.era())?;
            (self.lineage == backup.lineage).then_some(ours.number.min(theirs.number))
        });
        let shared = in_both.max().unwrap_or(0);
        let named = numbers.iter().filter(|number| **number > shared).count() as u64;
        backup.forgotten.last().is_none_or(|last| last.number.saturating_sub(shared) <= named)
    }
}

fn latest_by_key<'a>(
    earlier: impl Iterator<Item = &'a (u128, (Receipt, Lineage))>,
) -> BTreeMap<u128, Receipt> {
    let mut receipts = Vec::from_iter(earlier.map(|&(key, (receipt, _))| (key, receipt)));
    receipts.sort_by_key(|(_, receipt)| receipt.tick);
    receipts.into_iter().collect()
}
