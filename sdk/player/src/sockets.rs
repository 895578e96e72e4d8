//! The built-in sockets, for a game that does not bring its own.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use surefoot_client::Status;
use surefoot_game::Time;

const MAX_DATAGRAM_BYTES: usize = 1500;
/// So that a flood cannot hold up a frame for long.
const DATAGRAMS_PER_CALL: usize = 512;
/// Longer than any failover, so that a crash makes no player change its port.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
/// Each port takes a place in every NAT and relay on the way, so a long outage must not use many.
const MOST_DOUBLINGS: u32 = 3;

/// UDP sockets that never block. There is one for each version of IP, opened when it is first
/// needed, because not every system has both.
#[derive(Default)]
pub struct Sockets {
    by_version: [Option<UdpSocket>; 2],
    /// The ones before those, at which an answer may still arrive.
    retired: [Option<UdpSocket>; 2],
    /// Since when the player has not played, or last had fresh ports, and how often it has had them.
    stuck: Option<(Time, u32)>,
    outgoing: Vec<u8>,
}

impl Sockets {
    /// Call it before each [`Sockets::send`]. A player that has not played for some seconds gets fresh
    /// ports. A balancer or a NAT may have tied its flow to a machine that is gone, and every retry from
    /// the same port would keep that tie alive.
    pub fn note_status(&mut self, now: Time, status: Status) {
        if status == Status::Playing {
            self.stuck = None;
            return;
        }
        let (since, renewals) = *self.stuck.get_or_insert((now, 0));
        if now - since >= FIRST_PATIENCE * (1 << renewals.min(MOST_DOUBLINGS)) {
            self.retired = std::mem::take(&mut self.by_version);
            self.stuck = Some((now, renewals + 1));
        }
    }

    /// Sends what `poll` writes, to where it says, until it gives `None`. This fails only if the
    /// system refuses sockets of both versions. A datagram that cannot leave is as good as lost.
    pub fn send(
        &mut self,
        mut poll: impl FnMut(&mut Vec<u8>) -> Option<SocketAddr>,
    ) -> io::Result<()> {
        loop {
            self.outgoing.clear();
            let Some(to) = poll(&mut self.outgoing) else { return Ok(()) };
            let version = usize::from(to.is_ipv6());
            match self.open(version) {
                Ok(()) => self.by_version[version]
                    .iter()
                    .for_each(|it| _ = it.send_to(&self.outgoing, to)),
                Err(refusal) => self.open(1 - version).map_err(|_| refusal)?,
            }
        }
    }

    /// Hands over each datagram that has arrived, with its sender.
    pub fn receive(&self, mut handle: impl FnMut(SocketAddr, &mut [u8])) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for socket in self.retired.iter().chain(&self.by_version).flatten() {
            for _ in 0..DATAGRAMS_PER_CALL {
                match socket.recv_from(&mut buffer) {
                    Ok((size, from)) => handle(from, &mut buffer[..size]),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    // Windows reports here each datagram of ours that met a closed port, and each
                    // that was too large for the buffer. More may be waiting behind it.
                    Err(_) => {}
                }
            }
        }
    }

    fn open(&mut self, version: usize) -> io::Result<()> {
        if self.by_version[version].is_none() {
            let any: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
            let socket = UdpSocket::bind((any[version], 0))?;
            socket.set_nonblocking(true)?;
            self.by_version[version] = Some(socket);
        }
        Ok(())
    }
}
