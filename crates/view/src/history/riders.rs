//! Puts riders on their mounts, where clients have drawn them.
//!
//! A rider's own position may be far from its seat, but the seat is close to its carrier. So a search finds
//! everybody a little beyond the question's radius, and then whoever rides them.

use foldhash::HashMap;
use surefoot_game::{MAX_MOUNTS, Pose, Presence, Riding, SessionId};

use super::History;
use super::search::{Among, Ends, Question, Search};

/// A player's own position at the question's moment, and its states around that.
type Own<'a> = ([i64; 3], Ends<'a>);

/// The furthest that any of these players sits from its mount, if any rides.
pub(super) fn longest_seat_mm<'a>(
    riding: Riding,
    players: impl Iterator<Item = &'a Presence>,
) -> Option<u64> {
    let seats = players.filter_map(|it| riding.seat(&it.outfit));
    seats.map(|it| it.offset_mm.iter().map(|along| u64::from(along.unsigned_abs())).sum()).max()
}

fn pose(&(position_mm, (before, after)): &Own) -> Pose {
    let Presence { appearance, outfit, .. } = *after.unwrap_or(before);
    Pose { position_mm: position_mm.map(|it| it as f64), appearance, outfit }
}

impl History {
    /// No rider that is kept sits further than `longest_seat_mm` from its mount.
    pub(super) fn search_with_riders(
        &self,
        question: Question,
        (riding, longest_seat_mm): (Riding, u64),
    ) -> Search<'_> {
        let mut search = self.run(Search::new(question, Among::OnFoot(riding)));
        search.keep_nearest();
        let radius_mm = search.bound.isqrt() + 1 + MAX_MOUNTS as u64 * (longest_seat_mm + 2);
        let wider = Question { radius_mm, limit: usize::MAX, ..question };
        let linked_to = |session| {
            let anywhere = Question { radius_mm: u64::MAX, ..wider };
            self.run(Search::new(anywhere, Among::LinkedTo(session, riding))).into_found()
        };
        let mut known: HashMap<SessionId, Own> = HashMap::default();
        let mut players = Vec::from_iter(self.run(Search::new(wider, Among::All)).into_found());
        known.extend(players.iter().map(|it| (it.1.0.session, *it)));
        while let Some(player @ (own_mm, ends)) = players.pop() {
            let is_new = |it: &Own<'_>| !known.contains_key(&it.1.0.session);
            let riders = Vec::from_iter(linked_to(ends.0.session).filter(is_new));
            known.extend(riders.iter().map(|it| (it.1.0.session, *it)));
            players.extend(riders);
            if riding.seat(&pose(&player).outfit).is_none() {
                continue;
            }
            let find = |mount: SessionId| {
                let look_up = || linked_to(mount).find(|it| it.1.0.session == mount);
                known.get(&mount).copied().or_else(look_up)
            };
            let carried = riding.carry(pose(&player), |it| find(it).as_ref().map(pose));
            match carried.and_then(|it| Some((it, find(it.carrier)?.0))) {
                None => search.add(own_mm, ends, None),
                Some((carried, from)) => {
                    let along =
                        |axis: usize| from[axis].saturating_add(carried.offset_mm[axis] as i64);
                    search.add(std::array::from_fn(along), ends, Some(carried.carrier));
                }
            }
        }
        search
    }
}
