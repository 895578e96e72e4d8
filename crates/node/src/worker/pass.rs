//! The end of a worker's pass: what runs by the clock, and what is sent.

use std::time::Duration;

use surefoot_game::{Game, TICK, Time};
use surefoot_wire::{ShardId, Slot};

use super::{Worker, replay_debt};
use crate::context::Context;
use crate::health::census::Census;
use crate::health::controller::Pass;
use crate::health::lateness::PassFacts;
use crate::io::budget::{LONG_REPLAY, StepBudget};
use crate::io::outbox::Outbox;
use crate::serve::input::player::OFFERS_CEASE_AFTER;
use crate::settings::Saved;
use crate::shard::Shard;
use crate::tuning::{FULL_PERCENT, INTERVAL};

/// How far the disk trails when replies do not wait for it.
const LAZY_WRITE_EVERY: Duration = Duration::from_millis(50);
/// A gap between passes longer than this means that the process was frozen or starved.
const PAUSE: Duration = Duration::from_millis(80);
/// No further checkpoint begins in a tick once those begun in it have this many sessions.
const CHECKPOINT_SESSIONS: usize = 128;

impl<G: Game> Worker<G> {
    /// Runs the timers that are due, sends the log and the acks, and releases committed replies.
    pub fn end_pass(&mut self, now: Time, mut pass: Pass, out: &mut Outbox) {
        self.cx.env.now = now;
        self.route_released(out);
        self.take_turns(out);
        let owed = &self.cx.budget.owed;
        pass.previous_took = pass.previous_took.saturating_sub(owed.spent_on_leavers());
        pass.backlogged |= owed.is_overdrawn(now);
        self.cx.vitals.note_pass(now, pass);
        let gap = now - std::mem::replace(&mut self.passed_at, now);
        if gap > PAUSE {
            self.excuse(gap);
        }
        let (fed_at, views) = &self.cx.env.view_servers;
        self.cx.env.has_view_servers = !views.is_empty() && now - *fed_at < OFFERS_CEASE_AFTER;
        self.cx.lease_check.note_pass(now, &self.cx.io.links, self.cx.gossip.view());
        if self.cx.lease_check.is_in_doubt() {
            self.resolve_doubt();
        }
        self.make_owed_steps(out);
        let is_tick = self.tick_timer.fire(now, TICK);
        if is_tick {
            self.run_timers(out);
        }
        if self.cx.renewal.is_awaited() {
            self.hurry_renewal();
        }
        let (most_steps, cx) = (self.steps_in(LONG_REPLAY), &mut self.cx);
        let steps = StepBudget::pace(gap, pass.backlogged, cx.vitals.reactions.awaits_spare_time);
        cx.budget.deferred_steps.renew(steps.min(most_steps), pass.previous_took);
        cx.budget.owed.end_pass(now);
        self.shards.end_pass(cx, out);
        note_lateness(cx, gap, pass);
        cx.replies.end_pass();
        if is_tick {
            self.shards.lull(cx);
        }
        cx.io.disk.end_pass();
        if cx.env.settings.saved == Saved::Disk || self.write_timer.fire(now, LAZY_WRITE_EVERY) {
            cx.io.disk.hurry();
        }
        cx.budget.copies.end_pass(gap);
        cx.env.guard.end_pass();
        cx.command_runs.end_pass(now);
        hand_to_carriers(cx, out);
        let manner = (cx.vitals.reactions.may_send_more, cx.vitals.holds_small_datagrams(now));
        cx.io.links.flush(now, manner, &cx.env.keys.peers, &mut out.to_peers);
    }

    /// The shards that it leads. The map may not say so yet, or any longer.
    pub fn led_shards(&self) -> Vec<ShardId> {
        self.shards.maybe_mine().filter(|it| it.is_leader()).map(|it| it.core.id).collect()
    }

    /// The quickest round trip to a peer, unless the worker has no CPU and bytes to spend on latency.
    /// One that is nearly full has none, so that admission measures only what its players need.
    pub fn round_trip_if_at_ease(&self) -> Option<Duration> {
        let Context { vitals, io, env, .. } = &self.cx;
        // A worker that admits everyone has no limit but its core.
        let has_room = vitals.load.sessions <= vitals.load.session_limit / 3 * 2
            && u32::from(vitals.load.busy_percent) <= FULL_PERCENT / 3 * 2;
        (vitals.reactions.is_calm && has_room).then(|| io.links.least_round_trip(env.now, PAUSE))
    }

    /// Whether every shard is dormant, so that no player depends on its timers.
    pub fn is_dormant(&self) -> bool {
        self.shards.awake().next().is_none()
    }

    #[cold]
    fn resolve_doubt(&mut self) {
        let now = self.cx.env.now;
        // The peers speak only of eras, so they cannot tell how a loss that we know of has ended.
        let is_given_up = |it: &Shard<G>| it.is_mine(now) && it.core.placement.loss_accepted;
        if self.leads_nothing() {
            self.cx.lease_check.dismiss();
        } else if !self.shards.awake().any(is_given_up) {
            self.cx.lease_check.ask_peers(now, &mut self.cx.io.links, self.cx.gossip.view());
        }
    }

    /// What went unanswered while this worker was not running is nobody else's fault.
    fn excuse(&mut self, gap: Duration) {
        let cx = &mut self.cx;
        cx.io.links.excuse(cx.env.now, gap);
        cx.gossip.excuse(cx.env.now, gap);
        cx.io.disk.excuse(cx.env.now, gap);
        cx.vitals.store.excuse(cx.env.now, gap);
        cx.env.view_servers.0 = cx.env.now.min(cx.env.view_servers.0 + gap);
        cx.vitals.hold_fillers(cx.env.now);
        self.shards.for_each_awake(|shard| shard.core.excuse(cx.env.now));
    }

    fn run_timers(&mut self, out: &mut Outbox) {
        let cx = &mut self.cx;
        self.shards.run_dormant_timers(cx);
        let mut led = self.shards.dormant_led();
        let (mut census, mut expected, mut checkpointed) = (Census::default(), (0, led), 0);
        self.shards.for_each_awake(|shard| {
            shard.run_timers(cx, out);
            if let Some(its) = shard.census() {
                census.playing += its.playing;
                census.leaving += its.leaving;
                census.carried += its.carried;
                census.near_fillers += its.near_fillers;
                census.heard += its.heard;
                led += 1;
            }
            if shard.is_mine(cx.env.now) {
                expected = (expected.0 + shard.sessions(), expected.1 + 1);
            }
            if let Some(replica) =
                shard.core.replica.as_mut().filter(|it| it.checkpoint_due() <= cx.env.now)
                && checkpointed < CHECKPOINT_SESSIONS
                // They would pile up in memory, until the disk was given up for its backlog.
                && !cx.io.disk.is_full()
            {
                replica.begin_checkpoint(cx);
                checkpointed += 1 + replica.sessions.len();
            }
        });
        cx.vitals.expected = expected;
        if self.debt_timer.fire(cx.env.now, INTERVAL) {
            cx.env.doubles_states = replay_debt::is_too_large(&self.shards, &cx.env.settings);
        }
        out.to_store.extend(cx.vitals.store.poll_probe(cx.env.now, cx.env.cluster.id));
        self.control.run(cx, &mut self.shards, census, led);
    }

    /// Answers wait for the lease, so it is renewed in this pass and not by the clock.
    fn hurry_renewal(&mut self) {
        let Context { lease, renewal, gossip, io, env, .. } = &mut self.cx;
        if std::mem::take(&mut renewal.has_news) {
            lease.renew_by_peers(env.now, gossip.view(), renewal, self.shards.era_sum());
        }
        renewal.ask_if_awaited(env.now, &mut io.links, gossip.view(), *lease);
    }
}

fn note_lateness<G: Game>(cx: &mut Context<G>, gap: Duration, pass: Pass) {
    let now = cx.env.now;
    let facts = PassFacts {
        gap,
        worked: pass.previous_took,
        preempted: pass.preempted,
        backlogged: pass.backlogged,
        replies: cx.replies.made(),
        skips_replies: !cx.vitals.reply_gap(Slot(0), 0).is_zero(),
        isolation: cx.io.links.isolation(now),
        disk_delay: match cx.env.settings.saved {
            Saved::Disk => cx.io.disk.delay(now),
            Saved::Memory => Duration::ZERO,
        },
    };
    cx.vitals.lateness.end_pass(now, &facts, &cx.io.counters);
}

/// Moves the packets for carried players from the players' port to the links, unless this worker
/// is their carrier.
#[inline]
fn hand_to_carriers<G: Game>(cx: &mut Context<G>, out: &mut Outbox) {
    let is_any_carried = out.to_players.addresses().iter().any(|to| to.carrier.is_some());
    if !is_any_carried && out.made_for_players.is_none() {
        return;
    }
    out.to_players.divert(|to, packet| {
        if to.carrier == Some(cx.env.me.worker) {
            return false;
        }
        if let Some(copies) = &mut out.made_for_players {
            copies.push(to, |out| out.extend_from_slice(packet));
        }
        if let Some(carrier) = to.carrier.and_then(|worker| cx.view().latest(worker)) {
            cx.io.send_by(carrier, to, packet);
        }
        to.carrier.is_some()
    });
}
