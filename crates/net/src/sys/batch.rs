//! `recvmmsg` and `sendmmsg`, with their headers allocated once.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;

use super::address::{Control, PeerAddress};
use super::check;
use crate::inbox::Envelope;
use crate::thread::{BootInstant, kernel_date};
use crate::{BATCH, Counters, MAX_DATAGRAM_BYTES};

/// What one header points to.
#[derive(Clone, Copy)]
struct Parts {
    payload: libc::iovec,
    peer: PeerAddress,
    control: Control,
}

struct Headers {
    headers: [libc::mmsghdr; BATCH],
    parts: [Parts; BATCH],
}

// SAFETY: the pointers inside are set afresh for each call into the kernel, and only that call
// follows them.
unsafe impl Send for Headers {}

impl Headers {
    fn new() -> Box<Self> {
        // SAFETY: every field is an integer or a raw pointer, for which zero is a value.
        Box::new(unsafe { std::mem::zeroed() })
    }

    /// Points header `index` at its parts and at `payload`.
    fn aim(&mut self, index: usize, payload: &mut [u8]) {
        let (header, parts) = (&mut self.headers[index].msg_hdr, &mut self.parts[index]);
        parts.payload =
            libc::iovec { iov_base: payload.as_mut_ptr().cast(), iov_len: payload.len() };
        header.msg_iov = &raw mut parts.payload;
        header.msg_iovlen = 1;
        header.msg_name = (&raw mut parts.peer).cast();
        header.msg_namelen = size_of::<PeerAddress>() as _;
        header.msg_controllen = parts.control.len.min(size_of_val(&parts.control.words)) as _;
        header.msg_control = (&raw mut parts.control.words).cast();
    }
}

/// Receives batches into the caller's buffers.
pub(crate) struct Receiver {
    headers: Box<Headers>,
    envelopes: Vec<Option<Envelope>>,
}

impl Receiver {
    pub fn new() -> Self {
        Self { headers: Headers::new(), envelopes: Vec::with_capacity(BATCH) }
    }

    /// Fills buffers in order, and describes each one filled: `None` if its datagram did not fit.
    pub fn receive<'a>(
        &mut self,
        socket: BorrowedFd,
        buffers: impl Iterator<Item = &'a mut [u8]>,
    ) -> io::Result<&[Option<Envelope>]> {
        let mut offered = 0;
        for buffer in buffers.take(BATCH) {
            let control = &mut self.headers.parts[offered].control;
            control.len = size_of_val(&control.words);
            self.headers.aim(offered, buffer);
            offered += 1;
        }
        let Headers { headers, parts } = &mut *self.headers;
        let (fd, flags) = (socket.as_raw_fd(), libc::MSG_DONTWAIT as _);
        // SAFETY: the first `offered` headers were just aimed, with true lengths, at our own parts
        // and at buffers that are lent to us exclusively for this call.
        let count = check(unsafe {
            libc::recvmmsg(fd, headers.as_mut_ptr(), offered as _, flags, null_mut())
        })?;
        // The kernel stamps by the date, which can be stepped. So only a datagram's age is taken from that.
        let mut clocks = None;
        let mut instant_of = |date| {
            // In this order, a stall between the two readings makes no datagram seem older than it is.
            let (today, now) = *clocks.get_or_insert_with(|| (kernel_date(), BootInstant::now()));
            now - today.saturating_sub(date)
        };
        self.envelopes.clear();
        self.envelopes.extend(headers.iter().zip(parts).take(count).map(|(header, parts)| {
            let len = header.msg_len as usize;
            parts.control.len = header.msg_hdr.msg_controllen as _;
            (header.msg_hdr.msg_flags & libc::MSG_TRUNC == 0).then(|| Envelope {
                from: parts.peer.get(),
                to: parts.control.destination(),
                other_address: None,
                arrived: parts.control.date().map(&mut instant_of),
                len,
                segment_bytes: parts.control.segment_bytes().unwrap_or(len),
            })
        }));
        Ok(&self.envelopes)
    }
}

/// The most datagrams in a run that older kernels take.
const MAX_SEGMENTS: usize = 64;

/// Datagrams for one peer that go through the kernel as one, which cuts them apart at the end.
/// All but the last have the same length. Most runs have only one.
struct Run {
    from: Option<IpAddr>,
    to: SocketAddr,
    segment_bytes: usize,
    datagrams: usize,
    payloads: Vec<u8>,
}

/// Gathers datagrams, and sends them as a batch.
pub(crate) struct Sender {
    headers: Box<Headers>,
    runs: Vec<Run>,
    queued: usize,
    /// A datagram of this length or more may be followed by others in its run.
    least_segment_bytes: usize,
    /// The runs that can still grow. Each is the last for its peer, so no datagram overtakes another.
    open: Vec<usize>,
}

impl Sender {
    pub fn new(least_segment_bytes: Option<usize>) -> Self {
        let to = SocketAddr::from(([0; 4], 0));
        let run = |_| Run { from: None, to, segment_bytes: 0, datagrams: 0, payloads: Vec::new() };
        Self {
            headers: Headers::new(),
            runs: (0..BATCH).map(run).collect(),
            queued: 0,
            least_segment_bytes: least_segment_bytes.unwrap_or(usize::MAX),
            open: Vec::with_capacity(BATCH),
        }
    }

    pub fn is_full(&self) -> bool {
        self.queued == BATCH
    }

    pub fn push(&mut self, from: Option<IpAddr>, to: SocketAddr, bytes: &[u8]) {
        let open = self.open.iter().position(|index| self.runs[*index].to == to);
        let joined = open.map(|at| self.open.swap_remove(at)).filter(|index| {
            let run = &self.runs[*index];
            run.from == from
                && (1..=run.segment_bytes).contains(&bytes.len())
                && run.datagrams < MAX_SEGMENTS
                && run.payloads.len() + bytes.len() <= MAX_DATAGRAM_BYTES
        });
        let index = joined.unwrap_or(self.queued);
        let run = &mut self.runs[index];
        if joined.is_none() {
            (run.from, run.to, run.segment_bytes, run.datagrams) = (from, to, bytes.len(), 0);
            run.payloads.clear();
            self.queued += 1;
        }
        run.payloads.extend_from_slice(bytes);
        run.datagrams += 1;
        if bytes.len() == run.segment_bytes && bytes.len() >= self.least_segment_bytes {
            self.open.push(index);
        }
    }

    /// Sends everything queued, and counts each datagram as sent or as an error.
    pub fn flush(&mut self, socket: BorrowedFd, counters: &mut Counters) {
        let mut unsent = &mut self.runs[..std::mem::take(&mut self.queued)];
        self.open.clear();
        while !unsent.is_empty() {
            let sent = self.headers.send(socket, unsent, counters);
            // The kernel stops at the first run that fails. The rest may well be fine.
            let Some((failed, rest)) = unsent[sent..].split_first_mut() else { break };
            self.headers.send_singly(socket, failed, counters);
            unsent = rest;
        }
    }
}

impl Headers {
    /// Returns how many of the runs were sent, and counts those.
    fn send(&mut self, socket: BorrowedFd, runs: &mut [Run], counters: &mut Counters) -> usize {
        for (index, run) in runs.iter_mut().enumerate() {
            let Parts { peer, control, .. } = &mut self.parts[index];
            (*peer, control.len) = (PeerAddress::new(run.to), 0);
            if let Some(source) = run.from {
                control.add_source(source);
            }
            if run.datagrams > 1 {
                control.add_segment_bytes(run.segment_bytes as u16);
            }
            self.aim(index, &mut run.payloads);
        }
        let (fd, count, flags) = (socket.as_raw_fd(), runs.len() as _, libc::MSG_DONTWAIT as _);
        // SAFETY: so many headers were just aimed, with true lengths, at our own parts and at `runs`.
        let result = check(unsafe { libc::sendmmsg(fd, self.headers.as_mut_ptr(), count, flags) });
        let sent = &runs[..result.unwrap_or(0)];
        counters.sent += sent.iter().map(|run| run.datagrams as u64).sum::<u64>();
        counters.sent_bytes += sent.iter().map(|run| run.payloads.len() as u64).sum::<u64>();
        sent.len()
    }

    /// The kernel takes no run by a route that fragments, that has IPsec, or whose device makes no
    /// checksums. It may still take the datagrams.
    #[cold]
    fn send_singly(&mut self, socket: BorrowedFd, failed: &Run, counters: &mut Counters) {
        let mut sent = 0;
        if failed.datagrams > 1 {
            for payload in failed.payloads.chunks(failed.segment_bytes) {
                let single = Run { datagrams: 1, payloads: payload.into(), ..*failed };
                sent += self.send(socket, &mut [single], counters);
            }
        }
        counters.send_errors += (failed.datagrams - sent) as u64;
    }
}
