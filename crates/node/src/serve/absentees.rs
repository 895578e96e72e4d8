//! Clients that are new, silent or back from a silence get no state until the lease has been renewed.
//!
//! A hypervisor may pause this machine and its follower with all their clocks, for long enough that
//! their loss is accepted. Nothing here shows that afterwards. But a client's clock has run on: it
//! has been sending probes, and numbering packets that never came.

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::input::{Header, Report, SILENCE_PACKETS};

use super::reply::{reply_in_farewell, reply_unasked};
use super::serving::Serving;

/// Takes an authentic packet, which came after `missed` that did not. Returns whether its inputs may
/// be stepped: the state that an absentee waits for must hold none that came after it began to wait.
#[inline]
pub(super) fn admit_packet<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    report: &Report,
    missed: u32,
) -> bool {
    let local = serving.local(header.slot);
    let unanswered = missed.saturating_add(u32::from(local.unanswered) + u32::from(header.probe));
    local.unanswered = unanswered.min(SILENCE_PACKETS) as u8;
    if local.is_absentee {
        return false;
    } else if unanswered >= SILENCE_PACKETS {
        local.unanswered = 0;
        add(serving, header.slot);
    } else if !header.probe && report.confirmed > local.confirmed {
        local.unanswered = 0;
    }
    true
}

/// One that waits already keeps its place, or slow renewals might never release it.
#[cold]
pub(super) fn add<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    if !std::mem::replace(&mut serving.local(slot).is_absentee, true) {
        serving.players.absentees.insert(slot, serving.cx.env.now);
        serving.cx.canvass.await_renewal(serving.cx.env.now);
    }
}

/// A rest ends the connection. A client that missed its last fillers would come back with inputs
/// for their ticks.
pub(super) fn answer_before_rest<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    if std::mem::take(&mut serving.local(slot).is_absentee) {
        reply_in_farewell(serving, slot);
    }
}

/// Sends a state to each whose wait is over.
#[inline]
pub fn answer<G: Game>(serving: &mut Serving<G>) {
    if serving.players.absentees.is_empty() {
        return;
    }
    let lease = serving.lease;
    let due = serving.players.absentees.extract_if(.., |_, since| lease.was_renewed_since(*since));
    for (slot, _) in Vec::from_iter(due) {
        if std::mem::take(&mut serving.local(slot).is_absentee) {
            reply_unasked(serving, slot);
        }
    }
}
