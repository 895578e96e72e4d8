//! The socket path, over loopback.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use surefoot_net::{
    Endpoint, Inbox, MAX_DATAGRAM_BYTES, SocketOptions, UdpEndpoint, thread, wait_readable,
};
use surefoot_testbed::echo::{Plan, Rig};

fn bind(address: &str, options: SocketOptions) -> UdpEndpoint {
    UdpEndpoint::bind(address.parse().unwrap(), options).unwrap()
}

fn plain() -> UdpEndpoint {
    bind("127.0.0.1:0", SocketOptions::default())
}

fn drain(
    endpoint: &mut UdpEndpoint,
    mut inbox: Inbox,
) -> Vec<(SocketAddr, Option<IpAddr>, Vec<u8>)> {
    let mut all = Vec::new();
    while wait_readable(&[endpoint], Duration::from_millis(100)) {
        endpoint.receive(&mut inbox);
        all.extend(
            inbox.iter_mut().map(|datagram| (datagram.from, datagram.to, datagram.bytes.to_vec())),
        );
    }
    all
}

#[test]
fn several_batches_arrive_whole_and_in_order() {
    let (mut sender, mut receiver) = (plain(), plain());
    let expected: Vec<_> =
        (0..150).map(|n| (sender.local_addr(), None, vec![n as u8; n])).collect();
    for (_, _, bytes) in &expected {
        sender.send(receiver.local_addr(), bytes);
    }
    sender.flush();
    assert_eq!(drain(&mut receiver, Inbox::default()), expected);
    assert_eq!(sender.counters().sent_bytes, receiver.counters().received_bytes);
}

#[test]
fn a_datagram_says_when_it_arrived_and_not_when_it_was_read() {
    const WAIT: Duration = Duration::from_millis(50);
    // IPv6's destination and a run's length leave the least room for the stamp.
    let (mut sender, mut receiver) = (bind("127.0.0.1:0", in_runs()), bind("[::]:0", in_runs()));
    receiver.report_arrivals(true).unwrap();
    let to = SocketAddr::from(([127, 0, 0, 1], receiver.local_addr().port()));
    // The kernel begins to stamp a moment after the first socket has asked.
    thread::sleep(10 * WAIT);
    let before = thread::BootInstant::now();
    (0..3).for_each(|_| sender.send(to, &[0; 200]));
    sender.flush();
    assert!(wait_readable(&[&receiver], Duration::from_secs(5)));
    thread::sleep(WAIT);
    let mut inbox = Inbox::new(MAX_DATAGRAM_BYTES);
    assert_eq!(receiver.receive(&mut inbox), 3);
    for datagram in inbox.iter_mut() {
        let age = datagram.arrived.unwrap().elapsed();
        assert!(age >= WAIT && age < before.elapsed() + WAIT, "{age:?}");
        assert_eq!((datagram.to, datagram.bytes.len()), (Some(to.ip()), 200));
    }
}

fn in_runs() -> SocketOptions {
    let report_destination = true;
    SocketOptions {
        send_runs_from: Some(100),
        receive_runs: true,
        report_destination,
        ..Default::default()
    }
}

#[test]
fn runs_arrive_as_the_datagrams_that_were_sent_whether_or_not_they_are_taken_whole() {
    let lengths = [&[1400; 70][..], &[9, 1400, 1401, 1401, 0, 200, 100, 200], &[100; 150]].concat();
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let mut sender = bind(address, in_runs());
        let (from, ip) = (sender.local_addr(), sender.local_addr().ip());
        let mut receivers = [true, false]
            .map(|receive_runs| bind(address, SocketOptions { receive_runs, ..in_runs() }));
        let expected =
            Vec::from_iter(lengths.iter().zip(0..).map(|(len, n)| (from, Some(ip), vec![n; *len])));
        let mut send = |receivers: &[UdpEndpoint]| {
            for (_, _, bytes) in &expected {
                receivers.iter().for_each(|to| sender.send_from(ip, to.local_addr(), bytes));
            }
            sender.flush();
        };
        send(&receivers);
        for receiver in &mut receivers {
            assert_eq!(drain(receiver, Inbox::new(MAX_DATAGRAM_BYTES)), expected);
            assert_eq!(receiver.counters().received, lengths.len() as u64);
        }
        send(&receivers);
        let mut inbox = Inbox::new(MAX_DATAGRAM_BYTES);
        assert!(wait_readable(&[&receivers[0]], Duration::from_secs(5)));
        assert!(receivers[0].receive(&mut inbox) > inbox.used(), "no run came whole");
        assert_eq!(sender.counters().sent, 4 * lengths.len() as u64);
    }
}

#[test]
fn a_bad_datagram_loses_no_other() {
    let (mut sender, mut receiver) = (plain(), plain());
    let good = receiver.local_addr();
    for bad in ["127.0.0.1:0", "[::1]:9"] {
        sender.send(bad.parse().unwrap(), b"unsendable");
        sender.send(good, b"good");
    }
    sender.send(good, &[0; 1473]);
    sender.send(good, &[0; 101]);
    sender.send(good, &[0; 100]);
    sender.flush();
    assert_eq!(drain(&mut receiver, Inbox::new(100)).len(), 3);
    assert_eq!((sender.counters().send_errors, receiver.counters().truncated), (3, 1));
}

#[test]
fn one_socket_stands_in_for_many_clients() {
    let mut clients =
        bind("0.0.0.0:0", SocketOptions { report_destination: true, ..Default::default() });
    let mut server = plain();
    let sources = [[127, 1, 2, 3], [127, 9, 0, 1]].map(IpAddr::from);
    for source in sources {
        clients.send_from(source, server.local_addr(), b"hello");
    }
    clients.flush();
    for (from, _, bytes) in drain(&mut server, Inbox::default()) {
        server.send(from, &bytes);
    }
    server.flush();
    let answered: Vec<_> =
        drain(&mut clients, Inbox::default()).iter().map(|reply| reply.1).collect();
    assert_eq!(answered, sources.map(Some));
}

#[test]
fn an_ipv6_socket_serves_both_families() {
    let options =
        SocketOptions { report_destination: true, dont_fragment: true, ..Default::default() };
    if UdpEndpoint::bind("[::1]:0".parse().unwrap(), options).is_err() {
        // Unlike `eprintln!`, this is not hidden when the test passes.
        return std::io::Write::write_all(
            &mut std::io::stderr(),
            b"\nnot run: this host has no IPv6\n",
        )
        .unwrap();
    }
    let mut server = bind("[::]:0", options);
    for address in ["[::1]:0", "127.0.0.1:0"] {
        let mut client = bind(address, SocketOptions::default());
        let (from, ip) = (client.local_addr(), client.local_addr().ip());
        client.send((ip, server.local_addr().port()).into(), b"ping");
        client.flush();
        assert_eq!(drain(&mut server, Inbox::default()), [(from, Some(ip), b"ping".to_vec())]);
        server.send_from(ip, from, b"pong");
        server.flush();
        assert_eq!(drain(&mut client, Inbox::default()).len(), 1);
    }
}

#[test]
fn a_wildcard_socket_answers_from_the_address_that_was_asked_and_else_from_the_advertised_one() {
    let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
    for wildcard in ["0.0.0.0:0"].into_iter().chain(has_ipv6.then_some("[::]:0")) {
        let mut server = bind(wildcard, SocketOptions::default());
        let port = server.local_addr().port();
        let at = |host| SocketAddr::from(([127, 0, 0, host], port));
        server.serve_at(&[at(9), ([192, 0, 2, 1], port).into()]).unwrap();
        let mut clients = [plain(), plain(), plain()];
        // The last client asks nothing, as one does whose shard has a new leader.
        for asked in [[7, 9], [9, 8]] {
            for (client, host) in clients.iter_mut().zip(asked) {
                client.send(at(host), b"ping");
                client.flush();
            }
            let (mut inbox, mut count) = (Inbox::default(), 0);
            while wait_readable(&[&server], Duration::from_millis(100)) {
                count += server.receive(&mut inbox);
                for it in inbox.iter_mut() {
                    it.other_address.into_iter().for_each(|ip| server.answer_from(ip, it.from));
                }
            }
            assert_eq!(count, 2);
            for (client, host) in clients.iter_mut().zip([asked[0], asked[1], 9]) {
                server.send(client.local_addr(), b"pong");
                server.flush();
                assert_eq!(drain(client, Inbox::default())[0].0, at(host));
            }
        }
    }
}

#[test]
fn the_largest_datagram_arrives() {
    let options = SocketOptions { max_datagram_bytes: MAX_DATAGRAM_BYTES, ..Default::default() };
    let mut endpoint = bind("127.0.0.1:0", options);
    endpoint.send(endpoint.local_addr(), &[7; MAX_DATAGRAM_BYTES]);
    endpoint.flush();
    assert_eq!(drain(&mut endpoint, Inbox::new(MAX_DATAGRAM_BYTES))[0].2, [7; MAX_DATAGRAM_BYTES]);
}

#[test]
fn the_kernels_drops_are_counted() {
    let mut sender = plain();
    let mut receiver =
        bind("127.0.0.1:0", SocketOptions { buffer_bytes: 4096, ..Default::default() });
    (0..200).for_each(|_| sender.send(receiver.local_addr(), &[0; 1000]));
    sender.flush();
    let arrived = drain(&mut receiver, Inbox::default()).len() as u64;
    assert!(arrived < 200);
    assert_eq!(receiver.counters().kernel_drops, 200 - arrived);
}

#[test]
fn a_thread_can_be_pinned() {
    let first = thread::allowed_cores().unwrap()[0];
    thread::pin_to_cores(&[first]).unwrap();
    assert_eq!(thread::allowed_cores().unwrap(), [first]);
    assert!(thread::pin_to_cores(&[usize::MAX]).is_err());
}

#[test]
fn the_echo_accounts_for_every_request() {
    let mut rig = Rig::sockets(2, 3, SocketOptions::default()).unwrap();
    let (duration, deadline) = (Duration::from_millis(200), Duration::from_secs(5));
    let plan = Plan { sessions: 10, duration, deadline, ..Plan::default() };
    let outcome = rig.run(&plan).unwrap();
    assert_eq!((outcome.scheduled, outcome.on_time), (200, 200));

    // Replies too large to send: what is never answered must count against the run.
    let outcome = rig.run(&Plan { reply_bytes: 2000, deadline: duration, ..plan }).unwrap();
    assert_eq!((outcome.on_time_share(), outcome.latency(0.5)), (0.0, None));
}
