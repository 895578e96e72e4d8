//! Records that speak of the log itself. Each is the deletion of a name that no fact can have, so every
//! build can read it. None is ever purged.

use std::ops::Range;

use super::log::Record;

/// An operator has given up every earlier change that this log lacks.
pub const ACCEPTED_LOSS: &str = "\taccepted";
/// The same, from builds that renewed no fact afterwards.
pub(super) const EARLIER_BUILDS_LOSS: &str = "";
/// Every fact has a later revision than the last accepted loss, and all before that is purged.
pub(super) const RENEWED: &str = "\trenewed";

/// A patch has closed the world. No server may change a fact unless it has heard how that went on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// Of its record.
    pub revision: u64,
    /// The version of the cluster's record that closed the world.
    pub version: u32,
}

/// A fence's name is this, and then its version.
pub(super) fn fence_prefix(cluster: u64) -> String {
    format!("\tfence {cluster:016x} ")
}

/// The first change in each run of the store begins with a marker of this name, then the run, and then
/// where the log had ended. Its writer knew of no change between that position and the marker.
pub(super) const GAP: &str = "\tgap ";

/// The revisions that a record says are in a gap.
pub(super) fn gap_of(record: &Record) -> Option<Range<u64>> {
    let (_run, rest) = record.name.strip_prefix(GAP)?.split_once(' ')?;
    let ended_at: u64 = rest.parse().ok()?;
    Some(ended_at + 1..record.revision)
}

pub(super) fn is_marker(name: &str) -> bool {
    name == EARLIER_BUILDS_LOSS || name.starts_with('\t')
}
