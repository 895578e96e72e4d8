//! What the rest of a server asks a worker about the date.

use std::ops::RangeInclusive;

use surefoot_game::{Game, Time};

use super::Worker;
use crate::lease::Lease;

/// What is known since some moment, besides that the worker's date has not trailed the others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateConfirmation {
    /// Whether any other member has answered, if there is one. Otherwise all merely seem to be down.
    pub has_witness: bool,
    /// Whether a quorum knows of no era that this worker's map lacks.
    pub knows_all_eras: bool,
}

impl<G: Game> Worker<G> {
    /// The date that the servers have agreed on, if they have. A hypervisor's pause leaves it behind
    /// until the next vote, so whatever must not go by an old one needs a [`Worker::date_confirmation`].
    pub fn unix_ms(&self, now: Time) -> Option<u64> {
        self.cx.env.wall_clock.unix_ms(now)
    }

    /// Call this before the end of each pass, for as long as a confirmation `since` then is awaited.
    pub fn ask_for_clocks(&mut self, now: Time, since: Time) {
        let cx = &mut self.cx;
        cx.renewal.ask_since(since, now, &mut cx.io.links, cx.gossip.view());
    }

    /// `None` until the answers to questions that were asked `since` then bear the date out.
    pub fn date_confirmation(&self, since: Time) -> Option<DateConfirmation> {
        let (env, view) = (&self.cx.env, self.cx.view());
        let electorate = view.electorate();
        (env.wall_clock.confirmed_at(env.now, electorate) >= since).then(|| {
            // The worker's own lease is renewed unasked while it leads nothing.
            let mut lease = Lease::new(Time(0));
            lease.renew_by_peers(env.now, view, &self.cx.renewal, self.shards.era_sum());
            DateConfirmation {
                has_witness: electorate.members == 1 || env.wall_clock.heard_at() >= since,
                knows_all_eras: lease.was_renewed_since(since),
            }
        })
    }

    /// The deadlines that lie ahead only because most clocks have been set back since they passed.
    pub fn repeated_dates(&self, now: Time) -> Option<RangeInclusive<u64>> {
        self.cx.env.wall_clock.repeated(now)
    }
}
