//! The memif path, against our own listener and against DPDK's. These need no root.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use surefoot_net::wiring::{Hop, Hops, mac_for};
use surefoot_net::{
    Endpoint, FrameEndpoint, Inbox, LinkState, MemifInterface, MemifOptions, SocketOptions, thread,
    wait_readable,
};
use surefoot_testbed::{MemifLinks, TESTPMD};

const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 1, 1, 1), 7000);
const PLAYERS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 20_000);
/// No worker has it.
const OTHER_PORT: u16 = 7009;
const OTHER_SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 1, 1, 2), 7000);
const PATIENCE: Duration = Duration::from_secs(30);

/// A server's workers, and what it has been told of its link.
struct Server<const N: usize>([FrameEndpoint; N], Receiver<Result<(), String>>);

impl<const N: usize> Server<N> {
    fn start(options: MemifOptions) -> Self {
        let (tell, told) = channel();
        let tell = move |news: Result<(), &str>| _ = tell.send(news.map_err(String::from));
        let interface = MemifInterface::open(options, (SERVER, N as u16), tell).unwrap();
        Server(std::array::from_fn(|worker| interface.endpoint(worker as u16).unwrap()), told)
    }

    fn up(self) -> Self {
        while self.1.recv_timeout(PATIENCE).unwrap().is_err() {}
        assert_eq!(self.link(), LinkState::Up);
        self
    }

    /// Waits to be told that the link is down, for a reason with these words.
    fn down(self, words: &str) -> Self {
        while !self.1.recv_timeout(PATIENCE).unwrap().unwrap_err().contains(words) {}
        self
    }

    fn link(&self) -> LinkState {
        self.0[0].counters().link.unwrap()
    }
}

fn links(queues: u8) -> MemifLinks {
    MemifLinks::new(1, queues, false).unwrap()
}

/// The far end of the link, which sends from any address.
fn players(links: &MemifLinks) -> FrameEndpoint {
    let (our_mac, next_mac) = (mac_for(MemifLinks::GATEWAY), mac_for(*SERVER.ip()));
    let hop = Hop { interface: 0, our_mac, next_mac, our_ip: player(0) };
    let ports = (SERVER.port()..=OTHER_PORT).map(|port| SocketAddrV4::new(*SERVER.ip(), port));
    let hops = Hops::fixed(ports.chain([OTHER_SERVER]).map(|it| (it, hop)));
    let (queues, options) = (links.listen(0, (PLAYERS, 1)).unwrap(), SocketOptions::default());
    FrameEndpoint::open((PLAYERS, 0), &[queues], hops, options).unwrap()
}

fn player(number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x0a80_0001 + number)
}

/// Waits for so many datagrams. A wake-up that is missed fails the test.
fn next(endpoint: &mut FrameEndpoint, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let (mut inbox, mut all) = (Inbox::default(), Vec::new());
    let deadline = Instant::now() + PATIENCE;
    while all.len() < count {
        assert!(wait_readable(&[endpoint], PATIENCE) && Instant::now() < deadline);
        endpoint.receive(&mut inbox);
        all.extend(inbox.iter_mut().map(|datagram| (datagram.from, datagram.bytes.to_vec())));
    }
    all
}

/// Each length of payload goes there and back, from an address of its own, and so on any queue.
fn echo_every_length(players: &mut FrameEndpoint, worker: &mut FrameEndpoint) {
    let payload = |len: usize| Vec::from_iter((0..len).map(|at| (at * 7 + len) as u8));
    for lengths in Vec::from_iter(0..=1472).chunks(100) {
        for &len in lengths {
            players.send_from(player(len as u32).into(), worker.local_addr(), &payload(len));
        }
        players.flush();
        for (from, bytes) in next(worker, lengths.len()) {
            assert_eq!(from.ip(), player(bytes.len() as u32));
            worker.send(from, &bytes);
        }
        worker.flush();
        let mut echoes = next(players, lengths.len());
        echoes.sort_by_key(|(_, bytes)| bytes.len());
        assert!(
            echoes.into_iter().eq(lengths.iter().map(|len| (worker.local_addr(), payload(*len))))
        );
    }
    let (ours, theirs) = (worker.counters(), players.counters());
    assert_eq!(
        [ours.malformed, ours.bad_descriptors, theirs.malformed, theirs.bad_descriptors],
        [0; 4]
    );
}

#[test]
fn datagrams_of_every_length_pass_in_small_buffers_and_in_large() {
    for buffer_bytes in [64, 128, 2048] {
        let links = links(2);
        let mut players = players(&links);
        let options = MemifOptions { buffer_bytes, ..links.options(0) };
        let Server([mut first, mut second], _) = Server::start(options).up();
        // Enough to go round the rings, and for their 16-bit counters to wrap.
        (0..90).for_each(|_| echo_every_length(&mut players, &mut first));
        echo_every_length(&mut players, &mut second);
    }
}

#[test]
fn a_worker_can_speak_first_and_what_cannot_be_carried_is_counted() {
    let links = links(1);
    let mut players = players(&links);
    let Server([mut worker], _) = Server::start(links.options(0)).up();
    let stranger = SocketAddr::from((player(9), PLAYERS.port()));
    worker.send(stranger, &[0; 1473]);
    worker.send("[2001:db8::1]:20000".parse().unwrap(), b"by IPv6");
    worker.send(stranger, b"you have a new leader");
    worker.flush();
    assert_eq!(next(&mut players, 1), [(SERVER.into(), b"you have a new leader".into())]);

    players.send((*SERVER.ip(), OTHER_PORT).into(), b"for another port");
    players.send(OTHER_SERVER.into(), b"for another address");
    players.send_from([224, 0, 0, 1].into(), SERVER.into(), b"from a group");
    players.send(SERVER.into(), b"good");
    players.flush();
    assert_eq!(next(&mut worker, 1)[0].1, b"good");
    let counted = worker.counters();
    assert_eq!((counted.send_errors, counted.strays, counted.malformed), (2, 2, 1));
}

#[test]
fn a_worker_that_does_not_read_holds_up_no_other_and_every_loss_is_counted() {
    let links = links(2);
    let mut players = players(&links);
    let Server([mut worker, mut stalled], _) = Server::start(links.options(0)).up();
    for round in 0..100 {
        (0..50).for_each(|_| players.send(stalled.local_addr(), &[0; 1000]));
        players.send_from(player(round).into(), worker.local_addr(), b"behind those");
        players.flush();
        next(&mut worker, 1);
    }
    while wait_readable(&[&stalled], Duration::from_millis(100)) {
        stalled.receive(&mut Inbox::default());
    }
    let counted = stalled.counters();
    assert!(counted.received > 0 && counted.kernel_drops > 0);
    assert_eq!(counted.received + counted.kernel_drops + players.counters().send_errors, 5_000);
}

#[test]
fn many_workers_that_all_sleep_get_their_frames_in_order() {
    const WORKERS: usize = 5;
    const ROUNDS: u32 = 3_000;
    let links = links(2);
    let mut players = players(&links);
    let Server(workers, _) = Server::<WORKERS>::start(links.options(0)).up();
    let addresses = workers.each_ref().map(Endpoint::local_addr);
    let serve = |mut worker: FrameEndpoint| {
        for round in 0..ROUNDS {
            let (from, bytes) = next(&mut worker, 1).remove(0);
            assert_eq!(bytes, round.to_le_bytes());
            worker.send(from, &bytes);
            worker.flush();
        }
    };
    std::thread::scope(|scope| {
        workers.into_iter().for_each(|worker| _ = scope.spawn(|| serve(worker)));
        for round in 0..ROUNDS {
            addresses.iter().for_each(|to| players.send(*to, &round.to_le_bytes()));
            players.flush();
            next(&mut players, WORKERS);
        }
    });
}

#[test]
fn either_end_may_start_first_and_either_may_restart() {
    let links = links(2);
    let mut server = Server::<1>::start(links.options(0)).down("lab-1: No such file");
    for _ in 0..2 {
        assert_eq!(server.link(), LinkState::Unconnected);
        let mut players = players(&links);
        server = server.up();
        echo_every_length(&mut players, &mut server.0[0]);
        drop(server);
        server = Server::start(links.options(0)).up();
        echo_every_length(&mut players, &mut server.0[0]);
        drop(players);
        server = server.down("Connection refused");
        server.0[0].send((player(0), PLAYERS.port()).into(), b"lost");
        server.0[0].flush();
        assert_eq!(server.0[0].counters().send_errors, 1);
    }
}

#[test]
fn a_link_that_is_down_says_why() {
    let links = links(2);
    let (_players, right) = (players(&links), || links.options(0));
    for (options, words) in [
        (MemifOptions { secret: "testbee".into(), ..right() }, "the secret is wrong"),
        (MemifOptions { secret: String::new(), ..right() }, "the secret is wrong"),
        (MemifOptions { id: 7, ..right() }, "no interface has that ID"),
        (MemifOptions { queues: 3, ..right() }, "takes fewer queues"),
        (MemifOptions { queues: 1, ..right() }, "too few rings"),
    ] {
        assert_eq!(Server::<1>::start(options).down(words).link(), LinkState::Unconnected);
    }
    let server =
        Server::<1>::start(MemifOptions { gateway: Ipv4Addr::new(10, 9, 9, 9), ..right() });
    assert_eq!(server.down("10.9.9.9 does not answer ARP").link(), LinkState::NoGateway);
}

#[test]
fn options_that_cannot_work_are_refused() {
    let links = links(1);
    let right = || links.options(0);
    for (options, words) in [
        (MemifOptions { secret: "x".repeat(24), ..right() }, "23 bytes at most"),
        (MemifOptions { buffer_bytes: 100, ..right() }, "a multiple of 64"),
        (MemifOptions { queues: 0, ..right() }, "on 0 queues"),
        (MemifOptions { socket: "x".repeat(200).into(), ..right() }, "cannot be a socket"),
    ] {
        let refusal = MemifInterface::open(options, (SERVER, 1), |_| {}).err().unwrap();
        assert!(refusal.to_string().contains(words), "{refusal}");
    }
}

struct Testpmd(Child);

impl Testpmd {
    fn start(links: &MemifLinks, change: impl Fn(String) -> String) -> Testpmd {
        let cores = thread::allowed_cores().unwrap();
        let arguments = links.testpmd_arguments(&cores[..1], &cores).unwrap();
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", TESTPMD]).args(arguments.into_iter().map(change));
        command.stdin(Stdio::null()).stdout(File::create("/dev/null").unwrap());
        Testpmd(command.spawn().unwrap())
    }

    fn signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Testpmd {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn dpdk_carries_every_length_and_may_stall_or_restart() {
    let links = MemifLinks::new(1, 2, true).unwrap();
    let mut players = players(&links);
    let mut server = Server::<2>::start(links.options(0));
    let dpdk = Testpmd::start(&links, |it| it);
    server = server.up();
    server.0.iter_mut().for_each(|worker| echo_every_length(&mut players, worker));

    dpdk.signal(rustix::process::Signal::STOP);
    server = server.down("does not answer ARP");
    dpdk.signal(rustix::process::Signal::CONT);
    server = server.up();

    drop(dpdk);
    server = server.down("Connection refused");
    let _dpdk = Testpmd::start(&links, |it| it);
    server = server.up();
    (0..12).for_each(|_| echo_every_length(&mut players, &mut server.0[0]));
}

#[test]
fn dpdk_checks_the_secret_and_its_default_buffers_suit_ours() {
    let links = MemifLinks::new(1, 1, true).unwrap();
    let mut players = players(&links);
    let _dpdk = Testpmd::start(&links, |it| it.replace("bsize=128,", ""));
    let options = MemifOptions { buffer_bytes: 2048, ..links.options(0) };
    Server::<1>::start(MemifOptions { secret: "wrong".into(), ..options.clone() }).down("secret");
    let Server([mut worker], _) = Server::start(options).up();
    (0..6).for_each(|_| echo_every_length(&mut players, &mut worker));
}
