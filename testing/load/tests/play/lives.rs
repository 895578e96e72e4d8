//! Honest players who come, go, and have troubles of their own, none of which is held against
//! the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use surefoot_check::record::Entry;
use surefoot_load::Report;
use surefoot_wire::Kind;

use crate::rig::Rig;

fn play(keys: &str) -> Report {
    Rig::new(&format!("duration_s = 12\nmeasure_from_s = 2\n[defaults]\n{keys}")).play().passed()
}

fn joins(report: &Report) -> u64 {
    report.seconds.iter().map(|row| row.joins).sum()
}

fn sessions_by_second(report: &Report) -> Vec<u64> {
    report.seconds.iter().map(|row| row.sessions).collect()
}

#[test]
fn leavers_rejoin_where_they_were() {
    let report = play("leave_s = 2.5\nrejoin_s = 9.5\nleave_silently_share = 0.5");
    assert_eq!(sessions_by_second(&report)[1..], [24, 24, 0, 0, 0, 0, 0, 0, 24, 24, 24]);
    assert_eq!(report.players.sessions_offered, 24);
}

#[test]
fn each_leaver_is_replaced_and_everyone_is_read_back() {
    let keys = "stay_s = [1, 2]\nleave_silently_share = 0.3\nreplacement_is_returning_share = 0.5";
    let report = play(keys);
    let (joins, sessions) = (joins(&report), report.players.sessions_offered);
    assert!((170..220).contains(&joins) && (90..130).contains(&sessions), "{joins} {sessions}");
}

#[test]
fn a_limited_read_back_reaches_everyone_and_keeps_to_its_limit() {
    let mut rig = Rig::new("duration_s = 3\nmeasure_from_s = 2");
    let spans = Arc::new(Mutex::new(BTreeMap::<u32, Range<f64>>::new()));
    let noted = spans.clone();
    rig.read_backs_at_once = 3;
    rig.meddle = Box::new(move |it| {
        if it.at_s > 3.2 && Kind::of(it.bytes) == Ok(Kind::Join) {
            let mut spans = noted.lock().unwrap();
            spans.entry(it.device_address.user).or_insert(it.at_s..0.0).end = it.at_s;
        }
        Some(2)
    });
    assert_eq!(rig.play().passed().players.sessions_unanswered, 0);
    let spans = spans.lock().unwrap();
    let under_way = |at| spans.values().filter(|it| it.contains(at)).count();
    assert_eq!((spans.len(), spans.values().map(|it| under_way(&it.start)).max()), (24, Some(3)));
}

#[test]
fn reconnects_and_new_ports_cost_nothing() {
    let report = play("reconnect_every_s = 2\nchange_source_port_every_s = 1");
    assert!(joins(&report) >= 24 * 6);
    assert_eq!(report.players.inputs_applied, report.players.inputs_scheduled);
}

#[test]
fn the_forgetful_and_the_silent_find_every_saved_input_after_a_kill() {
    let report = play(
        "[[population]]\nshare = 0.5\nforget_everything_at_s = 4\nrejoin_after_s = [0, 2]\n\
         [[population]]\nshare = 0.5\nsilent_windows_s = [[3, 5], [8, 8.2]]\n\
         [[fault]]\nat_s = 4\naction = 'kill'",
    );
    assert_eq!(joins(&report), 36);
}

#[test]
fn a_player_back_from_a_long_silence_loses_no_input() {
    for until_s in [7.05, 8.05, 8.3, 10.5] {
        let players = play(&format!("silent_windows_s = [[2, {until_s}]]")).players;
        // A client makes no input while it logs in, which here takes less than a tick.
        assert!(players.inputs_unmade <= players.sessions_joined, "{until_s}");
        assert_eq!(players.inputs_applied + players.inputs_unmade, players.inputs_scheduled);
    }
}

#[test]
fn outages_and_stalls_heal_by_themselves() {
    let report = play(
        "network = 'wifi'\n[network.wifi]\nrtt_ms = [20, 80]\nstall_every_s = 4\n\
         stall_ms = [50, 900]\n[[event]]\nat_s = 2\naction = 'client_outage'\nfor_s = [0.1, 7]",
    );
    assert!(report.players.inputs_unmade > 0 && report.players.corrections > 0);
    assert!(report.seconds[11].inputs_applied > 2_000);
}

#[test]
fn inputs_leave_in_clumps_or_are_repeated() {
    for (keys, datagrams_per_input) in [
        ("frame_hz = 30", 0.3),
        ("send_hz = 50", 0.5),
        ("frame_hz = 144", 1.0),
        ("send_hz = 250", 2.5),
    ] {
        let report = play(keys);
        let ratio = report.datagrams_sent as f64 / report.players.inputs_scheduled as f64;
        assert!((ratio - datagrams_per_input).abs() < 0.03, "{keys}: {ratio}");
        assert!(report.players.inputs_healthy.abs_diff(24_000) < 250, "{keys}");
    }
}

#[test]
fn a_clock_off_by_a_thousandth_drops_nothing_in_half_an_hour() {
    let scenario = "duration_s = 1800\n[[population]]\nshare = 0.5\nclock_error_ppm = 1000\n\
        [[population]]\nshare = 0.5\nclock_error_ppm = -1000";
    let players = Rig::new(scenario).with(|rig| rig.sessions = 2).play().passed().players;
    assert_eq!((players.inputs_applied, players.corrections), (players.inputs_scheduled, 0));
}

#[test]
fn a_command_corrects_each_client_once() {
    let report = play("[event]\nat_s = 4\naction = 'command'\nwithin_s = 2");
    assert_eq!((report.commands_saved, report.players.corrections), (24, 24));
}

#[test]
fn aligned_players_send_together() {
    let scenario = "duration_s = 2\n[defaults]\nsend_phase = 'aligned'";
    for line in Rig::new(scenario).with(|rig| rig.records = true).play().record {
        if let Entry::Input { scheduled_us, .. } = line.entry {
            assert_eq!(scheduled_us % 10_000, 0);
        }
    }
}

#[test]
fn ids_have_the_pattern_that_was_asked_for() {
    let run = |keys: &str| {
        let scenario = format!("duration_s = 1\n[defaults]\njoin_s = 0\n{keys}");
        let outcome = Rig::new(&scenario).with(|rig| rig.records = true).play();
        let ids: BTreeSet<_> = outcome.record.iter().filter_map(|line| line.session).collect();
        assert_eq!(ids.len(), 24);
        (ids.iter().map(|id| id.0).collect::<Vec<_>>(), outcome.passed())
    };
    let halves = "[[population]]\nshare = 0.5\n".repeat(2);
    let (sequential, _) = run(&format!("ids = 'sequential'\nid_start = 100\n{halves}"));
    assert!(sequential.into_iter().eq(100..124));
    run(
        "ids = 'sequential'\n[[population]]\nshare = 0.5\n[[population]]\nshare = 0.5\nid_start = 5",
    );
    let (strided, _) = run("ids = 'strided'\nid_start = 0\nid_stride = 64");
    assert!(strided.into_iter().eq((0..24).map(|n| n * 64)));
    let (clustered, _) = run("ids = 'clustered'\nid_clusters = 3\nid_cluster_size_zipf = 1");
    let runs: BTreeSet<_> = clustered.chunk_by(|a, b| a + 1 == *b).map(<[u64]>::len).collect();
    assert!(runs.into_iter().eq([4, 7, 13]));
    assert_eq!(run("ids = 'same_owner'").1.seconds[0].busiest_over_mean_sessions, 4.0);
}
