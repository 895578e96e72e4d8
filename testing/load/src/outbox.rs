//! The datagrams of one batch of turns. They are gathered so that they can be encrypted together.

use std::net::SocketAddr;
use std::ops::Range;

use surefoot_wire::lanes::Unencrypted;

use crate::DeviceAddress;

/// What one [`Crowd::advance_batch`](crate::Crowd::advance_batch) has to send.
#[derive(Default)]
pub struct Outbox {
    /// Each one's source, its destination, and its place in `bytes`.
    pub(crate) datagrams: Vec<(DeviceAddress, SocketAddr, Range<usize>)>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) unencrypted: Unencrypted,
}

impl Outbox {
    /// Each datagram's source, destination and bytes, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (DeviceAddress, SocketAddr, &[u8])> {
        self.datagrams.iter().map(|(from, to, place)| (*from, *to, &self.bytes[place.clone()]))
    }

    #[inline]
    pub(crate) fn push(&mut self, from: DeviceAddress, to: SocketAddr, packet: &[u8]) {
        self.datagrams.push((from, to, self.bytes.len()..self.bytes.len() + packet.len()));
        self.bytes.extend_from_slice(packet);
    }

    pub(crate) fn clear(&mut self) {
        self.datagrams.clear();
        self.bytes.clear();
    }
}
