//! memif's rings: descriptors and buffers in memory that is shared with another process.
//!
//! The *client* makes the memory and says where each buffer is. The *listener* follows the descriptors.
//! The client always moves a ring's head, and the listener its tail. A frame that is longer than a
//! buffer takes several in a row.
//!
//! The other end can change any of this at any moment. So each descriptor is read once, and a frame is
//! copied out before anybody looks at it.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU16, AtomicU64, fence};

use surefoot_game::prefetch_start;

use super::bell::Bell;
use crate::frames::for_each_word;
use crate::sys::shared::{SharedMemory, prefetch_to_write};

const COOKIE: u64 = 0x03E3_1F20;
pub(super) const HEADER_BYTES: u32 = 128;
const DESCRIPTOR_BYTES: u32 = 16;
/// Places in the header, counted in 16 bits.
const FLAGS_AT: usize = 2;
const HEAD_AT: usize = 3;
const TAIL_AT: usize = 32;
/// In a ring's flags: its reader polls, and wants no bell.
const NO_BELL: u16 = 1;
/// In a descriptor's flags: the frame goes on in the next buffer.
const GOES_ON: u16 = 1;
/// No frame is longer. DPDK takes every buffer to have this size, unless it is told otherwise.
pub(super) const LARGE_BYTES: u32 = 2048;
/// Room for a usual input or reply.
const SMALL_BYTES: u32 = 128;
/// So many buffers are fetched ahead of their turns.
const AHEAD: u16 = 16;

#[derive(Clone, Copy)]
struct Descriptor {
    flags: u16,
    region: u16,
    len: u32,
    offset: u32,
}

/// Where a client's own buffers are, in region 0. It believes no offset that it reads back.
#[derive(Clone, Copy)]
struct Buffers {
    first: u32,
    each: u32,
}

/// One connection's memory, and where one ring is in it.
pub(super) struct Ring {
    regions: Arc<[SharedMemory]>,
    region: usize,
    at: u32,
    size: u16,
    /// `None` at the listener.
    own: Option<Buffers>,
    bell: Bell,
}

/// A ring's parts, looked up once for a batch.
struct View<'a> {
    regions: &'a [SharedMemory],
    flags: &'a AtomicU16,
    /// The counter that this end moves.
    ours: &'a AtomicU16,
    theirs: &'a AtomicU16,
    descriptors: &'a [[AtomicU64; 2]],
    mask: u16,
}

impl Ring {
    /// What a client's ring takes, with its buffers. One that it reads has buffers of `inward_bytes`.
    pub fn bytes(size: u16, inward_bytes: Option<u32>) -> u32 {
        let each = inward_bytes.unwrap_or(SMALL_BYTES + LARGE_BYTES);
        (HEADER_BYTES + u32::from(size) * (DESCRIPTOR_BYTES + each)).next_multiple_of(HEADER_BYTES)
    }

    /// Lays out a client's ring, in fresh memory.
    pub fn make(
        regions: &Arc<[SharedMemory]>,
        (at, size): (u32, u16),
        inward_bytes: Option<u32>,
        bell: Bell,
    ) -> Ring {
        let first = at + HEADER_BYTES + u32::from(size) * DESCRIPTOR_BYTES;
        let own = Buffers { first, each: inward_bytes.unwrap_or(SMALL_BYTES) };
        let ring = Ring { regions: regions.clone(), region: 0, at, size, own: Some(own), bell };
        regions[0].words()[at as usize / 8].store(COOKIE.to_le(), Relaxed);
        let view = ring.view();
        (0..size).for_each(|slot| view.describe(slot, own.empty(slot)));
        ring
    }

    /// The ring that a client has announced, unless it is not there.
    pub fn find(
        regions: &Arc<[SharedMemory]>,
        (region, at): (u16, u32),
        size: u16,
        bell: Bell,
    ) -> Option<Ring> {
        let words =
            words_at(regions, region, at, HEADER_BYTES + u32::from(size) * DESCRIPTOR_BYTES)?;
        let has_cookie = u64::from_le(words[0].load(Relaxed)) as u32 == COOKIE as u32;
        let (regions, region) = (regions.clone(), region.into());
        has_cookie.then_some(Ring { regions, region, at, size, own: None, bell })
    }

    pub fn bell(&self) -> &Bell {
        &self.bell
    }

    #[inline(always)]
    fn view(&self) -> View<'_> {
        let memory = &self.regions[self.region];
        let header = &memory.counters()[self.at as usize / 2..];
        let (flags, head, tail) = (&header[FLAGS_AT], &header[HEAD_AT], &header[TAIL_AT]);
        let (ours, theirs) = if self.own.is_some() { (head, tail) } else { (tail, head) };
        let descriptors = memory.words()[(self.at + HEADER_BYTES) as usize / 8..].as_chunks().0;
        View { regions: &self.regions, flags, ours, theirs, descriptors, mask: self.size - 1 }
    }

    /// How far this end's counter is ahead of the other's, while the client has every slot to fill or
    /// has offered them all.
    #[inline(always)]
    fn lead(&self) -> u16 {
        if self.own.is_some() { self.size } else { 0 }
    }
}

/// The words that hold so many bytes, unless they are outside the region or not aligned.
#[inline(always)]
fn words_at(regions: &[SharedMemory], region: u16, offset: u32, len: u32) -> Option<&[AtomicU64]> {
    let words = regions.get(usize::from(region))?.words();
    words
        .get(offset as usize / 8..)?
        .get(..len.div_ceil(8) as usize)
        .filter(|_| offset.is_multiple_of(8))
}

/// The first line is copied without a loop: an input's frame has little more.
#[inline(always)]
fn copy_words(mut from: &[AtomicU64], mut to: &mut [[u8; 8]]) {
    let copy = |from: &[AtomicU64], to: &mut [[u8; 8]]| {
        for (copy, word) in to.iter_mut().zip(from) {
            *copy = word.load(Relaxed).to_ne_bytes();
        }
    };
    if let Some((line, rest)) = from.split_first_chunk::<8>() {
        let (room, beyond) = to.split_at_mut(line.len());
        copy(line, room);
        (from, to) = (rest, beyond);
    }
    copy(from, to);
}

impl Buffers {
    /// The descriptor that offers a buffer.
    #[inline(always)]
    fn empty(self, nth: u16) -> Descriptor {
        let offset = self.first + u32::from(nth) * self.each;
        Descriptor { flags: 0, region: 0, len: self.each, offset }
    }
}

impl<'a> View<'a> {
    #[inline(always)]
    fn place(&self, slot: u16) -> &'a [AtomicU64; 2] {
        &self.descriptors[usize::from(slot & self.mask)]
    }

    #[inline(always)]
    fn descriptor(&self, slot: u16) -> Descriptor {
        let [low, high] = self.place(slot).each_ref().map(|it| u64::from_le(it.load(Relaxed)));
        let (flags, region, len) = (low as u16, (low >> 16) as u16, (low >> 32) as u32);
        Descriptor { flags, region, len, offset: high as u32 }
    }

    #[inline(always)]
    fn describe(&self, slot: u16, Descriptor { flags, region, len, offset }: Descriptor) {
        let [low, high] = self.place(slot);
        let bits = u64::from(flags) | u64::from(region) << 16 | u64::from(len) << 32;
        low.store(bits.to_le(), Relaxed);
        high.store(u64::from(offset).to_le(), Relaxed);
    }

    #[inline(always)]
    fn buffer(&self, it: Descriptor) -> Option<&'a [AtomicU64]> {
        words_at(self.regions, it.region, it.offset, it.len)
    }

    /// Where a slot's buffer begins, as far as a prefetch needs to know.
    #[inline(always)]
    fn start_of(&self, slot: u16, own: Option<Buffers>) -> Option<&'a AtomicU64> {
        let it = own.map_or_else(|| self.descriptor(slot), |own| own.empty(slot & self.mask));
        self.regions.get(usize::from(it.region))?.words().get(it.offset as usize / 8)
    }

    /// Fills the buffer that `it` describes, and says so in the slot. Returns whether there is such a buffer.
    #[inline(always)]
    fn fill(&self, slot: u16, it: Descriptor, bytes: &[u8]) -> bool {
        let it = Descriptor { len: bytes.len() as u32, ..it };
        let Some(words) = self.buffer(it) else { return false };
        for_each_word(bytes, |nth, word| words[nth].store(word.to_le(), Relaxed));
        self.describe(slot, it);
        true
    }
}

/// The end of a ring at which frames arrive.
pub struct Inlet {
    ring: Ring,
    next: u16,
    /// Copies of a batch's frames, end to end. Between batches, the pieces so far of a long frame.
    copies: Vec<u8>,
    pieces_bytes: usize,
    /// Whether one of those pieces was bad.
    is_spoilt: bool,
    ends: Vec<usize>,
    /// The readers that are waiting for the bell.
    sleepers: Vec<usize>,
    bad_descriptors: Arc<AtomicU64>,
}

impl Inlet {
    /// Only once the two ends are connected, because a listener then sets the counters to zero.
    pub(super) fn new(ring: Ring, bad_descriptors: Arc<AtomicU64>) -> Inlet {
        let view = ring.view();
        view.flags.store(NO_BELL, SeqCst);
        view.ours.store(ring.lead(), Release);
        let (next, copies, pieces_bytes, is_spoilt, ends, sleepers) = Default::default();
        Inlet { ring, next, copies, pieces_bytes, is_spoilt, ends, sleepers, bad_descriptors }
    }

    pub(crate) fn bell(&self) -> BorrowedFd<'_> {
        self.ring.bell.as_fd()
    }

    /// Asks for the bell at each frame, until that reader is awake. Returns whether one is waiting already.
    pub(crate) fn prepare_to_wait(&mut self, reader: usize) -> bool {
        if !self.sleepers.contains(&reader) {
            self.sleepers.push(reader);
        }
        if self.ring.own.is_none() {
            self.ring.bell.silence();
        }
        let view = self.ring.view();
        view.flags.store(0, SeqCst);
        view.theirs.load(SeqCst) != self.next
    }

    /// The bell costs the sender a system call, so it is turned off once nobody waits for it.
    #[inline]
    pub(crate) fn note_awake(&mut self, reader: usize) {
        if let Some(at) = self.sleepers.iter().position(|it| *it == reader) {
            self.sleepers.swap_remove(at);
            if self.sleepers.is_empty() {
                self.ring.view().flags.store(NO_BELL, Relaxed);
            }
        }
    }

    /// Shows `visit` the frames in up to `limit` buffers, gives those back, and says how many.
    #[inline]
    pub fn receive(&mut self, limit: usize, mut visit: impl FnMut(&[u8])) -> usize {
        let count = self.copy_out(limit);
        let mut start = 0;
        for end in self.ends.drain(..) {
            visit(&self.copies[std::mem::replace(&mut start, end)..end]);
        }
        if start > 0 && self.pieces_bytes > 0 {
            self.copies.copy_within(start..start + self.pieces_bytes, 0);
        }
        count
    }

    fn copy_out(&mut self, limit: usize) -> usize {
        let (view, own, first) = (self.ring.view(), self.ring.own, self.next);
        let waiting = view.theirs.load(Acquire).wrapping_sub(first);
        if waiting > self.ring.size {
            self.start_afresh(first.wrapping_add(waiting));
            return 0;
        }
        let count = usize::from(waiting).min(limit) as u16;
        if count == 0 {
            return 0;
        }
        let ask_for = |nth: u16| {
            if nth < waiting
                && let Some(start) = view.start_of(first.wrapping_add(nth), own)
            {
                prefetch_start(start, SMALL_BYTES as usize);
            }
        };
        (0..AHEAD).for_each(ask_for);
        let (mut start, mut end) = (0, self.pieces_bytes);
        for nth in 0..count {
            ask_for(nth + AHEAD);
            let slot = first.wrapping_add(nth);
            let mut it = view.descriptor(slot);
            let mut room = LARGE_BYTES - (end - start) as u32;
            if let Some(own) = own {
                let empty = own.empty(slot & view.mask);
                view.describe(slot, empty);
                (it.region, it.offset, room) = (0, empty.offset, room.min(own.each));
            } else if it.flags != 0 {
                // DPDK does not always clear them when it next uses the slot.
                view.describe(slot, Descriptor { flags: 0, ..it });
            }
            match view.buffer(it).filter(|_| it.len <= room) {
                Some(words) => {
                    if self.copies.len() < end + size_of_val(words) {
                        self.copies.resize(end + size_of_val(words), 0);
                    }
                    copy_words(words, self.copies[end..].as_chunks_mut().0);
                    end += it.len as usize;
                }
                None => self.is_spoilt = true,
            }
            if it.flags & GOES_ON != 0 {
                continue;
            } else if std::mem::take(&mut self.is_spoilt) {
                self.bad_descriptors.fetch_add(1, Relaxed);
                end = start;
            } else {
                self.ends.push(end);
                start = end;
            }
        }
        (self.next, self.pieces_bytes) = (first.wrapping_add(count), end - start);
        view.ours.store(self.next.wrapping_add(self.ring.lead()), Release);
        count.into()
    }

    /// The other end's counter is where it cannot be. Nothing in the ring is believed, and the ring
    /// goes on from there, so that it works again if that end does.
    #[cold]
    fn start_afresh(&mut self, at: u16) {
        self.bad_descriptors.fetch_add(1, Relaxed);
        (self.next, self.pieces_bytes, self.is_spoilt) = (at, 0, false);
        let view = self.ring.view();
        if let Some(own) = self.ring.own {
            (0..self.ring.size).for_each(|slot| view.describe(slot, own.empty(slot)));
        }
        view.ours.store(at.wrapping_add(self.ring.lead()), Release);
    }
}

/// The end of a ring at which frames leave.
pub struct Outlet {
    ring: Ring,
    next: u16,
    bad_descriptors: Arc<AtomicU64>,
}

impl Outlet {
    pub(super) fn new(ring: Ring, bad_descriptors: Arc<AtomicU64>) -> Outlet {
        Outlet { ring, next: 0, bad_descriptors }
    }

    /// Sends whole Ethernet frames, of 2 KiB at most. Returns how many found no good buffer.
    pub fn send<'a>(&mut self, frames: impl Iterator<Item = &'a [u8]>) -> u64 {
        let (view, own, size) = (self.ring.view(), self.ring.own, self.ring.size);
        let end = view.theirs.load(Acquire).wrapping_add(self.ring.lead());
        if end.wrapping_sub(self.next) > size {
            self.bad_descriptors.fetch_add(1, Relaxed);
            return frames.count() as u64;
        }
        let (mut next, mut lost) = (self.next, 0);
        for frame in frames {
            assert!(frame.len() <= LARGE_BYTES as usize);
            let free = end.wrapping_sub(next);
            if free > AHEAD {
                prefetch_to_write(view.place(next.wrapping_add(2 * AHEAD)));
                view.start_of(next.wrapping_add(AHEAD), own).inspect(|it| prefetch_to_write(*it));
            }
            let (used, is_sent) = match own {
                _ if free == 0 => (0, false),
                Some(small) => {
                    // Each slot has a buffer of each size. The small ones lie close together, which
                    // spares the cache, and with the large no card need gather a frame's pieces.
                    let first = small.first + u32::from(size) * small.each;
                    let is_small = frame.len() <= small.each as usize;
                    let buffers =
                        if is_small { small } else { Buffers { first, each: LARGE_BYTES } };
                    (1, view.fill(next, buffers.empty(next & view.mask), frame))
                }
                None => fill_offered(&view, (next, free), frame),
            };
            if used > 0 && !is_sent {
                self.bad_descriptors.fetch_add(1, Relaxed);
            }
            (next, lost) = (next.wrapping_add(used), lost + u64::from(!is_sent));
        }
        self.next = next;
        view.ours.store(next, Release);
        // Either this sees that the reader wants the bell, or the reader sees the frames before it waits.
        fence(SeqCst);
        if view.flags.load(Relaxed) & NO_BELL == 0 {
            self.ring.bell.ring();
        }
        lost
    }
}

/// Puts a frame into the buffers that a client has offered, of which `free` are left. Returns how many
/// it used, and whether they were good. A bad one is given back empty.
#[inline(always)]
fn fill_offered(view: &View, (first, free): (u16, u16), frame: &[u8]) -> (u16, bool) {
    let fill = |slot, offer: Descriptor, flags, piece: &[u8]| {
        let is_good = piece.len() <= offer.len as usize
            && view.fill(slot, Descriptor { flags, ..offer }, piece);
        if !is_good {
            view.describe(slot, Descriptor { flags, len: 0, ..offer });
        }
        is_good
    };
    let offer = view.descriptor(first);
    // Whole words are written, so only those count as room.
    let room = offer.len as usize & !7;
    if frame.len() <= room || room == 0 {
        return (1, fill(first, Descriptor { len: room as u32, ..offer }, 0, frame));
    }
    let count = frame.len().div_ceil(room) as u16;
    if count > free {
        return (0, false);
    }
    let mut are_good = true;
    for (piece, nth) in frame.chunks(room).zip(0..) {
        let (slot, flags) = (first.wrapping_add(nth), if nth + 1 < count { GOES_ON } else { 0 });
        are_good &= fill(slot, view.descriptor(slot), flags, piece);
    }
    (count, are_good)
}
