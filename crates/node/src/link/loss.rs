//! How many of one link's datagrams are lost, judged by the gaps in their sequence.

/// The share is an average over about so many datagrams.
const MEMORY: f32 = 32.0;
/// A longer gap counts as this long. It is an outage or a full queue, and says little of the next datagram.
const LONGEST_GAP: u8 = 4;
const HEAVY_FROM: f32 = 0.3;
const HEAVY_UNTIL: f32 = 0.1;
/// So many heartbeats come within a [`crate::health::loss_watch`]'s patience.
const UNBROKEN_RUN: u8 = 8;

#[derive(Default)]
pub(super) struct Loss {
    share: f32,
    pub is_heavy: bool,
    /// How many have come since the last gap.
    run: u8,
}

impl Loss {
    /// The share falls slowly on a link that has only heartbeats, so it outlasts the loss.
    #[inline]
    pub fn goes_on(&self) -> bool {
        self.is_heavy && self.run < UNBROKEN_RUN
    }

    pub fn is_light(&self) -> bool {
        self.share < HEAVY_UNTIL
    }

    /// A datagram that was taken for lost has come after all. Jitter is not this measure's business.
    pub fn note_latecomer(&mut self) {
        self.share = (self.share - (1.0 - self.share) / MEMORY).max(0.0);
    }

    /// A datagram has come, after `gap` that did not.
    #[inline]
    pub fn note(&mut self, gap: u8) {
        for _ in 0..gap.min(LONGEST_GAP) {
            self.share += (1.0 - self.share) / MEMORY;
        }
        // Left to itself, the share would sink into the denormal numbers, which are slow.
        self.share = (self.share - self.share / MEMORY).max(f32::EPSILON);
        self.is_heavy = self.share > if self.is_heavy { HEAVY_UNTIL } else { HEAVY_FROM };
        self.run = if gap == 0 { self.run.saturating_add(1) } else { 1 };
    }
}
