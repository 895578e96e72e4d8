//! A player's commands: those that wait for its next step, and the idempotency keys of those that
//! are in its state.
//!
//! The log travels with the state, to followers, the store and backups, so the two always agree.
//! It knows nothing of clients. A pending command has no tick of its own: it is due at the next
//! step, whichever tick and era that has.

mod applied;
mod codec;
mod crossings;
#[cfg(test)]
mod model;
mod outcome;
mod restore;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surefoot_game::{CommandBytes, Era, MAX_COMMAND_BYTES, Tick};

pub use self::applied::{Applied, Receipt};
pub use self::crossings::Crossing;
pub use self::outcome::{Outcome, Outcomes, Vouched};

/// The most commands that can wait for one player's next step. It bounds the player's size.
pub const MAX_PENDING_COMMANDS: usize = 4_096;
/// The idempotency keys of this many applied commands are remembered, however old they are.
pub const REMEMBERED_COMMANDS: usize = 64;
/// So are those of the last minute of play, up to [`MAX_PENDING_COMMANDS`] of them. Otherwise a
/// burst would push out keys whose requests are still being repeated.
const RECENT_TICKS: u64 = 6_000;
/// A request with a shorter life than this, less a player's credit and the skew of dates, needs no [`Hold`].
pub const REMEMBERED_FOR: Duration = Duration::from_secs(55);
/// A server repeats a command for no longer than this after a leader may first have taken it.
pub const REPEAT_WITHIN: Duration = Duration::from_secs(10);
/// No key is forgotten sooner. It allows for [`REPEAT_WITHIN`], a player's credit and a repeat's way.
const YOUNG_TICKS: u64 = 1_500;
/// A command is refused while this many are young or pending, since it would push a young key out.
const MAX_YOUNG_COMMANDS: usize = 2 * MAX_PENDING_COMMANDS;
/// It leaves room for the keys of deletions, which are never refused.
const MAX_APPLIED_KEYS: usize = MAX_YOUNG_COMMANDS + REMEMBERED_COMMANDS;
/// More steps than a leader can make for one player without committing any.
const UNCOMMITTED_TICKS: u64 = 1_000;
/// Of this many commands before those, half of the key is kept, which is enough to tell their fate.
pub const MAX_FINGERPRINTS: usize = 512;
/// A bulk read holds thousands of logs at once only if they list no more than this.
const MAX_SMALL_LOG: usize = 512;
/// The bound on each of `carried`, `resent`, `salvaged`, `lost` and `crossings`.
const MAX_KEPT_KEYS: usize = MAX_PENDING_COMMANDS;
/// A restore can leave a full queue pending behind the backup's.
const MAX_ERASED_KEYS: usize = 2 * MAX_PENDING_COMMANDS;
/// Enough for each command in those four lists, and for a second of each that is not lost.
const MAX_EARLIER_RECEIPTS: usize = 7 * MAX_KEPT_KEYS;
/// An era that is dropped from `shared` only makes some answers unknown.
const MAX_SHARED_ERAS: usize = 64;

/// Names the cluster in which a player's history began. Every cluster counts from tick 0, so a
/// receipt alone could be another history's. It is 0 if an older build began the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage(pub u32);

impl Lineage {
    /// Of the histories that begin in the cluster with this ID.
    pub fn of(cluster_id: u64) -> Lineage {
        Lineage((cluster_id as u32).max(1))
    }
}

/// Keeps keys for longer than usual, because a request's late copy could be taken for so long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hold {
    /// It ends once the command with this number is no longer young.
    pub number: u64,
    /// Until then, every key is young for so many ticks of play.
    pub ticks: u64,
}

/// All that is kept of one player's commands. Each list is oldest first, and is of idempotency
/// keys with what is known of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandLog {
    /// The latest of those that the state reflects.
    pub applied: Applied,
    /// Those that wait for the next step, padded with zeros.
    pub pending: Vec<(u128, [u8; MAX_COMMAND_BYTES])>,
    /// Those that a restore has undone or an operator has dropped, and that have not been sent again.
    pub lost: Vec<(u128, Receipt)>,
    /// For each era in which the state reflects commands whose keys are forgotten, the last of them.
    /// A carried or salvaged one with an `earlier` receipt in its own era is not forgotten in this way.
    pub forgotten: Vec<Receipt>,
    /// Those that were pending at a new era or a restore. Their receipts may not say where they are,
    /// so their keys are kept.
    pub carried: Vec<u128>,
    /// The history that the receipts in `applied` and `forgotten` belong to.
    pub lineage: Lineage,
    /// Receipts of the commands whose keys are kept: of each era, the first and the latest. Others may
    /// have taken those places in this history, while a backup's history may have the commands there.
    pub earlier: Vec<(u128, (Receipt, Lineage))>,
    /// Those that were listed as lost, and then sent again.
    pub resent: Vec<u128>,
    /// Those that were applied just before a loss, perhaps by a leader that had been deposed. Their
    /// receipts have moved to the first tick of the next era.
    pub salvaged: Vec<u128>,
    /// The low halves of the keys of the commands just before `applied`. Any before these are nameless.
    pub fingerprints: Vec<u64>,
    /// For each era, how many of this history's first commands that era's history is known to have
    /// had. It had no reason to take one of those again.
    pub shared: BTreeMap<Era, u64>,
    /// The eras in which an applied command's place may also have been given to one that the state
    /// does not reflect, and whose key is not kept.
    pub disputed: BTreeSet<Era>,
    /// The last era in which a receipt can have been given to a carried or salvaged command that its
    /// list had no room to keep.
    pub overflowed: Option<Era>,
    /// The places of those that were pending at new eras which lost nothing.
    pub crossings: Vec<Crossing>,
    /// Those that were pending at a deletion. They are lost for good, since a repeat must not bring the
    /// player back. So they keep their numbers, and every other list has them as applied.
    pub erased: Vec<(u128, Receipt)>,
    /// The number of the last one that `erased` has had to let go, or 0.
    pub last_unlisted_erased: u64,
    /// The API and backups do not have it.
    #[serde(skip)]
    pub hold: Option<Hold>,
}

impl CommandLog {
    /// Whether a server could have made it. A backup is checked by this.
    pub fn is_plausible(&self) -> bool {
        let numbers = self.applied.iter().map(|(_, receipt)| receipt.number);
        let lengths = [self.forgotten.len(), self.disputed.len(), self.crossings.len()];
        let kept = [self.carried.len(), self.resent.len(), self.salvaged.len(), self.lost.len()];
        lengths.iter().all(|length| *length <= MAX_PENDING_COMMANDS)
            && self.applied.len() <= MAX_APPLIED_KEYS
            && self.erased.len() <= MAX_ERASED_KEYS
            && kept.iter().all(|length| *length <= MAX_KEPT_KEYS)
            && self.fingerprints.len() <= MAX_FINGERPRINTS
            && self.shared.len() <= MAX_SHARED_ERAS
            && self.earlier.len() <= MAX_EARLIER_RECEIPTS
            && self.forgotten.is_sorted_by_key(|receipt| receipt.tick.era())
            && self.crossings.is_sorted_by_key(|it| it.first.tick)
            && numbers.clone().is_sorted()
            && numbers.max() < Some(u64::MAX / 2)
    }

    /// Where the command with this key is or will be, if the player is at `tick`. For one that
    /// is kept but no longer listed, it is the latest receipt that the command was given.
    pub fn receipt(&self, key: u128, tick: Tick) -> Option<(Receipt, Lineage)> {
        let listed = self.listed_receipt(key, tick).map(|receipt| (receipt, self.lineage));
        listed.or_else(|| {
            let earlier = self.earlier.iter().filter(|(known, _)| *known == key);
            let (_, earlier) = earlier.max_by_key(|(_, (receipt, _))| receipt.tick)?;
            self.lost.iter().all(|(known, _)| *known != key).then_some(*earlier)
        })
    }

    fn listed_receipt(&self, key: u128, tick: Tick) -> Option<Receipt> {
        if let Some(place) = self.pending.iter().position(|(known, _)| *known == key) {
            let number = self.next_number() + place as u64;
            return Some(Receipt { tick: tick + 1, number });
        }
        let erased = || self.erased.iter().find(|(known, _)| *known == key).map(|it| it.1);
        self.applied.receipt_of(key).or_else(erased)
    }

    fn last_forgotten_in(&self, era: Era) -> Option<Receipt> {
        let at = self.forgotten.binary_search_by_key(&era, |receipt| receipt.tick.era()).ok()?;
        Some(self.forgotten[at])
    }

    /// The tick of the newest command that the state reflects, and that `applied` no longer lists.
    pub fn forgotten_until(&self) -> Tick {
        self.forgotten.last().map_or(Tick(0), |receipt| receipt.tick)
    }

    /// How many of the first commands that the state reflects have left neither key nor fingerprint.
    fn nameless(&self) -> u64 {
        let first_listed = self.applied.first().map_or(1, |(_, receipt)| receipt.number);
        first_listed.saturating_sub(1 + self.fingerprints.len() as u64)
    }

    /// Of the command with this number, if the state reflects it and it is not nameless.
    fn fingerprint_of(&self, number: u64) -> Option<u64> {
        let at = usize::try_from(number.checked_sub(self.nameless() + 1)?).ok()?;
        let listed = || self.applied.get(at - self.fingerprints.len()).map(|it| fingerprint(it.0));
        self.fingerprints.get(at).copied().or_else(listed)
    }

    /// Notes that the history leaves its era at `tick`, so that the pending commands will not be
    /// applied at the step after it. The era may have gone on without this log, as it has after a
    /// backup and may have before a loss.
    pub fn leave_era(&mut self, tick: Tick) {
        self.drop_crossings_of_pending();
        self.carry_pending(tick);
    }

    /// The same, for a log that has all of its era's history.
    pub fn leave_whole_era(&mut self, tick: Tick) {
        self.note_crossing(tick);
        self.carry_pending(tick);
    }

    fn carry_pending(&mut self, tick: Tick) {
        self.note_own_era(tick);
        // One that is carried already is known by its key in every history that it can be in.
        let known: BTreeSet<u128> = self.carried.iter().copied().collect();
        let new = Vec::from_iter(self.pending_receipts(tick).filter(|it| !known.contains(&it.0)));
        for (key, receipt) in new {
            self.carried.push(key);
            self.earlier.push((key, (receipt, self.lineage)));
        }
        self.make_room_in_carried();
        self.trim(tick.era());
    }

    /// For a player who leaves its era at `tick`. Afterwards, nothing shows for how long it has played
    /// since its last command, so an old burst would count as young, and leave no room.
    pub fn forget_old_burst(&mut self, tick: Tick) {
        self.keep_keys(self.count_young(tick).max(MAX_PENDING_COMMANDS), tick);
    }

    fn note_own_era(&mut self, tick: Tick) {
        if self.is_history_of_its_era(tick) {
            let count = self.next_number() - 1;
            self.shared.entry(tick.era()).or_insert(count);
        }
    }

    /// Until the player has played in an era, an import can still give that era another history.
    /// Two imports that change its state move its tick as play does.
    fn is_history_of_its_era(&self, tick: Tick) -> bool {
        self.next_number() > 1 && tick.era() > Era(0) && tick > tick.era().first_tick() + 1
    }

    /// For a salvaged player at `tick`. Its last commands may be a deposed leader's, whose successor
    /// gave their places to others. So they are kept by key, and their receipts vouch for no other.
    pub fn carry_recent(&mut self, tick: Tick) {
        let is_recent = |receipt: Receipt| tick.since(receipt.tick) <= UNCOMMITTED_TICKS;
        for &(key, receipt) in self.applied.iter().filter(|(_, receipt)| is_recent(*receipt)) {
            self.salvaged.push(key);
            self.earlier.push((key, (receipt, self.lineage)));
        }
        self.trim(tick.era());
    }

    /// For a player who moves from `tick` to the start of `era`. Clients may have been shown the
    /// ticks of its salvaged commands without them, so the first state sure to show those is the era's.
    pub fn move_salvaged(&mut self, tick: Tick, era: Era) {
        let salvaged = BTreeSet::from_iter(&self.salvaged);
        let in_era = self.earlier.iter().filter(|(_, (it, _))| it.tick.era() == tick.era());
        let noted = BTreeSet::from_iter(in_era.map(|(key, _)| key));
        let is_in_doubt = |(key, receipt): &(u128, Receipt)| {
            salvaged.contains(key)
                && noted.contains(key)
                && receipt.tick > tick.era().first_tick()
                && tick.since(receipt.tick) <= UNCOMMITTED_TICKS
        };
        // One that an earlier loss salvaged may be followed by others, which have only their places.
        let first = self.applied.iter().rposition(|it| !is_in_doubt(it)).map_or(0, |at| at + 1);
        let number = self.applied.get(first).map_or(u64::MAX, |(_, receipt)| receipt.number);
        let erased = self.erased.iter_mut().filter(|(_, receipt)| receipt.number >= number);
        for (_, receipt) in self.applied[first..].iter_mut().chain(erased) {
            receipt.tick = era.first_tick();
        }
    }

    /// Those that the state reflects, unless they are pending or lost.
    fn kept_keys(&self) -> impl Iterator<Item = u128> {
        self.carried.iter().chain(&self.resent).chain(&self.salvaged).copied()
    }

    fn keys_with_earlier_receipts(&self) -> BTreeSet<u128> {
        self.kept_keys().chain(self.lost.iter().map(|(key, _)| *key)).collect()
    }

    fn latest_earlier_ticks(&self) -> BTreeMap<(u128, Era, Lineage), Tick> {
        let mut latest = BTreeMap::new();
        for &(key, (Receipt { tick, .. }, lineage)) in &self.earlier {
            let known = latest.entry((key, tick.era(), lineage)).or_insert(tick);
            *known = tick.max(*known);
        }
        latest
    }

    /// Removes repeats from the lists, keeps them within their bounds, and notes what that leaves in
    /// doubt. No receipt is of a later era than `era`.
    fn trim(&mut self, era: Era) {
        let were_kept = self.keys_with_earlier_receipts();
        let mut lost = BTreeSet::new();
        self.lost.retain(|(key, _)| lost.insert(*key));
        // Were one of these left in another list, it would count as applied.
        let excess = self.lost.len().saturating_sub(MAX_KEPT_KEYS);
        let unlisted = BTreeSet::from_iter(self.lost.drain(..excess).map(|(key, _)| key));
        for list in [&mut self.carried, &mut self.resent, &mut self.salvaged] {
            let mut seen = BTreeSet::new();
            list.retain(|key| !unlisted.contains(key) && seen.insert(*key));
        }
        if self.carried.len().max(self.salvaged.len()) > MAX_KEPT_KEYS {
            self.overflowed = self.overflowed.max(Some(era));
        }
        for list in [&mut self.carried, &mut self.resent, &mut self.salvaged] {
            keep_last(list, MAX_KEPT_KEYS);
        }
        let (mut eras, mut latest) = (BTreeSet::new(), self.latest_earlier_ticks());
        self.earlier.retain(|&(key, (Receipt { tick, .. }, lineage))| {
            let group = (key, tick.era(), lineage);
            let is_latest = latest.get(&group) == Some(&tick) && latest.remove(&group).is_some();
            eras.insert(group) || is_latest
        });
        let kept = self.keys_with_earlier_receipts();
        let mut dropped = Vec::from_iter(self.earlier.extract_if(.., |it| !kept.contains(&it.0)));
        dropped
            .extend(self.earlier.drain(..self.earlier.len().saturating_sub(MAX_EARLIER_RECEIPTS)));
        dropped.retain(|(key, _)| were_kept.contains(key));
        self.dispute(dropped, era);
        while self.shared.len() > MAX_SHARED_ERAS {
            self.shared.pop_first();
        }
    }

    /// Notes that other commands have taken the places of these earlier receipts, or may yet take them
    /// in the present `era`, so that a place alone no longer shows that its command is applied.
    fn dispute(&mut self, dropped: Vec<(u128, (Receipt, Lineage))>, era: Era) {
        let receipts = self.forgotten.iter().chain(self.applied.iter().map(|(_, it)| it));
        let last = BTreeMap::from_iter(receipts.map(|it| (it.tick.era(), it.tick)));
        for (_, (receipt, lineage)) in dropped {
            let its_era = receipt.tick.era();
            let is_taken = last.get(&its_era).is_some_and(|last| receipt.tick <= *last);
            if lineage == self.lineage && (is_taken || its_era == era || self.has_crossed(receipt))
            {
                self.disputed.insert(its_era);
            }
        }
        while self.disputed.len() > MAX_PENDING_COMMANDS {
            self.disputed.pop_first();
        }
    }

    fn pending_receipts(&self, tick: Tick) -> impl Iterator<Item = (u128, Receipt)> {
        let receipts = (self.next_number()..).map(move |number| Receipt { tick: tick + 1, number });
        self.pending.iter().map(|(key, _)| *key).zip(receipts)
    }

    /// Whether it holds too many commands to be copied within a pass.
    pub fn is_large(&self) -> bool {
        let lists = [self.applied.len(), self.pending.len(), self.lost.len(), self.earlier.len()];
        lists.iter().sum::<usize>() + self.erased.len() > MAX_SMALL_LOG
    }

    /// About how much [`CommandLog::write`] writes.
    pub fn rough_bytes(&self) -> usize {
        let keyed = self.applied.len() + self.pending.len() + self.lost.len() + self.erased.len();
        let kept = self.carried.len() + self.resent.len() + self.salvaged.len();
        let places = self.earlier.len() + self.forgotten.len() + self.crossings.len();
        32 * keyed + 16 * places + 4 * kept
    }

    /// Whether its history has yet to begin, and to be given a lineage.
    pub fn lacks_lineage(&self) -> bool {
        self.lineage == Lineage::default() && self.listed_keys().next().is_none()
    }

    /// The number that the next applied command gets.
    pub fn next_number(&self) -> u64 {
        self.applied.last().map_or(1, |(_, receipt)| receipt.number + 1)
    }

    /// Whether a player at `tick` can take one more command.
    pub fn has_room(&self, tick: Tick) -> bool {
        self.pending.len() < MAX_PENDING_COMMANDS
            && self.pending.len() + self.count_young(tick) < MAX_YOUNG_COMMANDS
    }

    /// Adds a command to those that wait.
    pub fn push(&mut self, key: u128, bytes: [u8; MAX_COMMAND_BYTES], era: Era) {
        if let Some(at) = self.lost.iter().position(|(known, _)| *known == key) {
            self.lost.remove(at);
            if !self.resent.contains(&key) {
                self.resent.push(key);
            }
            // The oldest needs no list any more: its last receipt says where it is.
            if self.resent.len() > MAX_KEPT_KEYS {
                let oldest = self.resent.remove(0);
                let is_kept =
                    self.kept_keys().chain(self.lost.iter().map(|it| it.0)).any(|it| it == oldest);
                let dropped =
                    self.earlier.extract_if(.., |it| !is_kept && it.0 == oldest).collect();
                self.dispute(dropped, era);
            }
        }
        self.pending.push((key, bytes));
    }

    /// Notes that every pending command has been applied at `tick`.
    pub fn note_applied(&mut self, tick: Tick) {
        self.list_as_applied(tick);
        let first_young = self.next_number() - self.count_young(tick) as u64;
        self.hold.take_if(|it| it.number < first_young);
        let recent = self.count_within(RECENT_TICKS, tick).min(MAX_PENDING_COMMANDS);
        let count = recent.max(self.count_young(tick));
        self.keep_keys(count.clamp(REMEMBERED_COMMANDS, MAX_APPLIED_KEYS), tick);
    }

    /// Keeps keys for as long as either this hold or the present one asks.
    pub fn extend_hold(&mut self, Hold { number, ticks }: Hold) {
        let hold = self.hold.get_or_insert_default();
        *hold = Hold { number: hold.number.max(number), ticks: hold.ticks.max(ticks) };
    }

    /// How many applied commands' keys must not be forgotten yet.
    fn count_young(&self, tick: Tick) -> usize {
        self.count_within(self.hold.map_or(0, |it| it.ticks).max(YOUNG_TICKS), tick)
    }

    /// Adds the key of a deletion, which erases the state at `tick` and the commands that wait for it.
    pub fn note_deletion(&mut self, key: u128, tick: Tick) {
        self.erased.extend(Vec::from_iter(self.pending_receipts(tick)));
        let excess = self.erased.len().saturating_sub(MAX_ERASED_KEYS);
        if let Some((_, last)) = self.erased.drain(..excess).next_back() {
            self.last_unlisted_erased = last.number;
        }
        self.push(key, [0; _], Era(0));
        self.list_as_applied(tick + 1);
        self.keep_keys(MAX_APPLIED_KEYS, tick + 1);
    }

    fn list_as_applied(&mut self, tick: Tick) {
        for (key, _) in std::mem::take(&mut self.pending) {
            self.applied.push((key, Receipt { tick, number: self.next_number() }));
        }
    }

    /// Forgets the keys of all but the last `count` applied commands.
    fn keep_keys(&mut self, count: usize, tick: Tick) {
        let excess = self.applied.len().saturating_sub(count);
        let latest = if excess > 0 { self.latest_earlier_ticks() } else { BTreeMap::new() };
        let by_key = BTreeSet::from_iter(latest.keys().map(|&(key, era, _)| (key, era)));
        for &(key, receipt) in &self.applied[..excess] {
            self.fingerprints.push(fingerprint(key));
            let era = receipt.tick.era();
            let has_moved = self.salvaged.contains(&key) || self.carried.contains(&key);
            // A repeat must get this receipt: the one before may be dropped, or a deposed leader's.
            let is_noted = latest.get(&(key, era, self.lineage)) == Some(&receipt.tick);
            if !is_noted && (has_moved || self.resent.contains(&key)) {
                self.earlier.push((key, (receipt, self.lineage)));
            }
            if has_moved && (by_key.contains(&(key, era)) || receipt.tick == era.first_tick()) {
                continue;
            }
            self.forgotten.pop_if(|last| last.tick.era() == era);
            self.forgotten.push(receipt);
        }
        self.applied.drop_oldest(excess);
        keep_last(&mut self.forgotten, MAX_PENDING_COMMANDS);
        keep_last(&mut self.fingerprints, MAX_FINGERPRINTS);
        if self.earlier.len() > MAX_EARLIER_RECEIPTS {
            self.trim(tick.era());
        }
    }

    /// How many commands were applied in so many `ticks` of play before `tick`. The jump to a new
    /// era is not play: it is just when a backend repeats its commands, and needs their keys known.
    fn count_within(&self, ticks: u64, tick: Tick) -> usize {
        // Every replica counts at every command, so those of this era are not walked through.
        let since = Tick(tick.0.saturating_sub(ticks)).max(tick.era().first_tick());
        let (older, fresh) =
            self.applied.split_at(self.applied.partition_point(|it| it.1.tick < since));
        let mut later = fresh.first().map_or(tick, |(_, receipt)| receipt.tick);
        let mut played = tick.since(later);
        let recent = older.iter().rev().take_while(|(_, receipt)| {
            let steps = later.since(receipt.tick.max(later.era().first_tick()));
            (later, played) = (receipt.tick, played.saturating_add(steps));
            played <= ticks
        });
        fresh.len() + recent.count()
    }

    /// Gives up the commands that wait for the step after `tick`, and lists them as lost.
    pub fn drop_pending(&mut self, tick: Tick) {
        for (key, receipt) in Vec::from_iter(self.pending_receipts(tick)) {
            self.lost.push((key, receipt));
            self.earlier.push((key, (receipt, self.lineage)));
        }
        self.pending.clear();
        self.drop_crossings_of_pending();
        self.note_own_era(tick);
        self.trim(tick.era());
    }

    /// Gives each pending command of a player at `tick` its new bytes, or else lists it as lost.
    pub fn migrate_pending(&mut self, tick: Tick, migrated: &[Option<CommandBytes>]) {
        let receipts = Vec::from_iter(self.pending_receipts(tick));
        self.pending.clear();
        for (&(key, receipt), bytes) in receipts.iter().zip(migrated) {
            match bytes {
                Some(bytes) => self.pending.push((key, *bytes)),
                None => {
                    self.lost.push((key, receipt));
                    self.earlier.push((key, (receipt, self.lineage)));
                }
            }
        }
        if self.pending.len() < receipts.len() {
            self.drop_crossings_of_pending();
            self.trim(tick.era());
        }
    }

    fn listed_keys(&self) -> impl Iterator<Item = u128> {
        self.applied.iter().map(|(key, _)| *key).chain(self.pending.iter().map(|(key, _)| *key))
    }
}

/// A key is a hash, so two of one player's commands all but never agree in 64 bits of it.
fn fingerprint(key: u128) -> u64 {
    key as u64
}

fn keep_last<T>(list: &mut Vec<T>, count: usize) {
    list.drain(..list.len().saturating_sub(count));
}
