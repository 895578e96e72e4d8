//! One client's views of one kind: its handles, what it has acknowledged, and how its bytes are spent.

use std::time::Duration;

use surefoot_game::prefetch;
use surefoot_game::{Presence, SessionId, Time};
use surefoot_wire::view::{
    Ack, Baseline, CodedView, Codes, Coding, Entries, EntryBuffer, MAX_HANDLES, Path, Sighting,
    VIEW_OVERHEAD_BYTES,
};
use surefoot_wire::{Entropy, MAX_PACKET_BYTES};

use crate::choice::{Chooser, Chosen, Memory, Sight, with_slack};
use crate::urgency::{Class, Urgency};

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
    handles: Vec<Handle>,
    /// By handle. They are apart so that ranking the handles does not fetch them.
    baselines: Vec<[Baseline; 2]>,
    memory: Memory,
    chosen_at: Option<Time>,
    /// What it may still spend. A view that turns out dear is paid for by the next.
    allowance_bytes: isize,
    /// The running means, of those that have a baseline and those that are whole.
    update_bits: usize,
    whole_bits: usize,
    has_rested: bool,
    /// The number of the last view's snapshot. Bit *n* says that it had a view *n* snapshots before that.
    snapshot: u32,
    snapshots_seen: u32,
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
    /// Its place in the snapshot of the latest view.
    member: u32,
    /// The view that it was last sent in. A newcomer counts as overdue.
    sent_in: u32,
    /// The view that has told the client to keep a baseline, until its fate is known. Otherwise 0.
    kept_in: u32,
    /// That of its last sighting, if its way is onward.
    sent_tick: u32,
    place: u16,
    /// Which baseline the client is known to have.
    base: Option<bool>,
    is_favoured: bool,
    /// In this stream.
    was_sent: bool,
    /// Whether the client has been told to keep only one baseline of it. Then it has that one, or none.
    is_first_kept: bool,
    way: Way,
}

/// How a client comes to a neighbour's next sighting.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// From the last one.
    Onward,
    /// It has come into view. The client may still be drawing it from an earlier stay, and nobody has
    /// asked whether it was hidden since.
    Entering,
    /// It was in view when this view server took the client over.
    Unknown,
}

impl Default for Workshop {
    fn default() -> Workshop {
        let (chooser, shown, queue, path) = Default::default();
        Workshop { chooser, shown, queue, path, entries: Box::new([0; size_of::<EntryBuffer>()]) }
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
            update_bits: WHOLE_BITS / 2,
            whole_bits: WHOLE_BITS,
            has_rested: false,
            snapshot: 0,
            snapshots_seen: 0,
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
        for handle in &mut self.handles {
            match handle {
                Handle::Held(it) => {
                    (it.kept_in, it.base, it.was_sent, it.sent_in) = (0, None, false, 0)
                }
                _ => *handle = Handle::Free,
            }
        }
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
        prefetch(&self.handles[..]);
        if self.chosen_at.is_none_or(|at| now - at >= quota.choose_after) {
            self.chosen_at = Some(now);
            self.choose(sight, quota.nearest, shop);
        } else {
            self.drop_the_unseen(sight);
        }
        let due = self.most_urgent(quota, &mut shop.queue);
        // Thousands of clients' baselines fit no cache. All that this view needs is asked for at once.
        for handle in due.iter().map(|it| it.handle()) {
            let Handle::Held(held) = &self.handles[handle] else { continue };
            match held.base.filter(|_| held.kept_in > 0) {
                Some(which) => prefetch(&self.baselines[handle][usize::from(which)]),
                None => prefetch(&self.baselines[handle]),
            }
            sight.world.trails().inspect(|all| prefetch(&all[held.member as usize]));
        }
        let is_looking = shop.chooser.is_still_looking(&self.memory);
        let (view, sightings) = self.write(sight, quota, due, (&mut shop.path, &mut shop.entries));
        let is_partial = (view.is_partial || is_looking) && self.number <= PARTIAL_VIEWS;
        (CodedView { is_partial, ..view }, sightings)
    }

    /// No view names anybody who is hidden or out of range, even between two choices.
    fn drop_the_unseen(&mut self, sight: &Sight<impl Fn(&Presence) -> Option<u8>>) {
        for handle in &mut self.handles {
            let Handle::Held(held) = handle else { continue };
            match sight.world.follow(held.session, held.member).and_then(|it| sight.of(it)) {
                Some(found) => held.member = found.member,
                None => *handle = held.left(self.number),
            }
        }
    }

    fn choose(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        nearest: usize,
        Workshop { chooser, shown, .. }: &mut Workshop,
    ) {
        const UNPLACED: u16 = u16::MAX;
        let way = if chooser.is_still_looking(&self.memory) { Way::Unknown } else { Way::Entering };
        shown.clear();
        for (handle, nth) in self.handles.iter_mut().zip(0..) {
            let Handle::Held(Held { session, member, place, is_favoured, .. }) = handle else {
                continue;
            };
            *place = UNPLACED;
            let chosen = |member| Chosen { member, is_favoured: *is_favoured, handle: Some(nth) };
            shown.extend(sight.world.follow(*session, *member).map(chosen));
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
                    sent_tick: 0,
                    place,
                    base: None,
                    is_favoured,
                    was_sent: false,
                    is_first_kept: false,
                    way,
                });
            }
        }
        for handle in &mut self.handles {
            if let Handle::Held(held @ Held { place: UNPLACED, .. }) = handle {
                *handle = held.left(self.number);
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

    /// As many handles as this view can afford, in no order. The rest grow more urgent as they wait.
    fn most_urgent<'a>(&mut self, quota: Quota, queue: &'a mut Vec<Urgency>) -> &'a [Urgency] {
        let (fixed_bits, update_bits) =
            (8 * VIEW_OVERHEAD_BYTES + self.handles.len(), self.update_bits);
        let bits = |bytes: isize| (8 * bytes.max(0) as usize).saturating_sub(fixed_bits);
        // However small the budget, half of it is left for the others.
        let foremost = FOREMOST.min(bits(quota.income_bytes()) / update_bits / 2);
        let (patience, core_patience) = (quota.turns(OVERDUE_AFTER), quota.turns(LOWEST_RATE));
        let (number, taken, core) = (self.number, self.taken, CORE.min(quota.nearest));
        let (mut strangers, mut newcomers) = (0, 0);
        queue.clear();
        for (handle, nth) in self.handles.iter_mut().zip(0..) {
            let Handle::Held(it) = handle else { continue };
            it.learn(taken);
            if it.sent_in == 0 {
                it.sent_in = number;
            }
            let is_missed = !it.was_sent || taken.has(it.sent_in) == Some(false);
            let waited = number - it.sent_in + patience * u32::from(is_missed);
            let place = usize::from(it.place);
            let is_stranger = place < core && it.base.is_none();
            strangers += usize::from(is_stranger);
            newcomers += usize::from(!is_stranger && !it.was_sent);
            let class = match () {
                _ if is_stranger || (place < foremost && it.is_favoured) => Class::Owed,
                _ if place < foremost => Class::Foremost,
                _ if waited >= patience => Class::Overdue,
                _ if place < core + CORE / 8 && waited >= core_patience => Class::Core,
                _ => Class::Other,
            };
            queue.push(Urgency::new(class, waited, it.place, nth));
        }
        // Newcomers are overdue, so they come soon after the strangers, and cost as much.
        let buys = |bits: usize, wholes: usize| match bits.checked_sub(wholes * self.whole_bits) {
            Some(rest) => wholes + rest / update_bits,
            None => bits / self.whole_bits,
        };
        let on_credit = buys(bits(self.allowance_bytes + CREDIT_BYTES), strangers);
        let count = buys(bits(self.allowance_bytes), strangers + newcomers)
            .max(on_credit.min(strangers.max(foremost)));
        let first = queue.len().saturating_sub(count);
        if (1..queue.len()).contains(&first) {
            queue.select_nth_unstable(first);
        }
        &queue[first..]
    }

    fn write<'a, F>(
        &mut self,
        sight: &Sight<F>,
        quota: Quota,
        due: &[Urgency],
        (path, to): (&mut Path, &'a mut EntryBuffer),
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
        let mut is_due = [0_u64; MAX_HANDLES / 64];
        due.iter().for_each(|it| is_due[it.handle() / 64] |= 1 << (it.handle() % 64));
        let (tick, trails) = (sight.viewer.tick.0 as u32, sight.world.trails());
        self.codes.has_paths = trails.is_some();
        let mut entries = Entries::new(to, (tick, self.codes), self.handles.len(), gone);
        let (patience, core) = (quota.turns(OVERDUE_AFTER), CORE.min(quota.nearest));
        // The bits and the count, of updates and of whole sightings.
        let (mut spent, mut has_unnamed) = ([(0, 0); 2], false);
        for (nth, (handle, baselines)) in
            self.handles.iter_mut().zip(&mut self.baselines).enumerate()
        {
            match handle {
                Handle::Held(held) if is_due[nth / 64] >> (nth % 64) & 1 == 1 => {
                    let presence = sight.world.presence_at(held.member);
                    let (sighting, keep) = (Sighting::from(presence), held.kept_in == 0);
                    let may_follow_up = !keep
                        && held.is_first_kept
                        && number - held.kept_in < patience
                        && usize::from(held.place) >= core;
                    let coding = match held.base {
                        Some(which) => {
                            Coding::Update { which, base: &baselines[usize::from(which)], keep }
                        }
                        None if may_follow_up => Coding::FollowUp(&baselines[0]),
                        None => Coding::Whole { keep },
                    };
                    if let Some(trails) = trails {
                        path.bends.clear();
                        path.is_cut = held.way == Way::Entering;
                        if let Some(since) = held.drawn_to(taken, coding.base()) {
                            let ticks =
                                [since, held.sent_tick].map(|it| sighting.tick.wrapping_sub(it));
                            let seen = self.snapshots_seen;
                            trails[held.member as usize].find_path(presence, ticks, seen, path);
                        }
                    }
                    let before = entries.bits();
                    if entries.sighting(&sighting, coding, path) {
                        let (bits, count) = &mut spent[usize::from(coding.base().is_none())];
                        (*bits, *count) = (*bits + entries.bits() - before, *count + 1);
                        if keep {
                            let kept = Baseline::new(&sighting, tick, coding.base());
                            (baselines[usize::from(held.spare())], held.kept_in) = (kept, number);
                            held.is_first_kept = !held.was_sent;
                        }
                        (held.sent_in, held.sent_tick) = (number, sighting.tick);
                        (held.was_sent, held.way) = (true, Way::Onward);
                    }
                }
                Handle::Gone { .. } => entries.gone(),
                _ => entries.unchanged(),
            }
            has_unnamed |= matches!(handle, Handle::Held(Held { was_sent: false, .. }));
        }
        for (mean, (bits, count)) in
            [&mut self.update_bits, &mut self.whole_bits].into_iter().zip(spent)
        {
            *mean = bits.checked_div(count).map_or(*mean, |it| (*mean + it).div_ceil(2));
        }
        self.codes = entries.better_codes();
        let entries = entries.finish();
        self.allowance_bytes -= (VIEW_OVERHEAD_BYTES + entries.len()) as isize;
        let is_partial = has_unnamed;
        (
            CodedView { stream: self.id, number: self.number_on_wire(), tick, is_partial, entries },
            spent[0].1 + spent[1].1,
        )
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

impl Held {
    /// What becomes of its handle when it leaves the view of that number.
    fn left(&self, since: u32) -> Handle {
        if self.was_sent { Handle::Gone { since } } else { Handle::Free }
    }

    /// The tick of the client's last sighting of it, as far as is known.
    #[inline]
    fn drawn_to(&self, taken: Taken, base: Option<&Baseline>) -> Option<u32> {
        let is_lost = taken.has(self.sent_in) == Some(false);
        let tick = base.filter(|_| is_lost).map_or(self.sent_tick, Baseline::tick);
        (self.way == Way::Onward).then_some(tick)
    }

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
