//! Real clients of the old version, each of which starts the new one when it is told to update.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use surefoot_client::{Client, Event, Refusal};
use surefoot_game::{Loaded, Movement, Playtest, SessionId, Tick, Time};
use surefoot_load::DeviceAddress;
use surefoot_server::Secrets;
use surefoot_wire::{Claims, Entropy, Key, Keyring, Token};

use crate::generator::Way;
use crate::generator::transport::{Lane, Transport};
use crate::wait;

/// The replies that have come are taken after so many clients have had their turns.
const CLIENTS_PER_BATCH: usize = 64;
const ROUND: Duration = Duration::from_millis(5);

pub struct Crowd<Old, New> {
    pub old: Loaded<Old>,
    pub new: Loaded<New>,
    /// How many have had an input confirmed in each version.
    pub playing_old: AtomicU32,
    pub playing_new: AtomicU32,
    pub is_over: AtomicBool,
    keys: Keyring,
    endpoints: Vec<SocketAddr>,
    way: Way,
    send_hz: u32,
    origin: Instant,
}

/// One player's time in both versions.
pub struct Visit<Old: Playtest, New: Playtest> {
    pub session: SessionId,
    pub before: Play<Old>,
    pub after: Option<Play<New>>,
}

/// One client, and what it has seen.
pub struct Play<G: Playtest> {
    pub client: Client<G>,
    bot: G::Bot,
    /// The inputs after its last confirmed state.
    pub unconfirmed: VecDeque<(Tick, G::Input)>,
    pub first: Option<(Tick, G::State)>,
    /// When one of its inputs was first confirmed.
    pub playing_at: Option<Time>,
    pub last_state_at: Time,
    pub was_told_of_patch: bool,
    pub found_no_room: bool,
    /// How often it was told of a loss, with its first state and later.
    pub losses: [u32; 2],
}

impl<Old: Playtest, New: Playtest> Crowd<Old, New> {
    pub fn new(
        (old, new): (Loaded<Old>, Loaded<New>),
        secrets: &Secrets,
        (endpoints, way): (Vec<SocketAddr>, Way),
        send_hz: u32,
    ) -> Result<Self> {
        Ok(Crowd {
            old,
            new,
            playing_old: 0.into(),
            playing_new: 0.into(),
            is_over: false.into(),
            keys: Keyring::for_tokens(&secrets.tokens).map_err(Error::msg)?,
            endpoints,
            way,
            send_hz,
            origin: Instant::now(),
        })
    }

    /// Plays the share of so many `sessions` that falls to one of `count` threads, until it is over.
    pub fn play(&self, index: u32, count: u32, sessions: u32) -> Result<Vec<Visit<Old, New>>> {
        let mut entropy = Entropy::new([index as u8; 32]);
        let ids = (index..sessions).step_by(count as usize).map(|it| SessionId(it.into()));
        let start = |session| Visit {
            session,
            before: self.start(&self.old, session, &mut entropy),
            after: None,
        };
        let mut visits = Vec::from_iter(ids.map(start));
        let mut transport = (self.way.connect)(Lane { index, count, users: visits.len() as u32 })?;
        while !self.is_over.load(Relaxed) {
            let began = Instant::now();
            for first in (0..visits.len()).step_by(CLIENTS_PER_BATCH) {
                while transport
                    .receive(&mut |to, from, bytes, _| self.hear(&mut visits, to, from, bytes))
                {
                }
                for (user, visit) in
                    (first as u32..).zip(&mut visits[first..]).take(CLIENTS_PER_BATCH)
                {
                    if visit.after.is_none()
                        && visit.before.client.status(self.now()).needs_update()
                    {
                        visit.after = Some(self.start(&self.new, visit.session, &mut entropy));
                    }
                    let device = DeviceAddress { user, generation: visit.after.is_some().into() };
                    match &mut visit.after {
                        Some(after) => after.act(&self.new, self.now(), device, &mut *transport),
                        None => visit.before.act(&self.old, self.now(), device, &mut *transport),
                    }
                }
                transport.flush();
            }
            std::thread::sleep(ROUND.saturating_sub(began.elapsed()));
        }
        Ok(visits)
    }

    /// How many of the old version's clients have each status.
    pub fn statuses(&self, visits: &[Visit<Old, New>]) -> BTreeMap<String, u32> {
        let mut counts = BTreeMap::new();
        for Visit { before, .. } in visits {
            *counts.entry(format!("{:?}", before.client.status(self.now()))).or_default() += 1;
        }
        counts
    }

    fn now(&self) -> Time {
        self.origin.elapsed().into()
    }

    fn hear(
        &self,
        visits: &mut [Visit<Old, New>],
        to: DeviceAddress,
        from: SocketAddr,
        bytes: &mut [u8],
    ) {
        let Visit { before, after, .. } = &mut visits[to.user as usize];
        match (to.generation, after) {
            (0, None) => before.hear(self.now(), from, bytes, &self.playing_old),
            (1, Some(after)) => after.hear(self.now(), from, bytes, &self.playing_new),
            _ => {}
        }
    }

    fn start<G: Playtest>(
        &self,
        game: &Loaded<G>,
        session: SessionId,
        entropy: &mut Entropy,
    ) -> Play<G> {
        let mut client =
            Client::new(self.now(), game, self.token(session, entropy), entropy.bytes());
        client.set_send_rate(self.send_hz);
        Play {
            client,
            bot: game.bot(session.0, Movement::Active),
            unconfirmed: VecDeque::new(),
            first: None,
            playing_at: None,
            last_state_at: Time(0),
            was_told_of_patch: false,
            found_no_room: false,
            losses: [0; 2],
        }
    }

    fn token(&self, session: SessionId, entropy: &mut Entropy) -> Token {
        let (issued_unix_ms, key) = (wait::unix_time().as_millis() as u64, Key(entropy.bytes()));
        let claims = Claims {
            session,
            issued_unix_ms,
            expires_unix_ms: u64::MAX,
            key,
            is_new_account: false,
        };
        let is_relayed = !self.way.relays.is_empty();
        let all = if is_relayed { &self.way.relays } else { &self.endpoints };
        let mut endpoints = all.clone();
        endpoints.rotate_left(session.0 as usize % all.len());
        endpoints.truncate(4);
        claims.issue(&self.keys, entropy, self.old.world_seed(), endpoints, is_relayed)
    }
}

impl<G: Playtest> Play<G> {
    fn act(&mut self, game: &G, now: Time, device: DeviceAddress, transport: &mut dyn Transport) {
        while self.client.next_input_at(now).is_some_and(|at| at <= now)
            && let Some(input) =
                self.client.predicted().map(|(_, state)| game.play(&mut self.bot, state))
            && let Some(tick) = self.client.push_input(now, input)
        {
            self.unconfirmed.push_back((tick, input));
        }
        let mut packet = Vec::new();
        while let Some(to) = self.client.poll_transmit(now, &mut packet) {
            transport.send(device, to, &packet);
            packet.clear();
        }
    }

    fn hear(&mut self, now: Time, from: SocketAddr, bytes: &mut [u8], playing: &AtomicU32) {
        let (mut is_confirmed, mut fillers, has_state) = (false, 0, self.first.is_some());
        let _ = self.client.handle_datagram(now, from, bytes, |event| match event {
            Event::Heard(reply, _) => fillers = reply.account.fillers,
            Event::Confirmed { .. } => is_confirmed = true,
            Event::ProgressLost { .. } => self.losses[usize::from(has_state)] += 1,
            Event::Refused { why: Refusal::Patching, .. } => self.was_told_of_patch = true,
            Event::Refused { why: Refusal::Full, .. } => self.found_no_room = true,
            _ => {}
        });
        let Some((tick, state)) = self.client.confirmed().filter(|_| is_confirmed) else { return };
        self.last_state_at = now;
        if self.first.is_none() {
            self.first = Some((tick, *state));
        }
        while self.unconfirmed.pop_front_if(|(at, _)| *at <= tick).is_some() {}
        if self.playing_at.is_none() && tick.since(tick.era().first_tick()) > fillers {
            self.playing_at = Some(now);
            playing.fetch_add(1, Relaxed);
        }
    }
}
