//! Which lateness is this machine's fault: only what would not follow its shards elsewhere, and what no
//! client or stranger can cause.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Game, TICK};
use surefoot_wire::Slot;

use super::shards::Shards;
use crate::context::Context;
use crate::health::controller::Sample;
use crate::health::on_time_limit::Late;
use crate::status::Load;
use crate::tuning::{COMFORTABLE_PERCENT, FULL_PERCENT, INTERVAL, LATE_FROM};

/// A late worker keeps its links to so many others watched.
const PROBED: usize = 3;
/// The round trips that a burst has held up are all reported within the first. Peers are told of a long pass for the
/// second, which is as long as lateness is judged over, since they hear of it only afterwards.
const BURST_SHOWS_WITHIN: Duration = Duration::from_millis(500);
const BURST_IS_TOLD_FOR: Duration = Duration::from_secs(5);
/// About so many sessions show which share of the players each relay has.
const SAMPLED_SESSIONS: usize = 512;

pub(super) fn review_on_time_limit<G: Game>(
    cx: &mut Context<G>,
    shards: &Shards<G>,
    sample: &Sample,
) {
    let late = measure(cx, shards, sample);
    let (now, view, vitals) = (cx.env.now, cx.gossip.view(), &mut cx.vitals);
    vitals.load.has_long_passes = vitals.controller.had_long_pass_within(BURST_IS_TOLD_FOR);
    vitals.on_time_limit.measure(sample.span, late);
    let before = vitals.load.on_time_limit;
    vitals.on_time_limit.review(now, &mut vitals.load, view, !vitals.reactions.may_send_more);
    let Load { on_time_limit, lateness, .. } = vitals.load;
    if on_time_limit.unwrap_or(u32::MAX) < before.unwrap_or(u32::MAX) {
        let (late_share, usual) = (lateness.share(), view.usual_lateness().share());
        tracing::warn!(worker = %cx.env.me.worker, late_share, usual, on_time_limit, "this worker is later than the others");
    }
    // It may soon follow nothing, and then nothing else would show whether its link has recovered.
    if on_time_limit.is_some() {
        let others = view.fit_elsewhere().filter(|(it, _)| !view.is_near(it.worker.server));
        others.take(PROBED).for_each(|(peer, _)| cx.io.links.watch(now, *peer));
    }
}

fn measure<G: Game>(cx: &mut Context<G>, shards: &Shards<G>, sample: &Sample) -> Late {
    let (now, view, vitals) = (cx.env.now, cx.gossip.view(), &mut cx.vitals);
    let (span, busy_percent) = (sample.span.max(INTERVAL), u32::from(vitals.load.busy_percent));
    let share = |time: Duration| time.div_duration_f32(span).min(1.0);
    let only_if = |counts: bool, share: f32| if counts { share } else { 0.0 };
    // A burst would follow its shard to any server.
    let is_even = !vitals.controller.had_burst_within(BURST_SHOWS_WITHIN);
    // A link that has held packets up brings a burst too, so only a long pass excuses a round trip.
    let is_prompt = !vitals.controller.had_long_pass_within(BURST_SHOWS_WITHIN);
    let judges_links = view.is_half_playing();
    let on_links = cx.io.links.take_hold_up(now, |peer| view.load(peer).has_long_passes);
    let on_links = only_if(is_prompt && judges_links, share(on_links.saturating_sub(LATE_FROM)));
    let held_up =
        if cx.io.links.lags_alone(now) { 1.0 } else { share(sample.stalled).max(on_links) };
    // Only a worker that is short of something makes inputs late by having many. Any other's would be as late elsewhere.
    let is_short = !vitals.reactions.is_calm || busy_percent > COMFORTABLE_PERCENT;
    let counts = is_short && (judges_links || vitals.reactions.may_send_more);
    let of_inputs = only_if(counts, vitals.lateness.take_own_share(now));
    let of_load =
        only_if(is_even || busy_percent >= FULL_PERCENT, share(sample.behind).max(of_inputs));
    let reports = std::mem::take(&mut vitals.late_at_relays);
    let at_relays = only_if(is_prompt, believe(reports, shards, vitals.load.sessions, span));
    let all = held_up.max(of_load).max(at_relays);
    // A relay cannot tell its path from this worker's own queue.
    Late { held_up: held_up.max(only_if(!is_short, at_relays)), all }
}

/// The share of the inputs of `span` that relays have found late. Each is believed only for the players
/// that it carries, since they are all that its path can make late.
fn believe<G: Game>(
    reports: BTreeMap<SocketAddr, u64>,
    shards: &Shards<G>,
    playing: u32,
    span: Duration,
) -> f32 {
    if reports.is_empty() {
        return 0.0;
    }
    let led = shards.maybe_mine().filter_map(|it| it.led()).map(|(_, replica)| &replica.sessions);
    let slots = led.flat_map(|it| (0..it.slot_count()).map(move |slot| (it, Slot(slot as _))));
    let sampled = slots.step_by(1 + playing as usize / SAMPLED_SESSIONS);
    let connections =
        sampled.filter_map(|(it, slot)| it.get(slot).filter(|it| it.playing)?.connection.as_ref());
    let ways =
        Vec::from_iter(connections.map(|it| it.address.connection_id.and(Some(it.address.socket))));
    let inputs = playing.max(1) as f32 * span.div_duration_f32(TICK);
    let believed = |(relay, late): (SocketAddr, u64)| {
        let carried = ways.iter().filter(|it| **it == Some(relay)).count();
        (late as f32 / inputs).min(carried as f32 / ways.len().max(1) as f32)
    };
    reports.into_iter().map(believed).sum()
}
