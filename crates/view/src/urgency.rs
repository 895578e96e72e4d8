//! The order in which a view's bytes are spent on its neighbours.

use surefoot_wire::view::MAX_HANDLES;

/// The last goes first.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    /// By its wait, over the square of its place.
    Other,
    /// One of the nearest, whose turn has come.
    Core,
    /// By its wait.
    Overdue,
    /// In every view.
    Foremost,
    /// In every view, even one that is paid for with the next one's bytes.
    Owed,
}

/// A handle, below how urgent it is. Among equals, the first in the view's order is the most urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Urgency(u64);

const _: () = assert!(MAX_HANDLES <= 1 << 12);

impl Urgency {
    /// `waited` counts views.
    #[inline]
    pub fn new(class: Class, waited: u32, place: u16, handle: u16) -> Urgency {
        let within = match class {
            Class::Other => (waited as f32 / f32::from(place + 1).powi(2)).to_bits(),
            Class::Core | Class::Overdue => waited,
            Class::Foremost | Class::Owed => 0,
        };
        let rest = u64::from(!place % 4096) << 12 | u64::from(handle);
        Urgency((class as u64) << 56 | u64::from(within) << 24 | rest)
    }

    #[inline]
    pub fn handle(self) -> usize {
        self.0 as usize % 4096
    }
}
