//! The bytes of a journal segment. Pure: nothing here touches a file.
//!
//! A segment is a run of frames, and a frame is everything that one sync made durable. Each
//! starts on a block of its own, so a torn write cannot harm a frame that was synced before.
//! The last frame may be followed by a copy of itself, where the next one will go. Numbers are
//! little-endian.
//!
//! ```text
//! frame   stamp:u64 number:u64 length:u64 records_crc:u32 header_crc:u32 records.. zeros..
//! record  kind:u8 shard:u16 length:u64 bytes..
//! ```

use std::io::{self, Read};
use std::ops::Range;

use surefoot_types::disk::{Batch, Op};
use surefoot_types::map::Incarnation;
use surefoot_wire::ShardId;

/// Frames start at multiples of this.
pub const BLOCK_BYTES: usize = 4096;
const HEADER_BYTES: usize = 32;

const CHECKPOINT: u8 = 1;
const APPEND: u8 = 2;
const FORGET: u8 = 3;
const SET_ASIDE: u8 = 5;
/// It has no shard, and its bytes are the incarnation.
const SEAL: u8 = 6;

/// Drawn at random when a directory is created. It ties the files together, and keeps bytes that
/// a player chose from passing for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(pub u64);

/// Counts a directory's frames from 1, across segments and restarts. Files are reused without
/// being wiped, and it is by their lower numbers that leftover frames are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FrameNumber(pub u64);

impl FrameNumber {
    pub(crate) fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }
}

/// The good frames at the start of a segment.
#[derive(Debug, PartialEq, Eq)]
pub struct Parsed {
    /// Each frame's ops, in order. Their ranges point into the segment.
    pub frames: Vec<Vec<Op>>,
    /// Where the next frame belongs.
    pub end: usize,
    /// Where a whole copy of that frame lies, if one does.
    pub copy: Option<Range<usize>>,
}

/// A frame that no crash can explain.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the frame at byte {offset} is damaged")]
pub struct Damaged {
    /// Where it starts.
    pub offset: usize,
}

/// Reads a segment whose first frame is `first`, up to its torn tail if it has one.
///
/// # Errors
/// If a later frame follows a bad one. A frame is written only once the one before it is
/// synced, so the bad one was whole once.
pub fn parse(segment: &[u8], stamp: Stamp, first: FrameNumber) -> Result<Parsed, Damaged> {
    let mut parsed = Parsed { frames: Vec::new(), end: 0, copy: None };
    let mut number = first;
    while let Some(records) = whole_frame(segment, parsed.end, stamp, number) {
        let start = parsed.end + HEADER_BYTES;
        let end = start + records.len();
        parsed.frames.push(decode(&segment[..end], start).ok_or(Damaged { offset: parsed.end })?);
        parsed.end = end.next_multiple_of(BLOCK_BYTES);
        number = number.next();
    }
    let rest = segment.get(parsed.end..).unwrap_or_default();
    let mut headers = rest.chunks(BLOCK_BYTES).filter_map(|block| Header::read(block, stamp));
    if headers.any(|header| header.number > number) {
        return Err(Damaged { offset: parsed.end });
    }
    parsed.copy = (parsed.end..segment.len()).step_by(BLOCK_BYTES).find_map(|at| {
        whole_frame(segment, at, stamp, number).map(|it| at..at + HEADER_BYTES + it.len())
    });
    Ok(parsed)
}

fn whole_frame(segment: &[u8], at: usize, stamp: Stamp, number: FrameNumber) -> Option<&[u8]> {
    let frame = segment.get(at..)?;
    let header = Header::read(frame, stamp).filter(|header| header.number == number)?;
    let records = frame[HEADER_BYTES..].get(..header.length)?;
    (crc32fast::hash(records) == header.records_crc).then_some(records)
}

fn decode(bytes: &[u8], start: usize) -> Option<Vec<Op>> {
    let mut ops = Vec::new();
    let mut rest = &bytes[start..];
    while let Some([kind]) = take(&mut rest) {
        let shard = ShardId(u16::from_le_bytes(take(&mut rest)?));
        let length = usize::try_from(u64::from_le_bytes(take(&mut rest)?)).ok()?;
        let body = |rest: &mut &[u8]| {
            let at = bytes.len() - rest.len();
            rest.split_off(..length).map(|_| at..at + length)
        };
        ops.push(match kind {
            CHECKPOINT => Op::Checkpoint { shard, bytes: body(&mut rest)? },
            APPEND => Op::Append { shard, bytes: body(&mut rest)? },
            FORGET => Op::Forget { shard },
            SET_ASIDE => Op::SetAside { shard, bytes: body(&mut rest)? },
            SEAL => Op::Seal { by: Incarnation(u32::from_le_bytes(take(&mut rest)?)) },
            _ => return None,
        });
    }
    Some(ops)
}

/// Splits `N` bytes off the front.
pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Appends a checksum.
pub(crate) fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// What [`seal`] was given, if the checksum holds.
pub(crate) fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    let (bytes, crc) = sealed.split_last_chunk()?;
    (crc32fast::hash(bytes) == u32::from_le_bytes(*crc)).then_some(bytes)
}

struct Header {
    number: FrameNumber,
    length: usize,
    records_crc: u32,
}

impl Header {
    fn read(frame: &[u8], stamp: Stamp) -> Option<Self> {
        let mut fields = unseal(frame.get(..HEADER_BYTES)?)?;
        if take(&mut fields)? != stamp.0.to_le_bytes() {
            return None;
        }
        Some(Self {
            number: FrameNumber(u64::from_le_bytes(take(&mut fields)?)),
            length: u64::from_le_bytes(take(&mut fields)?).try_into().ok()?,
            records_crc: u32::from_le_bytes(take(&mut fields)?),
        })
    }
}

/// Direct I/O needs memory that is aligned like the disk.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK_BYTES]);

/// Writes frames of any size through one small buffer.
pub struct FrameWriter {
    blocks: Vec<Block>,
    /// How many times each frame is written.
    times: usize,
}

impl FrameWriter {
    /// One that writes at most this many blocks at a time, and at least one.
    pub fn new(blocks: usize) -> Self {
        Self { blocks: vec![Block([0; BLOCK_BYTES]); blocks.max(1)], times: 1 }
    }

    /// Has it follow each frame with a copy.
    #[must_use]
    pub fn with_copies(self) -> Self {
        Self { times: 2, ..self }
    }

    /// Gives `sink` the frame that holds `batches`, in whole blocks. Their ops' ranges must lie in
    /// their bytes. Returns the frame's size, without any copy.
    ///
    /// # Errors
    /// The first from `sink`.
    pub fn write(
        &mut self,
        (stamp, number): (Stamp, FrameNumber),
        batches: &[Batch],
        mut sink: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<u64> {
        let (mut length, mut crc) = (0, crc32fast::Hasher::new());
        for_each_field(batches, |field| {
            length += field.len() as u64;
            crc.update(field);
            Ok(())
        })?;
        let mut header = [stamp.0, number.0, length].map(u64::to_le_bytes).concat();
        header.extend(crc.finalize().to_le_bytes());

        let buffer: &mut [u8] = bytemuck::cast_slice_mut(&mut self.blocks);
        let mut filled = 0;
        let mut put = |mut field: &[u8]| {
            while !field.is_empty() {
                if filled == buffer.len() {
                    sink(buffer)?;
                    filled = 0;
                }
                filled += field.read(&mut buffer[filled..])?;
            }
            Ok(())
        };
        let (header, used) = (seal(header), HEADER_BYTES as u64 + length);
        let size = used.next_multiple_of(BLOCK_BYTES as u64);
        for _ in 0..self.times {
            put(&header)?;
            for_each_field(batches, &mut put)?;
            put(&[0; BLOCK_BYTES][..(size - used) as usize])?;
        }
        sink(&buffer[..filled]).map(|()| size)
    }
}

/// Visits the bytes of every record, in order.
fn for_each_field(
    batches: &[Batch],
    mut visit: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    for Batch { ops, bytes: source, .. } in batches {
        for op in ops {
            let (kind, shard, body) = match op {
                Op::Checkpoint { shard, bytes } => (CHECKPOINT, shard, &source[bytes.clone()]),
                Op::Append { shard, bytes } => (APPEND, shard, &source[bytes.clone()]),
                Op::Forget { shard } => (FORGET, shard, &[][..]),
                Op::SetAside { shard, bytes } => (SET_ASIDE, shard, &source[bytes.clone()]),
                Op::Seal { by } => (SEAL, &ShardId(0), &by.0.to_le_bytes()[..]),
            };
            visit(&[kind])?;
            visit(&shard.0.to_le_bytes())?;
            visit(&(body.len() as u64).to_le_bytes())?;
            visit(body)?;
        }
    }
    Ok(())
}
