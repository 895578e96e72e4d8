//! Ethernet, IPv4 and UDP headers: read with suspicion, written quickly.
//!
//! Both checksums are set: IPv4 lets UDP go without one, but a NAT64 gateway may drop such a datagram.
//! Only the IPv4 header's is checked, because a virtual device hands over frames whose sender left the
//! other to hardware that does not exist. Whoever uses this path must authenticate its payloads.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytemuck::{Pod, Zeroable};

/// A device's Ethernet address.
pub type Mac = [u8; 6];

const IPV4: [u8; 2] = [0x08, 0x00];
const VERSION_4_NO_OPTIONS: u8 = 0x45;
const UDP: u8 = 17;
const DONT_FRAGMENT: u16 = 0x4000;
const FRAGMENT_BITS: u16 = 0x3fff;
const IP_BYTES: usize = size_of::<Ipv4Header>();
const UDP_BYTES: usize = 8;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Ipv4Header {
    version: u8,
    service: u8,
    len: [u8; 2],
    id: [u8; 2],
    fragment: [u8; 2],
    hops_left: u8,
    protocol: u8,
    checksum: [u8; 2],
    from: [u8; 4],
    to: [u8; 4],
}

impl Ipv4Header {
    /// Zero if the header is intact; the checksum to store, if that field is zero.
    fn sum(&self) -> [u8; 2] {
        let words: [u32; 5] = bytemuck::cast(*self);
        checksum(words.into_iter().map(|word| u64::from(u32::from_le(word))).sum())
    }
}

/// The Internet checksum of bytes whose little-endian words add up to `sum`.
#[inline(always)]
fn checksum(sum: u64) -> [u8; 2] {
    // A value plus itself turned half round has the sum of its halves, with the carry, in its upper half.
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (!(sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16).to_le_bytes()
}

/// Hands `take` the bytes as little-endian words, with their numbers. The last is padded with zeros.
#[inline(always)]
pub(crate) fn for_each_word(bytes: &[u8], mut take: impl FnMut(usize, u64)) {
    let (whole, rest) = bytes.as_chunks();
    let mut done = 0;
    // Every frame with a player's packet has these, and the compiler unrolls their loop.
    if let Some(first) = whole.first_chunk::<7>() {
        for (nth, word) in first.iter().enumerate() {
            take(nth, u64::from_le_bytes(*word));
        }
        done = first.len();
    }
    for (nth, word) in whole.iter().enumerate().skip(done) {
        take(nth, u64::from_le_bytes(*word));
    }
    if !rest.is_empty() {
        let last = match bytes.last_chunk() {
            Some(last) => u64::from_le_bytes(*last) >> (64 - 8 * rest.len()),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        take(whole.len(), last);
    }
}

/// The three headers, as they are on the wire.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Headers {
    to_mac: Mac,
    from_mac: Mac,
    ether_type: [u8; 2],
    ip: Ipv4Header,
    from_port: [u8; 2],
    to_port: [u8; 2],
    udp_len: [u8; 2],
    udp_checksum: [u8; 2],
}

/// One end of a frame's journey.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Station {
    pub mac: Mac,
    pub address: SocketAddrV4,
}

impl Station {
    fn new(mac: Mac, ip: [u8; 4], port: [u8; 2]) -> Self {
        Self { mac, address: SocketAddrV4::new(Ipv4Addr::from(ip), u16::from_be_bytes(port)) }
    }

    /// Whether this is one host on a network. The kernel would filter the others; now we must.
    fn is_unicast(&self) -> bool {
        let first_octet = self.address.ip().octets()[0];
        self.mac[0] & 1 == 0 && !matches!(first_octet, 0 | 127 | 224..) && self.address.port() != 0
    }
}

/// Whom a frame is for, if it is UDP over IPv4 and turns out to be well-formed.
#[inline(always)]
pub(super) fn destination(bytes: &[u8]) -> Option<SocketAddrV4> {
    let Headers { ether_type, ip, to_port, .. } =
        bytemuck::from_bytes(bytes.get(..size_of::<Headers>())?);
    let to = SocketAddrV4::new(ip.to.into(), u16::from_be_bytes(*to_port));
    (*ether_type == IPV4 && ip.protocol == UDP).then_some(to)
}

/// A well-formed UDP frame.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Frame<'a> {
    pub from: Station,
    pub to: Station,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (headers, rest) = bytes.split_at_checked(size_of::<Headers>())?;
        let headers: &Headers = bytemuck::from_bytes(headers);
        let ip = &headers.ip;
        let udp_len = usize::from(u16::from_be_bytes(headers.udp_len));
        // Short frames are padded, so the length comes from the headers.
        let payload = rest.get(..udp_len.checked_sub(UDP_BYTES)?)?;
        let from = Station::new(headers.from_mac, ip.from, headers.from_port);
        let to = Station::new(headers.to_mac, ip.to, headers.to_port);
        let well_formed = headers.ether_type == IPV4
            && (ip.version, ip.protocol) == (VERSION_4_NO_OPTIONS, UDP)
            && u16::from_be_bytes(ip.fragment) & FRAGMENT_BITS == 0
            && usize::from(u16::from_be_bytes(ip.len)) == IP_BYTES + udp_len
            && ip.sum() == [0, 0];
        (well_formed && from.is_unicast() && to.is_unicast()).then_some(Self { from, to, payload })
    }

    /// What goes before the payload, which must fit an Ethernet frame.
    #[inline(always)]
    pub fn headers(&self) -> Headers {
        let udp_len = (UDP_BYTES + self.payload.len()) as u16;
        let mut ip = Ipv4Header {
            version: VERSION_4_NO_OPTIONS,
            len: (IP_BYTES as u16 + udp_len).to_be_bytes(),
            fragment: DONT_FRAGMENT.to_be_bytes(),
            hops_left: 64,
            protocol: UDP,
            from: self.from.address.ip().octets(),
            to: self.to.address.ip().octets(),
            ..Zeroable::zeroed()
        };
        ip.checksum = ip.sum();
        Headers {
            to_mac: self.to.mac,
            from_mac: self.from.mac,
            ether_type: IPV4,
            ip,
            from_port: self.from.address.port().to_be_bytes(),
            to_port: self.to.address.port().to_be_bytes(),
            udp_len: udp_len.to_be_bytes(),
            udp_checksum: self.udp_checksum(udp_len),
        }
    }

    #[inline(always)]
    fn udp_checksum(&self, udp_len: u16) -> [u8; 2] {
        let (from, to) = (self.from.address, self.to.address);
        let ips = [from, to].map(|it| u64::from(u32::from_le_bytes(it.ip().octets())));
        // The length is in the pseudo-header too.
        let fields = [from.port(), to.port(), UDP.into(), udp_len, udp_len];
        let fields = fields.map(|it| u64::from(it.swap_bytes()));
        let mut sum = u128::from(ips.iter().chain(&fields).sum::<u64>());
        for_each_word(self.payload, |_, word| sum += u128::from(word));
        let (sum, carry) = (sum as u64).overflowing_add((sum >> 64) as u64);
        match checksum(sum + u64::from(carry)) {
            // That would mean that there is none.
            [0, 0] => [0xff, 0xff],
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{Ipv4HeaderSlice, PacketBuilder};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn station() -> impl Strategy<Value = Station> {
        any::<(Mac, [u8; 4], [u8; 2])>()
            .prop_map(|(mac, ip, port)| Station::new(mac, ip, port))
            .prop_filter("unicast", Station::is_unicast)
    }

    /// The same frame, written by a library that shares no code with ours.
    fn reference(frame: &Frame) -> Vec<u8> {
        let (from, to) = (frame.from.address, frame.to.address);
        let mut bytes = Vec::new();
        PacketBuilder::ethernet2(frame.from.mac, frame.to.mac)
            .ipv4(from.ip().octets(), to.ip().octets(), 64)
            .udp(from.port(), to.port())
            .write(&mut bytes, frame.payload)
            .unwrap();
        bytes
    }

    proptest! {
        #[test]
        fn agrees_with_another_library(from in station(), to in station(), payload in vec(any::<u8>(), 0..1473)) {
            let frame = Frame { from, to, payload: &payload };
            let mut bytes = reference(&frame);
            let headers = frame.headers();
            prop_assert_eq!(bytemuck::bytes_of(&headers), &bytes[..42]);
            prop_assert_eq!(Frame::parse(&bytes[..bytes.len() - 1]), None);
            bytes.extend([0; 18]);
            prop_assert_eq!(Frame::parse(&bytes), Some(frame));
        }

        #[test]
        fn damage_never_panics_or_passes_a_bad_ip_header(
            from in station(),
            to in station(),
            damage in vec((0..42usize, any::<u8>()), 1..4),
            len in 0..80usize,
        ) {
            let mut bytes = reference(&Frame { from, to, payload: &[1; 10] });
            damage.into_iter().for_each(|(at, value)| bytes[at] = value);
            bytes.truncate(len);
            if Frame::parse(&bytes).is_some() {
                let ip = Ipv4HeaderSlice::from_slice(&bytes[14..]).unwrap().to_header();
                prop_assert_eq!(ip.header_checksum % 0xffff, ip.calc_header_checksum() % 0xffff);
            }
        }
    }

    #[test]
    fn the_udp_checksum_is_right_for_short_payloads_and_is_never_zero() {
        let [from, to] = [1, 2].map(|host| Station::new([2; 6], [10, 0, 0, host], [1, 1]));
        let short = (0..24).map(|len| vec![0xff; len]);
        for payload in short.chain((0..=u16::MAX).map(|it| it.to_le_bytes().into())) {
            let frame = Frame { from, to, payload: &payload };
            assert_eq!(frame.headers().udp_checksum, reference(&frame)[40..42]);
            assert_ne!(frame.headers().udp_checksum, [0, 0]);
        }
    }

    #[test]
    fn a_sender_that_cannot_be_answered_is_refused() {
        let to = Station::new([2; 6], [10, 0, 0, 1], [1, 1]);
        for ip in [[0; 4], [127, 0, 0, 1], [224, 0, 0, 1], [255; 4]] {
            let from = Station::new([2; 6], ip, [1, 1]);
            assert_eq!(Frame::parse(&reference(&Frame { from, to, payload: b"hi" })), None);
        }
    }
}
