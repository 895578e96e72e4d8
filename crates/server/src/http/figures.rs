//! The route by which the studio's servers stream figures.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use surefoot_game::{Presence, SessionId, Tick, WorldTime};
use surefoot_node::status::Condition;
use surefoot_service::file::decode_text;
use surefoot_view::{BadList, FigureList};

use super::caller::{Shared, bearer};
use crate::api::{Figure, FiguresRequest, Now};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Show a source's figures in views, in place of its last ones.
///
/// Send the whole list about ten times a second. A `figures` secret is enough for this route.
#[utoipa::path(post, path = "/v1/figures", tag = "world", request_body = FiguresRequest,
    security(("figures" = []), ("admin" = [])),
    responses((status = 200, body = Now),
        (status = 409, description = "The source has sent this server another list, which is no earlier"),
        (status = 507, description = "This server holds too many figures or sources: try another")))]
pub async fn put_figures(State(hub): Shared, body: Bytes) -> Answer<Json<Now>> {
    let FiguresRequest { source, world_time: time, figures } = parse(&body)?;
    // A success would keep the source here, where its figures reach nobody.
    if hub.views.live().is_empty() && is_cut_off(&hub).await {
        return Err(Refusal::unavailable("this server is cut off from the others: ask another"));
    }
    let presence = |Figure { id, position_mm, appearance, visibility }| Presence {
        session: SessionId(id),
        tick: Tick(time.0),
        position_mm,
        appearance,
        visibility,
        ..Presence::default()
    };
    let list = FigureList { source, time, figures: figures.into_iter().map(presence).collect() };
    let world_time = WorldTime::from_unix_ms(hub.unix_ms().await.ok_or_else(Refusal::no_date)?);
    hub.views.figures.lock().put(hub.views.now(), world_time, list).map_err(refusal)?;
    Ok(Json(Now { world_time }))
}

/// It goes by a recent status, so that no number of lists keeps the workers busy.
async fn is_cut_off(hub: &Hub) -> bool {
    let servers = hub.recent_servers().await.unwrap_or_default();
    let mut own = servers.iter().filter(|it| it.member.id == hub.me.id).flat_map(|it| &it.loads);
    own.any(|it| it.condition == Condition::CutOffFromPeers)
}

fn parse(body: &[u8]) -> Answer<FiguresRequest> {
    let text = decode_text(body).map_err(|why| Refusal::bad_request(format!("the body: {why}")))?;
    // The usual reader keeps the path to each value for its message. Only a bad list is worth that time.
    serde_json::from_str(&text).or_else(|_| match Json::from_bytes(text.as_bytes()) {
        Ok(Json(list)) => Ok(list),
        Err(why) => Err(Refusal::new(why.status(), why.body_text())),
    })
}

fn refusal(why: BadList) -> Refusal {
    let status = match why {
        BadList::Superseded(_) => StatusCode::CONFLICT,
        BadList::Full { .. } => StatusCode::INSUFFICIENT_STORAGE,
        _ => StatusCode::BAD_REQUEST,
    };
    Refusal::new(status, why)
}

pub async fn authorize(State(hub): Shared, request: Request, next: Next) -> Answer<Response> {
    if !bearer(request.headers()).is_some_and(|bearer| hub.secrets.read().admits_figures(bearer)) {
        let why = "the figures secret or the admin token is missing or wrong";
        return Err(Refusal::new(StatusCode::UNAUTHORIZED, why));
    }
    Ok(next.run(request).await)
}
