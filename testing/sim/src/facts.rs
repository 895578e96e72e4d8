//! A backend that keeps changing the world's facts, and servers that each hear of it a little later.

use std::sync::Arc;
use std::time::Duration;

use surefoot_game::{Playtest, WorldTime};
use surefoot_node::facts::{Fact, Facts};
use surefoot_node::map::{Peer, ServerId};

use crate::plan::Story;
use crate::server::Thread;
use crate::world::{Event, World};

/// Every server that runs has read a change by then.
const READ_WITHIN: Duration = Duration::from_millis(100);
const FIRST_READ_WITHIN: Duration = Duration::from_secs(4);
/// In ticks.
const DATED_AHEAD: u64 = 50;

/// What the store holds.
#[derive(Default)]
pub(crate) struct StoredFacts {
    list: Vec<Fact>,
    pub by_place: Arc<Facts>,
}

impl<G: Playtest> World<G> {
    /// Adds a fact, deletes one, or does both at once.
    pub fn change_facts(&mut self) {
        let Some(layout) = self.game.surroundings().filter(|it| it.slots > 0) else { return };
        let mut facts = Facts::clone(&self.facts.by_place);
        facts.position += 1;
        let revision = facts.position;
        if !self.facts.list.is_empty() && self.rng.chance(0.6) {
            let old = self.facts.list.remove(self.rng.within(0..self.facts.list.len()));
            facts.remove(&old);
            self.with_crowd(|_, it, now| {
                it.audit().fact_ended(old.revision, revision, now, now + READ_WITHIN)
            });
        }
        let date = WorldTime::from_unix_ms(self.unix_ms()) + DATED_AHEAD;
        if let Some((region, bytes)) = self.game.sample_fact(self.rng.number(), date)
            && facts.check_room(&region, layout.slots).is_ok()
        {
            let padded = std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
            let fact = Fact { revision, region, bytes: padded };
            facts.insert(fact.into());
            self.facts.list.push(fact);
            self.with_crowd(|_, crowd, now| {
                crowd.audit().fact_put(fact.revision, (region, &bytes), now + READ_WITHIN);
            });
        }
        self.facts.by_place = facts.into();
        for server in (0..self.servers.len() as u16).map(ServerId) {
            let delay = self.rng.within(Duration::ZERO..=READ_WITHIN);
            self.after(delay, Event::ReadFacts(server));
        }
        let delay = self.rng.any_scale_millis(20..=if self.plan.busy_facts { 100 } else { 4_000 });
        self.after(delay, Event::ChangeFacts);
    }

    /// After a stop of everything, the store's last change may wait for shard 0 to confirm it.
    pub fn give_first_facts(&mut self, me: Peer, thread: &mut Thread<G>) {
        let has_facts = self.game.surroundings().is_some_and(|it| it.slots > 0);
        if has_facts && self.plan.story == Story::Blackout && me.incarnation.0 > 1 {
            let delay = self.rng.within(Duration::ZERO..=FIRST_READ_WITHIN);
            thread.lacks_facts_until = self.now + delay;
            self.after(delay, Event::ReadFacts(me.worker.server));
        } else {
            thread.worker.set_facts(self.facts.by_place.clone());
        }
    }

    pub fn read_facts(&mut self, server: ServerId) {
        let (facts, now) = (self.facts.by_place.clone(), self.now);
        let threads = self.server(server).process.iter_mut().flat_map(|it| &mut it.threads);
        threads
            .filter(|it| it.lacks_facts_until <= now)
            .for_each(|thread| thread.worker.set_facts(facts.clone()));
    }
}
