//! Players' packets that go by way of a follower. See [`crate::carrier`].

use surefoot_game::Game;

use super::Worker;
use crate::context::Context;
use crate::link::parcel::{Parcel, Piece};
use crate::map::Peer;
use crate::outbox::Outbox;

impl<G: Game> Worker<G> {
    pub(super) fn handle_piece(&mut self, from: Peer, piece: Piece, out: &mut Outbox) {
        match self.parcels.add(from.worker, piece) {
            Some(Parcel::FromPlayer(player, mut packet)) => {
                self.handle_player(self.cx.env.now, player, &mut packet, out);
            }
            Some(Parcel::ForPlayer(player, mut packet)) => {
                let player = player.via(Some(self.id()));
                out.to_players.push(player, |out| out.append(&mut packet));
            }
            None => {}
        }
    }
}

/// Moves the packets for carried players from the players' port to the links, unless this worker
/// is their carrier.
#[inline]
pub(super) fn hand_to_carriers<G: Game>(cx: &mut Context<G>, out: &mut Outbox) {
    out.to_players.divert(|to, packet| {
        if to.carrier == Some(cx.env.me.worker) {
            return false;
        }
        if let Some(copies) = &mut out.made_for_players {
            copies.push(to, |out| out.extend_from_slice(packet));
        }
        if let Some(carrier) = to.carrier.and_then(|worker| cx.view().latest(worker)) {
            cx.io.send_by(carrier, to, packet);
        }
        to.carrier.is_some()
    });
}
