//! The route by which the backend reads the events of players' steps.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use surefoot_node::admin::{Request, Response};
use surefoot_node::events::{self, EventPage};
use surefoot_node::status::Condition;
use surefoot_wire::ShardId;
use tokio::time::{Instant, sleep};

use super::caller::Shared;
use super::carried_events::Awaited;
use super::event_cursor::Cursor;
use crate::api::{DEFAULT_WAIT_MS, Event, Events, EventsRequest, Gap};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

const MAX_WAIT_MS: u16 = 5_000;
/// Each poll asks every shard. At 10 ms, a waiting reader cost each of four servers 8% of a core.
const POLL_EVERY: Duration = Duration::from_millis(25);
/// A leader that takes longer counts as missing.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// The shards share this evenly, but none gets less than [`LEAST_PAGE_EVENTS`].
const ANSWER_EVENTS: usize = 32_768;
const LEAST_PAGE_EVENTS: usize = 16;

/// Acknowledge the last answer, and wait for the next events.
///
/// An event is given once its state is saved, and again until it is acknowledged.
#[utoipa::path(post, path = "/v1/events", tag = "world", request_body = EventsRequest,
    responses((status = 200, body = Events)))]
pub async fn events(State(hub): Shared, Json(asked): Json<EventsRequest>) -> Answer<Json<Events>> {
    let (wait_ms, [part, parts]) =
        (asked.wait_ms.unwrap_or(DEFAULT_WAIT_MS), asked.part.unwrap_or([0, 1]));
    // A game that emits none is not refused: an earlier version, or another cluster, may have left some.
    if wait_ms > MAX_WAIT_MS {
        return Err(Refusal::bad_request(format!("`wait_ms` may be {MAX_WAIT_MS} at most")));
    } else if part >= parts || parts > hub.cluster.shards {
        let shards = hub.cluster.shards;
        return Err(Refusal::bad_request(format!(
            "`part` is [i, k], with i < k and k up to {shards}"
        )));
    }
    let shards = Vec::from_iter((part..hub.cluster.shards).step_by(parts.into()).map(ShardId));
    let mut cursor = Cursor::read(asked.acknowledge, hub.cluster.id)?;
    let until = Instant::now() + Duration::from_millis(wait_ms.into());
    let (found, mut answer) = loop {
        let (found, answer) = poll(&hub, &shards, &mut cursor).await;
        if !found.is_empty() || !answer.gaps.is_empty() || Instant::now() >= until {
            break (found, answer);
        }
        sleep(POLL_EVERY).await;
    };
    // As a success, that would keep the reader here, while the other servers drop its events.
    if answer.missing_shards == shards && is_cut_off(&hub).await {
        return Err(Refusal::unavailable("this server is cut off from the others: ask another"));
    }
    let shown = hub.translator.run_each(found, |game, event| {
        let shown = game.show_event(event.session, event.game_version, &event.bytes);
        Event::new(event, shown)
    });
    answer.events = shown.await.ok_or_else(Refusal::game_is_stuck)?;
    answer.cursor = cursor.write();
    Ok(Json(answer))
}

async fn is_cut_off(hub: &Hub) -> bool {
    let reports = hub.reports().await;
    reports.is_none_or(|all| all.iter().any(|it| it.load.condition == Condition::CutOffFromPeers))
}

/// Asks each leader once, so that a shard without one holds up no other. It moves the cursor on.
async fn poll(hub: &Hub, shards: &[ShardId], cursor: &mut Cursor) -> (Vec<events::Event>, Events) {
    let limit = LEAST_PAGE_EVENTS.max(ANSWER_EVENTS / shards.len());
    let request = |&shard: &ShardId| Request::Events {
        shard,
        after: cursor.shards.get(&shard).copied().unwrap_or_default(),
        limit,
    };
    let responses =
        hub.ask_each_once(&Vec::from_iter(shards.iter().map(request)), ANSWER_WITHIN).await;
    let (mut found, mut answer) = (Vec::new(), Events::default());
    let awaited = Awaited::of(hub);
    for (&shard, response) in shards.iter().zip(responses) {
        match response {
            Ok(Response::Events(page)) if awaited.by(shard, page.next).is_some() => {
                answer.missing_shards.push(shard);
            }
            Ok(Response::Events(page)) if page.is_empty() => {}
            Ok(Response::Events(EventPage { events, dropped, follows_loss, next })) => {
                let gap = Gap { shard, dropped, follows_loss };
                answer.gaps.extend((dropped > 0 || follows_loss).then_some(gap));
                found.extend(events);
                cursor.shards.insert(shard, next);
            }
            _ => answer.missing_shards.push(shard),
        }
    }
    (found, answer)
}
