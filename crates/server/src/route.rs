//! Takes requests to their shards' leaders, here or on another server, and follows a shard that
//! changes hands. Every request is safe to repeat: commands carry their idempotency keys.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use surefoot_coordinator::Map;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::map::{Peer, ServerId};
use surefoot_wire::ShardId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::hub::Hub;

/// Where servers take [`ForwardedRequest`]s from each other. It is not part of the public API.
pub const FORWARDED_REQUESTS_PATH: &str = "/internal/v1/forwarded_requests";
/// Several failovers long.
pub const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(25);

/// A request, and the index of the worker that it is for.
pub type ForwardedRequest = (u8, Request);

/// A request's place in the caller's list, its shard, and that shard's leader.
type Addressed = (usize, ShardId, Peer);

impl Hub {
    /// One response for each request. Those that no leader took in time are `NotLeader` or `Busy`.
    pub async fn ask(&self, requests: &[Request], patience: Duration) -> Vec<Response> {
        let deadline = Instant::now() + patience;
        let mut responses = vec![Response::Failed(Failure::NotLeader); requests.len()];
        loop {
            self.attempt(requests, &mut responses, deadline).await;
            if !responses.iter().any(needs_repeating) || Instant::now() + RETRY_AFTER > deadline {
                return responses;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// For a request that may end the leader which takes it, and so must not follow the shard.
    pub async fn ask_once(&self, request: Request) -> Response {
        let mut responses = [Response::Failed(Failure::NotLeader)];
        self.attempt(&[request], &mut responses, Instant::now() + PATIENCE).await;
        let [response] = responses;
        response
    }

    /// Sends each request that needs repeating to its present leader.
    async fn attempt(&self, requests: &[Request], responses: &mut [Response], deadline: Instant) {
        let groups = self.address(requests, responses);
        let attempts = groups.iter().map(|(&server, group)| async move {
            let forwarded_requests =
                group.iter().map(|(at, _, to)| (to.worker.index, requests[*at].clone()));
            tokio::select! {
                answers = self.deliver(server, forwarded_requests.collect()) => answers,
                () = self.until_any_moves(group) => None,
                () = sleep_until(deadline) => None,
            }
        });
        for (group, answers) in groups.values().zip(join_all(attempts).await) {
            for (&(at, ..), answer) in group.iter().zip(answers.unwrap_or_default()) {
                responses[at] = answer;
            }
        }
    }

    /// Asks this server's own workers, once.
    pub async fn run_forwarded_requests(
        &self,
        forwarded_requests: Vec<ForwardedRequest>,
    ) -> Vec<Response> {
        let run = |(index, request): ForwardedRequest| async move {
            match self.workers.get(usize::from(index)) {
                Some(worker) => worker.ask(request).await,
                None => Response::Failed(Failure::NotLeader),
            }
        };
        join_all(forwarded_requests.into_iter().map(run)).await
    }

    fn address(
        &self,
        requests: &[Request],
        responses: &[Response],
    ) -> BTreeMap<ServerId, Vec<Addressed>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.coordinator.read(|map| {
            for at in (0..requests.len()).filter(|&at| needs_repeating(&responses[at])) {
                let shard = requests[at].shard(&self.cluster);
                if let Some(leader) = map.leader(shard) {
                    groups.entry(leader.worker.server).or_default().push((at, shard, leader));
                }
            }
        });
        groups
    }

    /// Asks one server's workers, once. `None` if it cannot be reached.
    pub async fn deliver(
        &self,
        server: ServerId,
        forwarded_requests: Vec<ForwardedRequest>,
    ) -> Option<Vec<Response>> {
        if server == self.me.id {
            return Some(self.run_forwarded_requests(forwarded_requests).await);
        }
        let call = self
            .call(reqwest::Method::POST, server, FORWARDED_REQUESTS_PATH)?
            .body(postcard::to_stdvec(&forwarded_requests).ok()?);
        match async { call.send().await?.error_for_status()?.bytes().await }.await {
            Ok(body) => postcard::from_bytes(&body).ok(),
            Err(error) => {
                tracing::debug!(server = server.0, "cannot forward a request: {error:?}");
                None
            }
        }
    }

    /// A frozen leader never answers, so this is what ends the wait for it.
    async fn until_any_moves(&self, group: &[Addressed]) {
        let stayed =
            |map: &Map| group.iter().all(|&(_, shard, leader)| map.leader(shard) == Some(leader));
        loop {
            sleep(RETRY_AFTER).await;
            if !self.coordinator.read(stayed) {
                return;
            }
        }
    }
}

pub fn needs_repeating(response: &Response) -> bool {
    matches!(response, Response::Failed(Failure::NotLeader | Failure::Busy))
}
