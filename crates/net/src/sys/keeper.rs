//! A child process that holds copies of some descriptors, and closes them after we have closed ours.
//!
//! The last to close an AF_XDP socket waits for an RCU grace period, which is 20 to 35 ms. A killed
//! process closes its descriptors one by one, so with 64 queues it would linger for over 2 s.
//! Several keepers do that waiting side by side.

use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr::null_mut;

use super::check;

/// Children that end once this is dropped, or this process is gone.
pub(crate) struct Keepers {
    /// They wait for the end of this pipe.
    lifeline: Option<PipeWriter>,
    children: Vec<libc::pid_t>,
}

impl Keepers {
    /// Starts one for each group of descriptors.
    pub fn start<'a>(groups: impl Iterator<Item = &'a [BorrowedFd<'a>]>) -> io::Result<Keepers> {
        let (reader, writer) = io::pipe()?;
        let mut keepers = Keepers { lifeline: Some(writer), children: Vec::new() };
        for group in groups {
            let kept = group.iter().copied().chain([reader.as_fd()]);
            let mut kept = Vec::from_iter(kept.map(|it| it.as_raw_fd().cast_unsigned()));
            kept.sort_unstable();
            // SAFETY: the child runs only `keep`, which needs no lock that another thread may hold.
            match check(unsafe { libc::fork() })? {
                // SAFETY: this is that child.
                0 => unsafe { keep(&kept, reader.as_fd()) },
                child => keepers.children.push(child as _),
            }
        }
        Ok(keepers)
    }
}

impl Drop for Keepers {
    fn drop(&mut self) {
        self.lifeline = None;
        for child in &self.children {
            // SAFETY: the kernel is given no memory.
            unsafe { libc::waitpid(*child, null_mut(), 0) };
        }
    }
}

/// Closes every descriptor but those `kept`, which are sorted, and exits when `lifeline` ends.
///
/// # Safety
/// Only for a child that has just been forked: it closes descriptors that other values own.
unsafe fn keep(kept: &[u32], lifeline: BorrowedFd) -> ! {
    // SAFETY: these calls are all safe after a fork, and touch no memory but their arguments'.
    unsafe {
        // A signal for the parent's group must neither run its handlers here nor end us before it.
        let mut signals = std::mem::zeroed();
        libc::sigfillset(&raw mut signals);
        libc::sigprocmask(libc::SIG_SETMASK, &raw const signals, null_mut());
        libc::setpgid(0, 0);
        libc::prctl(libc::PR_SET_NAME, c"xdp-keeper".as_ptr());
        let mut first = 0;
        for &fd in kept {
            if first < fd {
                libc::syscall(libc::SYS_close_range, first, fd - 1, 0);
            }
            first = fd + 1;
        }
        // If that call is forbidden, we hold the pipe's other end too, and would wait for ever.
        if libc::syscall(libc::SYS_close_range, first, u32::MAX, 0) == 0 {
            libc::read(lifeline.as_raw_fd(), [0u8].as_mut_ptr().cast(), 1);
        }
        libc::_exit(0)
    }
}

#[test]
fn a_keeper_holds_its_own_descriptors_and_no_others_until_it_is_dropped() {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    let [(kept, mut kept_peer), (other, mut other_peer)] =
        [(); 2].map(|()| UnixStream::pair().unwrap());
    let keepers = Keepers::start([kept.as_fd()].chunks(1)).unwrap();
    drop((kept, other));
    assert_eq!(other_peer.read(&mut [0]).unwrap(), 0);
    kept_peer.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
    assert_eq!(kept_peer.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    drop(keepers);
    assert_eq!(kept_peer.read(&mut [0]).unwrap(), 0);
}
