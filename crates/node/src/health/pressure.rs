//! What the loop around a worker tells it of the time that it has. The worker reads no clock, so
//! it cannot know this by itself.

const BUSY_ABOVE_PERCENT: u8 = 50;
/// How busy a worker says it is when it has no time for more.
pub(crate) const PRESSED_PERCENT: u8 = 100;

/// How hard pressed a worker is. The default is not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// How it keeps up with its players' packets just now.
    pub queue: Queue,
    /// How much of the last few ticks its passes took.
    pub busy_percent: u8,
    /// It may keep up, but would not with more players.
    pub crowded: bool,
    /// How much of the last second its replies have been late.
    pub gait: Gait,
}

impl Pressure {
    /// Whether a burst would make replies late, so that work which can wait should be spread out.
    #[inline]
    pub(crate) fn is_busy(self) -> bool {
        self.busy_percent > BUSY_ABOVE_PERCENT
    }

    /// What the other workers are told.
    pub(crate) fn told_percent(self) -> u8 {
        let is_pressed = self.crowded || self.gait > Gait::Steady;
        if is_pressed { PRESSED_PERCENT } else { self.busy_percent.min(PRESSED_PERCENT - 1) }
    }
}

/// The players' receive queue, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    /// This pass emptied it.
    #[default]
    Emptied,
    /// It did not. A player who seems silent may be in there, so fillers wait longer.
    Behind,
    /// It is building up, so every second packet of inputs is passed over. Most of an input's cost
    /// is its packet and its reply, so this makes a few inputs a tick late where the queue would
    /// make all of them later.
    Shedding,
    /// Even that does not empty it. No silence is held against a player for a while.
    Strained,
}

/// How steadily passes follow each other, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gait {
    /// Replies are seldom late.
    #[default]
    Steady,
    /// They often are, so it tells the others that it has no time.
    Uneven,
    /// Its own players would be better off elsewhere.
    Limping,
}
