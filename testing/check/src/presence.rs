//! Whether a player exists, across accepted losses. One loss can take a player back once, or away
//! once. After that the player must stay as the loss left it.

use surefoot_game::{Era, Time};

use crate::Promise;
use crate::violation::{Verdict, broken};

#[derive(Default)]
pub(crate) struct Presence {
    /// The newest era in which the player has been shown, and when it first was.
    shown: Option<(Era, Time)>,
    /// When a read first found it missing since then.
    missing_at: Option<Time>,
    /// How many of the accepted losses it has felt.
    losses_felt: u32,
}

impl Presence {
    #[inline]
    pub fn show(&mut self, now: Time, era: Era) {
        if self.shown.is_none_or(|(newest, _)| era > newest) {
            let was_missing = self.missing_at.take().is_some();
            self.losses_felt += u32::from(self.shown.is_some() && !was_missing);
            self.shown = Some((era, now));
        }
    }

    /// The player has been shown in an era that continues the last.
    pub fn show_without_loss(&mut self, now: Time, era: Era) {
        if self.shown.is_none_or(|(newest, _)| era > newest) {
            (self.shown, self.missing_at) = (Some((era, now)), None);
        }
    }

    /// Whether so many accepted `losses` would explain one more era.
    pub fn can_feel_another(&self, losses: u32) -> bool {
        losses > self.losses_felt || self.missing_at.is_some()
    }

    /// Whether so many accepted `losses` are enough for the new era that has just been shown.
    pub fn is_explained_by(&self, losses: u32) -> bool {
        losses >= self.losses_felt.max(1)
    }

    /// A read that was sent at `asked` found no such player, after so many accepted `losses`.
    pub fn miss(&mut self, asked: Time, now: Time, losses: u32) -> Verdict {
        let was_shown = self.shown.is_some_and(|(_, at)| at.micros() <= asked.micros());
        if !was_shown || self.missing_at.is_some() {
            return Ok(());
        } else if self.losses_felt >= losses {
            return broken(Promise::S1, "the player is gone");
        }
        self.losses_felt += 1;
        self.missing_at = Some(now);
        Ok(())
    }

    /// A read that was sent at `asked` found progress from before the era that it was read in.
    pub fn find_old_progress(&self, asked: Time, losses: u32) -> Verdict {
        if self.missing_at.is_some_and(|at| at.micros() < asked.micros())
            && self.losses_felt >= losses
        {
            return broken(Promise::S1, "a player that was lost has come back from an old copy");
        }
        Ok(())
    }
}
