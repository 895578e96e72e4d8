//! The protocol's decisions. Every [`Flaw`] is the loss of one condition in this file.

use crate::log::{Log, Position};
use crate::state::{Active, Followers, Member, Replica, SERVERS, Standing, State, Term};
use crate::{Disk, Flaw, Learners, Protocol, Sizes};

impl Protocol {
    /// What the answer of `replica` is worth, when `active` names its server as `named`.
    pub(crate) fn standing(&self, replica: &Replica, named: Member, active: Active) -> Standing {
        let is_named = replica.incarnation == named.incarnation;
        if replica.copy.position().epoch < Some(active.epoch) {
            // A straggler has acked nothing in this epoch, and once it is fenced it never will.
            let is_straggler = is_named || self.has(Flaw::RestartPassesForStraggler);
            let counts = is_straggler && !self.has(Flaw::StragglerIsStranger);
            if counts { Standing::Live } else { Standing::Stranger }
        } else if is_named || self.has(Flaw::RestartCountsAtOnce) {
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
        let needed = if self.has(Flaw::OneAckOfThree) { 1 } else { acks_needed(followers) };
        holds(leader)
            && (followers.voters().filter(|it| holds(*it)).count() >= needed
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
        let near = followers.iter().filter(|it| it.zone() == leader.zone()).count();
        match self.bounds.learners {
            _ if followers.are_three() && self.bounds.sizes == Sizes::UpToTwo => false,
            Learners::None => followers.iter().all(votes),
            Learners::ByZone if followers.are_three() && near == 1 => true,
            Learners::ByZone if !self.has(Flaw::VoterInLeadersZone) => {
                followers.iter().all(|it| votes(it) == (it.zone() != leader.zone()))
            }
            Learners::Any | Learners::ByZone => true,
        }
    }

    /// Whether a leader may ask the register to name these followers.
    pub(crate) fn may_propose(&self, term: &Term, followers: Followers) -> bool {
        let (set, opening) = ((term.leader, followers), term.log.through_epoch_entry());
        let has_epoch = |member| term.acked(member) >= opening;
        let is_seeded = match self.bounds.sizes {
            Sizes::UpToTwo => followers.iter().all(has_epoch),
            _ if self.has(Flaw::NameWithoutQuorum) => followers.iter().any(has_epoch),
            _ => self.commits(term, set, opening),
        };
        self.may_name(term.leader, followers)
            && is_seeded
            && (self.commits(term, set, term.saved) || self.has(Flaw::ProposeEarly))
    }

    /// Whether the record's set may give way to these followers. It shrinks only for a member that
    /// is down.
    pub(crate) fn may_shrink_to(&self, state: &State, followers: Followers) -> bool {
        let (old, runs) = (state.record.active, |member| state.is_running(member));
        let is_whole =
            old.followers.are_three() && runs(old.leader) && old.followers.iter().all(runs);
        self.bounds.sizes != Sizes::Three
            || followers.are_three()
            || self.has(Flaw::ShrinkForStraggler)
            || (!is_whole && followers.iter().all(runs))
    }
}

fn acks_needed(followers: Followers) -> usize {
    if followers.are_three() { 2 } else { 1 }
}

/// Whether the members that are `heard` have every entry that `active` saved.
pub(crate) fn recovers(active: Active, heard: impl Fn(Member) -> bool) -> bool {
    let unheard = active.followers.voters().filter(|it| !heard(*it)).count();
    heard(active.leader) || unheard < acks_needed(active.followers)
}
