//! Which events a step or a command has emitted, given that it may also have reset the field.

use bytemuck::{Pod, bytes_of};

use super::listener::{self, Emit, EventListener};
use super::resets::{Call, ResetWatch, is_blank};
use super::{EventsLayout, Marks};

/// What one step or command has emitted.
#[derive(Debug, Default, PartialEq)]
pub struct FoundEvents {
    /// How many of its first events had no room.
    pub overwritten: u64,
    /// The others.
    pub kept: Vec<Vec<u8>>,
    /// Whether a reset may have hidden more.
    pub is_unsure: bool,
}

impl EventsLayout {
    /// Keep it for the length of one step or command on `state`, and then ask [`Self::emitted`].
    #[inline(always)]
    pub fn listen<S: Pod>(self, state: &S) -> EventListener {
        EventListener::new(bytes_of(state).as_ptr().addr() + self.offset)
    }

    /// What the call that was just listened to has emitted, as it made `after` of `before`. `repeat`
    /// makes the same call on a state with that mark, and says whether it returned.
    #[inline(always)]
    pub fn emitted<S: Pod>(
        self,
        watch: &mut ResetWatch,
        (before, after): (&S, &S),
        mut repeat: impl FnMut(&mut S, Marks) -> bool,
    ) -> Option<FoundEvents> {
        let (old, new) = (bytes_of(before), bytes_of(after));
        let (had, has) = (self.count(old), self.count(new));
        let call = Call { layout: self, before, after };
        let found = if listener::has_heard() {
            self.heard(old, new, || watch.was_reset(call, true, repeat))
        } else if self.is_announced && (had == has || self.checkpoint(old, new, has) == has) {
            return None;
        } else {
            let verdict = watch.was_reset(call, false, &mut repeat);
            let was_reset = verdict == Some(true);
            let first = if was_reset { self.checkpoint(old, new, has) } else { had };
            let (overwritten, kept) = self.since(first, new);
            let is_unsure = !was_reset && watch.may_have_missed(call, verdict, repeat);
            FoundEvents { overwritten, kept: kept.map(Vec::from).collect(), is_unsure }
        };
        watch.note_events(&found.kept);
        Some(found)
    }

    /// Every emit on the player's own state counts. One on a copy counts if the state has ended up with it.
    #[cold]
    fn heard(
        self,
        old: &[u8],
        new: &[u8],
        was_reset: impl FnOnce() -> Option<bool>,
    ) -> FoundEvents {
        let (heard, was_reset) = (listener::take(), std::cell::LazyCell::new(was_reset));
        let (had, has) = (self.count(old), self.count(new));
        let oldest_held = has.saturating_sub(self.slots as u64);
        let own = Vec::from_iter(heard.emits.iter().filter(|it| it.is_own));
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
        }
        newest_first.truncate(self.slots);
        newest_first.reverse();
        let overwritten = count - newest_first.len() as u64;
        FoundEvents { overwritten, kept: newest_first, is_unsure }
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
            let is_blank = || is_blank(&old[place.bytes()][size_of::<u64>()..]);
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
    use bytemuck::{Zeroable, bytes_of_mut};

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
        let repeat = |it: &mut State, _| {
            step(it);
            is_repeated = true;
            true
        };
        let found = layout.emitted(&mut ResetWatch::default(), (&before, &state), repeat);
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
        let found = layout.emitted(&mut ResetWatch::default(), (&before, &state), |_, _| true);
        assert_eq!(found, Some(FoundEvents { kept: vec![vec![7]], ..FoundEvents::default() }));
    }

    /// Rules in C that announce nothing: a count, two slots, and another field.
    type Plain = [u64; 4];

    /// What each of some steps in a row gives, and whether it reports a gap.
    fn inferred(mut state: Plain, steps: &[fn(&mut Plain)]) -> Vec<(Vec<u8>, bool)> {
        let layout = EventsLayout {
            offset: 0,
            slots: 2,
            event_bytes: 8,
            is_announced: false,
            is_opaque: false,
            to_json: |_| None,
        };
        let mut watch = ResetWatch::with(Marks::ALL);
        Vec::from_iter(steps.iter().map(|step| {
            let before = state;
            step(&mut state);
            let repeat = |it: &mut Plain, _| {
                step(it);
                true
            };
            let found = layout.emitted(&mut watch, (&before, &state), repeat).unwrap_or_default();
            let has_gap = found.is_unsure || found.overwritten > 0;
            (found.kept.iter().map(|it| it[0]).collect(), has_gap)
        }))
    }

    fn write(state: &mut Plain, event: u64) {
        state[1 + state[0] as usize % 2] = event;
        state[0] += 1;
    }

    fn last(state: &Plain) -> u64 {
        state[1 + (state[0] as usize + 1) % 2]
    }

    #[test]
    fn rules_that_clear_their_ring_and_keep_its_count_have_no_event_invented() {
        assert_eq!(inferred([3, 9, 5, 0], &[|it| *it = [3, 0, 0, 0]]), [(vec![], false)]);
        assert_eq!(inferred([3, 9, 5, 0], &[|it| *it = [4, 0, 6, 0]]), [(vec![6], false)]);
    }

    #[test]
    fn rules_may_divide_by_their_last_event() {
        for (count, event) in [1, 3].into_iter().flat_map(|it| [1, 2, 255, 256].map(|e| (it, e))) {
            let found = inferred([count, event, 5, 0], &[|it| it[3] = 1_000 / it[1]]);
            assert_eq!(found, [(vec![], false)]);
        }
    }

    #[test]
    fn rules_that_never_reset_are_shown_only_their_true_events() {
        let rest = |it: &mut Plain| assert_eq!(last(it), it[3]);
        let act = |it: &mut Plain| {
            assert_eq!(last(it), it[3]);
            it[3] += 1;
            write(it, it[3]);
        };
        let found = inferred([0; 4], &[act, rest, act, rest, act, rest]);
        assert_eq!(found.into_iter().flat_map(|it| it.0).collect::<Vec<_>>(), [1, 2, 3]);
    }

    #[test]
    fn rules_that_reset_are_shown_no_value_that_they_have_not_emitted() {
        let rest = |it: &mut Plain| assert!([10, 20].contains(&last(it)));
        let respawn = |it: &mut Plain| *it = [1, 10, 0, 0];
        let hit = |it: &mut Plain| write(it, 20);
        let found = inferred([0; 4], &[respawn, rest, respawn, rest, hit, rest, respawn, respawn]);
        assert!(found.iter().all(|it| !it.1));
        assert_eq!(found.into_iter().flat_map(|it| it.0).collect::<Vec<_>>(), [10, 10, 20, 10, 10]);
    }

    #[test]
    fn a_respawn_that_no_trial_can_find_is_a_gap() {
        let walk = |it: &mut Plain| it[3] += 1;
        let fills_the_ring: fn(&mut Plain) = |it| *it = [2, 9, 9, 0];
        let keeps_the_ring: fn(&mut Plain) = |it| (it[0], it[1], it[3]) = (1, 9, 0);
        for respawn in [fills_the_ring, keeps_the_ring] {
            let found = inferred([0; 4], &[respawn, walk, respawn, walk]);
            assert_eq!(found[1..], [(vec![], false), (vec![], true), (vec![], false)]);
        }
    }

    #[test]
    fn a_halt_that_zeroes_most_of_the_state_is_no_gap() {
        let [walk, halt]: [fn(&mut Plain); 2] = [|it| it[3] += 1, |it| it[3] = 0];
        let hit = |it: &mut Plain| write(it, 9);
        let found = inferred([0; 4], &[hit, walk, halt, hit, walk, halt]);
        assert!(found.iter().all(|it| !it.1));
        assert_eq!(found.into_iter().flat_map(|it| it.0).collect::<Vec<_>>(), [9, 9]);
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
