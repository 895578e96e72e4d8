//! Which events a step or a command has emitted, given that it may also have reset the field.

use bytemuck::{Pod, bytes_of, bytes_of_mut};

use super::EventsLayout;
use super::listener::{self, Emit, EventListener};

/// What one step or command has emitted.
#[derive(Debug, Default, PartialEq)]
pub struct FoundEvents {
    /// How many of its first events had no room.
    pub overwritten: u64,
    /// The others.
    pub kept: Vec<Vec<u8>>,
    /// Whether there may have been more, which the backend is then told as a gap.
    pub is_unsure: bool,
}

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
        (before, after): (&S, &S),
        repeat: impl FnOnce(&mut S) -> bool,
    ) -> Option<FoundEvents> {
        let is_quiet =
            !listener::has_heard() && self.count(bytes_of(before)) == self.count(bytes_of(after));
        (!is_quiet).then(|| self.heard((before, after), repeat))
    }

    /// Every emit on the player's own state counts. One on a copy counts if the state has ended up with it.
    #[cold]
    fn heard<S: Pod>(
        self,
        (before, after): (&S, &S),
        repeat: impl FnOnce(&mut S) -> bool,
    ) -> FoundEvents {
        let (old, new, heard) = (bytes_of(before), bytes_of(after), listener::take());
        let (had, has) = (self.count(old), self.count(new));
        let oldest_held = has.saturating_sub(self.slots as u64);
        let own = Vec::from_iter(heard.emits.iter().filter(|it| it.is_own));
        let was_reset = std::cell::LazyCell::new(|| self.was_reset((before, after), &own, repeat));
        let mut is_unsure = false;
        let mut is_adopted = |copy: &Emit| {
            !own.iter().any(|it| (it.nth, &it.bytes) == (copy.nth, &copy.bytes))
                && (copy.nth >= had || {
                    is_unsure = was_reset.is_none();
                    *was_reset == Some(true)
                })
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
            // Rules that have failed to announce these may have hidden others by a reset.
            is_unsure |= self.is_hooked && start < first;
        }
        newest_first.truncate(self.slots);
        newest_first.reverse();
        let overwritten = count - newest_first.len() as u64;
        FoundEvents { overwritten, kept: newest_first, is_unsure }
    }

    /// Whether the call has replaced the field, or `None` if that cannot be told. A respawn that is built
    /// on a copy may leave the field as it was, and so does one that is built and thrown away.
    fn was_reset<S: Pod>(
        self,
        (before, after): (&S, &S),
        own: &[&Emit],
        repeat: impl FnOnce(&mut S) -> bool,
    ) -> Option<bool> {
        let (old, new) = (bytes_of(before), bytes_of(after));
        let (had, has) = (self.count(old), self.count(new));
        if has < had || had == 0 {
            return Some(has < had);
        }
        let (last, is_last_held) = (self.slot(had - 1), has - had < self.slots as u64);
        if is_last_held && old[last.clone()] != new[last.clone()] {
            return Some(true);
        }
        if self.is_hooked {
            // Such rules can read their ring, so they are never shown a state that they did not make.
            let counts = own.iter().flat_map(|it| [it.nth, it.nth.saturating_add(1)]);
            let has_fallen = ![had].into_iter().chain(counts).chain([has]).is_sorted();
            return has_fallen.then_some(true);
        }
        // `Events` cannot be read, so to the rules this is the same state. A reset wipes the change.
        let mut trial = *before;
        bytes_of_mut(&mut trial)[last.clone()].iter_mut().for_each(|it| *it = !*it);
        let changed = bytes_of(&trial)[last.clone()].to_vec();
        let listener = self.listen(&trial).with_rings();
        let has_returned = repeat(&mut trial);
        drop(listener);
        let emits = listener::take().emits;
        let is_wiped = if is_last_held {
            bytes_of(&trial)[self.bytes()] == new[self.bytes()]
        } else {
            // Later events have overwritten that slot, so look at the ring that the first of them met.
            let first = emits.iter().filter(|it| it.nth == had).max_by_key(|it| it.is_own)?;
            let ring = self.slot(0).start;
            *first.ring.get(last.start - ring..last.end - ring)? != *changed
        };
        has_returned.then_some(is_wiped)
    }

    /// The highest count, up to `most`, of a copy within the `old` state from which the `new` field may
    /// have come. It is 0 if there is none: the game is pure, so a reset was then to zeros.
    #[cold]
    fn checkpoint(self, old: &[u8], new: &[u8], most: u64) -> u64 {
        let (has, slots) = (self.count(new), self.slots as u64);
        let places = (0..=old.len() - self.bytes().len()).map(|offset| Self { offset, ..self });
        let copies = places.filter(|place| {
            let count = place.count(old);
            place.offset.abs_diff(self.offset) >= self.bytes().len()
                && (1..=most).contains(&count)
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
        let found = layout.emitted((&before, &state), repeat);
        let FoundEvents { overwritten, kept, is_unsure } = found.unwrap_or_default();
        assert!(!is_unsure);
        (overwritten, kept.concat(), is_repeated)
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
        let found = layout.emitted((&before, &state), |_| true);
        assert_eq!(found, Some(FoundEvents { kept: vec![vec![7]], ..FoundEvents::default() }));
    }

    /// What `step` gives in rules in C, for a player who has had the event 7, and whether there is a gap.
    fn emitted_in_c(step: impl Fn(&mut State)) -> (Vec<u8>, bool) {
        let layout = EventsLayout { is_hooked: true, ..EventsLayout::of(|it: &State| it) };
        let (before, mut state) = (spawn(), spawn());
        let listener = layout.listen(&state);
        step(&mut state);
        drop(listener);
        let repeat = |_: &mut State| panic!("rules in C are shown only their own states");
        let found = layout.emitted((&before, &state), repeat).unwrap_or_default();
        (found.kept.concat(), found.is_unsure || found.overwritten > 0)
    }

    #[test]
    fn rules_in_c_run_once_and_a_respawn_that_cannot_be_told_from_none_is_a_gap() {
        let in_place = |it: &mut State| {
            *it = State::zeroed();
            it.emit(7);
        };
        assert_eq!(emitted_in_c(in_place), (vec![7], false));
        let death = |it: &mut State| {
            it.emit(1);
            *it = spawn();
        };
        assert_eq!(emitted_in_c(death), (vec![1, 7], false));
        assert_eq!(emitted_in_c(|it| *it = with(State::zeroed(), 8)), (vec![8], false));
        assert_eq!(emitted_in_c(|it| _ = with(*it, 1)), (vec![], false));
        assert_eq!(emitted_in_c(|it| *it = spawn()), (vec![], true));
        assert_eq!(emitted_in_c(|_| _ = spawn()), (vec![], true));
    }

    #[test]
    fn an_event_that_rules_in_c_forget_to_announce_is_given_with_a_gap() {
        let unannounced = |it: &mut State| {
            bytes_of_mut(it)[0] = 2;
            bytes_of_mut(it)[9] = 5;
        };
        assert_eq!(emitted_in_c(unannounced), (vec![5], true));
    }

    #[test]
    fn rules_in_c_that_clear_their_ring_and_keep_its_count_have_no_event_invented() {
        let clear = |it: &mut State| bytes_of_mut(it)[size_of::<u64>()..].fill(0);
        assert_eq!(emitted_in_c(clear), (vec![], false));
        let clear_and_emit = |it: &mut State| {
            clear(it);
            it.emit(6);
        };
        assert_eq!(emitted_in_c(clear_and_emit), (vec![6], false));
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
    fn a_spawn_that_is_thrown_away_makes_no_gap_although_the_step_fills_the_ring() {
        let fill = |it: &mut State| (1..=2).for_each(|event| it.emit(event));
        let tried = |it: &mut State| {
            spawn();
            fill(it);
        };
        assert_eq!(emitted_by(tried), (0, vec![1, 2], true));
        let kept = |it: &mut State| {
            *it = spawn();
            fill(it);
        };
        assert_eq!(emitted_by(kept), (1, vec![1, 2], true));
        let tried_and_copied = |it: &mut State| {
            spawn();
            *it = with(with(*it, 1), 2);
        };
        assert_eq!(emitted_by(tried_and_copied).0, 0);
        assert_eq!(emitted_by(|it| *it = with(with(spawn(), 1), 2)).0, 1);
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
