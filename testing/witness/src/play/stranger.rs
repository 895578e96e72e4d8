//! Someone with no credential, who sees a player's packets and sends copies from its own address.

use std::net::SocketAddr;

use anyhow::Result;
use mio::net::UdpSocket;
use rand::Rng;
use rand::rngs::SmallRng;
use surefoot_wire::Kind;

use crate::record::{Event, MS};

pub struct Stranger {
    socket: UdpSocket,
    /// When to send each, and where.
    copies: Vec<(u64, SocketAddr, Vec<u8>)>,
    sent_bytes: u64,
    received_bytes: u64,
    states: u64,
}

impl Stranger {
    pub fn new(address: SocketAddr) -> Result<Stranger> {
        let socket = UdpSocket::bind(address)?;
        Ok(Stranger { socket, copies: Vec::new(), sent_bytes: 0, received_bytes: 0, states: 0 })
    }

    /// Keeps every login and some inputs, to send up to 3 s later: across a takeover, if there is one.
    pub fn overhear(
        &mut self,
        now_us: u64,
        endpoint: SocketAddr,
        packet: &[u8],
        rng: &mut SmallRng,
    ) {
        if Kind::of(packet) == Ok(Kind::Input) && !rng.random_ratio(1, 5) {
            return;
        }
        let mut copy = packet.to_vec();
        if rng.random_ratio(1, 4) {
            copy[rng.random_range(0..packet.len())] ^= 1 << rng.random_range(0..8);
        }
        self.copies.push((now_us + rng.random_range(0..3000 * MS), endpoint, copy));
        // What was meant for the last owner goes to the present one.
        if Kind::of(packet) == Ok(Kind::Input) {
            self.copies.iter_mut().for_each(|copy| copy.1 = endpoint);
        }
    }

    pub fn act(&mut self, now_us: u64) {
        let Some(due) = self.copies.iter().position(|copy| copy.0 <= now_us) else { return };
        self.listen();
        let (_, endpoint, copy) = self.copies.swap_remove(due);
        self.sent_bytes += self.socket.send_to(&copy, endpoint).unwrap_or(0) as u64;
    }

    fn listen(&mut self) {
        let mut packet = [0; 2048];
        while let Ok((len, _)) = self.socket.recv_from(&mut packet) {
            self.received_bytes += len as u64;
            self.states += u64::from(Kind::of(&packet[..len]) == Ok(Kind::State));
        }
    }

    pub fn finish(mut self) -> Event {
        self.listen();
        let Stranger { sent_bytes, received_bytes, states, .. } = self;
        Event::Stranger { sent_bytes, received_bytes, states }
    }
}
