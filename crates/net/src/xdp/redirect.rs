//! The program that runs in the driver, and the table of sockets that it redirects to.
//!
//! The table has a slot for every queue. An empty slot means "pass". The program also counts what it
//! redirects on each queue.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::net::netdevice::name_to_index;
use xdp::nic::NicIndex;

use super::XdpError;
use crate::sys::bpf::{self, Counts};
use crate::sys::{self, Inlet, Mode, Outlet, Xsk};

/// The kernel frees a dead process's queues in the background, so a restart may have to wait.
const BUSY_PATIENCE: Duration = Duration::from_secs(2);
/// For a driver that does not say. Few cards' rings can be made larger.
const MOST_DESCRIPTORS: u32 = 8192;

/// The redirect program, attached to one interface for as long as this lives.
pub(super) struct Redirect {
    interface: String,
    pub index: u32,
    queues: u32,
    mode: Mode,
    /// Why the driver refused zero-copy, if it has.
    pub copy_cause: Option<io::Error>,
    pub redirected: Arc<Counts>,
    pub sockets: OwnedFd,
    _link: OwnedFd,
}

/// The redirect program and its tables, which the kernel has accepted.
pub(super) struct Program {
    probe: UdpSocket,
    index: u32,
    queues: u32,
    sockets: OwnedFd,
    redirected: Counts,
    program: OwnedFd,
}

impl Program {
    /// It leaves the interface as it is.
    pub fn load(interface: &str, first: SocketAddrV4, ports: u16) -> Result<Self, XdpError> {
        let first_port = first.port();
        if first_port == 0 || ports == 0 || first_port.checked_add(ports - 1).is_none() {
            return Err(XdpError::BadPorts { first: first_port, count: ports });
        }
        let probe = UdpSocket::bind("0.0.0.0:0").map_err(XdpError::at("open a socket"))?;
        let index = name_to_index(&probe, interface)
            .map_err(|_| XdpError::NoSuchInterface(interface.into()))?;
        let queues =
            count_queues(NicIndex::new(index)).map_err(XdpError::at("count the queues"))?;

        let sockets = bpf::create_socket_map(queues).map_err(XdpError::at("create a BPF map"))?;
        let redirected = Counts::create(queues).map_err(XdpError::at("create a BPF map"))?;
        let program = assemble(first, ports, &sockets, &redirected)
            .and_then(|code| bpf::load_xdp_program(&code))
            .map_err(XdpError::at("load a BPF program"))?;
        Ok(Self { probe, index, queues, sockets, redirected, program })
    }
}

impl Redirect {
    /// Takes over `ports` ports of `interface`, from `first` on.
    pub fn attach(interface: &str, first: SocketAddrV4, ports: u16) -> Result<Self, XdpError> {
        let Program { probe, index, queues, sockets, redirected, program } =
            Program::load(interface, first, ports)?;
        let link = retry_while_busy(|| bpf::attach_xdp_program(program.as_fd(), index)).map_err(
            |cause| match cause.raw_os_error() {
                Some(libc::EBUSY | libc::EEXIST) => XdpError::InterfaceBusy(interface.into()),
                Some(libc::EPERM) => XdpError::NotPermitted("attach a BPF program"),
                _ => XdpError::DriverRefused { interface: interface.into(), cause },
            },
        )?;
        let descriptors =
            sys::receive_descriptors(probe.as_fd(), interface).ok().filter(|it| *it > 0);
        let mode = Mode::ZeroCopy { descriptors: descriptors.unwrap_or(MOST_DESCRIPTORS) };
        let (interface, redirected) = (interface.into(), redirected.into());
        Ok(Self {
            interface,
            index,
            queues,
            mode,
            copy_cause: None,
            redirected,
            sockets,
            _link: link,
        })
    }

    pub fn queues(&self) -> u32 {
        self.queues
    }

    /// Opens the one socket that `queue` can have, in zero-copy mode unless the driver has refused that.
    pub fn open(
        &mut self,
        queue: u32,
        frames: (u32, u32),
    ) -> Result<(Arc<Xsk>, Inlet, Outlet), XdpError> {
        let bind = |mode| retry_while_busy(|| Xsk::bind((self.index, queue), mode, frames));
        let bound = match (bind(self.mode), self.mode) {
            (Err(cause), Mode::ZeroCopy { .. }) => {
                (self.mode, self.copy_cause) = (Mode::Copy, Some(cause));
                bind(Mode::Copy)
            }
            (bound, _) => bound,
        };
        bound.map_err(|cause| match cause.raw_os_error() {
            Some(libc::EBUSY) => XdpError::QueueBusy { interface: self.interface.clone(), queue },
            _ => XdpError::at("open an AF_XDP socket")(cause),
        })
    }

    /// Gives that socket whatever lands on `queue` for our ports.
    pub fn direct_to(&self, queue: u32, xsk: &Xsk) -> Result<(), XdpError> {
        bpf::insert_socket(self.sockets.as_fd(), queue, xsk.descriptor())
            .map_err(XdpError::at("update a BPF map"))
    }
}

fn count_queues(interface: NicIndex) -> io::Result<u32> {
    let reported = interface.queue_counts()?;
    // The driver's receive count leaves out queues that both send and receive. `/sys` has those,
    // but shows the namespace that it was mounted in, so it is only the second choice.
    Ok(if reported.combined() { interface.queues_from_fs()? } else { reported }.rx_count())
}

fn retry_while_busy<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + BUSY_PATIENCE;
    loop {
        match attempt() {
            Err(error)
                if error.kind() == io::ErrorKind::ResourceBusy && Instant::now() < deadline =>
            {
                std::thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}

/// Builds the program from source, so that nobody needs a BPF compiler.
fn assemble(
    first: SocketAddrV4,
    ports: u16,
    sockets: &OwnedFd,
    counts: &Counts,
) -> io::Result<Vec<u8>> {
    const LOAD_WIDE: u8 = 0x18;
    const SOURCE_IS_MAP: u8 = 0x10;
    let (address, first_port, map) =
        (first.ip().to_bits() as i32, first.port(), sockets.as_raw_fd());
    let counts = counts.descriptor().as_raw_fd();
    let address_mask = if first.ip().is_unspecified() { 0 } else { -1 };
    let source = format!(
        "
        mov r0, 2                                               ; every early exit is XDP_PASS
        ldxw r2, [r1+0] | ldxw r3, [r1+4]                       ; the frame's start and end
        mov r4, r2 | add r4, 42 | jle r4, r3, +1 | exit         ; long enough for the headers
        ldxh r4, [r2+12] | be16 r4 | jeq r4, 0x800, +1 | exit   ; IPv4
        ldxb r4, [r2+14] | jeq r4, 0x45, +1 | exit              ; with no options
        ldxh r4, [r2+16] | be16 r4 | jle r4, 1500, +1 | exit    ; that fits our frames
        ldxh r4, [r2+20] | be16 r4 | and r4, 0x3fff
        jeq r4, 0, +1 | exit                                    ; and is no fragment
        ldxb r4, [r2+23] | jeq r4, 17, +1 | exit                ; UDP
        ldxw r4, [r2+30] | be32 r4 | and32 r4, {address_mask}
        jeq32 r4, {address}, +1 | exit                          ; to our address
        ldxh r4, [r2+36] | be16 r4 | sub r4, {first_port}
        jlt r4, {ports}, +1 | exit                              ; and one of our ports
        ldxw r6, [r1+16]                                        ; each table's slot is the queue
        mov r2, r10 | add r2, -4 | stxw [r2+0], r6
        lddw r1, {counts} | call 1 | jeq r0, 0, +3              ; bpf_map_lookup_elem
        ldxdw r4, [r0+0] | add r4, 1 | stxdw [r0+0], r4         ; one core at a time serves a queue
        mov r2, r6
        lddw r1, {map} | mov r3, 2 | call 51 | exit             ; bpf_redirect_map, or else pass
        "
    );
    let lines = source.lines().filter_map(|line| line.split(';').next());
    let instructions = lines.flat_map(|line| line.split('|')).map(str::trim);
    let mut code = Vec::new();
    for instruction in instructions.filter(|text| !text.is_empty()) {
        let mut bytes = rbpf::assembler::assemble(instruction).map_err(io::Error::other)?;
        if bytes[0] == LOAD_WIDE {
            bytes[1] |= SOURCE_IS_MAP;
        }
        code.extend(bytes);
    }
    Ok(code)
}
