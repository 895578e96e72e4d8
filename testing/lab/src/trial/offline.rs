//! `--offline-players`: puts them into the world before a trial, as a restore would, and reads
//! every one back after it.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Error, Result, ensure};
use surefoot_check::{Promise, Violation};
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Era, Loaded, Playtest, SessionId, Tick};
use surefoot_load::scenario::{Action, Scenario};
use surefoot_load::{OfflinePlayers, Tally};
use surefoot_node::map::Cluster;
use surefoot_server::AdminClient;
use surefoot_server::api::{AcceptLoss, ClusterStatus, Player, Restore};
use surefoot_server::config::read_world;

use crate::wait;

const PLAYERS_PER_REQUEST: u64 = 1_024;
/// More would overload the followers, and leave them in need of whole copies.
const THREADS: usize = 4;

/// The offline players of one trial.
pub struct Offline<G> {
    players: OfflinePlayers,
    game: Loaded<G>,
    cluster: Cluster,
    /// The tick at which each shard's players were left.
    ticks: Vec<Tick>,
}

impl<G: Playtest> Offline<G> {
    /// Imports the players, for which the cluster must first move to a new era.
    pub fn import(
        players: OfflinePlayers,
        world: Option<&Path>,
        admin: &AdminClient,
    ) -> Result<Self> {
        admin.accept_loss(AcceptLoss::All { after: Era(0) }).context("cannot start a new era")?;
        let (cluster, ClusterStatus { shards, .. }) = (admin.cluster()?, admin.status()?);
        let ticks = shards.iter().map(|shard| OfflinePlayers::tick(shard.era)).collect();
        let game = Loaded::load(cluster.world_seed, &read_world(world)?).map_err(Error::msg)?;
        let offline = Offline { players, game, cluster, ticks };
        offline
            .in_batches(|sessions, _| {
                let batch: Vec<_> =
                    sessions.iter().map(|&session| offline.as_left(session)).collect();
                let refused = admin.import(&batch, Restore::default())?.refused;
                ensure!(refused.is_empty(), "{} were refused", refused.len());
                Ok(())
            })
            .context("cannot import the offline players")?;
        Ok(offline)
    }

    /// Reads back those that the crowd has not, and adds the outcome to `tally`.
    pub fn read_back(&self, admin: &AdminClient, scenario: &Scenario, tally: &mut Tally) {
        let loss = scenario.faults.iter().any(|it| it.action == Action::AcceptLoss);
        let new_era = loss || scenario.may_restart();
        let (logged_in, unread) = (&tally.offline_logins, AtomicU64::new(0));
        let counts = self.in_batches(|sessions, count| {
            let stayed = sessions.iter().copied().filter(|it| !logged_in.contains(&it.0));
            let stayed: Vec<_> = stayed.collect();
            // A read of a stalled shard takes 10 s to fail, so the first failure ends the reading.
            let answer = (unread.load(Relaxed) == 0).then(|| admin.players(&stayed).ok());
            let Some(found) = answer.flatten() else {
                unread.fetch_add(stayed.len() as u64, Relaxed);
                return Ok(());
            };
            let mut found = found.iter().peekable();
            for session in stayed {
                let player = found.next_if(|player| player.session == session);
                count.offline_read_back += 1;
                self.judge(session, player, (loss, new_era)).inspect(|it| count.violated(it));
            }
            Ok(())
        });
        counts.iter().flatten().for_each(|count| tally.merge(count));
        tally.offline_players = self.players.0.into();
    }

    /// Nobody has played or commanded this player, so only an accepted loss can have touched it.
    /// Any new era moves its tick.
    fn judge(
        &self,
        id: SessionId,
        found: Option<&Player>,
        (loss, new_era): (bool, bool),
    ) -> Option<Violation> {
        let left = self.as_left(id);
        let (promise, detail) = match found {
            None if loss => return None,
            None => (Promise::S1, "the offline player is gone"),
            Some(it) if it.tick < left.tick => (Promise::S1, "the offline player has gone back"),
            Some(it)
                if it.tick > left.tick && !(new_era && it.tick == it.tick.era().first_tick()) =>
            {
                (Promise::S6, "the offline player has made steps")
            }
            Some(it) if it.state != left.state => (Promise::S4, "the offline player has changed"),
            Some(_) => return None,
        };
        Some(Violation { promise, session: Some(id), tick: Some(left.tick), detail: detail.into() })
    }

    fn as_left(&self, session: SessionId) -> Player {
        let tick = self.ticks[usize::from(self.cluster.shard_of(session).0)];
        let state = bytes_of(&OfflinePlayers::state::<G>(&self.game, session)).to_vec();
        Player {
            game_version: None,
            barred_before_unix_ms: None,
            oldest_token_unix_ms: None,
            spared_since: None,
            session,
            tick,
            fillers: 0,
            online: false,
            quarantined: false,
            deleted: false,
            strikes: 0,
            state,
            view: None,
            commands: None,
        }
    }

    /// Gives all the IDs to `work`, a request's worth at a time, on threads with a tally each.
    pub fn in_batches(
        &self,
        work: impl Fn(&[SessionId], &mut Tally) -> Result<()> + Sync,
    ) -> Result<Vec<Tally>> {
        let ids = self.players.ids();
        let next = AtomicU64::new(ids.start);
        let run = || {
            let mut count = Tally::default();
            loop {
                wait::go_on()?;
                let first = next.fetch_add(PLAYERS_PER_REQUEST, Relaxed);
                if first >= ids.end {
                    return Ok(count);
                }
                let batch = first..ids.end.min(first + PLAYERS_PER_REQUEST);
                work(&batch.map(SessionId).collect::<Vec<_>>(), &mut count)?;
            }
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(run)).collect();
            threads.into_iter().map(|it| it.join().ok().context("a thread failed")?).collect()
        })
    }
}
