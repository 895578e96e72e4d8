//! `surefoot view`: the threads around [`surefoot_view`]. `docs/build/views.md` is its manual.
//!
//! ```text
//!  servers ── HTTP ──▶ feed.rs ── snapshots ──▶ pass.rs ── UDP ──▶ clients
//!          ◀─ offers ──── │ ◀── offers.rs ◀─┤
//!                         │                 └─▶ http.rs ◀─ HTTP ── gameplay servers
//!                         └──── history ──────▶ rewind.rs ◀─ HTTP ──┘
//! ```

mod bars;
mod bearings;
mod board;
mod feed;
mod figures;
mod http;
mod offers;
mod pass;
mod reach;
mod rewind;
mod watchdog;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, value_parser};
use futures::future::OptionFuture;
use surefoot_game::{Game, Loaded, Riding};
use surefoot_gateway::Gateway;
use surefoot_net::{SocketOptions, UdpEndpoint};
use surefoot_server::http::view_feed::{Builds, ServedGame};
use surefoot_server::process;
use surefoot_server::process::build;
use surefoot_server::process::staging::{self, Release, Staging};
use surefoot_service::{Reloaded, signals};
use surefoot_view::{MAX_NEAREST, MIN_BYTES_PER_S, OfferSettings, Settings, ViewServer, World};
use surefoot_wire::view::Range;
use tokio::runtime::{Builder, Handle};

use self::bearings::Bearings;
use self::board::Board;
use self::feed::Feed;
use self::rewind::Rewinder;
pub use self::rewind::public_routes;
use crate::Secrets;
use crate::config::{Listen, Log, read_world};
use crate::relay::Browsers;

#[derive(Args)]
pub struct View {
    /// The HTTP addresses of a few servers. The view server learns the rest from them
    #[arg(long, env = "SUREFOOT_CLUSTER", value_name = "HOST:PORT,...")]
    #[arg(required = true, value_delimiter = ',')]
    cluster: Vec<String>,
    /// Where it takes clients' datagrams
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7700")]
    players: SocketAddr,
    /// Where clients reach that port, or @FILE to read that from a file [default: --players]
    #[arg(long, value_name = "IP:PORT", value_parser = crate::config::address_or_file)]
    advertise: Option<SocketAddr>,
    /// Where clients reach it by IPv6, beside an IPv4 --advertise. It needs --players [::]:PORT
    #[arg(long, value_name = "[IP]:PORT")]
    advertise_ipv6: Option<SocketAddr>,
    /// Where /v1/near, /v1/rewind, /readyz and /metrics are served. Other view servers must reach it
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7699")]
    admin: SocketAddr,
    /// The file with the `views` secrets, unless SUREFOOT_SECRET_VIEWS is set
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Use HTTPS towards the servers, and trust this certificate
    #[arg(long, env = "SUREFOOT_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The file that the game builds its world from
    #[arg(long, env = "SUREFOOT__WORLD", value_name = "FILE")]
    world: Option<PathBuf>,
    /// Where `surefoot stage` puts releases. Without it, the view server ends at a patch
    #[arg(long, value_name = "DIR")]
    releases: Option<PathBuf>,
    /// The build of the servers, if this is another one whose rules are the same in every case
    #[arg(long, env = "SUREFOOT_SAME_RULES_AS", value_name = "BUILD")]
    same_rules_as: Option<String>,
    /// How many players each client has in view, unless its token grants more
    #[arg(long, env = "SUREFOOT_VIEW_NEAREST", value_name = "N", default_value_t = 100)]
    #[arg(value_parser = value_parser!(u16).range(1..=MAX_NEAREST as i64))]
    nearest: u16,
    /// How many of its nearest figures each client is sent, besides those players
    #[arg(long, value_name = "N", default_value_t = 32)]
    #[arg(value_parser = value_parser!(u16).range(0..=MAX_NEAREST as i64))]
    nearest_figures: u16,
    /// The most bytes a second of each client's views of players, and as many again for figures
    #[arg(long, env = "SUREFOOT_VIEW_BUDGET", value_name = "BYTES", default_value_t = 9_000)]
    #[arg(value_parser = value_parser!(u16).range(MIN_BYTES_PER_S as i64..=24_000))]
    budget: u16,
    /// How many threads serve clients [default: one for each core, up to 8]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// How many views each client is sent in a second
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(10..=20))]
    hz: u32,
    #[command(flatten)]
    browsers: Browsers,
    #[command(flatten)]
    seccomp: process::Seccomp,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    #[command(flatten)]
    parent: process::Parent,
}

/// Starts the threads that run the game. All else is compiled once, and not for each game.
type Start = fn(&View, &Arc<Board>, &[u8], &ServedGame, UdpEndpoint) -> Result<Started>;

/// What the rest must know of the game.
struct Started {
    range: Range,
    has_world_time: bool,
    riding: Option<Riding>,
}

impl View {
    pub fn run<G: Game>(self) -> Result<()> {
        self.run_with(Self::start::<G>, build::name::<G>)
    }

    #[inline(never)]
    fn run_with(self, start: Start, name_build: fn() -> Result<String>) -> Result<()> {
        // There is nothing to hand over: its tiles and its clients move by themselves.
        signals::exit_with(0);
        self.parent.watch()?;
        self.seccomp.check()?;
        let _logging = process::start_logging(&Log { filter: "info".into(), json: self.log_json })?;
        process::abort_on_panic();
        let me = ViewServer {
            players: self.advertise.unwrap_or(self.players),
            players_ipv6: self.advertise_ipv6,
            admin: self.admin,
        };
        let is_reachable = |at: SocketAddr| !at.ip().is_unspecified() && at.port() != 0;
        ensure!(is_reachable(me.players), "clients cannot reach {}: give --advertise", me.players);
        self.listen().check("--players", 1)?;
        ensure!(is_reachable(me.admin), "--admin must be an address that others can reach");
        let file = self.secrets.clone();
        let secrets = Reloaded::new("secrets", move || read_secrets(file.as_deref()))?;
        if *secrets.get() != secrets.get().for_views() {
            tracing::warn!(
                "a view server needs only the `views` secrets, and should have no others"
            );
        }
        let board = Arc::new(Board::new(me, secrets));
        // The API has threads of its own, so that no rewind holds up the feed or a browser's views.
        let api = Builder::new_multi_thread()
            .worker_threads(rewind::threads())
            .thread_name("api")
            .enable_all()
            .build()?;
        process::runtime()?.block_on(self.serve(&board, start, name_build()?, api.handle()))
    }

    fn listen(&self) -> Listen {
        Listen {
            bind: self.players,
            advertise: self.advertise,
            advertise_ipv6: self.advertise_ipv6,
        }
    }

    /// Returns only if it fails.
    async fn serve(
        &self,
        board: &Arc<Board>,
        start: Start,
        build: String,
        api: &Handle,
    ) -> Result<()> {
        let world = read_world(staging::world_file(self.world.as_deref()).as_deref())?;
        let options = SocketOptions { dont_fragment: true, ..SocketOptions::default() };
        let endpoint = UdpEndpoint::bind(self.players, options)?;
        let builds = Builds { build: Some(build), same_rules_as: self.same_rules_as.clone() };
        let feed = Feed::new(board.clone(), self.cluster.clone(), builds, self.ca.as_deref())?;
        let served = feed.join().await?;
        let Started { range, has_world_time, riding } =
            start(self, board, &world, &served, endpoint)?;
        process::give_back(world);
        let rewinder =
            Arc::new(Rewinder::new(board.clone(), range, served.shards, (has_world_time, riding))?);
        let gateway = self.browsers.gateway(vec![from_this_machine(self.listen())]).await?;
        tracing::info!(players = %board.me.players, "serving views");
        let world = if has_world_time { World::with_rewinds() } else { World::default() };
        tokio::select! {
            ended = feed.follow(world, &rewinder) => {
                let (successor, bearings) = ended?;
                tracing::info!("a patch or a new cluster has come: starting afresh");
                self.start_release(&successor, &bearings);
                process::start_afresh(&[bearings.to_variable()]);
                bail!("a patch or a new cluster has come")
            }
            failed = api.spawn(http::serve(board.clone(), (range, served.shards), rewinder.clone())) => failed?,
            Some(failed) = OptionFuture::from(gateway.map(Gateway::serve)) => failed,
        }
    }

    /// Returns unless that release is staged.
    fn start_release(&self, served: &ServedGame, bearings: &Bearings) {
        if let Some(dir) = &self.releases {
            Staging(dir.clone()).start_with(&served.release, &[bearings.to_variable()]);
        }
    }

    fn start<G: Game>(
        &self,
        board: &Arc<Board>,
        world: &[u8],
        served: &ServedGame,
        endpoint: UdpEndpoint,
    ) -> Result<Started> {
        let game = Loaded::<G>::load(served.world_seed, world)
            .map_err(|why| anyhow!("cannot load the world file: {why}"))?;
        if game.identity() != served.identity || !served.admits_asker {
            self.start_release(served, &board.bearings.lock());
        }
        game.identity().check(&served.identity).context("this build does not match the cluster")?;
        let theirs = Release::named(&served.release, served.identity).context("bad release")?.build;
        ensure!(
            served.admits_asker,
            "the cluster runs the build {theirs}, and this one may show players whom that hides. Start \
             that build. Or if you are sure that the rules are the same, give `--same-rules-as {theirs}`"
        );

        let range = Range::new(game.view_range_mm());
        let settings = Settings {
            address: board.me.players,
            range,
            nearest: self.nearest.into(),
            nearest_figures: self.nearest_figures.into(),
            bytes_per_s: self.budget.into(),
            interval: Duration::from_secs(1) / self.hz,
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or(cores.min(8), usize::from);
        let port = (endpoint, &self.listen().all_advertised()[..]);
        let (me, shards, riding) = (board.me, served.shards, game.riding());
        let offers =
            game.contact().map(|contact| OfferSettings { me, range, shards, contact, riding });
        pass::start(&game.shared(), (settings, offers, threads), port, board)?;
        Ok(Started { range, has_world_time: game.surroundings().is_some(), riding })
    }
}

fn read_secrets(file: Option<&Path>) -> Result<Secrets> {
    let secrets = Secrets::load_any(file)?;
    ensure!(
        !secrets.views.is_empty(),
        "no view secret was given: pass a file with `views` in it to --secrets, \
         or set SUREFOOT_SECRET_VIEWS"
    );
    Ok(secrets)
}

/// Browsers then come by the family of `--advertise`, which is how their pages name view servers.
fn from_this_machine(listen: Listen) -> SocketAddr {
    match listen.bind.ip() {
        ip if !ip.is_unspecified() => listen.bind,
        ip if ip.is_ipv6() && listen.advertised().is_ipv6() => {
            (Ipv6Addr::LOCALHOST, listen.bind.port()).into()
        }
        _ => (Ipv4Addr::LOCALHOST, listen.bind.port()).into(),
    }
}
