//! Checking disks against the player store, before they are taken for proof.
//!
//! Old copies of a shard's disks agree with each other as well as the current ones would. But the
//! serial of each write to the store says how much of the log was committed by then. That is the
//! shard's floor: disks that end below it are old.

use std::time::Duration;

use surefoot_game::{Era, Game};
use surefoot_wire::{Epoch, ShardId};

use crate::context::Context;
use crate::interval::Interval;
use crate::outbox::Outbox;
use crate::state::log::Position;
use crate::store::{Answer, Failure, Op, Request, Serial};

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct FloorCheck {
    /// The least serial that would show the disks to be old.
    beyond: Serial,
    /// Counts the changes of `beyond`, so that a late answer is not taken for this one's.
    question: u64,
    /// Whether the store has such a serial, once it has said.
    is_reached: Option<bool>,
    ask_timer: Interval,
}

impl FloorCheck {
    /// Whether the store knows of nothing in `era` beyond `best`. It is asked until it says so.
    pub fn clears<G: Game>(
        &mut self,
        cx: &Context<G>,
        (shard, era): (ShardId, Era),
        best: Position,
        out: &mut Outbox,
    ) -> bool {
        let number = Serial::number_at(best.offset.0 + 1);
        let beyond = Serial { era, epoch: best.epoch, number };
        if beyond != self.beyond {
            *self = FloorCheck { beyond, question: self.question + 1, ..FloorCheck::default() };
        }
        // The store may have gone back together with the disks.
        let recorded = cx.vitals.store.recorded_write(shard);
        if recorded >= beyond {
            self.note_answer(shard, true);
        }
        let is_clear = self.is_reached == Some(false);
        if !is_clear && recorded < beyond && self.ask_timer.fire(cx.env.now, ASK_EVERY) {
            let serial = Serial { era: Era(u32::MAX), epoch: Epoch(0), number: self.question };
            let cluster = cx.env.cluster.id;
            out.to_store.push(Request { cluster, shard, serial, after: beyond, op: Op::PROBE });
        }
        is_clear
    }

    pub fn handle_answer(&mut self, Answer { shard, serial, outcome }: Answer) {
        match outcome {
            _ if serial.number != self.question => {}
            Ok(_) => self.note_answer(shard, true),
            Err(Failure::Behind) => self.note_answer(shard, false),
            Err(_) => {}
        }
    }

    fn note_answer(&mut self, shard: ShardId, is_reached: bool) {
        if self.is_reached.replace(is_reached) != Some(true) && is_reached {
            tracing::error!(
                shard = shard.0,
                "the disks are older than what this shard has written to the player store: bring \
                 the latest disks back, or run `surefoot accept-loss`"
            );
        }
    }
}
