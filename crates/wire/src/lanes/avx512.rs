//! AEGIS-128L in four lanes. Register `i` holds block `i` of four packets' states.
//!
//! The names follow the specification, `draft-irtf-cfrg-aegis-aead`.

use std::arch::x86_64::{
    __m512i as Four, _mm512_aesenc_epi128 as aes_round, _mm512_and_si512 as and,
    _mm512_cmpeq_epi64_mask, _mm512_cmplt_epu8_mask, _mm512_maskz_mov_epi8 as keep,
    _mm512_permutex2var_epi64 as pick, _mm512_setzero_si512 as zero, _mm512_shuffle_epi8,
    _mm512_slli_epi64, _mm512_xor_si512 as xor,
};

use archmage::{SimdToken, X64V4xToken, arcane};
use surefoot_game::bytemuck::cast;

use super::{Block, LANES, Lanes};
use crate::vaes::{C0, C1};

/// The place of each byte of a body.
const PLACES: [Block; 2] = [
    0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f_u128.to_be_bytes(),
    0x1011_1213_1415_1617_1819_1a1b_1c1d_1e1f_u128.to_be_bytes(),
];

#[inline]
pub fn cpu() -> Option<X64V4xToken> {
    X64V4xToken::summon()
}

/// Decrypts the bodies, and returns a bit for each packet whose tag is right. The others' bodies
/// are erased.
#[arcane]
pub fn open(_: X64V4xToken, batch: &mut [Lanes]) -> u32 {
    let mut authentic = 0;
    for (nth, lanes) in batch.iter_mut().enumerate() {
        // All bytes are compared at once, so the time taken tells a forger nothing.
        let same_halves = _mm512_cmpeq_epi64_mask(crypt::<false>(lanes), cast(lanes.tags));
        let same = same_halves & same_halves >> 1;
        for lane in 0..LANES {
            match same >> (2 * lane) & 1 {
                0 => lanes.bodies[lane] = [[0; _]; _],
                _ => authentic |= 1 << (LANES * nth + lane),
            }
        }
    }
    authentic
}

#[arcane]
pub fn encrypt(_: X64V4xToken, batch: &mut [Lanes]) {
    for lanes in batch {
        lanes.tags = cast(crypt::<true>(lanes));
    }
}

/// Encrypts or decrypts the bodies in place, and returns the tags that they should have.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,vaes")]
fn crypt<const ENCRYPT: bool>(lanes: &mut Lanes) -> Four {
    let (key, nonce, lens): (Four, Four, Four) =
        (cast(lanes.keys), cast(lanes.nonces), cast(lanes.lens));
    // The bytes of a block whose places are below the length that begins at `len_at` of each lane.
    let within = |len_at: u8, places: Block| {
        _mm512_cmplt_epu8_mask(cast([places; LANES]), _mm512_shuffle_epi8(lens, cast([len_at; 64])))
    };
    let (c0, c1, keyed) = (cast([C0; LANES]), cast([C1; LANES]), xor(key, nonce));
    let mut s = [keyed, c1, c0, c1, keyed, xor(key, c0), xor(key, c1), xor(key, c0)];
    for _ in 0..10 {
        s = update(s, nonce, key);
    }
    s = update(s, keep(within(0, PLACES[0]), cast(lanes.headers)), zero());

    let [first, second]: [Four; 2] = cast(lanes.bodies);
    let (in_low, in_high) = (within(8, PLACES[0]), within(8, PLACES[1]));
    let low = keep(in_low, pick(first, cast([0_u64, 1, 4, 5, 8, 9, 12, 13]), second));
    let high = keep(in_high, pick(first, cast([2_u64, 3, 6, 7, 10, 11, 14, 15]), second));
    let made_low = keep(in_low, xor(low, xor(xor(s[6], s[1]), and(s[2], s[3]))));
    let made_high = keep(in_high, xor(high, xor(xor(s[2], s[5]), and(s[6], s[7]))));
    lanes.bodies = cast([
        pick(made_low, cast([0_u64, 1, 8, 9, 2, 3, 10, 11]), made_high),
        pick(made_low, cast([4_u64, 5, 12, 13, 6, 7, 14, 15]), made_high),
    ]);
    s = if ENCRYPT { update(s, low, high) } else { update(s, made_low, made_high) };

    let t = xor(s[2], _mm512_slli_epi64::<3>(lens));
    for _ in 0..7 {
        s = update(s, t, t);
    }
    xor(xor(xor(s[0], s[1]), xor(s[2], s[3])), xor(xor(s[4], s[5]), s[6]))
}

#[inline]
#[target_feature(enable = "avx512f,vaes")]
fn update(s: [Four; 8], m0: Four, m1: Four) -> [Four; 8] {
    [
        aes_round(s[7], xor(s[0], m0)),
        aes_round(s[0], s[1]),
        aes_round(s[1], s[2]),
        aes_round(s[2], s[3]),
        aes_round(s[3], xor(s[4], m1)),
        aes_round(s[4], s[5]),
        aes_round(s[5], s[6]),
        aes_round(s[6], s[7]),
    ]
}
