//! Where each shard lies in a journal, so that a start needs the memory of one shard's log at a time.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use surefoot_types::disk::{Op, Recovered};
use surefoot_types::map::Incarnation;
use surefoot_wire::ShardId;

use crate::directory::segment_name;
use crate::error::Error;
use crate::segment::FrameNumber;

/// What a disk held when it was opened. Read it before the first batch, which may reuse its files.
pub struct Held {
    dir: PathBuf,
    shards: BTreeMap<ShardId, Pieces>,
}

/// A shard's last checkpoint, and then each append since.
#[derive(Default)]
struct Pieces {
    segments: Vec<(FrameNumber, Vec<Range<usize>>)>,
    checkpoint_bytes: usize,
    /// Of all their bytes, as they were when their frames passed their own checksums.
    crc: crc32fast::Hasher,
    sealed_by: Option<Incarnation>,
}

/// Where an op's frame was read: the segment, its bytes, and how much further on the file has that frame.
pub(crate) struct Source<'a> {
    pub segment: FrameNumber,
    pub bytes: &'a [u8],
    pub shift: usize,
}

impl Held {
    pub(crate) fn new(dir: PathBuf) -> Held {
        Held { dir, shards: BTreeMap::new() }
    }

    pub(crate) fn apply(&mut self, op: &Op, source: &Source) {
        match op {
            Op::Checkpoint { shard, bytes } => {
                let mut pieces = Pieces { checkpoint_bytes: bytes.len(), ..Pieces::default() };
                pieces.push(bytes, source);
                self.shards.insert(*shard, pieces);
            }
            // With no checkpoint, this followed one that has been replaced and whose segment is gone.
            Op::Append { shard, bytes } => {
                self.shards.entry(*shard).and_modify(|it| it.push(bytes, source));
            }
            Op::Forget { shard } => _ = self.shards.remove(shard),
            Op::Seal { by } => self.shards.values_mut().for_each(|it| it.sealed_by = Some(*by)),
            Op::SetAside { .. } => {}
        }
    }

    /// How many shards it held.
    pub fn count(&self) -> usize {
        self.shards.len()
    }

    /// Reads each shard in turn, as it is asked for. That fails only if a file no longer reads as it did.
    pub fn shards(&self) -> impl Iterator<Item = Result<Recovered, Error>> + Clone {
        self.shards.iter().map(|(shard, pieces)| {
            self.read(*shard, pieces).map_err(|error| Error::Disk {
                dir: self.dir.clone(),
                reason: format!("cannot read shard {} again: {error}", shard.0),
            })
        })
    }

    fn read(&self, shard: ShardId, pieces: &Pieces) -> io::Result<Recovered> {
        let bytes: usize = pieces.segments.iter().flat_map(|it| &it.1).map(Range::len).sum();
        let mut checkpoint = Vec::new();
        let mut log = Vec::with_capacity(bytes - pieces.checkpoint_bytes);
        let (mut crc, mut is_first) = (crc32fast::Hasher::new(), true);
        for (segment, ranges) in &pieces.segments {
            let file = File::open(self.dir.join(segment_name(*segment)))?;
            for range in ranges {
                let out = if std::mem::take(&mut is_first) { &mut checkpoint } else { &mut log };
                let start = out.len();
                out.resize(start + range.len(), 0);
                file.read_exact_at(&mut out[start..], range.start as u64)?;
                crc.update(&out[start..]);
            }
        }
        if crc.finalize() != pieces.crc.clone().finalize() {
            return Err(io::Error::other("its bytes have changed"));
        }
        Ok(Recovered { shard, checkpoint, log, sealed_by: pieces.sealed_by })
    }
}

impl Pieces {
    fn push(&mut self, range: &Range<usize>, source: &Source) {
        self.crc.update(&source.bytes[range.clone()]);
        let in_file = range.start + source.shift..range.end + source.shift;
        match self.segments.last_mut().filter(|it| it.0 == source.segment) {
            Some((_, ranges)) => ranges.push(in_file),
            None => self.segments.push((source.segment, Vec::from_iter([in_file]))),
        }
    }
}
