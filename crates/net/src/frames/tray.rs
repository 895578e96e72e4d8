//! Copies of Ethernet frames, end to end, so that the kernel can have its own back at once.

/// A queue that is filled, then emptied, then cleared.
#[derive(Default)]
pub(super) struct Tray {
    /// Each frame follows its length.
    bytes: Vec<u8>,
    taken_bytes: usize,
    len: usize,
}

impl Tray {
    /// How many frames have yet to be taken.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Adds the frame that these parts make.
    #[inline]
    pub fn push<const N: usize>(&mut self, parts: [&[u8]; N]) {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        self.bytes.extend_from_slice(&(len as u16).to_ne_bytes());
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.len += 1;
    }

    /// Takes up to `limit` frames, oldest first.
    #[inline]
    pub fn take(&mut self, limit: usize) -> impl Iterator<Item = &[u8]> {
        let (bytes, taken_bytes, len) = (&self.bytes, &mut self.taken_bytes, &mut self.len);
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
        self.bytes.clear();
        (self.taken_bytes, self.len) = (0, 0);
    }
}
