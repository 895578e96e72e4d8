//! One round of confirming at a time, for all the changes that wait at a server.
//!
//! The end of a round wakes them all. Behind a lock, one that is long confirmed could be passed by later ones for good.

use futures::channel::oneshot;
use parking_lot::Mutex;
use surefoot_types::facts_head::Tip;

#[derive(Default)]
pub(crate) struct Rounds {
    aim: Mutex<Tip>,
    /// It is set during a round. To drop these wakes those who wait for its end.
    waiting: Mutex<Option<Vec<oneshot::Sender<()>>>>,
}

/// The round ends when this is dropped.
pub(crate) struct Round<'a>(&'a Rounds);

impl Rounds {
    /// Begins a round at once, or else returns `None` when the present one has ended.
    pub async fn begin_or_await(&self) -> Option<Round<'_>> {
        let (waiter, ended) = oneshot::channel();
        match &mut *self.waiting.lock() {
            Some(all) => all.push(waiter),
            idle => {
                *idle = Some(Vec::new());
                return Some(Round(self));
            }
        }
        ended.await.ok();
        None
    }
}

impl Round<'_> {
    /// The last round's tip, unless that is `confirmed` or of another term. A slow holder is still busy with
    /// it, and would never catch up if each round went for the `latest`.
    pub fn aim(&self, confirmed: Tip, latest: Tip) -> Tip {
        let mut aim = self.0.aim.lock();
        if aim.term != latest.term || *aim <= confirmed {
            *aim = latest;
        }
        *aim
    }
}

impl Drop for Round<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().take();
    }
}
