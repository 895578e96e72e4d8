//! How a game tells the engine what a step usually does, so that a reply need carry only what was
//! not to be expected.

use bytemuck::{bytes_of, bytes_of_mut};

use crate::Game;
use crate::fixed::mix;

/// An integer in a state or an input. It is always read as signed, and a guess wraps to its width.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    offset: usize,
    bytes: usize,
}

/// The only view of a state that [`Game::extrapolate`] has. On the server it writes how far each
/// guess was off, and on the client it reads that, so both see the same values.
pub trait Coder {
    /// The field as it stands: from before the step, unless it has been updated since. A field
    /// that lies outside the state is 0.
    fn get(&mut self, field: Field) -> i64;

    /// Moves the field on to its value after the step, and returns that. It costs `bits` bits, at
    /// most 32, if the guess is off by less than 2 to the power of `bits - 1`. Otherwise it costs
    /// the field's own width besides.
    ///
    /// With 0 bits the guess is taken and returned as it is. If it was wrong, the reply mends the
    /// field afterwards, for about four bytes.
    fn update(&mut self, field: Field, guess: i64, bits: u32) -> i64;

    /// Updates a field that is expected to stay about the same.
    #[inline(always)]
    fn keep(&mut self, field: Field, bits: u32) -> i64 {
        let guess = self.get(field);
        self.update(field, guess, bits)
    }

    /// Updates a field that the step copies `from` a field of its input. That costs nothing for a
    /// client that holds the input. For a filler it is [`Coder::keep`].
    fn echo(&mut self, field: Field, from: Field, bits: u32) -> i64;
}

/// Hashes the guesses at one step, and answers as a server's coder would. An extrapolation may rely
/// on what its game's states can hold, so it must never be told anything else.
struct Fingerprinter<'a> {
    state: &'a mut [u8],
    after: &'a [u8],
    hash: u64,
}

impl Field {
    /// The `T`, of one to four bytes, at this offset. `std::mem::offset_of!` finds a field's.
    pub const fn at<T>(offset: usize) -> Field {
        const { assert!(size_of::<T>() >= 1 && size_of::<T>() <= 4) };
        Field { offset, bytes: size_of::<T>() }
    }

    /// Where it is in the state.
    #[inline(always)]
    pub fn range(self) -> std::ops::Range<usize> {
        self.offset..self.offset.saturating_add(self.bytes)
    }

    /// How wide it is.
    #[inline(always)]
    pub fn bits(self) -> u32 {
        8 * self.bytes as u32
    }

    /// What the field would hold if it were given `value`.
    #[inline(always)]
    pub fn wrap(self, value: i64) -> i64 {
        value << (64 - self.bits()) >> (64 - self.bits())
    }

    /// Its value in a state, or 0 if it lies outside.
    #[inline(always)]
    pub fn read(self, state: &[u8]) -> i64 {
        let Some(bytes) = state.get(self.range()) else { return 0 };
        let mut word = [0; 8];
        word[..bytes.len()].copy_from_slice(bytes);
        self.wrap(i64::from_le_bytes(word))
    }

    /// Sets it in a state, unless it lies outside.
    #[inline(always)]
    pub fn write(self, state: &mut [u8], value: i64) {
        if let Some(bytes) = state.get_mut(self.range()) {
            bytes.copy_from_slice(&value.to_le_bytes()[..bytes.len()]);
        }
    }
}

/// Tells one [`Game::extrapolate`] from another by its guesses at some real steps, so that a server
/// uses its own only with clients that have the same. It is 0 for a game that has none.
pub(crate) fn fingerprint<'a, G: Game>(steps: impl Iterator<Item = &'a [G::State; 2]>) -> u32 {
    let hash = steps.fold(0, |hash, &[mut state, ref after]| {
        let (state, after) = (bytes_of_mut(&mut state), bytes_of(after));
        let mut coder = Fingerprinter { state, after, hash };
        G::extrapolate(&mut coder);
        coder.hash
    });
    if hash == 0 { 0 } else { hash as u32 | 1 }
}

impl Coder for Fingerprinter<'_> {
    fn get(&mut self, field: Field) -> i64 {
        field.read(self.state)
    }

    fn update(&mut self, field: Field, guess: i64, bits: u32) -> i64 {
        let guess = field.wrap(guess);
        for word in [field.offset as u64, field.bytes as u64, guess.cast_unsigned(), bits.into()] {
            self.hash = mix(self.hash.wrapping_add(word).wrapping_add(1));
        }
        let value = if bits == 0 { guess } else { field.read(self.after) };
        field.write(self.state, value);
        value
    }

    fn echo(&mut self, field: Field, from: Field, bits: u32) -> i64 {
        self.hash = mix(self.hash ^ (from.offset as u64) << 8 ^ from.bytes as u64);
        self.keep(field, bits)
    }
}
