//! How a client names an address of its own, which it cannot see.
//!
//! A stranger's copy of a packet says all that the original does. So only the client, by naming
//! where it has heard states before, can tell the servers which of two senders it is.

/// Older clients know nothing of tags, and are sent none.
pub const TAGS_SINCE_VERSION: u16 = 5;

const PART_BITS: u32 = 12;
/// The rest of a path proof, which is the owner's MAC.
const MAC_BITS: u32 = u64::BITS - 2 * PART_BITS;

/// Twelve bits for the host, above twelve for the whole address. No stranger ever sees one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressTag(pub u32);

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
    pub const NONE: AddressTag = AddressTag(u32::MAX);

    /// From keyed hashes of the host and of the whole address.
    pub fn new(host: u64, whole: u64) -> AddressTag {
        let [host, whole] = [host, whole].map(|hash| hash as u32 % (1 << PART_BITS));
        AddressTag(host << PART_BITS | whole)
    }

    /// The address that a path proof is for.
    pub fn in_proof(proof: u64) -> AddressTag {
        AddressTag((proof >> MAC_BITS) as u32)
    }

    /// A path proof for this address, with the low bits of `mac`.
    pub fn into_proof(self, mac: u64) -> u64 {
        (u64::from(self.0) << MAC_BITS) | (mac % (1 << MAC_BITS))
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
