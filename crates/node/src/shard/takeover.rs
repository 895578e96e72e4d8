//! From a granted claim to leadership: fence the old replica set, pull the most advanced replica,
//! seed new followers with it, and have the coordinator name the new replica set. No step relies on
//! a clock.
//!
//! Once an operator has accepted a loss, the candidate needs no proof. It asks every worker that it
//! can reach instead, and the best replica among them begins a new lineage.

use std::time::Duration;

use surefoot_game::{Game, Time};

use super::progress::Progress;
use super::proof::RecoveryQuorum;
use super::receiver::LogReceiver;
use super::{Role, Shard};
use crate::context::{Context, elapsed};
use crate::disk::Lineage;
use crate::map::{Member, Peer, Placement, ReplicaSet};
use crate::outbox::Outbox;
use crate::peer::message::{FenceReply, Message};
use crate::replica::Replica;
use crate::replica::entry::Entry;
use crate::replica::log::Position;
use crate::status::Condition;

const REPEAT_EVERY: Duration = Duration::from_millis(15);
/// A source that is silent for this long is given up.
const PULL_PATIENCE: Duration = Duration::from_millis(600);
/// How long the first follower to be ready waits for the second, which saves a later change.
const STRAGGLER: Duration = Duration::from_millis(4);
/// Players are waiting, so a slow follower is not waited out: another is asked as well.
const SEED_PATIENCE: Duration = Duration::from_millis(80);
const MAX_SEEDED: usize = 3;

pub(crate) struct Takeover {
    stage: Stage,
    asked_at: Time,
    /// Whether the old leader took part.
    pub willing: bool,
}

enum Stage {
    Fencing(RecoveryQuorum),
    Pulling {
        from: Peer,
        until: Position,
    },
    /// The log ends with our epoch's first entries.
    Seeding {
        first_ready_at: Option<Time>,
    },
}

impl Takeover {
    pub fn new() -> Takeover {
        Takeover {
            stage: Stage::Fencing(RecoveryQuorum::default()),
            asked_at: Time(0),
            willing: false,
        }
    }

    pub fn pulls_from(&self, peer: Peer) -> bool {
        matches!(self.stage, Stage::Pulling { from, .. } if from == peer)
    }

    pub fn is_seeding(&self) -> bool {
        matches!(self.stage, Stage::Seeding { .. })
    }
}

impl<G: Game> Shard<G> {
    /// Whether this worker is taking the shard over, and has found all that was committed.
    pub fn has_proof(&self) -> bool {
        matches!(&self.role, Role::Candidate(it) if !matches!(it.stage, Stage::Fencing(_)))
    }

    pub(super) fn handle_fenced(&mut self, from: Peer, fence_reply: FenceReply) {
        if let Role::Candidate(takeover) = &mut self.role {
            let replica_set = self.placement.active.as_ref();
            takeover.willing |= replica_set.is_some_and(|replica_set| replica_set.leader == from);
            if let Stage::Fencing(quorum) = &mut takeover.stage {
                quorum.add(from, fence_reply);
            }
        }
    }

    /// Goes as far as it can. Called in every pass, because players are waiting.
    pub(super) fn take_over(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        let mine = self.fence_reply();
        let is_transferring = self.is_transferring();
        let Role::Candidate(takeover) = &mut self.role else { return };
        let repeat = elapsed(&mut takeover.asked_at, cx.now, REPEAT_EVERY);
        let loss_accepted = self.placement.loss_accepted;
        match &mut takeover.stage {
            Stage::Fencing(quorum) => {
                quorum.add(cx.me, mine);
                let awaited = if loss_accepted { yet_to_answer(cx, quorum) } else { Vec::new() };
                let salvage = loss_accepted && awaited.is_empty();
                if salvage || quorum.covers(self.placement.active.as_ref()) {
                    match quorum.best().filter(|(best, _)| Some(*best) > mine.position) {
                        Some((until, from)) => {
                            takeover.stage = Stage::Pulling { from, until };
                            self.receiver = Some(LogReceiver::new(cx.now, from));
                            self.say(cx, from, Message::Pull);
                        }
                        None => self.begin_epoch(cx),
                    }
                } else if repeat && loss_accepted {
                    awaited.into_iter().for_each(|peer| self.say(cx, peer, Message::Fence));
                } else if repeat {
                    self.ask_replica_set(cx, self.promised, Message::Fence);
                }
            }
            Stage::Pulling { until, .. } if mine.position >= Some(*until) => self.begin_epoch(cx),
            &mut Stage::Pulling { from, .. } => {
                // A second source in one epoch could mix two histories, so start another epoch.
                if self.receiver.as_ref().is_none_or(|it| cx.now - it.heard_at > PULL_PATIENCE) {
                    self.propose_claim(cx, out);
                } else if repeat {
                    self.say(cx, from, Message::Pull);
                }
            }
            Stage::Seeding { .. } => self.seed(cx, repeat, out),
        }
        // With no proof to gather, any preferred successor could displace us, and would have to
        // copy it all again.
        if repeat && loss_accepted && is_transferring {
            self.ask_replica_set(cx, self.promised, Message::Copying);
            if let Some(drawn) = self.drawn_to_salvage(cx) {
                self.say(cx, drawn, Message::Copying);
            }
        }
    }

    fn begin_epoch(&mut self, cx: &mut Context<G>) {
        let Role::Candidate(takeover) = &mut self.role else { return };
        takeover.stage = Stage::Seeding { first_ready_at: None };
        self.receiver = None;
        // An empty replica must not inherit a cold store that an earlier loss left on this disk.
        let lineage = Lineage(if self.placement.loss_accepted { self.promised.0 } else { 0 });
        let replica = self.replica.get_or_insert_with(|| Replica::empty(cx, self.id, lineage));
        replica.record(cx, &Entry::Epoch(self.promised));
        if self.placement.loss_accepted {
            replica.begin_lineage(cx);
        }
        replica.record_clock(cx);
        // What is left of the old replica set needs the least to catch up.
        for member in self.replica_set_as_it_runs_now(cx) {
            let can_follow =
                !cx.is_down(member) && cx.fleet.condition(member) != Condition::DiskTrouble;
            if member.worker.server != cx.me.worker.server && can_follow {
                self.progress.push(Progress::new(cx.now, member));
            }
        }
    }

    fn seed(&mut self, cx: &mut Context<G>, recruit: bool, out: &mut Outbox) {
        if recruit || self.progress.is_empty() {
            self.progress.retain(|progress| !cx.has_failed(progress));
            let asked: Vec<Peer> = self.progress.iter().map(|progress| progress.to).collect();
            let end = self.fence_reply().position.unwrap_or_default().offset;
            let is_slow = asked.len() < MAX_SEEDED
                && cx.now - self.promised_at >= SEED_PATIENCE * asked.len() as u32
                && !self
                    .progress
                    .iter()
                    .any(|progress| progress.durable == end || progress.is_transferring());
            if is_slow {
                self.progress.extend(cx.recruit(&asked).map(|peer| Progress::new(cx.now, peer)));
            }
            // If we are named and never hear of it, this is how our followers can tell.
            self.progress.iter().for_each(|progress| self.say(cx, progress.to, Message::Fence));
        }
        let (Role::Candidate(takeover), Some(replica)) = (&mut self.role, &mut self.replica) else {
            return;
        };
        let Stage::Seeding { first_ready_at } = &mut takeover.stage else { return };
        let ready = self.progress.iter().filter(|progress| progress.durable == replica.log.end());
        let followers: Vec<Peer> =
            ready.map(|progress| progress.to).take(cx.settings.followers.into()).collect();
        let is_current = replica.apply_deferred(cx);
        if !is_current || followers.is_empty() || replica.durable(cx) < replica.log.end() {
            return;
        }
        let waited = cx.now - *first_ready_at.get_or_insert(cx.now);
        if followers.len() == self.progress.len() || waited >= STRAGGLER {
            let active = Some(ReplicaSet { epoch: self.promised, leader: cx.me, followers });
            let era = self.placement.era;
            self.propose(cx.now, Placement { active, claim: None, era, loss_accepted: false }, out);
        }
    }
}

/// The workers that can be reached and have not said what they hold. One that left the replica set
/// long ago may have the only replica.
fn yet_to_answer<G: Game>(cx: &mut Context<G>, quorum: &RecoveryQuorum) -> Vec<Peer> {
    let everyone = cx.fleet.members().flat_map(Member::peers).map(|(peer, _)| peer);
    let mut silent: Vec<Peer> = everyone.filter(|peer| !quorum.has_heard(*peer)).collect();
    silent.retain(|peer| !cx.is_down(*peer));
    silent
}
