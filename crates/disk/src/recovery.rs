//! Opening a directory: replay what is whole, and trust nothing in one that is not.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use surefoot_types::disk::{Op, Recovered};
use surefoot_wire::ShardId;

use crate::directory::{Directory, Format, HEAD, IDENTITY, identity_line, segment_name};
use crate::error::{Error, Fault, contain, damage};
use crate::head::Head;
use crate::journal::{Journal, Layout};
use crate::segment::{self, FrameNumber, Stamp};

/// A directory that is ready for writing, and what it held.
pub(crate) struct Loaded {
    pub journal: Journal,
    pub shards: Vec<Recovered>,
}

/// Loads the directory, and says its format. If it is damaged, its files are set aside and it starts
/// empty. One that starts empty gets the format `fresh`.
pub(crate) fn open(
    directory: &Directory,
    identity: &str,
    fresh: Format,
) -> Result<(Loaded, Format), Error> {
    let format = match directory.read_identity() {
        Ok(line) => Ok(format_if_ours(directory.path(), line, identity)?),
        Err(Fault::Io(error)) => return Err(directory.error(error)),
        Err(damage) => Err(damage),
    };
    let loaded = match directory.is_unused().map_err(|error| directory.error(error))? {
        true => create(directory, identity, fresh),
        false => format.and_then(|format| Ok((contain(|| load(directory))?, format))),
    };
    let loaded = loaded.or_else(|fault| {
        let Fault::Damage(damage) = fault else { return Err(fault) };
        let kept_in = directory.set_aside()?;
        tracing::error!(%damage, kept_in = %kept_in.display(), "the disk is damaged; starting empty");
        create(directory, identity, fresh)
    });
    loaded.map_err(|fault| directory.error(fault))
}

fn format_if_ours(dir: &Path, found: String, identity: &str) -> Result<Format, Error> {
    match Format::split(&found) {
        Some((owner, format)) if owner == identity => Ok(format),
        Some(_) => Err(Error::Foreign { dir: dir.into(), found, expected: identity.into() }),
        None => Err(Error::OtherFormat { dir: dir.into(), found }),
    }
}

/// Whether [`Disk::open`](crate::Disk::open) would take `dir` under this `identity`. Another process may
/// have it open.
///
/// # Errors
/// If it is someone else's, or of another format.
pub fn check_identity(dir: &Path, identity: &str) -> Result<(), Error> {
    let line = std::fs::read(dir.join(IDENTITY)).ok().and_then(|it| identity_line(&it).ok());
    line.map_or(Ok(()), |line| format_if_ours(dir, line, identity).map(drop))
}

/// The identity that a directory was created under, and the shards that it holds. It changes no file.
///
/// # Errors
/// If the directory is in use or damaged, or is of another format.
pub fn read(dir: &Path) -> Result<(String, Vec<Recovered>), Error> {
    let directory = Directory::lock(dir)?;
    let read = contain(|| {
        let line = directory.read_identity()?;
        let Some((identity, _)) = Format::split(&line) else {
            return damage(format!("\"{line}\" is not of this build's format"));
        };
        let (.., shards) = read_journal(&directory)?;
        Ok((identity.into(), shards))
    });
    read.map_err(|fault| directory.error(fault))
}

fn create(
    directory: &Directory,
    identity: &str,
    format: Format,
) -> Result<(Loaded, Format), Fault> {
    let stamp = Stamp(rand::random());
    directory.write_identity(identity, format)?;
    directory.create(HEAD, &Head::new(stamp).encode())?;
    Ok((load(directory)?, format))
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
