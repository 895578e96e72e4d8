//! What a crowd's views take in bytes and in a view server's time, without the kernel's:
//! `cargo run --release -p surefoot-view --example crowd_cost -- PLAYERS WATCHERS NEAREST HZ BYTES_PER_S [rewinds]`.
//!
//! The players are Skyreach's bots, and each watcher has a round trip of 100 ms and 1% loss.
//! With `rewinds`, views have the paths that a game with a world time would get.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use skyreach::Skyreach;
use surefoot_client::{ViewPass, Watcher};
use surefoot_game::fixed::{Rng, mix};
use surefoot_game::{Game, Movement, Playtest, Presence, SessionId, TICK, Tick, Time};
use surefoot_view::{Count, Frame, Settings, Snapshot, ViewServer, Watchers, World, divide};
use surefoot_wire::view::Range;
use surefoot_wire::{Key, ShardId};

const ONE_WAY: Duration = Duration::from_millis(50);
/// The bots play for so many ticks before anybody watches, before anything is counted, and in all.
const TICKS: [u64; 3] = [500, 700, 1_200];

fn main() {
    let numbers = std::env::args().skip(1).take(5);
    let numbers = Vec::from_iter(numbers.map(|it| it.parse::<usize>().unwrap()));
    let has_rewinds = std::env::args().nth(6).is_some_and(|it| it == "rewinds");
    let [players, watching, nearest, hz, bytes_per_s] = numbers.try_into().expect("five numbers");
    let (game, address) = (Skyreach::new(1), SocketAddr::from(([192, 0, 2, 1], 0)));
    let (range, interval) = (Range::new(game.view_range_mm()), Duration::from_secs(1) / hz as u32);
    let settings = Settings { address, range, nearest, nearest_figures: 0, bytes_per_s, interval };
    let mut server = Watchers::new(settings, [1; 32]);
    let mut world = if has_rewinds { World::with_rewinds() } else { World::default() };
    let views = vec![ViewServer { players: address, players_ipv6: None, admin: address }];
    let bot = |id| (game.bot(id, Movement::Active), game.spawn(SessionId(mix(id))));
    let mut bots = Vec::from_iter((0..players as u64).map(bot));
    let mut watchers = Vec::from_iter((0..watching).map(|_| Watcher::new(vec![address], [2; 32])));
    let (mut snapshot, no_figures, key) = (Snapshot::default(), Snapshot::default(), Key([3; 16]));
    let (mut up, mut down, mut rng) = (VecDeque::new(), VecDeque::new(), Rng::new(1));
    let (mut before, mut busy, mut in_view, mut taken) = (server.counters(), Duration::ZERO, 0, 0);
    for tick in 0..TICKS[2] {
        let now = Time::from(TICK * tick as u32);
        for (bot, state) in &mut bots {
            let input = game.play(bot, state);
            game.step(state, &input);
        }
        if tick < TICKS[0] {
            continue;
        } else if tick == TICKS[1] {
            (before, busy, in_view, taken) = (server.counters(), Duration::ZERO, 0, 0);
        }
        if tick % 5 == 0 {
            let all = bots.iter().zip(0..).map(|((_, state), id)| {
                (Presence::of(&game, SessionId(mix(id)), Tick(tick), state), key)
            });
            let parts = divide(range, &views, &[(ShardId(0), <_>::default(), all.collect())]);
            let parts = parts.into_iter().flatten().collect();
            world.handle_frame(now, Frame { views: views.clone(), parts, ..Frame::default() });
            snapshot = world.snapshot(now);
        }
        for (watcher, port) in watchers.iter_mut().zip(0..) {
            let (session, tile) = (SessionId(mix(port.into())), range.tile_of([0; 3]));
            let (pass, mut packet) = (ViewPass { session, key, tile, server: None }, Vec::new());
            if watcher.poll_transmit(now, &pass, &mut packet).is_some() && rng.between(0, 99) > 0 {
                up.push_back((now + ONE_WAY, SocketAddr::new(address.ip(), port), packet));
            }
        }
        let mut send = |to: SocketAddr, it: &[u8]| down.push_back((now + ONE_WAY, to, it.to_vec()));
        let started = Instant::now();
        while let Some((_, from, mut packet)) = up.pop_front_if(|it| it.0 <= now) {
            server.handle_datagram(now, &snapshot, from, &mut packet).inspect(|it| send(from, it));
        }
        let rank = |_, a: &Presence, b: &Presence| game.may_see(a, b).then(|| game.priority(a, b));
        server.advance(now, (&snapshot, &no_figures), rank, &mut send);
        while server.next_deadline().is_some_and(|due| due <= now) {
            server.advance(now, (&snapshot, &no_figures), rank, &mut send);
        }
        busy += started.elapsed();
        while let Some((_, to, mut packet)) = down.pop_front_if(|it| it.0 <= now) {
            let watcher = &mut watchers[usize::from(to.port())];
            if rng.between(0, 99) > 0
                && let Some(view) = watcher.handle_datagram(now, address, &mut packet).unwrap()
            {
                (in_view, taken) = (in_view + view.sessions().count(), taken + 1);
            }
        }
    }
    let count = |what| (server.counters()[what] - before[what]) as f64;
    let [views, sightings, bytes] = [Count::Views, Count::Sightings, Count::SentBytes].map(count);
    println!("{:.1} in view, {:.1} sent", in_view as f64 / f64::from(taken), sightings / views);
    println!("{:.2} bytes each, {:.0} a second", bytes / sightings, bytes / views * hz as f64);
    let memory = server.client_bytes() / watching;
    println!("{:.2} µs a view, {memory} bytes a client", busy.as_secs_f64() * 1e6 / views);
}
