//! `surefoot merge-store`: gives the player store the writes that only another copy of it has.

mod history;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use surefoot_coordinator::Coordinator;
use surefoot_facts::{Mirror, PAGE_RECORDS};
use surefoot_game::Era;
use surefoot_node::store::{Description, Failure};
use surefoot_server::founding::forgotten_epoch;
use surefoot_store::{Client, FactsPort, LaterShard, later_shards};

use self::history::{given_up_by_adoption, has_later_era, take_later_game};
use super::say;
use crate::config::StoreConfig;
use crate::{Config, Secrets, Served};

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
    /// Your word that no clone of this cluster has written to the other copy, so the coordinator is not asked
    #[arg(long)]
    same_history: bool,
    /// Do it. Without this, only list the shards
    #[arg(long)]
    yes: bool,
}

impl Merge {
    pub fn run<G: Served>(self) -> Result<()> {
        let config = Config::load(self.config.as_deref(), &self.set)?;
        let secrets = Secrets::load(self.secrets.as_deref().or(config.secrets.as_deref()))?;
        let is_own = ["sslmode=disable", "sslrootcert="].iter().any(|it| self.from.contains(it));
        let needs_ca = self.from.starts_with("postgres") && !is_own;
        let ca = self.from_ca.or(config.store.ca.clone().filter(|_| needs_ca));
        let store = Client::new(&config.store, secrets.for_store())?;
        let other = StoreConfig { url: self.from, ca, ..StoreConfig::default() };
        let other = Client::new(&other, secrets.for_store()).context("bad --from")?;
        let ours =
            store.describe_saved()?.context("the player store is empty: restore a copy into it")?;
        let theirs = other.describe().context("cannot read the other copy")?;
        let theirs = theirs.context("the other copy is empty")?;
        let later_game =
            take_later_game::<G>(&config, (&store, &ours.cluster), (&other, &theirs.cluster))?;

        let later = later_shards(&ours, &theirs);
        let has_facts = theirs.facts_position > 0;
        let facts = has_facts.then(|| LaterFacts::find(&store, &other, ours.cluster.id));
        let facts = facts.transpose()?.flatten();
        let (has_news, mut given_up) = (!later.is_empty() || facts.is_some(), Vec::new());
        if !has_news && !has_later_era(&ours, &theirs) {
            return say("The other copy has no later write of any shard. Nothing was done.");
        } else if !self.same_history {
            let password = secrets.etcd_password.as_deref();
            let coordinator =
                Coordinator::connect(&config.coordinator, password).context(UNVOUCHED)?;
            given_up = given_up_by_adoption(&coordinator, &ours, &theirs)?;
            if has_news {
                check_history(&coordinator, &theirs)?;
            }
        }
        if !given_up.is_empty() {
            let shards = Vec::from_iter(given_up.iter().map(|it| it.0.to_string())).join(" ");
            say(&format!(
                "The other copy has later writes of shards {shards}, which `adopt-store` has given up. Keep it."
            ))?;
            ensure!(has_news, "nothing was done: no merge undoes an adoption");
        } else if !has_news {
            return say(
                "Nothing was done: the player store has begun a new era since the other copy. If a \
                 loss was accepted for that, the other copy may be the only one with the writes \
                 that were given up.",
            );
        }
        facts.iter().try_for_each(LaterFacts::describe)?;
        if !later.is_empty() {
            say(&format!("The other copy has later writes of shards {}.", list(later.iter())))?;
            say("The player store takes those shards whole from there, and keeps its others.")?;
        }
        let in_new_era = list(later.iter().filter(|it| it.theirs.era > it.ours.era));
        if !in_new_era.is_empty() {
            say(&format!(
                "Shards {in_new_era} have begun a new era there. If a loss was accepted for that, \
                 the player store gives up the same writes: keep a dump of it."
            ))?;
        }
        ensure!(self.yes, "nothing was done: add --yes to go on");

        later_game.iter().try_for_each(|it| store.assign(it))?;
        facts
            .map_or(Ok(()), LaterFacts::take)
            .context("not all facts were taken: run this again")?;
        take(&store, &other, ours.cluster.id, &later)
    }
}

/// The other copy's facts, which are to replace the player store's whole.
struct LaterFacts {
    port: FactsPort,
    cluster: u64,
    mirror: Mirror,
}

impl LaterFacts {
    /// `None` unless the other copy's are the later ones.
    fn find(store: &Client, other: &Client, cluster: u64) -> Result<Option<LaterFacts>> {
        let (mut port, [mut ours, mut theirs]) = (FactsPort::new(store), <[Mirror; 2]>::default());
        let read = FactsPort::new(other).catch_up(cluster, &mut theirs);
        read.context("cannot read the other copy's facts")?;
        port.catch_up(cluster, &mut ours)?;
        if !theirs.is_torn() && (ours.is_torn() || theirs.tip() > ours.tip()) {
            let at_stake = ours.unknown_to(&theirs);
            ensure!(
                at_stake.is_empty() || !may_be_forked(&ours),
                "nothing was done: the other copy's facts are the later ones, but an earlier build \
                 may have confirmed the player store's own changes of {}. Have the servers use the \
                 other copy, and merge this one into that",
                at_stake.join(", ")
            );
            port.catch_up(cluster, &mut theirs)?;
            return Ok(Some(LaterFacts { port, cluster, mirror: theirs }));
        }
        match &theirs.unknown_to(&ours)[..] {
            [] => {}
            names if may_be_forked(&theirs) => say(&format!(
                "The other copy has changes of these facts, which stay out: {}. An earlier build may \
                 have confirmed them: keep that copy, and make them again.",
                names.join(", ")
            ))?,
            names => say(&format!(
                "The other copy has changes of {} facts which the player store has gone on without, \
                 and which stay out. They were never confirmed, or were given up.",
                names.len()
            ))?,
        }
        Ok(None)
    }

    fn describe(&self) -> Result<()> {
        say(
            "The other copy has later changes of facts. The player store takes all facts from there.",
        )?;
        match self.mirror.behind().map_or(0, |ours| ours.unknown_to(&self.mirror).len()) {
            0 => Ok(()),
            count => say(&format!(
                "It gives up its own changes of {count} facts, which the other copy has gone on \
                 without: keep a dump of it."
            )),
        }
    }

    fn take(mut self) -> Result<()> {
        while self.mirror.behind().is_some() {
            let mut all = self.mirror.replacement(self.cluster, PAGE_RECORDS).into_iter();
            match all.try_for_each(|it| self.port.append(it)) {
                Err(error) if error.failure == Failure::Superseded => {}
                outcome => outcome?,
            }
            self.port.catch_up(self.cluster, &mut self.mirror)?;
        }
        say("The facts were taken.")
    }
}

/// Builds without terms could confirm changes in two copies at once.
fn may_be_forked(copy: &Mirror) -> bool {
    copy.tip().term == 0 && !copy.is_torn()
}

fn take(store: &Client, other: &Client, cluster: u64, later: &[LaterShard]) -> Result<()> {
    let (mut overtaken, with_events) = (Vec::new(), other.shards_with_events(cluster)?);
    for &it in later {
        // They go first, since a shard looks for them as soon as the store is whole. Era 0 is before
        // every adoption, so they are forgotten with those of any.
        if with_events.contains(&it.shard) {
            let events = other.kept_events(cluster, it.shard)?;
            let kept = store.keep_events(cluster, (it.shard, Era(0)), events);
            kept.context("not all unread events were taken: run this again")?;
        }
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

/// A clone of the cluster counts its serials on from the same ones, so its store looks like a later copy.
fn check_history(coordinator: &Coordinator, copy: &Description) -> Result<()> {
    let (ours, runs) = coordinator.read(|map| (map.cluster.clone(), map.store_runs.clone()));
    ensure!(ours.is_some_and(|it| it.id == copy.cluster.id), UNVOUCHED);
    ensure!(
        !copy.has_unlisted_mark(&runs),
        "{UNVOUCHED}. It has writes that this cluster never made"
    );
    if let Some(shard) = forgotten_epoch(coordinator, copy) {
        bail!("{UNVOUCHED}. A leader of shard {} that it never named has written there", shard.0);
    }
    Ok(())
}

fn list<'a>(shards: impl Iterator<Item = &'a LaterShard>) -> String {
    Vec::from_iter(shards.map(|it| it.shard.0.to_string())).join(" ")
}
