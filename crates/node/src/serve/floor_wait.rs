//! Getting the shard's floor raised for the answers that wait for it.
//!
//! No client holds a proof of what only the API or a view has confirmed or shown. So with
//! `Saved::Disk`, a change, a read or a frame is answered once the coordinator could show that old
//! disks lack it. The store may go back together with the disks, so it stands in only while the
//! coordinator is away, and then the other servers are sent the floor before the answer leaves.

use std::time::Duration;

use surefoot_game::Game;

use super::eviction::is_held;
use super::pending::FloorWait;
use super::serving::{Serving, Write};
use crate::store::Serial;

/// A coordinator that takes longer is taken to be away, until it has caught up.
const COORDINATOR_PATIENCE: Duration = Duration::from_millis(500);
/// Commands are promised to work without either, so an answer waits no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// `recorded` is the floor that the coordinator has.
pub fn advance<G: Game>(serving: &mut Serving<G>, recorded: Serial) {
    let Some(oldest) = serving.players.pending.floor_waits().next() else { return };
    let (now, committed) = (serving.cx.env.now, Serial::number_at(serving.commit.offset.0));
    let (era, epoch) = (serving.replica.sessions.era, serving.epoch);
    let is_ours = (recorded.era, recorded.epoch) == (era, epoch);
    let recorded = if is_ours { recorded.number } else { 0 };
    let lacks_store = serving.cx.vitals.store.failure(now).is_some() || is_held(serving);
    let lacks_coordinator = serving.cx.vitals.load.lacks_coordinator;
    let players = &mut *serving.players;
    if now - oldest.since > COORDINATOR_PATIENCE {
        players.overdue_floor = oldest.floor;
    }
    let store_stands_in = lacks_coordinator || recorded < players.overdue_floor;
    players.store_stands_in = store_stands_in;
    serving.out.needs_floors |=
        players.pending.floor_waits().any(|it| recorded < it.floor && it.floor <= committed);
    let stored = players.stored_floor;
    // Only what is committed can be told of.
    let goes_unrecorded = |it: FloorWait| {
        (recorded < it.floor && it.floor <= committed)
            && ((it.floor <= stored && store_stands_in)
                || (lacks_store && lacks_coordinator)
                // A frame cannot wait as long as an answer, so views would stay empty.
                || (lacks_store && store_stands_in && it.is_for_feed)
                || now - it.since > PATIENCE)
    };
    let is_told = players.pending.floor_waits().any(goes_unrecorded)
        && serving.cx.vitals.store.tell_others(now);
    if is_told {
        players.told_floor = Serial { era, epoch, number: committed };
    }
    players
        .pending
        .end_waits_for_floor(|it| it.floor <= recorded || (is_told && goes_unrecorded(it)));
    // A store that has just failed a write is not hurried.
    if players.awaits_stored_floor()
        && !lacks_store
        && let (Write::DueAt(at), None) = (&mut players.write, players.unconfirmed_since)
    {
        *at = now;
    }
}
