//! Where a player's packet, an API request or the store's answer goes, by the shard's role.

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Lead, prefetch_blocks};
use surefoot_wire::Slot;
use surefoot_wire::input::Header;
use surefoot_wire::lanes::Opened;

use super::Shard;
use crate::admin::{Failure, Request, RequestId, Response};
use crate::carrier::{self};
use crate::context::Context;
use crate::counters::Dropped;
use crate::outbox::{Outbox, PlayerAddress};
use crate::serve::login::Login;
use crate::serve::{admin, handshake, inputs, resume};
use crate::store;

impl<G: Game> Shard<G> {
    /// Starts to fetch from memory what [`Shard::handle_inputs`] will touch.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot, lead: Lead) {
        let (Some(leading), Some(replica)) = (self.leading(), &self.core.replica) else { return };
        if lead == Lead::Far {
            replica.sessions.prefetch(slot);
            leading.players.prefetch_local(slot, &[], lead);
        } else if let Some(session) = replica.sessions.get(slot) {
            prefetch_blocks(bytes_of(&session.state), session.likely_footprint);
            leading.players.prefetch_local(slot, bytes_of(&session.state), lead);
        }
    }

    /// What deltas are made from lies behind one more pointer, so this comes between the two leads.
    #[inline]
    pub fn prefetch_changes(&self, slot: Slot) {
        self.leading().inspect(|leading| leading.players.prefetch_changes(slot));
    }

    #[inline(always)]
    pub fn handle_inputs(
        &mut self,
        cx: &mut Context<G>,
        from: &PlayerAddress,
        header: Header,
        packet: &mut [u8],
        copy: Option<Opened>,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        match self.serving(cx, out) {
            Some(mut serving) => inputs::handle_inputs(&mut serving, from, header, packet, copy),
            None => self.carrier.handle_inputs((&mut self.core, cx), *from, packet, out),
        }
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
            Some(mut serving) => handshake::handle_login(&mut serving, login),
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
                Some(mut serving) => return admin::handle_request(&mut serving, id, request),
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
