//! Zones on one machine: a network namespace for each, joined by links that have a delay.
//!
//! Players, relays and the lab stay where they are. They reach each zone at once, by a link of its
//! own, so each zone sees them at another address. Not every kernel has `tc-netem`, so packets between
//! zones go through TUN devices, and a thread for each zone holds them back.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use surefoot_testbed::Namespace;
use tun_tap::{Iface, Mode};

/// Holds the addresses of all zones.
pub const NETWORK: &str = "198.18.0.0/16";
/// Where every zone reaches what is in none.
pub const OUTSIDE: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);
/// To wake for each packet would cost more. This adds about 0.3 ms to a round trip.
const LOOK_EVERY: Duration = Duration::from_micros(100);
/// One thread carries far less than a real link, so a copy of a database would otherwise fill its queue.
const TCP_WINDOW_BYTES: usize = 64 << 10;
/// Where an IPv4 header has the third byte of its destination.
const DESTINATION_ZONE: usize = 18;

/// One of them, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Zone(pub u8);

pub struct Zones {
    outside: Namespace,
    hosts: Vec<Namespace>,
    /// One in each zone. The threads end when these are dropped.
    _tunnels: Arc<Vec<Iface>>,
}

impl Zone {
    pub fn network(self) -> String {
        format!("{}/24", self.address(0))
    }

    pub fn address(self, host: u8) -> Ipv4Addr {
        Ipv4Addr::new(198, 18, self.0, host)
    }
}

impl Zones {
    pub fn new(count: u8, round_trip: Duration) -> Result<Zones> {
        let (outside, mut hosts, mut tunnels) = (Namespace::current()?, Vec::new(), Vec::new());
        for zone in 1..=count {
            let host = Namespace::new()?;
            let tunnel = host.run(|| Iface::without_packet_info("others", Mode::Tun));
            let tunnel = tunnel.context("it needs /dev/net/tun")?;
            tunnel.set_non_blocking()?;
            tunnels.push(tunnel);
            outside.configure(&format!(
                "link add zone{zone} up type veth peer name players netns {}\n\
                 address add 198.19.{zone}.1/24 dev zone{zone}\n\
                 route add 198.18.{zone}.0/24 via 198.19.{zone}.2\n\
                 address replace {OUTSIDE}/32 dev lo\n",
                host.path()
            ))?;
            // A network on the loopback device makes all of its addresses local.
            host.configure(&format!(
                "link set lo up\nlink set players up\nlink set others txqueuelen 10000 up\n\
                 address add 198.18.{zone}.254/24 dev lo\n\
                 address add 198.19.{zone}.2/24 dev players\n\
                 route add {NETWORK} dev others src 198.18.{zone}.254 window {TCP_WINDOW_BYTES}\n\
                 route add default via 198.19.{zone}.1\n"
            ))?;
            hosts.push(host);
        }
        let tunnels = Arc::new(tunnels);
        for from in 0..hosts.len() {
            let tunnels = Arc::downgrade(&tunnels);
            std::thread::spawn(move || pass_on(&tunnels, from, round_trip / 2));
        }
        Ok(Zones { outside, hosts, _tunnels: tunnels })
    }

    /// Machines of each kind are dealt to the zones in turn. `number` counts from 1.
    pub fn of(&self, number: u8) -> Zone {
        Zone((number - 1) % self.hosts.len() as u8 + 1)
    }

    /// With the one that is outside them all.
    pub fn hosts(&self) -> impl Iterator<Item = &Namespace> {
        self.hosts.iter().chain([&self.outside])
    }

    pub fn host(&self, zone: Zone) -> &Namespace {
        &self.hosts[usize::from(zone.0) - 1]
    }
}

impl Drop for Zones {
    /// The kernel would remove the links only later, and the next trial of a search needs their names.
    fn drop(&mut self) {
        let script =
            String::from_iter((1..=self.hosts.len()).map(|it| format!("link del zone{it}\n")));
        let _ = self.outside.configure(&script);
    }
}

/// Gives each packet that leaves one zone to the zone that it is for, after `delay`.
fn pass_on(tunnels: &Weak<Vec<Iface>>, from: usize, delay: Duration) {
    let (mut held, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; 1 << 16]);
    while let Some(tunnels) = tunnels.upgrade() {
        let now = Instant::now();
        while let Some((_, packet)) = held.front().filter(|(due, _)| *due <= now) {
            let zone = packet.get(DESTINATION_ZONE).and_then(|it| it.checked_sub(1));
            if let Some(to) = zone.and_then(|it| tunnels.get(usize::from(it))) {
                // A packet that cannot be delivered is lost, as on any network.
                let _ = to.send(packet);
            }
            held.pop_front();
        }
        if let Ok(bytes) = tunnels[from].recv(&mut buffer) {
            held.push_back((now + delay, buffer[..bytes].to_vec()));
        } else {
            std::thread::sleep(LOOK_EVERY);
        }
    }
}
