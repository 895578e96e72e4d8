//! The routes about the world's time and its facts.

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use serde::Serialize;
use surefoot_facts::{Committed, Edit, Head, Holds, Message, PassedOn, Value, receipts};
use surefoot_game::Region;
use surefoot_game::WorldTime;
use utoipa::IntoParams;

use super::asking::check_bulk;
use super::caller::{Facts, Shared};
use crate::api::{Fact, FactChanges, FactCondition, FactRequest, FactsAfter, MAX_BULK, Now};
use crate::facts::shown;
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
    let (unix_ms, _) = hub.confirmed_date().await.ok_or_else(Refusal::no_date)?;
    Ok(Json(Now { world_time: WorldTime::from_unix_ms(unix_ms) }))
}

/// The next 4,096 facts, in order of name. An empty page is the end.
#[utoipa::path(get, path = "/v1/facts", tag = "world", params(FactsAfter),
    responses((status = 200, body = Vec<Fact>)))]
pub async fn list_facts(
    Extension(service): Facts,
    Query(page): Query<FactsAfter>,
) -> Answer<Json<Vec<Fact>>> {
    let listed = service.get()?.read(move |mirror| {
        let records = mirror.after(page.after.as_deref().unwrap_or_default()).take(MAX_BULK);
        records.cloned().filter_map(shown).collect()
    });
    Ok(Json(listed.await?))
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
    Extension(service): Facts,
    headers: HeaderMap,
    Json(asked): Json<FactChanges>,
) -> Answer<Json<Vec<Fact>>> {
    let (mut all, FactChanges { put, delete, accept_loss }) = (receipt(&headers, &asked)?, asked);
    check_bulk(put.len() + delete.len())?;
    if let Some(name) = delete.iter().find(|it| put.contains_key(*it)) {
        return Err(Refusal::bad_request(format!("fact `{name}` is both put and deleted")));
    }
    let facts = service.get()?;
    let put = put.into_iter().map(|(name, value)| (name, Some(value)));
    all.extend(edits(&hub, put.chain(delete.into_iter().map(|it| (it, None))).collect()).await?);
    let saved = match accept_loss {
        true => facts.accept_loss(all).await?,
        false => facts.change(all).await?,
    };
    Ok(Json(saved.into_iter().filter_map(shown).collect()))
}

/// One fact.
#[utoipa::path(get, path = "/v1/facts/{name}", tag = "world", params(("name" = String, Path)),
    responses((status = 200, body = Fact), (status = 404, description = "There is none")))]
pub async fn read_fact(Extension(service): Facts, Path(name): Path<String>) -> Answer<Json<Fact>> {
    let found = service.get()?.read(move |mirror| shown(mirror.record(&name)?.clone())).await?;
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
    Extension(service): Facts,
    Path(name): Path<String>,
    headers: HeaderMap,
    Json(asked): Json<FactRequest>,
) -> Answer<Json<Fact>> {
    let (facts, mut all) = (service.get()?, receipt(&headers, &(&name, &asked))?);
    all.extend(edits(&hub, [(name, Some(asked))].into()).await?);
    let saved = facts.change(all).await?.remove(0);
    Ok(Json(shown(saved).expect("it was put")))
}

/// Delete a fact, if there is one.
#[utoipa::path(delete, path = "/v1/facts/{name}", tag = "world",
    params(("name" = String, Path), FactCondition, Key),
    responses((status = 204),
        (status = 412, description = "The fact has another revision than `if_revision`")))]
pub async fn delete_fact(
    Extension(service): Facts,
    Path(name): Path<String>,
    Query(FactCondition { if_revision }): Query<FactCondition>,
    headers: HeaderMap,
) -> Answer<StatusCode> {
    let facts = service.get()?;
    check_name(&name).map_err(Refusal::bad_request)?;
    let mut all = receipt(&headers, &(&name, if_revision))?;
    all.push(Edit { name, value: None, if_revision, may_crowd: false });
    facts.change(all).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn answer_peer(
    Extension(service): Facts,
    Json(it): Json<Message>,
) -> Answer<Json<Holds>> {
    Ok(Json(service.get()?.answer(it).await))
}

pub async fn passed_on(
    Extension(service): Facts,
    Json(it): Json<PassedOn>,
) -> Answer<Json<Committed>> {
    if !it.edits.is_sorted_by(|first, next| first.name < next.name) {
        return Err(Refusal::bad_request("the edits must name each fact once, in order"));
    }
    Ok(Json(service.get()?.change_for_peer(it).await?))
}

pub async fn lend(
    State(hub): Shared,
    Extension(service): Facts,
    Json(theirs): Json<Head>,
) -> Answer<Vec<u8>> {
    let facts = service.get()?.clone();
    encode_loan(&hub, move || facts.lend(theirs)).await
}

pub async fn lend_confirmed(
    State(hub): Shared,
    Extension(service): Facts,
    Json(least): Json<u64>,
) -> Answer<Vec<u8>> {
    let facts = service.get()?.clone();
    encode_loan(&hub, move || facts.lend_confirmed(least)).await
}

async fn encode_loan<T: Serialize>(
    hub: &crate::hub::Hub,
    lend: impl FnOnce() -> T + Send + 'static,
) -> Answer<Vec<u8>> {
    let loan = hub.for_batches.spawn_blocking(move || postcard::to_stdvec(&lend()));
    loan.await.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)
}

/// The edits with which a request begins: its receipt, if it has a key. Another request may have the same key.
pub(super) fn receipt(headers: &HeaderMap, asked: &impl Serialize) -> Answer<Vec<Edit>> {
    Ok(Vec::from_iter(super::keys::given(headers)?.map(|key| {
        let text = serde_json::to_vec(&(key, asked)).expect("it came as JSON");
        receipts::receipt(blake3::hash(&text).as_bytes())
    })))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_key_is_refused() {
        let name = axum::http::HeaderName::from_static(surefoot_api::protocol::KEY);
        let with = |key: &str| HeaderMap::from_iter([(name.clone(), key.parse().unwrap())]);
        assert!(receipt(&with(""), &()).is_err_and(|it| it.0 == StatusCode::BAD_REQUEST));
        assert!(receipt(&with("k"), &()).is_ok_and(|it| it.len() == 1));
    }
}
