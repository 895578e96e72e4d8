//! AEGIS-128L in the lanes of a register: four of 512 bits, or two of 256. Register `i` holds block `i`
//! of so many packets' states.
//!
//! The names follow the specification, `draft-irtf-cfrg-aegis-aead`.

use archmage::{SimdToken, X64V3CryptoToken, X64V4xToken, arcane};
use surefoot_game::bytemuck::{
    Pod, bytes_of, cast, cast_slice, cast_slice_mut, pod_read_unaligned,
};

use super::{BLOCK_BYTES, Block, LANES, Lanes};
use crate::vaes::{C0, C1};

/// The place of each byte of a body.
const PLACES: [Block; 2] = [
    0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f_u128.to_be_bytes(),
    0x1011_1213_1415_1617_1819_1a1b_1c1d_1e1f_u128.to_be_bytes(),
];

/// The widest registers that have AES instructions on this processor.
#[derive(Clone, Copy)]
pub enum Cpu {
    FourLanes(X64V4xToken),
    TwoLanes(X64V3CryptoToken),
}

impl Cpu {
    #[inline(always)]
    pub fn find() -> Option<Cpu> {
        match X64V4xToken::summon() {
            Some(token) => Some(Cpu::FourLanes(token)),
            None => X64V3CryptoToken::summon().map(Cpu::TwoLanes),
        }
    }

    /// Decrypts the bodies, and returns a bit for each packet whose tag is right. The others' bodies
    /// are erased.
    #[inline]
    pub(super) fn open(self, batch: &mut [Lanes]) -> u32 {
        match self {
            Cpu::FourLanes(token) => fours::open(token, batch),
            Cpu::TwoLanes(token) => twos::open(token, batch),
        }
    }

    #[inline]
    pub(super) fn encrypt(self, batch: &mut [Lanes]) {
        match self {
            Cpu::FourLanes(token) => fours::encrypt(token, batch),
            Cpu::TwoLanes(token) => twos::encrypt(token, batch),
        }
    }
}

/// Reads registers from a field of some lanes, from the `first` lane on.
#[inline(always)]
pub(crate) fn load<R: Pod, T: Pod>(field: &[T; LANES], first: usize) -> R {
    pod_read_unaligned(&cast_slice(&field[first..])[..size_of::<R>()])
}

#[inline(always)]
pub(crate) fn store<R: Pod, T: Pod>(field: &mut [T; LANES], first: usize, registers: R) {
    cast_slice_mut(&mut field[first..])[..size_of::<R>()].copy_from_slice(bytes_of(&registers));
}

/// The cipher, for a module that has a `Register` and its operations.
macro_rules! aegis {
    ($token:ident, $features:tt) => {
        const WIDTH: usize = size_of::<Register>() / BLOCK_BYTES;

        #[arcane]
        pub(super) fn open(_: $token, batch: &mut [Lanes]) -> u32 {
            let mut authentic = 0;
            for (nth, lanes) in batch.iter_mut().enumerate() {
                for first in (0..LANES).step_by(WIDTH) {
                    // All bytes are compared at once, so the time taken tells a forger nothing.
                    let tags = crypt::<false>(lanes, first);
                    let same_halves = equal_words(tags, load(&lanes.tags, first));
                    let same = same_halves & same_halves >> 1;
                    for lane in 0..WIDTH {
                        match same >> (2 * lane) & 1 {
                            0 => lanes.bodies[first + lane] = [[0; _]; _],
                            _ => authentic |= 1 << (LANES * nth + first + lane),
                        }
                    }
                }
            }
            authentic
        }

        #[arcane]
        pub(super) fn encrypt(_: $token, batch: &mut [Lanes]) {
            for lanes in batch {
                for first in (0..LANES).step_by(WIDTH) {
                    let tags = crypt::<true>(lanes, first);
                    store(&mut lanes.tags, first, tags);
                }
            }
        }

        /// Encrypts or decrypts one register's bodies in place, and returns the tags that they should have.
        #[inline]
        #[target_feature(enable = $features)]
        fn crypt<const ENCRYPT: bool>(lanes: &mut Lanes, first: usize) -> Register {
            let (key, nonce, lens): (Register, Register, Register) =
                (load(&lanes.keys, first), load(&lanes.nonces, first), load(&lanes.lens, first));
            let all = |block: Block| cast::<_, Register>([block; WIDTH]);
            // Keeps the bytes whose places are below the length that begins at `len_at` of each lane.
            let within = |len_at: u8, places: Block, bytes: Register| {
                keep_below(bytes, all(places), shuffle(lens, all([len_at; BLOCK_BYTES])))
            };
            let (c0, c1, keyed) = (all(C0), all(C1), xor(key, nonce));
            let mut s = [keyed, c1, c0, c1, keyed, xor(key, c0), xor(key, c1), xor(key, c0)];
            for _ in 0..10 {
                s = update(s, nonce, key);
            }
            s = update(s, within(0, PLACES[0], load(&lanes.headers, first)), all([0; _]));

            let [low, high] = unzip(load(&lanes.bodies, first));
            let (low, high) = (within(8, PLACES[0], low), within(8, PLACES[1], high));
            let made_low = within(8, PLACES[0], xor(low, xor(xor(s[6], s[1]), and(s[2], s[3]))));
            let made_high = within(8, PLACES[1], xor(high, xor(xor(s[2], s[5]), and(s[6], s[7]))));
            store(&mut lanes.bodies, first, zip([made_low, made_high]));
            s = if ENCRYPT { update(s, low, high) } else { update(s, made_low, made_high) };

            let t = xor(s[2], shift_left::<3>(lens));
            for _ in 0..7 {
                s = update(s, t, t);
            }
            xor(xor(xor(s[0], s[1]), xor(s[2], s[3])), xor(xor(s[4], s[5]), s[6]))
        }

        #[inline]
        #[target_feature(enable = $features)]
        fn update(s: [Register; 8], m0: Register, m1: Register) -> [Register; 8] {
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
    };
}

pub(crate) mod fours {
    use std::arch::x86_64::{
        __m512i as Register, _mm512_aesenc_epi128 as aes_round, _mm512_and_si512 as and,
        _mm512_cmpeq_epi64_mask as equal_words, _mm512_cmplt_epu8_mask, _mm512_maskz_mov_epi8,
        _mm512_permutex2var_epi64 as pick, _mm512_shuffle_epi8 as shuffle,
        _mm512_slli_epi64 as shift_left, _mm512_xor_si512 as xor,
    };

    use super::*;

    aegis!(X64V4xToken, "avx512f,avx512bw,vaes");

    /// Zeroes each byte whose place is not below its length.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw")]
    pub fn keep_below(bytes: Register, places: Register, lens: Register) -> Register {
        _mm512_maskz_mov_epi8(_mm512_cmplt_epu8_mask(places, lens), bytes)
    }

    /// Turns whole bodies into their first blocks and their second.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn unzip([first, second]: [Register; 2]) -> [Register; 2] {
        [
            pick(first, cast([0_u64, 1, 4, 5, 8, 9, 12, 13]), second),
            pick(first, cast([2_u64, 3, 6, 7, 10, 11, 14, 15]), second),
        ]
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn zip([low, high]: [Register; 2]) -> [Register; 2] {
        [
            pick(low, cast([0_u64, 1, 8, 9, 2, 3, 10, 11]), high),
            pick(low, cast([4_u64, 5, 12, 13, 6, 7, 14, 15]), high),
        ]
    }
}

pub(crate) mod twos {
    use std::arch::x86_64::{
        __m256i as Register, _mm256_aesenc_epi128 as aes_round, _mm256_and_si256 as and,
        _mm256_castsi256_pd, _mm256_cmpeq_epi64, _mm256_cmpgt_epi8, _mm256_movemask_pd,
        _mm256_permute2x128_si256 as pick, _mm256_shuffle_epi8 as shuffle,
        _mm256_slli_epi64 as shift_left, _mm256_xor_si256 as xor,
    };

    // Two pairs are unzipped and zipped by the same moves.
    use self::unzip as zip;
    use super::*;

    aegis!(X64V3CryptoToken, "avx2,vaes");

    /// No length is over 32, so a signed comparison will do.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn keep_below(bytes: Register, places: Register, lens: Register) -> Register {
        and(bytes, _mm256_cmpgt_epi8(lens, places))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn unzip([first, second]: [Register; 2]) -> [Register; 2] {
        [pick::<0x20>(first, second), pick::<0x31>(first, second)]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn equal_words(one: Register, other: Register) -> i32 {
        _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(one, other)))
    }
}
