//! Forging a broken promise into a good record, to show that the checker would notice.

use std::collections::HashMap;

use surefoot_game::bytemuck::{bytes_of, try_pod_read_unaligned};
use surefoot_game::{Playtest, SessionId};
use surefoot_wire::Kind;

use crate::Promise;
use crate::record::{Entry, Line, Saved, State};

/// Changes the lines of one file so that they break `promise`, and perhaps others in its wake.
///
/// Returns the session that was wronged, or `None` if no honest one played three ticks in a row
/// undisturbed, at least three seconds into its life. It forges only those of [`Promise::ALL`].
pub fn forge<G: Playtest>(lines: &mut Vec<Line>, promise: Promise) -> Option<SessionId> {
    let (session, [first, second, third]) = find_calm(lines)?;
    let ours = |entry| Line { entry, session: Some(session) };
    let mut last = state(&lines[third])?.clone();
    match promise {
        Promise::W1 | Promise::W2 | Promise::W3 | Promise::C1 => return None,
        Promise::S1 => {
            let State { tick, fillers, state, .. } = state(&lines[first])?.clone();
            let (saved, at_us) = (Some(Saved { tick, fillers, state }), last.received_us);
            let read = Entry::ReadBack { saved, asked_us: at_us, received_us: at_us };
            lines.insert(third + 1, ours(read));
        }
        Promise::S2 => {
            let (rival, state) = rival::<G>(lines, [first, second, third])?;
            lines[third] = ours(Entry::State(State { state, ..last }));
            lines.insert(third, rival);
        }
        Promise::S3 => {
            lines[third] = ours(Entry::State(State { fillers: last.fillers + 2, ..last }))
        }
        Promise::S4 => {
            *last.state.first_mut()? ^= 1;
            lines.insert(third + 1, ours(Entry::State(last)));
        }
        Promise::S5 => {
            *last.state.first_mut()? ^= 1;
            lines[third] = ours(Entry::State(last));
        }
        Promise::S6 => drop(lines.remove(input_for(lines, third)?)),
        Promise::S7 => lines[third] = ours(Entry::State(State { received_us: 0, ..last })),
        Promise::S8 => lines.push(ours(Entry::Stranger {
            packet: vec![Kind::State as u8],
            bytes_sent: 100,
            bytes_received: 1,
            received_us: last.received_us,
        })),
        Promise::S9 => {
            let adopt =
                |tick, corrected| ours(Entry::Adopt { client: last.client, tick, corrected });
            let at = lines.iter().position(|line| *line == adopt(last.tick, false))?;
            lines[at] = adopt(last.tick, true);
        }
        Promise::S10 => {
            let (key, at_us) = (u128::MAX.into(), last.received_us);
            let answer = Entry::CommandSaved { key, tick: last.tick, number: 1, at_us };
            let issue = Entry::Command { key, command: [0xff; _], at_us };
            lines.splice(third..third, [issue, answer].map(ours));
        }
        Promise::S11 => {
            // A new client logs in every half second, and finds the same tick each time.
            let logins = (1..=8).flat_map(|nth| {
                let (client, at_us) =
                    (last.client + nth, last.received_us + u64::from(nth) * 500_000);
                let state = State { client, received_us: at_us, ..last.clone() };
                [Entry::Start { client, at_us }, Entry::State(state)].map(ours)
            });
            lines.splice(third + 1..third + 1, logins);
        }
    }
    Some(session)
}

fn state(line: &Line) -> Option<&State> {
    match &line.entry {
        Entry::State(state) => Some(state),
        _ => None,
    }
}

/// The first three states of a session that are new, consecutive and unmarked, late enough.
fn find_calm(lines: &[Line]) -> Option<(SessionId, [usize; 3])> {
    const EARLIEST_STATE: usize = 300;
    let mut newest: HashMap<SessionId, Vec<(usize, &State)>> = HashMap::new();
    lines.iter().enumerate().find_map(|(at, line)| {
        let session = line.session?;
        if matches!(line.entry, Entry::Session(profile) if profile.honest) {
            newest.insert(session, Vec::new());
        }
        let (states, new) = (newest.get_mut(&session)?, state(line)?);
        if states.last().is_none_or(|(_, old)| old.tick < new.tick) {
            states.push((at, new));
        }
        let three: &[_; 3] = states.get(EARLIEST_STATE..)?.last_chunk()?;
        let calm = three.iter().rev().zip(0..).all(|((_, old), back)| {
            let same_source = (old.client, old.epoch) == (new.client, new.epoch);
            same_source && old.tick + back == new.tick && old.marks.is_empty()
        });
        calm.then(|| (session, three.map(|(at, _)| at)))
    })
}

/// The line of the input that led to the state at line `at`.
fn input_for(lines: &[Line], at: usize) -> Option<usize> {
    let wanted = state(&lines[at])?.tick;
    lines[..at].iter().rposition(|line| {
        line.session == lines[at].session
            && matches!(line.entry, Entry::Input { tick, .. } if tick == wanted)
    })
}

/// A second payload for the middle state's tick, and the last state as that would have left it.
fn rival<G: Playtest>(
    lines: &[Line],
    [first, second, third]: [usize; 3],
) -> Option<(Line, Vec<u8>)> {
    let Entry::Header { world_seed, .. } = lines[0].entry else { return None };
    let game = G::new(world_seed);
    let mut rival = lines[input_for(lines, second)?].clone();
    let Entry::Input { input: payload, .. } = &mut rival.entry else { return None };
    let Entry::Input { input: next, .. } = &lines[input_for(lines, third)?].entry else {
        return None;
    };
    payload.iter_mut().for_each(|byte| *byte = !*byte);
    let mut forked = try_pod_read_unaligned(&state(&lines[first])?.state).ok()?;
    for input in [&*payload, next] {
        game.step(&mut forked, &try_pod_read_unaligned(input).ok()?);
    }
    Some((rival, bytes_of(&forked).into()))
}
