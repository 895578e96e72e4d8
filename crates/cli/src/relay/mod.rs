//! `surefoot relay`: a [`RelayIo`] for UDP players on each of a few threads. `docs/operate/relays.md` is
//! its manual.
//!
//! The threads share nothing. Each has its own port, and is a relay in its own right.

mod browsers;
mod http;
mod pass;

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, value_parser};
use futures::future::OptionFuture;
use surefoot_api::protocol::random;
use surefoot_game::Time;
use surefoot_gateway::Gateway;
use surefoot_net::thread::pin_to_cores;
use surefoot_net::{Endpoint, PATIENT_XDP_FRAMES, SocketOptions};
use surefoot_relay::{Limits, RelayIo, Setup, Shape};
use surefoot_server::process;
use surefoot_server::start::devices;
use surefoot_service::{Reloaded, signals};
use surefoot_wire::Keyring;
use surefoot_wire::bundle::DEFAULT_MTU;

pub use self::browsers::Browsers;
use self::pass::{Board, Loop};
use crate::Secrets;
use crate::config::{Listen, Log};

const LOOK_UP_EVERY: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Relay {
    /// The players' ports of a few servers. The relay learns the rest of the cluster from them
    #[arg(long, env = "SUREFOOT_SERVERS", value_name = "HOST:PORT,...")]
    #[arg(required = true, value_delimiter = ',')]
    servers: Vec<String>,
    /// Where players reach thread 0. Each further thread takes the next port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7900")]
    players: SocketAddr,
    /// Takes players' datagrams straight from this interface's driver, by AF_XDP
    #[arg(long, value_name = "NAME")]
    xdp_interface: Option<String>,
    /// Where /healthz and /metrics are served
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7899")]
    admin: SocketAddr,
    /// The address that bundles are sent from [default: the kernel's choice]
    #[arg(long, value_name = "IP")]
    source: Option<IpAddr>,
    /// The file with the `relays` secrets, unless SUREFOOT_SECRET_RELAYS is set
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// How many threads to run
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    threads: u8,
    /// One core for each thread to be pinned to
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    cores: Vec<usize>,
    /// The largest IP packet that the network to the servers carries whole
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT_MTU)]
    mtu: u16,
    /// The largest bundle, each way [default: what fits --mtu, up to 16000]
    #[arg(long, value_name = "BYTES")]
    bundle_bytes: Option<u16>,
    /// How long a bundle may wait to fill, each way. With 0 it leaves at the end of a pass
    #[arg(long, value_name = "US", default_value_t = Shape::default().wait_us)]
    bundle_wait_us: u16,
    /// The most players of one thread
    #[arg(long, value_name = "N", default_value_t = Limits::default().players)]
    max_players: u32,
    /// The most packets a second from any one address
    #[arg(long, value_name = "N", default_value_t = Limits::default().packets_per_s_each)]
    max_rate: u32,
    /// The most packets a second, on one thread, from all whom no server has accepted yet
    #[arg(long, value_name = "N", default_value_t = Limits::default().stranger_packets_per_s)]
    max_stranger_rate: u32,
    #[command(flatten)]
    browsers: Browsers,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    #[command(flatten)]
    parent: process::Parent,
}

impl Relay {
    pub fn run(self) -> Result<()> {
        // There is nothing to hand over: its players move to another relay by themselves.
        signals::exit_with(0);
        self.parent.watch()?;
        let _logging = process::start_logging(&Log { filter: "info".into(), json: self.log_json })?;
        process::abort_on_panic();
        let secrets = Secrets::load_any(self.secrets.as_deref())?;
        let setup = self.setup(&secrets)?;
        if secrets != secrets.for_relays() {
            tracing::warn!(
                "a relay needs only the `relays` secrets, and should be given no others"
            );
        }
        let endpoints = self.open_endpoints()?.into_iter().zip(0..self.threads);
        let boards = endpoints.map(|(players, index)| self.spawn(index, players, setup.clone()));
        let boards: Arc<[_]> = boards.collect::<Result<_>>()?;
        let (names, told) = (self.servers.clone(), boards.clone());
        std::thread::Builder::new()
            .name("names".into())
            .spawn(move || follow_names(&names, &told))?;
        let _secrets = self.follow_secrets(secrets, boards.clone())?;
        tracing::info!(players = %self.players, threads = self.threads, "relaying");
        process::runtime()?.block_on(async {
            let endpoints =
                (0..self.threads).map(|index| Listen::from(self.players).nth(index).bind);
            let gateway = self.browsers.gateway(endpoints.collect()).await?;
            let browsers = gateway.as_ref().map(Gateway::counters);
            tokio::select! {
                failed = http::serve(self.admin, boards.clone(), browsers) => failed,
                Some(failed) = OptionFuture::from(gateway.map(Gateway::serve)) => failed,
            }
        })
    }

    fn setup(&self, secrets: &Secrets) -> Result<Setup> {
        let fits = self.players.port().checked_add(u16::from(self.threads) - 1).is_some();
        ensure!(fits && self.players.port() > 0, "--players needs a port for each thread");
        let is_each_pinned = self.cores.len() == usize::from(self.threads);
        ensure!(self.cores.is_empty() || is_each_pinned, "--cores needs one for each thread");
        devices::check_cores(&self.cores)?;
        let mut seeds = Vec::new();
        for name in &self.servers {
            match name.trim().to_socket_addrs() {
                Ok(found) => seeds.extend(found),
                Err(error) => tracing::warn!("cannot find {name}: {error}"),
            }
        }
        ensure!(!seeds.is_empty(), "cannot find {}", self.servers.join(" or "));
        let bytes = self.bundle_bytes.unwrap_or(Shape::for_mtu(self.mtu).bytes);
        let shape = Shape { bytes, wait_us: self.bundle_wait_us };
        let limits = Limits {
            players: self.max_players,
            packets_per_s_each: self.max_rate,
            stranger_packets_per_s: self.max_stranger_rate,
        };
        Ok(Setup {
            seeds,
            keys: keys(secrets)?,
            shape: shape.check().map_err(|rule| anyhow!(rule))?,
            limits: limits.check().map_err(|rule| anyhow!(rule))?,
        })
    }

    /// The players' side of each thread.
    fn open_endpoints(&self) -> Result<Vec<Box<dyn Endpoint>>> {
        let xdp_frames = PATIENT_XDP_FRAMES;
        let options = SocketOptions { dont_fragment: true, xdp_frames, ..Default::default() };
        let interface = self.xdp_interface.as_deref();
        devices::bind_each(&Listen::from(self.players), self.threads, interface, options)
    }

    fn spawn(&self, index: u8, players: Box<dyn Endpoint>, setup: Setup) -> Result<Arc<Board>> {
        let fixed_nap = Duration::from_micros(setup.shape.wait_us.into()) / 2;
        let relay_io = RelayIo::open(Time(0), self.source, setup, random())?;
        let board = Arc::new(Board::default());
        let work = Loop::new(players, relay_io, board.clone());
        let core = self.cores.get(usize::from(index)).copied();
        std::thread::Builder::new().name(format!("relay-{index}")).spawn(move || {
            if let Some(Err(error)) = core.map(|core| pin_to_cores(&[core])) {
                tracing::warn!(core, "cannot pin the relay: {error}");
            }
            work.run(fixed_nap)
        })?;
        Ok(board)
    }

    fn follow_secrets(
        &self,
        first: Secrets,
        boards: Arc<[Arc<Board>]>,
    ) -> Result<Reloaded<Secrets>> {
        let file = self.secrets.clone();
        Reloaded::applying(
            "secrets",
            first,
            move || Secrets::load_any(file.as_deref()),
            move |fresh| {
                let keys = keys(fresh)?;
                boards.iter().for_each(|board| *board.fresh_keys.lock() = Some(keys.clone()));
                Ok(())
            },
        )
    }
}

/// Servers that all start anew, as pods do, may all have new addresses.
fn follow_names(names: &[String], boards: &[Arc<Board>]) {
    loop {
        std::thread::sleep(LOOK_UP_EVERY);
        let seeds =
            Vec::from_iter(names.iter().flat_map(|it| it.trim().to_socket_addrs()).flatten());
        if !seeds.is_empty() {
            boards.iter().for_each(|board| *board.fresh_seeds.lock() = Some(seeds.clone()));
        }
    }
}

fn keys(secrets: &Secrets) -> Result<Keyring> {
    secrets.relay_keys()?.context(
        "no relay secret was given: pass a file with `relays` in it to --secrets, \
         or set SUREFOOT_SECRET_RELAYS",
    )
}
