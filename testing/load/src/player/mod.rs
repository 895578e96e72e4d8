//! A seat: one place in a population, and the players who come and go in it.

mod acts;
mod agenda;
mod backend;
mod cheat;
mod device;
mod meter;
mod quarantine;
mod reading;
mod receiving;
mod rhythm;
mod sending;

use std::net::SocketAddr;

use surefoot_client::Token;
use surefoot_game::fixed::{Dice, mix};
use surefoot_game::{Lead, Playtest, Time};

use crate::scenario::Behaviour;
use crate::stage::{Socket, Stage, Strike};
use crate::{Endpoint, Hit, NEVER};
use agenda::{Act, Agenda};
use device::{Device, Session};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Away,
    /// Joining counts too.
    Playing,
    /// It makes no more inputs, waits for the last ones until `by`, says goodbye, and does `then`.
    Leaving {
        by: Time,
        then: Option<Act>,
    },
    /// It is reading `sessions[current]` back, and has been `since` then.
    Reading {
        since: Time,
    },
    Done,
}

#[repr(C)]
pub(crate) struct Seat<G: Playtest> {
    phase: Phase,
    agenda: Agenda,
    backend: backend::Backend,
    /// Everyone who has sat here.
    sessions: Vec<Session<G>>,
    current: usize,
    /// A cheater's second machine.
    twin: Option<Box<Device<G>>>,
    device: Device<G>,
    /// Its place in its population, and among this crowd's seats.
    place: u32,
    number: u32,
    /// How many stays have begun or been cut short.
    turn: u32,
    /// The present session's credential, if it is to be used again.
    token: Option<Box<Token>>,
    dice: Dice,
}

impl<G: Playtest> Seat<G> {
    /// Every draw follows from the population and the place, however the run is split in parts.
    /// `twin_seat` numbers the second endpoint, if it needs one.
    pub fn new(
        number: u32,
        (population, place): (usize, u32),
        twin_seat: impl FnOnce() -> u32,
        stage: &Stage<G>,
    ) -> Self {
        let (scenario, kind) = (&stage.scenario, &stage.scenario.populations[population]);
        let mut dice =
            Dice::new(mix(scenario.seed) ^ ((population as u64) << 32 | u64::from(place)));
        let has_twin =
            matches!(kind.behaviour, Some(Behaviour::TwoClients | Behaviour::FutureToken));
        Seat {
            phase: Phase::Away,
            agenda: Agenda::new(scenario, kind, &mut dice),
            backend: Default::default(),
            sessions: Vec::new(),
            current: 0,
            twin: has_twin
                .then(|| Box::new(Device::new(twin_seat(), population, &mut dice, stage))),
            device: Device::new(number, population, &mut dice, stage),
            place,
            number,
            turn: 0,
            token: None,
            dice,
        }
    }

    /// Starts to load what it points to. The seat itself should have been prefetched earlier.
    #[inline]
    pub fn prefetch(&self, lead: Lead, reply: bool) {
        self.sessions.get(self.current).iter().for_each(|it| it.checker.prefetch(lead, reply));
        self.device.client.iter().for_each(|client| client.prefetch(lead));
        if lead == Lead::Far {
            self.device.meter.prefetch();
        }
    }

    /// Whether a state can wait for its next turn, because it would do nothing sooner for it.
    #[inline]
    pub fn is_patient(&self) -> bool {
        let Device { link, cheat, .. } = &self.device;
        let is_plain = link.is_none() && cheat.is_none() && self.twin.is_none();
        self.phase == Phase::Playing && is_plain && !self.device.is_joining()
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    /// Does all that is due.
    #[inline]
    pub fn run(&mut self, now: Time, stage: &mut Stage<G>, socket: &mut Socket) {
        while let Some((at, act)) = self.agenda.take(now, &mut self.dice) {
            // Frames that were due before it come first, however late the generator is.
            if self.device.rhythm.next_frame < at {
                self.run_devices(now, Time(at.0 - 1), stage, socket);
            }
            self.act(now, at, act, stage);
        }
        self.run_devices(now, now, stage, socket);
        self.follow_quarantine(now, stage);
        if self.phase != Phase::Playing && self.phase_ends_at(stage) <= now {
            self.end_phase(now, stage, socket);
        }
    }

    #[inline]
    pub fn next_deadline(&self, stage: &Stage<G>) -> Time {
        let twin = self.twin.as_ref().map_or(NEVER, |twin| twin.next_deadline());
        let own = self.agenda.next_at().min(self.phase_ends_at(stage));
        self.device.next_deadline().min(twin).min(own)
    }

    #[inline]
    pub fn receive(
        &mut self,
        now: Time,
        to: Endpoint,
        from: SocketAddr,
        packet: &mut [u8],
        stage: &mut Stage<G>,
    ) {
        let mut devices = std::iter::once(&mut self.device).chain(self.twin.as_deref_mut());
        let device = devices.find(|device| device.endpoint == to);
        if let (Some(device), Some(session)) = (device, self.sessions.get_mut(self.current)) {
            device.receive(now, from, packet, session, stage);
        }
        self.follow_quarantine(now, stage);
    }

    /// Returns whether a session that is playing here is a victim.
    pub fn struck(&mut self, strike: &Strike, hit: &Hit) -> bool {
        let Device { meter, client, .. } = &mut self.device;
        let is_hit = |door| hit.relays.contains(&door);
        let is_victim = client.as_ref().is_some_and(|client| {
            meter.server.is_some_and(|server| hit.servers.contains(&server))
                || client.door().is_some_and(is_hit)
        });
        meter.struck(strike, is_victim);
        is_victim && !self.device.is_joining()
    }

    #[inline]
    fn run_devices(
        &mut self,
        now: Time,
        frames_to: Time,
        stage: &mut Stage<G>,
        socket: &mut Socket,
    ) {
        if let Some(session) = self.sessions.get_mut(self.current) {
            self.device.run(now, frames_to, session, stage, socket);
            if let Some(twin) = &mut self.twin {
                twin.run(now, frames_to, session, stage, socket);
            }
        }
    }
}
