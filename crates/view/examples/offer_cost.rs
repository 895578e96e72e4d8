//! What a round of offers costs a view server, and the server that takes them.
//!
//! usage: offer_cost [PLAYERS [SQUARE_M [THREADS [INSTANCES]]]]

use std::sync::Barrier;
use std::time::{Duration, Instant};

use surefoot_game::fixed::Rng;
use surefoot_game::{Body, Contact, Presence, SessionId, Tick, Time, WorldTime};
use surefoot_view::{
    Dealer, Frame, OfferDrops, OfferSettings, Offerer, Snapshot, ViewServer, World,
};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

const ROUNDS: u64 = 100;
const SHARDS: u16 = 64;

fn main() {
    let argument =
        |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().unwrap());
    let [players, square_m, threads, instances]: [u32; 4] =
        [argument(1, 10_000), argument(2, 100), argument(3, 6), argument(4, 1)];
    let (address, range) = (([127, 0, 0, 1], 1).into(), Range::new(200_000));
    let me = ViewServer { players: address, players_ipv6: None, admin: address };
    let settings =
        OfferSettings { me, range, shards: SHARDS, contact: Contact::at(0, 0), riding: None };
    let mut offerers =
        Vec::from_iter((0..threads).map(|nth| Offerer::sharing(settings, nth, threads)));
    let (mut rng, side) = (Rng::new(1), i64::from(square_m) * 1_000);
    let mut crowd = Vec::from_iter((0..players).map(|nth| Presence {
        session: SessionId(rng.any()),
        position_mm: [rng.between(0, side), 0, rng.between(0, side)],
        visibility: (nth % instances).into(),
        ..Presence::default()
    }));
    let (mut dealer, mut world) = (Dealer::new(range), World::default());
    let (mut times, mut bytes) = ([const { Vec::new() }; 4], 0);
    for round in 0..ROUNDS {
        let now = Time::from(Duration::from_millis(50 * round));
        let mut reads =
            Vec::from_iter((0..SHARDS).map(|it| (ShardId(it), WorldTime(0), Vec::new())));
        for it in &mut crowd {
            let velocity_mm = [60, 0, 60].map(|most| rng.between(-most, most) as i16);
            (0..3).for_each(|axis| it.position_mm[axis] += 5 * i64::from(velocity_mm[axis]));
            it.tick = Tick((1 << 37) + 5 * round + it.session.0 % 7);
            it.body = Some(Body { velocity_mm, data: [rng.any(), rng.any(), 0, 0, 0, 0] });
            reads[it.session.0 as usize % usize::from(SHARDS)].2.push((*it, Key([0; 16])));
        }
        let parts = dealer.deal(&[me], reads).remove(0);
        world.handle_frame(now, Frame { views: vec![me], parts, ..Frame::default() });
        let began = Instant::now();
        let snapshot = world.snapshot(now);
        times[0].push(began.elapsed());

        let made = make_offers(&mut offerers, &snapshot);
        let first = made.iter().map(|it| it.0).min().unwrap();
        times[1].push(made.iter().map(|it| it.1 - first).max().unwrap());
        times[2].push(made.iter().map(|it| it.1 - it.0).sum());

        let (began, mut drops, mut taken) = (Instant::now(), OfferDrops::default(), Vec::new());
        let mut intake = dealer.intake(&[me]);
        made.iter()
            .for_each(|it| intake.handle_offers(me, &it.2, &mut drops, |_, it| taken.push(it)));
        times[3].push(began.elapsed());
        assert_eq!(drops, OfferDrops::default());
        bytes = made.iter().map(|it| it.2.len()).sum::<usize>() / taken.len().max(1);
    }
    print!(
        "{players} in {square_m} m, {threads} threads, {instances} instances, {bytes} bytes an offer; p50/p99 ms:"
    );
    for (name, mut times) in ["snapshot", "round", "all threads", "intake"].into_iter().zip(times) {
        times.sort_unstable();
        let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        print!(" {name} {:.1}/{:.1}", at(50), at(99));
    }
    println!();
}

/// For each thread: when it began and ended, and its offers.
fn make_offers(offerers: &mut [Offerer], snapshot: &Snapshot) -> Vec<(Instant, Instant, Vec<u8>)> {
    let all_ready = Barrier::new(offerers.len());
    let work = |offerer: &mut Offerer| {
        let mut by_shard = vec![Vec::new(); SHARDS.into()];
        all_ready.wait();
        let began = Instant::now();
        offerer.offer_to_all(
            snapshot,
            |a, b| a.visibility == b.visibility,
            |shard, offer| {
                surefoot_wire::offer::write(&mut by_shard[usize::from(shard.0)], &offer);
            },
        );
        (began, Instant::now(), by_shard.concat())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(offerers.iter_mut().map(|it| scope.spawn(|| work(it))));
        threads.into_iter().map(|it| it.join().unwrap()).collect()
    })
}
