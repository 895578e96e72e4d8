//! The worker's slow loop: from what its passes measured to its health, its gossip and its moves.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::Slot;

use super::blame;
use super::shards::Shards;
use crate::context::Context;
use crate::counters::{Count, Suspicion};
use crate::gossip::{IdSet, Trouble};
use crate::health::census::Census;
use crate::health::fitness::Fitness;
use crate::health::lateness::{self, Circumstances};
use crate::health::link_limit::FleetLoad;
use crate::health::loss_watch;
use crate::health::outlier::Cause;
use crate::map::Placement;
use crate::placement;
use crate::punctuality::Punctuality;
use crate::settings::Saved;
use crate::status::{Condition, Load, StoreHealth};
use crate::time::interval::Interval;
use crate::tuning::{INTERVAL, LEVELS_PER_TICK, TARGET_DELAY};

#[derive(Default)]
pub(crate) struct Control {
    fitness: Fitness,
    interval: Interval,
    /// Whether it takes nothing back, once it has been drained.
    pub stays_empty: bool,
}

impl Control {
    pub fn drain(&mut self) {
        self.fitness.draining = true;
    }

    pub fn set_direct_path(&mut self, now: Time, is_up: bool) {
        self.fitness.deaf_since = (!is_up).then(|| self.fitness.deaf_since.unwrap_or(now));
    }

    /// Ends the controller's interval if that is due, and acts on how this worker is.
    pub fn run<G: Game>(
        &mut self,
        cx: &mut Context<G>,
        shards: &mut Shards<G>,
        census: Census,
        led: u16,
    ) {
        let now = cx.env.now;
        let ends_interval = self.interval.fire(now, INTERVAL);
        if ends_interval {
            end_interval(cx, shards, census);
            renew_lease(cx, shards);
            outlast_leases(cx, shards);
        }
        if ends_interval || cx.env.wall_clock.unix_ms(now).is_none() {
            agree_on_date(cx, shards);
        }
        cx.renewal.send_due(now, &mut cx.io.links);
        cx.io.links.report_silences(now, |peer, round_trip| {
            tracing::warn!(peer = %peer.worker, ?round_trip, "suspecting a peer that is silent");
            cx.io.counters.suspicions[Suspicion::Silent] += 1;
        });
        if ends_interval {
            let is_short = cx.vitals.reactions.blames_own_links;
            let is_aside = self.fitness.policy.is_aside_for(Cause::Loss);
            let seen = (&mut cx.io.links, cx.gossip.view());
            cx.vitals.load.is_losing = loss_watch::is_losing_alone(now, seen, is_aside, is_short);
        }
        cx.vitals.store.review(now, cx.gossip.view());
        cx.vitals.hears_players = census.heard > 0;
        cx.vitals.load.lacks_facts = cx.env.awaits_first_facts;
        let condition = self.fitness.judge(&cx.observations(), census);
        // Its successors must pull the end of each log, and the lost datagrams may be the large ones.
        if condition == Condition::LosingPackets {
            cx.io.links.send_small_datagrams(now);
        }
        let (before, outvoted) = (cx.vitals.load, cx.is_outvoted());
        if condition != before.condition {
            tracing::info!(worker = %cx.env.me.worker, ?condition, "this worker's condition changed");
        }
        let sessions = census.playing;
        let (is_patching, has_slow_disk) = (cx.vitals.is_patching, self.fitness.disk.is_slow());
        cx.vitals.load = Load {
            condition,
            sessions,
            shards: led,
            outvoted,
            is_patching,
            has_slow_disk,
            ..before
        };
        cx.vitals.admission.leaving = census.leaving;
        cx.vitals.review(now, cx.gossip.view(), &cx.env.settings);
        if ends_interval || condition != before.condition {
            cx.vitals.load.is_drained = self.stays_empty && shards.holds_nothing(now);
            take_stock_of_store(cx, shards);
            show_whether_store_saves(cx, shards);
            let trouble = take_stock_of_replication(cx, shards);
            let eras = if speaks_for_its_id(cx, shards) { shards.era_sum() } else { 0 };
            let report = (cx.vitals.load, trouble, eras);
            cx.gossip.round(now, report, &mut cx.io.entropy, &mut cx.io.links);
            avoid_lagging_peers(cx);
            place_shards(cx, shards);
        }
    }
}

fn renew_lease<G: Game>(cx: &mut Context<G>, shards: &Shards<G>) {
    let now = cx.env.now;
    cx.vitals.load.lease_quorum = cx.view().promised_quorum();
    cx.vitals.load.departures = cx.view().departures();
    if !shards.maybe_mine().any(|shard| shard.is_mine(now)) {
        // It can lead only by a later write to the coordinator, which shows that no loss came before.
        return cx.lease.renew(now);
    }
    cx.lease.renew_by_peers(now, cx.gossip.view(), &cx.renewal, shards.era_sum());
    cx.renewal.ask_if_due(now, cx.gossip.view(), cx.lease);
}

/// The answers that renew a lease carry the clocks, so a leader has seldom to ask for those.
fn agree_on_date<G: Game>(cx: &mut Context<G>, shards: &mut Shards<G>) {
    let (now, view) = (cx.env.now, cx.gossip.view());
    let gained = cx.env.wall_clock.vote(now, view.electorate());
    // Each step moves a player's time on, which can never be put back.
    if !gained.is_zero() {
        shards.for_each_awake(|it| it.core.replica.iter_mut().for_each(|it| it.hold_clock(gained)));
    }
    cx.vitals.load.lacks_date = cx.env.wall_clock.is_overdue(now);
    cx.renewal.ask_every(cx.env.wall_clock.ask_every(now), now, view);
}

/// False while a loss waits whose leader may know another process by this server's ID. That one may
/// still renew its lease, so this one must not be counted among those that know of the era.
fn speaks_for_its_id<G: Game>(cx: &Context<G>, shards: &Shards<G>) -> bool {
    let mut waiting = shards.awake().map(|it| &it.core).filter(|it| {
        it.placement.loss_accepted && it.placement.may_be_unaware != Placement::ABSENT_ARE_STOPPED
    });
    !waiting
        .any(|it| cx.epochs_at_move.get(&it.id).is_some_and(|at| it.placement.was_led_as_of(*at)))
}

fn outlast_leases<G: Game>(cx: &Context<G>, shards: &mut Shards<G>) {
    if cx.leavers.is_empty() && shards.awake().any(|shard| shard.core.placement.loss_accepted) {
        let unaware = cx.view().servers_behind(shards.era_sum(), speaks_for_its_id(cx, shards));
        shards.for_each_awake(|shard| shard.core.note_unaware(cx.env.now, unaware));
    }
}

fn take_stock_of_store<G: Game>(cx: &mut Context<G>, shards: &Shards<G>) {
    cx.vitals.load.unsaved = shards.awake().map(|shard| shard.unsaved(&cx.vitals) as u32).sum();
    let led = shards.maybe_mine().filter(|it| it.is_leader()).flat_map(|it| &it.core.replica);
    let now = cx.env.wall_clock.world_time(cx.env.now);
    cx.vitals.load.events = led.map(|it| it.sessions.events.backlog(now)).sum();
    let worst = shards.awake().filter_map(|shard| shard.store_health(cx.env.now)).max();
    cx.vitals.store.has_overdue_write = worst == Some(StoreHealth::NotSaving);
    let health = cx.vitals.store.failure(cx.env.now).or(worst).unwrap_or_default();
    let others = cx.gossip.view().alive().filter(|(peer, _)| *peer != cx.env.me);
    cx.vitals.store.note_healths(cx.env.now, others.map(|(_, load)| load.store).chain([health]));
    if std::mem::replace(&mut cx.vitals.load.store, health) != health {
        match health.advice() {
            Some(advice) => tracing::error!("{advice}"),
            None => tracing::info!("the player store is in use again"),
        }
    }
}

/// A worker whose writes fail cannot tell by itself whether the store takes the others'.
fn show_whether_store_saves<G: Game>(cx: &mut Context<G>, shards: &mut Shards<G>) {
    let now = cx.env.now;
    let is_asked = cx.view().alive().any(|(peer, load)| {
        load.store == StoreHealth::NotSaving && !cx.view().is_near(peer.worker.server)
    });
    cx.vitals.load.is_saving = is_asked && cx.vitals.store.is_saving(now);
    if is_asked && cx.vitals.store.take_trial(now) {
        let led = shards.maybe_mine().find(|it| it.is_leader()).map(|it| it.core.id);
        led.inspect(|shard| shards[usize::from(shard.0)].try_write());
    }
}

/// What the others need, to tell whether a shard is served and protected.
fn take_stock_of_replication<G: Game>(cx: &mut Context<G>, shards: &Shards<G>) -> Trouble {
    let (now, me, view) = (cx.env.now, cx.env.me, cx.gossip.view());
    for replica_set in shards.own_replica_sets() {
        // Followers say nothing to each other until their leader is lost, which is too late to find out.
        if replica_set.leader != me {
            replica_set.followers.iter().for_each(|peer| cx.io.links.check(now, *peer));
        }
        if view.needs_spare(replica_set) {
            view.spares(replica_set).for_each(|peer| cx.io.links.check(now, peer));
        }
    }
    // The whole of that zone may be cut off. Each new follower there would seem sound until it was checked.
    if view.is_zoned() {
        view.across_bad_links().for_each(|peer| cx.io.links.check(now, peer));
    }
    let unheard = cx.io.links.repeat_checks(now, |peer| view.condition(peer) != Condition::Down);
    cx.vitals.load.followers = cx.env.settings.followers;
    let unserved = shards.awake().filter(|shard| shard.is_stuck(cx));
    Trouble {
        unserved: IdSet::of(unserved.map(|shard| shard.core.id.0)),
        unheard: IdSet::of(unheard.iter().map(|peer| peer.worker.server.0)),
    }
}

/// Its own word of that would come late too, if at all.
fn avoid_lagging_peers<G: Game>(cx: &mut Context<G>) {
    for peer in cx.io.links.lagging(cx.env.now) {
        if !cx.copyset.is_backed_off(peer) {
            let round_trip = cx.io.links.rtt(peer).smoothed();
            tracing::warn!(peer = %peer.worker, ?round_trip, "suspecting a peer whose link lags");
            cx.io.counters.suspicions[Suspicion::Lagging] += 1;
        }
        cx.copyset.back_off(cx.env.now, peer);
    }
}

fn place_shards<G: Game>(cx: &mut Context<G>, shards: &mut Shards<G>) {
    let led: Vec<_> = shards.maybe_mine().filter_map(|it| it.summary(cx.env.now)).collect();
    let (cluster, mine) = ((cx.gossip.view(), &cx.env.settings), (&cx.vitals.load, &cx.copyset));
    let plan = placement::plan(cx.env.now, cluster, mine, &led);
    cx.copyset = plan.copyset;
    let is_handing_over = led.iter().any(|it| it.handover.is_some());
    let vitals = &mut cx.vitals;
    let lacks_room = vitals.on_time_limit.lacks_room(cx.env.now, &vitals.load, is_handing_over);
    if !std::mem::replace(&mut vitals.load.lacks_room, lacks_room) && lacks_room {
        tracing::warn!(worker = %cx.env.me.worker, "no other server has room for this late worker's players");
    }
    for (shard, followers) in plan.followers {
        if let Some(target) = shards[usize::from(shard.0)].target_mut() {
            target.followers = followers;
        }
    }
    for (shard, successor) in plan.handovers {
        if let Some(target) = shards[usize::from(shard.0)].target_mut() {
            target.hand_over_to(successor);
        }
    }
}

/// Turns what the last interval measured into a pressure, a capacity and a rate for copying.
fn end_interval<G: Game>(cx: &mut Context<G>, shards: &Shards<G>, census: Census) {
    let sessions = census.playing;
    cx.vitals.admission.step_cost = cx.env.guard.step_cost();
    let (link_delay, shortage) = (
        cx.io.links.end_interval(),
        cx.io.links.survey_shortage(cx.env.now, cx.vitals.reactions.spares_policer),
    );
    let work = (census, cx.io.counters.counts[Count::Inputs], FleetLoad::of(cx.view()));
    let (pressure, sample) = cx.vitals.end_interval(link_delay, shortage, work);
    let link_delay = link_delay.standing;
    cx.io.links.set_overrun(cx.vitals.reactions.excuses_peers, cx.vitals.reactions.warns_peers);
    let load = cx.vitals.load;
    tracing::debug!(
        ?pressure,
        ?link_delay,
        sessions,
        sample.served,
        load.busy_percent,
        load.session_limit
    );
    let is_quick = pressure.level == 0 && sample.most_wait + link_delay < TARGET_DELAY;
    // A snapshot also holds those who wait for the store, and they are many while it is away.
    let resident = sessions + load.unsaved;
    let view = cx.gossip.view();
    let may_balance = (load.calm && view.is_calm()) || view.has_spare_worker();
    // Time that is slowed for want of CPU leaves the link with more room, not less.
    let reactions = cx.vitals.reactions;
    let play = (resident, if reactions.may_send_more { 1.0 } else { reactions.playing_share });
    cx.budget.copies.end_interval(play, is_quick, may_balance);
    publish_lateness(cx, sessions, link_delay);
    if cx.env.settings.balances_players {
        blame::review_on_time_limit(cx, shards, &sample);
    }
}

fn publish_lateness<G: Game>(cx: &mut Context<G>, sessions: u32, link_delay: Duration) {
    let (now, vitals) = (cx.env.now, &mut cx.vitals);
    // The slots of one round of levels are slowed in every way that any slot is.
    let paces = (0..LEVELS_PER_TICK).map(|slot| vitals.reactions.send_every(Slot(slot.into())));
    let circumstances = Circumstances {
        sessions,
        round_trip: cx.io.links.least_round_trip(now, INTERVAL),
        link_delay,
        trusts_echoes: cx.env.settings.followers > 1 && cx.env.settings.saved == Saved::Memory,
        held_back: lateness::held_back(paces),
        playing_share: vitals.reactions.playing_share,
        is_short_of_network: vitals.reactions.blames_own_links,
    };
    let measured = vitals.lateness.end_interval(now, circumstances, &mut cx.io.counters);
    // An ejected worker has no inputs to be late with, and must still say why it was ejected.
    let ejected_for = vitals.load.ejected_for();
    vitals.load.punctuality = Punctuality { cause: measured.cause.or(ejected_for), ..measured };
    vitals.load.takeover_pause_ms = vitals.lateness.takeover_pause(now).as_millis() as u32;
    vitals.load.lost_leaders = vitals.lateness.lost_leaders(now);
}

#[cfg(test)]
mod tests {
    use surefoot_game::Time;
    use surefoot_wire::ShardId;

    use super::*;
    use crate::gossip::ClusterView;
    use crate::map::{Incarnation, Peer, ServerId, WorkerId};
    use crate::placement::copyset::Copyset;
    use crate::placement::summary::ShardSummary;
    use crate::settings::Settings;

    /// How many shards a worker gives to its follower. Both are given as the players of each shard.
    fn handovers(mine: &[u32], theirs: &[u32]) -> usize {
        let fit = [(0, mine), (1, theirs)].map(|(server, players)| {
            let worker = WorkerId { server: ServerId(server), index: 0 };
            let (sessions, shards) = (players.iter().sum(), players.len() as u16);
            let (condition, calm, capacity) = (Condition::Fit, true, 12);
            let load = Load { condition, calm, capacity, sessions, shards, ..Load::default() };
            (Peer { worker, incarnation: Incarnation(1) }, load)
        });
        let followers = &[fit[1].0];
        let led = Vec::from_iter((0..).zip(mine).map(|(id, &sessions)| ShardSummary {
            id: ShardId(id),
            sessions,
            led_for: INTERVAL,
            has_moved: false,
            followers,
            target_followers: followers,
            handover: None,
        }));
        let cluster = (&ClusterView::in_use(&fit), &Settings::default());
        placement::plan(Time(0), cluster, (&fit[0].1, &Copyset::default()), &led).handovers.len()
    }

    #[test]
    fn a_followers_empty_shards_do_not_keep_it_from_relieving_a_full_worker() {
        assert_eq!(handovers(&[3, 3, 4, 3], &[2, 1, 1, 1, 0, 0, 0]), 1);
    }

    #[test]
    fn a_full_worker_does_not_hand_over_shards_that_cost_it_nothing() {
        assert_eq!(handovers(&[13, 0, 0, 0], &[1]), 0);
    }
}
