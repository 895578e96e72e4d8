//! What happens to sessions that send nothing: fillers, then rest, then the cold store.

use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Tick, Time};
use surefoot_wire::Slot;
use surefoot_wire::notice::Notice;

use super::Serving;
use crate::context::elapsed;
use crate::counters::Count;
use crate::pressure::Queue;
use crate::replica::entry::{Change, Entry};
use crate::replica::session::{HEAD_START, MAX_CREDIT, SNAPSHOT_EVERY};
use crate::settings::Follow;

const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// Unspent credit beyond this many ticks is spent on fillers, so nobody can hang in mid-air.
const GRACE: u64 = 50;
/// The missing inputs may be in our own queue.
const GRACE_WHEN_BEHIND: u64 = 100;
/// A hold on fillers gives this much grace and no more, whatever its cause. Credit beyond the most
/// that can be banked would be lost, and with it the player's time, so this leaves two sweeps' room.
const GRACE_WHEN_HELD: u64 = MAX_CREDIT - 10;
/// A long outage fills every bank. Clients then have this long to deliver the inputs that they kept.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);
/// A client that is silent for this long has gone.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Time passes for this long after a goodbye.
const LINGER: Duration = Duration::from_secs(1);
/// A resting session stays in memory for this long, in case its player comes straight back.
const EVICT_AFTER: Duration = Duration::from_secs(2);
/// Clients probe several times within this, for as long as they hear nothing.
const COMPLAINT_LIFE: Duration = Duration::from_millis(200);

/// What the last sweep found.
#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    pub playing: u32,
    /// Those who have just told a follower that they cannot hear us.
    pub complaining: u32,
    /// Those who have just been heard, and have not. The silent count for neither side.
    pub content: u32,
}

impl<G: Game> Serving<'_, G> {
    pub fn sweep(&mut self) {
        let now = self.cx.now;
        if self.is_stalled() {
            // The silence is ours, not the players'.
            self.leader.fillers_held_until = self.cx.filler_hold();
            self.leader.census.complaining = 0;
            return;
        }
        if !elapsed(&mut self.leader.swept_at, now, SWEEP_EVERY) {
            return;
        }
        let mut census = Census::default();
        for slot in (0..self.leader.locals.len()).map(|slot| Slot(slot as u16)) {
            let Some(session) = self.replica.sessions.get(slot) else { continue };
            let local = &self.leader.locals[usize::from(slot.0)];
            let silence = now - local.heard_at;
            let connected = session.connection.is_some();
            if !session.playing {
                // Only committed versions may reach a cold store, because a cold store is never
                // rolled back.
                if silence > EVICT_AFTER && local.changed_until <= self.leader.committed {
                    self.replica.record(self.cx, &Entry::Evict(slot));
                }
                continue;
            }
            census.playing += 1;
            let complained = local.complained_at.is_some_and(|at| now - at < COMPLAINT_LIFE);
            census.complaining += u32::from(complained);
            census.content += u32::from(!complained && silence < COMPLAINT_LIFE);
            self.log_state_if_due(slot);
            self.replica.record_clock(self.cx);
            if silence > if connected { TIMEOUT } else { LINGER } && !self.holds_fillers() {
                // A rest forgives no time, or each one would add a grace to the last.
                self.fill(slot, 0);
                self.change(slot, Change::Rest);
            } else {
                self.fill(slot, self.grace());
            }
        }
        self.leader.census = census;
        self.leader.pending.shrink();
    }

    fn holds_fillers(&self) -> bool {
        self.cx.now < self.leader.fillers_held_until.max(self.cx.fillers_held_until)
    }

    /// How much credit a session may leave unspent.
    fn grace(&self) -> u64 {
        let after_outage = |ended: Time| self.cx.now - ended < CATCH_UP_WITHIN;
        if self.holds_fillers() {
            let is_excused = self.replica.outage_ended_at.is_some_and(after_outage);
            if is_excused { MAX_CREDIT } else { GRACE_WHEN_HELD }
        } else if self.cx.pressure.queue > Queue::Emptied {
            GRACE_WHEN_BEHIND
        } else {
            GRACE
        }
    }

    /// A new client's first inputs would race the fillers, so get those over with first.
    pub(super) fn fill_before_login(&mut self, slot: Slot) {
        let session = self.session(slot);
        let credit = session.credit(self.replica.sessions.clock);
        if session.playing && credit >= GRACE && !self.holds_fillers() {
            self.record_fillers(slot, credit - HEAD_START);
        }
    }

    fn record_fillers(&mut self, slot: Slot, count: u64) {
        for _ in 0..count {
            if !self.step(slot, None) {
                return;
            }
            self.cx.count(Count::Fillers);
        }
    }

    /// Each session has its own moment, so that a crowd which joined together is spread out.
    fn log_state_if_due(&mut self, slot: Slot) {
        let tick = self.session(slot).tick;
        let phase = u64::from(slot.0) * 37 + u64::from(self.shard.0) * 11;
        let period = |tick: Tick| (tick + phase).0 / SNAPSHOT_EVERY;
        let last = std::mem::replace(&mut self.local(slot).swept_tick, tick);
        if period(last) != period(tick) && self.cx.settings.follow == Follow::Snapshots {
            let state = self.session(slot).state;
            self.change(slot, Change::State(bytes_of(&state)));
        }
    }

    /// Spends on fillers all of the session's credit but `grace`.
    fn fill(&mut self, slot: Slot, grace: u64) {
        let overdue = self.session(slot).credit(self.replica.sessions.clock).saturating_sub(grace);
        if overdue > 0 {
            self.record_fillers(slot, overdue);
            self.reply(slot, None);
            // A client that missed the takeover still writes to the old leader, and since it hears
            // these states it will not go looking.
            if !self.local(slot).knows_leader {
                let route = Notice::Route(self.cx.route(self.version, self.placement));
                self.notify_when_committed(self.session(slot).connection, &route);
            }
        }
    }
}
