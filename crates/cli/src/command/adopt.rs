//! `surefoot adopt-store`: makes a player store this cluster's, when it is not.
//!
//! It talks to the coordinator and the store themselves, since no server starts until it has run.
//! The store is changed last, so a run that is cut short can simply be repeated.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use surefoot_api::protocol::random;
use surefoot_coordinator::{Coordinator, Map};
use surefoot_game::Era;
use surefoot_node::admin::CLOCK_SKEW;
use surefoot_node::map::Cluster;
use surefoot_node::store::writes::LastWrites;
use surefoot_node::store::{Assignment, Description};
use surefoot_server::founding::{check_no_patch_is_forgotten, check_order, load_build, load_game};
use surefoot_server::process::unix_ms;
use surefoot_wire::ShardId;

use super::say;
use crate::{Config, Secrets, Served};

const WRITTEN_WITHIN: Duration = Duration::from_secs(60);
/// A running server is connected again within 2 s of a store's return, and then at one look or another.
const LOOKS_FOR_SERVERS: u32 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Adopt {
    /// The TOML file of any of the cluster's servers, which names the coordinator and the store
    #[arg(long, short, env = "SUREFOOT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The file of secrets, unless the configuration names it
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Override any key, such as store.url=postgres://...
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Accept an empty store, and so the loss of every offline player
    #[arg(long)]
    empty: bool,
    /// You have made sure that no server of the cluster which owns the store is still running
    #[arg(long)]
    absent_are_stopped: bool,
    /// The store is an old copy, from before a patch to this build. It takes this build's game
    #[arg(long, conflicts_with = "empty")]
    from_before_patch: bool,
    /// Do it. Without this, only say what would happen
    #[arg(long)]
    yes: bool,
}

impl Adopt {
    pub fn run<G: Served>(self) -> Result<()> {
        let config = Config::load(self.config.as_deref(), &self.set)?;
        let secrets = Secrets::load(self.secrets.as_deref().or(config.secrets.as_deref()))?;
        let password = secrets.etcd_password.as_deref();
        let coordinator = Coordinator::connect(&config.coordinator, password)?;
        let store = surefoot_store::Client::new(&config.store, secrets.for_store())?;
        let found = store.describe_saved()?;
        ensure!(
            coordinator.objectors().is_empty(),
            "this coordinator has lost writes: use an empty one, or another `coordinator.prefix`"
        );
        let is_a_clones =
            |it: &Description| coordinator.read(|map| it.has_unlisted_mark(&map.store_runs));
        let ours = match (coordinator.read(|map| map.cluster.clone()), &found) {
            (Some(ours), Some(found)) if ours.id == found.cluster.id && !is_a_clones(found) => {
                return say("The player store is this cluster's already. Nothing was done.");
            }
            (None, None) => {
                bail!("the store and the coordinator are empty: just start the servers")
            }
            (_, None) if !self.empty => bail!(
                "the player store is empty: correct `store.url` or restore the database, or add \
                 --empty to give up every offline player"
            ),
            (_, Some(_)) if self.empty => bail!("the player store is not empty: leave --empty out"),
            (Some(ours), _) => ours,
            (None, Some(found)) => {
                let game = match self.from_before_patch {
                    true => load_build::<G>(&config, found.cluster.world_seed)?.identity(),
                    false => found.cluster.game,
                };
                Cluster { id: u64::from_le_bytes(random()), game, ..found.cluster.clone() }
            }
        };
        if let Some(found) = &found {
            check_no_patch_is_forgotten(&coordinator, config.id, &store, found)?;
        }
        ensure!(
            !self.from_before_patch || !store.game_history()?.former_games.contains(&ours.game),
            "nothing was done: the store is from after a patch that replaced this build or world \
             file. Use those that the servers last ran"
        );
        check_fit(&ours, found.as_ref(), self.from_before_patch)?;
        // Only servers of that game could open the new cluster.
        load_game::<G>(&config, &ours).context("nothing was done")?;
        found.iter().try_for_each(|found| check_unused(&store, found.cluster.id))?;
        say(match found {
            Some(_) => {
                "The store is another cluster's, which will be shut out of it. Every player goes \
                 on from its last save there, in a new era, and is told so. Any events that your \
                 backend has not acknowledged are only on that cluster's disks: give those to \
                 `save-disks` next, or they are lost."
            }
            None => {
                "EVERY OFFLINE PLAYER will start anew. Those in memory are logged out, and kept."
            }
        })?;
        // A cluster plays on without its store and without its coordinator, so neither can stop it.
        ensure!(
            found.is_none() || self.absent_are_stopped,
            "nothing was done: the servers of the cluster that owns this store may only be cut off \
             from it, and all that they went on to confirm would be lost. Stop them all, and then \
             give both --absent-are-stopped and --yes"
        );
        let unix_ms = checked_date(&store)?;
        ensure!(self.yes, "nothing was done: add --yes to go on");
        self.hand_over(&coordinator, &store, &ours, found, unix_ms)
    }

    fn hand_over(
        &self,
        coordinator: &Coordinator,
        store: &surefoot_store::Client,
        ours: &Cluster,
        found: Option<Description>,
        unix_ms: u64,
    ) -> Result<()> {
        let to = coordinator.found(ours)?;
        check_fit(&to, found.as_ref(), self.from_before_patch)?;
        let stored_era = found.as_ref().map(Description::highest_era).unwrap_or_default();
        let era = coordinator.read(Map::highest_era).max(stored_era).next(unix_ms / 1_000);
        let era = era.context("the calendar ends in 2043: set the clocks right")?;
        let shards: Vec<_> = (0..to.shards).map(ShardId).collect();
        let deadline = Instant::now() + WRITTEN_WITHIN;
        while !coordinator.propose_era(&shards, era) {
            ensure!(Instant::now() < deadline, "the coordinator takes no writes: run this again");
            std::thread::sleep(Duration::from_millis(100));
        }
        if let Some(found) = &found {
            coordinator.note_adoption(found.cluster.id, era, LastWrites::of(found))?;
            // The owner may have ended before its shards took those of an earlier adoption.
            note_kept_events(store, coordinator, found.cluster.id, era)?;
            let history = store.game_history()?;
            let (_, patches) = history.stamp;
            if patches > 0 || !history.former_games.is_empty() || found.cluster.game != to.game {
                coordinator.note_adopted_patches()?;
            }
        }
        let from = found.map(|found| found.cluster.id);
        let patches = coordinator.cluster_record().map_or(0, |it| it.patches());
        let assigned = store.assign(&Assignment { from, to, shards, era, patches });
        assigned.context("the player store may not have been changed: run this again")?;
        say(
            "The player store is this cluster's now. If an earlier cluster's disks are left, give them \
             to `surefoot save-disks` first. Then start the servers, if they do not run.",
        )
    }
}

/// Has the shards for which the store of `owner` keeps events wait for those, in the adoption of `era`.
fn note_kept_events(
    store: &surefoot_store::Client,
    coordinator: &Coordinator,
    owner: u64,
    era: Era,
) -> Result<()> {
    let mut counts = BTreeMap::new();
    for shard in store.shards_with_events(owner)? {
        counts.insert(shard, store.kept_events(owner, shard)?.counts());
    }
    coordinator.note_kept_events(era, counts)
}

/// No server may be running to vote on the date, so the store's clock must bear this machine's out.
fn checked_date(store: &surefoot_store::Client) -> Result<u64> {
    let (asked, told, answered) = (unix_ms(), store.unix_ms()?, unix_ms());
    let apart_ms = asked.saturating_sub(told).max(told.saturating_sub(answered));
    ensure!(
        Duration::from_millis(apart_ms) <= CLOCK_SKEW,
        "nothing was done: the date names the new era, and the clocks of this machine and of the \
         player store are {apart_ms} ms apart. Set them right"
    );
    Ok(answered)
}

/// A cluster that loses its store loses all that it has confirmed since each player's last save.
fn check_unused(store: &surefoot_store::Client, owner: u64) -> Result<()> {
    for _ in 0..LOOKS_FOR_SERVERS {
        std::thread::sleep(LOOK_EVERY);
        let servers = store.count_readers(owner)?;
        ensure!(
            servers == 0,
            "nothing was done: the cluster that owns this store still runs, and {servers} of its \
             servers are connected. Correct `store.url`, or stop them all first. A machine that has \
             just vanished counts for about 10 s more"
        );
    }
    Ok(())
}

/// A row's shard follows from the shard key, so only a cluster with the same key can find it.
fn check_fit(
    ours: &Cluster,
    found: Option<&Description>,
    is_from_before_patch: bool,
) -> Result<()> {
    let Some(Description { cluster: theirs, .. }) = found else { return Ok(()) };
    ensure!(
        Cluster { id: ours.id, game: ours.game, ..theirs.clone() } == *ours,
        "the coordinator holds a cluster that was founded on another store. To open a cluster on \
         this one, use an empty coordinator, or another `coordinator.prefix`"
    );
    ensure!(
        theirs.game == ours.game || is_from_before_patch,
        "the store names another game than the coordinator's cluster. If it is a copy from before a \
         patch, add --from-before-patch. Otherwise use an empty coordinator"
    );
    check_order(&theirs.game, &ours.game)
}
