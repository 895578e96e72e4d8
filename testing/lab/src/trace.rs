//! Collects a server's traces while inputs are timed, and where its workers' time went meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use serde::{Deserialize, Serialize};
use surefoot_load::report::TimeShares;
use surefoot_load::{Scenario, ServerSide};
use surefoot_node::map::ServerId;
use surefoot_node::trace::{Stages, TRACED_ONE_IN, WorkerTime};
use surefoot_server::AdminClient;
use surefoot_server::api::TraceQuery;

/// Enough for each of a hundred servers to show its slowest 1%, and few enough to send to one machine.
const WANTED_TRACES: f64 = 250_000.0;
/// Well within what a worker keeps, and in step with none of the servers' own timers.
const ASK_EVERY: Duration = Duration::from_millis(730);
/// Each request reaches this far behind the one before it, which may have been slow to arrive.
const OVERLAP: Duration = Duration::from_millis(100);
/// The last timed inputs get this long to be answered.
const LINGER: Duration = Duration::from_millis(500);

/// One input in so many is traced in such a run.
pub fn one_in(scenario: &Scenario, sessions: u32) -> u32 {
    let players: u32 = scenario.sizes(sessions).iter().sum();
    let inputs = 100.0 * f64::from(players) * (scenario.duration_s - scenario.measure_from_s);
    ((inputs / WANTED_TRACES) as u32).max(1).next_multiple_of(TRACED_ONE_IN)
}

/// What one server told, over all its starts.
#[derive(Default, Serialize, Deserialize)]
pub struct Collected {
    /// Each with its session and tick.
    traces: Vec<((u64, u64), Stages)>,
    time: WorkerTime,
}

/// A thread that asks one server. Dropping this ends it.
pub struct Collector {
    stop: Sender<()>,
    thread: JoinHandle<Collected>,
}

impl Collector {
    /// For a run of `scenario` that begins at `start`.
    pub fn start(
        admin: AdminClient,
        scenario: &Scenario,
        start: Instant,
        one_in: u32,
    ) -> Collector {
        let timed = start + scenario.measure_from()..start + scenario.duration();
        let (stop, stopped) = bounded(0);
        let wait = move |until| stopped.recv_deadline(until) == Err(RecvTimeoutError::Timeout);
        let thread = std::thread::spawn(move || collect(&admin, timed, one_in, wait));
        Collector { stop, thread }
    }

    /// Returns a moment after the scenario's end.
    pub fn finish(self) -> Collected {
        let Collector { stop: _open, thread } = self;
        thread.join().unwrap_or_default()
    }
}

/// `wait` sleeps until a moment, and says whether to go on.
fn collect(
    admin: &AdminClient,
    timed: Range<Instant>,
    one_in: u32,
    wait: impl Fn(Instant) -> bool,
) -> Collected {
    let (mut traces, mut time, mut totals) = (BTreeMap::new(), WorkerTime::default(), None);
    let (mut due, mut answered, end) = (timed.start, timed.start, timed.end + LINGER);
    // The first request switches on the server's stamps.
    admin.trace(TraceQuery { last_ms: 0, one_in }).ok();
    while wait(due) {
        let asked = Instant::now();
        let last_ms = (asked - answered + OVERLAP).as_millis() as u32;
        if let Ok(answer) = admin.trace(TraceQuery { last_ms, one_in }) {
            answered = asked;
            traces.extend(answer.inputs.iter().map(|it| ((it.session.0, it.tick.0), it.stages)));
            if let Some(now) = answer.worker_time.filter(|_| asked < timed.end) {
                // After a restart, the totals begin again.
                let before = totals.replace(now);
                time = time.plus(before.and_then(|it| now.since(it)).unwrap_or_default());
            }
        }
        if asked >= end {
            break;
        }
        due = end.min(asked + ASK_EVERY);
    }
    Collected { traces: traces.into_iter().collect(), time }
}

impl Collected {
    pub fn add_to(&self, servers: &mut ServerSide, ServerId(id): ServerId) {
        servers.traces.extend(self.traces.iter().map(|(input, stages)| (*input, (id, *stages))));
        let all_us = self.time.by_use().iter().map(|(_, micros)| micros).sum::<u64>();
        let [computing, kernel, disk, waiting_for_core, idle] =
            self.time.by_use().map(|(_, micros)| micros as f64 / all_us as f64);
        let shares = TimeShares { computing, kernel, disk, waiting_for_core, idle };
        servers.time_shares.extend((all_us > 0).then_some((id, shares)));
    }
}
