//! What each session's calls into the game cost, while some of them are long.
//!
//! Two clocks are kept apart. Time on the wall decides only what harms nobody: who waits for the next
//! pass, and when a state is logged. A verdict goes by the time that the calls themselves have spent,
//! for each step, so neither a starved worker nor a player who catches up can earn one.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{SessionId, TICK};

/// A call that takes this long opens an account for its session.
const LONG_CALL: Duration = Duration::from_micros(250);
/// Calls are timed, and an account is kept, for this long after the last long one.
const MEMORY: Duration = Duration::from_secs(1);
/// What any step may spend: a fifth of a core for one player.
const LEAST_ALLOWANCE: Duration = Duration::from_millis(2);
/// Where all steps are costly, one may spend this many times the usual, up to a whole tick.
const USUAL_STEPS_ALLOWED: u32 = 4;
/// A session that has spent this much beyond its allowances is too slow.
const MOST_EXCESS: Duration = Duration::from_millis(100);
/// One call counts for no more, since a virtual machine may charge its own pause to the thread.
const MOST_CHARGED: Duration = Duration::from_millis(20);
/// Long calls may take this much of a pass. Heartbeats leave only at its end.
const PASS_BUDGET: Duration = Duration::from_millis(20);
/// After long calls have taken this much of a pass, costly players' packets wait for the next.
const TURN: Duration = Duration::from_micros(1_500);
/// Beyond the budget each session still gets so many steps, or the first in the queue would get all.
const LEAST_STEPS_IN_PASS: u32 = 2;
/// A takeover should have about this much to repeat for one session, at most.
const MOST_REPLAY: Duration = Duration::from_millis(2);
/// A game is cheap if that is enough for so many of its steps.
const CHEAP_STEPS: u128 = 500;

/// The clocks of the thread that calls the game. Each may start anywhere.
pub trait Clocks: Send {
    /// Real time. It is read around every timed call, so it must be cheap.
    fn wall(&self) -> Duration;
    /// The time that the thread has run, or has chosen to sleep. It stands still while the thread is
    /// starved, throttled or frozen.
    fn spent(&self) -> Duration;
}

/// How a call counts towards the verdict that its session is slow. Only the number of steps is the
/// player's choice. That of any other call is the backend's or the engine's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Charge {
    /// It adds to the session's excess, or pays some of that off.
    Step,
    /// It adds only what a quick step could not pay off, however few steps come between such calls.
    BesideStep,
    Never,
}

pub(super) struct Meter {
    clocks: Box<dyn Clocks>,
    accounts: BTreeMap<SessionId, Account>,
    /// A running estimate of the lower quartile of the steps' times.
    usual_step: Option<Duration>,
    /// Their mean, in which none counts for more than [`LONG_CALL`].
    mean_step: Duration,
    /// What the sessions with accounts have taken of this pass.
    pass_took: Duration,
    timing_until: Option<Duration>,
    /// While a packet takes its turn: whether it has made a step.
    pub turn_has_stepped: Option<bool>,
}

#[derive(Default)]
struct Account {
    last_long_call_at: Duration,
    excess: Duration,
    /// What its steps have taken since this meter last asked for its state to be logged.
    unlogged: Duration,
    pass_took: Duration,
    steps_in_pass: u32,
    was_last_step_long: bool,
    /// Whether a step has been long by its own doing. Cheap ones in between must not hide that.
    has_spent_long_step: bool,
}

/// The clocks at the start of a call. The costlier one is read only for a sample, and for a
/// session with an account.
#[derive(Clone, Copy)]
pub(super) struct Start {
    wall: Duration,
    spent: Option<Duration>,
    is_sample: bool,
}

impl Meter {
    pub fn new(clocks: Box<dyn Clocks>) -> Meter {
        Meter {
            clocks,
            accounts: BTreeMap::new(),
            usual_step: None,
            mean_step: Duration::ZERO,
            pass_took: Duration::ZERO,
            timing_until: None,
            turn_has_stepped: None,
        }
    }

    pub fn spent(&self) -> Duration {
        self.clocks.spent()
    }

    /// A sample is a call that is timed while the others are not.
    pub fn start(&self, session: SessionId, is_sample: bool) -> Start {
        let needs_spent = is_sample || self.accounts.contains_key(&session);
        let spent = needs_spent.then(|| self.clocks.spent());
        Start { spent, wall: self.clocks.wall(), is_sample }
    }

    /// Charges a call that has returned. If the session is too slow, the error says why.
    pub fn finish(
        &mut self,
        session: SessionId,
        charge: Charge,
        start: Start,
    ) -> Result<(), String> {
        let (now, is_step) = (self.clocks.wall(), charge == Charge::Step);
        let took = now.saturating_sub(start.wall);
        let spent = start.spent.map(|before| match took >= LONG_CALL {
            true => self.clocks.spent().saturating_sub(before).min(MOST_CHARGED),
            false => Duration::ZERO,
        });
        // The thread only lost its core. To time every call for that would cost a full worker a
        // fifth of its time.
        if start.is_sample && took >= LONG_CALL && spent < Some(LONG_CALL) {
            return Ok(());
        }
        let usual = self.usual_step.unwrap_or_default();
        if is_step {
            self.note_step(took);
            self.turn_has_stepped = self.turn_has_stepped.map(|_| true);
        }
        if took >= LONG_CALL {
            self.accounts.entry(session).or_default().last_long_call_at = now;
        }
        let Some(account) = self.accounts.get_mut(&session) else { return Ok(()) };
        self.pass_took += took;
        account.pass_took += took;
        account.steps_in_pass += u32::from(is_step);
        if is_step {
            account.was_last_step_long = took >= LONG_CALL;
        }
        account.unlogged += took * u32::from(is_step);
        let Some(spent) = spent else { return Ok(()) };
        if spent >= LONG_CALL {
            self.timing_until = Some(now + MEMORY);
            account.has_spent_long_step |= is_step;
        }
        let allowance = (usual * USUAL_STEPS_ALLOWED).clamp(LEAST_ALLOWANCE, TICK);
        account.excess = match charge {
            Charge::Step => (account.excess + spent).saturating_sub(allowance),
            Charge::BesideStep => account.excess + spent.saturating_sub(2 * allowance),
            Charge::Never => account.excess,
        };
        if account.excess < MOST_EXCESS {
            return Ok(());
        }
        self.accounts.remove(&session);
        Err(format!("call after call took over {allowance:.1?}, and the last one {took:.1?}"))
    }

    fn note_step(&mut self, took: Duration) {
        let usual = self.usual_step.unwrap_or(took).clamp(LONG_CALL, TICK);
        self.usual_step = Some(if took > usual { usual * 9 / 8 } else { usual * 7 / 10 });
        self.mean_step = (self.mean_step * 63 + took.min(LONG_CALL)) / 64;
    }

    pub fn expect_step_cost(&mut self, cost: Duration) {
        (self.usual_step, self.mean_step) = (Some(cost), cost.min(LONG_CALL));
    }

    pub fn step_cost(&self) -> Duration {
        self.usual_step.filter(|it| *it > LONG_CALL).unwrap_or(self.mean_step)
    }

    pub fn has_accounts(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// Whether some steps must wait.
    pub fn is_over_budget(&self) -> bool {
        self.pass_took >= PASS_BUDGET || self.has_had_its_turn()
    }

    fn has_had_its_turn(&self) -> bool {
        self.turn_has_stepped == Some(true) && self.is_turn_over()
    }

    pub fn is_turn_over(&self) -> bool {
        self.pass_took >= TURN
    }

    pub fn is_costly(&self, session: SessionId) -> bool {
        self.accounts
            .get(&session)
            .is_some_and(|it| it.was_last_step_long || it.has_spent_long_step)
    }

    /// Whether the session may step in a pass that is over its budget.
    pub fn has_share_left(&self, session: SessionId) -> bool {
        !self.has_had_its_turn()
            && self.accounts.get(&session).is_none_or(|it| {
                it.excess.is_zero()
                    && it.steps_in_pass < LEAST_STEPS_IN_PASS
                    && it.pass_took < LEAST_ALLOWANCE
            })
    }

    /// After how many steps of the mean cost a state should be logged. It is a power of two.
    pub fn state_interval(&self) -> u64 {
        let steps = MOST_REPLAY.as_nanos() / self.mean_step.as_nanos().max(1);
        // A cheap game is left to the interval that its sizes call for.
        1 << if steps < CHEAP_STEPS { steps.max(1).ilog2() } else { 63 }
    }

    /// Whether the session's own steps have cost so much that its state should be logged now.
    pub fn poll_state_due(&mut self, session: SessionId) -> bool {
        let account = self.accounts.get_mut(&session).filter(|it| it.unlogged >= MOST_REPLAY);
        account.map(|it| it.unlogged = Duration::ZERO).is_some()
    }

    /// Ends a pass in which every call was timed. Returns whether that should go on.
    pub fn end_pass(&mut self) -> bool {
        let now = self.clocks.wall();
        if *self.timing_until.get_or_insert(now + MEMORY) < now {
            self.timing_until = None;
            self.accounts.clear();
        }
        self.pass_took = Duration::ZERO;
        self.accounts.retain(|_, it| {
            (it.pass_took, it.steps_in_pass) = (Duration::ZERO, 0);
            now <= it.last_long_call_at + MEMORY
        });
        self.timing_until.is_some()
    }
}
