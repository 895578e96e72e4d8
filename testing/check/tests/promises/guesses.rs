//! Late replies from steps that the checker has guessed wrongly, since a command wiped out the difference.

use std::sync::Arc;

use puck::{Input, Puck, State};
use surefoot_check::{Audit, Checker, Findings, Sent};
use surefoot_client::Event;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Blocks, Game, Playtest, TICK, Tick, Time};
use surefoot_wire::delta::Changes;
use surefoot_wire::digest::StateDigest;
use surefoot_wire::state::{Account, Downlink, Mark, Newest, Outgoing, Payload, Reply};
use surefoot_wire::{Epoch, Key};

use crate::rig::{CHEATER, SESSION};

/// The owner takes the second payloads until a face-off, which comes before tick 3. Last of all comes
/// the reply for tick 2, as a delta from tick 1 with a digest.
fn judge_late_delta(spoil: fn(&mut State)) -> Findings {
    let (game, key, now) = (Arc::new(Puck::new(0)), Key([1; 16]), Time(1_000_000_000));
    let (mut audit, mut states) = (Audit::new(game.clone()), [game.spawn(SESSION); 4]);
    let mut checker = Checker::new(&mut audit, SESSION, CHEATER);
    let face_off = game.sample_command(1);
    let bytes = std::array::from_fn(|at| bytes_of(&face_off).get(at).copied().unwrap_or(0));
    checker.client_started(&mut audit, now, 0);
    checker.command_issued(&mut audit, now, 1, bytes);
    let payloads = [Input::push(0, 255), Input::push(64, 255)];
    for tick in 1..=3 {
        let sent = Sent { tick: Tick(tick as u64), scheduled: now, sent: now, client: 0 };
        payloads.iter().for_each(|it| checker.input_sent(&mut audit, sent, it));
        states[tick] = states[tick - 1];
        if tick == 3 {
            game.command(&mut states[tick], &face_off);
        }
        game.step(&mut states[tick], &payloads[usize::from(tick < 3)]);
    }
    spoil(&mut states[2]);
    let mut changes = Changes::default();
    changes.note(Blocks::ALL, bytes_of(&states[1]), bytes_of(&states[2]));
    let delta = Payload::Delta { since: Tick(1), changes: [&changes; 2] };
    let late = Payload::Digest(StateDigest::of(bytes_of(&states[2])), Some(&delta));
    let marks = [Mark::Command { tick: Tick(3), number: 1, bytes }];
    for (tick, marks, payload) in
        [(0, &[][..], Payload::Whole), (3, &marks, Payload::Whole), (2, &[], late)]
    {
        let (account, mut packet) = (Account { tick: Tick(tick), ..Account::default() }, vec![]);
        Outgoing { account, marks, state: bytes_of(&states[tick as usize]), payload }
            .write(Downlink { key: &key, epoch: Epoch(1), number: 0 }, &mut packet);
        let reply = Reply::open(&mut packet, &key, &Newest::default()).unwrap();
        let server = ([127, 0, 0, 1], 1).into();
        checker.client_event(&mut audit, now + TICK, 0, server, &Event::Heard(&reply, None));
    }
    checker.finish(&mut audit);
    audit.findings().clone()
}

#[test]
fn a_delta_from_a_state_that_was_guessed_wrongly_is_not_blamed() {
    let findings = judge_late_delta(|_| {});
    assert_eq!((findings.violations, findings.states_checked), (vec![], 3));
}

#[test]
fn such_a_delta_is_blamed_if_no_payloads_lead_to_its_digest() {
    assert_eq!(judge_late_delta(|state| state.position[0] += 1).violation_count, 1);
}
