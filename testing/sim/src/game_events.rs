//! A backend that reads the events of players' steps, and the judging of what it is given.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use surefoot_check::{EventLedger, Violation};
use surefoot_game::{Era, Playtest, SessionId, Tick, Time};
use surefoot_node::admin::Request;
use surefoot_node::events::{CarriedEvents, Event, EventCursor, EventPage};
use surefoot_wire::ShardId;

use crate::world::World;

const PAGE_EVENTS: usize = 4;
/// The share of pages after which the backend crashes, and forgets that it has had them.
const FORGOTTEN: f64 = 0.2;

#[derive(Default)]
pub(crate) struct GameEvents {
    ledger: EventLedger,
    cursors: BTreeMap<ShardId, EventCursor>,
    told_of_gaps: BTreeSet<ShardId>,
    /// When each shard first confirmed that it has the backup's events, in the era of a restore.
    carried: BTreeMap<(ShardId, Era), Time>,
    /// What each shard has yet to take from an earlier cluster, with the adoption's era. It shows no event until then.
    pub awaited: BTreeMap<ShardId, (Era, CarriedEvents)>,
    adopted_in: Era,
    /// Whether the backend reads nothing.
    pub is_away: bool,
    /// Whether the rules have reset a state's events. A state then no longer says how many led to it.
    pub are_reset: Arc<AtomicBool>,
}

impl GameEvents {
    pub fn has_had(&self, event: &Event) -> bool {
        self.ledger.check_given(event).is_ok()
    }

    /// Keeps only the ledger. Gives what the shards had yet to take.
    pub fn leave_cluster(&mut self) -> BTreeMap<ShardId, (Era, CarriedEvents)> {
        let GameEvents { ledger, awaited, .. } = std::mem::take(self);
        self.ledger = ledger;
        awaited
    }
}

/// What a backup holds for a shard: more than a page, of a player who is no other shard's or restore's.
fn events_in_backup(shard: ShardId, era: Era) -> Vec<Event> {
    let session = SessionId(!(u64::from(era.0) << 16 | u64::from(shard.0)));
    let event = |tick| Event::blank(session, Tick(tick), 0);
    (0..=PAGE_EVENTS as u64).map(event).collect()
}

impl<G: Playtest> World<G> {
    /// A restore is about to begin `era` in this shard.
    pub fn restore_game_events(&mut self, shard: ShardId, era: Era) {
        if self.game.events().is_some() {
            let (mut events, may_be_late) = (events_in_backup(shard, era), self.rng.chance(0.5));
            // Such a backup also has an event of each real player, from before any that it has had here.
            let players = self
                .backend
                .newest
                .keys()
                .filter(|it| may_be_late && self.cluster.shard_of(**it) == shard);
            events.extend(players.map(|it| Event::blank(*it, Tick(0), 0)));
            let carried = CarriedEvents { events, dropped: 0 }.into();
            self.ask(shard, Request::CarryEvents { shard, era, carried, may_be_late }, None);
        }
    }

    pub fn note_game_events_carried(&mut self, shard: ShardId, era: Era) {
        let GameEvents { awaited, adopted_in, carried, .. } = &mut self.game_events;
        if awaited.remove(&shard).is_some() {
            *adopted_in = era;
        } else if era != *adopted_in {
            carried.entry((shard, era)).or_insert(self.now);
        }
    }

    /// Called at each inspection.
    pub fn poll_game_events(&mut self) {
        for shard in (0..self.game.events().map_or(0, |_| self.plan.shards)).map(ShardId) {
            let after = self.game_events.cursors.get(&shard).copied().unwrap_or_default();
            let request = match self.game_events.awaited.get(&shard).cloned() {
                Some((era, all)) => {
                    Request::CarryEvents { shard, era, carried: all.into(), may_be_late: false }
                }
                None if self.game_events.is_away => continue,
                None => Request::Events { shard, after, limit: PAGE_EVENTS },
            };
            self.ask(shard, request, None);
        }
    }

    pub fn take_game_events(
        &mut self,
        (shard, asked_at): (ShardId, Time),
        page: &EventPage,
    ) -> Result<(), Violation> {
        let GameEvents { ledger, cursors, told_of_gaps, carried, are_reset, .. } =
            &mut self.game_events;
        if page.dropped > 0 || page.follows_loss {
            told_of_gaps.insert(shard);
        }
        for event in &page.events {
            self.outcome.game_events += u64::from(ledger.receive(event.clone())?);
        }
        if !self.rng.chance(FORGOTTEN) {
            cursors.insert(shard, page.next);
        }
        // A page with no event may be a deposed leader's.
        let has_read_all = (1..PAGE_EVENTS).contains(&page.events.len());
        if has_read_all && carried.get(&(shard, page.next.era)).is_some_and(|at| *at < asked_at) {
            events_in_backup(shard, page.next.era)
                .iter()
                .try_for_each(|it| ledger.check_given(it))?;
        }
        let layout = self.game.events().filter(|_| has_read_all && !told_of_gaps.contains(&shard));
        let Some(layout) = layout else { return Ok(()) };
        let read_before = self
            .backend
            .newest
            .values()
            .filter(|(it, at)| *at < asked_at && it.tick.era() <= page.next.era);
        let mut ours = read_before.filter(|(it, _)| self.cluster.shard_of(it.session) == shard);
        let check = match are_reset.load(Relaxed) {
            true => EventLedger::check_last,
            false => EventLedger::check_saved,
        };
        ours.try_for_each(|(it, _)| check(ledger, layout, (it.session, it.tick), &it.state))
    }
}
