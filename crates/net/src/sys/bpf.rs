//! The five `bpf` commands that put a redirect program on an interface.
//!
//! Each attribute is an array of 32-bit words in the order of the kernel's `union bpf_attr`.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

const MAP_CREATE: i32 = 0;
const MAP_LOOKUP_ELEM: i32 = 1;
const MAP_UPDATE_ELEM: i32 = 2;
const PROG_LOAD: i32 = 5;
const LINK_CREATE: i32 = 28;

/// A table of AF_XDP sockets, indexed by a `u32` below `slots`.
pub(crate) fn create_socket_map(slots: u32) -> io::Result<OwnedFd> {
    const MAP_TYPE_XSKMAP: u32 = 17;
    // SAFETY: no pointers: the type, the key and value sizes, and the number of slots.
    unsafe { create(MAP_CREATE, &[MAP_TYPE_XSKMAP, 4, 4, slots]) }
}

/// Puts a socket in a map from [`create_socket_map`]. The kernel takes it out when it closes.
pub(crate) fn insert_socket(map: BorrowedFd, slot: u32, socket: BorrowedFd) -> io::Result<()> {
    let socket = socket.as_raw_fd();
    let ([key0, key1], [value0, value1]) = (pointer(&raw const slot), pointer(&raw const socket));
    // SAFETY: the kernel only reads the key and the value, which outlive the call.
    unsafe { bpf(MAP_UPDATE_ELEM, &[map.as_raw_fd() as u32, 0, key0, key1, value0, value1]) }?;
    Ok(())
}

/// A table of counts, indexed by a `u32` below `slots`.
pub(crate) struct Counts(OwnedFd);

impl Counts {
    /// Each is the first word of so many, so that no two cores write to one cache line.
    const WORDS: usize = 8;

    pub fn create(slots: u32) -> io::Result<Counts> {
        const MAP_TYPE_ARRAY: u32 = 2;
        // SAFETY: no pointers: the type, the key and value sizes, and the number of slots.
        unsafe { create(MAP_CREATE, &[MAP_TYPE_ARRAY, 4, 8 * Self::WORDS as u32, slots]) }
            .map(Counts)
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub fn get(&self, slot: u32) -> io::Result<u64> {
        let (map, mut value) = (self.0.as_raw_fd() as u32, [0u64; Self::WORDS]);
        let ([key0, key1], [value0, value1]) = (pointer(&raw const slot), pointer(&raw mut value));
        // SAFETY: the kernel reads the key, and writes one value of the size that this map was made with.
        unsafe { bpf(MAP_LOOKUP_ELEM, &[map, 0, key0, key1, value0, value1]) }?;
        Ok(value[0])
    }
}

/// Has the kernel verify and compile an XDP program.
pub(crate) fn load_xdp_program(code: &[u8]) -> io::Result<OwnedFd> {
    const PROG_TYPE_XDP: u32 = 6;
    let instructions = (code.len() / 8) as u32;
    let [code0, code1] = pointer(code.as_ptr());
    let [license0, license1] = pointer(c"Dual MIT/GPL".as_ptr());
    // SAFETY: the kernel only reads the code, within its length, and the terminated licence.
    unsafe { create(PROG_LOAD, &[PROG_TYPE_XDP, instructions, code0, code1, license0, license1]) }
}

/// Runs the program in the interface's driver until the result is closed, or this process dies.
pub(crate) fn attach_xdp_program(program: BorrowedFd, interface: u32) -> io::Result<OwnedFd> {
    const ATTACH_XDP: u32 = 37;
    const DRIVER_MODE: u32 = 1 << 2;
    // SAFETY: no pointers.
    unsafe {
        create(LINK_CREATE, &[program.as_raw_fd() as u32, interface, ATTACH_XDP, DRIVER_MODE])
    }
}

fn pointer<T>(target: *const T) -> [u32; 2] {
    bytemuck::cast(target.expose_provenance() as u64)
}

/// # Safety
/// As for [`bpf`], and `command` must return a new descriptor.
unsafe fn create(command: i32, attribute: &[u32]) -> io::Result<OwnedFd> {
    // SAFETY: the caller vouches for the attribute, and nothing else owns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(bpf(command, attribute)?)) }
}

/// # Safety
/// Every pointer in `attribute` must be valid for what `command` does with it.
unsafe fn bpf(command: i32, attribute: &[u32]) -> io::Result<i32> {
    // SAFETY: the length is true, and the kernel takes the fields beyond it as zero.
    let result = unsafe {
        libc::syscall(libc::SYS_bpf, command, attribute.as_ptr(), size_of_val(attribute))
    };
    super::check(result as i32).map(|fd| fd as i32)
}
