//! What a driver says of its own rings.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// How many frames each receive queue of the card can hold, empty or full. `socket` may be any.
pub(crate) fn receive_descriptors(socket: BorrowedFd, interface: &str) -> io::Result<u32> {
    const GET_RING_SIZES: u32 = 0x10;
    const RX_PENDING: usize = 5;
    // The kernel's `ethtool_ringparam`.
    let mut sizes = [GET_RING_SIZES, 0, 0, 0, 0, 0, 0, 0, 0];
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_data: sizes.as_mut_ptr().cast() },
    };
    let name = request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(interface.bytes());
    name.for_each(|(place, byte)| *place = byte as _);
    // SAFETY: the kernel reads an `ifreq`, and for this command writes the nine words of `sizes`.
    super::check(unsafe {
        libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request)
    })?;
    Ok(sizes[RX_PENDING])
}
