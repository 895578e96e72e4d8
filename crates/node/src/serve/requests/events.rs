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
    let (sessions, is_salvaged) =
        (&serving.replica.sessions, serving.placement.salvaged_in > Era(0));
    // Until the shard is in that era, a step could still be made for one of these events' ticks.
    if sessions.era < era {
        return Response::Failed(Failure::Busy);
    }
    let (taken, left_out) = match may_be_late {
        true => carried.in_order(&sessions.events.page(usize::MAX, era, era), is_salvaged),
        false => (Some(carried.clone()), 0),
    };
    if let Some(taken) = taken.filter(|_| sessions.events.awaits(era)) {
        serving.replica.record(&Entry::EventsCarried(era, taken.into()));
    }
    Response::LeftOut(left_out)
}
