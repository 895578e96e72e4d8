//! The players of a shard that has just been taken over catch up in the worker's spare time.
//!
//! Each brings the inputs of the whole outage. Stepped as they come, those would hold up the worker's
//! own players for tens of milliseconds, who are promised that they will not notice (T4). A packet
//! that finds no spare time is not kept: until its client hears a state, every packet has them all.

use std::time::Duration;

use surefoot_game::Game;

use super::serving::Serving;
use crate::counters::Dropped;

/// A client that sends slowly, or whose shard was handed over in good order, brings no more.
pub(super) const USUAL_STEPS: u64 = 8;
/// After this long as leader it takes them, spare time or not. Soon their clients would look for
/// another way to it, which costs more than the steps.
const MOST_WAIT: Duration = Duration::from_millis(300);

/// Decides whether an authentic packet may make its `steps` now.
#[inline]
pub(super) fn admit<G: Game>(serving: &mut Serving<G>, steps: u64) -> Result<(), Dropped> {
    if steps <= USUAL_STEPS { Ok(()) } else { admit_backlog(serving, steps) }
}

#[cold]
fn admit_backlog<G: Game>(serving: &mut Serving<G>, steps: u64) -> Result<(), Dropped> {
    let cx = &mut *serving.cx;
    // An overloaded worker has no spare time to wait for.
    let may_wait =
        cx.vitals.controller.level() == 0 && cx.env.now - serving.players.led_since < MOST_WAIT;
    if may_wait && !cx.budget.deferred_steps.spend(steps as usize) {
        return Err(Dropped::CatchingUp);
    }
    Ok(())
}
