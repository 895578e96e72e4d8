//! Reading a virtual user's players through the admin API, as a studio's backend would.

use std::ops::Range;

use surefoot_game::{OfferedBody, Playtest, Presence, SessionId, Tick, Time};
use surefoot_node::admin::{Player, Request};
use surefoot_node::commands::CommandLog;
use surefoot_node::outbox::{CommandList, ToldStep};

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

    pub fn saved_ticks(&self) -> impl Iterator<Item = (SessionId, Tick)> {
        self.sessions.iter().filter_map(|it| Some((it.id, it.checker.saved()?.0)))
    }

    /// A player who has no saved state yet may rightly be missing, so it is not asked for.
    fn read(&self, now: Time, session: &Session<G>, stage: &mut Stage<G>) {
        if session.checker.saved().is_some() {
            ask(self.number, session.id, now, stage);
        }
    }

    /// Reads the present player, if its checker has to be told of its commands.
    #[inline]
    pub(super) fn read_if_awaited(&mut self, now: Time, stage: &mut Stage<G>) {
        if self.device.lean.is_none()
            && let Some(session) = self.sessions.get_mut(self.current)
            && session.checker.awaits_commands()
            && !std::mem::replace(&mut session.is_being_read, true)
        {
            ask(self.number, session.id, now, stage);
        }
    }

    /// A read has been answered, or has failed. If the checker still waits, it is made `again`.
    pub fn read_ended(&mut self, id: SessionId, again: Option<Time>, stage: &mut Stage<G>) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) {
            let again = again.filter(|_| session.checker.awaits_commands());
            session.is_being_read = again.is_some();
            stage.reads_awaited += usize::from(again.is_some());
            stage.admin_calls.extend(again.map(|at| read_of(self.number, id, at)));
        }
    }

    pub fn commands_listed(&mut self, list: &CommandList, stage: &mut Stage<G>) {
        self.end_lean(stage);
        if let Some(session) = self.sessions.iter_mut().find(|it| it.id == list.session) {
            session.checker.log_listed(&mut stage.audit, list.tick, &list.log);
        }
    }

    pub fn step_told(&mut self, now: Time, step: &ToldStep, stage: &Stage<G>) {
        if let Some(session) = self.sessions.iter_mut().find(|it| it.id == step.session) {
            session.checker.step_told(&stage.audit, now, step);
        }
    }

    pub fn import_asked(
        &mut self,
        id: SessionId,
        state: G::State,
        log: &CommandLog,
        stage: &mut Stage<G>,
    ) {
        self.end_lean(stage);
        if let Some(session) = self.sessions.iter_mut().find(|it| it.id == id) {
            let keys = log.applied.iter().map(|it| it.0).collect();
            session.checker.import_asked(&mut stage.audit, state, keys);
        }
    }

    pub fn has_held(&self, id: SessionId) -> bool {
        self.sessions.iter().any(|session| session.id == id)
    }

    pub fn judge_rewound(&mut self, shown: &Presence, stage: &mut Stage<G>) -> bool {
        let session = self.sessions.iter_mut().find(|session| session.id == shown.session);
        session.is_some_and(|it| it.checker.rewind_shown(&mut stage.audit, shown))
    }

    pub fn judge_offered(&mut self, body: &OfferedBody, stage: &mut Stage<G>) -> bool {
        let session = self.sessions.iter_mut().find(|session| session.id == body.session);
        session.is_some_and(|it| it.checker.body_offered(&mut stage.audit, body))
    }

    pub fn judge_read(
        &mut self,
        during: Range<Time>,
        id: SessionId,
        found: Option<&Player>,
        stage: &mut Stage<G>,
    ) {
        self.end_lean(stage);
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) {
            session.checker.read_back(&mut stage.audit, during.start, during.end, found);
        }
    }
}

/// Has a player read at once.
pub(super) fn ask<G: Playtest>(user: u32, session: SessionId, now: Time, stage: &mut Stage<G>) {
    stage.admin_calls.push_front(read_of(user, session, now));
    stage.reads_awaited += 1;
}

fn read_of(user: u32, session: SessionId, not_before: Time) -> AdminCall {
    let (user, request) = (user as usize, Request::Read { session });
    AdminCall { user, session, request, not_before, is_repeat: false }
}
