//! The few questions that we ask the kernel about its interfaces, routes and neighbours, for IPv4.
//!
//! A message is a header, a fixed part that depends on its kind, and attributes. See `rtnetlink(7)`.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;
use std::time::Duration;

use bytemuck::{Pod, pod_read_unaligned};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::Mac;

const HEADER_BYTES: usize = 16;
/// The kernel fills no more than 32 KiB at a time.
const BUFFER_BYTES: usize = 64 << 10;
const INET: u8 = libc::AF_INET as u8;
const DUMP: i32 = libc::NLM_F_DUMP;
/// The attribute with a route's, a rule's or a neighbour's destination.
const DESTINATION: u16 = 1;

pub(super) struct Netlink {
    socket: OwnedFd,
    sequence: u32,
    buffer: Vec<u8>,
}

pub(super) struct Link {
    pub index: u32,
    pub name: String,
    pub has_carrier: bool,
    /// The bond or bridge of which it is a member.
    pub master: Option<u32>,
}

/// How the kernel would send a plain IPv4 packet to one host.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub interface: u32,
    pub gateway: Option<Ipv4Addr>,
}

#[derive(Clone, Copy)]
pub(super) struct Neighbour {
    pub mac: Mac,
    /// The kernel will not check it again until something is sent to it.
    pub is_stale: bool,
}

impl Netlink {
    pub fn open() -> io::Result<Netlink> {
        Ok(Netlink { socket: open_socket(0)?, sequence: 0, buffer: vec![0; BUFFER_BYTES] })
    }

    pub fn links(&mut self) -> io::Result<Vec<Link>> {
        self.ask((libc::RTM_GETLINK, DUMP), [0; 16], &[], |fixed, attributes| {
            let name = attribute(attributes, libc::IFLA_IFNAME)?.strip_suffix(&[0])?;
            Some(Link {
                index: field(fixed, 4)?,
                name: String::from_utf8_lossy(name).into(),
                has_carrier: field::<i32>(fixed, 8)? & libc::IFF_LOWER_UP != 0,
                master: value(attributes, libc::IFLA_MASTER),
            })
        })
    }

    pub fn addresses(&mut self, interface: u32) -> io::Result<Vec<Ipv4Addr>> {
        self.ask((libc::RTM_GETADDR, DUMP), ipv4::<8>(), &[], |fixed, attributes| {
            address(attributes, libc::IFA_LOCAL).filter(|_| field(fixed, 4) == Some(interface))
        })
    }

    /// The destination of every rule, and of every route in any table: its first address and its bits.
    pub fn prefixes(&mut self) -> io::Result<Vec<(Ipv4Addr, u8)>> {
        let prefix = |fixed: &[u8], attributes: &[u8]| {
            let is_cached = field::<u32>(fixed, 8)? & libc::RTM_F_CLONED != 0;
            Some((address(attributes, DESTINATION).filter(|_| !is_cached)?, fixed[1]))
        };
        let mut all = self.ask((libc::RTM_GETROUTE, DUMP), ipv4::<12>(), &[], prefix)?;
        // A kernel may be built without rules.
        let rules = self.ask((libc::RTM_GETRULE, DUMP), ipv4::<12>(), &[], prefix);
        all.extend(rules.unwrap_or_default());
        Ok(all)
    }

    /// `None` if there is none, or it is for this host, or it needs a tunnel or an IPv6 gateway.
    pub fn route(&mut self, from: Ipv4Addr, to: Ipv4Addr) -> Option<Route> {
        const VIA: u16 = 18;
        const ENCAPSULATION: u16 = 22;
        let mut fixed = ipv4::<12>();
        fixed[1..3].fill(32);
        let ends = [(DESTINATION, to), (libc::RTA_SRC, from)];
        let found = self.ask((libc::RTM_GETROUTE, 0), fixed, &ends, |fixed, attributes| {
            let is_plain = fixed[7] == libc::RTN_UNICAST
                && [VIA, ENCAPSULATION].iter().all(|it| attribute(attributes, *it).is_none());
            let interface = value(attributes, libc::RTA_OIF).filter(|_| is_plain)?;
            Some(Route { interface, gateway: address(attributes, libc::RTA_GATEWAY) })
        });
        found.ok()?.pop()
    }

    /// Those whose Ethernet addresses are known.
    pub fn neighbours(&mut self, interface: u32) -> io::Result<BTreeMap<Ipv4Addr, Neighbour>> {
        let all = self.ask((libc::RTM_GETNEIGH, DUMP), ipv4::<12>(), &[], |fixed, attributes| {
            let is_ours = field(fixed, 4) == Some(interface);
            let mac = value(attributes, libc::NDA_LLADDR).filter(|_| is_ours)?;
            let is_stale = field(fixed, 8) == Some(libc::NUD_STALE);
            Some((address(attributes, DESTINATION)?, Neighbour { mac, is_stale }))
        });
        all.map(BTreeMap::from_iter)
    }

    /// Has the kernel find or check a neighbour, as if it had a packet for it. This would make a
    /// permanent entry an ordinary one.
    pub fn resolve(&mut self, interface: u32, neighbour: Ipv4Addr) -> io::Result<()> {
        let mut fixed = ipv4::<12>();
        fixed[4..8].copy_from_slice(&interface.to_ne_bytes());
        fixed[10] = libc::NTF_USE;
        let request = (libc::RTM_NEWNEIGH, libc::NLM_F_CREATE);
        self.ask(request, fixed, &[(DESTINATION, neighbour)], |_, _| Some(())).map(drop)
    }

    /// Returns what `read` makes of each answer's fixed part and attributes.
    fn ask<T, const N: usize>(
        &mut self,
        (kind, flags): (u16, i32),
        fixed: [u8; N],
        addresses: &[(u16, Ipv4Addr)],
        read: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        self.sequence = self.sequence.wrapping_add(1);
        let flags = (flags | libc::NLM_F_REQUEST | libc::NLM_F_ACK) as u16;
        let len = (HEADER_BYTES + N + 8 * addresses.len()) as u32;
        let header = [len, bytemuck::cast([kind, flags]), self.sequence, 0];
        let mut request = [bytemuck::bytes_of(&header), &fixed].concat();
        for (kind, address) in addresses {
            request.extend([bytemuck::cast([8, *kind]), address.octets()].as_flattened());
        }
        retry_on_intr(|| net::send(&self.socket, &request, SendFlags::empty()))?;
        let mut found = Vec::new();
        loop {
            // The kernel answers within our calls, so there is never anything to wait for.
            let receive = || net::recv(&self.socket, &mut self.buffer[..], RecvFlags::DONTWAIT);
            let (len, _) = retry_on_intr(receive)?;
            let messages = records(&self.buffer[..len], HEADER_BYTES, |it| field(it, 0));
            for (header, body) in messages.filter(|(it, _)| field(it, 8) == Some(self.sequence)) {
                match field::<u16>(header, 4).map(i32::from) {
                    Some(libc::NLMSG_DONE | libc::NLMSG_ERROR) => {
                        return match field::<i32>(body, 0).unwrap_or(0) {
                            0.. => Ok(found),
                            error => Err(io::Error::from_raw_os_error(-error)),
                        };
                    }
                    _ => found.extend(body.split_at_checked(N).and_then(|it| read(it.0, it.1))),
                }
            }
        }
    }
}

/// Hears that an interface, an address, a route, a rule or a neighbour has changed.
pub(super) struct Changes(OwnedFd);

impl Changes {
    pub fn open() -> io::Result<Changes> {
        let ipv4 = libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV4_RULE;
        open_socket((libc::RTMGRP_LINK | libc::RTMGRP_NEIGH | ipv4) as u32).map(Changes)
    }

    /// Returns whether there has been any since the last call. It waits for one, up to `timeout`.
    pub fn wait(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        _ = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], timeout.as_ref());
        let next = || net::recv(&self.0, &mut [0; 1], RecvFlags::DONTWAIT);
        // That error says that some were missed.
        let is_news = |_: &u32| matches!(next(), Ok(_) | Err(Errno::NOBUFS));
        (0..1_000).take_while(is_news).count() > 0
    }
}

fn open_socket(groups: u32) -> io::Result<OwnedFd> {
    let family = AddressFamily::NETLINK;
    let socket = net::socket_with(family, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
    net::bind(&socket, &SocketAddrNetlink::new(0, groups))?;
    Ok(socket)
}

/// A fixed part that names only the family.
fn ipv4<const N: usize>() -> [u8; N] {
    std::array::from_fn(|at| if at == 0 { INET } else { 0 })
}

/// The headers and bodies of messages or attributes. Each header has the length of both.
fn records(
    mut rest: &[u8],
    header_bytes: usize,
    len: impl Fn(&[u8]) -> Option<u32>,
) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let whole = rest.get(..len(rest)? as usize)?;
        rest = rest.get(whole.len().next_multiple_of(4)..).unwrap_or_default();
        whole.split_at_checked(header_bytes)
    })
}

fn attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    let mut all = records(attributes, 4, |it| field::<u16>(it, 0).map(u32::from));
    let kind_of = |header| field::<u16>(header, 2).map(|it| it & libc::NLA_TYPE_MASK as u16);
    all.find(|(header, _)| kind_of(header) == Some(kind)).map(|(_, body)| body)
}

fn value<T: Pod>(attributes: &[u8], kind: u16) -> Option<T> {
    bytemuck::try_pod_read_unaligned(attribute(attributes, kind)?).ok()
}

fn address(attributes: &[u8], kind: u16) -> Option<Ipv4Addr> {
    value::<[u8; 4]>(attributes, kind).map(Ipv4Addr::from)
}

fn field<T: Pod>(bytes: &[u8], at: usize) -> Option<T> {
    bytes.get(at..at + size_of::<T>()).map(pod_read_unaligned)
}
