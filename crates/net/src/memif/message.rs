//! memif's control messages, version 2.0: 128 bytes each on a Unix socket, some with a descriptor attached.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

use bytemuck::{Pod, Zeroable};
use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

const MESSAGE_BYTES: usize = 128;

/// What follows a message's kind. Both ends are on one machine, so numbers are in its byte order.
pub(super) trait Body: Pod {
    const KIND: u16;
}

macro_rules! bodies {
    ($($kind:literal => $name:ident { $($field:ident: $type:ty),* })*) => {$(
        #[derive(Clone, Copy, Pod, Zeroable)]
        #[repr(C, packed)]
        pub(super) struct $name {
            $(pub $field: $type),*
        }

        impl Body for $name {
            const KIND: u16 = $kind;
        }
    )*};
}

bodies! {
    1 => Ack {}
    2 => Hello {
        name: [u8; 32], least_version: u16, most_version: u16, last_region: u16,
        last_ring_to_client: u16, last_ring_from_client: u16, most_log2_size: u8
    }
    3 => Init { version: u16, id: u32, mode: u8, secret: [u8; 24], name: [u8; 32] }
    4 => AddRegion { index: u16, len: u64 }
    5 => AddRing { flags: u16, index: u16, region: u16, at: u32, log2_size: u8, private_bytes: u16 }
    6 => Connect { name: [u8; 32] }
    7 => Connected { name: [u8; 32] }
    8 => Disconnect { code: u32, reason: [u8; 96] }
}

pub(super) struct Message {
    bytes: [u8; MESSAGE_BYTES],
    pub attached: Option<OwnedFd>,
}

impl Message {
    /// Fails if the other end has gone, says that it is going, or is silent for the socket's timeout.
    pub fn receive(from: &OwnedFd) -> io::Result<Message> {
        let mut room =
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1), ScmCredentials(1))];
        let (mut bytes, mut attached) = ([0; MESSAGE_BYTES], RecvAncillaryBuffer::new(&mut room));
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::TRUNC;
        let parts = &mut [IoSliceMut::new(&mut bytes)];
        let outcome = rustix::io::retry_on_intr(|| net::recvmsg(from, parts, &mut attached, flags));
        let len = outcome
            .map_err(|error| match error.kind() {
                ErrorKind::WouldBlock => io::Error::other("the other end does not answer"),
                _ => error.into(),
            })?
            .bytes;
        let attached = attached.drain().find_map(|it| match it {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        let message = Message { bytes, attached };
        Err(io::Error::other(match (len, message.body()) {
            (MESSAGE_BYTES, None) => return Ok(message),
            (MESSAGE_BYTES, Some(Disconnect { reason, .. })) => {
                format!("the other end says {:?}", String::from_utf8_lossy(until_nul(&reason)))
            }
            (0, _) => "the other end has gone".into(),
            _ => format!("the other end sent {len} bytes, which is no memif message"),
        }))
    }

    /// `None` if it is of another kind.
    pub fn body<T: Body>(&self) -> Option<T> {
        (self.kind() == T::KIND)
            .then(|| bytemuck::pod_read_unaligned(&self.bytes[2..][..size_of::<T>()]))
    }

    pub fn unexpected(&self) -> io::Error {
        io::Error::other(format!("a message of kind {} came out of turn", self.kind()))
    }

    fn kind(&self) -> u16 {
        u16::from_ne_bytes([self.bytes[0], self.bytes[1]])
    }
}

/// Receives a message that must be of this kind.
pub(super) fn expect<T: Body>(from: &OwnedFd) -> io::Result<T> {
    let message = Message::receive(from)?;
    message.body().ok_or_else(|| message.unexpected())
}

pub(super) fn send<T: Body>(to: &OwnedFd, body: T, attach: Option<BorrowedFd>) -> io::Result<()> {
    let bytes: [u8; MESSAGE_BYTES] =
        padded(&[&T::KIND.to_ne_bytes(), bytemuck::bytes_of(&body)].concat());
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut attached = SendAncillaryBuffer::new(&mut room);
    if attach.is_some() {
        attached.push(SendAncillaryMessage::ScmRights(attach.as_slice()));
    }
    let parts = [IoSlice::new(&bytes)];
    rustix::io::retry_on_intr(|| net::sendmsg(to, &parts, &mut attached, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// As much of `bytes` as leaves room for a final zero.
pub(super) fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|at| bytes.get(at).filter(|_| at + 1 < N).copied().unwrap_or(0))
}

pub(super) fn until_nul(bytes: &[u8]) -> &[u8] {
    bytes.split(|byte| *byte == 0).next().unwrap_or_default()
}
