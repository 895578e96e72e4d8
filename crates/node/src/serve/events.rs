//! Giving the backend a shard's events, and taking its word that it has them.

use surefoot_game::Game;

use super::serving::Serving;
use crate::events::{EventCursor, EventPage};
use crate::state::entry::Entry;

/// An acknowledgement needs no commit. If it is lost, the next request brings the same cursor again.
pub(super) fn acknowledge_and_read<G: Game>(
    serving: &mut Serving<G>,
    after: EventCursor,
    limit: usize,
) -> EventPage {
    let (era, last_loss) = (serving.replica.sessions.era, serving.replica.sessions.last_loss);
    if serving.replica.sessions.events.is_advanced_by(after, era) {
        serving.replica.record(&Entry::EventsAcknowledged(after));
    }
    serving.replica.sessions.events.page(limit, era, last_loss)
}
