//! A real client with a checker at its side.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_check::{Audit, Checker, ClientId, Profile, Sent};
use surefoot_client::{Client, Event};
use surefoot_game::{Playtest, SessionId, Tick, Time};
use surefoot_wire::state::{Form, Mark};
use surefoot_wire::{Claims, Entropy, Key, Keyring, Token};

use super::toy::{DRIFTS, TOY, Toy};
use super::{SECRET, SERVERS, UNIX_MS, ports};

pub struct Player {
    pub address: SocketAddr,
    pub token: Token,
    pub client: Client<Toy>,
    pub audit: Audit<Toy>,
    /// Whether the client's steps come out wrong.
    pub drifts: bool,
    /// If set, it sends this for every tick.
    pub input: Option<[u8; 3]>,
    /// Whether it makes no inputs, though its client goes on sending packets.
    pub withholds_inputs: bool,
    /// If set, what it is sent is kept here, and not heard.
    pub held: Option<Vec<Vec<u8>>>,
    /// What comes from these endpoints is lost.
    pub deaf_to: Vec<SocketAddr>,
    /// The last datagram that it was sent.
    pub heard: Vec<u8>,
    /// What the last reply told its state by.
    pub told_by: Option<Form>,
    /// How often the present client's prediction has been wrong.
    pub corrections: u32,
    /// How often its clients have been told that progress was lost.
    pub losses: u32,
    /// For how long its clock has stood still.
    pub clock_lag: Duration,
    /// How long a datagram takes to reach it.
    pub delay: Duration,
    /// The least time between two turns of its game's loop.
    pub frame: Duration,
    played_at: Time,
    /// How many of the inputs that it has made have lost their ticks to fillers.
    pub dropped: usize,
    /// When the last state came, and the tick up to which that granted credit.
    pub granted: (Time, Tick),
    unconfirmed: BTreeSet<Tick>,
    on_the_way: VecDeque<(Time, SocketAddr, Vec<u8>)>,
    checker: Checker<Toy>,
    id: ClientId,
}

impl Player {
    pub fn new(now: Time, number: u8) -> Player {
        Player::numbered(now, number.into())
    }

    pub fn numbered(now: Time, number: u16) -> Player {
        let (session, [high, number]) = (SessionId(number.into()), number.to_be_bytes());
        let key = Key([number; 16]);
        let claims = Claims {
            session,
            issued_unix_ms: UNIX_MS,
            expires_unix_ms: u64::MAX,
            key,
            is_new_account: false,
        };
        let keys = Keyring::for_tokens(&[SECRET]).expect("one secret is enough");
        let endpoints = (0..SERVERS).map(|server| ports(server).players).collect();
        let token = claims.issue(&keys, &mut Entropy::new([number; 32]), 0, endpoints, false);
        let mut audit = Audit::new(TOY.shared());
        let mut checker =
            Checker::new(&mut audit, session, Profile { honest: true, may_exist: false });
        checker.client_started(&mut audit, now, 0);
        let client = Client::new(now, &TOY, token.clone(), [0; 32]);
        let (address, heard) = (([10, high, 0, number], 1).into(), Vec::new());
        Player {
            address,
            token,
            client,
            audit,
            drifts: false,
            input: None,
            withholds_inputs: false,
            held: None,
            deaf_to: Vec::new(),
            heard,
            told_by: None,
            corrections: 0,
            losses: 0,
            clock_lag: Duration::ZERO,
            delay: Duration::ZERO,
            frame: Duration::ZERO,
            played_at: now,
            dropped: 0,
            granted: (now, Tick(0)),
            unconfirmed: BTreeSet::new(),
            on_the_way: VecDeque::new(),
            checker,
            id: 0,
        }
    }

    fn clock(&self, now: Time) -> Time {
        Time(now.0 - self.clock_lag.as_nanos() as u64)
    }

    pub fn log_in_again(&mut self, now: Time) {
        let now = self.clock(now);
        (self.id, self.corrections) = (self.id + 1, 0);
        self.client = Client::new(now, &TOY, self.token.clone(), [self.id as u8; 32]);
        self.checker.client_started(&mut self.audit, now, self.id);
    }

    pub fn play(&mut self, now: Time, mut send: impl FnMut(SocketAddr, Vec<u8>)) {
        if now - self.played_at < self.frame {
            return;
        }
        self.played_at = now;
        while let Some((_, from, packet)) = self.on_the_way.pop_front_if(|it| it.0 <= now) {
            self.receive(now, from, &packet);
        }
        let now = self.clock(now);
        DRIFTS.set(self.drifts);
        while let Some(scheduled) = self.client.next_input_at(now).filter(|at| *at <= now)
            && !self.withholds_inputs
            && let Some(input) = self.client.predicted().map(|(_, state)| Toy.play(&mut (), state))
            && let input = self.input.unwrap_or(input)
            && let Some(tick) = self.client.push_input(now, input)
        {
            self.unconfirmed.insert(tick);
            let sent = Sent { tick, scheduled, sent: now, client: self.id };
            self.checker.input_sent(&mut self.audit, sent, &input);
        }
        DRIFTS.set(false);
        let mut packet = Vec::new();
        while let Some(to) = self.client.poll_transmit(now, &mut packet) {
            send(to, std::mem::take(&mut packet));
        }
    }

    pub fn hear(&mut self, now: Time, from: SocketAddr, packet: &[u8]) {
        match self.delay {
            Duration::ZERO => self.receive(now, from, packet),
            delay => self.on_the_way.push_back((now + delay, from, packet.into())),
        }
    }

    fn receive(&mut self, now: Time, from: SocketAddr, packet: &[u8]) {
        let now = self.clock(now);
        if self.deaf_to.contains(&from) {
            return;
        }
        if let Some(held) = &mut self.held {
            return held.push(packet.to_vec());
        }
        self.heard = packet.to_vec();
        self.told_by = self.client.open_reply(&mut packet.to_vec()).ok().map(|it| it.form);
        DRIFTS.set(self.drifts);
        let _ = self.client.handle_datagram(now, from, &mut packet.to_vec(), |event| {
            DRIFTS.set(false);
            self.corrections +=
                u32::from(matches!(event, Event::Confirmed { corrected: true, .. }));
            if let Event::Heard(reply, _) = &event {
                self.granted = (now, reply.account.tick + reply.account.credit.into());
                let later = self.unconfirmed.split_off(&(reply.account.tick + 1));
                let is_filler = |tick: &&Tick| {
                    let has_it = |it: &Mark| matches!(it, Mark::Fillers { first, last } if (first..=last).contains(tick));
                    reply.marks.iter().any(has_it)
                };
                self.dropped += std::mem::replace(&mut self.unconfirmed, later).iter().filter(is_filler).count();
            }
            self.losses += u32::from(matches!(event, Event::ProgressLost { .. }));
            self.checker.client_event(&mut self.audit, now, self.id, from, &event);
            DRIFTS.set(self.drifts);
        });
        DRIFTS.set(false);
    }
}
