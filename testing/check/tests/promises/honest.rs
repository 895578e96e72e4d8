//! No false alarms.

use std::time::{Duration, Instant};

use skyreach::Skyreach;
use surefoot_check::{Profile, check_directory, record};
use surefoot_client::Event;
use surefoot_game::{Era, TICK};
use surefoot_wire::state::Account;

use crate::rig::{CHEATER, HONEST, Rig, rough_run};

#[test]
fn rough_runs_pass_and_the_replay_reaches_their_end() {
    for seed in 0..20 {
        let mut rig = rough_run(seed);
        rig.answer();
        assert_eq!(rig.checker.saved().map(|it| it.0), Some(rig.owner.account.tick));
        rig.passes();
    }
}

#[test]
fn a_record_survives_its_files_and_a_bad_line_is_named() {
    let (findings, lines) = rough_run(0).finish();
    let directory = tempfile::tempdir().unwrap();
    assert!(check_directory::<Skyreach>(directory.path(), &[]).is_err());
    record::write(directory.path(), "0", &lines).unwrap();
    assert_eq!(check_directory::<Skyreach>(directory.path(), &[]).unwrap(), findings);

    let header = serde_json::to_string(&lines[0]).unwrap();
    std::fs::write(directory.path().join("1.jsonl"), header + "\n{}\n").unwrap();
    let error = check_directory::<Skyreach>(directory.path(), &[]).unwrap_err();
    assert!(error.place.ends_with("1.jsonl:2"), "{error}");
}

#[test]
fn rival_payloads_across_lost_and_late_replies_are_told_apart() {
    let mut rig = Rig::new(CHEATER);
    for gap in [1, 2, 5, 9, 3, 150] {
        let mut late = Vec::new();
        for nth in 0..gap {
            let rival = rig.rng.any();
            let payloads = [rig.send_next(), rig.send(rival)];
            let second = if gap < 10 { rig.rng.one_in(2) } else { nth > 100 };
            rig.step(payloads[usize::from(second)]);
            late.push(rig.reply());
        }
        late.into_iter().rev().for_each(|packet| rig.deliver(packet));
    }
    rig.passes();
}

#[test]
fn a_search_that_runs_out_is_counted_and_not_blamed() {
    let mut rig = Rig::new(CHEATER);
    rig.step_next();
    let late = rig.reply();
    for _ in 0..100 {
        let rival = rig.rng.any();
        let payloads = [rig.send_next(), rig.send(rival)];
        let second = rig.rng.one_in(2);
        rig.step(payloads[usize::from(second)]);
    }
    rig.play(10);
    assert_eq!(rig.audit.findings().states_undecided, 1);
    rig.deliver(late);
    let (findings, _) = rig.finish();
    assert_eq!((findings.violation_count, findings.states_undecided), (0, 2));
}

#[test]
fn a_read_back_may_lie_beyond_every_reply() {
    let mut rig = Rig::new(HONEST);
    rig.play(10);
    rig.step_next();
    rig.send_next();
    rig.fill(1);
    rig.promise(1);
    rig.apply_command(1);
    rig.step_next();
    rig.send_next();
    rig.fill(500);
    rig.read_back();
    rig.passes();
}

#[test]
fn a_deposed_owner_is_still_judged_long_afterwards() {
    let mut rig = Rig::new(HONEST);
    rig.play(300);
    rig.step_next();
    let late = rig.reply();
    rig.owner.epoch.0 += 1;
    rig.play(3_000);
    rig.deliver(late);
    rig.passes();
}

#[test]
fn a_relay_that_froze_is_still_judged_long_afterwards() {
    let mut rig = Rig::new(HONEST);
    rig.play(300);
    rig.step_next();
    let late = rig.reply();
    rig.port = 2;
    rig.play(3_000);
    rig.port = 1;
    rig.deliver(late);
    rig.passes();
}

#[test]
fn a_stalled_link_is_not_mistaken_for_a_fast_clock() {
    let mut rig = Rig::new(HONEST);
    rig.play(10);
    let step = |_| {
        rig.step_next();
        rig.reply()
    };
    let stalled: Vec<_> = (0..400).map(step).collect();
    stalled.into_iter().for_each(|packet| rig.deliver(packet));
    rig.now += TICK * 1_000;
    let now = rig.now;
    for _ in 0..240 {
        rig.now = now;
        rig.play(1);
    }
    rig.passes();
}

#[test]
fn a_player_from_before_the_run_is_taken_as_found() {
    let mut rig = Rig::new(Profile { may_exist: true, ..HONEST });
    let now = rig.now;
    for _ in 0..1_000 {
        let input = rig.rng.any();
        rig.step(input);
    }
    rig.now = now;
    rig.play(50);
    rig.passes();
}

#[test]
fn an_accepted_loss_passes_if_the_client_says_so() {
    let mut rig = Rig::new(HONEST);
    let backup = rig.owner.clone();
    rig.play(50);
    rig.audit.accept_loss(rig.now);
    let (confirmed, resumed) = (rig.owner.account.tick, Era(9).first_tick());
    rig.owner = backup;
    rig.owner.account = Account { tick: resumed, ..Account::default() };
    rig.tell(Event::ProgressLost { confirmed: Some(confirmed), resumed });
    rig.answer();
    rig.play(50);
    rig.read_back();
    rig.passes();
}

#[test]
fn a_read_beyond_rival_payloads_and_unanswered_commands_is_given_up_soon() {
    let mut rig = Rig::new(CHEATER);
    rig.play(1);
    for nth in 0..200 {
        if nth % 20 == 0 {
            rig.issue(nth + 1);
            rig.apply_command(nth + 1);
        }
        let rival = rig.rng.any();
        let payloads = [rig.send_next(), rig.send(rival)];
        let second = rig.rng.one_in(2);
        rig.step(payloads[usize::from(second)]);
    }
    rig.read_back();
    let began = Instant::now();
    let (findings, _) = rig.finish();
    assert_eq!((findings.violation_count, findings.states_undecided), (0, 1));
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
}
