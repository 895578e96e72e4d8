//! `surefoot merge-store`: gives the player store the writes that only another copy of it has.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use surefoot_coordinator::Coordinator;
use surefoot_game::SessionId;
use surefoot_node::store::Description;
use surefoot_store::{Client, LaterShard, later_shards};

use super::say;
use crate::config::StoreConfig;
use crate::founding::forgotten_epoch;
use crate::{Config, Secrets};

const UNVOUCHED: &str = "nothing was done: the coordinator cannot vouch for the other copy. If no \
    clone of this cluster has written to that, add --same-history";

#[derive(Args)]
pub struct Merge {
    /// The other copy, in the form of `store.url`. It is only read, with the same secrets
    #[arg(long, value_name = "URL")]
    from: String,
    /// The certificate that signed the other copy's, if `store.ca` did not
    #[arg(long, value_name = "FILE")]
    from_ca: Option<PathBuf>,
    /// The TOML file of any of the cluster's servers, which names the store to change
    #[arg(long, short, env = "SUREFOOT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The file of secrets, unless the configuration names it
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Override any key, such as store.url=postgres://...
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Take a shard from a new era even if the player store has later rows of some of its players
    #[arg(long)]
    give_up_later_rows: bool,
    /// Your word that no clone of this cluster has written to the other copy, so the coordinator is not asked
    #[arg(long)]
    same_history: bool,
    /// Do it. Without this, only list the shards
    #[arg(long)]
    yes: bool,
}

impl Merge {
    pub fn run(self) -> Result<()> {
        let config = Config::load(self.config.as_deref(), &self.set)?;
        let secrets = Secrets::load(self.secrets.as_deref().or(config.secrets.as_deref()))?;
        let is_own = ["sslmode=disable", "sslrootcert="].iter().any(|it| self.from.contains(it));
        let needs_ca = self.from.starts_with("postgres") && !is_own;
        let ca = self.from_ca.or(config.store.ca.clone().filter(|_| needs_ca));
        let store = Client::new(&config.store, secrets.for_store())?;
        let other = StoreConfig { url: self.from, ca, ..StoreConfig::default() };
        let other = Client::new(&other, secrets.for_store()).context("bad --from")?;
        let ours =
            store.describe()?.context("the player store is empty: restore a copy into it")?;
        let theirs = other.describe().context("cannot read the other copy")?;
        let theirs = theirs.context("the other copy is empty")?;
        ensure!(ours.cluster == theirs.cluster, "the two copies belong to different clusters");

        let left_out = left_out_of_new_eras((&other, &theirs), (&store, &ours))?;
        if !left_out.is_empty() {
            say(&format!(
                "The other copy has later rows of players {}. Their shards have begun a new era \
                 without those, so no merge takes them: keep that copy.",
                name(&left_out)
            ))?;
        }
        let (mut later, mut doubted) = (later_shards(&ours, &theirs), Vec::new());
        if !self.same_history && !later.is_empty() {
            let password = secrets.etcd_password.as_deref();
            let coordinator = Coordinator::connect(&config.coordinator, password);
            let coordinator = coordinator.context(UNVOUCHED)?;
            doubted = unasked_for(&coordinator, &store, (&other, &theirs), &later)?;
            later.retain(|it| !doubted.contains(it));
        }
        if !doubted.is_empty() {
            say(&format!(
                "Shards {} are NOT taken. The other copy has other rows of them, but this cluster \
                 knows of no write that they lack. Those were never confirmed, or have been \
                 forgotten, or are a clone's. If no clone has used that copy, add --same-history.",
                list(doubted.iter())
            ))?;
        }
        if later.is_empty() && !(left_out.is_empty() && doubted.is_empty()) {
            return say("Nothing was done.");
        } else if later.is_empty() {
            return say("The other copy has no later write of any shard. Nothing was done.");
        }
        say(&format!("The other copy has later writes of shards {}.", list(later.iter())))?;
        say("The player store takes those shards whole from there, and keeps its others.")?;
        let in_new_era = list(later.iter().filter(|it| it.theirs.era > it.ours.era));
        if !in_new_era.is_empty() {
            say(&format!(
                "Shards {in_new_era} have begun a new era there. If a loss was accepted for that, \
                 the player store gives up the same writes: keep a dump of it."
            ))?;
        }
        let at_stake = left_out_of_new_eras((&store, &ours), (&other, &theirs))?;
        ensure!(
            at_stake.is_empty() || self.give_up_later_rows,
            "nothing was done: the player store has later rows of players {}, which would be \
             lost. Keep a dump of it, and add --give-up-later-rows",
            name(&at_stake)
        );
        ensure!(self.yes, "nothing was done: add --yes to go on");

        take(&store, &other, ours.cluster.id, &later)
    }
}

fn take(store: &Client, other: &Client, cluster: u64, later: &[LaterShard]) -> Result<()> {
    let mut overtaken = Vec::new();
    for &it in later {
        let taken = store.take_shard(other, cluster, it);
        if !taken
            .with_context(|| format!("shard {} was not finished: run this again", it.shard.0))?
        {
            overtaken.push(it);
        }
    }
    ensure!(
        overtaken.is_empty(),
        "shards {} changed in the player store meanwhile: run this again",
        list(overtaken.iter())
    );
    say(&format!("{} shards were taken. See `surefoot status`.", later.len()))
}

/// Those of `later` that would change although the cluster misses no write of theirs. A clone of
/// the cluster counts its serials on from the same ones, so its store can pass for a later copy.
fn unasked_for(
    coordinator: &Coordinator,
    store: &Client,
    (other, theirs): (&Client, &Description),
    later: &[LaterShard],
) -> Result<Vec<LaterShard>> {
    let cluster = theirs.cluster.id;
    let is_ours = coordinator.read(|map| map.cluster.as_ref().is_some_and(|it| it.id == cluster));
    ensure!(is_ours, UNVOUCHED);
    if let Some(shard) = forgotten_epoch(coordinator, theirs) {
        bail!("{UNVOUCHED}. A leader of shard {} that it never named has written there", shard.0);
    }
    let (recorded, mut doubted) = (coordinator.read(|map| map.last_writes.clone()), Vec::new());
    for &it in later.iter().filter(|it| recorded.get(&it.shard) <= Some(&it.ours)) {
        if !other.players_ahead_of(store, cluster, it.shard)?.is_empty()
            || !store.players_ahead_of(other, cluster, it.shard)?.is_empty()
        {
            doubted.push(it);
        }
    }
    Ok(doubted)
}

fn list<'a>(shards: impl Iterator<Item = &'a LaterShard>) -> String {
    Vec::from_iter(shards.map(|it| it.shard.0.to_string())).join(" ")
}

/// The players who are further on in one copy, although their shards have begun a new era in the
/// second. That era may have begun on an old copy which nobody noticed, so nobody chose to lose them.
fn left_out_of_new_eras(
    (copy, description): (&Client, &Description),
    (second, in_new_eras): (&Client, &Description),
) -> Result<Vec<SessionId>> {
    let (later, mut players) = (later_shards(description, in_new_eras), Vec::new());
    for it in later.iter().filter(|it| it.theirs.era > it.ours.era) {
        players.extend(copy.players_ahead_of(second, description.cluster.id, it.shard)?);
    }
    players.sort();
    Ok(players)
}

fn name(players: &[SessionId]) -> String {
    const NAMED: usize = 100;
    let named = Vec::from_iter(players.iter().take(NAMED).map(|it| it.0.to_string())).join(" ");
    match players.len().saturating_sub(NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
