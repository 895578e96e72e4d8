//! The routes about the world's time and its facts.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use serde::Serialize;
use surefoot_game::Region;
use surefoot_game::WorldTime;
use surefoot_store::facts::Value;
use utoipa::IntoParams;

use super::asking::check_bulk;
use super::caller::Shared;
use crate::api::{Fact, FactChanges, FactCondition, FactRequest, FactsAfter, MAX_BULK, Now};
use crate::facts::seen::{self, Seen};
use crate::facts::{self, Edit, receipts, shown};
use crate::game::translator::Calls;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

const MAX_NAME_BYTES: usize = 128;

#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
pub(super) struct Key(
    /// For an hour, a repeat of this request with this key gets the first answer, and changes nothing.
    #[expect(dead_code, reason = "it only describes the header")]
    Option<String>,
);

/// The world's time.
#[utoipa::path(get, path = "/v1/time", tag = "world", responses((status = 200, body = Now)))]
pub async fn time(State(hub): Shared) -> Answer<Json<Now>> {
    let world_time = WorldTime::from_unix_ms(hub.unix_ms().await.ok_or_else(Refusal::no_date)?);
    Ok(Json(Now { world_time }))
}

/// The next 4,096 facts, in order of name. An empty page is the end.
#[utoipa::path(get, path = "/v1/facts", tag = "world", params(FactsAfter),
    responses((status = 200, body = Vec<Fact>)))]
pub async fn list_facts(
    State(hub): Shared,
    Query(page): Query<FactsAfter>,
) -> Answer<Json<Vec<Fact>>> {
    check_game(&hub)?;
    let listed = hub.facts.read(move |mirror| {
        let records = mirror.after(page.after.as_deref().unwrap_or_default()).take(MAX_BULK);
        records.filter_map(|it| Some(shown(&it.name, (it.revision, it.value.as_ref()?)))).collect()
    });
    listed.await.map(Json)
}

/// Put or delete up to 4,096 facts at once: all of them, or none.
///
/// The answer has those that were put.
#[utoipa::path(post, path = "/v1/facts", tag = "world",
    params(Key), request_body = FactChanges,
    responses((status = 200, body = Vec<Fact>),
        (status = 409, description = "Too many facts would be in one place"),
        (status = 412, description = "A fact has another revision than its `if_revision`")))]
pub async fn change_facts(
    State(hub): Shared,
    headers: HeaderMap,
    Json(asked): Json<FactChanges>,
) -> Answer<Json<Vec<Fact>>> {
    let (mut all, FactChanges { put, delete, accept_loss }) = (receipt(&headers, &asked), asked);
    check_bulk(put.len() + delete.len())?;
    if let Some(name) = delete.iter().find(|it| put.contains_key(*it)) {
        return Err(Refusal::bad_request(format!("fact `{name}` is both put and deleted")));
    }
    let put = put.into_iter().map(|(name, value)| (name, Some(value)));
    all.extend(edits(&hub, put.chain(delete.into_iter().map(|it| (it, None))).collect()).await?);
    Ok(Json(match accept_loss {
        true => facts::change_here(&hub, all, true).await?,
        false => facts::change(&hub, all).await?,
    }))
}

/// One fact.
#[utoipa::path(get, path = "/v1/facts/{name}", tag = "world", params(("name" = String, Path)),
    responses((status = 200, body = Fact), (status = 404, description = "There is none")))]
pub async fn read_fact(State(hub): Shared, Path(name): Path<String>) -> Answer<Json<Fact>> {
    check_game(&hub)?;
    let found = hub.facts.read(move |mirror| Some(shown(&name, mirror.get(&name)?))).await?;
    found.map(Json).ok_or_else(|| Refusal::not_found("there is no such fact"))
}

/// Put a fact in a region of the world. Every player there learns it, and so does whoever comes later.
#[utoipa::path(put, path = "/v1/facts/{name}", tag = "world", params(("name" = String, Path), Key),
    request_body = FactRequest,
    responses((status = 200, body = Fact),
        (status = 409, description = "Too many facts would be in one place"),
        (status = 412, description = "The fact has another revision than `if_revision`")))]
pub async fn put_fact(
    State(hub): Shared,
    Path(name): Path<String>,
    headers: HeaderMap,
    Json(asked): Json<FactRequest>,
) -> Answer<Json<Fact>> {
    let mut all = receipt(&headers, &(&name, &asked));
    all.extend(edits(&hub, [(name, Some(asked))].into()).await?);
    Ok(Json(facts::change(&hub, all).await?.remove(0)))
}

/// Delete a fact, if there is one.
#[utoipa::path(delete, path = "/v1/facts/{name}", tag = "world",
    params(("name" = String, Path), FactCondition, Key),
    responses((status = 204),
        (status = 412, description = "The fact has another revision than `if_revision`")))]
pub async fn delete_fact(
    State(hub): Shared,
    Path(name): Path<String>,
    Query(FactCondition { if_revision }): Query<FactCondition>,
    headers: HeaderMap,
) -> Answer<StatusCode> {
    check_game(&hub).and(check_name(&name).map_err(Refusal::bad_request))?;
    let mut all = receipt(&headers, &(&name, if_revision));
    all.push(Edit { name, value: None, if_revision, may_crowd: false });
    facts::change(&hub, all).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn exchange_positions(State(hub): Shared, Json(theirs): Json<u64>) -> Json<Seen> {
    Json(seen::hear(&hub, theirs).await)
}

pub async fn witness(State(hub): Shared, Json(position): Json<u64>) -> Answer<()> {
    facts::witnesses::witness(&hub, position).await
}

pub async fn hear_of_turn(State(hub): Shared, Json(word): Json<facts::turns::Word>) {
    hub.facts.turns.hear(word);
}

pub async fn passed_on(
    State(hub): Shared,
    Json(change): Json<facts::writer::PassedOn>,
) -> Answer<Json<Vec<Fact>>> {
    check_game(&hub)?;
    if !change.edits.is_sorted_by(|first, next| first.name < next.name) {
        return Err(Refusal::bad_request("the edits must name each fact once, in order"));
    }
    facts::change_for_peer(&hub, change).await.map(Json)
}

pub async fn lend(State(hub): Shared, Json(after): Json<u64>) -> Answer<Vec<u8>> {
    check_game(&hub)?;
    facts::loans::lend(hub, after).await
}

/// The edits with which a request begins: its receipt, if it has a key.
pub(super) fn receipt(headers: &HeaderMap, asked: &impl Serialize) -> Vec<Edit> {
    Vec::from_iter(
        headers
            .get(surefoot_api::protocol::KEY)
            .map(|key| receipts::receipt(key.as_bytes(), asked)),
    )
}

fn check_game(hub: &Hub) -> Answer<()> {
    let refusal = || Refusal::bad_request("this game's state has no room for facts");
    hub.rules.facts().map(drop).ok_or_else(refusal)
}

fn check_name(name: &str) -> Result<(), String> {
    let is_good = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
    let refusal = || format!("a fact's name has 1 to {MAX_NAME_BYTES} bytes of plain text");
    is_good.then_some(()).ok_or_else(refusal)
}

pub(super) async fn edits(
    hub: &Hub,
    asked: BTreeMap<String, Option<FactRequest>>,
) -> Answer<Vec<Edit>> {
    check_game(hub)?;
    let version = hub.cluster.game.version;
    let edits = hub.translator.run_each(Vec::from_iter(asked), move |game, (name, asked)| {
        check_name(&name)?;
        let if_revision = asked.as_ref().and_then(|it| it.if_revision);
        let value = asked.map(|asked| parse(game, version, asked)).transpose();
        Ok(Edit {
            value: value.map_err(|why| format!("fact `{name}`: {why}"))?,
            name,
            if_revision,
            may_crowd: false,
        })
    });
    let edits = edits.await.ok_or_else(Refusal::game_is_stuck)?;
    edits.into_iter().map(|it: Result<_, String>| it.map_err(Refusal::bad_request)).collect()
}

fn parse(game: &Calls, version: u32, asked: FactRequest) -> Result<Value, String> {
    let region = Region { min_mm: asked.min_mm, max_mm: asked.max_mm };
    if !region.holds(region.min_mm) {
        return Err("`min_mm` is above `max_mm`".into());
    }
    let bytes = match (asked.fact, asked.hex, asked.game_version) {
        (Some(json), None, None) => game.parse_fact(&json)?,
        (None, Some(text), _) => hex::decode(text).map_err(|why| format!("bad `hex`: {why}"))?,
        _ => return Err("give either `fact`, or `hex` and perhaps its `game_version`".into()),
    };
    Ok(Value { region, game_version: asked.game_version.unwrap_or(version), bytes })
}
