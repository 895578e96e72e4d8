//! Three real etcd members, tuned so that losing their leader fits inside the 2 s limit.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::blocking::{Client, Response};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::process::{Process, run_tool};
use super::sandbox::{Role, Sandbox};
use super::workspace::Workspace;
use crate::wait;

const MEMBERS: [u8; 3] = [1, 2, 3];
/// A follower waits one to two election timeouts before it stands, and a split vote repeats
/// that. The default of 1,000 ms would leave no time for the takeover itself.
pub const TUNING: [&str; 3] =
    ["--heartbeat-interval=50", "--election-timeout=300", "--pre-vote=true"];

/// The members. Member `n` shares a machine with server `n`.
pub struct Etcd {
    sandbox: Sandbox,
    cores: Vec<usize>,
    members: BTreeMap<u8, Process>,
    /// Those that are not running, or are frozen for good.
    dead: BTreeSet<u8>,
}

impl Etcd {
    /// Starts them, and waits for a leader.
    pub fn start(sandbox: &Sandbox, workspace: &Workspace, cores: &[usize]) -> Result<Etcd> {
        let installed = run_tool(std::process::Command::new("etcd").arg("--version"), "").is_ok();
        ensure!(installed, "etcd is not installed: `cargo xtask install` gets it");
        let (members, dead) = (BTreeMap::new(), MEMBERS.into());
        let mut etcd = Etcd { sandbox: sandbox.clone(), cores: cores.to_vec(), members, dead };
        MEMBERS.into_iter().try_for_each(|member| etcd.revive(member, workspace))?;
        wait::until("etcd to elect a leader", Duration::from_secs(30), || Ok(etcd.leader()))?;
        Ok(etcd)
    }

    /// Starts a member, on the disk that it had, if it is dead.
    pub fn revive(&mut self, member: u8, workspace: &Workspace) -> Result<()> {
        if !self.dead.remove(&member) {
            return Ok(());
        }
        self.members.remove(&member);
        let peer_url = |member| format!("http://{}:2380", self.sandbox.address(Role::Etcd, member));
        let everyone = MEMBERS.map(|member| format!("etcd-{member}={}", peer_url(member)));
        let mut listen = self.client_address(member, None);
        if self.sandbox.has_aliases() {
            listen.set_ip([0, 0, 0, 0].into());
        }
        let name = format!("etcd-{member}");
        let mut command = Process::command("etcd", &self.cores);
        command
            .args(TUNING)
            .args(["--name", &name, "--initial-cluster", &everyone.join(",")])
            .args(["--listen-peer-urls", &peer_url(member)])
            .args(["--initial-advertise-peer-urls", &peer_url(member)])
            .arg(format!("--listen-client-urls=http://{listen}"))
            .arg(format!("--advertise-client-urls=http://{}", self.client_address(member, None)))
            .arg("--data-dir")
            .arg(workspace.disk(&name));
        let process = self
            .sandbox
            .in_zone_of(member, || Process::start(&mut command, &workspace.log(&name)))?;
        self.members.insert(member, process);
        Ok(())
    }

    /// The members' URLs for one server to use.
    pub fn endpoints(&self, server: u8) -> Vec<String> {
        self.endpoints_at(self.sandbox.address(Role::EtcdFromServer, server))
    }

    /// The members' URLs for a caller that a filter must know by `alias`.
    pub fn endpoints_at(&self, alias: Ipv4Addr) -> Vec<String> {
        MEMBERS.map(|member| format!("http://{}", self.client_address(member, Some(alias)))).into()
    }

    /// The member that leads, if one says that it does.
    pub fn leader(&self) -> Option<u8> {
        let http = Client::builder().no_proxy().timeout(Duration::from_millis(300)).build().ok()?;
        MEMBERS.into_iter().filter(|member| !self.dead.contains(member)).find(|&member| {
            let url = format!("http://{}/metrics", self.client_address(member, None));
            let metrics = http.get(url).send().and_then(Response::text);
            metrics.is_ok_and(|metrics| metrics.contains("\netcd_server_is_leader 1"))
        })
    }

    /// Makes `member` the leader.
    pub fn lead_from(&self, member: u8) -> Result<()> {
        let http = Client::builder().no_proxy().timeout(Duration::from_secs(2)).build()?;
        let call = |at, path, body: Value| -> Option<Value> {
            let url = format!("http://{}/v3/maintenance/{path}", self.client_address(at, None));
            serde_json::from_reader(http.post(url).body(body.to_string()).send().ok()?).ok()
        };
        let is_done = || {
            let leader = self.leader()?;
            if leader != member {
                let id = &call(member, "status", json!({}))?["header"]["member_id"];
                call(leader, "transfer-leadership", json!({ "targetID": id }));
            }
            (leader == member).then_some(())
        };
        wait::until("etcd to change its leader", Duration::from_secs(10), || Ok(is_done()))
    }

    /// Freezes or wakes one member, or all.
    pub fn set_paused(&mut self, only: Option<u8>, paused: bool) {
        for (member, process) in &mut self.members {
            if only.is_none_or(|only| only == *member) && !self.dead.contains(member) {
                process.signal(if paused { Signal::STOP } else { Signal::CONT });
            }
        }
    }

    /// Freezes a member until it is revived as a new process. Killing it now would close its
    /// connections, and so give the others a warning that a dead machine does not.
    pub fn kill(&mut self, member: u8) {
        self.set_paused(Some(member), true);
        self.dead.insert(member);
    }

    fn client_address(&self, member: u8, alias: Option<Ipv4Addr>) -> SocketAddr {
        let alias = alias.filter(|_| self.sandbox.has_aliases());
        let ip = alias.unwrap_or_else(|| self.sandbox.address(Role::Etcd, member));
        (ip, 12_378 + u16::from(member)).into()
    }
}
