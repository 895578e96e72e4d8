//! A trial's directory, which goes away with the trial even if the lab is killed.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Waits for its input to end. If no line came first, the lab has died: the janitor thaws any
/// frozen disk so that the servers can die too, and gives them a moment to do so.
const JANITOR: &str = r#"
PATH=$PATH:/usr/sbin:/sbin
if ! read -r keep; then
    for disk in "$1"/disks/*/; do mountpoint -q "$disk" && fsfreeze --unfreeze "$disk"; done
    sleep 0.5
fi
for disk in "$1"/disks/*/; do mountpoint -q "$disk" && umount --lazy "$disk"; done
if [ "$keep" = logs ]; then
    find "$1" -mindepth 1 -maxdepth 1 ! -name logs -exec rm -rf {} +
else
    rm -rf "$1"
fi"#;

/// A fresh directory, with `disks` and `logs` inside.
pub struct Workspace {
    root: PathBuf,
    janitor: Child,
    keep_logs: bool,
}

impl Workspace {
    /// Makes it under `TMPDIR`.
    pub fn create() -> Result<Workspace> {
        Workspace::create_in(&std::env::temp_dir())
    }

    /// Makes it, readable by this user alone, since it will hold secrets.
    pub fn create_in(parent: &Path) -> Result<Workspace> {
        use std::os::unix::fs::PermissionsExt;
        let mut builder = tempfile::Builder::new();
        builder.prefix("surefoot-trial-").permissions(fs::Permissions::from_mode(0o700));
        let root = builder.tempdir_in(parent).context("cannot make a temporary directory")?.keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, "janitor"]).arg(&root).process_group(0);
        let janitor =
            janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let workspace = Workspace { root, janitor, keep_logs: false };
        fs::create_dir(workspace.root.join("disks"))?;
        fs::create_dir(workspace.logs())?;
        Ok(workspace)
    }

    /// The directory itself.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where a machine's disk goes.
    pub fn disk(&self, machine: &str) -> PathBuf {
        self.root.join("disks").join(machine)
    }

    /// Where what a machine prints goes.
    pub fn log(&self, machine: &str) -> PathBuf {
        self.logs().join(format!("{machine}.log"))
    }

    /// Leaves the logs behind, and says where.
    pub fn keep_logs(&mut self) -> PathBuf {
        self.keep_logs = true;
        self.logs()
    }

    /// The directory of logs.
    pub fn logs(&self) -> PathBuf {
        self.root.join("logs")
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if let Some(mut orders) = self.janitor.stdin.take() {
            let _ = writeln!(orders, "{}", if self.keep_logs { "logs" } else { "nothing" });
        }
        let _ = self.janitor.wait();
    }
}
