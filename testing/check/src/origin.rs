//! Where the first state of an era came from. It is taken on trust, but it accounts for a false
//! receipt only if a replay gives it from an import that was asked for. And it must not be a known
//! state that lacks a command which it is said to have. If it is of a copy that had a command where
//! clients saw none, a replay must give it too.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Era, Playtest, Tick};
use surefoot_node::commands::Receipt;
use surefoot_wire::state::Account;

use crate::chain::{Chain, First, Import};
use crate::commands::{Promised, is_first_step};
use crate::listed::{Applied, CommandBytes};
use crate::search::{MAX_UNSEEN_STEPS, apply_command, make_step, same};
use crate::world_updates;

/// A session rests after fewer fillers than this, unless its client logs in again.
pub(crate) const MOST_FILLERS_BEFORE_REST: u64 = 1_000;
/// Enough for every mix of payloads in a copy that a cheat sent two for at six ticks.
const MOST_BRANCHES: usize = 128;
/// A deposed leader soon gets no more inputs. So many ticks either side of its command are searched first,
const NEAR_TICKS: u64 = 16;
/// for every mix of payloads at up to ten of them.
const MOST_NEAR_BRANCHES: usize = 2_048;

impl<G: Playtest> Chain<G> {
    /// Takes a state of a new era. Its first reply tells what became of the commands that were due.
    #[cold]
    pub fn note_first(&mut self, game: &G, account: &Account, state: &G::State, is_reply: bool) {
        let head = self.tick;
        let first = First { tick: account.tick, fillers: account.fillers, state: *state, is_reply };
        if let Some(commands) = self.commands.as_ref().filter(|_| is_reply) {
            let leads_here = |fork, ends: RangeInclusive<Tick>| {
                let is_goal = |at, it: &_| ends.contains(&at) && self.fills_to(game, *it, &first);
                self.goes_on(game, (fork, *ends.end()), &[], &is_goal)
            };
            let promised = commands.next_promised(head..head + MAX_UNSEEN_STEPS);
            let unreached = promised.filter(|(tick, bytes)| {
                let is_goal = |_, it: &_| self.fills_only_without(game, *it, bytes, &first);
                self.goes_on(game, (head, Tick(tick.0 - 1)), &[], &is_goal)
            });
            // This loss may have found a copy of an earlier era that went further than the last one's.
            let is_other_copy = !commands.never_reached.is_empty()
                && !leads_here(head, head..=head + MOST_FILLERS_BEFORE_REST)
                && !self.history.ticks().any(|at| leads_here(at, at..=at));
            self.commands().never_reached.retain(|_| !is_other_copy);
            self.commands().never_reached.extend(unreached.map(|(tick, _)| tick));
        }
        if self.commands.is_some() || !self.imports.is_empty() {
            self.firsts.push(first);
        }
    }

    /// Whether a receipt that is false of its era is true of another history.
    pub fn explains(&self, game: &G, promised: &Promised) -> bool {
        let Promised { key, receipt: Receipt { tick, .. }, earlier, imports, .. } = *promised;
        let Some(commands) = &self.commands else { return false };
        // An import numbers pending commands anew, may take a tick, and may have the command already.
        let era = tick.era();
        let mut made = self.imports_in(game, era);
        let shown = self.firsts.iter().map(|it| it.tick).filter(|it| it.era() == era).max();
        let is_put_off =
            commands.is_applied(key, tick + 1, None) || !commands.listed.covers_step(tick + 1);
        match earlier {
            Some(it) if !is_first_step(it) || tick != it + 1 => false,
            Some(it) => shown.unwrap_or(it) >= it && made.any(|nth| nth < imports),
            None if !is_first_step(tick) => false,
            None if commands.is_applied(key, tick, None) => {
                self.imports.iter().any(|it| it.after < era)
            }
            None => made.any(|nth| is_put_off || self.imports[nth].keys.contains(&key)),
        }
    }

    /// Whether `era` may have begun with a salvaged copy that had applied this command.
    pub fn may_have_salvaged(&self, game: &G, key: u128, era: Era) -> bool {
        let Some(commands) = &self.commands else { return false };
        let (bytes, issued_in) = commands.issued(key);
        if self.imports_in(game, era).next().is_some() {
            return issued_in < era;
        }
        let (issued, applied) = commands.times_issued_and_applied(&bytes, era);
        let began_without = |first: &First<G::State>| {
            let leads_there = |at: &Tick| {
                self.history
                    .replay_to(game, *at)
                    .is_some_and(|it| self.fills_only_without(game, it, &bytes, first))
            };
            let lacks_it = |at: Tick| {
                let steps = at.era().first_tick()..at;
                at.era() == issued_in
                    && (steps.is_empty() || commands.listed.covers(steps.clone()))
                    && self.commands_in(steps).iter().all(|it| it.1 != bytes)
            };
            let origins = self.history.ticks().filter(|at| at.era() < era).filter(leads_there);
            origins.map(lacks_it).min() == Some(true)
        };
        let first = self.firsts.iter().find(|it| it.tick.era() == era);
        issued_in < era && applied < issued && !first.is_some_and(began_without)
    }

    /// A tick that applied a command which its era had begun with, whatever the era's list says.
    pub fn find_repeat(&self, game: &G) -> Option<Tick> {
        let (commands, all) = (self.commands.as_ref()?, self.commands_in(Tick(0)..Tick(u64::MAX)));
        let began_with = |era: Era, old: &Applied| {
            let first = self.firsts.iter().find(|it| it.is_reply && it.tick.era() == era)?;
            let end = self.history.ticks().filter(|it| it.era() == old.0.tick.era()).max()?;
            let is_goal = |_, it: &_| self.fills_to(game, *it, first);
            let leads_there = |by| self.goes_on(game, (Tick(old.0.tick.0 - 1), end), by, &is_goal);
            let others = Vec::from_iter(all.iter().copied().filter(|it| it != old));
            (leads_there(all) && !leads_there(&others)).then_some(first.tick)
        };
        all.iter().find_map(|&(Receipt { tick, .. }, bytes)| {
            let olds = self.commands_in(Tick(0)..tick.era().first_tick()).iter();
            let mut olds = olds.filter(|it| it.1 == bytes);
            let first = olds.find_map(|old| began_with(tick.era(), old))?;
            (first < tick && commands.times_issued_and_applied(&bytes, Era(0)).0 == 1)
                .then_some(tick)
        })
    }

    /// Which of the imports may have taken the first tick of `era`, by all that it has shown.
    pub fn imports_in(&self, game: &G, era: Era) -> impl Iterator<Item = usize> {
        (0..self.imports.len()).filter(move |nth| {
            let Import { state, after, .. } = self.imports[*nth];
            let follows = |it: &First<_>| match it.tick.since(era.first_tick()) {
                0 => !it.is_reply,
                steps => steps == it.fillers + 1 && self.fills_to(game, state, it),
            };
            after < era && self.firsts.iter().filter(|it| it.tick.era() == era).all(follows)
        })
    }

    /// Whether a copy that left the known history before `tick`, and then applied the commands in
    /// `past`, gives the first state of an era up to `heir`.
    pub fn was_salvaged(&self, game: &G, tick: Tick, past: &[Applied], heir: Era) -> bool {
        // Nobody may have seen a state of that era.
        let seen = self.firsts.iter().map(|it| it.tick.era());
        let heir = seen.filter(|it| *it >= heir).min().unwrap_or(heir);
        let firsts = Vec::from_iter(self.firsts.iter().filter(|it| {
            let (era, steps) = (it.tick.era(), it.tick.since(it.tick.era().first_tick()));
            let is_imported = || self.imports_in(game, era).next().is_some();
            tick.era() < era && era <= heir && (steps == it.fillers || steps > 0 && is_imported())
        }));
        let is_goal = |at: Tick, state: &G::State| {
            at >= tick && firsts.iter().any(|it| self.fills_to(game, *state, it))
        };
        let (start, end) = (tick.era().first_tick(), tick + MOST_FILLERS_BEFORE_REST);
        let agrees = |at: &Tick| self.commands_in(start..*at).iter().all(|it| past.contains(it));
        let forks = (start.0..tick.0).rev().take(MOST_FILLERS_BEFORE_REST as usize).map(Tick);
        let (mut forks, near) = (forks.filter(agrees), (tick + NEAR_TICKS, MOST_NEAR_BRANCHES));
        let mut near_forks = forks.clone().take(NEAR_TICKS as usize);
        near_forks.any(|fork| self.goes_on_within(game, (fork, end), near, past, &is_goal))
            || forks.any(|fork| self.goes_on(game, (fork, end), past, &is_goal))
    }

    /// Whether some of the inputs that were sent after `fork`, and then fillers, reach a goal by `end`.
    fn goes_on(
        &self,
        game: &G,
        (fork, end): (Tick, Tick),
        commands: &[Applied],
        is_goal: &dyn Fn(Tick, &G::State) -> bool,
    ) -> bool {
        self.goes_on_within(game, (fork, end), (end, MOST_BRANCHES), commands, is_goal)
    }

    /// The same, with no input after `last_input`, and so many branches.
    fn goes_on_within(
        &self,
        game: &G,
        (fork, end): (Tick, Tick),
        (last_input, branches): (Tick, usize),
        commands: &[Applied],
        is_goal: &dyn Fn(Tick, &G::State) -> bool,
    ) -> bool {
        let Some(forked) = self.history.replay_to(game, fork) else { return false };
        let due = |at: Tick| commands.iter().filter(move |it| it.0.tick == at).map(|it| &it.1);
        let fills_to_goal = |from: Tick, mut state: G::State| {
            (from.0..=end.0).map(Tick).any(|at| {
                let is_reached = is_goal(at, &state);
                make_step((game, self.history.heard()), &mut state, due(at + 1), [], None);
                is_reached
            })
        };
        let payload = |at: Tick, rival: bool| {
            self.history.payload(at, rival).or(self.pending.at(at).next().map(|it| it.1))
        };
        // Each path takes one kind of payload, and branches off one with the other kind.
        let mut paths = VecDeque::from([(fork, forked, false), (fork, forked, true)]);
        let mut branches = 0..branches;
        while let Some((start, mut played, rival)) = paths.pop_front() {
            for at in (start.0..=last_input.0).map(Tick) {
                if fills_to_goal(at, played) {
                    return true;
                }
                let Some(input) = payload(at + 1, rival) else { break };
                let other = payload(at + 1, !rival).filter(|it| bytes_of(it) != bytes_of(&input));
                if at > start && other.is_some() && branches.next().is_some() {
                    paths.push_back((at, played, !rival));
                }
                make_step((game, self.history.heard()), &mut played, due(at + 1), [], Some(input));
            }
        }
        false
    }

    /// Whether `state` leads to `first`, and would not after the `command`. A later command can cover
    /// an earlier one's effect, and in a game with surroundings, every era's first reply may have some.
    fn fills_only_without(
        &self,
        game: &G,
        state: G::State,
        command: &CommandBytes,
        first: &First<G::State>,
    ) -> bool {
        let mut commanded = state;
        self.fills_to(game, state, first) && {
            apply_command(game, &mut commanded, command);
            !self.fills_to(game, commanded, first)
        }
    }

    /// Whether the fillers that `first` counts, with the commands that are told, lead to it.
    fn fills_to(&self, game: &G, mut state: G::State, first: &First<G::State>) -> bool {
        let fillers = first.fillers.min(first.tick.since(first.tick.era().first_tick()));
        let start = first.tick.0 - fillers.min(MAX_UNSEEN_STEPS);
        let (updates, _) =
            world_updates::stamped(game, (Tick(start), &state), (first.tick, &first.state));
        for at in (start..first.tick.0).map(Tick) {
            let commands = self.commands_in(at..at + 1).iter().map(|it| &it.1);
            make_step(
                (game, self.history.heard()),
                &mut state,
                commands,
                world_updates::at(&updates, at + 1),
                None,
            );
        }
        match game.surroundings() {
            // Nobody has seen what a deposed leader told its copy of the world.
            Some(layout) => !layout.differ_elsewhere(bytes_of(&state), bytes_of(&first.state)),
            None => same::<G>(&state, &first.state),
        }
    }
}
