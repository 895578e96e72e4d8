//! The stage after a shard's steps: answering the packets that brought them.

use surefoot_game::Game;
use surefoot_wire::Slot;

use super::hot_session::{HotSession, REPEAT_REPLY_EVERY};
use super::reply;
use crate::serve::serving::Serving;

/// The packets of one shard that have been stepped, and are yet to be answered.
#[derive(Default)]
pub(crate) struct Answers {
    owed: Vec<Answer>,
    /// Whether one reply may answer several packets of a session.
    pub are_merged: bool,
}

#[derive(Clone, Copy)]
struct Answer {
    slot: Slot,
    has_stepped: bool,
    /// See [`Account::spare`](surefoot_wire::state::Account::spare).
    spare: Option<i8>,
}

impl Answers {
    #[inline(always)]
    pub(super) fn add(
        &mut self,
        (slot, hot): (Slot, &mut HotSession),
        has_stepped: bool,
        spare: Option<i8>,
    ) {
        match std::mem::replace(&mut hot.awaits_answer, true) {
            false => self.owed.push(Answer { slot, has_stepped, spare }),
            true => self.merge(Answer { slot, has_stepped, spare }),
        }
    }

    #[cold]
    fn merge(&mut self, later: Answer) {
        let earlier = self.owed.iter_mut().rfind(|it| it.slot == later.slot);
        let earlier = earlier.expect("a session that awaits an answer is listed");
        earlier.has_stepped |= later.has_stepped;
        earlier.spare = later.spare.or(earlier.spare);
    }

    /// Replies to each, unless it is too soon.
    #[inline(never)]
    pub fn make<G: Game>(&mut self, serving: &mut Serving<G>) {
        let now = serving.cx.env.now;
        for &Answer { slot, has_stepped, spare } in &self.owed {
            let Some(mut player) = serving.player(slot) else { continue };
            let hot = &mut player.local.hot;
            hot.awaits_answer = false;
            let unanswered = player.stepper.session.tick.since(hot.replied_tick());
            let gap = match has_stepped {
                true => player.cx.vitals.reply_gap(slot, unanswered),
                false => REPEAT_REPLY_EVERY,
            };
            if gap.is_zero() || hot.reply_timer().is_due(now, gap) {
                reply::write(&mut player, spare, false);
            }
        }
        self.owed.clear();
    }
}
