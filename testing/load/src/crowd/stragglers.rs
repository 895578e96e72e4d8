//! Players whom the generator has left waiting until fillers came rejoin the others one at a time.
//!
//! Such a player costs several steps for each tick, where a lean one costs one. If all of them took
//! their turns in order, a round would again last longer than the grace before fillers, and the
//! generator would never catch up. So those who have caught up go first, and stay cheap. A straggler's
//! schedule stands meanwhile, and all its replies are kept and checked.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_game::Time;

/// A turn that is this late shows that the generator is behind.
pub(super) const OVERDUE: Duration = Duration::from_millis(50);
/// By the time that such a turn's packet arrives, fillers have taken its first inputs' ticks.
const STRAGGLES_AFTER: Duration = Duration::from_millis(450);
/// One rejoins in each advance in which no other turn is later than this.
const KEEPING_UP: Duration = Duration::from_millis(30);
/// One does after so long all the same, so that none waits for ever.
const LONGEST_HOLD: Duration = Duration::from_millis(100);

pub(super) struct Stragglers {
    /// The longest overdue first.
    waiting: VecDeque<u32>,
    /// By virtual user.
    is_waiting: Vec<bool>,
    /// Since when the others have been too late.
    held_since: Option<Time>,
}

impl Stragglers {
    pub fn new(users: usize) -> Stragglers {
        Stragglers { waiting: VecDeque::new(), is_waiting: vec![false; users], held_since: None }
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn includes(&self, user: u32) -> bool {
        self.is_waiting.get(user as usize) == Some(&true)
    }

    /// Says whether a virtual user whose turn was `due` then must wait here. Outsiders never do.
    #[inline]
    pub fn detain(&mut self, now: Time, user: u32, due: Time) -> bool {
        let is_waiting = self.is_waiting.get_mut(user as usize);
        let Some(is_waiting) = is_waiting.filter(|_| now.is_past(due, STRAGGLES_AFTER)) else {
            return false;
        };
        if !std::mem::replace(is_waiting, true) {
            self.waiting.push_back(user);
        }
        true
    }

    /// The next to take a turn, if any may. The others' oldest turn in this advance was `due` then.
    pub fn release(&mut self, now: Time, due: Time) -> Option<u32> {
        if now.is_past(due, KEEPING_UP)
            && !now.is_past(*self.held_since.get_or_insert(now), LONGEST_HOLD)
        {
            return None;
        }
        self.held_since = None;
        self.waiting.pop_front().inspect(|user| self.is_waiting[*user as usize] = false)
    }
}
