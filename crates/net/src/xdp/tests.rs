//! What needs a socket that is set up otherwise than a server's. These need root.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use surefoot_testbed::Namespace;

use super::{Netlink, Redirect, Watch, open_sockets, share};
use crate::LinkState;
use crate::sys::{Mode, Xsk, bpf};

const OURS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 1), 7000);
const PATIENCE: Duration = Duration::from_secs(10);

/// Moves this thread to a machine with the program on its `eth0`, and gives a neighbour's socket.
fn attached() -> (Redirect, UdpSocket) {
    let [near, far] = [(); 2].map(|()| Namespace::new().unwrap());
    let one_queue = "numrxqueues 1 numtxqueues 1";
    let pair =
        format!("eth0 address 02:00:00:00:00:01 {one_queue} type veth peer name eth0 {one_queue}");
    let up = |host| format!("address add 10.0.0.{host}/24 dev eth0\nlink set eth0 up\n");
    near.configure(&format!("link add {pair} netns {}\n{}", far.path(), up(1))).unwrap();
    far.configure(&(up(2) + "neighbour add 10.0.0.1 lladdr 02:00:00:00:00:01 dev eth0\n")).unwrap();
    near.enter().unwrap();
    let neighbour = far.run(|| UdpSocket::bind("10.0.0.2:0")).unwrap();
    (Redirect::attach("eth0", OURS, 1).unwrap(), neighbour)
}

/// veth has no zero-copy, so this gives that mode's frames to a socket that copies. The kernel takes
/// them from the same pool.
#[test]
fn a_socket_that_nobody_reads_leaves_a_zero_copy_driver_its_frames() {
    const RING: u32 = 256;
    let (redirect, neighbour) = attached();
    let frames = (RING, RING + Mode::ZeroCopy { descriptors: 512 }.spare_frames(), 1);
    let (xsk, ..) = Xsk::bind_with((redirect.index, 0), libc::XDP_COPY, frames).unwrap();
    redirect.direct_to(0, &xsk).unwrap();
    let began = Instant::now();
    while xsk.receive_drops() < 5_000 {
        neighbour.send_to(b"input", OURS).unwrap();
        assert!(began.elapsed() < PATIENCE);
    }
    assert_eq!(xsk.drops_for_want_of_frames(), 0);
}

/// On a bond, the frames that the program redirects never reach the socket. Here they are sent to
/// a socket of another interface, which the kernel refuses for the same reason.
#[test]
fn frames_that_never_reach_their_socket_are_missed_and_those_that_nobody_reads_are_not() {
    let (mut redirect, neighbour) = attached();
    let (index, redirected) = (redirect.index, redirect.redirected.clone());
    let sockets = open_sockets(&mut redirect, 1, 256, 1).unwrap();
    let table = redirect.sockets.try_clone().unwrap();
    let queues = share(redirect, sockets, (OURS, 1)).unwrap();
    let (teller, news) = mpsc::channel();
    let watch = Watch {
        queues: Arc::downgrade(&queues),
        netlink: Netlink::open().unwrap(),
        name: "eth0".into(),
        index,
        ours: *OURS.ip(),
        redirected,
        tell: Box::new(move |it| _ = teller.send(it.err().map(String::from))),
    };
    watch.start().unwrap();
    let first_complaint = |within| {
        let began = Instant::now();
        while began.elapsed() < within {
            neighbour.send_to(b"input", OURS).unwrap();
            if let Ok(Some(complaint)) = news.recv_timeout(Duration::from_millis(2)) {
                return Some(complaint);
            }
        }
        None
    };
    assert_eq!(first_complaint(Duration::from_secs(2)), None);

    let other = "link add other type veth\nlink set other up\n";
    Namespace::current().unwrap().configure(other).unwrap();
    let (stranger, ..) = Redirect::attach("other", OURS, 1).unwrap().open(0, (1, 1)).unwrap();
    bpf::insert_socket(table.as_fd(), 0, stranger.descriptor()).unwrap();
    assert!(first_complaint(PATIENCE).unwrap().contains("loses the frames"));
    assert_eq!(queues.link(), Some(LinkState::NotReceiving));
}
