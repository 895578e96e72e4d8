//! Taking unread events from one cluster to the next: through a backup, or through the player store,
//! where `save-disks` has left them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use surefoot_game::{Era, MAX_EVENT_BYTES};
use surefoot_node::admin::{Request, Response};
use surefoot_node::events::{
    self, CarriedEvents, EventCursor, EventPage, MAX_UNACKNOWLEDGED_EVENTS,
};
use surefoot_wire::{Epoch, ShardId};

use super::caller::Shared;
use super::event_cursor::Cursor;
use super::store_loss::with_store;
use crate::api::{Event, EventsImport, EventsImported, UnreadEvents};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// All of a shard's events that have not been acknowledged. It acknowledges none.
#[utoipa::path(get, path = "/v1/shards/{shard}/events", tag = "backup",
    params(("shard" = u16, Path)), responses((status = 200, body = UnreadEvents)))]
pub async fn export_events(
    State(hub): Shared,
    Path(shard): Path<ShardId>,
) -> Answer<Json<UnreadEvents>> {
    let EventPage { events, dropped, next, .. } = whole_page(&hub, shard).await?;
    let events = events.into_iter().map(|it| Event::new(it, None)).collect();
    let cursor = Cursor { cluster: hub.cluster.id, shards: [(shard, next)].into() };
    Ok(Json(UnreadEvents { events, dropped, cursor: Some(cursor.write()) }))
}

/// Put exported events in front of a shard's own.
///
/// A shard takes one such request in each era, so a repeat does nothing. Nor does one with the
/// `cursor` of this very shard, which may have given later events of the same players since.
/// With another cluster's `cursor`, it leaves out any that could come after later ones: all of them, if
/// it has had events that are no longer unread. Without a `cursor` it takes all, whatever their order.
#[utoipa::path(put, path = "/v1/shards/{shard}/events", tag = "backup",
    params(("shard" = u16, Path), EventsImport), request_body = UnreadEvents,
    responses((status = 200, body = EventsImported)))]
pub async fn import_events(
    State(hub): Shared,
    Path(shard): Path<ShardId>,
    Query(EventsImport { era }): Query<EventsImport>,
    Json(UnreadEvents { events, dropped, cursor }): Json<UnreadEvents>,
) -> Answer<Json<EventsImported>> {
    let present = whole_page(&hub, shard).await?.next;
    let fits = |it: &Event| {
        hub.cluster.shard_of(it.session) == shard
            && it.tick.era() < era
            && it.hex.len() <= MAX_EVENT_BYTES
            && it.index < u32::MAX
    };
    if era == Era(0) || era > present.era {
        return Err(Refusal::bad_request(
            "`era` must be one that a restore has begun in this shard",
        ));
    } else if events.len() > MAX_UNACKNOWLEDGED_EVENTS {
        let why = format!(
            "a shard keeps {MAX_UNACKNOWLEDGED_EVENTS} events: count the older ones as `dropped`"
        );
        return Err(Refusal::bad_request(why));
    } else if let Some(unfit) = events.iter().find(|it| !fits(it)) {
        return Err(Refusal::bad_request(format!(
            "an event of player {} is of another shard, is not from before `era`, or is no exported event",
            unfit.session
        )));
    }
    let may_be_late = cursor.is_some();
    // Those that such a shard no longer has, the backend has acknowledged, or is told of as a gap.
    // They stay dropped after a loss too, since that also takes the record of what has been read.
    if Cursor::read(cursor, hub.cluster.id)?.shards.contains_key(&shard) {
        return Ok(Json(EventsImported { left_out: 0 }));
    }
    let events = events.into_iter().map(events::Event::from).collect();
    let left_out =
        carry(&hub, (shard, era), CarriedEvents { events, dropped }, may_be_late).await?;
    Ok(Json(EventsImported { left_out }))
}

/// The shard first takes what the store keeps for it.
async fn whole_page(hub: &Arc<Hub>, shard: ShardId) -> Answer<EventPage> {
    if shard.0 >= hub.cluster.shards {
        return Err(Refusal::not_found(format!("there are {} shards", hub.cluster.shards)));
    }
    loop {
        let request = Request::Events { shard, after: EventCursor::default(), limit: usize::MAX };
        let page = match hub.ask_one(request).await? {
            Response::Events(page) => page,
            other => return Err(Refusal::unexpected(&other)),
        };
        match Awaited::of(hub).by(shard, page.next) {
            Some(era) => take_from_store(hub, shard, era).await?,
            None => return Ok(page),
        }
    }
}

/// The shards for which `save-disks` has left events in the store.
pub(super) struct Awaited(Option<(Era, BTreeSet<ShardId>)>);

impl Awaited {
    pub fn of(hub: &Hub) -> Awaited {
        Awaited(hub.coordinator.kept_events())
    }

    /// The adoption's era, if a shard whose count has come to `at` has yet to take its own. Until it
    /// has, none of its events may be shown, or a player's later ones would come first.
    pub fn by(&self, shard: ShardId, at: EventCursor) -> Option<Era> {
        let (era, shards) = self.0.as_ref()?;
        (shards.contains(&shard) && !at.has_carried(*era)).then_some(*era)
    }
}

/// Has these shards take their events from the store, unless this server is at that already.
pub(super) fn take_in_the_background(hub: &Arc<Hub>, shards: Vec<(ShardId, Era)>) {
    let Ok(turn) = hub.taking_events.clone().try_lock_owned() else { return };
    let hub = hub.clone();
    tokio::spawn(async move {
        let _turn = turn;
        for (shard, era) in shards {
            if let Err(Refusal(_, why)) = take_from_store(&hub, shard, era).await {
                tracing::warn!(
                    shard = shard.0,
                    "an earlier cluster's events wait in the store: {why}"
                );
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    });
}

async fn take_from_store(hub: &Arc<Hub>, shard: ShardId, era: Era) -> Answer<()> {
    let read =
        move |hub: &Hub| Ok((hub.store.describe()?, hub.store.kept_events(hub.cluster.id, shard)?));
    let (store, texts) = with_store(hub, read).await?;
    // Until the shard has written to this copy of the store, `save-disks` may still fill it.
    let serial = store.and_then(|it| it.serials.get(usize::from(shard.0)).copied());
    if !serial.is_some_and(|it| it.era >= era && it.epoch > Epoch(0)) {
        return Err(Refusal::unavailable("the shard has yet to write to the player store"));
    }
    // If they are gone, the backend is still told of the adoption's loss.
    let mut carried = CarriedEvents::default();
    for text in texts {
        match serde_json::from_str(&text) {
            Ok(kept) => carried.extend(kept),
            Err(why) => {
                return Err(Refusal::unavailable(format!("its unread events are damaged: {why}")));
            }
        }
    }
    // No event of this shard has been shown yet.
    carry(hub, (shard, era), carried, false).await?;
    with_store(hub, move |hub| hub.store.forget_events(hub.cluster.id, (shard, era))).await
}

/// Returns how many were left out.
async fn carry(
    hub: &Hub,
    (shard, era): (ShardId, Era),
    carried: CarriedEvents,
    may_be_late: bool,
) -> Answer<u32> {
    let request = Request::CarryEvents { shard, era, carried: carried.into(), may_be_late };
    match hub.ask_while_answered(&[request]).await.remove(0)? {
        Response::LeftOut(count) => Ok(count),
        other => Err(Refusal::unexpected(&other)),
    }
}
