//! The bodies that a view server offers one player, how it chooses them, and where a step takes them to be.

use super::plane::Flat;
use super::{Body, Contact, Fence};
use crate::fixed::ONE;
use crate::{SessionId, WorldTime, ones};

/// A view server chooses among so many of the nearest bodies.
pub const MAX_CANDIDATES: usize = 33;

/// A body is dead-reckoned for so many ticks, and then stands.
pub(super) const RECKONED_TICKS: i64 = 45;
/// The same backwards, and in height. A jump that was reckoned further would leave the player's reach.
const BRIEFLY_RECKONED_TICKS: i64 = 10;
/// Bodies are ranked by how close they come within so many ticks.
const RANKED_TICKS: i64 = 35;

/// One saved state of a solid player.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfferedBody {
    /// Whose it is.
    pub session: SessionId,
    /// The state's.
    pub time: WorldTime,
    /// From [`Game::position`](crate::Game::position).
    pub position_mm: [i64; 3],
    /// From [`Game::body`](crate::Game::body).
    pub body: Body,
}

/// The bodies that one player might touch soon.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offer {
    /// The player itself, as the view server had it. Compare a shove with this, and not with the present
    /// position, to judge it as of the moment that it was made.
    pub own: OfferedBody,
    /// At most [`MAX_BODIES`](super::MAX_BODIES), in order of ID.
    pub bodies: Vec<OfferedBody>,
    /// The ground on which there is no other body. `None` for a player who is not solid.
    pub fence: Option<Fence>,
}

pub(super) fn ticks_between(earlier: WorldTime, later: WorldTime) -> i64 {
    later.0.wrapping_sub(earlier.0).cast_signed()
}

impl OfferedBody {
    /// Where it is at `time`, if it has gone straight on.
    #[inline]
    pub fn reckoned_mm(&self, time: WorldTime) -> [i64; 3] {
        let ticks = ticks_between(self.time, time).max(-BRIEFLY_RECKONED_TICKS);
        let most = [RECKONED_TICKS, BRIEFLY_RECKONED_TICKS, RECKONED_TICKS];
        let way = |axis: usize| i64::from(self.body.velocity_mm[axis]) * ticks.min(most[axis]);
        std::array::from_fn(|axis| self.position_mm[axis].saturating_add(way(axis)))
    }

    #[inline]
    pub(super) fn velocity(&self) -> Flat {
        Flat::of(self.body.velocity_mm.map(i64::from))
    }

    /// Whether `other` is near enough to have a slot.
    #[inline]
    pub(super) fn reaches(&self, contact: &Contact, other: &OfferedBody) -> bool {
        let along = |axis: usize| self.position_mm[axis].abs_diff(other.position_mm[axis]);
        let squared: u64 = (0..3).map(|axis| along(axis).min(1 << 20).pow(2)).sum();
        squared <= u64::from(contact.reach_mm).pow(2)
    }

    /// How far it is above or below the heights at which it could touch `other`.
    pub(super) fn clearance_mm(&self, contact: &Contact, other: &OfferedBody) -> i64 {
        let apart = self.position_mm[1].abs_diff(other.position_mm[1]).min(u32::MAX.into());
        apart.saturating_sub(contact.height_mm.into()) as i64
    }
}

impl Offer {
    /// Fills the slots from the `nearest` bodies that are within reach, and fences off the rest. They must be all
    /// that the player may touch short of `searched_mm`. Only the first [`MAX_CANDIDATES`] compete for the
    /// slots. They are left in any order.
    pub fn choose(
        contact: &Contact,
        own: OfferedBody,
        nearest: &mut [OfferedBody],
        searched_mm: u32,
    ) -> Offer {
        let candidates = nearest.iter().take(MAX_CANDIDATES).zip(0..);
        let mut best = candidates.map(|(it, at)| u64::from(own.reaches(contact, it)) << at).sum();
        if u64::count_ones(best) as usize > contact.slots {
            // A rank, the low bits of the ID and an index, in one word, which is far quicker to select by.
            // A tie goes by ID, so that the order of a search makes no difference.
            let (mut keys, ranks) = ([u64::MAX; MAX_CANDIDATES], ranks(contact, &own, nearest));
            for at in ones(best) {
                let id = (nearest[at].session.0 as u32) << 8;
                keys[at] = u64::from(ranks[at].to_bits()) << 32 | u64::from(id) | at as u64;
            }
            keys.select_nth_unstable(contact.slots);
            best = keys[..contact.slots].iter().fold(0, |all, key| all | 1 << (key & 0xff));
        }
        // In this order, no swap moves a body that a later one needs.
        ones(best).enumerate().for_each(|(to, from)| nearest.swap(to, from));
        let (chosen, left_out) = nearest.split_at_mut(best.count_ones() as usize);
        chosen.sort_unstable_by_key(|it| it.session);
        let fence = Some(Fence::around(contact, &own, left_out, searched_mm));
        Offer { own, bodies: chosen.to_vec(), fence }
    }

    /// Where a player at `position_mm` takes one of its bodies to be. That is dead-reckoned, but one that
    /// was coming at the player stops where it meets it, as its own step will have made it.
    #[inline]
    pub(super) fn place(
        &self,
        other: &OfferedBody,
        width: i64,
        (position_mm, time): ([i64; 3], WorldTime),
    ) -> [i64; 3] {
        let mut place = other.reckoned_mm(time);
        let (start, velocity) = (Flat::between(position_mm, other.position_mm), other.velocity());
        if time <= other.time || start.dot(velocity) >= 0 {
            return place;
        }
        let way = Flat::between(other.position_mm, place);
        let Some(share) = start.first_touch(way, width) else { return place };
        // Where it was from the player, at the earlier of their two states.
        let then = self.own.time.min(other.time);
        let own_way =
            self.own.velocity() * ticks_between(then, self.own.time).clamp(0, RECKONED_TICKS);
        let earlier = Flat::between(self.own.position_mm, other.reckoned_mm(then)) + own_way;
        if velocity.dot(earlier) < 0 && earlier.first_touch(start + way - earlier, width).is_some()
        {
            let Flat(x, z) = way.scaled(share, ONE);
            place[0] = other.position_mm[0].saturating_add(x);
            place[2] = other.position_mm[2].saturating_add(z);
        }
        place
    }
}

/// The lower, the more a body matters: its closest approach, and a little of its present distance.
///
/// It uses only the operations that IEEE 754 makes the same everywhere. In integers, each division would wait for a
/// branch that cannot be predicted. In floats, the second loop ranks several bodies at once.
fn ranks(contact: &Contact, own: &OfferedBody, others: &[OfferedBody]) -> [f32; MAX_CANDIDATES] {
    let [mut x, mut z, mut way_x, mut way_z, mut ranks] = [[0.0f32; MAX_CANDIDATES]; 5];
    for (at, other) in others.iter().enumerate().take(MAX_CANDIDATES) {
        let offset = Flat::between(own.position_mm, other.reckoned_mm(own.time));
        let way = (other.velocity() - own.velocity()) * RANKED_TICKS;
        [x[at], z[at], way_x[at], way_z[at]] =
            [offset.0, offset.1, way.0, way.1].map(|it| it as f32);
        ranks[at] = own.clearance_mm(contact, other) as f32;
    }
    let length = |x: f32, z: f32| (x * x + z * z).sqrt();
    for at in 0..MAX_CANDIDATES {
        let (x, z, way_x, way_z) = (x[at], z[at], way_x[at], way_z[at]);
        let share =
            (-(x * way_x + z * way_z) / (way_x * way_x + way_z * way_z + 1.0)).clamp(0.0, 1.0);
        let closest = length(x + way_x * share, z + way_z * share).max(contact.core_mm as f32);
        ranks[at] += closest + length(x, z) * 0.3;
    }
    ranks
}
