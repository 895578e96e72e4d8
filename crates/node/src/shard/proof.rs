//! When a claimant has heard enough to know that it can find everything that was ever saved.
//!
//! An entry is saved once the owner and one follower hold it. So the owner alone has seen every
//! such entry, and so have the followers taken together. Either, once fenced, also stops the old
//! crew from saving any more.

use crate::copy::log::Position;
use crate::map::{Crew, Peer};
use crate::peer::message::Evidence;

/// The latest answer of each worker that has given one.
#[derive(Default)]
pub(crate) struct Testimony(Vec<(Peer, Evidence)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Witness {
    /// The very process that was in the crew.
    Live,
    /// A later one, with a disk that claims to have kept it all. It may be an old disk, put back by
    /// mistake, and nothing on it could tell. So it never stands alone.
    Disk,
    Absent,
}

impl Testimony {
    pub fn add(&mut self, from: Peer, evidence: Evidence) {
        self.0.retain(|(peer, _)| peer.worker != from.worker);
        self.0.push((from, evidence));
    }

    /// Whether every entry that `crew` saved is in the answer with the highest position.
    pub fn covers(&self, crew: Option<&Crew>) -> bool {
        let Some(crew) = crew else { return true };
        let owner = self.witness(crew, crew.owner);
        let pair_is_covered = |follower: &Peer| match self.witness(crew, *follower) {
            Witness::Live => true,
            Witness::Disk => owner == Witness::Disk,
            Witness::Absent => false,
        };
        owner == Witness::Live || crew.followers.iter().all(pair_is_covered)
    }

    fn witness(&self, crew: &Crew, member: Peer) -> Witness {
        match self.0.iter().find(|(peer, _)| peer.worker == member.worker) {
            // Every member had the crew's epoch before it joined. An older copy is another one.
            Some((peer, Evidence { position: Some(at), unbroken_since }))
                if at.epoch >= crew.epoch && *unbroken_since <= member.incarnation =>
            {
                if *peer == member { Witness::Live } else { Witness::Disk }
            }
            _ => Witness::Absent,
        }
    }

    pub fn has_heard(&self, peer: Peer) -> bool {
        self.0.iter().any(|(witness, _)| *witness == peer)
    }

    /// Who has the most, and how much.
    pub fn best(&self) -> Option<(Position, Peer)> {
        self.0.iter().filter_map(|(peer, evidence)| Some((evidence.position?, *peer))).max()
    }
}

#[cfg(test)]
mod tests {
    use surefoot_wire::Epoch;

    use super::*;
    use crate::map::{Incarnation, ServerId, WorkerId};

    fn peer(server: u16, incarnation: u32) -> Peer {
        let worker = WorkerId { server: ServerId(server), index: 0 };
        Peer { worker, incarnation: Incarnation(incarnation) }
    }

    /// One letter for the owner and each follower: Live, Disk, Partial disk, Older epoch, or none.
    fn covers(answers: &str) -> bool {
        let followers = vec![peer(1, 1), peer(2, 1)];
        let crew = Crew { epoch: Epoch(5), owner: peer(0, 1), followers };
        let mut testimony = Testimony::default();
        for (server, answer) in (0..).zip(answers.chars()).filter(|(_, answer)| *answer != '-') {
            let epoch = Epoch(if answer == 'O' { 4 } else { 5 });
            let unbroken_since = Incarnation(if answer == 'P' { 2 } else { 1 });
            let evidence =
                Evidence { position: Some(Position { epoch, offset: 9 }), unbroken_since };
            testimony.add(peer(server, if answer == 'L' { 1 } else { 2 }), evidence);
        }
        testimony.covers(Some(&crew))
    }

    #[test]
    fn only_the_owner_or_all_followers_prove_a_shard_complete() {
        for enough in ["L--", "-LL", "DLD", "DDD", "PLL"] {
            assert!(covers(enough), "{enough}");
        }
        for too_little in ["-L-", "D--", "DL-", "-LD", "DDP", "PDD", "DDO"] {
            assert!(!covers(too_little), "{too_little}");
        }
    }
}
