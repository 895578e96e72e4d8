//! What a C client's handle holds, and every check that needs no pointer.

use std::net::SocketAddr;

use surefoot_client::Token;
use surefoot_game::{SessionId, Time};

use crate::erased::{AnyClient, Log};
use crate::socket::Sockets;
use crate::{SUREFOOT_MAX_DATAGRAM_BYTES, SurefootGame, SurefootResult, SurefootView};

/// `Err` is anything but [`SurefootResult::Ok`].
pub(crate) type Outcome<T = ()> = Result<T, SurefootResult>;

/// So that a flood cannot hold up a frame for long.
const DATAGRAMS_PER_CALL: usize = 512;

/// One player's connection, prediction and clock.
pub struct SurefootClient {
    pub(crate) inner: Box<dyn AnyClient>,
    pub(crate) state_bytes: usize,
    pub(crate) input_bytes: usize,
    /// Stays set if a call panics, and may have left the rest half changed.
    pub(crate) poisoned: bool,
    player: (SessionId, u64),
    log: Log,
    sockets: Sockets,
    outgoing: Vec<u8>,
}

impl SurefootClient {
    pub(crate) fn new(game: &SurefootGame, now: Time, token: Token) -> Outcome<SurefootClient> {
        let mut random = [0; 32];
        getrandom::fill(&mut random).map_err(|_| SurefootResult::System)?;
        let loaded = game.loaded(token.world_seed).map_err(|_| SurefootResult::BadWorld)?;
        Ok(SurefootClient {
            player: (token.session, token.world_seed),
            inner: loaded.start(now, token, random),
            state_bytes: game.state_bytes,
            input_bytes: game.input_bytes,
            poisoned: false,
            log: Log::default(),
            sockets: Sockets::default(),
            outgoing: Vec::new(),
        })
    }

    pub(crate) fn set_token(&mut self, now: Time, token: Token) -> Outcome {
        if (token.session, token.world_seed) != self.player {
            return Err(SurefootResult::BadToken);
        }
        self.inner.set_token(now, token);
        self.log.needs_token = false;
        Ok(())
    }

    pub(crate) fn view(&self, now: Time) -> SurefootView {
        self.inner.view(now, &self.log)
    }

    pub(crate) fn handle_datagram(&mut self, now: Time, from: SocketAddr, bytes: &[u8]) -> Outcome {
        // It is decrypted in place, and the caller's copy is not ours to change.
        let mut buffer = [0; SUREFOOT_MAX_DATAGRAM_BYTES];
        let packet = buffer.get_mut(..bytes.len()).ok_or(SurefootResult::Rejected)?;
        packet.copy_from_slice(bytes);
        let accepted = self.inner.accepts(now, from, packet, &mut self.log);
        accepted.then_some(()).ok_or(SurefootResult::Rejected)
    }

    pub(crate) fn poll_transmit(&mut self, now: Time) -> Option<(SocketAddr, &[u8])> {
        self.outgoing.clear();
        Some((self.inner.poll_transmit(now, &mut self.outgoing)?, &self.outgoing))
    }

    pub(crate) fn receive(&mut self, now: Time) {
        let mut buffer = [0; SUREFOOT_MAX_DATAGRAM_BYTES];
        for _ in 0..DATAGRAMS_PER_CALL {
            let Some((size, from)) = self.sockets.receive(&mut buffer) else { return };
            self.inner.accepts(now, from, &mut buffer[..size], &mut self.log);
        }
    }

    pub(crate) fn send(&mut self, now: Time) -> Outcome {
        while let Some((to, _)) = self.poll_transmit(now) {
            self.sockets.send(to, &self.outgoing).map_err(|_| SurefootResult::System)?;
        }
        Ok(())
    }
}
