//! When each virtual user next needs attention: a timer wheel, with a heap for the distant future.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use surefoot_game::{Time, prefetch};

/// A slot is 32.8 µs. A virtual user wakes at most this late, and never early.
const SLOT_BITS: u32 = 15;
/// A bucket has so many slots. A generator that wakes once a millisecond then reads and writes a few
/// long lists, where a list for each slot would cost it a hundred cache misses.
const SLOTS_PER_BUCKET: u64 = 16;
/// The ring spans 33 ms, so a playing virtual user never touches the heap.
const BUCKETS: u64 = u64::BITS as u64;
const UNARMED: u64 = u64::MAX;

pub(crate) struct Wheel {
    /// Each virtual user's slot. An entry that disagrees with this is stale, and skipped.
    armed: Vec<u64>,
    /// Every slot up to this one has been moved to `ready`.
    cursor: u64,
    ready: VecDeque<u32>,
    ring: Vec<Bucket>,
    occupied: u64,
    distant: BinaryHeap<Reverse<(u64, u32)>>,
}

#[derive(Clone, Default)]
struct Bucket {
    /// Virtual users, each with its slot within the bucket.
    entries: Vec<(u32, u8)>,
    /// A bit for each of those slots.
    slots: u32,
}

impl Wheel {
    pub fn new(users: usize) -> Wheel {
        Wheel {
            armed: vec![UNARMED; users],
            cursor: 0,
            ready: VecDeque::new(),
            ring: vec![Bucket::default(); BUCKETS as usize],
            occupied: 0,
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
        let (number, within) = (slot / SLOTS_PER_BUCKET, slot % SLOTS_PER_BUCKET);
        if slot <= self.cursor {
            self.ready.push_back(user);
        } else if number - self.cursor / SLOTS_PER_BUCKET < BUCKETS {
            let bucket = &mut self.ring[(number % BUCKETS) as usize];
            bucket.entries.push((user, within as u8));
            bucket.slots |= 1 << within;
            self.occupied |= 1 << (number % BUCKETS);
        } else {
            self.distant.push(Reverse((slot, user)));
        }
    }

    /// Takes a virtual user that is due, from the earliest bucket first, and says when it fell due.
    #[inline]
    pub fn pop(&mut self, now: Time) -> Option<(u32, Time)> {
        loop {
            while let Some(user) = self.ready.pop_front() {
                if self.armed[user as usize] <= self.cursor {
                    let slot = std::mem::replace(&mut self.armed[user as usize], UNARMED);
                    return Some((user, Time(slot << SLOT_BITS)));
                }
            }
            if !self.turn_to(now) {
                return None;
            }
        }
    }

    /// When a virtual user is to be woken.
    pub fn due_at(&self, user: u32) -> Time {
        Time(self.armed[user as usize].saturating_mul(1 << SLOT_BITS))
    }

    /// Makes ready every slot that is due, and says whether any was.
    fn turn_to(&mut self, now: Time) -> bool {
        let present = now.0 >> SLOT_BITS;
        while let Some(slot) = self.next_slot().filter(|slot| *slot <= present) {
            self.cursor = slot;
            self.empty_bucket(slot / SLOTS_PER_BUCKET, present);
            while let Some(&Reverse((_, user))) = self.distant.peek().filter(|it| it.0.0 <= slot) {
                self.ready.push_back(user);
                self.distant.pop();
            }
        }
        self.cursor = self.cursor.max(present);
        !self.ready.is_empty()
    }

    /// Makes ready those in a bucket whose slots are no later than `present`.
    fn empty_bucket(&mut self, number: u64, present: u64) {
        let bucket = &mut self.ring[(number % BUCKETS) as usize];
        let due = (present + 1 - number * SLOTS_PER_BUCKET).min(SLOTS_PER_BUCKET) as u8;
        bucket.entries.retain(|&(user, within)| {
            if within < due {
                prefetch(&self.armed[user as usize]);
                self.ready.push_back(user);
            }
            within >= due
        });
        bucket.slots &= u32::MAX << due;
        self.occupied &= !(u64::from(bucket.slots == 0) << (number % BUCKETS));
    }

    pub fn next_deadline(&self) -> Time {
        let slot = if self.ready.is_empty() { self.next_slot() } else { Some(self.cursor) };
        slot.map_or(crate::NEVER, |slot| Time(slot.saturating_mul(1 << SLOT_BITS)))
    }

    fn next_slot(&self) -> Option<u64> {
        let distant = self.distant.peek().map(|entry| entry.0.0);
        let near = (self.occupied != 0).then(|| {
            let first = self.cursor / SLOTS_PER_BUCKET;
            let ahead = self.occupied.rotate_right((first % BUCKETS) as u32).trailing_zeros();
            let number = first + u64::from(ahead);
            let within = self.ring[(number % BUCKETS) as usize].slots.trailing_zeros();
            number * SLOTS_PER_BUCKET + u64::from(within)
        });
        near.into_iter().chain(distant).min()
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
            while let Some((user, _)) = wheel.pop(now) {
                assert!(std::mem::replace(&mut due[user as usize], NEVER) <= now);
            }
            assert!(wheel.next_deadline() > now);
            assert!(due.iter().all(|at| at.0 > now.0 >> SLOT_BITS << SLOT_BITS));
        }
    }
}
