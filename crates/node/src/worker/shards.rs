//! Every shard of the cluster, and which of them a worker must look at.
//!
//! In a large fleet a worker has no part in nearly all shards, and in a small one most of its own
//! may be empty. Such a shard is *dormant*: passes and timers skip it. It wakes when it is borrowed
//! to be changed, when its alarm rings, and when the [`Surroundings`] change or a watched peer fails.
//!
//! A dormant shard does only what a slow one would, so no safety depends on waking it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Index, IndexMut};

use surefoot_game::{Game, Time};
use surefoot_wire::ShardId;

use super::shard_set::ShardSet;
use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::map::{Peer, Placement, ReplicaSet, Version};
use crate::shard::Shard;
use crate::shard::prefetch::Depth;
use crate::store::ListedRun;
use crate::time::interval::Interval;
use crate::tuning::INTERVAL;

pub(crate) struct Shards<G: Game> {
    me: Peer,
    /// By ID. Most hold only their placement.
    all: Vec<Shard<G>>,
    awake: ShardSet,
    /// The dormant shards that this worker leads.
    dormant_led: ShardSet,
    /// The replica sets of the dormant shards that it holds, by their members, and how many have each.
    dormant_sets: BTreeMap<Members, (ReplicaSet, u32)>,
    /// The peers that those watch, as of the last round of timers, and whether that is out of date.
    watched: BTreeSet<Peer>,
    have_sets_changed: bool,
    /// By ID: when a dormant shard next has work by the clock.
    alarms: Vec<Time>,
    alarm_timer: Interval,
    surroundings: Surroundings,
    era_sum: u64,
}

type Members = [Option<Peer>; 3];

/// All that a dormant shard depends on outside itself, but for the peers that it watches.
#[derive(Default, PartialEq, Eq)]
struct Surroundings {
    roster: u64,
    listed: ListedRun,
    is_halted: bool,
}

const NEVER: Time = Time(u64::MAX);

impl<G: Game> Shards<G> {
    /// They must not have been given a placement yet.
    pub fn new(me: Peer, all: Vec<Shard<G>>) -> Self {
        let mut awake = ShardSet::new(all.len());
        (0..all.len()).for_each(|at| awake.set(at, true));
        Shards {
            me,
            awake,
            dormant_led: ShardSet::new(all.len()),
            dormant_sets: BTreeMap::new(),
            watched: BTreeSet::new(),
            have_sets_changed: false,
            alarms: vec![NEVER; all.len()],
            alarm_timer: Interval::default(),
            surroundings: Surroundings::default(),
            era_sum: 0,
            all,
        }
    }

    /// Wakes the shard.
    #[inline]
    pub fn get_mut(&mut self, at: usize) -> Option<&mut Shard<G>> {
        if !self.awake.contains(at) {
            self.wake(at);
        }
        self.all.get_mut(at)
    }

    /// Wakes them all.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Shard<G>> {
        self.wake_all();
        self.all.iter_mut()
    }

    pub fn into_vec(self) -> Vec<Shard<G>> {
        self.all
    }

    pub fn awake(&self) -> impl Iterator<Item = &Shard<G>> {
        self.awake.iter().map(|at| &self.all[at])
    }

    #[inline]
    pub fn for_each_awake(&mut self, mut visit: impl FnMut(&mut Shard<G>)) {
        self.awake.iter().for_each(|at| visit(&mut self.all[at]));
    }

    /// Ends the pass of each that is awake, while the next ones are fetched from memory.
    pub fn end_pass(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        // Three cursors run ahead, by two shards for each depth.
        let [mut far, mut middle, mut near] = [6, 4, 2].map(|lead| self.awake.iter().skip(lead));
        for at in self.awake.iter() {
            far.next().inspect(|at| self.all[*at].prefetch_end_of_pass(Depth::Shard));
            middle.next().inspect(|at| self.all[*at].prefetch_end_of_pass(Depth::Parts));
            near.next().inspect(|at| self.all[*at].prefetch_end_of_pass(Depth::Buffers));
            self.all[at].end_pass(cx, out);
        }
    }

    pub fn dormant_led(&self) -> u16 {
        self.dormant_led.len() as u16
    }

    /// Every shard that this worker leads or is about to is among these.
    pub fn maybe_mine(&self) -> impl Iterator<Item = &Shard<G>> {
        self.awake().chain(self.dormant_led.iter().map(|at| &self.all[at]))
    }

    /// The replica sets that name this worker. Those with the same members may be given only once.
    pub fn own_replica_sets(&self) -> impl Iterator<Item = &ReplicaSet> {
        let awake = self.awake().filter_map(|shard| own_set(shard, self.me));
        awake.chain(self.dormant_sets.values().map(|(set, _)| set))
    }

    /// Whether this worker could stop without any shard noticing. Its map may be too old to name it.
    pub fn holds_nothing(&self, now: Time) -> bool {
        self.own_replica_sets().next().is_none()
            && !self.maybe_mine().any(|it| it.is_mine(now) || it.core.is_following())
    }

    /// The sum of the shards' eras, which rises with each of them.
    pub fn era_sum(&self) -> u64 {
        self.era_sum
    }

    /// Nothing else changes a shard's era.
    pub fn handle_placement(
        &mut self,
        cx: &mut Context<G>,
        shard: ShardId,
        (version, placement): (Version, Placement),
        out: &mut Outbox,
    ) {
        let at = usize::from(shard.0);
        if let Some(held) = self.all.get(at).map(|it| &it.core).filter(|it| it.version < version) {
            self.era_sum += u64::from(placement.era.0);
            self.era_sum -= u64::from(held.placement.era.0);
            self[at].handle_placement(cx, version, placement, out);
        }
    }

    /// Does what the dormant shards' timers would, and wakes those that have more to do.
    pub fn run_dormant_timers(&mut self, cx: &mut Context<G>) {
        let (now, me) = (cx.env.now, self.me);
        if std::mem::take(&mut self.have_sets_changed) {
            let sets = self.dormant_sets.values();
            self.watched = sets.flat_map(|(set, _)| set.watched_by(me)).collect();
        }
        self.watched.iter().for_each(|peer| cx.io.links.watch(now, *peer));
        let surroundings = Surroundings {
            roster: cx.view().roster(),
            listed: cx.vitals.store.listed,
            is_halted: cx.vitals.is_halted(),
        };
        if surroundings != self.surroundings
            || self.watched.iter().any(|peer| cx.io.links.is_down(now, *peer))
        {
            self.surroundings = surroundings;
            self.wake_all();
        }
        // Alarms that ring together ask the store together.
        if self.alarm_timer.fire(now, INTERVAL) {
            for at in 0..self.alarms.len() {
                if self.alarms[at] <= now {
                    self.wake(at);
                }
            }
        }
    }

    /// Makes dormant the shards that have nothing left to do. It must follow their timers and the end
    /// of their pass.
    pub fn lull(&mut self, cx: &Context<G>) {
        self.awake.retain(|at| {
            let shard = &self.all[at];
            if !shard.may_be_dormant(cx) {
                return true;
            }
            self.alarms[at] = shard.alarm().unwrap_or(NEVER);
            self.dormant_led.set(at, shard.is_leader());
            if let Some(set) = own_set(shard, self.me) {
                let entry = self.dormant_sets.entry(members(set));
                let (_, count) = entry.or_insert_with(|| (set.clone(), 0));
                self.have_sets_changed |= *count == 0;
                *count += 1;
            }
            false
        });
    }

    fn wake_all(&mut self) {
        (0..self.all.len()).for_each(|at| _ = self.get_mut(at));
    }

    #[cold]
    fn wake(&mut self, at: usize) {
        let Some(shard) = self.all.get(at) else { return };
        self.awake.set(at, true);
        self.dormant_led.set(at, false);
        self.alarms[at] = NEVER;
        if let Some(members) = own_set(shard, self.me).map(members) {
            let (_, count) = self.dormant_sets.get_mut(&members).expect("it slept with this set");
            *count -= 1;
            if *count == 0 {
                self.dormant_sets.remove(&members);
                self.have_sets_changed = true;
            }
        }
    }
}

fn own_set<G: Game>(shard: &Shard<G>, me: Peer) -> Option<&ReplicaSet> {
    shard.core.placement.active.as_ref().filter(|set| set.members().any(|it| it == me))
}

fn members(set: &ReplicaSet) -> Members {
    let mut members = set.members();
    std::array::from_fn(|_| members.next())
}

impl<G: Game> Deref for Shards<G> {
    type Target = [Shard<G>];

    #[inline]
    fn deref(&self) -> &[Shard<G>] {
        &self.all
    }
}

impl<G: Game> Index<usize> for Shards<G> {
    type Output = Shard<G>;

    #[inline]
    fn index(&self, at: usize) -> &Shard<G> {
        &self.all[at]
    }
}

/// Wakes the shard.
impl<G: Game> IndexMut<usize> for Shards<G> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut Shard<G> {
        self.get_mut(at).expect("the cluster has this shard")
    }
}
