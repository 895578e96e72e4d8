//! Both ends of a memif link, with somebody between them who can change any message and any shared byte.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arbitrary::{Arbitrary, Unstructured};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use surefoot_net::wiring::{Connection, Identity, Layout};

use crate::edit::Edit;

const MOST_FRAME_BYTES: usize = 2048;

#[derive(Arbitrary)]
struct Plan {
    log2_size: u8,
    has_small_buffers: bool,
    /// Which message of the handshake is changed, and how.
    lie: Option<(u8, Lie)>,
}

#[derive(Arbitrary)]
enum Lie {
    Body(Edit),
    Field {
        at: u8,
        byte: u8,
    },
    NothingAttached,
    /// A copy of the memory, which can be shrunk.
    Unsealed,
}

#[derive(Arbitrary)]
enum Move {
    Send {
        is_client: bool,
        len: u16,
        count: u8,
    },
    Receive {
        is_client: bool,
        limit: u8,
    },
    /// Changes a ring's header or one of its descriptors.
    Scribble {
        ring: bool,
        at: u16,
        bytes: Vec<u8>,
    },
    Shrink,
}

/// No message and no byte may cause a panic or a fault. Left alone, frames arrive whole and in order.
pub fn memif(bytes: &[u8]) {
    let mut rest = Unstructured::new(bytes);
    let Ok(plan) = rest.arbitrary::<Plan>() else { return };
    let (bad_descriptors, mut between) = (Arc::default(), Between::default());
    let identity = Identity { id: 3, secret: "secret".into(), queues: 1 };
    let buffer_bytes = if plan.has_small_buffers { 64 } else { 2048 };
    let layout = Layout { log2_size: plan.log2_size % 7, buffer_bytes };
    let ([near, client], [far, listener]) = (socket_pair(), socket_pair());
    let ends = std::thread::scope(|scope| {
        let (identity, bad) = (&identity, &bad_descriptors);
        let listener = scope.spawn(move || Connection::accept(&listener, identity, bad));
        let client = scope.spawn(move || Connection::offer(&client, identity, layout, bad));
        between.pass_on([far, near], plan.lie.as_ref());
        [listener, client].map(|end| end.join().expect("the handshake does not panic"))
    });
    let refusal = ends.iter().find_map(|end| end.as_ref().err());
    assert!(between.has_lied || refusal.is_none(), "{refusal:?}");
    let mut ends = ends.map(|end| end.ok().and_then(|mut it| it.rings.pop()));
    let (mut on_the_way, mut sent) = ([VecDeque::new(), VecDeque::new()], 0u8);
    for next in crate::script(rest.take_rest(), 200) {
        match next {
            Move::Send { is_client, len, count } => {
                let Some((_, outlet)) = &mut ends[usize::from(is_client)] else { continue };
                for _ in 0..count {
                    sent = sent.wrapping_add(1);
                    let len = usize::from(len) % (MOST_FRAME_BYTES + 1);
                    let frame = Vec::from_iter((0..len).map(|at| sent ^ at as u8));
                    if outlet.send([&frame[..]].into_iter()) == 0 {
                        on_the_way[usize::from(!is_client)].push_back(frame);
                    }
                }
            }
            Move::Receive { is_client, limit } => {
                let end = usize::from(is_client);
                let Some((inlet, _)) = &mut ends[end] else { continue };
                let taken = inlet.receive(limit.into(), |frame| {
                    assert!(frame.len() <= MOST_FRAME_BYTES);
                    assert!(
                        between.has_lied || on_the_way[end].pop_front().as_deref() == Some(frame)
                    );
                });
                assert!(
                    between.has_lied || taken == usize::from(limit) || on_the_way[end].is_empty()
                );
            }
            Move::Scribble { ring, at, bytes } => {
                let at = u64::from(at) % (128 + (16 << layout.log2_size));
                between.scribble(usize::from(ring), at, &bytes);
            }
            Move::Shrink => between.files.iter().for_each(|file| _ = file.set_len(0)),
        }
    }
    assert!(between.has_lied || bad_descriptors.load(Relaxed) == 0);
}

#[derive(Default)]
struct Between {
    has_lied: bool,
    /// The client's memory, and any copy of it that the listener was given.
    files: Vec<File>,
    rings_at: Vec<u64>,
}

impl Between {
    /// The ends speak in turns, the listener first. Each closes its socket when it has finished.
    fn pass_on(&mut self, sockets: [OwnedFd; 2], lie: Option<&(u8, Lie)>) {
        const ADD_REGION: u8 = 4;
        const ADD_RING: u8 = 5;
        for turn in 0.. {
            let Some((mut message, mut attached)) = receive(&sockets[turn % 2]) else { return };
            match message[0] {
                ADD_REGION => {
                    self.files.extend(attached.as_ref().and_then(|it| it.try_clone().ok()))
                }
                ADD_RING => self.rings_at.extend(
                    message[8..].first_chunk().map(|it| u64::from(u32::from_ne_bytes(*it))),
                ),
                _ => {}
            }
            if let Some((_, lie)) = lie.filter(|(at, _)| usize::from(*at % 16) == turn) {
                self.has_lied = true;
                match lie {
                    Lie::Body(edit) => edit.apply(&mut message),
                    Lie::Field { at, byte } => message[usize::from(*at % 48)] = *byte,
                    Lie::NothingAttached => attached = None,
                    Lie::Unsealed => attached = Some(self.unsealed_copy()),
                }
            }
            send(&sockets[1 - turn % 2], &message, attached);
        }
    }

    fn unsealed_copy(&mut self) -> File {
        let copy = File::from(memfd_create("copy", MemfdFlags::CLOEXEC).expect("there is room"));
        if let Some(file) = self.files.first() {
            copy.set_len(file.metadata().expect("it is open").len()).expect("there is room");
            self.files.push(copy.try_clone().expect("there is room"));
        }
        copy
    }

    fn scribble(&mut self, ring: usize, at: u64, bytes: &[u8]) {
        self.has_lied = true;
        if let Some(start) = self.rings_at.get(ring) {
            self.files.iter().for_each(|file| _ = file.write_at(bytes, start + at));
        }
    }
}

fn socket_pair() -> [OwnedFd; 2] {
    let pair =
        net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None);
    pair.expect("there is room").into()
}

fn receive(from: &OwnedFd) -> Option<(Vec<u8>, Option<File>)> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut message, mut attached) = (vec![0; 128], RecvAncillaryBuffer::new(&mut room));
    let parts = &mut [IoSliceMut::new(&mut message)];
    // libFuzzer's alarm interrupts it now and then.
    let outcome = rustix::io::retry_on_intr(|| {
        net::recvmsg(from, parts, &mut attached, RecvFlags::CMSG_CLOEXEC)
    });
    outcome.ok().filter(|it| it.bytes > 0)?;
    let file = attached.drain().find_map(|it| match it {
        RecvAncillaryMessage::ScmRights(mut all) => all.next().map(File::from),
        _ => None,
    });
    Some((message, file))
}

fn send(to: &OwnedFd, message: &[u8], file: Option<File>) {
    let (mut room, file) = (
        [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))],
        file.as_ref().map(File::as_fd),
    );
    let mut attached = SendAncillaryBuffer::new(&mut room);
    attached.push(SendAncillaryMessage::ScmRights(file.as_slice()));
    // That end may have given up.
    _ = net::sendmsg(to, &[IoSlice::new(message)], &mut attached, SendFlags::NOSIGNAL);
}
