//! What every store must do. Each case runs on `MemoryStore`, `surefoot store` and PostgreSQL.

use std::sync::Mutex;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use surefoot_game::{Era, SessionId, Tick};
use surefoot_types::MemoryStore;
use surefoot_types::store::Failure::{Behind, Empty, Foreign, Superseded, Unlisted};
use surefoot_types::store::{
    Assignment, ListedRun, Op, PAGE_BYTES, Request, Row, Run, RunMark, Serial, Term,
};
use surefoot_wire::ShardId;

use crate::database::Database;
use crate::embedded::Embedded;
use crate::subject::*;

const DONE: Outcome = Ok(Vec::new());

macro_rules! on_every_store {
    ($($case:ident,)*) => {$(
        mod $case {
            use super::*;

            #[test]
            fn in_memory() {
                super::$case(&Mutex::new(MemoryStore::default()));
            }

            #[test]
            fn embedded() {
                super::$case(&Embedded::start().client());
            }

            #[test]
            fn postgres() {
                super::$case(&Database::start().client());
            }
        }
    )*};
}

on_every_store! {
    an_empty_or_foreign_store_refuses_everything,
    rows_come_back_whole_and_only_newer_ones_replace_them,
    ticks_keep_all_their_bits_and_their_order,
    serials_fence_old_leaders_and_reveal_lost_writes,
    only_the_listed_run_takes_writes_and_each_leaves_its_mark,
    a_salvaged_shard_is_served_only_if_it_was_marked_in_this_very_run,
    an_assignment_raises_serials_and_keeps_every_row,
    large_rows_end_a_page_early_and_many_reads_of_them_are_all_answered,
    a_late_assignment_does_not_take_the_game_back,
    one_of_twenty_founders_wins,
    random_requests_get_the_answers_of_the_model,
}

fn an_empty_or_foreign_store_refuses_everything(store: &impl Subject) {
    let requests = || [write(1, &[row(1, 1)]), fetch(1), scan(None, 0)];
    assert_eq!(store.describe(), None);
    assert_eq!(requests().map(|it| store.ask(it)), [const { Err(Empty) }; 3]);
    assert_eq!(store.assign(&Assignment { from: Some(1), ..founding(2) }), Err(Empty));

    store.assign(&founding(1)).unwrap();
    assert_eq!(requests().map(|it| store.ask(it)), [const { Err(Foreign) }; 3]);
    assert_eq!(store.assign(&founding(2)), Err(Foreign));
    assert_eq!(store.assign(&Assignment { from: Some(3), ..founding(2) }), Err(Foreign));
    let beyond = |it| Request { cluster: 1, shard: ShardId(SHARDS), ..it };
    assert_eq!(requests().map(|it| store.ask(beyond(it))), [const { Err(Empty) }; 3]);
    let description = store.describe().unwrap();
    assert_eq!(description.cluster, cluster(1));
    assert_eq!(description.serials, [Serial::default(); SHARDS as usize]);
}

fn rows_come_back_whole_and_only_newer_ones_replace_them(store: &impl Subject) {
    store.found();
    let extreme = Row {
        tick: Tick(i64::MAX.cast_unsigned()),
        revision: u32::MAX,
        game_version: u32::MAX,
        position: Some([i64::MIN, 0, i64::MAX]),
        state: Some((0..100_000u64).map(|it| (it * it % 251) as u8).collect()),
        ..row(1 << 63, 0)
    };
    let tombstone = Row { position: None, state: None, rest: Vec::new(), ..row(u64::MAX, 9) };
    let rows = [Row { state: Some(Vec::new()), ..row(0, 5) }, row(7, 5), extreme, tombstone];
    assert_eq!(store.ask(write(1, &rows)), DONE);
    assert_eq!(store.ask(scan(None, usize::MAX)).unwrap(), rows);
    assert_eq!(store.ask(scan(Some(0), 2)).unwrap(), rows[1..3]);
    assert_eq!(store.ask(scan(Some(u64::MAX), 9)), DONE);
    assert_eq!(store.ask(scan(None, 0)), DONE);
    assert_eq!(store.ask(fetch(6)), DONE);
    assert_eq!(store.ask(Request { shard: ShardId(1), ..fetch(7) }), DONE);

    let revised = Row { revision: 1, ..row(7, 5) };
    let same_version = Row { rest: vec![1], ..revised.clone() };
    let older = Row { revision: 9, ..row(7, 4) };
    let uncommitted = Row { term: Term(4), ..row(7, 9) };
    let rewound = Row { term: Term(6), ..row(7, 4) };
    let cases = [&revised, &same_version, &older, &uncommitted, &rewound].map(|it| (it, &revised));
    for ((written, held), number) in cases.into_iter().chain([(&row(7, 6), &row(7, 6))]).zip(2..) {
        assert_eq!(store.ask(write(number, std::slice::from_ref(written))), DONE);
        assert_eq!(store.ask(fetch(7)), Ok(vec![held.clone()]));
    }
}

fn ticks_keep_all_their_bits_and_their_order(store: &impl Subject) {
    store.found();
    let (half, mut latest) = (Era(1 << 29).first_tick().0, 0);
    for (tick, number) in [5, half - 1, half, half + 9, half + 1, 6, u64::MAX].into_iter().zip(1..)
    {
        let serial = serial(Tick(u64::MAX).era().0, 1, number);
        assert_eq!(store.ask(Request { serial, ..write(number, &[row(7, tick)]) }), DONE);
        latest = tick.max(latest);
        assert_eq!(store.ask(Request { serial, ..fetch(7) }), Ok(vec![row(7, latest)]));
    }
}

fn serials_fence_old_leaders_and_reveal_lost_writes(store: &impl Subject) {
    store.found();
    let (last, read) = (serial(1, 2, 3), || Op::Fetch(SessionId(1)));
    assert_eq!(store.ask(request(last, Op::Write(Vec::new()))), DONE);
    for late in [last, serial(1, 2, 2), serial(1, 1, 9), serial(0, 9, 9)] {
        assert_eq!(store.ask(request(late, Op::Write(vec![row(1, 1)]))), Err(Superseded));
    }
    assert_eq!(store.ask(request(serial(1, 1, 9), read())), Err(Superseded));
    assert_eq!(store.ask(request(serial(0, 9, 9), read())), Err(Superseded));
    assert_eq!(store.ask(request(serial(1, 2, 1), read())), DONE);

    for op in [read(), Op::Write(vec![row(1, 1)])] {
        let after = serial(1, 2, 4);
        assert_eq!(store.ask(Request { after, ..request(serial(9, 9, 9), op) }), Err(Behind));
    }
    assert_eq!(store.ask(Request { after: last, ..request(serial(9, 9, 9), read()) }), DONE);
    assert_eq!(store.describe().unwrap().serials[..2], [last, Serial::default()]);
}

fn ask_as(store: &impl Subject, listed: ListedRun, request: Request) -> Outcome {
    store.ask_exactly(vec![Request { listed, ..request }]).remove(0)
}

fn only_the_listed_run_takes_writes_and_each_leaves_its_mark(store: &impl Subject) {
    store.found();
    let ended = ListedRun { run: Run(store.listed().run.0 ^ 1), mark: MARK };
    let requests = || [write(2, &[row(1, 2)]), request(serial(0, 1, 0), Op::PROBE), fetch(1)];
    assert_eq!(requests().map(|it| ask_as(store, ended, it)), [const { Err(Unlisted) }; 3]);
    assert_eq!(store.ask(write(1, &[row(1, 1)])), DONE);
    let none = RunMark::default();
    assert_eq!(store.describe().unwrap().marks, [MARK, none, none, none]);
    let expected = [Err(Unlisted), Err(Unlisted), Ok(vec![row(1, 1)])];
    assert_eq!(requests().map(|it| ask_as(store, ended, it)), expected);
}

fn a_salvaged_shard_is_served_only_if_it_was_marked_in_this_very_run(store: &impl Subject) {
    store.found();
    assert_eq!(store.ask(write(1, &[row(1, 1)])), DONE);
    let ask = |listed, era, op| {
        ask_as(store, listed, Request { salvaged_in: Era(era), ..request(serial(era, 2, 1), op) })
    };
    let listed = store.listed();
    let restarted = ListedRun { run: Run(listed.run.0 ^ 1), ..listed };
    let listed_again = ListedRun { mark: RunMark(7), ..listed };
    for op in [Op::Fetch(SessionId(1)), Op::Write(Vec::new())] {
        assert_eq!(ask(restarted, 1, op.clone()), Err(Behind));
        assert_eq!(ask(listed_again, 1, op.clone()), Err(Behind));
        assert!(ask(listed, 1, op).is_ok());
    }
    assert!(ask(listed_again, 1, Op::PROBE).is_ok(), "the new log knows of the last write");

    // An assignment is the operator's word only if it begins a later era than the salvage.
    for (era, expected) in [(2, Err(Behind)), (3, DONE)] {
        let (from, shards) = (Some(CLUSTER), vec![ShardId(0)]);
        store.assign(&Assignment { from, shards, era: Era(era), ..founding(CLUSTER) }).unwrap();
        let write = request(serial(era, 2, 1), Op::Write(Vec::new()));
        assert_eq!(store.describe().unwrap().marks[0], RunMark::default());
        assert_eq!(store.ask(Request { salvaged_in: Era(2), ..write }), expected);
    }
}

fn an_assignment_raises_serials_and_keeps_every_row(store: &impl Subject) {
    store
        .assign(&Assignment { shards: vec![ShardId(3)], era: Era(1), ..founding(CLUSTER) })
        .unwrap();
    assert_eq!(store.ask(write(1, &[row(1, 1)])), DONE);
    let ahead = request(serial(5, 2, 2), Op::Write(Vec::new()));
    assert_eq!(store.ask(Request { shard: ShardId(1), ..ahead }), DONE);
    let shards = [0, 1, SHARDS].map(ShardId).into();
    store
        .assign(&Assignment {
            from: Some(CLUSTER),
            to: cluster(2),
            shards,
            era: Era(5),
            patches: 0,
        })
        .unwrap();

    let description = store.describe().unwrap();
    let serials = [serial(5, 0, 0), serial(5, 2, 2), serial(0, 0, 0), serial(1, 0, 0)];
    assert_eq!((description.cluster, description.serials), (cluster(2), serials.into()));
    assert_eq!(store.ask(write(2, &[row(1, 2)])), Err(Foreign));
    assert_eq!(store.ask(Request { cluster: 2, ..fetch(1) }), Err(Superseded));
    let anew = Request { cluster: 2, serial: serial(5, 1, 1), ..fetch(1) };
    assert_eq!(store.ask(anew), Ok(vec![row(1, 1)]));
}

fn large_rows_end_a_page_early_and_many_reads_of_them_are_all_answered(store: &impl Subject) {
    store.found();
    let large = |id| Row { rest: vec![id as u8; PAGE_BYTES / 4], ..row(id, 1) };
    let rows = Vec::from_iter((1..=10).map(large));
    for (rows, number) in rows.chunks(4).zip(1..) {
        assert_eq!(store.ask(write(number, rows)), DONE);
    }
    assert!(store.ask(scan(None, 256)).unwrap() == rows[..4]);
    assert!(store.ask(scan(Some(8), 256)).unwrap() == rows[8..]);
    let answers = store.ask_all((1..=10).map(fetch).chain([scan(Some(2), 256)]).collect());
    let expected = rows.chunks(1).chain([&rows[2..6]]).map(|it| Ok(it.to_vec()));
    assert!(answers.into_iter().eq(expected));
}

/// On a busy machine a founder may time out, and then tries again as a server would.
fn one_of_twenty_founders_wins(store: &impl Subject) {
    use surefoot_types::store::Failure::Unavailable;
    let found = |id| {
        wait_for("a verdict", || {
            Some(store.assign(&founding(id))).filter(|it| *it != Err(Unavailable))
        })
    };
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let founders: Vec<_> = (0..20).map(|id| scope.spawn(move || found(id))).collect();
        founders.into_iter().map(|it| it.join().unwrap()).collect()
    });
    let winner = store.describe().unwrap().cluster.id;
    let expected: Vec<_> =
        (0..20).map(|id| if id == winner { Ok(()) } else { Err(Foreign) }).collect();
    assert_eq!(outcomes, expected);
}

/// Many requests go at once, so that they share batches, and several in a batch share a shard.
fn random_requests_get_the_answers_of_the_model(store: &impl Subject) {
    let (model, rng) = (Mutex::new(MemoryStore::default()), &mut SmallRng::seed_from_u64(1));
    store.found();
    model.found();
    let ids = [0, 1, 2, 3, (1 << 63) - 1, 1 << 63, u64::MAX];
    for round in 0..120u32 {
        let mut draw = |place: u64| {
            let mut epoch = || round / 4 + rng.random_range(0..3);
            let (own, after) = (epoch(), epoch().saturating_sub(2));
            let (id, tick) = (*ids.choose(rng).unwrap(), u64::from(round + rng.random_range(0..9)));
            let rows = ids.choose_multiple(rng, place as usize % 4).map(|id| row(*id, tick));
            let op = match (round % 2, place % 2) {
                (0, _) => Op::Write(rows.collect()),
                (_, 0) => Op::Fetch(SessionId(id)),
                _ => {
                    Op::Scan { after: (id != 1).then_some(SessionId(id)), limit: tick as usize % 5 }
                }
            };
            Request {
                cluster: if rng.random_ratio(1, 20) { 1 } else { CLUSTER },
                shard: ShardId(rng.random_range(0..=SHARDS)),
                serial: serial(0, own, rng.random_range(0..4) * 100 + place),
                after: serial(0, after, 0),
                ..request(Serial::default(), op)
            }
        };
        let requests: Vec<_> = (0..24).map(&mut draw).collect();
        assert_eq!(store.ask_all(requests.clone()), model.ask_all(requests), "round {round}");
    }
    assert_eq!(contents(store), contents(&model));
}

fn a_late_assignment_does_not_take_the_game_back(store: &impl Subject) {
    store.found();
    let name = |id, version, era, patches| {
        let (from, mut to) = (store.describe().map(|it| it.cluster.id), cluster(id));
        to.game.version = version;
        store.assign(&Assignment { from, to, shards: Vec::new(), era: Era(era), patches }).unwrap();
        store.describe().unwrap().cluster.game.version
    };
    // The second patch has taken the first back, whose word comes late.
    assert_eq!([name(CLUSTER, 1, 0, 2), name(CLUSTER, 2, 0, 1)], [1, 1]);
    // A coordinator that has gone back counts anew, and so does another cluster.
    assert_eq!(
        [name(CLUSTER, 3, 7, 1), name(CLUSTER, 2, 0, 5), name(CLUSTER + 1, 4, 0, 0)],
        [3, 3, 4]
    );
}
