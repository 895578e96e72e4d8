//! The AF_XDP path, on private networks. These need root.

use std::io::{Read, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use surefoot_net::{
    Counters, Endpoint, FrameEndpoint, Inbox, SocketOptions, UdpEndpoint, XdpError, XdpInterface,
    wait_readable,
};
use surefoot_testbed::echo::{Plan, Rig};
use surefoot_testbed::{HUB_IP, PLAYER_INTERFACE, Shape, Testbed};

const PORT: u16 = 7000;
const SHAPE: Shape = Shape { servers: 2, workers: 2, generators: 2, first_port: PORT };
const PATIENCE: Duration = Duration::from_secs(5);

fn testbed() -> Testbed {
    testbed_of(SHAPE)
}

/// Builds a testbed, and moves this test's thread into its hub.
fn testbed_of(shape: Shape) -> Testbed {
    assert!(rustix::process::geteuid().is_root(), "AF_XDP needs root");
    let testbed = Testbed::new(shape).unwrap();
    testbed.hub().enter().unwrap();
    testbed
}

fn worker_address(server: u8, worker: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Testbed::server_ip(server), PORT + worker)
}

fn start_server<const N: usize>(testbed: &Testbed, server: u8) -> [FrameEndpoint; N] {
    let start = || {
        let options = SocketOptions { max_datagram_bytes: 4000, ..SocketOptions::default() };
        let first = worker_address(server, 0);
        let interface = XdpInterface::attach(PLAYER_INTERFACE, first, N as u16, options)?;
        Ok(std::array::from_fn(|worker| interface.endpoint(worker as u16).unwrap()))
    };
    testbed.server(server).run(start).unwrap()
}

/// Waits for one datagram.
fn next(endpoint: &mut FrameEndpoint) -> (SocketAddr, Vec<u8>) {
    let mut inbox = Inbox::new(4000);
    assert!(wait_readable(&[endpoint], PATIENCE));
    assert_eq!(endpoint.receive(&mut inbox), 1);
    inbox.iter_mut().map(|datagram| (datagram.from, datagram.bytes.to_vec())).next().unwrap()
}

fn echo_one(worker: &mut FrameEndpoint) {
    let (from, bytes) = next(worker);
    worker.send(from, &bytes);
    worker.flush();
}

fn round_trip(generator: &mut FrameEndpoint, worker: &mut FrameEndpoint, bytes: &[u8]) {
    generator.send_from(Testbed::client_ip(7).into(), worker.local_addr(), bytes);
    generator.flush();
    echo_one(worker);
    assert_eq!(next(generator), (worker.local_addr(), bytes.to_vec()));
}

/// Sends the hub's own traffic for server 0 over the player link.
fn route_over_player_link() {
    let route = format!("route add {} dev players0 src {HUB_IP}", Testbed::server_ip(0));
    assert!(std::process::Command::new("ip").args(route.split(' ')).status().unwrap().success());
}

#[test]
fn every_generator_reaches_every_worker_without_the_kernel() {
    let _hub = testbed();
    let mut rig = Rig::xdp(SHAPE).unwrap();
    // Few enough for the rings to hold them all, however long a thread is kept waiting.
    let plan = Plan {
        sessions: 100,
        duration: Duration::from_millis(300),
        deadline: PATIENCE,
        ..Plan::default()
    };
    let outcome = rig.run(&plan).unwrap();
    let counters = rig.counters();
    assert_eq!((outcome.scheduled, outcome.on_time), (3000, 3000));
    assert_eq!((counters.wrong_queue, counters.sent_through_kernel), (0, 0));
}

#[test]
fn ordinary_clients_are_answered_whichever_queue_they_land_on() {
    let testbed = testbed();
    let [mut worker, _other] = start_server(&testbed, 0);
    route_over_player_link();
    // The kernel spreads these over the queues by hash, as a NIC does.
    for n in 0..64 {
        let client = UdpSocket::bind((Testbed::client_ip(n.into()), 0)).unwrap();
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        client.send_to(&[n; 1472], worker.local_addr()).unwrap();
        echo_one(&mut worker);
        let mut reply = [0; 1472];
        assert_eq!(client.recv_from(&mut reply).unwrap(), (1472, worker.local_addr()));
        assert_eq!(reply, [n; 1472]);
    }
    assert_eq!((worker.counters().wrong_queue, worker.counters().sent_through_kernel), (0, 0));
}

#[test]
fn more_workers_than_queues_each_get_all_their_frames_in_order_while_all_read_and_send() {
    const WORKERS: usize = 5;
    const ROUNDS: u32 = 300;
    const BURST: u32 = 20;
    let testbed = testbed_of(Shape { workers: WORKERS as u8, ..SHAPE });
    let mut generator = testbed.generator(1).unwrap();
    let workers: [_; WORKERS] = start_server(&testbed, 0);
    let addresses = workers.each_ref().map(|worker| worker.local_addr());
    // Nothing more is sent until a round is complete, so a wake-up that is missed ends the test.
    let serve = |mut worker: FrameEndpoint| {
        let (mut inbox, mut count) = (Inbox::default(), 0);
        while count < ROUNDS * BURST {
            assert!(wait_readable(&[&worker], PATIENCE));
            worker.receive(&mut inbox);
            for datagram in inbox.iter_mut() {
                assert_eq!(*datagram.bytes, count.to_le_bytes());
                worker.send(datagram.from, datagram.bytes);
                count += 1;
            }
            worker.flush();
        }
        assert_eq!((worker.counters().wrong_queue, worker.counters().sent_through_kernel), (0, 0));
    };
    std::thread::scope(|scope| {
        workers.into_iter().for_each(|worker| _ = scope.spawn(|| serve(worker)));
        let mut inbox = Inbox::default();
        for round in 0..ROUNDS {
            for count in round * BURST..(round + 1) * BURST {
                addresses.iter().for_each(|to| generator.send(*to, &count.to_le_bytes()));
            }
            generator.flush();
            let mut echoes = 0;
            while echoes < WORKERS * BURST as usize {
                assert!(wait_readable(&[&generator], PATIENCE));
                echoes += generator.receive(&mut inbox);
            }
        }
    });
}

#[test]
fn a_worker_that_does_not_read_holds_up_no_other_and_is_woken_for_what_they_sorted() {
    let testbed = testbed();
    let [mut worker, mut stalled] = start_server(&testbed, 0);
    let (mut generator, mut inbox) = (testbed.generator(0).unwrap(), Inbox::default());
    for _ in 0..100 {
        (0..50).for_each(|_| generator.send(stalled.local_addr(), &[0; 1000]));
        generator.send(worker.local_addr(), b"behind those");
        generator.flush();
        while worker.receive(&mut inbox) == 0 {
            assert!(wait_readable(&[&worker], PATIENCE));
        }
    }
    while wait_readable(&[&stalled], Duration::ZERO) {
        stalled.receive(&mut inbox);
    }
    let Counters { received, kernel_drops, .. } = stalled.counters();
    assert!(received > 0 && kernel_drops > 0 && received + kernel_drops == 5_000);
    assert_eq!((worker.counters().received, worker.counters().kernel_drops), (100, 0));
}

#[test]
fn the_interface_still_carries_other_traffic() {
    let testbed = testbed();
    let _workers = start_server::<2>(&testbed, 0);
    route_over_player_link();
    let bind =
        || Ok((TcpListener::bind(worker_address(0, 0))?, UdpSocket::bind(worker_address(0, 2))?));
    let (listener, next_port) = testbed.server(0).run(bind).unwrap();

    TcpStream::connect(worker_address(0, 0)).unwrap().write_all(b"tcp").unwrap();
    let mut text = String::new();
    listener.accept().unwrap().0.read_to_string(&mut text).unwrap();
    assert_eq!(text, "tcp");

    UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"udp", worker_address(0, 2)).unwrap();
    next_port.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(next_port.recv(&mut [0; 8]).unwrap(), 3);
}

#[test]
fn servers_reach_each_other_and_the_hub() {
    let testbed = testbed();
    let bind =
        |server| testbed.server(server).run(|| UdpSocket::bind(worker_address(server, 9))).unwrap();
    let (sender, hub) = (bind(0), UdpSocket::bind((HUB_IP, 0)).unwrap());
    for receiver in [bind(1), hub] {
        receiver.set_read_timeout(Some(PATIENCE)).unwrap();
        sender.send_to(&[0; 60_000], receiver.local_addr().unwrap()).unwrap();
        assert_eq!(receiver.recv(&mut [0; 60_000]).unwrap(), 60_000);
    }
}

#[test]
fn a_run_that_must_be_fragmented_goes_as_single_datagrams() {
    let testbed = testbed();
    let _workers = start_server::<2>(&testbed, 0);
    route_over_player_link();
    let receiver = testbed.server(0).run(|| UdpSocket::bind(worker_address(0, 9))).unwrap();
    receiver.set_read_timeout(Some(PATIENCE)).unwrap();
    let options =
        SocketOptions { max_datagram_bytes: 2000, send_runs_from: Some(1), ..Default::default() };
    let mut sender = UdpEndpoint::bind((HUB_IP, 0).into(), options).unwrap();
    (0..3).for_each(|_| sender.send(worker_address(0, 9).into(), &[0; 2000]));
    sender.flush();
    (0..3).for_each(|_| assert_eq!(receiver.recv(&mut [0; 9000]).unwrap(), 2000));
    assert_eq!((sender.counters().sent, sender.counters().send_errors), (3, 0));
}

#[test]
fn a_worker_can_speak_first_and_send_more_than_a_frame() {
    let testbed = testbed();
    let [mut worker, _other] = start_server(&testbed, 0);
    let mut generator = testbed.generator(1).unwrap();
    let client = (Testbed::client_ip(7), generator.local_addr().port()).into();
    for bytes in [vec![1; 10], vec![2; 3000]] {
        worker.send(client, &bytes);
        worker.flush();
        assert_eq!(next(&mut generator), (worker.local_addr(), bytes));
    }
    assert_eq!(worker.counters().sent_through_kernel, 2);
    round_trip(&mut generator, &mut worker, b"and the fast way still works");
    assert_eq!((worker.counters().sent_through_kernel, worker.counters().wrong_queue), (2, 0));
}

#[test]
fn a_dead_server_holds_up_no_other_and_can_come_back() {
    let testbed = testbed();
    let mut generator = testbed.generator(0).unwrap();
    let [mut survivor, _other] = start_server(&testbed, 1);
    drop(start_server::<2>(&testbed, 0));
    for _ in 0..10_000 {
        generator.send(worker_address(0, 1).into(), b"anyone there?");
    }
    round_trip(&mut generator, &mut survivor, b"still here");
    // What the kernel still has in hand must not reach the new socket, and be taken for the next.
    std::thread::sleep(Duration::from_millis(100));
    let [_other, mut restarted] = start_server(&testbed, 0);
    round_trip(&mut generator, &mut restarted, b"back");
    assert_eq!(restarted.counters().wrong_queue, 0);
}

#[test]
fn malformed_frames_and_overflow_are_counted() {
    let testbed = testbed();
    let [mut worker, _other] = start_server(&testbed, 0);
    let mut generator = testbed.generator(0).unwrap();
    generator.send_from([224, 0, 0, 1].into(), worker.local_addr(), b"from a multicast address");
    (0..10_000).for_each(|_| generator.send(worker.local_addr(), b"flood"));
    generator.flush();
    let mut inbox = Inbox::default();
    while wait_readable(&[&worker], Duration::from_millis(100)) {
        worker.receive(&mut inbox);
    }
    let counters = worker.counters();
    assert_eq!(counters.malformed, 1);
    assert!(counters.kernel_drops > 0);
    assert_eq!(
        counters.received + counters.kernel_drops + generator.counters().send_errors,
        10_000
    );
}

#[test]
fn what_is_missing_is_named() {
    let testbed = testbed();
    testbed.server(0).enter().unwrap();
    let attach = |name, workers| {
        XdpInterface::attach(name, worker_address(0, 0), workers, SocketOptions::default())
    };
    assert!(matches!(attach("nonesuch", 1), Err(XdpError::NoSuchInterface(_))));
    assert!(matches!(attach("lo", 1), Err(XdpError::DriverRefused { .. })));
    assert!(matches!(attach(PLAYER_INTERFACE, 0), Err(XdpError::BadPorts { .. })));
    let _first = attach(PLAYER_INTERFACE, 2).unwrap();
    assert!(matches!(attach(PLAYER_INTERFACE, 2), Err(XdpError::InterfaceBusy(_))));
    // This thread alone gives up root.
    rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65534)).unwrap();
    assert!(matches!(attach(PLAYER_INTERFACE, 2), Err(XdpError::NotPermitted(_))));
}

#[test]
fn a_peer_that_comes_by_another_link_is_not_answered_on_the_failed_one() {
    let testbed = testbed();
    // The server's route to the hub leaves by the other link, so only this makes it answer directly.
    let own_address = format!("address add {}/32 dev {PLAYER_INTERFACE}\n", Testbed::server_ip(0));
    testbed.server(0).configure(&own_address).unwrap();
    let [mut worker, _other] = start_server(&testbed, 0);
    route_over_player_link();
    let client = UdpSocket::bind((HUB_IP, 0)).unwrap();
    client.set_read_timeout(Some(PATIENCE)).unwrap();
    for sent_through_kernel in [0, 1] {
        client.send_to(b"input", worker.local_addr()).unwrap();
        echo_one(&mut worker);
        assert_eq!(worker.counters().sent_through_kernel, sent_through_kernel);
        assert_eq!(client.recv(&mut [0; 16]).unwrap(), 5);
        let cut =
            std::process::Command::new("ip").args(["link", "set", "players0", "down"]).status();
        assert!(cut.unwrap().success());
    }
}
