//! The cuts between each server and its players, for a path that no packet filter sees.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use super::cut::{Cut, End};
use super::sandbox::{Role, Sandbox};

const TO_SERVER: u8 = 1;
const FROM_SERVER: u8 = 2;

/// The directions that are cut, by the last byte of each server's address. Clones share them.
#[derive(Clone)]
pub struct PlayerLinks(Arc<[AtomicU8; 256]>);

impl PlayerLinks {
    pub(super) fn whole() -> PlayerLinks {
        PlayerLinks(Arc::new([const { AtomicU8::new(0) }; 256]))
    }

    /// Whether a client's datagram gets to this server.
    pub fn carries_to(&self, server: IpAddr) -> bool {
        self.cuts_of(server) & TO_SERVER == 0
    }

    /// Whether this server's datagram gets to a client.
    pub fn carries_from(&self, server: IpAddr) -> bool {
        self.cuts_of(server) & FROM_SERVER == 0
    }

    /// Puts these cuts in force, and no others.
    pub(super) fn set(&self, cuts: &[Cut], sandbox: &Sandbox) {
        for number in 1..=u8::MAX {
            let server = sandbox.address(Role::Server, number);
            let direction = |cut: &Cut| match *cut {
                Cut::To(it) | Cut::Datagrams(End::Clients, End::Host(it)) if it == server => {
                    TO_SERVER
                }
                Cut::From(it) | Cut::Datagrams(End::Host(it), End::Clients) if it == server => {
                    FROM_SERVER
                }
                _ => 0,
            };
            let directions = cuts.iter().map(direction).fold(0, |all, one| all | one);
            self.0[usize::from(server.octets()[3])].store(directions, Relaxed);
        }
    }

    fn cuts_of(&self, server: IpAddr) -> u8 {
        match server {
            IpAddr::V4(server) => self.0[usize::from(server.octets()[3])].load(Relaxed),
            IpAddr::V6(_) => 0,
        }
    }
}
