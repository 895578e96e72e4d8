//! Links from simulated players to relays on this machine, with AF_XDP at both ends. Needs root.
//!
//! ```text
//!  a namespace of its own                 where the caller is
//!    relay{r} ═══ a queue a generator ═══ the relay's interface     its bundles leave by a socket
//! ```
//!
//! The relays stay where they can reach the servers. Each adds an interface and one address there,
//! and no route. Both vanish with the namespace, even after a `kill -9`.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use surefoot_net::wiring::{Hop, Hops, Queues, attach_xdp};
use surefoot_net::{FrameEndpoint, PATIENT_XDP_FRAMES, SocketOptions};

use super::{FIRST_GENERATOR, Namespace, Testbed};

/// Set aside for benchmarks, by RFC 2544.
const RELAY_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);

/// No interface has these. AF_XDP does not mind, but the kernel ignores such frames. So it does not
/// answer for a dead relay, which would send packets to made-up players by the machine's own routes.
const PLAYERS_MAC: [u8; 6] = [2, 0, 0, 0, 2, 0];
const RELAY_MAC: [u8; 6] = [2, 0, 0, 0, 2, 1];

/// The players' side of the links.
pub struct Street {
    namespace: Namespace,
    port: u16,
    /// By relay.
    links: Vec<Arc<Queues>>,
}

impl Street {
    /// Builds a link for each relay, whose endpoint will be at `port`.
    pub fn new(relays: u8, generators: u8, port: u16) -> io::Result<Self> {
        if relays == 0 || generators == 0 {
            return Err(io::Error::new(ErrorKind::InvalidInput, "a link needs two ends"));
        }
        let mut street = Street { namespace: Namespace::new()?, port, links: Vec::new() };
        let queues = format!("numrxqueues {generators} numtxqueues {generators}");
        for relay in 0..relays {
            let (near, far) = (Self::interface(relay), format!("relay{relay}"));
            Namespace::current()?.configure(&format!(
                "link add {near} {queues} type veth peer name {far} {queues} netns {}
                 address add {}/32 dev {near}
                 link set {near} up\n",
                street.namespace.path(),
                street.endpoint(relay).ip(),
            ))?;
            street.namespace.configure(&format!("link set {far} up\n"))?;
            let (ports, frames) =
                ((FIRST_GENERATOR, generators.into()), PATIENT_XDP_FRAMES / usize::from(relays));
            // A relay has one thread, which sends on the first queue.
            street.links.push(street.namespace.run(|| Ok(attach_xdp(&far, ports, frames, 1)?))?);
        }
        Ok(street)
    }

    /// The interface that a relay is to take over. Relays are numbered from 0.
    pub fn interface(relay: u8) -> String {
        format!("sf{}-{relay}", std::process::id())
    }

    /// Where a relay is to listen.
    pub fn endpoint(&self, relay: u8) -> SocketAddrV4 {
        let place = (std::process::id() % (1 << 9)) << 8 | u32::from(relay);
        SocketAddrV4::new(Ipv4Addr::from_bits(RELAY_NETWORK.to_bits() | place), self.port)
    }

    /// A generator thread's endpoint, which reaches every relay from any [`Testbed::client_ip`].
    pub fn generator(&self, generator: u8) -> io::Result<FrameEndpoint> {
        let hops = Hops::fixed((0..self.links.len() as u8).map(|relay| {
            let (our_mac, next_mac, our_ip) = (PLAYERS_MAC, RELAY_MAC, Testbed::client_ip(0));
            (self.endpoint(relay), Hop { interface: relay.into(), our_mac, next_mac, our_ip })
        }));
        let options = SocketOptions { report_destination: true, ..SocketOptions::default() };
        let port = (FIRST_GENERATOR, generator.into());
        self.namespace.run(|| FrameEndpoint::open(port, &self.links, hops, options))
    }
}
