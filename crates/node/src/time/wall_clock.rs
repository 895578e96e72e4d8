//! The date that the servers agree on. Tokens, eras, facts and the world's time all go by it.
//!
//! One machine alone cannot tell a clock that has gone wrong from one that was set right. So the
//! date runs on the worker's own time, which nobody sets, and only a vote of the servers' wall
//! clocks moves it. Before the first vote there is no date, and whatever needs one waits.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use surefoot_game::{Era, Time, WorldTime};
use surefoot_wire::Claims;
use surefoot_wire::join::Refusal;

use super::falls::Falls;
use crate::admin::CLOCK_SKEW;
use crate::map::ServerId;

const SKEW_MS: u64 = CLOCK_SKEW.as_millis() as u64;
/// An era that is further ahead of the calendar was named by a wrong clock, and is not waited for.
const MOST_ERA_LEAD_S: u64 = 3;
/// An answer that took longer can bear a clock out, but is too vague to set a first date by.
const QUICK_ROUND_TRIP: Duration = Duration::from_millis(500);
/// An answer that took longer has waited out a freeze, and would bear nearly any clock out.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(5);
/// A leader renews its lease as often.
const ASK_EVERY: Duration = Duration::from_millis(550);
const ASK_URGENTLY_EVERY: Duration = Duration::from_millis(20);
/// A reading outlasts one lost round of questions.
const VOTES_FOR: Duration = Duration::from_millis(1_500);
/// A wall clock that gains this much on the worker's time may be making up for a hypervisor's pause.
const LEAST_JUMP_MS: u64 = 600;
/// In each vote. That is 1% of the time, which clients follow without a pause.
const SLEW_MS: u64 = 1;
/// After a greater rise the players' time has jumped too, so it does not make up for a later fall.
const MOST_WANDER_MS: u64 = 50;
/// A date that trails a peer's by more may have stood still. A change of facts that is passed on allows for this.
const MOST_LAG_MS: u64 = 250;

/// What a worker tells a peer of the time, in Unix milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct Clocks {
    /// Its machine's wall clock.
    pub own: u64,
    /// Its date, if most members have agreed on that.
    pub firm: Option<u64>,
    /// Its machine's wall clock, less the error that it had before the server last stopped.
    pub corrected: u64,
}

/// How many servers could vote, this one among them.
#[derive(Clone, Copy)]
pub(crate) struct Electorate {
    pub members: usize,
    pub up: usize,
    /// A majority of the most that have been in service at once.
    pub quorum: usize,
}

/// A peer's clocks, as they were at some moment between two of this worker's.
struct Reading {
    clocks: Clocks,
    asked_at: Time,
    answered_at: Time,
}

impl Reading {
    /// The least and the most that the offset of a clock which showed `unix_ms` can be, with a
    /// millisecond for rounding.
    fn bounds(&self, unix_ms: u64) -> (u64, u64) {
        let least = unix_ms.saturating_sub(self.answered_at.millis() + 1);
        (least, unix_ms.saturating_add(1).saturating_sub(self.asked_at.millis()))
    }
}

/// Each clock is held as an *offset*: its Unix time, in milliseconds, at the worker's time zero.
pub(crate) struct WallClock {
    own: u64,
    /// How far `own` was ahead of the date before the server last stopped.
    last_error_ms: i64,
    agreed: Option<u64>,
    /// Whether most members have agreed on it. If only those that were up have, a tie ends it.
    is_firm: bool,
    readings: BTreeMap<ServerId, Reading>,
    /// The start, or the last jump. The worker's time may have stood still before that.
    began_at: Time,
    /// When the machine's clock was last set back, as the others' may have been too.
    fell_at: Option<Time>,
    /// How far the date has risen since it was lowest. A fall back from there is no drift.
    risen_ms: u64,
    /// At the last vote that heard every server which was up, when the oldest of its questions was asked.
    polled_at: Time,
    falls: Falls,
}

impl WallClock {
    pub fn new(now: Time, unix_ms: u64) -> WallClock {
        let own = unix_ms.saturating_sub(now.millis());
        WallClock {
            own,
            last_error_ms: 0,
            agreed: None,
            is_firm: false,
            readings: BTreeMap::new(),
            began_at: now,
            fell_at: None,
            risen_ms: 0,
            polled_at: Time(0),
            falls: Falls::default(),
        }
    }

    /// Takes the machine's wall clock, and returns how far that has jumped forward.
    pub fn set(&mut self, now: Time, unix_ms: u64) -> Duration {
        let before = std::mem::replace(&mut self.own, unix_ms.saturating_sub(now.millis()));
        let gained_ms = self.own.saturating_sub(before);
        if gained_ms >= LEAST_JUMP_MS {
            *self = WallClock { falls: self.falls, ..WallClock::new(now, unix_ms) };
        } else if before.saturating_sub(self.own) >= LEAST_JUMP_MS {
            self.fell_at = Some(now);
        }
        Duration::from_millis(gained_ms)
    }

    /// Takes the last [`WallClock::error_ms`] of the server's previous process.
    pub fn recall_error(&mut self, error_ms: i64) {
        self.last_error_ms = error_ms;
    }

    /// How far the machine's clock is ahead of the date, if most members have agreed on that.
    #[inline]
    pub fn error_ms(&self) -> Option<i64> {
        self.agreed.filter(|_| self.is_firm).map(|it| self.own.wrapping_sub(it).cast_signed())
    }

    /// A server has started. It may be the one that lets shards be claimed, and it may outvote a
    /// provisional date, which must then name no era.
    pub fn await_newcomer(&mut self, now: Time) {
        if !self.is_firm {
            (self.agreed, self.began_at) = (None, now);
        }
    }

    pub fn tell(&self, now: Time) -> Clocks {
        let own = self.own.saturating_add(now.millis());
        let corrected = own.saturating_sub_signed(self.last_error_ms);
        Clocks { own, firm: self.unix_ms(now).filter(|_| self.is_firm), corrected }
    }

    /// Takes another server's answer to a question of `asked_at`.
    pub fn hear(&mut self, now: Time, from: ServerId, asked_at: Time, clocks: Clocks) {
        let reading = Reading { clocks, asked_at, answered_at: now };
        let (least, most) = reading.bounds(clocks.own);
        // A first date waits a while for quick answers, but the links may stay slow for good.
        let may_be_slow =
            self.agreed.is_some() || (self.is_overdue(now) && (least..=most).contains(&self.own));
        let longest = if may_be_slow { LONGEST_ROUND_TRIP } else { QUICK_ROUND_TRIP };
        if (self.began_at..=now).contains(&asked_at) && now - asked_at <= longest {
            self.readings.insert(from, reading);
        }
    }

    /// Moves the date to the median of the clocks, if enough of them are within a second of that.
    /// Returns by how much the worker's own time has been found to run fast.
    pub fn vote(&mut self, now: Time, electorate: Electorate) -> Duration {
        self.readings.retain(|_, it| now - it.answered_at <= VOTES_FOR);
        let (was_outvoted, before) = (self.is_outvoted(), self.agreed);
        let theirs = self.readings.values().map(|it| self.offset_of(it, it.clocks.own));
        let mut votes = Vec::from_iter(theirs.chain([self.own]));
        votes.sort_unstable();
        // Any date between the two middle votes is a median. The earlier is the safer to begin
        // with, since a player's time can never be put back.
        let (earlier, later) = (votes[(votes.len() - 1) / 2], votes[votes.len() / 2]);
        // All go by the latest date that anybody has, or each could keep another median.
        let known = self.latest_firm().or(self.agreed);
        let median = known.map_or(earlier, |it| it.clamp(earlier, later));
        let ayes = votes.iter().filter(|it| it.abs_diff(median) <= SKEW_MS).count();
        let Electorate { members, up, quorum } = electorate;
        let is_new = now - self.began_at <= QUICK_ROUND_TRIP;
        let needed = match self.agreed.filter(|_| self.is_firm) {
            Some(date) if date.abs_diff(median) <= SKEW_MS => quorum,
            // The quorum is too small while a process has yet to hear who is in service.
            Some(_) => members / 2 + 1,
            // If the middle votes differ, the rest may be about to say which is right.
            None if is_new && known.is_none() && later - earlier > MOST_WANDER_MS => members,
            None if is_new => members / 2 + 1,
            // Two must be able to begin, or no operator could recover from the loss of the rest.
            None => (up / 2 + 1).max(members.min(2)),
        };
        let is_carried =
            is_in_calendar(now, median) && members > 0 && ayes >= needed && 2 * ayes > votes.len();
        let is_firm = is_carried && (self.is_firm || ayes > (members / 2).max(1));
        // A dissenter may be right, if those that are away would outvote the rest.
        let is_carried = is_firm || (is_carried && ayes == votes.len());
        let recalled = || self.date_before_the_stop(now, members);
        let standing = || self.latest_firm().or_else(recalled);
        match (!is_firm).then(standing).flatten() {
            Some(standing) => (self.agreed, self.is_firm) = (Some(standing), true),
            None => (self.agreed, self.is_firm) = (is_carried.then(|| self.slew(median)), is_firm),
        }
        if self.is_outvoted() && !was_outvoted {
            let (own, agreed) = (self.tell(now).own, self.unix_ms(now));
            tracing::warn!(own, agreed, "most servers disagree with this one's wall clock");
        }
        if self.readings.len() + 1 >= up {
            self.polled_at = self.readings.values().map(|it| it.asked_at).min().unwrap_or(now);
        }
        self.agreed.filter(|_| self.is_firm).inspect(|offset| self.falls.note_date(now, *offset));
        before.zip(self.agreed).map_or(Duration::ZERO, |(from, to)| self.drift(from, to))
    }

    /// The last moment at which the date is known not to have trailed the others'. A hypervisor's pause
    /// stops every clock of its guest, so only the answers to a later question can show that there was none.
    pub fn confirmed_at(&self, now: Time, Electorate { up, quorum, .. }: Electorate) -> Time {
        let Some(date) = self.agreed else { return Time(0) };
        // If most wall clocks are ahead, another server may have followed them already.
        let bears_out = |it: &&Reading| {
            self.offset_of(it, it.clocks.own) <= date + SKEW_MS
                && it.clocks.firm.is_none_or(|firm| self.offset_of(it, firm) <= date + MOST_LAG_MS)
        };
        let theirs = self.readings.values().filter(bears_out).map(|it| it.asked_at);
        let mut moments = Vec::from_iter(theirs.chain((self.own <= date + SKEW_MS).then_some(now)));
        moments.sort_unstable();
        let by_quorum = moments.into_iter().nth_back(quorum.min(up).saturating_sub(1));
        by_quorum.unwrap_or_default().max(self.polled_at)
    }

    /// When the latest question that has had an answer was asked.
    pub fn heard_at(&self) -> Time {
        self.readings.values().map(|it| it.asked_at).max().unwrap_or_default()
    }

    /// See [`Falls::repeated`].
    #[inline]
    pub fn repeated(&self, now: Time) -> Option<RangeInclusive<u64>> {
        self.falls.repeated(now)
    }

    /// Takes another server's answer to [`WallClock::repeated`], for a question of `asked_at`.
    pub fn hear_of_fall(&mut self, now: Time, asked_at: Time, dates: RangeInclusive<u64>) {
        self.falls.hear(now, asked_at, dates);
    }

    /// How much of a move of the offset is a slew to below where it has lately been.
    fn drift(&mut self, from: u64, to: u64) -> Duration {
        let is_drift = from.saturating_sub(to) == SLEW_MS && self.risen_ms < SLEW_MS;
        self.risen_ms = self.risen_ms.saturating_add(to).saturating_sub(from).min(MOST_WANDER_MS);
        Duration::from_millis(if is_drift { SLEW_MS } else { 0 })
    }

    /// How often the other servers must be asked for their clocks.
    pub fn ask_every(&self, now: Time) -> Duration {
        let has_fallen = self.fell_at.is_some_and(|at| now - at < ASK_EVERY);
        if !self.is_firm || has_fallen { ASK_URGENTLY_EVERY } else { ASK_EVERY }
    }

    /// Whether there is no date, although the others have had time to answer.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.agreed.is_none() && now - self.began_at > VOTES_FOR
    }

    fn is_outvoted(&self) -> bool {
        self.agreed.is_some_and(|it| it.abs_diff(self.own) > SKEW_MS)
    }

    /// A peer's clock differs from ours only by what the round trip cannot explain. So no delay
    /// moves the date.
    fn offset_of(&self, reading: &Reading, unix_ms: u64) -> u64 {
        let (least, most) = reading.bounds(unix_ms);
        match self.agreed {
            Some(agreed) => agreed.clamp(least, most),
            None if (least..=most).contains(&self.own) => self.own,
            None => least,
        }
    }

    /// This worker's firm date, or a later one that most of those heard have. Readings are up to a
    /// round old, so a small lead is none, or each would hold up the others' slew.
    fn shared_firm(&self) -> Option<u64> {
        let ours = self.agreed.filter(|_| self.is_firm)?;
        let mut dates = Vec::from_iter(self.their_firm().chain([ours]));
        dates.sort_unstable();
        let theirs = dates[(dates.len() - 1) / 2];
        Some(if theirs > ours + MOST_WANDER_MS { theirs } else { ours })
    }

    fn their_firm(&self) -> impl Iterator<Item = u64> {
        self.readings.values().filter_map(|it| Some(self.offset_of(it, it.clocks.firm?)))
    }

    /// What most members last agreed on, as this worker or a peer remembers it. Two memories differ
    /// if a hypervisor has paused one machine, and then the later is right.
    fn latest_firm(&self) -> Option<u64> {
        self.their_firm().chain(self.agreed.filter(|_| self.is_firm)).max()
    }

    /// The date that stood before all servers stopped, if every member's clock bears it out by being
    /// as far from it as it was then. One that has been set since then no longer agrees.
    fn date_before_the_stop(&self, now: Time, members: usize) -> Option<u64> {
        let ours = self.own.saturating_sub_signed(self.last_error_ms);
        let theirs = self.readings.values().map(|it| {
            let (least, most) = it.bounds(it.clocks.corrected);
            if (least..=most).contains(&ours) { ours } else { least }
        });
        let votes = Vec::from_iter(theirs.chain([ours]));
        let (&earliest, &latest) = votes.iter().min().zip(votes.iter().max())?;
        let is_unanimous = (2..=votes.len()).contains(&members) && latest - earliest <= SKEW_MS;
        (is_unanimous && is_in_calendar(now, earliest)).then_some(earliest)
    }

    /// A small fall is followed by a millisecond a vote, so that no later token seems the older.
    fn slew(&self, median: u64) -> u64 {
        match self.shared_firm().or_else(|| self.latest_firm()) {
            Some(it) if (1..=SKEW_MS).contains(&it.saturating_sub(median)) => it - SLEW_MS,
            _ => median,
        }
    }

    /// The date, if there is one.
    #[inline]
    pub fn unix_ms(&self, now: Time) -> Option<u64> {
        self.agreed.map(|offset| offset.saturating_add(now.millis()))
    }

    #[inline]
    pub fn world_time(&self, now: Time) -> Option<WorldTime> {
        self.unix_ms(now).map(WorldTime::from_unix_ms)
    }

    /// The era that would begin now, after `era`.
    pub fn era_after(&self, now: Time, era: Era) -> Option<Era> {
        era.next(self.unix_ms(now)? / 1_000)
    }

    /// Whether the calendar may have yet to pass `era`. Until then no tick of it may be used, since
    /// a cluster that was put back and started again could pick the same era.
    pub fn is_too_early_for(&self, now: Time, era: Era) -> bool {
        let Some(unix_ms) = self.unix_ms(now) else { return era > Era(0) };
        let calendar_in = |seconds| Era(0).next(unix_ms / 1_000 + seconds);
        (calendar_in(0)..calendar_in(MOST_ERA_LEAD_S)).contains(&Some(era))
    }

    /// Judges a token's dates, unless there is no date to judge them by. A token from the future
    /// must wait, because using it would bar every token that is issued until then.
    pub fn check(&self, now: Time, claims: &Claims) -> Option<Result<(), Refusal>> {
        Some(match self.unix_ms(now)? {
            date if date > claims.expires_unix_ms => Err(Refusal::Expired),
            date if date.saturating_add(SKEW_MS) < claims.issued_unix_ms => {
                Err(Refusal::NotYetValid)
            }
            _ => Ok(()),
        })
    }

    /// Whether tokens can have been barred up to this date only while most clocks were ahead.
    pub fn is_far_ahead(&self, now: Time, bar_unix_ms: u64) -> bool {
        self.unix_ms(now).is_some_and(|date| bar_unix_ms > date.saturating_add(2 * SKEW_MS))
    }
}

/// Whether another server's date is further ahead than clocks may differ. None is beyond the calendar.
pub(crate) fn trails(today: u64, theirs: u64) -> bool {
    theirs >= unissued_at(today) && is_in_calendar(Time(0), theirs)
}

fn is_in_calendar(now: Time, offset: u64) -> bool {
    Era(0).next(offset.saturating_add(now.millis()) / 1_000).is_some()
}

/// The earliest date that no token can have at `unix_ms`, even from a clock that is ahead.
pub(crate) fn unissued_at(unix_ms: u64) -> u64 {
    unix_ms.saturating_add(SKEW_MS + 1)
}

#[cfg(test)]
mod tests;
