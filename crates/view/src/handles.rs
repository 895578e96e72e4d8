//! One stream's handles: whom each names, and what the client is known to hold of it.

use surefoot_game::{SessionId, ones, prefetch};
use surefoot_wire::view::{Baseline, Coding, MAX_HANDLES};

/// Some of the handles. A pass over a set has no branch for those that are not in it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Set([u64; MAX_HANDLES / 64]);

/// A handle that is neither held nor gone is free.
#[derive(Default)]
pub(crate) struct Handles {
    pub all: Vec<Held>,
    /// By handle. They are apart so that ranking the handles does not fetch them.
    pub baselines: Vec<[Baseline; 2]>,
    pub held: Set,
    /// Until the client has taken the view of its `sent_in` or a later one, it may think that one of
    /// these names somebody.
    pub gone: Set,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub session: SessionId,
    /// Its place in the snapshot of the latest view.
    pub member: u32,
    /// The view that it was last sent in, or that it came in.
    pub sent_in: u32,
    /// The view that has told the client to keep a baseline, until its fate is known. Otherwise 0.
    pub kept_in: u32,
    /// That of its last sighting, if its way is onward.
    pub sent_tick: u32,
    pub place: u16,
    /// Which baseline the client is known to have.
    pub base: Option<bool>,
    pub is_favoured: bool,
    /// In this stream.
    pub was_sent: bool,
    /// Whether its last sighting was lost, or of no use to the client.
    pub is_lost: bool,
    /// Whether the client has been told to keep only one baseline of it. Then it has that one, or none.
    pub is_first_kept: bool,
    pub way: Way,
}

/// How a client comes to a neighbour's next sighting.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Way {
    /// From the last one.
    Onward,
    /// It has come into view. The client may still be drawing it from an earlier stay, and nobody has
    /// asked whether it was hidden since.
    Entering,
    /// It was in view when this view server took the client over.
    #[default]
    Unknown,
}

/// The views that the client says it has taken. If it lies, only it reads its views wrongly.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taken {
    /// 0 until the first acknowledgement.
    pub newest: u32,
    /// Bit 0 is for the newest.
    pub bits: u64,
}

impl Set {
    #[inline]
    pub fn insert(&mut self, handle: usize) {
        self.0[handle / 64] |= 1 << (handle % 64);
    }

    #[inline]
    pub fn has(&self, handle: usize) -> bool {
        self.0[handle / 64] >> (handle % 64) & 1 == 1
    }

    #[inline]
    fn remove(&mut self, handle: usize) {
        self.0[handle / 64] &= !(1 << (handle % 64));
    }

    /// In order. None of them is at `end` or beyond.
    #[inline(always)]
    pub fn for_each(&self, end: usize, mut visit: impl FnMut(usize)) {
        for (word, first) in self.0.iter().zip((0..end).step_by(64)) {
            ones(*word).for_each(|bit| visit(first + bit));
        }
    }

    pub fn count(&self, end: usize) -> usize {
        self.0[..end.div_ceil(64)].iter().map(|it| it.count_ones() as usize).sum()
    }
}

impl Handles {
    /// One more than the highest that is not free.
    #[inline]
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The memory that it holds beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.all.capacity() * size_of::<Held>()
            + self.baselines.capacity() * size_of::<[Baseline; 2]>()
    }

    /// Gives it the lowest free handle, unless that would be `most` or higher.
    pub fn hold(&mut self, held: Held, most: usize) {
        let mut words =
            self.held.0.iter().zip(&self.gone.0).map(|(held, gone)| held | gone).zip(0..);
        let free = words.find(|(word, _)| *word != u64::MAX);
        let free = free.map(|(word, nth)| 64 * nth + word.trailing_ones() as usize);
        let Some(free) = free.filter(|it| *it < most.max(self.len())) else { return };
        if free == self.len() {
            if self.all.len() == self.all.capacity() {
                // Doubling would waste half of what is most of a view server's memory.
                self.all.reserve_exact(16);
                self.baselines.reserve_exact(16);
            }
            self.all.push(held);
            self.baselines.push(Default::default());
        }
        self.all[free] = held;
        self.held.insert(free);
    }

    /// Takes its neighbour out of the view of that number.
    pub fn release(&mut self, handle: usize, number: u32) {
        self.held.remove(handle);
        self.all[handle].sent_in = number;
        if self.all[handle].was_sent {
            self.gone.insert(handle);
        }
    }

    /// Goes over to the baselines that the client has, and frees the handles that it knows to be gone.
    pub fn learn(&mut self, taken: Taken) {
        let Handles { all, held, gone, .. } = self;
        held.for_each(all.len(), |handle| all[handle].learn(taken));
        { *gone }.for_each(all.len(), |handle| {
            if all[handle].sent_in <= taken.newest {
                gone.remove(handle);
            }
        });
    }

    /// Drops the free handles at the end.
    pub fn trim(&mut self) {
        let is_taken = |it: &usize| self.held.has(*it) || self.gone.has(*it);
        let len = (0..self.len()).rfind(is_taken).map_or(0, |it| it + 1);
        self.all.truncate(len);
        self.baselines.truncate(len);
    }

    /// For a stream of which the client holds nothing.
    pub fn forget(&mut self) {
        self.gone = Set::default();
        for it in &mut self.all {
            (it.kept_in, it.base, it.was_sent, it.is_lost, it.sent_in) = (0, None, false, false, 0);
        }
    }

    #[inline]
    pub fn prefetch_baselines(&self, handle: usize) {
        let held = &self.all[handle];
        match held.base.filter(|_| held.kept_in > 0) {
            Some(which) => prefetch(&self.baselines[handle][usize::from(which)]),
            None => prefetch(&self.baselines[handle]),
        }
    }
}

impl Taken {
    /// Whether its fate is known, and whether it was taken. One that is too old to be known counts as lost.
    #[inline]
    fn fate(self, view: u32) -> (bool, bool) {
        let bits = self.bits.checked_shr(self.newest.wrapping_sub(view)).unwrap_or(0);
        ((view > 0) & (view <= self.newest), bits & 1 == 1)
    }
}

impl Held {
    /// The baseline that the client may be told to replace.
    #[inline]
    pub fn spare(&self) -> bool {
        self.base == Some(false)
    }

    #[inline]
    fn learn(&mut self, taken: Taken) {
        let (is_known, was_taken) = taken.fate(self.sent_in);
        self.is_lost |= self.was_sent & is_known & !was_taken;
        let (is_known, was_taken) = taken.fate(self.kept_in);
        self.base = if is_known & was_taken { Some(self.spare()) } else { self.base };
        self.is_lost |= is_known & self.base.is_none();
        self.kept_in = if is_known { 0 } else { self.kept_in };
    }

    /// How its next sighting is coded. A follow-up is of use only if its first sighting has arrived.
    #[inline]
    pub fn coding<'a>(&self, baselines: &'a [Baseline; 2], may_follow_up: bool) -> Coding<'a> {
        let keep = self.kept_in == 0;
        match self.base {
            Some(which) => Coding::Update { which, base: &baselines[usize::from(which)], keep },
            None if may_follow_up && !keep && self.is_first_kept => Coding::FollowUp(&baselines[0]),
            None => Coding::Whole { keep },
        }
    }
}
