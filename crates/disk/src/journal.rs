//! The journal thread: one write and one sync for all that is queued, and the reuse of segments.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Instant;

use surefoot_types::disk::{Batch, Event, Op};
use surefoot_wire::ShardId;

use crate::backlog::{Backlog, Frame};
use crate::directory::{Directory, Format, HEAD};
use crate::error::Fault;
use crate::head::Head;
use crate::segment::{FrameNumber, FrameWriter};
use crate::shared::Shared;

/// The largest single write, and so all the memory that a frame takes.
const WRITE_BLOCKS: usize = 64;

#[cfg(target_os = "linux")]
const DIRECT: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: i32 = 0;

/// A segment that is part of the journal.
pub(crate) struct Segment {
    pub first: FrameNumber,
}

/// Which files make up the journal, and what keeps each alive.
#[derive(Default)]
pub(crate) struct Layout {
    pub live: VecDeque<Segment>,
    pub spares: Vec<FrameNumber>,
    /// Where the next frame goes in the last live segment.
    pub end: u64,
    /// The frames that were read from their copies, each with its segment and its place there.
    pub repairs: Vec<(FrameNumber, u64, Vec<u8>)>,
    checkpoints: BTreeMap<ShardId, FrameNumber>,
}

impl Layout {
    pub fn begin_segment(&mut self, first: FrameNumber) {
        self.live.push_back(Segment { first });
        self.end = 0;
    }

    /// Takes note of an op that is durable in the last segment.
    pub fn note(&mut self, frame: FrameNumber, op: &Op) {
        match op {
            Op::Checkpoint { shard, .. } => _ = self.checkpoints.insert(*shard, frame),
            Op::Forget { shard } => _ = self.checkpoints.remove(shard),
            _ => {}
        }
    }

    /// Turns the oldest segments into spares, as far as nothing needs them.
    fn retire(&mut self) {
        let oldest_checkpoint = self.checkpoints.values().min().copied();
        while let (Some(oldest), Some(next)) = (self.live.front(), self.live.get(1))
            && oldest_checkpoint.is_none_or(|frame| frame >= next.first)
        {
            self.spares.push(oldest.first);
            self.live.pop_front();
        }
    }
}

pub(crate) struct Journal {
    head: Head,
    head_file: File,
    layout: Layout,
    /// The last live segment. A new directory has none.
    file: Option<File>,
    writer: FrameWriter,
    /// The directory's owner, for as long as its identity names the earlier format.
    pub identity_to_renew: Option<String>,
}

impl Journal {
    pub fn open(directory: &Directory, head: Head, layout: Layout) -> io::Result<Self> {
        let head_file = File::options().write(true).open(directory.path().join(HEAD))?;
        // The last process may have died before its own sync, and spares are about to be reused.
        head_file.sync_data()?;
        let last = layout.live.back().map(|segment| directory.segment_path(segment.first));
        let file = last.as_deref().map(open_segment).transpose()?;
        head.write(&head_file)?;
        let writer = FrameWriter::new(WRITE_BLOCKS);
        Ok(Self { head, head_file, layout, file, writer, identity_to_renew: None })
    }

    /// Runs until the disk closes or fails.
    pub fn run(mut self, shared: &Shared) -> Result<(), Fault> {
        if shared.options.copies_last_frame {
            self.writer = self.writer.with_copies();
        }
        let (mut queued, mut backlog, mut group) = (Vec::new(), Backlog::default(), Vec::new());
        while shared.failure().is_none() {
            let closing = shared.closing.load(Acquire);
            shared.dequeue(&mut queued);
            queued.drain(..).for_each(|it| backlog.push(it));
            match backlog.pop_frame(shared.options.max_backlog_bytes, &mut group) {
                Some(frame) => self.commit(shared, &mut group, frame)?,
                None if closing => return Ok(self.head_file.sync_data()?),
                None => std::thread::park(),
            }
        }
        Ok(())
    }

    fn commit(&mut self, shared: &Shared, group: &mut Vec<Batch>, popped: Frame) -> io::Result<()> {
        group.iter().try_for_each(check_ranges)?;
        // First, because the same frame may replace or forget the replica.
        group.iter().try_for_each(|batch| set_aside(shared, batch))?;
        if group.iter().any(|batch| !batch.ops.is_empty()) {
            self.write_frame(shared, group)?;
        }
        let frame = self.head.synced;
        for batch in group.drain(..) {
            batch.ops.iter().for_each(|op| self.layout.note(frame, op));
            shared.recycle(batch);
        }
        shared.progress.advance();
        shared.backlog_bytes.fetch_sub(popped.backlog_bytes, Relaxed);
        shared.emit(Event::Synced(popped.covered));
        Ok(())
    }

    fn write_frame(&mut self, shared: &Shared, batches: &[Batch]) -> io::Result<()> {
        if let Some(it) = self.identity_to_renew.take_if(|_| (shared.options.allows_new_formats)())
        {
            shared.when_there_is_room(|| shared.directory.write_identity(&it, Format::Present))?;
        }
        let started = Instant::now();
        let number = self.head.synced.next();
        let file = match self.file.take() {
            Some(file) if self.layout.end < shared.options.segment_bytes.max(1) => file,
            _ => self.roll(shared, number)?,
        };
        let mut end = self.layout.end;
        let size = self.writer.write((self.head.stamp, number), batches, |blocks| {
            shared.when_there_is_room(|| file.write_all_at(blocks, end))?;
            end += blocks.len() as u64;
            shared.progress.advance();
            Ok(())
        })?;
        file.sync_data()?;
        self.head.synced = number;
        shared.when_there_is_room(|| self.head.write(&self.head_file))?;

        shared.bytes_written.fetch_add(end - self.layout.end, Relaxed);
        self.layout.end += size;
        shared.syncs.fetch_add(1, Relaxed);
        shared.slowest_sync_us.fetch_max(started.elapsed().as_micros() as u64, Relaxed);
        self.file = Some(file);
        Ok(())
    }

    /// Starts a segment, in an old file if there is one: a write over blocks that exist changes
    /// no metadata, which halves the cost of its sync.
    fn roll(&mut self, shared: &Shared, first: FrameNumber) -> io::Result<File> {
        let directory = &shared.directory;
        // As many spares as there were live segments will do for the next round of checkpoints.
        let wanted_spares = self.layout.live.len();
        self.layout.retire();
        if let Some(oldest) = self.layout.live.front().filter(|it| it.first != self.head.first) {
            // The head lets go of a segment before its file is touched, or it would seem lost.
            self.head.first = oldest.first;
            shared.when_there_is_room(|| self.head.write(&self.head_file))?;
            self.head_file.sync_data()?;
        }
        let path = directory.segment_path(first);
        if let Some(spare) = self.layout.spares.pop() {
            shared.when_there_is_room(|| fs::rename(directory.segment_path(spare), &path))?;
        }
        // One at a time, because replies are waiting.
        if self.layout.spares.len() > wanted_spares {
            fs::remove_file(directory.segment_path(self.layout.spares.remove(0)))?;
        }
        let file = shared.when_there_is_room(|| open_segment(&path))?;
        directory.sync()?;
        self.layout.begin_segment(first);
        Ok(file)
    }
}

/// Bypasses the page cache where the file system allows it: nothing reads these bytes back.
fn open_segment(path: &Path) -> io::Result<File> {
    let open = |flags| {
        File::options().write(true).create(true).truncate(false).custom_flags(flags).open(path)
    };
    when_a_descriptor_is_free(|| {
        open(DIRECT).or_else(|error| match error.kind() {
            ErrorKind::InvalidInput => open(0),
            _ => Err(error),
        })
    })
}

/// A process that has run out of file descriptors has a slow disk for a moment, and not a failed one.
fn when_a_descriptor_is_free(open: impl Fn() -> io::Result<File>) -> io::Result<File> {
    loop {
        match open() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            opened => return opened,
        }
    }
}

fn set_aside(shared: &Shared, batch: &Batch) -> io::Result<()> {
    for op in &batch.ops {
        let Op::SetAside { shard, bytes } = op else { continue };
        let kept_in = shared.when_there_is_room(|| shared.directory.new_place_aside())?;
        let path = kept_in.join(format!("shard-{}.copy", shard.0));
        let file =
            shared.when_there_is_room(|| when_a_descriptor_is_free(|| File::create(&path)))?;
        shared.when_there_is_room(|| file.write_all_at(&batch.bytes[bytes.clone()], 0))?;
        file.sync_all()?;
        when_a_descriptor_is_free(|| File::open(&kept_in))?.sync_all()?;
        tracing::error!(shard = shard.0, kept_in = %kept_in.display(), "set a copy aside");
    }
    Ok(())
}

fn check_ranges(batch: &Batch) -> io::Result<()> {
    for op in &batch.ops {
        if let Op::Checkpoint { bytes, .. } | Op::Append { bytes, .. } | Op::SetAside { bytes, .. } =
            op
            && batch.bytes.get(bytes.clone()).is_none()
        {
            return Err(io::Error::other(format!("{op:?} points outside its batch")));
        }
    }
    Ok(())
}
