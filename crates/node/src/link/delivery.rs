//! A link's budget of bytes, from its measured rate of delivery.
//!
//! Behind noise, what arrives rises and falls with what is sent. Behind a limit it does not, and is
//! the budget. Originals go first, so a link that loses at its limit has nothing left for copies.

use std::time::Duration;

use surefoot_game::Time;

use crate::tuning::INTERVAL;

/// A rate is measured over an interval and so many datagrams, or else over the longest window.
const WINDOW_DATAGRAMS: u32 = 24;
const LONGEST_WINDOW: Duration = Duration::from_millis(400);
/// What is sent must change by this factor to show anything.
const LEAST_CHANGE: f64 = 2.5;
/// Delivery that follows less of that change than this has met a limit.
const LEAST_ELASTICITY: f64 = 0.25;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// The receiver's measurements.
#[derive(Default)]
pub(super) struct Delivery {
    /// Whether the link has a limit, if that is known.
    pub is_limited: Option<bool>,
    began_at: Time,
    bytes: usize,
    arrived: u32,
    lost: u32,
    /// The bytes a second that were sent, and that arrived, in the window that others are held against.
    reference: Option<(f64, f64)>,
    lost_at: Time,
}

impl Delivery {
    /// A datagram of so many bytes has come, after `lost` that did not.
    #[inline]
    pub fn note(&mut self, now: Time, bytes: usize, lost: u32, is_losing: bool) {
        (self.bytes, self.arrived, self.lost) =
            (self.bytes + bytes, self.arrived + 1, self.lost + lost);
        let (span, sent) = (now - self.began_at, self.arrived + self.lost);
        if span < INTERVAL || (sent < WINDOW_DATAGRAMS && span < LONGEST_WINDOW) {
            return;
        }
        let delivered = self.bytes as f64 / span.as_secs_f64();
        let offered = delivered * f64::from(sent) / f64::from(self.arrived);
        let (was_offered, was_delivered) = self.reference.unwrap_or((offered, delivered));
        let change = (offered / was_offered).ln();
        if !is_losing || 20 * self.lost < sent {
            self.reference = None;
            self.is_limited.take_if(|_| now - self.lost_at > FORGOTTEN_AFTER);
        } else {
            self.lost_at = now;
            if change.abs() > LEAST_CHANGE.ln() {
                self.is_limited =
                    Some((delivered / was_delivered).ln() / change < LEAST_ELASTICITY);
                self.reference = None;
            }
            self.reference.get_or_insert((offered, delivered));
        }
        (self.began_at, self.bytes, self.arrived, self.lost) = (now, 0, 0, 0);
    }
}
