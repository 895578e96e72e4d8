//! Records that speak of the log itself. Each is the deletion of a name that no fact can have, so every
//! build can read it. None is ever purged.

/// The first change of each term begins with a marker of this name, and then the term.
pub const TERM: &str = "\tterm ";
/// With that marker comes one of this name, and then the run of the store that was believed.
pub const RUN: &str = "\trun ";
/// The log is confirmed up to this marker's revision.
pub const CONFIRMED: &str = "\tconfirmed";
/// No record of a fact with a later revision than this marker's has been replaced by another.
pub const OVERWRITTEN: &str = "\toverwritten";
/// An operator has given up every earlier change that this log lacks.
pub const ACCEPTED_LOSS: &str = "\taccepted";
/// Every fact has a later revision than the last accepted loss.
pub const RENEWED: &str = "\trenewed";
/// The log has been made the same as another copy, so whoever has read some of it must begin again.
pub const REPLACED: &str = "\treplaced";
/// That takes several transactions, and the last has yet to be made.
pub const TORN: &str = "\ttorn";
/// A fence's name is this, and then its cluster and its version.
pub const FENCE: &str = "\tfence ";

/// A patch has closed the world. No server may change a fact unless it has heard how that went on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// Of its record.
    pub revision: u64,
    /// The version of the cluster's record that closed the world.
    pub version: u32,
}

/// Earlier builds recorded an accepted loss under the empty name.
pub fn is_marker(name: &str) -> bool {
    name.is_empty() || name.starts_with('\t')
}

/// Whether such a record may be written outside any term, and so must not move the log's tip.
pub fn is_termless(name: &str) -> bool {
    [REPLACED, TORN].contains(&name) || name.starts_with(FENCE)
}
