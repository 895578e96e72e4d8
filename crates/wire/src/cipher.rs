//! Encryption and authentication of one packet, with AEGIS-128L.
//!
//! The `aegis` library does the work, except on a processor that has VAES: see `vaes.rs`.

use aegis::aegis128l::Aegis128L;
use surefoot_game::Tick;
use surefoot_game::bytemuck::cast;

use crate::Entropy;
use crate::codec::{Reader, Rejected, Writer};

/// The authentication tag that ends every encrypted packet.
pub const TAG_BYTES: usize = 16;

pub(crate) const RANDOM_NONCE_BYTES: usize = 12;

/// An AEGIS-128L key. It is never printed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(pub [u8; 16]);

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

impl Key {
    /// Encrypts the packet at the end of `out`: its header begins at `start` and stays readable,
    /// and its body begins at `body`. A nonce must never be used twice with one key.
    #[inline]
    pub fn encrypt(&self, nonce: &[u8; 16], out: &mut Vec<u8>, start: usize, body: usize) {
        out.put(&[0; TAG_BYTES]);
        self.encrypt_in_place(nonce, &mut out[start..], body - start);
    }

    /// The same for a packet that ends in room for its tag.
    #[inline]
    pub(crate) fn encrypt_in_place(&self, nonce: &[u8; 16], packet: &mut [u8], header_len: usize) {
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = archmage::SimdToken::summon() {
            return crate::vaes::encrypt(cpu, &self.0, nonce, packet, header_len);
        }
        self.encrypt_by_library(nonce, packet, header_len);
    }

    pub(crate) fn encrypt_by_library(
        &self,
        nonce: &[u8; 16],
        packet: &mut [u8],
        header_len: usize,
    ) {
        let (header, body, tag) = split(packet, header_len);
        *tag = Aegis128L::<TAG_BYTES>::new(&self.0, nonce).encrypt_in_place(body, header);
    }

    /// Decrypts a packet in place and returns its body. On failure the body is ruined.
    #[inline]
    pub fn open<'a>(
        &self,
        nonce: &[u8; 16],
        packet: &'a mut [u8],
        header_len: usize,
    ) -> Result<Reader<'a>, Rejected> {
        let end = packet.len().checked_sub(TAG_BYTES).filter(|&end| end >= header_len);
        let end = end.ok_or(Rejected::Malformed)?;
        match self.decrypt(nonce, packet, header_len) {
            true => Ok(Reader::new(&packet[header_len..end])),
            false => Err(Rejected::Forged),
        }
    }

    /// Returns whether the packet is authentic.
    #[inline]
    fn decrypt(&self, nonce: &[u8; 16], packet: &mut [u8], header_len: usize) -> bool {
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = archmage::SimdToken::summon() {
            return crate::vaes::open(cpu, &self.0, nonce, packet, header_len);
        }
        let (header, body, tag) = split(packet, header_len);
        Aegis128L::<TAG_BYTES>::new(&self.0, nonce).decrypt_in_place(body, tag, header).is_ok()
    }

    /// Ends the header that begins at `start` with a random nonce, and encrypts what `body` writes.
    /// For packets that several machines may send under one key, and so cannot number.
    pub(crate) fn encrypt_at_random(
        &self,
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
        start: usize,
        body: impl FnOnce(&mut Vec<u8>),
    ) {
        self.encrypt_with(entropy.bytes(), out, start, body);
    }

    /// The same with the caller's nonce, of which enough must be random that it never repeats.
    pub(crate) fn encrypt_with(
        &self,
        unique: [u8; RANDOM_NONCE_BYTES],
        out: &mut Vec<u8>,
        start: usize,
        body: impl FnOnce(&mut Vec<u8>),
    ) {
        out.put(&unique);
        let body_start = out.len();
        body(out);
        self.encrypt(&nonce(out[start], unique), out, start, body_start);
    }

    /// Opens what [`Key::encrypt_at_random`] encrypted, given where its nonce begins.
    pub(crate) fn open_at_random<'a>(
        &self,
        packet: &'a mut [u8],
        nonce_at: usize,
    ) -> Result<Reader<'a>, Rejected> {
        let random = Reader::new(packet.get(nonce_at..).unwrap_or_default()).array()?;
        self.open(&nonce(packet[0], random), packet, nonce_at + RANDOM_NONCE_BYTES)
    }
}

/// The header, the body and the tag.
fn split(packet: &mut [u8], header_len: usize) -> (&[u8], &mut [u8], &mut [u8; TAG_BYTES]) {
    let (header, rest) = packet.split_at_mut(header_len);
    let (body, tag) = rest.split_last_chunk_mut().expect("the packet has room for a tag");
    (header, body, tag)
}

/// The kind comes first, so no two kinds of packet, and no two directions, share a nonce.
#[inline]
fn nonce(kind: u8, unique: [u8; RANDOM_NONCE_BYTES]) -> [u8; 16] {
    let mut nonce = [0; 16];
    nonce[0] = kind;
    nonce[4..].copy_from_slice(&unique);
    nonce
}

/// The nonce of a numbered packet. Each owner counts from 0 again, but in an epoch of its own.
#[inline]
pub(crate) fn numbered_nonce(kind: u8, epoch: u32, number: u32) -> [u8; 16] {
    short_nonce(kind, epoch, Tick(number.into()))
}

/// The nonce of a packet with a short header. It holds in full what the header only hints at, so a
/// receiver that expands the hints wrongly cannot open the packet.
#[inline]
pub(crate) fn short_nonce(kind: u8, counter: u32, tick: Tick) -> [u8; 16] {
    cast([u64::from(counter) << 32 | u64::from(kind), tick.0].map(u64::to_le))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls `check` with a key, a nonce, a packet before and after the library has encrypted it, and
    /// its header's length.
    fn for_every_length(
        (most_header, most_body): (usize, usize),
        check: impl Fn(Key, [u8; 16], &[u8], &[u8], usize),
    ) {
        let mut entropy = Entropy::new([7; 32]);
        for header_len in 0..=most_header {
            for body_len in 0..=most_body {
                let (key, nonce) = (Key(entropy.bytes()), entropy.bytes());
                let plain: [[u8; 32]; 11] = std::array::from_fn(|_| entropy.bytes());
                let plain = &plain.as_flattened()[..header_len + body_len];
                let mut encrypted = [plain, &[0; TAG_BYTES]].concat();
                key.encrypt_by_library(&nonce, &mut encrypted, header_len);
                check(key, nonce, plain, &encrypted, header_len);
            }
        }
    }

    #[test]
    fn packets_of_every_length_are_encrypted_and_opened_as_the_library_would() {
        for_every_length((70, 260), |key, nonce, plain, encrypted, header_len| {
            let mut out = [b"earlier", plain].concat();
            key.encrypt(&nonce, &mut out, 7, 7 + header_len);
            assert_eq!(out, [b"earlier", encrypted].concat());
            let body = key.open(&nonce, &mut out[7..], header_len).unwrap();
            assert_eq!(body.rest(), &plain[header_len..]);
        });
    }

    #[test]
    fn a_packet_with_any_bit_flipped_is_refused_and_its_body_erased() {
        for_every_length((17, 49), |key, nonce, plain, encrypted, header_len| {
            for bit in 0..8 * encrypted.len() {
                let mut forged = encrypted.to_vec();
                forged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(key.open(&nonce, &mut forged, header_len).err(), Some(Rejected::Forged));
                assert!(forged[header_len..plain.len()].iter().all(|&byte| byte == 0));
            }
        });
    }
}
