//! An interface's queues, which all the threads that use the interface share.
//!
//! A NIC spreads frames over its queues by a hash that knows nothing of our ports. So every reader
//! reads every queue. Whoever comes first sorts the waiting frames into a tray for each reader, and
//! takes its own. No frame waits for another thread's pass, and a queue needs only one socket.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, Mutex};

use rustix::event::{EventfdFlags, eventfd};

use super::arp::{Arp, Host};
use super::frame::destination;
use super::queue::{Inward, Progress, Queue};
use super::routes::Routes;
use super::tray::Tray;
use crate::memif::ring;
use crate::{BATCH, Counters, LinkState};

/// A tray holds as many frames of this size as its queue does.
const USUAL_FRAME_BYTES: usize = 128;

/// One reader for each of a range of ports. Readers are numbered from 0, by their ports.
pub struct Queues {
    first: SocketAddrV4,
    rx_frames: usize,
    readers: Vec<Reader>,
    queues: Vec<Queue>,
    strays: AtomicU64,
    /// A [`LinkState`], or else no thread watches the link.
    link: AtomicU8,
    routes: Mutex<Arc<Routes>>,
    /// It changes with the routes, so that a reader need not take their lock to look.
    routes_version: AtomicU64,
    /// Dropped after the queues.
    wire: Wire,
}

/// What carries the frames.
pub(crate) enum Wire {
    /// So many of the first queues are `read`. What lands on the others goes to the kernel.
    Xdp { read: usize, _attachment: Box<dyn Send + Sync> },
    /// No kernel is behind it.
    Memif { host: Host, bad_descriptors: Arc<AtomicU64> },
}

/// Aligned so that no two readers share a cache line.
#[repr(align(128))]
struct Reader {
    /// Whether one of its trays may have frames. No queue's socket would wake it for those.
    has_mail: AtomicBool,
    is_waiting: AtomicBool,
    bell: OwnedFd,
    overflows: AtomicU64,
}

impl Queues {
    pub(crate) fn new(
        (first, ports): (SocketAddrV4, u16),
        queues: Vec<Queue>,
        rx_frames: usize,
        wire: Wire,
    ) -> io::Result<Arc<Queues>> {
        let readers = (0..ports).map(|_| Reader::new()).collect::<io::Result<_>>()?;
        let (link, (strays, routes, routes_version)) = (u8::MAX.into(), Default::default());
        Ok(Arc::new(Queues {
            first,
            rx_frames,
            readers,
            queues,
            strays,
            link,
            routes,
            routes_version,
            wire,
        }))
    }

    /// How many of the first queues are read.
    pub(crate) fn read(&self) -> usize {
        if let Wire::Xdp { read, .. } = self.wire { read } else { self.queues.len() }
    }

    /// Who we are, if no kernel speaks for us.
    #[inline(always)]
    pub(crate) fn host(&self) -> Option<&Host> {
        if let Wire::Memif { host, .. } = &self.wire { Some(host) } else { None }
    }

    /// The far end of a memif link stands in for the server's NIC, and spreads frames over every queue
    /// by their hash. Any other sender keeps to one queue.
    #[inline(always)]
    pub(super) fn ways_out(&self) -> usize {
        if self.host().is_some_and(|it| it.gateway().is_none()) { self.queues.len() } else { 1 }
    }

    /// The reader is about to [`collect`](Self::collect) from every queue, or else to [`remind`](Self::remind) itself.
    pub(super) fn begin_round(&self, reader: usize) {
        let Reader { has_mail, is_waiting, .. } = &self.readers[reader];
        is_waiting.store(false, Relaxed);
        has_mail.store(false, SeqCst);
    }

    /// The reader may have frames left, so it must not wait.
    pub(super) fn remind(&self, reader: usize) {
        self.readers[reader].notify();
    }

    /// Swaps the `empty` tray for the reader's frames from one queue: all of them, or else a batch or
    /// more. If another thread is sorting that queue, they are left for the next round.
    pub(super) fn collect(&self, reader: usize, queue: usize, empty: &mut Tray) {
        let Some(mut inward) = self.queues[queue].try_inward() else {
            return self.remind(reader);
        };
        let Inward { inlet, trays, was_read } = &mut *inward;
        *was_read = true;
        inlet.note_awake(reader);
        // A flood for another port must not keep this reader here.
        for _ in 0..self.rx_frames / BATCH {
            if trays[reader].len() >= BATCH
                || inlet.receive(BATCH, |frame| self.sort(frame, trays, Some(reader))) < BATCH
            {
                break;
            }
        }
        std::mem::swap(&mut trays[reader], empty);
    }

    #[inline(always)]
    fn sort(&self, frame: &[u8], trays: &mut [Tray], sorter: Option<usize>) {
        let (ip, first_port) = (self.first.ip(), self.first.port());
        let to = destination(frame).filter(|to| to.ip() == ip || ip.is_unspecified());
        let owner = to.map_or(usize::MAX, |to| to.port().wrapping_sub(first_port).into());
        let Some(tray) = trays.get_mut(owner) else { return self.handle_stray(frame) };
        if sorter != Some(owner) {
            if tray.bytes() >= self.rx_frames * USUAL_FRAME_BYTES {
                self.readers[owner].overflows.fetch_add(1, Relaxed);
                return;
            }
            if tray.len() == 0 {
                self.readers[owner].notify();
            }
        }
        tray.push(&[], frame);
    }

    /// Only memif brings these. AF_XDP's program leaves them to the kernel.
    #[cold]
    fn handle_stray(&self, frame: &[u8]) {
        match self.host().zip(Arp::parse(frame)) {
            Some((host, arp)) => self.send_arp(host.hear(arp)),
            None => _ = self.strays.fetch_add(1, Relaxed),
        }
    }

    fn send_arp(&self, arp: Option<Arp>) {
        arp.inspect(|it| _ = self.queues[0].send([bytemuck::bytes_of(it)].into_iter()));
    }

    /// Empties `frames` into the queue of that way out, or into the reader's own if there is one way.
    /// Returns how many were lost, and whether it must be called again even with none.
    pub(super) fn send(&self, (reader, way): (usize, usize), frames: &mut Tray) -> (u64, bool) {
        let queue = if self.ways_out() == 1 { reader % self.queues.len() } else { way };
        let outcome = self.queues[queue].send(frames.take(usize::MAX));
        frames.clear();
        outcome
    }

    /// The reader's frames that found no room, with its share of those that were never sorted.
    pub(super) fn counters(&self, reader: usize) -> Counters {
        let queues = self.queues.iter().skip(reader).step_by(self.readers.len());
        let unsorted: u64 = queues.map(Queue::receive_drops).sum();
        let kernel_drops = unsorted + self.readers[reader].overflows.load(Relaxed);
        let mut counters = Counters { kernel_drops, link: self.link(), ..Counters::default() };
        if let (0, Wire::Memif { bad_descriptors, .. }) = (reader, &self.wire) {
            counters.strays = self.strays.load(Relaxed);
            counters.bad_descriptors = bad_descriptors.load(Relaxed);
        }
        counters
    }

    /// Replaces a reader's copy of the routes, with its version, if that is out of date.
    #[inline]
    pub(super) fn refresh(&self, copy: &mut (u64, Arc<Routes>)) {
        let version = self.routes_version.load(SeqCst);
        if version != copy.0
            && let Ok(routes) = self.routes.lock()
        {
            *copy = (version, routes.clone());
        }
    }

    /// The reader is about to wait for one of these to become readable.
    pub(super) fn prepare_to_wait(&self, reader: usize) -> impl Iterator<Item = BorrowedFd<'_>> {
        let (queues, me) = (&self.queues[..self.read()], &self.readers[reader]);
        // It fails only if the bell has not rung.
        _ = rustix::io::read(&me.bell, &mut [0; 8]);
        me.is_waiting.store(true, SeqCst);
        if me.has_mail.load(SeqCst) || queues.iter().any(|it| it.prepare_to_wait(reader)) {
            me.ring();
        }
        queues.iter().map(Queue::descriptor).chain([me.bell.as_fd()])
    }
}

/// What a link's own thread does.
impl Queues {
    /// `None` if the link has no such thread, as at a generator's end of AF_XDP.
    pub fn link(&self) -> Option<LinkState> {
        let code = self.link.load(Relaxed);
        LinkState::ALL.into_iter().find(|it| *it as u8 == code)
    }

    pub(crate) fn set_link(&self, to: LinkState) {
        self.link.store(to as u8, Relaxed);
    }

    pub(crate) fn set_routes(&self, fresh: Routes) {
        if let Some(mut routes) = self.routes.lock().ok().filter(|it| ***it != fresh) {
            *routes = Arc::new(fresh);
            self.routes_version.fetch_add(1, SeqCst);
        }
    }

    pub(crate) fn progress(&self, queue: usize) -> Progress {
        self.queues[queue].progress()
    }

    /// Takes a ring each way for each queue.
    pub(crate) fn plug(&self, rings: Vec<(ring::Inlet, ring::Outlet)>) -> io::Result<()> {
        for (queue, (inlet, outlet)) in self.queues.iter().zip(rings) {
            queue.plug(inlet, outlet)?;
        }
        // One that is waiting has not asked the new rings to wake it.
        self.readers.iter().for_each(Reader::notify);
        self.send_arp(self.host().map(Host::announcement));
        Ok(())
    }

    pub(crate) fn unplug(&self) {
        self.queues.iter().for_each(Queue::unplug);
    }

    pub(crate) fn ask_for_gateway(&self, is_answering: bool) {
        self.send_arp(self.host().and_then(|it| it.question(is_answering)));
    }

    /// Sorts the queues that no reader has come to since the last call. So ARP goes on while the
    /// readers have yet to start, or are stalled.
    pub(crate) fn sort_neglected(&self) {
        for mut inward in self.queues.iter().filter_map(Queue::try_inward) {
            let Inward { inlet, trays, was_read } = &mut *inward;
            for _ in 0..if std::mem::take(was_read) { 0 } else { self.rx_frames / BATCH } {
                if inlet.receive(BATCH, |frame| self.sort(frame, trays, None)) < BATCH {
                    break;
                }
            }
        }
    }
}

impl Reader {
    fn new() -> io::Result<Reader> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (has_mail, is_waiting, overflows) = Default::default();
        Ok(Reader { has_mail, is_waiting, bell, overflows })
    }

    /// Either this sees that the reader waits, or the reader sees its mail before it does.
    fn notify(&self) {
        if !self.has_mail.load(SeqCst) {
            self.has_mail.store(true, SeqCst);
            if self.is_waiting.load(SeqCst) {
                self.ring();
            }
        }
    }

    fn ring(&self) {
        // It fails only if the bell has rung 2⁶⁴ times.
        _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }
}
