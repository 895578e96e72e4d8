//! Looking for a replica's players in the store, when no leader says that they are there.
//!
//! The store has only committed states, and within an era a player's versions only rise. So a row of
//! the same era and no lower a version has all that our replica could prove of that player. A row of
//! a later era does not: it may go on from an accepted loss, of which our disk has the only copy.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{Era, Game, SessionId, Tick, Time};
use surefoot_wire::Epoch;

use super::core::ShardCore;
use super::local::Replica;
use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::store::{Answer, Failure, Op, Request, Serial};

/// Leaders that are stopping need the store for their writes. So it is asked only after this long
/// with no word, and only for one player in this time for as long as that one is not there.
const PATIENCE: Duration = Duration::from_millis(500);
const MAX_FETCHES: usize = 16;

#[derive(Default)]
pub(crate) struct StoreSearch {
    /// The version of each row that has been read.
    found: BTreeMap<SessionId, (Tick, u32)>,
    /// The players of the last round of reads, and how many of those reads have yet to end.
    asked: Vec<SessionId>,
    awaited: usize,
    last_request: u64,
    /// When the search became needed, or its last round began.
    since: Option<Time>,
}

impl StoreSearch {
    /// `is_needed` while the worker is closed, and neither hears a leader nor can write as one.
    pub fn advance<G: Game>(
        &mut self,
        (core, cx): (&mut ShardCore<G>, &mut Context<G>),
        is_needed: bool,
        out: &mut Outbox,
    ) {
        let Some(replica) = core.replica.as_mut().filter(|_| is_needed) else {
            return self.since = None;
        };
        let (now, since) = (cx.env.now, *self.since.get_or_insert(cx.env.now));
        if self.awaited > 0 {
            return;
        }
        let missing = self.missing(replica, cx);
        let has_gained =
            !self.asked.is_empty() && !missing.iter().any(|it| self.asked.contains(it));
        if !has_gained && now - since < PATIENCE {
            return;
        }
        self.asked = missing.into_iter().take(if has_gained { MAX_FETCHES } else { 1 }).collect();
        (self.awaited, self.since) = (self.asked.len(), Some(now));
        // A store that lacks this write is an old copy, and may lack players whom we have evicted.
        let (after, salvaged_in) = (replica.sessions.stored, core.placement.salvaged_in);
        let probe = Request::probe(cx.env.cluster.id, core.id, cx.vitals.store.listed);
        for id in &self.asked {
            self.last_request += 1;
            let serial = Serial { number: self.last_request, ..probe.serial };
            out.to_store.push(Request {
                serial,
                after,
                salvaged_in,
                op: Op::FetchSaved(*id),
                ..probe
            });
        }
    }

    /// Whether this names one of its reads. No leader has such a serial.
    pub fn owns(serial: Serial) -> bool {
        (serial.era, serial.epoch) == (Era(u32::MAX), Epoch(u32::MAX))
    }

    pub fn handle_answer(&mut self, answer: Answer) {
        self.awaited = self.awaited.saturating_sub(1);
        match answer.outcome {
            Ok(rows) => self.found.extend(rows.iter().map(|row| (row.session, row.version()))),
            Err(Failure::Unavailable) => {}
            // It is no longer the store that had those rows.
            Err(_) => self.found.clear(),
        }
    }

    /// The players of `replica`, as it is now, who have not been found.
    pub fn missing<G: Game>(
        &self,
        replica: &mut Replica<G>,
        cx: &mut Context<G>,
    ) -> Vec<SessionId> {
        replica.sessions.count_steps();
        // An operator may be about to replace a store that lacks another shard's write.
        let is_trusted = !cx.vitals.store.may_be_behind(cx.env.now);
        let missing = replica.sessions.sessions().filter(|it| {
            let row = self.found.get(&it.id).filter(|_| is_trusted);
            row.is_none_or(|row| row.0.era() != it.tick.era() || *row < it.version())
        });
        missing.map(|it| it.id).collect()
    }
}
