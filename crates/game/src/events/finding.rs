//! Which events a step or a command has emitted, given that it may also have reset the field.

use bytemuck::{Pod, bytes_of, bytes_of_mut};

use super::EventsLayout;
use super::listener::{self, Emit, EventListener};

/// How many of a call's first events had no room, and the others.
type Found = (u64, Vec<Vec<u8>>);

impl EventsLayout {
    /// Keep it for the length of one step or command on `state`, and then ask [`Self::emitted`].
    #[inline(always)]
    pub fn listen<S: Pod>(self, state: &S) -> EventListener {
        EventListener::new(bytes_of(state).as_ptr().addr() + self.offset)
    }

    /// What the call that was just listened to has emitted, as it made `after` of `before`. `repeat`
    /// makes the same call on another state, and says whether it returned.
    #[inline(always)]
    pub fn emitted<S: Pod>(
        self,
        before: &S,
        after: &S,
        repeat: impl FnOnce(&mut S) -> bool,
    ) -> Option<Found> {
        let (old, new) = (bytes_of(before), bytes_of(after));
        let was_reset = || self.was_reset(before, after, repeat);
        if listener::has_heard() {
            return Some(self.heard(old, new, was_reset));
        }
        let (had, has) = (self.count(old), self.count(new));
        let is_quiet = self.is_announced && (had == has || self.checkpoint(old, new, has) == has);
        let first = match is_quiet {
            true => has,
            false if was_reset() => self.checkpoint(old, new, has),
            false => had,
        };
        (first < has).then(|| {
            let (overwritten, kept) = self.since(first, new);
            (overwritten, kept.map(Vec::from).collect())
        })
    }

    /// Every emit on the player's own state counts. One on a copy counts if the state has ended up with it.
    #[cold]
    fn heard(self, old: &[u8], new: &[u8], was_reset: impl FnOnce() -> bool) -> Found {
        let (heard, was_reset) = (listener::take(), std::cell::LazyCell::new(was_reset));
        let (had, has) = (self.count(old), self.count(new));
        let oldest_held = has.saturating_sub(self.slots as u64);
        let own = Vec::from_iter(heard.emits.iter().filter(|it| it.is_own));
        let is_adopted = |copy: &Emit| {
            !own.iter().any(|it| (it.nth, &it.bytes) == (copy.nth, &copy.bytes))
                && (copy.nth >= had || copy.nth < oldest_held || *was_reset)
        };
        let (mut newest_first, mut first, mut count) = (Vec::new(), has, heard.own);
        for emit in heard.emits.iter().rev() {
            let is_in_state = Some(emit.nth) == first.checked_sub(1)
                && (emit.nth < oldest_held || new[self.slot(emit.nth)] == *emit.bytes)
                && (emit.is_own || is_adopted(emit));
            first -= u64::from(is_in_state);
            count += u64::from(is_in_state && !emit.is_own);
            newest_first.extend((is_in_state || emit.is_own).then(|| emit.bytes.clone()));
        }
        // Rules in C may clear their ring and keep its count.
        while first != had && own.iter().any(|it| Some(it.nth) == first.checked_sub(1)) {
            first -= 1;
        }
        // Any that are unaccounted for came from another thread, or were too many to keep.
        if first != had && heard.own == own.len() as u64 {
            let checkpoint = self.checkpoint(old, new, first);
            let start = if checkpoint == first || first < had { checkpoint } else { had };
            let unheard = (start.max(oldest_held)..first).rev();
            newest_first.extend(unheard.map(|nth| new[self.slot(nth)].into()));
            count = count.saturating_add(first - start);
        }
        newest_first.truncate(self.slots);
        newest_first.reverse();
        (count - newest_first.len() as u64, newest_first)
    }

    /// The two states cannot tell: a respawn that emits what the last one did leaves the field as it
    /// was. So the call is repeated on a copy whose last event is altered. If the event is back, the call
    /// has reset the field. Nothing else may differ in that copy, since rules may rely on the count and
    /// on every other field.
    fn was_reset<S: Pod>(self, before: &S, after: &S, repeat: impl FnOnce(&mut S) -> bool) -> bool {
        let (old, new) = (bytes_of(before), bytes_of(after));
        let (had, has) = (self.count(old), self.count(new));
        if has < had || had == 0 || has - had >= self.slots as u64 {
            return has < had;
        }
        let (mut trial, last) = (*before, self.slot(had - 1));
        // Rules in C may clear their ring and keep its count.
        if !self.is_announced && new[last.clone()].iter().all(|it| *it == 0) {
            return false;
        }
        let Some(first) = bytes_of_mut(&mut trial)[last.clone()].first_mut() else { return false };
        // They may also divide by an event, or index by it. So it stays close, and never becomes 0.
        *first = if *first > 1 { *first - 1 } else { *first + 1 };
        old[last.clone()] != new[last.clone()]
            || repeat(&mut trial) && bytes_of(&trial)[self.bytes()] == new[self.bytes()]
    }

    /// The highest count, up to `most`, of a copy within the `old` state from which the `new` field may
    /// have come. It is 0 if there is none: the game is pure, so a reset was then to zeros.
    #[cold]
    fn checkpoint(self, old: &[u8], new: &[u8], most: u64) -> u64 {
        let (has, slots) = (self.count(new), self.slots as u64);
        let places = (0..=old.len() - self.bytes().len()).map(|offset| Self { offset, ..self });
        let copies = places.filter(|place| {
            let count = place.count(old);
            // Any small number with zeros behind it looks like such a copy.
            let is_blank = || old[place.bytes()][size_of::<u64>()..].iter().all(|it| *it == 0);
            place.offset.abs_diff(self.offset) >= self.bytes().len()
                && (1..=most).contains(&count)
                && (has > slots || self.is_announced || !is_blank())
                && (has.saturating_sub(slots)..count)
                    .all(|it| old[place.slot(it)] == new[self.slot(it)])
        });
        copies.map(|it| it.count(old)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;
    use crate::Events;

    type State = Events<u8, 2>;

    /// What `step` gives for a player who has had the event 7, and whether it was repeated.
    fn emitted_by(step: impl Fn(&mut State)) -> (u64, Vec<u8>, bool) {
        let (layout, before) = (EventsLayout::of(|it: &State| it), spawn());
        let (mut state, mut is_repeated) = (before, false);
        let listener = layout.listen(&state);
        step(&mut state);
        drop(listener);
        let repeat = |it: &mut State| {
            step(it);
            is_repeated = true;
            true
        };
        let (overwritten, events) = layout.emitted(&before, &state, repeat).unwrap_or_default();
        (overwritten, events.concat(), is_repeated)
    }

    fn with(mut state: State, event: u8) -> State {
        state.emit(event);
        state
    }

    fn spawn() -> State {
        with(State::zeroed(), 7)
    }

    #[test]
    fn an_ordinary_step_runs_once() {
        assert_eq!(emitted_by(|_| {}), (0, vec![], false));
        assert_eq!(emitted_by(|it| it.emit(1)), (0, vec![1], false));
    }

    #[test]
    fn an_event_on_a_copy_counts_only_if_the_state_takes_it() {
        assert_eq!(emitted_by(|it| _ = with(*it, 1)).1, [0; 0]);
        assert_eq!(emitted_by(|it| *it = with(*it, 1)).1, [1]);
        assert_eq!(emitted_by(|_| _ = spawn()).1, [0; 0]);
        assert_eq!(emitted_by(|it| *it = spawn()).1, [7]);
        let best_of_three = |it: &mut State| *it = [1, 2, 3].map(|event| with(*it, event))[1];
        assert_eq!(emitted_by(best_of_three).1, [2]);
        let made_and_tried = |it: &mut State| {
            let copy = *it;
            it.emit(1);
            with(copy, 1);
        };
        assert_eq!(emitted_by(made_and_tried).1, [1]);
        let death = |it: &mut State| {
            it.emit(1);
            *it = spawn();
        };
        assert_eq!(emitted_by(death).1, [1, 7]);
    }

    #[test]
    fn a_reset_that_overflows_the_ring_or_looks_like_a_checkpoint_loses_nothing_in_silence() {
        let burst = |it: &mut State| {
            *it = State::zeroed();
            (1..=3).for_each(|event| it.emit(event));
        };
        assert_eq!(emitted_by(burst), (1, vec![2, 3], false));
        let (layout, before) = (EventsLayout::of(|it: &[State; 2]| &it[0]), [spawn(); 2]);
        let mut state = [State::zeroed(), spawn()];
        let _listener = layout.listen(&state);
        state[0].emit(7);
        assert_eq!(layout.emitted(&before, &state, |_| true), Some((0, vec![vec![7]])));
    }

    /// The same for rules that write a count and two slots themselves, and have had three events.
    fn inferred_of(last: u64, step: fn(&mut [u64; 4])) -> Option<Found> {
        let layout = EventsLayout {
            offset: 0,
            slots: 2,
            event_bytes: 8,
            is_announced: false,
            to_json: |_| None,
        };
        let before = [3, last, 5, 0];
        let mut after = before;
        step(&mut after);
        layout.emitted(&before, &after, |it| {
            step(it);
            true
        })
    }

    #[test]
    fn rules_that_clear_their_ring_and_keep_its_count_have_no_event_invented() {
        assert_eq!(inferred_of(9, |it| *it = [3, 0, 0, 0]), None);
        let died = Some((0, vec![6_u64.to_le_bytes().into()]));
        assert_eq!(inferred_of(9, |it| *it = [4, 0, 6, 0]), died);
    }

    #[test]
    fn rules_may_divide_by_their_last_event() {
        for last in [1, 2, 255, 256] {
            assert_eq!(inferred_of(last, |it| it[3] = 1_000 / it[1]), None);
        }
    }

    #[test]
    fn an_event_whose_ring_is_then_cleared_is_given_once() {
        let wipe = |it: &mut State| {
            it.emit(1);
            bytes_of_mut(it)[size_of::<u64>()..].fill(0);
        };
        assert_eq!(emitted_by(wipe), (0, vec![1], false));
    }

    #[test]
    #[should_panic(expected = "tried-spawn-makes-gap")]
    fn a_spawn_that_is_thrown_away_makes_no_gap_although_the_step_fills_the_ring() {
        let step = |it: &mut State| {
            spawn();
            (1..=2).for_each(|event| it.emit(event));
        };
        assert_eq!(emitted_by(step).0, 0, "tried-spawn-makes-gap");
    }

    #[test]
    fn events_from_another_thread_or_beyond_those_kept_are_accounted_for() {
        let apart = |it: &mut State| std::thread::scope(|scope| _ = scope.spawn(|| it.emit(1)));
        assert_eq!(emitted_by(apart).1, [1]);
        assert_eq!(
            emitted_by(|it| [apart, |it: &mut State| it.emit(2)].iter().for_each(|act| act(it))).1,
            [1, 2]
        );
        let own = emitted_by(|it| (0..50_000).for_each(|_| it.emit(1)));
        let copied = emitted_by(|it| *it = (0..50_000).fold(*it, |it, _| with(it, 1)));
        assert_eq!([own.0, copied.0], [49_998; 2]);
    }
}
