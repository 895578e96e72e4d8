//! Replies that have arrived, and wait for their player's next turn, as they would in a game that
//! reads its socket once a frame.
//!
//! A player's memory is then fetched once for each input instead of twice. A reply keeps the time
//! at which it arrived, and is read before anything else happens to its player, so nothing that is
//! measured or judged can tell.

use std::net::SocketAddr;

use smallvec::SmallVec;
use surefoot_game::{Time, prefetch};

use crate::DeviceAddress;

#[repr(align(64))]
pub(crate) struct Letter {
    pub arrived: Time,
    pub to: DeviceAddress,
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

/// Room for one reply, by virtual user.
pub(crate) struct Mail {
    slots: Vec<Slot>,
    letters: Vec<Letter>,
}

impl Mail {
    pub fn new(users: usize) -> Mail {
        let blank = |_| Letter {
            arrived: Time(0),
            to: DeviceAddress { user: 0, generation: 0 },
            from: ([0; 4], 0).into(),
            packet: SmallVec::new(),
        };
        Mail { slots: vec![Slot::Shut; users], letters: (0..users).map(blank).collect() }
    }

    /// Says whether the virtual user's next reply may wait. Its last must have been taken.
    #[inline]
    pub fn set_open(&mut self, user: usize, is_open: bool) {
        self.slots[user] = if is_open { Slot::Open } else { Slot::Shut };
    }

    /// Returns false if the packet cannot wait.
    #[inline]
    pub fn post(&mut self, now: Time, to: DeviceAddress, from: SocketAddr, packet: &[u8]) -> bool {
        let Some(slot @ Slot::Open) = self.slots.get_mut(to.user as usize) else { return false };
        *slot = Slot::Full;
        let letter = &mut self.letters[to.user as usize];
        (letter.arrived, letter.to, letter.from) = (now, to, from);
        letter.packet.clear();
        letter.packet.extend_from_slice(packet);
        true
    }

    #[inline]
    pub fn is_waiting(&self, user: usize) -> bool {
        self.slots[user] == Slot::Full
    }

    #[inline]
    pub fn take(&mut self, user: usize) -> Option<&mut Letter> {
        let was = std::mem::replace(&mut self.slots[user], Slot::Shut);
        (was == Slot::Full).then(|| &mut self.letters[user])
    }

    #[inline]
    pub fn prefetch(&self, user: usize) {
        self.letters.get(user).into_iter().for_each(prefetch);
    }
}
