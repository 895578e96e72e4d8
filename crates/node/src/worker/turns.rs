//! Players whose steps are costly take turns, a few in each pass.
//!
//! A reply waits for three passes. If each had every costly step of a tick, all replies would be late.
//! A packet is kept as it came, so to the rest of the worker it has only been longer on its way.
//! One with several inputs may take several turns, and no later packet of its session comes between.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::{ShardId, Slot};

use super::from_players::Place;
use super::{PlayerPacket, Worker};
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::serve::input::{fillers, inputs};

/// A packet that has waited this long is handled, turn or not. The worker is then short of CPU, and
/// a longer queue here would hide that from the overload controller.
const MOST_WAIT: Duration = Duration::from_millis(20);
/// Kept packets have not been opened, so anybody may have sent them.
const MOST_KEPT: usize = 256;

pub(super) struct Kept {
    since: Time,
    place: (ShardId, Slot),
    from: PlayerAddress,
    bytes: Vec<u8>,
    /// Whether it has had a turn, so that only its further inputs are left.
    is_begun: bool,
}

impl<G: Game> Worker<G> {
    /// Whether the next pass should follow at once: packets or owed steps wait for their turns, or a replay for its budget.
    pub fn has_work_left(&self) -> bool {
        let budget = &self.cx.budget;
        self.has_kept_packets() || budget.owed.was_used_up() || budget.deferred_steps.is_used_up()
    }

    /// Gives it the clock by which a pass limits fillers and backlogs, since it reads none itself. That is
    /// told how many steps have been made, for a simulator's sake. Until then there is no limit.
    pub fn set_stopwatch(&mut self, read: impl Fn(u64) -> Duration + Send + 'static) {
        self.cx.budget.owed.stopwatch = Some(Box::new(read));
    }

    /// About how many steps take this long.
    pub fn steps_in(&self, time: Duration) -> usize {
        time.div_duration_f32(self.cx.vitals.admission.step_cost).max(1.0) as usize
    }

    #[inline]
    pub(super) fn make_owed_steps(&mut self, out: &mut Outbox) {
        for (is_leaver, turns) in self.cx.budget.owed.turns() {
            for _ in 0..turns {
                let Some((shard, slot)) = self.cx.budget.owed.next(is_leaver) else { return };
                let shard = self.shards.get_mut(shard.0.into());
                if let Some(mut serving) = shard.and_then(|it| it.serving(&mut self.cx, out)) {
                    fillers::take_turn(&mut serving, slot);
                }
            }
        }
    }

    pub(super) fn has_kept_packets(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Returns whether the packet, which names the session at `place`, is kept for a later turn.
    #[cold]
    pub(super) fn keep_if_costly(
        &mut self,
        place @ (shard, slot): (ShardId, Slot),
        packet: &PlayerPacket,
        out: &mut Outbox,
    ) -> bool {
        let guard = &self.cx.env.guard;
        let replica = self.shards[usize::from(shard.0)].core.replica.as_ref();
        let session = replica.and_then(|it| it.sessions.get(slot));
        if !session.is_some_and(|it| guard.is_costly(it.id)) {
            // Its session may have seemed costly a moment ago. What this packet overtook would be
            // dropped as a replay.
            while let Some(at) = self.kept.iter().position(|it| it.place == place) {
                self.handle_kept(at, false, out);
            }
            return false;
        }
        if self.kept.len() == MOST_KEPT {
            self.handle_kept(0, false, out);
        }
        let (since, from) = (self.cx.env.now, packet.from);
        self.kept.push_back(Kept {
            since,
            place,
            from,
            bytes: packet.bytes.to_vec(),
            is_begun: false,
        });
        true
    }

    #[inline]
    pub(super) fn take_turns(&mut self, out: &mut Outbox) {
        while let Some(Kept { since, .. }) = self.kept.front() {
            let is_overdue = self.cx.env.now - *since >= MOST_WAIT;
            if !is_overdue && self.cx.env.guard.is_turn_over() {
                return;
            }
            self.handle_kept(0, !is_overdue, out);
        }
    }

    /// If it is only given a `turn`, what is left of it goes to the end of the queue.
    #[cold]
    fn handle_kept(&mut self, at: usize, turn: bool, out: &mut Outbox) {
        let Some(kept) = self.kept.remove(at) else { return };
        // A session that has not kept up with its packets shows the shortage, as a long wait does.
        if let Some(at) = self.kept.iter().position(|it| it.is_begun && it.place == kept.place) {
            self.handle_kept(at, false, out);
        }
        self.cx.env.guard.limit_to_turn(turn);
        let may_have_more = match kept.is_begun {
            false => self.begin_kept(&kept, out) && self.cx.env.guard.is_turn_over(),
            true => self.resume_kept(&kept, out),
        };
        self.cx.env.guard.limit_to_turn(false);
        if turn && may_have_more {
            self.kept.push_back(Kept { since: self.cx.env.now, is_begun: true, ..kept });
        }
    }

    /// Returns whether it has made a step, and so has passed every check.
    fn begin_kept(&mut self, kept: &Kept, out: &mut Outbox) -> bool {
        let (shard, slot) = kept.place;
        let tick = |worker: &Self| {
            let (_, replica) = worker.shards[usize::from(shard.0)].led()?;
            replica.sessions.get(slot).map(|it| it.tick)
        };
        let before = tick(self);
        let packets = &mut [PlayerPacket { from: kept.from, bytes: &mut kept.bytes.clone() }];
        self.handle_run(&[Place { shard, slot, packet: 0 }], packets, <_>::default(), out);
        tick(self) > before
    }

    fn resume_kept(&mut self, kept: &Kept, out: &mut Outbox) -> bool {
        let shard = &mut self.shards[usize::from(kept.place.0.0)];
        let Some(mut serving) = shard.serving(&mut self.cx, out) else { return false };
        let resumed = inputs::resume_packet(&mut serving, &kept.bytes);
        resumed.inspect_err(|why| self.count_drops(*why, 1)).unwrap_or(false)
    }
}
