//! The one place through which a worker calls the game's code, which may have bugs.
//!
//! A panic is caught here. A loop or a crash cannot be caught, so the worker also publishes whose
//! call it is in. A watchdog on another thread reads that, and ends the process.
//!
//! A guarded call must not grow with a queue or a request, or the watchdog would take it for a loop.
//! Whoever has many items for the game makes a call for each.
//!
//! A call that is only slow is found by timing it. That would cost a cheap game too much, so only a
//! few steps are timed, until one of those or the watchdog finds a long call.

mod meter;
mod recent_inputs;

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use surefoot_game::{SessionId, Tick};

pub use self::meter::Clocks;
use self::meter::{Charge, Meter, Start};
use self::recent_inputs::RecentInputs;
use crate::incident::ReportNumber;
use crate::incident::{Call, Cause, Incident, MAX_MESSAGE_CHARS};

/// The low bits of [`Guard::state`] hold the [`Call`], or zero between calls.
const CALL_BITS: u32 = 4;
/// Of so many calls, two in a row are timed if they are steps. Every other call may be no step.
const SAMPLE_EVERY: u64 = 256;

/// What one worker is asking of the game. Only that worker notes its calls, so plain stores suffice.
#[repr(C, align(64))]
pub struct Guard {
    /// The count of calls so far, and the kind of the present one.
    state: AtomicU64,
    session: AtomicU64,
    /// Whether every call is timed.
    is_timing: AtomicBool,
    /// These two repeat what the meter last said, so that an input need not take its lock.
    is_over_budget: AtomicBool,
    state_mask: AtomicU64,
    inputs: RecentInputs,
    last_report: AtomicU32,
    /// `None` until it is given clocks.
    meter: Mutex<Option<Meter>>,
}

/// Tells one call from every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub u64);

impl Guard {
    /// For a game whose inputs have this size.
    pub fn new(input_bytes: usize) -> Guard {
        Guard {
            state: 0.into(),
            session: 0.into(),
            is_timing: false.into(),
            is_over_budget: false.into(),
            state_mask: u64::MAX.into(),
            inputs: RecentInputs::new(input_bytes),
            last_report: 0.into(),
            meter: Mutex::default(),
        }
    }

    /// Without clocks, no call is ever found to be slow.
    pub fn set_clocks(&self, clocks: impl Clocks + 'static) {
        *self.meter.lock().unwrap_or_else(PoisonError::into_inner) =
            Some(Meter::new(Box::new(clocks)));
    }

    /// Says what to take a step to cost until players' steps have been timed. Give it clocks first.
    pub fn expect_step_cost(&self, cost: Duration) {
        self.with_meter(|meter| meter.expect_step_cost(cost));
    }

    /// About what a step takes, or zero if that is unknown.
    pub(crate) fn step_cost(&self) -> Duration {
        self.with_meter(|meter| meter.step_cost()).unwrap_or_default()
    }

    /// See [`Clocks::spent`]. It stands still without clocks.
    pub(crate) fn spent(&self) -> Duration {
        self.with_meter(|meter| meter.spent()).unwrap_or_default()
    }

    /// Has every call timed for a while.
    pub fn time_calls(&self) {
        self.is_timing.store(true, Relaxed);
    }

    /// For a watchdog that sees a long call. If that returns, it was not timed, and yet its step must be
    /// logged by its result, or the replay would hold up the next leader too.
    pub fn note_long_call(&self) {
        self.state_mask.store(0, Relaxed);
        // This comes last, since only a pass that is timing sets the mask again.
        self.is_timing.store(true, Release);
    }

    /// Renews the time that long calls may take in one pass.
    #[inline]
    pub fn end_pass(&self) {
        if self.is_timing.load(Relaxed) {
            self.with_meter(|meter| {
                self.is_timing.store(meter.end_pass(), Relaxed);
                self.is_over_budget.store(false, Relaxed);
                self.state_mask.store(meter.state_interval() - 1, Relaxed);
            });
        }
    }

    /// Whether this pass has time for another step of the session's.
    #[inline]
    pub(crate) fn has_time_for(&self, session: SessionId) -> bool {
        !self.is_over_budget.load(Relaxed)
            || self.with_meter(|meter| meter.has_share_left(session)).unwrap_or(true)
    }

    /// Whether any session can be known to be costly. It is cheap to ask.
    #[inline]
    pub(crate) fn is_timing(&self) -> bool {
        self.is_timing.load(Relaxed)
    }

    /// Whether the session's last step was long, or its steps have been lately.
    pub(crate) fn is_costly(&self, session: SessionId) -> bool {
        self.with_meter(|meter| meter.is_costly(session)).unwrap_or(false)
    }

    /// Whether long calls have taken as much of this pass as leaves the other players on time.
    pub(crate) fn is_turn_over(&self) -> bool {
        self.with_meter(|meter| meter.is_turn_over()).unwrap_or(false)
    }

    /// While `is_limited`, no step that follows another has time once the turn is over.
    pub(crate) fn limit_to_turn(&self, is_limited: bool) {
        self.with_meter(|meter| {
            meter.turn_has_stepped = is_limited.then_some(false);
            self.is_over_budget.store(meter.is_over_budget(), Relaxed);
        });
    }

    /// Whether steps cost so much that the last one, the `nth` of its session, should be logged by the
    /// state that it gave. No takeover has to repeat any before that.
    #[inline]
    pub(crate) fn wants_state(&self, nth: u64) -> bool {
        nth & self.state_mask.load(Relaxed) == 0
    }

    #[cold]
    fn with_meter<T>(&self, act: impl FnOnce(&mut Meter) -> T) -> Option<T> {
        self.meter.lock().unwrap_or_else(PoisonError::into_inner).as_mut().map(act)
    }

    /// The last crash report that the worker had read before its present call.
    pub fn last_report(&self) -> ReportNumber {
        ReportNumber(self.last_report.load(Acquire))
    }

    /// Notes that the crash reports up to this one have been acted on.
    pub fn note_report(&self, report: ReportNumber) {
        self.last_report.store(report.0, Release);
    }

    /// Notes the input that the next [`Call::Step`] or [`Call::Parse`] is given.
    #[inline(always)]
    pub fn note_input(&self, session: SessionId, tick: Tick, input: &[u8]) {
        self.inputs.push(session, tick, input);
    }

    /// Runs the game's code for one session. After an error, the caller must undo what it changed.
    #[inline(always)]
    pub fn run<T>(
        &self,
        session: SessionId,
        call: Call,
        code: impl FnOnce() -> T,
    ) -> Result<T, Box<Incident>> {
        let is_of_play = matches!(call, Call::Step | Call::Position);
        self.call(session, call, if is_of_play { Charge::BesideStep } else { Charge::Never }, code)
    }

    /// [`Guard::run`], for a call that the session has not chosen to make, and is never found slow for.
    pub fn run_uncharged<T>(
        &self,
        session: SessionId,
        call: Call,
        code: impl FnOnce() -> T,
    ) -> Result<T, Box<Incident>> {
        self.call(session, call, Charge::Never, code)
    }

    /// [`Guard::run`], for the call that is the thread's main work, such as moving a session on by a
    /// tick. These set what is usual, and a quick one makes up for a long one.
    #[inline(always)]
    pub fn step<T>(
        &self,
        session: SessionId,
        call: Call,
        code: impl FnOnce() -> T,
    ) -> Result<T, Box<Incident>> {
        self.call(session, call, Charge::Step, code)
    }

    #[inline(always)]
    fn call<T>(
        &self,
        session: SessionId,
        call: Call,
        charge: Charge,
        code: impl FnOnce() -> T,
    ) -> Result<T, Box<Incident>> {
        let idle = self.state.load(Relaxed) + (1 << CALL_BITS);
        let is_sampled = charge == Charge::Step && (idle >> CALL_BITS) % SAMPLE_EVERY < 2;
        let start = match is_sampled || self.is_timing.load(Relaxed) {
            true => self.with_meter(|meter| meter.start(session, !self.is_timing())),
            false => None,
        };
        self.session.store(session.0, Relaxed);
        self.state.store(idle | call as u64, Release);
        // The compiler may otherwise move a pure step ahead of the store that announces it.
        std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
        let outcome = catch_unwind(AssertUnwindSafe(code));
        self.state.store(idle, Release);
        if let Some(start) = start {
            self.charge(session, call, charge, start)?;
        }
        outcome.map_err(|panic| self.describe_panic(call, &*panic))
    }

    #[cold]
    fn charge(
        &self,
        session: SessionId,
        call: Call,
        charge: Charge,
        start: Start,
    ) -> Result<(), Box<Incident>> {
        let verdict = self.with_meter(|meter| {
            let verdict = meter.finish(session, charge, start);
            if meter.has_accounts() {
                self.time_calls();
            }
            self.is_over_budget.store(meter.is_over_budget(), Relaxed);
            if charge == Charge::Step {
                let every = if meter.poll_state_due(session) { 1 } else { meter.state_interval() };
                self.state_mask.store(every - 1, Relaxed);
            }
            verdict
        });
        verdict.unwrap_or(Ok(())).map_err(|why| Box::new(self.describe(call, Cause::Slow, why)))
    }

    /// The call that the worker is in, if any.
    pub fn current_call(&self) -> Option<CallId> {
        let state = self.state.load(Acquire);
        kind_of(state).map(|_| CallId(state))
    }

    /// Describes a call that has not returned. `None` if it has returned after all.
    pub fn blame(&self, call: CallId, cause: Cause, message: String) -> Option<Incident> {
        let incident = self.describe(kind_of(call.0)?, cause, message);
        std::sync::atomic::fence(Acquire);
        (self.current_call() == Some(call)).then_some(incident)
    }

    #[cold]
    fn describe_panic(&self, call: Call, panic: &(dyn Any + Send)) -> Box<Incident> {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref().copied()).unwrap_or_default();
        Box::new(self.describe(call, Cause::Panic, text.chars().take(MAX_MESSAGE_CHARS).collect()))
    }

    fn describe(&self, call: Call, cause: Cause, message: String) -> Incident {
        let session = SessionId(self.session.load(Relaxed));
        let has_inputs = matches!(call, Call::Step | Call::Filler | Call::Parse);
        let inputs = if has_inputs { self.inputs.of(session) } else { Vec::new() };
        Incident { session, cause, call, message, inputs }
    }
}

fn kind_of(state: u64) -> Option<Call> {
    Call::from_repr((state % (1 << CALL_BITS)) as u8)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// Real time and time spent, in microseconds.
    impl Clocks for Arc<[AtomicU64; 2]> {
        fn wall(&self) -> Duration {
            Duration::from_micros(self[0].load(Relaxed))
        }

        fn spent(&self) -> Duration {
            Duration::from_micros(self[1].load(Relaxed))
        }
    }

    #[test]
    fn a_step_that_has_only_lost_its_core_does_not_have_every_call_timed() {
        let is_timing_after = |step_us: [u64; 2]| {
            let (guard, clocks) = (Guard::new(1), Arc::<[AtomicU64; 2]>::default());
            guard.set_clocks(clocks.clone());
            let step =
                || clocks.iter().zip(step_us).for_each(|(it, us)| _ = it.fetch_add(us, Relaxed));
            (0..SAMPLE_EVERY).for_each(|_| guard.step(SessionId(1), Call::Step, step).unwrap());
            guard.is_timing()
        };
        assert_eq!([[1, 1], [900, 1], [900, 300]].map(is_timing_after), [false, false, true]);
    }

    #[test]
    fn a_step_that_only_the_watchdog_saw_to_be_long_is_logged_by_its_result() {
        let guard = Guard::new(1);
        guard.set_clocks(Arc::<[AtomicU64; 2]>::default());
        (0..2).for_each(|_| guard.step(SessionId(1), Call::Step, || ()).unwrap());
        assert!(!guard.wants_state(1));
        guard.step(SessionId(1), Call::Step, || guard.note_long_call()).unwrap();
        assert!(guard.wants_state(1));
        guard.end_pass();
        assert!(!guard.wants_state(1));
    }

    #[test]
    fn an_incident_has_all_the_inputs_that_a_session_can_bank_although_others_came_between() {
        let (guard, culprit) = (Guard::new(1), SessionId(2));
        (1..1_000).for_each(|tick| guard.note_input(SessionId(3), Tick(tick), &[0]));
        let inputs = Vec::from_iter((1..=240).map(|it| (Tick(it), vec![it as u8])));
        for (tick, input) in &inputs {
            guard.note_input(culprit, *tick, input);
            guard.note_input(SessionId(1), *tick, &[0]);
        }
        for call in [Call::Step, Call::Filler] {
            assert_eq!(guard.run(culprit, call, || panic!()).unwrap_err().inputs, inputs);
        }
    }

    #[test]
    fn a_call_is_blamed_with_its_own_run_of_inputs_and_only_while_it_lasts() {
        let (guard, culprit) = (Guard::new(9), SessionId(2));
        guard.note_input(SessionId(1), Tick(6), &[1; 9]);
        guard.note_input(culprit, Tick(7), &[2; 9]);
        guard.note_input(culprit, Tick(8), &[3; 9]);
        let blame = |call| guard.blame(call, Cause::Loop, String::new());
        let inside = || guard.current_call().map(|call| (call, blame(call)));
        let (call, incident) = guard.run(culprit, Call::Step, inside).unwrap().unwrap();
        let incident = incident.unwrap();
        assert_eq!(incident.session, culprit);
        assert_eq!(incident.inputs, [(Tick(7), vec![2; 9]), (Tick(8), vec![3; 9])]);
        assert_eq!((guard.current_call(), blame(call)), (None, None));
        assert_eq!(guard.run(SessionId(3), Call::Step, || blame(call)), Ok(None));
    }
}
