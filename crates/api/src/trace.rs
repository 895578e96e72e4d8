//! Traced inputs.

use serde::{Deserialize, Serialize};
use surefoot_game::{SessionId, Tick};
use surefoot_types::trace::{Stages, TRACED_ONE_IN, WorkerTime};
use utoipa::{IntoParams, ToSchema};

use crate::decimal;

/// Which of a server's traced inputs are wanted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TraceQuery {
    /// Those whose replies left within so many milliseconds. 1,000 if absent. A worker keeps its last
    /// 8,192, for 10 s at most.
    #[param(format = Int64)]
    pub last_ms: u32,
    /// One input in so many, which must be a multiple of 1,024. 1,024 if absent.
    #[param(format = Int64)]
    pub one_in: u32,
}

impl Default for TraceQuery {
    fn default() -> TraceQuery {
        TraceQuery { last_ms: 1_000, one_in: TRACED_ONE_IN }
    }
}

/// Where one server's time goes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trace {
    /// Each worker's, oldest first.
    pub inputs: Vec<TracedInput>,
    /// The totals of all its workers since its start, unless one is stuck: `computing_us`,
    /// `kernel_us`, `disk_us`, `waiting_for_core_us` and `idle_us`.
    #[schema(value_type = Option<std::collections::BTreeMap<String, u64>>)]
    pub worker_time: Option<WorkerTime>,
}

/// One input's time at its owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct TracedInput {
    /// Whose it was.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// The tick that it made.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub tick: Tick,
    /// In order: `socket_queue_us`, `pass_us`, `thinned_us`, `follower_us` or `disk_us`, `ack_queue_us`,
    /// `release_us` and `reply_bundle_us`. `stalled_us` is the part of those in which the machine kept
    /// the worker from running.
    #[schema(value_type = std::collections::BTreeMap<String, u32>)]
    pub stages: Stages,
}
