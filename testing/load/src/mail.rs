//! Replies that have arrived, and wait for their player's next turn, as they would in a game that
//! reads its socket once a frame.
//!
//! A player's memory is then fetched once for each input instead of twice. A reply keeps the time
//! at which it arrived, and is read before anything else happens to its player, so nothing that is
//! measured or judged can tell.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use smallvec::SmallVec;
use surefoot_game::{Lead, Time, prefetch};
use surefoot_wire::Kind;
use surefoot_wire::codec::copy_in_pieces;

use crate::DeviceAddress;

/// An uneven path, or a generator that is late, brings several replies between two turns.
const LETTERS_PER_BOX: usize = 6;
const INLINE_BYTES: usize = 64;
/// How long before its reuse a letter is prefetched.
const FREE_LETTERS_AHEAD: usize = 8;

/// Two cache lines, unless the packet is unusually long.
#[repr(align(64))]
pub(crate) struct Letter {
    pub arrived: Time,
    /// For how long it had waited in the socket's queue by then.
    pub queued_us: u32,
    /// Of the address that it was sent to. The mailbox says whose that is.
    pub generation: u8,
    pub from: SocketAddr,
    pub packet: SmallVec<[u8; INLINE_BYTES]>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Mailbox {
    /// False if a reply could make the player act at once.
    is_open: bool,
    /// Whether later letters lie in [`Mail::piles`].
    has_pile: bool,
    count: u8,
    /// Indices into [`Mail::letters`], oldest first.
    waiting: [u32; LETTERS_PER_BOX],
}

/// Room for a few replies, by virtual user.
pub(crate) struct Mail {
    boxes: Vec<Mailbox>,
    letters: Vec<Letter>,
    /// The letter that was read last is reused first, while it is still in the cache.
    free: Vec<u32>,
    /// By virtual user: the letters that have come after its box was full or shut, oldest first.
    piles: BTreeMap<u32, Vec<u32>>,
}

impl Mail {
    pub fn new(users: usize) -> Mail {
        let boxes = vec![Mailbox::default(); users];
        Mail { boxes, letters: Vec::with_capacity(users), free: Vec::new(), piles: BTreeMap::new() }
    }

    /// Says whether the virtual user's next replies may wait.
    #[inline]
    pub fn set_open(&mut self, user: usize, is_open: bool) {
        self.boxes[user].is_open = is_open;
    }

    /// Returns false if the packet cannot wait.
    #[inline]
    pub fn post(
        &mut self,
        times: (Time, u32),
        to: DeviceAddress,
        from: SocketAddr,
        packet: &[u8],
    ) -> bool {
        let has_room = |it: &Mailbox| it.is_open && usize::from(it.count) < LETTERS_PER_BOX;
        if !self.boxes.get(to.user as usize).is_some_and(has_room) {
            return false;
        }
        let index = self.write_letter(times, to, from, packet);
        let mailbox = &mut self.boxes[to.user as usize];
        mailbox.waiting[usize::from(mailbox.count)] = index;
        mailbox.count += 1;
        true
    }

    /// Keeps any packet, however many are waiting. The virtual user must be about to take a turn.
    #[cold]
    pub fn pile_up(
        &mut self,
        times: (Time, u32),
        to: DeviceAddress,
        from: SocketAddr,
        packet: &[u8],
    ) {
        let index = self.write_letter(times, to, from, packet);
        self.piles.entry(to.user).or_default().push(index);
        let mailbox = &mut self.boxes[to.user as usize];
        (mailbox.is_open, mailbox.has_pile) = (false, true);
    }

    #[inline(always)]
    fn write_letter(
        &mut self,
        (arrived, queued_us): (Time, u32),
        to: DeviceAddress,
        from: SocketAddr,
        packet: &[u8],
    ) -> u32 {
        let index = self.free.pop().unwrap_or_else(|| {
            let packet = SmallVec::new();
            self.letters.push(Letter { arrived, queued_us, generation: 0, from, packet });
            self.letters.len() as u32 - 1
        });
        if let Some(&soon) = self.free.iter().nth_back(FREE_LETTERS_AHEAD) {
            prefetch(&self.letters[soon as usize]);
        }
        let letter = &mut self.letters[index as usize];
        (letter.arrived, letter.queued_us) = (arrived, queued_us);
        (letter.generation, letter.from) = (to.generation, from);
        if packet.len() <= INLINE_BYTES {
            letter.packet = SmallVec::from_buf_and_len([0; INLINE_BYTES], packet.len());
            copy_in_pieces::<16>(packet, &mut letter.packet);
        } else {
            letter.packet.clear();
            letter.packet.extend_from_slice(packet);
        }
        index
    }

    /// Hands the virtual user's letters to `read`, oldest first, and shuts its box.
    #[inline]
    pub fn take(&mut self, user: usize, mut read: impl FnMut(&mut Letter)) {
        let mailbox = &mut self.boxes[user];
        let pile = mailbox.has_pile.then(|| self.piles.remove(&(user as u32))).flatten();
        for &index in mailbox.waiting().iter().chain(pile.iter().flatten()) {
            read(&mut self.letters[index as usize]);
            self.free.push(index);
        }
        (mailbox.is_open, mailbox.has_pile, mailbox.count) = (false, false, 0);
    }

    /// How many of the virtual user's letters lie before the newest state.
    #[cold]
    pub fn count_superseded(&self, user: usize) -> usize {
        let pile = self.piles.get(&(user as u32)).into_iter().flatten();
        let all = self.boxes[user].waiting().iter().chain(pile).enumerate();
        let is_state =
            |index: u32| Kind::of(&self.letters[index as usize].packet) == Ok(Kind::State);
        all.filter(|(_, index)| is_state(**index)).last().map_or(0, |(nth, _)| nth)
    }

    #[inline]
    pub fn oldest(&self, user: usize) -> Option<&Letter> {
        self.boxes[user].waiting().first().map(|index| &self.letters[*index as usize])
    }

    #[inline]
    pub fn prefetch_box(&self, user: usize) {
        self.boxes.get(user).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn prefetch_letters(&self, user: usize, lead: Lead) {
        for &index in self.boxes[user].waiting() {
            match (&self.letters[index as usize], lead) {
                (letter, Lead::Far) => prefetch(letter),
                (Letter { packet, .. }, Lead::Near) if packet.spilled() => prefetch(&packet[..]),
                _ => {}
            }
        }
    }
}

impl Mailbox {
    #[inline]
    fn waiting(&self) -> &[u32] {
        &self.waiting[..self.count.into()]
    }
}
