//! One worker's port: its share of an interface's queues, and with AF_XDP a kernel socket for the rest.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use super::frame::{Frame, Station};
use super::hops::{Hop, Hops};
use super::queues::Queues;
use super::routes::{Routes, Way};
use super::tray::Tray;
use crate::inbox::Label;
use crate::{
    BATCH, Counters, DEFAULT_DATAGRAM_BYTES, Endpoint, Inbox, LinkState, SocketOptions, UdpEndpoint,
};

struct Interface {
    queues: Arc<Queues>,
    /// This reader's copy, and its version.
    routes: (u64, Arc<Routes>),
    /// One for each queue that it may send on.
    outgoing: Vec<Tray>,
    /// Whether the kernel has yet to look at some of the frames that it was given.
    needs_kick: bool,
}

/// One queue of one interface, with the frames that have been collected from it.
struct Lane {
    interface: u16,
    queue: usize,
    collected: Tray,
}

/// An [`Endpoint`] that reads and writes Ethernet frames, and so bypasses the kernel's IP stack. See
/// [`XdpInterface`](crate::XdpInterface) and [`MemifInterface`](crate::MemifInterface).
pub struct FrameEndpoint {
    address: SocketAddrV4,
    /// Its number among the readers of each interface.
    reader: usize,
    report_destination: bool,
    interfaces: Vec<Interface>,
    lanes: Vec<Lane>,
    /// Which lane to read next; one past the last is the kernel socket. Going round starves none.
    turn: usize,
    hops: Hops,
    /// On memif the kernel has neither our address nor a way to the peers.
    kernel: Option<UdpEndpoint>,
    /// The lanes' share. The kernel socket keeps its own.
    counters: Counters,
}

impl FrameEndpoint {
    /// Listens `reader` ports after `first`, which must be the first port of all these interfaces.
    pub fn open(
        (first, reader): (SocketAddrV4, u16),
        interfaces: &[Arc<Queues>],
        hops: Hops,
        options: SocketOptions,
    ) -> io::Result<Self> {
        let address = SocketAddrV4::new(*first.ip(), first.port() + reader);
        let has_kernel = interfaces.iter().any(|it| it.host().is_none());
        let lanes = interfaces.iter().zip(0..).flat_map(|(queues, interface)| {
            (0..queues.read()).map(move |queue| Lane {
                interface,
                queue,
                collected: Tray::default(),
            })
        });
        let interface = |queues: Arc<Queues>| {
            let outgoing = (0..queues.ways_out()).map(|_| Tray::default()).collect();
            Interface { queues, routes: Default::default(), outgoing, needs_kick: false }
        };
        Ok(Self {
            address,
            reader: reader.into(),
            report_destination: options.report_destination,
            lanes: lanes.collect(),
            interfaces: interfaces.iter().cloned().map(interface).collect(),
            turn: 0,
            hops,
            kernel: has_kernel.then(|| UdpEndpoint::bind(address.into(), options)).transpose()?,
            counters: Counters::default(),
        })
    }

    /// See [`UdpEndpoint::serve_at`]. This is for the kernel socket: a lane answers from the first address that was asked.
    pub fn serve_at(&mut self, advertised: &[SocketAddr]) -> io::Result<()> {
        self.kernel.as_mut().map_or(Ok(()), |it| it.serve_at(advertised))
    }

    fn receive_lane(&mut self, lane: usize, inbox: &mut Inbox) -> usize {
        let Self { lanes, hops, counters, report_destination, .. } = self;
        let &mut Lane { interface, queue, ref mut collected } = &mut lanes[lane];
        let queues = &self.interfaces[usize::from(interface)].queues;
        let (before, mut may_have_more) = (counters.received, true);
        // Frames that are dropped take no room, and a flood of them must not keep this reader here.
        for _ in 0..=inbox.room_for_frames().div_ceil(BATCH) {
            let room = inbox.room_for_frames().min(BATCH);
            if room == 0 || collected.len() == 0 && !may_have_more {
                break;
            } else if collected.len() == 0 {
                collected.clear();
                queues.collect(self.reader, queue, collected);
                may_have_more = collected.len() >= BATCH;
            }
            collected.take(room).for_each(|bytes| {
                let Some(Frame { from, to, payload }) = Frame::parse(bytes) else {
                    counters.malformed += 1;
                    return;
                };
                if payload.len() > inbox.max_datagram_bytes() {
                    counters.truncated += 1;
                    return;
                }
                let our_ip = *to.address.ip();
                let hop = Hop { interface, our_mac: to.mac, next_mac: from.mac, our_ip };
                let label = Label {
                    from: from.address,
                    to: our_ip,
                    len: payload.len() as u16,
                    reports_to: *report_destination,
                    is_to_other_address: hops.hear(from.address, hop).is_some(),
                };
                inbox.pack(label, payload);
                counters.received += 1;
                counters.received_bytes += payload.len() as u64;
            });
        }
        (counters.received - before) as usize
    }

    /// Returns `false` if this datagram is one for the kernel.
    #[inline(always)]
    fn send_directly(&mut self, from: Option<Ipv4Addr>, to: SocketAddr, payload: &[u8]) -> bool {
        let (SocketAddr::V4(to), ..=DEFAULT_DATAGRAM_BYTES) = (to, payload.len()) else {
            return false;
        };
        // Combinators here were not inlined, and the hop then went through memory in pieces.
        let hop = if let Some(interface) = self.interfaces.first()
            && let Some(host) = interface.queues.host()
            && let Some(gateway) = host.hop()
        {
            gateway
        } else {
            let Some(hop) = self.hops.get(to) else { return false };
            hop
        };
        let interface = &mut self.interfaces[usize::from(hop.interface)];
        let next_mac = match interface.routes.1.way_to(*to.ip()) {
            Way::Via(mac) => mac,
            Way::Back => hop.next_mac,
            Way::Kernel => return false,
        };
        let from = Station {
            mac: hop.our_mac,
            address: SocketAddrV4::new(from.unwrap_or(hop.our_ip), self.address.port()),
        };
        let headers = Frame { from, to: Station { mac: next_mac, address: to }, payload }.headers();
        let way = way_by_hash(from.address, to, interface.outgoing.len());
        interface.outgoing[way].push(bytemuck::bytes_of(&headers), payload);
        self.counters.sent += 1;
        self.counters.sent_bytes += payload.len() as u64;
        if interface.outgoing[way].len() == BATCH {
            interface.flush((self.reader, way), &mut self.counters);
        }
        true
    }

    fn send_slowly(&mut self, send: impl FnOnce(&mut UdpEndpoint)) {
        match &mut self.kernel {
            Some(kernel) => send(kernel),
            None => self.counters.send_errors += 1,
        }
    }
}

/// One of so many, and always the same for one flow.
#[inline(always)]
fn way_by_hash(from: SocketAddrV4, to: SocketAddrV4, ways: usize) -> usize {
    let ports = u64::from(from.port()) << 16 | u64::from(to.port());
    let flow = ports << 32 | u64::from(from.ip().to_bits() ^ to.ip().to_bits());
    let hash = flow.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    ((hash * ways as u64) >> 32) as usize
}

impl Interface {
    fn flush(&mut self, (reader, way): (usize, usize), counters: &mut Counters) {
        if self.outgoing[way].len() > 0 || self.needs_kick {
            let lost;
            (lost, self.needs_kick) = self.queues.send((reader, way), &mut self.outgoing[way]);
            counters.sent = counters.sent.saturating_sub(lost);
            counters.send_errors += lost;
        }
    }
}

impl Endpoint for FrameEndpoint {
    fn local_addr(&self) -> SocketAddr {
        self.address.into()
    }

    fn receive(&mut self, inbox: &mut Inbox) -> usize {
        inbox.clear();
        for Interface { queues, routes, .. } in &mut self.interfaces {
            queues.begin_round(self.reader);
            queues.refresh(routes);
        }
        let (mut count, kernels_turn) = (0, self.lanes.len());
        for _ in 0..=kernels_turn {
            let turn = self.turn;
            self.turn = if turn == kernels_turn { 0 } else { turn + 1 };
            if turn < kernels_turn {
                count += self.receive_lane(turn, inbox);
            } else if let Some(kernel) = &mut self.kernel {
                count += kernel.receive_more(inbox, |peer| self.hops.forget(peer));
            }
            if inbox.is_full() {
                break;
            }
        }
        if inbox.is_full() || self.lanes.iter().any(|lane| lane.collected.len() > 0) {
            self.interfaces.iter().for_each(|it| it.queues.remind(self.reader));
        }
        count
    }

    fn send(&mut self, to: SocketAddr, bytes: &[u8]) {
        if !self.send_directly(None, to, bytes) {
            self.send_slowly(|kernel| kernel.send(to, bytes));
        }
    }

    fn send_from(&mut self, from: IpAddr, to: SocketAddr, bytes: &[u8]) {
        if !matches!(from, IpAddr::V4(from) if self.send_directly(Some(from), to, bytes)) {
            self.send_slowly(|kernel| kernel.send_from(from, to, bytes));
        }
    }

    fn answer_from(&mut self, from: IpAddr, peer: SocketAddr) {
        self.kernel.iter_mut().for_each(|it| it.answer_from(from, peer));
        if let (IpAddr::V4(our_ip), SocketAddr::V4(peer)) = (from, peer)
            && let Some(hop) = self.hops.get(peer)
        {
            self.hops.learn(peer, Hop { our_ip, ..hop });
        }
    }

    fn flush(&mut self) {
        for interface in &mut self.interfaces {
            for way in 0..interface.outgoing.len() {
                interface.flush((self.reader, way), &mut self.counters);
            }
        }
        self.kernel.iter_mut().for_each(Endpoint::flush);
    }

    fn link(&self) -> Option<LinkState> {
        self.interfaces.iter().filter_map(|it| it.queues.link()).max()
    }

    fn counters(&self) -> Counters {
        let kernel = self.kernel.as_ref().map(Endpoint::counters).unwrap_or_default();
        let own = Counters {
            wrong_queue: kernel.received,
            sent_through_kernel: kernel.sent,
            ..self.counters
        };
        self.interfaces.iter().fold(own + kernel, |sum, it| sum + it.queues.counters(self.reader))
    }

    fn descriptors(&self) -> Vec<BorrowedFd<'_>> {
        let queues = self.interfaces.iter().flat_map(|it| it.queues.prepare_to_wait(self.reader));
        queues.chain(self.kernel.iter().flat_map(Endpoint::descriptors)).collect()
    }
}
