//! The offers that view servers send, on their way to the workers that lead their players' shards.

use std::collections::BTreeMap;

use surefoot_game::Offer;
use surefoot_view::{Intake, OfferDrop, OfferDrops, ViewServer};
use surefoot_wire::ShardId;

/// It knows only the players of the feed's last round. So a worker that is stuck, and reads none, is queued no offers.
#[derive(Default)]
pub struct OfferRouter {
    intake: Option<Intake>,
    /// The index of the worker that read each shard in that round.
    workers: BTreeMap<ShardId, usize>,
    pub taken: u64,
    pub drops: OfferDrops,
}

impl OfferRouter {
    pub fn begin_round(&mut self, intake: Intake, workers: BTreeMap<ShardId, usize>) {
        (self.intake, self.workers) = (Some(intake), workers);
    }

    /// The offers that count, by the index of their worker.
    pub fn route(&mut self, from: ViewServer, bytes: &[u8]) -> BTreeMap<usize, Vec<Offer>> {
        let mut by_worker = BTreeMap::<_, Vec<_>>::new();
        match &mut self.intake {
            Some(intake) => intake.handle_offers(from, bytes, &mut self.drops, |shard, offer| {
                self.taken += 1;
                by_worker.entry(self.workers[&shard]).or_default().push(offer);
            }),
            None => self.drops[OfferDrop::NotHere] += 1,
        }
        by_worker
    }
}
