//! Whether a link's copies are themselves the cause of its loss.
//!
//! A limit that drops its excess by chance treats all copies alike, as noise does. But its loss
//! begins mildly, and swells as soon as copies answer it, where heavy noise is heavy from the start.
//! Such a link is taken for policed, which stops the copies. That is also the test: noise goes on as
//! before, and the loss to a limit falls.

use std::time::Duration;

use surefoot_game::Time;

use super::loss::Loss;

/// A loss began mildly if so many datagrams came before it called for the last doubling.
const MILD_ARRIVALS: u8 = 6;
/// The share lags, so heavy noise too passes through the mild ones. But few of its datagrams come in a row.
const MILD_UNBROKEN_ARRIVALS: u8 = 3;
/// Only those with more than this count. Copies of smaller ones add too little to be worth a test.
const LARGE_BYTES: usize = 64;
/// A loss that stays bearable for longer than this has not been swollen by its copies.
const SWELLS_WITHIN: Duration = Duration::from_millis(800);
/// A limit goes by an average, which needs time to fall. Behind noise, players pause for this long.
const FALLS_WITHIN: Duration = Duration::from_millis(800);
/// A limit is overrun now and then. A loss that does not come and go within this is noise, or over.
const RECURS_WITHIN: Duration = Duration::from_secs(5);
/// A link that has passed the test is given another for this long, however its loss begins.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// The receiver's verdict.
#[derive(Default)]
pub(super) struct CopyInducedLoss {
    phase: Phase,
    mild_arrivals: u8,
    /// Those of any size that followed no loss.
    mild_unbroken_arrivals: u8,
    /// When the link last called for no copies, for some, and for at most one.
    clean_at: Time,
    lossy_at: Time,
    light_at: Time,
    remembered_until: Time,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Free,
    Tested {
        until: Time,
    },
    Limited,
}

impl CopyInducedLoss {
    /// A datagram has come with so many bytes of messages, and `loss` has counted it.
    #[inline]
    pub fn note(&mut self, now: Time, loss: &Loss, bytes: usize) {
        match loss.doublings() {
            0 => {
                (self.clean_at, self.light_at) = (now, now);
                (self.mild_arrivals, self.mild_unbroken_arrivals) = (0, 0);
            }
            3 => self.lossy_at = now,
            doublings => {
                self.mild_arrivals =
                    self.mild_arrivals.saturating_add((bytes > LARGE_BYTES).into());
                self.mild_unbroken_arrivals =
                    self.mild_unbroken_arrivals.saturating_add(loss.is_unbroken().into());
                self.lossy_at = now;
                if doublings == 1 {
                    self.light_at = now;
                }
            }
        }
        self.phase = match self.phase {
            Phase::Free if loss.is_most() && self.is_suspect(now) => {
                (self.mild_arrivals, self.remembered_until) = (0, now);
                Phase::Tested { until: now + FALLS_WITHIN }
            }
            Phase::Tested { .. } if loss.is_about_half_or_less() => {
                self.light_at = now;
                Phase::Limited
            }
            Phase::Tested { until } if now > until => Phase::Free,
            Phase::Limited if loss.is_most() => Phase::Tested { until: now + FALLS_WITHIN },
            Phase::Limited if now - self.light_at.min(self.lossy_at) > RECURS_WITHIN => {
                self.remembered_until = now + REMEMBERED_FOR;
                Phase::Free
            }
            phase => phase,
        };
    }

    fn is_suspect(&self, now: Time) -> bool {
        self.mild_arrivals >= MILD_ARRIVALS
            && self.mild_unbroken_arrivals >= MILD_UNBROKEN_ARRIVALS
            && now - self.clean_at < SWELLS_WITHIN
            || now < self.remembered_until
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.phase != Phase::Free
    }
}
