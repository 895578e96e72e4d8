//! Frames through memory that is shared with a data plane, such as DPDK or VPP, which owns the NIC.
//!
//! `docs/operate/memif.md` has the whole picture.

mod bell;
mod handshake;
mod link;
mod message;
pub(crate) mod ring;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub use handshake::{Connection, Identity, Layout};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::frames::{FrameEndpoint, Hops, Host, Mac, Queue, Queues, Wire};
use crate::{LinkState, SocketOptions};

/// 8,192 frames last a worker of 6,000 sessions 13 ms.
const LOG2_RING_SIZE: u8 = 13;
/// How long the other end may take over each step of the handshake.
const PATIENCE: Duration = Duration::from_secs(2);
/// memif has 24 bytes for it, of which DPDK keeps the last for a zero.
const MOST_SECRET_BYTES: usize = 23;

/// How to reach a data plane, and the network behind it.
#[derive(Clone)]
pub struct MemifOptions {
    /// Where the data plane listens.
    pub socket: PathBuf,
    /// Which of its interfaces at that socket is ours.
    pub id: u32,
    /// What it asks for, or else nothing.
    pub secret: String,
    /// How many queues it has each way.
    pub queues: u8,
    /// The size of each buffer that it fills for us. A longer frame must be spread over several.
    pub buffer_bytes: u32,
    /// The router, or whatever else takes all that we send.
    pub gateway: Ipv4Addr,
    /// Our Ethernet address. Without it, one is made from our IP address.
    pub mac: Option<Mac>,
}

impl MemifOptions {
    /// Fails if [`MemifInterface::open`] would refuse these for those ports.
    pub fn check(&self, ports: (SocketAddrV4, u16)) -> io::Result<()> {
        let bytes = self.buffer_bytes;
        if !(1..=ring::LARGE_BYTES).contains(&bytes) || !bytes.is_multiple_of(64) {
            return invalid(format!(
                "memif's buffers take a multiple of 64 bytes up to 2048, not {bytes}"
            ));
        }
        address_of(&self.socket)?;
        check_link(&self.secret, self.queues, ports)
    }
}

/// A memif link on which a range of UDP ports, one for each worker, is served.
///
/// A thread connects it, and does so again whenever the data plane has gone, until this and its
/// endpoints are dropped. Meanwhile what is sent is lost. [`Counters::link`](crate::Counters::link)
/// says how it is.
pub struct MemifInterface {
    queues: Arc<Queues>,
    first: SocketAddrV4,
    workers: u16,
}

impl MemifInterface {
    /// Serves `workers` ports from `first` on. `tell` is given `Ok` when the link comes up, and each
    /// new reason for which it is down.
    pub fn open(
        options: MemifOptions,
        (first, workers): (SocketAddrV4, u16),
        tell: impl Fn(Result<(), &str>) + Send + 'static,
    ) -> io::Result<MemifInterface> {
        options.check((first, workers))?;
        let MemifOptions { socket, id, secret, queues, buffer_bytes, gateway, mac } = options;
        let address = address_of(&socket)?;
        let identity = Identity { id, secret, queues };
        let host = Host::new(mac.unwrap_or(mac_for(*first.ip())), *first.ip(), Some(gateway));
        let (queues, bad_descriptors) = unplugged(host, (first, workers), &identity)?;
        let layout = Layout { log2_size: LOG2_RING_SIZE, buffer_bytes };
        let connect = move || {
            let control = patient(unix_socket()?)?;
            net::connect(&control, &address).map_err(|why| {
                io::Error::other(format!("cannot connect to {}: {why}", socket.display()))
            })?;
            Connection::offer(&control, &identity, layout, &bad_descriptors).map(|it| (control, it))
        };
        link::keep(&queues, connect, Box::new(tell))?;
        Ok(MemifInterface { queues, first, workers })
    }

    /// Opens the first port + `worker`. Panics if there is no such worker.
    pub fn endpoint(&self, worker: u16) -> io::Result<FrameEndpoint> {
        assert!(worker < self.workers);
        let (interfaces, hops) = (std::slice::from_ref(&self.queues), Hops::fixed([].into_iter()));
        FrameEndpoint::open((self.first, worker), interfaces, hops, SocketOptions::default())
    }
}

/// The far end of a link, which stands in for a data plane and for the `gateway` behind it. It listens
/// at a path where there is no file yet, for one client at a time, and serves these ports.
pub fn listen_for_memif(
    socket: &Path,
    identity: Identity,
    gateway: Ipv4Addr,
    ports: (SocketAddrV4, u16),
) -> io::Result<Arc<Queues>> {
    check_link(&identity.secret, identity.queues, ports)?;
    let listener = unix_socket()?;
    net::bind(&listener, &address_of(socket)?)?;
    net::listen(&listener, 1)?;
    let host = Host::new(mac_for(gateway), gateway, None);
    let (queues, bad_descriptors) = unplugged(host, ports, &identity)?;
    let accept = move || {
        if !link::is_readable_within_a_tick(&listener) {
            return Err(ErrorKind::NotConnected.into());
        }
        let control = patient(net::accept_with(&listener, SocketFlags::CLOEXEC)?)?;
        Connection::accept(&control, &identity, &bad_descriptors).map(|it| (control, it))
    };
    link::keep(&queues, accept, Box::new(|_| {}))?;
    Ok(queues)
}

/// A locally administered Ethernet address, which no host with another IP address has.
pub fn mac_for(ip: Ipv4Addr) -> Mac {
    let [a, b, c, d] = ip.octets();
    [0x02, 0x5f, a, b, c, d]
}

fn check_link(secret: &str, queues: u8, (first, ports): (SocketAddrV4, u16)) -> io::Result<()> {
    if secret.len() > MOST_SECRET_BYTES || secret.contains('\0') {
        return invalid(format!(
            "a memif secret has {MOST_SECRET_BYTES} bytes at most, and no NUL"
        ));
    } else if queues == 0 || ports == 0 || first.port().checked_add(ports - 1).is_none() {
        return invalid(format!(
            "memif cannot serve {ports} ports from {first} on {queues} queues"
        ));
    }
    Ok(())
}

fn unplugged(
    host: Host,
    (first, ports): (SocketAddrV4, u16),
    Identity { queues, .. }: &Identity,
) -> io::Result<(Arc<Queues>, Arc<AtomicU64>)> {
    let queues = (0..*queues).map(|_| Queue::for_memif(ports)).collect::<io::Result<_>>()?;
    let count = Arc::<AtomicU64>::default();
    let wire = Wire::Memif { host, bad_descriptors: count.clone() };
    let queues = Queues::new((first, ports), queues, 1 << LOG2_RING_SIZE, wire)?;
    queues.set_link(LinkState::Unconnected);
    Ok((queues, count))
}

fn address_of(path: &Path) -> io::Result<SocketAddrUnix> {
    SocketAddrUnix::new(path)
        .or_else(|why| invalid(format!("{} cannot be a socket: {why}", path.display())))
}

fn invalid<T>(rule: String) -> io::Result<T> {
    Err(io::Error::new(ErrorKind::InvalidInput, rule))
}

fn unix_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

/// A peer that is stopped must not keep the link's thread for ever.
fn patient(socket: OwnedFd) -> io::Result<OwnedFd> {
    set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE))?;
    set_socket_timeout(&socket, Timeout::Send, Some(PATIENCE))?;
    Ok(socket)
}
