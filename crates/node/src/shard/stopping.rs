//! A shard's part in an orderly stop: which of its players the store has yet to take.

use surefoot_game::Game;

use super::{Role, Shard};
use crate::context::Context;
use crate::health::vitals::Vitals;
use crate::link::message::Message;
use crate::map::Peer;
use crate::replica::closing::audience;
use crate::status::Condition;

impl<G: Game> Shard<G> {
    /// How many of its players wait for the store, if this worker leads it. Those who play wait
    /// only if the worker is leaving.
    pub fn unsaved(&self, vitals: &Vitals) -> usize {
        let (Some(leading), Some(replica)) = (self.leading(), &self.core.replica) else { return 0 };
        match vitals.load.condition {
            _ if leading.players.is_closed(vitals) => leading.players.unsaved(replica),
            Condition::Draining => replica.sessions.len(),
            _ => leading.players.resting(replica),
        }
    }

    /// How many of its players a closed worker holds that may be neither in the store nor with a
    /// leader that goes on.
    pub fn left_behind(&mut self, cx: &mut Context<G>) -> usize {
        let Some(replica) = &mut self.core.replica else { return 0 };
        let missing = self.closing.search.missing(replica, cx).len();
        match &self.role {
            _ if self.closing.is_stored(replica) => 0,
            Role::Leader(leading) => leading.players.unsaved(replica).min(missing),
            _ => self.closing.needed_for(cx.env.now).unwrap_or(missing),
        }
    }

    /// A peer is about to stop. A leader answers, and a candidate will need to know.
    pub(super) fn handle_closing(&mut self, cx: &mut Context<G>, from: Peer) {
        self.closing.handle_closing(from);
        let (Role::Leader(leading), Some(replica)) = (&self.role, &self.core.replica) else {
            return;
        };
        // Until it is named, it cannot promise to go on without anybody.
        if leading.leader.acting.is_some() {
            return;
        }
        if self.is_stuck(cx)
            || self.closing.is_deserted(&self.core, cx, None)
            || !leading.leader.commit().is_advancing(cx.env.now)
        {
            let unsaved = leading.players.unsaved(replica);
            self.closing.report(&mut self.core, cx, unsaved, &[from]);
        } else {
            cx.io.send(from, self.core.id, self.core.promised(), Message::GoingOn);
        }
    }

    /// A leader whose time has stopped reports unasked, since it may be gone before a follower asks.
    pub(super) fn advance_closing(&mut self, cx: &mut Context<G>) {
        let (Role::Leader(leading), Some(replica)) = (&mut self.role, &self.core.replica) else {
            return self.closing.ask_leader(&self.core, cx);
        };
        let acting = leading.leader.acting.as_ref();
        leading.players.is_deserted = self.closing.is_deserted(&self.core, cx, acting);
        if leading.players.is_closed(&cx.vitals) && self.closing.is_report_due(cx.env.now) {
            let (unsaved, followers) = (leading.players.unsaved(replica), audience(&self.core));
            self.closing.report(&mut self.core, cx, unsaved, &followers);
        }
    }
}
