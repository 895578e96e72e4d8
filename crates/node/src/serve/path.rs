//! Following a client to a new address, unless it is still at the old one.
//!
//! Someone who copies a client's packets and outruns them can pass our challenge on to the client,
//! and so seem to be its new address. But it cannot stop the originals, and they give it away: a
//! client that has really moved sends no later Input from where it was.

use std::time::Duration;

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::input::Header;

use super::local_session::PathValidation;
use super::serving::Serving;
use crate::counters::{Count, Dropped};
use crate::outbox::PlayerAddress;
use crate::state::entry::Change;

/// How long an original may trail its copy.
const WATCH_FOR: Duration = Duration::from_millis(250);
/// Someone who has drawn the replies away once must wait this long to try again.
const WATCH_AFTER_RETURN: Duration = Duration::from_secs(2);

/// A new packet has come from elsewhere than `home`, where the replies go. Moves them if the
/// challenge has been answered and nothing speaks against it.
pub(super) fn handle_stray<G: Game>(
    serving: &mut Serving<G>,
    header: Header,
    (home, from): (PlayerAddress, PlayerAddress),
    is_proven: bool,
) {
    // A relayed client probes through all its relays, wherever it is.
    if header.probe {
        return;
    }
    let (now, number) = (serving.cx.env.now, header.number);
    let (validation, until) = (&mut serving.local(header.slot).validation, now + WATCH_FOR);
    validation.take_if(|validation| validation.until <= now);
    let validation = validation
        .get_or_insert_with(|| Box::new(PathValidation { until, home, number, may_move: true }));
    if is_proven && validation.may_move {
        **validation = PathValidation { until, home, number, may_move: false };
        move_to(serving, header.slot, from);
    }
}

/// A packet whose number has been seen. It is opened only if it could show that the client never left.
#[cold]
pub(super) fn handle_duplicate<G: Game>(
    serving: &mut Serving<G>,
    from: PlayerAddress,
    header: Header,
    packet: &mut [u8],
) -> Result<(), Dropped> {
    let (now, connection) = (serving.cx.env.now, serving.session(header.slot).connection);
    if let (Some(validation), Some(connection)) =
        (&mut serving.local(header.slot).validation, connection)
        && now < validation.until
        && from == validation.home
        && header.number >= validation.number
        && !header.probe
        && header.open(packet, &connection.key, size_of::<G::Input>()).is_ok()
    {
        let is_away = connection.address != from;
        let until =
            validation.until.max(now + if is_away { WATCH_AFTER_RETURN } else { WATCH_FOR });
        let number = header.number.saturating_add(1);
        **validation = PathValidation { until, home: from, number, may_move: false };
        if is_away {
            move_to(serving, header.slot, from);
        }
    }
    Err(Dropped::Replayed)
}

fn move_to<G: Game>(serving: &mut Serving<G>, slot: Slot, address: PlayerAddress) {
    serving.cx.io.count(Count::AddressChanges);
    serving.change(slot, Change::Move(address));
}
