//! Judges a record against each promise of `docs/promises.md`.

mod eras;
mod history;
mod order;
mod payload;
mod replay;
mod timing;

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use surefoot_game::Playtest;

use self::history::History;
use self::timing::Timing;
use crate::record::Record;

/// A promise, by its name in `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Saved stays saved.
    S1,
    /// At most once, in order.
    S2,
    /// Never fewer.
    S3,
    /// One state per tick.
    S4,
    /// Legal movement.
    S5,
    /// Nothing invented.
    S6,
    /// No extra time.
    S7,
    /// Sole judge.
    S8,
    /// No snap-back.
    S9,
    /// A command is applied exactly once, at the tick that the backend was told.
    C1,
    /// No loss but one that an operator accepts, and then each client is told. None is told otherwise.
    L1,
    /// 20 ms.
    T1,
    /// A reply per input.
    T2,
    /// 2 s.
    T3,
    /// Only the victims notice.
    T4,
    /// Storms.
    T5,
    /// No login is refused as full while the fleet has room.
    R1,
}

/// What the record showed.
#[derive(Default)]
pub struct Verdict {
    /// How often each promise was put to the test.
    pub tested: BTreeMap<Promise, u64>,
    /// Every breach, in words.
    pub broken: BTreeMap<Promise, Vec<String>>,
    /// States that followed too many rival inputs for every history to be tried.
    pub undecided: u64,
    /// How often clients were turned away, by reason. It excuses nothing, but may explain it.
    turned_away: BTreeMap<String, u64>,
    timing: Timing,
    session: Option<u64>,
}

/// Judges every session. `path_us` is the network's round trip, which the 20 ms leave out.
pub fn judge<G: Playtest>(record: &Record, path_us: u64) -> Verdict {
    let (game, mut verdict) = (G::new(record.world_seed), Verdict::default());
    for (&session, events) in &record.sessions {
        verdict.session = Some(session);
        let history = History::of(events, &mut verdict);
        let seen = replay::check(&game, session, &history, &mut verdict);
        let breaks = eras::check(&game, (record, &history), &seen, &mut verdict);
        order::check(record, &history, &breaks, &mut verdict);
        verdict.timing.add(record, session, &history, path_us);
    }
    verdict.session = None;
    let mut timing = std::mem::take(&mut verdict.timing);
    timing.check(record, &mut verdict);
    Verdict { timing, ..verdict }
}

impl Promise {
    /// Whether it needs cores that nothing else is using.
    pub fn needs_quiet(self) -> bool {
        matches!(self, Promise::T1 | Promise::T2 | Promise::T4 | Promise::R1)
    }
}

impl Verdict {
    fn expect(&mut self, promise: Promise, holds: bool, breach: impl FnOnce() -> String) {
        *self.tested.entry(promise).or_default() += 1;
        if !holds {
            let whose = self.session.map(|session| format!("session {session}: "));
            self.broken.entry(promise).or_default().push(whose.unwrap_or_default() + &breach());
        }
    }

    /// Whether states were checked, and every promise held. A `busy` machine is spared the 20 ms.
    pub fn passed(&self, busy: bool) -> bool {
        self.tested.contains_key(&Promise::S5)
            && self.broken.keys().all(|promise| busy && promise.needs_quiet())
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kept = self.tested.keys().filter(|promise| !self.broken.contains_key(promise));
        let count = |promise| self.tested.get(&promise).copied().unwrap_or(0);
        writeln!(f, "  kept:{}", kept.map(|it| format!(" {it:?}")).collect::<String>())?;
        let (states, commands) = (count(Promise::S4), count(Promise::C1));
        write!(f, "  {states} states ({} undecided), {commands} command checks", self.undecided)?;
        writeln!(f, "{}", self.timing)?;
        writeln!(f, "  turned away: {:?}", self.turned_away)?;
        for (promise, breaches) in &self.broken {
            writeln!(f, "  BROKEN {promise:?} x{}: {}", breaches.len(), breaches[0])?;
        }
        Ok(())
    }
}
