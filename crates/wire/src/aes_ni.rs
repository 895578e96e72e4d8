//! AEGIS-128L for short packets, on x86-64's AES instructions.
//!
//! The library pads each partial block through calls to `memcpy`, which for a packet of 30 bytes
//! takes as long as the cipher itself. A sealed packet ends in its tag, so 16 bytes can be read
//! from anywhere in its header or body, and a mask does the padding. The bytes are the library's:
//! a test in `seal.rs` compares every length. The names follow the specification, RFC draft
//! `draft-irtf-cfrg-aegis-aead`.

use std::arch::x86_64::{
    __m128i as Block, _mm_aesenc_si128 as aes_round, _mm_and_si128 as and, _mm_cmpeq_epi8,
    _mm_movemask_epi8, _mm_xor_si128 as xor,
};

use archmage::{X64CryptoToken, arcane};
use surefoot_game::bytemuck::{bytes_of, cast, pod_read_unaligned};

const BLOCK_BYTES: usize = size_of::<Block>();
const C0: [u8; 16] = 0x0001_0102_0305_080d_1522_3759_90e9_7962_u128.to_be_bytes();
const C1: [u8; 16] = 0xdb3d_1855_6dc2_2ff1_2011_3142_73b5_28dd_u128.to_be_bytes();
/// The block that begins `n` bytes before the middle keeps the first `n` bytes of another.
static MASKS: [[u8; BLOCK_BYTES]; 2] = [[0xff; BLOCK_BYTES], [0; BLOCK_BYTES]];

/// Encrypts the body of `packet`, and overwrites its last 16 bytes with the tag.
#[arcane]
pub(crate) fn seal(
    _: X64CryptoToken,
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
    _: X64CryptoToken,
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
#[target_feature(enable = "aes")]
fn crypt<const ENCRYPT: bool>(
    key: &[u8; 16],
    nonce: &[u8; 16],
    packet: &mut [u8],
    header_len: usize,
) -> Block {
    let end = packet.len() - BLOCK_BYTES;
    let [key, nonce, c0, c1]: [Block; 4] = cast([*key, *nonce, C0, C1]);
    let keyed = xor(key, nonce);
    let mut s = [keyed, c1, c0, c1, keyed, xor(key, c0), xor(key, c1), xor(key, c0)];
    for _ in 0..10 {
        s = update(s, [nonce, key]);
    }
    for at in (0..header_len).step_by(2 * BLOCK_BYTES) {
        let [(at0, mask0), (at1, mask1)] = halves(at, header_len);
        s = update(s, [and(load(packet, at0), mask0), and(load(packet, at1), mask1)]);
    }
    for at in (header_len..end).step_by(2 * BLOCK_BYTES) {
        let [(at0, mask0), (at1, mask1)] = halves(at, end);
        let (z0, z1) =
            (xor(xor(s[6], s[1]), and(s[2], s[3])), xor(xor(s[2], s[5]), and(s[6], s[7])));
        let read = [load(packet, at0), load(packet, at1)];
        let made = [xor(read[0], and(z0, mask0)), xor(read[1], and(z1, mask1))];
        store(packet, at0, made[0]);
        store(packet, at1, made[1]);
        let plain = if ENCRYPT { read } else { made };
        s = update(s, [and(plain[0], mask0), and(plain[1], mask1)]);
    }
    let t = xor(s[2], cast([8 * header_len as u64, 8 * (end - header_len) as u64]));
    for _ in 0..7 {
        s = update(s, [t, t]);
    }
    xor(xor(xor(s[0], s[1]), xor(s[2], s[3])), xor(xor(s[4], s[5]), s[6]))
}

#[inline]
#[target_feature(enable = "aes")]
fn update(s: [Block; 8], [m0, m1]: [Block; 2]) -> [Block; 8] {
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

/// Where to read each of the two blocks from `at`, and the mask of its bytes that are before `end`.
#[inline]
fn halves(at: usize, end: usize) -> [(usize, Block); 2] {
    [at, end.min(at + BLOCK_BYTES)]
        .map(|at| (at, load(MASKS.as_flattened(), BLOCK_BYTES.saturating_sub(end - at))))
}

#[inline]
fn load(bytes: &[u8], at: usize) -> Block {
    pod_read_unaligned(&bytes[at..at + BLOCK_BYTES])
}

#[inline]
fn store(bytes: &mut [u8], at: usize, block: Block) {
    bytes[at..at + BLOCK_BYTES].copy_from_slice(bytes_of(&block));
}
