//! The file that holds all that one worker received. Each record is its kind, its length and its bytes.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result};

use crate::server::Plan;

const PLAN: u8 = 0;
/// A shard, a version and a placement, as JSON.
pub const PLACEMENT: u8 = 1;
pub const FROM_PEER: u8 = 2;
pub const FROM_RELAY: u8 = 3;
/// An answer, as JSON.
pub const FROM_STORE: u8 = 4;
/// Ends what arrived for one pass. It holds how many inputs the worker had stepped before.
pub const PASS: u8 = 5;

pub struct Writer(BufWriter<File>);

pub struct Reader(BufReader<File>);

impl Writer {
    pub fn create(path: &Path, plan: &Plan) -> Result<Writer> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut tape = Writer(BufWriter::new(file));
        tape.put(PLAN, &serde_json::to_vec(plan)?).map(|()| tape)
    }

    pub fn put(&mut self, kind: u8, bytes: &[u8]) -> Result<()> {
        let parts = [&[kind][..], &(bytes.len() as u32).to_le_bytes(), bytes];
        Ok(parts.iter().try_for_each(|part| self.0.write_all(part))?)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

impl Reader {
    pub fn open(path: &Path) -> Result<(Plan, Reader)> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        let (mut tape, mut plan) = (Reader(BufReader::new(file)), Vec::new());
        tape.append_next(&mut plan)?;
        Ok((serde_json::from_slice(&plan).context("the file is no tape")?, tape))
    }

    /// Appends the next record's bytes, and returns its kind.
    pub fn append_next(&mut self, bytes: &mut Vec<u8>) -> Result<u8> {
        let mut head = [0; 5];
        self.0.read_exact(&mut head).context("the tape ends early")?;
        let [kind, len @ ..] = head;
        (&mut self.0).take(u32::from_le_bytes(len).into()).read_to_end(bytes)?;
        Ok(kind)
    }
}
