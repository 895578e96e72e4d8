//! A worker's date, as the other threads read it.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use parking_lot::Mutex;
use surefoot_game::{Game, Time};
use surefoot_net::thread::BootInstant;
use surefoot_node::admin::CLOCK_SKEW;
use surefoot_node::{DateConfirmation, Worker};
use tokio::sync::oneshot;

const FREEZE_MS: u64 = CLOCK_SKEW.as_millis() as u64;
/// With a server's own repeats, a request that has waited for longer could outlast its key.
const LONG_FREEZE_MS: u64 = 5_000;
/// So long after a freeze, the requests that came during it have been read.
const BACKLOG_READ_MS: u64 = 1_000;

/// It holds the date of the worker's start, and not the present one, which would grow old in a freeze.
#[derive(Default)]
pub struct SharedDate {
    origin: OnceLock<BootInstant>,
    /// It is 0 while the worker has no date.
    origin_unix_ms: AtomicU64,
    /// The last of those that was not 0.
    last_origin_unix_ms: AtomicU64,
    /// The worker's time at its last pass, and at its first after a freeze. The latter is 0 if it has had none.
    passed_ms: AtomicU64,
    thawed_ms: AtomicU64,
    last_freeze_ms: AtomicU64,
    clock_error_ms: AtomicI64,
    knows_clock_error: AtomicBool,
    repeated: Mutex<Option<RangeInclusive<u64>>>,
    has_repeated: AtomicBool,
}

impl SharedDate {
    pub(super) fn publish(&self, origin: BootInstant, now: Time, origin_unix_ms: Option<u64>) {
        self.origin.get_or_init(|| origin);
        origin_unix_ms.inspect(|it| self.last_origin_unix_ms.store(*it, Relaxed));
        self.origin_unix_ms.store(origin_unix_ms.unwrap_or(0), Relaxed);
        if now.millis() > self.passed_ms.load(Relaxed) + FREEZE_MS
            && self.passed_ms.load(Relaxed) > 0
        {
            self.last_freeze_ms.store(now.millis() - self.passed_ms.load(Relaxed), Relaxed);
            self.thawed_ms.store(now.millis(), Relaxed);
        }
        self.passed_ms.store(now.millis(), Release);
    }

    pub(super) fn publish_clock_error(&self, error_ms: Option<i64>) {
        if let Some(error_ms) = error_ms {
            self.clock_error_ms.store(error_ms, Relaxed);
            self.knows_clock_error.store(true, Release);
        }
    }

    /// The worker takes the lock only after a fall.
    pub(super) fn publish_repeated(&self, dates: Option<RangeInclusive<u64>>) {
        if dates.is_some() || self.has_repeated.load(Relaxed) {
            self.has_repeated.store(dates.is_some(), Relaxed);
            *self.repeated.lock() = dates;
        }
    }

    /// See [`surefoot_node::Worker::repeated_dates`].
    pub fn repeated(&self) -> Option<RangeInclusive<u64>> {
        self.repeated.lock().clone()
    }

    /// The latest [`surefoot_node::Worker::clock_error_ms`] that there has been.
    pub fn clock_error_ms(&self) -> Option<i64> {
        self.knows_clock_error.load(Acquire).then(|| self.clock_error_ms.load(Relaxed))
    }

    /// Whether a request that is read now may have waited in its socket for a second or more.
    pub fn has_just_thawed(&self) -> bool {
        self.recent_freeze_ms() > FREEZE_MS
    }

    pub fn has_just_thawed_from_long_freeze(&self) -> bool {
        self.recent_freeze_ms() > LONG_FREEZE_MS
    }

    fn recent_freeze_ms(&self) -> u64 {
        let (passed_ms, thawed_ms) = (self.passed_ms.load(Acquire), self.thawed_ms.load(Relaxed));
        let now_ms = self.origin.get().map_or(0, |it| it.elapsed().as_millis() as u64);
        let is_recent = now_ms < thawed_ms + BACKLOG_READ_MS;
        let ended_ms = if is_recent { self.last_freeze_ms.load(Relaxed) } else { 0 };
        now_ms.saturating_sub(passed_ms).max(ended_ms)
    }

    /// See [`surefoot_node::Worker::unix_ms`].
    pub fn unix_ms(&self) -> Option<u64> {
        self.run_on(&self.origin_unix_ms)
    }

    /// The same, or while there is no date, what the last one would say by now.
    pub fn last_unix_ms(&self) -> Option<u64> {
        self.run_on(&self.last_origin_unix_ms)
    }

    fn run_on(&self, origin_unix_ms: &AtomicU64) -> Option<u64> {
        let origin_unix_ms = Some(origin_unix_ms.load(Relaxed)).filter(|it| *it > 0)?;
        Some(origin_unix_ms + self.origin.get()?.elapsed().as_millis() as u64)
    }
}

/// Those who wait for the worker's date to be confirmed, each with the moment when it asked. The first is the oldest.
#[derive(Default)]
pub(super) struct Doubters(Vec<(Time, oneshot::Sender<DateConfirmation>)>);

impl Doubters {
    pub fn add(&mut self, now: Time, asker: oneshot::Sender<DateConfirmation>) {
        self.0.push((now, asker));
    }

    pub fn ask<G: Game>(&self, worker: &mut Worker<G>, now: Time) {
        self.0.last().inspect(|(since, _)| worker.ask_for_clocks(now, *since));
    }

    /// The date must have been published first.
    pub fn answer<G: Game>(&mut self, worker: &Worker<G>) {
        self.0.retain(|(_, asker)| !asker.is_closed());
        while let Some(&(since, _)) = self.0.first()
            && let Some(confirmation) = worker.date_confirmation(since)
        {
            let count = self.0.partition_point(|(at, _)| *at <= since);
            self.0.drain(..count).for_each(|(_, asker)| _ = asker.send(confirmation));
        }
    }
}
