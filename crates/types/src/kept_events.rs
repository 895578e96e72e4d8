//! A shard's unread events while they wait in the player store, between `save-disks` and the new cluster.
//!
//! The operator's commands only ever join these, so they can be repeated, and run in any order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::events::{CarriedEvents, Event, EventKey};

/// What disks of one cluster held of a shard's unread events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RescuedEvents {
    /// Those that may be given.
    pub events: Vec<Event>,
    /// How many the shard had dropped, of which the backend has yet to be told.
    pub dropped: u64,
    /// Those that these disks do not show to be saved. They are a gap, unless other disks do.
    #[serde(default)]
    pub unproven: BTreeSet<EventKey>,
}

impl RescuedEvents {
    fn join(&mut self, other: RescuedEvents) {
        let mut known = BTreeSet::from_iter(self.events.iter().map(Event::key));
        self.events.extend(other.events.into_iter().filter(|it| known.insert(it.key())));
        self.unproven.extend(other.unproven);
        self.unproven.retain(|it| !known.contains(it));
        // Both count in one queue, and the later count includes all that the backend has not been told.
        self.dropped = self.dropped.max(other.dropped);
    }

    fn gap(&self) -> u64 {
        self.dropped.saturating_add(self.unproven.len() as u64)
    }
}

/// All that the store keeps for a shard, by the ID of the cluster that left it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptEvents(BTreeMap<u64, RescuedEvents>);

/// How many events of each cluster the store has been given for a shard, the dropped ones included.
/// The coordinator has this, since the store may lose them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCounts(BTreeMap<u64, u64>);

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
        KeptCounts(self.0.iter().map(|(cluster, it)| (*cluster, count(it))).collect())
    }

    /// What the shard takes. Whatever this lacks of the `promised` events counts as dropped.
    pub fn into_carried(self, promised: &KeptCounts) -> CarriedEvents {
        let held = self.counts().0;
        let lack = |(cluster, count): (&u64, &u64)| {
            count.saturating_sub(held.get(cluster).copied().unwrap_or(0))
        };
        let dropped = promised.0.iter().map(lack).fold(0, u64::saturating_add);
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
    /// Takes the higher count of each cluster.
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

    fn run(cluster: u64, proven: &[u64], unproven: &[u64], dropped: u64) -> KeptEvents {
        let events = proven.iter().copied().map(event).collect();
        let unproven = unproven.iter().map(|it| event(*it).key()).collect();
        KeptEvents::of(cluster, RescuedEvents { events, dropped, unproven })
    }

    #[test]
    fn runs_give_the_same_in_any_order_and_however_often_they_are_repeated() {
        let runs = [run(7, &[1, 2, 3], &[], 5), run(7, &[1], &[2, 3], 5), run(4, &[8], &[9], 2)];
        for order in [[0, 1, 2, 2], [1, 0, 2, 1], [2, 1, 1, 0], [0, 2, 0, 1]] {
            let mut kept = KeptEvents::default();
            order.into_iter().for_each(|nth| kept.join(runs[nth].clone()));
            let (promised, events) = (kept.counts(), [1, 2, 3, 8].map(event).into());
            assert_eq!(kept.into_carried(&promised), CarriedEvents { events, dropped: 8 });
        }
    }

    #[test]
    fn what_the_store_has_lost_is_a_gap_though_it_has_other_events() {
        let (lost, left) = (run(7, &[1, 2], &[3], 1), run(4, &[5, 6, 7, 8, 9], &[], 0));
        let mut promised = lost.counts();
        promised.join(left.counts());
        let carried = left.into_carried(&promised);
        assert_eq!((carried.events.len(), carried.dropped), (5, 4));
    }
}
