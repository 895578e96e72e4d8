//! The releases that have been staged on this machine, and how a process becomes one of them.
//!
//! Each is a directory with a copy of the program, its world file and its game's library. So a patch
//! replaces no file that runs, and whichever build the platform starts finds the one that it should be.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use surefoot_game::{Digest, Game, Identity};

use crate::build::RUNNING_PROGRAM;
use crate::serve::process::start_as;

/// Tells a process which staged release it is.
const STAGED_VARIABLE: &str = "SUREFOOT_STAGED";
/// Tells `surefoot-host` which library to load.
const LIBRARY_VARIABLE: &str = "SUREFOOT_GAME";
const PROGRAM: &str = "surefoot";
const WORLD: &str = "world";
const LIBRARY: &str = "game.so";

/// One build in one world.
#[derive(Clone)]
pub struct Release {
    pub build: String,
    pub game: Identity,
}

/// The directory of staged releases.
pub struct Staging(pub PathBuf);

impl Release {
    pub fn name(&self) -> String {
        let Identity { world, rules, .. } = self.game;
        format!("{}-{}", self.build, Digest::of(&[&world.0, &rules.0]))
    }

    /// The release of this name, if it is of `game`.
    pub fn named(name: &str, game: Identity) -> Option<Release> {
        Some(Release { build: name.rsplit_once('-')?.0.into(), game })
            .filter(|it| it.name() == name)
    }
}

impl Staging {
    /// Copies the running program, which is `release` in the world of these bytes. A crash leaves it
    /// whole or absent.
    pub fn add<G: Game>(&self, release: &Release, world: &[u8]) -> Result<()> {
        let (dir, library) = (self.0.join(release.name()), G::library());
        if dir.exists() {
            return Ok(());
        }
        self.copy_to(&dir, library.as_deref(), world)
            .with_context(|| format!("cannot stage this build in {}", self.0.display()))
    }

    fn copy_to(&self, dir: &Path, library: Option<&Path>, world: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        let draft = tempfile::Builder::new().prefix(".unfinished-").tempdir_in(&self.0)?;
        fs::copy(RUNNING_PROGRAM, draft.path().join(PROGRAM))?;
        library.map(|file| fs::copy(file, draft.path().join(LIBRARY))).transpose()?;
        if !world.is_empty() {
            fs::write(draft.path().join(WORLD), world)?;
        }
        let files = fs::read_dir(draft.path())?.map(|it| Ok(it?.path()));
        for path in files.chain([anyhow::Ok(draft.path().into())]) {
            // The server may run as another user than whoever stages.
            let file = File::open(path?)?;
            file.set_permissions(fs::Permissions::from_mode(0o755))?;
            file.sync_all()?;
        }
        fs::rename(draft.path(), dir)?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// The names of the releases.
    pub fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let can_run = |it: &fs::DirEntry| {
            rustix::fs::access(it.path().join(PROGRAM), rustix::fs::Access::EXEC_OK).is_ok()
        };
        entries.filter(can_run).filter_map(|it| it.file_name().into_string().ok()).collect()
    }

    /// Deletes every release but one.
    pub fn keep_only(&self, release: &Release) -> Result<()> {
        let mut others = self.names().into_iter().filter(|it| *it != release.name());
        Ok(others.try_for_each(|name| fs::remove_dir_all(self.0.join(name)))?)
    }

    /// Replaces this process with the same command of the release `name`. It returns if that is not
    /// staged or cannot be started, or if this process is that release already.
    pub fn start(&self, name: &str) {
        self.start_with(name, &[]);
    }

    /// The same, with `more` in its environment.
    pub fn start_with(&self, name: &str, more: &[(&str, String)]) {
        let Ok(dir) = std::path::absolute(self.0.join(name)) else { return };
        if !self.names().iter().any(|it| it == name) || staged_dir().as_ref() == Some(&dir) {
            return;
        }
        tracing::info!(release = name, "starting the cluster's release, which is staged here");
        let text = |path: &Path| path.display().to_string();
        let variables =
            [(STAGED_VARIABLE, text(&dir)), (LIBRARY_VARIABLE, text(&dir.join(LIBRARY)))];
        start_as(&dir.join(PROGRAM), &[&variables, more].concat());
    }
}

fn staged_dir() -> Option<PathBuf> {
    std::env::var_os(STAGED_VARIABLE).map(Into::into)
}

/// The world file of this process. A staged release has brought its own.
pub fn world_file(configured: Option<&Path>) -> Option<PathBuf> {
    match staged_dir() {
        Some(dir) => Some(dir.join(WORLD)).filter(|it| it.exists()),
        None => configured.map(Into::into),
    }
}
