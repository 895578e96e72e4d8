//! What the servers have said of where a session's commands were applied.
//!
//! The checker never guesses that. A reply's marks and a leader's list of applied commands each
//! tell all the commands of some ticks. Any two such accounts must agree where they overlap, and
//! the replay shows whether they are true.

use std::ops::Range;

use surefoot_game::{MAX_COMMAND_BYTES, Tick};
use surefoot_node::commands::Receipt;

use crate::Promise;
use crate::violation::{Verdict, broken};

pub(crate) type CommandBytes = [u8; MAX_COMMAND_BYTES];
pub(crate) type Applied = (Receipt, CommandBytes);

/// The steps from the state at `start` to the state at `end`.
pub(crate) type Steps = Range<Tick>;

#[derive(Default)]
pub(crate) struct Listed {
    /// In order of tick and number.
    applied: Vec<Applied>,
    /// The steps of which `applied` has every command. No two of these touch.
    told: Vec<Steps>,
}

impl Listed {
    /// Whether all that it knows is that `steps` have no command.
    pub fn is_only_empty(&self, steps: Steps) -> bool {
        self.applied.is_empty() && self.told == [steps]
    }

    #[inline]
    pub fn covers(&self, steps: Steps) -> bool {
        self.told.iter().any(|told| told.start <= steps.start && steps.end <= told.end)
    }

    pub fn covers_step(&self, tick: Tick) -> bool {
        self.covers(step_to(tick))
    }

    #[inline]
    pub fn within(&self, steps: Steps) -> &[Applied] {
        let later = &self.applied[self.applied.partition_point(|it| it.0.tick <= steps.start)..];
        &later[..later.partition_point(|it| it.0.tick <= steps.end)]
    }

    pub fn at(&self, tick: Tick) -> &[Applied] {
        self.within(step_to(tick))
    }

    /// Takes an account of all the commands in `steps`. The first account of a tick is kept.
    #[inline]
    pub fn learn(&mut self, steps: Steps, account: &[Applied]) -> Verdict {
        let mut verdict = Ok(());
        if account != self.within(steps.clone()) {
            verdict = self.add(steps.clone(), account);
        }
        let mut joined = steps;
        self.told.retain(|told| {
            let is_apart = told.end < joined.start || joined.end < told.start;
            if !is_apart {
                joined = told.start.min(joined.start)..told.end.max(joined.end);
            }
            is_apart
        });
        self.told.push(joined);
        if account.is_empty() { verdict } else { verdict.and(self.check_numbers()) }
    }

    #[cold]
    fn add(&mut self, steps: Steps, account: &[Applied]) -> Verdict {
        let (known, news): (Vec<Applied>, Vec<Applied>) =
            account.iter().partition(|it| self.covers_step(it.0.tick));
        let agrees = known == self.within(steps.clone());
        let is_inside = |it: &Applied| steps.start < it.0.tick && it.0.tick <= steps.end;
        let is_possible = account.iter().all(is_inside);
        self.applied.extend(news.into_iter().filter(is_inside));
        self.applied.sort_by_key(|it| it.0.tick);
        if agrees && is_possible {
            return Ok(());
        }
        broken(Promise::S10, format!("two accounts of the commands after {} differ", steps.start))
    }

    /// A number that is left out would be a command that the state has, and that nobody is told of.
    fn check_numbers(&self) -> Verdict {
        let is_wrong = |[(one, _), (next, _)]: &&[Applied; 2]| {
            one.number.checked_add(1) != Some(next.number) && self.covers(one.tick..next.tick)
        };
        self.applied.array_windows().find(is_wrong).map_or(Ok(()), |[(one, _), (next, _)]| {
            broken(Promise::S10, format!("command {} follows command {}", next.number, one.number))
        })
    }
}

fn step_to(tick: Tick) -> Steps {
    Tick(tick.0.saturating_sub(1))..tick
}
