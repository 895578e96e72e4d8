//! How commands find a running cluster, and those that change it and wait.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use surefoot_node::map::ServerId;
use surefoot_node::status::Exposure;
use surefoot_wire::ShardId;

use super::{say, up};
use crate::api::{AbsentServers, AcceptLoss, ClusterStatus, LossPreview, StoreLoss};
use crate::{AdminClient, Secrets};

/// A drain that moves nothing for this long is as far as it will get.
const DRAIN_STUCK_AFTER: Duration = Duration::from_secs(5);
/// No failover takes this long.
const UNSERVED_AFTER: Duration = Duration::from_secs(3);
const WAITING_FOR_LEASES: &str =
    "Waiting a few seconds, until no absent leader can still be answering.";
const ASK_ABOUT_COMMANDS: &str = "Commands that were confirmed lately may be lost. Your backend can ask which, at /v1/command-outcomes. It should also repeat its recent deletions and kicks.";

#[derive(Args)]
#[command(next_help_heading = "Which cluster")]
pub struct Remote {
    /// The HTTP addresses of some of its servers
    #[arg(long, env = "SUREFOOT_CLUSTER", value_delimiter = ',', value_name = "HOST:PORT")]
    cluster: Vec<String>,
    /// The file of secrets
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Use HTTPS, and trust this certificate
    #[arg(long, env = "SUREFOOT_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Without --cluster: the directory of `surefoot up`
    #[arg(long, default_value = super::up_dir::DEFAULT_DIR)]
    dir: PathBuf,
}

/// The options of both commands that end a stall.
#[derive(Args)]
pub struct Word {
    /// Do it. Without this, only list the shards
    #[arg(long)]
    yes: bool,
    /// You have made sure that no server which is down or cut off is still running
    #[arg(long)]
    absent_are_stopped: bool,
    /// You have made sure that none of them is a paused virtual machine. They may be running
    #[arg(long)]
    absent_are_not_paused: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Remote {
    pub fn client(mut self) -> Result<AdminClient> {
        if self.cluster.is_empty() {
            let servers = std::fs::read_to_string(self.dir.join(up::ADDRESSES_FILE));
            let dir = self.dir.display();
            let hint = || format!("`surefoot up` has not run in {dir}: give --cluster or --dir");
            self.cluster =
                servers.ok().with_context(hint)?.trim().split(',').map(Into::into).collect();
            self.secrets.get_or_insert(self.dir.join(up::SECRETS_FILE));
        }
        let secrets = Secrets::load(self.secrets.as_deref())?;
        Ok(AdminClient::connect(self.cluster, &secrets.admin[0], self.ca.as_deref())?)
    }
}

/// The status, and whether every shard is served. One that is only changing hands is waited for,
/// and so are facts that may only be a moment behind a store that has come back.
pub fn settled_status(client: &AdminClient) -> Result<(ClusterStatus, bool)> {
    let (deadline, mut served) = (Instant::now() + UNSERVED_AFTER, BTreeSet::new());
    loop {
        let status = client.status()?;
        served.extend(status.shards.iter().filter(|it| it.is_served()).map(|it| it.id));
        let (is_served, is_stalled) = (served.len() == status.shards.len(), status.is_stalled());
        let awaits_facts = status.store.advice.is_none() && status.store.facts_trouble.is_some();
        if (is_served && !awaits_facts) || is_stalled || Instant::now() > deadline {
            return Ok((status, is_served && !is_stalled));
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn drain(client: &AdminClient, server: ServerId) -> Result<()> {
    client.drain(server)?;
    let (mut last, mut progressed_at) = (None, Instant::now());
    loop {
        let ClusterStatus { shards, servers, coordinator_reachable, seen_by, .. } =
            client.status()?;
        // Any map may be old. The server's own workers know what they hold.
        let mut drained = servers.iter().filter(|it| it.loads.iter().all(|load| load.is_drained));
        let is_empty = drained.any(|it| it.member.id == server);
        let owned =
            shards.iter().filter_map(|it| it.leader).filter(|it| it.server == server).count();
        let followers = shards.iter().flat_map(|it| &it.followers);
        let followed = followers.filter(|it| it.server == server).count();
        if last.replace((owned, followed)) != last {
            progressed_at = Instant::now();
            say(&format!("Server {} owns {owned} shards and follows {followed}.", server.0))?;
        }
        let is_done = owned + followed == 0 && is_empty && coordinator_reachable;
        if is_done || progressed_at.elapsed() > DRAIN_STUCK_AFTER {
            ensure!(
                coordinator_reachable,
                "server {} has answered, and cannot reach the coordinator, so its counts may be old. \
                 The drain goes on: run this again, with another server first in --cluster",
                seen_by.0
            );
            // Even a server that the map does not name may have a shard's best copy.
            ensure!(
                settled_status(client)?.1,
                "it may have the last copy of shards that are not served: keep it and its disk, \
                 and see `surefoot status`"
            );
            ensure!(owned == 0, "no other server is taking its shards: see `surefoot status`");
            ensure!(
                followed == 0,
                "no other server is replacing it as a follower, so stopping it could stop play: \
                 see `surefoot status`"
            );
            ensure!(
                is_empty,
                "the server itself has not said that it is empty: see `surefoot status`"
            );
            if shards.iter().any(|it| it.exposure == Some(Exposure::TooFewServers)) {
                say("Until it restarts, the other servers are too few to survive a crash.")?;
            }
            return say("It can be stopped.");
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}

/// One line for each reason why an operator's word is needed.
fn awaiting_word(status: &ClusterStatus) -> Vec<String> {
    let doubt = status.coordinator_trouble.iter().filter(|_| status.coordinator_in_doubt);
    let doubt = doubt.map(|why| format!("No shard can move: {why}"));
    doubt.chain(surefoot_server::hub::stalls::describe(&status.shards)).collect()
}

pub fn resume(Word { yes, absent_are_stopped, absent_are_not_paused, remote }: Word) -> Result<()> {
    let client = remote.client()?;
    let stalls = awaiting_word(&settled_status(&client)?.0);
    if stalls.is_empty() {
        return say("No shard is stalled.");
    }
    say(&stalls.join("\n"))?;
    ensure!(
        yes,
        "nothing was done: add --yes if neither the coordinator nor a disk has been put back from a \
         copy or a snapshot. If one has, or you cannot tell, run `surefoot accept-loss`, which tells the players"
    );
    say(WAITING_FOR_LEASES)?;
    let shards = client.resume(AbsentServers { absent_are_stopped, absent_are_not_paused })?;
    say(&format!("{} shards are served again, in a new era that is no loss.", shards.len()))
}

pub fn accept_loss(
    Word { yes, absent_are_stopped, absent_are_not_paused, remote }: Word,
) -> Result<()> {
    let client = &remote.client()?;
    let which = AcceptLoss::Stalled { absent_are_stopped, absent_are_not_paused };
    let (status, is_served) = settled_status(client)?;
    let stalls = awaiting_word(&status);
    if stalls.is_empty() {
        // A shard whose accepted loss waits for absent servers no longer counts as stalled.
        if !is_served && yes && absent_are_stopped {
            let shards = client.accept_loss(which)?;
            ensure!(
                !shards.is_empty(),
                "no shard is stalled and no accepted loss waits, so nothing was done. But some \
                 are not served: see `surefoot status`"
            );
            return report_resumed(&shards);
        }
        ensure!(
            is_served,
            "no shard is stalled, so nothing was done. But some are not served: see `surefoot \
             status`. A loss that was accepted earlier may wait for absent servers, or for those \
             whose IDs have started elsewhere. Bring them back, or stop them all and add --yes \
             --absent-are-stopped"
        );
        return say("No shard is stalled.");
    }
    say(&stalls.join("\n"))?;
    let mut by_outcome = BTreeMap::<_, Vec<_>>::new();
    for preview in client.preview_loss()? {
        by_outcome.entry(describe_loss(&preview)).or_default().push(preview.shard.0.to_string());
    }
    for (outcome, shards) in by_outcome {
        say(&format!("Shards {}: {outcome}", shards.join(" ")))?;
    }
    say(
        "That includes players who have left, or were sent a command or deleted, but were not yet \
         written to the player store: for some seconds, and for as long as it was away or not saving.",
    )?;
    if !yes {
        bail!("nothing was done: bring back any server that is absent, or add --yes to go on");
    }
    say(WAITING_FOR_LEASES)?;
    report_resumed(&client.accept_loss(which)?)
}

fn report_resumed(shards: &[ShardId]) -> Result<()> {
    say(&format!(
        "{} shards are served again, in a new era. Their players are told.",
        shards.len()
    ))?;
    say(ASK_ABOUT_COMMANDS)
}

pub fn accept_store_loss(client: &AdminClient, with_facts: bool, yes: bool) -> Result<()> {
    let StoreLoss { behind, unanswered, lacks_facts, facts_trouble } =
        client.preview_store_loss()?;
    let doubt = match lacks_facts {
        true => Some("The player store has lost changes of the world's facts.".into()),
        false => facts_trouble
            .map(|why| format!("The player store may lack changes of the world's facts: {why}.")),
    };
    if let Some(doubt) = &doubt {
        say(doubt)?;
        say(match with_facts {
            true => "The facts would go back to what it has now, and no merge would undo that.",
            false => {
                "The facts wait until you merge a later copy, or give them up with --facts --yes."
            }
        })?;
    }
    let list =
        |shards: &[ShardId]| shards.iter().map(|it| it.0.to_string()).collect::<Vec<_>>().join(" ");
    if !behind.is_empty() {
        say(&format!(
            "The player store has lost writes of shards {}, or has restarted since they lost the \
             replicas that could tell. If it is the latest copy, nothing more is lost.",
            list(&behind)
        ))?;
        say(
            "Their offline players would go back to what it has now, or start anew if it has nothing.",
        )?;
        say("Their online players would be logged out, and keep their progress.")?;
        say("That replaces their rows, even those of a history that was lost: keep a dump.")?;
    }
    ensure!(
        yes || (behind.is_empty() && doubt.is_none()),
        "nothing was done: take those writes from a later copy with `surefoot merge-store`, or \
         add --yes to go on"
    );
    if with_facts && doubt.is_some() {
        client.accept_loss_of_facts()?;
        say("The facts are served again.")?;
    }
    if !behind.is_empty() {
        let shards = client.accept_loss(AcceptLoss::Store)?.len();
        say(&format!(
            "{shards} shards use the store again, in a new era. Their players are told."
        ))?;
        say(ASK_ABOUT_COMMANDS)?;
    } else if unanswered.is_empty() && doubt.is_none() {
        say("The player store has every write since it was founded or last adopted.")?;
    }
    let unanswered = list(&unanswered);
    ensure!(
        unanswered.is_empty(),
        "no leader answered for shards {unanswered}: run this again later"
    );
    Ok(())
}

fn describe_loss(preview: &LossPreview) -> String {
    let mut text = match (preview.best_copy_on, preview.epochs_behind) {
        (None, _) => {
            "no server that answers has a copy, so EVERY PLAYER WHO WAS ONLINE, OR STILL IN MEMORY, \
             would go back to its last save in the player store, or start anew if there is none."
                .into()
        }
        (Some(ServerId(id)), 0) => format!(
            "the best copy is on server {id}, and dates from the last leader's term. \
             Whatever was saved after that server stopped following would be lost, unless it has \
             reached the player store."
        ),
        (Some(ServerId(id)), _) => format!(
            "the best copy is on server {id}, and dates from an earlier leader's term. \
             Progress under later leaders would be lost, unless it has reached the player store."
        ),
    };
    let absent = [
        (&preview.absent_replicas, "held them last, and likely hold more"),
        (&preview.absent_others, "may hold older copies"),
    ];
    for (servers, what) in absent.iter().filter(|(servers, _)| !servers.is_empty()) {
        let servers: Vec<_> = servers.iter().map(|server| server.0.to_string()).collect();
        text += &format!("\n  Absent servers that {what}: {}.", servers.join(", "));
    }
    text
}
