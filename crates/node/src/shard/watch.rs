//! A replica that does not lead: watching the leader, and deciding when to claim its place.
//!
//! Nothing here is needed for safety. Its job is to claim soon, once, and only when the takeover
//! can finish, so that one bad link or one deaf server deposes nobody.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::Epoch;

use super::proof::RecoveryQuorum;
use super::{Role, Shard};
use crate::context::{Context, elapsed};
use crate::map::{Claim, Peer, Placement};
use crate::outbox::Outbox;
use crate::peer::message::{FenceReply, Message};
use crate::status::Condition;

/// Each replica waits this much longer than the one before it in the replica set.
const TURN: Duration = Duration::from_millis(120);
const PRE_VOTE_EVERY: Duration = Duration::from_millis(20);
/// A yes is believed for this long.
const PRE_VOTE_LIFE: Duration = Duration::from_millis(500);
/// A candidate that is alive but takes longer than this may have lost the coordinator.
const CLAIM_PATIENCE: Duration = Duration::from_millis(1_200);
/// A leader that has not heard for this long that it is one may have lost the coordinator too.
const UNAWARE_PATIENCE: Duration = Duration::from_millis(500);
const ASK_TO_DROP_EVERY: Duration = Duration::from_secs(1);
/// How long an accepted offer counts towards this worker's load before its claim is seen.
const OFFER_LIFE: Duration = Duration::from_millis(300);
/// The longest that a claim is put off, to get ready for it.
const PREPARE_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Watch {
    lost_leader_at: Option<Time>,
    /// The first and last time that the leader in our map spoke as a candidate.
    leader_unaware: Option<(Time, Time)>,
    granted: RecoveryQuorum,
    granted_since: Time,
    pre_vote_at: Time,
    asked_to_drop_at: Time,
    offer_accepted_at: Option<Time>,
}

impl Watch {
    fn leader_is_stuck(&self, now: Time) -> bool {
        self.leader_unaware
            .is_some_and(|(first, last)| last - first > UNAWARE_PATIENCE && now - last < TURN)
    }

    pub fn expects_shard(&self, now: Time) -> bool {
        self.offer_accepted_at.is_some_and(|at| now - at < OFFER_LIFE)
    }
}

impl<G: Game> Shard<G> {
    pub(super) fn watch(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        let turn = self.turn(cx);
        let lost = turn.is_some() && self.leader_is_lost(cx);
        let Role::Follower(watch) = &mut self.role else { return };
        let Some(turn) = turn.filter(|_| lost) else {
            watch.lost_leader_at = None;
            return self.ask_to_drop_if_spare(cx);
        };
        if watch.lost_leader_at.is_none() || cx.now - watch.granted_since > PRE_VOTE_LIFE {
            (watch.granted, watch.granted_since) = (RecoveryQuorum::default(), cx.now);
        }
        let waited = cx.now - *watch.lost_leader_at.get_or_insert(cx.now);
        let turn = match cx.load.condition {
            Condition::Fit => turn,
            Condition::Draining
            | Condition::CutOffFromPlayers
            | Condition::Limping
            | Condition::DiskOnProbation => turn + 3,
            Condition::DiskTrouble | Condition::CutOffFromPeers | Condition::Down => return,
        };
        if waited >= TURN * turn && elapsed(&mut watch.pre_vote_at, cx.now, PRE_VOTE_EVERY) {
            self.ask_replica_set(cx, self.leader_epoch(), Message::PreVote);
            self.handle_pre_vote_granted(cx, cx.me, self.fence_reply(), out);
        }
    }

    /// This worker's place in the order of succession, if it has one.
    fn turn(&self, cx: &Context<G>) -> Option<u32> {
        let Some(replica_set) = &self.placement.active else {
            let drawn = cx.fleet.drawn_for(self.id, cx.settings.founding_servers);
            return (drawn == Some(cx.me)).then_some(2);
        };
        let successors = replica_set.followers.iter().chain([&replica_set.leader]);
        let turn = (0..).zip(successors).find(|(_, successor)| successor.worker == cx.me.worker);
        turn.map(|(turn, _)| turn).or((self.drawn_to_salvage(cx) == Some(cx.me)).then_some(4))
    }

    /// Who claims the shard after an accepted loss, if nobody of its replica set does.
    pub(super) fn drawn_to_salvage(&self, cx: &Context<G>) -> Option<Peer> {
        self.placement.loss_accepted.then(|| cx.fleet.drawn_for(self.id, 2))?
    }

    /// Whether a snapshot is on its way to this worker or from it.
    pub(super) fn is_transferring(&self) -> bool {
        self.progress.iter().any(|progress| progress.is_transferring())
            || self.receiver.as_ref().is_some_and(|receiver| receiver.is_transferring())
    }

    fn leader_epoch(&self) -> Epoch {
        self.placement.latest_claim().map_or(Epoch(0), |claim| claim.epoch)
    }

    fn leader_is_lost(&self, cx: &mut Context<G>) -> bool {
        let Some(claim) = self.placement.latest_claim() else { return true };
        let claim_is_stuck = self.placement.claim.is_some()
            && (cx.now - self.promised_at > CLAIM_PATIENCE && !self.is_transferring()
                || cx.fleet.condition(claim.by) == Condition::DiskTrouble);
        // Two replicas with a bad link between them would take the claim from each other for ever.
        // So a claim that has displaced another stands, while third parties still hear its maker.
        let last_active =
            self.placement.active.as_ref().map_or(0, |replica_set| replica_set.epoch.0);
        let is_rematch =
            claim.epoch.0 - last_active > 1 && cx.fleet.condition(claim.by) != Condition::Down;
        let leader_is_stuck =
            matches!(&self.role, Role::Follower(it) if it.leader_is_stuck(cx.now));
        cx.is_down(claim.by) && !is_rematch || claim_is_stuck || leader_is_stuck
    }

    pub(super) fn handle_fence(&mut self, cx: &mut Context<G>, from: Peer) {
        let is_named = self.placement.active.as_ref().is_some_and(|it| it.epoch == self.promised);
        if let (Role::Follower(watch), true) = (&mut self.role, is_named) {
            watch.leader_unaware.get_or_insert((cx.now, cx.now)).1 = cx.now;
        }
        self.say(cx, from, Message::Fenced(self.fence_reply()));
    }

    pub(super) fn handle_pre_vote(&mut self, cx: &mut Context<G>, from: Peer, epoch: Epoch) {
        if matches!(self.role, Role::Follower(_)) && self.leader_is_lost(cx)
            || matches!(self.role, Role::Candidate(_)) && cx.now - self.promised_at > CLAIM_PATIENCE
        {
            cx.send(from, self.id, epoch, Message::PreVoteGranted(self.fence_reply()));
        }
    }

    pub(super) fn handle_pre_vote_granted(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        fence_reply: FenceReply,
        out: &mut Outbox,
    ) {
        let Role::Follower(watch) = &mut self.role else { return };
        watch.granted.add(from, fence_reply);
        let could_finish =
            self.placement.loss_accepted || watch.granted.covers(self.placement.active.as_ref());
        // A sole follower needs nobody's word, so it must at least show that it is not the one
        // who is cut off.
        let connected = cx.links.isolation(cx.now) < TURN * 2;
        if watch.lost_leader_at.is_some() && could_finish && connected {
            self.propose_claim(cx, out);
        }
    }

    pub(super) fn handle_offer(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        (weight, donor_weight): (u32, Option<u32>),
        out: &mut Outbox,
    ) {
        let is_current =
            self.placement.latest_claim() == Some(Claim { epoch: self.promised, by: from });
        let Role::Follower(watch) = &mut self.role else { return };
        if !watch.expects_shard(cx.now) {
            // Many leaders may have picked us from the same stale gossip. Only we know our load.
            let after = cx.weight.saturating_add(weight);
            let is_able = cx.load.condition == Condition::Fit
                || cx.load.condition == Condition::DiskOnProbation && donor_weight.is_none();
            if !is_able || donor_weight.is_some_and(|it| after >= it || cx.has_slow_links) {
                return self.say(cx, from, Message::TransferDeclined);
            }
            (cx.weight, watch.offer_accepted_at) = (after, Some(cx.now));
        }
        // A leader that can serve does so until we claim, so our deferred steps are better made
        // now.
        let is_overdue = watch.offer_accepted_at.is_some_and(|at| cx.now - at > PREPARE_FOR);
        let is_ready = self.replica.as_mut().is_none_or(|replica| replica.apply_deferred(cx));
        if is_current && (is_ready || is_overdue) {
            self.propose_claim(cx, out);
        }
    }

    pub(super) fn propose_claim(&mut self, cx: &Context<G>, out: &mut Outbox) {
        let claim = Claim { epoch: Epoch(self.leader_epoch().0.saturating_add(1)), by: cx.me };
        self.propose(cx.now, Placement { claim: Some(claim), ..self.placement.clone() }, out);
    }

    /// A replica goes only on its leader's word. Our own map could be too old to show that we
    /// count.
    fn ask_to_drop_if_spare(&mut self, cx: &mut Context<G>) {
        let (Role::Follower(watch), Some(replica_set)) = (&mut self.role, &self.placement.active)
        else {
            return;
        };
        if self.replica.is_some()
            && replica_set.members().all(|member| member.worker != cx.me.worker)
            && self
                .receiver
                .as_ref()
                .is_none_or(|receiver| cx.now - receiver.heard_at > ASK_TO_DROP_EVERY)
            && elapsed(&mut watch.asked_to_drop_at, cx.now, ASK_TO_DROP_EVERY)
        {
            cx.send(replica_set.leader, self.id, replica_set.epoch, Message::MayDropReplica);
        }
    }
}
