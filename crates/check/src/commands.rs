//! A session's commands: each shows at most once, only if issued, and where it was promised.

use surefoot_game::{MAX_COMMAND_BYTES, Tick};

use crate::Promise;
use crate::violation::{Objection, broken};

pub(crate) type CommandBytes = [u8; MAX_COMMAND_BYTES];

struct Issued {
    key: u128,
    bytes: CommandBytes,
    promised: Option<Tick>,
}

#[derive(Default)]
pub(crate) struct Commands {
    issued: Vec<Issued>,
    shown: Vec<(Tick, CommandBytes)>,
    /// Where a command may have been applied without showing.
    excused: Vec<(Tick, CommandBytes)>,
    /// Promises that no state has been held against yet.
    due: Vec<(Tick, CommandBytes)>,
    /// What happened up to here was taken on trust.
    unknown_until: Tick,
}

impl Commands {
    pub fn issue(&mut self, key: u128, bytes: CommandBytes) {
        if self.issued.iter().all(|issued| issued.key != key) {
            self.issued.push(Issued { key, bytes, promised: None });
        }
    }

    pub fn promise(&mut self, key: u128, tick: Tick) -> Result<(), Objection> {
        let Some(issued) = self.issued.iter_mut().find(|issued| issued.key == key) else {
            return broken(Promise::S6, "a command was promised that nobody issued");
        };
        match issued.promised.replace(tick) {
            Some(earlier) if earlier == tick => {}
            Some(earlier) if earlier.era() == tick.era() => {
                return broken(
                    Promise::S2,
                    format!("the command was also promised for tick {earlier}"),
                );
            }
            // After a loss, a repeat is a new command.
            Some(_) => {
                let again = Issued { promised: Some(tick), ..*issued };
                self.due.push((tick, again.bytes));
                self.issued.push(again);
            }
            None if self.excused.contains(&(tick, issued.bytes)) => {}
            None => self.due.push((tick, issued.bytes)),
        }
        Ok(())
    }

    pub fn show(&mut self, tick: Tick, bytes: CommandBytes) -> Result<(), Objection> {
        self.shown.push((tick, bytes));
        let issued = self.issued.iter().filter(|issued| issued.bytes == bytes).count();
        let shown =
            self.shown.iter().filter(|it| it.1 == bytes && it.0.era() == tick.era()).count();
        match issued {
            0 => broken(Promise::S6, format!("nobody issued the command at tick {tick}")),
            _ if shown > issued => {
                broken(Promise::S2, format!("a command showed again at tick {tick}"))
            }
            _ => Ok(()),
        }
    }

    /// Holds the promises up to `head` against what has shown.
    #[inline]
    pub fn check_due(&mut self, head: Tick) -> Result<(), Objection> {
        while let Some(at) = self.due.iter().position(|(tick, _)| *tick <= head) {
            let promised @ (tick, _) = self.due.remove(at);
            if tick > self.unknown_until && !self.shown.contains(&promised) {
                return broken(
                    Promise::S1,
                    format!("the command saved for tick {tick} never showed"),
                );
            }
        }
        Ok(())
    }

    pub fn unanswered(&self) -> impl Iterator<Item = CommandBytes> {
        self.issued.iter().filter(|issued| issued.promised.is_none()).map(|issued| issued.bytes)
    }

    pub fn excuse(&mut self, tick: Tick, bytes: CommandBytes) {
        self.excused.push((tick, bytes));
    }

    pub fn trust_until(&mut self, tick: Tick) {
        self.unknown_until = tick;
    }

    pub fn promised_for(&self, tick: Tick) -> impl Iterator<Item = CommandBytes> {
        self.due.iter().filter(move |due| due.0 == tick).map(|due| due.1)
    }

    /// Whether a command may lie ahead at a place, or in an order, that only marks could tell.
    pub fn in_doubt(&self) -> bool {
        let unseen = |bytes| self.shown.iter().all(|shown| shown.1 != bytes);
        self.due.iter().any(|due| self.promised_for(due.0).count() > 1)
            || self.issued.iter().any(|issued| issued.promised.is_none() && unseen(issued.bytes))
    }
}
