//! What a studio attaches to a live cluster: a world server on the feed, and a metrics scraper.
//!
//! Their threads hold their counts weakly, and end when the trial lets go of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use surefoot_server::AdminClient;
use surefoot_server::api::Subscription;

use crate::findings::Observed;
use crate::rig::Server;

const HALF_WIDTH_MM: i64 = 100_000;
const FEED_HZ: u32 = 10;
const SCRAPE_EVERY: Duration = Duration::from_secs(1);
/// A dead machine closes no connection, so silence is all that a subscriber has to go by.
const RESUBSCRIBE_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Observers {
    earlier: Observed,
    subscriber: Option<Subscriber>,
    scrapes: Arc<AtomicU64>,
    scraped_servers: usize,
}

struct Subscriber {
    counts: Arc<FeedCounts>,
    frames_seen: u64,
    heard_at: Instant,
}

#[derive(Default)]
struct FeedCounts {
    frames: AtomicU64,
    sightings: AtomicU64,
}

impl Observers {
    /// Scrapes any new server, and subscribes at `witness` unless frames are coming.
    pub fn tend(&mut self, witness: &AdminClient, servers: &[Server]) {
        for server in &servers[self.scraped_servers..] {
            self.scrape(server.admin.clone());
        }
        self.scraped_servers = servers.len();
        if !self.subscriber.as_mut().is_some_and(Subscriber::is_fed) {
            self.unsubscribe();
            self.subscriber = Some(Subscriber::start(witness.clone()));
        }
    }

    pub fn finish(mut self) -> Observed {
        self.unsubscribe();
        Observed { scrapes: self.scrapes.load(Relaxed), ..self.earlier }
    }

    fn unsubscribe(&mut self) {
        if let Some(Subscriber { counts, .. }) = self.subscriber.take() {
            self.earlier.feed_frames += counts.frames.load(Relaxed);
            self.earlier.sightings += counts.sightings.load(Relaxed);
        }
    }

    fn scrape(&self, server: AdminClient) {
        let scrapes = Arc::downgrade(&self.scrapes);
        thread::spawn(move || {
            loop {
                let started = Instant::now();
                let answered = server.metrics().is_ok();
                let counted = scrapes.upgrade().map(|it| it.fetch_add(answered.into(), Relaxed));
                if counted.is_none() {
                    return;
                }
                thread::sleep(SCRAPE_EVERY.saturating_sub(started.elapsed()));
            }
        });
    }
}

impl Subscriber {
    fn start(server: AdminClient) -> Subscriber {
        let corner = |side: i64, height: i64| Some(format!("{side},{height},{side}"));
        let region = Subscription {
            min_mm: corner(-HALF_WIDTH_MM, i64::MIN),
            max_mm: corner(HALF_WIDTH_MM, i64::MAX),
            hz: Some(FEED_HZ),
            ..Subscription::default()
        };
        let counts = Arc::new(FeedCounts::default());
        let shared = Arc::downgrade(&counts);
        thread::spawn(move || {
            for frame in server.feed(&region).into_iter().flatten() {
                let Some(counts) = shared.upgrade() else { return };
                counts.frames.fetch_add(1, Relaxed);
                counts.sightings.fetch_add(frame.players.len() as u64, Relaxed);
            }
        });
        Subscriber { counts, frames_seen: 0, heard_at: Instant::now() }
    }

    fn is_fed(&mut self) -> bool {
        let frames = self.counts.frames.load(Relaxed);
        if frames > self.frames_seen {
            (self.frames_seen, self.heard_at) = (frames, Instant::now());
        }
        self.heard_at.elapsed() < RESUBSCRIBE_AFTER
    }
}
