//! AEGIS-128L on VAES, the 256-bit AES instructions of x86-64.
//!
//! The library pads each partial block through calls to `memcpy`, and works on one block at a time.
//! Here each register holds two of the state's eight blocks, `i` and `i + 4`, so an update takes six
//! instructions. An encrypted packet ends in its tag, so 16 bytes can be read from anywhere in its
//! header or body, and a mask does the padding.
//!
//! The bytes are the library's: a test in `cipher.rs` compares every length. The names follow the
//! specification, `draft-irtf-cfrg-aegis-aead`.

use std::arch::x86_64::{
    __m128i as Block, __m256i as Pair, _mm_cmpeq_epi8, _mm_movemask_epi8, _mm_xor_si128,
    _mm256_aesenc_epi128 as aes_round, _mm256_and_si256 as and, _mm256_permute2x128_si256,
    _mm256_setr_m128i as pair, _mm256_xor_si256 as xor,
};

use archmage::{X64V3CryptoToken, arcane};
use surefoot_game::bytemuck::{bytes_of, cast, pod_read_unaligned};

const BLOCK_BYTES: usize = size_of::<Block>();
const PAIR_BYTES: usize = size_of::<Pair>();
pub(crate) const C0: [u8; 16] = 0x0001_0102_0305_080d_1522_3759_90e9_7962_u128.to_be_bytes();
pub(crate) const C1: [u8; 16] = 0xdb3d_1855_6dc2_2ff1_2011_3142_73b5_28dd_u128.to_be_bytes();
/// The pair that begins `n` bytes before the middle keeps the first `n` bytes of another.
static MASKS: [[u8; PAIR_BYTES]; 2] = [[0xff; PAIR_BYTES], [0; PAIR_BYTES]];

/// Encrypts the body of `packet`, and overwrites its last 16 bytes with the tag.
#[arcane]
pub(crate) fn encrypt(
    _: X64V3CryptoToken,
    key: &[u8; 16],
    nonce: &[u8; 16],
    packet: &mut [u8],
    header_len: usize,
) {
    let tag = crypt::<true>(key, nonce, packet, header_len);
    store(packet, packet.len() - BLOCK_BYTES, tag);
}

/// Decrypts the body of `packet`, and returns whether the tag is right. If not, the body is erased.
#[arcane]
pub(crate) fn open(
    _: X64V3CryptoToken,
    key: &[u8; 16],
    nonce: &[u8; 16],
    packet: &mut [u8],
    header_len: usize,
) -> bool {
    let end = packet.len() - BLOCK_BYTES;
    let given = load(packet, end);
    let tag = crypt::<false>(key, nonce, packet, header_len);
    // All 16 bytes are compared at once, so the time taken tells a forger nothing.
    let is_authentic = _mm_movemask_epi8(_mm_cmpeq_epi8(tag, given)) == 0xffff;
    if !is_authentic {
        packet[header_len..end].fill(0);
    }
    is_authentic
}

/// Encrypts or decrypts the body in place, and returns the tag that it should have.
#[inline]
#[target_feature(enable = "avx2,vaes")]
fn crypt<const ENCRYPT: bool>(
    key: &[u8; 16],
    nonce: &[u8; 16],
    packet: &mut [u8],
    header_len: usize,
) -> Block {
    let end = packet.len() - BLOCK_BYTES;
    let [key, nonce, c0, c1]: [Block; 4] = [*key, *nonce, C0, C1].map(cast);
    let keyed = |block| _mm_xor_si128(key, block);
    let mut s = [
        pair(keyed(nonce), keyed(nonce)),
        pair(c1, keyed(c0)),
        pair(c0, keyed(c1)),
        pair(c1, keyed(c0)),
    ];
    for _ in 0..10 {
        s = update(s, pair(nonce, key));
    }
    for at in (0..header_len).step_by(PAIR_BYTES) {
        let (second, mask) = window(at, header_len);
        s = update(s, and(pair(load(packet, at), load(packet, second)), mask));
    }
    let keystream = |s: [Pair; 4]| xor(xor(swap(s[2]), s[1]), and(s[2], s[3]));
    let (whole, rest) = packet[header_len..end].as_chunks_mut::<PAIR_BYTES>();
    for bytes in whole {
        let read = cast(*bytes);
        let made = xor(read, keystream(s));
        *bytes = cast(made);
        s = update(s, if ENCRYPT { read } else { made });
    }
    let at = end - rest.len();
    if at < end {
        let (second, mask) = window(at, end);
        let read = pair(load(packet, at), load(packet, second));
        let made = xor(read, and(keystream(s), mask));
        let [low, high] = cast(made);
        store(packet, at, low);
        store(packet, second, high);
        s = update(s, and(if ENCRYPT { read } else { made }, mask));
    }
    let [s2, _]: [Block; 2] = cast(s[2]);
    let t = _mm_xor_si128(s2, cast([8 * header_len as u64, 8 * (end - header_len) as u64]));
    for _ in 0..7 {
        s = update(s, pair(t, t));
    }
    let ([low, high], [s3, _]): ([Block; 2], [Block; 2]) =
        (cast(xor(xor(s[0], s[1]), s[2])), cast(s[3]));
    _mm_xor_si128(_mm_xor_si128(low, high), s3)
}

#[inline]
#[target_feature(enable = "avx2,vaes")]
fn update(s: [Pair; 4], message: Pair) -> [Pair; 4] {
    [
        aes_round(swap(s[3]), xor(s[0], message)),
        aes_round(s[0], s[1]),
        aes_round(s[1], s[2]),
        aes_round(s[2], s[3]),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn swap(pair: Pair) -> Pair {
    _mm256_permute2x128_si256::<1>(pair, pair)
}

/// For the pair of blocks from `at`: where to read the second, and the mask of the bytes that are
/// before `end`. A second block that has none of them is read from `end`, to stay in the packet.
#[inline]
fn window(at: usize, end: usize) -> (usize, Pair) {
    let mask = &MASKS.as_flattened()[PAIR_BYTES.saturating_sub(end - at)..][..PAIR_BYTES];
    (end.min(at + BLOCK_BYTES), pod_read_unaligned(mask))
}

#[inline]
fn load(bytes: &[u8], at: usize) -> Block {
    pod_read_unaligned(&bytes[at..at + BLOCK_BYTES])
}

#[inline]
fn store(bytes: &mut [u8], at: usize, block: Block) {
    bytes[at..at + BLOCK_BYTES].copy_from_slice(bytes_of(&block));
}
