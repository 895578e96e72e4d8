//! The end of a follower's log, which its session table has yet to take.
//!
//! A follower does so little for an input that it would mostly wait for the session's memory. So
//! steps pile up for a few ticks, and each session is then fetched once for all of its own. Only
//! entries that are sure to apply may wait, and none that changes who is there or how they connect.

use surefoot_game::{Game, Zeroable, prefetch};
use surefoot_wire::codec::Reader;
use surefoot_wire::{Rejected, Slot};

use super::entry::{Change, Entry};
use super::input_batch::LastInputs;
use super::packing::is_whole_state;
use super::session_table::SessionTable;

/// More than a session usually has in one backlog.
const GATHERED_INPUTS: usize = 18;
/// A session is fetched from memory this many slots before its turn.
const PREFETCH_AHEAD: usize = 6;

#[derive(Default)]
pub(crate) struct Backlog {
    /// How much of the log's end it is.
    pub bytes: usize,
    /// How far it moves the shard's clock.
    pub ticks: u8,
}

impl Backlog {
    /// Takes in the first entries, as far as they may wait, and returns their length. The caller
    /// must add them to the log.
    #[inline]
    pub fn admit<G: Game>(&mut self, sessions: &SessionTable<G>, entries: &[u8]) -> usize {
        let mut rest = Reader::new(entries);
        loop {
            let admitted = entries.len() - rest.rest().len();
            if !self.admits_next(sessions, &mut rest) {
                self.bytes += admitted;
                return admitted;
            }
        }
    }

    fn admits_next<G: Game>(&mut self, sessions: &SessionTable<G>, log: &mut Reader) -> bool {
        match Entry::<G>::read(log) {
            Some(Ok(Entry::Inputs(inputs))) => inputs.all_slots(|it| sessions.get(it).is_some()),
            Some(Ok(Entry::Filler(slot))) => sessions.get(slot).is_some(),
            Some(Ok(Entry::Change(slot, Change::State(state)))) => {
                sessions.get(slot).is_some() && is_whole_state::<G::State>(state)
            }
            Some(Ok(Entry::Clock(ticks))) => {
                let total = u8::try_from(ticks).ok().and_then(|it| self.ticks.checked_add(it));
                total.inspect(|total| self.ticks = *total).is_some()
            }
            _ => false,
        }
    }

    /// Empties it into `sessions`. `log` ends with its entries.
    pub fn apply<G: Game>(&mut self, log: &[u8], sessions: &mut SessionTable<G>, game: &G) {
        let mut entries = Reader::new(&log[log.len() - std::mem::take(self).bytes..]);
        // An input takes several bytes, so below this few of the sessions have two.
        let applied = if entries.rest().len() > 4 * sessions.slot_count() {
            Gathering::new(sessions, game).apply(entries)
        } else {
            let mut entries = std::iter::from_fn(|| Entry::read(&mut entries));
            entries.try_for_each(|entry| sessions.apply(game, &entry?).map(drop))
        };
        applied.expect("only what applies is let wait");
    }
}

/// Sorts a backlog's inputs by session, in memory that is small enough to stay in the cache.
struct Gathering<'a, G: Game> {
    sessions: &'a mut SessionTable<G>,
    game: &'a G,
    /// The shard's clock at the start of the backlog.
    first_clock: u64,
    /// By slot.
    gathered: Vec<Gathered<G::Input>>,
}

/// Some inputs of one session, in order.
#[derive(Clone, Copy)]
struct Gathered<Input> {
    count: u8,
    /// How far the clock had moved when each was logged.
    ticks: [u8; GATHERED_INPUTS],
    inputs: [Input; GATHERED_INPUTS],
}

impl<'a, G: Game> Gathering<'a, G> {
    fn new(sessions: &'a mut SessionTable<G>, game: &'a G) -> Self {
        let none = Gathered { count: 0, ticks: [0; _], inputs: [Zeroable::zeroed(); _] };
        let gathered = vec![none; sessions.slot_count()];
        Gathering { first_clock: sessions.clock, sessions, game, gathered }
    }

    fn apply(mut self, mut entries: Reader) -> Result<(), Rejected> {
        let mut last_inputs = std::mem::replace(&mut self.sessions.last_inputs, LastInputs::NONE);
        while let Some(entry) = Entry::read(&mut entries).transpose()? {
            match entry {
                Entry::Inputs(inputs) => {
                    let ticks = (self.sessions.clock - self.first_clock) as u8;
                    inputs.unpack(&mut last_inputs, |slot, input| self.add(slot, ticks, input))?;
                    continue;
                }
                Entry::Filler(slot) | Entry::Change(slot, _) => self.deliver(slot)?,
                _ => {}
            }
            self.sessions.apply(self.game, &entry)?;
        }
        self.sessions.last_inputs = last_inputs;
        for at in 0..self.gathered.len() {
            let ahead = |slots| self.sessions.get(Slot((at + slots) as u16));
            ahead(2 * PREFETCH_AHEAD).inspect(|session| prefetch(&session.tick));
            ahead(PREFETCH_AHEAD).inspect(|session| session.prefetch_deferred());
            self.deliver(Slot(at as u16))?;
        }
        Ok(())
    }

    #[inline(always)]
    fn add(&mut self, slot: Slot, ticks: u8, input: &G::Input) -> Result<(), Rejected> {
        let gathered = &mut self.gathered[usize::from(slot.0)];
        let at = usize::from(gathered.count);
        (gathered.ticks[at], gathered.inputs[at]) = (ticks, *input);
        gathered.count += 1;
        if at + 1 == GATHERED_INPUTS { self.deliver(slot) } else { Ok(()) }
    }

    /// Gives a session the inputs that have been gathered for it.
    fn deliver(&mut self, slot: Slot) -> Result<(), Rejected> {
        let Gathered { count, ticks, inputs } = &mut self.gathered[usize::from(slot.0)];
        let count = usize::from(std::mem::take(count));
        if count == 0 {
            return Ok(());
        }
        let clocks = ticks.iter().map(|ticks| self.first_clock + u64::from(*ticks));
        self.sessions.step_later(self.game, slot, clocks.zip(&inputs[..count]))
    }
}
