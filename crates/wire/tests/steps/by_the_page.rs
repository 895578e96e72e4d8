//! Deltas, step codes and digests, read as `docs/protocol/protocol.md` describes them and not with the crate's code.

use surefoot_game::{Coder, Field, Game};

/// Reads one step code, a bit at a time.
struct StepCode<'a> {
    code: &'a [u8],
    bits_read: usize,
    state: &'a mut [u8],
    input: &'a [u8],
    /// What the bit at the first echo has said.
    echoes: Option<bool>,
}

/// The delta of `docs/protocol/protocol.md`, written from that text and not from the code.
fn undo_delta(delta: &[u8], state: &mut [u8]) -> Option<()> {
    let bits = |mask: u64| (0..64).filter(move |bit| mask >> bit & 1 == 1);
    let mut bytes = delta.iter().copied();
    let mut blocks = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.next()?;
        blocks |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    for block in bits(blocks) {
        let mut places = Vec::new();
        for group in bits(bytes.next()?.into()) {
            places.extend(bits(bytes.next()?.into()).map(|byte| block * 64 + group * 8 + byte));
        }
        for place in places {
            *state.get_mut(place)? = bytes.next()?;
        }
    }
    bytes.next().is_none().then_some(())
}

/// The digest of `docs/protocol/protocol.md`.
pub fn digest(state: &[u8]) -> u32 {
    let hash = |(word, nth): (&[u8], u64)| {
        let word = word.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
        let mut mixed = nth.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        let keyed = word ^ mixed ^ mixed >> 31;
        let product = (keyed >> 32) * (keyed & 0xffff_ffff);
        product ^ product >> 32
    };
    let mut padded = state.to_vec();
    padded.resize(state.len().next_multiple_of(64), 0);
    padded.chunks(8).zip(1..).map(hash).fold(0, u64::wrapping_add) as u32
}

/// Applies all but the first `skipped` codes. Each has its place among the client's `inputs`.
pub fn undo_steps<G: Game>(
    (mut codes, inputs): (&[u8], &[Vec<u8>]),
    skipped: u64,
    state: &mut [u8],
) -> Option<()> {
    for nth in 0.. {
        let len = match *codes {
            [] => break,
            [0, len @ ..0x80, ..] => codes.split_off(..2).map(|_| usize::from(len))?,
            [0, low, high, ..] => {
                codes.split_off(..3).map(|_| usize::from(low % 0x80) + usize::from(high) * 0x80)?
            }
            [first, ..] => usize::from(first % 16),
        };
        let code = codes.split_off(..len).filter(|code| !code.is_empty())?;
        if nth >= skipped {
            let input = inputs.get(nth as usize).map_or(&[][..], Vec::as_slice);
            let mut reader = StepCode { code, bits_read: 4, state, input, echoes: None };
            G::extrapolate(&mut reader);
            (reader.echoes != Some(true) || !input.is_empty()).then_some(())?;
            let delta = code.get(reader.bits_read.div_ceil(8)..)?;
            if !delta.is_empty() {
                undo_delta(delta, state)?;
            }
        }
    }
    Some(())
}

impl StepCode<'_> {
    fn take(&mut self, bits: u32) -> i64 {
        let first = self.bits_read;
        self.bits_read += bits as usize;
        let bit = |at: usize| self.code.get(at / 8).map_or(0, |byte| byte >> (at % 8) & 1);
        (first..self.bits_read).rfold(0, |value, at| 2 * value + i64::from(bit(at)))
    }
}

fn value_in(bytes: &[u8], field: Field) -> i64 {
    let bytes = bytes.get(field.range()).unwrap_or_default();
    field.wrap(bytes.iter().rfold(0, |value, byte| 256 * value + i64::from(*byte)))
}

impl Coder for StepCode<'_> {
    fn get(&mut self, field: Field) -> i64 {
        value_in(self.state, field)
    }

    fn echo(&mut self, field: Field, from: Field, bits: u32) -> i64 {
        let echoes = self.echoes.unwrap_or_else(|| self.take(1) == 1);
        self.echoes = Some(echoes);
        match echoes {
            true => self.update(field, value_in(self.input, from), 0),
            false => self.update(field, value_in(self.state, field), bits),
        }
    }

    fn update(&mut self, field: Field, guess: i64, bits: u32) -> i64 {
        let bits = bits.min(32);
        let value = match self.take(bits) {
            _ if bits == 0 => guess,
            ones if ones == (1 << bits) - 1 => self.take(field.bits()),
            error => guess.wrapping_add(error - ((1 << (bits - 1)) - 1)),
        };
        let bytes = self.state.get_mut(field.range()).unwrap_or_default();
        bytes.iter_mut().zip(value.to_le_bytes()).for_each(|(byte, new)| *byte = new);
        field.wrap(value)
    }
}
