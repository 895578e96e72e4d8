//! From a granted claim to ownership: fence the old crew, pull the most advanced copy, seed new
//! followers with it, and have the coordinator name the new crew. No step relies on a clock.
//!
//! Once an operator has accepted a loss, the claimant needs no proof. It asks every worker that it
//! can reach instead, and the best copy among them begins a new lineage.

use std::time::Duration;

use surefoot_game::{Game, Time};

use super::intake::Intake;
use super::proof::Testimony;
use super::stream::Stream;
use super::{Role, Shard};
use crate::context::{Context, elapsed};
use crate::copy::ShardCopy;
use crate::copy::entry::Entry;
use crate::copy::log::Position;
use crate::disk::Lineage;
use crate::map::{Crew, Member, Peer, Placement};
use crate::outbox::Outbox;
use crate::peer::message::{Evidence, Word};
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
    /// Whether the old owner took part.
    pub willing: bool,
}

enum Stage {
    Fencing(Testimony),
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
        Takeover { stage: Stage::Fencing(Testimony::default()), asked_at: Time(0), willing: false }
    }

    pub fn pulls_from(&self, peer: Peer) -> bool {
        matches!(self.stage, Stage::Pulling { from, .. } if from == peer)
    }

    pub fn is_seeding(&self) -> bool {
        matches!(self.stage, Stage::Seeding { .. })
    }
}

impl<G: Game> Shard<G> {
    /// Whether this worker is taking the shard over, and has found all that was saved.
    pub fn has_proof(&self) -> bool {
        matches!(&self.role, Role::Claiming(it) if !matches!(it.stage, Stage::Fencing(_)))
    }

    pub(super) fn handle_fenced(&mut self, from: Peer, evidence: Evidence) {
        if let Role::Claiming(takeover) = &mut self.role {
            let crew = self.placement.active.as_ref();
            takeover.willing |= crew.is_some_and(|crew| crew.owner == from);
            if let Stage::Fencing(testimony) = &mut takeover.stage {
                testimony.add(from, evidence);
            }
        }
    }

    /// Goes as far as it can. Called in every pass, because players are waiting.
    pub(super) fn take_over(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        let mine = self.evidence();
        let is_copying = self.is_copying();
        let Role::Claiming(takeover) = &mut self.role else { return };
        let repeat = elapsed(&mut takeover.asked_at, cx.now, REPEAT_EVERY);
        let loss_accepted = self.placement.loss_accepted;
        match &mut takeover.stage {
            Stage::Fencing(testimony) => {
                testimony.add(cx.me, mine);
                let awaited = if loss_accepted { yet_to_answer(cx, testimony) } else { Vec::new() };
                let salvage = loss_accepted && awaited.is_empty();
                if salvage || testimony.covers(self.placement.active.as_ref()) {
                    match testimony.best().filter(|(best, _)| Some(*best) > mine.position) {
                        Some((until, from)) => {
                            takeover.stage = Stage::Pulling { from, until };
                            self.intake = Some(Intake::new(cx.now, from));
                            self.say(cx, from, Word::Pull);
                        }
                        None => self.begin_epoch(cx),
                    }
                } else if repeat && loss_accepted {
                    awaited.into_iter().for_each(|peer| self.say(cx, peer, Word::Fence));
                } else if repeat {
                    self.ask_crew(cx, self.promised, Word::Fence);
                }
            }
            Stage::Pulling { until, .. } if mine.position >= Some(*until) => self.begin_epoch(cx),
            &mut Stage::Pulling { from, .. } => {
                // A second source in one epoch could mix two histories, so start another epoch.
                if self.intake.as_ref().is_none_or(|it| cx.now - it.heard_at > PULL_PATIENCE) {
                    self.propose_claim(cx, out);
                } else if repeat {
                    self.say(cx, from, Word::Pull);
                }
            }
            Stage::Seeding { .. } => self.seed(cx, repeat, out),
        }
        // With no proof to gather, any heir could displace us, and would have to copy it all again.
        if repeat && loss_accepted && is_copying {
            self.ask_crew(cx, self.promised, Word::Copying);
            if let Some(drawn) = self.drawn_to_salvage(cx) {
                self.say(cx, drawn, Word::Copying);
            }
        }
    }

    fn begin_epoch(&mut self, cx: &mut Context<G>) {
        let Role::Claiming(takeover) = &mut self.role else { return };
        takeover.stage = Stage::Seeding { first_ready_at: None };
        self.intake = None;
        // An empty copy must not inherit a vault that an earlier loss left on this disk.
        let lineage = Lineage(if self.placement.loss_accepted { self.promised.0 } else { 0 });
        let copy = self.copy.get_or_insert_with(|| ShardCopy::empty(cx, self.id, lineage));
        copy.record(cx, &Entry::Epoch(self.promised));
        if self.placement.loss_accepted {
            copy.begin_lineage(cx);
        }
        copy.record_clock(cx);
        // What is left of the old crew needs the least to catch up.
        for member in self.crew_as_it_runs_now(cx) {
            let can_follow =
                !cx.is_down(member) && cx.fleet.condition(member) != Condition::DiskTrouble;
            if member.worker.server != cx.me.worker.server && can_follow {
                self.streams.push(Stream::new(cx.now, member));
            }
        }
    }

    fn seed(&mut self, cx: &mut Context<G>, recruit: bool, out: &mut Outbox) {
        if recruit || self.streams.is_empty() {
            self.streams.retain(|stream| !cx.has_failed(stream));
            let asked: Vec<Peer> = self.streams.iter().map(|stream| stream.to).collect();
            let end = self.evidence().position.unwrap_or_default().offset;
            let is_slow = asked.len() < MAX_SEEDED
                && cx.now - self.promised_at >= SEED_PATIENCE * asked.len() as u32
                && !self.streams.iter().any(|stream| stream.saved == end || stream.is_copying());
            if is_slow {
                self.streams.extend(cx.recruit(&asked).map(|peer| Stream::new(cx.now, peer)));
            }
            // If we are named and never hear of it, this is how our followers can tell.
            self.streams.iter().for_each(|stream| self.say(cx, stream.to, Word::Fence));
        }
        let (Role::Claiming(takeover), Some(copy)) = (&mut self.role, &mut self.copy) else {
            return;
        };
        let Stage::Seeding { first_ready_at } = &mut takeover.stage else { return };
        let ready = self.streams.iter().filter(|stream| stream.saved == copy.log.end());
        let followers: Vec<Peer> =
            ready.map(|stream| stream.to).take(cx.settings.followers.into()).collect();
        let settled = copy.settle(cx);
        if !settled || followers.is_empty() || copy.saved(cx) < copy.log.end() {
            return;
        }
        let waited = cx.now - *first_ready_at.get_or_insert(cx.now);
        if followers.len() == self.streams.len() || waited >= STRAGGLER {
            let active = Some(Crew { epoch: self.promised, owner: cx.me, followers });
            let era = self.placement.era;
            self.propose(cx.now, Placement { active, claim: None, era, loss_accepted: false }, out);
        }
    }
}

/// The workers that can be reached and have not said what they hold. One that left the crew long
/// ago may have the only copy.
fn yet_to_answer<G: Game>(cx: &mut Context<G>, testimony: &Testimony) -> Vec<Peer> {
    let everyone = cx.fleet.members().flat_map(Member::peers).map(|(peer, _)| peer);
    let mut silent: Vec<Peer> = everyone.filter(|peer| !testimony.has_heard(*peer)).collect();
    silent.retain(|peer| !cx.is_down(*peer));
    silent
}
