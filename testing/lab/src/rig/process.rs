//! Child processes that cannot outlive the lab, and what `/proc` says of them.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// A running child. Dropping it kills it.
pub struct Process {
    child: Child,
}

/// What a process has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and kernel time, of all its threads.
    pub cpu_s: f64,
    /// Resident memory now.
    pub rss_bytes: u64,
}

impl Process {
    /// A command for `program`, all of whose threads stay on `cores`, and which the kernel kills
    /// when the thread that starts it ends, however that happens.
    pub fn command(program: impl AsRef<OsStr>, cores: &[usize]) -> Command {
        let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "taskset", "--cpu-list", &cores.join(",")]);
        // In a group of its own, so that Ctrl-C reaches only the lab.
        command.arg(program).process_group(0);
        command
    }

    /// Starts a [`Self::command`], appending all that it prints to `log`.
    pub fn start(command: &mut Command, log: &Path) -> Result<Process> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().context("cannot run `setpriv`: install util-linux")?;
        Ok(Process { child })
    }

    /// Sends a signal, unless the process has ended and its id may be another's by now.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            // It can only fail if the process has just ended, which the next look will show.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Sends a signal to it and all its descendants. Parents come first, so that a stop cannot be
    /// escaped by a fork.
    pub fn signal_family(&mut self, signal: Signal) {
        let mut generation: Vec<_> = self.pid().into_iter().collect();
        while !generation.is_empty() {
            // A killed parent's children would no longer be known as its own.
            let orphans = children_of(&generation);
            generation.iter().for_each(|pid| _ = kill_process(*pid, signal));
            generation = if signal == Signal::KILL { orphans } else { children_of(&generation) };
        }
    }

    /// Its ID, unless it has been seen to end and the ID may be another's by now.
    pub fn pid(&mut self) -> Option<Pid> {
        self.exit_status().is_none().then(|| Pid::from_child(&self.child))
    }

    /// Its CPU time, to the nanosecond. `None` once it has ended.
    pub fn cpu_s(&self) -> Option<f64> {
        super::quota::cpu_s(Pid::from_child(&self.child))
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// `None` once it has ended.
    pub fn usage(&self) -> Option<Usage> {
        let field = stat_of(Pid::from_child(&self.child))?;
        Some(Usage {
            cpu_s: (field(14)? + field(15)?) as f64
                / rustix::param::clock_ticks_per_second() as f64,
            rss_bytes: field(24)? * rustix::param::page_size() as u64,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        super::clock::WallClock::tidy_after(self.child.id());
        let _ = self.child.wait();
    }
}

/// A process's figures, numbered as in proc(5).
fn stat_of(pid: Pid) -> Option<impl Fn(usize) -> Option<u64>> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
    // The second is the name, which may hold spaces.
    Some(move |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok())
}

/// The CPU time of a process and of all its descendants, those that have ended too, in clock ticks.
pub fn ticks_of_family(root: Pid) -> u64 {
    let next = |parents: &Vec<Pid>| Some(children_of(parents)).filter(|it| !it.is_empty());
    let family = std::iter::successors(Some(vec![root]), next).flatten();
    family.filter_map(stat_of).flat_map(|field| (14..=17).filter_map(field)).sum()
}

fn children_of(parents: &[Pid]) -> Vec<Pid> {
    let child = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let parent = stat_of(pid)?(4)?.try_into().ok()?;
        parents.contains(&Pid::from_raw(parent)?).then_some(pid)
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
}

/// Runs a short command to its end, and fails with its complaint.
///
/// While a trial plays, the command must not set `PATH`. That makes `spawn` fork, which stalls
/// every generator while their memory is copied.
pub fn run_tool(command: &mut Command, input: &str) -> Result<()> {
    let name = command.get_program().to_string_lossy().into_owned();
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{name}`"))?;
    let written = child.stdin.take().map_or(Ok(()), |mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{name}` failed: {}", complaint.trim());
    Ok(written?)
}
