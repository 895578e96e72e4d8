//! How a client names an address of its own, which it cannot see.
//!
//! A stranger's copy of a packet says all that the original does. So only the client, by naming
//! where it has heard states before, can tell the servers which of two senders it is.

/// A server's answers show which of a stranger's addresses match a part, so a short one can be
/// searched for.
const PART_BITS: u32 = 31;
/// A path response has room for only the low bits of each part. No server goes by those.
const ABRIDGED_BITS: u32 = 12;
/// The rest of a path response, which is the owner's MAC.
const MAC_BITS: u32 = u64::BITS - 2 * ABRIDGED_BITS;

/// A part for the host, above one for the whole address. No stranger ever sees one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressTag(pub u64);

/// How close one address is to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// They have nothing in common.
    Unlike,
    /// A NAT may show each server another port.
    SameHost,
    /// They are one address.
    Same,
}

impl AddressTag {
    /// It is unlike every address.
    pub const NONE: AddressTag = AddressTag(u64::MAX);

    /// From keyed hashes of the host and of the whole address.
    pub fn new(host: u64, whole: u64) -> AddressTag {
        let [host, whole] = [host, whole].map(|hash| hash % (1 << PART_BITS));
        AddressTag(host << PART_BITS | whole)
    }

    /// The address that a path response is for, [abridged](AddressTag::abridged).
    pub fn in_path_response(response: u64) -> AddressTag {
        AddressTag::new(response >> (MAC_BITS + ABRIDGED_BITS), response >> MAC_BITS).abridged()
    }

    /// Without the bits of each part that a path response lacks.
    pub fn abridged(self) -> AddressTag {
        let lacking = (1 << PART_BITS) - (1 << ABRIDGED_BITS);
        AddressTag(self.0 & !AddressTag::new(lacking, lacking).0)
    }

    /// A path response for this address, with the low bits of `mac`.
    pub fn into_path_response(self, mac: u64) -> u64 {
        let [host, whole] = [self.0 >> PART_BITS, self.0].map(|part| part % (1 << ABRIDGED_BITS));
        ((host << ABRIDGED_BITS | whole) << MAC_BITS) | (mac % (1 << MAC_BITS))
    }

    /// How close it is to `other`.
    pub fn likeness(self, other: AddressTag) -> Likeness {
        match self.0 ^ other.0 {
            0 => Likeness::Same,
            difference if difference >> PART_BITS == 0 => Likeness::SameHost,
            _ => Likeness::Unlike,
        }
    }
}
