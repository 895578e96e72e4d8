//! Changing a shard's followers while play goes on, and offering the shard to a successor.
//!
//! A takeover trusts the followers that the coordinator names. So whichever set it names, at any
//! moment, one of them must hold each committed entry.

use std::time::Duration;

use surefoot_game::{Game, Time};

use super::Serving;
use crate::context::elapsed;
use crate::fleet::balance::shard_weight;
use crate::map::{Peer, Placement, Proposal, ReplicaSet};
use crate::peer::message::Message;
use crate::shard::PROPOSE_EVERY;
use crate::shard::progress::Progress;
use crate::status::Condition;

const OFFER_EVERY: Duration = Duration::from_millis(30);
/// A successor that is ready but does not claim within this is given up.
const OFFER_FOR: Duration = Duration::from_secs(1);
/// If a change has not landed after this long, we may be the only one without the coordinator.
const CHANGE_PATIENCE: Duration = Duration::from_secs(2);

/// Where the planner would like the shard to be.
pub(crate) struct TargetPlacement {
    /// The preferred successor first. A named follower that is not among these stays until they
    /// have caught up.
    pub followers: Vec<Peer>,
    pub handover: Option<Handover>,
}

pub(crate) struct Handover {
    pub peer: Peer,
    first_offered_at: Option<Time>,
    offered_at: Time,
}

/// New followers that the coordinator may name at any moment, once they have been proposed.
pub(super) struct ReplicaSetChange {
    followers: Vec<Peer>,
    planned_at: Time,
    proposed_at: Time,
}

impl TargetPlacement {
    pub(super) fn keeping(followers: impl Iterator<Item = Peer>) -> TargetPlacement {
        TargetPlacement { followers: followers.collect(), handover: None }
    }

    /// The successor becomes the preferred successor first, so that it has the shard before it
    /// takes it over.
    pub fn hand_over_to(&mut self, peer: Peer) {
        self.followers.retain(|follower| follower.worker.server != peer.worker.server);
        self.followers.insert(0, peer);
        self.handover = Some(Handover { peer, first_offered_at: None, offered_at: Time(0) });
    }

    pub(super) fn declined_by(&mut self, peer: Peer) {
        self.handover.take_if(|handover| handover.peer == peer);
    }
}

impl<'a, G: Game> Serving<'a, G> {
    #[inline]
    fn named(&self) -> &'a [Peer] {
        self.placement.active.as_ref().map_or(&[], |replica_set| &replica_set.followers)
    }

    /// How far the furthest of `followers` has committed the log.
    #[inline]
    fn durable_on_one_of(&self, followers: &[Peer]) -> u64 {
        let theirs = self.progress.iter().filter(|progress| followers.contains(&progress.to));
        theirs.map(|progress| progress.durable).max().unwrap_or(0)
    }

    /// While a change is pending, an entry needs a follower of the old set and one of the new.
    #[inline]
    pub(super) fn durable_on_a_follower(&self) -> u64 {
        let by_named = self.durable_on_one_of(self.named());
        let pending = self.leader.replica_set_change.as_ref();
        pending.map_or(by_named, |change| by_named.min(self.durable_on_one_of(&change.followers)))
    }

    /// Whether any incarnation of this worker is a follower, or may become one.
    pub(super) fn needs(&self, peer: Peer) -> bool {
        let streamed = self.progress.iter().map(|progress| &progress.to);
        self.named().iter().chain(streamed).any(|other| other.worker == peer.worker)
    }

    pub fn tend_replica_set(&mut self) {
        let mut failed = Vec::new();
        for progress in self.progress.iter() {
            if self.cx.has_failed(progress) {
                failed.push(progress.to);
            }
        }
        self.refill_target(&failed);
        self.match_progress();
        // One that was never proposed can be dropped. One that was may land at any time.
        self.leader.replica_set_change.take_if(|change| {
            change.proposed_at == Time(0) && change.followers.iter().any(|it| failed.contains(it))
        });
        if self.leader.replica_set_change.is_none() {
            self.plan_change(&failed);
        }
        self.propose_change();
        self.offer();
        self.leader.committed_earlier = self.leader.committed;
    }

    fn refill_target(&mut self, failed: &[Peer]) {
        let (named, wanted) = (self.named(), usize::from(self.cx.settings.followers));
        let TargetPlacement { followers, handover } = &mut self.leader.target;
        followers.retain(|follower| !failed.contains(follower));
        handover.take_if(|handover| !followers.contains(&handover.peer));
        followers.truncate(wanted);
        while followers.len() < wanted {
            let is_free = |peer: &&Peer| {
                !failed.contains(peer)
                    && self.cx.fleet.condition(**peer) == Condition::Fit
                    && followers.iter().all(|other| other.worker.server != peer.worker.server)
            };
            let at_hand = named.iter().find(is_free).copied();
            let Some(peer) = at_hand.or_else(|| self.cx.recruit(followers)) else { break };
            followers.push(peer);
        }
    }

    /// Streams to exactly those who are named, proposed or wished for.
    fn match_progress(&mut self) {
        let proposed = self.leader.replica_set_change.iter().flat_map(|change| &change.followers);
        let all = self.named().iter().chain(proposed).chain(&self.leader.target.followers);
        self.progress.retain(|progress| all.clone().any(|peer| *peer == progress.to));
        for peer in all {
            if self.progress.iter().all(|progress| progress.to != *peer) {
                self.progress.push(Progress::new(self.cx.now, *peer));
            }
        }
    }

    fn is_caught_up(&self, peer: Peer) -> bool {
        self.durable_on_one_of(&[peer]) >= self.leader.committed_earlier
    }

    fn plan_change(&mut self, failed: &[Peer]) {
        let named = self.named();
        if named == self.leader.target.followers && !self.placement.loss_accepted {
            return;
        }
        let is_ready = |peer: &&Peer| named.contains(peer) || self.is_caught_up(**peer);
        let ready = self.leader.target.followers.iter().filter(is_ready);
        let all_ready = ready.clone().count() == self.leader.target.followers.len();
        let stays =
            |peer: &&Peer| !all_ready || self.cx.fleet.condition(**peer) != Condition::Draining;
        let mut followers: Vec<Peer> = Vec::new();
        for peer in ready.chain(named.iter().filter(stays)).filter(|peer| !failed.contains(peer)) {
            if followers.iter().all(|other| other.worker.server != peer.worker.server) {
                followers.push(*peer);
            }
        }
        followers.truncate(self.cx.settings.followers.into());
        // A new order alone can wait for the newcomer that it makes way for.
        let same_set =
            followers.len() == named.len() && named.iter().all(|it| followers.contains(it));
        let is_news = !same_set || followers == self.leader.target.followers;
        if !followers.is_empty() && (is_news || self.placement.loss_accepted) {
            self.leader.replica_set_change =
                Some(ReplicaSetChange { followers, planned_at: self.cx.now, proposed_at: Time(0) });
        }
    }

    fn propose_change(&mut self) {
        let Some(change) = &self.leader.replica_set_change else { return };
        // From now on the new set gets each entry before it counts as committed. What was committed
        // earlier may be only on a follower that is leaving.
        let is_safe = self.durable_on_one_of(&change.followers) >= self.leader.committed;
        if let Some(change) = self.leader.replica_set_change.as_mut().filter(|_| is_safe)
            && elapsed(&mut change.proposed_at, self.cx.now, PROPOSE_EVERY)
        {
            let (followers, planned_at) = (change.followers.clone(), change.planned_at);
            let active = Some(ReplicaSet { epoch: self.epoch, leader: self.cx.me, followers });
            let era = self.placement.era;
            let placement = Placement { active, claim: None, era, loss_accepted: false };
            self.out.proposals.push(Proposal {
                shard: self.shard,
                expected: self.version,
                placement,
            });
            if self.cx.now - planned_at > CHANGE_PATIENCE {
                self.offer_to_any_follower();
            }
        }
    }

    /// A successor writes its own claim, so this works without the coordinator.
    fn offer_to_any_follower(&mut self) {
        let weight = shard_weight(self.leader.playing());
        if let Some(successor) = self.named().iter().find(|peer| self.is_caught_up(**peer)) {
            self.cx.send(
                *successor,
                self.shard,
                self.epoch,
                Message::TransferLeadership { weight, donor_weight: None },
            );
        }
    }

    fn offer(&mut self) {
        let Some(peer) = self.leader.target.handover.as_ref().map(|it| it.peer) else { return };
        if !self.named().contains(&peer) || !self.is_caught_up(peer) {
            return;
        }
        let (now, weight) = (self.cx.now, shard_weight(self.leader.playing()));
        let Some(handover) = &mut self.leader.target.handover else { return };
        if now - *handover.first_offered_at.get_or_insert(now) > OFFER_FOR {
            self.leader.target.handover = None;
        } else if elapsed(&mut handover.offered_at, now, OFFER_EVERY) {
            let donor_weight = (self.cx.load.condition == Condition::Fit).then_some(self.cx.weight);
            self.cx.send(
                peer,
                self.shard,
                self.epoch,
                Message::TransferLeadership { weight, donor_weight },
            );
        }
    }
}
