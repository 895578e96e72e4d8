//! One server's copy of all facts. It only ever goes forward, so it can mend a store that has gone back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};

use super::log::{Append, Head, PAGE_RECORDS, Page, Record, Value};
use super::markers::{
    ACCEPTED_LOSS, EARLIER_BUILDS_LOSS, Fence, GAP, RENEWED, fence_prefix, gap_of, is_marker,
};

/// A mirror that has been cut off for longer may have missed deletions, and reads the whole log again.
const DELETIONS_KEPT_US: u64 = 3_600_000_000;

/// Give it each page that follows [`Mirror::position`]. Its facts change only with the page that reaches
/// the head, so they are always those of one moment.
#[derive(Default)]
pub struct Mirror {
    by_name: BTreeMap<String, Held>,
    /// As of the last page.
    head: Head,
    position: u64,
    /// The records of the pages so far, while those have not reached the head.
    unapplied: Vec<(u64, Record)>,
    /// Where the head was when it last began at the log's start. A fact that was deleted by then is in no
    /// page since, so that deletion cannot be missed.
    began_at: u64,
    /// Whether it has got to the head, since it last began at the log's start.
    has_read_all: bool,
    /// The records of deletions in the store, by position.
    deletions: BTreeMap<u64, String>,
    /// The names of which the store has lost the last change.
    lost: BTreeSet<String>,
    extent: Extent,
    /// Every fact up to this name has been renewed since the accepted loss of this revision.
    renewed: (u64, String),
    /// The changes up to this position may have been confirmed. Any later ones are its own server's.
    vouched: u64,
}

/// What one mirror holds, for another that cannot get it from the store.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    /// Revisions up to this one are left out.
    after: u64,
    records: Vec<Record>,
    extent: Extent,
}

/// The highest figures of any head that a mirror has caught up with.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Extent {
    position: u64,
    /// A fact of an earlier revision that the mirror lacks was deleted, whatever an old store says.
    purged: u64,
}

struct Held {
    record: Record,
    /// Where the store has its own record of that name.
    position: Option<u64>,
}

impl Mirror {
    /// It has read the log up to here.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The furthest position that it has caught up with, in any run of the store.
    pub fn furthest(&self) -> u64 {
        self.extent.position
    }

    /// The store's, as of the last page.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Whether it has all that the store had at the last page.
    pub fn is_current(&self) -> bool {
        self.position == self.head.position && self.has_read_all
    }

    /// How many changes the store has lost. [`Mirror::repair`] puts them back.
    pub fn lost(&self) -> usize {
        self.lost.len()
    }

    /// A fact's revision and value, if it exists.
    pub fn get(&self, name: &str) -> Option<(u64, &Value)> {
        let Record { revision, value, .. } = &self.by_name.get(name)?.record;
        Some((*revision, value.as_ref()?))
    }

    /// A name's last change.
    pub fn record(&self, name: &str) -> Option<&Record> {
        Some(&self.by_name.get(name)?.record)
    }

    /// The last that a patch of `cluster` has put in the log.
    pub fn fence(&self, cluster: u64) -> Option<Fence> {
        let fences = self.markers(fence_prefix(cluster)).filter_map(|(version, revision)| {
            Some(Fence { revision, version: version.parse().ok()? })
        });
        fences.max_by_key(|it| it.revision)
    }

    /// The revision of a name's last change, even if that was a deletion.
    pub fn last_change(&self, name: &str) -> Option<u64> {
        Some(self.by_name.get(name)?.record.revision)
    }

    /// A marker's revision, or 0.
    fn marker(&self, name: &str) -> u64 {
        self.last_change(name).unwrap_or(0)
    }

    /// The rest of each name that begins so, with its revision.
    fn markers(&self, prefix: String) -> impl Iterator<Item = (&str, u64)> {
        let held = self.by_name.range(prefix.clone()..);
        held.map_while(move |(name, it)| Some((name.strip_prefix(&prefix)?, it.record.revision)))
    }

    /// The marker that must go before a change, if that is the first in this run of the store.
    pub fn gap_marker(&self) -> Option<String> {
        let prefix = format!("{GAP}{:016x} ", self.head.run.0);
        let is_first = self.markers(prefix.clone()).next().is_none();
        is_first.then(|| format!("{prefix}{}", self.head.position))
    }

    /// Its server has been a witness up to `position`, or has found some.
    pub fn vouch(&mut self, position: u64) {
        self.vouched = self.vouched.max(position);
    }

    /// Whether the record marks a gap in which this mirror's log ends, with no change that may be confirmed.
    fn is_cut_off_by(&self, record: &Record) -> bool {
        gap_of(record).is_some_and(|gap| self.vouched < gap.start && gap.contains(&self.furthest()))
    }

    fn last_loss(&self) -> u64 {
        self.marker(ACCEPTED_LOSS).max(self.marker(EARLIER_BUILDS_LOSS))
    }

    /// The facts that exist, in order of name, from the first that comes `after` this one.
    pub fn after(&self, after: &str) -> impl Iterator<Item = &Record> {
        let held = self.by_name.range::<str, _>((Excluded(after), Unbounded));
        held.map(|(_, it)| &it.record).filter(|it| it.value.is_some())
    }

    /// The last change of each fact, deletions included.
    pub fn lend(&self) -> Loan {
        self.lend_after(0)
    }

    /// What a mirror lacks that has every change up to that position. It is lent everything if it
    /// may have missed a deletion of which no record is left, or may hold what has been given up.
    pub fn lend_after(&self, position: u64) -> Loan {
        let is_old = position < self.extent.purged.max(self.marker(ACCEPTED_LOSS));
        let after = if is_old { 0 } else { position };
        // A merge appends records whose revisions are old.
        let is_later = |it: &&Held| it.record.revision > after || it.position > Some(after);
        let records = self.by_name.values().filter(is_later).map(|it| &it.record);
        Loan { after, records: records.cloned().collect(), extent: self.extent }
    }

    /// One that begins with another's facts.
    pub fn borrowed(Loan { records, extent, .. }: Loan) -> Mirror {
        let hold = |record: Record| (record.name.clone(), Held { record, position: None });
        let by_name = records.into_iter().map(hold).collect();
        Mirror { by_name, extent, vouched: extent.position, ..Mirror::default() }
    }

    /// Takes a later mirror's changes, which count as lost until the store shows them too. Returns
    /// the names of the facts that may have changed.
    pub fn take_loan(&mut self, loan: Loan) -> Vec<String> {
        // Only the store can say what the facts were before the changes that must be given up.
        let is_cut_off = loan.after > 0 && loan.records.iter().any(|it| self.is_cut_off_by(it));
        if loan.extent.position < self.extent.position || is_cut_off {
            return Vec::new();
        }
        if loan.after == 0 {
            let old = std::mem::replace(self, Mirror::borrowed(loan));
            let gone = old.by_name.into_keys().filter(|it| !self.by_name.contains_key(it));
            return gone.chain(self.by_name.keys().cloned()).collect();
        }
        if loan.extent.position > self.furthest() {
            self.vouch(loan.extent.position);
        }
        self.extent = Extent { purged: self.extent.purged.max(loan.extent.purged), ..loan.extent };
        let mut changed = Vec::new();
        for record in loan.records {
            let old = self.by_name.get(&record.name);
            if old.is_none_or(|it| it.record.revision < record.revision) {
                let position = old.and_then(|it| it.position);
                position.inspect(|at| _ = self.deletions.remove(at));
                changed.push(record.name.clone());
                self.by_name.insert(record.name.clone(), Held { record, position });
            }
        }
        self.lost.extend(changed.iter().cloned());
        changed
    }

    /// What this mirror's store may take from a copy of it: nothing that an operator has given up.
    /// A renewal sees to that by itself, in either copy. `None` if the copy has accepted a loss without
    /// one, since this store's facts would then outrank those that the operator chose.
    pub fn may_take_from(&self, copy: &Mirror) -> Option<Loan> {
        let has_unrenewed_loss = |it: &Mirror, other: &Mirror| {
            it.last_loss() > it.marker(RENEWED).max(other.last_loss())
        };
        let mut loan = copy.lend();
        if has_unrenewed_loss(self, copy) {
            let loss = self.last_loss();
            loan.records.retain(|it| it.revision > loss);
            loan.extent.purged = 0;
        }
        (!has_unrenewed_loss(copy, self)).then_some(loan)
    }

    /// Returns the names of the facts that have changed. Anybody may have confirmed those changes.
    pub fn take(&mut self, page: Page) -> Vec<String> {
        let before = self.furthest();
        let changed = self.take_own(page);
        if self.furthest() > before {
            self.vouch(self.furthest());
        }
        changed
    }

    /// [`Mirror::take`], for what its own server has just written, and has yet to find witnesses for.
    pub fn take_own(&mut self, Page { head, records }: Page) -> Vec<String> {
        let last = std::mem::replace(&mut self.head, head);
        let may_have_missed = head.purged > last.purged.max(self.position).max(self.began_at);
        let must_give_up = !self.lost.is_empty() && self.new_loss(&records).is_some();
        if head.run != last.run || may_have_missed || must_give_up && self.has_read_all {
            (self.has_read_all, self.unapplied) = (false, Vec::new());
            if std::mem::take(&mut self.position) > 0 {
                return Vec::new();
            }
        }
        if self.position == 0 && !self.has_read_all {
            self.began_at = head.position;
        }
        let last_of_full_page = records.last().filter(|_| records.len() >= PAGE_RECORDS);
        self.position = last_of_full_page.map_or(head.position, |(at, _)| *at);
        self.unapplied.extend(records);
        if self.position != head.position {
            return Vec::new();
        }
        let is_whole_log = !std::mem::replace(&mut self.has_read_all, true);
        let mut changed = Vec::new();
        if is_whole_log {
            // Otherwise it would put back what has been given up, or some names of it.
            if let Some(loss) = self.new_loss(&self.unapplied) {
                let earlier = self.by_name.extract_if(.., |_, it| it.record.revision < loss);
                changed.extend(earlier.map(|(name, _)| name));
                self.extent.purged = 0;
            }
            self.by_name.values_mut().for_each(|held| held.position = None);
            (self.deletions, self.lost) = Default::default();
        }
        let records = std::mem::take(&mut self.unapplied).into_iter();
        changed.extend(records.filter_map(|(at, it)| self.take_record(at, it)));
        if is_whole_log {
            let was_deleted = |_: &String, it: &mut Held| {
                it.position.is_none() && it.record.revision <= head.purged
            };
            let deleted = self.by_name.extract_if(.., was_deleted);
            changed.extend(deleted.filter_map(|(name, it)| it.record.value.map(|_| name)));
            let absent = self.by_name.iter().filter(|(_, held)| held.position.is_none());
            self.lost.extend(absent.map(|(name, _)| name.clone()));
        }
        self.extent.position = self.extent.position.max(head.position);
        self.extent.purged = self.extent.purged.max(head.purged);
        // Whoever purges a deletion purges all before it.
        let kept = self.deletions.split_off(&(head.purged + 1));
        for name in std::mem::replace(&mut self.deletions, kept).values() {
            self.by_name.remove(name);
        }
        changed
    }

    /// The revision of a marker among the records which gives up changes that the mirror may hold: an
    /// accepted loss that it has not heard of, or a gap in which its own log ends.
    fn new_loss(&self, records: &[(u64, Record)]) -> Option<u64> {
        let gives_up = |it: &Record| {
            self.is_cut_off_by(it)
                || it.name == ACCEPTED_LOSS && it.revision > self.marker(ACCEPTED_LOSS)
        };
        records.iter().rfind(|(_, it)| gives_up(it)).map(|(_, it)| it.revision)
    }

    /// Returns its name, if it is news.
    fn take_record(&mut self, position: u64, record: Record) -> Option<String> {
        let name = record.name.clone();
        let old = self.by_name.remove(&name).or_else(|| self.purged_deletion_of(&record));
        old.iter().flat_map(|it| it.position).for_each(|at| _ = self.deletions.remove(&at));
        let is_news = old.as_ref().is_none_or(|it| it.record.revision < record.revision);
        let record = match old.filter(|it| it.record.revision > record.revision) {
            Some(later) => {
                self.lost.insert(name.clone());
                later.record
            }
            None => {
                self.lost.remove(&name);
                let is_deletion = record.value.is_none() && !is_marker(&name);
                self.deletions.extend(is_deletion.then(|| (position, name.clone())));
                record
            }
        };
        self.by_name.insert(name.clone(), Held { record, position: Some(position) });
        is_news.then_some(name)
    }

    /// Stands in for the deletion of a fact that the mirror lacks, if that is too old to be news.
    fn purged_deletion_of(&self, record: &Record) -> Option<Held> {
        let revision = self.extent.purged;
        (record.value.is_some() && record.revision < revision).then(|| Held {
            record: Record { name: record.name.clone(), revision, value: None },
            position: None,
        })
    }

    /// The transaction that puts lost changes back. The last of them takes the store as far as this
    /// mirror has got, and no further. So servers still notice a repair that is half done, or a later
    /// change that this mirror lacks too.
    pub fn repair(&self, cluster: u64) -> Append {
        let least = (self.furthest() + 1).saturating_sub(self.lost() as u64);
        let is_last = self.lost() <= PAGE_RECORDS;
        let append = self.append(cluster, least, []);
        self.purging(append, if is_last { self.extent.purged } else { 0 })
    }

    /// Whether there is a repair to make even of a store that is doubted. It must hide no later change.
    pub fn repairs_in_doubt(&self) -> bool {
        let room = self.furthest().saturating_sub(self.head.position);
        (1..=room).contains(&(self.lost() as u64))
    }

    /// Whether there is a [`Mirror::renewal`] to make.
    pub fn awaits_renewal(&self) -> bool {
        self.marker(ACCEPTED_LOSS) > self.marker(RENEWED)
    }

    /// The next transaction that an accepted loss calls for. Each fact gets a later revision than any that
    /// was given up, and then all else is purged. So this log outranks the lost one wherever the two meet.
    pub fn renewal(&mut self, cluster: u64) -> Option<Append> {
        let loss = self.awaits_renewal().then(|| self.marker(ACCEPTED_LOSS))?;
        let from = if self.renewed.0 == loss { &self.renewed.1 } else { "" };
        let last = self.after(from).take_while(|it| it.revision > loss).last();
        self.renewed = (loss, last.map_or(from, |it| &it.name).to_owned());
        let old = self.after(&self.renewed.1).filter(|it| it.revision < loss).take(PAGE_RECORDS);
        let old = Vec::from_iter(old.map(|it| (it.name.clone(), it.value.clone())));
        Some(match old.is_empty() {
            true => self.purging(self.append(cluster, 0, [(RENEWED.into(), None)]), loss),
            false => self.append(cluster, 0, old),
        })
    }

    /// The transaction that adds a [`Fence`]. It moves the head by the least, and so needs no date.
    pub fn fencing(&self, cluster: u64, version: u32) -> Append {
        self.append(cluster, 0, [(format!("{}{version}", fence_prefix(cluster)), None)])
    }

    /// Has a transaction purge every deletion up to `position`.
    fn purging(&self, mut append: Append, position: u64) -> Append {
        append.head.purged = append.head.purged.max(position);
        append.removed.extend(self.deletions.range(..=position).map(|(at, _)| *at));
        append
            .records
            .retain(|(at, it)| *at > position || it.value.is_some() || is_marker(&it.name));
        append
    }

    /// The transaction that makes these changes, whose records come last in it. The mirror must be current.
    pub fn append(
        &self,
        cluster: u64,
        unix_us: u64,
        changes: impl IntoIterator<Item = (String, Option<Value>)>,
    ) -> Append {
        let (expected, mut positions) = (self.head, unix_us.max(self.head.position + 1)..);
        let lost =
            self.lost.iter().take(PAGE_RECORDS).map(|name| self.by_name[name].record.clone());
        let mut records = Vec::from_iter(lost.zip(&mut positions).map(|(record, at)| (at, record)));
        let changed = |((name, value), revision)| (revision, Record { name, revision, value });
        records.extend(changes.into_iter().zip(positions).map(changed));
        let position = records.last().map_or(expected.position, |(at, _)| *at);

        let old = self.deletions.range(..position.saturating_sub(DELETIONS_KEPT_US));
        let mut removed = Vec::from_iter(old.take(PAGE_RECORDS).map(|(at, _)| *at));
        let purged = removed.last().map_or(expected.purged, |at| expected.purged.max(*at));
        removed.extend(records.iter().filter_map(|(_, it)| self.by_name.get(&it.name)?.position));
        Append { cluster, expected, head: Head { position, purged, ..expected }, records, removed }
    }
}
