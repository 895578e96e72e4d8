//! The protocol's decisions. Every [`Flaw`] is the loss of one condition in this file.

use crate::log::{Log, Position};
use crate::state::{Active, Followers, Member, Replica, SERVERS, Standing, Term};
use crate::{Disk, Flaw, Learners, Protocol};

impl Protocol {
    /// What the answer of `replica` is worth, when `active` names its server as `named`.
    pub(crate) fn standing(&self, replica: &Replica, named: Member, active: Active) -> Standing {
        if replica.copy.position().epoch < Some(active.epoch) {
            Standing::Stranger
        } else if replica.incarnation == named.incarnation || self.has(Flaw::RestartCountsAtOnce) {
            Standing::Live
        } else if replica.sealed_since <= named.incarnation {
            Standing::Sealed
        } else if replica.disk_since <= named.incarnation || self.has(Flaw::RefilledDiskVouches) {
            Standing::Unsealed
        } else {
            Standing::Stranger
        }
    }

    /// Whether the answers include every saved entry, and no more can be saved without them.
    /// `is_resumed` is whether an operator says that the disks are the latest.
    pub(crate) fn is_proof(
        &self,
        active: Active,
        answers: [Standing; SERVERS],
        is_resumed: bool,
    ) -> bool {
        let least = match is_resumed {
            true if self.has(Flaw::ResumeFromGaps) => Standing::Stranger,
            false if !self.has(Flaw::TrustUnsealedDisks) => Standing::Sealed,
            _ => Standing::Unsealed,
        };
        let counts = |member: Member| answers[usize::from(member.server)] >= least;
        recovers(active, counts)
            || (self.has(Flaw::FenceOneFollower) && active.followers.iter().any(counts))
    }

    /// Whether an operator may say that the disks are the latest.
    pub(crate) fn may_resume(&self, replicas: &[Replica]) -> bool {
        self.has(Flaw::FalseWord) || replicas.iter().all(|it| !it.had_old_disk)
    }

    /// Whether the seal on the disk that a server finds makes that disk proof. A seal names the
    /// incarnation that made it, and the register says which incarnation ran last.
    pub(crate) fn accepts_seal(&self, disk: Disk) -> bool {
        match disk {
            Disk::Sealed => true,
            Disk::Old { .. } => self.has(Flaw::TrustOldSeal),
            Disk::Kept | Disk::Empty => false,
        }
    }

    /// The source may have restarted since it answered, and may now hold less.
    pub(crate) fn accepts_pull(&self, pulled: &Log, answered: Position) -> bool {
        pulled.position() >= answered || self.has(Flaw::UncheckedPull)
    }

    /// Whether the leader may show the first `len` entries to clients, as far as one replica set is concerned.
    fn commits(&self, term: &Term, (leader, followers): (Member, Followers), len: u8) -> bool {
        let holds =
            |it: Member| len <= if it == term.leader { term.log.len() } else { term.acked(it) };
        holds(leader)
            && (followers.voters().any(holds)
                || (self.has(Flaw::LearnerCommits) && followers.iter().any(holds)))
    }

    /// Until the leader sees the outcome of its proposal, the record could hold either set.
    fn proposal_commits(&self, term: &Term, len: u8) -> bool {
        let proposal = term.proposal.filter(|_| !self.has(Flaw::NoJointRule));
        proposal.is_none_or(|it| self.commits(term, (term.leader, it.followers), len))
    }

    /// Whether a leader that is named with `followers` may show the first `len` entries to clients.
    pub(crate) fn may_save(&self, term: &Term, followers: Followers, len: u8) -> bool {
        self.commits(term, (term.leader, followers), len) && self.proposal_commits(term, len)
    }

    /// The same for a candidate, while the record may still name the `old` set.
    pub(crate) fn may_save_unnamed(&self, term: &Term, old: Active, len: u8) -> bool {
        let set = match (self.flaw, term.proposal) {
            (Some(Flaw::ActWithoutOldLeader), Some(it)) => (term.leader, it.followers),
            (Some(Flaw::ActWithoutOldVoter), _) => (old.leader, Followers::One(term.leader)),
            _ => (old.leader, old.followers),
        };
        self.commits(term, set, len) && self.proposal_commits(term, len)
    }

    /// Whether a candidate may serve before it sees itself named.
    pub(crate) fn may_act(&self, candidate: Member, active: Active) -> bool {
        active.followers.iter().any(|it| it == candidate)
    }

    /// Whether these are voters and learners that `leader` would choose.
    pub(crate) fn may_name(&self, leader: Member, followers: Followers) -> bool {
        let votes = |member| followers.voters().any(|it| it == member);
        match self.bounds.learners {
            Learners::None => followers.iter().all(votes),
            Learners::ByZone if !self.has(Flaw::VoterInLeadersZone) => {
                followers.iter().all(|it| votes(it) == (it.zone() != leader.zone()))
            }
            Learners::Any | Learners::ByZone => true,
        }
    }

    /// Whether a leader may ask the register to name these followers.
    pub(crate) fn may_propose(&self, term: &Term, followers: Followers) -> bool {
        self.may_name(term.leader, followers)
            && followers.iter().all(|member| term.acked(member) >= term.log.through_epoch_entry())
            && (self.commits(term, (term.leader, followers), term.saved)
                || self.has(Flaw::ProposeEarly))
    }
}

/// Whether the members that are `heard` have every entry that `active` saved.
pub(crate) fn recovers(active: Active, heard: impl Fn(Member) -> bool) -> bool {
    heard(active.leader) || active.followers.voters().all(heard)
}
