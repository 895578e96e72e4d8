//! How a budget is spent on a crowd, and how late it is drawn. The simulator has the faults.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_client::NeighbourEvent::Went;
use surefoot_game::fixed::Rng;
use surefoot_game::{Presence, SessionId, Tick, WorldTime};
use surefoot_view::{Count, Frame, History, Question, Settings, World};
use surefoot_wire::Secret;
use surefoot_wire::view::{GrantKey, MAX_OFF_REWIND_MM};

use crate::rig::{HIDDEN, PARTY, Rig, Server, range};
use crate::{last_view, scattered};

fn at_20_hz(number: u16, nearest: usize) -> Server {
    let interval = Duration::from_millis(50);
    Server::with(number, |it| *it = Settings { nearest, interval, ..*it })
}

fn crowd(count: usize, nearest: usize) -> Rig {
    let mut rig = Rig::new(1, scattered(count, 100_000));
    rig.servers = vec![at_20_hz(0, nearest)];
    rig
}

/// Everybody but the watcher sways by a few centimetres.
fn sway(rig: &mut Rig) {
    for (it, _) in &mut rig.players[1..] {
        it.position_mm[0] += [3, -3][((it.tick.0 + it.session.0) / 20 % 2) as usize];
        it.appearance[0] = (it.tick.0 * it.session.0 * 37) as u8;
    }
}

fn bytes_in(rig: &mut Rig, ticks: u32, change: impl FnMut(&mut Rig)) -> u64 {
    let before = rig.servers[0].watchers.counters()[Count::SentBytes];
    rig.run(ticks, change);
    rig.servers[0].watchers.counters()[Count::SentBytes] - before
}

#[test]
fn the_nearest_are_in_every_view_and_the_furthest_in_two_a_second_within_the_budget() {
    let mut rig = crowd(2_000, 400);
    rig.run(300, sway);
    rig.views.clear();
    assert!((80_000..=91_200).contains(&bytes_in(&mut rig, 1_000, sway)));
    let mut times = BTreeMap::<u64, usize>::new();
    let sightings = rig.views.iter().flat_map(|(_, it)| &it.neighbours);
    sightings.for_each(|it| *times.entry(it.session.0).or_default() += 1);
    let by_place = Vec::from_iter(last_view(&rig).iter().map(|it| times[it]));
    assert_eq!((rig.views.len(), &by_place[..14]), (200, &[200; 14][..]));
    assert!(by_place[..400].iter().all(|it| *it >= 20) && by_place[399] < 40, "{by_place:?}");
}

#[test]
fn a_party_is_in_every_view_from_beyond_a_crowd_and_outlasts_its_view_server() {
    let mut rig = crowd(4_000, 32);
    for (nth, (it, _)) in rig.players.iter_mut().step_by(500).take(8).enumerate() {
        (it.visibility, it.position_mm) = (PARTY, [nth as i64 * 28_000, 0, 0]);
    }
    rig.run(100, sway);
    rig.views.clear();
    rig.run(100, sway);
    let mates = || (1..8).map(|nth| SessionId(nth * 500));
    for (_, view) in &rig.views {
        assert!(mates().all(|mate| view.neighbours.iter().any(|it| it.session == mate)));
    }
    rig.servers = vec![at_20_hz(0, 32)];
    rig.events.clear();
    rig.run(300, sway);
    assert!(mates().all(|it| !rig.events.contains(&Went(it))), "{:?}", rig.events);
    assert!(mates().all(|it| last_view(&rig).contains(&it.0)));
}

#[test]
fn nobody_flickers_while_a_new_view_server_names_a_large_crowd() {
    let mut rig = crowd(2_000, 400);
    rig.run(300, |_| {});
    rig.servers = vec![at_20_hz(0, 400)];
    rig.events.clear();
    rig.run(400, |_| {});
    assert_eq!((&rig.events[..], last_view(&rig).len()), (&[][..], 400));
}

#[test]
fn an_outfit_costs_bytes_only_when_it_changes_and_arrives_although_views_are_lost() {
    let [mut bare, mut dressed] = [(); 2].map(|()| crowd(20, 32));
    dressed.players.iter_mut().for_each(|(it, _)| it.outfit = [it.session.0 as u8; 24]);
    let [without, with] = [&mut bare, &mut dressed].map(|rig| {
        rig.run(200, |_| {});
        bytes_in(rig, 200, |_| {})
    });
    assert_eq!(without, with);
    dressed.players[7].0.outfit[23] = 99;
    dressed.run(30, |rig| rig.down.clear());
    dressed.run(50, |_| {});
    assert_eq!(dressed.neighbours.iter().count(), 20);
    assert!(
        dressed
            .neighbours
            .iter()
            .all(|it| it.outfit == dressed.players[it.session.0 as usize].0.outfit)
    );
}

#[test]
fn a_grant_counts_only_for_its_own_player_under_a_known_key_and_until_its_date() {
    let [ours, other] = [1, 2].map(|it| GrantKey::new(&Secret([it; 32])));
    for (key, session, until, in_view) in
        [(&ours, 0, 11, 900), (&ours, 0, 10, 32), (&ours, 1, 11, 32), (&other, 0, 11, 32)]
    {
        let mut rig = crowd(2_000, 32);
        rig.servers[0].watchers.honour_grants(vec![ours.clone()], 10);
        rig.watcher.set_grant(Some(key.issue(SessionId(session), 900, until)));
        rig.run(200, |_| {});
        assert_eq!(rig.neighbours.iter().count(), in_view);
        rig.servers[0].watchers.honour_grants(vec![ours.clone()], 11);
        rig.run(200, |_| {});
        assert!(rig.neighbours.iter().count() <= 40);
    }
}

#[test]
fn the_delay_follows_the_rate_of_views() {
    for (hz, behind_ticks) in [(20, 4.0..10.0), (10, 17.0..26.0), (5, 25.0..41.0)] {
        let mut rig = crowd(1, 32);
        rig.set_view_rate(hz);
        rig.run(300, |_| {});
        rig.run(100, |rig| {
            let behind =
                rig.players[1].0.tick.0 as f64 - rig.neighbours.iter().next().unwrap().tick;
            assert!(behind_ticks.contains(&behind), "{behind} ticks at {hz} Hz");
        });
    }
}

#[test]
fn where_views_are_often_lost_the_delay_grows_until_that_does_not_show() {
    let (mut rig, mut drawn) = (crowd(1, 32), Vec::new());
    rig.run(900, |rig| {
        rig.down.retain(|_| rig.now.millis() % 400 < 350);
        drawn.extend(rig.neighbours.iter().map(|it| it.tick));
    });
    assert!(drawn[400..].windows(2).all(|it| (0.9..1.1).contains(&(it[1] - it[0]))));
}

#[test]
fn a_neighbour_in_slowed_time_is_drawn_at_its_own_pace_without_stops() {
    for percent in [80, 50, 25, 10] {
        let (mut rig, mut drawn) = (crowd(1, 32), Vec::new());
        rig.run(900, |rig| {
            rig.players[1].0.tick = Tick(rig.now.millis() / 10 * percent / 100);
            drawn.extend(rig.neighbours.iter().map(|it| it.tick));
        });
        let pace = percent as f64 / 100.0;
        for step in drawn[400..].windows(2).map(|it| it[1] - it[0]) {
            assert!((0.7 * pace..1.3 * pace).contains(&step), "{step} at {percent}%");
        }
    }
}

#[test]
fn a_view_stays_full_while_its_neighbours_change_faster_than_it_is_acknowledged() {
    let (mut rig, mut rng) = (Rig::new(1, scattered(300, 60_000)), Rng::new(3));
    rig.servers = vec![Server::with(0, |it| it.bytes_per_s = 24_000)];
    rig.run(500, |rig| {
        let along = rig.players.iter_mut().flat_map(|(it, _)| &mut it.position_mm);
        along.for_each(|mm| *mm = rng.between(0, 60_000));
    });
    let sizes = Vec::from_iter(rig.views.iter().map(|(_, it)| it.sessions().count()));
    assert!(sizes.len() > 45 && sizes.iter().all(|it| (32..=40).contains(it)), "{sizes:?}");
}

#[test]
fn any_view_that_arrives_names_the_nearest_32_of_a_crowd_that_keeps_teleporting() {
    let (mut rig, mut rng, mut places) = (crowd(300, 100), Rng::new(3), BTreeMap::new());
    rig.run(1_000, |rig| {
        rig.down.retain(|_| !rng.one_in(5));
        if rig.now.millis() % 200 == 0 {
            let along = rig.players.iter_mut().flat_map(|(it, _)| &mut it.position_mm);
            along.for_each(|mm| *mm = rng.between(0, 60_000));
        }
        places.insert(rig.players[0].0.tick.0 as u32, rig.players.clone());
    });
    // Players are ranked for every other view, so only the second half of each stay is judged.
    let judged = Vec::from_iter(rig.views.iter().filter(|(_, it)| it.tick % 20 >= 10));
    for (_, view) in &judged {
        let mut players = places[&view.tick].clone();
        let own = players.remove(0).0.position_mm;
        players.sort_by_key(|(it, _)| it.distance_squared(own));
        assert!(players[..32].iter().all(|(it, _)| view.sessions().any(|id| id == it.session)));
    }
    let bytes = rig.servers[0].watchers.counters()[Count::SentBytes];
    assert!(judged.len() >= 30 && bytes <= 93_600, "{} views, {bytes} bytes", judged.len());
}

#[test]
fn no_view_names_a_far_player_once_it_has_hidden() {
    let mut rig = crowd(150, 100);
    rig.run(200, sway);
    for far in last_view(&rig).into_iter().skip(70).take(20) {
        rig.players[far as usize].0.visibility = HIDDEN;
        let hid_after = rig.players[0].0.tick.0 as u32;
        rig.run(15, sway);
        let mut later = rig.views.iter().filter(|(_, it)| it.tick > hid_after);
        assert!(later.all(|(_, view)| view.sessions().all(|it| it.0 != far)));
    }
}

#[test]
fn a_rewind_finds_every_neighbour_where_it_is_drawn_as_they_swerve_bounce_and_teleport() {
    rewind_all_who_are_drawn(120, 100, 0);
}

#[test]
fn so_it_does_when_the_budget_keeps_the_furthest_waiting_for_over_a_second() {
    let views = rewind_all_who_are_drawn(1_000, 900, 400).views;
    let (sightings, mut last) = (views.iter().flat_map(|(_, it)| &it.neighbours), BTreeMap::new());
    let longest =
        sightings.filter_map(|it| Some(it.tick - last.insert(it.session, it.tick)?)).max();
    assert!(longest > Some(100), "{longest:?}");
}

/// All stand still for so many ticks first.
fn rewind_all_who_are_drawn(count: usize, nearest: usize, still: u64) -> Rig {
    let (mut rig, mut rng) = (crowd(count, nearest), Rng::new(5));
    rig.servers[0].world = World::with_rewinds();
    let mut history = History::new(rig.servers[0].name, range(), 1);
    let (mut velocities, mut checked) = (vec![[0; 3]; count + 1], 0);
    rig.run(700, |rig| {
        for ((it, _), velocity) in rig.players.iter_mut().zip(&mut velocities).skip(1) {
            if it.tick.0 > still && rng.one_in(40) {
                *velocity = [rng.between(-100, 100), 0, rng.between(-100, 100)];
            }
            it.position_mm[1] += if rng.one_in(500) { 15_000 } else { 0 };
            (0..3).for_each(|axis| it.position_mm[axis] += velocity[axis]);
        }
        if rig.now.millis().is_multiple_of(50) {
            let mut frame = Frame::read(&rig.frames()[0]).unwrap();
            frame.parts[0].read_at = WorldTime(rig.players[0].0.tick.0);
            history.handle_frames(rig.now, [&frame]);
        }
        // A few at a time are bodies, which a step takes to be well ahead.
        let bodies = rig
            .players
            .iter()
            .zip(velocities.iter().copied())
            .skip(rig.now.millis() as usize / 100)
            .take(8);
        let ahead = |(it, velocity): (&(Presence, _), [i64; 3])| {
            (it.0.session, [0, 1, 2].map(|axis| it.0.position_mm[axis] + 10 * velocity[axis]))
        };
        rig.neighbours.follow_bodies(rig.now, bodies.map(ahead));
        // When all set off at once, a view overspends and the next is left out. Its read can be no bend.
        let turns = rig.views.windows(2).map(|it| f64::from(it[0].1.tick)..f64::from(it[1].1.tick));
        let left_out = Vec::from_iter(turns.filter(|it| still > 0 && it.end - it.start > 5.0));
        for drawn in
            rig.neighbours.iter().filter(|it| !left_out.iter().any(|gap| gap.contains(&it.tick)))
        {
            let aim =
                |axis: usize| (drawn.position_mm[axis] - drawn.guessed_mm[axis]).round() as i64;
            let (at_mm, time) = ([0, 1, 2].map(aim), drawn.tick);
            let question = Question { at_mm, time, radius_mm: MAX_OFF_REWIND_MM + 1, limit: 9 };
            let found = history.rewind(&question).players;
            assert!(found.iter().any(|it| it.before.session == drawn.session), "{drawn:?}");
            checked += 1;
        }
    });
    assert!(checked > 60_000, "{checked}");
    rig
}

#[test]
fn a_body_glides_to_where_the_step_sees_it_and_back_to_its_line() {
    let (mut rig, mut leads, mut drawn) = (crowd(1, 32), Vec::new(), Vec::new());
    rig.run(400, |rig| {
        let (it, _) = &mut rig.players[1];
        it.position_mm[0] += 50;
        let is_near = (200..300).contains(&it.tick.0);
        rig.neighbours
            .follow_bodies(rig.now, is_near.then_some((it.session, it.position_mm)).into_iter());
        let seen = rig.neighbours.get(it.session);
        leads.push(
            seen.map(|seen| (it.position_mm[0] as f64 - seen.position_mm[0], seen.guessed_mm[0])),
        );
        drawn.extend(seen.map(|it| it.position_mm[0]));
    });
    let [before, near, after] = [190, 290, 390].map(|tick| leads[tick].unwrap());
    assert!(near.0.abs() < 10.0 && near.1 > 200.0, "{near:?}");
    assert!([before, after].iter().all(|it| it.0 > 200.0 && it.1 == 0.0), "{before:?} {after:?}");
    assert!(drawn[100..].windows(2).all(|it| (it[1] - it[0]).abs() < 200.0));
}
