//! One AF_XDP socket on one queue of an interface: its frames and its four rings.
//!
//! The `xdp` crate's calls are unsafe because a packet must not outlive its memory. No packet
//! leaves this file, and the memory is the last field to be dropped.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use xdp::nic::NicIndex;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{SocketError, XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{CompletionRing, FillRing, RingConfigBuilder, RxRing, TxRing, Umem};

use crate::BATCH;

const PREFETCH_BYTES: usize = 128;

pub(crate) struct Xsk {
    socket: XdpSocket,
    fill: FillRing,
    rx: RxRing,
    tx: TxRing,
    completion: CompletionRing,
    arrived: HeapSlab,
    visited: Vec<xdp::Packet>,
    outgoing: HeapSlab,
    /// The transmit ring may hold frames that the kernel has yet to look at.
    needs_kick: bool,
    frames: Umem,
}

// SAFETY: the raw pointers inside all point into mappings that this value owns, and that belong to
// no particular thread.
unsafe impl Send for Xsk {}

impl Xsk {
    /// Both counts must be powers of two. Uses zero-copy mode if the driver has it.
    pub fn bind(interface: u32, queue: u32, rx_frames: u32, tx_frames: u32) -> io::Result<Self> {
        let frame_count = rx_frames + tx_frames;
        let layout =
            UmemCfgBuilder { frame_size: FrameSize::TwoK, frame_count, ..Default::default() };
        let mut frames = Umem::map(layout.build().map_err(io::Error::other)?)?;
        let sizes = RingConfigBuilder {
            rx_count: rx_frames,
            // The kernel shows us a frame before it frees that frame's place in the fill ring.
            // Without spare places, a refill in between would fail and lose the frames for good.
            fill_count: 2 * rx_frames,
            tx_count: tx_frames,
            completion_count: tx_frames,
        };
        let mut builder = XdpSocketBuilder::new().map_err(cause)?;
        let (rings, flags) = builder
            .build_rings(&frames, sizes.build().map_err(io::Error::other)?)
            .map_err(cause)?;
        let (Some(rx), Some(tx)) = (rings.rx_ring, rings.tx_ring) else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        let mut fill = rings.fill_ring;
        // SAFETY: the frames outlive the socket and the rings.
        unsafe { fill.enqueue(&mut frames, rx_frames as usize) };
        Ok(Self {
            socket: builder.bind(NicIndex::new(interface), queue, flags).map_err(cause)?,
            fill,
            rx,
            tx,
            completion: rings.completion_ring,
            arrived: HeapSlab::with_capacity(BATCH),
            visited: Vec::with_capacity(BATCH),
            outgoing: HeapSlab::with_capacity(BATCH),
            needs_kick: false,
            frames,
        })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        // SAFETY: the socket stays open for as long as `self` is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.socket.raw_fd()) }
    }

    /// Frames that the kernel dropped for want of room.
    pub fn receive_drops(&self) -> u64 {
        self.socket.statistics().map_or(0, |counts| counts.rx_dropped + counts.rx_ring_full)
    }

    /// Shows `visit` up to `limit` waiting frames, then gives them back to the kernel.
    pub fn receive(&mut self, limit: usize, mut visit: impl FnMut(&[u8])) {
        // SAFETY: the packets stay in `self`, and are freed below.
        let count =
            unsafe { self.rx.recv(&self.frames, &mut Window { slab: &mut self.arrived, limit }) };
        while let Some(packet) = self.arrived.pop_back() {
            visit(&packet);
            self.visited.push(packet);
        }
        // The last to be freed is the first to be filled. So the frames stay in order of address
        // for ever, and the kernel's walk through them can be foreseen.
        self.visited.drain(..).rev().for_each(|packet| self.frames.free_packet(packet));
        // SAFETY: the frames outlive the socket and the rings.
        unsafe { self.fill.enqueue(&mut self.frames, count) };
    }

    /// Queues one frame. Returns `false` if there is no room for it.
    pub fn push(&mut self, headers: &[u8], payload: &[u8]) -> bool {
        if self.is_full() {
            return false;
        }
        if self.frames.allocatable() == 0 {
            self.reclaim();
        }
        // SAFETY: the packet goes to `self.outgoing`, or straight back.
        let Some(mut packet) = (unsafe { self.frames.alloc() }) else { return false };
        if packet.append(headers).and_then(|()| packet.append(payload)).is_err() {
            self.frames.free_packet(packet);
            return false;
        }
        self.outgoing.push_front(packet).is_none()
    }

    pub fn is_full(&self) -> bool {
        self.outgoing.available() == 0
    }

    /// Sends what is queued, and returns how many frames the driver refused.
    pub fn flush(&mut self) -> u64 {
        // SAFETY: the packets came from `self.frames`, which outlives the ring.
        self.needs_kick |= unsafe { self.tx.send(&mut self.outgoing) } > 0;
        if !self.needs_kick {
            return 0;
        }
        let mut refused = 0;
        // In copy mode one call sends 32 frames at most, and stops at a frame that is refused.
        for _ in 0..BATCH {
            match send(self.descriptor(), &[], SendFlags::DONTWAIT) {
                Ok(_) => {
                    self.needs_kick = false;
                    break;
                }
                Err(Errno::AGAIN) => {}
                Err(Errno::BUSY) => refused += 1,
                // The interface is down or gone. Once the ring is full, `push` reports the losses.
                Err(_) => break,
            }
        }
        self.reclaim();
        refused
    }

    fn reclaim(&mut self) {
        let every_frame = self.frames.capacity();
        self.completion.dequeue(&mut self.frames, every_frame);
    }
}

/// A slab that takes only `limit` packets.
struct Window<'a> {
    slab: &'a mut HeapSlab,
    limit: usize,
}

impl Slab for Window<'_> {
    fn available(&self) -> usize {
        self.slab.available().min(self.limit)
    }

    fn len(&self) -> usize {
        self.slab.len()
    }

    fn is_empty(&self) -> bool {
        self.slab.is_empty()
    }

    fn push_front(&mut self, packet: xdp::Packet) -> Option<xdp::Packet> {
        // Another core wrote it. Asking for the whole batch now lets the misses overlap.
        surefoot_game::prefetch(&packet[..packet.len().min(PREFETCH_BYTES)]);
        self.slab.push_front(packet)
    }

    fn pop_back(&mut self) -> Option<xdp::Packet> {
        self.slab.pop_back()
    }
}

fn cause(error: SocketError) -> io::Error {
    match error {
        SocketError::SocketCreation(inner)
        | SocketError::Bind(inner)
        | SocketError::SetSockOpt { inner, .. }
        | SocketError::GetSockOpt { inner, .. }
        | SocketError::RingMap { inner, .. } => inner,
    }
}
