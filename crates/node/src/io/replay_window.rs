//! Which of a connection's recent packets have yet to arrive, as in IPsec and QUIC.

/// Bit `n` is set while the packet that is `n` below the highest number has not arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReplayWindow(u32);

impl ReplayWindow {
    /// Takes a packet with a new highest number, which came after `missed` that did not.
    #[inline]
    pub fn advance(&mut self, missed: u32) {
        self.0 = !(!self.0).unbounded_shl(missed) << 1;
    }

    /// Whether the packet that is so far `behind` the highest number has yet to arrive.
    pub fn awaits(self, behind: u32) -> bool {
        self.0.unbounded_shr(behind) & 1 == 1
    }

    pub fn note_overtaken(&mut self, behind: u32) {
        self.0 &= !1_u32.unbounded_shl(behind);
    }
}
