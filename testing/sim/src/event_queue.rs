//! The queue of everything that is yet to happen, in order of true time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use surefoot_game::Time;

/// Events that are due at the same time leave in the order in which they came.
pub(crate) struct EventQueue<E> {
    entries: BinaryHeap<Entry<E>>,
    added: u64,
}

struct Entry<E> {
    order: (Time, u64),
    event: E,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        EventQueue { entries: BinaryHeap::new(), added: 0 }
    }

    pub fn add(&mut self, at: Time, event: E) {
        self.added += 1;
        self.entries.push(Entry { order: (at, self.added), event });
    }

    pub fn next(&mut self) -> Option<(Time, E)> {
        self.entries.pop().map(|entry| (entry.order.0, entry.event))
    }
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<E> Eq for Entry<E> {}
