use super::*;
use crate::SessionId;
use crate::fixed::{Rng, sqrt};

const CONTACT: Contact = Contact::at(0, 0);
const SEARCHED_MM: u32 = 60_000;
const NOW: WorldTime = WorldTime(1_000);

fn standing(id: u64, [x, z]: [i64; 2]) -> OfferedBody {
    OfferedBody { session: SessionId(id), time: NOW, position_mm: [x, 0, z], body: Body::default() }
}

fn offer(own: [i64; 2], others: &[[i64; 2]]) -> Offer {
    let mut others = Vec::from_iter((1..).zip(others).map(|(id, at)| standing(id, *at)));
    Offer::choose(&CONTACT, standing(0, own), &mut others, SEARCHED_MM)
}

fn distance(one: [i64; 3], other: [i64; 3]) -> i64 {
    sqrt((one[0] - other[0]).pow(2) as u64 + (one[2] - other[2]).pow(2) as u64) as i64
}

fn moved(from: [i64; 3], by: [i64; 3]) -> [i64; 3] {
    std::array::from_fn(|axis| from[axis] + by[axis])
}

#[test]
fn a_move_stops_at_a_body_and_slides_round_it() {
    let offer = offer([0, 0], &[[850, 0]]);
    let near = Near::seeing(CONTACT, NOW, Some(&offer));
    assert_eq!(near.slide([0; 3], [100, 7, 0], |it| it), [50, 7, 0]);
    assert_eq!(near.slide([50, 0, 0], [100, 0, 30], |it| it), [0, 0, 30]);
    assert_eq!(near.slide([50, 0, 0], [-100, 0, 0], |it| it), [-100, 0, 0]);
    assert_eq!(near.slide([50, 1_800, 0], [100, 0, 0], |it| it), [100, 0, 0]);
    assert_eq!(near.slide([0; 3], [50_000, 0, 0], |it| it), [50, 0, 0]);
}

/// A doorpost beside a guard leaves too little room, and its wall steers every move into the guard.
#[test]
fn no_moves_creep_between_bodies_or_past_a_wall() {
    let offer = offer([0, 0], &[[1_000, 700], [1_000, 1_900]]);
    let near = Near::seeing(CONTACT, NOW, Some(&offer));
    for seed in 0..100 {
        let (mut rng, mut at) = (Rng::new(seed), [0, 0, 500]);
        let speed = [2, 10, 100, 400][seed as usize % 4];
        for _ in 0..3_000 {
            let wanted = [rng.between(0, speed), 0, rng.between(-speed, speed)];
            let clip = |[x, y, z]: [i64; 3]| [x, y, z.clamp(-at[2], 2_600 - at[2])];
            at = moved(at, near.slide(at, wanted, clip));
            assert!(offer.bodies.iter().all(|it| distance(it.position_mm, at) >= 798), "{at:?}");
            assert!(at[0] < 1_000 && (0..=2_600).contains(&at[2]), "{at:?}");
        }
        assert!(at[0] > 150, "it has come up to them");
    }
}

#[test]
fn an_unseen_body_blocks_only_at_its_core_and_marks_only_then() {
    let latest = offer([0, 0], &[[700, 0]]);
    let near = Near::seeing(CONTACT, NOW, None).knowing(&latest, true);
    assert_eq!((near.slide([0; 3], [100, 0, 0], |it| it), near.is_marked()), ([100, 0, 0], false));
    assert_eq!((near.slide([0; 3], [101, 0, 0], |it| it), near.is_marked()), ([100, 0, 0], true));
    assert_eq!(near.bodies([0; 3]).count(), 0);
}

#[test]
fn a_body_that_runs_at_a_player_is_taken_to_stop_there() {
    let mut offer = offer([0, 0], &[[2_000, 0]]);
    offer.bodies[0].body.velocity_mm = [-100, 0, 0];
    let x_after = |ticks, z| {
        let near = Near::seeing(CONTACT, NOW + ticks, Some(&offer));
        near.bodies([0, 0, z]).next().unwrap().position_mm[0]
    };
    assert_eq!([x_after(5, 0), x_after(100, 900)], [1_500, -2_500]);
    assert!((800..=801).contains(&x_after(30, 0)));
}

#[test]
fn friends_who_fill_the_slots_do_not_hide_a_guard() {
    let friends = (0..10).map(|nth| [-850 - 50 * (nth / 5), 300 * (nth % 5) - 600]);
    let offer = offer([0, 0], &Vec::from_iter(friends.chain([[3_000, 0]])));
    assert!(offer.bodies.len() == 8 && offer.bodies.iter().all(|it| it.position_mm[0] < 0));
    let near = Near::seeing(CONTACT, NOW, Some(&offer)).knowing(&offer, true);
    assert_eq!(near.slide([0; 3], [5_000, 0, 0], |it| it), [2_500, 0, 0]);
    assert!(near.is_marked());
}

/// What is left of a move by a client that names no offer.
fn unseen_slide(latest: &Offer, from: [i64; 3], by: [i64; 3]) -> [i64; 3] {
    Near::seeing(CONTACT, NOW, None).knowing(latest, true).slide(from, by, |it| it)
}

#[test]
fn no_move_leaves_the_ground_that_was_searched_and_none_begins_outside_it() {
    let offer = offer([0, 0], &[[20_000, 0]]);
    assert!(offer.bodies.is_empty());
    assert_eq!(unseen_slide(&offer, [0; 3], [90_000, 0, 0]), [19_500, 0, 0]);
    assert_eq!(unseen_slide(&offer, [-54_650, 0, 0], [-100, 0, 0]), [-50, 0, 0]);
    for outside in [[19_501, 0, 5_000], [0, 0, 54_701], [9_000_000, 0, 0]] {
        assert_eq!(unseen_slide(&offer, outside, [-100, 7, -100]), [0, 7, 0]);
    }
}

/// The cheat chooses which guards have slots, and on which of its past places each offer is centred.
#[test]
fn no_choice_of_offers_lets_a_player_work_its_way_between_guards() {
    let guards = Vec::from_iter((-9..=9).map(|it| standing((it + 10) as u64, [0, it * 800])));
    for seed in 0..40 {
        let (mut rng, mut at) = (Rng::new(seed), [-700, 0, 100]);
        let mut past = vec![at];
        for _ in 0..500 {
            let [x, _, z] = past[past.len().saturating_sub(1 + rng.between(0, 1) as usize * 40)];
            let contact = Contact { slots: rng.between(0, 1) as usize * 3, ..CONTACT };
            let offer = Offer::choose(&contact, standing(0, [x, z]), &mut guards.clone(), 60_000);
            let aim = rng.between(-400, 400);
            for _ in 0..rng.between(1, 30) {
                let wanted = [rng.between(0, 10), 0, (aim - at[2]).clamp(-20, 20)];
                at = moved(at, unseen_slide(&offer, at, wanted));
                past.push(at);
                assert!(guards.iter().all(|it| distance(it.position_mm, at) >= 498), "{at:?}");
            }
        }
        assert!(past.iter().any(|it| it[0] > -450), "it has come up to them");
    }
}

#[test]
fn the_way_to_a_mount_is_not_clear_past_a_guard_who_has_a_slot_or_has_none() {
    let (rider, mount, beside) = ([-447, 0, 0], [447, 0, 0], [-447, 0, -100]);
    for friends in [0, 12] {
        let others = [vec![[0, -400], [0, 400]], vec![[-900, 0]; friends]].concat();
        let mut offer = offer([-447, 0], &others);
        if friends > 0 {
            let guards = [standing(1, [0, -400]), standing(2, [0, 400])];
            offer.bodies.retain(|it| it.session.0 > 2);
            offer.fence = Some(Fence::around(&CONTACT, &offer.own, &guards, SEARCHED_MM));
        }
        let near = Near::seeing(CONTACT, NOW, Some(&offer));
        assert!(!near.is_clear(rider, mount) && near.is_clear(rider, beside));
    }
}

#[test]
fn the_slots_go_to_those_who_come_closest() {
    let mut rng = Rng::new(1);
    for _ in 0..200 {
        let mut order = Vec::from_iter(1..=33);
        order.sort_by_cached_key(|_| rng.roll());
        let mut all = Vec::from_iter(order.iter().map(|it| standing(*it, [0, *it as i64 * 300])));
        let offer = Offer::choose(&CONTACT, standing(0, [0, 0]), &mut all, SEARCHED_MM);
        assert!(offer.bodies.iter().map(|it| it.session.0).eq(1..=8));
        assert_eq!(offer.fence.unwrap().sides[2].clear_mm, 9 * 300 - 500);
    }
}

#[test]
fn no_numbers_overflow() {
    let mut rng = Rng::new(2);
    let mut any = |bits: u64| rng.roll().cast_signed() >> (64 - 1 - rng.roll() % bits);
    for _ in 0..20_000 {
        let mut body = |id| OfferedBody {
            session: SessionId(id),
            time: WorldTime(NOW.0.wrapping_add_signed(any(64))),
            position_mm: [any(64), any(13), any(24)],
            body: Body { velocity_mm: [(); 3].map(|()| any(16) as i16), data: [0; 6] },
        };
        let (own, mut others) = (body(0), Vec::from_iter((1..=33).map(&mut body)));
        let offer = Offer::choose(&CONTACT, own, &mut others, any(64) as u32);
        let (from, by) = ([any(64), 0, any(24)], [any(64), any(64), any(64)]);
        let near = Near::seeing(CONTACT, NOW, Some(&offer)).knowing(&offer, true);
        near.slide(from, by, |it| it);
        near.is_clear(from, by);
        near.bodies(from).for_each(|it| _ = (it.away(), it.gap_mm()));
    }
}

#[test]
fn an_offer_is_forced_after_400_ms_of_offers_and_an_outage_counts_little() {
    let mut offers = Offers::NONE;
    let mut forces = |date| {
        let dated = offers.date(Offer::default(), WorldTime(date));
        offers.insert(dated.clone());
        dated.forces.0
    };
    let steady = Vec::from_iter((1_000..=1_050).step_by(5).map(&mut forces));
    assert_eq!(steady[7..], [0, 1_000, 1_005, 1_010]);
    assert_eq!([forces(1_100), forces(2_000)], [1_020, 0]);
}
