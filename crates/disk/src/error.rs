//! Why a disk could not be opened, or had to stop.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;

/// Why [`Disk::open`](crate::Disk::open) or [`Disk::close`](crate::Disk::close) failed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes its fields")]
pub enum Error {
    /// Another disk has the directory open.
    #[error("{dir} is in use by another process")]
    InUse { dir: PathBuf },
    /// The directory holds someone else's data. It has not been touched.
    #[error("{dir} belongs to \"{found}\", not to \"{expected}\": use another directory")]
    Foreign { dir: PathBuf, found: String, expected: String },
    /// The directory was written by a release that this one cannot read. It has not been touched.
    #[error(
        "{dir} holds \"{found}\", which this build cannot read: start the release that wrote it"
    )]
    OtherFormat { dir: PathBuf, found: String },
    /// The disk is full or broken, or access was denied.
    #[error("the disk at {dir} failed: {reason}")]
    Disk { dir: PathBuf, reason: String },
}

/// Tells bad contents, which can be set aside, from a disk that does not work, which cannot.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    Damage(String),
    #[error("{0}")]
    Io(#[from] io::Error),
}

pub(crate) fn damage<T>(what: impl Into<String>) -> Result<T, Fault> {
    Err(Fault::Damage(what.into()))
}

/// Turns a panic into a fault.
pub(crate) fn contain<T>(work: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| damage("reading it caused a panic"))
}
