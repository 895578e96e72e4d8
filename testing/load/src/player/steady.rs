//! A lean player whose replies come promptly, taken out of its virtual user.
//!
//! It has all that such a turn needs in a few cache lines, and does it in a straight line. At anything
//! else it goes back into the virtual user, still lean. That makes no step again, so a moment's
//! lateness does not make the generator much later.

use std::net::SocketAddr;

use surefoot_check::Lean;
use surefoot_client::Steady;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Playtest, Time};
use surefoot_wire::lanes::{Opened, Opener};

use super::meter::SteadyMeter;
use super::rhythm::Rhythm;
use super::{Phase, VirtualUser};
use crate::mail::Letter;
use crate::scenario::Mtu;
use crate::stage::Stage;
use crate::tally::second_of;
use crate::{Batch, DeviceAddress};

/// From [`VirtualUser::begin_steady`] until [`VirtualUser::end_steady`], nothing else may change the
/// virtual user.
#[repr(align(64))]
pub(crate) struct SteadyPlayer<G: Playtest> {
    lean: Lean<G>,
    client: Steady,
    meter: SteadyMeter,
    rhythm: Rhythm,
    device_address: DeviceAddress,
    endpoint: SocketAddr,
    /// When its server was last noted.
    located_at: Time,
    next_act: Time,
}

impl<G: Playtest> VirtualUser<G> {
    /// Call it just after a turn.
    #[inline]
    pub fn begin_steady(&mut self, now: Time, stage: &Stage<G>) -> Option<SteadyPlayer<G>> {
        let device = &mut self.device;
        let client = device.lean.as_ref().and(device.client.as_ref())?;
        let (endpoint, second) = device.heard?;
        let is_steady = self.phase == Phase::Playing
            && device.silent_until.max(device.down_until) <= now
            && (device.mtu == Mtu::default() && device.rhythm.sends_once())
            && (client.endpoint() == Some(endpoint) && !stage.wiretap.listens());
        Some(SteadyPlayer {
            client: client.steady().filter(|_| is_steady)?,
            meter: device.meter.steady(&stage.books)?,
            located_at: self.sessions[self.current]
                .played_at
                .filter(|at| second_of(*at) == second)?,
            lean: device.lean.take()?,
            rhythm: device.rhythm.clone(),
            device_address: device.device_address,
            endpoint,
            next_act: self.timetable.next_at(),
        })
    }

    /// Brings it to where it would be if it had taken the steady player's turns itself.
    #[inline(never)]
    pub fn end_steady(&mut self, steady: SteadyPlayer<G>) {
        let SteadyPlayer { lean, client, meter, rhythm, located_at, .. } = steady;
        let ticks = (1..=lean.unconfirmed().len()).map(|nth| lean.confirmed() + nth as u64);
        let made_at = ticks.clone().map(|tick| rhythm.local(meter.waiting(tick).scheduled));
        let inputs = lean.unconfirmed().copied().zip(made_at);
        let whole = self.device.client.as_mut().expect("a steady player has a client");
        whole.end_steady(client, (lean.confirmed(), *lean.confirmed_input()), inputs);
        self.device.meter.end_steady(meter, ticks);
        self.sessions[self.current].played_at = Some(located_at);
        (self.device.lean, self.device.rhythm) = (Some(lean), rhythm);
        self.device.heard = Some((steady.endpoint, second_of(located_at)));
    }
}

impl<G: Playtest> SteadyPlayer<G> {
    /// Starts to load what it points to.
    #[inline]
    pub fn prefetch(&self) {
        self.lean.prefetch();
    }

    /// See [`Lean::runs_low`].
    #[inline]
    pub fn runs_low(&self) -> bool {
        self.lean.runs_low()
    }

    /// See [`Lean::write_ahead`].
    pub fn write_ahead(&mut self, user: &mut VirtualUser<G>, stage: &mut Stage<G>) {
        self.lean.write_ahead(&mut stage.audit, &mut user.sessions[user.current].checker);
    }

    /// Gives its reply a place in `opener`.
    #[inline]
    pub fn expect_reply(&self, packet: &[u8], opener: &mut Opener, place: usize) {
        self.client.expect_reply(packet, opener, place);
    }

    /// Takes the letter, if it is the expected reply. Otherwise it changes nothing.
    #[inline(always)]
    pub fn receive(
        &mut self,
        letter: &Letter,
        opened: Option<Opened>,
        stage: &mut Stage<G>,
    ) -> Option<()> {
        let SteadyPlayer { lean, client, meter, rhythm, .. } = self;
        let (now, local, confirmed) =
            (letter.arrived, rhythm.local(letter.arrived), lean.confirmed());
        let made_at = |tick| rhythm.local(meter.waiting(tick).scheduled);
        let is_ours = letter.generation == self.device_address.generation;
        (meter.can_hear(now) && is_ours && letter.from == self.endpoint).then_some(())?;
        let reply = &client.open_usual(&letter.packet, (opened, &mut stage.packet))?;
        let next = reply.account.tick + 1;
        (next > lean.predicted() || client.can_hear(local, made_at(next))).then_some(())?;
        lean.accepts(&mut stage.audit, now, reply, |tick| meter.waiting(tick).sent())
            .then_some(())?;

        client.confirm(local, (reply, made_at(lean.confirmed())), lean.predicted());
        meter.heard(now, lean.session(), (confirmed, lean.confirmed()), &mut stage.books);
        let players = &mut stage.books.tally.populations[meter.population as usize];
        players.traffic.received(&letter.packet);
        players.states_checked += 1;
        stage.books.tally.lean_states += 1;
        stage.books.tally.steady_states += 1;
        let (last_second, second) = (second_of(self.located_at), second_of(now));
        if last_second != second {
            meter.served.locate((Some(last_second), second), self.endpoint, lean.session(), stage);
            self.located_at = now;
        }
        Some(())
    }

    /// Does all that is due, and returns the next deadline. If it comes to anything that is not
    /// ordinary, it leaves that and the rest to [`VirtualUser::run`].
    #[inline(always)]
    pub fn run(
        &mut self,
        now: Time,
        user: &mut VirtualUser<G>,
        stage: &mut Stage<G>,
        out: &mut Batch,
    ) -> Option<Time> {
        let (local_now, has_hung) = (self.rhythm.local(now), self.rhythm.has_hung(now));
        let is_ordinary = match has_hung {
            true => self.can_send_together(now),
            false => local_now < self.client.deadline(),
        };
        (is_ordinary && now < self.next_act).then_some(())?;
        while self.rhythm.next_frame <= now {
            let (frame, waiting) = (self.rhythm.next_frame, self.waiting());
            let SteadyPlayer { lean, client, meter, rhythm, .. } = self;
            let count = take_frame(now, (rhythm, client), waiting)?;
            for later in (0..count).rev() {
                let tick =
                    lean.make_input(&mut stage.audit, || &mut user.sessions[user.current].checker);
                meter.made(tick, frame, now, later == 0 || !rhythm.clumps);
            }
            let has_packet = if has_hung { rhythm.next_frame > now } else { count > 0 };
            if has_packet {
                let (inputs, start) = (lean.unconfirmed().map(bytes_of), out.bytes.len());
                client.transmit(
                    local_now,
                    (lean.confirmed(), bytes_of(lean.confirmed_input())),
                    inputs,
                    &mut out.bytes,
                    &mut out.unencrypted,
                );
                let players = &mut stage.books.tally.populations[meter.population as usize];
                players.traffic.sent(&out.bytes[start..]);
                out.datagrams.push((self.device_address, self.endpoint, start..out.bytes.len()));
            }
        }
        Some(
            self.rhythm.real(self.client.deadline()).min(self.rhythm.next_frame).min(self.next_act),
        )
    }

    /// How many inputs are unconfirmed, and the frame of the oldest.
    #[inline(always)]
    fn waiting(&self) -> (usize, Option<Time>) {
        let count = self.lean.unconfirmed().len();
        (count, (count > 0).then(|| self.meter.waiting(self.lean.confirmed() + 1).scheduled))
    }

    /// Whether all the frames that are due would make one ordinary packet. A generator catches up only
    /// if being late makes its players cheaper.
    #[inline(never)]
    fn can_send_together(&self, now: Time) -> bool {
        let (mut rhythm, mut client) = (self.rhythm.clone(), self.client.clone());
        let (mut waiting, mut oldest) = self.waiting();
        while rhythm.next_frame <= now {
            let frame = rhythm.next_frame;
            let Some(count) = take_frame(now, (&mut rhythm, &mut client), (waiting, oldest)) else {
                return false;
            };
            (waiting, oldest) = (waiting + count, oldest.or((count > 0).then_some(frame)));
        }
        waiting > self.waiting().0
    }
}

/// Takes the next frame, and says how many inputs it makes, unless their packet would not be ordinary.
#[inline(always)]
fn take_frame(
    now: Time,
    (rhythm, client): (&mut Rhythm, &mut Steady),
    (waiting, oldest): (usize, Option<Time>),
) -> Option<usize> {
    let local = rhythm.local(rhythm.next_frame);
    let oldest = oldest.map_or(local, |it| rhythm.local(it));
    let is_ordinary = client.can_send(rhythm.local(now), (oldest, local))
        && !rhythm.is_overtaken(local, client.next_input_at(local));
    is_ordinary.then_some(())?;
    let count = client.make_inputs(local, Steady::MOST_WAITING - waiting)?;
    rhythm.take_frame(now);
    Some(count)
}
