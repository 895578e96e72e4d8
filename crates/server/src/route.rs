//! Takes requests to their shards' leaders, here or on another server, and follows a shard that
//! changes hands. Every request is safe to repeat: commands carry their idempotency keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::map::{Peer, ServerId, Version};
use surefoot_wire::ShardId;
use tokio::sync::oneshot::error::TryRecvError::Empty;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::hub::Hub;

/// Where servers take [`ForwardedRequest`]s from each other. It is not part of the public API.
pub const FORWARDED_REQUESTS_PATH: &str = "/internal/v1/forwarded_requests";
/// Precedes the responses once for each second in which some of them were made. No list that has
/// any begins with it.
pub const PROGRESS: u8 = 0;
/// Where a server without the coordinator asks the others for their [`Leaders`]. Nor is this.
pub const LEADERS_PATH: &str = "/internal/v1/leaders";
/// Several failovers long.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// What a byte takes on a link of 1 Mbit/s. Nothing tells how far requests have got on their way.
pub const SLOWEST_BYTE: Duration = Duration::from_micros(8);
const RETRY_AFTER: Duration = Duration::from_millis(25);
const NOTE_PROGRESS_EVERY: Duration = Duration::from_millis(250);
const ASK_FOR_LEADERS_EVERY: Duration = Duration::from_millis(500);

/// Each shard's leader, with the version of the placement that names it.
pub type Leaders = BTreeMap<ShardId, (Version, Peer)>;

/// A request, and the index of the worker that it is for.
pub type ForwardedRequest = (u8, Request);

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
    /// One response for each request. Those that no leader took in time are `NotLeader` or `Busy`.
    pub async fn ask(&self, requests: &[Request], patience: Duration) -> Vec<Response> {
        self.keep_asking(requests, &Deadline::new(patience, Duration::ZERO)).await
    }

    /// Counts [`PATIENCE`] from the last request that was answered, since large players come slowly.
    pub async fn ask_while_answered(&self, requests: &[Request]) -> Vec<Response> {
        let bytes = postcard::experimental::serialized_size(requests).unwrap_or(0);
        let on_their_way = SLOWEST_BYTE * bytes as u32;
        self.keep_asking(requests, &Deadline::new(PATIENCE + on_their_way, PATIENCE)).await
    }

    async fn keep_asking(&self, requests: &[Request], deadline: &Deadline) -> Vec<Response> {
        let mut responses = vec![Response::Failed(Failure::NotLeader); requests.len()];
        loop {
            self.attempt(requests, &mut responses, deadline).await;
            if !responses.iter().any(needs_repeating)
                || Instant::now() + RETRY_AFTER > deadline.at()
            {
                return responses;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// For a request that may end the leader which takes it, and so must not follow the shard.
    pub async fn ask_once(&self, request: Request) -> Response {
        self.ask_each_once(&[request], PATIENCE).await.remove(0)
    }

    /// [`Hub::ask`], without any repeat.
    pub async fn ask_each_once(&self, requests: &[Request], patience: Duration) -> Vec<Response> {
        let mut responses = vec![Response::Failed(Failure::NotLeader); requests.len()];
        self.attempt(requests, &mut responses, &Deadline::new(patience, Duration::ZERO)).await;
        responses
    }

    /// Sends each request that needs repeating to its present leader.
    async fn attempt(&self, requests: &[Request], responses: &mut [Response], deadline: &Deadline) {
        let groups = self.address(requests, responses);
        let attempts = groups.iter().map(|(&server, group)| async move {
            let forwarded_requests =
                group.iter().map(|(at, _, to)| (to.worker.index, requests[*at].clone()));
            let delivery =
                self.deliver(server, forwarded_requests.collect(), || deadline.put_off());
            tokio::select! {
                answers = delivery => answers,
                () = self.until_any_moves(group) => None,
                () = deadline.passed() => None,
            }
        });
        for (group, answers) in groups.values().zip(join_all(attempts).await) {
            for (&(at, ..), answer) in group.iter().zip(answers.unwrap_or_default()) {
                responses[at] = answer;
            }
        }
    }

    /// Asks this server's own workers, once. Calls `on_progress` for each answer that is final.
    pub async fn run_forwarded_requests(
        &self,
        forwarded_requests: Vec<ForwardedRequest>,
        on_progress: impl Fn(),
    ) -> Vec<Response> {
        let mut responses = vec![Response::Failed(Failure::NotLeader); forwarded_requests.len()];
        let submit = |(at, (index, request)): (usize, ForwardedRequest)| {
            Some((at, self.workers.get(usize::from(index))?.submit(request)))
        };
        let mut waiting =
            Vec::from_iter(forwarded_requests.into_iter().enumerate().filter_map(submit));
        let mut take = |at: usize, response: Response| {
            if !needs_repeating(&response) {
                on_progress();
            }
            responses[at] = response;
        };
        // Only the last answer wakes this thread. Each wake takes the core from a worker that shares it.
        while let Some((at, last)) = waiting.last_mut() {
            if let Ok(response) = timeout(NOTE_PROGRESS_EVERY, last).await {
                response.into_iter().for_each(|it| take(*at, it));
                waiting.pop();
            }
            waiting.retain_mut(|(at, it)| it.try_recv().map(|it| take(*at, it)) == Err(Empty));
        }
        responses
    }

    fn address(
        &self,
        requests: &[Request],
        responses: &[Response],
    ) -> BTreeMap<ServerId, Vec<Addressed>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for at in (0..requests.len()).filter(|&at| needs_repeating(&responses[at])) {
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

    /// Asks one server's workers, once. `None` if it cannot be reached.
    pub async fn deliver(
        &self,
        server: ServerId,
        forwarded_requests: Vec<ForwardedRequest>,
        on_progress: impl Fn(),
    ) -> Option<Vec<Response>> {
        if server == self.me.id {
            return Some(self.run_forwarded_requests(forwarded_requests, on_progress).await);
        }
        let call = self
            .call(reqwest::Method::POST, server, FORWARDED_REQUESTS_PATH)?
            .body(postcard::to_stdvec(&forwarded_requests).ok()?);
        // An answer that is longer than this holds more than requests to ask again.
        let busy = vec![Response::Failed(Failure::Busy); forwarded_requests.len()];
        let fruitless_bytes = postcard::to_stdvec(&busy).ok()?.len();
        let receive = async {
            let (mut answer, mut body) = (call.send().await?.error_for_status()?, Vec::new());
            while let Some(chunk) = answer.chunk().await? {
                body.extend_from_slice(&chunk);
                if body.first() == Some(&PROGRESS) || body.len() > fruitless_bytes {
                    on_progress();
                }
            }
            reqwest::Result::Ok(body)
        };
        match receive.await {
            Ok(body) => {
                // An empty list is one byte, which is the same.
                let start = body.iter().position(|byte| *byte != PROGRESS).unwrap_or(0);
                let responses: Vec<Response> = postcard::from_bytes(&body[start..]).ok()?;
                if !responses.iter().all(needs_repeating) {
                    on_progress();
                }
                Some(responses)
            }
            Err(error) => {
                tracing::debug!(server = server.0, "cannot forward a request: {error:?}");
                None
            }
        }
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

pub fn needs_repeating(response: &Response) -> bool {
    matches!(response, Response::Failed(Failure::NotLeader | Failure::Busy))
}
