//! The key of a connection's compact States, until too many of them have failed to open.
//!
//! Each try gives a forger one chance in 2⁶⁴. At the limit the client demands full tags, where a logout
//! would let any stranger end its connection.

use surefoot_wire::Key;
use surefoot_wire::ccm::{MOST_FAILURES, ShortTagKey};

#[derive(Clone, Copy)]
pub(crate) struct ShortTags {
    key: ShortTagKey,
    failures: u8,
}

impl ShortTags {
    pub fn new(connection: &Key) -> ShortTags {
        ShortTags { key: ShortTagKey::of(connection), failures: 0 }
    }

    #[inline]
    pub fn key(&self) -> Option<ShortTagKey> {
        (self.failures < MOST_FAILURES).then_some(self.key)
    }

    /// Returns whether that was the last one allowed.
    pub fn note_failure(&mut self) -> bool {
        self.failures = self.failures.saturating_add(1);
        self.failures == MOST_FAILURES
    }
}
