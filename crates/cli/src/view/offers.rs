//! Offers, on their way from the threads that make them to the tasks that send them to each server.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use surefoot_game::{Presence, Time};
use surefoot_server::http::Scrape;
use surefoot_view::{Offerer, Snapshot};
use surefoot_wire::ShardId;
use tokio::sync::watch;

/// A round of offers goes before the views for this long, and then takes turns with them.
const FIRST_FOR: Duration = Duration::from_millis(25);
/// A request takes no further shard once it has so many bytes, which is well within a server's limit.
const REQUEST_BYTES: usize = 4 << 20;

/// Each thread's latest offers, until they are sent. Newer ones replace them, so nothing queues for a dead server.
#[derive(Default)]
pub struct Tray {
    waiting: Mutex<Waiting>,
    filled: watch::Sender<()>,
    pub failed_requests: AtomicU64,
}

#[derive(Default)]
struct Waiting {
    by_thread: Vec<Round>,
    totals: Totals,
}

/// One thread's offers for one snapshot.
#[derive(Default)]
struct Round {
    by_shard: BTreeMap<ShardId, Vec<u8>>,
    offers: u64,
    /// Whether the senders have yet to be told of it.
    is_new: bool,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    offers: u64,
    bytes: u64,
    rounds: u64,
    time: Duration,
}

/// One thread's share of the offers.
pub struct OfferMaker {
    offerer: Offerer,
    /// Which of how many threads this is.
    thread: (usize, usize),
    round: Round,
    began_at: Time,
}

impl OfferMaker {
    pub fn new(offerer: Offerer, thread: (usize, usize)) -> OfferMaker {
        OfferMaker { offerer, thread, round: Round::default(), began_at: Time(0) }
    }

    /// Makes the offers that are due. Returns whether some are left, because views are overdue.
    pub fn advance(
        &mut self,
        now: impl Fn() -> Time,
        world: &Snapshot,
        may_touch: impl Fn(&Presence, &Presence) -> bool,
        tray: &Tray,
    ) -> bool {
        if !self.offerer.is_busy() {
            self.began_at = now();
        }
        loop {
            let round = &mut self.round;
            let has_ended = self.offerer.advance(world, &may_touch, |shard, offer| {
                surefoot_wire::offer::write(round.by_shard.entry(shard).or_default(), &offer);
                round.offers += 1;
            });
            let took = now() - self.began_at;
            if has_ended {
                tray.put(self.thread, std::mem::take(&mut self.round), took);
            }
            if !self.offerer.is_busy() || took >= FIRST_FOR {
                return self.offerer.is_busy();
            }
        }
    }
}

impl Tray {
    /// Wakes the senders once every thread has ended a round, so that each server gets one request. A thread
    /// that is a whole round ahead waits no longer for the others.
    fn put(&self, (thread, threads): (usize, usize), round: Round, took: Duration) {
        let Waiting { by_thread, totals } = &mut *self.waiting.lock();
        totals.offers += round.offers;
        totals.bytes += round.by_shard.values().map(|it| it.len() as u64).sum::<u64>();
        (totals.rounds, totals.time) = (totals.rounds + 1, totals.time + took);
        by_thread.resize_with(threads, Round::default);
        let last = std::mem::replace(&mut by_thread[thread], Round { is_new: true, ..round });
        if by_thread.iter().all(|it| it.is_new) {
            by_thread.iter_mut().for_each(|it| it.is_new = false);
        } else if !last.is_new {
            return;
        }
        self.filled.send_replace(());
    }

    /// Changes whenever there may be offers to take.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.filled.subscribe()
    }

    /// The body of a request to the server that leads these shards, unless nothing waits for it.
    pub fn take(&self, shards: &[ShardId]) -> Option<Vec<u8>> {
        let (mut pieces, mut bytes, mut waiting) = (Vec::new(), 0, self.waiting.lock());
        for round in &mut waiting.by_thread {
            for shard in shards {
                if bytes < REQUEST_BYTES
                    && let Some(piece) = round.by_shard.remove(shard)
                {
                    bytes += piece.len();
                    pieces.push(piece);
                }
            }
        }
        drop(waiting);
        (bytes > 0).then(|| pieces.concat())
    }

    pub fn add_metrics(&self, scrape: &mut Scrape) {
        let Totals { offers, bytes, rounds, time } = self.waiting.lock().totals;
        let failed = self.failed_requests.load(Relaxed);
        for (name, help, value) in [
            ("view_offers_total", "Offers of bodies that it has made.", offers as f64),
            ("view_offer_bytes_total", "Their bytes.", bytes as f64),
            ("view_offer_rounds_total", "Rounds of offers, on all threads.", rounds as f64),
            ("view_offer_seconds_total", "How long those rounds took.", time.as_secs_f64()),
            ("view_offer_failures_total", "Requests with offers that failed.", failed as f64),
        ] {
            scrape.add(name, help, &[], value);
        }
    }
}

#[test]
fn offers_wait_for_every_thread_but_only_for_a_round_and_never_queue() {
    let tray = Tray::default();
    let mut filled = tray.subscribe();
    let mut put = |thread, byte| {
        let by_shard = [(ShardId(0), vec![byte]), (ShardId(1), vec![0])].into();
        tray.put((thread, 2), Round { by_shard, ..Round::default() }, Duration::ZERO);
        filled.borrow_and_update().has_changed().then(|| tray.take(&[ShardId(0)]).unwrap())
    };
    assert_eq!([put(0, 1), put(1, 2)], [None, Some(vec![1, 2])]);
    assert_eq!([put(0, 3), put(0, 4), put(0, 5)], [None, Some(vec![4]), Some(vec![5])]);
    assert_eq!([tray.take(&[ShardId(1)]), tray.take(&[ShardId(1)])], [Some(vec![0, 0]), None]);
}
