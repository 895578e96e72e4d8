//! An operator who accepts losses without waiting for absent servers, and restores backups. And
//! players who are never online, whom nothing but such an act may take away or bring back.

use std::collections::BTreeMap;
use std::ops::Range;

use surefoot_game::{Era, MAX_COMMAND_BYTES, Playtest, SessionId, Time};
use surefoot_node::admin::{Failure, Player, Request, RequestId, Response};
use surefoot_node::map::{Incarnation, Peer, Placement, Proposal, ReplicaSet, ServerId, WorkerId};
use surefoot_node::outbox::Outbox;
use surefoot_wire::ShardId;

use crate::fault::Fault;
use crate::plan::Story;
use crate::server::Server;
use crate::world::World;

/// The crowd has none of these. They all fit in one page of an export.
pub(crate) const OFFLINE_IDS: Range<u64> = 0x0ff1 << 48..(0x0ff1 << 48) + 100;

#[derive(Default)]
pub(crate) struct Losses {
    /// The last incarnation of each server that ended without a seal.
    pub unsealed_through: BTreeMap<ServerId, Incarnation>,
    /// The last incarnation of each server whose disks were then replaced by old copies.
    pub put_back_through: BTreeMap<ServerId, Incarnation>,
    created: u64,
    /// The reads, exports, creations, deletions and imports that are under way, and when each was sent.
    asked: BTreeMap<RequestId, (Time, Request)>,
    /// The offline players whose creation has been confirmed, and when.
    offline: BTreeMap<SessionId, Time>,
    /// Whether each of those exists in an era, as the first export in that era showed.
    exists: BTreeMap<(SessionId, Era), bool>,
    /// Each player as it was first exported.
    backup: BTreeMap<SessionId, Player>,
    /// Imports bring players back, and may be repeated until the faults end.
    pub restored: bool,
    /// The leaders that were cut off when their shards' loss was accepted, and the new eras.
    old_leaders: BTreeMap<ShardId, (WorkerId, Era)>,
    /// Each server's latest incarnation when an operator last began an era of the shard.
    witnesses: BTreeMap<ShardId, BTreeMap<ServerId, Incarnation>>,
    /// The era that had begun when each question to one of those was asked.
    eras_asked: BTreeMap<RequestId, Era>,
}

/// A command is the cheapest way to make a player that has never played. It is never applied.
pub(crate) fn creation_of(session: SessionId) -> Request {
    Request::Command { session, key: session.0.into(), bytes: [0; MAX_COMMAND_BYTES] }
}

fn covers(through: &BTreeMap<ServerId, Incarnation>, member: Peer) -> bool {
    through.get(&member.worker.server) >= Some(&member.incarnation)
}

impl Losses {
    pub fn note_request(&mut self, id: RequestId, now: Time, request: &Request) {
        use Request::*;
        if matches!(
            request,
            Read { .. }
                | Export { .. }
                | Command { .. }
                | Import { .. }
                | Delete { .. }
                | CarryEvents { .. }
        ) {
            self.asked.insert(id, (now, request.clone()));
        }
    }
}

impl<G: Playtest> World<G> {
    /// Gives up on each shard that has lost its leader and a follower, though they may come back.
    pub fn accept_losses(&mut self) {
        let is_stalled = |shard: &ShardId| {
            let active = self.coordinator.placement(*shard).active.as_ref();
            active.is_some_and(|set| !set.is_covered_by(|it| self.is_running(it)))
        };
        let shards = self.coordinator.shards().filter(is_stalled).collect();
        self.begin_eras(shards, Self::with_loss_accepted);
    }

    /// Gives up on each shard whose leader is on the island with a follower, without stopping them.
    pub fn accept_loss_of(&mut self, island: &[ServerId]) {
        for shard in self.coordinator.shards() {
            let active = self.coordinator.placement(shard).active.clone();
            let Some(ReplicaSet { leader, followers, .. }) = active else { continue };
            if island.contains(&leader.worker.server)
                && followers.iter().any(|it| island.contains(&it.worker.server))
            {
                self.begin_eras(vec![shard], Self::with_loss_accepted);
                let era = self.coordinator.placement(shard).era;
                self.losses.old_leaders.insert(shard, (leader.worker, era));
            }
        }
    }

    /// Called at each inspection. Once a new era has another leader, the old one must confirm nothing.
    pub fn ask_old_leaders(&mut self) {
        for (shard, (worker, era)) in self.losses.old_leaders.clone() {
            let Placement { active, loss_accepted, .. } = self.coordinator.placement(shard);
            if !loss_accepted && active.as_ref().is_some_and(|it| it.leader.worker != worker) {
                // A glance waits for no renewal, so it shows whether the lease itself has ended.
                let region = [(); 3].map(|()| i64::MIN..=i64::MAX);
                for request in [Request::Era { shard }, Request::Glance { shard, region }] {
                    let id = self.ask_worker(worker, request, None);
                    self.losses.eras_asked.insert(id, era);
                }
            }
        }
    }

    pub fn judge_era(&mut self, id: RequestId, response: &Response) {
        let shown = match response {
            Response::Era(era) => Some(*era),
            Response::Positions(seen) => seen.iter().map(|(_, tick, _)| tick.era()).max(),
            _ => None,
        };
        if let (Some(begun), Some(era)) = (self.losses.eras_asked.remove(&id), shown)
            && era < begun
        {
            self.breach(
                "S1",
                format!("a leader answered in era {}, after {} began", era.0, begun.0),
            );
        }
    }

    pub fn accept_every_loss(&mut self) {
        self.begin_eras(self.coordinator.shards().collect(), Self::with_loss_accepted);
    }

    pub fn restore(&mut self) {
        if self.has_old_coordinator() {
            return;
        }
        let shards = Vec::from_iter(self.coordinator.shards());
        let era_of = |&shard: &ShardId| (shard, self.coordinator.placement(shard).era);
        let eras = BTreeMap::from_iter(shards.iter().map(era_of));
        self.begin_eras(shards, |world, placement| {
            placement
                .in_era(placement.era.next(world.unix_ms() / 1_000).expect("the calendar has room"))
        });
        self.losses.restored = true;
        for (&shard, era) in &eras {
            let next = era.next(self.unix_ms() / 1_000).expect("the calendar has room");
            self.restore_game_events(shard, next);
        }
        for Player { session, tick, state, commands, .. } in
            self.losses.backup.clone().into_values()
        {
            self.outcome.players_restored += 1;
            let commands = commands.unwrap_or_default();
            self.tell_players_of_import(session, &state, &commands);
            let shard = self.cluster.shard_of(session);
            let after = eras.get(&shard).copied();
            self.ask(
                shard,
                Request::Import {
                    session,
                    tick,
                    state,
                    commands: commands.into(),
                    after,
                    since: None,
                    may_migrate: true,
                    quarantined: false,
                    oldest_token_unix_ms: 0,
                    earlier_version: None,
                },
                None,
            );
        }
    }

    /// Whether the replica set has lost nothing and sealed all that ended, or has lost only one
    /// member beside others that never stopped. With three voters it may lose two.
    pub fn proof_exists(&self, set: &ReplicaSet) -> bool {
        let is_sealed = |it| self.has_kept_all(it) && !covers(&self.losses.unsealed_through, it);
        let may_lose = if set.voters().count() == 3 { 2 } else { 1 };
        set.members().all(is_sealed)
            || set.members().filter(|it| !self.is_running(*it)).count() <= may_lose
    }

    /// Whether an operator can truly say that the disks are the latest, and they have no gaps.
    pub fn may_resume(&mut self, shard: ShardId, set: &ReplicaSet) -> bool {
        let mut stragglers = set.followers.clone();
        stragglers.retain(|it| self.ended_as_straggler(shard, set, *it));
        set.is_covered_by(|it| self.has_kept_all(it) && !stragglers.contains(&it))
            && !set.members().any(|it| covers(&self.losses.put_back_through, it))
    }

    /// Whether a follower's process ended before it had the set's epoch. Its disk cannot be told from an
    /// old one, so `resume` refuses it. Only a leader that wants three followers names such a one.
    fn ended_as_straggler(&mut self, shard: ShardId, set: &ReplicaSet, follower: Peer) -> bool {
        if self.plan.settings.followers < 3 || self.is_running(follower) {
            return false;
        }
        let (now, mut out) = (self.now, Outbox::default());
        let Server { clock, process: Some(process), .. } = self.server(follower.worker.server)
        else {
            return false;
        };
        let worker = &mut process.threads[usize::from(follower.worker.index)].worker;
        worker.handle_request(
            clock.read(now),
            RequestId(0),
            Request::LogPosition { shard },
            &mut out,
        );
        out.responses.iter().any(|(_, response)| {
            matches!(response, Response::LogPosition(at) if at.is_none_or(|(epoch, _)| epoch < set.epoch))
        })
    }

    fn has_kept_all(&self, member: Peer) -> bool {
        self.servers[usize::from(member.worker.server.0)].lossy_through < member.incarnation
    }

    pub fn with_loss_accepted(&self, placement: &Placement) -> Placement {
        placement
            .with_loss_accepted(self.unix_ms() / 1_000, self.may_be_unaware(placement))
            .expect("the calendar has room")
    }

    /// A server gives no operator's word, and begins an era only as it takes a shard over.
    pub fn judge_proposal(&mut self, Proposal { shard, expected, placement: after }: &Proposal) {
        let before = self.coordinator.placement(*shard);
        let is_word = after.last_loss != before.last_loss
            || (after.loss_accepted && !before.loss_accepted)
            || (after.era > before.era && after.active == before.active);
        if is_word && *expected == self.coordinator.version(*shard) {
            self.breach("S1", format!("a server of shard {} spoke as an operator", shard.0));
        }
    }

    /// Judges the eras of a write that has just landed, and tells the checker which are no loss.
    pub fn judge_change_of_era(&mut self, shard: ShardId, before: &Placement) {
        let after = self.coordinator.placement(shard).clone();
        let is_by_server = after.active != before.active;
        let has_restarted =
            before.active.iter().flat_map(ReplicaSet::members).any(|it| !self.is_running(it));
        if !is_by_server && after.era > before.era {
            let latest = self.servers.iter().map(|it| it.last_incarnation);
            self.losses.witnesses.insert(shard, (0..).map(ServerId).zip(latest).collect());
        }
        // A process that started after an operator's word cannot tell that its era is still unused.
        let witnesses = self.losses.witnesses.get(&shard).filter(|_| before.loss_accepted);
        let missed_word =
            witnesses.zip(after.active.as_ref()).is_some_and(|(saw, set)| !covers(saw, set.leader));
        if is_by_server && after.last_loss != before.last_loss {
            self.breach("S1", format!("a server of shard {} changed its last loss", shard.0));
        } else if is_by_server && after.era > before.era {
            self.outcome.starts_from_seals += 1;
            // The coordinator may be a copy from between `adopt-store` and the first start.
            let is_adopted =
                before.active.is_none() && before.last_loss > Era(0) && !before.loss_accepted;
            if self.plan.story == Story::Within || !(has_restarted || missed_word || is_adopted) {
                self.breach("needless era", format!("a server of shard {} began one", shard.0));
            }
        }
        let last_loss = |it| (it, self.coordinator.placement(it).last_loss);
        let lost = self.coordinator.shards().map(last_loss).filter(|it| it.1 > Era(0)).collect();
        if let Some(players) = self.players.as_mut().filter(|_| after.era > before.era) {
            players.crowd.audit().confine_losses(&self.cluster, lost);
            if after.last_loss < after.era {
                players.crowd.audit().expect_restarts();
            }
        }
    }

    /// The operator vouches only for a leader that has really stopped. Otherwise it goes by the
    /// status of some server, and writes even where the real command would refuse: safety must rest
    /// on the takeover's own wait.
    pub fn may_be_unaware(&self, placement: &Placement) -> u32 {
        let leader =
            placement.active.as_ref().map(|it| it.leader).filter(|it| self.is_running(*it));
        leader.map_or(Placement::ABSENT_ARE_STOPPED, |_| {
            self.any_status().and_then(|it| it.too_few_for_any_lease(placement)).unwrap_or(1)
        })
    }

    fn begin_eras(&mut self, shards: Vec<ShardId>, change: fn(&Self, &Placement) -> Placement) {
        self.tell_players_of_loss();
        for shard in shards {
            let placement = change(self, self.coordinator.placement(shard));
            self.outcome.losses_accepted += 1;
            self.write(Proposal { shard, expected: self.coordinator.version(shard), placement });
        }
    }

    /// Called at each inspection.
    pub fn tend_offline_players(&mut self) {
        if !self.plan.faults.iter().any(|it| matches!(it, Fault::Disaster | Fault::Restore)) {
            return;
        }
        let session = SessionId(OFFLINE_IDS.start + self.losses.created);
        if self.now < self.nemesis.ends_at && OFFLINE_IDS.contains(&session.0) {
            self.losses.created += 1;
            self.ask(self.cluster.shard_of(session), creation_of(session), None);
        }
        let shard = ShardId(self.rng.within(0..self.plan.shards));
        self.ask(shard, Request::Export { shard, after: None }, None);
    }

    pub fn judge_offline_players(&mut self, id: RequestId, response: &Response) {
        let Some((asked_at, request)) = self.losses.asked.remove(&id) else { return };
        self.judge_dormant_players(&request, response);
        self.judge_deletions(asked_at, &request, response);
        match (request, response) {
            (Request::Command { session, .. }, Response::Commanded(..))
                if OFFLINE_IDS.contains(&session.0) =>
            {
                self.losses.offline.entry(session).or_insert(self.now);
            }
            (
                request @ (Request::Import { .. } | Request::CarryEvents { .. }),
                Response::Failed(Failure::Busy | Failure::NotLeader),
            ) if self.now < self.nemesis.ends_at => {
                self.ask(request.shard(&self.cluster), request, None);
            }
            (Request::CarryEvents { shard, era, .. }, Response::LeftOut(0)) => {
                self.note_game_events_carried(shard, era)
            }
            (Request::Export { shard, after: None }, Response::Players(players)) => {
                for player in players {
                    self.losses.backup.entry(player.session).or_insert_with(|| player.clone());
                }
                self.judge_export(shard, asked_at, players);
            }
            _ => {}
        }
    }

    /// Within one era, every export must agree on who exists, whichever server gives it.
    fn judge_export(&mut self, shard: ShardId, asked_at: Time, players: &[Player]) {
        let Some(era) = players.first().map(|player| player.tick.era()) else { return };
        let offline = self.losses.offline.clone().into_iter();
        // A page ends early before a player whose steps could not be replayed.
        let last = players.last().map(|player| player.session);
        let struck = self.other_rules.iter().flat_map(|(_, it)| it.struck.lock());
        let is_next = |it: &SessionId| Some(*it) > last && self.cluster.shard_of(*it) == shard;
        let end = struck.flat_map(|struck| struck.iter().copied().find(is_next)).next();
        let is_on_page = |session| end.is_none_or(|end| session < end);
        for (session, _) in offline.filter(|&(it, made_at)| made_at < asked_at && is_on_page(it)) {
            let exists = players.iter().any(|player| player.session == session);
            let may_be_restored = self.losses.restored && self.losses.backup.contains_key(&session);
            if !may_be_restored
                && self.cluster.shard_of(session) == shard
                && *self.losses.exists.entry((session, era)).or_insert(exists) != exists
            {
                let change = if exists { "has come back from an old copy" } else { "is gone" };
                self.breach("S1", format!("offline player {session} {change}, in era {}", era.0));
            }
        }
    }
}
