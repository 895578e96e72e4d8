//! Takes requests to their shards' leaders, here or on another server, and follows a shard that
//! changes hands. Every request is safe to repeat: commands carry their idempotency keys.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use surefoot_api::protocol::SLOWEST_BYTE;
use surefoot_node::admin::{Act, Failure, Request, Response};
use surefoot_node::commands::REPEAT_WITHIN;
use surefoot_node::map::{Peer, ServerId, Version};
use surefoot_wire::ShardId;
use tokio::sync::oneshot::error::TryRecvError::Empty;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Hub, Leaders, deadline};
use crate::api::MAX_BULK;

/// Where servers take [`ForwardedRequest`]s from each other. It is not part of the public API.
/// The answer is one COBS frame for each request, with its place in the list and its [`Outcome`].
pub const FORWARDED_REQUESTS_PATH: &str = "/internal/v1/forwarded_requests";
/// Where a server without the coordinator asks the others for their [`Leaders`]. Nor is this.
pub const LEADERS_PATH: &str = "/internal/v1/leaders";
/// The header with the date after which forwarded requests must not be taken.
pub const EXPIRES_HEADER: &str = "surefoot-expires-unix-ms";
/// The network can deliver a request minutes after its sender has given it up. It allows for the skew of two dates.
const FORWARD_LIFE: Duration = Duration::from_secs(4);
/// Several failovers long.
pub const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// The wait is so long for each request that is left, or a refused batch would itself be a flood.
const RETRY_EACH_AFTER: Duration = Duration::from_micros(25);
const GATHER_ANSWERS_FOR: Duration = Duration::from_millis(250);
const ASK_FOR_LEADERS_EVERY: Duration = Duration::from_millis(500);

/// A request, and the index of the worker that it is for.
pub type ForwardedRequest = (u8, Request);

/// What came of one request. It is never `Ok` with a [`Response::Failed`].
pub type Outcome = Result<Response, Failure>;

/// How far one request has got.
#[derive(Clone)]
struct Progress {
    outcome: Outcome,
    /// When it was first sent to a leader that may have taken it, and did not say.
    in_doubt_since: Option<Instant>,
}

impl Progress {
    const UNSENT: Progress = Progress { outcome: Err(Failure::NotLeader), in_doubt_since: None };

    /// A command that is repeated after its key may have been forgotten could be applied twice.
    fn is_due(&self, request: &Request) -> bool {
        needs_repeating(&self.outcome)
            && !(has_key(request)
                && self.in_doubt_since.is_some_and(|it| it.elapsed() > REPEAT_WITHIN))
    }
}

/// A request's place in the caller's list, its shard, and that shard's leader.
type Addressed = (usize, ShardId, Peer);

/// When to stop asking. Each answer puts it off until `grace` after that.
struct Deadline {
    at: Mutex<Instant>,
    grace: Duration,
}

impl Deadline {
    fn new(patience: Duration, grace: Duration) -> Deadline {
        Deadline { at: Mutex::new(Instant::now() + patience), grace }
    }

    fn at(&self) -> Instant {
        *self.at.lock()
    }

    fn put_off(&self) {
        let mut at = self.at.lock();
        *at = (Instant::now() + self.grace).max(*at);
    }

    async fn passed(&self) {
        while Instant::now() < self.at() {
            sleep_until(self.at()).await;
        }
    }
}

impl Hub {
    /// One outcome for each request. Those that no leader took in time are `NotLeader` or `Busy`.
    pub async fn ask(&self, requests: &[Request], patience: Duration) -> Vec<Outcome> {
        self.keep_asking(requests, &Deadline::new(patience, Duration::ZERO), |_| false).await
    }

    /// [`Hub::ask`], for one request and with the usual patience.
    pub async fn ask_one(&self, request: Request) -> Outcome {
        self.ask(&[request], PATIENCE).await.remove(0)
    }

    /// Counts [`PATIENCE`] from the last request that was answered, since large players come slowly.
    pub async fn ask_while_answered(&self, requests: &[Request]) -> Vec<Outcome> {
        self.ask_unless(requests, |_| false).await
    }

    /// The same, but before each repeat, `gives_up` is told for how long none has been answered.
    pub async fn ask_unless(
        &self,
        requests: &[Request],
        gives_up: impl Fn(Duration) -> bool,
    ) -> Vec<Outcome> {
        let bytes = postcard::experimental::serialized_size(requests).unwrap_or(0);
        let deadline = Deadline::new(PATIENCE + SLOWEST_BYTE * bytes as u32, PATIENCE);
        self.keep_asking(requests, &deadline, gives_up).await
    }

    async fn keep_asking(
        &self,
        requests: &[Request],
        deadline: &Deadline,
        gives_up: impl Fn(Duration) -> bool,
    ) -> Vec<Outcome> {
        let mut progress = vec![Progress::UNSENT; requests.len()];
        let (mut last_due, mut answered_at) = (requests.len(), Instant::now());
        loop {
            self.attempt(requests, &mut progress, deadline).await;
            let due = progress.iter().zip(requests).filter(|(it, request)| it.is_due(request));
            let due = due.count();
            if std::mem::replace(&mut last_due, due) > due {
                answered_at = Instant::now();
            }
            if due == 0
                || self.is_too_late_for(requests)
                || Instant::now() + RETRY_AFTER > deadline.at()
                || gives_up(answered_at.elapsed())
            {
                return progress.into_iter().map(|it| it.outcome).collect();
            }
            sleep(RETRY_AFTER.max(RETRY_EACH_AFTER * due.min(MAX_BULK) as u32)).await;
        }
    }

    /// For a request that may end the leader which takes it, and so must not follow the shard.
    pub async fn ask_once(&self, request: Request) -> Outcome {
        self.ask_each_once(&[request], PATIENCE).await.remove(0)
    }

    /// [`Hub::ask`], without any repeat.
    pub async fn ask_each_once(&self, requests: &[Request], patience: Duration) -> Vec<Outcome> {
        let mut progress = vec![Progress::UNSENT; requests.len()];
        self.attempt(requests, &mut progress, &Deadline::new(patience, Duration::ZERO)).await;
        progress.into_iter().map(|it| it.outcome).collect()
    }

    /// Sends each request that is due to its present leader. An answer counts even if others never come.
    async fn attempt(&self, requests: &[Request], progress: &mut [Progress], deadline: &Deadline) {
        let (sent_at, groups) = (Instant::now(), self.address(requests, progress));
        // This server may have been frozen since its last attempt.
        if sent_at > deadline.at() || self.is_too_late_for(requests) {
            return;
        }
        // No copy may outlive this server's own patience, since its 503 tells the backend that it has given up.
        let patience_ms = (deadline.at() - sent_at).as_millis() as u64;
        let expires = self.last_unix_ms().map(|today| deadline::or_sooner(today + patience_ms));
        let attempts = groups.iter().map(|(&server, group)| async move {
            let forwarded_requests =
                group.iter().map(|(at, _, to)| (to.worker.index, requests[*at].clone()));
            let mut outcomes = vec![None; group.len()];
            let delivery =
                self.deliver(server, forwarded_requests.collect(), &mut outcomes, || {
                    deadline.put_off()
                });
            tokio::select! {
                () = deadline::within(expires, delivery) => {}
                () = self.until_any_moves(group) => {}
                () = deadline.passed() => {}
            }
            outcomes
        });
        for (group, outcomes) in groups.values().zip(join_all(attempts).await) {
            for (&(at, ..), outcome) in group.iter().zip(outcomes) {
                if !matches!(outcome, Some(Err(Failure::Busy))) {
                    progress[at].in_doubt_since.get_or_insert(sent_at);
                }
                if let Some(outcome) = outcome {
                    progress[at].outcome = outcome;
                }
            }
        }
    }

    /// A leader takes each player's requests in order, so one that it is handed in time precedes any later one.
    fn is_too_late_for(&self, requests: &[Request]) -> bool {
        deadline::has_passed(self) && requests.iter().any(can_be_too_late)
    }

    /// Whether these requests may be given to this server's workers, by the task's deadline.
    ///
    /// A kick and a deletion bar tokens by their leader's date, which must not trail that of any token.
    /// And without the coordinator, a leader that was paused still leads, and nobody else judges its requests.
    pub async fn takes_in_time(&self, forwarded_requests: &[ForwardedRequest]) -> bool {
        let is_alone = !self.coordinator.is_reachable();
        let needs_date = |it: &Request| bars_tokens(it) || is_alone && can_be_too_late(it);
        let needy = forwarded_requests.iter().filter(|(_, it)| needs_date(it));
        let mut indexes = BTreeSet::from_iter(needy.map(|(index, _)| usize::from(*index)));
        if !indexes.is_empty() {
            // Deadlines go by the first worker's.
            indexes.insert(0);
            let workers = indexes.into_iter().filter_map(|it| self.workers.get(it));
            // A leader that hears nobody could commit nothing either.
            let confirmations = join_all(workers.map(|it| it.confirm_date())).await;
            if !confirmations.iter().all(|it| it.is_some_and(|it| it.has_witness)) {
                return false;
            }
        }
        !(deadline::has_passed(self) && forwarded_requests.iter().any(|it| can_be_too_late(&it.1)))
    }

    /// Asks this server's own workers, once. Gives the outcomes in batches, each with its request's place.
    pub fn run_forwarded_requests(
        &self,
        forwarded_requests: Vec<ForwardedRequest>,
    ) -> impl Stream<Item = Vec<(usize, Outcome)>> + use<> {
        let submit = |(at, (index, request)): (usize, ForwardedRequest)| {
            Some((at, self.workers.get(usize::from(index))?.submit(request)))
        };
        let waiting = Vec::from_iter(forwarded_requests.into_iter().enumerate().filter_map(submit));
        stream::unfold(waiting, async |mut waiting| {
            let (mut batch, (at, last)) = (Vec::new(), waiting.last_mut()?);
            // Only the last answer wakes this thread. Each wake takes the core from a worker that shares it.
            if let Ok(response) = timeout(GATHER_ANSWERS_FOR, last).await {
                batch.push((*at, outcome(response.ok())));
                waiting.pop();
            }
            waiting.retain_mut(|(at, it)| match it.try_recv() {
                Err(Empty) => true,
                response => {
                    batch.push((*at, outcome(response.ok())));
                    false
                }
            });
            Some((batch, waiting))
        })
    }

    fn address(
        &self,
        requests: &[Request],
        progress: &[Progress],
    ) -> BTreeMap<ServerId, Vec<Addressed>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for at in (0..requests.len()).filter(|&at| progress[at].is_due(&requests[at])) {
            let shard = requests[at].shard(&self.cluster);
            if let Some(leader) = self.leader(shard) {
                groups.entry(leader.worker.server).or_default().push((at, shard, leader));
            }
        }
        groups
    }

    /// By this server's map, unless another server has a later one.
    pub fn leader(&self, shard: ShardId) -> Option<Peer> {
        let heard = self.heard_leaders.read().get(&shard).copied();
        let known = self.mapped_leader(shard).into_iter().chain(heard);
        known.max_by_key(|(version, _)| *version).map(|(_, leader)| leader)
    }

    fn mapped_leader(&self, shard: ShardId) -> Option<(Version, Peer)> {
        self.coordinator.read(|map| Some((map.placements.get(&shard)?.0, map.leader(shard)?)))
    }

    /// By this server's map alone.
    pub fn mapped_leaders(&self) -> Leaders {
        let shards = (0..self.cluster.shards).map(ShardId);
        shards.filter_map(|shard| Some((shard, self.mapped_leader(shard)?))).collect()
    }

    /// Keeps those of `server`'s leaders that are news.
    async fn hear_leaders(&self, server: ServerId) -> Option<()> {
        let call = self.call(reqwest::Method::GET, server, LEADERS_PATH)?;
        let leaders: Leaders =
            call.send().await.ok()?.error_for_status().ok()?.json().await.ok()?;
        let mut heard = self.heard_leaders.write();
        for (shard, theirs) in leaders {
            if heard.get(&shard).is_none_or(|known| known.0 < theirs.0) {
                heard.insert(shard, theirs);
            }
        }
        Some(())
    }

    /// Asks one server's workers, once, and fills `outcomes` in as they come. Calls `on_progress` for
    /// each that is final.
    pub async fn deliver(
        &self,
        server: ServerId,
        forwarded_requests: Vec<ForwardedRequest>,
        outcomes: &mut [Option<Outcome>],
        on_progress: impl Fn(),
    ) {
        let mut take = move |(at, outcome): (usize, Outcome)| {
            if !needs_repeating(&outcome) {
                on_progress();
            }
            if let Some(place) = outcomes.get_mut(at) {
                *place = Some(outcome);
            }
        };
        if server == self.me.id {
            if !self.takes_in_time(&forwarded_requests).await {
                return;
            }
            let mut batches = pin!(self.run_forwarded_requests(forwarded_requests));
            while let Some(batch) = batches.next().await {
                batch.into_iter().for_each(&mut take);
            }
        } else if let Err(error) = self.forward(server, &forwarded_requests, take).await {
            tracing::debug!(server = server.0, "cannot forward a request: {error:#}");
        }
    }

    async fn forward(
        &self,
        server: ServerId,
        forwarded_requests: &[ForwardedRequest],
        mut take: impl FnMut((usize, Outcome)),
    ) -> anyhow::Result<()> {
        let call = self.call(reqwest::Method::POST, server, FORWARDED_REQUESTS_PATH);
        let (mut call, body) =
            (call.context("it is no member")?, postcard::to_stdvec(forwarded_requests)?);
        let peers = self.coordinator.read(|map| map.members.len().saturating_sub(1));
        let _turn = self.quotas.forward_to(server, peers).await;
        if forwarded_requests.iter().any(|(_, it)| can_be_too_late(it))
            && let Some(today) = self.last_unix_ms()
        {
            let life = FORWARD_LIFE + SLOWEST_BYTE * body.len() as u32;
            call =
                call.header(EXPIRES_HEADER, deadline::or_sooner(today + life.as_millis() as u64));
        }
        let call = call.body(body);
        let (mut answer, mut frame) = (call.send().await?.error_for_status()?, Vec::new());
        while let Some(chunk) = answer.chunk().await? {
            for piece in chunk.split_inclusive(|byte| *byte == 0) {
                frame.extend_from_slice(piece);
                if frame.ends_with(&[0]) {
                    take(postcard::from_bytes_cobs(&mut frame)?);
                    frame.clear();
                }
            }
        }
        Ok(())
    }

    /// A frozen leader never answers, so this is what ends the wait for it.
    async fn until_any_moves(&self, group: &[Addressed]) {
        loop {
            sleep(RETRY_AFTER).await;
            if group.iter().any(|&(_, shard, leader)| self.leader(shard) != Some(leader)) {
                return;
            }
        }
    }
}

/// Shards may change hands while this server lacks the coordinator. What the others say of that only
/// directs requests, and a worker that does not lead refuses those.
pub async fn keep_leaders_known(hub: Arc<Hub>) {
    loop {
        let next = Instant::now() + ASK_FOR_LEADERS_EVERY;
        if hub.coordinator.is_reachable() {
            hub.heard_leaders.write().clear();
        } else {
            let servers = hub.coordinator.read(|map| Vec::from_iter(map.members.keys().copied()));
            let others = servers.into_iter().filter(|it| *it != hub.me.id);
            // A new connection over a long link may need more than one round.
            join_all(others.map(|it| timeout(4 * ASK_FOR_LEADERS_EVERY, hub.hear_leaders(it))))
                .await;
        }
        sleep_until(next).await;
    }
}

/// Whether it is safe to repeat only for as long as its key is remembered.
fn has_key(request: &Request) -> bool {
    matches!(
        request,
        Request::Command { .. }
            | Request::ExpiringCommand { .. }
            | Request::Delete { .. }
            | Request::Once { .. }
    )
}

fn bars_tokens(request: &Request) -> bool {
    matches!(request, Request::Delete { .. } | Request::Once { act: Act::Kick { .. }, .. })
}

/// Whether a late copy could undo or repeat what has happened since.
fn can_be_too_late(request: &Request) -> bool {
    has_key(request) || matches!(request, Request::Bar { .. } | Request::GiveUpSteps { .. })
}

/// A worker that stops gives no response.
fn outcome(response: Option<Response>) -> Outcome {
    match response.ok_or(Failure::NotLeader)? {
        Response::Failed(failure) => Err(failure),
        response => Ok(response),
    }
}

pub fn needs_repeating(outcome: &Outcome) -> bool {
    matches!(outcome, Err(Failure::NotLeader | Failure::Busy))
}
