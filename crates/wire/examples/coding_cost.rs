//! What it costs to code one step of Skyreach in each form, in bytes and in time.
//!
//! The states are in the cache, as they are just after a step. Players take turns, so that the
//! processor cannot learn one player's branches.

use std::hint::black_box;
use std::time::{Duration, Instant};

use skyreach::{Skyreach, State};
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Blocks, Game, Movement, Playtest, SessionId};
use surefoot_wire::delta::{self, Changes};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::steps;

const PLAYERS: u64 = 64;
const TICKS: u32 = 20_000;

fn main() {
    let encode_delta = |blocks, before: &mut [u8], after: &[u8], out: &mut Vec<u8>| {
        let mut changes = Changes::default();
        changes.note(blocks, before, after);
        changes.write_with(&changes, after, out);
    };
    measure("delta", encode_delta, |code, state| _ = delta::apply(code, state));
    let encode = |blocks, before: &mut [u8], after: &[u8], out: &mut Vec<u8>| {
        steps::encode::<Skyreach>(blocks, (before, after), None, out);
    };
    measure("steps", encode, |code, state| {
        _ = steps::apply::<Skyreach>((code, 0), state, || None);
    });
    let encode_digest = |blocks, before: &mut [u8], after: &[u8], out: &mut Vec<u8>| {
        let mut digest = StateDigest(0);
        digest.update(blocks, before, after);
        out.extend(digest.0.to_le_bytes());
    };
    measure("digest", encode_digest, |_, state| _ = black_box(StateDigest::of(state)));
}

fn measure(
    name: &str,
    encode: impl Fn(Blocks, &mut [u8], &[u8], &mut Vec<u8>),
    decode: impl Fn(&[u8], &mut [u8]),
) {
    let game = Skyreach::new(11);
    let mut bots = Vec::from_iter((0..PLAYERS).map(|id| game.bot(id, Movement::Active)));
    let mut states = Vec::from_iter((0..PLAYERS).map(|id| game.spawn(SessionId(id))));
    let (mut codes, mut bytes) = (vec![Vec::new(); states.len()], 0);
    let (mut encoding, mut decoding) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..TICKS {
        let [mut before, mut held]: [Vec<State>; 2] = [states.clone(), states.clone()];
        for (bot, state) in bots.iter_mut().zip(&mut states) {
            let input = game.play(bot, state);
            game.step(state, &input);
        }
        let started = Instant::now();
        for ((before, after), code) in before.iter_mut().zip(&states).zip(&mut codes) {
            code.clear();
            encode(Skyreach::footprint(before), bytes_of_mut(before), bytes_of(after), code);
        }
        let encoded = Instant::now();
        held.iter_mut().zip(&codes).for_each(|(state, code)| decode(code, bytes_of_mut(state)));
        decoding += encoded.elapsed();
        encoding += encoded - started;
        bytes += codes.iter().map(Vec::len).sum::<usize>();
        black_box(held);
    }
    let steps = PLAYERS as f64 * f64::from(TICKS);
    let [encoding, decoding] = [encoding, decoding].map(|spent| spent.as_nanos() as f64 / steps);
    let bytes = bytes as f64 / steps;
    println!("{name:6} {bytes:5.2} bytes, {encoding:3.0} ns to write, {decoding:3.0} ns to read");
}
