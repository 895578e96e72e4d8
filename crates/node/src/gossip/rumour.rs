//! What is known of one worker, and how gossip tells it.
//!
//! That a worker lives must reach everybody about once a second, and takes a few bytes: its *round*.
//! Its *report* takes ten times as many, and changes seldom. So each worker passes a report on once,
//! and one that hears a round whose report it lacks asks the teller.

use surefoot_game::Time;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use super::trouble::Trouble;
use crate::events::EventBacklog;
use crate::link::datagram::{read_peer, write_peer};
use crate::map::{Peer, WorkerId};
use crate::punctuality::{LateCause, LateShare, Punctuality};
use crate::status::{Condition, Load, ServerFilter, StoreHealth};

/// Without the lists of its trouble.
const MAX_TOLD_BYTES: usize = 147;
/// A worker's sessions are news once they have changed by one part in so many.
const SESSIONS_PRECISION: u32 = 32;
/// Its lateness is news once that has changed by about half, and by so many steps.
const LATENESS_PRECISION: u8 = 4;
/// This flag of a load shares a byte with its condition.
const LACKS_FACTS: u8 = 0x80;

#[derive(Clone)]
pub(super) struct Rumour {
    pub peer: Peer,
    /// The latest of the worker's rounds that has been heard of.
    pub latest_round: u64,
    /// When that came, moved on by the time for which this worker has not run since.
    pub heard_at: Time,
    /// The first and the last round in which it is known to have reported the next three fields.
    pub reported_in: u64,
    pub round: u64,
    pub load: Load,
    pub trouble: Trouble,
    /// The sum of the eras in its map, which rises with each of them. It is 0 while the worker
    /// cannot speak for its server's ID.
    pub era_sum: u64,
    /// Whether the report has yet to be passed on.
    pub is_news: bool,
}

/// A rumour's load, trouble and sum of eras.
pub(super) type Report = (Load, Trouble, u64);

/// What a message of gossip says of one worker.
pub(super) enum Told {
    Down { lease_quorum: u16, departures: u32 },
    Up { round: u64, reported_in: u64, report: Option<Report> },
}

impl Rumour {
    pub fn new(now: Time, peer: Peer) -> Rumour {
        Rumour {
            peer,
            latest_round: 0,
            heard_at: now,
            reported_in: 0,
            round: 0,
            load: Load::default(),
            trouble: Trouble::default(),
            era_sum: 0,
            is_news: false,
        }
    }

    pub fn is_down(&self) -> bool {
        self.load.condition == Condition::Down
    }

    /// Begins a round of this worker's own. Mere drift is reported only every `drift_rounds`.
    pub fn renew(&mut self, now: Time, (load, trouble, era_sum): Report, drift_rounds: u64) {
        self.round += 1;
        // It is always news, since a worker that has gone deaf cannot be asked.
        (self.latest_round, self.heard_at, self.is_news) = (self.round, now, true);
        let has_changed = match self.round - self.reported_in >= drift_rounds {
            true => load != self.load,
            false => !is_drift(&self.load, &load),
        };
        if has_changed || trouble != self.trouble || era_sum != self.era_sum {
            (self.load, self.trouble, self.era_sum) = (load, trouble, era_sum);
            self.reported_in = self.round;
        }
    }

    pub fn give_up(&mut self) {
        let Load { lease_quorum, departures, .. } = self.load;
        self.load = Load { lease_quorum, departures, ..Load::default() };
        self.trouble = Trouble::default();
        (self.round, self.reported_in) = (self.latest_round, 0);
    }

    /// Returns whether the teller has a report that this lacks.
    pub fn hear(&mut self, now: Time, told: Told) -> bool {
        match told {
            Told::Down { lease_quorum, departures } => {
                let known = (self.load.departures, self.load.lease_quorum);
                (self.load.departures, self.load.lease_quorum) =
                    known.max((departures, lease_quorum));
                false
            }
            Told::Up { round, .. } if round <= self.round => false,
            Told::Up { round, reported_in, report } => {
                if round > self.latest_round {
                    (self.latest_round, self.heard_at) = (round, now);
                }
                if let Some(report) = report.filter(|_| reported_in != self.reported_in) {
                    (self.load, self.trouble, self.era_sum) = report;
                    (self.reported_in, self.is_news) = (reported_in, true);
                }
                if reported_in == self.reported_in {
                    self.round = round;
                }
                self.round < round
            }
        }
    }

    /// The peer is named only if it is not the worker after the `last`.
    fn write(&self, last: Option<Peer>, has_report: bool, out: &mut Vec<u8>) {
        let is_named = last.and_then(next_worker) != Some(self.peer);
        let round = if self.is_down() { 0 } else { self.round };
        out.put_varint(round << 1 | u64::from(is_named));
        if is_named {
            write_peer(out, self.peer);
        }
        if self.is_down() {
            out.put_varint(self.load.lease_quorum);
            return out.put_varint(self.load.departures);
        }
        out.put_varint((round - self.reported_in) << 1 | u64::from(has_report));
        if has_report {
            write_load(self.load, out);
            self.trouble.write(out);
            out.put_varint(self.era_sum);
        }
    }
}

/// Whether two loads differ only in measurements, which nobody needs at once.
fn is_drift(old: &Load, new: &Load) -> bool {
    let rest = |load: &Load| Load {
        sessions: 0,
        session_limit: 0,
        capacity: 0,
        lateness: LateShare(0),
        on_time_limit: load.on_time_limit.map(|it| it.min(1)),
        busy_percent: 0,
        punctuality: Punctuality::default(),
        unsaved: u32::from(load.unsaved > 0 && load.condition == Condition::Draining),
        events: EventBacklog::default(),
        ..*load
    };
    let late_parts = |load: &Load| load.punctuality.breach().map(|_| load.punctuality.late_parts);
    let is_as_late =
        late_parts(old).zip(late_parts(new)).is_none_or(|(old, new)| old.abs_diff(new) <= old / 2);
    rest(old) == rest(new)
        && old.punctuality.breach() == new.punctuality.breach()
        && is_as_late
        && old.lateness.0.abs_diff(new.lateness.0) <= (old.lateness.0 / 4).max(LATENESS_PRECISION)
        && old.on_time_limit >= new.on_time_limit.map(|it| it - it / 8)
        && old.sessions.abs_diff(new.sessions) <= old.sessions / SESSIONS_PRECISION
}

fn next_worker(peer: Peer) -> Option<Peer> {
    let index = peer.worker.index.checked_add(1)?;
    Some(Peer { worker: WorkerId { index, ..peer.worker }, ..peer })
}

/// Makes messages of these rumours, each with its report or without.
pub(super) fn pack<'a>(
    rumours: impl Iterator<Item = (&'a Rumour, bool)>,
    max_bytes: usize,
) -> Vec<Vec<u8>> {
    let (mut messages, mut last) = (Vec::<Vec<u8>>::new(), None);
    // A server that has just started may have to accept the loss of a worker that is down.
    for (rumour, has_report) in rumours.filter(|(it, _)| !it.is_down() || it.load.lease_quorum > 0)
    {
        let bytes = MAX_TOLD_BYTES + if has_report { rumour.trouble.list_bytes() } else { 0 };
        let has_room = |message: &mut Vec<u8>| message.len() + bytes <= max_bytes;
        let mut out = messages.pop_if(has_room).unwrap_or_default();
        let last = last.replace(rumour.peer).filter(|_| !out.is_empty());
        rumour.write(last, has_report, &mut out);
        messages.push(out);
    }
    messages
}

/// Reads what a message says of the worker after the `last`.
pub(super) fn read(reader: &mut Reader, last: Option<Peer>) -> Result<(Peer, Told), Rejected> {
    let head: u64 = reader.varint()?;
    let peer = match head & 1 {
        1 => read_peer(reader)?,
        _ => last.and_then(next_worker).ok_or(Rejected::Malformed)?,
    };
    let round = head >> 1;
    if round == 0 {
        return Ok((
            peer,
            Told::Down { lease_quorum: reader.varint()?, departures: reader.varint()? },
        ));
    }
    let flags: u64 = reader.varint()?;
    let reported_in = round.checked_sub(flags >> 1).ok_or(Rejected::Malformed)?;
    let report = match flags & 1 {
        1 => Some((read_load(reader)?, Trouble::read(reader)?, reader.varint()?)),
        _ => None,
    };
    Ok((peer, Told::Up { round, reported_in, report }))
}

/// A load's flags, lowest bit first. Two say whether it `has` its limits.
fn flags<'a>(load: &'a mut Load, has: &'a mut [bool; 2]) -> [&'a mut bool; 16] {
    let [has_on_time_limit, has_shard_limit] = has;
    [
        &mut load.lacks_date,
        &mut load.is_drained,
        &mut load.is_patching,
        &mut load.is_saving,
        &mut load.has_slow_disk,
        &mut load.lacks_room,
        &mut load.is_spare,
        has_on_time_limit,
        has_shard_limit,
        &mut load.has_shed,
        &mut load.calm,
        &mut load.is_losing,
        &mut load.is_in_use,
        &mut load.outvoted,
        &mut load.lacks_coordinator,
        &mut load.has_long_passes,
    ]
}

fn write_load(mut load: Load, out: &mut Vec<u8>) {
    let has = &mut [load.on_time_limit.is_some(), load.shard_limit.is_some()];
    out.put_u16(flags(&mut load, has).iter().rfold(0, |bits, it| bits << 1 | u16::from(**it)));
    out.put_u8(load.condition as u8 | if load.lacks_facts { LACKS_FACTS } else { 0 });
    out.put_varint(load.sessions);
    out.put_varint(load.shards);
    out.put_varint(load.session_limit);
    out.put_varint(load.capacity);
    out.put_u8(load.lateness.0);
    load.on_time_limit.inspect(|it| out.put_varint(*it));
    load.shard_limit.inspect(|it| out.put_varint(*it));
    out.put_u8(load.level);
    out.put_u8(load.busy_percent);
    out.put_u8(load.store as u8);
    out.put_varint(load.unsaved);
    let EventBacklog { unread, fullest, oldest_s } = load.events;
    [unread, fullest, oldest_s].into_iter().for_each(|it| out.put_varint(it));
    out.put_varint(load.lease_quorum);
    out.put_varint(load.departures);
    out.put_u8(load.followers);
    out.put_varint(load.punctuality.late_parts);
    out.put_u8(load.punctuality.cause.map_or(0, |cause| 1 + cause as u8));
    out.put_varint(load.takeover_pause_ms);
    out.put_varint(load.lost_leaders.0);
}

fn read_load(reader: &mut Reader) -> Result<Load, Rejected> {
    let (bits, mut load, mut has) = (reader.u16()?, Load::default(), [false; 2]);
    flags(&mut load, &mut has).into_iter().zip(0..).for_each(|(it, at)| *it = bits >> at & 1 == 1);
    let [is_limited, has_shard_limit] = has;
    let condition = reader.u8()?;
    Ok(Load {
        condition: Condition::from_repr(condition & !LACKS_FACTS).ok_or(Rejected::Malformed)?,
        lacks_facts: condition & LACKS_FACTS != 0,
        sessions: reader.varint()?,
        shards: reader.varint()?,
        session_limit: reader.varint()?,
        capacity: reader.varint()?,
        lateness: LateShare(reader.u8()?),
        on_time_limit: is_limited.then(|| reader.varint()).transpose()?,
        shard_limit: has_shard_limit.then(|| reader.varint()).transpose()?,
        level: reader.u8()?,
        busy_percent: reader.u8()?,
        store: StoreHealth::from_repr(reader.u8()?).ok_or(Rejected::Malformed)?,
        unsaved: reader.varint()?,
        events: EventBacklog {
            unread: reader.varint()?,
            fullest: reader.varint()?,
            oldest_s: reader.varint()?,
        },
        lease_quorum: reader.varint()?,
        departures: reader.varint()?,
        followers: reader.u8()?,
        punctuality: read_punctuality(reader)?,
        takeover_pause_ms: reader.varint()?,
        lost_leaders: ServerFilter(reader.varint()?),
        ..load
    })
}

fn read_punctuality(reader: &mut Reader) -> Result<Punctuality, Rejected> {
    let late_parts = reader.varint()?;
    let cause =
        reader.u8()?.checked_sub(1).map(|it| LateCause::from_repr(it).ok_or(Rejected::Malformed));
    Ok(Punctuality { late_parts, cause: cause.transpose()? })
}
