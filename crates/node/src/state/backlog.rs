//! The end of a follower's log, which its session table has yet to take.
//!
//! A follower does so little for an input that it would mostly wait for the session's memory. So
//! steps pile up for a few ticks, and each session is then fetched once for all of its own. Only
//! entries that are sure to apply may wait, and none that changes who is there or how they connect.

use surefoot_game::{Game, prefetch};
use surefoot_wire::codec::Reader;

use super::entry::{Change, Entry};
use super::packing::is_whole_state;
use super::session::Session;
use super::session_table::SessionTable;

#[derive(Default)]
pub(crate) struct Backlog {
    /// How much of the log's end it is.
    pub bytes: usize,
    /// How far it moves the shard's clock.
    pub ticks: u64,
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
                self.ticks += u64::from(ticks);
                true
            }
            _ => false,
        }
    }

    /// Empties it into `sessions`. `log` ends with its entries.
    pub fn apply<G: Game>(&mut self, log: &[u8], sessions: &mut SessionTable<G>, game: &G) {
        let mut entries = Reader::new(&log[log.len() - std::mem::take(self).bytes..]);
        // An input takes several bytes, so below this few of the sessions have one.
        if entries.rest().len() > sessions.len() {
            sessions.sessions().for_each(|session| prefetch(&session.tick));
            sessions.sessions().for_each(Session::prefetch_deferred);
        }
        while let Some(entry) = Entry::read(&mut entries) {
            let applied = entry.and_then(|entry| sessions.apply(game, &entry));
            applied.expect("only what applies is let wait");
        }
    }
}
