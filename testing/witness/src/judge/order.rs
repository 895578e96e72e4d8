//! The safety promises that need no replay: those about order, time, commands and strangers.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::history::{History, era, era_start};
use super::{Promise, Verdict};
use crate::record::{Event, MS, Record};

const TICK_US: u64 = 10 * MS;
const GRACE_US: u64 = 250 * MS;
const BANK_US: u64 = 2500 * MS;

/// `breaks` are the eras that did not continue the one before.
pub fn check(record: &Record, history: &History, breaks: &BTreeSet<u64>, verdict: &mut Verdict) {
    saved_stays_saved(record, history, verdict);
    no_extra_time(history, verdict);
    clients_move_on(record, history, breaks, verdict);
    commands_apply_once(history, breaks, verdict);
    for event in history.events {
        if let Event::Stranger { sent_bytes, received_bytes, states } = *event {
            verdict.expect(Promise::S8, states == 0 && received_bytes <= sent_bytes, || {
                format!("a stranger's {sent_bytes} bytes earned {received_bytes}, {states} states")
            });
        }
    }
}

/// A client or a read that began after a state had arrived knows nothing of it, and must find it.
fn saved_stays_saved(record: &Record, history: &History, verdict: &mut Verdict) {
    let mut earliest_higher = (u64::MAX, 0);
    for same_tick in history.states.chunk_by(|a, b| a.tick == b.tick).rev() {
        for state in same_tick {
            verdict.expect(Promise::S1, state.asked_us <= earliest_higher.0, || {
                format!("tick {} was found after {} had arrived", state.tick, earliest_higher.1)
            });
        }
        earliest_higher = earliest_higher.min((same_tick[0].at_us, same_tick[0].tick));
    }
    let mut last_client = None;
    for event in history.events {
        match *event {
            Event::Start { client, .. } => last_client = last_client.max(Some(client)),
            Event::Absent { asked_us }
                if record.loss_accepted_us.is_none_or(|it| it > asked_us + 1000 * MS) =>
            {
                let breach = || "the API had forgotten the player".into();
                verdict.expect(Promise::S1, asked_us <= earliest_higher.0, breach);
            }
            _ => {}
        }
    }
    let was_read_back = history.states.iter().any(|state| state.client == last_client);
    let holds = was_read_back || history.states.is_empty();
    let last_word = history.events.iter().rev().find_map(|event| match event {
        Event::TurnedAway { client, why, .. } if Some(*client) == last_client => Some(why),
        _ => None,
    });
    verdict.expect(Promise::S1, holds, || format!("it could not be read back: told {last_word:?}"));
}

fn no_extra_time(history: &History, verdict: &mut Verdict) {
    let starts = history.events.iter().filter_map(|event| match event {
        Event::Start { at_us, .. } => Some(*at_us),
        _ => None,
    });
    let began_us = starts.min().unwrap_or(0);
    let (mut earlier_eras, mut last_tick) = (0, 0);
    // The least lead that play has had over the clock. No step comes before its input was made.
    let mut least_lead_us = i64::MAX;
    for state in &history.states {
        if era(state.tick) != era(last_tick) {
            earlier_eras += last_tick - era_start(last_tick);
        }
        last_tick = state.tick;
        let played_us = (earlier_eras + state.tick - era_start(state.tick)) * TICK_US;
        let lead_us =
            |at_us: u64| played_us as i64 - (at_us.saturating_sub(began_us) * 101 / 100) as i64;
        let lead = lead_us(state.at_us);
        let holds = lead <= GRACE_US as i64
            && lead.saturating_sub(least_lead_us) <= BANK_US as i64
            && u64::from(state.credit) * TICK_US <= BANK_US;
        verdict.expect(Promise::S7, holds, || {
            format!("tick {} leads the clock by {lead} us, once {least_lead_us}", state.tick)
        });
        let inputs =
            history.inputs.get(&state.tick).filter(|_| !history.fillers.contains(&state.tick));
        if let Some(made_us) = inputs.into_iter().flatten().map(|input| input.due_us).min() {
            least_lead_us = least_lead_us.min(lead_us(made_us));
        }
    }
}

fn clients_move_on(
    record: &Record,
    history: &History,
    breaks: &BTreeSet<u64>,
    verdict: &mut Verdict,
) {
    let (mut cheats, mut told, mut last) = (HashSet::new(), HashSet::new(), HashMap::new());
    for event in history.events {
        match *event {
            Event::Start { client, honest: false, .. } => drop(cheats.insert(client)),
            Event::ToldOfLoss { client, tick } => drop(told.insert((client, tick))),
            _ => {}
        }
    }
    for event in history.events {
        let Event::Adopted { client, tick, predicted, corrected } = *event else { continue };
        let Some((before, predicted_before)) = last.insert(client, (tick, predicted)) else {
            continue;
        };
        verdict.expect(Promise::S3, tick > before, || format!("adopted {tick} after {before}"));
        if era(tick) != era(before) {
            let is_told = told.contains(&(client, tick));
            let is_loss = breaks.iter().any(|it| era(before) < *it && *it <= era(tick));
            let breach = || format!("client {client} was not told of the loss at {tick}");
            verdict.expect(Promise::L1, is_told || !is_loss, breach);
            let breach =
                || format!("client {client} was told of a loss at {tick}, and none was accepted");
            verdict.expect(Promise::L1, !is_told || record.loss_accepted_us.is_some(), breach);
        } else if !cheats.contains(&client) {
            let holds =
                predicted >= predicted_before && (!corrected || history.is_marked(before, tick));
            verdict.expect(Promise::S9, holds, || format!("client {client} snapped at {tick}"));
        }
    }
}

fn commands_apply_once(history: &History, breaks: &BTreeSet<u64>, verdict: &mut Verdict) {
    let mut sent = HashSet::new();
    for event in history.events {
        let Event::Command { bytes, saved_at_tick, .. } = event else { continue };
        sent.insert(&bytes[..]);
        // What was saved just before an era ended may never have reached a client.
        let was_lost = |tick| {
            history.last_heard(tick).is_none_or(|heard| heard < tick)
                && history.states.last().is_some_and(|last| era(last.tick) > era(tick))
        };
        if let Some(tick) = saved_at_tick.filter(|tick| !was_lost(*tick)) {
            let is_among = |all: &Vec<&[u8]>| all.iter().any(|it| it.starts_with(bytes));
            let last_mark = || history.commands.iter().rfind(|it| is_among(it.1)).map(|it| *it.0);
            // A salvaged command is given its new era's first tick, and is not applied again.
            let shows = match tick == era_start(tick) {
                true => last_mark().is_some_and(|it| it < tick),
                false => history.commands.get(&tick).is_some_and(is_among),
            };
            verdict.expect(Promise::C1, shows, || format!("saved at {tick}, and not there"));
        }
    }
    let mut applied = HashSet::new();
    let commands = history.commands.iter();
    for (tick, command) in commands.flat_map(|(tick, all)| all.iter().map(move |it| (tick, it))) {
        let was_sent = sent.iter().any(|bytes| command.starts_with(bytes));
        verdict.expect(Promise::S6, was_sent, || format!("nobody sent the command at {tick}"));
        let is_first = applied.insert((breaks.range(..=era(*tick)).next_back(), command));
        verdict.expect(Promise::C1, is_first, || format!("applied again at {tick}"));
    }
}
