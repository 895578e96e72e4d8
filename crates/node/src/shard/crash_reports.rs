//! What a shard does once the game's code has ended one of its leaders.

use surefoot_game::{Game, SessionId};

use super::Shard;
use crate::context::Context;
use crate::incident::ReportNumber;
use crate::incident::{Call, Incident};
use crate::io::outbox::Outbox;
use crate::serve::quarantine;

impl<G: Game> Shard<G> {
    pub fn handle_crash_report(
        &mut self,
        cx: &mut Context<G>,
        number: ReportNumber,
        incident: Incident,
        out: &mut Outbox,
    ) {
        if incident.call == Call::Replay {
            cx.fatal_replays.insert(incident.session, number);
        }
        self.crash_reports.push((number, incident));
        self.follow_crash_reports(cx, out);
    }

    pub fn handle_release(
        &mut self,
        cx: &mut Context<G>,
        report: ReportNumber,
        session: SessionId,
    ) {
        self.crash_reports.retain(|(number, it)| it.session != session || *number > report);
        cx.fatal_replays.retain(|it, number| *it != session || *number > report);
    }

    /// A new leader must do this before it takes any input, or it would end as the last one did.
    pub(super) fn follow_crash_reports(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        let reports = std::mem::take(&mut self.crash_reports);
        if let Some(mut serving) = self.serving(cx, out) {
            for (number, incident) in &reports {
                quarantine::follow_crash_report(&mut serving, *number, incident);
            }
        }
        self.crash_reports = reports;
    }
}
