//! Getting the shard's floor raised for the answers that wait for it.
//!
//! No client holds a proof of what only the API has confirmed or shown. So with `Saved::Disk`, a change
//! or a read is answered once the store or the coordinator could show that old disks lack it.

use std::time::Duration;

use surefoot_game::Game;

use super::eviction::is_held;
use super::serving::{Serving, Write};
use crate::store::Serial;

/// The coordinator tells every server and relay of each write. So it is asked only if the store
/// takes longer than this, and only this often by one worker.
const ASK_COORDINATOR_AFTER: Duration = Duration::from_millis(100);
/// Commands are promised to work without either, so an answer waits no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// `recorded` is the floor that the coordinator has.
pub fn advance<G: Game>(serving: &mut Serving<G>, recorded: Serial) {
    let now = serving.cx.env.now;
    if (recorded.era, recorded.epoch) == (serving.replica.sessions.era, serving.epoch) {
        serving.players.pending.note_floor(recorded.number);
    }
    let lacks_store = serving.cx.vitals.store.failure(now).is_some() || is_held(serving);
    let is_in_vain = lacks_store && serving.cx.vitals.load.lacks_coordinator;
    serving.players.pending.end_waits_for_floor(|_, since| is_in_vain || now - since > PATIENCE);
    let Some(since) = serving.players.pending.awaits_floor_since() else { return };
    if lacks_store || now - since >= ASK_COORDINATOR_AFTER {
        serving.out.needs_floors |= serving.cx.budget.floors.fire(now, ASK_COORDINATOR_AFTER);
    }
    // A store that has just failed a write is not hurried.
    let players = &mut *serving.players;
    if let (Write::DueAt(at), None) = (&mut players.write, players.unconfirmed_since)
        && !lacks_store
    {
        *at = now;
    }
}
