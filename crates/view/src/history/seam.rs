//! The time between two reads of a shard, if no server has told of the way from one to the other.
//!
//! That is so when the shard has changed hands, or a frame was lost. A view server that has only some
//! of the tiles then cannot tell a login from an arrival, nor draw a line with an end elsewhere.

use foldhash::HashSet;
use surefoot_game::{Presence, TELEPORT_MM_PER_TICK, WorldTime};
use surefoot_wire::view::Range;

use super::layer::Read;
use super::{MOST_LEAD, Question};

/// No player's time is more ticks behind the cluster's (S11).
const MOST_LAG: u64 = 240;

pub(super) struct Seam {
    from: WorldTime,
    pub until: WorldTime,
    /// Those who are only in the later read, and only in the earlier.
    came: Vec<Presence>,
    went: Vec<Presence>,
}

impl Seam {
    pub fn between(earlier: &Read, later: &Read) -> Seam {
        let only_in = |read: &Read, other: &Read| {
            let others = HashSet::from_iter(other.players.iter().map(|it| it.session));
            read.players.iter().filter(|it| !others.contains(&it.session)).copied().collect()
        };
        let (came, went) = (only_in(later, earlier), only_in(earlier, later));
        Seam { from: earlier.at, until: later.at, came, went }
    }

    /// Whether a line that is not known could place somebody in the question's sphere.
    pub fn may_hide(&self, range: Range, question: &Question) -> bool {
        let Question { at_mm, time, radius_mm, .. } = *question;
        let is_between = |first: u64, last: u64| (first as f64) < time && time < last as f64;
        let longest_mm = (self.until.0 - self.from.0) * u64::from(TELEPORT_MM_PER_TICK);
        // An end that is not known is at least this far from the sphere.
        let margin_mm = range.leave_mm().saturating_sub(radius_mm);
        let may_pass = |end: &Presence| {
            let [x, z] = [0, 2].map(|axis| end.position_mm[axis].abs_diff(at_mm[axis]));
            x.max(z).saturating_sub(radius_mm).saturating_add(margin_mm) <= longest_mm
        };
        let may_have_come = |end: &Presence| {
            is_between(self.from.0.saturating_sub(MOST_LAG), end.tick.0)
                && (end.distance_squared(at_mm) <= radius_mm.saturating_pow(2) || may_pass(end))
        };
        let may_have_gone =
            |end: &Presence| is_between(end.tick.0, self.until.0 + MOST_LEAD) && may_pass(end);
        is_between(self.from.0, self.until.0) && 2 * margin_mm <= longest_mm
            || self.came.iter().any(may_have_come)
            || self.went.iter().any(may_have_gone)
    }
}
