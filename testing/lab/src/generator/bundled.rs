//! `--bundled`: a generator that is its own relay, and so spares itself a datagram for each input.
//!
//! The servers cannot tell. What is left out is the work of real relays, and the report says so.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use surefoot_game::Time;
use surefoot_load::{Batch, DeviceAddress};
use surefoot_net::pacer::Pacer;
use surefoot_net::{BATCH, Endpoint, wait_readable};
use surefoot_relay::{RelayIo, Setup};

use super::transport::{Deliver, Transport};

/// The relay in the clients' tokens. No packet ever goes there.
pub const ENDPOINT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1);

const LONGEST_PERIOD: Duration = Duration::from_millis(1);
const READY_LIMIT: Duration = Duration::from_secs(20);

struct Bundled {
    relay_io: RelayIo<DeviceAddress, foldhash::fast::RandomState>,
    bundle_wait: Duration,
    origin: Instant,
    /// As of the last receive or flush. The clock is not read for every packet.
    now: Time,
}

/// Returns once the shard map is known.
pub fn open(setup: Setup) -> Result<Box<dyn Transport>> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    let bundle_wait = Duration::from_micros(setup.shape.wait_us.into());
    let relay_io = RelayIo::open(Time(0), None, setup, seed)?;
    let mut bundled = Bundled { relay_io, bundle_wait, origin: Instant::now(), now: Time(0) };
    while !bundled.relay_io.relay.is_ready(bundled.now) {
        let why = "no server sends the shard map: do they have the same `relays` secret?";
        ensure!(bundled.origin.elapsed() < READY_LIMIT, why);
        bundled.flush();
        wait_readable(&[&bundled.relay_io.servers], Duration::from_millis(10));
        bundled.receive(&mut |_, _, _, _| {});
    }
    Ok(Box::new(bundled))
}

impl Transport for Bundled {
    fn receive(&mut self, deliver: &mut Deliver) -> bool {
        self.now = self.origin.elapsed().into();
        self.relay_io.receive(self.now, |to, packet, at| deliver(to, ENDPOINT, packet, at)) == BATCH
    }

    fn send(&mut self, from: DeviceAddress, _: SocketAddr, bytes: &[u8]) {
        self.relay_io.handle_player(self.now, from, bytes);
    }

    fn send_all(&mut self, batch: &Batch) {
        let RelayIo { relay, servers, .. } = &mut self.relay_io;
        relay.handle_numbered(self.now, batch.numbered(), |to, bundle| servers.send(to, bundle));
    }

    fn flush(&mut self) {
        self.now = self.origin.elapsed().into();
        // A bundle that was due a moment from now would otherwise wait for a whole sleep more.
        if self.bundle_wait <= LONGEST_PERIOD {
            self.relay_io.relay.end_waits();
        }
        self.relay_io.end_pass(self.now);
    }

    fn report_arrivals(&self) -> std::io::Result<()> {
        self.relay_io.servers.report_arrivals(true)
    }

    fn choose_nap(&self, pacer: &mut Pacer, took: Duration) -> Duration {
        let round_trip = self.relay_io.relay.round_trip();
        pacer.set_round_trip(round_trip);
        match self.bundle_wait.is_zero() {
            // Across a slow network, where datagrams are dear, quicker passes must not make more of them.
            true => pacer
                .choose_nap(took)
                .max((round_trip / 2).min(LONGEST_PERIOD).saturating_sub(took)),
            // A bundle leaves no more often than this anyway.
            false => self.bundle_wait.min(LONGEST_PERIOD).saturating_sub(took),
        }
    }
}
