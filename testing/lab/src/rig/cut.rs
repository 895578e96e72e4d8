//! Which traffic a fault takes away.

use std::net::Ipv4Addr;

use super::zones::Zone;

/// One end of a [`Cut`].
#[derive(Clone, Copy, Debug)]
pub enum End {
    /// One address.
    Host(Ipv4Addr),
    /// Every server but this one.
    ServersBut(Ipv4Addr),
    /// Every machine of one zone.
    Zone(Zone),
    /// Every machine of the other zones.
    ZonesBut(Zone),
    /// Every simulated client.
    Clients,
}

/// Traffic that is lost.
#[derive(Clone, Copy, Debug)]
pub enum Cut {
    /// Datagrams from the first to the second.
    Datagrams(End, End),
    /// Packets of any kind from the first to the second.
    Packets(End, End),
    /// Everything that this address sends.
    From(Ipv4Addr),
    /// Everything that is sent to this address.
    To(Ipv4Addr),
    /// What is sent from this TCP port, at any of the cluster's addresses.
    FromPort(u16),
    /// What is sent to it.
    ToPort(u16),
}
