//! What the coordinator holds: the cluster's constants, its members, and each shard's placement.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, Identity, SessionId};
use surefoot_wire::{Epoch, ShardId};

/// Names the release that a patch has brought: one build in one world. It is 0 until the first patch.
///
/// A saved player has the mark of the release that last allowed its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseMark(pub u32);

/// What is fixed when a cluster is created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// Random. Disks and peer keys are bound to it, so two clusters cannot be mixed up.
    pub id: u64,
    /// How many shards there are: 1 to 65,535.
    pub shards: u16,
    /// Random. Without it, nobody can pick IDs that share a shard.
    pub shard_key: [u8; 16],
    /// The rules and the world that every server and client must have.
    pub game: Identity,
    /// The seed of that world.
    pub world_seed: u64,
}

/// A server's lasting name, given by the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u16);

/// Counts a server's starts, from 1. A new incarnation inherits no place in any quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

/// One worker of one server, whichever incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    /// Its server.
    pub server: ServerId,
    /// Its place in [`Member::workers`].
    pub index: u8,
}

/// One incarnation of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Which worker.
    #[serde(flatten)]
    pub worker: WorkerId,
    /// Which start of its server.
    pub incarnation: Incarnation,
}

/// What a server registers each time that it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name.
    pub id: ServerId,
    /// One more than it last registered, by compare-and-set.
    pub incarnation: Incarnation,
    /// Replicas are kept in different zones where that is possible. May be empty.
    pub zone: String,
    /// Where its HTTP API listens.
    pub admin: SocketAddr,
    /// Its workers. A server that has been retired has none.
    pub workers: Vec<Ports>,
    /// Whether it has left, and how often.
    #[serde(flatten)]
    pub departures: Departures,
}

/// A server *leaves* when it stops in good order and no shard needs it. It *returns* at its next start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Departures {
    /// How often it has returned.
    pub returns: u32,
    /// Whether it has left since.
    pub has_left: bool,
}

impl Departures {
    /// How often it has left. That never falls.
    pub fn count(self) -> u32 {
        self.returns + u32::from(self.has_left)
    }

    /// What the server's next record says, unless that is a departure.
    pub fn ended(self) -> Departures {
        Departures { returns: self.count(), has_left: false }
    }
}

/// Where one worker listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ports {
    /// For players and relays.
    pub players: SocketAddr,
    /// For players who come by IPv6, if `players` is IPv4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub players_ipv6: Option<SocketAddr>,
    /// For other workers.
    pub peers: SocketAddr,
}

impl Ports {
    /// The endpoint for a player who has come by IPv6, or else by IPv4.
    pub fn endpoint(&self, by_ipv6: bool) -> SocketAddr {
        self.players_ipv6.filter(|_| by_ipv6).unwrap_or(self.players)
    }
}

/// How many times a shard's placement has been written. At 0 it is [`Placement::default`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

/// Who holds a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredPlacement")]
pub struct Placement {
    /// The last leader that was named, and its followers. `None` until the first leader.
    pub active: Option<ReplicaSet>,
    /// A takeover in progress.
    pub claim: Option<Claim>,
    /// The era that the shard's sessions are in, or are about to enter.
    pub era: Era,
    /// The last era that began with a loss or a restore, or 0. Later ones lost nothing.
    pub last_loss: Era,
    /// The last era that began from a log which may not know of the shard's last write to the store,
    /// or 0. That era's first write needs other proof that the store is no old copy.
    pub salvaged_in: Era,
    /// The last era that began without proof, on an operator's word, or 0. A replica from before it
    /// may be better than the one that the shard went on from.
    pub resumed_in: Era,
    /// An operator has allowed the next takeover to go ahead without proof that it is complete,
    /// by [accepting a loss](Placement::is_salvaging) or by [resuming](Placement::resumed).
    pub loss_accepted: bool,
    /// That takeover waits until no more servers than this are unaware of the era. It is too few to
    /// renew the old leader's lease, or else [`Placement::ABSENT_ARE_STOPPED`]. Each retirement and each
    /// departure that there has ever been counts as such a server.
    pub may_be_unaware: u32,
}

/// A [`Placement`] as any build wrote it. Before `last_loss` was recorded, every era was a loss.
/// Before `resumed_in` was, any era may have begun without proof.
#[derive(Deserialize)]
struct StoredPlacement {
    active: Option<ReplicaSet>,
    claim: Option<Claim>,
    era: Era,
    last_loss: Option<Era>,
    salvaged_in: Option<Era>,
    resumed_in: Option<Era>,
    loss_accepted: bool,
    #[serde(default)]
    may_be_unaware: u32,
}

impl From<StoredPlacement> for Placement {
    fn from(stored: StoredPlacement) -> Placement {
        let StoredPlacement { active, claim, era, loss_accepted, may_be_unaware, .. } = stored;
        let last_loss = stored.last_loss.unwrap_or(era);
        let salvaged_in = stored.salvaged_in.unwrap_or(if loss_accepted { era } else { Era(0) });
        let resumed_in = stored.resumed_in.unwrap_or(era);
        Placement {
            active,
            claim,
            era,
            last_loss,
            salvaged_in,
            resumed_in,
            loss_accepted,
            may_be_unaware,
        }
    }
}

/// A leader and its followers, and so a shard's quorums.
///
/// An entry is [committed](ReplicaSet::committed) on the leader and one voter, or on the leader and two
/// voters of three. A takeover [recovers](ReplicaSet::is_covered_by) it from the leader, or from so many
/// voters that one of them must have it: all of one or two, or two of three.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// The leader's term.
    pub epoch: Epoch,
    /// The only worker that steps the shard's sessions.
    pub leader: Peer,
    /// One to three, on other servers. The first is the preferred successor.
    pub followers: Vec<Peer>,
    /// The followers that are in no quorum, though they are sent the log and may take over. The
    /// others are the voters, of which there is at least one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub learners: Vec<Peer>,
}

/// The right to fence a shard's replica set and succeed its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Higher than any before.
    pub epoch: Epoch,
    /// The candidate.
    pub by: Peer,
}

/// A compare-and-set for the coordinator. No answer is needed: the worker repeats it until it
/// sees a later version, whoever wrote that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// Which shard.
    pub shard: ShardId,
    /// Write only if this is still the shard's version.
    pub expected: Version,
    /// What to write.
    pub placement: Placement,
}

impl Cluster {
    /// The shard that a session belongs to, for ever.
    pub fn shard_of(&self, session: SessionId) -> ShardId {
        let hasher = siphasher::sip::SipHasher13::new_with_key(&self.shard_key);
        ShardId((hasher.hash(&session.0.to_le_bytes()) % u64::from(self.shards.max(1))) as u16)
    }

    /// Which of so many relays a session should try first. Each gets an equal stretch of the
    /// shards, so it talks to a few workers however many there are, and its bundles fill.
    pub fn relay_of(&self, session: SessionId, relays: usize) -> usize {
        let (shard, relays) = (u64::from(self.shard_of(session).0), relays as u64);
        // Splits a shard that lies across two stretches or more.
        let within = surefoot_game::fixed::mix(session.0) % relays.max(1);
        ((shard * relays + within) / u64::from(self.shards.max(1))) as usize
    }
}

impl Member {
    /// The record that retires it. That is its last: its ID is never used again.
    pub fn retirement(&self) -> Member {
        let incarnation = Incarnation(self.incarnation.0 + 1);
        let departures = self.departures.ended();
        Member { incarnation, workers: Vec::new(), departures, ..self.clone() }
    }

    /// The record by which it leaves. Only its own process writes that, once its workers have stopped.
    pub fn departure(&self) -> Member {
        let incarnation = Incarnation(self.incarnation.0 + 1);
        let departures = Departures { has_left: true, ..self.departures };
        Member { incarnation, departures, ..self.clone() }
    }

    /// Whether it should be running: it has not left, and is not retired.
    pub fn is_expected(&self) -> bool {
        !self.is_retired() && !self.departures.has_left
    }

    /// Whether this is a [`Member::retirement`].
    pub fn is_retired(&self) -> bool {
        self.workers.is_empty()
    }

    /// Its workers, and where they listen. It has none while it has left.
    pub fn peers(&self) -> impl Iterator<Item = (Peer, Ports)> + '_ {
        let workers = if self.departures.has_left { &[][..] } else { &self.workers };
        (0..=u8::MAX).zip(workers).map(|(index, ports)| {
            let worker = WorkerId { server: self.id, index };
            (Peer { worker, incarnation: self.incarnation }, *ports)
        })
    }
}

impl ReplicaSet {
    /// Those with whom the member `me` keeps heartbeats going.
    pub fn watched_by(&self, me: Peer) -> impl Iterator<Item = Peer> {
        self.members().filter(move |it| (*it == self.leader) != (me == self.leader))
    }

    /// The set whose every commit reaches another failure domain, given which followers are in one.
    /// `None` if none is.
    pub fn new(
        (epoch, leader): (Epoch, Peer),
        followers: Vec<Peer>,
        is_far: impl Fn(Peer) -> bool,
    ) -> Option<ReplicaSet> {
        let learners = Vec::from_iter(learners_among(&followers, &is_far));
        (learners.len() < followers.len()).then_some(ReplicaSet {
            epoch,
            leader,
            followers,
            learners,
        })
    }

    /// Whether [`ReplicaSet::new`] would choose the same voters.
    pub fn has_right_voters(&self, is_far: impl Fn(Peer) -> bool) -> bool {
        learners_among(&self.followers, &is_far).eq(self.learners.iter().copied())
    }

    /// The members that clients are told of: the leader and two followers. Two crashes leave one of
    /// them, and a route with a fourth IPv6 address would be larger than the probe that asks for it.
    pub fn routed(&self) -> impl Iterator<Item = Peer> + '_ {
        self.members().take(3)
    }

    /// The leader, then the followers.
    pub fn members(&self) -> impl Iterator<Item = Peer> + '_ {
        std::iter::once(self.leader).chain(self.followers.iter().copied())
    }

    /// The followers whose acks count.
    #[inline]
    pub fn voters(&self) -> impl Iterator<Item = Peer> + '_ {
        self.followers.iter().copied().filter(|it| !self.learners.contains(it))
    }

    /// How many voters must hold an entry before it is committed.
    #[inline]
    pub fn acks_needed(&self) -> usize {
        if self.followers.len() > self.learners.len() + 2 { 2 } else { 1 }
    }

    /// How much is committed, given how much each member `holds`.
    #[inline]
    pub fn committed<T: Ord + Default + Copy>(&self, holds: impl Fn(Peer) -> T) -> T {
        let keep_best =
            |[most, second]: [T; 2], held: T| [most.max(held), most.min(held).max(second)];
        let best = self.voters().map(&holds).fold(Default::default(), keep_best);
        holds(self.leader).min(best[self.acks_needed() - 1])
    }

    /// How many more members may crash at once, whichever they are, beside those that are `lost`.
    pub fn crashes_survived(&self, lost: impl Fn(Peer) -> bool) -> usize {
        let lost_voters = self.voters().filter(|it| lost(*it)).count();
        // The fewest crashes that lose an entry are the leader's and those of the voters that acked it.
        let fatal =
            usize::from(!lost(self.leader)) + self.acks_needed().saturating_sub(lost_voters);
        fatal.saturating_sub(1)
    }

    /// Whether a takeover would find every committed entry, if the members that are `lost` were.
    pub fn survives(&self, lost: impl Fn(Peer) -> bool) -> bool {
        self.is_covered_by(|member| !lost(member))
    }

    /// Whether the members that have `kept` their logs hold every committed entry between them.
    pub fn is_covered_by(&self, kept: impl Fn(Peer) -> bool) -> bool {
        kept(self.leader) || self.voters().filter(|it| !kept(*it)).count() < self.acks_needed()
    }
}

/// A follower in the leader's failure domain is a learner, unless it is the only such one of three.
/// Two acks of those three still include another domain's.
fn learners_among(
    followers: &[Peer],
    is_far: &impl Fn(Peer) -> bool,
) -> impl Iterator<Item = Peer> {
    let near = followers.iter().copied().filter(|it| !is_far(*it));
    let all_vote = followers.len() == 3 && near.clone().count() == 1;
    near.filter(move |_| !all_vote)
}

impl Placement {
    /// Any number of servers may be unaware of a loss, since the operator has stopped them.
    pub const ABSENT_ARE_STOPPED: u32 = u32::MAX;

    /// The candidate's claim if there is one, and otherwise the one that made the leader.
    pub fn latest_claim(&self) -> Option<Claim> {
        self.claim.or(self
            .active
            .as_ref()
            .map(|replica_set| Claim { epoch: replica_set.epoch, by: replica_set.leader }))
    }

    /// Whether its leader's epoch is this one, or an earlier one.
    pub fn was_led_as_of(&self, epoch: Epoch) -> bool {
        self.active.as_ref().is_some_and(|it| it.epoch <= epoch)
    }

    /// The candidate, if it is one of the followers. It may lead before it is named.
    pub fn heir(&self) -> Option<Peer> {
        let followers = &self.active.as_ref()?.followers;
        self.claim.map(|claim| claim.by).filter(|candidate| followers.contains(candidate))
    }

    /// Who may be confirming: the leader, and each follower that may lead without being named. A
    /// claim erases the one that it displaces, whose maker may not have heard of that.
    pub fn possible_leaders(&self) -> impl Iterator<Item = Peer> + '_ {
        self.active.iter().flat_map(move |set| {
            let may_act = move |follower: &Peer| {
                self.claim.is_some_and(|it| it.by == *follower || it.epoch.0 > set.epoch.0 + 1)
            };
            std::iter::once(set.leader).chain(set.followers.iter().copied().filter(may_act))
        })
    }

    /// What an operator writes before restoring a backup. The shard's clients are told of the new
    /// era, but a takeover needs its proof as ever, so players who are not in the backup are safe.
    pub fn in_era(&self, era: Era) -> Placement {
        if era <= self.last_loss {
            return self.clone();
        }
        // A start from seals may have taken that era meanwhile.
        let era = era.max(Era(self.era.0 + 1));
        Placement { era, last_loss: era, ..self.clone() }
    }

    /// What an operator writes to accept a loss: the shard moves to a new era, with whatever
    /// replica can be found, and all its clients are told.
    pub fn with_loss_accepted(&self, unix_s: u64, may_be_unaware: u32) -> Option<Placement> {
        let resumed = self.resumed(unix_s, may_be_unaware)?;
        Some(Placement { last_loss: resumed.era, salvaged_in: resumed.era, ..resumed })
    }

    /// What an operator writes to say that the disks are the latest. The shard goes on from them in
    /// a new era that is no loss, provided that they can hold all that was committed.
    pub fn resumed(&self, unix_s: u64, may_be_unaware: u32) -> Option<Placement> {
        let era = self.era.next(unix_s)?;
        Some(Placement {
            era,
            resumed_in: era,
            loss_accepted: true,
            may_be_unaware,
            ..self.clone()
        })
    }

    /// A replica from before this era may hold what no other does, so it is never deleted.
    pub fn keeps_replicas_before(&self) -> Era {
        self.last_loss.max(self.resumed_in)
    }

    /// Whether the next takeover may go on from whatever replica it finds.
    pub fn is_salvaging(&self) -> bool {
        self.loss_accepted && self.last_loss == self.era
    }

    /// What names `replica_set`. It ends any claim, and uses up an operator's word.
    pub fn led_by(&self, replica_set: ReplicaSet) -> Placement {
        let active = Some(replica_set);
        Placement { active, claim: None, loss_accepted: false, may_be_unaware: 0, ..self.clone() }
    }
}

impl std::fmt::Display for WorkerId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.server.0, self.index)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_era_in_a_record_without_its_last_loss_was_a_loss() {
        let old = r#"{"active":null,"claim":null,"era":7,"loss_accepted":true,"may_be_unaware":1}"#;
        let placement: Placement = serde_json::from_str(old).unwrap();
        assert!(placement.is_salvaging() && placement.last_loss == Era(7));
        let resumed = serde_json::to_string(&Placement::default().resumed(0, 1).unwrap()).unwrap();
        assert_eq!(serde_json::from_str::<Placement>(&resumed).unwrap().last_loss, Era(0));
    }

    /// Server 0 leads. Bit `n` of `near` says whether server `n` is in its failure domain.
    fn led_by_zero(followers: u16, near: u8) -> Option<ReplicaSet> {
        let peer = |server| Peer {
            worker: WorkerId { server: ServerId(server), index: 0 },
            incarnation: Incarnation(1),
        };
        ReplicaSet::new((Epoch(1), peer(0)), (1..=followers).map(peer).collect(), among(!near))
    }

    fn among(servers: u8) -> impl Fn(Peer) -> bool {
        move |peer| servers & (1 << peer.worker.server.0) != 0
    }

    #[test]
    fn every_commit_meets_every_recovery_and_leaves_the_leaders_domain() {
        for (followers, near) in
            (1..=3).flat_map(|it| (1..16).step_by(2).map(move |near| (it, near)))
        {
            let Some(set) = led_by_zero(followers, near) else { continue };
            for holders in (0..16).filter(|it| set.committed(among(*it))) {
                assert!(set.members().any(among(holders & !near)), "{set:?}");
                let mut recoveries = (0..16).filter(|it| set.is_covered_by(among(*it)));
                assert!(recoveries.all(|heard| heard & holders != 0), "{set:?}");
            }
            assert!(set.survives(among(near)), "{set:?}");
        }
    }

    #[test]
    fn three_voters_survive_any_two_crashes_and_fewer_survive_one() {
        for (followers, near, survived) in [(1, 1, 1), (2, 1, 1), (3, 1, 2), (3, 3, 2), (3, 7, 1)] {
            let set = led_by_zero(followers, near).unwrap();
            assert_eq!(set.crashes_survived(|_| false), survived);
            for lost in (0..16).filter(|it| set.survives(among(*it))) {
                let fatal = (0..16u8).filter(|more| !set.survives(among(lost | more)));
                let fewest = fatal.map(u8::count_ones).min().unwrap() as usize;
                assert_eq!(set.crashes_survived(among(lost)), fewest - 1, "{set:?}, {lost:b}");
            }
        }
    }

    #[test]
    fn relays_get_equal_crowds_from_few_shards() {
        for (shards, relays) in [(1_600, 150), (16, 5), (4, 50), (256, 1)] {
            let cluster = Cluster {
                id: 1,
                shard_key: [7; 16],
                shards,
                game: Identity::default(),
                world_seed: 1,
            };
            let mut crowds = vec![Vec::new(); relays];
            for session in (0..1_000 * relays as u64).map(SessionId) {
                crowds[cluster.relay_of(session, relays)].push(cluster.shard_of(session));
            }
            for crowd in crowds {
                assert!((850..1_150).contains(&crowd.len()), "{} at one relay", crowd.len());
                assert!(BTreeSet::from_iter(crowd).len() <= usize::from(shards) / relays + 2);
            }
        }
    }
}
