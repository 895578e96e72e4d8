//! This process's copy of the store. Back ends feed it, in any number of overlapping streams,
//! and it passes on only what is new.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::Entry;

type Listener = Box<dyn FnMut(&Entry) + Send>;

#[derive(Default)]
pub(crate) struct Mirror {
    contents: Mutex<Contents>,
    connected: AtomicBool,
    refuses_writes: AtomicBool,
    breaks: AtomicU64,
    /// The latest counts of breaks, from and to, between which the store is known to have run on.
    run_on: Mutex<(u64, u64)>,
    overdue_writes: AtomicU64,
    last_trouble: Mutex<Option<String>>,
}

#[derive(Default)]
struct Contents {
    entries: BTreeMap<String, Entry>,
    listeners: Vec<Listener>,
    changes: u64,
    /// Only keys that begin so are followed.
    followed: &'static str,
}

impl Mirror {
    pub fn publish(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut contents = self.contents.lock();
        let followed = contents.followed;
        for entry in entries.into_iter().filter(|it| it.key.starts_with(followed)) {
            if contents.entries.get(&entry.key).is_none_or(|known| known.version < entry.version) {
                contents.listeners.iter_mut().for_each(|listener| listener(&entry));
                contents.entries.insert(entry.key.clone(), entry);
                contents.changes += 1;
            }
        }
    }

    /// Drops a key that is spent. Listeners are not told.
    pub fn remove(&self, key: &str) {
        let mut contents = self.contents.lock();
        contents.changes += u64::from(contents.entries.remove(key).is_some());
    }

    pub fn changes(&self) -> u64 {
        self.contents.lock().changes
    }

    pub fn follow_only(&self, prefix: &'static str) {
        self.contents.lock().followed = prefix;
    }

    pub fn subscribe(&self, mut listener: Listener) {
        let mut contents = self.contents.lock();
        contents.entries.values().for_each(&mut listener);
        contents.listeners.push(listener);
    }

    pub fn get(&self, key: &str) -> Option<Entry> {
        self.contents.lock().entries.get(key).cloned()
    }

    pub fn version(&self, key: &str) -> u32 {
        self.contents.lock().entries.get(key).map_or(0, |entry| entry.version)
    }

    pub fn versions(&self) -> BTreeMap<String, u32> {
        self.contents.lock().entries.values().map(|it| (it.key.clone(), it.version)).collect()
    }

    pub fn is_connected(&self) -> bool {
        self.connected.load(SeqCst)
    }

    pub fn set_connected(&self, connected: bool) {
        self.connected.store(connected, SeqCst);
    }

    pub fn refuses_writes(&self) -> bool {
        self.refuses_writes.load(SeqCst)
    }

    /// Takes the outcome of a write, and logs when refusals begin, change their reason, or end.
    pub fn note_refusal(&self, refusal: Option<&anyhow::Error>) {
        let (refused, reason) = (self.refuses_writes(), self.last_trouble());
        refusal.inspect(|error| self.note_trouble(error));
        self.refuses_writes.store(refusal.is_some(), SeqCst);
        match refusal {
            Some(error) if !refused || reason != self.last_trouble() => {
                tracing::error!("the coordinator refuses writes, so no shard can move: {error:#}");
            }
            None if refused => tracing::info!("the coordinator takes writes again"),
            _ => {}
        }
    }

    /// See [`crate::Kv::breaks`].
    pub fn breaks(&self) -> u64 {
        self.breaks.load(SeqCst)
    }

    /// Call it before anything that was read after the break is published.
    pub fn count_break(&self) {
        self.breaks.fetch_add(1, SeqCst);
    }

    pub fn has_run_on(&self, from: u64, to: u64) -> bool {
        let (first, last) = *self.run_on.lock();
        first <= from && from <= to && to == last
    }

    pub fn note_run_on(&self, from: u64, to: u64) {
        let mut known = self.run_on.lock();
        if to > known.1 || (to == known.1 && from < known.0) {
            *known = (from, to);
        }
    }

    pub fn overdue_writes(&self) -> u64 {
        self.overdue_writes.load(SeqCst)
    }

    pub fn count_overdue_write(&self) {
        self.overdue_writes.fetch_add(1, SeqCst);
    }

    /// Keeps the reason for whoever gives up waiting.
    pub fn note_trouble(&self, error: &anyhow::Error) {
        *self.last_trouble.lock() = Some(format!("{error:#}"));
    }

    pub fn last_trouble(&self) -> Option<String> {
        self.last_trouble.lock().clone()
    }
}
