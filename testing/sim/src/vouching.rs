//! The servers' roll calls, a coordinator that restarts or is restored, and the operator who vouches.
//!
//! A restore puts back only the placements. What the roll call makes of members and posts that go back
//! is left to the model check.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_coordinator::roll_call::{Doubt, Post, RollCall, in_new_era, remembers};
use surefoot_game::{Era, Playtest, Time};
use surefoot_node::RecoveredExt;
use surefoot_node::map::{Incarnation, Member, Placement, Proposal, ServerId, Version};
use surefoot_wire::{Epoch, ShardId};

use crate::build::Build;
use crate::coordinator::{News, Watch};
use crate::fault::{Act, Found};
use crate::plan::Story;
use crate::server::Server;
use crate::world::{Event, World};

/// A post that has not been seen to land is written again after this.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
/// How long every server must be up and in doubt before the operator believes it.
const OPERATOR_PATIENCE: Duration = Duration::from_millis(2_500);

/// One process's part in the roll call.
pub(crate) struct Caller {
    pub roll_call: RollCall,
    pub watch: Watch,
    posted: Option<(Time, Post)>,
}

/// What a machine remembers of the coordinator.
#[derive(Default)]
pub(crate) struct Seen {
    pub versions: BTreeMap<ShardId, Version>,
    /// The process that sealed this, and remembered all that came before it.
    pub sealed_by: Option<Incarnation>,
    /// It knew of a write that a restore has lost. Such a server cannot start on its disks.
    pub is_doomed: bool,
}

#[derive(Default)]
pub(crate) struct Vouching {
    nonces: u64,
    copy: Option<Vec<(Version, Placement)>>,
    patches_at_copy: u32,
    /// Whether a restore has lost a write since an operator last spoke.
    is_old: bool,
    in_doubt_since: Option<(Doubt, Time)>,
    /// Each shard's highest era before any restore.
    earlier_eras: BTreeMap<ShardId, Era>,
}

impl<G: Playtest> World<G> {
    /// For a process that has just registered.
    pub fn begin_roll_call(
        &mut self,
        id: ServerId,
        incarnation: Incarnation,
        before: Option<&Member>,
    ) -> Caller {
        let sealed_by = self.server(id).seen.sealed_by.take().unwrap_or(Incarnation(0));
        let remembers = remembers(incarnation, Some(sealed_by), before);
        let roll_call = RollCall::new(id, incarnation, remembers, self.next_nonce());
        let mut caller = Caller { roll_call, watch: Watch::default(), posted: None };
        self.coordinator.everything().for_each(|news| caller.hear(news));
        caller
    }

    /// What a server finds on its disks. One that would refuse to start on them is given new ones.
    pub fn disks_for_start(&mut self, id: ServerId, found: Found) -> Found {
        let (server, coordinator) = (&mut self.servers[usize::from(id.0)], &self.coordinator);
        let granted = |shard| coordinator.placement(shard).latest_claim().map(|it| it.epoch);
        let knows_better = coordinator.run > 0
            && (server.disks.iter().flat_map(|disk| disk.recovered()))
                .any(|it| it.last_epoch::<Build<G>>() > granted(it.shard).max(Some(Epoch(0))));
        let found = if server.seen.is_doomed || knows_better { Found::Empty } else { found };
        if matches!(found, Found::Empty | Found::Old) {
            server.seen = Seen::default();
        }
        found
    }

    fn next_nonce(&mut self) -> u64 {
        self.vouching.nonces += 1;
        self.vouching.nonces
    }

    fn caller(&self, id: ServerId) -> Option<&Caller> {
        Some(&self.servers[usize::from(id.0)].process.as_ref()?.caller)
    }

    /// Whether the server can reach the coordinator, and that is vouched for.
    pub fn can_use_coordinator(&self, id: ServerId) -> bool {
        self.reaches_coordinator(id) && self.caller(id).is_some_and(|it| it.roll_call.is_sure())
    }

    /// A server drops every proposal to such a coordinator, and an operator's go through a server.
    pub fn has_old_coordinator(&self) -> bool {
        let mut running = self.servers.iter().filter_map(|it| it.process.as_ref());
        self.vouching.is_old && !running.any(|it| it.caller.roll_call.is_sure())
    }

    /// Called in each pass of one of the server's workers.
    pub fn call_roll(&mut self, id: ServerId) {
        let (now, is_connected) = (self.now, self.reaches_coordinator(id));
        let process = self.servers[usize::from(id.0)].process.as_mut();
        let Some(process) = process.filter(|it| is_connected && it.watch_held_until <= now) else {
            return;
        };
        let caller = &mut process.caller;
        let mut has_news = false;
        while let Some(news) = caller.watch.poll(now, &mut self.rng) {
            caller.hear(news);
            has_news = true;
        }
        if !has_news && caller.roll_call.is_sure() && caller.posted.is_none() {
            return;
        }
        let post = caller.roll_call.poll(now);
        caller
            .posted
            .take_if(|(at, last)| Some(&*last) != post.as_ref() || now - *at > REPEAT_AFTER);
        if let (Some(post), None) = (post, &caller.posted) {
            caller.posted = Some((now, post.clone()));
            let delay = self.coordinator_delay();
            self.after(delay, Event::Post(self.coordinator.run, post));
        }
    }

    /// The server's connections to the coordinator have all ended, and it makes new ones.
    fn break_connection(&mut self, id: ServerId) {
        let (nonce, now) = (self.next_nonce(), self.now);
        let Some(process) = &mut self.servers[usize::from(id.0)].process else { return };
        process.caller.roll_call.handle_break(nonce);
        process.caller.posted = None;
        let workers = process.threads.iter_mut().map(|thread| &mut thread.watch);
        for watch in workers.chain([&mut process.caller.watch]) {
            *watch = Watch::default();
            self.coordinator.everything().for_each(|news| watch.push(now, news));
        }
    }

    pub fn restart_coordinator(&mut self) {
        self.coordinator.run += 1;
        (0..self.servers.len() as u16).for_each(|id| self.break_connection(ServerId(id)));
    }

    pub fn copy_coordinator(&mut self) {
        self.vouching.copy = Some(self.coordinator.placements.clone());
        self.vouching.patches_at_copy = self.coordinator.patches;
    }

    /// Every server that knows better is destroyed too, so that nobody is left to object.
    pub fn restore_coordinator(&mut self) {
        let Some(copy) = self.vouching.copy.take() else { return };
        let eras = self.coordinator.shards().map(|shard| (shard, self.highest_era(shard)));
        self.vouching.earlier_eras = eras.collect();
        if copy != self.coordinator.placements {
            self.vouching.is_old = true;
            self.store.forget_lost_history();
            // A patch has settled only the replicas that were named at the time. The new build cannot
            // read the logs of those that the copy names, so `surefoot resume` may refuse.
            if self.vouching.patches_at_copy != self.coordinator.patches {
                let latest = self.servers.iter().map(|it| it.last_incarnation);
                self.losses.put_back_through.extend((0..).map(ServerId).zip(latest));
            }
        }
        // The commands that begin an era wait until the shard's leader has entered it.
        for ((version, now), (shard, (_, then))) in
            self.coordinator.placements.iter().zip((0..).zip(&copy))
        {
            if let Some(set) = now.active.as_ref().filter(|_| now.era > then.era) {
                let leader = &mut self.servers[usize::from(set.leader.worker.server.0)];
                leader.seen.versions.insert(ShardId(shard), *version);
            }
        }
        for id in (0..self.servers.len() as u16).map(ServerId) {
            let server = self.server(id);
            let running = server.process.iter().flat_map(|it| &it.threads).map(|it| &it.seen);
            let is_lost = |(shard, version): (&ShardId, _)| version > &copy[usize::from(shard.0)].0;
            if running.chain([&server.seen.versions]).flatten().any(is_lost) {
                self.act(Act::Crash(id));
                self.server(id).seen = Seen { is_doomed: true, ..Seen::default() };
                let replaced_after = self.rng.any_scale_millis(16..=2_000);
                self.after(replaced_after, Event::Act(Act::Start(id, Found::Empty)));
            }
        }
        self.servers.iter_mut().for_each(Server::discard_backup);
        self.coordinator.placements = copy;
        self.restart_coordinator();
    }

    /// The highest era that `shard` has been granted, even if the coordinator has forgotten that.
    pub fn highest_era(&self, shard: ShardId) -> Era {
        let earlier = self.vouching.earlier_eras.get(&shard).copied().unwrap_or_default();
        earlier.max(self.coordinator.placement(shard).era)
    }

    /// The first server that is in doubt while none is sure.
    fn doubter(&self) -> Option<(ServerId, Doubt)> {
        let ids = (0..self.servers.len() as u16).map(ServerId);
        let doubts =
            ids.filter_map(|id| Some(self.caller(id)?.roll_call.doubt().map(|it| (id, it))));
        doubts.collect::<Option<Vec<_>>>()?.into_iter().next()
    }

    /// Called at each inspection. Returns whether the coordinator waits to be vouched for.
    pub fn mind_doubts(&mut self, in_trouble: bool) -> bool {
        let Some((_, doubt)) = self.doubter() else {
            self.vouching.in_doubt_since = None;
            return false;
        };
        let all_up = self.servers.iter().all(|server| server.process.is_some());
        let since = &mut self.vouching.in_doubt_since;
        since.take_if(|(before, _)| in_trouble || !all_up || *before != doubt);
        let waited = self.now - since.get_or_insert((doubt.clone(), self.now)).1;
        if waited > OPERATOR_PATIENCE {
            let may_need_word = matches!(self.plan.story, Story::Beyond | Story::Blackout);
            if !may_need_word || !doubt.absent.is_empty() || doubt.forgetful.is_empty() {
                self.breach("needless stall", doubt.to_string());
            }
            self.vouch_as_operator(self.vouching.is_old);
        }
        true
    }

    /// What `surefoot resume` and `surefoot accept-loss` do first.
    pub fn vouch_as_operator(&mut self, accepts_loss: bool) {
        let Some((id, doubt)) = self.doubter() else { return };
        self.log(format!("the operator vouches, with a loss: {accepts_loss}, since {doubt}"));
        self.vouching.is_old = false;
        self.outcome.vouchings += 1;
        self.referee.fault_struck(self.now);
        if accepts_loss {
            self.outcome.losses_accepted += 1;
            self.tell_players_of_loss();
        }
        // The calendar has passed the eras that were forgotten.
        let eras = self.coordinator.shards().map(|shard| self.highest_era(shard));
        let era = eras
            .max()
            .unwrap_or_default()
            .next(self.unix_ms() / 1_000)
            .expect("the calendar has room");
        for shard in self.coordinator.shards() {
            let (expected, before) =
                (self.coordinator.version(shard), self.coordinator.placement(shard));
            if let Some(placement) = in_new_era(before, era, accepts_loss) {
                // See `Coordinator::repeat_operators_word`.
                for expected in [expected, Version(expected.0 + 1)] {
                    self.write(Proposal { shard, expected, placement: placement.clone() });
                }
            }
        }
        let now = self.now;
        let process = self.server(id).process.as_mut().expect("it is in doubt");
        process.caller.roll_call.take_operators_word();
        // Any news makes it look for questions to answer.
        process.caller.watch.push(now, News::Barrier(now));
    }
}

impl Caller {
    fn hear(&mut self, news: News) {
        match news {
            News::Member(member) => self.roll_call.handle_member(&member),
            News::Post(post) => self.roll_call.handle_post(post),
            _ => {}
        }
    }
}
