//! Reading files that people write, and writing files that a crash must not tear.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

/// Where this process's drafts are.
static UNFINISHED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Decodes UTF-8, or the UTF-16 that a byte order mark announces, and drops that mark.
pub fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let line = || text.split('\u{fffd}').next().unwrap_or_default().matches('\n').count() + 1;
    ensure!(!is_malformed, "line {} is not UTF-8 text", line());
    Ok(text)
}

/// Reads a file as [`decode_text`] does.
pub fn read_text(file: &Path) -> Result<String> {
    Ok(decode_text(&read(file)?).with_context(|| file.display().to_string())?.into())
}

pub(crate) fn read(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}

/// Gives `file` these contents. A crash leaves either the old ones or the new.
pub fn replace(file: &Path, contents: &[u8]) -> io::Result<()> {
    let mut draft = Draft::of(file)?;
    draft.write_all(contents)?;
    draft.replace()
}

/// A file that takes its name only once it is whole and durable. Only its owner can read it.
pub struct Draft {
    draft: NamedTempFile,
    file: PathBuf,
    directory: File,
    _listing: Listing,
}

/// A draft's entry in [`UNFINISHED`].
struct Listing(PathBuf);

impl Drop for Listing {
    fn drop(&mut self) {
        UNFINISHED.lock().remove(&self.0);
    }
}

/// For a process that a signal is about to end, which runs no destructor.
pub(crate) fn discard_drafts() {
    let drafts = UNFINISHED.lock();
    drafts.iter().for_each(|draft| _ = fs::remove_file(draft));
}

/// The plain file that `name` leads to, or would be. A rename replaces whatever has its target's
/// name, so nothing would arrive behind a link or a pipe.
fn plain_file(name: &Path) -> io::Result<PathBuf> {
    match fs::metadata(name) {
        Ok(found) if found.is_file() => fs::canonicalize(name),
        Ok(_) => Err(io::Error::other("it is not a plain file")),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        Err(_) if name.is_symlink() => Err(io::Error::other("it is a link that leads to no file")),
        Err(_) => std::path::absolute(name),
    }
}

impl Draft {
    /// Starts the next contents of `file`, or of the file that it is a link to. Dropping the draft discards them.
    pub fn of(file: &Path) -> io::Result<Draft> {
        let file = plain_file(file)?;
        let directory = file.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let draft = NamedTempFile::with_prefix_in(".unfinished-", directory)?;
        let directory = File::open(directory)?;
        UNFINISHED.lock().insert(draft.path().into());
        Ok(Draft { _listing: Listing(draft.path().into()), draft, directory, file })
    }

    /// Takes the place of the file, if there is one.
    pub fn replace(self) -> io::Result<()> {
        self.draft.as_file().sync_all()?;
        self.draft.persist(&self.file)?;
        self.directory.sync_all()
    }

    /// Fails with [`io::ErrorKind::AlreadyExists`] if there is such a file.
    pub fn create(self) -> io::Result<()> {
        self.draft.as_file().sync_all()?;
        self.draft.persist_noclobber(&self.file)?;
        self.directory.sync_all()
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.draft.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.draft.flush()
    }
}
