//! What a history costs a view server, with and without rewinds: `history_cost PLAYERS METRES`, for so
//! many players at 25 m/s in a square of that width.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use surefoot_game::fixed::Rng;
use surefoot_game::{Presence, SessionId, TICK, Tick, WorldTime};
use surefoot_view::{Frame, History, Question, ViewServer, divide};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

const SHARDS: u16 = 256;
const ROUNDS: u32 = 300;
const ROUND_TICKS: u32 = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth| std::env::args().nth(nth).ok_or("usage: history_cost PLAYERS METRES");
    let (players, metres): (u64, i64) = (argument(1)?.parse()?, argument(2)?.parse()?);
    for (every, count) in [(1, 0), (60, 1), (1, 500)] {
        let [feeding, asking] = run(players, metres * 1_000, (every, count));
        let each = asking.checked_div(count * ROUNDS / every).unwrap_or_default();
        println!(
            "{count} rewinds every {every} rounds: {:.1?} a round, and {each:.1?} a rewind",
            feeding / ROUNDS
        );
    }
    Ok(())
}

/// The time spent on frames, and on `count` rewinds after `every` so many rounds.
fn run(players: u64, width_mm: i64, (every, count): (u32, u32)) -> [Duration; 2] {
    let address = ([10, 0, 0, 1], 1).into();
    let me = ViewServer { players: address, players_ipv6: None, admin: address };
    let (range, mut rng, mut spent) = (Range::new(200_000), Rng::new(1), [Duration::ZERO; 2]);
    let mut history = History::new(me, range, SHARDS);
    for round in 1..=ROUNDS {
        let time = 1_000 + u64::from(round * ROUND_TICKS);
        let read = |shard: u16| {
            let sessions = (shard.into()..players).step_by(SHARDS.into());
            let members = sessions.map(|it| (presence(it, time, width_mm), Key([0; 16])));
            (ShardId(shard), WorldTime(time), members.collect())
        };
        let parts = divide(range, &[me], &Vec::from_iter((0..SHARDS).map(read))).swap_remove(0);
        let (frame, began) = (Frame { views: vec![me], parts, ..Frame::default() }, Instant::now());
        history.handle_frames((TICK * round * ROUND_TICKS).into(), [&frame]);
        spent[0] += began.elapsed();
        for _ in (0..count).filter(|_| round.is_multiple_of(every)) {
            let then = time - rng.between(10, 100) as u64;
            let at_mm = presence(rng.roll() % players, then, width_mm).position_mm;
            let question = Question { at_mm, time: then as f64 + 0.5, radius_mm: 1_000, limit: 16 };
            let began = Instant::now();
            black_box((history.missing(&question), history.rewind(&question)));
            spent[1] += began.elapsed();
        }
    }
    spent
}

/// Each player bounces between the walls. One in a hundred trails by up to half a second.
fn presence(session: u64, time: u64, width_mm: i64) -> Presence {
    let mut rng = Rng::new(session);
    let time = time as i64 + if rng.one_in(100) { rng.between(-50, 0) } else { rng.between(5, 12) };
    let [x, z] = [(); 2].map(|()| {
        let way = rng.between(0, 2 * width_mm) + time * rng.between(-250, 250);
        (way.rem_euclid(2 * width_mm) - width_mm).abs()
    });
    let (session, tick) = (SessionId(session), Tick(time as u64));
    Presence { session, tick, position_mm: [x, 0, z], ..Presence::default() }
}
