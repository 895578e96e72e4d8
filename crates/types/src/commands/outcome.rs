//! What a player's log can tell of a confirmed command: by its key, or else by its receipt's place.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_game::Era;

use super::{CommandLog, Lineage, MAX_KEPT_KEYS, Receipt, fingerprint};

/// What has become of a confirmed command. Of the outcomes by its several receipts, the least holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The player's state reflects it.
    Applied,
    /// It waits for the player's next step.
    Pending,
    /// It is applied or lost, and the log would be the same in either case.
    Unknown,
    /// The state does not reflect it, and will not unless it is sent again. After a deletion, it never will.
    Lost,
}

/// What only the one who asks about a command can know.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vouched {
    /// It asks with every receipt that the command was given.
    pub all_receipts: bool,
    /// No second cluster has ever begun a history for this player.
    pub one_history: bool,
}

/// Tells what has become of one player's commands. See [`CommandLog::outcomes`].
pub struct Outcomes<'a> {
    log: &'a CommandLog,
    by_key: BTreeMap<u128, Outcome>,
    /// With the numbers of their commands.
    fingerprints: BTreeMap<u64, u64>,
    erased: BTreeSet<u128>,
    /// The eras in which a command is known not to be where its receipt said.
    displaced: BTreeMap<(u128, Era), Vec<Lineage>>,
}

impl CommandLog {
    /// Indexes the log, for any number of questions.
    pub fn outcomes(&self) -> Outcomes<'_> {
        // Each list overrides those before it.
        let mut by_key = BTreeMap::from_iter(self.kept_keys().map(|it| (it, Outcome::Applied)));
        by_key.extend(self.lost.iter().map(|(key, _)| (*key, Outcome::Lost)));
        let numbered = self.applied.iter().chain(&self.erased);
        by_key.extend(numbered.map(|(key, _)| (*key, Outcome::Applied)));
        by_key.extend(self.pending.iter().map(|(key, _)| (*key, Outcome::Pending)));
        let mut displaced = BTreeMap::<_, Vec<_>>::new();
        for &(key, (receipt, lineage)) in &self.earlier {
            displaced.entry((key, receipt.tick.era())).or_default().push(lineage);
        }
        // An older build kept no earlier receipts.
        for &(key, receipt) in &self.lost {
            displaced.entry((key, receipt.tick.era())).or_insert_with(|| vec![self.lineage]);
        }
        let fingerprints = self.fingerprints.iter().copied().zip(self.nameless() + 1..).collect();
        let erased = self.erased.iter().map(|(key, _)| *key).collect();
        Outcomes { log: self, by_key, fingerprints, erased, displaced }
    }
}

impl Outcomes<'_> {
    /// What a backend is told. Only this tells an erased command from an applied one. A receipt with no lineage may be any cluster's, so its place alone
    /// shows nothing: another history's command may have had the same.
    pub fn answer(
        &self,
        key: u128,
        receipt: Receipt,
        lineage: Option<Lineage>,
        vouched: Vouched,
    ) -> Outcome {
        let judge = if vouched.all_receipts { Outcomes::by_one_of_all } else { Outcomes::of };
        let is_ours = vouched.one_history || lineage.is_some_and(|it| it != Lineage::default());
        match judge(self, key, receipt, lineage) {
            Outcome::Applied if self.erased.contains(&key) => Outcome::Lost,
            Outcome::Applied if !is_ours && self.by_name(key).is_none() => Outcome::Unknown,
            Outcome::Applied if self.may_be_erased(key, receipt, lineage) => Outcome::Unknown,
            outcome => outcome,
        }
    }

    /// Whether a command that has a number may be one that `erased` has let go.
    fn may_be_erased(&self, key: u128, receipt: Receipt, lineage: Option<Lineage>) -> bool {
        let number = || {
            let listed = self.log.applied.receipt_of(key).map(|it| it.number);
            let is_placed = || self.by_place(key, receipt, lineage) == Outcome::Applied;
            let named = listed.or_else(|| self.fingerprints.get(&fingerprint(key)).copied());
            named.or_else(|| is_placed().then_some(receipt.number))
        };
        self.log.last_unlisted_erased > 0 && number() <= Some(self.log.last_unlisted_erased)
    }

    /// Settles an `outcome` that is unknown only because a list has overflowed. If the shard's `last_loss`
    /// is from before the receipt, only a release or a migration can have dropped the command. Either
    /// lists it as lost, and it leaves that list only for `resent`, or when those are full.
    pub fn settle(
        &self,
        outcome: Outcome,
        (key, receipt, lineage): (u128, Receipt, Option<Lineage>),
        last_loss: Era,
    ) -> Outcome {
        let is_applied = outcome == Outcome::Unknown
            && (last_loss == Era(0) || last_loss < receipt.tick.era())
            && lineage.is_some_and(|it| it != Lineage::default() && it == self.log.lineage)
            && self.log.lost.len() + self.log.resent.len() < MAX_KEPT_KEYS
            && self.log.last_unlisted_erased == 0
            && !self.by_key.contains_key(&key);
        if is_applied { Outcome::Applied } else { outcome }
    }

    /// Of the command that was confirmed with this key and receipt, however long ago. One that was
    /// sent again after a loss has several receipts, of which the latest must be among those asked with.
    ///
    /// A receipt with no lineage is taken for one of this history's.
    pub fn of(&self, key: u128, receipt: Receipt, lineage: Option<Lineage>) -> Outcome {
        let era = receipt.tick.era();
        match self.by_one_of_all(key, receipt, lineage) {
            Outcome::Lost if self.may_have_been_resent(era, lineage) => Outcome::Unknown,
            outcome => outcome,
        }
    }

    /// The same, for a caller that asks with every receipt that the command was given.
    pub fn by_one_of_all(&self, key: u128, receipt: Receipt, lineage: Option<Lineage>) -> Outcome {
        let log = self.log;
        let may_be_carried = Some(receipt.tick.era()) <= log.overflowed && log.nameless() > 0;
        self.by_name(key).unwrap_or_else(|| match self.by_place(key, receipt, lineage) {
            Outcome::Lost if may_be_carried => Outcome::Unknown,
            outcome => outcome,
        })
    }

    /// `None` unless the key or its fingerprint shows that the command is applied or pending.
    pub(super) fn by_name(&self, key: u128) -> Option<Outcome> {
        let listed = self.by_key.get(&key).copied().filter(|it| *it != Outcome::Lost);
        listed.or(self.fingerprints.contains_key(&fingerprint(key)).then_some(Outcome::Applied))
    }

    /// The lineages of the command's receipts of this era that no longer say where it is.
    pub(super) fn displaced_in(&self, key: u128, era: Era) -> &[Lineage] {
        self.displaced.get(&(key, era)).map_or(&[], Vec::as_slice)
    }

    /// Whether the state reflects the command at the receipt's place, among the forgotten.
    pub(super) fn by_place(
        &self,
        key: u128,
        receipt: Receipt,
        lineage: Option<Lineage>,
    ) -> Outcome {
        let (log, era) = (self.log, receipt.tick.era());
        let is_meant = |it: &_| lineage.is_none_or(|ours| ours == *it);
        let is_displaced = self.displaced_in(key, era).iter().any(is_meant);
        if !is_meant(&log.lineage) || is_displaced || !log.has_passed(receipt) {
            return Outcome::Lost;
        }
        match log.fingerprint_of(receipt.number) {
            Some(there) if there != fingerprint(key) => Outcome::Lost,
            None if log.disputed.contains(&era) => Outcome::Unknown,
            _ => Outcome::Applied,
        }
    }

    /// Whether a command with a receipt of `era` may be among the nameless by an earlier receipt.
    /// That era's history would have lost it, so that it was sent again, and a restore or an old
    /// dump would since have brought back the history that had it first.
    fn may_have_been_resent(&self, era: Era, lineage: Option<Lineage>) -> bool {
        let (log, nameless) = (self.log, self.log.nameless());
        // A command that a full list let go may not be counted among the forgotten.
        if lineage.is_some_and(|it| it != log.lineage) || log.overflowed.is_some() {
            return nameless > 0;
        }
        let before = log.forgotten.iter().rfind(|it| it.tick.era() < era).map_or(0, |it| it.number);
        let is_own = || {
            log.last_forgotten_in(era).is_some()
                || log.applied.iter().any(|(_, receipt)| receipt.tick.era() == era)
        };
        match log.shared.get(&era) {
            Some(&shared) => before.min(nameless) > shared,
            None => before.min(nameless) > 0 && !is_own(),
        }
    }
}
