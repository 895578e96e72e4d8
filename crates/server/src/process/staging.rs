//! The releases that have been staged on this machine, and how a process becomes one of them.
//!
//! Each is a directory with a copy of the program, its world file and its game's library. So a patch
//! replaces no file that runs, and whichever build the platform starts finds the one that it should be.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use surefoot_disk::FORMAT;
use surefoot_game::{Digest, Game, Identity};
use surefoot_net::thread::unpin;

use super::build::RUNNING_PROGRAM;
use super::start_as;
use crate::config::Config;

/// Tells a process which staged release it is.
const STAGED_VARIABLE: &str = "SUREFOOT_STAGED";
/// Tells `surefoot-host` which library to load.
const LIBRARY_VARIABLE: &str = "SUREFOOT_GAME";
const PROGRAM: &str = "surefoot";
const WORLD: &str = "world";
const LIBRARY: &str = "game.so";
/// It has the [`FORMAT`] of the staged program. Releases before 0.7 wrote none.
const FORMAT_FILE: &str = "format";
/// Tells `serve` only to check that it could start, and as which release.
const REHEARSAL_VARIABLE: &str = "SUREFOOT_REHEARSAL";

/// A large world takes a while to load. But a file that has become a pipe is never read to its end.
pub const REHEARSED_WITHIN: Duration = Duration::from_secs(120);

/// A rehearsal has passed every check that needs no coordinator, and could not read that.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoCoordinator(pub String);

impl NoCoordinator {
    /// Only a rehearsal exits with it.
    pub const EXIT_CODE: u8 = 7;
}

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
    /// Where a server with this configuration keeps them.
    pub fn of(config: &Config) -> Staging {
        Staging(config.releases.clone().unwrap_or_else(|| config.data.join("releases")))
    }

    /// Copies the running program, which is `release` in the world of these bytes. A crash leaves it
    /// whole or absent. A damaged copy is replaced.
    pub fn add<G: Game>(&self, release: &Release, world: &[u8]) -> Result<()> {
        let (dir, library) = (self.0.join(release.name()), G::library());
        let has = |file, source: Option<&Path>| {
            source.is_none_or(|it| fs::read(dir.join(file)).ok() == fs::read(it).ok())
        };
        if has(PROGRAM, Some(RUNNING_PROGRAM.as_ref()))
            && has(LIBRARY, library.as_deref())
            && fs::read(dir.join(WORLD)).unwrap_or_default() == world
            && self.reads_our_format(&release.name())
            && self.names().contains(&release.name())
        {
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
        fs::write(draft.path().join(FORMAT_FILE), FORMAT.to_string())?;
        let files = fs::read_dir(draft.path())?.map(|it| Ok(it?.path()));
        for path in files.chain([anyhow::Ok(draft.path().into())]) {
            // The server may run as another user than whoever stages.
            let file = File::open(path?)?;
            file.set_permissions(fs::Permissions::from_mode(0o755))?;
            file.sync_all()?;
        }
        if dir.exists() {
            fs::remove_dir_all(dir)?;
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

    /// Whether the release `name` can read what this program saves.
    pub fn reads_our_format(&self, name: &str) -> bool {
        self.format_of(name) >= Some(FORMAT)
    }

    /// The latest format that the release `name` reads, if it says.
    pub fn format_of(&self, name: &str) -> Option<u32> {
        fs::read_to_string(self.0.join(name).join(FORMAT_FILE)).ok()?.parse().ok()
    }

    /// Has the release `name` read all that it would at a switch, in a process of its own. Files may have
    /// changed since this process read them, and another build may not accept the same settings.
    pub fn rehearse(&self, name: &str) -> Result<()> {
        ensure!(self.names().iter().any(|it| it == name), "it is not staged");
        // A release from before there were rehearsals would really start.
        if self.format_of(name).is_none() {
            return Ok(());
        }
        let dir = std::path::absolute(self.0.join(name))?;
        let mut command = Command::new(dir.join(PROGRAM));
        command.args(std::env::args_os().skip(1)).envs(variables_of(&dir));
        command.env(REHEARSAL_VARIABLE, name).stdin(Stdio::null()).stderr(Stdio::piped());
        // The child gets its thread's cores, and those of this one leave out the workers'.
        let run = move || {
            unpin()?;
            Self::run_rehearsal(command)
        };
        std::thread::spawn(run).join().expect("a panic ends the process")
    }

    /// The child ends with the thread that has started it, so that thread also waits for it.
    fn run_rehearsal(mut command: Command) -> Result<()> {
        let (mut child, began) = (command.spawn().context("it cannot be run")?, Instant::now());
        let stderr = child.stderr.take().expect("it is piped");
        let reader = std::thread::spawn(|| std::io::read_to_string(stderr));
        while !reader.is_finished() {
            if began.elapsed() > REHEARSED_WITHIN {
                child.kill().and_then(|()| child.wait())?;
                bail!("it had not read its files after {REHEARSED_WITHIN:?}");
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        let (status, printed) =
            (child.wait()?, reader.join().expect("it only reads").unwrap_or_default());
        let why = printed.split_once("error: ").map_or("run `stage` again", |(_, why)| why.trim());
        ensure!(status.code() != Some(NoCoordinator::EXIT_CODE.into()), NoCoordinator(why.into()));
        ensure!(status.success(), "{why} ({status})");
        Ok(())
    }

    /// The bytes of the world file of any staged release of `game`.
    pub fn world_of(&self, game: Identity) -> Result<Vec<u8>> {
        let name = self.names().into_iter().find(|it| Release::named(it, game).is_some());
        let file = self.0.join(name.context("the cluster's release is not staged")?).join(WORLD);
        crate::config::read_world(file.exists().then_some(&file))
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
        start_as(&dir.join(PROGRAM), &[&variables_of(&dir), more].concat());
    }
}

/// What the release that is staged in `dir` must be started with.
fn variables_of(dir: &Path) -> [(&'static str, String); 2] {
    let text = |path: &Path| path.display().to_string();
    [(STAGED_VARIABLE, text(dir)), (LIBRARY_VARIABLE, text(&dir.join(LIBRARY)))]
}

/// The release that this process should be, if [`Staging::rehearse`] has started it.
pub fn rehearsed_release() -> Option<String> {
    std::env::var(REHEARSAL_VARIABLE).ok()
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
