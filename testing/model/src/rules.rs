//! The protocol's decisions. Every [`Flaw`] is the loss of one condition in this file.

use crate::log::{Log, Position};
use crate::state::{Active, Followers, Member, Replica, SERVERS, Standing, Term};
use crate::{Disk, Flaw, Protocol};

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
        counts(active.leader)
            || active.followers.iter().all(counts)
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

    /// Whether the leader may show the first `len` entries to clients.
    pub(crate) fn may_save(&self, term: &Term, followers: Followers, len: u8) -> bool {
        // Until the leader sees the outcome, the record could hold either set.
        let proposal = term.proposal.filter(|_| !self.has(Flaw::NoJointRule));
        some_hold(term, followers, len)
            && proposal.is_none_or(|proposal| some_hold(term, proposal.followers, len))
    }

    /// Whether a candidate may serve before it sees itself named.
    pub(crate) fn may_act(&self, candidate: Member, active: Active) -> bool {
        active.followers.iter().any(|it| it == candidate) || self.has(Flaw::OutsiderActs)
    }

    /// Who stands in for such a candidate's followers.
    pub(crate) fn helpers(&self, term: &Term, old_leader: Member) -> Followers {
        let proposal = term.proposal.filter(|_| self.has(Flaw::ActWithoutOldLeader));
        proposal.map_or(Followers(old_leader, None), |it| it.followers)
    }

    /// Whether a leader may ask the register to name these followers.
    pub(crate) fn may_propose(&self, term: &Term, followers: Followers) -> bool {
        followers.iter().all(|member| term.acked(member) >= term.log.through_epoch_entry())
            && (some_hold(term, followers, term.saved) || self.has(Flaw::ProposeEarly))
    }
}

fn some_hold(term: &Term, followers: Followers, len: u8) -> bool {
    followers.iter().any(|member| term.acked(member) >= len)
}
