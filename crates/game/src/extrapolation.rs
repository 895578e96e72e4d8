//! How a game tells the engine what a step usually does, so that a reply need carry only what was
//! not to be expected.

use std::panic::catch_unwind;

use crate::Game;
use crate::fixed::{Rng, mix};

/// How many made-up steps go into a fingerprint.
const FINGERPRINT_STEPS: u64 = 1_024;

/// An integer in a state. It is always read as signed, and a guess wraps to its width.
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
}

/// Hashes what it is asked, and answers at random.
struct Fingerprinter {
    rng: Rng,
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
}

/// Tells one [`Game::extrapolate`] from another, so that a server uses its own only with clients
/// that have the same. It is 0 for a game that has none, or one that panics.
pub fn extrapolation_fingerprint<G: Game>() -> u32 {
    let run = || {
        let mut coder = Fingerprinter { rng: Rng::new(0), hash: 0 };
        (0..FINGERPRINT_STEPS).for_each(|_| G::extrapolate(&mut coder));
        if coder.hash == 0 { 0 } else { coder.hash as u32 | 1 }
    };
    catch_unwind(run).unwrap_or(0)
}

impl Coder for Fingerprinter {
    /// Modes and flags are small numbers, so half of the answers are.
    fn get(&mut self, field: Field) -> i64 {
        let roll = self.rng.roll();
        field.wrap(if roll >> 63 == 0 { roll % 8 } else { roll }.cast_signed())
    }

    fn update(&mut self, field: Field, guess: i64, bits: u32) -> i64 {
        let guess = field.wrap(guess);
        for word in [field.offset as u64, field.bytes as u64, guess.cast_unsigned(), bits.into()] {
            self.hash = mix(self.hash.wrapping_add(word).wrapping_add(1));
        }
        if bits == 0 { guess } else { self.get(field) }
    }
}
