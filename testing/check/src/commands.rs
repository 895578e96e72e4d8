//! A session's commands: each shows once, only if issued, and where it was promised.

use surefoot_game::{Era, MAX_COMMAND_BYTES, Tick, Time};
use surefoot_node::commands::{MAX_PENDING_COMMANDS, Receipt};
use surefoot_wire::state::{MAX_COMMAND_MARKS, Mark};

use crate::Promise;
use crate::violation::{Objection, broken};

pub(crate) type CommandBytes = [u8; MAX_COMMAND_BYTES];

struct Issued {
    key: u128,
    bytes: CommandBytes,
    promised: Option<Tick>,
    issued_at: Time,
    /// The era of its first receipt. That does not say whether an earlier era applied it too.
    answered_in: Option<Era>,
    /// Whether it was issued again once its era was known to have ended without it.
    repeated_after_its_era: bool,
    /// How many losses had been accepted when it was first issued.
    losses_before: u32,
}

#[derive(Default)]
pub(crate) struct Commands {
    issued: Vec<Issued>,
    shown: Vec<(Tick, CommandBytes)>,
    /// Where a command may have been applied without showing.
    excused: Vec<(Tick, CommandBytes)>,
    /// Promises that no state has been held against yet.
    due: Vec<(Receipt, CommandBytes)>,
    /// What was due when the last era ended. It is due at this era's first step, unless it was lost.
    /// This is only a guess: a loss or a restore may add commands, drop them and number them anew.
    carried: Vec<(Receipt, CommandBytes)>,
    /// What each era's first step did apply, once a read's list of applied commands has told.
    first_steps: Vec<(Era, Vec<(Receipt, u128)>)>,
    /// Ticks that were promised, and whose era is known to have ended before them.
    never_reached: Vec<Tick>,
    /// What happened up to here was taken on trust.
    unknown_until: Tick,
}

/// The number of the oldest command in `marks`, if older ones may have been left out for room.
pub(crate) fn listed_from(marks: &[Mark]) -> Option<u64> {
    let mut numbers = marks.iter().filter_map(|mark| match mark {
        Mark::Command { number, .. } => Some(*number),
        Mark::Fillers { .. } => None,
    });
    let is_full = numbers.clone().count() >= MAX_COMMAND_MARKS;
    numbers.next().filter(|_| is_full)
}

/// Whether an era's first step may be the one for `tick`. An import takes a tick before it.
pub(crate) fn may_be_first_step(tick: Tick) -> bool {
    tick.era().0 > 0 && tick <= tick.era().first_tick() + 2
}

impl Commands {
    pub fn issue(&mut self, now: Time, key: u128, bytes: CommandBytes, losses_before: u32) {
        match self.issued.iter_mut().find(|issued| issued.key == key) {
            Some(issued) => {
                issued.repeated_after_its_era =
                    issued.promised.is_some_and(|tick| self.never_reached.contains(&tick));
            }
            None => self.issued.push(Issued {
                key,
                bytes,
                promised: None,
                issued_at: now,
                answered_in: None,
                repeated_after_its_era: false,
                losses_before,
            }),
        }
    }

    /// Takes a receipt, while the session is known to have reached `era`.
    pub fn promise(&mut self, key: u128, receipt: Receipt, era: Era) -> Result<(), Objection> {
        let Some(issued) = self.issued.iter_mut().find(|issued| issued.key == key) else {
            return broken(Promise::S6, "a command was promised that nobody issued");
        };
        let tick = receipt.tick;
        let is_excused = self.excused.contains(&(tick, issued.bytes));
        issued.answered_in.get_or_insert(tick.era());
        match issued.promised.replace(tick) {
            Some(earlier) if earlier == tick && issued.repeated_after_its_era => {
                return broken(
                    Promise::S10,
                    "a command is still confirmed, but a new era dropped it",
                );
            }
            Some(earlier) if earlier == tick => {}
            // The copy that a loss kept may have ended its era in a way that was never committed.
            Some(_) if is_excused && tick.era() < era => {}
            Some(earlier) if earlier.era() == tick.era() => {
                return broken(
                    Promise::S10,
                    format!("the command was also promised for tick {earlier}"),
                );
            }
            _ if is_excused => {}
            _ => self.due.push((receipt, issued.bytes)),
        }
        Ok(())
    }

    /// Notes a receipt that an import may overturn. Nothing is held against it, but if the marks
    /// have no room for the command, a replay tries it there.
    pub fn carry(&mut self, key: u128, receipt: Receipt) {
        if let Some(issued) = self.issued.iter_mut().find(|issued| issued.key == key) {
            issued.answered_in.get_or_insert(receipt.tick.era());
            let bytes = issued.bytes;
            self.carried.retain(|(_, carried)| *carried != bytes);
            self.carried.insert(0, (receipt, bytes));
        }
    }

    /// Takes the commands that a read lists as applied by the first step of `era`. Like marks, they
    /// only say what to replay. Returns whether that was news.
    pub fn learn_first_step(&mut self, era: Era, applied: &[(u128, Receipt)]) -> bool {
        let is_news = self.first_step(era).is_none();
        if is_news {
            self.first_steps.push((era, applied.iter().map(|&(key, it)| (it, key)).collect()));
        }
        is_news
    }

    fn first_step(&self, era: Era) -> Option<&[(Receipt, u128)]> {
        self.first_steps.iter().find(|(known, _)| *known == era).map(|(_, it)| &it[..])
    }

    /// Whether the step after `head` may be its era's first, and may have applied a command that
    /// has no receipt for this era, and that `marks` had no room for.
    pub fn awaits_first_step(&self, head: Tick, marks: &[Mark]) -> bool {
        let commands = || {
            marks.iter().filter_map(|mark| match *mark {
                Mark::Command { tick, bytes, .. } => Some((tick, bytes)),
                Mark::Fillers { .. } => None,
            })
        };
        head == self.unknown_until
            && may_be_first_step(head + 1)
            && listed_from(marks).is_some_and(|number| number > 1)
            && commands().all(|(tick, _)| tick > head)
            && self.first_step(head.era()).is_none()
            && self.unbound(head.era()).any(|it| commands().all(|(_, bytes)| bytes != it.bytes))
    }

    /// Those that no receipt has promised a tick of `era`.
    fn unbound(&self, era: Era) -> impl Iterator<Item = &Issued> {
        self.issued.iter().filter(move |it| it.promised.is_none_or(|tick| tick.era() != era))
    }

    /// The cluster said that too many commands are waiting.
    pub fn refuse(&self) -> Result<(), Objection> {
        match self.issued.len() {
            count @ ..=MAX_PENDING_COMMANDS => broken(
                Promise::S11,
                format!("a command was kept out, though only {count} were sent"),
            ),
            _ => Ok(()),
        }
    }

    pub fn show(&mut self, tick: Tick, bytes: CommandBytes) -> Result<(), Objection> {
        self.shown.push((tick, bytes));
        let issued = self.issued.iter().filter(|issued| issued.bytes == bytes).count();
        let shown =
            self.shown.iter().filter(|it| it.1 == bytes && it.0.era() == tick.era()).count();
        match issued {
            0 => broken(Promise::S6, format!("nobody issued the command at tick {tick}")),
            _ if shown > issued => {
                broken(Promise::S10, format!("a command showed again at tick {tick}"))
            }
            _ => Ok(()),
        }
    }

    /// Holds the promises up to `head` against what has shown.
    #[inline]
    pub fn check_due(&mut self, head: Tick) -> Result<(), Objection> {
        while let Some(at) = self.due.iter().position(|(receipt, _)| receipt.tick <= head) {
            let (Receipt { tick, .. }, bytes) = self.due.remove(at);
            if tick > self.unknown_until && !self.shown.contains(&(tick, bytes)) {
                return broken(
                    Promise::S10,
                    format!("the command saved for tick {tick} never showed"),
                );
            }
        }
        Ok(())
    }

    /// Whether a receipt has told of an era after this one, for which no more are then to be had.
    pub fn has_outlived(&self, era: Era) -> bool {
        self.issued.iter().any(|it| it.answered_in > Some(era))
    }

    /// Whether one that was issued by `now` has no receipt from `era` or before, has not shown, and
    /// is not among `marks`.
    pub fn awaits_receipt(&self, now: Time, era: Era, marks: &[Mark]) -> bool {
        self.issued.iter().any(|issued| {
            let is_it =
                |mark: &Mark| matches!(mark, Mark::Command { bytes, .. } if *bytes == issued.bytes);
            issued.answered_in.is_none_or(|answered_in| answered_in > era)
                && issued.issued_at.micros() <= now.micros()
                && !marks.iter().any(is_it)
                && !self.has_shown(issued.bytes)
        })
    }

    fn unanswered(&self) -> impl Iterator<Item = CommandBytes> {
        self.issued.iter().filter(|issued| issued.promised.is_none()).map(|issued| issued.bytes)
    }

    /// Those that have neither been answered nor shown.
    pub fn unplaced(&self) -> impl Iterator<Item = CommandBytes> {
        self.unanswered().filter(|bytes| !self.has_shown(*bytes))
    }

    /// The keys and bytes of those that were promised, and have not shown.
    pub fn unshown(&self) -> impl Iterator<Item = (u128, CommandBytes)> {
        let unshown = |it: &&Issued| it.promised.is_some() && !self.has_shown(it.bytes);
        self.issued.iter().filter(unshown).map(|issued| (issued.key, issued.bytes))
    }

    fn has_shown(&self, bytes: CommandBytes) -> bool {
        self.shown.iter().any(|shown| shown.1 == bytes)
    }

    pub fn any_issued(&self) -> bool {
        !self.issued.is_empty()
    }

    /// Excuses the command at `tick`, if it was issued before the last of so many accepted `losses`.
    pub fn excuse_if_before_loss(&mut self, key: u128, tick: Tick, losses: u32) {
        let issued = self.issued.iter().filter(|it| it.key == key && it.losses_before < losses);
        self.excused.extend(issued.map(|issued| (tick, issued.bytes)));
    }

    pub fn trust_until(&mut self, tick: Tick) {
        self.unknown_until = tick;
        self.due.retain(|(receipt, _)| receipt.tick > tick);
    }

    /// The next promise, of those for ticks before `end`.
    pub fn next_due_before(&self, end: Tick) -> Option<(Tick, CommandBytes)> {
        self.due.iter().map(|(it, bytes)| (it.tick, *bytes)).filter(|it| it.0 < end).min()
    }

    /// A loss may have found a copy of an earlier era that went further than the last loss's did.
    pub fn doubt_earlier_eras(&mut self) {
        self.never_reached.clear();
    }

    /// A new era begins at `start`. The last is known to have ended just before `unreached`, if given.
    pub fn begin_era(&mut self, start: Tick, unreached: Option<Tick>) {
        self.never_reached.extend(unreached);
        let (later, mut earlier): (Vec<_>, Vec<_>) =
            self.carried.drain(..).partition(|(it, _)| it.tick > start);
        earlier.retain(|(it, _)| it.tick == self.unknown_until + 1);
        self.carried = earlier;
        self.carried.extend(self.due.extract_if(.., |(it, _)| it.tick < start));
        self.carried.iter_mut().for_each(|(receipt, _)| receipt.tick = start + 1);
        self.carried.splice(..0, later);
    }

    /// The commands that were promised for `tick` or that a read has placed there, and their
    /// numbers. With `may_guess`, and no such read, also those that the last era may have left.
    pub fn promised_for(
        &self,
        tick: Tick,
        may_guess: bool,
    ) -> impl Iterator<Item = (u64, CommandBytes)> {
        let first_step = self.first_step(tick.era());
        let guessed = self.carried.iter().filter(move |_| may_guess && first_step.is_none());
        let promised = self.due.iter().chain(guessed).filter(move |(it, _)| it.tick == tick);
        let listed = first_step.into_iter().flatten().filter(move |(it, _)| it.tick == tick);
        promised.map(|(it, bytes)| (it.number, *bytes)).chain(listed.filter_map(
            move |(it, key)| {
                Some((it.number, self.unbound(tick.era()).find(|issued| issued.key == *key)?.bytes))
            },
        ))
    }

    /// Whether a command whose receipt binds nobody may lie beyond `head`, where only marks could tell.
    pub fn in_doubt(&self, head: Tick) -> bool {
        let is_unbound = |it: &Issued| it.promised.is_none() && it.answered_in.is_some();
        self.carried.iter().any(|(receipt, _)| receipt.tick > head)
            || self.issued.iter().any(|it| is_unbound(it) && !self.has_shown(it.bytes))
    }
}
