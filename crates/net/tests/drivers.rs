//! AF_XDP on interfaces and networks that are not plain. These need root.
//!
//! ```text
//!  the network's namespace                              the server's
//!    router ════════════════════════════════════════════ eth0, at 10.0.0.1
//!      └─ balancer, with another Ethernet address
//!    trunk ═════════════════════════════════════════════ other
//! ```

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use surefoot_net::{
    Endpoint, FrameEndpoint, Inbox, LinkState, SocketOptions, XdpError, XdpInterface, wait_readable,
};
use surefoot_testbed::Namespace;

const PATIENCE: Duration = Duration::from_secs(10);
const OWN: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// It is on the server's loopback, and the balancer forwards to it.
const SHARED: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 1);
const PLAYER: Ipv4Addr = Ipv4Addr::new(10, 7, 0, 1);

struct Site {
    network: Namespace,
    machine: Namespace,
}

struct Server {
    port: FrameEndpoint,
    asked_at: Ipv4Addr,
    news: Receiver<Result<String, String>>,
}

impl Site {
    /// This thread moves to the server's machine.
    fn new() -> Site {
        let [network, machine] = [(); 2].map(|()| Namespace::new().unwrap());
        for namespace in [&network, &machine] {
            for (name, value) in [("rp_filter", "0"), ("arp_ignore", "1"), ("arp_announce", "2")] {
                let set =
                    |of| std::fs::write(format!("/proc/sys/net/ipv4/conf/{of}/{name}"), value);
                namespace.run(|| ["all", "default"].into_iter().try_for_each(set)).unwrap();
            }
        }
        let (site, one) = (Site { network, machine }, "numrxqueues 1 numtxqueues 1");
        let there = site.machine.path();
        site.on_network(&format!(
            "link add router {one} type veth peer name eth0 {one} netns {there}
             link add balancer link router type macvlan
             link add trunk type veth peer name other netns {there}
             address add {PLAYER}/32 dev lo
             address add 10.0.0.254/24 dev router
             address add 10.0.1.254/24 dev trunk
             link set lo up
             link set router up
             link set balancer up
             link set trunk up
             route add {SHARED} via {OWN} dev balancer onlink"
        ));
        site.on_machine(&format!(
            "address add {SHARED}/32 dev lo
             address add {OWN}/24 dev eth0
             address add 10.0.1.1/24 dev other
             link set lo up
             link set eth0 up
             link set other up
             route add default via 10.0.0.254"
        ));
        // So that ARP between the server and the balancer has no part in any test.
        let mac = "02:00:00:00:00:01";
        site.on_machine(&format!("link set eth0 address {mac}"));
        site.on_network(&format!("neighbour add {OWN} lladdr {mac} dev balancer"));
        // Like any balancer with direct return, it is no router.
        site.nft("add table ip t; add chain ip t c { type filter hook prerouting priority 0; }");
        site.nft("add rule ip t c iifname balancer drop");
        site.machine.enter().unwrap();
        site
    }

    fn on_network(&self, script: &str) {
        self.network.configure(&format!("{script}\n")).unwrap();
    }

    fn on_machine(&self, script: &str) {
        self.machine.configure(&format!("{script}\n")).unwrap();
    }

    fn nft(&self, command: &str) {
        let nft = || std::process::Command::new("nft").arg(command).status();
        assert!(self.network.run(nft).unwrap().success());
    }

    /// Waits until a player is answered, and the reply has gone the way that is expected.
    #[track_caller]
    fn until_answered(&self, server: &mut Server, is_through_kernel: bool) {
        until(|| {
            let before = server.port.counters().sent_through_kernel;
            let player = self.network.run(|| UdpSocket::bind((PLAYER, 0))).unwrap();
            server.answers(&player, Duration::from_millis(100))
                && (server.port.counters().sent_through_kernel > before) == is_through_kernel
        });
        assert_eq!(server.port.counters().wrong_queue, 0);
    }
}

impl Server {
    fn start(interface: &str, address: Ipv4Addr) -> Result<Server, XdpError> {
        let (teller, news) = mpsc::channel();
        let tell = move |it: Result<&str, &str>| {
            _ = teller.send(it.map(String::from).map_err(String::from));
        };
        let (ports, options) = ((SocketAddrV4::new(address, 7000), 1), SocketOptions::default());
        let interface = XdpInterface::attach_and_tell(interface, ports, options, tell)?;
        Ok(Server { port: interface.endpoint(0)?, asked_at: address, news })
    }

    fn answers(&mut self, player: &UdpSocket, within: Duration) -> bool {
        player.set_read_timeout(Some(within)).unwrap();
        player.send_to(b"input", (self.asked_at, self.port.local_addr().port())).unwrap();
        let mut inbox = Inbox::default();
        wait_readable(&[&self.port], within);
        self.port.receive(&mut inbox);
        inbox.iter_mut().for_each(|it| self.port.send(it.from, it.bytes));
        self.port.flush();
        player.recv(&mut [0; 8]).is_ok()
    }

    #[track_caller]
    fn until_warned(&self, words: &str) {
        until(|| self.news.try_iter().any(|it| it.is_err_and(|it| it.contains(words))));
    }
}

#[track_caller]
fn until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_reply_goes_to_the_router_and_not_to_the_balancer_that_brought_the_input() {
    let site = Site::new();
    for bound_to in [SHARED, Ipv4Addr::UNSPECIFIED] {
        let server = Server::start("eth0", bound_to).unwrap();
        site.until_answered(&mut Server { asked_at: SHARED, ..server }, false);
    }
}

#[test]
fn replies_follow_a_router_that_is_replaced_without_a_word() {
    let site = Site::new();
    // The kernel then checks its neighbours within a few seconds.
    site.on_machine(
        "ntable change name arp_cache dev eth0 base_reachable 200 delay_probe 100 retrans 100",
    );
    let mut server = Server::start("eth0", SHARED).unwrap();
    site.until_answered(&mut server, false);
    site.on_network("link set router address 02:00:00:00:00:fe");
    site.until_answered(&mut server, false);
}

/// A card that takes tags off shows a VLAN's frames as its own. The test machine's kernel may have no
/// VLANs, so another link stands in for the VLAN's interface.
#[test]
fn a_reply_whose_route_leaves_by_another_interface_goes_through_the_kernel_and_the_log_says_so() {
    let site = Site::new();
    site.on_machine("route replace default via 10.0.1.254");
    site.nft("add rule ip t c iifname router drop");
    let mut server = Server::start("eth0", SHARED).unwrap();
    server.until_warned("leaves by other");
    site.until_answered(&mut server, true);
}

#[test]
fn replies_follow_rules_and_narrow_routes_as_they_change() {
    let site = Site::new();
    let mut server = Server::start("eth0", SHARED).unwrap();
    let rule = format!("from {SHARED} to {PLAYER}/31 table 7");
    for (change, is_through_kernel) in [
        (format!("route add default via 10.0.1.254 table 7\nrule add {rule}"), true),
        (format!("route add {PLAYER} via 10.0.0.254 table 7"), false),
        (format!("route add {PLAYER} via 10.0.1.254\nrule del {rule}"), true),
        (format!("route del {PLAYER}"), false),
    ] {
        site.on_machine(&change);
        site.until_answered(&mut server, is_through_kernel);
    }
}

#[test]
fn an_interface_with_an_address_of_its_own_needs_no_route() {
    let site = Site::new();
    site.on_machine("route replace default via 10.0.1.254");
    site.until_answered(&mut Server::start("eth0", OWN).unwrap(), false);
}

#[test]
fn a_peer_that_turns_to_another_link_is_answered_there_though_ours_has_its_carrier() {
    let site = Site::new();
    site.on_machine("route replace default via 10.0.1.254");
    let mut server = Server::start("eth0", OWN).unwrap();
    let player = site.network.run(|| UdpSocket::bind((PLAYER, 0))).unwrap();
    assert!(server.answers(&player, PATIENCE));
    site.on_network(&format!("route add {OWN} via 10.0.1.1"));
    site.nft("add rule ip t c iifname router drop");
    assert!(server.answers(&player, PATIENCE));
}

/// A bridge stands in for a bond, which the test machine's kernel may lack.
#[test]
fn an_interface_with_members_is_refused_and_a_member_serves() {
    let site = Site::new();
    site.on_machine(&format!(
        "link add bond0 address 02:00:00:00:00:01 type bridge
         link set eth0 master bond0
         address del {OWN}/24 dev eth0
         address add {OWN}/24 dev bond0
         link set bond0 up
         route add default via 10.0.0.254"
    ));
    let refusal = Server::start("bond0", OWN).err().unwrap().to_string();
    assert!(refusal.contains("its members (eth0)"), "{refusal}");
    site.until_answered(&mut Server::start("eth0", OWN).unwrap(), true);
}

#[test]
fn the_mode_is_told_and_so_is_a_link_that_fails_or_goes() {
    let site = Site::new();
    let server = Server::start("eth0", OWN).unwrap();
    assert!(server.news.recv().unwrap().unwrap().contains("copies frames"));
    assert_eq!(server.port.link(), Some(LinkState::Up));
    site.on_network("link set router down");
    server.until_warned("no carrier");
    assert_eq!(server.port.counters().link, Some(LinkState::NoCarrier));
    site.on_network("link set router up");
    until(|| server.port.link() == Some(LinkState::Up));
    site.on_machine("link del eth0");
    until(|| server.port.link() == Some(LinkState::Gone));
}

#[test]
fn a_start_waits_for_a_card_that_attaching_has_reset() {
    let site = Site::new();
    // While this one has the interface, the second has looked at it but cannot attach.
    let first = Server::start("eth0", OWN).unwrap();
    std::thread::scope(|scope| {
        let second = scope.spawn(|| Server::start("eth0", OWN).unwrap().port.link());
        std::thread::sleep(Duration::from_millis(700));
        site.on_network("link set router down");
        drop(first);
        std::thread::sleep(Duration::from_secs(1));
        site.on_network("link set router up");
        assert_eq!(second.join().unwrap(), Some(LinkState::Up));
    });
}
