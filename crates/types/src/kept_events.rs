//! A shard's unread events while they wait in the player store, between `save-disks` and the new cluster.
//!
//! The operator's commands only ever join these, so they can be repeated, and run in any order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use surefoot_wire::Epoch;

use crate::events::{CarriedEvents, Event};

/// How far a replica's log had got: its last epoch, and its length.
pub type LogEnd = (Epoch, u64);

/// A shard's unread events, by the best replica on some disks of one cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RescuedEvents {
    /// That replica's.
    #[serde(default)]
    pub log_end: LogEnd,
    /// Those that may be given.
    pub events: Vec<Event>,
    /// How many the shard had dropped, of which the backend has yet to be told.
    pub dropped: u64,
    /// Those that these disks do not show to be saved. They are a gap, unless other disks do.
    #[serde(default)]
    pub unproven: BTreeSet<Event>,
}

impl RescuedEvents {
    /// Whether it has nothing to tell a backend.
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.gap() == 0
    }

    /// The better replica decides, as it does for the players' rows. An event that only the worse one has was
    /// acknowledged, is counted as dropped, or was never saved. The worse one can still prove an event.
    fn join(&mut self, mut other: RescuedEvents) {
        if other.log_end > self.log_end {
            std::mem::swap(self, &mut other);
        } else if other.log_end == self.log_end {
            let known = BTreeSet::from_iter(&self.events);
            let all = other.events.iter().chain(&other.unproven);
            self.unproven.extend(all.filter(|it| !known.contains(it)).cloned());
            self.dropped = self.dropped.max(other.dropped);
        }
        self.events.extend(other.events.into_iter().filter(|it| self.unproven.remove(it)));
    }

    fn gap(&self) -> u64 {
        self.dropped.saturating_add(self.unproven.len() as u64)
    }
}

/// All that the store keeps for a shard, by the ID of the cluster that left it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptEvents(BTreeMap<u64, RescuedEvents>);

/// The best replica of each cluster that the store has been given for a shard, and how many events that had,
/// the dropped ones included. The coordinator has this, since the store may lose them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCounts(BTreeMap<u64, (LogEnd, u64)>);

impl KeptEvents {
    /// Those of one cluster.
    pub fn of(cluster: u64, events: RescuedEvents) -> KeptEvents {
        KeptEvents([(cluster, events)].into())
    }

    /// Adds whatever it lacks of `other`.
    pub fn join(&mut self, other: KeptEvents) {
        other.0.into_iter().for_each(|(cluster, it)| self.0.entry(cluster).or_default().join(it));
    }

    /// What it accounts for.
    pub fn counts(&self) -> KeptCounts {
        let count = |it: &RescuedEvents| it.gap().saturating_add(it.events.len() as u64);
        KeptCounts(self.0.iter().map(|(cluster, it)| (*cluster, (it.log_end, count(it)))).collect())
    }

    /// What the shard takes. If this lacks a `promised` replica, all of that one's events count as dropped.
    pub fn into_carried(self, promised: &KeptCounts) -> CarriedEvents {
        let is_lost = |cluster, end| self.0.get(cluster).is_none_or(|it| it.log_end < end);
        let lost = promised.0.iter().filter(|(cluster, (end, _))| is_lost(*cluster, *end));
        let dropped = lost.map(|(_, (_, count))| *count).fold(0, u64::saturating_add);
        let mut carried = CarriedEvents { events: Vec::new(), dropped };
        // A full shard drops the oldest, and a later cluster has later eras.
        let mut parts = Vec::from_iter(self.0.into_values());
        parts.sort_by_key(|it| it.events.iter().map(|event| event.tick.era()).max());
        for part in parts {
            carried.extend(CarriedEvents { dropped: part.gap(), events: part.events });
        }
        carried
    }
}

impl KeptCounts {
    /// Takes the better replica of each cluster.
    pub fn join(&mut self, other: KeptCounts) {
        for (cluster, count) in other.0 {
            let ours = self.0.entry(cluster).or_default();
            *ours = count.max(*ours);
        }
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::{SessionId, Tick};

    use super::*;

    fn event(tick: u64) -> Event {
        Event::blank(SessionId(1), Tick(tick), 0)
    }

    fn run(
        (cluster, end): (u64, u64),
        proven: &[u64],
        unproven: &[u64],
        dropped: u64,
    ) -> KeptEvents {
        let events = proven.iter().copied().map(event).collect();
        let unproven = unproven.iter().copied().map(event).collect();
        KeptEvents::of(
            cluster,
            RescuedEvents { log_end: (Epoch(1), end), events, dropped, unproven },
        )
    }

    #[test]
    fn runs_give_the_same_in_any_order_and_however_often_they_are_repeated() {
        let runs = [
            run((7, 90), &[1, 2, 3], &[], 5),
            run((7, 90), &[1], &[2, 3], 5),
            run((4, 10), &[8], &[9], 2),
            // A worse replica, with an event that was acknowledged and one that was never saved.
            run((7, 80), &[0, 1, 4], &[], 0),
        ];
        for order in [[0, 1, 2, 2, 3], [3, 1, 0, 2, 1], [2, 1, 3, 1, 0], [0, 3, 2, 0, 1]] {
            let mut kept = KeptEvents::default();
            order.into_iter().for_each(|nth| kept.join(runs[nth].clone()));
            let (promised, events) = (kept.counts(), [1, 2, 3, 8].map(event).into());
            assert_eq!(kept.into_carried(&promised), CarriedEvents { events, dropped: 8 });
        }
    }

    #[test]
    fn what_the_store_has_lost_is_a_gap_though_it_has_other_events() {
        let (lost, left) = (run((7, 90), &[1, 2], &[3], 1), run((4, 10), &[5, 6, 7, 8, 9], &[], 0));
        let mut promised = lost.counts();
        promised.join(left.counts());
        let carried = left.into_carried(&promised);
        assert_eq!((carried.events.len(), carried.dropped), (5, 4));
    }
}
