//! A generator's end of the AF_XDP and memif paths.
//!
//! No packet filter sees these frames, so what a fault cuts off is lost here instead: on its way
//! out of a client, or before the client has seen it.

use std::net::SocketAddr;

use anyhow::Result;
use surefoot_load::DeviceAddress;
use surefoot_testbed::{CLIENT_ADDRESSES, Street, Testbed};

use super::transport::{Deliver, Lane, OwnAddresses, Transport};
use crate::rig::PlayerLinks;

struct Xdp {
    frames: OwnAddresses,
    links: PlayerLinks,
}

pub fn open(testbed: &Testbed, links: PlayerLinks, lane: Lane) -> Result<Box<dyn Transport>> {
    let endpoint = Box::new(testbed.generator(lane.index.try_into()?)?);
    Ok(Box::new(Xdp { frames: OwnAddresses::new(endpoint, CLIENT_ADDRESSES, lane)?, links }))
}

/// No fault cuts a player off from a relay: a filter cuts the relay off from the servers.
pub fn to_relays(street: &Street, lane: Lane) -> Result<Box<dyn Transport>> {
    let endpoint = Box::new(street.generator(lane.index.try_into()?)?);
    Ok(Box::new(OwnAddresses::new(endpoint, CLIENT_ADDRESSES, lane)?))
}

impl Transport for Xdp {
    fn receive(&mut self, deliver: &mut Deliver) -> bool {
        self.frames.receive(&mut |to, from, bytes, arrived| {
            if self.links.carries_from(from.ip()) {
                deliver(to, from, bytes, arrived);
            }
        })
    }

    fn send(&mut self, from: DeviceAddress, to: SocketAddr, bytes: &[u8]) {
        if self.links.carries_to(to.ip()) {
            self.frames.send(from, to, bytes);
        }
    }

    fn flush(&mut self) {
        self.frames.flush();
    }
}
