//! What each end makes of a peer that lies. `testing/fuzz` tells it other lies, at random.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::io::ioctl_fionbio;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use super::bell::Bell;
use super::handshake::{Connection, Identity, Layout, make_memory};
use super::ring::{Inlet, Outlet, Ring};
use crate::sys::shared::SharedMemory;

const SIZE: u16 = 8;
const BUFFER_BYTES: u32 = 64;
/// In words, from the ring's start.
const DESCRIPTORS_AT: usize = 16;

/// One ring, with both its ends.
struct Pair {
    inlet: Inlet,
    outlet: Outlet,
    memory: Arc<[SharedMemory]>,
    bad: Arc<AtomicU64>,
}

fn bell() -> Bell {
    Bell::to_hear().unwrap()
}

impl Pair {
    fn new(is_to_client: bool) -> Pair {
        let inward_bytes = is_to_client.then_some(BUFFER_BYTES);
        let (_, memory) = make_memory(Ring::bytes(SIZE, inward_bytes)).unwrap();
        let client = Ring::make(&memory, (0, SIZE), inward_bytes, bell());
        let listener = Ring::find(&memory, (0, 0), SIZE, bell()).unwrap();
        let (to, from) = if is_to_client { (client, listener) } else { (listener, client) };
        let bad = Arc::<AtomicU64>::default();
        Pair {
            inlet: Inlet::new(to, bad.clone()),
            outlet: Outlet::new(from, bad.clone()),
            memory,
            bad,
        }
    }

    fn send(&mut self, frames: &[&[u8]]) -> u64 {
        self.outlet.send(frames.iter().copied())
    }

    fn receive(&mut self) -> Vec<Vec<u8>> {
        let mut frames = Vec::new();
        // One buffer at a time, so that long frames straddle batches.
        while self.inlet.receive(1, |frame| frames.push(frame.to_vec())) > 0 {}
        frames
    }

    fn describe(&self, slot: usize, (region, len, offset): (u16, u32, u32)) {
        let words = &self.memory[0].words()[DESCRIPTORS_AT + 2 * slot..];
        let flags = words[0].load(Relaxed) & 0xffff;
        words[0].store(flags | u64::from(region) << 16 | u64::from(len) << 32, Relaxed);
        words[1].store(offset.into(), Relaxed);
    }
}

#[test]
fn a_client_drops_a_frame_that_overruns_its_buffer_and_believes_no_offset() {
    let mut pair = Pair::new(true);
    assert_eq!(pair.send(&[b"first", &[7; 150], b"moved", b"last"]), 0);
    pair.describe(2, (0, BUFFER_BYTES + 1, 0));
    pair.describe(4, (9, 5, u32::MAX));
    assert_eq!(pair.receive(), [&b"first"[..], b"moved", b"last"]);
    assert_eq!(pair.bad.load(Relaxed), 1);
    assert_eq!(pair.send(&[&[8; 8 * BUFFER_BYTES as usize]]), 0);
    assert_eq!(pair.receive(), [[8; 8 * BUFFER_BYTES as usize]]);
}

#[test]
fn a_listener_neither_reads_nor_writes_outside_a_region() {
    let end = Ring::bytes(SIZE, None);
    for lie in [(1, 64, 256), (0, 64, end - 8), (0, 64, u32::MAX - 7), (0, 64, 257)] {
        let mut pair = Pair::new(false);
        pair.send(&[b"spoilt", b"good"]);
        pair.describe(0, lie);
        assert_eq!((pair.receive(), pair.bad.load(Relaxed)), (vec![b"good".to_vec()], 1));

        let mut pair = Pair::new(true);
        pair.describe(0, lie);
        assert_eq!((pair.send(&[&[1; 64], b"good"]), pair.bad.load(Relaxed)), (1, 1));
        assert_eq!(pair.receive(), [&b""[..], b"good"]);
    }
}

#[test]
fn a_counter_that_runs_ahead_costs_only_what_was_in_the_ring() {
    const TAIL_AT: usize = 32;
    let mut pair = Pair::new(true);
    pair.send(&[b"lost"]);
    pair.memory[0].counters()[TAIL_AT].store(1_000, Relaxed);
    assert_eq!((pair.receive().len(), pair.bad.load(Relaxed)), (0, 1));
    // The other end goes on from where it says that it is.
    pair.describe(1_000 % usize::from(SIZE), (0, 4, 0));
    pair.memory[0].counters()[TAIL_AT].store(1_001, Relaxed);
    assert_eq!((pair.receive(), pair.bad.load(Relaxed)), (vec![b"lost".to_vec()], 1));
}

#[test]
fn memory_that_changes_at_every_moment_causes_no_panic() {
    for is_to_client in [false, true] {
        let (mut pair, is_over) = (Pair::new(is_to_client), AtomicBool::new(false));
        let memory = pair.memory.clone();
        let scribble = || {
            let mut random = surefoot_game::fixed::Rng::new(1);
            while !is_over.load(Relaxed) {
                let [at, value, shift] = random.any::<[u16; 3]>();
                let at = usize::from(at) % (4 * (DESCRIPTORS_AT + 2 * usize::from(SIZE)));
                memory[0].counters()[at].store(value >> (shift % 16), Relaxed);
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(scribble);
            let work = scope.spawn(|| {
                for round in 0..100_000 {
                    pair.send(&[&[0; 200][..round % 200]]);
                    pair.inlet.receive(4, |frame| assert!(frame.len() <= 2048));
                }
            });
            let outcome = work.join();
            is_over.store(true, Relaxed);
            outcome.unwrap();
        });
    }
}

#[test]
fn a_listener_cannot_make_the_bell_block_and_still_hears_it_after_many_rings() {
    let [near, far] = <[_; 2]>::from(
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None).unwrap(),
    );
    let (identity, bad) = (Identity { id: 0, secret: String::new(), queues: 1 }, Arc::default());
    let layout = Layout { log2_size: 3, buffer_bytes: BUFFER_BYTES };
    let (mut client, mut listener) = std::thread::scope(|scope| {
        let listener = scope.spawn(|| Connection::accept(&far, &identity, &bad).unwrap());
        (Connection::offer(&near, &identity, layout, &bad).unwrap(), listener.join().unwrap())
    });
    let ((_, mut outlet), (mut inlet, _)) = (client.rings.remove(0), listener.rings.remove(0));
    for _ in 0..20_000 {
        assert!(!inlet.prepare_to_wait(0));
        outlet.send([&b"frame"[..]].into_iter());
        assert_eq!(inlet.receive(1, |_| {}), 1);
    }
    assert_eq!(rustix::io::read(inlet.bell(), &mut [0; 64]), Ok(8));

    ioctl_fionbio(inlet.bell(), false).unwrap();
    _ = rustix::io::write(inlet.bell(), &(u64::MAX - 1).to_ne_bytes());
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        (0..20_000).for_each(|_| _ = outlet.send([&b"frame"[..]].into_iter()));
        done.send(())
    });
    outcome.recv_timeout(std::time::Duration::from_secs(20)).expect("the sender is not blocked");
}

#[test]
fn huge_pages_are_not_mapped() {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::HUGETLB;
    let file = memfd_create("test", flags).unwrap();
    ftruncate(&file, 2 << 20).unwrap();
    fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
    let refusal = SharedMemory::map(file.as_fd(), 2 << 20).err().unwrap();
    assert!(refusal.to_string().contains("huge pages"), "{refusal}");
}

#[test]
fn only_memory_that_cannot_shrink_is_mapped() {
    let refusal =
        |file: &OwnedFd, len| SharedMemory::map(file.as_fd(), len).err().unwrap().to_string();
    let file = memfd_create("test", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING).unwrap();
    ftruncate(&file, 4096).unwrap();
    assert!(refusal(&file, 4096).contains("not sealed"));
    fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
    assert!(refusal(&file, 4097).contains("shorter"));
    assert!(ftruncate(make_memory(4096).unwrap().0, 0).is_err());
}
