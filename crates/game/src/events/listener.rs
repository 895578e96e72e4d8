//! Hearing each event as the game emits it, since a reset may wipe it before the call returns.

use std::cell::{Cell, RefCell};

/// More than a state has slots. So many of a call's last emits are kept, of the player's own and of
/// those on copies, or a step that loops would use up the memory.
const KEPT_EMITS: usize = 2_048;

pub(super) struct Emit {
    /// The field's count before it.
    pub nth: u64,
    /// Whether it was on the player's state. A copy may be a move that is only tried.
    pub is_own: bool,
    pub bytes: Vec<u8>,
    /// The field's ring before it. It is empty, unless the listener keeps rings.
    pub ring: Vec<u8>,
}

/// The emits of one call, oldest first.
#[derive(Default)]
pub(super) struct Heard {
    pub emits: Vec<Emit>,
    /// How many were the player's own, with any that are no longer kept.
    pub own: u64,
}

thread_local! {
    /// The address of the player's field, or 0 while nobody listens.
    static FIELD: Cell<usize> = const { Cell::new(0) };
    /// Whether `HEARD` is of the latest call. A call that emits nothing touches only this.
    static HAS_HEARD: Cell<bool> = const { Cell::new(false) };
    static KEEPS_RINGS: Cell<bool> = const { Cell::new(false) };
    static HEARD: RefCell<Heard> = RefCell::default();
}

/// While it lives, this thread's emits are noted for [`EventsLayout::emitted`](super::EventsLayout::emitted).
pub struct EventListener(());

impl EventListener {
    #[inline(always)]
    pub(super) fn new(field: usize) -> EventListener {
        FIELD.set(field);
        HAS_HEARD.set(false);
        EventListener(())
    }

    /// For a call that is repeated, to learn whether it resets the field.
    pub(super) fn with_rings(self) -> RingListener {
        KEEPS_RINGS.set(true);
        RingListener { _listener: self }
    }

    /// Says that `event` is being emitted, on the field at that address, after `nth` others. Only
    /// [`Events`](super::Events) need give its `ring`.
    #[inline]
    pub fn announce(field: usize, nth: u64, event: &[u8], ring: &[u8]) {
        if FIELD.get() != 0 {
            let ring = if KEEPS_RINGS.get() { ring.into() } else { Vec::new() };
            note(Emit { nth, is_own: field == FIELD.get(), bytes: event.into(), ring });
        }
    }

    /// Whether anything has been announced to it, on any state.
    pub(crate) fn has_heard(&self) -> bool {
        has_heard()
    }

    /// How many events the present call has emitted on the player's own state, if anybody listens.
    pub fn own_so_far() -> u64 {
        if FIELD.get() != 0 && HAS_HEARD.get() { HEARD.with_borrow(|it| it.own) } else { 0 }
    }
}

impl Drop for EventListener {
    #[inline(always)]
    fn drop(&mut self) {
        FIELD.set(0);
    }
}

pub(super) struct RingListener {
    _listener: EventListener,
}

impl Drop for RingListener {
    fn drop(&mut self) {
        KEEPS_RINGS.set(false);
    }
}

#[cold]
fn note(emit: Emit) {
    HEARD.with_borrow_mut(|heard| {
        if !HAS_HEARD.replace(true) {
            *heard = Heard::default();
        }
        if heard.emits.len() == 4 * KEPT_EMITS {
            let own = heard.emits.iter().filter(|it| it.is_own).count();
            let mut left = [heard.emits.len() - own, own];
            heard.emits.retain(|it| {
                left[usize::from(it.is_own)] -= 1;
                left[usize::from(it.is_own)] < KEPT_EMITS
            });
        }
        heard.own += u64::from(emit.is_own);
        heard.emits.push(emit);
    });
}

/// Whether the last listener has heard anything that is yet to be taken.
#[inline(always)]
pub(super) fn has_heard() -> bool {
    HAS_HEARD.get()
}

pub(super) fn take() -> Heard {
    if HAS_HEARD.replace(false) { HEARD.take() } else { Heard::default() }
}
