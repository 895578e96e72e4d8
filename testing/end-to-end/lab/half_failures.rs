//! Servers that are neither dead nor well: frozen, cut off, or with a bad disk or clock.

use crate::harness::{Bench, Report, run, trial};

/// The fault outlasts the 2 s limit, so waiting for it to heal cannot pass.
fn lasting(keys: &str) -> String {
    format!("duration_s = 9\nfault = [{{ at_s = 2, for_s = 4, {keys} }}]")
}

fn partition(drop: &str) -> Report {
    trial("--coordinator etcd", &lasting(&format!("action = 'partition', drop = '{drop}'")))
}

#[test]
fn a_frozen_server_wakes_harmlessly() {
    trial("", &lasting("action = 'pause'")).assert_played_through(0);
}

#[test]
fn a_starved_server_costs_only_a_pause() {
    trial("", &lasting("action = 'starve'")).assert_played_through(0);
}

#[test]
fn a_server_cut_off_from_the_cluster_is_replaced() {
    partition("cluster_both_ways").assert_played_through(0);
}

#[test]
fn a_server_that_the_cluster_cannot_hear_is_replaced() {
    partition("target_to_cluster").assert_played_through(0);
}

#[test]
fn a_server_that_cannot_hear_the_cluster_is_replaced() {
    partition("cluster_to_target").assert_played_through(0);
}

#[test]
fn a_server_cut_off_from_its_peers_but_not_the_coordinator_is_replaced() {
    trial("--coordinator embedded", &lasting("action = 'partition'")).assert_played_through(0);
}

#[test]
fn a_server_that_its_players_cannot_hear_is_replaced() {
    assert!(partition("target_to_clients").fault(0, "disturbed") > 0.0);
}

#[test]
fn a_server_that_cannot_hear_its_players_is_replaced() {
    assert!(partition("clients_to_target").fault(0, "disturbed") > 0.0);
}

#[test]
fn a_server_cut_off_from_its_only_few_players_is_replaced() {
    let cut = lasting("action = 'partition', drop = 'clients_to_target'");
    assert!(trial("--sessions 8", &cut).fault(0, "disturbed") > 0.0);
}

#[test]
fn one_bad_link_is_played_through() {
    partition("one_link_both_ways").assert_played_through(0);
}

#[test]
fn play_goes_on_without_etcd() {
    let report = trial("", &lasting("action = 'coordinator_outage'"));
    assert_eq!(report.get("/inputs_applied"), report.get("/inputs_scheduled"));
}

#[test]
fn a_stepped_wall_clock_changes_nothing() {
    trial("", &lasting("action = 'clock_step', by_s = 86400")).assert_played_through(0);
}

#[test]
fn play_goes_on_by_itself_once_disks_that_were_all_full_have_room() {
    let fault = "action = 'disk_full', target = 'all', expect = 'resume'";
    trial("", &lasting(fault)).assert_nothing_lost();
}

#[test]
fn a_full_disk_loses_nothing() {
    trial("--saved disk", &lasting("action = 'disk_full'")).assert_played_through(0);
}

#[test]
fn a_stalled_disk_loses_nothing_or_the_lab_says_that_it_needs_root() {
    let (bench, scenario) = (Bench::new(), lasting("action = 'disk_stall'"));
    if std::fs::File::open("/dev/loop-control").is_ok() {
        bench.trial("--saved disk", &scenario).assert_played_through(0);
    } else {
        assert!(run(&mut bench.trial_command("", &scenario), 2).contains("needs root"));
    }
}

/// With a tenth of its need, a cluster is promised only safety while it lasts. The lab fixes the
/// servers' naps in such a run, so the last case gives them their default again.
#[test]
fn a_throttle_slows_every_path_and_loses_nothing() {
    let cases = [
        ("network_out", "--bundled"),
        ("network_in", "--relays 1"),
        ("cpu", ""),
        ("cpu", "--set gather_us=0"),
    ];
    std::thread::scope(|scope| {
        for (resource, path) in cases {
            let scenario = format!(
                "duration_s = 11\n[[fault]]\nat_s = 3\nfor_s = 2\naction = 'throttle'\n\
                 target = 'all'\nresource = '{resource}'\nshare = 0.1"
            );
            scope.spawn(move || {
                let report = trial(path, &scenario);
                report.assert_nothing_lost();
                assert!(report.fault(0, "disturbed") > 0.0 || resource == "cpu");
                assert!(
                    report.get("/generator_cpu_s") > 0.0 && report.get("/moves/failover") >= 0.0
                );
            });
        }
    });
}
