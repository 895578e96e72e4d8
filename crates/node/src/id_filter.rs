//! A set of shards or servers that is small enough to gossip.

use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

const MOST_EXACT: usize = 4;

/// A set of over four also seems to hold each ID that differs from a member by a multiple of 64. So
/// it may only be used to report trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdFilter(Ids);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ids {
    /// The first so many of these, in order.
    Few(u8, [u16; MOST_EXACT]),
    /// A bit for each remainder.
    Many(u64),
}

impl Default for IdFilter {
    fn default() -> IdFilter {
        IdFilter(Ids::Few(0, [0; MOST_EXACT]))
    }
}

impl IdFilter {
    pub(crate) fn of(ids: impl Iterator<Item = u16>) -> IdFilter {
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.dedup();
        IdFilter(match ids.len() {
            count @ ..=MOST_EXACT => {
                Ids::Few(count as u8, std::array::from_fn(|at| ids.get(at).copied().unwrap_or(0)))
            }
            _ => Ids::Many(ids.iter().fold(0, |bits, id| bits | 1 << (id % 64))),
        })
    }

    pub(crate) fn may_hold(self, id: u16) -> bool {
        match self.0 {
            Ids::Few(count, ids) => ids[..count.into()].contains(&id),
            Ids::Many(bits) => bits >> (id % 64) & 1 == 1,
        }
    }

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        match self.0 {
            Ids::Few(count, ids) => {
                out.put_u8(count);
                ids[..count.into()].iter().for_each(|id| out.put_u16(*id));
            }
            Ids::Many(bits) => {
                out.put_u8(u8::MAX);
                out.put_u64(bits);
            }
        }
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<IdFilter, Rejected> {
        let (count, mut ids) = (reader.u8()?, [0; MOST_EXACT]);
        let Some(few) = ids.get_mut(..count.into()) else {
            return Ok(IdFilter(Ids::Many(reader.u64()?)));
        };
        for id in few {
            *id = reader.u16()?;
        }
        Ok(IdFilter(Ids::Few(count, ids)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held_after_gossip(ids: &[u16]) -> Vec<u16> {
        let mut bytes = Vec::new();
        IdFilter::of(ids.iter().copied()).write(&mut bytes);
        let filter = IdFilter::read(&mut Reader::new(&bytes)).unwrap();
        (0..130).filter(|id| filter.may_hold(*id)).collect()
    }

    #[test]
    fn a_few_ids_are_told_from_those_that_differ_by_64_and_none_of_many_is_missed() {
        assert!(held_after_gossip(&[]).is_empty());
        assert_eq!(held_after_gossip(&[67, 1, 67, 5, 129]), [1, 5, 67, 129]);
        assert_eq!(held_after_gossip(&[2, 3, 4, 5, 70]), [2, 3, 4, 5, 6, 66, 67, 68, 69, 70]);
    }
}
