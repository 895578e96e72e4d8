//! Following a client to a new address, unless it is still at the old one.
//!
//! Someone who copies a client's packets and outruns them can pass our challenge on to the client,
//! and so seem to be its new address. But it cannot stop the originals, and they give it away: a
//! client that has really moved sends no later Input from where it was.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::Slot;
use surefoot_wire::input::Header;

use super::Serving;
use crate::counters::{Count, Dropped};
use crate::outbox::PlayerAddress;
use crate::replica::entry::Change;

/// How long an original may trail its copy.
const WATCH_FOR: Duration = Duration::from_millis(250);
/// Someone who has drawn the replies away once must wait this long to try again.
const WATCH_AFTER_RETURN: Duration = Duration::from_secs(2);

/// Kept for a while after an Input has come from a new address.
pub(super) struct PathValidation {
    until: Time,
    /// Where the replies went before.
    home: PlayerAddress,
    /// An Input from there with this number, or a higher one, shows that the client never left.
    number: u32,
    /// Until the first sign of life at home, or the first move. A second would make us forget the
    /// way back, and each costs an entry in the log.
    may_move: bool,
}

impl<G: Game> Serving<'_, G> {
    /// A new packet has come from elsewhere than `home`, where the replies go. Moves them if the
    /// challenge has been answered and nothing speaks against it.
    pub(super) fn handle_stray(
        &mut self,
        header: Header,
        (home, from): (PlayerAddress, PlayerAddress),
        is_proven: bool,
    ) {
        // A relayed client probes through all its relays, wherever it is.
        if header.probe {
            return;
        }
        let (now, number) = (self.cx.now, header.number);
        let (validation, until) = (&mut self.local(header.slot).validation, now + WATCH_FOR);
        validation.take_if(|validation| validation.until <= now);
        let validation = validation.get_or_insert_with(|| {
            Box::new(PathValidation { until, home, number, may_move: true })
        });
        if is_proven && validation.may_move {
            **validation = PathValidation { until, home, number, may_move: false };
            self.move_to(header.slot, from);
        }
    }

    /// A packet whose number has been seen. It is opened only if it could settle a doubt.
    #[cold]
    pub(super) fn handle_duplicate(
        &mut self,
        from: PlayerAddress,
        header: Header,
        packet: &mut [u8],
    ) -> Result<(), Dropped> {
        let (now, connection) = (self.cx.now, self.session(header.slot).connection);
        if let (Some(validation), Some(connection)) =
            (&mut self.local(header.slot).validation, connection)
            && now < validation.until
            && from == validation.home
            && header.number >= validation.number
            && !header.probe
            && header.open(packet, &connection.key).is_ok()
        {
            let is_away = connection.address != from;
            let until =
                validation.until.max(now + if is_away { WATCH_AFTER_RETURN } else { WATCH_FOR });
            let number = header.number.saturating_add(1);
            **validation = PathValidation { until, home: from, number, may_move: false };
            if is_away {
                self.move_to(header.slot, from);
            }
        }
        Err(Dropped::Replayed)
    }

    fn move_to(&mut self, slot: Slot, address: PlayerAddress) {
        self.cx.count(Count::AddressChanges);
        self.change(slot, Change::Move(address));
    }
}
