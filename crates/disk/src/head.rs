//! The head: a small file that says what the other files must hold.
//!
//! Without it, a damaged last frame would pass for a torn one, and a lost last segment for one
//! never written. It is rewritten after every sync but seldom synced itself, so it is exact after
//! a crash of the process and may lag after a loss of power. It is never ahead.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::segment::{FrameNumber, Stamp, seal, take, unseal};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Head {
    pub stamp: Stamp,
    /// The journal starts here. Segments before it are spares.
    pub first: FrameNumber,
    /// The journal reaches at least this far.
    pub synced: FrameNumber,
}

impl Head {
    pub fn new(stamp: Stamp) -> Self {
        Self { stamp, first: FrameNumber(1), synced: FrameNumber(0) }
    }

    pub fn decode(sealed: &[u8]) -> Option<Self> {
        let mut fields = unseal(sealed)?;
        let mut field = || take(&mut fields).map(u64::from_le_bytes);
        Some(Self {
            stamp: Stamp(field()?),
            first: FrameNumber(field()?),
            synced: FrameNumber(field()?),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let fields = [self.stamp.0, self.first.0, self.synced.0];
        seal(fields.map(u64::to_le_bytes).concat())
    }

    /// Overwrites in place. It fits in a sector, which a disk writes whole or not at all.
    pub fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.encode(), 0)
    }
}
