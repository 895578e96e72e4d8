//! How contact feels to honest players: corrections, the delay of a shove, and overlaps in a crowd.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use hockey::rink::{DOOR_EVERY, WALL_REACH};
use hockey::{Input, State};
use surefoot::fixed::mix;
use surefoot::{Time, WorldTime};

use crate::Verdict;
use crate::rig::{Rink, towards};

const SECONDS: u64 = 20;
const WIDTH_MM: f64 = 800.0;
/// 6 m/s.
const JOG: u8 = 153;

fn distance(a: [i32; 2], b: [i32; 2]) -> f64 {
    f64::from(a[0] - b[0]).hypot((a[1] - b[1]).into())
}

fn corrections(rink: &Rink, among: impl Iterator<Item = usize>) -> u64 {
    among.map(|id| rink.skaters[id].corrections()).sum()
}

/// In each of eight groups, seven brawl against the wall, and one runs up and down its other side.
pub fn bystanders() -> Verdict {
    const GROUP: usize = 8;
    let middle = |id: usize| (id / GROUP) as i32 * DOOR_EVERY + DOOR_EVERY / 2;
    let place = |id: usize| match (id % GROUP) as i32 {
        0 => [WALL_REACH, middle(id)],
        nth => [-1_000 - nth % 2 * 1_200, middle(id) + (nth - 4) * 700],
    };
    let mut rink = Rink::new(&Vec::from_iter((0..8 * GROUP).map(place)));
    let input = |id: usize, state: &State| {
        let now = state.world.now().0;
        let luck = mix(now / (30 + 4 * (id % GROUP) as u64) + mix(id as u64));
        let [x, z] = match id % GROUP {
            0 => [WALL_REACH, if (now / 100).is_multiple_of(2) { 4_000 } else { -4_000 }],
            _ => [1_000 - (luck % 6_000) as i32, ((luck >> 32) % 6_000) as i32 - 3_000],
        };
        Input { thrust: JOG, ..towards(state, [x, middle(id) + z]) }
    };
    let count = |rink: &Rink| {
        let all = 0..rink.skaters.len();
        [corrections(rink, all.clone().step_by(GROUP)), corrections(rink, all)]
    };
    let before = count(&rink);
    rink.play(100 * SECONDS, input, |_| {});
    let [theirs, all] = [0, 1].map(|at| count(&rink)[at] - before[at]);
    let line = format!(
        "{theirs} corrections of 8 bystanders in {SECONDS} s, and {} of the 56 who brawled",
        all - theirs
    );
    (theirs == 0, line)
}

/// In each of twenty pairs, one walks up to the other, shoves it, and follows. A shove has acted once the
/// victim's own client has predicted it.
pub fn shoves() -> Verdict {
    let place = |id: i32| [10_000 + id % 2 * 1_100, id / 2 * 15_000];
    let mut rink = Rink::new(&Vec::from_iter((0..40).map(place)));
    let places = RefCell::new(Vec::from_iter((0..40).map(place)));
    let input = |id: usize, state: &State| {
        let victim = places.borrow()[id | 1];
        let gap = distance(state.position, victim) - 1_100.0;
        match id % 2 {
            1 => Input::default(),
            _ if gap < 100.0 && state.velocity == [0; 2] => Input::holding(Input::SHOVE),
            _ if gap < 60.0 => Input::default(),
            _ => Input { thrust: (gap / 8.0).min(JOG.into()) as u8, ..towards(state, victim) },
        }
    };
    let victims = || (1..40).step_by(2);
    let before = corrections(&rink, victims());
    // By pair and the shove's time: when it was made, and when it acted.
    let mut shoves = BTreeMap::<(usize, WorldTime), [Option<Time>; 2]>::new();
    rink.play(100 * SECONDS, input, |rink| {
        for (id, skater) in rink.skaters.iter().enumerate() {
            let (_, state) = skater.player.client().predicted().unwrap();
            places.borrow_mut()[id] = state.position;
            let time = [state.shoved_at, state.hit_by_shove_of][id % 2];
            if time.0 > 0 {
                shoves.entry((id / 2, time)).or_default()[id % 2].get_or_insert(rink.now());
            }
        }
    });
    let delays =
        Vec::from_iter(shoves.values().filter_map(|[made, acted]| Some((*acted)? - (*made)?)));
    let mean = delays.iter().sum::<Duration>() / delays.len().max(1) as u32;
    let corrected = corrections(&rink, victims()) - before;
    let line = format!(
        "{} of {} shoves acted, after {} ms on average and {} at most; {corrected} corrections of their victims",
        delays.len(),
        shoves.values().filter(|it| it[0].is_some()).count(),
        mean.as_millis(),
        delays.iter().max().map_or(0, Duration::as_millis),
    );
    (delays.len() >= 100 && mean <= Duration::from_millis(200) && corrected == 0, line)
}

/// 200 make for one doorway of 2.4 m, and all must get through. Overlaps are those of touching pairs, in states of
/// the same world time. Each one's corrections are divided by its time until it was through.
pub fn gate() -> Verdict {
    const CROWD: usize = 200;
    /// That is over two a second. People pass such a door at about three, and are narrower.
    const THROUGH_WITHIN_S: u64 = 90;
    let place = |id: i32| [-4_000 - id / 14 * 1_200, id % 14 * 1_200 - 7_800];
    let mut rink = Rink::new(&Vec::from_iter((0..CROWD as i32).map(place)));
    let input = |id: usize, state: &State| {
        let luck = |salt: u64| (mix(salt ^ mix(id as u64)) % 1_600) as i32 - 800;
        let goal = match state.position {
            [..WALL_REACH, _] => [state.position[0].max(0) + 500, luck(state.world.now().0 / 100)],
            [x, z] => [x + 1_600, z + luck(0)],
        };
        Input { thrust: JOG, ..towards(state, goal) }
    };
    let before = Vec::from_iter(rink.skaters.iter().map(|it| it.corrections()));
    let mut saved = BTreeMap::<WorldTime, BTreeMap<usize, [i32; 2]>>::new();
    let (began, mut through_after) = (rink.now(), [None; CROWD]);
    let mut watch = |rink: &mut Rink| {
        for (id, state) in rink.skaters.iter().map(|it| it.saved().unwrap()).enumerate() {
            if state.world.now().0.is_multiple_of(5) {
                saved.entry(state.world.now()).or_default().insert(id, state.position);
            }
            if state.position[0] > WALL_REACH {
                through_after[id].get_or_insert(rink.now() - began);
            }
        }
        through_after.iter().all(Option::is_some)
    };
    // The rig takes a wait of half a minute for a failure.
    for part in 1..=THROUGH_WITHIN_S / 10 {
        let until = began + Duration::from_secs(10 * part);
        rink.play_until("the time is up", input, |rink| watch(rink) || rink.now() >= until);
    }
    let took = rink.now() - began;
    let mut overlaps = Vec::new();
    for places in saved.values() {
        for (id, one) in places {
            let each = places.range(id + 1..).map(|(_, other)| WIDTH_MM - distance(*one, *other));
            overlaps.extend(each.filter(|it| *it > -20.0));
        }
    }
    overlaps.sort_unstable_by(f64::total_cmp);
    let p99_mm = overlaps.get(overlaps.len() * 99 / 100).copied().unwrap_or(f64::INFINITY);
    let rate = |(id, before): (usize, u64)| {
        let time_in_crowd = through_after[id].unwrap_or(took);
        (rink.skaters[id].corrections() - before) as f64 / time_in_crowd.as_secs_f64()
    };
    let rates = Vec::from_iter(before.into_iter().enumerate().map(rate));
    let (mean, most) =
        (rates.iter().sum::<f64>() / CROWD as f64, rates.iter().copied().fold(0.0, f64::max));
    let through = through_after.iter().flatten().count();
    let line = format!(
        "{through} of {CROWD} through in {:.0} s, p99 overlap {p99_mm:.0} mm of {} touches, {mean:.2} corrections \
         a second each, and {most:.1} at most",
        took.as_secs_f64(),
        overlaps.len()
    );
    (through == CROWD && p99_mm < 300.0 && mean < 1.0, line)
}
