//! A relay joined to the socket that faces the servers.
//!
//! That socket is not the players' own, so a flood there cannot crowd the replies out of its queue.

use std::hash::{BuildHasher, Hash, RandomState};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use surefoot_game::Time;
use surefoot_net::thread::BootInstant;
use surefoot_net::{Datagram, Endpoint, Inbox, MAX_DATAGRAM_BYTES, SocketOptions, UdpEndpoint};
use surefoot_wire::bundle::{LEAST_RUN_BYTES, MAX_BUNDLE_BYTES};

use crate::{Relay, Setup};

/// All of a relay but its players' transport. No call blocks.
pub struct RelayIo<P, S = RandomState> {
    /// The logic.
    pub relay: Relay<P, S>,
    /// The socket, to wait on or to count from.
    pub servers: UdpEndpoint,
    inbox: Inbox,
}

impl<P: Copy + Eq + Hash, S: BuildHasher + Default> RelayIo<P, S> {
    /// Binds a free port, on `source` or else on every address of both families. After
    /// a restart the port is another, so replies to the old connection IDs do not even arrive.
    pub fn open(
        now: Time,
        source: Option<IpAddr>,
        setup: Setup,
        random_seed: [u8; 32],
    ) -> io::Result<Self> {
        let options = SocketOptions {
            max_datagram_bytes: MAX_BUNDLE_BYTES,
            send_runs_from: Some(LEAST_RUN_BYTES),
            receive_runs: true,
            ..Default::default()
        };
        let bind = |ip: IpAddr| UdpEndpoint::bind((ip, 0).into(), options);
        let servers = match source {
            Some(source) => bind(source),
            // A kernel may have no IPv6 at all.
            None => {
                bind(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| bind(Ipv4Addr::UNSPECIFIED.into()))
            }
        }?;
        let inbox = Inbox::new(MAX_DATAGRAM_BYTES);
        Ok(RelayIo { relay: Relay::new(now, setup, random_seed), servers, inbox })
    }

    /// Takes a player's packet.
    #[inline]
    pub fn handle_player(&mut self, now: Time, from: P, packet: &[u8]) {
        self.relay.handle_player(now, from, packet, |to, bundle| self.servers.send(to, bundle));
    }

    /// Reads a batch of bundles, and hands each packet in them to `to_player`, after the relay's own refusals.
    /// With it goes [`Datagram::arrived`].
    /// Returns how many bundles, or runs of them, there were: after [`surefoot_net::BATCH`], more may be waiting.
    #[inline]
    pub fn receive(
        &mut self,
        now: Time,
        mut to_player: impl FnMut(P, &mut [u8], Option<BootInstant>),
    ) -> usize {
        self.relay.send_refusals(&mut |to, packet: &mut [u8]| to_player(to, packet, None));
        self.servers.receive(&mut self.inbox);
        for Datagram { from, bytes, arrived, .. } in self.inbox.iter_mut() {
            self.relay.handle_server(now, from, bytes, |to, packet| to_player(to, packet, arrived));
        }
        self.inbox.used()
    }

    /// Runs the timers, and sends the bundles that are due.
    pub fn end_pass(&mut self, now: Time) {
        self.relay.end_pass(now, |to, bundle| self.servers.send(to, bundle));
        self.servers.flush();
    }
}
