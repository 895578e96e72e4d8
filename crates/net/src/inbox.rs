//! A batch of received datagrams.
//!
//! The caller owns it, not the endpoint, so it can send while it reads.

use std::net::{IpAddr, SocketAddr};

use crate::{BATCH, DEFAULT_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES};

const CACHE_LINE_BYTES: usize = 64;

/// One received datagram.
#[derive(Debug)]
pub struct Datagram<'a> {
    /// Who sent it. An IPv4 sender has an IPv4 address here, even on an IPv6 socket.
    pub from: SocketAddr,
    /// Which of our addresses it was sent to, if the endpoint was set up to tell.
    pub to: Option<IpAddr>,
    /// The UDP payload, mutable so that it can be decrypted in place.
    pub bytes: &'a mut [u8],
}

/// All that is known of a datagram but its bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Envelope {
    pub from: SocketAddr,
    pub to: Option<IpAddr>,
    pub len: usize,
}

/// Room for [`BATCH`] datagrams. One inbox can serve several endpoints in turn.
pub struct Inbox {
    arena: Box<[u8]>,
    stride: usize,
    max_datagram_bytes: usize,
    /// One for each slot in use; `None` where the slot's datagram was dropped.
    envelopes: Vec<Option<Envelope>>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self::new(DEFAULT_DATAGRAM_BYTES)
    }
}

impl Inbox {
    /// An inbox for datagrams up to this size ([`MAX_DATAGRAM_BYTES`] at most). Larger ones are dropped.
    pub fn new(max_datagram_bytes: usize) -> Self {
        let max_datagram_bytes = max_datagram_bytes.min(MAX_DATAGRAM_BYTES);
        // An odd number of lines, or the slots' first bytes would all compete for one cache set.
        let stride = (max_datagram_bytes.div_ceil(CACHE_LINE_BYTES) | 1) * CACHE_LINE_BYTES;
        let arena = vec![0; stride * BATCH].into();
        let envelopes = Vec::with_capacity(BATCH);
        Self { arena, stride, max_datagram_bytes, envelopes }
    }

    /// How many slots the last batch used.
    pub fn used(&self) -> usize {
        self.envelopes.len()
    }

    /// Whether the last batch used every slot, so that more may be waiting.
    pub fn is_full(&self) -> bool {
        self.envelopes.len() == BATCH
    }

    /// The last batch, in order of arrival.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Datagram<'_>> {
        self.arena.chunks_exact_mut(self.stride).zip(&self.envelopes).filter_map(
            |(slot, envelope)| {
                envelope.map(|Envelope { from, to, len }| Datagram {
                    from,
                    to,
                    bytes: &mut slot[..len],
                })
            },
        )
    }

    pub(crate) fn clear(&mut self) {
        self.envelopes.clear();
    }

    /// The slots not yet in use, in the order in which [`Self::push`] claims them.
    pub(crate) fn free_slots(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let (used, limit) = (self.envelopes.len(), self.max_datagram_bytes);
        self.arena[used * self.stride..]
            .chunks_exact_mut(self.stride)
            .map(move |slot| &mut slot[..limit])
    }

    /// The first free slot. There must be one.
    pub(crate) fn next_slot(&mut self) -> &mut [u8] {
        &mut self.arena[self.envelopes.len() * self.stride..][..self.max_datagram_bytes]
    }

    pub(crate) fn room(&self) -> usize {
        BATCH - self.envelopes.len()
    }

    pub(crate) fn push(&mut self, envelope: Option<Envelope>) {
        self.envelopes.push(envelope);
    }
}
