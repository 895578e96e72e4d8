//! The routes that take commands: one, or a batch.

use std::pin::pin;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use serde_json::value::{RawValue, to_raw_value};
use surefoot_api::protocol::read_json;
use surefoot_game::{CommandBytes, MAX_COMMAND_BYTES, SessionId, TICK, WorldTime};
use surefoot_node::admin::{Failure, Request, Response};
use tokio::time::timeout;

use super::asking::check_bulk;
use super::bulk::reserve;
use super::caller::Shared;
use super::{keys, late_copies};
use crate::api::{BatchedCommand, CommandAnswer, CommandRequest, Commanded, hash_key};
use crate::game::parser::{Verdict, parse_apart};
use crate::game::translator::Parsed;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::route::Outcome;

/// A worker takes so many requests in one pass, so such a batch holds up no other.
const SMALL_BATCH: usize = 128;
/// A batch for offline players may have to wait for a second, until the last one's have left memory.
const LONGEST_TURN: Duration = Duration::from_secs(2);

/// The game's JSON stays text until the translator reads it. A batch of trees that one thread
/// builds and another frees would not stay in the cache.
type Unread = BatchedCommand<Box<RawValue>>;
/// What to ask a leader, and why the command is refused unless its key is known, if it is.
type Prepared = (Request, Option<String>);

/// Apply a command before the player's next step.
///
/// Repeat the request with the same key until it succeeds, and it is applied exactly once.
#[utoipa::path(post, path = "/v1/players/{session}/commands", tag = "play",
    params(("session" = String, Path)), request_body = CommandRequest,
    responses((status = 200, body = Commanded),
        (status = 409, description = "The player has too many commands that wait, or that have just been applied")))]
pub async fn command(
    State(hub): Shared,
    Path(session): Path<SessionId>,
    Json(CommandRequest { key, command, hex }): Json<CommandRequest>,
) -> Answer<Json<Commanded>> {
    let command = command.as_ref().map(to_raw_value).transpose().map_err(Refusal::bad_request)?;
    let asked = BatchedCommand { session, key, command, hex, expires: None };
    send(&hub, vec![asked]).await?.remove(0).map(Json)
}

/// Send up to 4,096 commands, for any players. Each has an answer of its own, in the order given.
///
/// Two commands of one batch for the same player may be applied in either order.
#[utoipa::path(post, path = "/v1/commands", tag = "play", request_body = Vec<BatchedCommand>,
    responses((status = 200, body = Vec<CommandAnswer>)))]
pub async fn commands(
    State(hub): Shared,
    Json(asked): Json<Vec<Unread>>,
) -> Answer<Json<Vec<CommandAnswer>>> {
    check_bulk(asked.len())?;
    let answer = |outcome| match outcome {
        Ok(receipt) => CommandAnswer { status: 200, receipt: Some(receipt), error: None },
        Err(Refusal(status, why)) => {
            CommandAnswer { status: status.into(), receipt: None, error: Some(why) }
        }
    };
    Ok(Json(send(&hub, asked).await?.into_iter().map(answer).collect()))
}

async fn send(hub: &Hub, asked: Vec<Unread>) -> Answer<Vec<Answer<Commanded>>> {
    let mut prepared = Vec::with_capacity(asked.len());
    for (command, parsed) in parse(hub, asked).await? {
        let verdict = match parsed {
            None => Ok(None),
            Some(Ok(Parsed::Command(bytes))) => Ok(Some(Ok(bytes))),
            Some(Ok(Parsed::TooRisky(json))) => {
                parse_apart(command.session, json).await.map(Some).map_err(Refusal::unavailable)
            }
            Some(Err(why)) => Ok(Some(Err(why.to_string()))),
        };
        prepared.push(verdict.and_then(|verdict| prepare(hub, command, verdict)));
    }
    keys::check_remembered(hub)?;
    let requests = Vec::from_iter(prepared.iter().flatten().map(|(request, _)| request.clone()));
    let mut outcomes = ask_in_turn(hub, &requests).await?;
    hold_keys(hub, &requests, &mut outcomes).await;
    let mut outcomes = outcomes.into_iter();
    let mut conclude =
        |(_, unread): Prepared| match (outcomes.next().expect("each request has one"), unread) {
            (Ok(Response::Commanded(receipt, lineage)), _) => Ok((receipt, lineage).into()),
            (Ok(other), _) => Err(Refusal::unexpected(&other)),
            (Err(Failure::UnknownKey), Some(why)) => Err(Refusal::bad_request(why)),
            (Err(failure), _) => Err(failure.into()),
        };
    Ok(prepared.into_iter().map(|it| it.and_then(&mut conclude)).collect())
}

/// A command whose key could not be held counts as unanswered, so that its backend repeats it.
async fn hold_keys(hub: &Hub, requests: &[Request], outcomes: &mut [Outcome]) {
    let hold = |request: &Request| match *request {
        Request::Command { session, key, .. } => keys::hold(hub, (session, key), u64::MAX),
        Request::ExpiringCommand { session, key, expires, .. } => {
            keys::hold(hub, (session, key), unix_ms_of(expires))
        }
        _ => None,
    };
    let taken = requests.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_ok());
    let (holds, outcomes): (Vec<_>, Vec<_>) =
        taken.filter_map(|(request, outcome)| Some((hold(request)?, outcome))).unzip();
    if !holds.is_empty() {
        for (held, outcome) in hub.ask_while_answered(&holds).await.into_iter().zip(outcomes) {
            if held.is_err() {
                *outcome = Err(Failure::Busy);
            }
        }
    }
}

fn unix_ms_of(time: WorldTime) -> u64 {
    time.0.saturating_mul(TICK.as_millis() as u64)
}

/// A large batch waits for its turn, and gives that up if a shard or the store keeps it waiting.
async fn ask_in_turn(hub: &Hub, requests: &[Request]) -> Answer<Vec<Outcome>> {
    let turn = match requests.len() {
        ..=SMALL_BATCH => None,
        commands => Some(reserve(&hub.quotas.batched_commands, commands).await?),
    };
    let mut answered = pin!(hub.ask_while_answered(requests));
    if let Ok(outcomes) = timeout(LONGEST_TURN, &mut answered).await {
        return Ok(outcomes);
    }
    drop(turn);
    Ok(answered.await)
}

/// Has the game read the JSON of each command that has any.
async fn parse(
    hub: &Hub,
    asked: Vec<Unread>,
) -> Answer<Vec<(Unread, Option<anyhow::Result<Parsed>>)>> {
    // Commands in hex must get through while the game's code is stuck.
    if asked.iter().all(|it| it.command.is_none()) {
        return Ok(asked.into_iter().map(|it| (it, None)).collect());
    }
    let parsed = hub.translator.run_each(asked, |game, mut it| {
        let json = it.command.take_if(|_| it.hex.is_none());
        let parsed = json.map(|json| game.parse_command(it.session, read_json(&json)?));
        (it, parsed)
    });
    parsed.await.ok_or_else(Refusal::game_is_stuck)
}

fn prepare(hub: &Hub, asked: Unread, parsed: Option<Verdict>) -> Answer<Prepared> {
    let (session, key) = (asked.session, hash_key(&asked.key));
    let given = match (parsed, asked.hex.filter(|_| asked.command.is_none())) {
        (Some(Ok(bytes)), _) => bytes,
        // A refusal is final to a backend, but the game may have read this JSON before it failed.
        (Some(Err(why)), _) => return Ok((Request::Receipt { session, key }, Some(why))),
        (None, Some(text)) => hex::decode(text).map_err(Refusal::bad_request)?,
        (None, None) => return Err(Refusal::bad_request("give either `command` or `hex`")),
    };
    let (size, mut bytes) = (hub.rules.command_bytes(), CommandBytes::default());
    if !(size..=MAX_COMMAND_BYTES).contains(&given.len()) || given[size..].iter().any(|&it| it != 0)
    {
        // They may have had this size before a patch.
        let why = format!("this game's commands have {size} bytes");
        return Ok((Request::Receipt { session, key }, Some(why)));
    } else if asked.key.is_empty() {
        return Err(Refusal::bad_request("`key` must not be empty"));
    }
    bytes[..size].copy_from_slice(&given[..size]);
    asked.expires.iter().try_for_each(|it| late_copies::check_expiry(hub, unix_ms_of(*it)))?;
    let request = match asked.expires {
        Some(expires) => Request::ExpiringCommand { session, key, bytes, expires },
        None => Request::Command { session, key, bytes },
    };
    Ok((request, None))
}
