//! How a ring's writer wakes its reader: by writing eight bytes to a descriptor that the client has made.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::io::ioctl_fionbio;

pub(super) struct Bell {
    ours: OwnedFd,
    /// The listener's end of a pipe. While we hold it too, to ring raises no SIGPIPE.
    theirs: Option<OwnedFd>,
}

impl Bell {
    /// One that a client waits for. It never reads it, because the listener could make that block.
    pub fn to_hear() -> io::Result<Bell> {
        Ok(Bell { ours: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?, theirs: None })
    }

    /// One that a client rings. Both ends of an eventfd share its flags and its count, so the listener
    /// could make a worker's write block for ever. A pipe is read alike, and each end has its own flags.
    pub fn to_ring() -> io::Result<Bell> {
        let (theirs, ours) = io::pipe()?;
        ioctl_fionbio(&ours, true)?;
        ioctl_fionbio(&theirs, true)?;
        Ok(Bell { ours: ours.into(), theirs: Some(theirs.into()) })
    }

    /// One that a listener has been given.
    pub fn of_client(ours: OwnedFd) -> io::Result<Bell> {
        ioctl_fionbio(&ours, true)?;
        Ok(Bell { ours, theirs: None })
    }

    pub fn for_listener(&self) -> BorrowedFd<'_> {
        self.theirs.as_ref().unwrap_or(&self.ours).as_fd()
    }

    pub fn ring(&self) {
        // It fails only if the reader has yet to hear many others.
        _ = rustix::io::write(&self.ours, &1u64.to_ne_bytes());
    }

    /// A listener must do this before it waits, since a pipe that is full rings no more.
    pub fn silence(&self) {
        let mut rings = [std::mem::MaybeUninit::uninit(); 4096];
        _ = rustix::io::read(&self.ours, &mut rings);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ours.as_fd()
    }
}
