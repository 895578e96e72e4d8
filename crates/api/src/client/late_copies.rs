//! Keeping a try that got no answer from acting later, when a balancer or the kernel delivers it after all.
//!
//! Every call that may change something has one key for all of its tries. A request that no server
//! remembers by a key, or that an operator repeats with another call, expires instead.

use std::time::{Duration, Instant};

use reqwest::StatusCode;
use reqwest::blocking::{RequestBuilder, Response};
use reqwest::header::{HeaderMap, HeaderName};
use surefoot_game::WorldTime;

use super::{AdminClient, AdminError, accepted};
use crate::Now;
use crate::protocol::CLUSTER;
use crate::protocol::{KEY, NOT_AFTER};

const SHORTEST_LIFE: Duration = Duration::from_secs(2);
const LONGEST_LIFE: Duration = Duration::from_secs(10);
/// Behind a balancer, one server may tell the time and another get the request. Each may be a second off.
const DATES_DIFFER_BY: Duration = Duration::from_secs(2);

/// The header for every try of one call.
pub(super) fn new_key() -> HeaderMap {
    key_of(&crate::protocol::random::<16>())
}

/// It is in hex, since a header cannot hold every text.
pub(super) fn key_of(bytes: &[u8]) -> HeaderMap {
    let key = hex::encode(bytes).try_into().expect("a header can hold hex");
    HeaderMap::from_iter([(HeaderName::from_static(KEY), key)])
}

impl AdminClient {
    /// Sends a request that expires to the server at `url`. If the request may still be on its way,
    /// this returns only once no server would take it.
    pub(super) fn send_expiring(
        &self,
        url: &str,
        request: RequestBuilder,
    ) -> Result<Response, AdminError> {
        // A cluster whose clocks disagree must still be able to drain or retire a server.
        let Some(now) = self.time_at(url)? else { return accepted(request.send()?) };
        let life = self.command_patience.clamp(SHORTEST_LIFE, LONGEST_LIFE);
        let expired_at = Instant::now() + life + DATES_DIFFER_BY;
        let not_after = now.0 + WorldTime::from_unix_ms(life.as_millis() as u64).0;
        let sent = request.header(NOT_AFTER, not_after).send();
        let may_be_on_its_way = match &sent {
            Ok(answer) => answer.status().is_server_error() && !is_from_a_server(answer),
            Err(error) => !error.is_connect(),
        };
        let outcome = sent.map_err(AdminError::from).and_then(accepted);
        if may_be_on_its_way {
            std::thread::sleep(expired_at.saturating_duration_since(Instant::now()));
        }
        outcome
    }

    /// `None` if that server has no agreed date.
    fn time_at(&self, url: &str) -> Result<Option<WorldTime>, AdminError> {
        let request = self.http.get(format!("{url}/v1/time")).bearer_auth(self.token.reveal());
        let answer = request.timeout(self.command_patience.max(SHORTEST_LIFE)).send()?;
        if answer.status() == StatusCode::SERVICE_UNAVAILABLE && is_from_a_server(&answer) {
            return Ok(None);
        }
        Ok(Some(accepted(answer)?.json::<Now>()?.world_time))
    }
}

/// A balancer also answers by itself, such as with 504.
fn is_from_a_server(answer: &Response) -> bool {
    answer.headers().contains_key(CLUSTER)
}
