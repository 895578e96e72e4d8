//! Turning the disks of a cluster that will never run again into rows for the player store.
//!
//! As in a takeover under an accepted loss, the replica with the highest position is the best. Its
//! last entries may never have been committed, so its rows are [lifted](lift) before they are written.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_game::{Era, Game, SessionId, Tick};
use surefoot_wire::codec::Reader;
use surefoot_wire::{Rejected, ShardId};

use crate::disk::Recovered;
use crate::events::EventPage;
use crate::game::guard::Guard;
use crate::incident::{Call, Cause, Incident};
use crate::kept_events::RescuedEvents;
use crate::map::Cluster;
use crate::replica::replay::replay_with;
use crate::state::entry::Entry;
use crate::state::log::Position;
use crate::state::session::Session;
use crate::state::session::stored::{note_rescued_version, read_rescued_version};
use crate::state::session_table::SessionTable;
use crate::state::snapshot::Snapshot;
use crate::state::snapshot::position_before_patch;
use crate::state::thinning;
use crate::store::{Row, Serial};

/// The best replica of each shard, among those that it has been given.
pub struct Rescue<G: Game> {
    best: BTreeMap<ShardId, (Position, SessionTable<G>)>,
}

/// The players of one shard.
pub struct Rescued {
    /// Which shard.
    pub shard: ShardId,
    /// As they were at the end of the log.
    pub rows: Vec<Row>,
    /// Those whose last steps this build does not replay, as they were before those steps. Each notes
    /// the version that it had after them.
    pub rewound: Vec<Row>,
    /// Why each quarantined player is so, unless that is for steps which did not replay.
    pub incidents: Vec<Incident>,
    /// The last write that any of the disks saw the store confirm.
    pub stored: Serial,
    /// The events that the backend had not acknowledged.
    unread: EventPage,
    position: Position,
}

impl Rescued {
    /// The unread events, if so many servers' disks were not given.
    ///
    /// This may be a deposed leader's replica, and the backend may have had other events for its last ticks.
    /// A successor commits nothing without a second server, so that takes two missing disks. No count of
    /// holders rules it out, since the disks do not say who voted.
    pub fn events(&self, missing_servers: usize) -> RescuedEvents {
        let resident = self.rows.iter().chain(&self.rewound).map(|it| it.session);
        // A player leaves the table only once the store has its state, which is then saved.
        let in_doubt = BTreeSet::from_iter(resident.filter(|_| missing_servers > 1));
        let mut events = self.unread.events.clone();
        let unproven = events.extract_if(.., |it| in_doubt.contains(&it.session)).collect();
        let log_end = (self.position.epoch, self.position.offset.0);
        RescuedEvents { log_end, events, dropped: self.unread.dropped, unproven }
    }
}

/// A player whom [`Rescue::finish`] would give to the game's code, and whether that includes `position`.
pub struct RescuedPlayer<G: Game>(Session<G>, bool);

impl<G: Game> RescuedPlayer<G> {
    /// Who it is.
    pub fn id(&self) -> SessionId {
        self.0.id
    }

    /// Makes those calls.
    pub fn try_with(&self, game: &G, guard: &Guard) -> Result<(), Box<Incident>> {
        let RescuedPlayer(session, is_located) = self;
        let state =
            if session.is_current() { session.state } else { replay_with(game, guard, session)? };
        if *is_located {
            guard
                .run(session.id, Call::Position, || std::hint::black_box(game.position(&state)))?;
        }
        Ok(())
    }
}

impl<G: Game> Default for Rescue<G> {
    fn default() -> Self {
        Rescue { best: BTreeMap::new() }
    }
}

impl<G: Game> Rescue<G> {
    /// Takes what one disk held of one shard, for this version of the game.
    pub fn add(&mut self, held: &Recovered, game_version: u32) -> Result<(), Rejected> {
        let Snapshot { mut position, mut sessions, .. } =
            Snapshot::<G>::read(&held.checkpoint, &held.log, game_version)?;
        let (restored, _) = thinning::restore::<G>(&held.log);
        let mut log = Reader::new(&restored);
        while !log.is_empty() {
            let entry = Entry::read(&mut log).ok_or(Rejected::Malformed)??;
            if let Entry::Epoch(epoch) = entry {
                position.epoch = epoch;
            }
            sessions.apply(&entry)?;
        }
        // As at a takeover, this drops any event whose step the log lacks.
        sessions.apply(&Entry::Epoch(position.epoch))?;
        sessions.catch_up();
        position.offset = position.offset + restored.len();
        let known = self.best.get(&held.shard).map(|(_, best)| best.stored);
        let stored = sessions.stored.max(known.unwrap_or_default());
        if self.best.get(&held.shard).is_none_or(|(best, _)| *best < position) {
            self.best.insert(held.shard, (position, sessions));
        }
        self.best.entry(held.shard).and_modify(|(_, best)| best.stored = stored);
        Ok(())
    }

    /// Whether a replica that [`Rescue::add`] could not read is not needed. A patch leaves every member
    /// of a replica set readable, so one that it has missed had been replaced by then.
    pub fn has_successor_of(&self, held: &Recovered, game_version: u32) -> bool {
        let both = position_before_patch::<G>(held, game_version).zip(self.best.get(&held.shard));
        both.is_some_and(|(theirs, (best, _))| theirs < *best)
    }

    /// Try these under a watchdog first, since [`Rescue::finish`] survives only panics.
    pub fn players(&self) -> impl Iterator<Item = RescuedPlayer<G>> {
        self.best.values().flat_map(|(_, sessions)| {
            sessions.iter().filter_map(|(_, it)| {
                let incident = sessions.quarantine.incidents.get(&it.id);
                (!would_end_us(incident))
                    .then(|| RescuedPlayer(it.duplicate(), may_locate(it, incident)))
            })
        })
    }

    /// Keeps a player from the call that has looped or crashed on it.
    pub fn quarantine(&mut self, cluster: &Cluster, incident: Incident) {
        if let Some((_, sessions)) = self.best.get_mut(&cluster.shard_of(incident.session)) {
            sessions.quarantine.incidents.insert(incident.session, incident);
        }
    }

    /// Each shard that any disk held. `cluster` is the one that wrote the disks.
    pub fn finish(self, game: &G, cluster: &Cluster) -> Vec<Rescued> {
        let guard = Guard::new(size_of::<G::Input>());
        let rescue = |(shard, (position, mut sessions)): (ShardId, (Position, SessionTable<G>))| {
            let incidents = sessions.quarantine.incidents.values();
            let incidents = incidents.filter(|it| it.call != Call::Replay).cloned().collect();
            let mut rescued = Rescued {
                shard,
                rows: Vec::new(),
                rewound: Vec::new(),
                incidents,
                stored: sessions.stored,
                unread: sessions.events.page(usize::MAX, Era(0), Era(0)),
                position,
            };
            for (slot, id) in Vec::from_iter(sessions.iter().map(|(slot, it)| (slot, it.id))) {
                let incident = sessions.quarantine.incidents.get(&id);
                let may_ask = sessions.get(slot).is_some_and(|it| may_locate(it, incident));
                let would_end_us = would_end_us(incident);
                let session = sessions.get_mut(slot).expect("it was just listed");
                let replayed = match session.is_current() {
                    true => Some(session.state),
                    false if would_end_us => None,
                    false => replay_with(game, &guard, session).ok(),
                };
                let version @ (tick, _) = session.version();
                session.change_commands(|log| log.carry_recent(tick));
                if replayed.is_none() {
                    session.tick = session.state_tick();
                    session.marks.clear();
                }
                session.set_state(replayed.unwrap_or(session.state));
                let session = sessions.get(slot).expect("it was just listed");
                let position = may_ask.then(|| locate(game, &guard, id, &session.state)).flatten();
                let mut row =
                    session.to_row(cluster, sessions.last_term_of(session.tick.era()), position);
                if replayed.is_some() {
                    rescued.rows.push(row);
                } else {
                    note_rescued_version(&mut row, version);
                    rescued.rewound.push(row);
                }
            }
            rescued
        };
        self.best.into_iter().map(rescue).collect()
    }
}

/// A rescued `row` of `cluster`, moved to the start of `era`, or `None` unless it supersedes the
/// `held` one. Under its own tick, clients may have been shown another state.
///
/// It remembers its version and keeps its term, so that a better disk can still replace it, a tick later.
pub fn lift<G: Game>(
    row: &Row,
    held: Option<&Row>,
    cluster: &Cluster,
    era: Era,
) -> Result<Option<Row>, Rejected> {
    if held.is_some_and(Row::is_damaged) {
        return Err(Rejected::Malformed);
    }
    let (mut row, held_at) = (row.clone(), held.map(|it| it.tick));
    if let Some(held) = held {
        let (tick, revision) = version_on_disk(held)?;
        let held = Row { tick, revision, ..held.clone() };
        // The store has a later state than a rewound one, but none of the commands and kicks since.
        if held.tick > row.tick && held.precedes(version_on_disk(&row)?, row.term) {
            (row.tick, row.state, row.position) = (held.tick, held.state.clone(), held.position);
        }
        // A worse disk may have more steps than an earlier run has kept of a better one, but fewer changes.
        let lacks_changes = row.term == held.term && row.revision < held.revision;
        if !row.supersedes(&held) || lacks_changes {
            return Ok(None);
        }
    }
    let mut session = Session::<G>::from_row(&row, cluster)?;
    session.lift(era, era);
    // The table has shown that tick already, and perhaps without the commands that moved to it.
    if let Some(shown) = held_at.filter(|it| it.era() == era) {
        let (first, tick) = (session.tick, shown + 1);
        session.tick = tick;
        session.change_commands(|log| {
            let moved = log.applied.iter_mut().filter(|(_, it)| it.tick == first);
            moved.for_each(|(_, receipt)| receipt.tick = tick);
        });
    }
    let mut lifted = session.to_row(cluster, row.term, row.position);
    note_rescued_version(&mut lifted, row.version());
    Ok(Some(lifted))
}

fn version_on_disk(row: &Row) -> Result<(Tick, u32), Rejected> {
    Ok(read_rescued_version(&mut Reader::new(&row.rest))?.unwrap_or(row.version()))
}

fn would_end_us(incident: Option<&Incident>) -> bool {
    incident
        .is_some_and(|it| it.call == Call::Replay && matches!(it.cause, Cause::Loop | Cause::Crash))
}

/// The game's code has failed on a quarantined player, perhaps in that very call.
fn may_locate<G: Game>(session: &Session<G>, incident: Option<&Incident>) -> bool {
    incident.is_none() && !session.is_deleted && session.earlier_version().is_none()
}

fn locate<G: Game>(game: &G, guard: &Guard, id: SessionId, state: &G::State) -> Option<[i64; 3]> {
    guard.run(id, Call::Position, || game.position(state)).ok()
}
