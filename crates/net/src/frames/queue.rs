//! One queue each way, with the kernel or a data plane at its far end.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::event::{Timespec, epoll};

use super::tray::Tray;
use crate::memif::ring;
use crate::sys::{self, Xsk};

pub(crate) struct Queue {
    handle: Handle,
    inward: Lock<Inward>,
    outlet: Lock<Outlet>,
}

/// Aligned so that no two locks share a cache line.
#[repr(align(128))]
struct Lock<T>(Mutex<T>);

/// What any thread may use without a lock.
enum Handle {
    Xsk(Arc<Xsk>),
    /// An epoll set, which holds the eventfd of whichever ring is connected.
    Memif(OwnedFd),
}

pub(super) struct Inward {
    pub inlet: Inlet,
    /// One for each reader.
    pub trays: Vec<Tray>,
    /// Whether a reader has come since the link's own thread last looked.
    pub was_read: bool,
}

pub(super) enum Inlet {
    Xsk(sys::Inlet),
    Memif(ring::Inlet),
    Unplugged,
}

enum Outlet {
    Xsk(sys::Outlet),
    Memif(ring::Outlet),
    Unplugged,
}

/// Counts that show whether an AF_XDP queue's driver does its part. Only their changes matter.
#[derive(Default)]
pub(crate) struct Progress {
    pub arrived: u64,
    /// Replies that were lost because the driver had every frame.
    pub starved: u64,
    pub completed: u64,
}

impl Queue {
    pub fn on_xsk(
        (xsk, inlet, outlet): (Arc<Xsk>, sys::Inlet, sys::Outlet),
        readers: u16,
    ) -> Queue {
        Queue::new(Handle::Xsk(xsk), Inlet::Xsk(inlet), Outlet::Xsk(outlet), readers)
    }

    /// A queue that carries nothing until rings are [plugged](Self::plug) in.
    pub fn for_memif(readers: u16) -> io::Result<Queue> {
        let handle = Handle::Memif(epoll::create(epoll::CreateFlags::CLOEXEC)?);
        Ok(Queue::new(handle, Inlet::Unplugged, Outlet::Unplugged, readers))
    }

    fn new(handle: Handle, inlet: Inlet, outlet: Outlet, readers: u16) -> Queue {
        let trays = (0..readers).map(|_| Tray::default()).collect();
        let inward = Inward { inlet, trays, was_read: false };
        Queue { handle, inward: Lock(inward.into()), outlet: Lock(outlet.into()) }
    }

    pub(super) fn plug(&self, inlet: ring::Inlet, outlet: ring::Outlet) -> io::Result<()> {
        // By its edges, so that nobody need read the eventfd. The other end could make that block.
        let edges = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(self.descriptor(), inlet.bell(), epoll::EventData::new_u64(0), edges)?;
        self.replace(Inlet::Memif(inlet), Outlet::Memif(outlet));
        Ok(())
    }

    pub(super) fn unplug(&self) {
        if let (Inlet::Memif(inlet), _) = self.replace(Inlet::Unplugged, Outlet::Unplugged) {
            // To close it would not take it out of the set, while the other end has it open.
            _ = epoll::delete(self.descriptor(), inlet.bell());
        }
    }

    /// The old ones are returned so that their memory is unmapped outside the locks.
    fn replace(&self, inlet: Inlet, outlet: Outlet) -> (Inlet, Outlet) {
        let outlet = std::mem::replace(&mut *self.outlet.lock(), outlet);
        (std::mem::replace(&mut self.inward.lock().inlet, inlet), outlet)
    }

    /// It becomes readable when a frame arrives.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        match &self.handle {
            Handle::Xsk(it) => it.descriptor(),
            Handle::Memif(it) => it.as_fd(),
        }
    }

    /// Returns whether a frame may be waiting for which the descriptor will not become readable.
    pub(super) fn prepare_to_wait(&self, reader: usize) -> bool {
        let Handle::Memif(bells) = &self.handle else { return false };
        let mut events = [std::mem::MaybeUninit::uninit(); 1];
        _ = epoll::wait(bells, &mut events, Some(&Timespec::default()));
        self.try_inward().is_none_or(|mut inward| match &mut inward.inlet {
            Inlet::Memif(inlet) => inlet.prepare_to_wait(reader),
            _ => false,
        })
    }

    /// `None` while another thread has it.
    pub(super) fn try_inward(&self) -> Option<MutexGuard<'_, Inward>> {
        self.inward.0.try_lock().ok()
    }

    /// On memif, only the sender knows of a frame that found no room.
    pub(super) fn receive_drops(&self) -> u64 {
        if let Handle::Xsk(it) = &self.handle { it.receive_drops() } else { 0 }
    }

    pub(super) fn progress(&self) -> Progress {
        let mut progress = Progress::default();
        if let Inlet::Xsk(it) = &self.inward.lock().inlet {
            progress.arrived = it.arrivals();
        }
        if let Outlet::Xsk(it) = &*self.outlet.lock() {
            (progress.starved, progress.completed) = it.progress();
        }
        progress
    }

    /// Returns how many were lost, and whether it must be called again even with none.
    pub(super) fn send<'a>(&self, frames: impl Iterator<Item = &'a [u8]>) -> (u64, bool) {
        match &mut *self.outlet.lock() {
            Outlet::Xsk(it) => (it.send(frames), it.needs_kick()),
            Outlet::Memif(it) => (it.send(frames), false),
            Outlet::Unplugged => (frames.count() as u64, false),
        }
    }
}

impl<T> Lock<T> {
    fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("nothing panics while it holds a queue")
    }
}

impl Inlet {
    /// Shows `visit` up to `limit` frames. If it returns less than that, no more were waiting.
    #[inline]
    pub fn receive(&mut self, limit: usize, visit: impl FnMut(&[u8])) -> usize {
        match self {
            Inlet::Xsk(it) => it.receive(limit, visit),
            Inlet::Memif(it) => it.receive(limit, visit),
            Inlet::Unplugged => 0,
        }
    }

    pub fn note_awake(&mut self, reader: usize) {
        if let Inlet::Memif(it) = self {
            it.note_awake(reader);
        }
    }
}
