//! A leader's bare work for an input, by the engine's own functions: open, copy, step, digest, code
//! and encrypt. Its sessions lie in one flat array, and come in a random order that is known ahead.

use anyhow::Result;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut, pod_read_unaligned};
use surefoot_game::fixed::Rng;
use surefoot_game::{
    Blocks, CacheAligned, Game, Movement, Playtest, SessionId, Zeroable, prefetch, prefetch_blocks,
};
use surefoot_net::thread::cpu_time;
use surefoot_wire::digest::StateDigest;
use surefoot_wire::{Key, TAG_BYTES, steps};

use crate::lockstep::{Bench, SLICE_MS, Slice};
use crate::server::{Plan, SERVERS};

const HEADER_BYTES: usize = 6;
/// The log and the replies leave after so many inputs, as at the end of a pass.
const PASS_INPUTS: usize = 512;

pub struct Floor<G: Playtest> {
    game: G,
    slices: u64,
    tick: u128,
    sessions: Vec<Session<G>>,
    /// Each with its session's place, in the order in which they send.
    bots: Vec<(usize, G::Bot)>,
    order: Vec<u32>,
    packets: Vec<u8>,
}

#[repr(C)]
struct Session<G: Game> {
    key: Key,
    digest: StateDigest,
    likely_footprint: Blocks,
    state: CacheAligned<G::State>,
}

impl<G: Playtest> Floor<G> {
    pub fn new(plan: &Plan) -> Self {
        let (game, mut rng) = (G::new(0), Rng::new(plan.seed));
        let mut order = Vec::from_iter(0..plan.sessions / u32::from(SERVERS));
        let sessions = Vec::from_iter(order.iter().map(|_| {
            let state = CacheAligned(game.spawn(SessionId(rng.roll())));
            let digest = StateDigest::of(bytes_of(&state.0));
            Session { key: Key(rng.any()), digest, likely_footprint: Blocks::ALL, state }
        }));
        order.sort_by_cached_key(|_| rng.roll());
        let bots = order.iter().map(|at| (*at as usize, game.bot(rng.roll(), Movement::Active)));
        let (bots, slices) = (bots.collect(), plan.timed_ms / SLICE_MS);
        let mut floor = Floor { game, slices, tick: 0, sessions, bots, order, packets: Vec::new() };
        // On a tape, the players have taken half a second to join, on average.
        (50..plan.warm_ms / 10).for_each(|_| floor.run_tick(&mut Slice::default()));
        floor
    }

    fn run_tick(&mut self, slice: &mut Slice) {
        self.tick += 1;
        self.packets.clear();
        for (at, bot) in &mut self.bots {
            let (Session { key, state, .. }, start) = (&self.sessions[*at], self.packets.len());
            self.packets.extend([0; HEADER_BYTES + 1]);
            self.packets.extend(bytes_of(&self.game.play(bot, &state.0)));
            key.encrypt(&self.tick.to_le_bytes(), &mut self.packets, start, start + HEADER_BYTES);
        }
        let began = cpu_time();
        slice.to_players += self.serve();
        slice.took += cpu_time() - began;
        slice.inputs += self.sessions.len();
    }

    /// Returns the replies' length.
    #[inline(never)]
    fn serve(&mut self) -> usize {
        let (nonce, mut before) = (self.tick.to_le_bytes(), CacheAligned(G::State::zeroed()));
        let (mut code, mut replies, mut log, mut sent) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let packet_bytes = HEADER_BYTES + 1 + size_of::<G::Input>() + TAG_BYTES;
        for (nth, packet) in self.packets.chunks_exact_mut(packet_bytes).enumerate() {
            let ahead = |by| self.order.get(nth + by).map(|at: &u32| &self.sessions[*at as usize]);
            ahead(6).inspect(|it| prefetch(&it.digest));
            ahead(2).inspect(|it| prefetch_blocks(bytes_of(&it.state.0), it.likely_footprint));
            if nth % PASS_INPUTS == 0 {
                std::hint::black_box((&mut replies, &mut log));
                replies.clear();
                log.clear();
            }
            let Session { key, digest, likely_footprint, state: CacheAligned(state) } =
                &mut self.sessions[self.order[nth] as usize];
            let body = key.open(&nonce, packet, HEADER_BYTES).expect("it has just been encrypted");
            let input: G::Input = pod_read_unaligned(&body.rest()[1..]);
            let (blocks, before) = (G::footprint(state), bytes_of_mut(&mut before.0));
            for (_, window) in blocks.windows(before.len()) {
                before[window.clone()].copy_from_slice(&bytes_of(state)[window]);
            }
            self.game.step(state, &input);
            *likely_footprint = G::footprint(state);
            let changed = digest.update(blocks, before, bytes_of(state));
            steps::encode::<G>(changed, (before, bytes_of(state)), Some(&input), &mut code);
            log.push((nth, input, *digest));
            let start = replies.len();
            replies.extend([[0; 4], digest.0.to_le_bytes()].as_flattened());
            replies.extend_from_slice(&code);
            key.encrypt(&nonce, &mut replies, start, start + 2);
            sent += replies.len() - start;
        }
        sent
    }
}

impl<G: Playtest> Bench for Floor<G> {
    fn slices(&self) -> u64 {
        self.slices
    }

    fn run_slice(&mut self) -> Result<Slice> {
        let mut slice = Slice::default();
        (0..SLICE_MS / 10).for_each(|_| self.run_tick(&mut slice));
        Ok(slice)
    }
}
