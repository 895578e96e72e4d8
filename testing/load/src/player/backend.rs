//! The studio's backend, as one virtual user knows it: the commands that it sends to the virtual
//! user's player.

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{MAX_COMMAND_BYTES, Playtest, SessionId, Time};
use surefoot_node::admin::{Failure, Request, Response};

use super::{VirtualUser, reading};
use crate::stage::{AdminCall, Stage};

impl<G: Playtest> VirtualUser<G> {
    pub(super) fn command(&mut self, now: Time, count: u32, stage: &mut Stage<G>) {
        let Some(session) = self.sessions.get_mut(self.current).filter(|it| it.has_joined) else {
            return;
        };
        for _ in 0..count {
            let (command, mut bytes) =
                (stage.game.sample_command(self.rng.roll()), [0; MAX_COMMAND_BYTES]);
            bytes[..size_of_val(&command)].copy_from_slice(bytes_of(&command));
            // A second run on the same cluster must not repeat the first one's keys.
            let key = u128::from(self.rng.roll()) << 64 | u128::from(stage.fleet.unix_ms(now));
            session.checker.command_issued(&mut stage.audit, now, key, bytes);
            stage.books.tally.commands_issued += 1;
            let request = Request::Command { session: session.id, key, bytes };
            stage.admin_calls.push_front(admin_call(self.number, session.id, request, now));
        }
    }

    /// After the read-back: a command that has not shown must still be on its way.
    pub(super) fn repeat_unshown_commands(&mut self, now: Time, stage: &mut Stage<G>) {
        let session = &mut self.sessions[self.current];
        for (key, bytes) in session.checker.unshown_commands() {
            session.checker.command_issued(&mut stage.audit, now, key, bytes);
            let request = Request::Command { session: session.id, key, bytes };
            let admin_call = admin_call(self.number, session.id, request, now);
            stage.admin_calls.push_front(AdminCall { is_repeat: true, ..admin_call });
        }
    }

    /// Returns whether the response settles the admin call.
    pub fn command_answered(
        &mut self,
        now: Time,
        admin_call: &AdminCall,
        response: &Response,
        stage: &mut Stage<G>,
    ) -> bool {
        self.end_lean(stage);
        let session = self.sessions.iter_mut().find(|session| session.id == admin_call.session);
        let (Some(session), &Request::Command { key, .. }) = (session, &admin_call.request) else {
            return true;
        };
        match *response {
            Response::Commanded(receipt, _) => {
                session.checker.command_promised(&mut stage.audit, now, key, receipt);
                if session.checker.doubts_a_receipt() {
                    reading::ask(self.number, session.id, now, stage);
                }
            }
            Response::Failed(Failure::TooManyCommands) => {
                session.checker.command_refused(&mut stage.audit, key);
                return false;
            }
            _ => return false,
        }
        stage.books.tally.commands_saved += u64::from(!admin_call.is_repeat);
        true
    }
}

fn admin_call(user: u32, session: SessionId, request: Request, now: Time) -> AdminCall {
    AdminCall { user: user as usize, session, request, not_before: now, is_repeat: false }
}
