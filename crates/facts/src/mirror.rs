//! One server's copy of the log of facts, whole and as of one moment. Its tip never falls.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};
use surefoot_types::facts_head::Tip;
use surefoot_types::store::Run;

use crate::log::{Append, Head, PAGE_RECORDS, Page, Record, Value};
use crate::markers::{
    ACCEPTED_LOSS, CONFIRMED, FENCE, Fence, OVERWRITTEN, RENEWED, REPLACED, RUN, TERM, TORN,
    is_marker, is_termless,
};
use crate::receipts;

/// A mirror that has been cut off for longer may have missed deletions, and reads the whole log again.
const DELETIONS_KEPT_US: u64 = 3_600_000_000;

/// Give it each page that follows [`Mirror::position`]. Its facts change only with the page that reaches
/// the head.
#[derive(Default)]
pub struct Mirror {
    /// Each name's last record, and its position.
    by_name: BTreeMap<String, (u64, Record)>,
    /// The names of the deletions among them, by position.
    deletions: BTreeMap<u64, String>,
    head: Head,
    tip: Tip,
    /// It is set while the pages so far have not reached the head.
    reading: Option<Reading>,
    /// The store's own log, if that was found to be behind this one.
    behind: Option<Box<Mirror>>,
    /// Every fact up to this name has been renewed since the accepted loss of this revision.
    renewed: (u64, String),
    /// How often it has been replaced whole.
    copy: u64,
}

#[derive(Default)]
struct Reading {
    /// Whether it began at the log's start.
    is_whole: bool,
    /// The head when it began.
    began: Head,
    position: u64,
    records: Vec<(u64, Record)>,
}

/// What one mirror holds, for another that cannot get it from the store.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    /// The borrower's head, if only what follows that is lent.
    after: Option<Head>,
    page: Page,
}

/// Whether a reader may go on with these records, having read up to `position` since the head `began`.
fn continues<'a>(
    (began, position): (Head, u64),
    head: Head,
    mut records: impl Iterator<Item = &'a (u64, Record)>,
) -> bool {
    head.run == began.run
        && head.position >= position
        && head.purged <= position.max(began.position)
        && !records.any(|(at, it)| *at > began.position && it.name == REPLACED)
}

fn is_fact(name: &str) -> bool {
    !is_marker(name) && !name.starts_with(receipts::PREFIX)
}

impl Mirror {
    /// It needs the page that follows this position.
    pub fn position(&self) -> u64 {
        self.reading.as_ref().map_or(self.head.position, |it| it.position)
    }

    /// The store's, at the moment that this is a copy of.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Where its changes end. A log that is torn counts for nothing.
    pub fn tip(&self) -> Tip {
        match self.tip.term {
            _ if self.is_torn() => Tip::default(),
            // Earlier builds went by the head.
            0 => Tip { term: 0, position: self.head.position },
            _ => self.tip,
        }
    }

    /// Whether no fact has ever been put, and no term begun. A patch leaves its fence all the same.
    pub(crate) fn has_only_fences(&self) -> bool {
        let fences = self.by_name.keys().take_while(|it| it.starts_with(FENCE)).count();
        // Each record takes a position, so the head would tell of any that has been purged.
        fences == self.by_name.len() && self.head.position == fences as u64
    }

    /// Whether the log was being replaced, and so has parts of two copies.
    pub fn is_torn(&self) -> bool {
        self.by_name.contains_key(TORN)
    }

    /// Whether the last page has reached the store's head.
    pub fn is_current(&self) -> bool {
        self.reading.is_none() || self.behind.is_some()
    }

    /// The store's own log, if that is behind this one. See [`Mirror::replacement`].
    pub fn behind(&self) -> Option<&Mirror> {
        self.behind.as_deref()
    }

    /// A name's last change, even if that was a deletion.
    pub fn record(&self, name: &str) -> Option<&Record> {
        self.by_name.get(name).map(|(_, it)| it)
    }

    /// A fact's revision and value, if it exists.
    pub fn get(&self, name: &str) -> Option<(u64, &Value)> {
        self.record(name).and_then(|it| Some((it.revision, it.value.as_ref()?)))
    }

    /// The facts that exist, in order of name, from the first that comes `after` this one.
    pub fn after(&self, after: &str) -> impl Iterator<Item = &Record> {
        let held = self.by_name.range::<str, _>((Excluded(after), Unbounded));
        held.map(|(_, (_, it))| it).filter(|it| it.value.is_some())
    }

    /// The names of the facts that have a later change here than the other log knows of.
    pub fn unknown_to(&self, other: &Mirror) -> Vec<&str> {
        let is_unknown = |ours: &&Record| match other.record(&ours.name) {
            Some(theirs) => {
                ours.revision > theirs.revision && (ours.value.is_some() || theirs.value.is_some())
            }
            None => ours.value.is_some() && ours.revision > other.head.purged,
        };
        let records = self.by_name.values().map(|(_, it)| it).filter(|it| is_fact(&it.name));
        records.filter(is_unknown).map(|it| it.name.as_str()).collect()
    }

    /// The last that a patch of `cluster` has put in the log.
    pub fn fence(&self, cluster: u64) -> Option<Fence> {
        let fences = self.markers(format!("{FENCE}{cluster:016x} "));
        let fences = fences.filter_map(|(it, revision)| Some((revision, it.parse().ok()?)));
        fences.max().map(|(revision, version)| Fence { revision, version })
    }

    /// While this stays the same, the log only grows.
    pub(crate) fn copy(&self) -> u64 {
        self.copy
    }

    /// Whether a term has begun in this run of the store, which then had every confirmed change.
    pub(crate) fn has_term_in(&self, run: Run) -> bool {
        self.marker(&format!("{RUN}{}", run.0)) > 0
    }

    /// A marker's revision, or 0.
    pub(crate) fn marker(&self, name: &str) -> u64 {
        self.record(name).map_or(0, |it| it.revision)
    }

    /// The rest of each name that begins so, with its revision.
    fn markers(&self, prefix: String) -> impl Iterator<Item = (&str, u64)> {
        let held = self.by_name.range(prefix.clone()..);
        held.map_while(move |(name, (_, it))| Some((name.strip_prefix(&prefix)?, it.revision)))
    }

    /// Of two copies with the same changes, the one that a patch has fenced is the later.
    fn is_later_than(&self, other: &Mirror) -> bool {
        let last_fence = |it: &Mirror| it.markers(FENCE.into()).map(|it| it.1).max();
        let rank = |it: &Mirror| (!it.is_torn(), it.tip(), last_fence(it));
        self.head.position > 0 && rank(self) > rank(other)
    }

    /// Returns the names of the facts that may have changed.
    pub fn take(&mut self, Page { head, records }: Page) -> Vec<String> {
        let (position, last) = (self.position(), self.reading.take());
        let start_again = Some(Reading::default());
        self.behind = None;
        let mut reading = match position {
            0 => Reading { is_whole: true, began: head, ..Reading::default() },
            _ => last.unwrap_or(Reading { began: self.head, ..Reading::default() }),
        };
        if !continues((reading.began, position), head, records.iter()) {
            self.reading = start_again;
            return Vec::new();
        }
        let last_of_full_page = records.last().filter(|_| records.len() >= PAGE_RECORDS);
        reading.position = last_of_full_page.map_or(head.position, |(at, _)| *at);
        reading.records.extend(records);
        if reading.position != head.position {
            self.reading = Some(reading);
            return Vec::new();
        }
        let page = Page { head, records: reading.records };
        if !reading.is_whole {
            return self.apply(page);
        }
        let found = Mirror::of(page);
        if self.is_later_than(&found) {
            (self.behind, self.reading) = (Some(found.into()), start_again);
            return Vec::new();
        }
        self.replace_by(found)
    }

    fn of(page: Page) -> Mirror {
        let mut mirror = Mirror { head: page.head, ..Mirror::default() };
        page.records.into_iter().for_each(|it| mirror.insert(it));
        mirror
    }

    fn replace_by(&mut self, other: Mirror) -> Vec<String> {
        let has_changed = |name: &&String| self.get(name) != other.get(name);
        let changed = self.differences(&other).filter(has_changed).cloned().collect();
        *self = Mirror { copy: self.copy + 1, ..other };
        changed
    }

    /// The names whose last changes differ.
    fn differences<'a>(&'a self, other: &'a Mirror) -> impl Iterator<Item = &'a String> {
        let ours = self.by_name.iter().filter(|(name, (_, it))| other.record(name) != Some(it));
        let only_theirs = other.by_name.keys().filter(|it| !self.by_name.contains_key(*it));
        ours.map(|(name, _)| name).chain(only_theirs)
    }

    fn apply(&mut self, Page { head, records }: Page) -> Vec<String> {
        let changed = records.iter().map(|(_, it)| it.name.clone()).collect();
        records.into_iter().for_each(|it| self.insert(it));
        (self.head, self.reading, self.behind) = (head, None, None);
        // Whoever purges a deletion purges all before it.
        for (_, name) in self.deletions.extract_if(..=head.purged, |_, _| true) {
            self.by_name.remove(&name);
        }
        changed
    }

    fn insert(&mut self, (position, record): (u64, Record)) {
        let Record { name, revision, value } = &record;
        if let Some(term) = name.strip_prefix(TERM).and_then(|it| it.parse().ok()) {
            self.tip.term = self.tip.term.max(term);
        }
        if !is_termless(name) {
            self.tip.position = self.tip.position.max(*revision);
        }
        if value.is_none() && !is_marker(name) {
            self.deletions.insert(position, name.clone());
        }
        let old = self.by_name.insert(name.clone(), (position, record));
        old.inspect(|(at, _)| _ = self.deletions.remove(at));
    }

    /// What a mirror with that head lacks. It is lent everything unless it is of this very log.
    pub fn lend(&self, theirs: Head) -> Loan {
        let goes_on =
            continues((theirs, theirs.position), self.head, self.by_name.get(REPLACED).into_iter());
        let after = goes_on.then_some(theirs);
        let records =
            self.by_name.values().filter(|(at, _)| after.is_none_or(|it| *at > it.position));
        Loan { after, page: Page { head: self.head, records: records.cloned().collect() } }
    }

    /// Returns the names of the facts that may have changed.
    pub fn take_loan(&mut self, Loan { after, page }: Loan) -> Vec<String> {
        match after {
            Some(head) if head == self.head => self.apply(page),
            Some(_) => Vec::new(),
            None => {
                let later = Some(Mirror::of(page)).filter(|it| it.is_later_than(self));
                later.map(|it| self.replace_by(it)).unwrap_or_default()
            }
        }
    }

    /// The transactions, of so many names each, that make a store which is [behind](Mirror::behind) the
    /// same as this mirror. Until the last is made, the store is torn.
    pub fn replacement(&self, cluster: u64, names_each: usize) -> Vec<Append> {
        let Some(store) = self.behind() else { return Vec::new() };
        // A fence is never taken back.
        let is_kept = |name: &str| match name.starts_with(FENCE) {
            true => store.marker(name) > self.marker(name),
            false => is_termless(name),
        };
        let names = Vec::from_iter(self.differences(store).filter(|it| !is_kept(it)));
        let position_of = |name: &str| store.by_name.get(name).map(|(at, _)| *at);
        let mut markers = Vec::from_iter([TORN, REPLACED].into_iter().filter_map(position_of));
        let (mut head, mut positions) =
            (store.head, store.head.position.max(self.head.position) + 1..);
        let count = names.len().div_ceil(names_each).max(1);
        let transaction = |nth: usize| {
            let names = names.chunks(names_each).nth(nth).unwrap_or_default();
            let ours = names.iter().filter_map(|it| self.record(it).cloned());
            let mut records = Vec::from_iter(ours.zip(&mut positions).map(|(it, at)| (at, it)));
            let mut removed = std::mem::take(&mut markers);
            removed.extend(names.iter().filter_map(|it| position_of(it)));
            let last = (nth + 1 < count).then_some(TORN).into_iter().chain([REPLACED]);
            let expected = head;
            for (name, at) in last.zip(&mut positions) {
                records.push((at, Record { name: name.into(), revision: at, value: None }));
                markers.push(at);
                head.position = at;
            }
            Append { cluster, expected, head, records, removed }
        };
        (0..count).map(transaction).collect()
    }

    /// Whether there is a [`Mirror::renewal`] to make.
    pub(crate) fn awaits_renewal(&self) -> bool {
        self.marker(ACCEPTED_LOSS) > self.marker(RENEWED)
    }

    /// The next changes that an accepted loss calls for. Each fact gets a new revision, so that no
    /// `if_revision` from before the lost changes holds again.
    pub(crate) fn renewal(&mut self) -> Option<Vec<(String, Option<Value>)>> {
        let loss = self.awaits_renewal().then(|| self.marker(ACCEPTED_LOSS))?;
        let from = if self.renewed.0 == loss { &self.renewed.1 } else { "" };
        let last = self.after(from).take_while(|it| it.revision > loss).last();
        self.renewed = (loss, last.map_or(from, |it| &it.name).to_owned());
        let old = self.after(&self.renewed.1).filter(|it| it.revision < loss).take(PAGE_RECORDS);
        let old = Vec::from_iter(old.map(|it| (it.name.clone(), it.value.clone())));
        Some(if old.is_empty() { vec![(RENEWED.into(), None)] } else { old })
    }

    /// The transaction that adds a [`Fence`]. It moves the head by the least, and so needs no date.
    pub fn fencing(&self, cluster: u64, version: u32) -> Append {
        self.append(cluster, 0, 0, [(format!("{FENCE}{cluster:016x} {version}"), None)])
    }

    /// The transaction that makes these changes in that `term`, at positions from `least` on. Their
    /// records come last in it.
    pub fn append(
        &self,
        cluster: u64,
        term: u64,
        least: u64,
        changes: impl IntoIterator<Item = (String, Option<Value>)>,
    ) -> Append {
        self.append_after(Vec::new(), cluster, term, least, changes)
    }

    /// The same from a server, which knows the log to be `confirmed` up to that position. With no
    /// changes and no new term, it does not move the tip. An accepted loss takes a torn log as it is.
    pub(crate) fn append_with_markers(
        &self,
        cluster: u64,
        (term, confirmed): (u64, u64),
        least: u64,
        changes: Vec<(String, Option<Value>)>,
    ) -> Append {
        let facts = changes.iter().filter(|(name, _)| is_fact(name));
        let overwritten = facts.filter_map(|(name, _)| Some(self.record(name)?.revision)).max();
        let raised = [(CONFIRMED, confirmed), (OVERWRITTEN, overwritten.unwrap_or(0))];
        let raised = raised.into_iter().filter(|(name, revision)| *revision > self.marker(name));
        let markers = raised.map(|(name, revision)| (name.into(), Some(revision)));
        let run = (term > self.tip.term).then(|| (format!("{RUN}{}", self.head.run.0), None));
        let accepts_loss = changes.iter().any(|(name, _)| name == ACCEPTED_LOSS);
        let torn = self.by_name.get(TORN).filter(|_| accepts_loss).map(|(at, _)| *at);
        let markers = markers.chain(run).chain(torn.map(|_| (REPLACED.into(), None)));
        let mut append = self.append_after(markers.collect(), cluster, term, least, changes);
        append.removed.extend(torn);
        append
    }

    /// The `markers` come first. A record's revision is its position, unless its marker gives another.
    fn append_after(
        &self,
        mut markers: Vec<(String, Option<u64>)>,
        cluster: u64,
        term: u64,
        least: u64,
        changes: impl IntoIterator<Item = (String, Option<Value>)>,
    ) -> Append {
        let (expected, positions) = (self.head, least.max(self.head.position + 1)..);
        markers.extend((term > self.tip.term).then(|| (format!("{TERM}{term}"), None)));
        let markers = markers.into_iter().map(|(name, revision)| (name, revision, None));
        let all = markers.chain(changes.into_iter().map(|(name, value)| (name, None, value)));
        let records = Vec::from_iter(all.zip(positions).map(|((name, revision, value), at)| {
            (at, Record { name, revision: revision.unwrap_or(at), value })
        }));
        let position = records.last().map_or(expected.position, |(at, _)| *at);

        // The record that makes the tip stays until there is a later one.
        let moves_tip = records.iter().any(|(at, it)| it.revision == *at && !is_termless(&it.name));
        let old = self.deletions.range(..position.saturating_sub(DELETIONS_KEPT_US));
        let old = old.take(if moves_tip { PAGE_RECORDS } else { 0 });
        let mut removed = Vec::from_iter(old.map(|(at, _)| *at));
        let purged = removed.last().map_or(expected.purged, |at| expected.purged.max(*at));
        removed.extend(records.iter().filter_map(|(_, it)| Some(self.by_name.get(&it.name)?.0)));
        Append { cluster, expected, head: Head { position, purged, ..expected }, records, removed }
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::Region;

    use super::*;

    fn write(mirror: &mut Mirror, least: u64, changes: Vec<(String, Option<Value>)>) {
        let Append { head, records, .. } = mirror.append(1, 1, least, changes);
        mirror.take(Page { head, records });
    }

    #[test]
    fn any_server_finishes_a_renewal_that_was_cut_short() {
        let (mut first, count, loss) = (Mirror::default(), 2 * PAGE_RECORDS + 1, 1_000_000);
        let value = Value { region: Region::EVERYWHERE, game_version: 1, bytes: vec![1] };
        write(&mut first, 0, (0..count).map(|it| (it.to_string(), Some(value.clone()))).collect());
        write(&mut first, loss, vec![(ACCEPTED_LOSS.into(), None)]);
        let page = first.renewal().unwrap();
        write(&mut first, 0, page);
        let renewed = |it: &Mirror| it.after("").filter(|it| it.revision > loss).count();
        assert_eq!(renewed(&first), PAGE_RECORDS);

        let mut next = Mirror::default();
        next.take_loan(first.lend(next.head()));
        while let Some(page) = next.renewal() {
            write(&mut next, 0, page);
        }
        assert_eq!(renewed(&next), count);
    }
}
