//! Whether the first state of an era goes on from the last that was seen before it, as it must if
//! the era is no loss.
//!
//! The old era may have taken steps that nobody saw, and nothing says how many. Each was a filler,
//! or applied a payload that was sent. The new era's steps are all fillers, since no client could
//! name its ticks before it had this state.

use surefoot_game::{Playtest, Tick};
use surefoot_wire::state::Account;

use crate::Undecided;
use crate::bodies::{are_marked, lack_of_offers};
use crate::chain::Chain;
use crate::listed::Applied;
use crate::origin::MOST_FILLERS_BEFORE_REST;
use crate::search::{MAX_UNSEEN_STEPS, make_step, same};
use crate::world_updates::{self, Briefings, Placed};

/// Paths of at most so many steps are tried first. The shorter they are, the more mixes of inputs
/// and fillers a budget covers.
const SHORT_PATHS: [u64; 4] = [16, 24, 32, 64];

/// What a search for the unseen steps found.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Continuity {
    Continues,
    Broken,
    Undecided(Undecided),
}

/// The `nth` payload that was sent for each tick, or with `None`, fillers.
type Lane = Option<usize>;

struct Search<'a, G: Playtest> {
    game: &'a G,
    chain: &'a Chain<G>,
    /// Those after the start, and up to the goal.
    commands: Vec<Applied>,
    world_updates: Vec<Placed>,
    goal: (Tick, &'a G::State),
    /// How many more steps may be tried.
    budget: usize,
    /// No path goes on from this tick.
    horizon: Tick,
    /// Otherwise the fillers' lane takes a payload wherever no leader has told of a filler.
    fills_anywhere: bool,
    /// Whether some path went untried for want of changes of lane.
    cut_short: bool,
}

impl<G: Playtest> Chain<G> {
    /// Looks for steps from `start` to the state of a later era, and tries about `budget` of them.
    pub fn continuity(
        &self,
        game: &G,
        start: (Tick, G::State),
        (account, state): (&Account, &G::State),
        budget: usize,
    ) -> Continuity {
        let steps = account.tick.since(account.tick.era().first_tick());
        if account.fillers != steps || steps > MAX_UNSEEN_STEPS {
            return Continuity::Broken;
        }
        let listed = self.commands.iter().flat_map(|it| &it.last_list.1);
        let on_the_way = |it: &&Applied| start.0 < it.0.tick && it.0.tick <= account.tick;
        let commands = listed.filter(on_the_way).copied().collect();
        let goal = (account.tick, state);
        let (from, untold) = ((start.0, &start.1), Briefings::new());
        let world_updates = untold.between(game, from, goal);
        let horizon = Tick(0);
        let mut search = Search {
            game,
            chain: self,
            commands,
            world_updates,
            goal,
            budget,
            horizon,
            fills_anywhere: true,
            cut_short: true,
        };
        // Most paths are plain, however long. But on a jittery link, a few steps can change lane more often
        // than a search of all lengths reaches.
        let plain = (Tick(u64::MAX), budget / 32);
        let short = SHORT_PATHS.map(|steps| (start.0 + steps, budget / 2));
        let is_found =
            |(horizon, steps)| search.run(start, horizon, steps) == Continuity::Continues;
        if [plain].into_iter().chain(short).any(is_found) {
            return Continuity::Continues;
        }
        let found = search.run_fully(start, budget);
        // The stamps mislead if one was covered, or if one of the old era fits the new era too.
        let told = self.history.briefings.trace(game, from, goal).unwrap_or_default();
        if found != Continuity::Continues
            && told.iter().any(|it| !search.world_updates.contains(it))
        {
            search.world_updates = told;
            if search.run_fully(start, budget) == Continuity::Continues {
                return Continuity::Continues;
            }
        }
        let offers = (self.history.heard(), &self.history.told);
        match found {
            Continuity::Broken if untold.check_all_told(game, from, goal).is_err() => {
                Continuity::Undecided(Undecided::WorldUntold)
            }
            // The old era's unseen steps may have gone by offers that nobody has told of.
            Continuity::Broken if are_marked(game, from.1, state) => {
                lack_of_offers(game, offers, [from, goal], false)
                    .map_or(found, Continuity::Undecided)
            }
            found => found,
        }
    }

    /// Whether the state of a new era goes on from one that came before the head.
    pub fn has_gone_back(&self, game: &G, (account, state): (&Account, &G::State)) -> bool {
        let leads_there = |at: Tick| {
            self.history.replay_to(game, at).is_some_and(|old| {
                self.continuity(game, (at, old), (account, state), 0) == Continuity::Continues
            })
        };
        self.history.ticks().filter(|at| *at < self.tick).any(leads_there)
    }
}

impl<G: Playtest> Search<'_, G> {
    /// Tries paths of any length. If they are too many, it tries those with only told fillers.
    fn run_fully(&mut self, start: (Tick, G::State), budget: usize) -> Continuity {
        let found = self.run(start, Tick(u64::MAX), budget);
        let is_any_told = self.chain.history.told_fillers.last() > Some(&start.0);
        if !(is_any_told && matches!(found, Continuity::Undecided(_))) {
            return found;
        }
        self.fills_anywhere = false;
        let guided = self.run(start, Tick(u64::MAX), budget);
        self.fills_anywhere = true;
        if guided == Continuity::Continues { guided } else { found }
    }

    fn run(&mut self, start: (Tick, G::State), horizon: Tick, budget: usize) -> Continuity {
        (self.horizon, self.budget, self.cut_short) = (horizon, budget, true);
        // A server takes runs of inputs, so the true path seldom changes lane.
        for changes in 0.. {
            if !std::mem::take(&mut self.cut_short) {
                break;
            } else if [Some(0), None].into_iter().any(|it| self.follow(start, it, changes)) {
                return Continuity::Continues;
            } else if self.budget == 0 {
                return Continuity::Undecided(Undecided::TooManyPaths);
            }
        }
        Continuity::Broken
    }

    fn follow(
        &mut self,
        (mut tick, mut state): (Tick, G::State),
        lane: Lane,
        changes: u32,
    ) -> bool {
        for _ in 0..MOST_FILLERS_BEFORE_REST {
            if self.ends_era_at(tick, state) {
                return true;
            } else if self.budget == 0 || tick == self.horizon {
                return false;
            }
            let payloads = Vec::from_iter(self.chain.pending.at(tick + 1).map(|it| it.1));
            let may_fill =
                self.fills_anywhere || self.chain.history.told_fillers.contains(&(tick + 1));
            let instead = (!may_fill).then_some(0);
            let pick = |lane: Lane| Some(lane.or(instead)?.min(payloads.len().checked_sub(1)?));
            let others = (0..payloads.len()).map(Some).chain([None]);
            for other in others.filter(|other| pick(*other) != pick(lane)) {
                let Some(changes) = changes.checked_sub(1) else {
                    self.cut_short = true;
                    break;
                };
                let mut state = state;
                self.step(&mut state, tick + 1, pick(other).map(|nth| payloads[nth]));
                if self.follow((tick + 1, state), other, changes) {
                    return true;
                }
            }
            tick = tick + 1;
            self.step(&mut state, tick, pick(lane).map(|nth| payloads[nth]));
        }
        false
    }

    /// Whether the goal is reached if the era of `tick` takes no further step.
    fn ends_era_at(&mut self, tick: Tick, mut state: G::State) -> bool {
        let (goal, goal_state) = self.goal;
        let next_command = self.commands.iter().map(|it| it.0.tick).find(|it| *it > tick);
        let later_updates = self.world_updates.iter().filter(|it| it.0.era() > tick.era());
        match later_updates.map(|it| it.0).chain(next_command).min().map(Tick::era) {
            Some(era) if era == tick.era() => false,
            // The player logged in during an era in between, and no reply of it arrived.
            Some(era) if era < goal.era() => self.follow((era.first_tick(), state), None, 0),
            _ => {
                let steps = goal.era().first_tick().0 + 1..=goal.0;
                steps.for_each(|at| self.step(&mut state, Tick(at), None));
                same::<G>(&state, goal_state)
            }
        }
    }

    fn step(&mut self, state: &mut G::State, tick: Tick, input: Option<G::Input>) {
        self.budget = self.budget.saturating_sub(1);
        let due = self.commands.iter().filter(|it| it.0.tick == tick).map(|it| &it.1);
        let rules = (self.game, self.chain.history.bodies_for(tick));
        make_step(rules, state, due, world_updates::at(&self.world_updates, tick), input);
    }
}
