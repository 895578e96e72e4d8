//! What a C client's handle holds, and every check that needs no pointer.

use std::net::SocketAddr;

use surefoot_client::Token;
use surefoot_game::Time;
use surefoot_player::Sockets;

use crate::erased::AnyClient;
use crate::{SUREFOOT_MAX_DATAGRAM_BYTES, SurefootGame, SurefootResult};

/// `Err` is anything but [`SurefootResult::Ok`].
pub(crate) type Outcome<T = ()> = Result<T, SurefootResult>;

/// One player's connection, prediction and clock.
pub struct SurefootClient {
    pub(crate) inner: Box<dyn AnyClient>,
    pub(crate) state_bytes: usize,
    pub(crate) input_bytes: usize,
    /// Stays set if a call panics, and may have left the rest half changed.
    pub(crate) poisoned: bool,
    sockets: Sockets,
    outgoing: Vec<u8>,
}

impl SurefootClient {
    pub(crate) fn new(game: &SurefootGame, now: Time, token: Token) -> Outcome<SurefootClient> {
        let mut random = [0; 64];
        getrandom::fill(&mut random).map_err(|_| SurefootResult::System)?;
        let loaded = game.loaded(token.world_seed).map_err(|_| SurefootResult::BadWorld)?;
        Ok(SurefootClient {
            inner: loaded.start(now, token, random),
            state_bytes: game.state_bytes,
            input_bytes: game.input_bytes,
            poisoned: false,
            sockets: Sockets::default(),
            outgoing: Vec::new(),
        })
    }

    pub(crate) fn handle_datagram(&mut self, now: Time, from: SocketAddr, bytes: &[u8]) -> Outcome {
        // It is decrypted in place, and the caller's copy is not ours to change.
        let mut buffer = [0; SUREFOOT_MAX_DATAGRAM_BYTES];
        let packet = buffer.get_mut(..bytes.len()).ok_or(SurefootResult::Rejected)?;
        packet.copy_from_slice(bytes);
        let accepted = self.inner.accepts(now, from, packet);
        accepted.then_some(()).ok_or(SurefootResult::Rejected)
    }

    pub(crate) fn poll_transmit(&mut self, now: Time) -> Option<(SocketAddr, &[u8])> {
        self.outgoing.clear();
        Some((self.inner.poll_transmit(now, &mut self.outgoing)?, &self.outgoing))
    }

    pub(crate) fn receive(&mut self, now: Time) {
        self.sockets.receive(|from, packet| _ = self.inner.accepts(now, from, packet));
    }

    pub(crate) fn send(&mut self, now: Time) -> Outcome {
        self.sockets.note_status(now, self.inner.status(now));
        let sent = self.sockets.send(|out| self.inner.poll_transmit(now, out));
        sent.map_err(|_| SurefootResult::System)
    }
}
