//! Replies that have arrived, and wait for their player's next turn, as they would in a game that
//! reads its socket once a frame.
//!
//! A player's memory is then fetched once for each input instead of twice. A reply keeps the time
//! at which it arrived, and is read before anything else happens to its player, so nothing that is
//! measured or judged can tell.

use std::net::SocketAddr;

use smallvec::SmallVec;
use surefoot_game::{Time, prefetch};

use crate::Endpoint;

#[repr(align(64))]
pub(crate) struct Letter {
    pub arrived: Time,
    pub to: Endpoint,
    pub from: SocketAddr,
    pub packet: SmallVec<[u8; 128]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    /// A reply could make this player act at once.
    Shut,
    Open,
    Full,
}

/// Room for one reply, by seat.
pub(crate) struct Mail {
    slots: Vec<Slot>,
    letters: Vec<Letter>,
}

impl Mail {
    pub fn new(seats: usize) -> Mail {
        let blank = |_| Letter {
            arrived: Time(0),
            to: Endpoint { seat: 0, generation: 0 },
            from: ([0; 4], 0).into(),
            packet: SmallVec::new(),
        };
        Mail { slots: vec![Slot::Shut; seats], letters: (0..seats).map(blank).collect() }
    }

    /// Says whether the seat's next reply may wait. Its last must have been taken.
    #[inline]
    pub fn set_open(&mut self, seat: usize, is_open: bool) {
        self.slots[seat] = if is_open { Slot::Open } else { Slot::Shut };
    }

    /// Returns false if the packet cannot wait.
    #[inline]
    pub fn post(&mut self, now: Time, to: Endpoint, from: SocketAddr, packet: &[u8]) -> bool {
        let Some(slot @ Slot::Open) = self.slots.get_mut(to.seat as usize) else { return false };
        *slot = Slot::Full;
        let letter = &mut self.letters[to.seat as usize];
        (letter.arrived, letter.to, letter.from) = (now, to, from);
        letter.packet.clear();
        letter.packet.extend_from_slice(packet);
        true
    }

    #[inline]
    pub fn is_waiting(&self, seat: usize) -> bool {
        self.slots[seat] == Slot::Full
    }

    #[inline]
    pub fn take(&mut self, seat: usize) -> Option<&mut Letter> {
        let was = std::mem::replace(&mut self.slots[seat], Slot::Shut);
        (was == Slot::Full).then(|| &mut self.letters[seat])
    }

    #[inline]
    pub fn prefetch(&self, seat: usize) {
        self.letters.get(seat).into_iter().for_each(prefetch);
    }
}
