//! The processes that `up` starts. None outlives it.

use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use surefoot_node::map::ServerId;
use surefoot_wire::Secret;

use super::{RELEASES_DIR, SECRETS_FILE, config_file};
use crate::{AdminClient, Config, Secrets};

/// Long enough to watch the cluster carry on without it.
pub const RESTART_AFTER: Duration = Duration::from_secs(5);
const REVIVE_WITHIN: Duration = Duration::from_secs(10);

const BOTS_SCENARIO: &str = r#"name = "bots"
seed = 1
duration_s = 600
measure_from_s = 5

[[population]]
name = "bots"
share = 1.0
ids = "sequential"
id_start = 1000000
join_s = [0, 3]
"#;

/// A process with its output in a log file.
struct Process {
    command: Command,
    log: PathBuf,
    child: Option<Child>,
    restart_at: Option<Instant>,
}

pub struct Server {
    pub id: ServerId,
    pub client: AdminClient,
    process: Process,
}

pub struct Relay(Process);

pub struct View(Process);

pub struct Store(Process);

pub struct Bots(Option<Process>);

/// The studio's own program, which puts facts and reads events.
pub struct GameBackend(Process);

impl Process {
    fn new(mut command: Command, log: PathBuf) -> Result<Process> {
        let out = OpenOptions::new().create(true).append(true).open(&log)?;
        // Its own group, so that Ctrl-C reaches only `up`, which stops things in order.
        command.stdin(Stdio::null()).stdout(out.try_clone()?).stderr(out).process_group(0);
        surefoot_net::thread::stop_with_this_thread(&mut command);
        Ok(Process { command, log, child: None, restart_at: None })
    }

    fn start(&mut self) -> Result<()> {
        let spawned = self.command.spawn();
        self.child = Some(spawned.with_context(|| format!("cannot run {:?}", self.command))?);
        Ok(())
    }

    /// Forgets the process if it has ended. Fails if it says that it could not do its job.
    fn reap(&mut self) -> Result<()> {
        let Some(Some(exit)) = self.child.as_mut().map(Child::try_wait).transpose()? else {
            return Ok(());
        };
        self.child = None;
        if exit.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            bail!("{} ends with: {}", self.log.display(), log.lines().last().unwrap_or_default());
        }
        Ok(())
    }

    /// Restarts it a while after it was killed or stopped.
    fn supervise(&mut self) -> Result<()> {
        self.reap()?;
        let now = Instant::now();
        if self.child.is_none() && *self.restart_at.get_or_insert(now + RESTART_AFTER) <= now {
            self.restart_at = None;
            self.start()?;
        }
        Ok(())
    }

    fn ask_to_stop(&self) {
        self.child.as_ref().map(|child| kill_process(Pid::from_child(child), Signal::TERM));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.ask_to_stop();
        self.child.as_mut().map(Child::wait);
    }
}

impl Server {
    pub fn start(dir: &Path, config: &Config, set: &[String], token: &Secret) -> Result<Server> {
        let file = config_file(dir, config.id.0);
        config.write(&file)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--stop-with-parent", "--config"]).arg(&file);
        command.args(set.iter().flat_map(|pair| ["--set", pair])).env_remove("SUREFOOT_SECRETS");
        let mut process = Process::new(command, file.with_extension("log"))?;
        process.start()?;
        let client = AdminClient::new(&[config.admin.bind], token)?;
        Ok(Server { id: config.id, client, process })
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.child.as_ref().map(Child::id)
    }

    pub fn supervise(&mut self) -> Result<()> {
        self.process.supervise()
    }

    /// Whether it runs, and could vouch for the coordinator after an orderly stop.
    pub fn trusts_coordinator(&self) -> bool {
        self.client.status().is_ok_and(|status| !status.coordinator_in_doubt)
    }

    /// Restarts those that have ended, and waits a while for all to trust the coordinator.
    pub fn revive(servers: &mut [&mut Server]) -> Result<()> {
        let began = Instant::now();
        while !servers.iter().all(|it| it.trusts_coordinator()) && began.elapsed() < REVIVE_WITHIN {
            for server in servers.iter_mut() {
                server.process.restart_at = Some(began);
                server.supervise()?;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    pub fn ask_to_stop(&mut self) {
        self.process.ask_to_stop();
    }

    /// With SIGKILL, as a crash would.
    pub fn kill(&mut self) -> Result<()> {
        Ok(self.process.child.iter_mut().try_for_each(Child::kill)?)
    }

    /// Returns whether it has stopped in good order, and was not killed.
    pub fn wait(&mut self) -> Result<bool> {
        let exit = self.process.child.as_mut().map(Child::wait).transpose()?;
        self.process.reap()?;
        Ok(exit.is_some_and(|exit| exit.success()))
    }
}

impl Relay {
    /// Its health checks and metrics take the TCP port with the number of `endpoint`.
    pub fn start(
        dir: &Path,
        endpoint: SocketAddr,
        gateway: SocketAddr,
        servers: &[Config],
        secrets: &Secrets,
    ) -> Result<Relay> {
        let seeds: Vec<_> = servers.iter().map(|it| it.players.bind.to_string()).collect();
        let keys: Vec<_> = secrets.relays.iter().map(Secret::reveal).collect();
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["relay", "--stop-with-parent", "--servers", &seeds.join(",")]);
        command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
        command.args(["--browsers", &gateway.to_string()]);
        command.env("SUREFOOT_SECRET_RELAYS", keys.join(",")).env_remove("SUREFOOT_SECRETS");
        let mut process = Process::new(command, dir.join("relay.log"))?;
        process.start()?;
        Ok(Relay(process))
    }

    pub fn supervise(&mut self) -> Result<()> {
        self.0.supervise()
    }
}

impl View {
    /// Its HTTP port has the number of `endpoint`.
    pub fn start(
        dir: &Path,
        (endpoint, gateway): (SocketAddr, SocketAddr),
        cluster: &str,
        world: Option<&Path>,
        secrets: &Secrets,
    ) -> Result<View> {
        let keys: Vec<_> = secrets.views.iter().map(Secret::reveal).collect();
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["view", "--stop-with-parent", "--cluster", cluster]);
        command.arg("--releases").arg(dir.join(RELEASES_DIR));
        command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
        command.args(["--browsers", &gateway.to_string()]);
        if let Some(world) = world {
            command.arg("--world").arg(world);
        }
        command.env("SUREFOOT_SECRET_VIEWS", keys.join(",")).env_remove("SUREFOOT_SECRETS");
        let mut process = Process::new(command, dir.join("view.log"))?;
        process.start()?;
        Ok(View(process))
    }

    pub fn supervise(&mut self) -> Result<()> {
        self.0.supervise()
    }
}

impl Store {
    pub fn start(dir: &Path, address: SocketAddr) -> Result<Store> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["store", "--stop-with-parent", "--bind", &address.to_string()]);
        command.arg("--data").arg(dir.join("store")).arg("--secrets").arg(dir.join(SECRETS_FILE));
        let mut process = Process::new(command, dir.join("store.log"))?;
        process.start()?;
        Ok(Store(process))
    }

    pub fn supervise(&mut self) -> Result<()> {
        self.0.supervise()
    }
}

impl GameBackend {
    pub fn start(dir: &Path, cluster: &str, view: SocketAddr) -> Result<GameBackend> {
        let mut program = std::env::current_exe()?.into_os_string();
        program.push("-backend");
        let mut command = Command::new(program);
        command.env("SUREFOOT_CLUSTER", cluster).env("SUREFOOT_SECRETS", dir.join(SECRETS_FILE));
        command.env("SUREFOOT_VIEW_ADMINS", view.to_string());
        let mut process = Process::new(command, dir.join("backend.log"))?;
        process.start().map(|()| GameBackend(process))
    }

    pub fn supervise(&mut self) -> Result<()> {
        self.0.supervise()
    }
}

impl Bots {
    pub fn new(dir: &Path, cluster: &str, count: u32, world: Option<&Path>) -> Result<Bots> {
        if count == 0 {
            return Ok(Bots(None));
        }
        let mut lab = std::env::current_exe()?.into_os_string();
        lab.push("-lab");
        ensure!(Path::new(&lab).exists(), "--bots needs {lab:?}: run `cargo build --release`");
        let scenario = dir.join("bots.toml");
        fs::write(&scenario, BOTS_SCENARIO)?;
        let mut command = Command::new(lab);
        command.arg("load").arg(&scenario).args(["--endless", "--cluster", cluster]);
        command
            .args(["--sessions", &count.to_string()])
            .arg("--secrets")
            .arg(dir.join(SECRETS_FILE));
        if let Some(world) = world {
            command.arg("--world").arg(world);
        }
        Ok(Bots(Some(Process::new(command, dir.join("bots.log"))?)))
    }

    /// They are of this build, and cannot play in another's world.
    pub fn stop(&mut self) {
        if let Some(mut child) = self.0.as_mut().and_then(|it| it.child.take()) {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    /// Starts them unless they are running. Fails if they cannot, or if they saw a promise broken.
    pub fn supervise(&mut self) -> Result<()> {
        let Some(process) = &mut self.0 else { return Ok(()) };
        process.reap()?;
        if process.child.is_none() { process.start() } else { Ok(()) }
    }
}
