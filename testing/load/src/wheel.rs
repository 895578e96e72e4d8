//! When each virtual user next needs attention: a timer wheel, with a heap for the distant future.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use surefoot_game::Time;

/// A slot is 32.8 µs. A virtual user wakes at most this late, and never early.
const SLOT_BITS: u32 = 15;
/// The ring spans 33 ms, so a playing virtual user never touches the heap.
const SLOTS: usize = 1024;
const UNARMED: u64 = u64::MAX;

pub(crate) struct Wheel {
    /// Each virtual user's slot. An entry that disagrees with this is stale, and skipped.
    armed: Vec<u64>,
    /// Every slot up to this one has been moved to `ready`.
    cursor: u64,
    ready: VecDeque<u32>,
    ring: Vec<Vec<u32>>,
    /// Emptied slots' room. The last to be emptied is used first, while it is still in the cache.
    spare: Vec<Vec<u32>>,
    occupied: [u64; SLOTS / 64],
    distant: BinaryHeap<Reverse<(u64, u32)>>,
}

impl Wheel {
    pub fn new(users: usize) -> Wheel {
        Wheel {
            armed: vec![UNARMED; users],
            cursor: 0,
            ready: VecDeque::new(),
            ring: vec![Vec::new(); SLOTS],
            spare: Vec::new(),
            occupied: [0; SLOTS / 64],
            distant: BinaryHeap::new(),
        }
    }

    /// Wakes `user` at `at`, unless it is due sooner already.
    #[inline]
    pub fn arm(&mut self, user: u32, at: Time) {
        let slot = at.0.div_ceil(1 << SLOT_BITS);
        if at == crate::NEVER || slot >= self.armed[user as usize] {
            return;
        }
        self.armed[user as usize] = slot;
        if slot <= self.cursor {
            self.ready.push_back(user);
        } else if slot - self.cursor < SLOTS as u64 {
            let place = slot as usize % SLOTS;
            if self.occupied[place / 64] >> (place % 64) & 1 == 0 {
                self.ring[place] = self.spare.pop().unwrap_or_default();
            }
            self.ring[place].push(user);
            self.occupied[place / 64] |= 1 << (place % 64);
        } else {
            self.distant.push(Reverse((slot, user)));
        }
    }

    /// Takes a virtual user that is due, the longest overdue first.
    #[inline]
    pub fn pop(&mut self, now: Time) -> Option<u32> {
        loop {
            while let Some(user) = self.ready.pop_front() {
                if self.armed[user as usize] <= self.cursor {
                    self.armed[user as usize] = UNARMED;
                    return Some(user);
                }
            }
            if !self.turn_to(now) {
                return None;
            }
        }
    }

    /// Makes ready every slot that is due, and says whether any was.
    fn turn_to(&mut self, now: Time) -> bool {
        let present = now.0 >> SLOT_BITS;
        while let Some(slot) = self.next_slot().filter(|slot| *slot <= present) {
            self.cursor = slot;
            let place = slot as usize % SLOTS;
            let mut users = std::mem::take(&mut self.ring[place]);
            self.ready.extend(users.drain(..));
            self.spare.extend(Some(users).filter(|it| it.capacity() > 0));
            self.occupied[place / 64] &= !(1 << (place % 64));
            while let Some(&Reverse((_, user))) = self.distant.peek().filter(|it| it.0.0 <= slot) {
                self.ready.push_back(user);
                self.distant.pop();
            }
        }
        self.cursor = self.cursor.max(present);
        !self.ready.is_empty()
    }

    pub fn next_deadline(&self) -> Time {
        let slot = if self.ready.is_empty() { self.next_slot() } else { Some(self.cursor) };
        slot.map_or(crate::NEVER, |slot| Time(slot.saturating_mul(1 << SLOT_BITS)))
    }

    fn next_slot(&self) -> Option<u64> {
        let distant = self.distant.peek().map(|entry| entry.0.0);
        let mut slot = self.cursor + 1;
        while slot < self.cursor + SLOTS as u64 {
            let bits = self.occupied[slot as usize % SLOTS / 64] >> (slot % 64);
            if bits != 0 {
                let near = slot + u64::from(bits.trailing_zeros());
                return Some(distant.map_or(near, |distant| distant.min(near)));
            }
            slot += 64 - slot % 64;
        }
        distant
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::*;
    use crate::NEVER;

    #[test]
    fn every_user_wakes_once_at_its_earliest_time() {
        let (mut rng, mut wheel, mut due) = (Rng::new(1), Wheel::new(50), [NEVER; 50]);
        let mut now = Time(0);
        for _ in 0..100_000 {
            let (user, reach) = (rng.between(0, 49) as usize, 1 << rng.between(10, 30));
            let at = Time(now.0 + rng.between(0, reach) as u64);
            wheel.arm(user as u32, at);
            due[user] = due[user].min(at);
            assert!(wheel.next_deadline().0 < due.iter().min().unwrap().0 + (1 << SLOT_BITS));
            let stride = if rng.one_in(100) { 100_000_000 } else { 500_000 };
            now.0 += rng.between(0, stride) as u64;
            while let Some(user) = wheel.pop(now) {
                assert!(std::mem::replace(&mut due[user as usize], NEVER) <= now);
            }
            assert!(wheel.next_deadline() > now);
            assert!(due.iter().all(|at| at.0 > now.0 >> SLOT_BITS << SLOT_BITS));
        }
    }
}
