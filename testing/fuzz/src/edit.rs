//! Small changes to good bytes, which reach deeper than bytes made from nothing.

use arbitrary::Arbitrary;
use surefoot_wire::codec::Writer;
use surefoot_wire::{Key, TAG_BYTES};

#[derive(Arbitrary, Clone, Debug)]
pub enum Edit {
    Flip {
        at: u16,
        bits: u8,
    },
    Overwrite {
        at: u16,
        bytes: Vec<u8>,
    },
    /// Turns one byte into a number of any size.
    Varint {
        at: u16,
        value: u64,
    },
    /// Replaces everything from `at` on.
    Tail {
        at: u16,
        bytes: Vec<u8>,
    },
    Append(Vec<u8>),
}

impl Edit {
    pub fn apply(&self, target: &mut Vec<u8>) {
        let len = target.len();
        let span = |at: &u16, count: usize| {
            let start = usize::from(*at) % (len + 1);
            start..len.min(start + count)
        };
        let mut varint = Vec::new();
        let (span, bytes) = match self {
            Edit::Flip { at, bits } => {
                return target[span(at, 1)].iter_mut().for_each(|byte| *byte ^= bits);
            }
            Edit::Overwrite { at, bytes } => (span(at, bytes.len()), bytes),
            Edit::Varint { at, value } => {
                varint.put_varint(*value);
                (span(at, 1), &varint)
            }
            Edit::Tail { at, bytes } => (span(at, len), bytes),
            Edit::Append(bytes) => (len..len, bytes),
        };
        target.splice(span, bytes.iter().copied());
    }

    /// Changes a datagram between peers, or a bundle: behind its tag, if there is a key.
    pub fn tamper(&self, datagram: &mut Vec<u8>, key: Option<&Key>) {
        // Both have a header of this size, which is also their nonce.
        const HEADER_BYTES: usize = 15;
        let Some(key) = key else { return self.apply(datagram) };
        let mut nonce = [0; 16];
        nonce[..HEADER_BYTES].copy_from_slice(&datagram[..HEADER_BYTES]);
        self.apply_encrypted(datagram, key, &nonce, HEADER_BYTES);
    }

    /// Changes the body of an encrypted packet, as only a holder of its key could.
    pub fn apply_encrypted(
        &self,
        packet: &mut Vec<u8>,
        key: &Key,
        nonce: &[u8; 16],
        header_len: usize,
    ) {
        key.open(nonce, packet, header_len).expect("the fuzzer's idea of the tag is out of date");
        packet.truncate(packet.len() - TAG_BYTES);
        let mut body = packet.split_off(header_len);
        self.apply(&mut body);
        packet.extend(body);
        key.encrypt(nonce, packet, 0, header_len);
    }
}

/// The nonce of a client's or a server's packet, as `docs/protocol/protocol.md` gives it.
pub fn nonce(kind: u8, unique: &[u8]) -> [u8; 16] {
    let mut nonce = [0; 16];
    nonce[0] = kind;
    nonce[4..4 + unique.len()].copy_from_slice(unique);
    nonce
}
