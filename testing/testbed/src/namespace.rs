//! A network namespace with no name, which the kernel removes, with its devices, when the last
//! user is gone. Even a killed test leaves nothing behind.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Command, Stdio};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// A host of its own, as far as the network can tell.
pub struct Namespace(File);

impl Namespace {
    /// One with no device but loopback, which is down.
    pub fn new() -> io::Result<Self> {
        let home = Self::current()?;
        surefoot_net::thread::unshare_network().map_err(|error| {
            io::Error::new(error.kind(), format!("making a network namespace needs root: {error}"))
        })?;
        let created = Self::current();
        home.enter()?;
        created
    }

    /// The one that this thread is in.
    pub fn current() -> io::Result<Self> {
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    /// Moves this thread here for good. Threads and processes that it starts later are here too.
    pub fn enter(&self) -> io::Result<()> {
        Ok(move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Calls `work` in this namespace. The sockets, threads and processes that it makes stay here.
    pub fn run<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let home = Self::current()?;
        self.enter()?;
        let result = work();
        home.enter()?;
        result
    }

    /// What `ip` accepts in place of a name.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Runs `ip` commands, one a line.
    pub fn configure(&self, script: &str) -> io::Result<()> {
        let mut command = Command::new("ip");
        command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
        let mut ip = self.run(|| command.spawn()).map_err(|error| match error.kind() {
            ErrorKind::NotFound => {
                io::Error::new(error.kind(), "`ip` is missing: install iproute2")
            }
            _ => error,
        })?;
        let written =
            ip.stdin.take().map_or(Ok(()), |mut stdin| stdin.write_all(script.as_bytes()));
        let output = ip.wait_with_output()?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(io::Error::other(format!("`ip` failed: {complaint}in:\n{script}")));
        }
        written
    }
}
