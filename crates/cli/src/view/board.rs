//! What a view server's threads share.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Instant;

use axum::http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use surefoot_game::Time;
use surefoot_server::http::bearer;
use surefoot_server::hub::problem::{Answer, Refusal};
use surefoot_service::Reloaded;
use surefoot_view::{Counters, Snapshot, ViewServer};

use super::bars::Bars;
use super::bearings::Bearings;
use super::offers::Tray;
use crate::Secrets;

pub struct Board {
    pub me: ViewServer,
    pub secrets: Reloaded<Secrets>,
    /// The latest. Readers clone the pointer, and let go of the lock.
    snapshot: Mutex<Arc<Snapshot>>,
    /// The threads that wait for the next.
    readers: OnceLock<Vec<Thread>>,
    pub figures: Mutex<Arc<Snapshot>>,
    pub offers: Tray,
    pub report: Mutex<Report>,
    pub bars: Mutex<Bars>,
    pub bearings: Mutex<Bearings>,
    pub feed_bytes: AtomicU64,
    started_at: Instant,
}

/// The counts of the threads that serve clients.
#[derive(Clone, Default)]
pub struct Report {
    pub made_at: Time,
    pub watchers: usize,
    pub counters: Counters,
    pub link: surefoot_net::Counters,
}

impl Report {
    /// Adds a thread that only sends. The sum is as old as its oldest part.
    pub fn with(mut self, sender: &Report) -> Report {
        self.made_at = self.made_at.min(sender.made_at);
        self.watchers += sender.watchers;
        self.counters.iter_mut().for_each(|(count, sum)| *sum += sender.counters[count]);
        self.link.sent += sender.link.sent;
        self.link.sent_bytes += sender.link.sent_bytes;
        self.link.send_errors += sender.link.send_errors;
        self
    }
}

impl Board {
    pub fn new(me: ViewServer, secrets: Reloaded<Secrets>) -> Board {
        Board {
            me,
            secrets,
            snapshot: Mutex::default(),
            readers: OnceLock::new(),
            figures: Mutex::default(),
            offers: Tray::default(),
            report: Mutex::default(),
            bars: Bars::inherited().into(),
            bearings: Bearings::inherited().into(),
            feed_bytes: 0.into(),
            started_at: Instant::now(),
        }
    }

    pub fn authorize(&self, headers: &HeaderMap) -> Answer<()> {
        let is_admitted = bearer(headers).is_some_and(|it| self.secrets.get().admits_view(it));
        let why = "the view secret is missing or wrong";
        is_admitted.then_some(()).ok_or_else(|| Refusal::new(StatusCode::UNAUTHORIZED, why))
    }

    pub fn now(&self) -> Time {
        self.started_at.elapsed().into()
    }

    pub fn wake_at_each_snapshot(&self, threads: Vec<Thread>) {
        self.readers.get_or_init(|| threads);
    }

    pub fn publish(&self, snapshot: Snapshot) {
        // The last one is freed after the lock is released, and after the threads have set to work.
        let _last = std::mem::replace(&mut *self.snapshot.lock(), Arc::new(snapshot));
        self.readers.get().into_iter().flatten().for_each(Thread::unpark);
    }

    pub fn latest(&self) -> Arc<Snapshot> {
        self.snapshot.lock().clone()
    }
}

pub fn no_frames() -> Refusal {
    Refusal::unavailable("no server is sending frames")
}
