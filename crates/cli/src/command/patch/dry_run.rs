//! The dry run: this build is tried on every online player and every row of the store, while play goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use surefoot_game::{Game, Loaded, SessionId};
use surefoot_node::admin::Player;
use surefoot_node::dry_run::SavedPlayer;
use surefoot_node::incident::{Cause, Incident};
use surefoot_node::map::Cluster;
use surefoot_node::store::{Op, Request, Row};
use surefoot_server::http::patch::RESIDENTS_PATH;
use surefoot_store::Port;
use surefoot_wire::ShardId;

use super::fleet::Fleet;
use crate::command::tester::Tester;
use crate::command::{show_progress, summary};

/// Each has a connection to the store, which logins need meanwhile.
const READERS: usize = 4;
const ROWS_PER_READ: usize = 4_096;
const STORE_ANSWERS_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Findings {
    by_version: BTreeMap<u32, u64>,
    lost_commands: usize,
    pub failures: Vec<Failure>,
}

pub struct Failure {
    pub incident: Incident,
    /// Whether a leader would find the same, and come to no harm by it.
    pub is_left_to_leader: bool,
}

/// A saved player and its version, or `None` in its place if it cannot be read.
type Found<G> = (SessionId, u32, Option<SavedPlayer<G>>);

pub fn run<G: Game>(game: &Loaded<G>, fleet: &Fleet, is_open: bool) -> Result<Findings> {
    surefoot_server::process::abort_on_panic();
    let running = fleet.record()?.cluster;
    let patched = Cluster { game: game.identity(), ..running.clone() };
    let (mut findings, mut tester) = (Findings::default(), Tester::start(game.shared())?);
    let online = try_residents(&mut findings, &mut tester, fleet, (&running, &patched));
    let online = online.context(match is_open {
        true => "cannot try the online players",
        false => "cannot try those who were online: patch back to the old build first",
    })?;
    let next_shard = AtomicU32::new(0);
    let read = || try_stored(game, fleet, &patched, &online, &next_shard);
    std::thread::scope(|scope| {
        for reader in [(); READERS].map(|()| scope.spawn(read)) {
            findings.merge(reader.join().expect("a panic ends the process")?);
        }
        findings.failures.sort_by_key(|it| it.incident.session);
        Ok(findings)
    })
}

/// Tries the players in the leaders' memory, whose rows may be old, and returns who they are.
fn try_residents<G: Game>(
    findings: &mut Findings,
    tester: &mut Tester<G>,
    fleet: &Fleet,
    (running, patched): (&Cluster, &Cluster),
) -> Result<BTreeSet<SessionId>> {
    let (client, mut tried) = (fleet.client()?, BTreeSet::new());
    for shard in (0..running.shards).map(ShardId) {
        let mut after = None;
        loop {
            fleet.check_not_stopped()?;
            let page: Vec<Player> = client.post(RESIDENTS_PATH, &(shard, after))?;
            let Some(last) = page.last() else { break };
            after = Some(last.session);
            tried.extend(page.iter().map(|it| it.session));
            let read = |it: &Player| {
                let version = it.earlier_version.unwrap_or(running.game.version);
                (it.session, version, SavedPlayer::resident(it, version, patched))
            };
            findings.try_all(tester, page.iter().map(read))?;
        }
    }
    Ok(tried)
}

/// Takes shards in turn with the other readers. An `online` player's row is about to be replaced.
fn try_stored<G: Game>(
    game: &Loaded<G>,
    fleet: &Fleet,
    patched: &Cluster,
    online: &BTreeSet<SessionId>,
    next_shard: &AtomicU32,
) -> Result<Findings> {
    let port = surefoot_store::Client::new(&fleet.config.store, fleet.secrets.for_store())?.port();
    let (mut findings, mut tester) = (Findings::default(), Tester::start(game.shared())?);
    let take = || u16::try_from(next_shard.fetch_add(1, Relaxed)).ok();
    while let Some(shard) = take().filter(|it| *it < patched.shards) {
        let mut after = None;
        loop {
            let rows = scan(fleet, &port, (patched.id, ShardId(shard)), after)?;
            let Some(last) = rows.last() else { break };
            after = Some(last.session);
            let offline = rows.iter().filter(|it| !online.contains(&it.session));
            let read = |it: &Row| (it.session, it.game_version, SavedPlayer::from_row(it, patched));
            findings.try_all(&mut tester, offline.map(read))?;
        }
        show_progress(usize::from(shard) + 1, patched.shards.into(), "shards");
    }
    Ok(findings)
}

fn scan(
    fleet: &Fleet,
    port: &Port,
    (cluster, shard): (u64, ShardId),
    after: Option<SessionId>,
) -> Result<Vec<Row>> {
    let began = Instant::now();
    loop {
        fleet.check_not_stopped()?;
        let listed =
            fleet.coordinator.read(|map| map.store_runs.last().copied().unwrap_or_default());
        let op = Op::Scan { after, limit: ROWS_PER_READ };
        port.submit(Request { op, ..Request::probe(cluster, shard, listed) });
        match port.wait().outcome {
            Ok(rows) => return Ok(rows),
            Err(why) if began.elapsed() > STORE_ANSWERS_WITHIN => {
                bail!("cannot read the player store ({why:?}): check `store.url`, and see `status`")
            }
            Err(_) => std::thread::sleep(Duration::from_millis(200)),
        }
    }
}

impl Findings {
    fn try_all<G: Game>(
        &mut self,
        tester: &mut Tester<G>,
        found: impl Iterator<Item = Found<G>>,
    ) -> Result<()> {
        let mut players = Vec::new();
        for (session, version, player) in found {
            if player.as_ref().is_some_and(SavedPlayer::has_nothing_to_try) {
                continue;
            }
            *self.by_version.entry(version).or_default() += 1;
            if player.is_none() {
                let incident = Incident::refusal(session, "its saved bytes cannot be read");
                self.failures.push(Failure { incident, is_left_to_leader: true });
            }
            players.extend(player);
        }
        let migrates = Vec::from_iter(players.iter().map(SavedPlayer::needs_migration));
        for (outcome, migrates) in tester.try_all(players)?.into_iter().zip(migrates) {
            match outcome {
                Ok(lost_commands) => self.lost_commands += lost_commands,
                Err(incident) => {
                    let is_left_to_leader =
                        migrates && !matches!(incident.cause, Cause::Loop | Cause::Crash);
                    self.failures.push(Failure { incident: *incident, is_left_to_leader });
                }
            }
        }
        Ok(())
    }

    fn merge(&mut self, other: Findings) {
        for (version, count) in other.by_version {
            *self.by_version.entry(version).or_default() += count;
        }
        self.lost_commands += other.lost_commands;
        self.failures.extend(other.failures);
    }

    pub fn describe(&self) -> String {
        let mut lines = vec![format!("Players tried: {}.", summary::by_version(&self.by_version))];
        if self.lost_commands > 0 {
            lines.push(format!("{} pending commands would be listed as lost.", self.lost_commands));
        }
        lines.extend(self.failures.iter().map(|Failure { incident, .. }| {
            let cause = format!("{:?}", incident.cause).to_lowercase();
            format!("Player {} fails ({cause}): {}", incident.session, incident.message)
        }));
        lines.join("\n")
    }
}
