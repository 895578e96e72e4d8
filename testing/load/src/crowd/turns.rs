//! A batch of turns, as a pipeline.
//!
//! Thousands of players do not fit in the cache, so each is fetched ahead of its turn: its mailbox
//! first, then the virtual user and its letters, then what it points to, and then what that points to.
//! Lean players' packets are opened and encrypted several at a time.

use surefoot_game::{Lead, Playtest, Time, prefetch, prefetch_start};

use super::Crowd;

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
        due.extend(std::iter::from_fn(|| self.wheel.pop(now)).take(USERS_PER_ADVANCE));
        self.outbox.clear();
        self.take_turns(&due, |crowd, number| {
            let deadline = match number.checked_sub(crowd.users.len()) {
                None => crowd.run_user(now, number),
                Some(outsider) => crowd.run_strangers(now, outsider),
            };
            crowd.wheel.arm(number as u32, deadline.max(Time(now.0 + 1)));
        });
        self.outbox.unencrypted.encrypt(&mut self.outbox.bytes);
        self.due = due;
    }

    /// Has every virtual user read its mail, in a way that leaves later replies free to wait.
    pub(super) fn read_all_mail(&mut self) {
        self.take_turns(&Vec::from_iter(0..self.users.len() as u32), |crowd, number| {
            let user = &crowd.users[number];
            crowd.mail.set_open(number, user.is_patient());
        });
    }

    /// Must come before anything else that involves the virtual user.
    pub(super) fn read_mail(&mut self, number: usize) {
        self.read_opened_mail(number, None);
    }

    /// The oldest letter may have been given `place` in the opener.
    #[inline(never)]
    fn read_opened_mail(&mut self, number: usize, place: Option<usize>) {
        let (user, stage) = (&mut self.users[number], &mut self.stage);
        let mut opened = place.and_then(|place| self.opener.get(place));
        self.mail.take(number, |it| {
            let packet = (&it.packet[..], opened.take());
            if user.receive_lean(it.arrived, (it.to, &it.from), packet, stage).is_none() {
                user.receive(it.arrived, it.to, it.from, &mut it.packet, stage);
            }
        });
    }

    /// Has each of `numbers` read its mail and take a turn. A core has room for only so many loads
    /// at once, so the longer hints are spread among the turns.
    #[inline]
    fn take_turns(&mut self, numbers: &[u32], mut turn: impl FnMut(&mut Self, usize)) {
        const AHEAD: usize = 2 * GROUP;
        let count = self.users.len();
        let user = |at: usize| numbers.get(at).map(|it| *it as usize).filter(|it| *it < count);
        (0..AHEAD).filter_map(user).for_each(|it| self.prefetch_pages(it));
        (0..AHEAD).filter_map(user).for_each(|it| self.prefetch_user(it));
        (0..GROUP).filter_map(user).for_each(|it| self.users[it].prefetch(Lead::Far));
        for (at, number) in numbers.iter().map(|it| *it as usize).enumerate() {
            if at.is_multiple_of(GROUP) {
                let group = |ahead: usize| (at + ahead..at + ahead + GROUP).filter_map(user);
                group(AHEAD).for_each(|it| self.prefetch_pages(it));
                group(GROUP).for_each(|it| self.users[it].prefetch(Lead::Far));
                self.open_mail(&numbers[at..]);
            }
            if let Some(number) = user(at + 2).filter(|it| !self.mail.was_lean(*it)) {
                self.mail.prefetch_letters(number, Lead::Near);
                self.users[number].prefetch(Lead::Near);
            }
            if number < count {
                self.read_opened_mail(number, Some(at % GROUP));
            }
            user(at + AHEAD).into_iter().for_each(|it| self.prefetch_user(it));
            turn(self, number);
        }
    }

    #[inline(always)]
    fn prefetch_pages(&self, number: usize) {
        self.mail.prefetch_box(number);
        prefetch_start(&self.users[number], 1);
    }

    #[inline(always)]
    fn prefetch_user(&self, number: usize) {
        self.mail.prefetch_letters(number, Lead::Far);
        match self.mail.was_lean(number) {
            true => self.users[number].prefetch_lean(),
            false => prefetch(&self.users[number]),
        }
    }

    /// Opens the oldest letter of each lean player in the group that `numbers` begin with.
    #[inline(never)]
    fn open_mail(&mut self, numbers: &[u32]) {
        for (place, number) in numbers.iter().take(GROUP).map(|it| *it as usize).enumerate() {
            if self.mail.was_lean(number)
                && let Some(letter) = self.mail.oldest(number)
            {
                self.users[number].expect_reply(&letter.packet, &mut self.opener, place);
            }
        }
        self.opener.open();
    }

    /// Returns its next deadline.
    #[inline(never)]
    fn run_user(&mut self, now: Time, number: usize) -> Time {
        let (user, stage) = (&mut self.users[number], &mut self.stage);
        let lean_deadline = user.run_lean(now, stage, &mut self.outbox);
        self.mail.set_lean(number, lean_deadline.is_some());
        if let Some(deadline) = lean_deadline {
            self.mail.set_open(number, true);
            return deadline;
        }
        let was_done = user.is_done();
        user.run(now, stage, &mut |from, to, packet| self.outbox.push(from, to, packet));
        self.users_done += usize::from(user.is_done() && !was_done);
        self.mail.set_open(number, user.is_patient());
        user.next_deadline(stage)
    }

    fn run_strangers(&mut self, now: Time, outsider: usize) -> Time {
        let (strangers, outbox) = (&mut self.strangers[outsider], &mut self.outbox);
        strangers.run(now, &mut self.stage, &mut |from, to, packet| outbox.push(from, to, packet));
        strangers.next_deadline()
    }
}
