//! The main job: open a player's packet, step its new inputs, log them, and seal the reply.

use std::time::Duration;

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, Tick, Zeroable};
use surefoot_wire::Slot;
use surefoot_wire::input::{Header, Inputs, PROBE_BYTES, Report};
use surefoot_wire::notice::Notice;
use surefoot_wire::state::{Account, Downlink, Outgoing, PathChallenge};

use super::{NOTIFY_EVERY, Serving};
use crate::context::elapsed;
use crate::counters::{Count, Dropped};
use crate::outbox::PlayerAddress;
use crate::replica::entry::Change;

/// A packet that brings no step is answered at most this often, in case a reply was lost.
const REPEAT_REPLY_EVERY: Duration = Duration::from_millis(30);
/// An honest client's clock is never this many ticks ahead of its credit for long.
const SUSPICIOUS_LEAD: u64 = 50;

impl<G: Game> Serving<'_, G> {
    #[inline]
    pub fn handle_inputs(
        &mut self,
        from: PlayerAddress,
        header: Header,
        packet: &mut [u8],
    ) -> Result<(), Dropped> {
        let (slot, now, packet_len) = (header.slot, self.cx.now, packet.len());
        let session = self.replica.sessions.get_mut(slot).ok_or(Dropped::UnknownSession)?;
        let connection = session.connection.as_mut().ok_or(Dropped::UnknownSession)?;
        let inputs = match connection.open(header, packet) {
            Err(Dropped::Replayed) => return self.handle_duplicate(from, header, packet),
            opened => opened?,
        };
        let (report, tick, address) = (inputs.report, session.tick, connection.address);
        let marks_confirmed = session.marks.iter().any(|it| Some(it.last()) <= report.confirmed);

        // A new leader has not seen the old packets' numbers. But they name an old route, so a
        // replay cannot pass for a sign of life. A goodbye or a step happens once, so it always is one.
        let knows_route = report.route == self.version.0 as u8;
        if knows_route || report.goodbye {
            self.local(slot).heard_at = now;
        }
        self.local(slot).knows_leader |= !header.probe;
        if report.confirmed > Some(tick) {
            return self.strike(slot, Dropped::FromTheFuture);
        }
        if self.is_stalled() {
            return Err(Dropped::Uncommitted);
        }
        if let Some(confirmed) = report.confirmed.filter(|_| marks_confirmed) {
            self.change(slot, Change::Confirm(confirmed));
        }
        if report.goodbye {
            self.change(slot, Change::Hangup);
            return Ok(());
        }
        if from != address || !knows_route {
            self.correct_path(header, from, &report, packet_len);
        }
        self.local(slot).confirm(report.confirmed, tick);
        self.replica.record_clock(self.cx);

        let newest = report.confirmed.map(|confirmed| confirmed + inputs.count.into());
        let horizon = tick + self.session(slot).credit(self.replica.sessions.clock);
        let stepped = self.step_inputs(slot, inputs, horizon);
        let has_stepped = self.session(slot).tick > tick;
        if has_stepped {
            self.local(slot).heard_at = now;
        }
        if has_stepped || now - self.local(slot).replied_at >= REPEAT_REPLY_EVERY {
            let newest = newest.filter(|newest| !header.probe && newest.era() == tick.era());
            let spare = newest.map(|newest| horizon.0.wrapping_sub(newest.0).cast_signed());
            self.reply(slot, spare);
        }
        match stepped {
            Err(why) => self.strike(slot, why),
            Ok(()) if newest > Some(horizon + SUSPICIOUS_LEAD) => {
                self.strike(slot, Dropped::NoCredit)
            }
            Ok(()) => Ok(()),
        }
    }

    /// Steps the inputs that are for the session's next ticks, as far as `horizon`. Those beyond
    /// it have no credit yet; the client will send them again.
    #[inline]
    fn step_inputs(
        &mut self,
        slot: Slot,
        mut inputs: Inputs,
        horizon: Tick,
    ) -> Result<(), Dropped> {
        let session = self.session(slot);
        let Some(mut tick) = inputs.report.confirmed else { return Ok(()) };
        let last = horizon.min(tick + inputs.count.into());
        if last <= session.tick || !session.can_take_input() {
            return Ok(());
        }
        let first = session.tick + 1;
        let mut input = G::Input::zeroed();
        while tick < last && inputs.unpack_next(bytes_of_mut(&mut input))? {
            tick = tick + 1;
            if tick >= first {
                if !self.step(slot, Some(&input)) {
                    break;
                }
                self.cx.count(Count::Inputs);
            }
        }
        Ok(())
    }

    /// Records an input, or else a filler, and adds the bytes that it changed to the next delta.
    /// Returns whether it succeeded. If not, the session is in quarantine and must not be stepped.
    #[inline]
    #[must_use]
    pub(super) fn step(&mut self, slot: Slot, input: Option<&G::Input>) -> bool {
        let blocks = match self.replica.record_step(self.cx, slot, input) {
            Ok(blocks) => blocks,
            Err(incident) => {
                self.quarantine(*incident);
                return false;
            }
        };
        if let Some(session) = self.replica.sessions.get(slot) {
            let changes = &mut self.leader.locals[usize::from(slot.0)].newer;
            changes.note(blocks, bytes_of(&self.cx.before_step), bytes_of(&session.state));
        }
        true
    }

    /// Seals the session's state for its client, and holds it until the log so far is committed.
    #[inline]
    pub(super) fn reply(&mut self, slot: Slot, spare: Option<i64>) {
        let Some(session) = self.replica.sessions.get(slot) else { return };
        let local = &mut self.leader.locals[usize::from(slot.0)];
        let (Some(connection), Some(number)) = (&session.connection, local.next_packet_number())
        else {
            return;
        };
        local.replied_at = self.cx.now;
        let reply = Outgoing {
            account: Account {
                tick: session.tick,
                fillers: session.fillers,
                credit: session.credit(self.replica.sessions.clock) as u8,
                spare: spare.map(|spare| spare.clamp(i8::MIN.into(), i8::MAX.into()) as i8),
            },
            marks: &session.marks,
            state: bytes_of(&session.state),
            delta: local.delta().filter(|_| !self.cx.settings.full_states),
        };
        let downlink = Downlink { key: &connection.key, epoch: self.epoch, number };
        let write = |out: &mut _| reply.write(downlink, out);
        self.leader.pending.packet(self.cx.now, self.replica.log.end(), connection.address, write);
        self.cx.count(Count::Replies);
    }

    /// The client is at a new address, or has an old route.
    #[cold]
    fn correct_path(
        &mut self,
        header: Header,
        from: PlayerAddress,
        report: &Report,
        packet_len: usize,
    ) {
        let slot = header.slot;
        let Some(mut connection) = self.session(slot).connection else { return };
        let proof = self.cx.mac((from, connection.key.0, self.epoch));
        if from != connection.address {
            let is_proven = report.path_proof == Some(proof);
            self.handle_stray(header, (connection.address, from), is_proven);
            if is_proven {
                return;
            }
        }
        if !elapsed(&mut connection.notified_at, self.cx.now, NOTIFY_EVERY) {
            return;
        }
        if let Some(session) = self.replica.sessions.get_mut(slot) {
            session.connection = Some(connection);
        }
        // Anybody can copy a packet and send it from elsewhere. So a new address gets no state
        // until it has answered, and never more bytes than it sent.
        let (key, mut packet) = (&connection.key, Vec::new());
        let has_old_route = report.route != self.version.0 as u8;
        if has_old_route && (from == connection.address || packet_len >= PROBE_BYTES) {
            let route = self.cx.route(self.version, self.placement);
            Notice::Route(route).write(key, &mut self.cx.entropy, &mut packet);
        } else if let Some(number) = self.local(slot).next_packet_number() {
            PathChallenge(proof).write(Downlink { key, epoch: self.epoch, number }, &mut packet);
        }
        if from == connection.address || (1..=packet_len).contains(&packet.len()) {
            self.out.to_players.push(from, |out| out.append(&mut packet));
        }
    }

    /// Strikes are only reported. What to do about them is the studio's choice.
    #[cold]
    fn strike(&mut self, slot: Slot, why: Dropped) -> Result<(), Dropped> {
        let local = self.local(slot);
        local.strikes = local.strikes.saturating_add(1);
        self.cx.count(Count::Strikes);
        Err(why)
    }
}
