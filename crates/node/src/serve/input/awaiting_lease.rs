//! Clients that are new, silent or back from a silence get no state until the lease has been renewed.
//!
//! A hypervisor may pause this machine and its follower with all their clocks, for long enough that
//! their loss is accepted. Nothing here shows that afterwards. But a client's clock has run on: it
//! has been sending probes, and numbering packets that never came.

use surefoot_game::Game;
use surefoot_wire::Slot;

use super::offers;
use super::reply::{reply, reply_in_farewell, reply_unasked};
use crate::serve::players::Players;
use crate::serve::serving::Serving;

/// One that waits already keeps its place, or slow renewals might never release it.
#[cold]
pub(in crate::serve) fn add<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    if !serving.local(slot).hot.set_awaits_lease(true) {
        serving.players.awaiting_lease.insert(slot, serving.cx.env.now);
        serving.cx.renewal.await_renewal(serving.cx.env.now);
    }
}

/// A rest ends the connection. A client that missed its last fillers would come back with inputs
/// for their ticks.
pub(in crate::serve) fn answer_before_rest<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    if serving.local(slot).hot.set_awaits_lease(false) {
        reply_in_farewell(serving, slot);
    }
}

/// Sends a state to each whose wait is over.
#[inline]
pub fn answer<G: Game>(serving: &mut Serving<G>) {
    if serving.players.awaiting_lease.is_empty() {
        return;
    }
    let (lease, now, sessions) = (serving.lease, serving.cx.env.now, &serving.replica.sessions);
    let Players { awaiting_lease, locals, .. } = &mut *serving.players;
    // A client can feign a silence with every packet.
    let may_tell = |slot: Slot, since| {
        sessions.get(slot).is_none_or(|it| {
            locals[usize::from(slot.0)].hot.may_tell(now, it.tick)
                && !offers::awaits_first(it, now - since)
        })
    };
    let due = awaiting_lease
        .extract_if(.., |slot, since| lease.was_renewed_since(*since) && may_tell(*slot, *since));
    for (slot, _) in Vec::from_iter(due) {
        // The player may have left memory while it waited.
        if serving.local(slot).hot.set_awaits_lease(false)
            && let Some(tick) = serving.replica.sessions.get(slot).map(|it| it.tick)
        {
            match serving.local(slot).hot.replied_tick() < tick {
                true => reply_unasked(serving, slot),
                false => reply(serving, slot),
            }
        }
    }
}
