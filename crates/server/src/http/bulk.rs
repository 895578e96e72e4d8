//! The routes that read thousands of players in one request.
//!
//! One player can have a megabyte of commands. So all are first asked for on condition that they
//! are small, and the others are then read a few at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use serde_json::json;
use surefoot_game::SessionId;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::commands::{self, Vouched};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::asking::check_bulk;
use super::caller::Shared;
use super::players::players_in;
use crate::api::{CommandOutcome, ConfirmedCommand, Player, Problem, Sessions, hash_key};
use crate::hub::Hub;
use crate::hub::problem::partly;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::route::{Outcome, PATIENCE, needs_repeating};

const LARGE_PLAYERS_AT_ONCE: usize = 256;
/// A read that has had no answer for so long gives its quotas back, if they are used up.
const STUCK_AFTER: Duration = Duration::from_millis(200);
/// A longer answer is sent while it is made.
const PIECE_BYTES: usize = 8 << 20;

/// The outcomes of one request for each of some players, in order.
struct Bulk {
    hub: Arc<Hub>,
    outcomes: VecDeque<(SessionId, Outcome)>,
    of_any_size: fn(SessionId) -> Request,
    /// Of the players that have been taken.
    failures: Vec<(SessionId, Failure)>,
    _quotas: [OwnedSemaphorePermit; 2],
}

impl Bulk {
    async fn ask(
        hub: Arc<Hub>,
        sessions: &[SessionId],
        [if_small, of_any_size]: [fn(SessionId) -> Request; 2],
    ) -> Answer<Bulk> {
        let mut last_try_at = None;
        let (outcomes, small, turn) = loop {
            let small = reserve(&hub.quotas.small_players, sessions.len()).await?;
            // This spares large players a second read of the store.
            let turn = hub.quotas.large_reads.clone().try_acquire_owned().ok();
            let turn = turn.filter(|_| sessions.len() <= LARGE_PLAYERS_AT_ONCE);
            let request = if turn.is_some() { of_any_size } else { if_small };
            let requests = Vec::from_iter(sessions.iter().copied().map(request));
            let is_in_the_way = || {
                let used_up = |it: &OwnedSemaphorePermit| it.semaphore().available_permits() == 0;
                used_up(&small) || turn.as_ref().is_some_and(used_up)
            };
            let is_late = |at: Option<Instant>| at.is_some_and(|it| Instant::now() >= it);
            let gives_up = |stuck| stuck > STUCK_AFTER && (is_in_the_way() || is_late(last_try_at));
            let began = Instant::now();
            let outcomes = hub.ask_unless(&requests, gives_up).await;
            let stuck = outcomes.iter().position(needs_repeating);
            let until = *last_try_at.get_or_insert(began + PATIENCE);
            let Some(stuck) = stuck.filter(|_| !is_late(Some(until))) else {
                break (outcomes, small, turn);
            };
            // The store or a shard is away. Wait for it with one player, and then begin again.
            drop((outcomes, small, turn));
            hub.ask(&[if_small(sessions[stuck])], until - Instant::now()).await;
        };
        let has_large = outcomes.contains(&Err(Failure::TooLarge));
        let _quotas = match turn {
            Some(turn) => [small, turn],
            None => [small, reserve(&hub.quotas.large_reads, has_large.into()).await?],
        };
        let outcomes = sessions.iter().copied().zip(outcomes).collect();
        let mut bulk = Bulk { hub, outcomes, of_any_size, failures: Vec::new(), _quotas };
        bulk.read_large().await;
        Ok(bulk)
    }

    async fn read_large(&mut self) {
        let large = self.outcomes.iter_mut().filter(|it| it.1 == Err(Failure::TooLarge));
        let large = Vec::from_iter(large.take(LARGE_PLAYERS_AT_ONCE));
        let requests = Vec::from_iter(large.iter().map(|it| (self.of_any_size)(it.0)));
        let outcomes = self.hub.ask_while_answered(&requests).await;
        large.into_iter().zip(outcomes).for_each(|(it, outcome)| it.1 = outcome);
    }

    /// The next player who could be read.
    async fn next(&mut self) -> Option<(SessionId, Response)> {
        loop {
            if self.outcomes.front()?.1 == Err(Failure::TooLarge) {
                self.read_large().await;
            }
            match self.outcomes.pop_front()? {
                (session, Ok(response)) => return Some((session, response)),
                (session, Err(failure)) => self.failures.push((session, failure)),
            }
        }
    }

    /// For the first failure that is known so far.
    fn refusal(&self) -> Option<Refusal> {
        let ahead = self.outcomes.iter().filter_map(|it| it.1.as_ref().err());
        let mut all = self.failures.iter().map(|it| &it.1).chain(ahead);
        all.find(|it| **it != Failure::TooLarge).map(|it| Refusal::from(*it))
    }

    fn failed(&self) -> Vec<SessionId> {
        self.failures.iter().map(|it| it.0).collect()
    }
}

pub(super) async fn reserve(quota: &Arc<Semaphore>, amount: usize) -> Answer<OwnedSemaphorePermit> {
    let permit = timeout(PATIENCE, quota.clone().acquire_many_owned(amount as u32)).await;
    let refusal = || Refusal::unavailable("this server has too many bulk requests in progress");
    permit.ok().and_then(Result::ok).ok_or_else(refusal)
}

/// The saved states of those of the sessions that have ever played, in the order given.
#[utoipa::path(post, path = "/v1/read", tag = "play", request_body = Sessions,
    responses((status = 200, body = Vec<Player>)))]
pub async fn read_many(
    State(hub): Shared,
    Json(asked): Json<Sessions>,
) -> Answer<impl IntoResponse> {
    check_bulk(asked.sessions.len())?;
    let requests =
        [|session| Request::ReadIfSmall { session }, |session| Request::Read { session }];
    let bulk = Bulk::ask(hub, &asked.sessions, requests).await?;
    let refusal = bulk.refusal();
    let status = refusal.as_ref().map_or(StatusCode::OK, |it| it.0);
    let opening = if refusal.is_some() { r#"{"partial":["# } else { "[" };
    let mut list = PlayerList { bulk, refusal, is_empty: true, has_ended: false };
    let first = list.write_piece(opening.into()).await?;
    let body = if list.has_ended { first.into() } else { list.into_stream(first) };
    Ok((status, [(CONTENT_TYPE, "application/json")], body))
}

/// The JSON of the players who can be read. With a `refusal`, it is the `partial` of a [`Problem`].
struct PlayerList {
    bulk: Bulk,
    refusal: Option<Refusal>,
    is_empty: bool,
    has_ended: bool,
}

impl PlayerList {
    async fn write_piece(&mut self, mut out: Vec<u8>) -> Answer<Vec<u8>> {
        while out.len() < PIECE_BYTES && !self.has_ended {
            let next = self.bulk.next().await;
            // A list that began as a whole one must not end without a player.
            if let (None, Some(&(_, failure))) = (&self.refusal, self.bulk.failures.first()) {
                return Err(failure.into());
            }
            self.has_ended = next.is_none();
            for player in players_in(Vec::from_iter(next.map(|it| it.1)), false)? {
                out.extend((!std::mem::take(&mut self.is_empty)).then_some(b','));
                serde_json::to_writer(&mut out, &player).expect("a player is plain data");
            }
        }
        if self.has_ended {
            out.push(b']');
            if let Some(Refusal(_, error)) = &self.refusal {
                let failed = Vec::from_iter(self.bulk.failed().iter().map(ToString::to_string));
                out.extend(
                    format!(r#","error":{},"failed":{}}}"#, json!(error), json!(failed)).bytes(),
                );
            }
        }
        Ok(out)
    }

    /// The status has left by then, so a failure can only break the connection.
    fn into_stream(self, first: Vec<u8>) -> Body {
        let rest = stream::try_unfold(self, async |mut list| match list.has_ended {
            true => Ok(None),
            false => {
                let piece = list.write_piece(Vec::new()).await;
                piece.map(|it| Some((it, list))).map_err(|refusal| refusal.1)
            }
        });
        Body::from_stream(stream::iter([Ok(first)]).chain(rest))
    }
}

/// What has become of confirmed commands, in the order given. It changes nothing.
///
/// Ask after an accepted loss or a restore, to learn which were lost. List a command once for each
/// receipt that it has been given, with `all_receipts`: every one of those gets the same answer.
#[utoipa::path(post, path = "/v1/command-outcomes", tag = "play",
    request_body = Vec<ConfirmedCommand>, responses((status = 200, body = Vec<CommandOutcome>)))]
pub async fn command_outcomes(
    State(hub): Shared,
    Json(asked): Json<Vec<ConfirmedCommand>>,
) -> Answer<impl IntoResponse> {
    check_bulk(asked.len())?;
    let mut by_player = BTreeMap::<_, Vec<_>>::new();
    asked.iter().for_each(|it| by_player.entry(it.session).or_default().push(it));
    let requests =
        [|session| Request::CommandsIfSmall { session }, |session| Request::Commands { session }];
    let mut bulk = Bulk::ask(hub, &Vec::from_iter(by_player.keys().copied()), requests).await?;
    let mut best = BTreeMap::new();
    while let Some((session, response)) = bulk.next().await {
        let Response::Commands(log, last_loss) = response else {
            return Err(Refusal::unexpected(&response));
        };
        let outcomes = log.outcomes();
        for &&ConfirmedCommand { ref key, receipt, all_receipts, one_history, .. } in
            &by_player[&session]
        {
            let command @ (hash, place, lineage) = (hash_key(key), receipt.into(), receipt.lineage);
            let outcome =
                outcomes.answer(hash, place, lineage, Vouched { all_receipts, one_history });
            let known = best.entry((session, key)).or_insert(commands::Outcome::Lost);
            *known = outcomes.settle(outcome, command, last_loss).min(*known);
        }
    }
    let answer =
        |it: &ConfirmedCommand| best.get(&(it.session, &it.key)).copied().map(CommandOutcome::from);
    let lacking = Problem { failed: bulk.failed(), ..Problem::default() };
    Ok(partly(Vec::from_iter(asked.iter().map(answer)), bulk.refusal(), lacking))
}
