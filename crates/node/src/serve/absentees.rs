//! Clients that are new, or back from a silence, get no state until the lease has been renewed.
//!
//! A hypervisor may pause this machine and its follower with all their clocks, for long enough that
//! their loss is accepted. Nothing here shows that afterwards. But a client's clock has run on: it
//! has been sending probes, and numbering packets that never came.

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::input::{Header, Report, SILENCE_PACKETS};

use super::reply::reply;
use super::serving::Serving;

/// Takes an authentic packet, which came after `missed` that did not.
#[inline]
pub(super) fn note_packet<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    report: &Report,
    missed: u32,
) {
    let local = serving.local(header.slot);
    let unanswered = missed.saturating_add(u32::from(local.unanswered) + u32::from(header.probe));
    let is_answered = !header.probe && report.confirmed > local.confirmed;
    let was_absent = unanswered >= SILENCE_PACKETS;
    local.unanswered = if is_answered || was_absent { 0 } else { unanswered as u8 };
    if was_absent {
        add(serving, header.slot);
    }
}

#[cold]
pub(super) fn add<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let now = serving.cx.env.now;
    serving.local(slot).is_absentee = true;
    serving.players.absentees.insert(slot, now);
    serving.cx.canvass.await_renewal(now);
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
            reply(serving, slot, None);
        }
    }
}
