//! Plays a cast of recording clients, and a backend, against a running cluster.

mod backend;
mod cast;
mod player;
mod stranger;

use std::time::Duration;

use anyhow::{Context, Result};
use mio::{Events, Poll};
use surefoot_game::{Loaded, Playtest};

pub use self::cast::Cast;
use self::cast::Life;
use self::player::Player;
use crate::api::Api;
use crate::record::{Event, Record, now_us};

const LIVES_PER_THREAD: usize = 400;

type Log = Vec<(u64, Event)>;

/// Plays from `start_us` until the cast's time is up and every session has been read back.
pub fn record<G: Playtest>(api: &Api, cast: &Cast, start_us: u64) -> Result<Record> {
    let world_seed = cast.lives.first().context("nobody plays")?.token.world_seed;
    let game = &Loaded::<G>::new(world_seed);
    let span = &(start_us..start_us + cast.duration_us);
    std::thread::scope(|scope| {
        let threads = cast.lives.len().div_ceil(LIVES_PER_THREAD) as u64;
        let mut logs = Vec::new();
        for thread in 0..threads {
            let lives = cast.lives.iter().filter(move |life| life.session() % threads == thread);
            logs.push(scope.spawn(move || play(game, lives.collect(), start_us)));
        }
        for some in cast.commanded.chunks(cast.commanded.len().div_ceil(4).max(1)) {
            logs.push(scope.spawn(|| Ok(backend::command(&**game, api, some, span))));
        }
        logs.push(scope.spawn(|| Ok(backend::read(api, &cast.sessions, span))));
        let mut record = Record { world_seed, ..backend::watch(api, &cast.sessions, span) };
        for log in logs {
            record.add(log.join().ok().context("a thread failed")??);
        }
        Ok(record)
    })
}

fn play<G: Playtest>(game: &Loaded<G>, mut waiting: Vec<&Life>, start_us: u64) -> Result<Log> {
    waiting.sort_by_key(|life| std::cmp::Reverse(life.span_us.start));
    let (mut poll, mut ready) = (Poll::new()?, Events::with_capacity(1024));
    let (mut players, mut log) = (Vec::<Option<Player<G>>>::new(), Log::new());
    while !waiting.is_empty() || players.iter().any(Option::is_some) {
        while let Some(life) = waiting.pop_if(|life| start_us + life.span_us.start <= now_us()) {
            let mut player = Player::new(game, life, start_us)?;
            player.register(poll.registry(), mio::Token(players.len()))?;
            players.push(Some(player));
        }
        if let Err(error) = poll.poll(&mut ready, Some(Duration::from_millis(1)))
            && error.kind() != std::io::ErrorKind::Interrupted
        {
            return Err(error.into());
        }
        for socket in &ready {
            players[socket.token().0].iter_mut().for_each(Player::receive);
        }
        let now_us = now_us();
        for place in &mut players {
            place.iter_mut().for_each(|player| player.act(now_us));
            if let Some(player) = place.take_if(|player| player.is_done(now_us)) {
                log.extend(player.finish());
            }
        }
    }
    Ok(log)
}
