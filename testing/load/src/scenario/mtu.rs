//! The limit on the size of a network's packets.

use std::net::SocketAddr;

use serde::Deserialize;

const IPV4_AND_UDP_BYTES: usize = 28;
const IPV6_AND_UDP_BYTES: usize = 48;
/// What IPv4 asks of every link.
const LEAST: u16 = 68;

/// The largest IP packet that a network carries. It drops a larger one, and fragments nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "u64")]
pub struct Mtu(u16);

impl Default for Mtu {
    /// No IP packet is larger.
    fn default() -> Mtu {
        Mtu(u16::MAX)
    }
}

impl TryFrom<u64> for Mtu {
    type Error = String;

    fn try_from(bytes: u64) -> Result<Mtu, String> {
        let mtu = u16::try_from(bytes).ok().filter(|bytes| *bytes >= LEAST).map(Mtu);
        mtu.ok_or_else(|| format!("an MTU must be from {LEAST} to {}", u16::MAX))
    }
}

impl Mtu {
    /// Whether a datagram to or from `endpoint` fits, with the headers of that address's family.
    #[inline]
    pub(crate) fn carries(self, endpoint: SocketAddr, datagram: &[u8]) -> bool {
        let headers = if endpoint.is_ipv4() { IPV4_AND_UDP_BYTES } else { IPV6_AND_UDP_BYTES };
        headers + datagram.len() <= self.0.into()
    }
}
