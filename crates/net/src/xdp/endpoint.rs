//! One worker's port: an AF_XDP socket on each of its queues, and a kernel socket for the rest.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use super::frame::{Frame, Station};
use super::hops::{Hop, Hops};
use super::{Redirect, XdpError};
use crate::inbox::Envelope;
use crate::sys::Xsk;
use crate::{Counters, DEFAULT_DATAGRAM_BYTES, Endpoint, Inbox, SocketOptions, UdpEndpoint};

/// Frames of 2 KiB, divided among an endpoint's queues.
const TX_FRAMES: usize = 2048;
const LEAST_RX_FRAMES_PER_LANE: usize = 256;
const LEAST_TX_FRAMES_PER_LANE: usize = 128;

/// One queue of one interface.
struct Lane {
    xsk: Xsk,
    _redirect: Arc<Redirect>,
}

/// An [`Endpoint`] that bypasses the kernel's IP stack where it can. See [`XdpInterface`](super::XdpInterface).
pub struct XdpEndpoint {
    port: u16,
    report_destination: bool,
    lanes: Vec<Lane>,
    /// Which lane to read next; one past the last is the kernel socket. Going round starves none.
    turn: usize,
    hops: Hops,
    kernel: UdpEndpoint,
    /// The lanes' share. The kernel socket keeps its own.
    counters: Counters,
}

impl XdpEndpoint {
    /// Listens at `address`, on these queues of these interfaces.
    pub fn open(
        address: SocketAddrV4,
        queues: Vec<(Arc<Redirect>, u32)>,
        hops: Hops,
        options: SocketOptions,
    ) -> Result<Self, XdpError> {
        let kernel = UdpEndpoint::bind(address.into(), options)
            .map_err(XdpError::at("open a kernel socket"))?;
        let share =
            |total: usize, least| (total / queues.len()).max(least).next_power_of_two() as u32;
        let rx_frames = share(options.xdp_frames, LEAST_RX_FRAMES_PER_LANE);
        let tx_frames = share(TX_FRAMES, LEAST_TX_FRAMES_PER_LANE);
        let lanes = queues.into_iter().map(|(redirect, queue)| {
            Ok(Lane {
                xsk: redirect.open(queue, address.port(), rx_frames, tx_frames)?,
                _redirect: redirect,
            })
        });
        Ok(Self {
            port: address.port(),
            report_destination: options.report_destination,
            lanes: lanes.collect::<Result<_, XdpError>>()?,
            turn: 0,
            hops,
            kernel,
            counters: Counters::default(),
        })
    }

    /// See [`UdpEndpoint::serve_at`]. This is for the kernel socket: the lanes always answer so.
    pub fn serve_at(&mut self, advertised: &[SocketAddr]) -> std::io::Result<()> {
        self.kernel.serve_at(advertised)
    }

    fn receive_lane(&mut self, lane: usize, inbox: &mut Inbox) -> usize {
        let Self { lanes, hops, counters, report_destination, .. } = self;
        let before = counters.received;
        lanes[lane].xsk.receive(inbox.room(), |bytes| {
            let Some(Frame { from, to, payload }) = Frame::parse(bytes) else {
                counters.malformed += 1;
                return;
            };
            let Some(slot) = inbox.next_slot().get_mut(..payload.len()) else {
                counters.truncated += 1;
                return;
            };
            slot.copy_from_slice(payload);
            let our_ip = *to.address.ip();
            hops.learn(
                from.address,
                Hop { lane: lane as u16, our_mac: to.mac, next_mac: from.mac, our_ip },
            );
            let to = report_destination.then_some(our_ip.into());
            inbox.push(Some(Envelope { from: from.address.into(), to, len: payload.len() }));
            counters.received += 1;
            counters.received_bytes += payload.len() as u64;
        });
        (counters.received - before) as usize
    }

    /// Returns `false` if this datagram is one for the kernel.
    fn send_directly(&mut self, from: Option<Ipv4Addr>, to: SocketAddr, payload: &[u8]) -> bool {
        let (SocketAddr::V4(to), ..=DEFAULT_DATAGRAM_BYTES) = (to, payload.len()) else {
            return false;
        };
        let Some(hop) = self.hops.get(to) else { return false };
        let from = Station {
            mac: hop.our_mac,
            address: SocketAddrV4::new(from.unwrap_or(hop.our_ip), self.port),
        };
        let headers =
            Frame { from, to: Station { mac: hop.next_mac, address: to }, payload }.headers();
        let xsk = &mut self.lanes[usize::from(hop.lane)].xsk;
        if xsk.push(bytemuck::bytes_of(&headers), payload) {
            self.counters.sent += 1;
            self.counters.sent_bytes += payload.len() as u64;
        } else {
            self.counters.send_errors += 1;
        }
        if xsk.is_full() {
            flush_lane(xsk, &mut self.counters);
        }
        true
    }
}

fn flush_lane(xsk: &mut Xsk, counters: &mut Counters) {
    let refused = xsk.flush();
    counters.sent = counters.sent.saturating_sub(refused);
    counters.send_errors += refused;
}

impl Endpoint for XdpEndpoint {
    fn local_addr(&self) -> SocketAddr {
        self.kernel.local_addr()
    }

    fn receive(&mut self, inbox: &mut Inbox) -> usize {
        inbox.clear();
        let (mut count, kernels_turn) = (0, self.lanes.len());
        for _ in 0..=kernels_turn {
            let turn = self.turn;
            self.turn = if turn == kernels_turn { 0 } else { turn + 1 };
            count += if turn == kernels_turn {
                self.kernel.receive_more(inbox)
            } else {
                self.receive_lane(turn, inbox)
            };
            if inbox.is_full() {
                break;
            }
        }
        count
    }

    fn send(&mut self, to: SocketAddr, bytes: &[u8]) {
        if !self.send_directly(None, to, bytes) {
            self.kernel.send(to, bytes);
        }
    }

    fn send_from(&mut self, from: IpAddr, to: SocketAddr, bytes: &[u8]) {
        if !matches!(from, IpAddr::V4(from) if self.send_directly(Some(from), to, bytes)) {
            self.kernel.send_from(from, to, bytes);
        }
    }

    fn flush(&mut self) {
        self.lanes.iter_mut().for_each(|lane| flush_lane(&mut lane.xsk, &mut self.counters));
        self.kernel.flush();
    }

    fn counters(&self) -> Counters {
        let kernel = self.kernel.counters();
        let own = Counters {
            kernel_drops: self.lanes.iter().map(|lane| lane.xsk.receive_drops()).sum(),
            wrong_queue: kernel.received,
            sent_through_kernel: kernel.sent,
            ..self.counters
        };
        own + kernel
    }

    fn descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.lanes
            .iter()
            .map(|lane| lane.xsk.descriptor())
            .chain(self.kernel.descriptors())
            .collect()
    }
}

impl Drop for XdpEndpoint {
    /// Closing an AF_XDP socket waits for every core to pass a quiet point. Wait for all at once.
    fn drop(&mut self) {
        std::thread::scope(|scope| {
            for lane in self.lanes.drain(..) {
                // If no thread can be had, the lane is dropped here instead.
                let _ = std::thread::Builder::new().spawn_scoped(scope, || drop(lane));
            }
        });
    }
}
