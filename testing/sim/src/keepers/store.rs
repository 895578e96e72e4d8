//! The log of facts in a store that restarts, goes away, and comes back as any of its copies.

use std::collections::BTreeMap;

use surefoot_facts::{Append, Head, PAGE_RECORDS, Page, Record};

#[derive(Clone, Default)]
pub(super) struct Log {
    pub head: Head,
    records: BTreeMap<u64, Record>,
}

impl Log {
    pub fn read(&self, after: u64) -> Page {
        let records = self.records.range(after + 1..).take(PAGE_RECORDS);
        Page { head: self.head, records: records.map(|(at, it)| (*at, it.clone())).collect() }
    }

    pub fn append(&mut self, Append { expected, head, records, removed, .. }: Append) -> bool {
        if expected != self.head {
            return false;
        }
        self.head = head;
        removed.iter().for_each(|at| _ = self.records.remove(at));
        for (at, record) in records {
            assert!(self.records.insert(at, record).is_none(), "position {at} is taken");
        }
        true
    }
}

#[derive(Default)]
pub(super) struct Store {
    pub log: Log,
    pub copies: Vec<Log>,
    /// How many faults keep it away.
    pub outages: u32,
}
