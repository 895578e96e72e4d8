//! Keeping a try that got no answer from acting later, when a balancer or the kernel delivers it after all.
//!
//! Every try of a change has a deadline, and all tries of one call have the same key. If servers remember
//! that key, the call is repeated at once, and waits for the deadlines only before it fails. Otherwise each
//! try's deadline must pass before the next.

use std::sync::Mutex;
use std::time::{Duration, Instant, UNIX_EPOCH};

use reqwest::blocking::{Client, Request, RequestBuilder, Response};
use reqwest::header::{HeaderMap, HeaderName};
use reqwest::{Method, StatusCode};
use surefoot_game::WorldTime;

use super::{AdminClient, AdminError, PATIENT, accepted};
use crate::Now;
use crate::protocol::{CLUSTER, KEY, NOT_AFTER, SLOWEST_BYTE};

const SHORTEST_LIFE: Duration = Duration::from_secs(2);
/// A try that has timed out with the usual patience has then expired, and a player still remembers its key.
const LONGEST_LIFE: Duration = PATIENT.saturating_sub(DATES_DIFFER_BY);
/// One server may tell the time and another get the request. Each may be a second off.
const DATES_DIFFER_BY: Duration = Duration::from_secs(2);
/// The client counts on from a server's time for this long, so that a change takes only one round trip.
const TIME_KEPT_FOR: Duration = Duration::from_secs(10);

/// The header for every try of one call.
pub(super) fn new_key() -> HeaderMap {
    key_of(&crate::protocol::random::<16>())
}

/// It is in hex, since a header cannot hold every text.
pub(super) fn key_of(bytes: &[u8]) -> HeaderMap {
    let key = hex::encode(bytes).try_into().expect("a header can hold hex");
    HeaderMap::from_iter([(HeaderName::from_static(KEY), key)])
}

/// The world's time as a server last told it, and when. The backend's own clock may be wrong.
#[derive(Default)]
pub(super) struct KnownTime(Mutex<Option<(WorldTime, Instant)>>);

impl KnownTime {
    fn now(&self) -> Option<WorldTime> {
        let (time, told_at) = (*self.0.lock().expect("no holder panics"))?;
        (told_at.elapsed() < TIME_KEPT_FOR).then(|| after(time, told_at.elapsed()))
    }

    fn set(&self, time: Option<WorldTime>) {
        *self.0.lock().expect("no holder panics") = time.map(|it| (it, Instant::now()));
    }
}

/// The tries of one call.
struct Tries<'a> {
    client: &'a AdminClient,
    /// No server takes any of them after this.
    expired_at: Instant,
}

impl Tries<'_> {
    fn send(&mut self, url: &str, request: RequestBuilder) -> Result<Response, AdminError> {
        let (http, request) = request.build_split();
        let request = request?;
        let known = self.client.time.now();
        if let Some((now, copy)) = known.and_then(|now| Some((now, request.try_clone()?))) {
            match self.send_at(now, &http, copy) {
                // The cluster's clocks have been set far back since, so the deadline seemed too far off.
                Err(AdminError::Refused(StatusCode::PRECONDITION_REQUIRED, _)) => {}
                outcome => return outcome,
            }
        }
        let now = self.client.time_at(url, timeout_of(&request))?;
        self.send_at(now, &http, request)
    }

    fn send_at(
        &mut self,
        now: WorldTime,
        http: &Client,
        mut request: Request,
    ) -> Result<Response, AdminError> {
        let bytes = request.body().and_then(|it| it.as_bytes()).map_or(0, <[u8]>::len);
        let longest = LONGEST_LIFE + SLOWEST_BYTE * bytes as u32;
        let life = timeout_of(&request).clamp(SHORTEST_LIFE, longest);
        let expired_at = Instant::now() + life + DATES_DIFFER_BY;
        request.headers_mut().insert(NOT_AFTER, after(now, life).0.into());
        let sent = http.execute(request);
        let may_be_on_its_way = match &sent {
            Ok(answer) => answer.status().is_server_error() && !is_from_a_server(answer),
            Err(error) => !error.is_connect(),
        };
        if may_be_on_its_way {
            self.expired_at = self.expired_at.max(expired_at);
        } else if sent.as_ref().is_ok_and(|it| it.status().is_server_error()) {
            // The cause may be that the cluster's clocks have been set forward.
            self.client.time.set(None);
        }
        accepted(sent?)
    }

    fn outwait(self) {
        std::thread::sleep(self.expired_at.saturating_duration_since(Instant::now()));
    }
}

impl AdminClient {
    /// Makes a change that servers know by its key. Once this returns, no try of it can act for the first time.
    pub(super) fn change<T>(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
        read: fn(Response) -> reqwest::Result<T>,
    ) -> Result<T, AdminError> {
        self.change_with(method, path, finish, read, Result::is_ok)
    }

    /// The same. `is_recorded` says whether an outcome shows that the servers now know the key. Most refusals
    /// leave no record, so an earlier try could still be taken.
    pub(super) fn change_with<T>(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
        read: fn(Response) -> reqwest::Result<T>,
        is_recorded: impl FnOnce(&Result<T, AdminError>) -> bool,
    ) -> Result<T, AdminError> {
        let mut tries = Tries { client: self, expired_at: Instant::now() };
        let send = |_: &AdminClient, url: &str, request| tries.send(url, request);
        let outcome = self.try_each_server(method, path, finish, send, read);
        if !is_recorded(&outcome) {
            tries.outwait();
        }
        outcome
    }

    /// Sends a change to the server at `url`. If it may still be on its way, this returns only once no
    /// server would take it.
    pub(super) fn send_expiring(
        &self,
        url: &str,
        request: RequestBuilder,
    ) -> Result<Response, AdminError> {
        let mut tries = Tries { client: self, expired_at: Instant::now() };
        let outcome = tries.send(url, request);
        tries.outwait();
        outcome
    }

    fn time_at(&self, url: &str, timeout: Duration) -> Result<WorldTime, AdminError> {
        let request = self.http.get(format!("{url}/v1/time")).bearer_auth(self.token.reveal());
        let answer = request.timeout(timeout).send()?;
        // A cluster whose clocks disagree must still be able to drain or retire a server.
        if answer.status() == StatusCode::SERVICE_UNAVAILABLE && is_from_a_server(&answer) {
            return Ok(after(WorldTime(0), UNIX_EPOCH.elapsed().unwrap_or_default()));
        }
        let now = accepted(answer)?.json::<Now>()?.world_time;
        self.time.set(Some(now));
        Ok(now)
    }
}

fn after(time: WorldTime, span: Duration) -> WorldTime {
    time + WorldTime::from_unix_ms(span.as_millis() as u64).0
}

fn timeout_of(request: &Request) -> Duration {
    request.timeout().copied().unwrap_or(PATIENT)
}

/// A balancer also answers by itself, such as with 504.
fn is_from_a_server(answer: &Response) -> bool {
    answer.headers().contains_key(CLUSTER)
}
