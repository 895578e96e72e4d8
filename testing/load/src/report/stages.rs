//! Where the sampled inputs' time went: the generators' records, joined with the servers' traces.
//!
//! Machines' clocks differ, so every stage is a duration that one machine measured by itself. The
//! network is what is left of the latency.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surefoot_node::trace::Stages;

use super::figures::ratio;
use crate::Tally;
use crate::tracer::Sampled;

const ON_TIME_US: u32 = 20_000;
/// Each stage is rounded to a microsecond, and two machines' clocks run at slightly different rates.
const TOLERANCE_US: u32 = 50;

/// The servers' traces by session and tick, each with its server's ID.
pub type ServerTraces = BTreeMap<(u64, u64), (u16, Stages)>;

/// A part of an input's way, in order. `docs/internals/lab.md` says where each begins and ends.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
    strum::EnumCount,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "the guide has them")]
pub enum Stage {
    GeneratorWait,
    ClientWait,
    GeneratorSend,
    SocketQueue,
    Pass,
    Thinned,
    Follower,
    Disk,
    AckQueue,
    Release,
    ReplyBundle,
    Network,
    GeneratorRead,
}

/// What took the most of a late input's time.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// The generator, at either end.
    Generator,
    /// The client held it back, as it does when its owner is overloaded or silent.
    Client,
    /// The way between the generator and the owner, there or back.
    Network,
    /// The owner's machine kept its worker from running.
    Stalled,
    /// The owner's worker ran or napped, but not for this input.
    Behind,
    /// The owner waited for a follower's ack.
    Follower,
    /// The owner waited for its own disk.
    Disk,
    /// The input was never applied, or no server's trace of it was collected.
    Unknown,
}

/// One stage of the traced inputs, in milliseconds. Unlike percentiles, the stages' means add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct StageFigures {
    pub p50: f64,
    pub p99: f64,
    pub mean: f64,
    /// Over the late inputs only.
    pub late_mean: f64,
}

/// How large the sample was, and how far it can be trusted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SampleFigures {
    /// Timed inputs on clean links that were sampled.
    pub inputs: u64,
    /// Those that were late.
    pub late: u64,
    /// Those of all whose server's trace was found. The stages are theirs.
    pub traced: u64,
    /// Traced inputs whose measured stages came to more than their latency, which must not happen.
    pub inconsistent: u64,
    /// The traced inputs' latency.
    pub latency_ms: StageFigures,
}

/// A sampled input, with all that is known of it.
#[derive(Clone, Copy, Debug)]
pub struct TracedInput {
    /// From the start of the run.
    pub scheduled_us: u64,
    /// The server that applied it.
    pub server: Option<u16>,
    /// `None` if it was never applied.
    pub latency_us: Option<u32>,
    /// By [`Stage`]. `None` if its server's trace is missing.
    pub stages_us: Option<[u32; <Stage as strum::EnumCount>::COUNT]>,
    /// `None` if it was on time.
    pub cause: Option<Cause>,
    is_inconsistent: bool,
}

impl Tally {
    /// Every sampled input.
    pub fn traced_inputs(&self, traces: &ServerTraces) -> Vec<TracedInput> {
        let join = |it: &Sampled| TracedInput::new(it, traces.get(&(it.session, it.tick)));
        self.sample.0.iter().map(join).collect()
    }
}

impl TracedInput {
    fn new(input: &Sampled, trace: Option<&(u16, Stages)>) -> TracedInput {
        let Sampled { scheduled_us, server, latency_us, wait_us, client_us, read_us, .. } = *input;
        let is_late = latency_us.is_none_or(|it| it > ON_TIME_US);
        let (cause, is_inconsistent) = (is_late.then_some(Cause::Unknown), false);
        let untraced = TracedInput {
            scheduled_us,
            server,
            latency_us,
            stages_us: None,
            cause,
            is_inconsistent,
        };
        let Some((latency_us, &(server, its))) = latency_us.zip(trace) else { return untraced };
        let measured = wait_us + client_us + its.total_us() + read_us;
        let left = latency_us.saturating_sub(measured);
        // A full batch or bundle leaves before the flush.
        let send_us = input.send_us.min(left);
        let causes = [
            (wait_us + send_us + read_us, Cause::Generator),
            (client_us, Cause::Client),
            (left - send_us, Cause::Network),
            (its.stalled_us, Cause::Stalled),
            (its.own_us().saturating_sub(its.stalled_us), Cause::Behind),
            (its.follower_us, Cause::Follower),
            (its.disk_us, Cause::Disk),
        ];
        TracedInput {
            server: Some(server),
            stages_us: Some([
                wait_us,
                client_us,
                send_us,
                its.socket_queue_us,
                its.pass_us,
                its.thinned_us,
                its.follower_us,
                its.disk_us,
                its.ack_queue_us,
                its.release_us,
                its.reply_bundle_us,
                left - send_us,
                read_us,
            ]),
            cause: cause.and(causes.into_iter().max()).map(|(_, cause)| cause),
            is_inconsistent: measured > latency_us + TOLERANCE_US,
            ..untraced
        }
    }
}

/// Each stage's figures. It is empty if no input was traced.
pub(super) fn stage_figures(inputs: &[TracedInput]) -> BTreeMap<Stage, StageFigures> {
    let stages = <Stage as strum::VariantArray>::VARIANTS.iter();
    let of = |&stage| Some((stage, spread(inputs, |it| Some(it.stages_us?[stage as usize]))?));
    stages.filter_map(of).collect()
}

pub(super) fn sample_figures(inputs: &[TracedInput]) -> SampleFigures {
    let count = |is: fn(&&TracedInput) -> bool| inputs.iter().filter(is).count() as u64;
    SampleFigures {
        inputs: inputs.len() as u64,
        late: count(|it| it.cause.is_some()),
        traced: count(|it| it.stages_us.is_some()),
        inconsistent: count(|it| it.is_inconsistent),
        latency_ms: spread(inputs, |it| it.stages_us.and(it.latency_us)).unwrap_or_default(),
    }
}

/// Each cause's share of the late ones.
pub(super) fn late_causes<'a>(
    inputs: impl Iterator<Item = &'a TracedInput>,
) -> BTreeMap<Cause, f64> {
    let mut counts = BTreeMap::<_, u64>::new();
    inputs.filter_map(|it| it.cause).for_each(|cause| *counts.entry(cause).or_default() += 1);
    let late = counts.values().sum();
    counts.into_iter().map(|(cause, count)| (cause, ratio(count, late))).collect()
}

fn spread(
    inputs: &[TracedInput],
    micros: impl Fn(&TracedInput) -> Option<u32>,
) -> Option<StageFigures> {
    let mut all = Vec::from_iter(inputs.iter().filter_map(&micros));
    let late = Vec::from_iter(inputs.iter().filter(|it| it.cause.is_some()).filter_map(&micros));
    all.sort_unstable();
    let mean = |some: &[u32]| {
        ratio(some.iter().copied().map(u64::from).sum(), some.len() as u64).round() / 1e3
    };
    let quantile = |share: f64| {
        let rank = ((share * all.len() as f64).ceil() as usize).checked_sub(1)?;
        Some(f64::from(all[rank]) / 1e3)
    };
    let (p50, p99) = (quantile(0.5)?, quantile(0.99)?);
    Some(StageFigures { p50, p99, mean: mean(&all), late_mean: mean(&late) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const INPUT: Sampled = Sampled {
        session: 1,
        tick: 2,
        server: Some(9),
        scheduled_us: 0,
        latency_us: Some(30_000),
        wait_us: 500,
        client_us: 0,
        send_us: 200,
        read_us: 300,
    };

    #[test]
    fn a_late_input_is_put_down_to_what_took_longest() {
        let quick = Stages { pass_us: 400, follower_us: 600, ..Stages::default() };
        let queued = Stages { socket_queue_us: 25_000, ..quick };
        for (input, stages, cause) in [
            (INPUT, quick, Cause::Network),
            (Sampled { wait_us: 9_000, read_us: 9_000, ..INPUT }, quick, Cause::Generator),
            (Sampled { client_us: 20_000, ..INPUT }, quick, Cause::Client),
            (INPUT, queued, Cause::Behind),
            (INPUT, Stages { stalled_us: 20_000, ..queued }, Cause::Stalled),
            (INPUT, Stages { follower_us: 25_000, ..quick }, Cause::Follower),
            (INPUT, Stages { disk_us: 25_000, ..quick }, Cause::Disk),
        ] {
            let traced = TracedInput::new(&input, Some(&(3, stages)));
            assert_eq!((traced.cause, traced.server), (Some(cause), Some(3)));
            assert_eq!(traced.stages_us.unwrap().iter().sum::<u32>(), 30_000);
            assert!(!traced.is_inconsistent);
        }
    }

    #[test]
    fn what_cannot_be_explained_is_counted_and_not_given_to_the_network() {
        let too_long = Stages { follower_us: 31_000, ..Stages::default() };
        let inputs = [
            TracedInput::new(&INPUT, None),
            TracedInput::new(&Sampled { latency_us: None, ..INPUT }, None),
            TracedInput::new(&Sampled { latency_us: Some(20_000), ..INPUT }, None),
            TracedInput::new(&INPUT, Some(&(3, too_long))),
        ];
        let SampleFigures { inputs: all, late, traced, inconsistent, .. } = sample_figures(&inputs);
        assert_eq!([all, late, traced, inconsistent], [4, 3, 1, 1]);
        assert!(late_causes(inputs.iter()).keys().eq(&[Cause::Follower, Cause::Unknown]));
        assert_eq!(stage_figures(&inputs)[&Stage::Network], StageFigures::default());
    }
}
