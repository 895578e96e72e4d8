//! `surefoot up`: a cluster of real processes on loopback, with nothing to install or configure.

mod backend;
mod children;
mod screen;

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use surefoot_game::Game;
use surefoot_node::map::ServerId;
use surefoot_server::process::build;
use surefoot_server::process::staging::Release;
use surefoot_server::process::staging::Staging;
use surefoot_service::signals::Stop;

use self::backend::Backend;
use self::children::{Bots, GameBackend, Relay, Server, Store, View};
use self::screen::Screen;
use super::patch::{Candidate, Choices, DEFAULT_WAIT_S};
use super::say;
use super::up_dir::{DEFAULT_DIR, config_file};
use crate::api::ClusterStatus;
use crate::config::{CoordinatorConfig, StoreConfig};
use crate::{AdminClient, Config, Secrets};

pub const SECRETS_FILE: &str = "secrets.toml";
const RELEASES_DIR: &str = "releases";
/// The servers' HTTP addresses, as `--cluster` takes them.
pub const ADDRESSES_FILE: &str = "cluster";

#[derive(Args)]
pub struct Up {
    /// How many server processes to run
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(2..=200))]
    servers: u16,
    /// How many worker threads each has
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    workers: u8,
    /// How many simulated players to run, with the `surefoot-lab` beside this program
    #[arg(long, default_value_t = 0)]
    bots: u32,
    /// Also run your game's backend, which is the program with this one's name and `-backend`
    #[arg(long)]
    backend: bool,
    /// Where the world, the secrets and the logs are kept from run to run
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Erase the world that is saved there, and begin a new one
    #[arg(long)]
    fresh: bool,
    /// Take the first free ports from this one on
    #[arg(long, default_value_t = 7000, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// Serve a game's web page from this directory, as `cargo xtask play` does
    #[arg(long, value_name = "DIR")]
    page: Option<PathBuf>,
    /// The file that the game builds its world from
    #[arg(long, value_name = "FILE")]
    world: Option<PathBuf>,
    /// Override a key of every server's configuration, such as node.saved=disk
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl Up {
    pub fn run<G: Game>(self) -> Result<()> {
        let stop = Stop::in_good_order();
        let dir = std::path::absolute(&self.dir)?;
        let _lock = self.prepare(&dir).with_context(|| format!("cannot use {}", dir.display()))?;
        let mut configs = self.configs(&dir)?;
        // Every server is this very program, so no other build runs beside it.
        let build = build::name::<G>()?;
        configs.iter_mut().for_each(|config| config.admit_build = Some(build.clone()));
        let addresses: Vec<_> = configs.iter().map(|config| config.admin.bind).collect();
        let listed = addresses.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        fs::write(dir.join(ADDRESSES_FILE), &listed)?;
        let secrets = Secrets::load(Some(&dir.join(SECRETS_FILE)))?;
        let token = &secrets.admin[0];
        let client = AdminClient::new(&addresses, token)?;

        let endpoint = configs[0].relays[0];
        let mut next = endpoint.port() + 1;
        let mut port = || free_ports(&mut next, 1);
        let (gateway, site, store_address, view) = (port()?, port()?, port()?, (port()?, port()?));
        configs.iter_mut().for_each(|it| it.store = StoreConfig::embedded(store_address));
        let (kills, doomed) = mpsc::channel();
        let backend = Backend {
            cluster: client.clone(),
            staging: Staging::of(&configs[0]),
            servers: configs.len(),
            gateway,
            view,
            kills,
            last_killed: Default::default(),
        };
        backend.start(site, self.page.as_deref())?;

        // If the saved world is of an earlier game, its servers start as the release that last ran it.
        configs[0].write(&config_file(&dir, 1))?;
        let config = Config::load(Some(&config_file(&dir, 1)), &self.set)?;
        let ours = Candidate::<G>::load(&config)?;
        ours.stage(&config)?;
        let mut is_patched = false;

        let mut bots = Bots::new(&dir, &listed, self.bots, self.world.as_deref())?;
        let mut store = Store::start(&dir, store_address)?;
        let servers = configs.iter().map(|config| Server::start(&dir, config, &self.set, token));
        let mut servers = servers.collect::<Result<Vec<_>>>()?;
        let mut relay = Relay::start(&dir, endpoint, gateway, &configs, &secrets)?;
        let mut game_backend =
            self.backend.then(|| GameBackend::start(&dir, &listed, view.0)).transpose()?;
        let mut view = View::start(&dir, view, &listed, self.world.as_deref(), &secrets)?;
        let mut screen = Screen::new(&self.dir, site, self.page.is_some())?;
        let mut outcome = Ok(());
        while !stop.is_requested() && outcome.is_ok() {
            servers.iter_mut().try_for_each(Server::supervise)?;
            relay.supervise()?;
            view.supervise()?;
            store.supervise()?;
            game_backend.iter_mut().try_for_each(GameBackend::supervise)?;
            if let Ok(status) = client.status() {
                let is_ours = status.identity == ours.release.game && !status.patching;
                if status.is_served() && !std::mem::replace(&mut is_patched, true) {
                    outcome = bring_world_along(&ours, &config, &status, &stop);
                } else if !is_ours {
                    bots.stop();
                } else if status.is_served() {
                    bots.supervise()?;
                }
                // Its terminal may have closed, and the cluster runs on.
                screen.show(&status, &servers).ok();
            }
            if let Ok(id) = doomed.recv_timeout(Duration::from_millis(250)) {
                servers.iter_mut().filter(|it| it.id == id).try_for_each(Server::kill)?;
            }
        }
        say("\nStopping.").ok();
        drop((bots, game_backend, relay, view));
        match (outcome, self.stop(servers, store)) {
            (Err(cause), Err(why)) => bail!("{cause:#}\nand then: {why:#}"),
            (outcome, stopped) => outcome.and(stopped),
        }
    }

    fn stop(&self, mut servers: Vec<Server>, store: Store) -> Result<()> {
        // If a server's last run ended in a crash, the next start would wait for an operator.
        let mut crashed = Vec::from_iter(servers.iter_mut().filter(|it| !it.trusts_coordinator()));
        Server::revive(&mut crashed)?;
        servers.iter_mut().for_each(Server::ask_to_stop);
        let stopped = Vec::from_iter(servers.iter_mut().map(Server::wait));
        // The servers save their players to the store as they stop, so it goes last.
        drop(store);
        let stopped = stopped.into_iter().collect::<Result<Vec<_>>>()?;
        let killed = stopped.iter().filter(|in_order| !**in_order).count();
        // A saved state may be on only two servers.
        ensure!(killed < 2, "{killed} servers were killed, so the world may lack its last moments");
        say(&format!("The world is saved in {}.", self.dir.display()))
    }

    /// Returns the lock that keeps a second `up` out.
    fn prepare(&self, dir: &Path) -> Result<File> {
        fs::create_dir_all(dir)?;
        let lock = File::create(dir.join("lock"))?;
        ensure!(lock.try_lock().is_ok(), "another `surefoot up` is running there");
        let disks =
            || (1..).map(|id| dir.join(format!("server-{id}"))).take_while(|it| it.exists());
        if self.fresh {
            // The last disk goes first, so that the next run finds whatever an interruption leaves.
            let shared = ["coordinator", "store"].map(|name| dir.join(name));
            let parts = Vec::from_iter(shared.into_iter().filter(|it| it.exists()).chain(disks()));
            parts.iter().rev().try_for_each(fs::remove_dir_all)?;
        }
        let earlier = disks().count();
        ensure!(
            earlier <= self.servers.into(),
            "its world is spread over {earlier} servers: give --servers {earlier}, or another --dir"
        );
        let file = dir.join(SECRETS_FILE);
        if !file.exists() {
            Secrets::generate().write(&file)?;
        }
        // A world that an earlier version began has no secret for its view server.
        if Secrets::load(Some(&file))?.views.is_empty() {
            let line = format!("\nviews = [\"{}\"]\n", Secrets::generate().views[0].reveal());
            File::options().append(true).open(&file)?.write_all(line.as_bytes())?;
        }
        Ok(lock)
    }

    fn configs(&self, dir: &Path) -> Result<Vec<Config>> {
        let mut next = self.port;
        let mut configs = Vec::new();
        for id in 1..=self.servers {
            let mut config = Config::new(ServerId(id), dir.join(format!("server-{id}")));
            config.workers = self.workers;
            config.releases = Some(dir.join(RELEASES_DIR));
            config.world = self.world.as_deref().map(std::path::absolute).transpose()?;
            config.secrets = Some(dir.join(SECRETS_FILE));
            config.coordinator = CoordinatorConfig::embedded(dir.join("coordinator"));
            config.node.founding_servers = self.servers;
            config.admin = free_ports(&mut next, 1)?.into();
            config.players = free_ports(&mut next, self.workers.into())?.into();
            config.peers = free_ports(&mut next, self.workers.into())?.into();
            configs.push(config);
        }
        let relay = free_ports(&mut next, 1)?;
        configs.iter_mut().for_each(|config| config.relays = vec![relay]);
        Ok(configs)
    }
}

/// Patches a saved world that another release has left.
fn bring_world_along<G: Game>(
    ours: &Candidate<G>,
    config: &Config,
    status: &ClusterStatus,
    stop: &Stop,
) -> Result<()> {
    let Release { build, game } = &ours.release;
    if status.patching || status.identity != *game || status.builds.values().any(|it| it != build) {
        let wait = Duration::from_secs(DEFAULT_WAIT_S);
        ours.patch(config, Choices { wait, earlier_world: true, ..Choices::default() }, Some(stop))
            .context("cannot patch the saved world, which --fresh would erase")?;
    }
    Staging::of(config).keep_only(&ours.release)
}

/// The first of `count` free ports in a row, from `next` on, which moves past them.
fn free_ports(next: &mut u16, count: u16) -> Result<SocketAddr> {
    let address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let is_free = |at| UdpSocket::bind(at).is_ok() && TcpListener::bind(at).is_ok();
    let all_free = |&first: &u16| (first..first + count).map(address).all(is_free);
    let first = (*next..u16::MAX - count).find(all_free).context("there are no free ports")?;
    *next = first + count;
    Ok(address(first))
}
