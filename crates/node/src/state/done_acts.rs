//! The keys of a shard's latest kicks and releases, by which a late copy of one is known.
//!
//! A player's own log cannot hold them: a key there takes a command's number, which would move the
//! receipts of its pending commands.

use std::collections::VecDeque;

use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

const REMEMBERED_ACTS: usize = 1_024;

/// Oldest first.
#[derive(Default)]
pub(crate) struct DoneActs(VecDeque<u64>);

impl DoneActs {
    pub fn push(&mut self, key: u64) {
        if self.0.len() >= REMEMBERED_ACTS {
            self.0.pop_front();
        }
        self.0.push_back(key);
    }

    pub fn contains(&self, key: u64) -> bool {
        self.0.contains(&key)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.0), |out, key| out.put_u64(**key));
    }

    pub fn read(reader: &mut Reader) -> Result<DoneActs, Rejected> {
        Ok(DoneActs(reader.list(Reader::u64)?.into()))
    }
}
