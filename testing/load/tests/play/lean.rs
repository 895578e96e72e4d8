//! Nobody can tell a lean player from a real one. Each run is played with and without them, and must
//! have the same datagrams at the same times, and the same report, down to each violation.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use skyreach::State;
use surefoot_game::fixed::Rng;
use surefoot_load::{LeanShare, Report};

use crate::catching_up::STEPS;
use crate::replay::Planted;
use crate::rig::{Passing, Rig};

const SESSIONS: u32 = 20;
const KILL: &str = "[[fault]]\nat_s = 5\naction = 'kill'\n";

type Meddler = fn(&Passing, &mut Rng) -> Option<u64>;

/// Returns the report, and the share of its states that lean players checked.
#[track_caller]
fn play_both(keys: &str, planted: Planted, meddle: Meddler) -> (Report, f64) {
    let (report, [lean, _]) = play_both_with(keys, meddle, |rig| rig.planted = planted);
    (report, lean)
}

/// Returns the share that they checked while they were steady too.
#[track_caller]
fn play_both_with(keys: &str, meddle: Meddler, change: impl Fn(&mut Rig)) -> (Report, [f64; 2]) {
    let [(real, real_traffic), (lean, lean_traffic)] = [0.0, 0.9].map(|lean| {
        let rig = Rig::new(&format!("duration_s = 15\nmeasure_from_s = 1\n[defaults]\n{keys}"));
        let rig = rig.with(|it| (it.sessions, it.lean) = (SESSIONS, lean)).with(&change);
        let traffic = Rc::new(RefCell::new(DefaultHasher::new()));
        let (hasher, mut rng) = (traffic.clone(), Rng::new(1));
        let rig = rig.meddling(move |it| {
            let datagram = (it.at_s.to_bits(), it.device_address, it.server, it.bytes);
            datagram.hash(&mut *hasher.borrow_mut());
            meddle(it, &mut rng)
        });
        (rig.play_by::<true>(), traffic.borrow().finish())
    });
    let (real, steady_states, lean) = (real.report, lean.tally.steady_states, lean.report);
    let shares =
        [lean.lean_states, steady_states].map(|it| it as f64 / lean.players.states_checked as f64);
    assert_eq!((real.lean_states, lean.lean_share), (0, 0.9));
    let lean = Report { lean_share: 0.0, lean_states: 0, ..lean };
    assert_eq!(serde_json::json!(lean), serde_json::json!(real));
    assert_eq!(lean_traffic, real_traffic, "the datagrams differ");
    (real, shares)
}

#[test]
fn lean_players_pace_and_fail_over_as_real_ones_do() {
    let keys = format!("clock_error_ppm = [-8000, 8000]\nframe_hz = [30, 240]\n{KILL}");
    for meddle in [|_, _| Some(0), |_, _| Some(25)] as [Meddler; 2] {
        let (report, lean) = play_both(&keys, Planted::Nothing, meddle);
        assert!(report.faults[0].victims > 0 && report.violations == 0);
        assert!((0.85..=0.9).contains(&lean), "{lean}");
    }
}

#[test]
fn players_stay_lean_through_a_failover() {
    let [calm, with_kill] = ["", KILL].map(|keys| {
        let (report, lean) = play_both(keys, Planted::Nothing, |_, _| Some(7));
        ((1.0 - lean) * report.players.states_checked as f64).round()
    });
    assert!(with_kill <= calm, "real clients checked {with_kill} states, and {calm} with no kill");
}

#[test]
fn steady_players_do_as_real_ones_at_the_edge_of_a_prompt_reply() {
    let keys = format!("clock_error_ppm = [-8000, 8000]\nframe_hz = [20, 240]\n{KILL}");
    // The round trip swells from nothing to 60 ms every three seconds.
    let swell: Meddler = |it, rng| Some((it.at_s * 10.0) as u64 % 30 + u64::from(rng.one_in(9)));
    let (_, [lean, steady]) = play_both_with(&keys, swell, |_| {});
    assert!((0.3..lean - 0.2).contains(&steady), "{steady} of {lean}");
    let (_, [_, steady]) = play_both_with("", |_, _| Some(12), |_| {});
    assert!(steady > 0.85, "{steady}");
}

#[test]
fn steady_players_do_as_real_ones_in_a_generator_that_is_late() {
    let keys = format!("clock_error_ppm = [-8000, 8000]\nframe_hz = [50, 240]\n{KILL}");
    let (report, [lean, steady]) =
        play_both_with(&keys, |_, _| Some(2), |rig| rig.generator_stutters = true);
    assert!(
        report.generator_late_share > 0.1 && (0.5..lean - 0.01).contains(&steady),
        "{steady} of {lean}"
    );
}

#[test]
fn lean_players_meet_loss_reordering_and_silence_as_real_ones_do() {
    let (report, lean) = play_both(KILL, Planted::Nothing, |it, rng| match rng.between(0, 200) {
        _ if (8.0..8.3).contains(&it.at_s) || (10.0..13.0).contains(&it.at_s) => None,
        0 => None,
        1 => Some(rng.between(10, 2_000) as u64),
        _ => Some(3),
    });
    assert!(report.players.inputs_applied < report.players.inputs_scheduled);
    assert!(report.violations == 0 && lean > 0.6, "{lean}");
}

#[test]
fn players_stay_lean_through_stalls_lost_replies_and_an_overload() {
    // The network stands still for 200 ms of every second.
    let stall: Meddler = |it, rng| {
        (!rng.one_in(50)).then_some(2 + 200u64.saturating_sub((it.at_s * 1e3) as u64 % 1_000))
    };
    let (report, [lean, _]) = play_both_with("", stall, |rig| rig.overload_s = (5.0, 5.6));
    assert!(report.digest_share > 0.01 && report.violations == 0);
    assert!(lean > 0.885, "{lean}");
    for planted in [Planted::WrongInput, Planted::SkippedStep] {
        let change = |rig: &mut Rig| (rig.overload_s, rig.planted) = ((5.0, 5.6), planted);
        assert!(play_both_with("", stall, change).0.violations >= u64::from(SESSIONS) * 10);
    }
}

#[test]
fn lean_players_come_go_and_take_commands_as_real_ones_do() {
    let keys = "stay_s = [3, 6]\nleave_silently_share = 0.3\nreplacement_is_returning_share = 0.5\n\
                reconnect_every_s = 4\nchange_source_port_every_s = 3\n\
                [[event]]\nat_s = 4\naction = 'command'\n";
    let (report, lean) = play_both(keys, Planted::Nothing, |_, _| Some(7));
    assert!(report.players.corrections > 0);
    assert!(report.violations == 0 && lean > 0.7, "{lean}");
}

#[test]
fn a_lean_player_finds_a_wrong_step() {
    for planted in [Planted::WrongInput, Planted::SkippedStep] {
        for meddle in [|_, _| Some(0), |_, _| Some(25)] as [Meddler; 2] {
            let (report, lean) = play_both("", planted, meddle);
            assert!(report.violations >= u64::from(SESSIONS) * 10 && lean > 0.6, "{lean}");
        }
    }
}

#[test]
fn a_rehearsal_spares_play_its_steps_and_changes_nothing_else() {
    let keys = format!("frame_hz = [30, 240]\nreconnect_every_s = 8\n{KILL}");
    let (report, _) = play_both_with(&keys, |_, _| Some(2), |rig| rig.rehearses = true);
    // Without one, there is more than a step for each input.
    let steps_per_input = f64::from(STEPS.get()) / report.players.inputs_applied as f64;
    assert!(report.violations == 0 && steps_per_input < 0.8, "{steps_per_input}");
    // Fillers and commands each take players off their scripts.
    let outage: Meddler =
        |it, _| (it.device_address.user % 2 == 0 || it.at_s as u32 != 4).then_some(2);
    let command = "[[event]]\nat_s = 8\naction = 'command'\n";
    let (report, [lean, _]) = play_both_with(command, outage, |rig| rig.rehearses = true);
    assert!(report.players.corrections > 0 && report.violations == 0 && lean > 0.8, "{lean}");
}

#[test]
fn a_rehearsed_player_finds_a_wrong_step() {
    for planted in [Planted::WrongInput, Planted::SkippedStep] {
        let change = |rig: &mut Rig| (rig.rehearses, rig.planted) = (true, planted);
        assert!(
            play_both_with("", |_, _| Some(2), change).0.violations >= u64::from(SESSIONS) * 10
        );
    }
}

#[test]
fn a_lean_player_finds_a_wrong_bit_in_any_byte() {
    // So that a player is lean again by the next, only each 20th step is wrong.
    const BYTES_PER_RUN: usize = 64;
    for first in (0..size_of::<State>()).step_by(BYTES_PER_RUN) {
        let count = BYTES_PER_RUN.min(size_of::<State>() - first);
        let rig = Rig::new("duration_s = 14\n[defaults]\njoin_s = 0\n").with(|rig| {
            (rig.sessions, rig.lean, rig.planted) = (2, 0.5, Planted::Bytes { first, count });
        });
        let report = rig.play_by::<true>().report;
        assert!(report.violations >= 2 * count as u64, "from byte {first}");
        assert!(report.lean_states >= 10 * count as u64, "from byte {first}");
    }
}

#[test]
fn a_tenth_of_the_crowd_must_be_real() {
    for text in ["0.91", "1", "-0.1", "NaN", "90%", ""] {
        assert!(text.parse::<LeanShare>().unwrap_err().contains("from 0 to 0.9"), "{text}");
    }
}
