//! Players' datagrams that ask a wildcard socket at another address than their sender is answered from.
//!
//! Each is answered from the address that it asked. But its source may be forged, so the sender's
//! other replies follow only if it proves who sent it.

use std::net::{IpAddr, SocketAddr};

use surefoot_game::{Game, Time};
use surefoot_net::{Datagram, Endpoint};
use surefoot_node::Worker;
use surefoot_node::outbox::{Datagrams, Outbox};
use surefoot_node::players_port::PlayersPort;

/// A pass's ration bounds both lists.
#[derive(Default)]
pub struct OtherAddresses {
    arrived: Vec<(IpAddr, SocketAddr, Vec<u8>)>,
    answers: Datagrams<(IpAddr, SocketAddr)>,
}

impl OtherAddresses {
    /// Keeps such a datagram, and gives any other back.
    #[inline(always)]
    pub fn divert<'a>(&mut self, datagram: Datagram<'a>) -> Option<(SocketAddr, &'a mut [u8])> {
        let Datagram { from, other_address, bytes, .. } = datagram;
        let Some(asked) = other_address else { return Some((from, bytes)) };
        std::hint::cold_path();
        self.arrived.push((asked, from, bytes.to_vec()));
        None
    }

    pub fn handle<G: Game>(
        &mut self,
        now: Time,
        (worker, port): (&mut Worker<G>, &mut PlayersPort),
        endpoint: &mut dyn Endpoint,
        out: &mut Outbox,
    ) {
        for (asked, from, mut bytes) in self.arrived.drain(..) {
            let answer = |it: &[u8]| self.answers.push((asked, from), |out| out.extend(it));
            if port.receive_alone(worker, now, (from, &mut bytes), out, answer) {
                endpoint.answer_from(asked, from);
            }
        }
    }

    pub fn send_answers(&mut self, endpoint: &mut dyn Endpoint) {
        self.answers.iter().for_each(|((from, to), bytes)| endpoint.send_from(from, to, bytes));
        self.answers.clear();
    }
}
