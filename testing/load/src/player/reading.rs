//! Reading a virtual user's players through the admin API, as a studio's backend would.

use std::ops::Range;

use surefoot_game::{Playtest, SessionId, Time};
use surefoot_node::admin::{Player, Request};

use super::VirtualUser;
use super::device::Session;
use crate::stage::{AdminCall, Stage};

impl<G: Playtest> VirtualUser<G> {
    /// Asks for the player who sits here now, or did last.
    pub fn read_present(&self, now: Time, stage: &mut Stage<G>) {
        self.sessions.get(self.current).inspect(|session| self.read(now, session, stage));
    }

    pub(super) fn read_all(&self, now: Time, stage: &mut Stage<G>) {
        self.sessions.iter().for_each(|session| self.read(now, session, stage));
    }

    /// A player who has no saved state yet may rightly be missing, so it is not asked for.
    fn read(&self, now: Time, session: &Session<G>, stage: &mut Stage<G>) {
        if session.checker.saved().is_some() {
            let (user, session) = (self.number as usize, session.id);
            let request = Request::Read { session };
            stage.admin_calls.push_front(AdminCall {
                user,
                session,
                request,
                not_before: now,
                is_repeat: false,
            });
            stage.reads_awaited += 1;
        }
    }

    pub fn has_held(&self, id: SessionId) -> bool {
        self.sessions.iter().any(|session| session.id == id)
    }

    pub fn judge_read(
        &mut self,
        during: Range<Time>,
        id: SessionId,
        found: Option<&Player>,
        stage: &mut Stage<G>,
    ) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) {
            session.checker.read_back(&mut stage.audit, during.start, during.end, found);
        }
    }
}
