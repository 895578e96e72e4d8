//! CCM for a body of one block, on the AES instructions of x86-64: alone, or in two or four lanes.

use std::arch::x86_64::*;

use archmage::{X64CryptoToken, X64V3CryptoToken, X64V4xToken, arcane};
use surefoot_game::bytemuck::cast;

use super::{Block, LANES, Lanes};
use crate::lanes::x86::{Cpu, fours, load, store, twos};

const ROUND_CONSTANTS: [u32; 10] = [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36];
/// As a shuffle, it fills a block with its last word, rotated by a byte. Of such a block, a last
/// round of AES is the key schedule's substitution.
const ROTATED_LAST_WORD: u128 = 0x0c0f_0e0d * EVERY_WORD;
const EVERY_WORD: u128 = 0x1_0000_0001_0000_0001_0000_0001;
const PLACES: u128 = 0x0f0e_0d0c_0b0a_0908_0706_0504_0302_0100;
const LAST_BYTE_EVERYWHERE: u128 = 0x0f0f_0f0f * EVERY_WORD;
const COUNT: u128 = 0xff << 120;
const COUNT_OF_ONE: u128 = 1 << 120;
/// What the flags of the MAC's first block have beyond a counter's: the tag's length.
const TAG_FLAGS: u128 = 0x18;

/// Turns a key, a nonce with its length and a body into the other body and the tag, in each lane.
macro_rules! crypt {
    ($encrypts:expr, $blocks:expr, $lanes:expr, $keep_within:expr,
     $xor:ident, $and:ident, $shuffle:ident, $shift:ident, $round:ident, $last_round:ident) => {{
        let [key, nonce, body] = $blocks;
        let all = |block: u128| cast([block; $lanes]);
        let mut keys = [key; 11];
        for (nth, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
            let rotated = $shuffle(keys[nth], all(ROTATED_LAST_WORD));
            let mixed = $xor(keys[nth], $shift::<4>(keys[nth]));
            let substituted = $last_round(rotated, all(u128::from(constant) * EVERY_WORD));
            keys[nth + 1] = $xor($xor(mixed, $shift::<8>(mixed)), substituted);
        }
        let encrypt = |block| {
            let mut block = $xor(block, key);
            for key in &keys[1..10] {
                block = $round(block, *key);
            }
            $last_round(block, keys[10])
        };
        let counter = $and(nonce, all(!COUNT));
        let made = $xor(body, encrypt($xor(counter, all(COUNT_OF_ONE))));
        let lens = $shuffle(nonce, all(LAST_BYTE_EVERYWHERE));
        let plain = $keep_within(if $encrypts { body } else { made }, all(PLACES), lens);
        let mac = encrypt($xor(encrypt($xor(nonce, all(TAG_FLAGS))), plain));
        [made, $xor(mac, encrypt(counter))]
    }};
}

#[arcane]
pub fn one<const ENCRYPTS: bool>(_: X64CryptoToken, blocks: [Block; 3]) -> [Block; 2] {
    cast(crypt!(
        ENCRYPTS,
        cast::<_, [__m128i; 3]>(blocks),
        1,
        |body, places, lens| _mm_and_si128(body, _mm_cmplt_epi8(places, lens)),
        _mm_xor_si128,
        _mm_and_si128,
        _mm_shuffle_epi8,
        _mm_bslli_si128,
        _mm_aesenc_si128,
        _mm_aesenclast_si128
    ))
}

#[inline]
pub fn encrypt_lanes(cpu: Cpu, batch: &mut [Lanes]) {
    match cpu {
        Cpu::FourLanes(token) => encrypt_fours(token, batch),
        Cpu::TwoLanes(token) => encrypt_twos(token, batch),
    }
}

#[arcane]
fn encrypt_twos(_: X64V3CryptoToken, batch: &mut [Lanes]) {
    for Lanes { keys, nonces, bodies } in batch {
        for first in [0, 2] {
            let blocks: [__m256i; 3] =
                [load(keys, first), load(nonces, first), load(bodies, first)];
            let [made, tags] = crypt!(
                true,
                blocks,
                2,
                twos::keep_below,
                _mm256_xor_si256,
                _mm256_and_si256,
                _mm256_shuffle_epi8,
                _mm256_bslli_epi128,
                _mm256_aesenc_epi128,
                _mm256_aesenclast_epi128
            );
            store(bodies, first, made);
            store(nonces, first, tags);
        }
    }
}

#[arcane]
fn encrypt_fours(_: X64V4xToken, batch: &mut [Lanes]) {
    for lanes in batch {
        [lanes.bodies, lanes.nonces] = cast(crypt!(
            true,
            cast::<_, [__m512i; 3]>([lanes.keys, lanes.nonces, lanes.bodies]),
            LANES,
            fours::keep_below,
            _mm512_xor_si512,
            _mm512_and_si512,
            _mm512_shuffle_epi8,
            _mm512_bslli_epi128,
            _mm512_aesenc_epi128,
            _mm512_aesenclast_epi128
        ));
    }
}
