//! One client's views of one kind: its handles, what it has acknowledged, and how its bytes are spent.

use std::time::Duration;

use surefoot_game::prefetch;
use surefoot_game::{Presence, SessionId, Time};
use surefoot_wire::view::{
    Ack, Baseline, CodedView, Codes, Entries, EntryBuffer, MAX_HANDLES, Sighting,
    VIEW_OVERHEAD_BYTES,
};
use surefoot_wire::{Entropy, MAX_PACKET_BYTES};

use crate::choice::{Chooser, Chosen, Memory, Sight, with_slack};

/// So many of the first are in every view.
const FOREMOST: usize = 16;
/// A neighbour who has waited so long goes before all but the foremost.
const OVERDUE_AFTER: Duration = Duration::from_millis(400);
/// A stream that has not named everybody after so many views no longer says so.
const PARTIAL_VIEWS: u32 = 50;
/// About what a whole sighting takes.
const WHOLE_BITS: usize = 180;

/// What one client may have.
#[derive(Clone, Copy)]
pub(crate) struct Quota {
    pub nearest: usize,
    pub bytes_per_s: usize,
    /// The time between its views.
    pub interval: Duration,
    /// The least time between two choices of who is in view.
    pub choose_after: Duration,
}

/// The working memory of one thread's streams.
pub(crate) struct Workshop {
    chooser: Chooser,
    shown: Vec<Chosen>,
    /// Each handle, below how urgent it is.
    queue: Vec<u64>,
    entries: Box<EntryBuffer>,
}

pub(crate) struct Stream {
    id: u32,
    /// What is added to a view's number on the wire. It is random, as part of the nonce.
    offset: u16,
    codes: Codes,
    /// Of the last view. The first is 1.
    number: u32,
    taken: Taken,
    handles: Vec<Handle>,
    /// By handle. They are apart so that ranking the handles does not fetch them.
    baselines: Vec<[Baseline; 2]>,
    memory: Memory,
    chosen_at: Option<Time>,
    /// What it may still spend. A view that turns out dear is paid for by the next.
    allowance_bytes: isize,
    /// The running mean.
    sighting_bits: usize,
}

/// The views that the client says it has taken. If it lies, only it reads its views wrongly.
#[derive(Clone, Copy, Default)]
struct Taken {
    /// 0 until the first acknowledgement.
    newest: u32,
    /// Bit 0 is for the newest.
    bits: u64,
}

#[derive(Clone, Copy)]
enum Handle {
    Free,
    /// Until the client has taken this view or a later one, it may think that the handle names somebody.
    Gone {
        since: u32,
    },
    Held(Held),
}

#[derive(Clone, Copy)]
struct Held {
    session: SessionId,
    /// Its place in the snapshot of the view that is being made, if it is to be sent in that.
    member: u32,
    /// The view that it was last sent in. A newcomer counts as overdue.
    sent_in: u32,
    /// The view that has told the client to keep a baseline, until its fate is known. Otherwise 0.
    kept_in: u32,
    place: u16,
    /// Which baseline the client is known to have.
    base: Option<bool>,
    is_favoured: bool,
    was_sent: bool,
    is_due: bool,
}

impl Default for Workshop {
    fn default() -> Workshop {
        let (chooser, shown, queue) = Default::default();
        Workshop { chooser, shown, queue, entries: Box::new([0; size_of::<EntryBuffer>()]) }
    }
}

impl Taken {
    /// `None` while it is not known. A view that is too old to be known counts as lost.
    #[inline]
    fn has(self, view: u32) -> Option<bool> {
        Some(self.bits.checked_shr(self.newest.checked_sub(view)?).unwrap_or(0) & 1 == 1)
    }
}

fn new_id(entropy: &mut Entropy) -> u32 {
    u32::from_le_bytes(entropy.bytes()).max(1)
}

impl Stream {
    pub fn new(entropy: &mut Entropy) -> Stream {
        Stream {
            id: new_id(entropy),
            offset: u16::from_le_bytes(entropy.bytes()),
            codes: Codes::default(),
            number: 0,
            taken: Taken::default(),
            handles: Vec::new(),
            baselines: Vec::new(),
            memory: Memory::default(),
            chosen_at: None,
            allowance_bytes: MAX_PACKET_BYTES as isize,
            sighting_bits: WHOLE_BITS,
        }
    }

    /// Whether the client has nothing left to be told of.
    pub fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    /// The memory that it holds beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.handles.capacity() * size_of::<Handle>()
            + self.baselines.capacity() * size_of::<[Baseline; 2]>()
    }

    pub fn handle_ack(&mut self, ack: Ack, entropy: &mut Entropy) {
        if ack.stream != self.id {
            if self.taken.newest > 0 {
                self.start_again(new_id(entropy));
            }
            return;
        }
        let age = self.number_on_wire().wrapping_sub(ack.newest);
        let newest = self.number.saturating_sub(age.into());
        if let Some(step) = newest.checked_sub(self.taken.newest) {
            let known = self.taken.bits.checked_shl(step).unwrap_or(0);
            self.taken = Taken { newest, bits: known | u64::from(ack.earlier) << 1 | 1 };
        }
    }

    fn number_on_wire(&self) -> u16 {
        self.offset.wrapping_add(self.number as u16)
    }

    /// Becomes a stream of which the client holds nothing. It gets no fresh allowance, and no new choice.
    fn start_again(&mut self, id: u32) {
        (self.id, self.number, self.taken) = (id, 0, Taken::default());
        self.sighting_bits = WHOLE_BITS;
        for handle in &mut self.handles {
            match handle {
                Handle::Held(it) => {
                    (it.kept_in, it.base, it.was_sent, it.sent_in) = (0, None, false, 0)
                }
                _ => *handle = Handle::Free,
            }
        }
    }

    /// Makes the next view, and says how many sightings it has.
    pub fn next_view<'a>(
        &mut self,
        now: Time,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        quota: Quota,
        shop: &'a mut Workshop,
    ) -> (CodedView<'a>, usize) {
        self.number += 1;
        prefetch(&self.handles[..]);
        let is_chosen_now = self.chosen_at.is_none_or(|at| now - at >= quota.choose_after);
        if is_chosen_now {
            self.chosen_at = Some(now);
            self.choose(sight, quota.nearest, shop);
        }
        // Thousands of clients' baselines fit no cache. All that this view needs is asked for at once.
        let due = self.most_urgent(quota, &mut shop.queue);
        for handle in due.clone() {
            let Handle::Held(held) = &mut self.handles[handle] else { continue };
            held.is_due = true;
            held.learn(self.taken);
            match held.base.filter(|_| held.kept_in > 0) {
                Some(which) => prefetch(&self.baselines[handle][usize::from(which)]),
                None => prefetch(&self.baselines[handle]),
            }
            match if is_chosen_now { Some(held.member) } else { sight.world.place_of(held.session) }
            {
                Some(member) => {
                    held.member = member;
                    prefetch(sight.world.presence_at(member));
                }
                None => self.handles[handle] = Handle::Gone { since: self.number },
            }
        }
        for handle in due.filter(|_| !is_chosen_now) {
            if matches!(self.handles[handle], Handle::Held(it) if sight.of(it.member).is_none()) {
                self.handles[handle] = Handle::Gone { since: self.number };
            }
        }
        let is_looking = shop.chooser.is_still_looking(&self.memory);
        let (view, sightings) = self.write(sight, &mut shop.entries);
        let is_partial = (view.is_partial || is_looking) && self.number <= PARTIAL_VIEWS;
        (CodedView { is_partial, ..view }, sightings)
    }

    fn choose(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        nearest: usize,
        Workshop { chooser, shown, .. }: &mut Workshop,
    ) {
        const UNPLACED: u16 = u16::MAX;
        shown.clear();
        for (handle, nth) in self.handles.iter_mut().zip(0..) {
            let Handle::Held(Held { session, place, is_favoured, .. }) = handle else { continue };
            *place = UNPLACED;
            let chosen = |member| Chosen { member, is_favoured: *is_favoured, handle: Some(nth) };
            shown.extend(sight.world.place_of(*session).map(chosen));
        }
        // After a teleport, everybody needs a handle while those of the last place are not yet free.
        let (most, mut lowest_free) = ((2 * with_slack(nearest)).min(MAX_HANDLES), 0);
        let chosen = chooser.choose(sight, nearest, shown, &mut self.memory);
        let newcomers = chosen.iter().filter(|it| it.handle.is_none()).count();
        let count = |is_so: fn(&&Handle) -> bool| self.handles.iter().filter(is_so).count();
        if count(|it| !matches!(it, Handle::Free)) + newcomers > most
            && count(|it| matches!(it, Handle::Gone { .. })) > 0
        {
            // Neighbours change faster than the client acknowledges. In a new stream, nobody has gone.
            self.start_again(self.id.wrapping_add(1).max(1));
            self.number = 1;
        }
        for (it, place) in chosen.iter().zip(0..) {
            let &Chosen { member, is_favoured, handle } = it;
            if let Some(Handle::Held(held)) = handle.map(|it| &mut self.handles[usize::from(it)]) {
                (held.member, held.place, held.is_favoured) = (member, place, is_favoured);
            } else if let Some(free) = self.free_handle(&mut lowest_free, most) {
                *free = Handle::Held(Held {
                    session: sight.world.presence_at(member).session,
                    member,
                    sent_in: 0,
                    kept_in: 0,
                    place,
                    base: None,
                    is_favoured,
                    was_sent: false,
                    is_due: false,
                });
            }
        }
        for handle in &mut self.handles {
            if let Handle::Held(Held { place: UNPLACED, was_sent, .. }) = *handle {
                *handle = if was_sent { Handle::Gone { since: self.number } } else { Handle::Free };
            }
        }
    }

    fn free_handle(&mut self, from: &mut usize, most: usize) -> Option<&mut Handle> {
        let is_taken = |it: &&Handle| !matches!(it, Handle::Free);
        *from += self.handles[*from..].iter().take_while(is_taken).count();
        if *from == self.handles.len() && *from < most {
            if self.handles.len() == self.handles.capacity() {
                // Doubling would waste half of what is most of a view server's memory.
                self.handles.reserve_exact(16);
                self.baselines.reserve_exact(16);
            }
            self.handles.push(Handle::Free);
            self.baselines.push(Default::default());
        }
        self.handles.get_mut(*from)
    }

    /// As many handles as this view can afford. The rest grow more urgent as they wait, and the
    /// nearer the faster.
    fn most_urgent<'a>(
        &mut self,
        Quota { bytes_per_s, interval, .. }: Quota,
        queue: &'a mut Vec<u64>,
    ) -> impl Iterator<Item = usize> + Clone + use<'a> {
        let interval_ms = (interval.as_millis() as usize).max(1);
        let income = (bytes_per_s * interval_ms / 1_000).min(MAX_PACKET_BYTES) as isize;
        self.allowance_bytes = (self.allowance_bytes + income).min(MAX_PACKET_BYTES as isize);
        let fixed_bits = 8 * VIEW_OVERHEAD_BYTES + self.handles.len();
        let buys = |bytes: isize| {
            (8 * bytes.max(0) as usize).saturating_sub(fixed_bits) / self.sighting_bits
        };
        // However small the budget, half of it is left for the others.
        let foremost = FOREMOST.min(buys(income) / 2);
        let count = buys(self.allowance_bytes).max(foremost);
        let patience = (OVERDUE_AFTER.as_millis() as usize).div_ceil(interval_ms) as u32;
        queue.clear();
        for (handle, nth) in self.handles.iter_mut().zip(0..) {
            let Handle::Held(it) = handle else { continue };
            if it.sent_in == 0 {
                it.sent_in = self.number;
            }
            let is_missed = !it.was_sent || self.taken.has(it.sent_in) == Some(false);
            let waited = (self.number - it.sent_in + patience * u32::from(is_missed)).min(0xff);
            let (class, urgency) = match usize::from(it.place) < foremost {
                true => (2, 0),
                false if waited >= patience => (1, waited),
                false => (0, (waited as f32 / f32::from(it.place + 1).powi(2)).to_bits()),
            };
            queue.push(
                class << 60 | u64::from(urgency) << 28 | u64::from(!it.place % 4096) << 16 | nth,
            );
        }
        let first = queue.len().saturating_sub(count);
        if (1..queue.len()).contains(&first) {
            queue.select_nth_unstable(first);
        }
        queue[first..].iter().map(|it| usize::from(*it as u16))
    }

    fn write<'a, F>(
        &mut self,
        sight: &Sight<F>,
        to: &'a mut EntryBuffer,
    ) -> (CodedView<'a>, usize) {
        let (number, taken, mut gone) = (self.number, self.taken, 0);
        for handle in &mut self.handles {
            match *handle {
                Handle::Gone { since } if since <= taken.newest => *handle = Handle::Free,
                Handle::Gone { .. } => gone += 1,
                _ => {}
            }
        }
        while self.handles.pop_if(|it| matches!(it, Handle::Free)).is_some() {
            self.baselines.pop();
        }
        let tick = sight.viewer.tick.0 as u32;
        let mut entries = Entries::new(to, (tick, self.codes), self.handles.len(), gone);
        let (mut sightings, mut has_unnamed) = (0, false);
        for (handle, baselines) in self.handles.iter_mut().zip(&mut self.baselines) {
            match handle {
                Handle::Held(held) if held.is_due => {
                    let sighting = Sighting::from(sight.world.presence_at(held.member));
                    let base = held.base.map(|which| (which, &baselines[usize::from(which)]));
                    if entries.sighting(&sighting, base, held.kept_in == 0) {
                        if held.kept_in == 0 {
                            let kept = Baseline::new(&sighting, tick, base.map(|(_, it)| it));
                            (baselines[usize::from(held.spare())], held.kept_in) = (kept, number);
                        }
                        (held.sent_in, held.was_sent, sightings) = (number, true, sightings + 1);
                    }
                    held.is_due = false;
                }
                Handle::Gone { .. } => entries.gone(),
                _ => entries.unchanged(),
            }
            has_unnamed |= matches!(handle, Handle::Held(Held { was_sent: false, .. }));
        }
        let sighted_bits = entries.bits() + sightings - self.handles.len() - 2 * gone;
        if let Some(bits) = sighted_bits.checked_div(sightings) {
            self.sighting_bits = (self.sighting_bits + bits).div_ceil(2);
        }
        self.codes = entries.better_codes();
        let entries = entries.finish();
        self.allowance_bytes -= (VIEW_OVERHEAD_BYTES + entries.len()) as isize;
        let is_partial = has_unnamed;
        (
            CodedView { stream: self.id, number: self.number_on_wire(), tick, is_partial, entries },
            sightings,
        )
    }
}

impl Held {
    /// The baseline that the client may be told to replace.
    #[inline]
    fn spare(&self) -> bool {
        self.base == Some(false)
    }

    /// Goes over to the spare baseline, once the client is known to have it.
    #[inline]
    fn learn(&mut self, taken: Taken) {
        if let Some(was_taken) = taken.has(self.kept_in).filter(|_| self.kept_in > 0) {
            self.base = was_taken.then(|| self.spare()).or(self.base);
            self.kept_in = 0;
        }
    }
}
