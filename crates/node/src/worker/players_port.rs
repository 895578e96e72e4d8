//! Between the players' socket and the [`Worker`]. A direct player's datagram passes straight
//! through. A relay's bundles are opened on the way in, and made on the way out, so the worker sees
//! a relayed player as just another address.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::bundle::map::{Answer, ClusterInfo, GROUPS, Query, digest};
use surefoot_wire::bundle::{Bundler, Contents, Direction, Unbundler, Unopened};
use surefoot_wire::{Entropy, Keyring, Kind, MAX_PACKET_BYTES, assert_fits};

use crate::counters::Dropped;
use crate::io::outbox::{Datagrams, Outbox, PlayerAddress};
use crate::worker::{PlayerPacket, Worker};

/// One query draws no further group once it has drawn this many routes.
const ROUTES_PER_QUERY: usize = 512;
/// A relay's report is believed if it follows an answer of this worker's by less than so many milliseconds.
const NONCE_LIFE_MS: u32 = 2_000;
/// The most packets that the worker is given at once. It visits each shard once for each batch.
const BATCH_PACKETS: usize = 1_024;
const REPORT_EVERY: Duration = Duration::from_secs(60);

/// A relay or a view server that has been silent for this long is taken to have been removed.
pub const MISSED_FOR: Duration = Duration::from_secs(600);

/// Takes all that arrives at the players' port, and all that leaves by it.
pub struct PlayersPort {
    /// `None` while there is no relay secret.
    ends: Option<(Unbundler, Bundler)>,
    /// Answers about the map, which belong to no player.
    answers: Datagrams<SocketAddr>,
    entropy: Entropy,
    /// A nonce is this plus the time, so no other worker takes it, and this one not for long.
    first_nonce: u32,
    bundles_opened: u64,
    /// When each machine with a relay last asked for the map, which every relay does all the time.
    relays: BTreeMap<IpAddr, Time>,
    /// When the log was last told of a relay that cannot be read.
    reported_at: Option<Time>,
}

impl PlayersPort {
    /// Without keys, every bundle is dropped. Outside a simulation, `random_seed` must come from
    /// the operating system.
    pub fn new(keys: Option<Keyring>, random_seed: [u8; 32]) -> PlayersPort {
        let mut entropy = Entropy::new(random_seed);
        let mut port = PlayersPort {
            ends: None,
            answers: Datagrams::default(),
            first_nonce: u32::from_le_bytes(entropy.bytes()),
            entropy,
            bundles_opened: 0,
            relays: BTreeMap::new(),
            reported_at: None,
        };
        port.set_keys(keys);
        port
    }

    /// Replaces the keys.
    pub fn set_keys(&mut self, keys: Option<Keyring>) {
        match (&mut self.ends, keys) {
            (_, None) => self.ends = None,
            (Some((unbundler, bundler)), Some(keys)) => {
                unbundler.set_keys(keys.clone());
                bundler.set_keys(keys);
            }
            (None, Some(keys)) => {
                let entropy = Entropy::new(self.entropy.bytes());
                let bundler = Bundler::new(Direction::Down, keys.clone(), entropy);
                self.ends = Some((Unbundler::new(Direction::Up, keys), bundler));
            }
        }
    }

    /// Gives `worker` the players' own datagrams, and each packet of the bundles, in order.
    pub fn receive<'a, G: Game>(
        &mut self,
        worker: &mut Worker<G>,
        now: Time,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a mut [u8])>,
        out: &mut Outbox,
    ) {
        let mut batch = Vec::with_capacity(BATCH_PACKETS);
        self.unpack(
            worker,
            now,
            datagrams,
            #[inline(always)]
            |worker, packet| {
                if batch.len() == BATCH_PACKETS {
                    std::hint::cold_path();
                    worker.handle_players(now, &mut batch, out);
                    batch.clear();
                }
                batch.push(packet);
            },
        );
        worker.handle_players(now, &mut batch, out);
    }

    /// The same, for a caller that will `take` the packets to the worker itself.
    #[inline(always)]
    pub fn unpack<'a, G: Game>(
        &mut self,
        worker: &mut Worker<G>,
        now: Time,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a mut [u8])>,
        mut take: impl FnMut(&mut Worker<G>, PlayerPacket<'a>),
    ) {
        let mut is_first = true;
        for (socket, bytes) in datagrams {
            if std::mem::take(&mut is_first) {
                worker.note_reached(now);
            }
            if Kind::of(bytes) == Ok(Kind::BundleUp) {
                let taken = self.unbundle(worker, now, (socket, bytes), &mut take);
                taken.unwrap_or_else(|why| worker.count_drops(why, 1));
            } else if bytes.len() > MAX_PACKET_BYTES {
                worker.count_drops(Dropped::Malformed, 1);
            } else {
                take(worker, PlayerPacket { from: socket.into(), bytes });
            }
        }
    }

    #[inline(always)]
    fn unbundle<'a, G: Game>(
        &mut self,
        worker: &mut Worker<G>,
        now: Time,
        (socket, bundle): (SocketAddr, &'a mut [u8]),
        take: &mut impl FnMut(&mut Worker<G>, PlayerPacket<'a>),
    ) -> Result<(), Dropped> {
        let mut query = None;
        for (connection_id, bytes) in self.open(now, socket, bundle)? {
            let from = PlayerAddress { connection_id, ..socket.into() };
            match connection_id {
                Some(_) => take(worker, PlayerPacket { from, bytes }),
                None => query = Some(bytes),
            }
        }
        if let Some(query) = query {
            let query = Query::read(query).inspect_err(|_| self.report_unreadable(now, socket))?;
            self.answer(worker, (now, socket), &query);
        }
        Ok(())
    }

    /// The bundle was authentic, so its sender is one of our relays. It gets no answer, and cannot tell why.
    #[cold]
    fn report_unreadable(&mut self, now: Time, relay: SocketAddr) {
        if self.reported_at.is_none_or(|at| now - at >= REPORT_EVERY) {
            self.reported_at = Some(now);
            tracing::warn!(%relay, "cannot read a relay that has the secret: upgrade it to this release");
        }
    }

    /// Gives `worker` one datagram, and says whether that proves its sender to be at `from`. What it
    /// draws for that address at once goes to `answer`, in place of `out`.
    pub fn receive_alone<G: Game>(
        &mut self,
        worker: &mut Worker<G>,
        now: Time,
        (from, datagram): (SocketAddr, &mut [u8]),
        out: &mut Outbox,
        mut answer: impl FnMut(&[u8]),
    ) -> bool {
        worker.note_reached(now);
        let (earlier, opened) = (std::mem::take(&mut out.to_players), self.bundles_opened);
        let is_proof =
            if Kind::of(datagram) == Ok(Kind::BundleUp) || datagram.len() > MAX_PACKET_BYTES {
                self.receive(worker, now, [(from, datagram)], out);
                self.bundles_opened > opened
            } else {
                worker.handle_and_judge(now, from.into(), datagram, out)
            };
        for (to, packet) in std::mem::replace(&mut out.to_players, earlier).iter() {
            match to == from.into() {
                true => answer(packet),
                false => out.to_players.push(to, |out| out.extend_from_slice(packet)),
            }
        }
        is_proof
    }

    /// Opens a relay's bundle, and keeps the way back to that relay open.
    fn open<'a>(
        &mut self,
        now: Time,
        relay: SocketAddr,
        bundle: &'a mut [u8],
    ) -> Result<Contents<'a>, Dropped> {
        let (unbundler, bundler) = self.ends.as_mut().ok_or(Dropped::Forged)?;
        let contents = unbundler.open(now, bundle).map_err(|why| match why {
            Unopened::Rejected(rejected) => rejected.into(),
            Unopened::Replayed => Dropped::Replayed,
        })?;
        bundler.open_lane(now, relay, contents.shape);
        self.bundles_opened += 1;
        Ok(contents)
    }

    fn answer<G: Game>(
        &mut self,
        worker: &mut Worker<G>,
        (now, to): (Time, SocketAddr),
        query: &Query,
    ) {
        let (cluster, relay) = (worker.cluster(), SocketAddr::new(to.ip(), 0));
        let cluster_info = ClusterInfo { cluster: cluster.id, shards: cluster.shards, relay };
        let (mut routes, nonce) = (Vec::new(), self.first_nonce.wrapping_add(now.millis() as u32));
        if query.cluster_info == Some(cluster_info) {
            if self.relays.insert(to.ip(), now).is_none() {
                self.relays.retain(|_, at| now - *at < MISSED_FOR);
            }
            if query.late_packets > 0 && nonce.wrapping_sub(query.nonce) < NONCE_LIFE_MS {
                worker.note_late_packets(to, query.late_packets);
            }
            let ours = digest(worker.versions().map(|version| version.0));
            for group in (0..GROUPS).filter(|&group| ours[group] > query.digest[group]) {
                if routes.len() < ROUTES_PER_QUERY {
                    let shards = (group as u16..cluster_info.shards).step_by(GROUPS);
                    routes.extend(shards.filter_map(|shard| worker.route(shard)));
                }
            }
        }
        // The relay would take the wait in this worker's queue for its path's.
        let stamp = if worker.has_held_queue_up() { !query.stamp } else { query.stamp };
        loop {
            let some = routes.split_off(routes.len().saturating_sub(Answer::MAX_ROUTES));
            self.answers
                .push(to, |out| Answer { cluster_info, routes: some, stamp, nonce }.write(out));
            if routes.is_empty() {
                break;
            }
        }
    }

    /// Hands `send` the direct players' packets, and the bundles that are full or due. A packet
    /// for a relay that has not been heard from lately is dropped.
    #[inline]
    pub fn send(
        &mut self,
        now: Time,
        packets: &Datagrams<PlayerAddress>,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) {
        for (to, packet) in packets.iter() {
            assert_fits(packet.len());
            match (to.connection_id, &mut self.ends) {
                (None, _) => send(to.socket, packet),
                (_, Some((_, bundler))) => {
                    _ = bundler.push(to.socket, to.connection_id, packet, &mut send)
                }
                (_, None) => {}
            }
        }
        if let Some((_, bundler)) = &mut self.ends {
            self.answers.iter().for_each(|(to, it)| _ = bundler.push(to, None, it, &mut send));
            bundler.flush(now, &mut send);
        }
        self.answers.clear();
    }

    /// For how long each machine with a relay has not asked this worker anything.
    pub fn relay_silences(&self, now: Time) -> Vec<(IpAddr, Duration)> {
        let silences = self.relays.iter().map(|(relay, at)| (*relay, now - *at));
        silences.filter(|(_, silence)| *silence < MISSED_FOR).collect()
    }

    /// Whether this packet is in a bundle for `relay` that has yet to leave.
    pub fn holds(&self, relay: SocketAddr, packet: &[u8]) -> bool {
        self.ends.as_ref().is_some_and(|(_, bundler)| bundler.holds(relay, packet))
    }

    /// When [`PlayersPort::send`] must next be called, if a bundle is waiting.
    pub fn next_deadline(&self) -> Option<Time> {
        self.ends.as_ref()?.1.next_deadline()
    }
}
