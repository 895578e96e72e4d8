//! Memory that another process may write at any moment.
//!
//! It is only ever seen as atomics. So whatever that process does, we read some value, and the code
//! that makes sense of the values needs no `unsafe`.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use rustix::fs::{SealFlags, fcntl_get_seals, fstat, fstatfs};

use super::ring::Mapping;

pub(crate) struct SharedMemory {
    mapping: Mapping,
    len: usize,
}

impl SharedMemory {
    /// Maps the first `len` bytes of a memfd. To touch a page beyond a file's end raises SIGBUS, so the
    /// file must be that long, and sealed against shrinking. A seal cannot be taken off.
    pub fn map(file: BorrowedFd, len: u32) -> io::Result<SharedMemory> {
        if !fcntl_get_seals(file).is_ok_and(|seals| seals.contains(SealFlags::SHRINK)) {
            return Err(io::Error::other("a region is not sealed against shrinking"));
        }
        // No seal stops the peer from punching a hole, and there may be no huge page left to fill it.
        if fstatfs(file)?.f_type != libc::TMPFS_MAGIC {
            return Err(io::Error::other("a region is made of huge pages"));
        }
        if fstat(file)?.st_size < len.into() {
            return Err(io::Error::other("a region is shorter than it is said to be"));
        }
        let len = len as usize;
        Ok(SharedMemory { mapping: Mapping::new(len, Some((file, 0)))?, len })
    }

    /// Takes every page fault now, so that no worker has to.
    pub fn touch(&self) {
        let pages = self.words().iter().step_by(rustix::param::page_size() / size_of::<u64>());
        pages.for_each(|word| _ = std::hint::black_box(word.load(Relaxed)));
    }

    #[inline(always)]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping begins on a page, cannot shrink, and lives as long as `self`. Any bytes
        // are an atomic, and this process has no other kind of reference to them.
        unsafe { std::slice::from_raw_parts(self.mapping.part(0, self.len).cast(), self.len / 8) }
    }

    /// The same bytes, for the 16-bit counters in a ring's header. Only a peer that lays a buffer over
    /// a header can make the two views meet, and the processor then gives each load some value.
    #[inline(always)]
    pub fn counters(&self) -> &[AtomicU16] {
        // SAFETY: as for `words`.
        unsafe { std::slice::from_raw_parts(self.mapping.part(0, self.len).cast(), self.len / 2) }
    }
}

/// Starts to fetch two cache lines that are about to be written, from `first` on.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub(crate) fn prefetch_to_write<T>(first: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing, and faults at no address.
    unsafe {
        std::arch::asm!(
            "prefetchw [{0}]",
            "prefetchw [{0}+64]",
            in(reg) std::ptr::from_ref(first),
            options(nostack, readonly, preserves_flags),
        );
    }
}
