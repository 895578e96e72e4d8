//! Our place on an Ethernet where no kernel speaks for us: one address, and one gateway.
//!
//! Every datagram goes to the gateway, which knows the way. So nothing is looked up for a peer, a peer
//! need not have been heard from, and no datagram can change where replies go.

use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytemuck::{Pod, Zeroable};

use super::frame::Mac;
use super::hops::Hop;

/// The EtherType, and then: Ethernet, IPv4, and the lengths of their addresses.
const ARP_FOR_IPV4: [u8; 8] = [0x08, 0x06, 0, 1, 0x08, 0x00, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const REPLY: [u8; 2] = [0, 2];
const EVERYONE: Mac = [0xff; 6];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Arp {
    to: Mac,
    from: Mac,
    kind: [u8; 8],
    operation: [u8; 2],
    sender_mac: Mac,
    sender_ip: [u8; 4],
    target_mac: Mac,
    target_ip: [u8; 4],
}

pub(crate) struct Host {
    mac: Mac,
    ip: Ipv4Addr,
    /// The far end of a link has none: it stands in for the gateway.
    gateway: Option<Ipv4Addr>,
    /// Zero until it is known.
    gateway_mac: AtomicU64,
    has_answer: AtomicBool,
}

impl Host {
    pub fn new(mac: Mac, ip: Ipv4Addr, gateway: Option<Ipv4Addr>) -> Host {
        Host { mac, ip, gateway, gateway_mac: 0.into(), has_answer: false.into() }
    }

    pub fn gateway(&self) -> Option<Ipv4Addr> {
        self.gateway
    }

    /// Whether the gateway has answered since the last call, which shows that frames pass both ways.
    pub fn take_answer(&self) -> bool {
        self.has_answer.swap(false, Relaxed)
    }

    /// The way to everyone, by the endpoint's only interface.
    #[inline(always)]
    pub(super) fn hop(&self) -> Option<Hop> {
        let bits = self.gateway_mac.load(Relaxed);
        let [next_mac @ .., _, _] = bits.to_le_bytes();
        (bits != 0).then_some(Hop { interface: 0, our_mac: self.mac, next_mac, our_ip: self.ip })
    }

    /// Tells everyone our address, in case it was last at another machine.
    pub(super) fn announcement(&self) -> Arp {
        self.message(REQUEST, EVERYONE, ([0; 6], self.ip.octets()))
    }

    /// Asks for the gateway: of itself while it `is_answering`, and otherwise of everyone.
    pub(super) fn question(&self, is_answering: bool) -> Option<Arp> {
        let to = self.hop().filter(|_| is_answering).map_or(EVERYONE, |hop| hop.next_mac);
        Some(self.message(REQUEST, to, ([0; 6], self.gateway?.octets())))
    }

    /// Learns what the gateway says of itself, and returns the reply to a request for our address.
    pub(super) fn hear(&self, arp: &Arp) -> Option<Arp> {
        if self.gateway == Some(arp.sender_ip.into()) {
            let mut bytes = [0; 8];
            bytes[..6].copy_from_slice(&arp.sender_mac);
            self.gateway_mac.store(u64::from_le_bytes(bytes), Relaxed);
            self.has_answer.fetch_or(
                arp.operation == REPLY && self.ip == Ipv4Addr::from(arp.target_ip),
                Relaxed,
            );
        }
        let is_for_us = arp.target_ip == self.ip.octets() && arp.sender_mac != self.mac;
        (is_for_us && arp.operation == REQUEST)
            .then(|| self.message(REPLY, arp.sender_mac, (arp.sender_mac, arp.sender_ip)))
    }

    fn message(&self, operation: [u8; 2], to: Mac, (target_mac, target_ip): (Mac, [u8; 4])) -> Arp {
        let (from, sender_ip, kind) = (self.mac, self.ip.octets(), ARP_FOR_IPV4);
        Arp { to, from, kind, operation, sender_mac: from, sender_ip, target_mac, target_ip }
    }
}

impl Arp {
    /// `None` unless the frame is ARP for IPv4, from one device.
    pub fn parse(frame: &[u8]) -> Option<&Arp> {
        let arp: &Arp = bytemuck::from_bytes(frame.get(..size_of::<Arp>())?);
        let is_from_one = arp.sender_mac[0] & 1 == 0 && arp.sender_mac != [0; 6];
        (arp.kind == ARP_FOR_IPV4 && is_from_one).then_some(arp)
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{ArpOperation, NetSlice, SlicedPacket};

    use super::*;

    const GATEWAY: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

    fn server() -> Host {
        Host::new([2; 6], Ipv4Addr::new(10, 0, 0, 2), Some(GATEWAY))
    }

    #[test]
    fn a_question_is_answered_as_another_library_would_read_it() {
        let (server, gateway) = (server(), Host::new([4; 6], GATEWAY, None));
        let answer = gateway.hear(&server.question(false).unwrap()).unwrap();
        let parsed = SlicedPacket::from_ethernet(bytemuck::bytes_of(&answer)).unwrap();
        let Some(NetSlice::Arp(arp)) = parsed.net else { panic!("{parsed:?}") };
        assert_eq!(arp.operation(), ArpOperation::REPLY);
        assert_eq!(
            (arp.sender_hw_addr(), arp.sender_protocol_addr()),
            (&[4; 6][..], &[10, 0, 0, 1][..])
        );
        assert_eq!(
            (arp.target_hw_addr(), arp.target_protocol_addr()),
            (&[2; 6][..], &[10, 0, 0, 2][..])
        );
        assert!(server.hop().is_none() && server.hear(&answer).is_none());
        assert_eq!(server.hop().unwrap().next_mac, [4; 6]);
        assert!(server.take_answer() && !server.take_answer());
    }

    #[test]
    fn only_the_gateway_is_learnt_and_its_announcement_proves_no_way_out() {
        let (server, stranger) = (server(), Host::new([6; 6], Ipv4Addr::new(10, 0, 0, 3), None));
        assert!(server.hear(&stranger.announcement()).is_none() && server.hop().is_none());
        assert!(server.hear(&server.announcement()).is_none());
        for mac in [[4; 6], [8; 6]] {
            server.hear(&Host::new(mac, GATEWAY, None).announcement());
            assert_eq!(server.hop().unwrap().next_mac, mac);
        }
        assert!(!server.take_answer());
        let from_a_group = Host::new([1; 6], GATEWAY, None).announcement();
        assert!(Arp::parse(bytemuck::bytes_of(&from_a_group)).is_none());
    }
}
