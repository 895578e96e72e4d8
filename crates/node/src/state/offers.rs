//! A session's offers of bodies, in the log and in snapshots.
//!
//! They change only by entries of the log, so every replica has the same, and a deferred step replays
//! among the bodies that its leader saw. The store's rows have none: a row has no deferred step.

use surefoot_game::{Game, WorldTime};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Rejected, offer};

use super::session::Session;

/// A leader logs no offer for a session that holds so many. One that steps needs far fewer.
pub(crate) const MOST_HELD: usize = 128;

/// What an entry does to a session's offers.
pub(crate) enum OfferChange<'a> {
    /// A dated offer, as the wire codes it.
    Add(&'a [u8]),
    /// Those before this date go. It comes only just after a whole state, so no deferred step needs them.
    DropBefore(WorldTime),
}

impl OfferChange<'_> {
    pub const DROP_ALL: OfferChange<'static> = OfferChange::DropBefore(WorldTime(u64::MAX));

    pub fn apply<G: Game>(&self, session: &mut Session<G>) -> Result<(), Rejected> {
        match *self {
            OfferChange::Add(_) if session.offers.all().len() >= MOST_HELD => {
                return Err(Rejected::Malformed);
            }
            OfferChange::Add(bytes) => {
                session.offers.insert(offer::read_dated(&mut Reader::new(bytes), session.id)?)
            }
            OfferChange::DropBefore(date) => session.offers.retain(|it| it.date >= date),
        }
        Ok(())
    }
}

pub(super) fn write<G: Game>(out: &mut Vec<u8>, session: &Session<G>) {
    out.put_list(session.offers.all(), |out, it| offer::write_dated(out, session.id, it));
}

pub(super) fn read<G: Game>(reader: &mut Reader, session: &mut Session<G>) -> Result<(), Rejected> {
    let all = reader.list(|it| offer::read_dated(it, session.id))?;
    all.into_iter().for_each(|it| session.offers.insert(it));
    Ok(())
}
