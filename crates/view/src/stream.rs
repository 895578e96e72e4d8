//! One client's views of one kind: what it has acknowledged, and how its bytes are spent.

use std::time::Duration;

use surefoot_game::{Presence, Time, prefetch};
use surefoot_wire::view::{
    Ack, Baseline, CodedView, Codes, Entries, EntryBuffer, MAX_HANDLES, Path, Sighting,
    VIEW_OVERHEAD_BYTES,
};
use surefoot_wire::{Entropy, MAX_PACKET_BYTES};

use crate::Snapshot;
use crate::choice::{Chooser, Chosen, Memory, Sight, with_slack};
use crate::handles::{Handles, Held, Set, Taken, Way};
use crate::urgency::{Schedule, Urgency};

/// So many of the first are in every view.
const FOREMOST: usize = 16;
/// So many of the first are named by any view that arrives, whatever was lost before it. They are sent
/// at the [`LOWEST_RATE`] or more, if the budget allows.
const CORE: usize = 32;
/// A stream that has borrowed to name its core leaves out turns, down to this.
const LOWEST_RATE: Duration = Duration::from_millis(100);
/// What it may borrow. With this, its savings and one datagram, it is within three of its budget.
const CREDIT_BYTES: isize = 1_000;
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
    queue: Vec<Urgency>,
    places: Vec<u16>,
    path: Path,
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
    /// Whether the handles have yet to learn of that.
    has_ack: bool,
    handles: Handles,
    memory: Memory,
    chosen_at: Option<Time>,
    /// What it may still spend. A view that turns out dear is paid for by the next.
    allowance_bytes: isize,
    /// The running means, of those that have a baseline and those that are whole.
    update_bits: usize,
    whole_bits: usize,
    has_rested: bool,
    /// Whether the last view had no room for somebody whom it chose.
    has_overflowed: bool,
    /// The number of the last view's snapshot. Bit *n* says that it had a view *n* snapshots before that.
    snapshot: u32,
    snapshots_seen: u32,
}

/// What one view has had.
#[derive(Default)]
struct Sent {
    /// Of the sightings that have a baseline, and of those that are whole.
    bits: [usize; 2],
    counts: [usize; 2],
    /// How many of them were sent for the first time.
    named: usize,
}

impl Default for Workshop {
    fn default() -> Workshop {
        let (chooser, shown, queue, places, path) = Default::default();
        Workshop {
            chooser,
            shown,
            queue,
            places,
            path,
            entries: Box::new([0; size_of::<EntryBuffer>()]),
        }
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
            has_ack: false,
            handles: Handles::default(),
            memory: Memory::default(),
            chosen_at: None,
            allowance_bytes: MAX_PACKET_BYTES as isize,
            update_bits: WHOLE_BITS / 2,
            whole_bits: WHOLE_BITS,
            has_rested: false,
            has_overflowed: false,
            snapshot: 0,
            snapshots_seen: 0,
        }
    }

    /// Whether the client has nothing left to be told of.
    pub fn is_empty(&self) -> bool {
        self.handles.all.is_empty()
    }

    /// The memory that it holds beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.handles.heap_bytes()
    }

    /// Starts to load what every view needs.
    pub fn prefetch(&self) {
        prefetch(&self.handles.all[..]);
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
            self.has_ack = true;
        }
    }

    fn number_on_wire(&self) -> u16 {
        self.offset.wrapping_add(self.number as u16)
    }

    /// Becomes a stream of which the client holds nothing. It gets no fresh allowance, and no new choice.
    fn start_again(&mut self, id: u32) {
        (self.id, self.number, self.taken) = (id, 0, Taken::default());
        self.handles.forget();
    }

    /// Earns this turn's bytes, and says whether it gets a view. Call it once before each of those.
    pub fn earn(&mut self, quota: Quota) -> bool {
        self.allowance_bytes =
            (self.allowance_bytes + quota.income_bytes()).min(MAX_PACKET_BYTES as isize);
        let may_rest = !self.has_rested && 2 * quota.interval <= LOWEST_RATE;
        self.has_rested = may_rest && self.allowance_bytes < 0;
        !self.has_rested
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
        let passed = sight.world.number().wrapping_sub(self.snapshot);
        self.snapshots_seen = self.snapshots_seen.checked_shl(passed).unwrap_or(0) | 1;
        self.snapshot = sight.world.number();
        if std::mem::take(&mut self.has_ack) {
            self.handles.learn(self.taken);
        }
        if self.chosen_at.is_none_or(|at| now - at >= quota.choose_after) {
            self.chosen_at = Some(now);
            self.choose(sight, quota.nearest, shop);
        } else {
            self.drop_the_unseen(sight);
        }
        self.handles.trim();
        let (schedule, mut mentioned) = (self.schedule(quota, &mut shop.places), self.handles.gone);
        let (due, unsent) = self.most_urgent(&schedule, quota, &mut shop.queue);
        // Thousands of clients' baselines fit no cache. All that this view needs is asked for at once.
        for handle in due.iter().map(|it| it.handle()) {
            mentioned.insert(handle);
            self.handles.prefetch_baselines(handle);
            let member = self.handles.all[handle].member as usize;
            sight.world.trails().inspect(|all| prefetch(&all[member]));
        }
        let (tick, to) = (sight.viewer.tick.0 as u32, (&mut shop.path, &mut *shop.entries));
        let (entries, sent) = self.write((sight.world, tick), &schedule, &mentioned, to);
        self.has_overflowed = sent.counts.iter().sum::<usize>() < due.len();
        self.allowance_bytes -= (VIEW_OVERHEAD_BYTES + entries.len()) as isize;
        let is_partial = (sent.named < unsent || shop.chooser.is_still_looking(&self.memory))
            && self.number <= PARTIAL_VIEWS;
        let (stream, number) = (self.id, self.number_on_wire());
        (CodedView { stream, number, tick, is_partial, entries }, sent.counts.iter().sum())
    }

    /// No view names anybody who is hidden or out of range, even between two choices.
    fn drop_the_unseen(&mut self, sight: &Sight<impl Fn(&Presence) -> Option<u8>>) {
        let handles = &mut self.handles;
        { handles.held }.for_each(handles.len(), |handle| {
            let held = &mut handles.all[handle];
            match sight.world.follow(held.session, held.member).and_then(|it| sight.of(it)) {
                Some(found) => held.member = found.member,
                None => handles.release(handle, self.number),
            }
        });
    }

    fn choose(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        nearest: usize,
        Workshop { chooser, shown, .. }: &mut Workshop,
    ) {
        const UNPLACED: u16 = u16::MAX;
        let way = if chooser.is_still_looking(&self.memory) { Way::Unknown } else { Way::Entering };
        let (Handles { all, held, gone, .. }, mut was_held) = (&mut self.handles, 0);
        shown.clear();
        held.for_each(all.len(), |handle| {
            let Held { session, member, is_favoured, .. } = all[handle];
            let chosen = |member| Chosen { member, is_favoured, handle: Some(handle as u16) };
            shown.extend(sight.world.follow(session, member).map(chosen));
            (all[handle].place, was_held) = (UNPLACED, was_held + 1);
        });
        // After a teleport, everybody needs a handle while those of the last place are not yet free.
        let (most, gone) = ((2 * with_slack(nearest)).min(MAX_HANDLES), gone.count(all.len()));
        let chosen = chooser.choose(sight, nearest, shown, &mut self.memory);
        let newcomers = chosen.iter().filter(|it| it.handle.is_none()).count();
        if was_held + gone + newcomers > most && gone > 0 {
            // Neighbours change faster than the client acknowledges. In a new stream, nobody has gone.
            self.start_again(self.id.wrapping_add(1).max(1));
            self.number = 1;
        }
        let (handles, sent_in) = (&mut self.handles, self.number);
        for (&Chosen { member, is_favoured, handle }, place) in chosen.iter().zip(0..) {
            if let Some(held) = handle.map(|it| &mut handles.all[usize::from(it)]) {
                (held.member, held.place, held.is_favoured) = (member, place, is_favoured);
            } else {
                let session = sight.world.presence_at(member).session;
                let held =
                    Held { session, member, sent_in, place, is_favoured, way, ..Held::default() };
                handles.hold(held, most);
            }
        }
        { handles.held }.for_each(handles.len(), |handle| {
            if handles.all[handle].place == UNPLACED {
                handles.release(handle, self.number);
            }
        });
    }

    /// What so many bytes leave for sightings.
    fn bits_in(&self, bytes: isize) -> usize {
        (8 * bytes.max(0) as usize).saturating_sub(8 * VIEW_OVERHEAD_BYTES + self.handles.len())
    }

    fn schedule(&self, quota: Quota, places: &mut Vec<u16>) -> Schedule {
        // However small the budget, half of it is left for the others.
        let foremost = FOREMOST.min(self.bits_in(quota.income_bytes()) / self.update_bits / 2);
        Schedule {
            number: self.number,
            foremost: foremost as u16,
            core: CORE.min(quota.nearest) as u16,
            core_patience: quota.turns(LOWEST_RATE),
            patience: quota.turns(OVERDUE_AFTER),
            welcome: self.welcome(self.bits_in(quota.income_bytes()) / self.whole_bits / 3, places),
        }
    }

    /// The place before which there are so many newcomers beyond the core.
    fn welcome(&self, count: usize, places: &mut Vec<u16>) -> u16 {
        places.clear();
        self.handles.held.for_each(self.handles.len(), |handle| {
            let Held { was_sent, place, .. } = self.handles.all[handle];
            places.extend((!was_sent && usize::from(place) >= CORE).then_some(place));
        });
        if places.len() > count { *places.select_nth_unstable(count).1 } else { u16::MAX }
    }

    /// As many handles as this view can afford, in no order, and how many have never been sent.
    fn most_urgent<'a>(
        &self,
        schedule: &Schedule,
        quota: Quota,
        queue: &'a mut Vec<Urgency>,
    ) -> (&'a [Urgency], usize) {
        let (mut strangers, mut pressing, mut unsent) = (0, 0, 0);
        // In the order of their turns: the due who are sent whole, the other due, and the other newcomers.
        let mut groups = [0; 3];
        queue.clear();
        self.handles.held.for_each(self.handles.len(), |handle| {
            let held = &self.handles.all[handle];
            let (urgency, is_stranger) =
                (schedule.urgency(held, handle), schedule.is_stranger(held));
            let is_whole = is_stranger | !held.was_sent;
            strangers += usize::from(is_stranger);
            pressing += usize::from(
                is_stranger | schedule.is_late(held) | (held.place < schedule.foremost),
            );
            unsent += usize::from(!held.was_sent);
            groups[0] += usize::from(urgency.is_due() & is_whole);
            groups[1] += usize::from(urgency.is_due() & !is_whole);
            groups[2] += usize::from(!urgency.is_due() & is_whole);
            queue.push(urgency);
        });
        let buys = |bytes: isize, groups: [usize; 3]| {
            let (mut bits, mut count) = (self.bits_in(bytes), 0);
            let prices = [self.whole_bits, self.update_bits, self.whole_bits];
            for (size, price) in groups.into_iter().zip(prices) {
                if bits < size * price {
                    return count + bits / price;
                }
                (bits, count) = (bits - size * price, count + size);
            }
            count + bits / self.update_bits
        };
        let on_credit = buys(self.allowance_bytes + CREDIT_BYTES, [strangers, 0, 0]);
        // So little is borrowed for the late that no turn is left out for it.
        let in_advance = buys(self.allowance_bytes + quota.income_bytes() / 2, [strangers, 0, 0]);
        // A full datagram drops the highest handles, however urgent. They must not be dropped twice.
        let room = MAX_PACKET_BYTES as isize * if self.has_overflowed { 7 } else { 8 } / 8;
        let count = buys(self.allowance_bytes.min(room), groups)
            .max(in_advance.min(pressing))
            .max(on_credit.min(strangers.max(schedule.foremost.into())));
        let first = queue.len().saturating_sub(count);
        if (1..queue.len()).contains(&first) {
            queue.select_nth_unstable(first);
        }
        (&queue[first..], unsent)
    }

    /// The entries of the view of that tick. Handles that are not `mentioned` are unchanged.
    fn write<'a>(
        &mut self,
        (world, tick): (&Snapshot, u32),
        schedule: &Schedule,
        mentioned: &Set,
        (path, to): (&mut Path, &'a mut EntryBuffer),
    ) -> (&'a [u8], Sent) {
        let (Handles { all, baselines, gone, .. }, number) = (&mut self.handles, self.number);
        self.codes.has_paths = world.trails().is_some();
        let mut entries = Entries::new(to, (tick, self.codes), all.len(), gone.count(all.len()));
        let (mut sent, mut next) = (Sent::default(), 0);
        mentioned.for_each(all.len(), |handle| {
            entries.unchanged(handle - std::mem::replace(&mut next, handle + 1));
            if gone.has(handle) {
                return entries.gone();
            }
            let (held, baselines) = (&mut all[handle], &mut baselines[handle]);
            let presence = world.presence_at(held.member);
            let may_follow_up =
                held.place >= schedule.core && number - held.kept_in < schedule.patience;
            let (sighting, coding) =
                (Sighting::from(presence), held.coding(baselines, may_follow_up));
            if let Some(trails) = world.trails() {
                path.bends.clear();
                path.is_cut = held.way == Way::Entering;
                if held.way == Way::Onward {
                    let had = coding.base().filter(|_| held.is_lost).map(Baseline::tick);
                    let since = [had.unwrap_or(held.sent_tick), held.sent_tick];
                    let (ticks, seen) =
                        (since.map(|it| sighting.tick.wrapping_sub(it)), self.snapshots_seen);
                    trails[held.member as usize].find_path(presence, ticks, seen, path);
                }
            }
            let (before, kind) = (entries.bits(), usize::from(coding.base().is_none()));
            if !entries.sighting(&sighting, coding, path) {
                return;
            }
            sent.bits[kind] += entries.bits() - before;
            sent.counts[kind] += 1;
            sent.named += usize::from(!held.was_sent);
            if held.kept_in == 0 {
                let kept = Baseline::new(&sighting, tick, coding.base());
                (baselines[usize::from(held.spare())], held.kept_in) = (kept, number);
                held.is_first_kept = !held.was_sent;
            }
            (held.sent_in, held.sent_tick, held.way) = (number, sighting.tick, Way::Onward);
            (held.was_sent, held.is_lost) = (true, false);
        });
        for (kind, mean) in [&mut self.update_bits, &mut self.whole_bits].into_iter().enumerate() {
            let latest = sent.bits[kind].checked_div(sent.counts[kind]);
            *mean = latest.map_or(*mean, |it| (*mean + it).div_ceil(2));
        }
        self.codes = entries.better_codes();
        (entries.finish(), sent)
    }
}

impl Quota {
    fn income_bytes(&self) -> isize {
        (self.bytes_per_s * self.interval.as_millis() as usize / 1_000).min(MAX_PACKET_BYTES)
            as isize
    }

    /// How many views there are in that time, rounded up.
    fn turns(&self, time: Duration) -> u32 {
        (time.as_millis() as u32).div_ceil((self.interval.as_millis() as u32).max(1))
    }
}
