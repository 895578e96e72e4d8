//! The kernel's layouts for a peer's address and for control messages, kept as plain bytes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, pod_read_unaligned};

/// A `sockaddr_in6`, or a `sockaddr_in` with room to spare.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct PeerAddress {
    family: u16,
    port: [u8; 2],
    /// The flow label, for IPv6.
    ipv4: [u8; 4],
    ipv6: [u8; 16],
    scope: u32,
}

impl PeerAddress {
    pub fn new(address: SocketAddr) -> Self {
        let base = Self { port: address.port().to_be_bytes(), ..Self::default() };
        match address {
            SocketAddr::V4(v4) => {
                Self { family: libc::AF_INET as u16, ipv4: v4.ip().octets(), ..base }
            }
            SocketAddr::V6(v6) => Self {
                family: libc::AF_INET6 as u16,
                ipv6: v6.ip().octets(),
                scope: v6.scope_id(),
                ..base
            },
        }
    }

    pub fn get(&self) -> SocketAddr {
        let port = u16::from_be_bytes(self.port);
        if self.family == libc::AF_INET as u16 {
            return (self.ipv4, port).into();
        }
        match Ipv6Addr::from(self.ipv6).to_canonical() {
            IpAddr::V4(ip) => (ip, port).into(),
            IpAddr::V6(ip) => SocketAddrV6::new(ip, port, 0, self.scope).into(),
        }
    }
}

/// A `cmsghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    len: usize,
    level: i32,
    kind: i32,
}

/// Room for three control messages: our own address, the length of each datagram in a run, and the
/// date of arrival.
#[derive(Clone, Copy, Default)]
pub(super) struct Control {
    pub words: [u64; 12],
    /// How many of their bytes are in use.
    pub len: usize,
}

impl Control {
    pub fn add_source(&mut self, source: IpAddr) {
        match source {
            // The interface, the source and the destination.
            IpAddr::V4(ip) => {
                let info = [[0; 4], ip.octets(), [0; 4]];
                self.add(libc::IPPROTO_IP, libc::IP_PKTINFO, info.as_flattened());
            }
            // The address and the interface.
            IpAddr::V6(ip) => {
                let mut info = [0; size_of::<libc::in6_pktinfo>()];
                info[..16].copy_from_slice(&ip.octets());
                self.add(libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, &info);
            }
        }
    }

    pub fn add_segment_bytes(&mut self, bytes: u16) {
        self.add(libc::SOL_UDP, libc::UDP_SEGMENT, &bytes.to_ne_bytes());
    }

    #[inline]
    fn add(&mut self, level: i32, kind: i32, data: &[u8]) {
        let len = size_of::<Header>() + data.len();
        let message = &mut bytes_of_mut(&mut self.words)[self.len..][..len];
        message[..size_of::<Header>()].copy_from_slice(bytes_of(&Header { len, level, kind }));
        message[size_of::<Header>()..].copy_from_slice(data);
        self.len += len.next_multiple_of(size_of::<usize>());
    }

    /// The data of the message of that level and kind.
    #[inline]
    fn find<const N: usize>(&self, wanted: (i32, i32)) -> Option<[u8; N]> {
        let mut rest = bytes_of(&self.words).get(..self.len)?;
        loop {
            let Header { len, level, kind } = pod_read_unaligned(rest.get(..size_of::<Header>())?);
            let data = rest.get(size_of::<Header>()..len)?;
            if (level, kind) == wanted {
                return data.first_chunk().copied();
            }
            rest = rest.get(len.next_multiple_of(size_of::<usize>())..)?;
        }
    }

    #[inline]
    pub fn destination(&self) -> Option<IpAddr> {
        if let Some([.., a, b, c, d]) = self.find::<12>((libc::IPPROTO_IP, libc::IP_PKTINFO)) {
            return Some(Ipv4Addr::new(a, b, c, d).into());
        }
        let octets = self.find::<16>((libc::IPPROTO_IPV6, libc::IPV6_PKTINFO))?;
        Some(Ipv6Addr::from(octets).to_canonical())
    }

    /// The date at which the kernel took the datagram in, as the time since 1970.
    #[inline]
    pub fn date(&self) -> Option<Duration> {
        let timeval = self.find::<16>((libc::SOL_SOCKET, libc::SCM_TIMESTAMP))?;
        let [seconds, micros]: [u64; 2] = pod_read_unaligned(&timeval);
        Some(Duration::from_secs(seconds) + Duration::from_micros(micros))
    }

    /// The length of each datagram but the last, if several have come as one.
    #[inline]
    pub fn segment_bytes(&self) -> Option<usize> {
        self.find((libc::SOL_UDP, libc::UDP_GRO)).map(|bytes| u32::from_ne_bytes(bytes) as usize)
    }
}
