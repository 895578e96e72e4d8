//! `surefoot stage` and `surefoot patch`. `docs/operate/patching.md` is their manual.
//!
//! `patch` means "run the build that I am". It keeps nothing but the cluster's record, so it can be
//! cut short anywhere and run again: from the new build to go on, or from the old one to go back.
//! It talks to the coordinator itself, since no server may be able to start.

mod dry_run;
mod facts;
mod fleet;
mod stages;
mod store;

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use surefoot_game::{Game, Loaded};
use surefoot_node::map::ServerId;
use surefoot_server::process::build;
use surefoot_server::process::staging::Release;
use surefoot_server::process::staging::Staging;
use surefoot_service::signals::Stop;

use self::fleet::Fleet;
pub use self::stages::Choices;
use self::stages::SERVED_WITHIN;
use super::{say, up_dir};
use crate::config::read_world;
use crate::{Config, Secrets};

pub const DEFAULT_WAIT_S: u64 = 120;

/// Where both commands find the cluster, and the new world.
#[derive(Args)]
#[command(next_help_heading = "Which cluster")]
struct Target {
    /// The TOML file of any of the cluster's servers
    #[arg(long, short, env = "SUREFOOT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Without --config: the directory of `surefoot up`
    #[arg(long, default_value = up_dir::DEFAULT_DIR)]
    dir: PathBuf,
    /// The new world's file, unless the configuration names it
    #[arg(long, value_name = "FILE")]
    world: Option<PathBuf>,
    /// Override any key, such as store.url=postgres://...
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

#[derive(Args)]
pub struct Stage {
    /// Stage for a view server, which has the same flag, and no configuration
    #[arg(long, value_name = "DIR", conflicts_with = "set")]
    releases: Option<PathBuf>,
    /// With --releases: the servers' cluster.world_seed, if they set it
    #[arg(long, value_name = "N", requires = "releases")]
    world_seed: Option<u64>,
    #[command(flatten)]
    target: Target,
}

#[derive(Args)]
pub struct Patch {
    /// Only try this build on every saved player, and list those on whom it fails. Nothing is changed
    #[arg(long)]
    dry_run: bool,
    /// Go on although it fails on some players. They are quarantined, and keep their old states
    #[arg(long)]
    quarantine: bool,
    /// Go on although this build is not staged on some servers. They exit with 6, and you start it there
    #[arg(long)]
    unstaged: bool,
    /// Stop once this build runs, and leave the world closed. Until it opens, going back loses nothing
    #[arg(long)]
    keep_closed: bool,
    /// Go on without --world, although the configuration names a world that a patch has replaced
    #[arg(long)]
    earlier_world: bool,
    /// How long to wait for the servers at each stage
    #[arg(long, default_value_t = DEFAULT_WAIT_S, value_name = "SECONDS")]
    wait_s: u64,
    /// The file of secrets, unless the configuration names it
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

/// This build, in the world that a configuration names.
pub struct Candidate<G> {
    game: Loaded<G>,
    world: Vec<u8>,
    pub release: Release,
}

impl Target {
    /// Whether `--set` gives this key, or any under it.
    fn sets(&self, key: &str) -> bool {
        self.set.iter().any(|it| it.split(['.', '=']).next().map(str::trim) == Some(key))
    }

    /// Whoever names a coordinator means that cluster, whatever `up` has left in the directory.
    fn file_of_up(&self) -> Option<PathBuf> {
        let is_named =
            self.config.is_some() || self.sets("coordinator") || is_coordinator_in_environment();
        Some(up_dir::config_file(&self.dir, 1)).filter(|it| !is_named && it.exists())
    }

    fn config(&self) -> Result<Config> {
        let file = self.config.clone().or_else(|| self.file_of_up());
        ensure!(
            file.is_some() || !self.set.is_empty() || is_coordinator_in_environment(),
            "`surefoot up` has not run in {}: give --config or --dir",
            self.dir.display()
        );
        // Neither command is a server, and a file that all servers share names none.
        let set = Vec::from_iter(["id=0".into()].into_iter().chain(self.set.iter().cloned()));
        let config = Config::load(file.as_deref(), &set)?;
        Ok(Config { world: self.world.clone().or(config.world), ..config })
    }
}

fn is_coordinator_in_environment() -> bool {
    std::env::vars_os()
        .any(|(name, _)| name.as_encoded_bytes().starts_with(b"SUREFOOT__COORDINATOR"))
}

impl Stage {
    pub fn run<G: Game>(self) -> Result<()> {
        let Stage { releases, world_seed, target } = self;
        let mut config = match releases {
            Some(_) => {
                let world = target.world.or(std::env::var_os("SUREFOOT__WORLD").map(Into::into));
                Config { releases, world, ..Config::new(ServerId(0), "") }
            }
            None => target.config()?,
        };
        config.cluster.world_seed = world_seed.unwrap_or(config.cluster.world_seed);
        let candidate = Candidate::<G>::load(&config)?;
        candidate.stage(&config)?;
        // `deploy/kubernetes/patch` reads the seed here, for the view servers.
        say(&format!(
            "Staged {} in {}, with world_seed {}.",
            candidate.release.name(),
            Staging::of(&config).0.display(),
            config.cluster.world_seed
        ))
    }
}

impl Patch {
    pub fn run<G: Game>(self) -> Result<()> {
        let Patch {
            dry_run,
            quarantine,
            unstaged,
            keep_closed,
            earlier_world,
            wait_s,
            secrets,
            target,
        } = self;
        let config = target.config()?;
        let config = Config { secrets: secrets.or(config.secrets), ..config };
        let candidate = Candidate::<G>::load(&config)?;
        // All the servers of `up` are on this machine.
        if target.file_of_up().is_some() && !dry_run {
            candidate.stage(&config)?;
        }
        let earlier_world = earlier_world || target.world.is_some();
        let wait = Duration::from_secs(wait_s);
        candidate.patch(
            &config,
            Choices { dry_run, quarantine, unstaged, keep_closed, earlier_world, wait },
            None,
        )
    }
}

impl<G: Game> Candidate<G> {
    pub fn load(config: &Config) -> Result<Self> {
        let (build, world) = (build::name::<G>()?, read_world(config.world.as_deref())?);
        let supervisor =
            std::sync::Arc::new(surefoot_server::start::FingerprintSupervisor::default());
        let game = Loaded::<G>::load_under(supervisor, config.cluster.world_seed, &world)
            .map_err(|why| anyhow!("cannot load the world file: {why}"))?;
        Ok(Candidate { release: Release { build, game: game.identity() }, game, world })
    }

    pub fn stage(&self, config: &Config) -> Result<()> {
        Staging::of(config).add::<G>(&self.release, &self.world)
    }

    pub fn patch(&self, config: &Config, choices: Choices, stop: Option<&Stop>) -> Result<()> {
        let secrets = Secrets::load(config.secrets.as_deref())?;
        let fleet = Fleet::connect(config, &secrets, stop).context("nothing was done")?;
        let tried = Cell::default();
        let close_facts = || {
            let (mut mirror, mut changed) = (tried.take(), Vec::new());
            fleet.retry(choices.wait, || facts::fence(&fleet, &mut mirror, &mut changed))?;
            if changed.is_empty() { Ok(()) } else { facts::try_all(&self.game, &mirror) }
        };
        let try_players = |with_online| {
            if with_online {
                fleet.retry(SERVED_WITHIN, || fleet.has_facts())?;
            }
            tried.set(facts::try_stored(&self.game, &fleet)?);
            dry_run::run(&self.game, &fleet, with_online)
        };
        stages::run(&fleet, &self.release, choices, &try_players, &close_facts)
    }
}
