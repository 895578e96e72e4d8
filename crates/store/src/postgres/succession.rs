//! Which of several hosts that call themselves the primary is the store.
//!
//! A deposed primary may run on, and answer every read with old data. Nothing on its own connections
//! shows that. So a session is ended from outside, once another primary is chosen or listed.

use surefoot_types::store::Run;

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

/// Where a run stands in the coordinator's list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Listing {
    /// The cluster has gone on to another run.
    Left,
    Unlisted,
    Last,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub primary: Primary,
    pub run: Option<Run>,
    /// Whether its standbys confirm a commit. `None` while that is being tried.
    pub commits: Option<bool>,
}

#[derive(Default)]
pub struct Succession {
    pub chosen: Option<Primary>,
    /// The coordinator's list. It tells of a successor that this client cannot reach.
    pub listed: Vec<Run>,
}

impl Succession {
    pub fn listing(&self, run: Option<Run>) -> Listing {
        match self.listed.iter().rev().position(|it| Some(*it) == run) {
            Some(0) => Listing::Last,
            Some(_) => Listing::Left,
            None => Listing::Unlisted,
        }
    }

    /// The highest is the store. A timeline counts least, since a machine that was given up, or a
    /// standby that was promoted by mistake, may have the latest.
    pub fn rank(&self, candidate: &Candidate) -> impl Ord + use<> {
        let (commits, listing) = (candidate.commits != Some(false), self.listing(candidate.run));
        // A successor commits before it is listed.
        let listing = if commits { listing.min(Listing::Unlisted) } else { listing };
        (commits, listing, candidate.primary.timeline)
    }

    /// Whether it is the chosen one still, and so needs no comparing.
    pub fn goes_on_with(&self, candidate: &Candidate) -> bool {
        self.chosen == Some(candidate.primary) && self.listing(candidate.run) != Listing::Left
    }

    /// Whether no answer that has yet to come is worth waiting for.
    pub fn is_decided(&self, best: &Candidate, has_rivals: bool, all_answered: bool) -> bool {
        let is_left = self.listing(best.run) == Listing::Left;
        let is_successor = self.chosen.is_some_and(|it| it.timeline < best.primary.timeline);
        match best.commits {
            Some(true) => all_answered || (is_successor && !is_left),
            Some(false) => all_answered,
            None => all_answered && !has_rivals && !is_left,
        }
    }
}
