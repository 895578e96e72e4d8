//! States between which a leader has written twice to one place of the surroundings.

use std::sync::Arc;

use puck::{Input, Puck, State};
use surefoot_check::{Audit, Checker, Findings, Promise, Sent};
use surefoot_client::Event;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Era, FactBytes, Game, Region, TICK, Tick, Time, WorldTime, WorldUpdate};
use surefoot_node::admin::Player;
use surefoot_node::outbox::ToldStep;
use surefoot_wire::state::{Account, Downlink, Mark, Newest, Outgoing, Payload, Reply};
use surefoot_wire::{Epoch, Key, TimeRate};

use crate::rig::{HONEST, Rig, SESSION};

const STEPS: u64 = 150;

fn judge(updates: &[(u64, WorldUpdate)], spoil: fn(&mut State)) -> Findings {
    judge_told(updates, None, spoil)
}

/// The client pushes straight at the door, and sees only the first state and the last. If the facts
/// that were `put` are given, the leader tells of its updates.
fn judge_told(
    updates: &[(u64, WorldUpdate)],
    put: Option<&[u8]>,
    spoil: fn(&mut State),
) -> Findings {
    let (game, key, mut now) = (Arc::new(Puck::new(0)), Key([1; 16]), Time(1_000_000_000));
    let (mut audit, mut state) = (Audit::new(game.clone()), game.spawn(SESSION));
    let (mut checker, mut account) =
        (Checker::new(&mut audit, SESSION, HONEST), Account::default());
    checker.client_started(&mut audit, now, 0);
    for &until in put.unwrap_or_default() {
        audit.fact_put(until.into(), (Region::EVERYWHERE, &open_until(until)[..16]), now);
    }
    for nth in 0..=STEPS {
        if nth > 0 {
            (now, account.tick) = (now + TICK, account.tick + 1);
            let (tick, input) = (account.tick, Input::push(64, 255));
            checker.input_sent(
                &mut audit,
                Sent { tick, scheduled: now, sent: now, client: 0 },
                &input,
            );
            let before = bytes_of(&state).into();
            for (_, update) in updates.iter().filter(|(at, _)| *at == nth) {
                game.surroundings().unwrap().apply(bytes_of_mut(&mut state), tick, update);
            }
            game.step(&mut state, &input);
            if put.is_some() && updates.iter().any(|(at, _)| *at == nth) {
                let states = Some([before, bytes_of(&state).into()]);
                let step = ToldStep {
                    session: SESSION,
                    epoch: Epoch(1),
                    tick,
                    is_filler: false,
                    states,
                    offers: Vec::new(),
                };
                checker.step_told(&audit, now, &step);
            }
        }
        if nth == STEPS {
            spoil(&mut state);
        }
        if nth % STEPS == 0 {
            let mut packet = Vec::new();
            Outgoing { account, marks: &[], state: bytes_of(&state), payload: Payload::Whole }
                .write(Downlink { key: &key, epoch: Epoch(1), number: 0 }, &mut packet);
            let reply = Reply::open(&mut packet, &key, &Newest::default()).unwrap();
            let server = ([127, 0, 0, 1], 1).into();
            checker.client_event(&mut audit, now, 0, server, &Event::Heard(&reply, None));
        }
    }
    audit.findings().clone()
}

/// A door that is open from the start until then.
fn door(until: u8) -> WorldUpdate {
    WorldUpdate::Learn { slot: 0, revision: until.into(), bytes: open_until(until) }
}

fn open_until(until: u8) -> FactBytes {
    std::array::from_fn(|at| if at == 8 { until } else { 0 })
}

fn broken(findings: Findings) -> Vec<Promise> {
    findings.violations.iter().map(|it| it.promise).collect()
}

#[test]
fn a_covered_update_that_changed_nothing_else_is_replayed() {
    let findings = judge(&[(5, door(1)), (140, door(2))], |_| {});
    assert_eq!((findings.states_undecided, broken(findings)), (0, vec![]));
}

#[test]
fn a_count_of_updates_lets_no_illegal_state_pass() {
    let findings = judge(&[(5, door(1)), (140, door(2))], |state| state.position[0] += 1);
    assert_eq!(findings.honest_states_undecided, 1);
}

#[test]
fn more_updates_than_there_were_steps_are_illegal() {
    assert_eq!(broken(judge(&[(5, door(1)); 200], |_| {})), [Promise::S5]);
}

/// The puck goes through a door, whose slot then takes another fact.
fn through_a_door() -> [(u64, WorldUpdate); 2] {
    [(5, door(255)), (STEPS, door(2))]
}

#[test]
fn a_covered_update_that_its_leader_told_of_is_replayed() {
    let findings = judge_told(&through_a_door(), Some(&[255, 2]), |_| {});
    assert_eq!((findings.states_undecided, broken(findings)), (0, vec![]));
}

#[test]
fn a_state_that_the_told_updates_do_not_give_is_illegal() {
    let findings = judge_told(&through_a_door(), Some(&[255, 2]), |state| state.position[0] += 1);
    assert_eq!(broken(findings), [Promise::S5]);
}

#[test]
fn a_leader_is_not_believed_about_a_fact_that_was_never_put() {
    assert_eq!(judge_told(&through_a_door(), Some(&[2]), |_| {}).honest_states_undecided, 1);
}

/// A login of era 1 gets no reply, and the player rests. Only a read of era 2 ever shows it.
fn judge_unseen_era(spoil: fn(&mut State)) -> Findings {
    const UNIX_MS: u64 = 1_800_000_000_000;
    let (game, now) = (Arc::new(Puck::new(0)), Time(1_000_000_000));
    let (mut audit, mut state) = (Audit::new(game.clone()), game.spawn(SESSION));
    let mut checker = Checker::new(&mut audit, SESSION, HONEST);
    audit.expect_restarts();
    audit.set_date(UNIX_MS);
    checker.client_started(&mut audit, now, 0);
    let (tick, before) = (Era(1).first_tick() + 1, bytes_of(&state).into());
    let update = WorldUpdate::SetTime(WorldTime::from_unix_ms(UNIX_MS));
    game.surroundings().unwrap().apply(bytes_of_mut(&mut state), tick, &update);
    let rest = game.filler(&state);
    game.step(&mut state, &rest);
    let states = Some([before, bytes_of(&state).into()]);
    checker.step_told(
        &audit,
        now,
        &ToldStep {
            session: SESSION,
            epoch: Epoch(1),
            tick,
            is_filler: true,
            states,
            offers: Vec::new(),
        },
    );
    (0..50).for_each(|_| game.step(&mut state, &rest));
    spoil(&mut state);
    let player = Player {
        tick: Era(2).first_tick(),
        fillers: 0,
        state: bytes_of(&state).into(),
        ..Rig::new(HONEST).player(None)
    };
    checker.read_back(&mut audit, now + 100 * TICK, now + 101 * TICK, Some(&player));
    audit.findings().clone()
}

#[test]
fn told_updates_are_replayed_in_an_era_that_nobody_saw() {
    let findings = judge_unseen_era(|_| {});
    assert_eq!((findings.states_undecided, broken(findings)), (0, vec![]));
    assert_eq!(judge_unseen_era(|state| state.position[0] += 1).honest_states_undecided, 1);
}

/// A login's filler sets the world's time so many ticks behind the cluster's.
fn judge_trailing(behind: u64, percent: u8) -> Vec<Promise> {
    const UNIX_MS: u64 = 1_800_000_000_000;
    let (game, key, now) = (Arc::new(Puck::new(0)), Key([1; 16]), Time(1_000_000_000));
    let (mut audit, mut state) = (Audit::new(game.clone()), game.spawn(SESSION));
    let mut checker = Checker::new(&mut audit, SESSION, HONEST);
    audit.set_date(UNIX_MS);
    checker.client_started(&mut audit, now, 0);
    let (tick, clock) = (Tick(1), WorldTime::from_unix_ms(UNIX_MS + now.millis()));
    let update = WorldUpdate::SetTime(WorldTime(clock.0 - behind - 1));
    game.surroundings().unwrap().apply(bytes_of_mut(&mut state), tick, &update);
    let rest = game.filler(&state);
    game.step(&mut state, &rest);
    let rate = TimeRate::from_percent(percent);
    let account = Account { tick, fillers: 1, skipped_ticks: 3, rate, ..Account::default() };
    let (marks, mut packet) = (&[Mark::Fillers { first: tick, last: tick }], Vec::new());
    let outgoing = Outgoing { account, marks, state: bytes_of(&state), payload: Payload::Whole };
    outgoing.write(Downlink { key: &key, epoch: Epoch(1), number: 1 }, &mut packet);
    let reply = Reply::open(&mut packet, &key, &Newest::default()).unwrap();
    let heard = Event::Heard(&reply, None);
    checker.client_event(&mut audit, now, 0, ([127, 0, 0, 1], 1).into(), &heard);
    broken(audit.findings().clone())
}

#[test]
fn the_world_time_may_trail_no_further_in_slowed_time() {
    for percent in [100, 50] {
        assert_eq!(judge_trailing(20, percent), []);
        assert_eq!(judge_trailing(30, percent), [Promise::W1]);
    }
}

/// Real servers tell of none.
#[test]
#[should_panic(expected = "covered-updates")]
fn a_covered_update_that_moved_the_player_is_replayed() {
    assert_eq!(judge(&through_a_door(), |_| {}).honest_states_undecided, 0, "covered-updates");
}
