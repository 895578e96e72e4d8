//! L1: an era goes on from the last state of the one before it, unless an operator has accepted a loss.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_game::Playtest;
use surefoot_game::bytemuck::bytes_of;

use super::history::{History, era, era_start};
use super::replay::leading;
use super::{Promise, Verdict};
use crate::record::{Event, Record};

/// A session rests after fewer fillers than this.
const MOST_FILLERS: u64 = 1_000;

/// `seen` has a session's states by tick. Returns the eras that did not continue the one before.
pub fn check<G: Playtest>(
    game: &G,
    (record, history): (&Record, &History),
    seen: &BTreeMap<u64, G::State>,
    verdict: &mut Verdict,
) -> BTreeSet<u64> {
    let mut breaks = BTreeSet::new();
    for (last, first) in seen.iter().zip(seen.iter().skip(1)) {
        let (from, tick) = (*last.0, *first.0);
        let has_begun = |from_us: Option<u64>| {
            let mut in_era = history.states.iter().filter(|it| era(it.tick) == era(tick));
            from_us.is_some_and(|from_us| in_era.all(|it| from_us <= it.at_us))
        };
        let is_new = era(from) < era(tick);
        let may_continue = is_new && has_begun(record.restarts_from_us);
        let continues = !is_new || (may_continue && leads_to(game, history, last, first));
        if !continues {
            breaks.insert(era(tick));
        }
        let holds = continues || has_begun(record.loss_accepted_us);
        // A cheat's rival inputs leave more ways than are tried.
        if !holds && may_continue && history.has_cheat() {
            verdict.undecided += 1;
            breaks.remove(&era(tick));
            continue;
        }
        verdict.expect(Promise::L1, holds, || {
            format!("tick {tick} is in an era that nobody accepted, and does not continue {from}")
        });
    }
    breaks
}

/// Whether some of the inputs that were sent after `from`, and then fillers, end the old era in a
/// state from which the new era's fillers lead to `goal`.
fn leads_to<G: Playtest>(
    game: &G,
    history: &History,
    (&from, start): (&u64, &G::State),
    (&tick, goal): (&u64, &G::State),
) -> bool {
    // A command that is marked in the new era was still pending when the old one ended.
    let mut commands = history.commands.clone();
    let is_marked =
        |bytes: &[u8]| history.commands.values().flatten().any(|it| it.starts_with(bytes));
    for event in history.events {
        if let Event::Command { bytes, saved_at_tick: Some(at), .. } = event
            && !is_marked(bytes)
        {
            commands.entry(*at).or_default().push(bytes);
        }
    }
    let step = |state: &mut G::State, at: u64, input: Option<G::Input>| {
        let due = commands.get(&at).into_iter().flatten().filter_map(|it| leading(it));
        due.for_each(|command| game.command(state, &command));
        let input = input.unwrap_or_else(|| game.filler(state));
        game.step(state, &input);
    };
    let reaches_goal = |mut state: G::State| {
        (era_start(tick) + 1..=tick).for_each(|at| step(&mut state, at, None));
        bytes_of(&state) == bytes_of(goal)
    };
    let mut played = *start;
    for last_input in from.. {
        let mut filled = played;
        for at in last_input + 1..last_input + MOST_FILLERS {
            if reaches_goal(filled) {
                return true;
            }
            step(&mut filled, at, None);
        }
        let sent = history.inputs.get(&(last_input + 1)).and_then(|all| all.last());
        let Some(input) = sent.and_then(|it| leading(&it.bytes)) else { break };
        step(&mut played, last_input + 1, Some(input));
    }
    false
}
