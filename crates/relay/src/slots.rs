//! A map from connection IDs, in which each ID has only one possible place: its lowest bits.
//!
//! A relay chooses its IDs, so it can choose ones that do not collide. A look-up is then one cache
//! line, which can be fetched ahead.

use surefoot_game::prefetch;
use surefoot_wire::bundle::ConnectionId;

pub(crate) struct Slots<T> {
    /// Their count is a power of two, and a quarter of them at least are free.
    slots: Vec<Option<(ConnectionId, T)>>,
    len: usize,
}

impl<T> Slots<T> {
    pub fn new() -> Self {
        Slots::with_slots(256)
    }

    fn with_slots(count: usize) -> Self {
        Slots { slots: (0..count).map(|_| None).collect(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn place(&self, id: ConnectionId) -> usize {
        id.get() as usize & (self.slots.len() - 1)
    }

    #[inline]
    pub fn prefetch(&self, id: ConnectionId) {
        prefetch(&self.slots[self.place(id)]);
    }

    #[inline]
    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut T> {
        let place = self.place(id);
        self.slots[place].as_mut().filter(|it| it.0 == id).map(|it| &mut it.1)
    }

    pub fn has_room_for(&self, id: ConnectionId) -> bool {
        self.slots[self.place(id)].is_none()
    }

    pub fn insert(&mut self, id: ConnectionId, value: T) {
        let place = self.place(id);
        assert!(self.slots[place].replace((id, value)).is_none(), "the ID's slot is taken");
        self.len += 1;
        if self.len > self.slots.len() / 4 * 3 {
            // IDs that differ in their lowest bits still do with one more.
            let old = std::mem::replace(self, Slots::with_slots(2 * self.slots.len()));
            old.slots.into_iter().flatten().for_each(|(id, value)| self.insert(id, value));
        }
    }

    pub fn remove(&mut self, id: ConnectionId) {
        let place = self.place(id);
        self.len -= usize::from(self.slots[place].take_if(|it| it.0 == id).is_some());
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &T)> {
        self.slots.iter().flatten().map(|(id, value)| (*id, value))
    }

    /// Removes each value that `is_spent`, as the iterator comes to it.
    pub fn extract_if(&mut self, is_spent: impl Fn(&T) -> bool) -> impl Iterator<Item = T> {
        let spent =
            self.slots.iter_mut().filter_map(move |slot| slot.take_if(|it| is_spent(&it.1)));
        spent.inspect(|_| self.len -= 1).map(|(_, value)| value)
    }
}
