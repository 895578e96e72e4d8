//! Packet filters: nftables rules in the trial's own namespaces.
//!
//! Packets are dropped on arrival, so a sender sees no error, as on a real network.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result};

use super::cut::{Cut, End};
use super::links::PlayerLinks;
use super::process::run_tool;
use super::sandbox::Sandbox;

/// Why traffic is cut. Each cause is lifted on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The machine at this address is dead.
    Dead(Ipv4Addr),
    /// This machine of the store is dead.
    DeadStore(usize),
    /// The scenario's fault with this index.
    Partition(usize),
}

/// The cuts in force.
pub struct Filter {
    /// The same cuts, for the frames that nftables cannot see.
    pub player_links: PlayerLinks,
    sandbox: Sandbox,
    cuts: BTreeMap<Cause, Vec<Cut>>,
    /// For each cause that loses only some of those packets, the share.
    shares: BTreeMap<Cause, f64>,
}

impl Filter {
    /// One that cuts nothing.
    pub fn new(sandbox: &Sandbox) -> Filter {
        Filter {
            player_links: PlayerLinks::whole(),
            sandbox: sandbox.clone(),
            cuts: BTreeMap::new(),
            shares: BTreeMap::new(),
        }
    }

    /// Fails if no filter can be set here.
    pub fn probe() -> Result<()> {
        Filter::new(&Sandbox::Private).apply().context("packet filters need nftables")
    }

    /// Adds cuts, all at the same moment.
    pub fn cut(&mut self, cuts: impl IntoIterator<Item = (Cause, Vec<Cut>)>) -> Result<()> {
        self.cuts.extend(cuts);
        self.apply()
    }

    /// Adds cuts that lose only a share of their packets, drawn at random.
    pub fn lose(&mut self, cause: Cause, cuts: Vec<Cut>, share: f64) -> Result<()> {
        self.shares.insert(cause, share);
        self.cut([(cause, cuts)])
    }

    /// Lifts a cause's cuts, if it has any.
    pub fn heal(&mut self, cause: Cause) -> Result<()> {
        self.cuts.remove(&cause).map_or(Ok(()), |_| self.apply())
    }

    /// Replaces the table in one transaction. With no cut there is no hook to cost packets time.
    fn apply(&self) -> Result<()> {
        let cuts: Vec<_> = self.cuts.values().flatten().copied().collect();
        self.player_links.set(&cuts, &self.sandbox);
        let mut script = String::from("add table ip surefoot\ndelete table ip surefoot\n");
        if !cuts.is_empty() {
            script += "table ip surefoot {\nchain faults {\ntype filter hook input priority 0;\n";
            for (cause, cuts) in &self.cuts {
                let some = |share: f64| format!("numgen random mod 10000 < {:.0}", share * 1e4);
                let some = self.shares.get(cause).copied().map(some).unwrap_or_default();
                let rule =
                    |cut: &Cut| format!("{} {some} drop\n", cut.matching(self.sandbox.network()));
                script.extend(cuts.iter().map(rule));
            }
            script += "}\n}\n";
        }
        self.sandbox.on_every_host(&|| run_tool(Command::new("nft").args(["--file", "-"]), &script))
    }
}

impl Cut {
    fn matching(self, network: &str) -> String {
        match self {
            Cut::Datagrams(from, to) => {
                format!("ip protocol udp {}", Cut::Packets(from, to).matching(network))
            }
            Cut::Packets(from, to) => {
                format!("{} {}", from.matching("saddr", network), to.matching("daddr", network))
            }
            Cut::From(address) => format!("ip saddr {address}"),
            Cut::To(address) => format!("ip daddr {address}"),
            Cut::FromPort(port) => format!("tcp sport {port}"),
            Cut::ToPort(port) => format!("tcp dport {port}"),
        }
    }
}

impl End {
    fn matching(self, field: &str, network: &str) -> String {
        match self {
            End::Host(address) => format!("ip {field} {address}"),
            End::ServersBut(address) => format!("ip {field} {network} ip {field} != {address}"),
            End::Zone(zone) => format!("ip {field} {}", zone.network()),
            End::ZonesBut(zone) => format!("ip {field} {network} ip {field} != {}", zone.network()),
            End::Clients => format!("ip {field} != {network}"),
        }
    }
}

impl Drop for Filter {
    /// The next trial of a search uses the same namespace.
    fn drop(&mut self) {
        if !std::mem::take(&mut self.cuts).is_empty() {
            let _ = self.apply();
        }
    }
}
