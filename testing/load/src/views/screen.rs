//! What one watcher draws, held against what its neighbours had saved by then.

use std::fmt;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;
use surefoot_check::rewind::on_the_line;
use surefoot_client::{Neighbour, Neighbours, View};
use surefoot_game::{Game, Presence, SessionId, TICK, Time};
use surefoot_wire::Key;
use surefoot_wire::view::{Answer, MAX_OFF_REWIND_MM, Range, Roster};

use super::judge::{Judge, Quantiles};
use super::ledger::Page;
use crate::tally::Spread;

/// So many of the nearest are judged apart.
const FOREMOST: usize = 16;
/// Playback may run at twice the true speed to catch up. Anything beyond that is a jump.
const FASTEST: f64 = 2.001;
/// Finding who has a priority means looking at every player.
const SCAN_EVERY: Duration = Duration::from_secs(1);
/// One who has had a priority, in range and unhidden, for so long must be drawn.
const OWED_AFTER: Duration = Duration::from_millis(900);
/// A rewind's line joins two reads, which are five ticks apart unless one of them is late.
const LONGEST_REWIND_LINE: u32 = 8;
/// For so long after a lost view, a line may be drawn that has lacked it.
const LOSS_SHOWS_FOR: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Screen {
    lost_at: Option<Time>,
    neighbours: Neighbours,
    drawn_at: Time,
    last_ticks: HashMap<SessionId, f64>,
    /// What a client that lost nothing would hold, and when each of those was last sent.
    lossless: Roster,
    sent_at: HashMap<SessionId, Time>,
    scanned_at: Time,
    /// Those with a priority, each with since when it has been in sight.
    favoured: HashMap<SessionId, Option<Time>>,
}

/// What screens have counted. Each count is of one neighbour in one frame.
#[derive(Default)]
pub(super) struct ScreenTally {
    drawn: u64,
    jumps: u64,
    foremost: u64,
    foremost_halts: u64,
    foremost_behind: Spread,
    others_behind: Spread,
    /// A millimetre counts as a millisecond.
    foremost_error: Spread,
    others_error: Spread,
    between_sightings: Spread,
    favoured: u64,
    favoured_missing: u64,
    rewound: u64,
    off_rewind: u64,
}

/// The report's `views.drawn`. `docs/internals/lab.md` explains each key.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the guide explains each key")]
pub struct ScreenReport {
    pub count: u64,
    pub jumps: u64,
    pub nearest_16_halted_share: f64,
    pub nearest_16_behind_ms: Quantiles,
    pub others_behind_ms: Quantiles,
    pub nearest_16_error_mm: Quantiles,
    pub others_error_mm: Quantiles,
    pub between_sightings_ms: Quantiles,
    pub favoured: u64,
    pub favoured_missing: u64,
    pub rewound: u64,
    pub off_rewind: u64,
}

impl Screen {
    /// Notes a datagram as it leaves its view server.
    pub fn note_sent<G>(&mut self, now: Time, key: &Key, packet: &[u8], judge: &mut Judge<G>) {
        let mut packet = packet.to_vec();
        let Ok((_, Answer::View(coded))) = Answer::open(&mut packet, key) else { return };
        if coded.stream != self.lossless.ack().stream {
            self.sent_at.clear();
        }
        let Ok(view) = self.lossless.read(&coded) else { return };
        let mut earlier = std::mem::take(&mut self.sent_at);
        self.sent_at.extend(view.unsighted.iter().filter_map(|it| earlier.remove_entry(it)));
        self.sent_at.extend(view.neighbours.iter().map(|it| (it.session, now)));
        // Those who were sent again, and those who went while they waited.
        for at in earlier.into_values().filter(|at| *at >= judge.measure_from) {
            judge.tally.screens.between_sightings.record(now - at);
        }
    }

    pub fn note_loss(&mut self, now: Time) {
        self.lost_at = Some(now);
    }

    pub fn handle_view(&mut self, now: Time, view: &View) {
        self.neighbours.handle_view(now, view, drop);
    }

    /// Draws one frame for the owner of `page`, whose newest saved state is `viewer`.
    pub fn draw<G: Game>(
        &mut self,
        now: Time,
        page: &Page,
        viewer: &Presence,
        judge: &mut Judge<G>,
    ) {
        self.neighbours.advance(now, drop);
        let ticks = (now - std::mem::replace(&mut self.drawn_at, now)).div_duration_f64(TICK);
        let mut drawn = Vec::from_iter(self.neighbours.iter());
        let earlier = std::mem::take(&mut self.last_ticks);
        self.last_ticks.extend(drawn.iter().map(|it| (it.session, it.tick)));
        self.look_for_favoured(now, viewer, judge);
        if now < judge.measure_from {
            return;
        }
        let owes_rewinds = judge.game.surroundings().is_some()
            && self.lost_at.is_none_or(|at| now - at >= LOSS_SHOWS_FOR);
        drawn.sort_by_cached_key(|it| viewer.distance_squared(it.position_mm.map(|mm| mm as i64)));
        for (place, it) in drawn.iter().enumerate() {
            let (tally, is_foremost) = (&mut judge.tally.screens, place < FOREMOST);
            let step = earlier.get(&it.session).map(|tick| it.tick - tick);
            let other = judge.pages.get(&it.session);
            let truth = other.and_then(|other| Truth::at(other, it));
            let is_jump = step.is_some_and(|step| !(0.0..=FASTEST * ticks).contains(&step));
            tally.drawn += 1;
            tally.jumps += u64::from(is_jump);
            tally.foremost += u64::from(is_foremost);
            tally.foremost_halts += u64::from(is_foremost && step == Some(0.0));
            if let Some(is_off) =
                other.filter(|_| owes_rewinds).and_then(|page| is_off_rewind(page, it))
            {
                tally.rewound += 1;
                tally.off_rewind += u64::from(is_off);
            }
            let Some(Truth { saved_at, error_mm }) = truth else { continue };
            let (behind, error) = match is_foremost {
                true => (&mut tally.foremost_behind, &mut tally.foremost_error),
                false => (&mut tally.others_behind, &mut tally.others_error),
            };
            behind.record(now - (saved_at + page.watching.views_one_way));
            error.record(Duration::from_secs_f64(error_mm / 1e3));
        }
    }

    fn look_for_favoured<G: Game>(&mut self, now: Time, viewer: &Presence, judge: &mut Judge<G>) {
        let (game, range) = (&judge.game, Range::new(judge.game.view_range_mm()));
        if now - self.scanned_at >= SCAN_EVERY {
            self.scanned_at = now;
            let everyone = judge.pages.values().filter_map(|page| page.trail.lock().newest());
            let is_favoured =
                |it: &Presence| it.session != viewer.session && game.priority(viewer, it) > 0;
            everyone
                .filter(is_favoured)
                .for_each(|it| _ = self.favoured.entry(it.session).or_default());
        }
        for (session, since) in &mut self.favoured {
            let is_in_sight = judge.pages[session].trail.lock().newest().is_some_and(|it| {
                it.distance_squared(viewer.position_mm) <= range.enter_mm().pow(2)
                    && game.may_see(viewer, &it)
                    && game.priority(viewer, &it) > 0
            });
            *since = since.or(Some(now)).filter(|_| is_in_sight);
            if since.is_some_and(|at| now - at >= OWED_AFTER) && now >= judge.measure_from {
                judge.tally.screens.favoured += 1;
                judge.tally.screens.favoured_missing +=
                    u64::from(!self.last_ticks.contains_key(session));
            }
        }
    }
}

/// Whether no line that a rewind could have passes close to where it is drawn. `None` if the ledger
/// lacks one of those lines.
fn is_off_rewind(page: &Page, drawn: &Neighbour) -> Option<bool> {
    let (trail, tick) = (page.trail.lock(), drawn.tick as i64 as u32);
    let time = trail.saved(tick)?.presence.tick.0 as f64 + drawn.tick.fract();
    let at_mm = drawn.position_mm.map(|mm| mm.round() as i64);
    for back in 0..LONGEST_REWIND_LINE {
        for on in 1..=LONGEST_REWIND_LINE - back {
            let [from, to] =
                [tick.wrapping_sub(back), tick.wrapping_add(on)].map(|it| trail.saved(it));
            let placed = on_the_line(&from?.presence, &to?.presence, time);
            let is_there =
                drawn.tick.fract() == 0.0 && back == 0 && from?.presence.position_mm == at_mm;
            if is_there || placed.distance_squared(at_mm) <= MAX_OFF_REWIND_MM.pow(2) {
                return Some(false);
            }
        }
    }
    Some(true)
}

/// What a player's own client knows of the moment at which it is drawn.
struct Truth {
    /// When that moment's input reached its owner. It was saved a little later.
    saved_at: Time,
    error_mm: f64,
}

impl Truth {
    fn at(page: &Page, drawn: &Neighbour) -> Option<Truth> {
        let (trail, tick, part) = (page.trail.lock(), drawn.tick as i64 as u32, drawn.tick.fract());
        let before = trail.saved(tick)?;
        let after = trail.saved(tick.wrapping_add(1)).unwrap_or(before);
        let [x, y, z] = [0, 1, 2].map(|axis| {
            let [from, to] = [before, after].map(|it| it.presence.position_mm[axis] as f64);
            from + (to - from) * part - drawn.position_mm[axis]
        });
        let saved_at = before.made_at + TICK.mul_f64(part.abs()) + page.watching.inputs_one_way;
        Some(Truth { saved_at, error_mm: x.hypot(y).hypot(z) })
    }
}

impl ScreenTally {
    pub fn merge(&mut self, other: &ScreenTally) {
        self.drawn += other.drawn;
        self.jumps += other.jumps;
        self.foremost += other.foremost;
        self.foremost_halts += other.foremost_halts;
        self.foremost_behind.merge(&other.foremost_behind);
        self.others_behind.merge(&other.others_behind);
        self.foremost_error.merge(&other.foremost_error);
        self.others_error.merge(&other.others_error);
        self.between_sightings.merge(&other.between_sightings);
        self.favoured += other.favoured;
        self.favoured_missing += other.favoured_missing;
        self.rewound += other.rewound;
        self.off_rewind += other.off_rewind;
    }

    /// `None` if nobody drew anybody.
    pub fn report(&self) -> Option<ScreenReport> {
        (self.drawn > 0).then(|| ScreenReport {
            count: self.drawn,
            jumps: self.jumps,
            nearest_16_halted_share: self.foremost_halts as f64 / self.foremost as f64,
            nearest_16_behind_ms: Quantiles::of(&self.foremost_behind),
            others_behind_ms: Quantiles::of(&self.others_behind),
            nearest_16_error_mm: Quantiles::of(&self.foremost_error),
            others_error_mm: Quantiles::of(&self.others_error),
            between_sightings_ms: Quantiles::of(&self.between_sightings),
            favoured: self.favoured,
            favoured_missing: self.favoured_missing,
            rewound: self.rewound,
            off_rewind: self.off_rewind,
        })
    }
}

impl fmt::Display for ScreenReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ScreenReport { count, jumps, favoured, favoured_missing, .. } = self;
        let halted = 100.0 * self.nearest_16_halted_share;
        writeln!(
            f,
            "{count} neighbours in frames, {jumps} jumps; the nearest 16 halted in {halted:.2}%"
        )?;
        for (what, unit, Quantiles { p50, p99, max }) in [
            ("the nearest 16 behind", "ms", &self.nearest_16_behind_ms),
            ("the others behind", "ms", &self.others_behind_ms),
            ("the nearest 16 off their paths", "mm", &self.nearest_16_error_mm),
            ("the others off their paths", "mm", &self.others_error_mm),
            ("between two sightings", "ms", &self.between_sightings_ms),
        ] {
            writeln!(f, "  {what}: p50 {p50:.0} {unit}, p99 {p99:.0}, max {max:.0}")?;
        }
        if self.rewound > 0 {
            writeln!(f, "  over 10 cm from a rewind: {} of {}", self.off_rewind, self.rewound)?;
        }
        write!(f, "  with a priority: {favoured_missing} of {favoured} were missing")
    }
}
