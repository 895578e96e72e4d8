//! Getting the shard's floor raised for the answers that wait for it.
//!
//! No client holds a proof of what only the API has confirmed or shown. So with `Saved::Disk`, a
//! change or a read is answered once the coordinator could show that old disks lack it. The store
//! may go back together with the disks, so it stands in only while the coordinator is away, and for
//! the feed, which asks many times a second.

use std::time::Duration;

use surefoot_game::Game;

use super::eviction::is_held;
use super::pending::FloorWait;
use super::serving::{Serving, Write};
use crate::store::Serial;

/// The coordinator tells every server and relay of each write. So for the feed it is asked only if
/// the store takes longer than this.
const STORE_PATIENCE: Duration = Duration::from_millis(100);
/// A coordinator that takes longer is taken to be away, until it has caught up.
const COORDINATOR_PATIENCE: Duration = Duration::from_millis(500);
/// Commands are promised to work without either, so an answer waits no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// `recorded` is the floor that the coordinator has.
pub fn advance<G: Game>(serving: &mut Serving<G>, recorded: Serial) {
    let Some(oldest) = serving.players.pending.floor_waits().next() else { return };
    let (now, committed) = (serving.cx.env.now, Serial::number_at(serving.commit.offset.0));
    let is_ours = (recorded.era, recorded.epoch) == (serving.replica.sessions.era, serving.epoch);
    let recorded = if is_ours { recorded.number } else { 0 };
    let lacks_store = serving.cx.vitals.store.failure(now).is_some() || is_held(serving);
    let lacks_coordinator = serving.cx.vitals.load.lacks_coordinator;
    let players = &mut *serving.players;
    if now - oldest.since > COORDINATOR_PATIENCE {
        players.overdue_floor = oldest.floor;
    }
    let store_stands_in = lacks_coordinator || recorded < players.overdue_floor;
    let is_for_coordinator =
        |it: FloorWait| !it.is_for_feed || lacks_store || now - it.since >= STORE_PATIENCE;
    serving.out.needs_floors |= players
        .pending
        .floor_waits()
        .any(|it| recorded < it.floor && it.floor <= committed && is_for_coordinator(it));
    let stored = players.stored_floor;
    players.pending.end_waits_for_floor(|it| {
        it.floor <= recorded
            || (it.floor <= stored && (it.is_for_feed || store_stands_in))
            || (lacks_store && lacks_coordinator)
            || now - it.since > PATIENCE
    });
    // A store that has just failed a write is not hurried.
    if players.awaits_stored_floor()
        && !lacks_store
        && let (Write::DueAt(at), None) = (&mut players.write, players.unconfirmed_since)
    {
        *at = now;
    }
}
