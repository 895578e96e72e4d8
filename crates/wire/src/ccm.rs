//! AES-128-CCM with a tag of 8 bytes (`AEAD_AES_128_CCM_8` of RFC 6655, with RFC 3610's nonce of 13
//! bytes), for the smallest States. AEGIS has no specification for so short a tag.
//!
//! A body of one block takes four encryptions, and the round keys are made on the way, so a session
//! keeps only the key. The `ccm` library opens and encrypts on a processor without AES instructions,
//! and a test holds the rest against it.

#[cfg(target_arch = "x86_64")]
mod aesni;

use aes::Aes128Enc;
use ccm::consts::{U8, U13};
use ccm::{AeadInOut, Ccm, KeyInit};

use crate::codec::Rejected;
use crate::{Key, lanes};

/// The tag that ends a compact State.
pub const SHORT_TAG_BYTES: usize = 8;
/// A client tries no more packets with one key once so many have failed. A forger's odds are then
/// 2⁻⁵⁷, as appendix B.3 of RFC 9147 asks.
pub const MOST_FAILURES: u8 = 128;
/// The longest body. No body is empty.
pub(crate) const MAX_BODY_BYTES: usize = 16;

const LANES: usize = 4;
const HALF: usize = 8;

type Block = [u8; 16];

/// The key of a connection's compact States. It is never printed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ShortTagKey(pub [u8; 16]);

/// CCM's first counter block: a byte of flags, the nonce, and a count of 0.
#[derive(Clone, Copy)]
pub(crate) struct Nonce(Block);

/// Four bodies. Each field fills one register or two, and the bytes beyond a body do not count.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Lanes {
    keys: [Block; LANES],
    /// Each is a [`Nonce`], with its body's length for the count. The tags replace them.
    nonces: [Block; LANES],
    bodies: [Block; LANES],
}

/// Bodies that lie unencrypted in one buffer, each before the room for its tag.
#[derive(Default)]
pub(crate) struct Unencrypted {
    lanes: [Lanes; lanes::BATCH / LANES],
    /// Where each begins, and its length.
    bodies: [(u32, u8); lanes::BATCH],
    count: usize,
}

impl std::fmt::Debug for ShortTagKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ShortTagKey(..)")
    }
}

impl Nonce {
    /// Of the lowest 13 bytes.
    #[inline(always)]
    pub fn new(nonce: u128) -> Nonce {
        Nonce((nonce << 24 >> 16 | 1).to_le_bytes())
    }

    fn for_library(&self) -> &ccm::Nonce<U13> {
        self.0[1..14].try_into().expect("that is 13 bytes")
    }

    #[inline(always)]
    fn with_length(self, len: usize) -> Block {
        (u128::from_le_bytes(self.0) | (len as u128) << 120).to_le_bytes()
    }
}

impl ShortTagKey {
    /// No key serves two ciphers, so it is derived from the connection's.
    pub fn of(connection: &Key) -> ShortTagKey {
        let hash = blake3::derive_key("surefoot 1 short tags", &connection.0);
        ShortTagKey(*hash.first_chunk().expect("a hash is longer"))
    }

    fn library(&self) -> Ccm<Aes128Enc, U8, U13> {
        Ccm::new(&self.0.into())
    }

    /// Encrypts a body that is followed by room for its tag.
    #[inline]
    pub(crate) fn encrypt(&self, nonce: Nonce, sealed: &mut [u8]) {
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = archmage::SimdToken::summon() {
            let nonce = nonce.with_length(sealed.len() - SHORT_TAG_BYTES);
            let [body, tag] = aesni::one::<true>(cpu, [self.0, nonce, load(sealed)]);
            return store(sealed, &body, &tag);
        }
        self.encrypt_by_library(nonce, sealed);
    }

    fn encrypt_by_library(&self, nonce: Nonce, sealed: &mut [u8]) {
        let (body, tag) = sealed.split_last_chunk_mut().expect("there is room for a tag");
        let made = self.library().encrypt_inout_detached(nonce.for_library(), &[], body.into());
        *tag = made.expect("the body is short").into();
    }

    /// Decrypts a body in place, and returns it without its tag. On failure it may be ruined.
    #[inline]
    pub(crate) fn open<'a>(
        &self,
        nonce: Nonce,
        sealed: &'a mut [u8],
    ) -> Result<&'a [u8], Rejected> {
        let len = sealed.len().wrapping_sub(SHORT_TAG_BYTES);
        if !(1..=MAX_BODY_BYTES).contains(&len) {
            return Err(Rejected::Malformed);
        }
        let given = half(&sealed[len..]);
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = archmage::SimdToken::summon() {
            let [body, tag] =
                aesni::one::<false>(cpu, [self.0, nonce.with_length(len), load(sealed)]);
            // One comparison of words, so the time taken tells a forger nothing.
            if u64::from_ne_bytes(half(&tag)) != u64::from_ne_bytes(given) {
                return Err(Rejected::Forged);
            }
            store(sealed, &body, &tag);
            return Ok(&sealed[..len]);
        }
        let (body, nonce) = (&mut sealed[..len], nonce.for_library());
        let opened = self.library().decrypt_inout_detached(nonce, &[], body.into(), &given.into());
        opened.map(|()| &*body).map_err(|_| Rejected::Forged)
    }
}

#[inline(always)]
fn half(bytes: &[u8]) -> [u8; HALF] {
    *bytes.first_chunk().expect("a tag follows the body")
}

/// Since a body is followed by its tag, half a block lies at each of two places.
#[inline(always)]
fn load(sealed: &[u8]) -> Block {
    let second = HALF.min(sealed.len() - SHORT_TAG_BYTES);
    surefoot_game::bytemuck::cast([half(sealed), half(&sealed[second..])])
}

/// The tag overwrites whatever the halves put beyond the body.
#[inline(always)]
fn store(sealed: &mut [u8], body: &Block, tag: &Block) {
    let len = sealed.len() - SHORT_TAG_BYTES;
    sealed[..HALF].copy_from_slice(&body[..HALF]);
    sealed[len.min(HALF)..][..HALF].copy_from_slice(&body[HALF..]);
    sealed[len..].copy_from_slice(&tag[..SHORT_TAG_BYTES]);
}

impl Unencrypted {
    /// Encrypts, now or later, the body that has this start and length. The room for its tag ends `out`.
    #[inline(always)]
    pub fn add(
        &mut self,
        key: &ShortTagKey,
        nonce: Nonce,
        out: &mut [u8],
        (start, len): (usize, usize),
    ) {
        let (true, Ok(start)) = (lanes::are_available(), u32::try_from(start)) else {
            return key.encrypt(nonce, &mut out[start..]);
        };
        if self.count == lanes::BATCH {
            self.encrypt_some(out);
        }
        let place = self.count % lanes::BATCH;
        let (lanes, lane) = (&mut self.lanes[place / LANES], place % LANES);
        (lanes.keys[lane], lanes.nonces[lane]) = (key.0, nonce.with_length(len));
        (self.bodies[place], self.count) = ((start, len as u8), place + 1);
    }

    /// Encrypts them all. They must be where they were written.
    #[inline]
    pub fn encrypt(&mut self, buffer: &mut [u8]) {
        if self.count > 0 {
            self.encrypt_some(buffer);
        }
    }

    fn encrypt_some(&mut self, buffer: &mut [u8]) {
        let bodies = &self.bodies[..std::mem::take(&mut self.count)];
        let span = |&(start, len): &(u32, u8)| {
            start as usize..start as usize + usize::from(len) + SHORT_TAG_BYTES
        };
        for (lanes, four) in self.lanes.iter_mut().zip(bodies.chunks(LANES)) {
            for (body, at) in lanes.bodies.iter_mut().zip(four) {
                *body = load(&buffer[span(at)]);
            }
        }
        #[cfg(target_arch = "x86_64")]
        aesni::encrypt_lanes(
            lanes::x86::Cpu::find().expect("otherwise no body is left for later"),
            &mut self.lanes[..bodies.len().div_ceil(LANES)],
        );
        for (lanes, four) in self.lanes.iter().zip(bodies.chunks(LANES)) {
            for ((body, tag), at) in lanes.bodies.iter().zip(&lanes.nonces).zip(four) {
                store(&mut buffer[span(at)], body, tag);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entropy;

    /// A key, a nonce, a body, and what the library makes of them.
    fn sample(entropy: &mut Entropy) -> (ShortTagKey, Nonce, Vec<u8>, Vec<u8>) {
        let (key, nonce) = (ShortTagKey(entropy.bytes()), u128::from_le_bytes(entropy.bytes()));
        let body = entropy.bytes::<MAX_BODY_BYTES>()[entropy.below(16) as usize..].to_vec();
        let mut sealed = [&body[..], &[0; SHORT_TAG_BYTES]].concat();
        key.encrypt_by_library(Nonce::new(nonce), &mut sealed);
        (key, Nonce::new(nonce), body, sealed)
    }

    #[test]
    fn any_mix_of_bodies_is_encrypted_as_the_library_would() {
        lanes::with_each_width(|| {
            let (mut entropy, mut unencrypted) = (Entropy::new([1; 32]), Unencrypted::default());
            for count in (0..3 * lanes::BATCH).cycle().take(1_000) {
                let (mut buffer, mut expected) = (Vec::new(), Vec::new());
                for (key, nonce, body, sealed) in (0..count).map(|_| sample(&mut entropy)) {
                    let mut alone = [&body[..], &[0; SHORT_TAG_BYTES]].concat();
                    key.encrypt(nonce, &mut alone);
                    assert_eq!(alone, sealed);
                    buffer.extend(body.iter().chain(&[0; SHORT_TAG_BYTES]));
                    unencrypted.add(&key, nonce, &mut buffer, (expected.len(), body.len()));
                    expected.extend(sealed);
                }
                unencrypted.encrypt(&mut buffer);
                assert_eq!(buffer, expected);
            }
        });
    }

    #[test]
    fn a_body_opens_unless_any_bit_is_flipped() {
        let mut entropy = Entropy::new([2; 32]);
        for (key, nonce, body, sealed) in (0..200).map(|_| sample(&mut entropy)) {
            assert_eq!(key.open(nonce, &mut sealed.clone()), Ok(&body[..]));
            for bit in 0..8 * sealed.len() {
                let mut forged = sealed.clone();
                forged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(key.open(nonce, &mut forged), Err(Rejected::Forged));
            }
        }
    }
}
