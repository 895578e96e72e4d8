//! One session's events, sorted for the checks, and what its marks say about each tick.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Verdict};
use crate::record::{Event, Input, Mark, State};

const STEP_BITS: u32 = 34;
/// No honest run of fillers is longer, and a false one must not fill the judge's memory.
const MAX_FILLERS: u64 = 1 << 24;

/// A reply lists this many commands at most, the newest.
const LISTED_COMMANDS: usize = 4;

#[derive(Default)]
pub struct History<'a> {
    pub events: &'a [Event],
    /// By tick, and then by arrival.
    pub states: Vec<&'a State>,
    pub inputs: BTreeMap<u64, Vec<&'a Input>>,
    pub fillers: BTreeSet<u64>,
    /// Several can come before one step.
    pub commands: BTreeMap<u64, Vec<&'a [u8]>>,
    /// The same, by era and number.
    numbered: BTreeMap<(u64, u64), (u64, &'a [u8])>,
    /// By era: a reply has lacked room for the commands before this number.
    unlisted_before: BTreeMap<u64, u64>,
}

pub fn era(tick: u64) -> u64 {
    tick >> STEP_BITS
}

pub fn era_start(tick: u64) -> u64 {
    era(tick) << STEP_BITS
}

impl<'a> History<'a> {
    pub fn of(events: &'a [Event], verdict: &mut Verdict) -> History<'a> {
        let mut history = History { events, ..History::default() };
        for event in events {
            match event {
                Event::Input(input) => history.inputs.entry(input.tick).or_default().push(input),
                Event::State(state) => {
                    history.states.push(state);
                    history.note_marks(&state.marks, verdict);
                }
                Event::TurnedAway { why, .. } => {
                    *verdict.turned_away.entry(why.clone()).or_default() += 1;
                }
                _ => {}
            }
        }
        history.place_commands();
        history.states.sort_by_key(|state| (state.tick, state.at_us));
        history
    }

    fn note_marks(&mut self, marks: &'a [Mark], verdict: &mut Verdict) {
        let mut listed = Vec::new();
        for mark in marks {
            match *mark {
                Mark::Fillers { first, last } => {
                    self.fillers.extend(first..=last.min(first.saturating_add(MAX_FILLERS)));
                }
                Mark::Command { tick, number, ref command } => {
                    let account = (tick, &command[..]);
                    let known = *self.numbered.entry((era(tick), number)).or_insert(account);
                    let agrees = known == account && !listed.contains(&(era(tick), number));
                    verdict.expect(Promise::C1, agrees, || format!("two accounts of tick {tick}"));
                    listed.push((era(tick), number));
                }
            }
        }
        if let Some(&(era, oldest)) = listed.first().filter(|_| listed.len() >= LISTED_COMMANDS) {
            let before = self.unlisted_before.entry(era).or_default();
            *before = oldest.max(*before);
        }
    }

    /// A command for whose mark there was no room is placed by its receipt. The replay then shows
    /// whether it is there.
    fn place_commands(&mut self) {
        for event in self.events {
            if let Event::Command { bytes, saved_at_tick: Some(tick), number: Some(number) } = event
                && self.unlisted_before.get(&era(*tick)) > Some(number)
            {
                self.numbered.entry((era(*tick), *number)).or_insert((*tick, bytes));
            }
        }
        for &(tick, command) in self.numbered.values() {
            self.commands.entry(tick).or_default().push(command);
        }
    }

    /// Whether the server did anything of its own in the steps `after + 1..=up_to`.
    pub fn is_marked(&self, after: u64, up_to: u64) -> bool {
        after < up_to
            && (self.fillers.range(after + 1..=up_to).next().is_some()
                || self.commands.range(after + 1..=up_to).next().is_some())
    }

    pub fn has_cheat(&self) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Start { honest: false, .. }))
    }

    /// The highest tick in the era of `tick` that a client heard of. Marks go no further.
    pub fn last_heard(&self, tick: u64) -> Option<u64> {
        let heard = |state: &&&State| state.client.is_some() && era(state.tick) == era(tick);
        self.states.iter().rev().find(heard).map(|state| state.tick)
    }
}
