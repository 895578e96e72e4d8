//! What a virtual user does when its player is quarantined. It counts that for S12. A poisoner has
//! itself released as an operator would, and logs in again, so the checker sees whether the state was
//! kept. Anybody else stays out, since whatever the game failed on may end a server at each release.

use std::time::Duration;

use surefoot_game::{Playtest, Time};
use surefoot_node::admin::Request;

use super::cheat::Poisoning;
use super::timetable::Act;
use super::{Phase, VirtualUser};
use crate::scenario::Behaviour;
use crate::stage::{AdminCall, Stage};

/// If the release takes longer, the login is refused and all this happens again.
const RETURN_AFTER: Duration = Duration::from_millis(500);
/// So many take as long as a read-back may.
const MOST_RELEASES: u8 = 30;

impl<G: Playtest> VirtualUser<G> {
    #[inline]
    pub(super) fn follow_quarantine(&mut self, now: Time, stage: &mut Stage<G>) {
        if std::mem::take(&mut self.device.is_quarantined) {
            self.count_quarantine(stage);
            let kind = &stage.scenario.populations[self.device.meter.population()];
            let is_poisoner = kind.behaviour == Some(Behaviour::Poison);
            let has_tries = self.sessions[self.current].releases < MOST_RELEASES;
            match stage.releases_everyone || is_poisoner && has_tries {
                true => self.seek_release(now, stage),
                false => self.stay_out(now, stage),
            }
        }
    }

    fn stay_out(&mut self, now: Time, stage: &mut Stage<G>) {
        match self.phase {
            Phase::Playing => {
                self.device.stop(now, false, &mut self.sessions[self.current], stage);
                self.phase = Phase::Away;
            }
            // That ends this read-back at the virtual user's next turn.
            Phase::Reading { .. } => self.device.is_quarantined = true,
            _ => {}
        }
    }

    fn count_quarantine(&mut self, stage: &mut Stage<G>) {
        let population = self.device.meter.population();
        let players = &mut stage.books.tally.populations[population];
        match self.device.cheat.as_mut().map(|cheat| &mut cheat.poisoning) {
            Some(poisoning @ Poisoning::Sending) => {
                *poisoning = Poisoning::Quarantined;
                players.poisoners_told += 1;
            }
            Some(Poisoning::Quarantined) => {}
            // A poisoner drops its cheat for the read-back.
            None if stage.scenario.populations[population].behaviour == Some(Behaviour::Poison) => {
            }
            _ => {
                let session = &mut self.sessions[self.current];
                players.innocents_quarantined += u64::from(!session.was_wronged);
                session.was_wronged = true;
            }
        }
    }

    fn seek_release(&mut self, now: Time, stage: &mut Stage<G>) {
        let session = &mut self.sessions[self.current];
        session.releases = session.releases.saturating_add(1);
        stage.admin_calls.push_front(AdminCall {
            user: self.number as usize,
            session: session.id,
            request: Request::Release { session: session.id, drop_commands: false },
            not_before: now,
            is_repeat: false,
        });
        let next = match self.phase {
            Phase::Playing => Act::Join,
            Phase::Reading { .. } => Act::ReadBack,
            _ => return,
        };
        self.device.stop(now, false, session, stage);
        self.phase = Phase::Away;
        self.timetable.add(now + RETURN_AFTER, next);
    }
}
