//! A player store that answers at once, unless a test spoils it.

use std::collections::BTreeMap;

use surefoot_node::MemoryStore;
use surefoot_node::map::Cluster;
use surefoot_node::store::{Answer, Failure, Op, Request, Row};

use super::SERVERS;

#[derive(Default)]
pub struct Store {
    pub contents: MemoryStore,
    /// The requests of these servers time out, and are kept in `late_requests`.
    pub is_away_for: [bool; SERVERS],
    /// The same happens to every write.
    pub takes_no_writes: bool,
    /// Or to the writes of this server alone.
    pub takes_no_writes_of: Option<usize>,
    /// A read times out if its rows have more bytes than this.
    pub bytes_in_time: Option<usize>,
    pub late_requests: Vec<Request>,
    /// Requests are carried out, but their answers wait until this is false again.
    pub holds_answers: bool,
    /// The same, only for reads of one player.
    pub holds_fetches: bool,
    answers: BTreeMap<usize, Vec<Answer>>,
    fetched: BTreeMap<usize, Vec<Answer>>,
}

impl Store {
    pub fn new(cluster: &Cluster) -> Store {
        Store { contents: MemoryStore::founded_by(cluster), ..Store::default() }
    }

    /// Takes one server's requests, and returns the answers that are due to it.
    pub fn serve(&mut self, server: usize, requests: Vec<Request>) -> Vec<Answer> {
        for request in requests {
            let Request { shard, serial, .. } = request;
            let is_write = matches!(request.op, Op::Write(_));
            let is_held = self.holds_fetches && matches!(request.op, Op::Fetch(_));
            let outcome = if self.is_away_for.get(server) == Some(&true)
                || (is_write && (self.takes_no_writes || self.takes_no_writes_of == Some(server)))
            {
                self.late_requests.push(request);
                Err(Failure::Unavailable)
            } else {
                self.contents.apply(request)
            };
            let bytes: usize = outcome.iter().flatten().map(Row::bytes).sum();
            let is_late = self.bytes_in_time.is_some_and(|most| bytes > most);
            let outcome = if is_late { Err(Failure::Unavailable) } else { outcome };
            let answers = if is_held { &mut self.fetched } else { &mut self.answers };
            answers.entry(server).or_default().push(Answer { shard, serial, outcome });
        }
        if !self.holds_fetches {
            let late = self.fetched.remove(&server).unwrap_or_default();
            self.answers.entry(server).or_default().extend(late);
        }
        if self.holds_answers {
            Vec::new()
        } else {
            self.answers.remove(&server).unwrap_or_default()
        }
    }
}
