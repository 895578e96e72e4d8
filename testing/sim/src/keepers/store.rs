//! The log of facts in a store that restarts, goes away, and comes back as any of its copies.

use std::collections::BTreeMap;

use surefoot_facts::{Append, Head, Mirror, PAGE_RECORDS, Page, Record};

use super::Ends;

/// It is small, so that most replacements can be torn.
pub(super) const NAMES_IN_A_TRANSACTION: usize = 8;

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

    pub fn catch_up(&self, mirror: &mut Mirror) {
        mirror.take(self.read(mirror.position()));
        while !mirror.is_current() {
            mirror.take(self.read(mirror.position()));
        }
    }

    pub fn mirror(&self) -> Mirror {
        let mut mirror = Mirror::default();
        self.catch_up(&mut mirror);
        mirror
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
    /// Another copy that runs too, and the servers that use it.
    pub fork: Option<(Ends, Log)>,
    /// Whether that is a primary whose standbys have left it, and which can so commit nothing.
    pub is_fork_deposed: bool,
}

impl Store {
    pub fn log_for(&mut self, server: Ends) -> &mut Log {
        match &mut self.fork {
            Some((users, log)) if *users & server != 0 => log,
            _ => &mut self.log,
        }
    }
}
