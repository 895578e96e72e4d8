//! Letting a server win the race for the log's head, once it has been losing for a while.
//!
//! A small change always beats one that takes long to draft, and never learns that it had a rival. So
//! the loser asks its peers to hold their changes back. Only the store decides who wins: a word that is
//! lost or late costs time, and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::{Condvar, Mutex};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use surefoot_node::map::ServerId;
use tokio::runtime::Handle;

use super::keeper::POLL_EVERY;
use super::seen;
use crate::hub::Hub;

/// Where a server hears that another wants a turn, or no longer does. It is not part of the public API.
pub const TURN_PATH: &str = "/internal/v1/facts/turn";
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
    words: Mutex<BTreeMap<ServerId, (Word, Instant)>>,
    heard: Condvar,
}

impl Turns {
    pub fn hear(&self, word: Word) {
        let mut words = self.words.lock();
        words.retain(|_, (_, at)| at.elapsed() < LONGEST_TURN);
        if words.get(&word.server).is_none_or(|(last, _)| last.number < word.number) {
            words.insert(word.server, (word, Instant::now()));
        }
        self.heard.notify_all();
    }

    /// Waits for a moment if it is another server's turn, and returns whether it was. Of those who
    /// want one, as the `rival` does, the lowest ID goes first.
    fn give_way(&self, rival: Option<ServerId>) -> bool {
        let mut words = self.words.lock();
        let goes_first = |(word, at): &(Word, Instant)| {
            word.wants_turn
                && at.elapsed() < LONGEST_TURN
                && rival.is_none_or(|it| word.server < it)
        };
        let must_wait = words.values().any(goes_first);
        if must_wait {
            self.heard.wait_for(&mut words, POLL_EVERY);
        }
        must_wait
    }
}

/// The keeper's part in the race.
#[derive(Default)]
pub(super) struct Racer {
    last_number: u64,
    wants_turn: bool,
}

impl Racer {
    /// See [`Turns::give_way`].
    pub fn give_way(&self, hub: &Hub) -> bool {
        hub.facts.turns.give_way(self.wants_turn.then_some(hub.me.id))
    }

    /// It has lost with changes that it has been trying for so long.
    pub fn lose(&mut self, hub: &Arc<Hub>, runtime: &Handle, tried_for: Duration) {
        if tried_for > ASK_AFTER {
            let told = runtime.spawn(tell_peers(hub.clone(), self.say(hub, true)));
            // A peer that has yet to hear would spoil the next try too, but a dead one must not delay it.
            runtime.block_on(async { tokio::time::timeout(POLL_EVERY, told).await.ok() });
        }
    }

    pub fn end_turn(&mut self, hub: &Arc<Hub>, runtime: &Handle) {
        if self.wants_turn {
            runtime.spawn(tell_peers(hub.clone(), self.say(hub, false)));
        }
    }

    fn say(&mut self, hub: &Hub, wants_turn: bool) -> Word {
        (self.last_number, self.wants_turn) = (self.last_number + 1, wants_turn);
        Word { server: hub.me.id, number: self.last_number, wants_turn }
    }
}

async fn tell_peers(hub: Arc<Hub>, word: Word) {
    let peers = seen::peers_that_are_up(&hub).await.unwrap_or_default();
    let calls = peers.into_iter().filter_map(|it| hub.call(Method::POST, it, TURN_PATH));
    join_all(calls.map(|it| it.timeout(LONGEST_TURN).json(&word).send())).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_ends_at_its_servers_word_or_by_itself_and_two_never_wait_for_each_other() {
        let (turns, server) = (Turns::default(), ServerId(2));
        let keeps_waiting = |rival: Option<u16>, number, wants_turn| {
            turns.hear(Word { server, number, wants_turn });
            turns.give_way(rival.map(ServerId))
        };
        assert!(keeps_waiting(None, 1, true) && keeps_waiting(Some(3), 2, true));
        assert!(!keeps_waiting(Some(1), 3, true) && !keeps_waiting(None, 5, false));
        assert!(!keeps_waiting(None, 4, true), "a word that was overtaken counts");
        assert!(keeps_waiting(None, 6, true));
        turns.words.lock().values_mut().for_each(|(_, at)| *at -= LONGEST_TURN);
        assert!(!turns.give_way(None));
    }
}
