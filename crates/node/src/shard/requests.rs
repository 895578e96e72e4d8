//! Where a player's packet, an API request or the store's answer goes, by the shard's role.

use surefoot_game::Game;
use surefoot_wire::Slot;

use super::Shard;
use super::carrier;
use crate::admin::{Failure, Request, RequestId, Response};
use crate::context::Context;
use crate::counters::Dropped;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::serve::login::request::Login;
use crate::serve::store::resume;
use crate::state::session::Connection;
use crate::store;

impl<G: Game> Shard<G> {
    /// Takes an Input or a Probe, if this worker is not the leader.
    #[cold]
    pub fn carry_inputs(
        &mut self,
        cx: &mut Context<G>,
        from: PlayerAddress,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        self.carrier.handle_inputs((&mut self.core, cx), from, packet, out)
    }

    pub fn connection(&self, slot: Slot) -> Option<Connection> {
        self.core.replica.as_ref()?.sessions.get(slot)?.connection
    }

    /// `encrypted` is the Join as it came.
    pub fn handle_login(
        &mut self,
        cx: &mut Context<G>,
        login: Login,
        encrypted: &[u8],
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        match self.serving(cx, out) {
            Some(mut serving) => resume::handle_login(&mut serving, login),
            None => carrier::handle_login((&self.core, cx), login, encrypted, out)?,
        }
        Ok(())
    }

    pub fn handle_request(
        &mut self,
        cx: &mut Context<G>,
        id: RequestId,
        request: Request,
        out: &mut Outbox,
    ) {
        let response = match request {
            Request::LogPosition { .. } => {
                let position = self.core.fence_reply().position;
                Response::LogPosition(position.map(|it| (it.epoch, it.offset.0)))
            }
            Request::Standing { .. } => Response::Standing(self.core.standing(cx)),
            _ => match self.serving(cx, out) {
                Some(mut serving) => return resume::handle_request(&mut serving, id, request),
                None => Response::Failed(Failure::NotLeader),
            },
        };
        out.responses.push((id, response));
    }

    pub fn handle_store(&mut self, cx: &mut Context<G>, answer: store::Answer, out: &mut Outbox) {
        if let Some(mut serving) = self.serving(cx, out) {
            resume::handle_answer(&mut serving, answer);
        }
    }
}
