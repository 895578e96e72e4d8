//! One server's wall clock, stepped with libfaketime. The machine's own is never touched.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

/// An offset, in a file that the library reads again every second.
pub struct WallClock {
    file: PathBuf,
    offset_s: i64,
}

impl WallClock {
    /// Finds libfaketime, wherever this system keeps it.
    pub fn library() -> Result<PathBuf> {
        let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
        [&debian, "/usr/lib64", "/usr/lib", "/usr/local/lib"]
            .map(|directory| Path::new(directory).join("faketime/libfaketimeMT.so.1"))
            .into_iter()
            .find(|library| library.exists())
            .context("a stepped clock needs libfaketime: `cargo xtask install` gets it")
    }

    pub fn new(file: PathBuf) -> WallClock {
        WallClock { file, offset_s: 0 }
    }

    /// Makes `command` read this clock. Its monotonic clock stays true.
    pub(super) fn fit(&mut self, command: &mut Command, library: &Path) -> Result<()> {
        command
            .env("LD_PRELOAD", library)
            .env("FAKETIME_TIMESTAMP_FILE", &self.file)
            .envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        self.step(0)
    }

    /// Removes what the library leaves behind when the process with this id is killed.
    pub(super) fn tidy_after(process: u32) {
        for name in ["faketime_shm", "sem.faketime_sem"] {
            let _ = fs::remove_file(format!("/dev/shm/{name}_{process}"));
        }
    }

    /// Moves the clock.
    pub fn step(&mut self, by_s: i64) -> Result<()> {
        self.offset_s += by_s;
        let draft = self.file.with_extension("draft");
        fs::write(&draft, format!("{:+}\n", self.offset_s))?;
        Ok(fs::rename(draft, &self.file)?)
    }
}
