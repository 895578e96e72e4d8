//! The store of offline players: `surefoot store`, or three machines of PostgreSQL.

mod patroni;
mod watch;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use surefoot_server::Secrets;
use surefoot_server::config::StoreConfig;

pub use self::patroni::{Failover, Patroni, READY_LIMIT};
pub use self::watch::Watch;
use super::cut::Cut;
use super::disk::{Disk, Medium};
use super::etcd::Etcd;
use super::process::Process;
use super::sandbox::{Role, Sandbox};
use super::workspace::Workspace;
use crate::cli::StoreKind;
use crate::wait;

pub const EMBEDDED_PORT: u16 = 7800;
const POSTGRES_PORTS: [u16; 3] = [5441, 5442, 5443];
const PATRONI_PORTS: [u16; 3] = [8441, 8442, 8443];

/// The store's machines in one trial. They share an address, and are told apart by their ports.
pub struct Store {
    pub machines: Vec<Machine>,
    /// For each machine, if the store is PostgreSQL.
    members: Vec<Patroni>,
    kind: StoreKind,
    watch: Watch,
}

/// One machine of the store, over all its starts.
pub struct Machine {
    process: Option<Process>,
    pub disk: Disk,
    /// What takes it off the network.
    pub cuts: Vec<Cut>,
    /// How many faults now keep it from working.
    pub faults: u32,
    pub was_hit: bool,
    command: Command,
    log: PathBuf,
}

/// What a trial's store is started with.
pub struct StorePlan<'a> {
    pub kind: StoreKind,
    pub program: &'a Path,
    pub cores: &'a [usize],
    pub secrets: &'a Secrets,
    pub etcd: Option<&'a Etcd>,
    pub sandbox: &'a Sandbox,
    pub workspace: &'a Workspace,
}

impl Store {
    /// Returns once it could lose a machine, or for `surefoot store`, once it answers.
    pub fn start(plan: &StorePlan) -> Result<Store> {
        let StorePlan { kind, sandbox, workspace, cores, .. } = *plan;
        let host = sandbox.store_address(None);
        let listen = |host| if sandbox.has_aliases() { Ipv4Addr::UNSPECIFIED } else { host };
        if kind == StoreKind::Embedded {
            let bind = (listen(host), EMBEDDED_PORT).into();
            let mut machine = Machine::embedded(plan.program, bind, cores, workspace)?;
            let watch = Watch::embedded((host, EMBEDDED_PORT).into())?;
            machine.until(|| watch.primary().is_some())?;
            return Ok(Store { machines: vec![machine], members: Vec::new(), kind, watch });
        }
        let etcd = plan.etcd.context("--store postgres needs --coordinator etcd, for patroni")?;
        let password = plan.secrets.store_password.clone().context("there is no password")?;
        let (mut machines, mut members) = (Vec::new(), Vec::new());
        for (ports, number) in POSTGRES_PORTS.into_iter().zip(PATRONI_PORTS).zip(1..) {
            let alias = sandbox.address(Role::Etcd, 10 + number);
            let host = sandbox.postgres_address(number, None);
            let (host, listen, password) = (host.into(), listen(host).into(), password.clone());
            let etcd = etcd.endpoints_at(alias);
            let member =
                Patroni { number, host, listen, ports, etcd, password, failover: Failover::Quick };
            let mut machine =
                sandbox.in_zone_of(number, || Machine::patroni(&member, cores, workspace))?;
            machine.cuts.extend([Cut::To(alias), Cut::From(alias)]);
            machines.push(machine);
            members.push(member);
        }
        for (machine, member) in machines.iter_mut().zip(&members) {
            machine.until(|| member.is_ready())?;
        }
        let watch = Watch::postgres(members.iter().map(Patroni::superuser).collect())?;
        machines[0].until(|| watch.primary().is_some())?;
        Ok(Store { machines, members, kind, watch })
    }

    /// What a server is told.
    pub fn config(&self, sandbox: &Sandbox, server: u8) -> StoreConfig {
        let host = sandbox.store_address(Some(server));
        let address =
            |(number, port)| (sandbox.postgres_address(number, Some(server)), port).into();
        match self.kind {
            StoreKind::Embedded => StoreConfig::embedded((host, EMBEDDED_PORT).into()),
            StoreKind::Postgres => Patroni::config((1..).zip(POSTGRES_PORTS).map(address)),
        }
    }

    /// The machine that is in the same zone as the server with this number, if any is.
    pub fn machine_beside(&self, number: u8) -> Option<usize> {
        self.members.iter().position(|member| member.number == number)
    }

    /// The primary, or during a failover, a machine that may become it.
    pub fn aim(&self) -> Result<usize> {
        let candidates = self.watch.primary().into_iter().chain(0..self.machines.len());
        let mut well = candidates.filter(|index| self.machines[*index].faults == 0);
        well.next().context("no machine of the store is left to aim at")
    }

    /// Does what `docs/operate/store.md` tells an operator to, if patroni has promoted nobody.
    pub fn promote(&self) -> Result<()> {
        let spared = self.machines.iter().zip(&self.members).find(|(it, _)| !it.was_hit);
        spared.context("no machine of PostgreSQL has been spared")?.1.promote_unless_led()
    }

    /// Starts to look for the store's return from a fault that has just struck.
    pub fn expect_return(&self) {
        self.watch.expect_return();
    }

    /// When it was first seen to work again. Each return is given once.
    pub fn take_return(&self) -> Option<Instant> {
        self.watch.take_return()
    }
}

impl Machine {
    /// Starts `surefoot store`, with the workspace's secrets.
    pub fn embedded(
        program: &Path,
        bind: SocketAddr,
        cores: &[usize],
        workspace: &Workspace,
    ) -> Result<Machine> {
        let disk = Disk::create(workspace.disk("store"), Medium::Directory)?;
        let mut command = Process::command(program, cores);
        command.args(["store", "--bind", &bind.to_string(), "--data"]).arg(disk.data());
        command.arg("--secrets").arg(workspace.root().join("secrets.toml"));
        Machine::new(command, disk, &[bind.port()], workspace.log("store"))
    }

    /// Starts patroni, which starts PostgreSQL.
    pub fn patroni(member: &Patroni, cores: &[usize], workspace: &Workspace) -> Result<Machine> {
        let name = member.name();
        let disk = Disk::create(workspace.disk(&name), Medium::Directory)?;
        let command = member.command(&disk.data(), cores)?;
        Machine::new(command, disk, &[member.ports.0, member.ports.1], workspace.log(&name))
    }

    fn new(command: Command, disk: Disk, ports: &[u16], log: PathBuf) -> Result<Machine> {
        let cuts = ports.iter().flat_map(|port| [Cut::ToPort(*port), Cut::FromPort(*port)]);
        let mut machine = Machine {
            process: None,
            disk,
            cuts: cuts.collect(),
            faults: 0,
            was_hit: false,
            command,
            log,
        };
        machine.start().map(|()| machine)
    }

    /// Starts a new process. The last one must have been buried.
    pub fn start(&mut self) -> Result<()> {
        self.process = Some(Process::start(&mut self.command, &self.log)?);
        Ok(())
    }

    /// Waits for something of the store, and fails at once if this machine's process ends.
    pub fn until(&mut self, holds: impl Fn() -> bool) -> Result<()> {
        wait::until("the store", READY_LIMIT, || match self.complaint() {
            Some(complaint) => bail!(complaint),
            None => Ok(holds().then_some(())),
        })
    }

    /// Says, once, that its process has ended unasked.
    pub fn complaint(&mut self) -> Option<String> {
        let ending = self.process.as_mut().filter(|_| self.faults == 0)?.exit_status()?;
        self.process = None;
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        Some(format!("the store ended unasked ({ending}): {}", log.lines().last().unwrap_or("")))
    }

    /// Signals its process, and all that this has started.
    pub fn signal(&mut self, signal: Signal) {
        self.process.iter_mut().for_each(|process| process.signal_family(signal));
    }

    /// Ends the last process, and says whether it is gone.
    pub fn bury(&mut self) -> bool {
        self.signal(Signal::KILL);
        self.process.take_if(|process| process.exit_status().is_some());
        self.process.is_none()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
    }
}
