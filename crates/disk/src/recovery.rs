//! Opening a directory: replay what is whole, and trust nothing in one that is not.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use surefoot_types::disk::{Op, Recovered};
use surefoot_wire::ShardId;

use crate::directory::{Directory, HEAD, identity_line, segment_name};
use crate::error::{Error, Fault, contain, damage};
use crate::head::Head;
use crate::journal::{Journal, Layout};
use crate::segment::{self, FrameNumber, Stamp};

/// A directory that is ready for writing, and what it held.
pub(crate) struct Loaded {
    pub journal: Journal,
    pub shards: Vec<Recovered>,
}

/// Loads the directory. If it is damaged, its files are set aside and it starts empty.
pub(crate) fn open(directory: &Directory, identity: &str) -> Result<Loaded, Error> {
    let owner = directory.read_identity();
    let expected = identity_line(identity);
    let loaded = match owner {
        Ok(found) if found != expected => {
            return Err(Error::Foreign { dir: directory.path().into(), found, expected });
        }
        Err(Fault::Io(error)) => return Err(directory.error(error)),
        _ if directory.is_unused().map_err(|error| directory.error(error))? => {
            create(directory, identity)
        }
        owner => owner.and_then(|_| contain(|| load(directory))),
    };
    let loaded = loaded.or_else(|fault| {
        let Fault::Damage(damage) = fault else { return Err(fault) };
        let kept_in = directory.set_aside()?;
        tracing::error!(%damage, kept_in = %kept_in.display(), "the disk is damaged; starting empty");
        create(directory, identity)
    });
    loaded.map_err(|fault| directory.error(fault))
}

/// The identity that a directory was created under, and the shards that it holds. It changes no file.
///
/// # Errors
/// If the directory is in use or damaged, or is of another format.
pub fn read(dir: &Path) -> Result<(String, Vec<Recovered>), Error> {
    let directory = Directory::lock(dir)?;
    let read = contain(|| {
        let line = directory.read_identity()?;
        let Some(identity) = line.strip_suffix(&identity_line("")) else {
            return damage(format!("\"{line}\" is not of this build's format"));
        };
        let (.., shards) = read_journal(&directory)?;
        Ok((identity.into(), shards))
    });
    read.map_err(|fault| directory.error(fault))
}

fn create(directory: &Directory, identity: &str) -> Result<Loaded, Fault> {
    let stamp = Stamp(rand::random());
    directory.write_identity(identity)?;
    directory.create(HEAD, &Head::new(stamp).encode())?;
    load(directory)
}

/// The head, with the last frame that is whole, and what the journal holds up to there.
fn read_journal(directory: &Directory) -> Result<(Head, Layout, Vec<Recovered>), Fault> {
    let Some(mut head) = Head::decode(&directory.read(HEAD)?) else {
        return damage("the head fails its checksum");
    };
    let mut shards = BTreeMap::new();
    let (layout, last) = replay(directory, &head, |_, op, source| {
        apply_to_shards(&mut shards, op, source);
        Ok(())
    })?;
    if last < head.synced {
        let synced = head.synced.0;
        return damage(format!("the journal ends at frame {}, but {synced} was synced", last.0));
    }
    head.synced = last;
    Ok((head, layout, shards.into_values().collect()))
}

fn load(directory: &Directory) -> Result<Loaded, Fault> {
    let (head, mut layout, shards) = read_journal(directory)?;
    for (segment, at, frame) in std::mem::take(&mut layout.repairs) {
        let file = File::options().write(true).open(directory.segment_path(segment))?;
        file.write_all_at(&frame, at)?;
        file.sync_data()?;
    }
    // A process that was killed may have left its last frame in the cache only. From here on we
    // build on it.
    if let Some(segment) = layout.live.back() {
        File::open(directory.segment_path(segment.first))?.sync_data()?;
    }
    directory.sync()?;
    let journal = Journal::open(directory, head, layout)?;
    Ok(Loaded { journal, shards })
}

/// Visits every op in the journal, and returns its layout and its last frame.
fn replay(
    directory: &Directory,
    head: &Head,
    mut visit: impl FnMut(FrameNumber, &Op, &[u8]) -> Result<(), Fault>,
) -> Result<(Layout, FrameNumber), Fault> {
    let mut layout = Layout::default();
    let mut next = head.first;
    for first in directory.segments()? {
        if first < head.first {
            layout.spares.push(first);
            continue;
        }
        let name = segment_name(first);
        if first != next {
            return damage(format!("frame {} is missing or damaged, before {name}", next.0));
        }
        let mut bytes = directory.read(&name)?;
        let parse = |bytes: &[u8]| {
            segment::parse(bytes, head.stamp, first)
                .or_else(|damaged| damage(format!("in {name}, {damaged}")))
        };
        let mut parsed = parse(&bytes)?;
        if let Some(copy) = parsed.copy {
            tracing::warn!(name, "a last frame is torn or damaged, and its copy stands for it");
            layout.repairs.push((first, parsed.end as u64, bytes[copy.clone()].to_vec()));
            bytes.copy_within(copy, parsed.end);
            parsed = parse(&bytes)?;
        }
        layout.begin_segment(first);
        layout.end = parsed.end as u64;
        for ops in &parsed.frames {
            for op in ops {
                layout.note(next, op);
                visit(next, op, &bytes)?;
            }
            next = next.next();
        }
    }
    Ok((layout, FrameNumber(next.0.saturating_sub(1))))
}

fn apply_to_shards(shards: &mut BTreeMap<ShardId, Recovered>, op: &Op, source: &[u8]) {
    match *op {
        Op::Checkpoint { shard, ref bytes } => {
            let checkpoint = source[bytes.clone()].to_vec();
            shards.insert(shard, Recovered { shard, checkpoint, log: Vec::new(), sealed_by: None });
        }
        // With no checkpoint, this followed one that has been replaced and whose segment is gone.
        Op::Append { shard, ref bytes } => {
            shards.entry(shard).and_modify(|held| held.log.extend(&source[bytes.clone()]));
        }
        Op::Forget { shard } => _ = shards.remove(&shard),
        Op::Seal { by } => shards.values_mut().for_each(|held| held.sealed_by = Some(by)),
        Op::SetAside { .. } => {}
    }
}
