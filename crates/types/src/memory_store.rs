//! What the store's contract means, as code: the store of the simulator and the tests.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use surefoot_game::SessionId;

use crate::map::Cluster;
use crate::store::{
    Answer, Assignment, Description, Failure, GameStamp, Op, Request, Row, Run, RunMark, Serial,
    take_page,
};

/// A store that is never slow, and loses nothing. It starts empty.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    cluster: Option<Cluster>,
    stamp: GameStamp,
    shards: Vec<Shard>,
    /// A test that restarts the store, or puts a copy in its place, gives it a new one.
    pub run: Run,
}

#[derive(Clone, Debug, Default)]
struct Shard {
    serial: Serial,
    mark: RunMark,
    rows: BTreeMap<SessionId, Row>,
}

impl MemoryStore {
    /// A store that `cluster` has just founded.
    pub fn founded_by(cluster: &Cluster) -> MemoryStore {
        let shards = vec![Default::default(); cluster.shards.into()];
        MemoryStore { cluster: Some(cluster.clone()), shards, ..MemoryStore::default() }
    }

    /// Carries out one request.
    pub fn apply(&mut self, request: Request) -> Result<Vec<Row>, Failure> {
        self.check_owner(Some(request.cluster))?;
        let shard = self.shards.get_mut(usize::from(request.shard.0)).ok_or(Failure::Empty)?;
        request.check(self.run, shard.serial, shard.mark)?;
        let rows = &mut shard.rows;
        match request.op {
            Op::Write(written) => {
                (shard.serial, shard.mark) = (request.serial, request.listed.mark);
                for row in written {
                    if rows.get(&row.session).is_none_or(|held| row.supersedes(held)) {
                        rows.insert(row.session, row);
                    }
                }
                Ok(Vec::new())
            }
            Op::Fetch(session) | Op::FetchSaved(session) => {
                Ok(rows.get(&session).cloned().into_iter().collect())
            }
            Op::Scan { after, limit } => {
                let later = rows.range((after.map_or(Unbounded, Excluded), Unbounded));
                Ok(take_page(later.take(limit).map(|(_, row)| row.clone())))
            }
        }
    }

    /// [`MemoryStore::apply`], in the form that a worker takes.
    pub fn answer(&mut self, request: Request) -> Answer {
        Answer { shard: request.shard, serial: request.serial, outcome: self.apply(request) }
    }

    /// `None` if it is empty.
    pub fn describe(&self) -> Option<Description> {
        let (serials, marks) = self.shards.iter().map(|it| (it.serial, it.mark)).unzip();
        Some(Description {
            cluster: self.cluster.clone()?,
            serials,
            marks,
            facts_position: 0,
            run: self.run,
        })
    }

    /// Carries out an assignment.
    pub fn assign(&mut self, assignment: &Assignment) -> Result<(), Failure> {
        let Assignment { from, to, shards, era, .. } = assignment;
        self.check_owner(*from)?;
        if from.is_none() {
            self.shards = MemoryStore::founded_by(to).shards;
        }
        let (cluster, stamp) = assignment.record_after(self.cluster.take().zip(Some(self.stamp)));
        (self.cluster, self.stamp) = (Some(cluster), stamp);
        for shard in shards {
            let shard = self.shards.get_mut(usize::from(shard.0));
            if let Some(shard) = shard.filter(|it| it.serial.era < *era) {
                (shard.serial, shard.mark) = (Serial::first_of(*era), RunMark::default());
            }
        }
        Ok(())
    }

    /// Takes each shard that `other`, a copy of the same cluster's store, has a later write of.
    /// The marks stay, since a later copy need not be the latest.
    pub fn merge(&mut self, other: &MemoryStore) {
        for (ours, theirs) in self.shards.iter_mut().zip(&other.shards) {
            if theirs.serial > ours.serial {
                (ours.serial, ours.rows) = (theirs.serial, theirs.rows.clone());
            }
        }
    }

    /// Every row, for a test to look at or damage.
    pub fn rows(&mut self) -> impl Iterator<Item = &mut Row> {
        self.shards.iter_mut().flat_map(|it| it.rows.values_mut())
    }

    fn check_owner(&self, expected: Option<u64>) -> Result<(), Failure> {
        match self.cluster.as_ref().map(|cluster| cluster.id) {
            owner if owner == expected => Ok(()),
            None => Err(Failure::Empty),
            Some(_) => Err(Failure::Foreign),
        }
    }
}
