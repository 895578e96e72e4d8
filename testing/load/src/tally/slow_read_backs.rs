//! Whose read-backs were slow or never answered, and what their clients heard meanwhile.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Merge;

/// By shard.
pub type SlowReadBacks = BTreeMap<u16, SlowShard>;

/// One shard's read-backs that took [`SlowShard::SLOW`] or longer, or were never answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlowShard {
    /// Those that got a state in the end.
    pub answered: u64,
    /// Those that did not.
    pub unanswered: u64,
    /// When the first began and when the last ended, in seconds of the run.
    pub between_s: Option<(f64, f64)>,
    /// The story of the one that began first. One that was never answered goes before the others.
    pub example: String,
}

impl SlowShard {
    /// A third of what a read-back may take.
    pub const SLOW: Duration = Duration::from_secs(5);
}

impl Merge for SlowShard {
    fn merge(&mut self, other: &Self) {
        if self.example.is_empty() || (self.unanswered == 0 && other.unanswered > 0) {
            self.example.clone_from(&other.example);
        }
        self.answered += other.answered;
        self.unanswered += other.unanswered;
        let spans = self.between_s.into_iter().chain(other.between_s);
        self.between_s = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }
}

impl fmt::Display for SlowShard {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let SlowShard { answered, unanswered, example, .. } = self;
        let (from, until) = self.between_s.unwrap_or_default();
        write!(
            f,
            "{unanswered} unanswered and {answered} slow, from {from:.1} to {until:.1} s; {example}"
        )
    }
}
