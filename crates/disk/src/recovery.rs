//! Opening a directory: replay what is whole, and trust nothing in one that is not.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::directory::{Directory, Format, HEAD, IDENTITY, identity_line, segment_name};
use crate::error::{Error, Fault, contain, damage};
use crate::head::Head;
use crate::held::{Held, Source};
use crate::journal::{Journal, Layout};
use crate::segment::{self, FrameNumber, Stamp};

/// A directory that is ready for writing, and what it held.
pub(crate) struct Loaded {
    pub journal: Journal,
    pub shards: Held,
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
pub fn read(dir: &Path) -> Result<(String, Held), Error> {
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
fn read_journal(directory: &Directory) -> Result<(Head, Layout, Held), Fault> {
    let Some(mut head) = Head::decode(&directory.read(HEAD)?) else {
        return damage("the head fails its checksum");
    };
    let mut shards = Held::new(directory.path().into());
    let (layout, last) = replay(directory, &head, &mut shards)?;
    if last < head.synced {
        let synced = head.synced.0;
        return damage(format!("the journal ends at frame {}, but {synced} was synced", last.0));
    }
    head.synced = last;
    Ok((head, layout, shards))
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

/// Applies every op in the journal to `shards`, and returns its layout and its last frame.
fn replay(
    directory: &Directory,
    head: &Head,
    shards: &mut Held,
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
        let (whole_frames, mut copy_shift) = (parsed.frames.len(), 0);
        if let Some(copy) = parsed.copy {
            copy_shift = copy.start - parsed.end;
            tracing::warn!(name, "a last frame is torn or damaged, and its copy stands for it");
            layout.repairs.push((first, parsed.end as u64, bytes[copy.clone()].to_vec()));
            bytes.copy_within(copy, parsed.end);
            parsed = parse(&bytes)?;
        }
        layout.begin_segment(first);
        layout.end = parsed.end as u64;
        for (nth, ops) in parsed.frames.iter().enumerate() {
            let shift = if nth == whole_frames { copy_shift } else { 0 };
            for op in ops {
                layout.note(next, op);
                shards.apply(op, &Source { segment: first, bytes: &bytes, shift });
            }
            next = next.next();
        }
    }
    Ok((layout, FrameNumber(next.0.saturating_sub(1))))
}
