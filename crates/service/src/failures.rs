//! Logging each reason for a lasting failure once.

use std::collections::VecDeque;
use std::fmt::Display;

const REMEMBERED_REASONS: usize = 16;

/// The reasons for which a repeated task has failed since it last succeeded.
#[derive(Debug, Default)]
pub struct Failures(VecDeque<String>);

impl Failures {
    /// Notes a failure, and returns whether its reason is new and so should be logged.
    ///
    /// Reasons that differ only in their digits count as one, since many name a time or a port.
    pub fn is_new(&mut self, reason: impl Display) -> bool {
        let reason = format!("{reason:#}").replace(|it: char| it.is_ascii_digit(), "");
        if self.0.contains(&reason) {
            return false;
        }
        self.0.truncate(REMEMBERED_REASONS - 1);
        self.0.push_front(reason);
        true
    }

    /// Notes a success, and returns whether it ends a run of failures.
    pub fn clear(&mut self) -> bool {
        !std::mem::take(&mut self.0).is_empty()
    }
}

#[test]
fn each_reason_is_new_once_until_a_success() {
    let mut failures = Failures::default();
    let reasons = ["refused", "refused", "expired 9 s ago", "refused", "expired 10 s ago"];
    assert_eq!(reasons.map(|it| failures.is_new(it)), [true, false, true, false, false]);
    assert!(failures.clear() && !failures.clear());
    assert!(failures.is_new("refused"));
}
