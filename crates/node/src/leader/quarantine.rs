//! Quarantine: a session on which the game's code has failed keeps its last committed state, takes
//! no step and no login, and waits for an operator to release it.

use surefoot_game::{Game, SessionId};
use surefoot_wire::Slot;
use surefoot_wire::join::Refusal;
use surefoot_wire::notice::Notice;

use super::Serving;
use super::cold_store::PendingOperation;
use crate::admin::{Failure, Request, Response};
use crate::counters::Count;
use crate::incident::{Call, Incident};
use crate::map::Version;
use crate::replica::entry::{Change, Entry};
use crate::replica::session::Session;

impl<G: Game> Serving<'_, G> {
    /// Acts on the report of a server that the game's code has ended, unless a leader already has.
    pub fn follow_crash_report(&mut self, version: Version, incident: &Incident) {
        if version > self.replica.sessions.quarantine.last_report {
            self.record_quarantine(version, incident.clone());
        }
    }

    /// The session must be as it was before the call that panicked.
    #[cold]
    pub(super) fn quarantine(&mut self, incident: Incident) {
        self.record_quarantine(self.replica.sessions.quarantine.last_report, incident);
    }

    fn record_quarantine(&mut self, last_report: Version, mut incident: Incident) {
        let Incident { session: id, cause, call, .. } = incident;
        let why = &incident.message;
        tracing::error!(session = id.0, ?cause, ?call, why, "quarantining a player");
        self.cx.count(Count::Quarantines);
        let (slot, mut connection) = (self.replica.sessions.find(id), None);
        if let Some(slot) = slot {
            // Its client is told of every step that did succeed.
            self.reply(slot, None);
            let session = self.session(slot);
            incident.inputs.retain(|(tick, _)| *tick > session.tick);
            connection = session.connection;
        }
        self.replica.record(self.cx, &Entry::Quarantine(last_report, Box::new(incident)));
        if let Some(slot) = slot {
            self.local(slot).changed_until = self.replica.log.end();
        }
        self.notify_when_committed(connection, &Notice::Quarantined);
    }

    /// `slot` is `None` for a player who was never spawned.
    pub(super) fn release_player(&mut self, id: SessionId, slot: Option<Slot>, drop: bool) {
        if self.replica.sessions.quarantine.holds(id) {
            tracing::info!(session = id.0, drop_commands = drop, "releasing a player");
            if let Some(slot) = slot.filter(|_| drop) {
                self.change(slot, Change::DropCommands);
            }
            self.replica.record(self.cx, &Entry::Release(id));
        }
    }

    /// How a player who has never played would start, unless the game cannot say.
    pub(super) fn spawn(&mut self, id: SessionId) -> Option<Session<G>> {
        if self.replica.sessions.quarantine.holds(id) {
            return None;
        }
        let spawned = self.cx.guard.run(id, Call::Spawn, || Session::spawn(&*self.cx.game, id));
        spawned.map_err(|incident| self.quarantine(*incident)).ok()
    }

    /// Runs an operation for a player who could not be spawned.
    pub(super) fn run_unspawned(&mut self, operation: PendingOperation) {
        match operation {
            PendingOperation::Login(login) => login.refuse(self.cx, Refusal::Quarantined, self.out),
            PendingOperation::Request(id, Request::Read { .. }) => {
                self.respond(id, Response::Players(Vec::new()));
            }
            PendingOperation::Request(id, Request::Release { session, .. }) => {
                self.release_player(session, None, false);
                self.respond(id, Response::Done);
            }
            PendingOperation::Request(id, _) => {
                self.respond(id, Response::Failed(Failure::Quarantined))
            }
        }
    }
}
