//! What a leader knows of the player store: how its writes go, and what it has of each session.

use std::time::Duration;

use surefoot_game::{SessionId, Tick, Time};

use crate::state::log::LogOffset;
use crate::status::StoreHealth;
use crate::store::{Failure, ListedRun, Op, Row, RunMark, Serial};
use crate::time::interval::Interval;

/// The time between two writes of a shard, unless the first was full or somebody waits for the next.
const WRITE_EVERY: Duration = Duration::from_millis(250);
/// A store that has confirmed none of a shard's writes for this long is reported as not saving.
const WRITE_PATIENCE: Duration = Duration::from_secs(3);
/// How often a shard asks the store for nothing, so that lost writes are noticed without a login.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// A shard's dealings with the store. It has one write under way at most.
pub(in crate::serve) struct StoreSync {
    write: Write,
    /// The number in the serial of the last request.
    last_request: u64,
    /// The mark of the last write that the store has confirmed to this leader.
    left_mark: Option<RunMark>,
    check_timer: Interval,
    /// Whether the store last said that it lacks one of this shard's writes.
    is_behind: bool,
    /// Whether it last said that it has seen a later leader. Ours may be a history that was replaced,
    /// though the coordinator does not say so, so nothing is confirmed.
    is_superseded: bool,
    /// When the first write was sent that the store has not confirmed, unless none is due any more.
    unconfirmed_since: Option<Time>,
    /// Whether the next write goes even if it is empty, to show that the store takes writes.
    pub is_trial_due: bool,
}

enum Write {
    DueAt(Time),
    /// It waits for the log to be committed this far, because the store is never rolled back.
    Taken(LogOffset, Vec<Row>),
    Sent(SentWrite),
}

pub(in crate::serve) struct SentWrite {
    pub serial: Serial,
    pub mark: RunMark,
    pub versions: Versions,
    pub is_full: bool,
}

/// The players in a write, each with whether its row has a state.
pub(in crate::serve) type Versions = Vec<(SessionId, (Tick, u32), bool)>;

impl StoreSync {
    pub fn new(now: Time) -> StoreSync {
        StoreSync {
            write: Write::DueAt(now),
            last_request: 0,
            left_mark: None,
            check_timer: Interval::default(),
            is_behind: false,
            is_superseded: false,
            unconfirmed_since: None,
            is_trial_due: false,
        }
    }

    pub fn next_request_number(&mut self) -> u64 {
        self.last_request += 1;
        self.last_request
    }

    /// Takes how any request has ended. `is_current` if this leader made it, in the present era: one
    /// of the last era is superseded by this leader's own first write in the present one.
    pub fn note_outcome<T>(&mut self, outcome: &Result<T, Failure>, is_current: bool) {
        match outcome {
            Ok(_) => (self.is_behind, self.is_superseded) = (false, false),
            Err(Failure::Behind) => self.is_behind = true,
            Err(Failure::Superseded) => self.is_superseded |= is_current,
            Err(_) => {}
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    #[inline]
    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// How a store that answers is serving this shard.
    pub fn health(&self, now: Time) -> StoreHealth {
        match self.unconfirmed_since {
            _ if self.is_behind => StoreHealth::Behind,
            Some(since) if now - since > WRITE_PATIENCE => match self.is_superseded {
                true => StoreHealth::Superseded,
                false => StoreHealth::NotSaving,
            },
            _ => StoreHealth::Ready,
        }
    }

    /// Whether a write of this leader's has left `mark` on the shard's row.
    pub fn has_left(&self, mark: RunMark) -> bool {
        self.left_mark == Some(mark)
    }

    /// What a request for `op` names. A write leaves the last listed mark. A read looks for the one
    /// that this leader has left, which is an earlier one if the store restarted before it could write.
    pub fn listed_for(&self, op: &Op, last: ListedRun) -> ListedRun {
        let left = self.left_mark.filter(|_| !matches!(op, Op::Write(_)));
        ListedRun { mark: left.unwrap_or(last.mark), ..last }
    }

    /// Whether to ask the store for nothing now, which then counts as done.
    pub fn take_check(&mut self, now: Time) -> bool {
        self.check_timer.fire(now, CHECK_EVERY)
    }

    pub fn check_due(&self) -> Time {
        self.check_timer.due_at(CHECK_EVERY)
    }

    /// Whether no write is under way, the last has left `mark`, and the store has no complaint.
    pub fn is_quiet(&self, mark: RunMark) -> bool {
        matches!(self.write, Write::DueAt(_))
            && self.unconfirmed_since.is_none()
            && self.has_left(mark)
            && !(self.is_behind || self.is_superseded || self.is_trial_due)
    }

    pub fn is_write_due(&self, now: Time) -> bool {
        matches!(self.write, Write::DueAt(at) if at <= now)
    }

    /// Brings the next write forward. A store that has just failed one is not hurried.
    pub fn hurry_write(&mut self, now: Time) {
        if let (Write::DueAt(at), None) = (&mut self.write, self.unconfirmed_since) {
            *at = now;
        }
    }

    /// Forgets the write that is under way, and makes another due.
    pub fn restart_write(&mut self, now: Time) {
        self.write = Write::DueAt(now);
    }

    /// The write that was due is not needed, or may not be made yet.
    pub fn skip_write(&mut self, now: Time) {
        (self.write, self.unconfirmed_since) = (Write::DueAt(now + WRITE_EVERY), None);
    }

    /// Holds these rows until the log is committed as far as `end`.
    pub fn hold_rows(&mut self, end: LogOffset, rows: Vec<Row>) {
        self.write = Write::Taken(end, rows);
    }

    /// The rows that were held, if they are committed. The caller sends them, and says so.
    pub fn take_committed_rows(&mut self, commit: LogOffset) -> Option<Vec<Row>> {
        match &mut self.write {
            Write::Taken(end, rows) if *end <= commit => Some(std::mem::take(rows)),
            _ => None,
        }
    }

    pub fn note_sent(&mut self, now: Time, sent: SentWrite) {
        self.unconfirmed_since.get_or_insert(now);
        (self.write, self.is_trial_due) = (Write::Sent(sent), false);
    }

    /// Whether the write that is under way may have left out players who were due.
    pub fn is_write_full(&self) -> bool {
        matches!(&self.write, Write::Sent(sent) if sent.is_full)
    }

    /// Takes the answer to a request, and gives what the store now has if that confirms the write.
    /// `is_awaited` if somebody waits for the next.
    pub fn finish_write(
        &mut self,
        now: Time,
        serial: Serial,
        is_durable: bool,
        is_awaited: bool,
    ) -> Option<Versions> {
        let Write::Sent(sent) = &mut self.write else { return None };
        if sent.serial != serial {
            return None;
        }
        let (versions, mark) = (std::mem::take(&mut sent.versions), sent.mark);
        let is_hurried = is_durable && (sent.is_full || is_awaited);
        self.write = Write::DueAt(if is_hurried { now } else { now + WRITE_EVERY });
        if is_durable {
            (self.unconfirmed_since, self.left_mark) = (None, Some(mark));
        }
        is_durable.then_some(versions)
    }
}

/// What the store is known to have of one session.
#[derive(Default)]
pub(in crate::serve) struct StoredSession {
    /// When the store last confirmed the session, or else when it came into memory, in milliseconds
    /// of the worker's clock. An inherited session's can be from before that began.
    at: i64,
    /// The version that the store last confirmed to this leader.
    version: Option<(Tick, u32)>,
    /// Whether the store is known to have some state of this player.
    pub has_state: bool,
    /// Whether it is known to be in memory only for the backend's sake, with no visit left to save.
    is_only_requested: bool,
    /// Whether it is of an earlier era, and has been found to be later than its row.
    outranks_its_row: bool,
    /// Whether it is of an earlier era, and its row is damaged, so that neither is known to be later.
    has_damaged_row: bool,
}

impl StoredSession {
    /// For a session of the last leader's, which had been written by then.
    pub fn inherited(at: i64) -> StoredSession {
        StoredSession { at, ..StoredSession::default() }
    }

    /// For a session that has just been read from the store, or found to be new.
    pub fn entered(now: Time, has_state: bool) -> StoredSession {
        let at = now.millis().cast_signed();
        StoredSession { at, has_state, is_only_requested: true, ..StoredSession::default() }
    }

    /// Neither a login nor a new start after a deletion may put off the player's save.
    pub fn reset(&mut self) {
        *self =
            StoredSession { is_only_requested: self.is_only_requested, ..Self::inherited(self.at) };
    }

    pub fn note_login(&mut self) {
        self.is_only_requested = false;
    }

    /// The store has confirmed this version.
    pub fn note_written(&mut self, now: Time, version: (Tick, u32), has_state: bool) {
        (self.at, self.version, self.has_state) =
            (now.millis().cast_signed(), Some(version), has_state);
    }

    /// Its row has been read. It is earlier than the session, and may have no state.
    pub fn note_earlier_row(&mut self, has_state: bool) {
        (self.outranks_its_row, self.has_damaged_row, self.has_state) = (true, false, has_state);
    }

    /// Damage that has come since its row was found to be the earlier changes nothing.
    pub fn note_damaged_row(&mut self) {
        self.has_damaged_row = !self.outranks_its_row;
    }

    pub fn has_damaged_row(&self) -> bool {
        self.has_damaged_row
    }

    pub fn at(&self) -> i64 {
        self.at
    }

    pub fn version(&self) -> Option<(Tick, u32)> {
        self.version
    }

    pub fn is_only_requested(&self) -> bool {
        self.is_only_requested
    }

    pub fn outranks_its_row(&self) -> bool {
        self.outranks_its_row
    }
}
