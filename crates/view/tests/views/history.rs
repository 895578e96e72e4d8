//! Rewinds, from frames that the test makes up.

use std::time::Duration;

use surefoot_game::fixed::Rng;
use surefoot_game::{Presence, SessionId, Tick, WorldTime};
use surefoot_view::{Dealer, Frame, History, Missing, Placed, Question, ViewServer, home_of};
use surefoot_wire::view::{Range, Tile};
use surefoot_wire::{Key, ShardId};

/// The world's time at which every test begins. Other times here count from it.
const START: u64 = 180_000_000_000;

struct Rig {
    dealer: Dealer,
    history: History,
    views: Vec<ViewServer>,
}

fn server(port: u16) -> ViewServer {
    let address = ([10, 0, 0, 1], port).into();
    ViewServer { players: address, players_ipv6: None, admin: address }
}

fn player(session: u64, time: u64, x: i64) -> Presence {
    let (session, tick) = (SessionId(session), Tick(START + time));
    Presence { session, tick, position_mm: [x, 0, 0], ..Presence::default() }
}

fn question(time: f64) -> Question {
    Question { at_mm: [0; 3], time: START as f64 + time, radius_mm: 100_000, limit: 16 }
}

fn missing(shards: &[u16], known_from: Option<u64>) -> Missing {
    let shards = shards.iter().copied().map(ShardId).collect();
    Missing { shards, known_from: known_from.map(|it| WorldTime(START + it)) }
}

impl Rig {
    fn new(shards: u16) -> Rig {
        Rig {
            dealer: Dealer::new(Range::new(200_000)),
            history: History::new(server(0), Range::new(200_000), shards),
            views: vec![server(0)],
        }
    }

    fn read(&mut self, shard: u16, time: u64, players: &[Presence]) {
        let players = players.iter().map(|it| (*it, Key([0; 16]))).collect();
        let read = (ShardId(shard), WorldTime(START + time), players);
        let parts = self.dealer.deal(&self.views, vec![read]).swap_remove(0);
        self.dealer.note_taken(server(0));
        let bytes = Frame { views: self.views.clone(), parts, ..Frame::default() }.write();
        let now = Duration::from_millis(10 * time).into();
        self.history.handle_frames(now, [&Frame::read(&bytes).unwrap()]);
    }

    /// Reads them every five ticks, with one player in the first who walks a millimetre a tick.
    fn run(&mut self, shards: &[u16], times: std::ops::RangeInclusive<u64>) {
        for time in times.step_by(5) {
            for &shard in shards {
                self.read(shard, time, &[player(1, time, time as i64)][usize::from(shard > 0)..]);
            }
        }
    }

    fn xs(&self, time: f64) -> Vec<i64> {
        self.history.rewind(&question(time)).players.iter().map(|it| it.position_mm[0]).collect()
    }

    fn missing(&self, time: f64) -> Missing {
        self.history.missing(&question(time))
    }
}

#[test]
fn a_player_is_on_the_line_between_its_states_from_its_first_to_its_last() {
    let mut rig = Rig::new(1);
    let (first, second) = (player(1, 12, 1_000), player(1, 16, 1_400));
    for (time, players) in [(5, &[][..]), (10, &[first]), (15, &[second]), (20, &[])] {
        rig.read(0, time, players);
    }
    let placed =
        Placed { position_mm: [1_150, 0, 0], before: first, after: Some(second), carrier: None };
    assert_eq!(rig.history.rewind(&question(13.5)).players, [placed]);
    assert_eq!([11.5, 12.0, 16.0, 16.5].map(|it| rig.xs(it)), [&[][..], &[1_000], &[1_400], &[]]);
}

#[test]
fn nobody_is_found_on_the_way_of_a_teleport_or_lost_in_a_leap_of_its_time() {
    let mut rig = Rig::new(1);
    rig.read(0, 400, &[player(1, 400, 0), player(2, 0, 7)]);
    rig.read(0, 405, &[player(1, 405, 10_001), player(2, 405, 7)]);
    assert_eq!([400.0, 401.0, 405.0].map(|it| rig.xs(it)), [[0, 7], [7, 10_001], [7, 10_001]]);
}

#[test]
fn a_player_who_trails_stands_still_until_it_catches_up() {
    let mut rig = Rig::new(1);
    (10..=60).step_by(5).for_each(|time| rig.read(0, time, &[player(1, 10, 0)]));
    let early = rig.history.rewind(&question(40.0));
    assert_eq!((early.trailing, early.players.len(), early.players[0].after), (1, 1, None));
    assert_eq!(rig.xs(10.0), [0]);
    rig.read(0, 70, &[player(1, 70, 600)]);
    assert_eq!((rig.history.rewind(&question(40.0)).trailing, rig.xs(40.0)), (0, vec![300]));
}

#[test]
fn a_shard_is_missing_until_it_has_been_read_on_both_sides_of_the_moment() {
    let mut rig = Rig::new(2);
    assert_eq!(rig.missing(0.0), missing(&[0, 1], None));
    rig.run(&[0, 1], 0..=100);
    assert_eq!(
        [29.0, 30.0].map(|it| rig.missing(it)),
        [missing(&[0, 1], Some(30)), missing(&[], None)]
    );
    rig.run(&[1], 105..=150);
    assert_eq!([100.0, 100.5].map(|it| rig.missing(it)), [missing(&[], None), missing(&[0], None)]);
    rig.run(&[0, 1], 155..=155);
    // The old leader's last read has been on its way all this while.
    rig.read(0, 105, &[]);
    assert_eq!((rig.missing(120.0), rig.xs(120.0)), (missing(&[], None), vec![120]));

    rig.run(&[1], 160..=360);
    rig.run(&[0, 1], 365..=400);
    assert_eq!((rig.missing(300.0), rig.xs(300.0)), (missing(&[0], Some(395)), vec![]));
}

#[test]
fn whatever_is_forgotten_is_refused() {
    let mut rig = Rig::new(1);
    rig.run(&[0], 0..=1_000);
    for time in 0..=1_000 {
        let is_known = rig.missing(time.into()).shards.is_empty();
        assert!(
            if is_known { rig.xs(time.into()) == [i64::from(time)] } else { time < 750 },
            "{time}"
        );
    }
    assert_eq!(rig.xs(690.0), [0; 0]);
    rig.history.handle_frames(Duration::from_secs(13).into(), []);
    assert_eq!((rig.history.newest(), rig.missing(990.0)), (None, missing(&[0], None)));
}

#[test]
fn a_tile_is_known_only_since_it_last_came_to_this_view_server() {
    let mut rig = Rig::new(1);
    rig.run(&[0], 0..=50);
    let takes_it = |other: &ViewServer| home_of(Tile([0, 0]), &[server(0), *other]) == Some(1);
    rig.views.extend((1..).map(server).find(takes_it));
    rig.run(&[0], 55..=100);
    assert_eq!(rig.missing(90.0), missing(&[0], None));
    rig.views[1] = (1..).map(server).find(|it| !takes_it(it)).unwrap();
    rig.run(&[0], 105..=150);
    rig.views.pop();
    rig.run(&[0], 155..=200);
    assert_eq!(
        [90.0, 140.0].map(|it| rig.missing(it)),
        [missing(&[0], Some(135)), missing(&[], None)]
    );
}

#[test]
fn in_a_crowd_whose_times_differ_it_finds_whom_a_search_of_everybody_finds() {
    let (mut rig, mut rng) = (Rig::new(3), Rng::new(5));
    let mut track = |session| {
        let (lag, mut at) = (rng.between(0, 60), [0; 3].map(|_| rng.between(-9_000, 9_000)));
        Vec::from_iter((0..40).map(|round| {
            at = at.map(|along| along + 4 * rng.between(-200, 200));
            Presence { position_mm: at, ..player(session, 100 + 4 * round - lag as u64, 0) }
        }))
    };
    let tracks = Vec::from_iter((0..3_000).map(&mut track));
    for round in 0..40 {
        for (tracks, shard) in tracks.chunks(1_000).zip(0..) {
            let mut players = Vec::from_iter(tracks.iter().map(|it| it[round]));
            players.rotate_left(round);
            rig.read(shard, 100 + 4 * round as u64, &players);
        }
    }
    for _ in 0..500 {
        let (time, at_mm) =
            (rng.between(130, 256) as u64, [0; 3].map(|_| rng.between(-9_000, 9_000)));
        let (radius_mm, limit) = (rng.between(0, 6_000) as u64, rng.between(0, 60) as usize);
        let place = |track: &Vec<Presence>| {
            let ticks = (START + time - track[0].tick.0) as usize;
            let [from, to] = [0, 1].map(|nth| track[(ticks / 4 + nth).min(39)].position_mm);
            let position_mm =
                [0, 1, 2].map(|it| from[it] + (to[it] - from[it]) / 4 * (ticks % 4) as i64);
            (
                Presence { position_mm, ..track[0] }.distance_squared(at_mm),
                (track[0].session, position_mm),
            )
        };
        let mut near =
            Vec::from_iter(tracks.iter().map(place).filter(|it| it.0 <= radius_mm.pow(2)));
        near.sort_unstable();
        let answer =
            rig.history.rewind(&Question { at_mm, radius_mm, limit, ..question(time as f64) });
        let found =
            Vec::from_iter(answer.players.iter().map(|it| (it.before.session, it.position_mm)));
        assert_eq!(found, Vec::from_iter(near.iter().take(limit).map(|it| it.1)));
        assert_eq!(answer.more, near.len() > limit);
    }
}

/// It has the tile of the origin, and is told of nobody who is 221 to 660 m along the negative x axis.
fn sharing_the_world() -> Rig {
    let mut rig = Rig::new(1);
    let fits = |other: &ViewServer| {
        let homes = [[0, 0], [-1, 0], [-1, -1], [-2, 0], [-2, -1]]
            .map(|tile| home_of(Tile(tile), &[server(0), *other]).unwrap());
        homes == [0, 1, 1, 1, 1]
    };
    rig.views.extend((1..).map(server).find(fits));
    rig.read(0, 0, &[]);
    rig
}

#[test]
fn a_player_who_is_teleported_from_another_view_servers_tiles_is_found_from_the_last_read_on() {
    let mut rig = sharing_the_world();
    let (before, after) = (player(1, 90, -600_000), player(1, 110, 7));
    rig.read(0, 100, &[before]);
    assert_eq!(rig.history.rewind(&question(95.0)).trailing, 1);
    let skipped = vec![(player(1, 105, 7), Key([0; 16]))];
    rig.dealer.deal(&rig.views, vec![(ShardId(0), WorldTime(START + 105), skipped)]);
    rig.read(0, 110, &[after]);
    let placed = Placed { position_mm: [7, 0, 0], before, after: Some(after), carrier: None };
    assert_eq!(rig.history.rewind(&question(95.0)).players, [placed]);
    assert_eq!(rig.missing(95.0), missing(&[], None));
}

#[test]
fn a_rewind_of_the_whole_range_finds_who_comes_from_beyond_it_or_goes_there_or_else_says_so() {
    for (is_handed_over, [from, to]) in [false, true]
        .into_iter()
        .flat_map(|it| [(it, [-230_000, -160_000]), (it, [-160_000, -230_000])])
    {
        let mut rig = sharing_the_world();
        rig.read(0, 100, &[player(1, 100, from)]);
        if is_handed_over {
            rig.dealer = Dealer::new(Range::new(200_000));
        }
        rig.read(0, 140, &[player(1, 140, to)]);
        let asked = Question { radius_mm: 200_000, ..question(120.0) };
        let found =
            Vec::from_iter(rig.history.rewind(&asked).players.iter().map(|it| it.position_mm));
        let expected = match is_handed_over {
            true => (vec![], missing(&[0], Some(170))),
            false => (vec![[-195_000, 0, 0]], missing(&[], None)),
        };
        assert_eq!((found, rig.history.missing(&asked)), expected);
    }
}

#[test]
fn across_a_failover_a_shard_is_missing_only_where_somebody_may_have_arrived() {
    let mut rig = sharing_the_world();
    rig.read(0, 100, &[player(1, 100, -600_000), player(2, 100, 0)]);
    rig.dealer = Dealer::new(Range::new(200_000));
    rig.read(0, 140, &[player(1, 140, 50_000), player(2, 140, 0)]);
    assert_eq!(
        [120.0, 140.0].map(|it| rig.missing(it)),
        [missing(&[0], Some(170)), missing(&[], None)]
    );
    let at_the_other = Question { radius_mm: 1_000, ..question(120.0) };
    assert_eq!(rig.history.missing(&at_the_other), missing(&[], None));
    assert_eq!(rig.history.rewind(&at_the_other).players.len(), 1);
}

#[test]
fn a_moment_after_the_last_read_counts_as_drawn_only_if_a_player_had_reached_it() {
    let mut rig = Rig::new(2);
    rig.run(&[0, 1], 0..=95);
    rig.read(0, 100, &[player(1, 104, 104)]);
    let is_drawn = |rig: &Rig, time| rig.history.is_drawn_ahead(&question(time));
    assert_eq!([102.5, 104.0, 104.5].map(|it| is_drawn(&rig, it)), [true, true, false]);
    assert_eq!((rig.missing(102.0), rig.xs(102.0)), (missing(&[0, 1], None), vec![102]));
    rig.read(1, 100, &[player(2, 900, 0)]);
    assert!(!is_drawn(&rig, 131.0), "no player's time is rightly so far ahead");
}
