//! Which servers suffice as the witnesses of a change of facts.
//!
//! A new run of the store is believed only if those who cannot be asked would not suffice. So whoever
//! believes it has heard a witness of every confirmed change.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_types::map::ServerId;

/// So many peers note a change before it is confirmed, beside the server that has made it.
pub(super) const WITNESSES: usize = 2;

/// The zone of each member.
pub(super) struct Quorum(pub BTreeMap<ServerId, String>);

impl Quorum {
    pub fn members(&self) -> impl ExactSizeIterator<Item = ServerId> {
        self.0.keys().copied()
    }

    /// The fewest that a confirmed change has, with the server that has made it. Two suffice only where
    /// one crash leaves no third.
    fn fewest(&self) -> usize {
        (self.0.len() - 1).clamp(2, WITNESSES + 1).min(self.0.len())
    }

    /// A zone may be cut off with the store, so it suffices alone only with half of all members.
    pub fn is_met_by(&self, witnesses: &BTreeSet<ServerId>) -> bool {
        let zones = BTreeSet::from_iter(witnesses.iter().filter_map(|it| self.0.get(it)));
        let are_spread = zones.len() > 1 || self.0.values().all(|it| zones.contains(it));
        witnesses.len() >= self.fewest() && (are_spread || self.is_half(witnesses.len()))
    }

    /// Whether a change with these witnesses may be confirmed, while so many servers are `up`.
    pub fn confirms(&self, witnesses: &BTreeSet<ServerId>, up: usize) -> bool {
        self.is_half(up) && self.is_met_by(witnesses)
    }

    fn is_half(&self, servers: usize) -> bool {
        2 * servers >= self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a member's zone, and a capital one is a witness.
    fn is_met(members: &str) -> bool {
        let members = (0..).map(ServerId).zip(members.chars());
        let witnesses = members.clone().filter(|it| it.1.is_uppercase()).map(|it| it.0).collect();
        Quorum(members.map(|(id, zone)| (id, zone.to_lowercase().collect())).collect())
            .is_met_by(&witnesses)
    }

    #[test]
    fn a_change_needs_three_servers_but_rides_out_a_crash() {
        assert!(["A", "AA", "AAa", "ABc", "AAAa", "AAAaaaaaa"].into_iter().all(is_met));
        assert!(!["Aa", "Aaa", "AAaa", "AAaaa", "ABcabc"].into_iter().any(is_met));
    }

    #[test]
    fn no_change_is_confirmed_while_over_half_of_the_servers_are_down() {
        for (members, least_up) in [(8, 4), (9, 5)] {
            let quorum = Quorum((0..members).map(|it| (ServerId(it), String::new())).collect());
            let confirms = |up| quorum.confirms(&(0..3).map(ServerId).collect(), up);
            assert!(confirms(least_up) && !confirms(least_up - 1), "{members}");
        }
    }

    #[test]
    fn one_zone_confirms_nothing_with_under_half_of_the_servers() {
        assert!(["AAaBbbccc", "AAAbbb", "AAAAAaaabb"].into_iter().all(is_met));
        assert!(!["AAAbbbccc", "AAAAbbbbb", "AAAaaabbb"].into_iter().any(is_met));
    }
}
