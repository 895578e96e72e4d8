//! Outsiders: garbage, replays and forgeries of players' packets, and logins left half open.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::fixed::{Rng, mix};
use surefoot_game::{Playtest, SessionId, Time};
use surefoot_wire::join::{Attempt, Body, Cookie, Echo, Request, Stamp};
use surefoot_wire::{Entropy, Epoch, Kind, MAX_PACKET_BYTES};

use crate::scenario::{Intrusion, Scenario, seconds};
use crate::stage::{Socket, Stage};
use crate::{DeviceAddress, NEVER};

pub(crate) const ADDRESSES_PER_OUTSIDER: usize = 16;
/// Half of them are logins, which are rare and so are kept apart.
const CAPTURES: usize = 128;
const CAPTURE_ONE_IN: u64 = 61;
/// Where a packet of inputs keeps its number.
/// Where a long header has its number. A short one is made long to get such a number.
const NUMBER_BYTES: std::ops::Range<usize> = 5..9;
/// An outsider that has fallen behind lets players have their turn after this many packets.
const PACKETS_PER_TURN: usize = 32;

/// A sample of what players have put on the wire.
pub(crate) struct Wiretap {
    /// Empty if nobody listens.
    captures: Vec<Option<Capture>>,
    overheard: u64,
}

#[derive(Clone)]
struct Capture {
    session: SessionId,
    endpoint: SocketAddr,
    bytes: Vec<u8>,
}

/// One `outsider` table's share of the packets, from a few addresses.
pub(crate) struct Strangers {
    intrusion: Intrusion,
    first_user: u32,
    addresses: [Address; ADDRESSES_PER_OUTSIDER],
    /// The latest first.
    windows: Vec<(Time, Time)>,
    gap: Duration,
    next: Time,
    rng: Rng,
    entropy: Entropy,
}

#[derive(Clone, Copy, Default)]
struct Address {
    bytes_sent: u64,
    bytes_received: u64,
    aimed_at: Option<SessionId>,
}

impl Wiretap {
    pub fn new(scenario: &Scenario) -> Wiretap {
        let listens = scenario.outsiders.iter().any(|it| it.behaviour == Intrusion::Impersonate);
        Wiretap { captures: vec![None; if listens { CAPTURES } else { 0 }], overheard: 0 }
    }

    pub fn listens(&self) -> bool {
        !self.captures.is_empty()
    }

    #[inline]
    pub fn overhear(&mut self, session: SessionId, endpoint: SocketAddr, packet: &[u8]) {
        if self.captures.is_empty() {
            return;
        }
        self.overheard += 1;
        let is_login = Kind::of(packet) == Ok(Kind::Join);
        if is_login || self.overheard.is_multiple_of(CAPTURE_ONE_IN) {
            let place = mix(self.overheard) as usize % (CAPTURES / 2) * 2 + usize::from(is_login);
            self.captures[place] = Some(Capture { session, endpoint, bytes: packet.to_vec() });
        }
    }

    fn any(&self, rng: &mut Rng) -> Option<&Capture> {
        let (earlier, later) = self.captures.split_at(rng.roll() as usize % CAPTURES);
        later.iter().chain(earlier).flatten().next()
    }
}

impl Strangers {
    /// The scenario's outsider number `index`, at the rate for `sessions`.
    pub fn new(
        scenario: &Scenario,
        index: usize,
        part: u32,
        sessions: f64,
        first_user: u32,
    ) -> Self {
        let outsider = &scenario.outsiders[index];
        let mut rng = Rng::new(!mix(scenario.seed) ^ ((index as u64) << 32 | u64::from(part)));
        let per_s = outsider.packets_per_s_per_n.draw(&mut rng) * sessions;
        let time = |at_s: f64| Time::from(seconds(at_s.min(scenario.duration_s)));
        let mut windows: Vec<_> = outsider
            .window_s
            .0
            .iter()
            .map(|window| (time(window.low), time(window.high)))
            .collect();
        if windows.is_empty() {
            windows.push((Time(0), scenario.duration().into()));
        }
        windows.retain(|_| per_s > 0.0);
        windows.sort_unstable_by(|a, b| b.cmp(a));
        Strangers {
            intrusion: outsider.behaviour,
            first_user,
            addresses: Default::default(),
            next: windows.last().map_or(NEVER, |window| window.0),
            windows,
            gap: seconds(1.0 / per_s).max(Duration::from_nanos(1)),
            entropy: Entropy::new(rng.any()),
            rng,
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.next
    }

    pub fn run<G: Playtest>(&mut self, now: Time, stage: &mut Stage<G>, socket: &mut Socket) {
        let mut packet = std::mem::take(&mut stage.packet);
        for _ in 0..PACKETS_PER_TURN {
            if self.next > now {
                break;
            }
            packet.clear();
            let aim = match self.intrusion {
                Intrusion::Garbage => self.garbage(stage, &mut packet),
                Intrusion::Impersonate => self.impersonation(&stage.wiretap, &mut packet),
                Intrusion::HalfOpenJoins => self.half_open_join(now, stage, &mut packet),
            };
            if let Some((endpoint, session)) = aim {
                let which = self.rng.roll() as usize % ADDRESSES_PER_OUTSIDER;
                self.addresses[which].bytes_sent += packet.len() as u64;
                self.addresses[which].aimed_at = session;
                stage.books.tally.strangers.sent(&packet);
                socket(
                    DeviceAddress { user: self.first_user + which as u32, generation: 0 },
                    endpoint,
                    &packet,
                );
            }
            self.next += self.gap;
            while self.windows.pop_if(|(_, end)| *end <= self.next).is_some() {}
            self.next = self.windows.last().map_or(NEVER, |(start, _)| self.next.max(*start));
        }
        stage.packet = packet;
    }

    pub fn receive<G: Playtest>(
        &mut self,
        now: Time,
        to: DeviceAddress,
        packet: &[u8],
        stage: &mut Stage<G>,
    ) {
        let address = &mut self.addresses[(to.user - self.first_user) as usize];
        address.bytes_received += packet.len() as u64;
        stage.books.tally.strangers.received(packet);
        let Address { bytes_sent, bytes_received, aimed_at } = *address;
        stage.audit.stranger_heard(now, aimed_at, packet, bytes_sent, bytes_received);
    }

    /// Mostly short, and mostly with a real kind in front, so that it gets past the first test.
    fn garbage<G: Playtest>(&mut self, stage: &Stage<G>, out: &mut Vec<u8>) -> Option<Aim> {
        let rng = &mut self.rng;
        let longest = if rng.one_in(4) { MAX_PACKET_BYTES } else { 256 };
        let len = rng.between(1, longest as i64) as usize;
        (0..len.div_ceil(8)).for_each(|_| out.extend(rng.roll().to_le_bytes()));
        out.truncate(len);
        if !rng.one_in(4) {
            out[0] = rng.between(Kind::Join as i64, Kind::Notice as i64) as u8;
        }
        Some((*stage.fleet.some_endpoints(rng).first()?, None))
    }

    fn impersonation(&mut self, wiretap: &Wiretap, out: &mut Vec<u8>) -> Option<Aim> {
        let rng = &mut self.rng;
        let capture = wiretap.any(rng)?;
        out.extend(&capture.bytes);
        let anywhere = rng.between(0, out.len() as i64 - 1) as usize;
        match rng.between(0, 7) {
            0 => out[anywhere] ^= 1 << rng.between(0, 7),
            1 => out.truncate(anywhere + 1),
            // If the number were believed, the player's own packets would all seem old.
            2 => {
                if Kind::of(out) == Ok(Kind::Input) {
                    out[0] = Kind::Input as u8;
                }
                out[NUMBER_BYTES].fill(0x7f);
            }
            3 => out[0] = Kind::Probe as u8,
            _ => {}
        }
        Some((capture.endpoint, Some(capture.session)))
    }

    /// With a valid token for a session of its own, as a botnet with cheap accounts would have.
    /// Some guess at the cookie that they never wait for.
    fn half_open_join<G: Playtest>(
        &mut self,
        now: Time,
        stage: &mut Stage<G>,
        out: &mut Vec<u8>,
    ) -> Option<Aim> {
        let rng = &mut self.rng;
        let token = stage.fleet.token(now, SessionId(rng.roll()), rng);
        let stamp = Stamp { epoch: Epoch(rng.between(0, 4) as u32), at_ns: rng.roll() };
        let cookie = rng.one_in(4).then(|| {
            let [low, high, mac @ ..] = rng.roll().to_le_bytes();
            Cookie { stamp, first_tick: u16::from_le_bytes([low, high]), mac }
        });
        let request = Request::new(
            Echo { attempt: Attempt(rng.roll()), sent_ms: 0 },
            stage.game.identity(),
            None,
            token.encrypted,
        );
        request.write(Body { cookie, ..Body::default() }, &token.key, &mut self.entropy, out);
        Some((*token.endpoints.first()?, None))
    }
}

/// Where a packet goes, and whose session it imitates.
type Aim = (SocketAddr, Option<SessionId>);
