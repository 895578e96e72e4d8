//! Makes up rewinds, and holds every answer against the ledger.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;
use surefoot_check::rewind::{check_answer, is_owed, on_the_line};
use surefoot_game::fixed::Rng;
use surefoot_game::{Presence, Riding, SessionId, WorldTime};
use surefoot_view::{Question, Rewound};

use super::Quantiles;
use super::ledger::{Ledger, Page, Trail};
use crate::tally::Spread;

/// In ticks. By then a failover is over, and the ledger has yet to forget.
const JUDGE_AFTER: u64 = 250;
/// A player who is left out may have been on any line of so many ticks, or as long as one that was
/// listed around then.
const USUAL_LINE: u64 = 20;
const AROUND_THEN: u64 = 100;

/// One thread's source of questions.
pub struct Shooter {
    ledger: Arc<Ledger>,
    targets: Vec<Arc<Page>>,
    rng: Rng,
    range_mm: u64,
}

/// Takes every answer, and judges it a little later.
pub struct RewindJudge {
    ledger: Arc<Ledger>,
    riding: Option<Riding>,
    pages_seen: usize,
    pages: HashMap<SessionId, Arc<Page>>,
    /// By the tick of their moments.
    unjudged: BTreeMap<u64, Vec<(Question, Rewound)>>,
    longest_lines: BTreeMap<u64, u64>,
    latency: Spread,
    /// A millisecond stands for a millimetre.
    error: Spread,
    report: RewindReport,
}

/// The report's `rewinds`. `docs/internals/lab.md` explains each key.
#[derive(Clone, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "the guide explains each key")]
pub struct RewindReport {
    pub answered: u64,
    pub repeated: u64,
    pub unanswered: u64,
    pub first_unanswered: Option<String>,
    pub latency_ms: Quantiles,
    pub error_mm: Quantiles,
    pub checked: u64,
    pub unchecked: u64,
    pub wrong: u64,
    pub first_wrong: Option<String>,
}

impl Shooter {
    /// For a game with this view range.
    pub fn new(ledger: Arc<Ledger>, range_mm: u64, seed: u64) -> Shooter {
        Shooter { ledger, targets: Vec::new(), rng: Rng::new(seed), range_mm }
    }

    /// Aims within a metre of where somebody was, from 100 ms to a second ago. A hundredth of the
    /// players are the target of half the shots, and one shot in ten is a blast of 5 m.
    pub fn aim(&mut self, now: WorldTime) -> Question {
        let Shooter { ledger, targets, rng, range_mm } = self;
        targets.extend(ledger.pages_from(targets.len()));
        let time = now.0 as f64 - rng.between(10 * 16, 100 * 16) as f64 / 16.0;
        let among = targets.len().div_ceil(if rng.one_in(2) { 100 } else { 1 });
        let target = targets.get(rng.roll() as usize % among.max(1));
        let seen = target.and_then(|page| saved(&page.trail.lock(), time as u64));
        let [x, y, z] = seen.map_or([0; 3], |it| it.position_mm);
        let [x, z] = [x, z].map(|along| along.saturating_add(rng.between(-1_000, 1_000)));
        let radius_mm = if rng.one_in(10) { 5_000 } else { 1_000 }.min(*range_mm);
        Question { at_mm: [x, y, z], time, radius_mm, limit: 16 }
    }
}

impl RewindJudge {
    /// Judges by the states that the players' own clients were confirmed.
    pub fn new(ledger: Arc<Ledger>) -> RewindJudge {
        let (pages, unjudged, longest_lines, latency, error, report) = Default::default();
        RewindJudge {
            ledger,
            riding: None,
            pages_seen: 0,
            pages,
            unjudged,
            longest_lines,
            latency,
            error,
            report,
        }
    }

    /// For a game with this riding.
    pub fn with_riding(self, riding: Option<Riding>) -> RewindJudge {
        RewindJudge { riding, ..self }
    }

    /// Takes what came of a question, which was `repeated` so often, this long after it was first due.
    pub fn take(
        &mut self,
        question: Question,
        outcome: Result<Rewound, String>,
        (repeated, took): (u64, Duration),
    ) {
        self.report.repeated += u64::from(repeated > 0);
        self.latency.record(took);
        match outcome {
            Ok(answer) => {
                let tick = question.time as u64;
                let ends = answer.players.iter().filter_map(|it| Some((it.before, it.after?)));
                let lines = ends.map(|(before, after)| after.tick.0.saturating_sub(before.tick.0));
                let longest = self.longest_lines.entry(tick).or_default();
                *longest = lines.fold(*longest, u64::max);
                self.unjudged.entry(tick).or_default().push((question, answer));
                self.report.answered += 1;
            }
            Err(why) => {
                self.report.unanswered += 1;
                self.report.first_unanswered.get_or_insert(why);
            }
        }
    }

    /// Judges the answers whose moments are long enough ago.
    pub fn advance(&mut self, now: WorldTime) {
        while let Some(due) =
            self.unjudged.first_entry().filter(|it| it.key() + JUDGE_AFTER <= now.0)
        {
            let (tick, answers) = due.remove_entry();
            for page in self.ledger.pages_from(self.pages_seen) {
                self.pages.insert(page.session, page);
                self.pages_seen += 1;
            }
            let everyone = self.pages.values().filter_map(|page| saved(&page.trail.lock(), tick));
            let mut everyone = Vec::from_iter(everyone);
            everyone.sort_unstable_by_key(|it| it.position_mm[0]);
            let lines =
                self.longest_lines.range(tick.saturating_sub(AROUND_THEN)..tick + AROUND_THEN);
            let longest = lines.map(|(_, ticks)| *ticks).fold(USUAL_LINE, u64::max);
            for (question, answer) in &answers {
                let verdict = check_answer(question, answer)
                    .and_then(|()| self.check_listed(question, answer))
                    .and_then(|()| self.check_unlisted((question, answer), &everyone, longest));
                if let Err(why) = verdict {
                    self.report.wrong += 1;
                    self.report.first_wrong.get_or_insert(format!("{why}, for {question:?}"));
                }
            }
        }
    }

    /// Judges what is left, and returns the count.
    pub fn finish(mut self) -> RewindReport {
        self.advance(WorldTime(u64::MAX));
        let [latency_ms, error_mm] = [&self.latency, &self.error].map(Quantiles::of);
        RewindReport { latency_ms, error_mm, ..self.report }
    }

    fn check_listed(&mut self, question: &Question, answer: &Rewound) -> Result<(), String> {
        for placed in &answer.players {
            let trail = self.pages.get(&placed.before.session).map(|page| page.trail.lock());
            let truth = |tick| saved(trail.as_ref()?, tick);
            for shown in placed.after.into_iter().chain([placed.before]) {
                match truth(shown.tick.0) {
                    None => self.report.unchecked += 1,
                    Some(saved) if saved == shown => self.report.checked += 1,
                    Some(saved) => {
                        return Err(format!("{shown:?} is shown, but {saved:?} was saved"));
                    }
                }
            }
            if let [Some(from), Some(to)] = [0, 1].map(|ticks| truth(question.time as u64 + ticks))
                && placed.carrier.is_none()
            {
                let off =
                    on_the_line(&from, &to, question.time).distance_squared(placed.position_mm);
                self.error.record(Duration::from_millis(off.isqrt()));
            }
        }
        Ok(())
    }

    /// Whoever was truly near must be listed, unless two of its saved states could have placed it
    /// further away. `everyone` is in order along the first axis.
    fn check_unlisted(
        &self,
        (question, answer): (&Question, &Rewound),
        everyone: &[Presence],
        longest: u64,
    ) -> Result<(), String> {
        let (x, tick) = (question.at_mm[0], question.time as u64);
        let is_level = |it: &Presence| it.position_mm[0].abs_diff(x) <= question.radius_mm;
        let first = everyone.partition_point(|it| it.position_mm[0] < x && !is_level(it));
        let is_owed = is_owed(question, answer);
        for absent in
            everyone[first..].iter().take_while(|it| is_level(it)).filter(|it| is_owed(it))
        {
            let trail = self.pages[&absent.session].trail.lock();
            // A line of no length stands for a player who had got no further.
            let excuses = |from, to| match (saved(&trail, from), saved(&trail, to)) {
                // A rider is not on its own line. The simulator judges whether one may be left out.
                (_, Some(to)) if self.riding.and_then(|it| it.seat(&to.outfit)).is_some() => true,
                (Some(from), Some(to)) => !is_owed(&on_the_line(&from, &to, question.time)),
                _ => true,
            };
            let is_excused = (tick - longest..=tick).rev().any(|from| {
                (tick + 1..=from + longest).any(|to| excuses(from, to))
                    || answer.trailing > 0 && excuses(from, from)
            });
            if !is_excused {
                return Err(format!("{absent:?} is left out"));
            }
        }
        Ok(())
    }
}

/// The API shows no body.
fn saved(trail: &Trail, tick: u64) -> Option<Presence> {
    trail.saved(tick as u32).map(|it| Presence { body: None, ..it.presence })
}

impl RewindReport {
    /// Why the run fails, if it does.
    pub fn failure(&self) -> Option<String> {
        let wrong = self.first_wrong.as_ref();
        let wrong = wrong.map(|first| format!("W3: {} wrong rewinds: {first}", self.wrong));
        let why = self.first_unanswered.as_deref().unwrap_or("they all found nobody");
        wrong.or_else(|| (self.checked == 0).then(|| format!("no rewind could be checked: {why}")))
    }
}

impl fmt::Display for RewindReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RewindReport { answered, repeated, unanswered, checked, unchecked, wrong, .. } = self;
        writeln!(f, "rewinds: {answered} answered, {repeated} repeated, {unanswered} unanswered")?;
        self.first_unanswered
            .iter()
            .try_for_each(|why| writeln!(f, "  the first of those: {why}"))?;
        writeln!(f, "  states: {checked} checked, {unchecked} unchecked; {wrong} wrong answers")?;
        let Quantiles { p50, p99, max } = self.latency_ms;
        writeln!(f, "  latency: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.0} ms")?;
        let Quantiles { p50, p99, max } = self.error_mm;
        write!(f, "  off the true path: p50 {p50:.0} mm, p99 {p99:.0} mm, max {max:.0} mm")
    }
}
