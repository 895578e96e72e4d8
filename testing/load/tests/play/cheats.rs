//! Each cheat does what its name says, as the record shows, and gains nothing by it.

use std::collections::BTreeMap;

use skyreach::Skyreach;
use surefoot_check::check_lines;
use surefoot_check::record::Entry;
use surefoot_game::Tick;
use surefoot_load::Report;

use crate::rig::Rig;

const SESSIONS: u64 = 4;

/// An input, as the record has it.
struct Made {
    client: u32,
    tick: Tick,
    bytes: Vec<u8>,
    /// How far it is ahead of the newest state.
    lead: i128,
}

/// Plays through a kill. Returns one cheater's inputs, and the ticks of its states.
fn cheat(keys: &str) -> (Report, Vec<Made>, Vec<Tick>) {
    let scenario = format!(
        "duration_s = 8\n[defaults]\njoin_s = 0\nhonest = false\n{keys}\n\
         [fault]\nat_s = 4\naction = 'kill'"
    );
    let outcome = Rig::new(&scenario)
        .with(|rig| (rig.records, rig.sessions) = (true, SESSIONS as u32))
        .play();
    let session = outcome.record.iter().find_map(|line| line.session);
    let (mut inputs, mut states) = (Vec::new(), vec![Tick(0)]);
    for line in outcome.record.iter().filter(|line| line.session == session).cloned() {
        match line.entry {
            Entry::Input { client, tick, input, .. } => {
                let lead = i128::from(tick.0) - i128::from(states.last().unwrap().0);
                inputs.push(Made { client, tick, bytes: input, lead });
            }
            Entry::State(state) => {
                assert!(state.tick.0 <= state.received_us / 10_000 + 25);
                states.push(state.tick);
            }
            _ => {}
        }
    }
    let offline = check_lines::<Skyreach>(&outcome.record);
    assert_eq!(offline.unwrap().violation_count, 0);
    let report = outcome.passed();
    assert!(report.players.states_checked > 100 * report.states_undecided);
    assert!(states.last() > Some(&Tick(700)), "it was not let play");
    (report, inputs, states)
}

fn ticks_with_rivals(inputs: &[Made]) -> usize {
    let mut first = BTreeMap::new();
    inputs.iter().filter(|it| *first.entry(it.tick).or_insert(&it.bytes) != &it.bytes).count()
}

#[test]
fn a_fast_clock_only_gets_ahead_of_its_states() {
    for keys in ["behaviour = 'fast_clock'", "send_hz = 300", "clock_error_ppm = 500_000"] {
        let (_, inputs, _) = cheat(keys);
        assert!(inputs.iter().any(|input| input.lead == 200), "{keys}");
    }
}

#[test]
fn a_lag_switch_is_overtaken_by_fillers() {
    let (report, inputs, _) = cheat("behaviour = 'hold_then_dump'\nhold_s = 1.5\nevery_s = 3");
    assert!(inputs.iter().any(|input| input.lead >= 145));
    let players = &report.populations["players"];
    assert!(players.inputs_scheduled - players.inputs_applied > SESSIONS * 150);
}

#[test]
fn extreme_fields_are_applied_within_the_rules() {
    let (report, inputs, _) = cheat("behaviour = 'extreme_fields'\nbad_input_share = 0.5");
    let is_extreme = |it: &&Made| it.bytes.iter().all(|byte| [0, 0x7f, 0x80, 0xff].contains(byte));
    assert!((330..470).contains(&inputs.iter().filter(is_extreme).count()));
    let players = &report.populations["players"];
    assert_eq!(players.inputs_applied, players.inputs_scheduled);
}

#[test]
fn a_bad_sequence_names_ticks_on_both_sides() {
    let (_, inputs, _) = cheat("behaviour = 'bad_sequence'");
    for leads in [-10_000..-2, 3..300, 1 << 30..1 << 33, 1 << 63..1 << 65] {
        assert!(inputs.iter().any(|input| leads.contains(&input.lead)), "{leads:?}");
    }
}

#[test]
fn a_rollback_rewrites_saved_ticks_in_vain() {
    let (_, inputs, states) = cheat("behaviour = 'rollback'\nrollback_s = 2\nact_at_s = 3.9");
    assert!(ticks_with_rivals(&inputs) >= 200 && inputs.iter().any(|input| input.lead < -195));
    assert!(states.is_sorted());
}

#[test]
fn two_clients_fight_over_one_chain_of_states() {
    let (_, inputs, _) = cheat("behaviour = 'two_clients'\nact_at_s = 1");
    let turns = inputs.chunk_by(|a, b| a.client == b.client).count();
    assert!(turns > 1_000 && ticks_with_rivals(&inputs) > 300, "{turns}");
}

#[test]
fn equivocation_sends_rivals_and_either_may_win() {
    let (report, inputs, _) = cheat("behaviour = 'equivocate'\nbad_input_share = 0.5");
    assert!(ticks_with_rivals(&inputs) > 300);
    assert!(report.populations["players"].corrections > SESSIONS * 100);
}

#[test]
fn a_flood_sends_at_its_rate() {
    let (report, ..) = cheat("behaviour = 'flood'\nsend_hz = 3000");
    assert!(report.datagrams_sent.abs_diff(SESSIONS * 8 * 3_000) < 3_000);
}

#[test]
fn outsiders_get_less_than_they_send() {
    for (behaviour, gets_answers) in
        [("garbage", false), ("impersonate", true), ("half_open_joins", true)]
    {
        let scenario = format!(
            "duration_s = 5\n[outsider]\nbehaviour = '{behaviour}'\npackets_per_s_per_n = 50\n\
             window_s = [[1, 2], [3, 4]]"
        );
        let strangers = Rig::new(&scenario).with(|rig| rig.parts = 2).play().passed().strangers;
        assert!(strangers.datagrams_sent.abs_diff(24 * 50 * 2) <= 4, "{behaviour}");
        assert!(strangers.bytes_received > 0 || !gets_answers, "{behaviour}");
    }
}

#[test]
fn a_hoverer_makes_no_input_and_its_time_runs_on() {
    let scenario = "duration_s = 8\n[defaults]\njoin_s = 0\nhonest = false\nbehaviour = 'hover'";
    let report = Rig::new(scenario).play().passed();
    assert_eq!(report.players.inputs_applied, 0);
    assert!(report.players.states_checked > 100);
}

#[test]
fn a_token_from_the_future_is_refused_and_its_player_plays_on() {
    let (report, ..) = cheat("behaviour = 'future_token'\nact_at_s = 2");
    assert_eq!((report.players.joins_refused, report.players.sessions_lost), (SESSIONS, 0));
}
