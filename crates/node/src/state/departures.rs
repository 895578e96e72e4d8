//! The players who were online a moment ago, and have since left memory.
//!
//! Admission takes them back ahead of newcomers. It must know them without the store, which a crowd
//! at the door would otherwise read again and again.

use std::collections::BTreeMap;

use surefoot_game::SessionId;
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// A minute, and a little for the time that a session rests before it is evicted.
const REMEMBERED_TICKS: u64 = 6_300;
/// Every stay lasts a second, so all whose last steps are this near one moment were online at once.
const TOGETHER_TICKS: u64 = 50;

/// Each player with the reading of the shard's clock at its last step.
#[derive(Default)]
pub(crate) struct Departures(BTreeMap<SessionId, u64>);

/// Whether a step at this reading of the shard's clock was within the last minute.
pub(super) fn is_recent(stepped_at: u64, clock: u64) -> bool {
    stepped_at > 0 && clock.saturating_sub(stepped_at) < REMEMBERED_TICKS
}

impl Departures {
    pub fn add(&mut self, id: SessionId, stepped_at: u64, clock: u64) {
        if is_recent(stepped_at, clock) {
            self.0.insert(id, stepped_at);
        }
    }

    pub fn stepped_at(&self, id: SessionId) -> Option<u64> {
        self.0.get(&id).copied()
    }

    /// How many of these, and of the `resting` residents, made their last steps at about `moment`.
    pub fn count_around(
        &self,
        moment: u64,
        resting: impl Iterator<Item = (SessionId, u64)>,
    ) -> usize {
        let is_near = |stepped_at: &u64| stepped_at.abs_diff(moment) <= TOGETHER_TICKS;
        let resting =
            resting.filter(|(id, at)| is_near(at) && !self.0.get(id).is_some_and(is_near));
        resting.count() + self.0.values().filter(|at| is_near(at)).count()
    }

    pub fn forget_old(&mut self, clock: u64) {
        self.0.retain(|_, stepped_at| is_recent(*stepped_at, clock));
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_varint(self.0.len() as u64);
        for (id, stepped_at) in &self.0 {
            out.put_u64(id.0);
            out.put_varint(*stepped_at);
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Departures, Rejected> {
        let all = reader.list(|it| Ok((SessionId(it.u64()?), it.varint()?)))?;
        Ok(Departures(all.into_iter().collect()))
    }
}
