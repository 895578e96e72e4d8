//! The events of one step and its commands. They are taken from the state after each of those
//! calls, since the next one may reset the player.

use smallvec::SmallVec;
use surefoot_game::{FoundEvents, Game, SessionId};

use super::guard::Guard;
use crate::incident::Call;

/// A game that spoils its count must leave room for the indexes of the events that it does have.
const MOST_SKIPPED_TO: u64 = 1 << 31;

#[derive(Default)]
pub(crate) struct Emitted {
    /// Each with its index. One that is skipped was overwritten.
    pub events: Vec<(u32, SmallVec<[u8; 16]>)>,
    /// Whether a reset may have hidden others.
    pub is_unsure: bool,
}

impl Emitted {
    /// Adds what `callback` emitted as it made `after` of `before`, under a listener. It may be called
    /// again, on a copy.
    pub fn collect<G: Game>(
        &mut self,
        (game, guard): (&G, &Guard),
        (session, call): (SessionId, Call),
        (before, after): (&G::State, &G::State),
        callback: impl Fn(&mut G::State),
    ) {
        let Some(layout) = game.events() else { return };
        let repeat = |state: &mut _| guard.run_uncharged(session, call, || callback(state)).is_ok();
        let Some(found) = layout.emitted((before, after), repeat) else { return };
        let FoundEvents { overwritten, kept, is_unsure } = found;
        self.is_unsure |= is_unsure;
        let next = self.events.last().map_or(0, |(index, _)| index + 1);
        let first = next.max(overwritten.saturating_add(next.into()).min(MOST_SKIPPED_TO) as u32);
        self.events.extend((first..).zip(kept.into_iter().map(SmallVec::from)));
    }
}
