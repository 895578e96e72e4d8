//! A shard's events, from their steps until the backend acknowledges them. They outlast their
//! players' visits, so they are no part of any session.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use surefoot_game::{Era, SessionId, TICK, Tick, WorldTime};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use super::event_history::EventHistory;
use crate::events::{
    CarriedEvents, Event, EventBacklog, EventCursor, EventPage, MAX_UNACKNOWLEDGED_EVENTS,
};

const EVENT_HEAD_BYTES: usize = 24;
/// A gap that is carried over is cut to this, so that the count stays short of the next era's.
const MOST_CARRIED_GAP: u64 = 1 << 31;
/// No shard reaches this era. In a snapshot, the history follows a cursor that has it.
const HISTORY_MARK: EventCursor = EventCursor { era: Era(u32::MAX), count: 0 };

#[derive(Default, PartialEq)]
pub(crate) struct EventQueue {
    /// Each has the shard's count of events up to it. A count that is skipped was dropped.
    events: VecDeque<(u64, Event)>,
    acknowledged: EventCursor,
    /// Of every event that has ever left, or `None`.
    history: Option<EventHistory>,
}

impl EventQueue {
    pub fn push(&mut self, event: Event) {
        // A step or a command that emitted more than its state has room for has left only its last events.
        let is_of_its_step = |it: &&Event| (it.session, it.tick) == (event.session, event.tick);
        let next = self.last().filter(is_of_its_step).map_or(0, |it| it.index.saturating_add(1));
        let is_gap = event.index == Event::GAP_INDEX;
        let skipped = if is_gap { 0 } else { event.index.saturating_sub(next) };
        let count = self.count() + u64::from(skipped) + 1;
        if self.events.len() == MAX_UNACKNOWLEDGED_EVENTS {
            self.let_go(1);
        }
        self.events.push_back((count, event));
    }

    fn let_go(&mut self, oldest: usize) {
        let may_be_carried = self.has_ever_carried();
        for (_, event) in self.events.drain(..oldest) {
            EventHistory::add(&mut self.history, &event, may_be_carried);
        }
    }

    fn has_ever_carried(&self) -> bool {
        self.acknowledged.has_carried(Era(1))
    }

    /// Whether it keeps no history yet, and no event has left.
    pub fn may_begin_history(&self) -> bool {
        self.history.is_none()
            && self.acknowledged.is_at_start()
            && self.events.front().is_none_or(|(count, _)| *count == self.acknowledged.count + 1)
    }

    pub fn begin_history(&mut self) {
        self.history = Some(EventHistory::default());
    }

    /// The part of a backup's events that cannot come after later ones of their players, and how many
    /// are left out, which it counts as dropped. A shard that `is_salvaged` may have lost its history.
    pub fn in_order(&self, backup: &CarriedEvents, is_salvaged: bool) -> (CarriedEvents, u32) {
        let own = self.page(usize::MAX, Era(0), Era(0));
        let unread = BTreeMap::from_iter(own.events.iter().map(|it| (it.key(), it)));
        let history = self.history.as_ref().filter(|_| !is_salvaged);
        // An earlier backup of that cluster has brought these players' events, or counted them, that far.
        let caught_up = backup.events.iter().filter(|it| history.is_some_and(|h| h.ends_with(it)));
        let caught_up = BTreeSet::from_iter(caught_up.map(|it| it.session));
        let (mut events, mut left_out) = (Vec::new(), 0u32);
        for event in &backup.events {
            let follows_history = history.is_some_and(|it| it.precedes(event));
            // The backend may have been shown the unread ones too.
            let next = unread.range(event.key()..).next().map(|(_, it)| *it);
            match next.filter(|it| it.session == event.session) {
                Some(next) if next == event => {}
                None if follows_history => events.push(event.clone()),
                _ if !follows_history && caught_up.contains(&event.session) => {}
                _ => left_out += 1,
            }
        }
        let is_repeat = events.is_empty() && left_out == 0 && self.has_ever_carried();
        let gap = backup.dropped.saturating_sub(if is_repeat { own.dropped } else { 0 });
        (CarriedEvents { events, dropped: gap.saturating_add(left_out.into()) }, left_out)
    }

    /// Whether [`EventQueue::carry`] would still take those of `era`.
    pub fn awaits(&self, era: Era) -> bool {
        !EventCursor { count: self.count(), era }.has_carried(era)
    }

    /// Puts events from before `era` in front of those that it has. It does so once for each era.
    pub fn carry(&mut self, era: Era, mut all: CarriedEvents) {
        if !self.awaits(era) {
            return;
        }
        let EventPage { events, dropped, .. } = self.page(usize::MAX, era, era);
        all.extend(CarriedEvents { events, dropped });
        let (kept, may_be_carried) =
            (BTreeSet::from_iter(all.events.iter().map(Event::key)), self.has_ever_carried());
        for (_, crowded_out) in self.events.iter().filter(|(_, it)| !kept.contains(&it.key())) {
            EventHistory::add(&mut self.history, crowded_out, may_be_carried);
        }
        self.acknowledged.count = self.acknowledged.count_after_carrying(era);
        let gap = all.dropped.min(MOST_CARRIED_GAP);
        let first = self.acknowledged.count + gap + 1;
        self.events = (first..).zip(all.events).collect();
        // Only the count of a later event can show a gap.
        if self.events.is_empty() && gap > 0 {
            self.events
                .push_back((first - 1, Event::blank(SessionId(0), Tick(0), Event::GAP_INDEX)));
        }
    }

    pub fn unread(&self) -> usize {
        self.events.len()
    }

    pub fn backlog(&self, now: Option<WorldTime>) -> EventBacklog {
        let oldest = self.events.iter().map(|(_, it)| it).find(|it| it.index != Event::GAP_INDEX);
        let age = now.zip(oldest).map_or(0, |(now, it)| now.0.saturating_sub(it.world_time.0));
        let (unread, oldest_s) =
            (self.unread() as u32, (TICK * age.min(u32::MAX.into()) as u32).as_secs());
        EventBacklog { unread, fullest: unread, oldest_s: oldest_s as u32 }
    }

    /// About what they take in a snapshot.
    pub fn rough_bytes(&self) -> usize {
        self.last().map_or(0, |it| self.events.len() * (EVENT_HEAD_BYTES + it.bytes.len()))
            + self.history.as_ref().map_or(0, EventHistory::rough_bytes)
    }

    pub fn last(&self) -> Option<&Event> {
        self.events.back().map(|(_, event)| event)
    }

    pub fn take_back_last(&mut self) {
        self.events.pop_back();
    }

    /// The cursor that drops every event, if there are any. It acknowledges no loss.
    pub fn end(&self) -> Option<EventCursor> {
        self.events.back().map(|&(count, _)| EventCursor { count, ..self.acknowledged })
    }

    fn count(&self) -> u64 {
        self.events.back().map_or(self.acknowledged.count, |(count, _)| *count)
    }

    /// Whether a backend's cursor acknowledges anything more, in a shard that is in `era`.
    pub fn is_advanced_by(&self, cursor: EventCursor, era: Era) -> bool {
        let is_in_range = (self.acknowledged.count..=self.count()).contains(&cursor.count);
        cursor.era == era && is_in_range && cursor != self.acknowledged
    }

    pub fn acknowledge(&mut self, cursor: EventCursor) {
        self.let_go(self.events.partition_point(|(count, _)| *count <= cursor.count));
        self.events.shrink_to(4 * (self.events.len() + 4));
        self.acknowledged = cursor;
    }

    pub fn page(&self, limit: usize, era: Era, last_loss: Era) -> EventPage {
        let (from, page) = (self.acknowledged, self.events.iter().take(limit));
        let count = page.clone().next_back().map_or(from.count, |(count, _)| *count);
        let events = page.map(|(_, event)| event).filter(|it| it.index != Event::GAP_INDEX);
        let events = Vec::from_iter(events.cloned());
        EventPage {
            dropped: count - from.count - events.len() as u64,
            events,
            follows_loss: from.era < last_loss,
            next: EventCursor { era, count },
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        if let Some(history) = &self.history {
            write_cursor(out, HISTORY_MARK);
            history.write(out);
        }
        write_cursor(out, self.acknowledged);
        out.put_list(&Vec::from_iter(&self.events), |out, (count, event)| {
            out.put_varint(*count);
            write_event(out, event);
        });
    }

    pub fn read(reader: &mut Reader) -> Result<EventQueue, Rejected> {
        let (history, acknowledged) = match read_cursor(reader)? {
            HISTORY_MARK => (Some(EventHistory::read(reader)?), read_cursor(reader)?),
            cursor => (None, cursor),
        };
        let events = reader.list(|it| Ok((it.varint()?, read_event(it)?)))?;
        let counts = [acknowledged.count].into_iter().chain(events.iter().map(|it| it.0));
        match counts.chain([u64::MAX / 2]).is_sorted_by(|earlier, later| earlier < later) {
            true => Ok(EventQueue { events: events.into(), acknowledged, history }),
            false => Err(Rejected::Malformed),
        }
    }
}

pub(super) fn write_event(out: &mut Vec<u8>, event: &Event) {
    out.put_u64(event.session.0);
    out.put_varint(event.tick.0);
    out.put_varint(event.index);
    out.put_varint(event.world_time.0);
    out.put_varint(event.game_version);
    out.put_blob(&event.bytes);
}

pub(super) fn read_event(reader: &mut Reader) -> Result<Event, Rejected> {
    Ok(Event {
        session: SessionId(reader.u64()?),
        tick: Tick(reader.varint()?),
        index: reader.varint()?,
        world_time: WorldTime(reader.varint()?),
        game_version: reader.varint()?,
        bytes: reader.blob()?.into(),
    })
}

pub(super) fn write_carried(out: &mut Vec<u8>, carried: &CarriedEvents) {
    out.put_varint(carried.dropped);
    out.put_list(&carried.events, write_event);
}

pub(super) fn read_carried(reader: &mut Reader) -> Result<CarriedEvents, Rejected> {
    Ok(CarriedEvents { dropped: reader.varint()?, events: reader.list(read_event)? })
}

pub(super) fn write_cursor(out: &mut Vec<u8>, cursor: EventCursor) {
    out.put_varint(cursor.era.0);
    out.put_varint(cursor.count);
}

pub(super) fn read_cursor(reader: &mut Reader) -> Result<EventCursor, Rejected> {
    Ok(EventCursor { era: Era(reader.varint()?), count: reader.varint()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(tick: u64, index: u32) -> Event {
        let (session, world_time, bytes) = (SessionId(1), WorldTime(9), [7; 20][..].into());
        Event { session, tick: Tick(tick), index, world_time, game_version: 1, bytes }
    }

    #[test]
    fn every_dropped_event_is_reported_until_that_is_acknowledged() {
        let mut queue = EventQueue::default();
        (0..MAX_UNACKNOWLEDGED_EVENTS as u64 + 1).for_each(|tick| queue.push(event(tick, 0)));
        [5, 6].into_iter().for_each(|index| queue.push(event(9_999, index)));
        let mut bytes = Vec::new();
        queue.write(&mut bytes);
        let mut queue = EventQueue::read(&mut Reader::new(&bytes)).unwrap();

        let first = queue.page(10, Era(0), Era(0));
        assert_eq!((first.dropped, &first.events[0]), (3, &event(3, 0)));
        assert_eq!(queue.page(10, Era(0), Era(0)), first);
        queue.acknowledge(first.next);
        let rest = queue.page(usize::MAX, Era(0), Era(0));
        assert_eq!((rest.dropped, &rest.events[0]), (5, &event(13, 0)));
        queue.acknowledge(rest.next);
        assert!(queue.page(10, Era(0), Era(0)).is_empty());
        assert!(!queue.is_advanced_by(first.next, Era(0)));
    }

    #[test]
    fn carried_events_are_merged_in_order_once_and_no_earlier_cursor_acknowledges_them() {
        let (mut queue, era) = (EventQueue::default(), Era(4));
        [1, 3, 9].into_iter().for_each(|tick| queue.push(event(tick, 0)));
        let early = queue.page(10, era, era).next;
        let carried = CarriedEvents { events: [2, 3].map(|it| event(it, 0)).into(), dropped: 7 };
        queue.carry(era, carried.clone());
        assert!(!queue.is_advanced_by(early, era));
        let page = queue.page(10, era, era);
        assert_eq!(page.events, [1, 2, 3, 9].map(|it| event(it, 0)));
        assert_eq!((page.dropped, page.follows_loss), (7, true));
        queue.acknowledge(page.next);
        queue.carry(era, carried);
        assert!(queue.page(10, era, era).is_empty());

        queue.carry(Era(5), CarriedEvents { events: Vec::new(), dropped: 2 });
        assert_eq!(queue.page(10, era, era).dropped, 2);
        queue.push(event(9_999, 0));
        let events = (0..MAX_UNACKNOWLEDGED_EVENTS as u64).map(|it| event(it, 0)).collect();
        queue.carry(Era(6), CarriedEvents { events, dropped: 0 });
        let page = queue.page(usize::MAX, era, era);
        assert_eq!((page.dropped, &page.events[0]), (3, &event(1, 0)));
    }

    fn events(all: &[(u64, u64)]) -> Vec<Event> {
        all.iter().map(|&(id, tick)| Event::blank(SessionId(id), Tick(tick), 0)).collect()
    }

    fn backup(all: &[(u64, u64)], dropped: u64) -> CarriedEvents {
        CarriedEvents { events: events(all), dropped }
    }

    fn with_history(own: Vec<Event>) -> EventQueue {
        let mut queue = EventQueue::default();
        queue.begin_history();
        own.into_iter().for_each(|it| queue.push(it));
        queue
    }

    /// Acknowledges all, and goes on from a snapshot.
    fn read_all(queue: &mut EventQueue) {
        queue.acknowledge(queue.end().unwrap());
        let mut bytes = Vec::new();
        queue.write(&mut bytes);
        let copy = EventQueue::read(&mut Reader::new(&bytes)).unwrap();
        assert!(copy == *queue);
        *queue = copy;
    }

    #[test]
    fn a_backup_loses_only_the_events_that_later_ones_may_have_overtaken() {
        let file = backup(&[(1, 5), (1, 20), (2, 5), (3, 5)], 2);
        let mut queue = with_history(events(&[(1, 9), (3, 5), (3, 9)]));
        assert_eq!(queue.in_order(&file, false), (backup(&[(1, 20), (2, 5)], 3), 1));
        assert_eq!(queue.in_order(&file, true), (backup(&[], 5), 3));
        read_all(&mut queue);
        assert_eq!(queue.in_order(&file, false), (backup(&[(1, 20), (2, 5)], 4), 2));
    }

    #[test]
    fn a_second_backup_adds_its_later_events_and_no_gap() {
        let (first, second) = ([(1, 5), (1, 6), (2, 5)], [(1, 5), (1, 6), (1, 7), (2, 8), (3, 1)]);
        let mut queue = with_history(Vec::new());
        queue.carry(Era(4), backup(&first, 2));
        assert_eq!(queue.in_order(&backup(&first, 2), false), (backup(&[], 0), 0));
        read_all(&mut queue);
        assert_eq!(queue.in_order(&backup(&second, 0), false), (backup(&second[2..], 0), 0));
    }

    #[test]
    fn another_clusters_event_under_a_known_key_is_left_out() {
        let mut theirs = backup(&[(1, 9)], 0);
        theirs.events[0].bytes.push(7);
        let mut queue = with_history(Vec::new());
        queue.carry(Era(4), backup(&[(1, 9)], 0));
        assert_eq!(queue.in_order(&theirs, false), (backup(&[], 1), 1));
        read_all(&mut queue);
        assert_eq!(queue.in_order(&theirs, false), (backup(&[], 1), 1));
    }

    #[test]
    fn no_event_of_a_backup_follows_a_later_one_that_a_full_queue_has_dropped() {
        let crowd = Vec::from_iter((0..MAX_UNACKNOWLEDGED_EVENTS as u64).map(|it| (2, it)));
        let mut pushed = with_history(events(&[(1, 9)]));
        events(&crowd).into_iter().for_each(|it| pushed.push(it));
        let mut carried = with_history(events(&[(1, 9)]));
        carried.carry(Era(4), backup(&[&[(1, 9)], &crowd[..]].concat(), 0));
        for queue in [pushed, carried] {
            let taken = queue.in_order(&backup(&[(1, 5), (1, 10)], 0), false);
            assert_eq!(taken, (backup(&[(1, 10)], 1), 1));
        }
    }

    #[test]
    fn a_shard_that_lacks_part_of_its_history_counts_a_whole_backup_as_dropped() {
        let players = Vec::from_iter((1..=MAX_UNACKNOWLEDGED_EVENTS as u64 + 1).map(|it| (it, 9)));
        let (mut busy, mut upgraded) = (with_history(events(&players)), EventQueue::default());
        read_all(&mut busy);
        events(&players[1..]).into_iter().for_each(|it| upgraded.push(it));
        assert!(upgraded.may_begin_history());
        upgraded.push(event(1, 0));
        for mut queue in [busy, upgraded] {
            assert!(!queue.may_begin_history());
            assert_eq!(queue.in_order(&backup(&[(0, 5)], 2), false), (backup(&[], 3), 1));
            queue.carry(Era(4), backup(&[], 0));
            assert!(!queue.may_begin_history());
        }
    }

    #[test]
    fn a_cursor_from_before_a_loss_acknowledges_nothing_after_it() {
        let mut queue = EventQueue::default();
        queue.push(event(1, 0));
        assert!(!queue.is_advanced_by(queue.page(1, Era(0), Era(0)).next, Era(4)));
        let page = queue.page(1, Era(4), Era(4));
        assert!(page.follows_loss && queue.is_advanced_by(page.next, Era(4)));
        queue.acknowledge(page.next);
        assert!(queue.page(1, Era(5), Era(4)).is_empty());
    }
}
