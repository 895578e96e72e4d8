//! Copies of Ethernet frames, end to end, so that the kernel can have its own back at once.

/// A queue that is filled, then emptied, then cleared.
#[derive(Default)]
pub(super) struct Tray {
    /// Each frame follows its length. What lies beyond `used_bytes` is only room.
    bytes: Vec<u8>,
    used_bytes: usize,
    taken_bytes: usize,
    len: usize,
}

impl Tray {
    /// How many frames have yet to be taken.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.used_bytes
    }

    /// Adds the frame that these parts make. The length of `head` should be a constant.
    #[inline(always)]
    pub fn push(&mut self, head: &[u8], rest: &[u8]) {
        let len = ((head.len() + rest.len()) as u16).to_ne_bytes();
        let (start, end) = (self.used_bytes, self.used_bytes + len.len() + head.len() + rest.len());
        if end > self.bytes.len() {
            std::hint::cold_path();
            self.bytes.resize(end.next_power_of_two(), 0);
        }
        let (fixed, room) = self.bytes[start..end].split_at_mut(len.len() + head.len());
        fixed[..len.len()].copy_from_slice(&len);
        fixed[len.len()..].copy_from_slice(head);
        copy_small(rest, room);
        (self.used_bytes, self.len) = (end, self.len + 1);
    }

    /// Takes up to `limit` frames, oldest first.
    #[inline]
    pub fn take(&mut self, limit: usize) -> impl Iterator<Item = &[u8]> {
        let (bytes, taken_bytes, len) =
            (&self.bytes[..self.used_bytes], &mut self.taken_bytes, &mut self.len);
        let next = move || {
            let (prefix, rest) = bytes[*taken_bytes..].split_first_chunk()?;
            let frame = &rest[..u16::from_ne_bytes(*prefix).into()];
            (*taken_bytes, *len) = (*taken_bytes + prefix.len() + frame.len(), *len - 1);
            Some(frame)
        };
        std::iter::from_fn(next).take(limit)
    }

    /// Forgets every frame, and keeps the memory.
    pub fn clear(&mut self) {
        (self.used_bytes, self.taken_bytes, self.len) = (0, 0, 0);
    }
}

/// Copies an input or a reply, with or without its headers, in two pieces that may overlap. `memcpy` would
/// often guess wrong, since it changes its method at 32 and at 64 bytes.
#[inline(always)]
fn copy_small(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn both_ends<const PIECE: usize>(from: &[u8], to: &mut [u8]) {
        let last = from.len() - PIECE;
        to[..PIECE].copy_from_slice(&from[..PIECE]);
        to[last..][..PIECE].copy_from_slice(&from[last..]);
    }
    match from.len() {
        16..=32 => both_ends::<16>(from, to),
        48..=96 => both_ends::<48>(from, to),
        _ => to.copy_from_slice(from),
    }
}
