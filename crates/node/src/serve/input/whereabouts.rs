//! Where a session's memory lies, so that each stage can fetch its part some packets ahead.
//!
//! Left to itself, an input would spend much of its time waiting for a dozen cache lines. They are
//! looked up once for a pass, and asked for a few at a time, so that the waits overlap the work.

use std::mem::offset_of;

use surefoot_game::{Address, Blocks, Game};
use surefoot_wire::Slot;

use super::hot_session::HotSession;
use crate::replica::local::Replica;
use crate::serve::players::Players;
use crate::state::session::{HOT_BYTES, Session};

#[derive(Clone, Copy)]
pub(crate) struct Whereabouts {
    session: Address,
    local: Address,
    /// Its packet's entry in the batch, and the bytes.
    packet: [Address; 2],
    /// What its next step is likely to touch. It is known only once the session has arrived.
    pub footprint: Blocks,
}

impl Whereabouts {
    /// Reads none of the session's own memory.
    #[inline(always)]
    pub fn of<G: Game>(
        led: Option<(&Players, &Replica<G>)>,
        slot: Slot,
        packet: [Address; 2],
    ) -> Whereabouts {
        let found = led.and_then(|(players, replica)| {
            let local = Address::of(players.locals.get(usize::from(slot.0))?);
            Some((replica.sessions.address(slot)?, local))
        });
        // Any line that is in the cache will do for a session that is not here.
        let (session, local) = found.unwrap_or((Address::of(&led), Address::of(&led)));
        Whereabouts { session, local, packet, footprint: Blocks::default() }
    }

    /// For opening its packet.
    #[inline(always)]
    pub fn prefetch_head(&self) {
        self.packet.iter().for_each(|it| it.prefetch(0..1));
        self.session.prefetch(0..HOT_BYTES);
        self.local.prefetch(0..size_of::<HotSession>());
    }

    /// For its step. The head may have left the nearest cache since the packet was opened.
    #[inline(always)]
    pub fn prefetch_step<G: Game>(&self) {
        self.prefetch_head();
        let state = offset_of!(Session<G>, state);
        self.session.prefetch_blocks(state..state + size_of::<G::State>(), self.footprint);
    }
}
