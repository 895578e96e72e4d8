//! No lease outlives a takeover's wait, and one does without any of the rules for its quorum.

use stateright::{Checker, HasDiscoveries, Model};
use surefoot_model::lease::{Flaw, Leases};

const RETIRING: Leases = Leases { servers: 6, departures: 0, flaw: None };
const LEAVING: Leases = Leases { servers: 4, departures: 3, flaw: None };

#[test]
fn no_lease_is_renewed_once_a_takeover_waits() {
    for bounds in [RETIRING, LEAVING] {
        let checker = bounds.checker().spawn_dfs().join();
        println!("{bounds:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_for_the_quorum_is_needed() {
    for (flaw, bounds) in [
        (Flaw::RetiredAreForgotten, RETIRING),
        (Flaw::RetirementOvertakesLoss, RETIRING),
        (Flaw::QuorumFalls, RETIRING),
        (Flaw::ReturnsAreForgotten, LEAVING),
        (Flaw::DepartureOvertakesLoss, LEAVING),
    ] {
        let checker = Leases { flaw: Some(flaw), ..bounds }
            .checker()
            .finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_dfs().join().assert_any_discovery("no renewal after the wait has begun");
    }
}
