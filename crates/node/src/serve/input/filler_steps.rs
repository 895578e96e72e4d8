//! Making fillers that cannot wait for a later pass.

use std::ops::ControlFlow;

use surefoot_game::Game;
use surefoot_wire::Slot;

use crate::counters::Count;
use crate::serve::quarantine;
use crate::serve::serving::Serving;

/// Breaks if the game's code has failed, and the session is now in quarantine.
#[cold]
pub(in crate::serve) fn record_fillers<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    count: u64,
) -> ControlFlow<()> {
    if count == 0 {
        return ControlFlow::Continue(());
    }
    // It is borrowed once, so that the whole run makes one entry of the log.
    let mut player = serving.player(slot).expect("a leader fills only what it holds");
    for _ in 0..count {
        match player.step(None) {
            Ok(true) => player.cx.io.count(Count::Fillers),
            Ok(false) => break,
            Err(incident) => {
                quarantine::quarantine(serving, *incident);
                return ControlFlow::Break(());
            }
        }
    }
    ControlFlow::Continue(())
}
