//! Clusters that follow each other on one store, with one backend. Each but the last ends at a bad moment,
//! and an operator carries its unread events on, with commands that are repeated and come in any order.
//!
//! The rescue, the joins and the shards are the real ones. The store holds only the events, so the players
//! of each cluster begin anew, under the same IDs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surefoot_game::{Era, Loaded, Playtest, Time};
use surefoot_node::disk::Recovered;
use surefoot_node::events::Event;
use surefoot_node::kept_events::{KeptCounts, KeptEvents, RescuedEvents};
use surefoot_node::map::{Cluster, Proposal};
use surefoot_node::rescue::Rescue;
use surefoot_node::settings::Saved;
use surefoot_node::store::Assignment;
use surefoot_wire::ShardId;

use crate::Outcome;
use crate::fault::Fault;
use crate::game_events::GameEvents;
use crate::plan::{Fixed, Plan, Story};
use crate::rng::Rng;
use crate::store::Store;
use crate::world::World;

const CLUSTERS: usize = 3;

/// What is left of a cluster: what each server's disks hold.
struct Remains {
    cluster: Cluster,
    disks: Vec<Vec<Recovered>>,
}

type ByShard<T> = BTreeMap<ShardId, T>;

/// What outlasts a cluster.
#[derive(Default)]
struct Site {
    now: Time,
    era: Era,
    backend: GameEvents,
    store: ByShard<KeptEvents>,
    unrescued: Vec<Remains>,
    /// The events that the backend has yet to be given, and must be.
    owed: BTreeSet<Event>,
}

/// Its `game_events` counts only those that came from an earlier cluster.
pub(crate) fn run<G: Playtest>(game: &Loaded<G>, fixed: &Fixed, seed: u64) -> Outcome {
    let (mut rng, mut site, mut carried) = (Rng::new(seed), Site::default(), 0);
    // Cuts depose leaders, and leave every disk as it was.
    let faults = Some(vec![Fault::Split, Fault::Isolate, Fault::Pause]);
    let fixed = Fixed { story: Some(Story::Beyond), faults, ..fixed.clone() };
    let mut plan = Plan { other_rules: None, ..Plan::draw(&fixed, &mut rng) };
    plan.settings.saved = Saved::Disk;
    let shard_key = rng.bytes();
    for nth in 1.. {
        let outcome = Outcome::new(seed, &plan);
        let mut world = World::new(game.clone(), plan.clone(), rng.split(), outcome);
        world.cluster.shard_key = shard_key;
        world.store = Store::new(&world.cluster, rng.split());
        // An operator who starts a cluster too soon stops it before the backend has read from it.
        let is_too_soon = nth < CLUSTERS && rng.chance(0.3);
        let owed_before = site.owed.clone();
        if nth > 1 {
            site.adopt(&mut world);
            let handed = site.hand_over(&mut world, &mut rng, is_too_soon);
            handed.unwrap_or_else(|wrong| world.breach("W2", wrong));
        }
        carried += site.owed.difference(&owed_before).count() as u64;
        site.serve(&mut world, &mut rng, (nth == CLUSTERS, is_too_soon));
        if nth == CLUSTERS || world.outcome.breach.is_some() {
            return Outcome { game_events: carried, ..world.outcome };
        }
    }
    unreachable!("the last cluster ends the chain")
}

impl Site {
    fn adopt<G: Playtest>(&mut self, world: &mut World<G>) {
        world.now = self.now + Duration::from_secs(60);
        world.referee.fault_struck(world.now);
        self.era = self.era.next(world.unix_ms() / 1_000).expect("the calendar has room");
        let (to, shards) = (world.cluster.clone(), Vec::from_iter(world.coordinator.shards()));
        for &shard in &shards {
            let placement = world.coordinator.placement(shard).in_era(self.era);
            let expected = world.coordinator.version(shard);
            world.coordinator.write(Proposal { shard, expected, placement });
        }
        let assignment = Assignment { from: Some(to.id), to, shards, era: self.era, patches: 0 };
        world.store.contents.assign(&assignment).expect("it is this cluster's");
    }

    /// Runs `save-disks` and `merge-store`, unless they are put off, and has the shards take what the store keeps.
    fn hand_over<G: Playtest>(
        &mut self,
        world: &mut World<G>,
        rng: &mut Rng,
        is_put_off: bool,
    ) -> Result<(), String> {
        let remains = if is_put_off { Vec::new() } else { std::mem::take(&mut self.unrescued) };
        let (mut runs, mut unsaved, mut promised) = (Vec::new(), Vec::new(), BTreeSet::new());
        for old in &remains {
            let saved = old.rescue(&*world.game, &vec![true; old.disks.len()]);
            let is_saved = |it: &Event| saved.values().any(|shard| shard.events.contains(it));
            let (mut is_whole, mut others) = (false, Vec::new());
            for _ in 0..rng.within(1..=3) {
                let share = rng.one_of([1.0, 0.8, 0.4]);
                let given = Vec::from_iter(old.disks.iter().map(|_| rng.chance(share)));
                let run = old.rescue(&*world.game, &given);
                let missing = given.iter().filter(|it| !**it).count();
                for event in run.values().flat_map(|it| &it.events) {
                    if is_saved(event) {
                        promised.insert(event.clone());
                    } else if missing > 1 && !self.backend.has_had(event) {
                        return Err(format!("a rescue from {given:?} gives the unsaved {event:?}"));
                    } else {
                        // The rescue saves its step, unless another has a better replica.
                        others.push(event.clone());
                    }
                }
                is_whole |= missing == 0;
                runs.insert(rng.within(0..=runs.len()), (old.cluster.id, run));
            }
            if is_whole {
                unsaved.extend(others);
            } else {
                // The backend is told of the adoption's loss, and `save-disks` has been told of this one.
                self.owed.retain(|it| !is_saved(it));
            }
        }

        let mut counts = ByShard::<KeptCounts>::from_iter(
            self.store.iter().map(|(shard, it)| (*shard, it.counts())),
        );
        let mut later_copies = Vec::new();
        for (cluster, run) in runs {
            let standby = self.store.clone();
            for (shard, events) in run {
                let kept = self.store.entry(shard).or_default();
                kept.join(KeptEvents::of(cluster, events));
                counts.entry(shard).or_default().join(kept.counts());
            }
            if rng.chance(0.25) {
                later_copies.push(std::mem::replace(&mut self.store, standby));
            }
        }
        let lost = later_copies.extract_if(.., |_| rng.chance(0.4)).count();
        for (shard, kept) in later_copies.into_iter().flatten() {
            self.store.entry(shard).or_default().join(kept);
        }

        for (shard, counts) in counts {
            let carried = self.store.get(&shard).cloned().unwrap_or_default().into_carried(&counts);
            let is_ours = |it: &&Event| world.cluster.shard_of(it.session) == shard;
            let missing = promised.iter().filter(is_ours).filter(|it| !carried.events.contains(it));
            let missing = Vec::from_iter(missing);
            if !missing.is_empty() && (lost == 0 || carried.dropped == 0) {
                return Err(format!("{missing:?} are gone, and {} are dropped", carried.dropped));
            }
            if let Some(event) = carried.events.iter().find(|it| lost == 0 && unsaved.contains(it))
            {
                return Err(format!("{event:?} is kept, and the best replica lacks it"));
            }
            missing.into_iter().for_each(|it| _ = self.owed.remove(it));
            self.owed.extend(carried.events.iter().cloned());
            self.backend.awaited.insert(shard, (self.era, carried));
        }
        Ok(())
    }

    fn serve<G: Playtest>(
        &mut self,
        world: &mut World<G>,
        rng: &mut Rng,
        (is_last, is_unread): (bool, bool),
    ) {
        world.game_events = std::mem::take(&mut self.backend);
        world.game_events.is_away = is_unread;
        world.found();
        world.run_until(&|it| it.players.is_some());
        if self.era > Era(0) {
            world.with_crowd(|_, crowd, now| crowd.audit().accept_loss(now));
        }
        if is_last {
            world.run();
            let deadline = world.now + Duration::from_secs(60);
            let unread = |it: &World<G>| self.owed.iter().find(|e| !it.game_events.has_had(e));
            while unread(world).is_some() && world.now < deadline && world.outcome.breach.is_none()
            {
                world.poll_game_events();
                let next = world.now + Duration::from_millis(100);
                world.run_until(&|it| it.now >= next);
            }
            if let Some(event) = unread(world) {
                world.breach("W2", format!("a carried event was never given: {event:?}"));
            }
            return;
        }
        let lasts = rng.within(world.plan.trouble / 2..=world.plan.trouble);
        let (away_at, ends_at) =
            (world.now + rng.within(Duration::ZERO..=lasts), world.now + lasts);
        world.run_until(&|it| it.now >= away_at);
        world.game_events.is_away = true;
        world.run_until(&|it| it.now >= ends_at);

        self.backend = std::mem::take(&mut world.game_events);
        // The store forgets a shard's events once that has confirmed them.
        let awaited = self.backend.leave_cluster();
        self.store.retain(|shard, _| awaited.contains_key(shard));
        self.owed.retain(|it| !self.backend.has_had(it));
        let eras = world.coordinator.shards().map(|it| world.coordinator.placement(it).era);
        (self.now, self.era) = (world.now, eras.max().unwrap_or(self.era));
        let disks = world.servers.iter().map(|it| it.disks.iter().flat_map(|it| it.recovered()));
        let disks = disks.map(Vec::from_iter).collect();
        self.unrescued.push(Remains { cluster: world.cluster.clone(), disks });
    }
}

impl Remains {
    /// One run of `save-disks`, on the disks of the servers that are `given`.
    fn rescue<G: Playtest>(&self, game: &G, given: &[bool]) -> ByShard<RescuedEvents> {
        let mut rescue = Rescue::<G>::default();
        for held in self.disks.iter().zip(given).filter(|it| *it.1).flat_map(|it| it.0) {
            rescue.add(held, self.cluster.game.version).expect("no disk is damaged");
        }
        let missing = given.iter().filter(|it| !**it).count();
        let shards = rescue.finish(game, &self.cluster);
        shards.iter().map(|it| (it.shard, it.events(missing))).collect()
    }
}
