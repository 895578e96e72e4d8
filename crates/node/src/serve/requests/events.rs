//! Giving the backend a shard's events, and taking its word that it has them.

use surefoot_game::{Era, Game};

use crate::admin::{Failure, RequestId, Response};
use crate::events::{CarriedEvents, EventCursor};
use crate::serve::serving::Serving;
use crate::state::entry::Entry;

/// An acknowledgement needs no commit. If it is lost, the next request brings the same cursor again.
pub(in crate::serve) fn answer<G: Game>(
    serving: &mut Serving<G>,
    id: RequestId,
    (after, limit): (EventCursor, usize),
    respond: fn(&mut Serving<G>, RequestId, Response),
) {
    let (era, last_loss) = (serving.replica.sessions.era, serving.replica.sessions.last_loss);
    if serving.replica.sessions.events.is_advanced_by(after, era) {
        begin_history(serving);
        serving.replica.record(&Entry::EventsAcknowledged(after));
    }
    let page = serving.replica.sessions.events.page(limit, era, last_loss);
    let holds_lease =
        !serving.lease.has_run_out(serving.cx.env.now) && !serving.cx.lease_check.is_in_doubt();
    // An empty page reveals no entry, so a backend's polls need cost a quiet shard none.
    if page.is_empty() && holds_lease {
        serving.out.responses.push((id, Response::Events(page)));
    } else {
        respond(serving, id, Response::Events(page));
    }
}

pub(super) fn carry<G: Game>(
    serving: &mut Serving<G>,
    (era, carried): (Era, &CarriedEvents),
    may_be_late: bool,
) -> Response {
    // Until the shard is in that era, a step could still be made for one of these events' ticks.
    if serving.replica.sessions.era < era {
        return Response::Failed(Failure::Busy);
    }
    begin_history(serving);
    let queue = &serving.replica.sessions.events;
    let (taken, left_out) = match may_be_late {
        true => queue.in_order(carried, serving.placement.salvaged_in > Era(0)),
        false => (carried.clone(), 0),
    };
    if queue.awaits(era) {
        serving.replica.record(&Entry::EventsCarried(era, taken.into()));
    }
    Response::LeftOut(left_out)
}

/// It takes an entry, so that no snapshot has a history while an upgrade can still be taken back.
fn begin_history<G: Game>(serving: &mut Serving<G>) {
    if serving.replica.sessions.events.may_begin_history() {
        serving.replica.record(&Entry::EventHistory);
    }
}
