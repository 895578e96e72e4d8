//! Datagrams that enter or leave a crowd together, so that their cache misses and their ciphers overlap.

use std::net::SocketAddr;
use std::ops::Range;

use surefoot_game::Time;
use surefoot_wire::codec::put_in_pieces;
use surefoot_wire::lanes::Unencrypted;

use crate::{DeviceAddress, NEVER};

/// Datagrams between devices and endpoints, all in one direction.
#[derive(Default)]
pub struct Batch {
    /// Each one's device, its endpoint, and its place in `bytes`.
    pub(crate) datagrams: Vec<(DeviceAddress, SocketAddr, Range<usize>)>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) unencrypted: Unencrypted,
    /// When each of the first so many reached the socket.
    pub(crate) reached_socket: Vec<Time>,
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

    /// Says when the datagram that has just been added reached the socket.
    #[inline]
    pub fn date_last(&mut self, reached_socket: Time) {
        self.reached_socket.resize(self.datagrams.len() - 1, NEVER);
        self.reached_socket.push(reached_socket);
    }

    pub(crate) fn clear(&mut self) {
        self.reached_socket.clear();
        self.datagrams.clear();
        self.bytes.clear();
    }
}
