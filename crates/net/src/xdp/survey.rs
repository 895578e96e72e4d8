//! Asks the kernel how it would answer each address, so that our frames go where its own would.
//!
//! The kernel's rules and routes cut the addresses into ranges, within each of which it decides alike.
//! So one question for each range is enough, and we need not know how it decides.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use super::netlink::{Link, Netlink, Route};
use crate::frames::{Routes, Way};

/// The kernel treats these by themselves, whatever its routes say.
const SPECIAL: [(Ipv4Addr, u8); 3] = [
    (Ipv4Addr::UNSPECIFIED, 8),
    (Ipv4Addr::new(127, 0, 0, 0), 8),
    (Ipv4Addr::new(224, 0, 0, 0), 3),
];

pub(super) struct Survey {
    pub routes: Routes,
    /// Why most replies must go through the kernel, if they must.
    pub detour: Option<String>,
}

impl Survey {
    pub fn all_through_kernel() -> Survey {
        Survey { routes: Routes::new(vec![(0, Way::Kernel)]), detour: None }
    }
}

/// For replies from `ours`, to frames that have come in on `interface`.
pub(super) fn survey(
    netlink: &mut Netlink,
    (interface, ours): (u32, Ipv4Addr),
    links: &[Link],
) -> io::Result<Survey> {
    let neighbours = netlink.neighbours(interface)?;
    let prefixes = netlink.prefixes()?.into_iter().chain(SPECIAL);
    let prefixes = prefixes.chain(neighbours.keys().map(|it| (*it, 32)));
    let edges = prefixes.flat_map(|(first, bits)| {
        let len = 1u32.checked_shl(32 - u32::from(bits)).unwrap_or(0);
        [first.to_bits(), first.to_bits().wrapping_add(len)]
    });
    // A card with an address of its own is often left without routes, which serve another card. A
    // VLAN's address is on the VLAN's interface, and one that a balancer shares is on loopback.
    let elsewhere =
        if netlink.addresses(interface)?.contains(&ours) { Way::Back } else { Way::Kernel };
    let (mut ranges, mut gateways, mut other) = (Vec::new(), BTreeSet::new(), None);
    let mut has_direct_route = false;
    for first in BTreeSet::from_iter(edges) {
        let way = match netlink.route(ours, first.into()) {
            Some(Route { interface: it, gateway }) if it == interface => {
                gateways.extend(gateway);
                has_direct_route = true;
                // The kernel finds a neighbour that it lacks, when it is given the first reply.
                let next = neighbours.get(&gateway.unwrap_or(first.into()));
                next.map_or(Way::Kernel, |it| Way::Via(it.mac))
            }
            route => {
                other = other.or(route.filter(|it| it.gateway.is_some()));
                elsewhere
            }
        };
        ranges.push((first, way));
    }
    // The kernel sees none of our replies, so it would never notice that a router has been replaced.
    for gateway in gateways.iter().filter(|it| neighbours.get(it).is_none_or(|it| it.is_stale)) {
        netlink.resolve(interface, *gateway)?;
    }
    let other = other.and_then(|route| links.iter().find(|it| it.index == route.interface));
    let detour = match other {
        _ if elsewhere == Way::Back || !gateways.is_empty() => None,
        Some(link) => Some(format!("the route from {ours} leaves by {}", link.name)),
        None => (!has_direct_route).then(|| format!("no route from {ours} leaves by it")),
    };
    Ok(Survey { routes: Routes::new(ranges), detour })
}
