//! What a virtual user does when its player is quarantined: it counts that for S12, has the player
//! released as an operator would, and logs in again. The checker then sees whether the state was kept.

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

impl<G: Playtest> VirtualUser<G> {
    #[inline]
    pub(super) fn follow_quarantine(&mut self, now: Time, stage: &mut Stage<G>) {
        if std::mem::take(&mut self.device.is_quarantined) {
            self.count_quarantine(stage);
            self.seek_release(now, stage);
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
