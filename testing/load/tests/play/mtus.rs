//! Networks that limit the size of a packet.

use std::cell::Cell;
use std::rc::Rc;

use surefoot_load::scenario::Mtu;
use surefoot_load::{Report, Scenario};
use surefoot_wire::parts::is_part;

use crate::rig::{Passing, Rig};

const STEADY: &str = "duration_s = 4\nmeasure_from_s = 2\n";

fn at_mtu(mtu: u16) -> Rig {
    Rig::new(&format!("{STEADY}[defaults]\nnetwork = 'vpn'\n[network.vpn]\nmtu = {mtu}\n"))
}

#[test]
fn a_network_that_only_has_an_mtu_is_judged_as_a_clean_one() {
    let [clean, limited] = [Rig::new(STEADY), at_mtu(1_500)].map(|rig| rig.play().report);
    assert!(limited.passed && limited.datagrams_too_large == 0);
    assert_eq!(limited.to_string(), clean.to_string());
}

/// A Join has 200 bytes, and the headers of IPv4 and UDP have 28.
#[test]
fn what_does_not_fit_is_dropped_and_counted_each_way() {
    let [no_joins, no_states] = [227, 228].map(|mtu| at_mtu(mtu).play().report);
    assert!(no_joins.datagrams_sent == 0 && no_states.datagrams_sent > 0);
    for report in [no_joins, no_states] {
        assert!(report.datagrams_too_large > 0 && report.players.sessions_joined == 0);
        assert!(!report.passed && report.to_string().contains("too large for the MTU"));
    }
}

#[test]
fn a_limit_lowers_every_networks_mtu_and_raises_none() {
    let mut scenario: Scenario = "network = { home.loss = 0.1, tunnel.mtu = 576 }".parse().unwrap();
    scenario.limit_mtu(Mtu::try_from(1_280).unwrap());
    let mtus = ["clean", "home", "tunnel"].map(|name| Ok(scenario.networks[name].mtu));
    assert_eq!(mtus, [1_280, 1_280, 576].map(Mtu::try_from));
}

#[test]
fn an_impossible_mtu_is_refused_with_its_line() {
    for mtu in [67, 65_536] {
        let error = format!("[network.vpn]\nmtu = {mtu}").parse::<Scenario>().unwrap_err();
        let error = error.to_string();
        assert!(error.contains("line 2") && error.contains("from 68 to 65535"), "{error}");
    }
}

/// Plays `rig`, and says how many Parts the servers sent.
fn play_counting_parts(rig: Rig) -> (Report, u64) {
    let parts = Rc::new(Cell::new(0));
    let counter = parts.clone();
    let count = move |passing: &Passing| {
        counter.set(counter.get() + u64::from(passing.to_player && is_part(passing.bytes)));
        Some(0)
    };
    (rig.meddling(count).play().report, parts.get())
}

/// Players come back to whole states that list commands and fillers.
const RETURNS: &str = "duration_s = 14\nmeasure_from_s = 2\n\
    event = [{ at_s = 5, action = 'command', count = 6 }]\n\
    [defaults]\nnetwork = 'vpn'\nsilent_windows_s = [4, 6]\n\
    forget_everything_at_s = [[5.5], [9]]\nrejoin_after_s = 1\n";

/// Over IPv4 this MTU leaves 1,200 bytes, which is less than 1,280 does over IPv6.
#[test]
fn whole_states_with_marks_fit_a_small_mtu() {
    let (report, parts) =
        play_counting_parts(Rig::new(&format!("{RETURNS}[network.vpn]\nmtu = 1228")));
    assert!(report.passed && report.datagrams_too_large == 0);
    assert!(parts >= 2 * 2 * 24, "only {parts} Parts");
}

#[test]
fn parts_get_through_a_link_that_loses_reorders_and_duplicates() {
    let network = "mtu = 1228\nrtt_ms = 60\njitter_mean_ms = 20\nloss = 0.3\nduplicate = 0.1";
    let (report, parts) =
        play_counting_parts(Rig::new(&format!("{RETURNS}[network.vpn]\n{network}")));
    assert!(report.passed && report.datagrams_too_large == 0);
    assert!(parts >= 2 * 2 * 24, "only {parts} Parts");
}
