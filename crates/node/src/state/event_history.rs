//! The last event of each player that has left a shard's queue. The backend may have been given it,
//! so none of a backup's events may follow that are earlier.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::num::NonZeroU32;

use siphasher::sip::SipHasher24;
use surefoot_game::{SessionId, Tick};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use crate::events::{Event, MAX_UNACKNOWLEDGED_EVENTS};

const PLAYER_BYTES: usize = 22;

#[derive(Clone, Copy, PartialEq)]
struct Last {
    place: (Tick, u32),
    /// Only of an event that may have been carried over.
    digest: Option<NonZeroU32>,
}

#[derive(Default, PartialEq)]
pub(super) struct EventHistory(BTreeMap<SessionId, Last>);

impl EventHistory {
    /// Notes an event that has left. Gives up on more players than one full queue can have.
    pub fn add(history: &mut Option<Self>, event: &Event, may_be_carried: bool) {
        let Some(EventHistory(players)) = history else { return };
        if event.index == Event::GAP_INDEX {
            return;
        }
        let new = Last { place: place(event), digest: may_be_carried.then(|| digest(event)) };
        let last = players.entry(event.session).or_insert(new);
        if last.place < new.place {
            *last = new;
        }
        if players.len() > MAX_UNACKNOWLEDGED_EVENTS {
            *history = None;
        }
    }

    /// Whether it is later than all of its player's that have left.
    pub fn precedes(&self, event: &Event) -> bool {
        self.0.get(&event.session).is_none_or(|last| last.place < place(event))
    }

    /// Whether it is the very last of its player's to have left, and came from a backup.
    pub fn ends_with(&self, event: &Event) -> bool {
        self.0.get(&event.session)
            == Some(&Last { place: place(event), digest: Some(digest(event)) })
    }

    pub fn rough_bytes(&self) -> usize {
        self.0.len() * PLAYER_BYTES
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.0), |out, (session, last)| {
            out.put_u64(session.0);
            out.put_varint(last.place.0.0);
            out.put_varint(last.place.1);
            out.put_varint(last.digest.map_or(0, NonZeroU32::get));
        });
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Rejected> {
        let players = reader.list(|it| {
            let (session, place) = (SessionId(it.u64()?), (Tick(it.varint()?), it.varint()?));
            Ok((session, Last { place, digest: NonZeroU32::new(it.varint()?) }))
        })?;
        Ok(EventHistory(players.into_iter().collect()))
    }
}

fn place(event: &Event) -> (Tick, u32) {
    (event.tick, event.index)
}

/// Two clusters that were founded apart may have different events in one place.
fn digest(event: &Event) -> NonZeroU32 {
    let mut hasher = SipHasher24::new_with_keys(event.world_time.0, event.game_version.into());
    hasher.write(&event.bytes);
    NonZeroU32::MIN | hasher.finish() as u32
}
