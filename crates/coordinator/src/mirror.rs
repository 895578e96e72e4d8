//! This process's copy of the store. Back ends feed it, in any number of overlapping streams,
//! and it passes on only what is new.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::Entry;

type Listener = Box<dyn FnMut(&Entry) + Send>;

#[derive(Default)]
pub(crate) struct Mirror {
    contents: Mutex<Contents>,
    reachable: AtomicBool,
    keeps_history: AtomicBool,
    last_trouble: Mutex<Option<String>>,
}

#[derive(Default)]
struct Contents {
    entries: BTreeMap<String, Entry>,
    listeners: Vec<Listener>,
}

impl Mirror {
    pub fn publish(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut contents = self.contents.lock();
        for entry in entries {
            if contents.entries.get(&entry.key).is_none_or(|known| known.version < entry.version) {
                contents.listeners.iter_mut().for_each(|listener| listener(&entry));
                contents.entries.insert(entry.key.clone(), entry);
            }
        }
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

    pub fn is_reachable(&self) -> bool {
        self.reachable.load(SeqCst)
    }

    pub fn set_reachable(&self, reachable: bool) {
        self.reachable.store(reachable, SeqCst);
    }

    pub fn keeps_history(&self) -> bool {
        self.keeps_history.load(SeqCst)
    }

    /// Returns what it was.
    pub fn set_keeps_history(&self, keeps: bool) -> bool {
        self.keeps_history.swap(keeps, SeqCst)
    }

    /// Keeps the reason for whoever gives up waiting.
    pub fn note_trouble(&self, error: &anyhow::Error) {
        *self.last_trouble.lock() = Some(format!("{error:#}"));
    }

    pub fn last_trouble(&self) -> Option<String> {
        self.last_trouble.lock().clone()
    }
}
