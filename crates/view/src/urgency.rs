//! The order in which a view's bytes are spent on its neighbours.

use surefoot_wire::view::MAX_HANDLES;

use crate::handles::Held;

/// How one view ranks its neighbours. Places count from 0, and waits count views.
pub(crate) struct Schedule {
    /// Of this view.
    pub number: u32,
    /// So many of the first are in every view.
    pub foremost: u16,
    /// So many are in every view until the client has one of their baselines.
    pub core: u16,
    pub core_patience: u32,
    /// Anybody who has waited so long is overdue.
    pub patience: u32,
    /// A newcomer before this place is overdue. The others must leave the core its turns.
    pub welcome: u16,
}

/// A handle, below its class, and its rank within that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Urgency(u32);

const HANDLE_BITS: u32 = 11;
const RANK_BITS: u32 = 18;
const _: () = assert!(MAX_HANDLES <= 1 << HANDLE_BITS);

/// The classes. The highest goes first, and the lowest by its wait over the square of its place.
const NEW: u32 = 1;
const CORE: u32 = 2;
const OVERDUE: u32 = 3;
const FOREMOST: u32 = 4;
const OWED: u32 = 5;
/// The core reaches a little further here, for those who come into it between two choices.
const CORE_SLACK: u16 = 4;

impl Schedule {
    /// Whether it is in the core, and the client may not know of it.
    #[inline]
    pub fn is_stranger(&self, it: &Held) -> bool {
        (it.place < self.core) & it.base.is_none()
    }

    /// Whether it has been overdue for a whole view, or goes before those who have.
    #[inline]
    pub fn is_late(&self, it: &Held) -> bool {
        it.was_sent & (it.is_lost | (self.number - it.sent_in > self.patience))
    }

    /// It has no branches, since the handles are in no order.
    #[inline]
    pub fn urgency(&self, it: &Held, handle: usize) -> Urgency {
        // Newcomers go by their places alone: one who has waited long is likely to be leaving again.
        let waited = (self.number - it.sent_in) * u32::from(it.was_sent)
            + self.patience * u32::from(!it.was_sent | it.is_lost);
        let (waited, is_welcome) = (waited.min(127), it.was_sent | (it.place < self.welcome));
        let is_foremost = it.place < self.foremost;
        let is_core = (it.place < self.core + CORE_SLACK) & (waited >= self.core_patience);
        let class = (OWED * u32::from(self.is_stranger(it) | (is_foremost & it.is_favoured)))
            .max(FOREMOST * u32::from(is_foremost))
            .max(OVERDUE * u32::from(is_welcome & (waited >= self.patience)))
            .max(CORE * u32::from(is_core))
            .max(NEW * u32::from(!it.was_sent));
        let by_place = u32::from(!it.place) % (1 << HANDLE_BITS);
        let by_wait = (waited * u32::from(class < FOREMOST)) << HANDLE_BITS | by_place;
        let place = f32::from(it.place + 1);
        let by_both = (waited as f32 / (place * place)).to_bits() >> (31 - RANK_BITS);
        let rank = std::hint::select_unpredictable(class == 0, by_both, by_wait);
        Urgency((class << RANK_BITS | rank) << HANDLE_BITS | handle as u32)
    }
}

impl Urgency {
    /// Whether it goes before the newcomers who are not yet welcome.
    #[inline]
    pub fn is_due(self) -> bool {
        self.0 >> (RANK_BITS + HANDLE_BITS) > NEW
    }

    #[inline]
    pub fn handle(self) -> usize {
        self.0 as usize % (1 << HANDLE_BITS)
    }
}
