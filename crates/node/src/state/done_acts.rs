//! The keys of a shard's latest kicks, releases and refused commands, by which a late copy of one is known.
//!
//! A player's own log cannot hold them: a key there takes a command's number, which would move the
//! receipts of its pending commands.

use std::collections::VecDeque;

use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// Of each kind, so that refusals, which may be many, push out no kick.
const REMEMBERED: usize = 1_024;

/// The highest bit is the kind, and the rest a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ActKey(pub u64);

impl ActKey {
    pub fn of_kick_or_release(hash: u64) -> ActKey {
        ActKey(hash & !(1 << 63))
    }

    pub fn of_refusal(hash: u64) -> ActKey {
        ActKey(hash | 1 << 63)
    }

    fn kind(self) -> usize {
        (self.0 >> 63) as usize
    }
}

/// Each kind's, oldest first.
#[derive(Default)]
pub(crate) struct DoneActs([VecDeque<ActKey>; 2]);

impl DoneActs {
    pub fn push(&mut self, key: ActKey) {
        let keys = &mut self.0[key.kind()];
        if keys.len() >= REMEMBERED {
            keys.pop_front();
        }
        keys.push_back(key);
    }

    pub fn forget_kicks_and_releases(&mut self) {
        self.0[ActKey::of_kick_or_release(0).kind()].clear();
    }

    pub fn contains(&self, key: ActKey) -> bool {
        self.0[key.kind()].contains(&key)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(self.0.iter().flatten()), |out, key| out.put_u64(key.0));
    }

    pub fn read(reader: &mut Reader) -> Result<DoneActs, Rejected> {
        let mut acts = DoneActs::default();
        reader.list(Reader::u64)?.into_iter().for_each(|key| acts.push(ActKey(key)));
        Ok(acts)
    }
}
