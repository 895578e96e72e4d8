//! What the tests of a studio's own programs share: a compiler, a cluster of any game's servers,
//! and a kill. They run from the root of the repository, as the guides' commands do.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use surefoot::SessionId;
use surefoot::server::api::TokenRequest;
use surefoot::server::{AdminClient, Secrets};
use tempfile::TempDir;

const SERVERS: u8 = 4;
const PLAYER: SessionId = SessionId(7);

/// A directory, and one cluster, whose addresses come from the test's process ID.
pub struct Studio {
    /// What servers start with, as `--set` takes it. It names their coordinator and their store.
    pub settings: Vec<String>,
    servers: Vec<Child>,
    store: Option<Child>,
    view: Option<Child>,
    directory: TempDir,
}

pub fn root() -> &'static Path {
    let mut above = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    above.find(|directory| directory.join("Cargo.lock").exists()).unwrap()
}

/// Where Cargo has put the programs, such as `target/debug`.
pub fn programs() -> PathBuf {
    let this = std::env::current_exe().unwrap();
    this.ancestors().find(|directory| directory.join("build").is_dir()).unwrap().into()
}

/// A C library of a package that the test depends on. Cargo leaves one for each set of features,
/// and tells a test of none, so this takes the newest.
pub fn library(package: &str, extension: &str) -> PathBuf {
    let name = format!("out/lib{}.{extension}", package.replace('-', "_"));
    let builds = std::fs::read_dir(programs().join("build").join(package)).unwrap();
    let files = builds.map(|build| build.unwrap().path().join(&name)).filter(|it| it.exists());
    files.max_by_key(|it| it.metadata().unwrap().modified().unwrap()).unwrap()
}

/// Runs a command that must exit with `code`, and gives all that it printed.
pub fn run(command: &mut Command, code: i32) -> String {
    let Output { status, stdout, stderr } = command.current_dir(root()).output().unwrap();
    let printed = String::from_utf8_lossy(&[stderr, stdout].concat()).into_owned();
    assert_eq!(status.code(), Some(code), "{command:?}\n{printed}");
    printed
}

/// A short trial with a kill, which must pass.
pub fn trial(studio: &Studio, mut lab: Command) {
    let scenario = "duration_s = 6\nmeasure_from_s = 1\ndefaults = { join_s = [0, 1] }\n\
        fault = [{ at_s = 2, action = 'kill' }]\n\
        event = [{ at_s = 5, action = 'command', fraction = 0.5 }]";
    std::fs::write(studio.path("kill.toml"), scenario).unwrap();
    let flags = "--sessions 60 --rigour safety_and_pause --no-pin".split(' ');
    println!("{}", run(lab.arg("trial").arg(studio.path("kill.toml")).args(flags), 0));
}

impl Studio {
    pub fn new() -> Studio {
        let settings = vec![
            "coordinator.dir=coordinator".into(),
            format!("store.url=surefoot://{}", at(SERVERS, 27_800)),
            "cluster.shards=32".into(),
        ];
        let directory = TempDir::new().unwrap();
        Studio { settings, servers: Vec::new(), store: None, view: None, directory }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Compiles and links `name`, with every warning an error.
    pub fn cc(&self, name: &str, arguments: &str, files: &[&Path]) -> PathBuf {
        let mut cc = Command::new("cc");
        cc.args("-O2 -Wall -Wextra -Wpedantic -Werror -Isdk/c/include -Isdk/examples".split(' '));
        run(cc.args(files).args(arguments.split(' ')).arg("-o").arg(self.path(name)), 0);
        self.path(name)
    }

    /// Starts a cluster of `server`, and waits until it is protected.
    pub fn serve(&mut self, server: impl Fn() -> Command) -> AdminClient {
        let admin = self.start(server, SERVERS);
        wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
        admin
    }

    /// Starts the store and the first `count` servers, and does not wait.
    pub fn start(&mut self, server: impl Fn() -> Command, count: u8) -> AdminClient {
        let file = self.path("secrets.toml");
        if !file.exists() {
            Secrets::generate().write(&file).unwrap();
        }
        let secrets = Secrets::load(Some(&file)).unwrap();
        self.start_store(&server);
        self.servers = (0..count).map(|id| self.spawn_server(id, server())).collect();
        let addresses: Vec<_> = (0..SERVERS).map(|id| at(id, 27_600)).collect();
        AdminClient::new(&addresses, &secrets.admin[0]).unwrap()
    }

    /// Starts the store, unless it is running.
    pub fn start_store(&mut self, server: impl Fn() -> Command) {
        if self.store.is_none() {
            self.store = Some(self.spawn_store(server(), "store", at(SERVERS, 27_800)));
        }
    }

    fn spawn_store(&self, mut command: Command, data: &str, bind: SocketAddr) -> Child {
        command.args(["store", "--stop-with-parent", "--data", data, "--secrets=secrets.toml"]);
        command.arg(format!("--bind={bind}")).current_dir(self.directory.path()).spawn().unwrap()
    }

    /// Starts a view server, after it has killed any earlier one. Gives its address, for UDP and for HTTP.
    #[allow(dead_code, reason = "not every test program that includes this file has views")]
    pub fn start_view(&mut self, mut server: Command) -> SocketAddr {
        if let Some(mut old) = self.view.take() {
            old.kill().and_then(|()| old.wait()).unwrap();
        }
        let address = at(SERVERS, 27_700);
        server.args(["view", "--stop-with-parent"]);
        server.args([format!("--players={address}"), format!("--admin={address}")]);
        self.view = Some(self.pointed(&mut server).spawn().unwrap());
        address
    }

    fn spawn_server(&self, id: u8, mut command: Command) -> Child {
        let arguments = format!(
            "serve --stop-with-parent --id {id} --data data-{id} --secrets secrets.toml \
                 --set log.filter=warn --set node.founding_servers={SERVERS} \
                 --set players.bind={} --set peers.bind={} --set admin.bind={}",
            at(id, 27_000),
            at(id, 27_300),
            at(id, 27_600)
        );
        command
            .args(arguments.split(' '))
            .args(self.settings.iter().map(|it| format!("--set={it}")));
        command.current_dir(self.directory.path()).spawn().unwrap()
    }

    /// Kills one server and starts it again.
    #[allow(dead_code, reason = "not every test program that includes this file restarts a server")]
    pub fn restart(&mut self, id: u8, server: impl Fn() -> Command) {
        let old = &mut self.servers[usize::from(id)];
        old.kill().and_then(|()| old.wait()).unwrap();
        self.servers[usize::from(id)] = self.spawn_server(id, server());
    }

    /// Starts each server again that has ended by itself.
    #[allow(dead_code, reason = "not every test program that includes this file loses a server")]
    pub fn restart_lost(&mut self, server: impl Fn() -> Command) {
        for id in 0..SERVERS {
            if self.servers[usize::from(id)].try_wait().unwrap().is_some() {
                self.restart(id, &server);
            }
        }
    }

    /// A client of one server alone.
    #[allow(dead_code, reason = "not every test program that includes this file asks one server")]
    pub fn client_of(&self, id: u8) -> AdminClient {
        let secrets = Secrets::load(Some(&self.path("secrets.toml"))).unwrap();
        AdminClient::new(&[at(id, 27_600)], &secrets.admin[0]).unwrap()
    }

    /// Tells one of the server's commands where the cluster is.
    #[allow(
        dead_code,
        reason = "not every test program that includes this file runs such a command"
    )]
    pub fn pointed<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env("SUREFOOT_SECRETS", self.path("secrets.toml"));
        command.env("SUREFOOT_CLUSTER", at(0, 27_600).to_string())
    }

    /// Sends a server a signal, such as `STOP` or `CONT`.
    #[allow(dead_code, reason = "not every test program that includes this file freezes a server")]
    pub fn signal(&self, id: u8, signal: &str) {
        send_signal(&self.servers[usize::from(id)], signal);
    }

    #[allow(dead_code, reason = "not every test program that includes this file freezes the store")]
    pub fn freeze_store(&mut self) {
        send_signal(self.store.as_ref().unwrap(), "STOP");
    }

    #[allow(dead_code, reason = "not every test program that includes this file thaws the store")]
    pub fn thaw_store(&mut self) {
        send_signal(self.store.as_ref().unwrap(), "CONT");
    }

    pub fn kill_store(&mut self) {
        let mut store = self.store.take().unwrap();
        store.kill().and_then(|()| store.wait()).unwrap();
    }

    /// Kills every server and the store.
    #[allow(dead_code, reason = "not every test program that includes this file kills everything")]
    pub fn crash(&mut self) {
        self.servers.iter_mut().for_each(|server| server.kill().unwrap());
        self.servers.drain(..).for_each(|mut server| _ = server.wait().unwrap());
        self.kill_store();
    }

    /// Serves the store in the directory `copy`, and merges it into the cluster's. Gives all that was printed.
    #[allow(dead_code, reason = "not every test program that includes this file merges stores")]
    pub fn merge(&mut self, server: impl Fn() -> Command, copy: &str) -> String {
        let [ours, theirs] = [27_800, 27_801].map(|port| at(SERVERS, port));
        self.servers.push(self.spawn_store(server(), copy, theirs));
        wait_until("the copy is served", || TcpStream::connect(theirs).is_ok());
        let mut command = server();
        self.pointed(&mut command)
            .args(["merge-store", "--yes", "--set=id=0", "--set=data=unused"])
            .args([
                format!("--from=surefoot://{theirs}"),
                format!("--set=store.url=surefoot://{ours}"),
                format!("--set=coordinator.dir={}", self.path("coordinator").display()),
            ]);
        let (printed, mut store) = (run(&mut command, 0), self.servers.pop().unwrap());
        store.kill().and_then(|()| store.wait()).unwrap();
        printed
    }

    /// Stops every server in good order, and then the store. [`Studio::serve`] starts them again from their disks.
    #[allow(dead_code, reason = "not every test program that includes this file stops a cluster")]
    pub fn stop(&mut self) {
        let ids = self.servers.iter().map(|server| server.id().to_string());
        run(Command::new("sh").args(["-c", "kill \"$@\"", "kill"]).args(ids), 0);
        self.servers.drain(..).for_each(|mut server| assert!(server.wait().unwrap().success()));
        self.kill_store();
    }

    /// Stages `server` for the cluster that runs, and patches that. Gives all that `patch` printed.
    #[allow(dead_code, reason = "not every test program that includes this file patches")]
    pub fn patch(&self, server: impl Fn() -> Command, flags: &[&str]) -> String {
        self.try_patch(server, flags, 0)
    }

    /// The same, for a patch that must end with this exit code.
    pub fn try_patch(&self, server: impl Fn() -> Command, flags: &[&str], code: i32) -> String {
        let (file, store) = (self.path("patch.toml"), at(SERVERS, 27_800));
        for id in 0..SERVERS {
            let [data, secrets, dir] =
                [&format!("data-{id}"), "secrets.toml", "coordinator"].map(|it| self.path(it));
            let settings = format!(
                "data = {data:?}\nsecrets = {secrets:?}\ncoordinator.dir = {dir:?}\nstore.url = 'surefoot://{store}'"
            );
            std::fs::write(&file, settings).unwrap();
            run(server().args(["stage", "--config"]).arg(&file), 0);
        }
        run(server().args(["patch", "--config"]).arg(&file).args(flags), code)
    }

    /// How many servers have ended by themselves.
    #[allow(dead_code, reason = "not every test program that includes this file loses a server")]
    pub fn servers_lost(&mut self) -> usize {
        self.servers.iter_mut().filter_map(|server| server.try_wait().unwrap()).count()
    }

    /// Runs a client for five seconds, and kills its owner after the first.
    pub fn play_through_a_kill(&mut self, admin: &AdminClient, client: &Path) {
        let mut command = Command::new(client);
        command.arg("5").env("SUREFOOT_TOKEN", token(admin, PLAYER)).stdout(Stdio::piped());
        let playing = command.spawn().unwrap();
        let saved_tick = || admin.player(PLAYER).unwrap().map_or(0, |player| player.tick.0);
        wait_until("it has played for a second", || saved_tick() >= 100);
        let killed_at = saved_tick();
        let owner = admin.locate(&[PLAYER]).unwrap()[0].owner.unwrap().server;
        self.servers[usize::from(owner.0)].kill().unwrap();

        let Output { status, stdout, .. } = playing.wait_with_output().unwrap();
        let summary = String::from_utf8(stdout).unwrap();
        println!("killed at tick {killed_at}; {summary}");
        assert!(status.success());
        let figures = summary.split([' ', ',', '\n']).filter_map(|word| word.parse().ok());
        let [tick, corrections, pause_ms, _neighbours]: [u64; 4] =
            figures.collect::<Vec<_>>().try_into().unwrap();
        assert!(tick > killed_at + 100 && corrections == 0 && pause_ms <= 2_000);
        assert!(saved_tick() >= tick);
    }
}

impl Drop for Studio {
    fn drop(&mut self) {
        for server in self.servers.iter_mut().chain(&mut self.store).chain(&mut self.view) {
            server.kill().and_then(|()| server.wait()).unwrap();
        }
    }
}

pub fn token(admin: &AdminClient, session: SessionId) -> String {
    admin.token(&TokenRequest::new(session)).unwrap().token
}

fn send_signal(process: &Child, signal: &str) {
    run(Command::new("sh").args(["-c", &format!("kill -{signal} {}", process.id())]), 0);
}

fn at(machine: u8, port: u16) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    (Ipv4Addr::new(127, 140 + machine, high, low), port).into()
}

pub fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
