//! Players' links that are memif rings, with or without DPDK in between.
//!
//! ```text
//!  generators ═══ lab-N ═══════════════════════════════ server N
//!  generators ═══ lab-N ═══ dpdk-testpmd ═══ plane-N ═══ server N
//! ```
//!
//! The generators' end stands in for the server's NIC and for its gateway. It is no network card:
//! nothing crosses a bus, and nothing is lost unless a ring is full.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::sync::Arc;

use surefoot_net::MemifOptions;
use surefoot_net::wiring::{Identity, Queues, listen_for_memif};
use tempfile::TempDir;

/// The program of DPDK's that forwards frames. Debian has it in `dpdk-dev`.
pub const TESTPMD: &str = "dpdk-testpmd";

/// It has 32 ports, and each server takes two.
const MOST_BEHIND_DPDK: u8 = 16;
/// As `docs/operate/memif.md` advises.
const BUFFER_BYTES: u32 = 128;

/// The sockets of some servers' links. Servers are counted from 0.
pub struct MemifLinks {
    directory: TempDir,
    servers: u8,
    queues: u8,
    is_behind_dpdk: bool,
}

impl MemifLinks {
    /// What answers the servers' ARP.
    pub const GATEWAY: Ipv4Addr = Ipv4Addr::new(10, 127, 0, 1);
    /// It guards nothing that the sockets' private directory does not, but so every trial uses one.
    pub const SECRET: &str = "testbed";

    /// Each link has so many `queues` each way.
    pub fn new(servers: u8, queues: u8, is_behind_dpdk: bool) -> io::Result<MemifLinks> {
        let directory = TempDir::with_prefix("surefoot-memif-")?;
        Ok(MemifLinks { directory, servers, queues, is_behind_dpdk })
    }

    /// How a server connects.
    pub fn options(&self, server: u8) -> MemifOptions {
        MemifOptions {
            socket: self.socket(if self.is_behind_dpdk { "plane" } else { "lab" }, server),
            id: 0,
            secret: Self::SECRET.into(),
            queues: self.queues,
            buffer_bytes: BUFFER_BYTES,
            gateway: Self::GATEWAY,
            mac: None,
        }
    }

    /// Opens the generators' end of a server's link, for these ports.
    pub fn listen(&self, server: u8, ports: (SocketAddrV4, u16)) -> io::Result<Arc<Queues>> {
        let identity = Identity { id: 0, secret: Self::SECRET.into(), queues: self.queues };
        let socket = self.socket("lab", server);
        remove_if_there(&socket)?;
        listen_for_memif(&socket, identity, Self::GATEWAY, ports)
    }

    /// The arguments of one [`TESTPMD`] that joins every link, and polls on each of `cores`. Its other
    /// threads run on `chores`. The generators' ends must be open, since it connects to each only once.
    pub fn testpmd_arguments(&self, cores: &[usize], chores: &[usize]) -> io::Result<Vec<String>> {
        if self.servers > MOST_BEHIND_DPDK {
            return Err(io::Error::other(format!(
                "DPDK has ports for {MOST_BEHIND_DPDK} servers at most"
            )));
        }
        let chores = Vec::from_iter(chores.iter().map(usize::to_string)).join(",");
        let pollers = cores.iter().zip(1..).map(|(core, thread)| format!(",{thread}@{core}"));
        let mut arguments = vec![format!("--lcores=0@({chores}){}", String::from_iter(pollers))];
        arguments.extend(words("--no-huge -m 256 --no-pci --no-shconf --no-telemetry"));
        for server in 0..self.servers {
            // It would not listen where an earlier one has left a socket.
            remove_if_there(&self.socket("plane", server))?;
            for (name, role) in [("lab", "client,rsize=13"), ("plane", "server")] {
                arguments.push(format!(
                    "--vdev=net_memif_{name}{server},role={role},socket={},socket-abstract=no,\
                     bsize={BUFFER_BYTES},secret={}",
                    self.socket(name, server).display(),
                    Self::SECRET,
                ));
            }
        }
        let (queues, pollers) = (self.queues, cores.len());
        arguments.extend(words(&format!(
            "-- --rxq={queues} --txq={queues} --nb-cores={pollers} --forward-mode=io --no-mlockall \
             --total-num-mbufs=16384 --no-flush-rx --disable-link-check --stats-period=3600"
        )));
        Ok(arguments)
    }

    fn socket(&self, name: &str, server: u8) -> PathBuf {
        self.directory.path().join(format!("{name}-{}", u16::from(server) + 1))
    }
}

fn words(line: &str) -> impl Iterator<Item = String> {
    line.split_whitespace().map(String::from)
}

fn remove_if_there(path: &std::path::Path) -> io::Result<()> {
    if path.exists() { std::fs::remove_file(path) } else { Ok(()) }
}
