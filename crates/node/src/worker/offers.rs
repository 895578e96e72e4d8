//! What view servers send a worker: offers of the bodies around its players.

use surefoot_game::{Game, Offer, Time};

use super::Worker;
use crate::counters::Count;
use crate::io::outbox::Outbox;
use crate::serve::input::offers;

impl<G: Game> Worker<G> {
    /// For a checker: the offers that each marked step, and each player's first, has gone by since the last call, as
    /// [`surefoot_wire::offer::read_marked_step`] reads them. They are kept only after a call that `wants_more`.
    pub fn take_marked_steps(&mut self, wants_more: bool) -> Vec<u8> {
        std::mem::replace(&mut self.cx.io.marked_steps, wants_more.then(Vec::new))
            .unwrap_or_default()
    }

    /// Takes offers. Any for a player whom this worker does not lead is counted and dropped.
    /// Those of one shard cost least if they come together.
    pub fn handle_offers(
        &mut self,
        now: Time,
        offers: impl IntoIterator<Item = Offer>,
        out: &mut Outbox,
    ) {
        self.cx.env.now = now;
        for offer in offers {
            let shard = self.cx.env.cluster.shard_of(offer.own.session);
            let shard = self.shards.get_mut(shard.0.into());
            match shard.and_then(|it| it.serving(&mut self.cx, out)) {
                Some(mut serving) => offers::take(&mut serving, offer),
                None => self.cx.io.count(Count::OffersDropped),
            }
        }
    }
}
