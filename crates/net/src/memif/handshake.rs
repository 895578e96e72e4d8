//! How two ends come to share rings. A server is the client, so it maps only memory that it has made.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

use super::bell::Bell;
use super::message::{
    Ack, AddRegion, AddRing, Connect, Connected, Disconnect, Hello, Init, Message, expect, padded,
    send, until_nul,
};
use super::ring::{HEADER_BYTES, Inlet, Outlet, Ring};
use crate::sys::shared::SharedMemory;

const VERSION: u16 = 0x0200;
const NAME: &[u8] = b"surefoot";
const ETHERNET: u8 = 0;
const FROM_CLIENT: u16 = 1;
const MOST_REGIONS: u16 = 256;
const MOST_LOG2_SIZE: u8 = 14;
/// DPDK takes a queue for which it was given no ring to have one at the start of the memory. It then
/// finds an empty one, and not another queue's.
const FIRST_RING_AT: u32 = 2 * HEADER_BYTES;

/// What the two ends must agree on.
#[derive(Clone)]
pub struct Identity {
    /// Which of the listener's interfaces is meant.
    pub id: u32,
    /// A listener with an empty one asks for none.
    pub secret: String,
    /// How many rings there are each way.
    pub queues: u8,
}

/// The rings that a client makes.
#[derive(Clone, Copy)]
pub struct Layout {
    /// Each has two to this power of slots, unless the listener takes fewer.
    pub log2_size: u8,
    /// The size of a buffer in which the client receives: a multiple of 64.
    pub buffer_bytes: u32,
}

/// One end of a connection. It lasts until either end closes the control socket.
pub struct Connection {
    /// Both ways, for each queue.
    pub rings: Vec<(Inlet, Outlet)>,
}

impl Connection {
    /// Makes the rings, and hands them to the listener at the other end of `control`.
    pub fn offer(
        control: &OwnedFd,
        identity: &Identity,
        layout: Layout,
        bad_descriptors: &Arc<AtomicU64>,
    ) -> io::Result<Connection> {
        let (hello, queues) = (expect::<Hello>(control)?, u16::from(identity.queues));
        let last_ring = u16::min(hello.last_ring_to_client, hello.last_ring_from_client);
        require(
            (hello.least_version..=hello.most_version).contains(&VERSION),
            "the other end lacks memif 2.0",
        )?;
        require(queues.saturating_sub(1) <= last_ring, "the other end takes fewer queues")?;
        let (secret, name) = (padded(identity.secret.as_bytes()), padded(NAME));
        send(
            control,
            Init { version: VERSION, id: identity.id, mode: ETHERNET, secret, name },
            None,
        )?;
        expect::<Ack>(control)?;

        let log2_size = layout.log2_size.min(hello.most_log2_size);
        let size = 1 << log2_size;
        let [outward_bytes, inward_bytes] =
            [None, Some(layout.buffer_bytes)].map(|it| Ring::bytes(size, it));
        let len = (outward_bytes + inward_bytes)
            .checked_mul(queues.into())
            .and_then(|it| it.checked_add(FIRST_RING_AT));
        let len = len.ok_or_else(|| io::Error::other("so many queues need over 4 GiB"))?;
        let (file, regions) = make_memory(len)?;
        send(control, AddRegion { index: 0, len: len.into() }, Some(file.as_fd()))?;
        expect::<Ack>(control)?;

        let add = |flags, index, at, inward_bytes| {
            let bell = if flags == FROM_CLIENT { Bell::to_ring() } else { Bell::to_hear() }?;
            let ring = Ring::make(&regions, (at, size), inward_bytes, bell);
            let body = AddRing { flags, index, region: 0, at, log2_size, private_bytes: 0 };
            send(control, body, Some(ring.bell().for_listener()))?;
            expect::<Ack>(control).map(|_| ring)
        };
        let mut rings = Vec::new();
        for index in 0..queues {
            let at = FIRST_RING_AT + u32::from(index) * (outward_bytes + inward_bytes);
            let outward = add(FROM_CLIENT, index, at, None)?;
            rings.push((add(0, index, at + outward_bytes, Some(layout.buffer_bytes))?, outward));
        }
        send(control, Connect { name }, None)?;
        expect::<Connected>(control)?;
        // Only now, because a handshake that fails is repeated many times a second.
        regions[0].touch();
        Ok(Connection::of(rings, bad_descriptors))
    }

    /// Takes the rings of the client at the other end of `control`, or tells it why not.
    pub fn accept(
        control: &OwnedFd,
        identity: &Identity,
        bad_descriptors: &Arc<AtomicU64>,
    ) -> io::Result<Connection> {
        let rings = admit(control, identity).and_then(|()| take_rings(control, identity.queues));
        let rings = rings.inspect_err(|why| {
            _ = send(
                control,
                Disconnect { code: 0, reason: padded(why.to_string().as_bytes()) },
                None,
            );
        })?;
        let connection = Connection::of(rings, bad_descriptors);
        send(control, Connected { name: padded(NAME) }, None)?;
        Ok(connection)
    }

    fn of(rings: Vec<(Ring, Ring)>, bad: &Arc<AtomicU64>) -> Connection {
        let ends = |(inward, outward)| {
            (Inlet::new(inward, bad.clone()), Outlet::new(outward, bad.clone()))
        };
        Connection { rings: rings.into_iter().map(ends).collect() }
    }
}

/// Each connection has memory of its own, because an earlier peer may still be writing to the last.
pub(super) fn make_memory(len: u32) -> io::Result<(OwnedFd, Arc<[SharedMemory]>)> {
    let file = memfd_create("memif", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    ftruncate(&file, len.into())?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    let memory = SharedMemory::map(file.as_fd(), len)?;
    Ok((file, [memory].into()))
}

fn admit(control: &OwnedFd, identity: &Identity) -> io::Result<()> {
    let last_ring = u16::from(identity.queues).saturating_sub(1);
    let hello = Hello {
        name: padded(NAME),
        least_version: VERSION,
        most_version: VERSION,
        last_region: MOST_REGIONS - 1,
        last_ring_to_client: last_ring,
        last_ring_from_client: last_ring,
        most_log2_size: MOST_LOG2_SIZE,
    };
    send(control, hello, None)?;
    let Init { version, id, mode, secret, .. } = expect(control)?;
    require(
        (version, mode) == (VERSION, ETHERNET),
        "only memif 2.0 with Ethernet frames is taken",
    )?;
    require(id == identity.id, "no interface has that ID")?;
    let knows_secret =
        identity.secret.is_empty() || until_nul(&secret) == identity.secret.as_bytes();
    require(knows_secret, "the secret is wrong")
}

/// Returns each queue's inward ring and its outward one.
fn take_rings(control: &OwnedFd, queues: u8) -> io::Result<Vec<(Ring, Ring)>> {
    let (mut regions, mut announced) = (Vec::new(), [Vec::new(), Vec::new()]);
    loop {
        send(control, Ack {}, None)?;
        let mut message = Message::receive(control)?;
        match (message.body::<AddRegion>(), message.body::<AddRing>(), message.attached.take()) {
            (Some(AddRegion { index, len }), _, Some(file)) => {
                require(
                    usize::from(index) == regions.len() && index < MOST_REGIONS,
                    "a region is out of turn",
                )?;
                let len = len.try_into().map_err(|_| io::Error::other("a region is over 4 GiB"))?;
                regions.push(SharedMemory::map(file.as_fd(), len)?);
            }
            (_, Some(ring @ AddRing { flags, index, .. }), Some(bell)) => {
                let list: &mut Vec<_> = &mut announced[usize::from(flags & FROM_CLIENT == 0)];
                require(
                    usize::from(index) == list.len() && index < queues.into(),
                    "a ring is out of turn",
                )?;
                require(
                    ring.log2_size <= MOST_LOG2_SIZE && ring.private_bytes == 0,
                    "a ring is too large",
                )?;
                list.push((ring, Bell::of_client(bell)?));
            }
            _ if message.body::<Connect>().is_some() => break,
            _ => return Err(message.unexpected()),
        }
    }
    require(announced.iter().all(|it| it.len() == usize::from(queues)), "there are too few rings")?;
    let (regions, [inward, outward]) = (Arc::from(regions), announced);
    let find = |(ring, bell): (AddRing, _)| {
        Ring::find(&regions, (ring.region, ring.at), 1 << ring.log2_size, bell)
    };
    let rings =
        inward.into_iter().zip(outward).map(|(inward, outward)| find(inward).zip(find(outward)));
    rings
        .collect::<Option<_>>()
        .ok_or_else(|| io::Error::other("a ring is not where it is said to be"))
}

fn require(condition: bool, otherwise: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::Error::other(otherwise)) }
}
