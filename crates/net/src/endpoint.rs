//! The interface that sockets, AF_XDP and memif share, what it counts, and waiting on it.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Inbox;

/// One thread's UDP port. No call blocks, allocates or fails: what goes wrong is counted.
pub trait Endpoint: Send {
    /// The address and port that this endpoint is bound to.
    fn local_addr(&self) -> SocketAddr;

    /// Replaces the inbox's contents with the next batch, and returns its size.
    /// While [`Inbox::is_full`], more may be waiting.
    fn receive(&mut self, inbox: &mut Inbox) -> usize;

    /// Queues a copy of `bytes`. It leaves at the next [`flush`](Self::flush), or once a batch is full.
    fn send(&mut self, to: SocketAddr, bytes: &[u8]);

    /// Like [`send`](Self::send), from another of this host's addresses and the same port.
    fn send_from(&mut self, from: IpAddr, to: SocketAddr, bytes: &[u8]);

    /// Makes [`send`](Self::send) use a datagram's [`other_address`](crate::Datagram::other_address)
    /// for its sender. Call it only if that datagram proves who sent it.
    fn answer_from(&mut self, from: IpAddr, peer: SocketAddr);

    /// Fills in [`Datagram::arrived`](crate::Datagram::arrived) from now on, or no longer. Only a socket can.
    fn report_arrivals(&self, _is_on: bool) -> std::io::Result<()> {
        Ok(())
    }

    /// Hands everything queued to the kernel.
    fn flush(&mut self);

    /// Whether the direct path works, if this endpoint has one. It is cheap to ask.
    fn link(&self) -> Option<LinkState> {
        None
    }

    /// Totals since the endpoint was opened. Asks the kernel, so call it seldom.
    fn counters(&self) -> Counters;

    /// The descriptors that become readable when a datagram arrives. Ask anew before each wait.
    fn descriptors(&self) -> Vec<BorrowedFd<'_>>;
}

/// What an endpoint has carried and lost, in datagrams unless the name says otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Put into an inbox.
    pub received: u64,
    /// UDP payload put into an inbox.
    pub received_bytes: u64,
    /// Accepted by the kernel for sending.
    pub sent: u64,
    /// UDP payload accepted by the kernel for sending.
    pub sent_bytes: u64,
    /// Not sent: too large, no route, refused by a filter, or no room in the queue.
    pub send_errors: u64,
    /// Calls to receive that failed.
    pub receive_errors: u64,
    /// Dropped for being larger than the inbox allows.
    pub truncated: u64,
    /// Dropped by the kernel because we did not read in time.
    pub kernel_drops: u64,
    /// AF_XDP and memif: dropped for bad headers.
    pub malformed: u64,
    /// memif only: frames of another protocol, or for another address or port. Worker 0 has the count.
    pub strays: u64,
    /// memif only: dropped because the other end described them wrongly. Worker 0 has the count.
    pub bad_descriptors: u64,
    /// AF_XDP and memif: whether the direct path works now.
    pub link: Option<LinkState>,
    /// AF_XDP only: received the slow way, through the kernel: fragments, frames with IP options or
    /// a tag, and those that came by another interface.
    pub wrong_queue: u64,
    /// AF_XDP only: sent the slow way, through the kernel, for want of a next hop on its interface, or for size.
    pub sent_through_kernel: u64,
}

/// Whether the direct path of AF_XDP or memif works, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "`describe` says it all")]
pub enum LinkState {
    Up,
    NoGateway,
    Unconnected,
    NotSending,
    NotReceiving,
    NoCarrier,
    Gone,
}

impl LinkState {
    pub(crate) const ALL: [LinkState; 7] = {
        use LinkState::*;
        [Up, NoGateway, Unconnected, NotSending, NotReceiving, NoCarrier, Gone]
    };

    /// Words for an operator.
    pub fn describe(self) -> &'static str {
        match self {
            LinkState::Up => "frames pass both ways",
            LinkState::NoGateway => "the gateway does not answer ARP through memif",
            LinkState::Unconnected => "no data plane is connected by memif",
            LinkState::NotSending => "the driver sends none of AF_XDP's frames",
            LinkState::NotReceiving => "the driver loses the frames that are redirected to AF_XDP",
            LinkState::NoCarrier => "AF_XDP's interface is down, or has no carrier",
            LinkState::Gone => "AF_XDP's interface is gone: restart to attach to a new one",
        }
    }
}

impl std::ops::Add for Counters {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            received: self.received + other.received,
            received_bytes: self.received_bytes + other.received_bytes,
            sent: self.sent + other.sent,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            send_errors: self.send_errors + other.send_errors,
            receive_errors: self.receive_errors + other.receive_errors,
            truncated: self.truncated + other.truncated,
            kernel_drops: self.kernel_drops + other.kernel_drops,
            malformed: self.malformed + other.malformed,
            strays: self.strays + other.strays,
            bad_descriptors: self.bad_descriptors + other.bad_descriptors,
            link: self.link.max(other.link),
            wrong_queue: self.wrong_queue + other.wrong_queue,
            sent_through_kernel: self.sent_through_kernel + other.sent_through_kernel,
        }
    }
}

/// Sleeps until one of the endpoints has a datagram (`true`), or the timeout or a signal (`false`).
///
/// For an idle thread. A busy one should [`sleep`](crate::thread::sleep): each wake-up from here
/// costs the core that delivers the datagram an interrupt.
pub fn wait_readable(endpoints: &[&dyn Endpoint], timeout: Duration) -> bool {
    let mut watched: Vec<_> = endpoints
        .iter()
        .flat_map(|endpoint| endpoint.descriptors())
        .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN))
        .collect();
    let timeout = Timespec::try_from(timeout).ok();
    poll(&mut watched, timeout.as_ref()).is_ok_and(|ready| ready > 0)
}
