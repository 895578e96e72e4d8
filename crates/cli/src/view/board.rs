//! What a view server's threads share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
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
use crate::Secrets;

pub struct Board {
    pub me: ViewServer,
    pub secrets: Reloaded<Secrets>,
    /// The latest. Readers clone the pointer, and let go of the lock.
    pub snapshot: Mutex<Arc<Snapshot>>,
    pub figures: Mutex<Arc<Snapshot>>,
    pub report: Mutex<Report>,
    pub bars: Mutex<Bars>,
    pub bearings: Mutex<Bearings>,
    pub feed_bytes: AtomicU64,
    started_at: Instant,
}

/// The counts of the thread that serves clients.
#[derive(Clone, Default)]
pub struct Report {
    pub made_at: Time,
    pub watchers: usize,
    pub counters: Counters,
    pub link: surefoot_net::Counters,
}

impl Board {
    pub fn new(me: ViewServer, secrets: Reloaded<Secrets>) -> Board {
        Board {
            me,
            secrets,
            snapshot: Mutex::default(),
            figures: Mutex::default(),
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

    pub fn latest(&self) -> Arc<Snapshot> {
        self.snapshot.lock().clone()
    }
}

pub fn no_frames() -> Refusal {
    Refusal::unavailable("no server is sending frames")
}
