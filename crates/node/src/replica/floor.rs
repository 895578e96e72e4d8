//! Checking disks against the player store and the coordinator, before they are taken for proof.
//!
//! Old copies of a shard's disks agree with each other as well as the current ones would. But the
//! serial of each write to the store says how much of the log was committed by then. That is the
//! shard's floor: disks that end below it are old. The coordinator is told of it too, or
//! else the other servers are.
//! What was committed since the last floor is known only to the players, so they get a hearing.

use std::time::Duration;

use surefoot_game::{Era, Game, Time};
use surefoot_wire::{Epoch, ShardId};

use super::quorum::RecoveryQuorum;
use crate::context::Context;
use crate::interval::Interval;
use crate::outbox::Outbox;
use crate::store::{Answer, Failure, Op, Request, Serial};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// A client that hears nothing probes each replica at least twice in this time.
const HEARING: Duration = Duration::from_millis(400);
/// The floor may be that of a rival who has just taken over. The map shows that within this.
const REPORT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct FloorCheck {
    /// The least serial that would show the disks to be old.
    beyond: Serial,
    /// Counts the changes of `beyond`, so that a late answer is not taken for this one's.
    question: u64,
    /// Whether the store has such a serial, once it has said.
    is_reached: Option<bool>,
    /// When the disks first gave this answer, and since when they have seemed old.
    offered_at: Time,
    old_since: Option<Time>,
    is_reported: bool,
    ask_timer: Interval,
    /// The highest floor that the coordinator has on record.
    recorded: Serial,
    /// The highest that another worker has told of, for want of the coordinator.
    heard: Serial,
}

impl FloorCheck {
    pub fn recorded(&self) -> Serial {
        self.recorded
    }

    pub fn note_recorded(&mut self, floor: Serial) {
        self.recorded = self.recorded.max(floor);
    }

    pub fn note_heard(&mut self, floor: Serial) {
        self.heard = self.heard.max(floor);
    }

    /// The floor that this worker was told of, if the coordinator still lacks it.
    pub fn unrecorded(&self) -> Option<Serial> {
        (self.heard > self.recorded).then_some(self.heard)
    }

    /// Whether neither the store nor the players know of anything in `era` beyond the best answer in
    /// `quorum`. The store is asked until it says so.
    pub fn clears<G: Game>(
        &mut self,
        cx: &Context<G>,
        (shard, era): (ShardId, Era),
        quorum: &RecoveryQuorum,
        out: &mut Outbox,
    ) -> bool {
        let Some((best, _)) = quorum.best() else { return false };
        let number = Serial::number_at(best.offset.0 + 1);
        let beyond = Serial { era, epoch: best.epoch, number };
        let (recorded, heard) = (self.recorded, self.heard);
        let known = recorded.max(heard);
        if beyond != self.beyond {
            let (question, offered_at) = (self.question + 1, cx.env.now);
            *self = FloorCheck {
                beyond,
                question,
                offered_at,
                recorded,
                heard,
                ..FloorCheck::default()
            };
        }
        // The store may have been away, or have gone back together with the disks.
        if known >= beyond {
            self.is_reached = Some(true);
        }
        if self.is_reached == Some(true) || quorum.is_contradicted() {
            self.report_if_it_lasts(cx.env.now, shard);
        }
        let is_clear = self.is_reached == Some(false);
        if !is_clear && known < beyond && self.ask_timer.fire(cx.env.now, ASK_EVERY) {
            let serial = Serial { era: Era(u32::MAX), epoch: Epoch(0), number: self.question };
            let cluster = cx.env.cluster.id;
            out.to_store.push(Request { cluster, shard, serial, after: beyond, op: Op::PROBE });
        }
        is_clear && !quorum.is_contradicted() && cx.env.now - self.offered_at >= HEARING
    }

    pub fn handle_answer(&mut self, Answer { serial, outcome, .. }: Answer) {
        match outcome {
            _ if serial.number != self.question => {}
            Ok(_) => self.is_reached = Some(true),
            Err(Failure::Behind) => self.is_reached = Some(false),
            Err(_) => {}
        }
    }

    fn report_if_it_lasts(&mut self, now: Time, shard: ShardId) {
        if !self.is_reported && now - *self.old_since.get_or_insert(now) > REPORT_AFTER {
            self.is_reported = true;
            tracing::error!(
                shard = shard.0,
                "the disks are older than what this shard has written: bring the latest disks \
                 back, or run `surefoot accept-loss`"
            );
        }
    }
}
