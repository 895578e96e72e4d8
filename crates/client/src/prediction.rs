//! Running ahead of the server, and rolling back when it confirms a state that was not predicted.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};
use std::time::Duration;

use foldhash::fast::FixedState;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut, cast};
use surefoot_game::{
    BLOCK_BYTES, Blocks, Game, Lead, MAX_STATE_BYTES, Tick, Time, Zeroable, prefetch,
    prefetch_step, push_warm,
};
use surefoot_wire::Rejected;
use surefoot_wire::state::Reply;

/// How far the client runs ahead before it waits: the 2 s that a failover may take. It is less
/// than the credit that a server banks, so all of it can be applied at once afterwards.
pub const MAX_UNCONFIRMED: usize = 200;

pub(crate) struct Prediction<G: Game> {
    pub confirmed_tick: Tick,
    pub confirmed: Digested<G>,
    /// For the ticks after `confirmed_tick`.
    unconfirmed: VecDeque<Unconfirmed<G>>,
    /// `confirmed`, stepped with every unconfirmed input.
    pub predicted: Digested<G>,
    /// Outside these blocks, the two states are the same.
    apart: Blocks,
}

struct Unconfirmed<G: Game> {
    input: G::Input,
    made_at: Time,
    /// Of the state that it was predicted to lead to. The newest input's is not worked out until
    /// another follows it, because its state is still there to compare.
    digest: u64,
}

/// A state and its digest: the sum of its blocks' hashes, so that a change costs only its own.
pub(crate) struct Digested<G: Game> {
    boxed: Box<Hashed<G::State>>,
    /// The sum of `boxed.hashes`.
    digest: u64,
    /// The blocks that may have changed since they were hashed.
    stale: Blocks,
}

#[repr(C, align(64))]
struct Hashed<S> {
    hashes: [u64; MAX_STATE_BYTES / BLOCK_BYTES],
    state: S,
}

/// What adopting a state did.
pub(crate) struct Reconciled {
    /// How far the predicted position jumped, if any byte of the prediction changed.
    pub correction_mm: Option<[i64; 3]>,
    /// When the input for the state's tick was made. `None` if the server got there first.
    pub input_made_at: Option<Time>,
}

impl<G: Game> Prediction<G> {
    pub fn starting_from(whole: &Reply) -> Result<Self, Rejected> {
        let mut state = G::State::zeroed();
        whole.rebuild(bytes_of_mut(&mut state))?;
        Ok(Prediction {
            confirmed_tick: whole.account.tick,
            confirmed: Digested::new(&state),
            unconfirmed: VecDeque::new(),
            predicted: Digested::new(&state),
            apart: Blocks::default(),
        })
    }

    pub fn predicted_tick(&self) -> Tick {
        self.confirmed_tick + self.unconfirmed.len() as u64
    }

    pub fn is_full(&self) -> bool {
        self.unconfirmed.len() >= MAX_UNCONFIRMED
    }

    pub fn unconfirmed(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.unconfirmed.iter().map(|it| bytes_of(&it.input))
    }

    #[inline]
    pub fn push(&mut self, game: &G, now: Time, input: G::Input) {
        if let Some(newest) = self.unconfirmed.back_mut() {
            newest.digest = self.predicted.digest();
        }
        self.apart = self.apart | self.predicted.step(game, &input);
        push_warm(&mut self.unconfirmed, Unconfirmed { input, made_at: now, digest: 0 });
    }

    /// Whether `reply` is newer than the confirmed state, and can be rebuilt from it.
    pub fn can_adopt(&self, reply: &Reply) -> bool {
        reply.account.tick > self.confirmed_tick
            && reply.since.is_none_or(|since| since <= self.confirmed_tick)
    }

    /// How long the oldest unconfirmed input has been waiting.
    pub fn waited(&self, now: Time) -> Duration {
        self.unconfirmed.front().map_or(Duration::ZERO, |it| now - it.made_at)
    }

    /// After an error the prediction is of no more use.
    #[inline]
    pub fn reconcile(&mut self, game: &G, reply: &Reply) -> Result<Reconciled, Rejected> {
        let steps = reply.account.tick.since(self.confirmed_tick);
        let steps = usize::try_from(steps).unwrap_or(usize::MAX);
        let blocks = reply.blocks()?;
        self.apart = self.apart | blocks;
        reply.rebuild(bytes_of_mut(self.confirmed.change(blocks)))?;
        self.confirmed_tick = reply.account.tick;

        // If the server got what we predicted for that tick, a replay would change nothing. So an
        // input costs one step, however long the link. Should two digests be equal by chance, the
        // next reply's will not be.
        let answered = self.unconfirmed.get(steps - 1);
        let input_made_at = answered.map(|it| it.made_at);
        let agreed = match answered {
            Some(_) if steps == self.unconfirmed.len() => self.have_met(),
            Some(answered) => answered.digest == self.confirmed.digest(),
            None => false,
        };
        self.unconfirmed.drain(..steps.min(self.unconfirmed.len()));
        let correction_mm = if agreed { None } else { self.roll_back(game) };
        Ok(Reconciled { correction_mm, input_made_at })
    }

    /// Whether the confirmed and the predicted state are the same.
    #[inline]
    fn have_met(&mut self) -> bool {
        let (one, other) = (bytes_of(self.confirmed.state()), bytes_of(self.predicted.state()));
        let mut windows = self.apart.windows(one.len());
        let have_met = windows.all(|(_, window)| one[window.clone()] == other[window]);
        if have_met {
            self.apart = Blocks::default();
        }
        have_met
    }

    /// Predicts again from the confirmed state. Returns the jump, if any byte has changed.
    #[cold]
    fn roll_back(&mut self, game: &G) -> Option<[i64; 3]> {
        let old = std::mem::replace(self.predicted.change(Blocks::ALL), *self.confirmed.state());
        self.apart = Blocks::default();
        for unconfirmed in &mut self.unconfirmed {
            self.apart = self.apart | self.predicted.step(game, &unconfirmed.input);
            unconfirmed.digest = self.predicted.digest();
        }
        let (old, new) = (&old, self.predicted.state());
        (bytes_of(old) != bytes_of(new)).then(|| {
            let (old, new) = (game.position(old), game.position(new));
            std::array::from_fn(|axis| new[axis].saturating_sub(old[axis]))
        })
    }

    #[inline]
    pub fn prefetch(&self, lead: Lead) {
        prefetch_step::<G>(self.predicted.state(), lead);
        prefetch_step::<G>(self.confirmed.state(), lead);
        if lead == Lead::Far {
            prefetch(self.unconfirmed.as_slices().0);
        } else if self.unconfirmed.len() > 1 {
            let blocks = size_of::<G::State>().div_ceil(BLOCK_BYTES);
            prefetch(&self.predicted.boxed.hashes[..blocks]);
            prefetch(&self.confirmed.boxed.hashes[..blocks]);
        }
    }
}

impl<G: Game> Digested<G> {
    fn new(state: &G::State) -> Self {
        let boxed = Box::new(Hashed { hashes: Default::default(), state: *state });
        Digested { boxed, digest: 0, stale: Blocks::ALL }
    }

    #[inline]
    pub fn state(&self) -> &G::State {
        &self.boxed.state
    }

    /// Returns the blocks that it may have changed.
    #[inline]
    fn step(&mut self, game: &G, input: &G::Input) -> Blocks {
        let blocks = G::footprint(self.state());
        game.step(self.change(blocks), input);
        blocks
    }

    /// The caller must leave all other blocks alone.
    #[inline]
    fn change(&mut self, blocks: Blocks) -> &mut G::State {
        self.stale = self.stale | blocks;
        &mut self.boxed.state
    }

    #[inline]
    fn digest(&mut self) -> u64 {
        let Hashed { hashes, state } = &mut *self.boxed;
        let bytes = bytes_of(state);
        let (whole, rest) = bytes.as_chunks::<BLOCK_BYTES>();
        let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        for (block, _) in std::mem::take(&mut self.stale).windows(bytes.len()) {
            let words: [u128; 4] = cast(whole.get(block).copied().unwrap_or_else(padded));
            let mut hasher = FixedState::with_seed(block as u64).build_hasher();
            words.into_iter().for_each(|word| hasher.write_u128(word));
            let old = std::mem::replace(&mut hashes[block], hasher.finish());
            self.digest = self.digest.wrapping_sub(old).wrapping_add(hashes[block]);
        }
        self.digest
    }
}
