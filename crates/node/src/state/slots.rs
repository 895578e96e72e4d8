//! A shard's sessions by slot, side by side in memory.
//!
//! A leader visits its sessions in no order, so each page that they lie on costs it a walk of the page
//! tables. Allocated one by one, they would lie among those that it only follows, on three times as many.

use surefoot_game::{Address, Game};
use surefoot_wire::Slot;

use super::session::Session;

/// So many sessions are one allocation.
const GROUP: usize = 16;

type Group<G> = [Option<Session<G>>; GROUP];

pub(super) struct Slots<G: Game> {
    /// `None` for a group with no session.
    groups: Vec<Option<Box<Group<G>>>>,
    /// By slot. It spares a search for a free one the sessions' own memory.
    is_occupied: Vec<bool>,
}

impl<G: Game> Slots<G> {
    pub fn new() -> Self {
        Slots { groups: Vec::new(), is_occupied: Vec::new() }
    }

    /// One more than the highest slot that has been used.
    pub fn len(&self) -> usize {
        self.is_occupied.len()
    }

    pub fn is_occupied(&self) -> &[bool] {
        &self.is_occupied
    }

    #[inline(always)]
    fn place(&self, slot: Slot) -> Option<&Option<Session<G>>> {
        let at = usize::from(slot.0);
        Some(&self.groups.get(at / GROUP)?.as_ref()?[at % GROUP])
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<&Session<G>> {
        self.place(slot)?.as_ref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Session<G>> {
        let at = usize::from(slot.0);
        self.groups.get_mut(at / GROUP)?.as_mut()?[at % GROUP].as_mut()
    }

    /// Where its session is or would be.
    #[inline(always)]
    pub fn address(&self, slot: Slot) -> Option<Address> {
        self.place(slot).map(Address::of)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session<G>> {
        (0..self.len()).filter_map(|at| self.get(Slot(at as u16)))
    }

    pub fn insert(&mut self, slot: Slot, session: Session<G>) {
        let at = usize::from(slot.0);
        self.is_occupied.resize(self.len().max(at + 1), false);
        self.is_occupied[at] = true;
        self.groups.resize_with(self.len().div_ceil(GROUP), || None);
        let group = self.groups[at / GROUP].get_or_insert_with(|| Box::new([const { None }; _]));
        group[at % GROUP] = Some(session);
    }

    pub fn remove(&mut self, slot: Slot) {
        let at = usize::from(slot.0);
        self.is_occupied[at] = false;
        self.groups[at / GROUP].take_if(|group| {
            group[at % GROUP] = None;
            group.iter().all(Option::is_none)
        });
    }
}
