//! Datagrams that enter or leave a crowd together, so that their cache misses and their ciphers overlap.

use std::net::SocketAddr;
use std::ops::Range;

use surefoot_wire::codec::put_in_pieces;
use surefoot_wire::lanes::Unencrypted;

use crate::DeviceAddress;

/// Datagrams between devices and endpoints, all in one direction.
#[derive(Default)]
pub struct Batch {
    /// Each one's device, its endpoint, and its place in `bytes`.
    pub(crate) datagrams: Vec<(DeviceAddress, SocketAddr, Range<usize>)>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) unencrypted: Unencrypted,
}

impl Batch {
    /// Each datagram's device, endpoint and bytes, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (DeviceAddress, SocketAddr, &[u8])> {
        self.datagrams
            .iter()
            .map(|(device, endpoint, place)| (*device, *endpoint, &self.bytes[place.clone()]))
    }

    /// Each datagram's virtual user, device and bytes, as a relay takes them.
    #[inline]
    pub fn numbered(&self) -> impl Iterator<Item = (usize, DeviceAddress, &[u8])> + Clone {
        self.datagrams
            .iter()
            .map(|(it, _, place)| (it.user as usize, *it, &self.bytes[place.clone()]))
    }

    /// Adds a copy of a datagram.
    #[inline]
    pub fn push(&mut self, device: DeviceAddress, endpoint: SocketAddr, packet: &[u8]) {
        self.datagrams.push((device, endpoint, self.bytes.len()..self.bytes.len() + packet.len()));
        put_in_pieces::<16>(&mut self.bytes, packet);
    }

    pub(crate) fn clear(&mut self) {
        self.datagrams.clear();
        self.bytes.clear();
    }
}
