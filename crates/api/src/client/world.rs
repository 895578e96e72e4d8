//! The client's calls about the world's time, facts, events and batches of commands.

use std::time::{Duration, Instant};

use reqwest::blocking::{RequestBuilder, Response};
use reqwest::{Method, StatusCode};
use surefoot_game::WorldTime;

use super::{AdminClient, AdminError, QUICK};
use crate::{BatchedCommand, CommandAnswer, DEFAULT_WAIT_MS, Events, EventsRequest};
use crate::{Fact, FactChanges, FactRequest, Now};

/// A live server answers within this after the wait. While a reader waits for a dead one, shards drop events.
const EVENTS_WITHIN: Duration = Duration::from_secs(4);
/// A shard that is missing for longer than a failover may be missing only at this server.
const MISSING_FOR_TOO_LONG: Duration = Duration::from_secs(3);

/// See [`EventsRequest::part`].
pub(super) type Part = Option<[u16; 2]>;

impl AdminClient {
    /// The cluster's clock.
    pub fn world_time(&self) -> Result<WorldTime, AdminError> {
        Ok(self.send(Method::GET, "/v1/time", |it| it.timeout(QUICK))?.json::<Now>()?.world_time)
    }

    /// Gives each name its value, or with `None` deletes it: all together, and 4,096 at most.
    pub fn change_facts(
        &self,
        changes: impl IntoIterator<Item = (String, Option<FactRequest>)>,
    ) -> Result<Vec<Fact>, AdminError> {
        let mut body = FactChanges::default();
        for change in changes {
            match change {
                (name, Some(value)) => _ = body.put.insert(name, value),
                (name, None) => body.delete.push(name),
            }
        }
        let finish = |it: RequestBuilder| it.json(&body).timeout(self.command_patience);
        self.change_with(Method::POST, "/v1/facts", finish, Response::json, |outcome| {
            use StatusCode as S;
            matches!(
                outcome,
                Ok(_) | Err(AdminError::Refused(S::CONFLICT | S::PRECONDITION_FAILED, _))
            )
        })
    }

    /// Goes on with the store's facts, even if it has lost confirmed changes of them.
    pub fn accept_loss_of_facts(&self) -> Result<(), AdminError> {
        let body = FactChanges { accept_loss: true, ..FactChanges::default() };
        self.give_word::<Vec<Fact>>("/v1/facts", &body).map(drop)
    }

    /// Every fact, in order of name, as they all were at one moment.
    pub fn facts(&self) -> Result<Vec<Fact>, AdminError> {
        Ok(self.export_facts()?.facts)
    }

    /// Acknowledges the last events, and waits for the next.
    pub fn events(&self, asked: &EventsRequest) -> Result<Events, AdminError> {
        let wait = Duration::from_millis(asked.wait_ms.unwrap_or(DEFAULT_WAIT_MS).into());
        let finish = |it: RequestBuilder| {
            it.json(asked).timeout(wait + self.command_patience.min(EVENTS_WITHIN))
        };
        let answer: Events = self.call(Method::POST, "/v1/events", finish)?;
        if self.has_long_lacked_shards(asked.part, &answer) {
            self.find_another_server();
        }
        Ok(answer)
    }

    /// It tells one reader, and then counts anew for all.
    fn has_long_lacked_shards(&self, part: Part, answer: &Events) -> bool {
        let mut since = self.lacks_shards_since.lock().expect("no holder panics");
        if answer.missing_shards.is_empty() {
            since.remove(&part);
            return false;
        }
        let is_long =
            since.entry(part).or_insert_with(Instant::now).elapsed() > MISSING_FOR_TOO_LONG;
        if is_long {
            since.clear();
        }
        is_long
    }

    /// Sends up to 4,096 commands, and gives an answer for each. Send those that got 503 again:
    /// the client then asks another server.
    pub fn commands(&self, batch: &[BatchedCommand]) -> Result<Vec<CommandAnswer>, AdminError> {
        let finish = |it: RequestBuilder| it.json(batch).timeout(self.command_patience);
        let is_recorded =
            |it: &CommandAnswer| it.status == StatusCode::OK || it.status == StatusCode::GONE;
        let all_are_recorded = |outcome: &Result<Vec<_>, _>| {
            outcome.as_ref().is_ok_and(|answers| answers.iter().all(is_recorded))
        };
        let answers = self.change_with(
            Method::POST,
            "/v1/commands",
            finish,
            Response::json,
            all_are_recorded,
        )?;
        if answers.iter().any(|it| it.status == StatusCode::SERVICE_UNAVAILABLE) {
            self.find_another_server();
        }
        Ok(answers)
    }
}
