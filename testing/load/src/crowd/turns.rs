//! A batch of turns, as a pipeline.
//!
//! Thousands of players do not fit in the cache, so each is fetched ahead of its turn: its mailbox
//! first, then the player and its letters, then what it points to, and then what that points to.
//! Steady players' packets are opened and encrypted several at a time.

use surefoot_game::{Lead, Playtest, Time, prefetch};
use surefoot_wire::lanes;

use super::Crowd;
use super::stragglers::OVERDUE;
use crate::DeviceAddress;
use crate::player::SteadyPlayer;

/// Replies wait in the caller's socket while virtual users run, and that wait counts as latency.
const USERS_PER_ADVANCE: usize = 256;
/// So many virtual users go through each stage together. Their oldest letters are opened at once, and
/// the processor looks up their pages of memory at once, each of which takes as long as half a turn.
const GROUP: usize = 8;

impl<G: Playtest> Crowd<G> {
    /// Runs those whose turn has come, and leaves their datagrams in the outbox.
    pub(super) fn take_due_turns(&mut self, now: Time) {
        let mut due = std::mem::take(&mut self.due);
        due.clear();
        let mut oldest = now;
        while due.len() < USERS_PER_ADVANCE
            && let Some((user, at)) = self.wheel.pop(now)
        {
            if !self.stragglers.as_mut().is_some_and(|it| it.detain(now, user, at)) {
                due.push(user);
                oldest = oldest.min(at);
            }
        }
        self.outbox.clear();
        self.victims.iter_mut().for_each(|victims| victims.reorder(now, &mut due));
        if let Some(stragglers) = &mut self.stragglers {
            self.is_behind = stragglers.are_waiting() || now.is_past(oldest, OVERDUE);
            due.extend(stragglers.release(now, oldest));
        }
        due.chunks(USERS_PER_ADVANCE).for_each(|numbers| self.take_turns(now, numbers));
        self.outbox.unencrypted.encrypt(&mut self.outbox.bytes);
        self.due = due;
    }

    /// Recalls every virtual user, in a way that leaves later replies free to wait.
    pub(super) fn recall_all(&mut self) {
        for number in 0..self.users.len() {
            self.users.get(number + 2).into_iter().for_each(prefetch);
            self.recall(number);
            self.mail.set_open(number, self.users[number].is_patient());
        }
    }

    /// Has a virtual user read its mail, and take back its player if that is steady. It must come
    /// before anything else that involves the virtual user.
    pub(super) fn recall(&mut self, number: usize) {
        self.read_mail(number, None);
        self.end_steady(number);
    }

    #[inline]
    fn end_steady(&mut self, number: usize) {
        if std::mem::take(&mut self.was_steady[number])
            && let Some(steady) = self.steady[number].take()
        {
            self.users[number].end_steady(steady);
        }
    }

    /// The oldest letter may have been given `place` in the opener.
    #[inline(never)]
    fn read_mail(&mut self, number: usize, place: Option<usize>) {
        let (user, steady, stage) =
            (&mut self.users[number], &mut self.steady[number], &mut self.stage);
        let mut opened = place.and_then(|place| self.opener.get(place));
        let was_steady = self.was_steady[number];
        let mut superseded = if self.is_behind { self.mail.count_superseded(number) } else { 0 };
        self.mail.take(number, |it| {
            let is_superseded = superseded > 0;
            superseded = superseded.saturating_sub(1);
            stage.books.tracer.queued_us = it.queued_us;
            if was_steady && let Some(player) = steady {
                if player.receive(it, opened.take(), stage).is_some() {
                    return;
                }
                steady.take().into_iter().for_each(|player| user.end_steady(player));
            }
            let to = DeviceAddress { user: number as u32, generation: it.generation };
            if !(is_superseded && user.skim(it, stage)) {
                user.receive(it.arrived, to, it.from, &mut it.packet, stage);
            }
        });
    }

    /// Has each of `numbers` read its mail and take a turn. A core has room for only so many loads
    /// at once, so the longer hints are spread among the turns.
    fn take_turns(&mut self, now: Time, numbers: &[u32]) {
        const AHEAD: usize = 2 * GROUP;
        let (count, mut deadlines) = (self.users.len(), [Time(0); USERS_PER_ADVANCE]);
        let user = |at: usize| numbers.get(at).map(|it| *it as usize).filter(|it| *it < count);
        numbers.iter().for_each(|it| self.mail.prefetch_box(*it as usize));
        (0..AHEAD).filter_map(user).for_each(|it| self.prefetch_player(it));
        (0..GROUP / 2).filter_map(user).for_each(|it| self.prefetch_behind(it));
        for (at, number) in numbers.iter().map(|it| *it as usize).enumerate() {
            if at.is_multiple_of(GROUP) {
                let soon = at + GROUP / 2;
                (soon..soon + GROUP).filter_map(user).for_each(|it| self.prefetch_behind(it));
                if lanes::are_available() {
                    self.open_mail(&numbers[at..]);
                }
            }
            if let Some(number) = user(at + 2).filter(|it| !self.was_steady[*it]) {
                self.mail.prefetch_letters(number, Lead::Near);
                self.users[number].prefetch(Lead::Near);
            }
            user(at + AHEAD).into_iter().for_each(|it| self.prefetch_player(it));
            deadlines[at] = match number.checked_sub(count) {
                None => {
                    self.read_mail(number, Some(at % GROUP));
                    self.run_steady(now, number).unwrap_or_else(|| self.run_user(now, number))
                }
                Some(outsider) => self.run_strangers(now, outsider),
            };
        }
        // In a loop of their own, the wheel's cache misses overlap.
        for (number, deadline) in numbers.iter().zip(deadlines) {
            self.wheel.arm(*number, deadline.max(Time(now.0 + 1)));
        }
    }

    #[inline(always)]
    fn prefetch_player(&self, number: usize) {
        self.mail.prefetch_letters(number, Lead::Far);
        match self.was_steady[number] {
            true => prefetch(&self.steady[number]),
            false => prefetch(&self.users[number]),
        }
    }

    #[inline(always)]
    fn prefetch_behind(&self, number: usize) {
        match self.steady_player(number) {
            Some(player) => player.prefetch(),
            None => self.users[number].prefetch(Lead::Far),
        }
    }

    #[inline(always)]
    fn steady_player(&self, number: usize) -> Option<&SteadyPlayer<G>> {
        self.was_steady.get(number).filter(|it| **it).and_then(|_| self.steady[number].as_ref())
    }

    /// Opens the oldest letter of each steady player in the group that `numbers` begin with.
    #[inline(never)]
    fn open_mail(&mut self, numbers: &[u32]) {
        for (place, number) in numbers.iter().take(GROUP).map(|it| *it as usize).enumerate() {
            if self.was_steady.get(number) == Some(&true)
                && let (Some(player), Some(letter)) =
                    (&self.steady[number], self.mail.oldest(number))
            {
                player.expect_reply(&letter.packet, &mut self.opener, place);
            }
        }
        self.opener.open();
    }

    /// Returns its next deadline, if the player is steady and has done all that is due.
    #[inline(never)]
    fn run_steady(&mut self, now: Time, number: usize) -> Option<Time> {
        self.was_steady[number].then_some(())?;
        let (player, user) = (self.steady[number].as_mut()?, &mut self.users[number]);
        self.mail.set_open(number, true);
        let deadline = player.run(now, user, &mut self.stage, &mut self.outbox);
        if player.runs_low() && !std::mem::replace(&mut self.is_low[number], true) {
            self.low.push_back(number as u32);
        }
        deadline
    }

    /// Makes one lean player's next steps, so that its turns need not. Says whether any was waiting for that.
    /// Nothing that is sent or judged depends on whether this is called.
    pub fn work_ahead(&mut self) -> bool {
        let Some(number) = self.low.pop_front().map(|it| it as usize) else { return false };
        self.is_low[number] = false;
        if let Some(player) = &mut self.steady[number] {
            player.write_ahead(&mut self.users[number], &mut self.stage);
        }
        true
    }

    /// Returns its next deadline.
    #[inline(never)]
    fn run_user(&mut self, now: Time, number: usize) -> Time {
        self.end_steady(number);
        let (user, stage) = (&mut self.users[number], &mut self.stage);
        let was_done = user.is_done();
        user.run(now, stage, &mut |from, to, packet| self.outbox.push(from, to, packet));
        self.mail.set_open(number, user.is_patient());
        if let Some(player) = user.begin_steady(now, stage) {
            (self.steady[number], self.was_steady[number]) = (Some(player), true);
        }
        let deadline = user.next_deadline(stage);
        if user.is_done() && !was_done {
            self.users_done += 1;
            self.let_another_read_back(now);
        }
        deadline
    }

    #[cold]
    fn let_another_read_back(&mut self, now: Time) {
        let number = self.stage.read_back_below;
        if number < self.users.len() {
            self.stage.read_back_below += 1;
            self.recall(number);
            self.users[number].plan_read_back(now, &self.stage);
            self.wheel.arm(number as u32, self.users[number].next_deadline(&self.stage));
        }
    }

    fn run_strangers(&mut self, now: Time, outsider: usize) -> Time {
        let (strangers, outbox) = (&mut self.strangers[outsider], &mut self.outbox);
        strangers.run(now, &mut self.stage, &mut |from, to, packet| outbox.push(from, to, packet));
        strangers.next_deadline()
    }
}
