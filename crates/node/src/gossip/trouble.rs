//! The shards and servers that a worker has trouble with, and how gossip names them.

use std::collections::BTreeSet;

use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// IDs below this are bits of a set's first number. That bit itself says that a list follows.
const FIRST_LISTED: u16 = 63;
/// With two lists this long, a report still fits the smallest datagram.
const MOST_LIST_BYTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Trouble {
    /// The shards that it leads, but in which it confirms nothing.
    pub unserved: IdSet,
    /// The servers that others hear and it does not, of those that a failover would need.
    pub unheard: IdSet,
}

impl Trouble {
    /// How many bytes its lists take.
    pub(super) fn list_bytes(&self) -> usize {
        self.unserved.list_bytes() + self.unheard.list_bytes()
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        self.unserved.write(out);
        self.unheard.write(out);
    }

    pub(super) fn read(reader: &mut Reader) -> Result<Trouble, Rejected> {
        Ok(Trouble { unserved: IdSet::read(reader)?, unheard: IdSet::read(reader)? })
    }
}

/// A set of IDs, as gossip carries it. It is exact unless its list is full, which takes at least 60
/// IDs. It then holds every ID after those too, so that it hides no trouble.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct IdSet {
    bits: u64,
    /// For each further ID, a varint of how far it is above the last. A 0 stands for all the rest.
    list: Vec<u8>,
}

impl IdSet {
    pub fn of(ids: impl Iterator<Item = u16>) -> IdSet {
        let (mut set, mut last) = (IdSet::default(), FIRST_LISTED - 1);
        for id in BTreeSet::from_iter(ids) {
            if id < FIRST_LISTED {
                set.bits |= 1 << id;
            } else if set.list.len() < MOST_LIST_BYTES - 3 {
                set.list.put_varint(id - std::mem::replace(&mut last, id));
            } else {
                set.list.put_u8(0);
                break;
            }
        }
        set
    }

    pub fn is_empty(&self) -> bool {
        self.bits == 0 && self.list.is_empty()
    }

    pub fn holds(&self, id: u16) -> bool {
        if id < FIRST_LISTED {
            return self.bits >> id & 1 == 1;
        }
        let (mut list, mut last) = (Reader::new(&self.list), FIRST_LISTED - 1);
        while last < id {
            match list.varint::<u16>() {
                Ok(0) => return true,
                Ok(step) => last = last.saturating_add(step),
                Err(_) => return false,
            }
        }
        last == id
    }

    fn list_bytes(&self) -> usize {
        if self.list.is_empty() { 0 } else { 2 + self.list.len() }
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_varint(self.bits | u64::from(!self.list.is_empty()) << FIRST_LISTED);
        if !self.list.is_empty() {
            out.put_blob(&self.list);
        }
    }

    fn read(reader: &mut Reader) -> Result<IdSet, Rejected> {
        let head: u64 = reader.varint()?;
        let list = if head >> FIRST_LISTED == 1 { reader.blob()? } else { &[] };
        if list.len() > MOST_LIST_BYTES {
            return Err(Rejected::Malformed);
        }
        Ok(IdSet { bits: head & !(1 << FIRST_LISTED), list: list.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held_after_gossip(ids: &[u16]) -> Vec<u16> {
        let mut bytes = Vec::new();
        IdSet::of(ids.iter().copied()).write(&mut bytes);
        let set = IdSet::read(&mut Reader::new(&bytes)).unwrap();
        (0..=u16::MAX).filter(|id| set.holds(*id)).collect()
    }

    #[test]
    fn a_set_holds_just_its_ids() {
        let (close, far) = (Vec::from_iter(0..188), Vec::from_iter((0..60).map(|it| it * 1_000)));
        for ids in [&[][..], &[1, 62], &[63], &[1, 5, 67, 129, u16::MAX], &close, &far] {
            assert_eq!(held_after_gossip(ids), ids);
        }
    }

    #[test]
    fn a_full_set_misses_none() {
        let ids = Vec::from_iter((0..200).map(|it| it * 300));
        let held = held_after_gossip(&ids);
        assert_eq!(held[..60], ids[..60]);
        assert!(ids.iter().all(|id| held.binary_search(id).is_ok()));
    }
}
