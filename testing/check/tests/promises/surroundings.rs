//! States between which a leader has written twice to one place of the surroundings.

use std::sync::Arc;

use puck::{Input, Puck, State};
use surefoot_check::{Audit, Checker, Findings, Promise, Sent};
use surefoot_client::Event;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, TICK, Time, WorldUpdate};
use surefoot_wire::state::{Account, Downlink, Newest, Outgoing, Payload, Reply};
use surefoot_wire::{Epoch, Key};

use crate::rig::{HONEST, SESSION};

const STEPS: u64 = 150;

/// The client pushes straight at the door, and sees only the first state and the last.
fn judge(updates: &[(u64, WorldUpdate)], spoil: fn(&mut State)) -> Findings {
    let (game, key, mut now) = (Arc::new(Puck::new(0)), Key([1; 16]), Time(1_000_000_000));
    let (mut audit, mut state) = (Audit::new(game.clone()), game.spawn(SESSION));
    let (mut checker, mut account) =
        (Checker::new(&mut audit, SESSION, HONEST), Account::default());
    checker.client_started(&mut audit, now, 0);
    for nth in 0..=STEPS {
        if nth > 0 {
            (now, account.tick) = (now + TICK, account.tick + 1);
            let (tick, input) = (account.tick, Input::push(64, 255));
            checker.input_sent(
                &mut audit,
                Sent { tick, scheduled: now, sent: now, client: 0 },
                &input,
            );
            for (_, update) in updates.iter().filter(|(at, _)| *at == nth) {
                game.surroundings().unwrap().apply(bytes_of_mut(&mut state), tick, update);
            }
            game.step(&mut state, &input);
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
    let bytes = std::array::from_fn(|at| if at == 8 { until } else { 0 });
    WorldUpdate::Learn { slot: 0, revision: until.into(), bytes }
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
#[test]
#[should_panic(expected = "covered-updates")]
fn a_covered_update_that_moved_the_player_is_replayed() {
    let findings = judge(&[(5, door(255)), (STEPS, door(2))], |_| {});
    assert_eq!(findings.honest_states_undecided, 0, "covered-updates");
}
