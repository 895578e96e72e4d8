//! The feed of saved states in a region, for world servers.
//!
//! A frame is taken only when the subscriber's connection has room for one, so a slow subscriber
//! skips frames and costs the workers less, not more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use surefoot_node::admin::{Player, Request, Response};
use surefoot_wire::ShardId;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, timeout_at};

use super::caller::{Shared, is_admitted};
use crate::api::{Frame, Sighting, Subscription};
use crate::game::translator::Calls;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::quotas::MAX_SUBSCRIBERS;

/// A frame goes without the shards that take longer than this.
pub(super) const PATIENCE: Duration = Duration::from_millis(250);
/// A shard that has left this server may have no other owner yet, for as long as a failover takes.
const MISSED_FOR: Duration = Duration::from_secs(2);

struct Subscriber {
    hub: Arc<Hub>,
    headers: HeaderMap,
    wants: Subscription,
    region: [RangeInclusive<i64>; 3],
    frames: Interval,
    /// The latest. Its memory serves again.
    frame: Frame,
    _place: tokio::sync::OwnedSemaphorePermit,
    /// The shards that a `local` feed accounts for, and when each was first found to have left.
    local: BTreeMap<ShardId, Option<Instant>>,
}

/// A stream of the saved states of the online players in a region, one `Frame` a line.
#[utoipa::path(get, path = "/v1/feed", tag = "play", params(Subscription),
    responses((status = 200, body = Frame, content_type = "application/x-ndjson")))]
pub async fn feed(
    State(hub): Shared,
    Query(wants): Query<Subscription>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let (low, high) = (corner(&wants.min_mm, i64::MIN)?, corner(&wants.max_mm, i64::MAX)?);
    let hz = Some(wants.hz.unwrap_or(10)).filter(|hz| (1..=100).contains(hz));
    let hz = hz.ok_or_else(|| Refusal::bad_request("hz must be from 1 to 100"))?;
    let mut frames = interval(Duration::from_secs(1) / hz);
    frames.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let region = std::array::from_fn(|axis| low[axis]..=high[axis]);
    let frame = Frame { unix_ms: 0, players: vec![], missing_shards: vec![] };
    let full =
        |_| Refusal::unavailable(format!("this server has {MAX_SUBSCRIBERS} subscribers already"));
    let _place = hub.quotas.subscribers.clone().try_acquire_owned().map_err(full)?;
    // Subscribers go by the frames' dates, and one machine's clock may be wrong.
    hub.await_last_unix_ms().await.ok_or_else(Refusal::no_date)?;
    let subscriber =
        Subscriber { hub, headers, wants, region, frames, frame, _place, local: BTreeMap::new() };
    let lines = stream::unfold(subscriber, async |mut subscriber| {
        subscriber.take_frame().await;
        // A secret is often removed because it has leaked, and a stream could outlive it for ever.
        if !is_admitted(&subscriber.hub, &subscriber.headers) {
            return None;
        }
        let pieces = super::frame::write(&subscriber.frame);
        Some((pieces.map(|it| stream::iter(it).map(serde_json::Result::Ok)), subscriber))
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines.try_flatten())))
}

fn corner(text: &Option<String>, unbounded: i64) -> Answer<[i64; 3]> {
    text.as_deref().map_or(Ok([unbounded; 3]), point)
}

pub fn point(text: &str) -> Answer<[i64; 3]> {
    let numbers: Option<Vec<i64>> = text.split(',').map(|it| it.trim().parse().ok()).collect();
    let point = numbers.and_then(|numbers| numbers.try_into().ok());
    point.ok_or_else(|| Refusal::bad_request("a point is x,y,z in whole millimetres"))
}

/// Asks about each shard that this server's workers say they lead. The map can be late, or away.
/// Each response comes with the index of its worker.
pub(super) async fn ask_led_shards(
    hub: &Hub,
    request: impl Fn(ShardId) -> Request,
) -> BTreeMap<ShardId, (usize, Option<Response>)> {
    let (deadline, request) = (Instant::now() + PATIENCE, &request);
    let by_worker = hub.workers.iter().enumerate().map(|(index, worker)| async move {
        let led = timeout_at(deadline, worker.led_shards()).await.unwrap_or_default();
        let ask = |shard| async move {
            (shard, (index, timeout_at(deadline, worker.ask(request(shard))).await.ok()))
        };
        join_all(led.into_iter().map(ask)).await
    });
    join_all(by_worker).await.into_iter().flatten().collect()
}

impl Subscriber {
    async fn take_frame(&mut self) {
        self.frames.tick().await;
        let wants_states = self.wants.view == Some(true) || self.wants.state == Some(true);
        let region = self.region.clone();
        let survey = |shard| match wants_states {
            true => Request::Survey { shard, region: region.clone() },
            false => Request::Glance { shard, region: region.clone() },
        };
        let mut players = std::mem::take(&mut self.frame.players);
        players.clear();
        let unix_ms = self.hub.last_unix_ms().expect("a subscription begins with a date");
        let mut frame = Frame { unix_ms, players, missing_shards: vec![] };
        let responses = if self.wants.local == Some(true) {
            self.ask_locally(survey).await
        } else {
            let shards = (0..self.hub.cluster.shards).map(ShardId);
            let requests = Vec::from_iter(shards.clone().map(survey));
            let responses = self.hub.ask(&requests, PATIENCE).await;
            shards.zip(responses.into_iter().map(Result::ok)).collect()
        };
        for (shard, response) in responses {
            match response {
                Some(Response::Surveyed(players)) => match self.sightings(players).await {
                    Some(sightings) => frame.players.extend(sightings),
                    None => frame.missing_shards.push(shard),
                },
                Some(Response::Positions(seen)) => {
                    frame.players.extend(seen.into_iter().map(|(session, tick, position_mm)| {
                        Sighting { session, tick, position_mm, view: None, state: None }
                    }));
                }
                _ => frame.missing_shards.push(shard),
            }
        }
        self.frame = frame;
    }

    /// There is no response for a shard that is on its way to or from this server.
    async fn ask_locally(
        &mut self,
        request: impl Fn(ShardId) -> Request,
    ) -> BTreeMap<ShardId, Option<Response>> {
        let led = ask_led_shards(&self.hub, request).await.into_iter();
        let mut responses = BTreeMap::from_iter(led.map(|(shard, (_, it))| (shard, it)));
        let mapped = self.hub.coordinator.read(|map| {
            let server_of = |shard| Some(map.leader(shard)?.worker.server);
            let shards = (0..self.hub.cluster.shards).map(ShardId);
            Vec::from_iter(shards.filter(|&shard| server_of(shard) == Some(self.hub.me.id)))
        });
        let now = Instant::now();
        self.local.retain(|_, left_at| now - *left_at.get_or_insert(now) < MISSED_FOR);
        self.local.extend(responses.keys().chain(&mapped).map(|shard| (*shard, None)));
        self.local.keys().for_each(|shard| _ = responses.entry(*shard).or_default());
        responses
    }

    async fn sightings(&self, players: Vec<(Player, [i64; 3])>) -> Option<Vec<Sighting>> {
        let (wants_view, wants_state) =
            (self.wants.view == Some(true), self.wants.state == Some(true));
        let sighting =
            move |game: &Calls, (Player { session, tick, state, .. }, position_mm)| Sighting {
                session,
                tick,
                position_mm,
                view: wants_view.then(|| game.view(session, &state)).flatten(),
                state: wants_state.then(|| hex::encode(state)),
            };
        self.hub.translator.run_each(players, sighting).await
    }
}
