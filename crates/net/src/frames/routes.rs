//! Where a reply to each address goes. A frame does not show that: it may have come from a balancer
//! that is no router, or the card may have taken its VLAN tag off.

use std::net::Ipv4Addr;

use super::frame::Mac;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// Out of our interface, to this router or host.
    Via(Mac),
    /// Out of our interface, to the device from which the peer's last frame came.
    Back,
    /// Through the kernel.
    Kernel,
}

/// A way for each range of addresses. By default they all go [`Way::Back`].
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Routes {
    /// Each range's first address, in order. It lasts until the next.
    ranges: Vec<(u32, Way)>,
}

impl Routes {
    /// Takes each range's first address, in order.
    pub fn new(mut ranges: Vec<(u32, Way)>) -> Routes {
        ranges.dedup_by_key(|(_, way)| *way);
        Routes { ranges }
    }

    #[inline(always)]
    pub fn way_to(&self, peer: Ipv4Addr) -> Way {
        let begun = self.ranges.partition_point(|(first, _)| *first <= peer.to_bits());
        self.ranges[..begun].last().map_or(Way::Back, |(_, way)| *way)
    }
}
