//! Encryption and authentication of one packet, with AEGIS-128L.

use aegis::aegis128l::Aegis128L;
use surefoot_game::Tick;

use crate::codec::{Reader, Rejected, Writer};
use crate::{Entropy, Kind};

/// The authentication tag that ends every sealed packet.
pub const TAG_BYTES: usize = 16;

const RANDOM_NONCE_BYTES: usize = 12;

/// An AEGIS-128L key. It is never printed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(pub [u8; 16]);

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

impl Key {
    /// Seals the packet at the end of `out`: its header begins at `start` and stays readable,
    /// and its body begins at `body`. A nonce must never be used twice with one key.
    #[inline]
    pub fn seal(&self, nonce: &[u8; 16], out: &mut Vec<u8>, start: usize, body: usize) {
        let (header, body) = out[start..].split_at_mut(body - start);
        let tag = Aegis128L::<TAG_BYTES>::new(&self.0, nonce).encrypt_in_place(body, header);
        out.put(&tag);
    }

    /// Decrypts a packet in place and returns its body. On failure the body is ruined.
    #[inline]
    pub fn open<'a>(
        &self,
        nonce: &[u8; 16],
        packet: &'a mut [u8],
        header_len: usize,
    ) -> Result<Reader<'a>, Rejected> {
        let (header, rest) = packet.split_at_mut_checked(header_len).ok_or(Rejected::Malformed)?;
        let (body, tag) = rest.split_last_chunk_mut::<TAG_BYTES>().ok_or(Rejected::Malformed)?;
        Aegis128L::<TAG_BYTES>::new(&self.0, nonce)
            .decrypt_in_place(body, tag, header)
            .map_err(|_| Rejected::Forged)?;
        Ok(Reader::new(body))
    }

    /// Ends the header that begins at `start` with a random nonce, and seals what `body` writes.
    /// For packets that several machines may send under one key, and so cannot number.
    pub(crate) fn seal_at_random(
        &self,
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
        start: usize,
        body: impl FnOnce(&mut Vec<u8>),
    ) {
        let random = entropy.bytes();
        out.put(&random);
        let body_start = out.len();
        body(out);
        self.seal(&nonce(out[start], random), out, start, body_start);
    }

    /// Opens what [`Key::seal_at_random`] sealed, given where its nonce begins.
    pub(crate) fn open_at_random<'a>(
        &self,
        packet: &'a mut [u8],
        nonce_at: usize,
    ) -> Result<Reader<'a>, Rejected> {
        let random = Reader::new(packet.get(nonce_at..).unwrap_or_default()).array()?;
        self.open(&nonce(packet[0], random), packet, nonce_at + RANDOM_NONCE_BYTES)
    }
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
pub(crate) fn numbered_nonce(kind: Kind, epoch: u32, number: u32) -> [u8; 16] {
    let mut unique = [0; RANDOM_NONCE_BYTES];
    unique[..4].copy_from_slice(&epoch.to_le_bytes());
    unique[4..8].copy_from_slice(&number.to_le_bytes());
    nonce(kind as u8, unique)
}

/// The nonce of a packet with a short header. It holds in full what the header only hints at, so a
/// receiver that expands the hints wrongly cannot open the packet.
#[inline]
pub(crate) fn short_nonce(kind: u8, counter: u32, tick: Tick) -> [u8; 16] {
    let mut unique = [0; RANDOM_NONCE_BYTES];
    unique[..4].copy_from_slice(&counter.to_le_bytes());
    unique[4..].copy_from_slice(&tick.0.to_le_bytes());
    nonce(kind, unique)
}
