//! Where a rewind must put riders, given where it would put everybody without riding. It shares no arithmetic
//! with the view server.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use surefoot_game::{LEASH_MM, MAX_MOUNTS, Presence, Riding, SessionId};
use surefoot_view::{Placed, Question, Rewound};

use crate::rewind::is_owed;

/// The engine turns a seat in fixed point. That may be off by this, and by a thousandth of the seat's distance.
const ROUNDING_MM: f64 = 2.0;

/// Judges an answer by `everybody`, each on its own line at the same moment.
pub fn check_seats(
    riding: Riding,
    (question, answer): (&Question, &Rewound),
    everybody: &[Placed],
) -> Result<(), String> {
    let by_id = BTreeMap::from_iter(everybody.iter().map(|it| (it.before.session, it)));
    let mut listed = BTreeMap::from_iter(answer.players.iter().map(|it| (it.before.session, it)));
    let is_owed = is_owed(question, answer);
    for own in everybody {
        let (carrier, at, slack) = seat_of(riding, own, &by_id);
        let Some(shown) = listed.remove(&own.before.session) else {
            let corners = (0..8).map(|bits: usize| {
                let along =
                    |axis: usize| at[axis] + if bits >> axis & 1 == 1 { slack } else { -slack };
                Presence { position_mm: [0, 1, 2].map(|it| along(it) as i64), ..own.before }
            });
            match corners.into_iter().all(|it| is_owed(&it)) {
                true => return Err(format!("{own:?} is left out, but sits at {at:?}")),
                false => continue,
            }
        };
        let is_there =
            (0..3).all(|axis| (shown.position_mm[axis] as f64 - at[axis]).abs() <= slack);
        if !is_there || *shown != (Placed { position_mm: shown.position_mm, carrier, ..*own }) {
            return Err(format!("{shown:?} should be at {at:?}, carried by {carrier:?}"));
        }
    }
    listed.into_values().next().map_or(Ok(()), |it| Err(format!("{it:?} was nowhere")))
}

/// Its carrier, its position, and how far from that it may be shown.
fn seat_of(
    riding: Riding,
    own: &Placed,
    by_id: &BTreeMap<SessionId, &Placed>,
) -> (Option<SessionId>, [f64; 3], f64) {
    let looks = |it: &Placed| it.after.unwrap_or(it.before);
    let link = |rider: &Placed| {
        let seat = riding.seat(&looks(rider).outfit)?;
        let mount = **by_id.get(&seat.mount)?;
        let mut both = mount.position_mm.into_iter().zip(rider.position_mm);
        both.all(|(a, b)| a.abs_diff(b) <= LEASH_MM.into()).then_some((seat, mount))
    };
    let chain = std::iter::successors(link(own), |(_, mount)| link(mount));
    let chain = Vec::from_iter(chain.take(MAX_MOUNTS + 1));
    let Some((_, carrier)) = chain.last().filter(|_| chain.len() <= MAX_MOUNTS) else {
        return (None, own.position_mm.map(|it| it as f64), 0.0);
    };
    let (mut at, mut slack) = (carrier.position_mm.map(|it| it as f64), 0.0);
    for (seat, mount) in &chain {
        let byte = |at: usize| f64::from(looks(mount).appearance[at]);
        let turns =
            riding.heading_offset.map_or(0.0, |at| (byte(at) / 256.0 + byte(at + 1)) / 256.0);
        let [x, y, z] = seat.offset_mm.map(f64::from);
        let (angle, length) = (z.atan2(x) + turns * TAU, x.hypot(z));
        at = [at[0] + length * angle.cos(), at[1] + y, at[2] + length * angle.sin()];
        slack += ROUNDING_MM + length / 1_000.0;
    }
    (Some(carrier.before.session), at, slack)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use surefoot_game::fixed::Rng;
    use surefoot_game::{Seat, Tick, WorldTime};
    use surefoot_view::{Frame, History, ViewServer, divide};
    use surefoot_wire::view::Range;
    use surefoot_wire::{Key, ShardId};

    use super::*;
    use crate::rewind::check_answer;

    #[test]
    fn rewinds_seat_a_crowd_with_chains_rings_and_lost_mounts_and_would_be_caught_otherwise() {
        let (address, range) = (([10, 0, 0, 1], 1).into(), Range::new(200_000));
        let me = ViewServer { players: address, players_ipv6: None, admin: address };
        let (riding, mut rng) = (Riding { heading_offset: Some(2) }, Rng::new(1));
        let mut histories =
            [None, Some(riding)].map(|it| History::new(me, range, 1).with_riding(it));
        let mut crowd = Vec::from_iter((0..150).map(|id| Presence {
            session: SessionId(id),
            tick: Tick(1_000 + id % 20),
            position_mm: [20_000, 500, 20_000].map(|most| rng.between(-most, most)),
            ..Presence::default()
        }));
        for round in 0..30 {
            for it in &mut crowd {
                (it.tick, it.appearance) = (it.tick + 5, rng.any());
                it.position_mm = it.position_mm.map(|along| along + rng.between(-400, 400));
                if rng.one_in(4) {
                    let offset_mm = [(); 3].map(|()| rng.between(-3_000, 3_000) as i16);
                    let seat = Seat { mount: SessionId(rng.roll() % 160), offset_mm };
                    Seat::write((!rng.one_in(3)).then_some(seat), &mut it.outfit);
                }
            }
            let players = crowd.iter().map(|it| (*it, Key([0; 16]))).collect();
            let read = (ShardId(0), WorldTime(1_005 + 5 * round), players);
            let frame = Frame {
                views: vec![me],
                parts: divide(range, &[me], &[read]).remove(0),
                ..Frame::default()
            };
            let now = Duration::from_millis(50 * round).into();
            histories.iter_mut().for_each(|it| it.handle_frames(now, [&frame]));
        }
        let (mut carried, mut caught) = (0, 0);
        for _ in 0..500 {
            let question = Question {
                at_mm: [20_000, 500, 20_000].map(|most| rng.between(-most, most)),
                time: rng.between(4 * 1_000, 4 * 1_180) as f64 / 4.0,
                radius_mm: 40_000 >> (rng.roll() % 5),
                limit: 1 << (rng.roll() % 8),
            };
            let everybody = Question { radius_mm: u64::MAX, limit: usize::MAX, ..question };
            let everybody = histories[0].rewind(&everybody).players;
            let [unseated, seated] = histories.each_ref().map(|it| it.rewind(&question));
            check_answer(&question, &seated).unwrap();
            check_seats(riding, (&question, &seated), &everybody).unwrap();
            carried += seated.players.iter().filter(|it| it.carrier.is_some()).count();
            caught += usize::from(check_seats(riding, (&question, &unseated), &everybody).is_err());
        }
        assert!(carried > 1_000 && caught > 200, "{carried} {caught}");
    }
}
