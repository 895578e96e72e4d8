//! Letting a server win the race for the log's head, once it has been losing for a while.
//!
//! A small change always beats one that takes long to draft, and never learns that it had a rival. So
//! the loser asks its peers to hold their changes back. Only the store decides who wins: a word that is
//! lost or late costs time, and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surefoot_game::Time;
use surefoot_types::map::ServerId;

use crate::{Host, Message};

/// A change that is dated 500 ms ahead has about 180 ms to reach every server.
pub const POLL_EVERY: Duration = Duration::from_millis(25);
/// Small changes that race win sooner than this, and need no word to every server.
const ASK_AFTER: Duration = Duration::from_millis(50);
/// A server that dies during its turn holds the others up for so long.
const LONGEST_TURN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Word {
    server: ServerId,
    /// It rises with each word of one process, since they may overtake each other.
    number: u64,
    wants_turn: bool,
}

/// The peers' latest words, and when each came.
#[derive(Default)]
pub struct Turns {
    words: Mutex<BTreeMap<ServerId, (Word, Time)>>,
    /// To drop this wakes the keeper.
    waiting: Mutex<Option<oneshot::Sender<()>>>,
}

impl Turns {
    pub fn hear(&self, now: Time, word: Word) {
        let mut words = self.words.lock();
        words.retain(|_, (_, at)| now - *at < LONGEST_TURN);
        if words.get(&word.server).is_none_or(|(last, _)| last.number < word.number) {
            words.insert(word.server, (word, now));
        }
        self.waiting.lock().take();
    }

    /// Whether it is another server's turn. Of those who want one, as the `rival` does, the lowest ID goes first.
    fn is_anothers(&self, now: Time, rival: Option<ServerId>) -> bool {
        self.words.lock().values().any(|(word, at)| {
            word.wants_turn && now - *at < LONGEST_TURN && rival.is_none_or(|it| word.server < it)
        })
    }
}

/// The keeper's part in the race.
#[derive(Default)]
pub struct Racer {
    last_number: u64,
    wants_turn: bool,
}

impl Racer {
    /// Waits for a moment if it is another server's turn, and returns whether it was.
    pub async fn give_way(&self, host: &impl Host, turns: &Turns) -> bool {
        let (waiting, heard) = oneshot::channel();
        *turns.waiting.lock() = Some(waiting);
        let must_wait = turns.is_anothers(host.now(), self.wants_turn.then_some(host.me()));
        if must_wait {
            host.within(POLL_EVERY, heard).await;
        }
        must_wait
    }

    /// It has lost with changes that it has been trying for so long.
    pub async fn lose(&mut self, host: &impl Host, tried_for: Duration) {
        if tried_for > ASK_AFTER {
            // A peer that has yet to hear would spoil the next try too, but a dead one must not delay it.
            self.say(host, true, POLL_EVERY).await;
        }
    }

    pub async fn end_turn(&mut self, host: &impl Host) {
        if self.wants_turn {
            self.say(host, false, Duration::ZERO).await;
        }
    }

    async fn say(&mut self, host: &impl Host, wants_turn: bool, patience: Duration) {
        (self.last_number, self.wants_turn) = (self.last_number + 1, wants_turn);
        let word = Word { server: host.me(), number: self.last_number, wants_turn };
        let peers = host.peers_that_are_up().await.into_iter().flatten();
        host.within(patience, join_all(peers.map(|it| host.send(it, Message::Turn(word))))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_ends_at_its_servers_word_or_by_itself_and_two_never_wait_for_each_other() {
        let (turns, server, now) = (Turns::default(), ServerId(2), Time(0));
        let keeps_waiting = |rival: Option<u16>, number, wants_turn| {
            turns.hear(now, Word { server, number, wants_turn });
            turns.is_anothers(now, rival.map(ServerId))
        };
        assert!(keeps_waiting(None, 1, true) && keeps_waiting(Some(3), 2, true));
        assert!(!keeps_waiting(Some(1), 3, true) && !keeps_waiting(None, 5, false));
        assert!(!keeps_waiting(None, 4, true), "a word that was overtaken counts");
        assert!(keeps_waiting(None, 6, true));
        assert!(!turns.is_anothers(now + LONGEST_TURN, None));
    }
}
