//! The stage after a shard's steps: answering the packets that brought them.

use surefoot_game::Game;
use surefoot_wire::Slot;

use super::hot_session::{HotSession, REPEAT_REPLY_EVERY};
use super::reply::{self, UsualReplies};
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

    /// Whether they must be made before the session takes another packet.
    #[inline(always)]
    pub(super) fn come_before<G: Game>(&self, serving: &Serving<G>, slot: Slot) -> bool {
        let local = serving.players.locals.get(usize::from(slot.0));
        local.is_some_and(|it| it.hot.awaits_answer) && !self.are_merged
    }

    /// Replies to each, unless it is too soon.
    #[inline(never)]
    pub fn make<G: Game>(&mut self, serving: &mut Serving<G>) {
        let (now, usual) = (serving.cx.env.now, UsualReplies::of(serving));
        for &Answer { slot, has_stepped, spare } in &self.owed {
            let Some(session) = serving.replica.sessions.get(slot) else { continue };
            let hot = &mut serving.players.locals[usize::from(slot.0)].hot;
            hot.awaits_answer = false;
            let gap = match has_stepped {
                true => serving.cx.vitals.reply_gap(slot, session.tick.since(hot.replied_tick())),
                false => REPEAT_REPLY_EVERY,
            };
            if (gap.is_zero() || hot.reply_timer().is_due(now, gap))
                && usual.and_then(|it| it.write(serving, slot, spare)).is_none()
            {
                reply::write(serving, slot, spare, false);
            }
        }
        self.owed.clear();
    }
}
