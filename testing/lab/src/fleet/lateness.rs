//! What a server's own counters say of where its lateness came from.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use surefoot_server::Metrics;

/// The counters at one moment.
pub struct Reading {
    at: Instant,
    workers: f64,
    stalled_s: f64,
    behind_s: f64,
    replies: f64,
    prompt_replies: f64,
}

/// Three suspects, each as a share. The fourth, the generators, is in the server's row of the report.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lateness {
    /// Of the workers' time: they were kept from running for 5 ms or more.
    pub host_stalls: f64,
    /// Of the workers' time: they ran for 5 ms or more without emptying their queues.
    pub own_queues: f64,
    /// Of the replies: they waited over 10 ms for a follower.
    pub followers: f64,
}

impl Reading {
    pub fn of(metrics: &Metrics) -> Reading {
        Reading {
            at: Instant::now(),
            workers: metrics.series("surefoot_stalled_seconds_total").count() as f64,
            stalled_s: metrics.sum("surefoot_stalled_seconds_total", &[]),
            behind_s: metrics.sum("surefoot_behind_seconds_total", &[]),
            replies: metrics.sum("surefoot_reply_hold_seconds_count", &[]),
            prompt_replies: metrics.sum("surefoot_reply_hold_seconds_bucket", &[("le", "0.01")]),
        }
    }

    pub fn since(&self, earlier: &Reading) -> Lateness {
        let worker_s = (self.at - earlier.at).as_secs_f64() * self.workers.max(1.0);
        let replies = self.replies - earlier.replies;
        Lateness {
            host_stalls: (self.stalled_s - earlier.stalled_s) / worker_s,
            own_queues: (self.behind_s - earlier.behind_s) / worker_s,
            followers: (replies - self.prompt_replies + earlier.prompt_replies) / replies.max(1.0),
        }
    }
}
