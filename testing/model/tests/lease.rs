//! No lease outlives a takeover's wait, and one does without any of the rules for its quorum.

use stateright::{Checker, HasDiscoveries, Model};
use surefoot_model::lease::{Flaw, Leases};

#[test]
fn no_lease_is_renewed_once_a_takeover_waits() {
    let checker = Leases(None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_for_the_quorum_is_needed() {
    for flaw in [Flaw::RetiredAreForgotten, Flaw::RetirementOvertakesLoss, Flaw::QuorumFalls] {
        let checker = Leases(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_dfs().join().assert_any_discovery("no renewal after the wait has begun");
    }
}
