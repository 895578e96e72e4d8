//! Hushing the clients of a shard that has no leader, while the links are full.
//!
//! Clients that hear nothing send more than those that play, and would crowd out the very takeover
//! that they wait for. So the candidate tells them what a stalled leader would.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::notice::Notice;
use surefoot_wire::{Epoch, Slot};

use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::replica::core::ShardCore;
use crate::serve::input::slow_time::UNANSWERED_AFTER;

/// A takeover that is not held up is over by then.
const HUSH_AFTER: Duration = Duration::from_millis(150);
/// No leader numbers so many packets of one connection.
const FIRST_NUMBER: u32 = 1 << 31;

/// Called about once a tick, by a candidate.
pub(super) fn tell_clients<G: Game>(
    core: &mut ShardCore<G>,
    cx: &mut Context<G>,
    out: &mut Outbox,
) {
    let now = cx.env.now;
    if !cx.vitals.reactions.hushes_clients || core.epoch_age(now) < HUSH_AFTER {
        return;
    }
    // That comes after all that the earlier leaders have said, and before all that this one will.
    let order = (Epoch(core.promised().0 - 1), FIRST_NUMBER | (now.millis() / 100) as u32);
    let Some(replica) = &mut core.replica else { return };
    let notice = Notice::Stalled(replica.rate(), order);
    for slot in (0..replica.sessions.slot_count()).map(|it| Slot(it as u16)) {
        if let Some(connection) =
            replica.sessions.get_mut(slot).and_then(|it| it.connection.as_mut())
            && connection.address.carrier.is_none()
            && connection.notice_timer.fire(now, UNANSWERED_AFTER)
        {
            let write = |out: &mut _| notice.write(&connection.key, &mut cx.io.entropy, out);
            out.to_players.push(connection.address, write);
        }
    }
}
