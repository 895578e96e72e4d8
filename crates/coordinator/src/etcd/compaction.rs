//! When to have etcd drop its history.
//!
//! etcd keeps every version of a key until it compacts, and takes no writes once it is full. Its own
//! retention goes by time, but a larger cluster writes more in that time. So writers go by bytes.

use std::time::Duration;

use tokio::time::Instant;

use super::proto::KeyValue;
use crate::kv::OVERHEAD_BYTES;

/// Between once and twice this much history is kept, for the watchers that lag.
const KEPT_BYTES: usize = 32 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Compaction {
    /// The latest revision that has been counted. Every member's watch brings the same ones.
    counted: i64,
    /// A revision, and the bytes that have been written since.
    mark: i64,
    bytes: usize,
    /// The history before this revision is to go.
    due: Option<i64>,
    asked_at: Option<Instant>,
}

impl Compaction {
    /// Takes the changes in one message of a watch.
    pub fn count<'a>(&mut self, changes: impl Iterator<Item = &'a KeyValue>) {
        let counted = self.counted;
        for change in changes.filter(|it| it.mod_revision > counted) {
            self.counted = change.mod_revision;
            self.bytes += change.key.len() + change.value.len() + OVERHEAD_BYTES;
            if self.bytes >= KEPT_BYTES {
                self.due = Some(self.mark).filter(|it| *it > 0);
                (self.mark, self.bytes) = (self.counted, 0);
            }
        }
    }

    /// The revision to compact to now, if any.
    pub fn poll(&mut self, now: Instant) -> Option<i64> {
        let due = self.due.filter(|_| self.asked_at.is_none_or(|at| now - at >= RETRY_AFTER))?;
        self.asked_at = Some(now);
        Some(due)
    }

    pub fn note_done(&mut self, revision: i64) {
        (self.due, self.asked_at) = (self.due.filter(|it| *it > revision), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_change_counts_once_and_a_refusal_is_tried_again() {
        let (mut compaction, now) = (Compaction::default(), Instant::now());
        let mut change = KeyValue { value: vec![0; KEPT_BYTES / 2], ..KeyValue::default() };
        for revision in [1, 1, 2, 1, 2, 3, 3, 4] {
            assert_eq!(compaction.poll(now), None);
            change.mod_revision = revision;
            compaction.count([&change].into_iter());
        }
        assert_eq!(
            [now, now, now + RETRY_AFTER].map(|it| compaction.poll(it)),
            [Some(2), None, Some(2)]
        );
        compaction.note_done(2);
        assert_eq!(compaction.poll(now + 2 * RETRY_AFTER), None);
    }
}
