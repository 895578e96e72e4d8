//! What a client knows of the primaries that have followed each other.
//!
//! A deposed primary may run on, and answer every read with old data. Nothing on its own connections
//! shows that. So a session is ended from outside, once a later primary is known.

use surefoot_node::store::Run;

/// Each promotion of a standby raises it. A dump that is restored begins again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timeline(pub u32);

/// A host that calls itself the primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Primary {
    /// Its place in `store.url`.
    pub host: usize,
    pub timeline: Timeline,
}

#[derive(Default)]
pub struct Succession {
    /// The primary that was last chosen, or a later one that has been seen since.
    pub latest: Option<Primary>,
    /// The coordinator's list. It tells of a successor that this client cannot reach.
    pub listed: Vec<Run>,
}

impl Succession {
    pub fn has_passed(&self, timeline: Timeline) -> bool {
        self.latest.is_some_and(|it| it.timeline > timeline)
    }

    /// Whether the cluster has gone on from this run to another.
    pub fn has_left(&self, run: Option<Run>) -> bool {
        run.is_some_and(|run| self.listed.contains(&run) && self.listed.last() != Some(&run))
    }
}
