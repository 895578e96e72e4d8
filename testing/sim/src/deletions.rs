//! Players who are made and then deleted. None may come back, unless an operator restores it or
//! accepts a loss that came before its tombstone was safe.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use surefoot_game::{Playtest, SessionId, Time};
use surefoot_node::admin::{Request, RequestId, Response};

use crate::losses::creation_of;
use crate::world::World;

/// The crowd has none of these.
const IDS: Range<u64> = 0x0ff2 << 48..(0x0ff2 << 48) + 20;

#[derive(Default)]
pub(crate) struct Deletions {
    begun: u64,
    /// Their creation has failed, and is repeated until it succeeds. That puts S11 to the test for a
    /// player who is not in memory. Each has its latest repeat, once there is one.
    refused: Vec<(SessionId, Option<RequestId>)>,
    ever_created: BTreeSet<SessionId>,
    /// Those of them that have yet to be deleted.
    created: Vec<SessionId>,
    deleted_at: BTreeMap<SessionId, Time>,
    /// When the store took each tombstone.
    stored_at: BTreeMap<SessionId, Time>,
    /// When it passed one over. That counts as taking it if the deletion is ever confirmed.
    passed_over_at: BTreeMap<SessionId, Time>,
}

impl Deletions {
    /// A write with this tombstone has succeeded. The store rightly keeps a later leader's row in
    /// place of one that a deposed leader made and never confirmed.
    pub fn note_written(&mut self, session: SessionId, now: Time, is_kept: bool) {
        // A kick leaves a tombstone for a player who has never played, and who may yet log in.
        if IDS.contains(&session.0) {
            let times = if is_kept { &mut self.stored_at } else { &mut self.passed_over_at };
            times.entry(session).or_insert(now);
        }
    }
}

impl<G: Playtest> World<G> {
    /// Called at each inspection.
    pub fn tend_deletions(&mut self) {
        for (session, mut last) in std::mem::take(&mut self.deletions.refused) {
            let shard = self.cluster.shard_of(session);
            if last.is_none_or(|id| self.is_stranded(shard, id)) {
                last = Some(self.ask(shard, creation_of(session), None));
            }
            self.deletions.refused.push((session, last));
        }
        let next = SessionId(IDS.start + self.deletions.begun);
        let (created, rng) = (&mut self.deletions.created, &mut self.rng);
        let request = match rng.within(0..10) {
            0 if IDS.contains(&next.0) => {
                self.deletions.begun += 1;
                creation_of(next)
            }
            1 if !created.is_empty() => {
                let session = created.swap_remove(rng.within(0..created.len()));
                // A creation that is still on its way would rightly make the player anew.
                if self.backend.has_open_command(session) {
                    return created.push(session);
                }
                Request::Delete { session, key: u128::MAX }
            }
            _ => return,
        };
        self.ask(request.shard(&self.cluster), request, None);
    }

    pub fn judge_deletions(&mut self, asked_at: Time, request: &Request, response: &Response) {
        let Deletions {
            refused, ever_created, created, deleted_at, stored_at, passed_over_at, ..
        } = &mut self.deletions;
        match (request, response) {
            (Request::Command { session, .. }, Response::Commanded(..))
                if IDS.contains(&session.0) =>
            {
                refused.retain(|(it, _)| it != session);
                created.extend(ever_created.insert(*session).then_some(*session));
            }
            (Request::Command { session, .. }, _)
                if IDS.contains(&session.0) && !ever_created.contains(session) =>
            {
                refused.retain(|(it, _)| it != session);
                refused.push((*session, None));
            }
            (Request::Delete { session, .. }, Response::Done) => {
                _ = deleted_at.insert(*session, self.now)
            }
            (_, Response::Players(players))
                if !self.store.was_rolled_back && !self.losses.restored =>
            {
                let is_before = |times: &BTreeMap<_, Time>, id: &SessionId| {
                    times.get(id).is_some_and(|at| *at < asked_at)
                };
                let is_gone = |id: &SessionId| match self.outcome.losses_accepted {
                    0 => is_before(deleted_at, id),
                    _ => {
                        is_before(stored_at, id)
                            || (is_before(passed_over_at, id) && deleted_at.contains_key(id))
                    }
                };
                if let Some(id) = players.iter().map(|it| it.session).find(is_gone) {
                    self.breach("S1", format!("deleted player {id} has come back"));
                }
            }
            _ => {}
        }
    }
}
