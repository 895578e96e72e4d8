//! The commands `backup` and `restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, stderr};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use reqwest::StatusCode;
use surefoot_game::{Era, Identity, SessionId};
use surefoot_wire::ShardId;

use super::backup_file::{Backup, Contents, Reader, World, Writer};
use super::remote::settled_status;
use super::restore_facts::Plan;
use super::{backup_events, restore_players, say, show_progress};
use crate::api::{
    AcceptLoss, Commands, Fact, FailedImport, LostCommand, Page, PastCommand, Player, Restore,
    RestoreStart, UnreadEvents,
};
use crate::{AdminClient, AdminError};

/// Enough to hide the store's latency. More would only queue there, in front of logins.
const REQUESTS_AT_ONCE: usize = 16;
/// Keeps a request within the size that a server takes.
const COMMANDS_PER_IMPORT: usize = 16_384;
/// A player who has said goodbye is in the store, and so offline, within this.
const OFFLINE_WITHIN: Duration = Duration::from_secs(3);

/// The options of `restore`.
#[derive(Args, Clone, Copy)]
pub struct Choices {
    /// Go ahead although players are online. They keep their present states
    #[arg(long)]
    while_online: bool,
    /// Leave out facts for which there is no room, or which this version cannot read, and list them
    #[arg(long)]
    skip_unfit_facts: bool,
    /// Your word that the backup is of an earlier level or rules of this game, which the cluster has no record of
    #[arg(long)]
    earlier_world: bool,
    /// Also restore players whose states this version cannot take. Those that it cannot migrate will be quarantined
    #[arg(long)]
    quarantine: bool,
}

/// A shard, and the last of its players that has been written.
type Cursor = (ShardId, Option<u64>);

/// What a first reading of a backup finds.
#[derive(Default)]
struct Survey {
    players: usize,
    tombstones: usize,
    state_sizes: BTreeSet<usize>,
    highest_era: Era,
    facts: BTreeMap<String, Fact>,
    events: BTreeMap<ShardId, UnreadEvents>,
}

#[derive(Default)]
struct RestoreProgress {
    lines: usize,
    restored: usize,
    refused: BTreeSet<SessionId>,
    failed: Vec<FailedImport>,
}

impl RestoreProgress {
    /// Names everybody who was not restored, and says why.
    fn check_whole(mut self) -> Result<()> {
        let mut lines = Vec::new();
        for FailedImport { session, error } in self.failed {
            self.refused.remove(&session);
            lines.push(format!("player {session} was not restored: {error}"));
        }
        if !self.refused.is_empty() {
            let spared = Vec::from_iter(self.refused.iter().map(ToString::to_string)).join(" ");
            lines.push(format!(
                "these were online, deleted or restored meanwhile, and keep their states: {spared}"
            ));
        }
        ensure!(lines.is_empty(), "{}", lines.join("\n"));
        Ok(())
    }
}

pub fn backup(client: &AdminClient, file: &Path, skip_unreadable: bool) -> Result<()> {
    let status = client.status()?;
    let (writer, players) = (Writer::create(file, (&status).into())?, AtomicUsize::new(0));
    let (clients, deleted) = (client.one_for_each_server(), Mutex::new(BTreeSet::new()));
    let copy_page = |(shard, after): Cursor| -> Result<Option<Cursor>> {
        let page = client_for_this_thread(&clients)
            .export(shard, Page { after, skip_unreadable, deleted: true, bars: true })
            .with_context(|| format!("shard {}", shard.0))?;
        let Some(last) = page.last().map(|it| it.session.0) else { return Ok(None) };
        players.fetch_add(page.iter().filter(|it| !it.deleted).count(), Relaxed);
        deleted.lock().extend(page.iter().filter(|it| it.deleted).map(|it| it.session));
        writer.write(page)?;
        Ok(Some((shard, Some(last))))
    };
    // The shards take turns, so that any stretch of the file spreads a restore's work over many.
    let (mut cursors, threads) =
        (Vec::from_iter(status.shards.iter().map(|it| (it.id, None))), threads()?);
    while !cursors.is_empty() {
        let next =
            cursors.into_par_iter().with_max_len(1).map(copy_page).filter_map(Result::transpose);
        cursors = threads.install(|| next.collect::<Result<_>>())?;
        if stderr().is_terminal() {
            eprint!("{} players\r", players.load(Relaxed));
        }
    }
    writer.write_facts(client.facts().context("cannot read the facts")?)?;
    let deleted = deleted.into_inner();
    // They are read last, so that every event of the states above is here, or has been acknowledged.
    let copy_events = |shard: ShardId| -> Result<usize> {
        let mut unread = client_for_this_thread(&clients)
            .export_events(shard)
            .with_context(|| format!("cannot read the events of shard {}", shard.0))?;
        // Nothing of a deleted player but its tombstone may outlast the cluster.
        unread.dropped +=
            unread.events.extract_if(.., |it| deleted.contains(&it.session)).count() as u64;
        let count = unread.events.len();
        if count > 0 || unread.dropped > 0 {
            writer.write_events(shard, unread)?;
        }
        Ok(count)
    };
    let events: Result<usize> =
        threads.install(|| status.shards.par_iter().map(|it| copy_events(it.id)).sum());
    let events = match events {
        Err(why)
            if matches!(
                why.downcast_ref(),
                Some(AdminError::Refused(StatusCode::NOT_FOUND, _))
            ) =>
        {
            say(
                "Servers of release 0.7 export no events, so the backup has none. Have your backend read them.",
            )?;
            0
        }
        counted => counted?,
    };
    writer.finish()?;
    say(&format!("Wrote {} players to {}.", players.into_inner(), file.display()))?;
    match events {
        0 => Ok(()),
        _ => say(&format!("It also has {events} events that your backend has not acknowledged.")),
    }
}

pub fn restore(client: &AdminClient, file: &Path, choices: Choices) -> Result<()> {
    let Choices { while_online, skip_unfit_facts, earlier_world, quarantine } = choices;
    let cannot_restore = || format!("cannot restore {}", file.display());
    let (opened, threads) = (Backup::open(file).with_context(cannot_restore)?, threads()?);
    let (status, _) = settled_status(client)?;
    if let Some(stall) = surefoot_server::hub::stalls::headline(&status.shards, &status.servers) {
        bail!(stall);
    }
    let RestoreStart { moments, connected } = client.restore_start().context("nothing was done")?;
    // Without the flag, these have said goodbye already, or the restore is refused.
    let connected = BTreeSet::from_iter(connected.into_iter().filter(|_| while_online));
    refuse_while_online(client, while_online)?;
    let cluster = client.cluster()?;
    let (world, Survey { players, tombstones, state_sizes, highest_era, facts, events }) =
        threads.install(|| survey(&opened)).with_context(cannot_restore)?;
    let is_ours = |game: &Identity| Ok(earlier_world || has_had(client, &status.identity, game)?);
    world.check(&state_sizes, &status, is_ours).context("the backup does not match the cluster")?;
    let unfit = restore_players::try_all(client, &status, &opened, quarantine)
        .context("nothing was done")?;
    let plan = Plan::make(client, &facts).context("nothing was done")?;
    for (name, why) in &plan.left_out {
        say(&format!("Fact `{name}` cannot be put back: {why}."))?;
    }
    ensure!(
        plan.left_out.is_empty() || skip_unfit_facts,
        "nothing was done: {} facts cannot be put back. Move or delete any that are in their way, \
         or add --skip-unfit-facts to leave them as the cluster has them",
        plan.left_out.len()
    );
    refuse_while_online(client, while_online)?;

    // Each leader spares whoever has been online since, even if the next request is repeated.
    let restore = Restore { after: status.shards.iter().map(|shard| shard.era).max() };
    let after = highest_era.max(restore.after.unwrap_or_default());
    client.accept_loss(AcceptLoss::All { after }).context("cannot start a new era")?;
    // They go first, so that a backend has little time to put others in their way.
    if !facts.is_empty() {
        plan.carry_out(client)
            .context("not every fact was restored, and no player: run this again")?;
        say(&format!("Restored {} facts.", facts.len() - plan.left_out.len()))?;
    }
    // Like the facts, they go before the players, whose next events must not be read first.
    backup_events::restore(client, &cluster, after, events)
        .context("not every event was restored, and no player: run this again")?;
    let clients = client.one_for_each_server();
    let cut_short = || format!("not all of {} was restored: run this again", file.display());
    let (_, chunks) = Reader::open(&opened).with_context(cut_short)?;
    let progress = Mutex::new(RestoreProgress::default());
    threads.install(|| {
        chunks.par_bridge().try_for_each(|chunk| {
            let mut chunk = chunk.with_context(cut_short)?.parse()?.players;
            for spared in chunk.extract_if(.., |it| connected.contains(&it.session)) {
                let progress = &mut *progress.lock();
                progress.lines += 1;
                progress.refused.insert(spared.session);
            }
            for player in &mut chunk {
                let shard = cluster.shard_of(player.session);
                player.spared_since = moments.get(usize::from(shard.0)).copied();
                player.game_version.get_or_insert(world.version);
                player.quarantined |= unfit.contains(&player.session);
            }
            import(client_for_this_thread(&clients), &chunk, restore, &progress)?;
            show_progress(progress.lock().lines, players + tombstones, "players");
            anyhow::Ok(())
        })
    })?;
    let done = progress.into_inner();
    say(&format!("Restored {} of {players} players.", done.restored))?;
    say(
        "If your backend has sent commands since the backup, it can ask which were lost, at /v1/command-outcomes.",
    )?;
    done.check_whole()
}

fn refuse_while_online(client: &AdminClient, is_allowed: bool) -> Result<()> {
    let asked_at = Instant::now();
    while !is_allowed && let online @ 1.. = client.visitors()? {
        ensure!(
            asked_at.elapsed() < OFFLINE_WITHIN,
            "{online} players are online, and would not be restored: wait, or add --while-online"
        );
        std::thread::sleep(OFFLINE_WITHIN / 30);
    }
    Ok(())
}

/// Whether a cluster that runs the `present` game has had that `earlier` one. Of an earlier version,
/// which is migrated, it need only have had the world.
fn has_had(client: &AdminClient, present: &Identity, earlier: &Identity) -> Result<bool> {
    let matches = |it: &Identity| {
        it == earlier || (earlier.version < present.version && it.world == earlier.world)
    };
    let former = || client.former_games().context("cannot ask which worlds the cluster has had");
    Ok(matches(present) || former()?.iter().any(matches))
}

fn report_loss(LostCommand { session, command }: &LostCommand) -> Result<()> {
    let PastCommand { key_hash, tick, number } = command;
    let key = hex::encode(key_hash);
    say(&format!("Lost: command {number} of player {session}, from tick {tick}, key hash {key}."))
}

fn survey(file: &Backup) -> Result<(World, Survey)> {
    let ((world, chunks), survey) = (Reader::open(file)?, Mutex::new(Survey::default()));
    chunks.par_bridge().try_for_each(|chunk| {
        let Contents { players, facts, events } = chunk?.parse()?;
        let survey = &mut *survey.lock();
        survey.facts.extend(facts.into_iter().map(|it| (it.name.clone(), it)));
        for event in events.iter().flat_map(|it| &it.1.events) {
            survey.highest_era = survey.highest_era.max(event.tick.era());
        }
        survey.events.extend(events);
        for player in &players {
            survey.highest_era = survey.highest_era.max(player.tick.era());
            survey.state_sizes.extend((!player.deleted).then_some(player.state.len()));
            survey.players += usize::from(!player.deleted);
            survey.tombstones += usize::from(player.deleted);
        }
        anyhow::Ok(())
    })?;
    Ok((world, survey.into_inner()))
}

fn import(
    client: &AdminClient,
    players: &[Player],
    restore: Restore,
    progress: &Mutex<RestoreProgress>,
) -> Result<()> {
    let mut commands = 0;
    let fills_batch = |player: &Player| {
        commands += player.commands.as_ref().map_or(0, Commands::count);
        commands >= COMMANDS_PER_IMPORT && std::mem::take(&mut commands) > 0
    };
    for batch in players.split_inclusive(fills_batch) {
        let imported = client.import(batch, restore)?;
        imported.lost_commands.iter().try_for_each(report_loss)?;
        let progress = &mut *progress.lock();
        progress.lines += batch.len();
        progress.refused.extend(imported.refused);
        progress.failed.extend(imported.failed);
        let is_restored = |it: &&Player| !it.deleted && !progress.refused.contains(&it.session);
        progress.restored += batch.iter().filter(is_restored).count();
    }
    Ok(())
}

fn threads() -> Result<ThreadPool> {
    Ok(ThreadPoolBuilder::new().num_threads(REQUESTS_AT_ONCE).build()?)
}

/// The threads begin with different servers, since a server's API has only two threads of its own.
fn client_for_this_thread(clients: &[AdminClient]) -> &AdminClient {
    &clients[rayon::current_thread_index().unwrap_or(0) % clients.len()]
}
