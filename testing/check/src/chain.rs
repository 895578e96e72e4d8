//! The one line of states that a session may have, and the replay that extends it.

use std::collections::BTreeMap;

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Blocks, Game, Playtest, Tick, prefetch_blocks};
use surefoot_wire::state::{Account, Mark};

use crate::allowance::Allowance;
use crate::commands::{CommandBytes, Commands, listed_from};
use crate::history::History;
use crate::search::{Options, Path, Step, apply_command, find_path, find_path_within, place, same};
use crate::sent::Pending;
use crate::violation::{Objection, broken};
use crate::{ClientId, Promise, Sent, Shown, Undecided};

/// A session is closed long before this many steps can pass unseen.
const MAX_UNSEEN_STEPS: u64 = 100_000;
/// How many ways of placing unanswered commands are replayed for one read.
const MAX_PLACEMENTS: usize = 2_000;
/// How many steps all of those together may spend on searching among rival payloads.
const PLACEMENT_STEPS: usize = 1_000_000;

/// What a tick may have been, and what it was.
type Explained<G> = (Options<G>, Step<<G as Game>::Input>);

/// A state beyond the head, and what is said of the way there.
pub(crate) struct Claim<'a, G: Playtest> {
    pub account: &'a Account,
    pub state: &'a G::State,
    pub marks: &'a [Mark],
    /// False for a read-back, which has no marks, and for a client that may have confirmed
    /// marks which it never received.
    pub marks_complete: bool,
    pub new_owner: bool,
    /// Whether a command that has neither a mark nor a receipt may lie on the way.
    pub lacks_receipt: bool,
    /// The client that has stepped from the head to this very state, and the blocks that changed.
    pub predicted: Option<(ClientId, Blocks)>,
}

/// Makes the field after it begin on a cache line.
#[repr(align(64))]
struct LineStart;

#[repr(C)] // What every reply touches stays together, ahead of the state.
pub(crate) struct Chain<G: Playtest> {
    pub tick: Tick,
    pub fillers: u64,
    /// Every step after this tick applied an input of this client, and nothing else.
    pub undisturbed: (Tick, ClientId),
    pub allowance: Allowance,
    pub pending: Pending<G::Input>,
    pub commands: Option<Box<Commands>>,
    /// The blocks that the last reply changed. The next will probably change the same.
    changed: Blocks,
    pub history: History<G>,
    line_start: LineStart,
    pub state: G::State,
}

impl<G: Playtest> Chain<G> {
    pub fn new(state: G::State) -> Self {
        Chain {
            tick: Tick(0),
            fillers: 0,
            undisturbed: (Tick(0), 0),
            allowance: Allowance::UNKNOWN,
            pending: Pending::new(),
            commands: None,
            changed: Blocks::ALL,
            history: History::new(Tick(0), &state),
            line_start: LineStart,
            state,
        }
    }

    /// Starts to load what a reply touches. Limits tend to read just beyond what changes.
    #[inline]
    pub fn prefetch(&self) {
        self.pending.prefetch();
        self.history.prefetch();
        prefetch_blocks(bytes_of(&self.state), self.changed | Blocks(0b11));
    }

    /// Moves the head to the claim, whatever the verdict, so that one fault is reported once.
    #[inline]
    pub fn extend(
        &mut self,
        game: &G,
        claim: &Claim<G>,
        keep_all: bool,
        on_shown: &mut impl FnMut(Shown),
    ) -> Result<(), Objection> {
        let verdict = match self.extend_plainly(game, claim, on_shown) {
            Some(verdict) => verdict,
            None => match self.explain(game, claim) {
                Ok(ticks) => self.extend_by(game, ticks, on_shown),
                Err(objection) => {
                    self.jump(claim.account, claim.state, keep_all, on_shown);
                    return Err(objection);
                }
            },
        };
        if claim.new_owner {
            self.history.pin();
        }
        if self.history.is_full() {
            self.history.turn_page(self.tick, self.fillers, &self.state, keep_all);
        }
        verdict.and(self.commands.as_mut().map_or(Ok(()), |commands| commands.check_due(self.tick)))
    }

    /// The common case, which allocates nothing: every step applied the only payload sent.
    #[inline]
    fn extend_plainly(
        &mut self,
        game: &G,
        claim: &Claim<G>,
        on_shown: &mut impl FnMut(Shown),
    ) -> Option<Result<(), Objection>> {
        let Account { tick, fillers, .. } = *claim.account;
        if fillers != self.fillers || claim.marks.iter().any(|mark| mark.last() > self.tick) {
            return None;
        }
        let steps = tick.since(self.tick);
        let inputs = self.pending.unrivalled(self.tick, steps)?;
        self.changed = match claim.predicted {
            Some((client, changed)) if inputs.clone().all(|it| it.0.client == client) => changed,
            _ => {
                let mut replayed = self.state;
                inputs.for_each(|(_, input)| game.step(&mut replayed, input));
                same::<G>(&replayed, claim.state).then_some(Blocks::ALL)?
            }
        };
        let verdict = check_limits(game, &self.state, claim.state, steps);
        let (old, new) = (bytes_of_mut(&mut self.state), bytes_of(claim.state));
        for (_, window) in self.changed.windows(new.len()) {
            old[window.clone()].copy_from_slice(&new[window]);
        }
        while let Some((sent, input)) = self.pending.settle(tick) {
            self.history.push(Step { input, filler: false, seen: sent.tick == tick });
            self.applied(sent, on_shown);
        }
        self.tick = tick;
        Some(verdict)
    }

    #[inline]
    fn applied(&mut self, sent: Sent, on_shown: &mut impl FnMut(Shown)) {
        self.allowance.not_past(sent.tick, sent.sent);
        if self.undisturbed.1 != sent.client {
            self.undisturbed = (self.undisturbed.0.max(Tick(sent.tick.0 - 1)), sent.client);
        }
        on_shown(Shown::Applied(sent));
    }

    #[cold]
    fn extend_by(
        &mut self,
        game: &G,
        ticks: Vec<Explained<G>>,
        on_shown: &mut impl FnMut(Shown),
    ) -> Result<(), Objection> {
        let mut verdict = Ok(());
        for (options, step) in ticks {
            self.tick = self.tick + 1;
            if step.filler || !options.commands.is_empty() {
                self.undisturbed.0 = self.tick;
            }
            for bytes in options.commands {
                apply_command(game, &mut self.state, &bytes);
                self.history.push_command(self.tick, bytes);
                verdict = verdict.and(self.commands.get_or_insert_default().show(self.tick, bytes));
            }
            let before = self.state;
            game.step(&mut self.state, &step.input);
            verdict = verdict.and(check_limits(game, &before, &self.state, 1));
            self.history.push(step);
            if step.filler {
                self.fillers += 1;
                on_shown(Shown::Filler(self.tick));
            }
            while let Some((sent, input)) = self.pending.settle(self.tick) {
                if !step.filler && bytes_of(&input) == bytes_of(&step.input) {
                    self.applied(sent, on_shown);
                } else {
                    self.history.push_rival(sent.tick, input);
                    on_shown(Shown::Dropped(sent));
                }
            }
        }
        verdict
    }

    /// Notes what the first state of a new era tells of the commands that were due in the last.
    #[cold]
    pub fn end_era(&mut self, game: &G, account: &Account, state: &G::State) {
        let start = account.tick.era().first_tick();
        let next = self.commands.as_ref().and_then(|commands| commands.next_due_before(start));
        let unreached = next.filter(|(tick, bytes)| {
            let mut commanded = *state;
            apply_command(game, &mut commanded, bytes);
            !same::<G>(&commanded, state) && self.rests_before(game, *tick, state)
        });
        if let Some(commands) = &mut self.commands {
            if !same::<G>(state, &self.state) {
                commands.doubt_earlier_eras();
            }
            commands.begin_era(start, unreached.map(|(tick, _)| tick));
        }
    }

    /// Whether some of the inputs that were sent, and then fillers, give `state` just before `tick`.
    fn rests_before(&self, game: &G, tick: Tick, state: &G::State) -> bool {
        let (steps, mut played) = (tick.since(self.tick + 1), self.state);
        for inputs in (0..=steps).take_while(|_| steps <= MAX_UNSEEN_STEPS) {
            let mut filled = played;
            for _ in inputs..steps {
                let filler = game.filler(&filled);
                game.step(&mut filled, &filler);
            }
            if same::<G>(&filled, state) {
                return true;
            }
            let Some((_, input)) = self.pending.at(self.tick + inputs + 1).next() else { break };
            game.step(&mut played, input);
        }
        false
    }

    /// Takes a state on trust.
    #[cold]
    pub fn jump(
        &mut self,
        account: &Account,
        state: &G::State,
        keep_all: bool,
        on_shown: &mut impl FnMut(Shown),
    ) {
        (self.tick, self.fillers, self.state) = (account.tick, account.fillers, *state);
        self.undisturbed.0 = self.tick;
        while let Some((sent, _)) = self.pending.settle(self.tick) {
            on_shown(Shown::Dropped(sent));
        }
        self.commands.get_or_insert_default().trust_until(self.tick);
        self.history.pin();
        self.history.turn_page(self.tick, self.fillers, state, keep_all);
    }

    /// Finds the steps from the head to the claim, or the promise that their absence breaks.
    #[cold]
    pub fn explain(&self, game: &G, claim: &Claim<G>) -> Result<Vec<Explained<G>>, Objection> {
        let (ticks, unplaced) = self.options(claim)?;
        let path = |from: &G::State| find_path(game, from, &ticks, unplaced, claim.state);
        let outcome = path(&self.state);
        if let Path::Found(steps) = outcome {
            return Ok(ticks.into_iter().zip(steps).collect());
        }
        let hidden_command = claim.lacks_receipt
            || (!claim.marks_complete || listed_from(claim.marks).is_some())
                && self.commands.as_ref().is_some_and(|it| it.in_doubt(self.tick));
        if hidden_command || matches!(outcome, Path::TooMany) {
            if !hidden_command && ticks.iter().all(|options| options.commands.is_empty()) {
                check_limits(game, &self.state, claim.state, ticks.len() as u64)?;
            }
            let why =
                if hidden_command { Undecided::UnplacedCommand } else { Undecided::TooManyPaths };
            return Err(Objection::Undecided(why));
        }
        self.history.blame_rival(game, |from| matches!(path(from), Path::Found(_)))?;
        let head = self.tick;
        if claim.new_owner {
            return broken(Promise::S1, format!("a new owner's state does not extend tick {head}"));
        }
        broken(Promise::S5, format!("no inputs that were sent lead here from tick {head}"))
    }

    /// Like [`Chain::explain`], for a read. It has no marks, and may be the last that is seen of
    /// the session, so commands whose answers were lost are tried before each step in turn.
    #[cold]
    pub fn explain_read(&self, game: &G, claim: &Claim<G>) -> Result<(), Objection> {
        let verdict = self.explain(game, claim).map(drop);
        let Err(Objection::Undecided(Undecided::UnplacedCommand)) = verdict else { return verdict };
        let (mut ticks, fillers) = self.options(claim)?;
        let commands = Vec::from_iter(self.commands.iter().flat_map(|it| it.unplaced()));
        let mut spare = PLACEMENT_STEPS;
        let mut fits = |ticks: &[Options<G>]| {
            let path = find_path_within(game, &self.state, ticks, 0, claim.state, &mut spare);
            matches!(path, Path::Found(_))
        };
        let mut tries = if fillers == 0 { MAX_PLACEMENTS } else { 0 };
        let found =
            (0..ticks.len()).any(|at| place(&mut ticks, at, &commands, &mut tries, &mut fits));
        if found { Ok(()) } else { verdict }
    }

    /// The commands before the step for `tick`, in order: those that are marked, and by their
    /// receipts those whose marks may be missing.
    fn commands_at(&self, tick: Tick, claim: &Claim<G>) -> Vec<CommandBytes> {
        let unlisted = listed_from(claim.marks);
        let promised =
            self.commands.iter().flat_map(|it| it.promised_for(tick, unlisted.is_some()));
        let mut by_number = BTreeMap::new();
        for (number, bytes) in promised {
            // A full list has all the later commands, even if a cheat has confirmed marks unseen.
            if unlisted.map_or(!claim.marks_complete, |listed_from| number < listed_from) {
                by_number.entry(number).or_insert(bytes);
            }
        }
        for mark in claim.marks.iter().filter(|mark| mark.last() == tick) {
            if let Mark::Command { number, bytes, .. } = *mark {
                by_number.insert(number, bytes);
            }
        }
        by_number.into_values().collect()
    }

    /// What each tick may have been, and how many fillers neither marks nor silence have placed.
    fn options(&self, claim: &Claim<G>) -> Result<(Vec<Options<G>>, usize), Objection> {
        let (head, steps) = (self.tick, claim.account.tick.since(self.tick));
        if steps > MAX_UNSEEN_STEPS {
            return broken(
                Promise::S6,
                format!("{steps} steps came from nowhere after tick {head}"),
            );
        }
        let Some(mut unplaced) = claim.account.fillers.checked_sub(self.fillers) else {
            return broken(Promise::S1, format!("fillers that tick {head} showed were undone"));
        };
        if unplaced > steps {
            return broken(Promise::S3, format!("it reflects fewer inputs than tick {head}"));
        }
        let mut ticks = Vec::new();
        for tick in (1..=steps).map(|nth| head + nth) {
            let commands = self.commands_at(tick, claim);
            let mut options = Options::<G> { commands, payloads: Vec::new() };
            let marked = claim.marks.iter().any(
                |mark| matches!(*mark, Mark::Fillers { first, last } if (first..=last).contains(&tick)),
            );
            if !marked {
                options.payloads.extend(self.pending.at(tick).map(|(_, input)| *input));
            }
            if options.payloads.is_empty() {
                if unplaced == 0 && marked {
                    return broken(Promise::S3, "it marks more fillers than it counts");
                }
                if unplaced == 0 || !marked && claim.marks_complete {
                    return broken(Promise::S6, format!("no input was sent for tick {tick}"));
                }
                unplaced -= 1;
            }
            ticks.push(options);
        }
        if unplaced > 0 && claim.marks_complete {
            return broken(
                Promise::S1,
                format!("{unplaced} inputs have turned into unmarked fillers"),
            );
        }
        Ok((ticks, unplaced as usize))
    }
}

#[inline]
fn check_limits<G: Playtest>(
    game: &G,
    before: &G::State,
    after: &G::State,
    steps: u64,
) -> Result<(), Objection> {
    game.check_limits(before, after, steps).or_else(|limit| broken(Promise::S5, limit))
}
