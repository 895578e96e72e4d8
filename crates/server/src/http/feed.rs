//! The feed of saved states in a region, for world servers.
//!
//! A frame is taken only when the subscriber's connection has room for one, so a slow subscriber
//! skips frames and costs the workers less, not more.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::{StreamExt, TryStreamExt, stream};
use surefoot_node::admin::{Player, Request, Response};
use surefoot_wire::ShardId;
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::{Answer, Refusal, Shared, is_admitted};
use crate::api::{Frame, Sighting, Subscription};
use crate::hub::Hub;
use crate::quotas::MAX_SUBSCRIBERS;
use crate::translator::Calls;
use crate::unix_ms;

/// A frame goes without the shards that take longer than this.
pub(super) const PATIENCE: Duration = Duration::from_millis(250);

struct Subscriber {
    hub: Arc<Hub>,
    headers: HeaderMap,
    wants: Subscription,
    region: [RangeInclusive<i64>; 3],
    frames: Interval,
    /// The latest. Its memory serves again.
    frame: Frame,
    _place: tokio::sync::OwnedSemaphorePermit,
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
    let subscriber = Subscriber { hub, headers, wants, region, frames, frame, _place };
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

impl Subscriber {
    async fn take_frame(&mut self) {
        self.frames.tick().await;
        let mut shards: Vec<_> = (0..self.hub.cluster.shards).map(ShardId).collect();
        if self.wants.local == Some(true) {
            self.hub.coordinator.read(|map| {
                let server_of = |shard| Some(map.leader(shard)?.worker.server);
                shards.retain(|&shard| server_of(shard) == Some(self.hub.me.id));
            });
        }
        let wants_states = self.wants.view == Some(true) || self.wants.state == Some(true);
        let survey = |&shard| match wants_states {
            true => Request::Survey { shard, region: self.region.clone() },
            false => Request::Glance { shard, region: self.region.clone() },
        };
        let requests: Vec<_> = shards.iter().map(survey).collect();
        let mut players = std::mem::take(&mut self.frame.players);
        players.clear();
        let mut frame = Frame { unix_ms: unix_ms(), players, missing_shards: vec![] };
        let responses = self.hub.ask(&requests, PATIENCE).await;
        for (shard, response) in shards.into_iter().zip(responses) {
            match response {
                Ok(Response::Players(players)) => match self.sightings(players).await {
                    Some(sightings) => frame.players.extend(sightings),
                    None => frame.missing_shards.push(shard),
                },
                Ok(Response::Positions(seen)) => {
                    frame.players.extend(seen.into_iter().map(|(session, tick, position_mm)| {
                        Sighting { session, tick, position_mm, view: None, state: None }
                    }));
                }
                _ => frame.missing_shards.push(shard),
            }
        }
        self.frame = frame;
    }

    async fn sightings(&self, players: Vec<Player>) -> Option<Vec<Sighting>> {
        let (wants_view, wants_state) =
            (self.wants.view == Some(true), self.wants.state == Some(true));
        let sighting = move |game: &Calls, Player { session, tick, state, .. }| {
            Some(Sighting {
                session,
                tick,
                position_mm: game.position_mm(session, &state)?,
                view: wants_view.then(|| game.view(session, &state)).flatten(),
                state: wants_state.then(|| hex::encode(state)),
            })
        };
        let all = self.hub.translator.run_each(players, sighting).await?;
        Some(all.into_iter().flatten().collect())
    }
}
