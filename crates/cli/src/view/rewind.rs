//! `/v1/rewind`: who was near a point at a world time. Any view server takes any question, and passes
//! it to the one that has its tile.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::{map_request, map_request_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::redirect::Policy;
use serde::Deserialize;
use surefoot_game::Riding;
use surefoot_server::http::{Scrape, decode_json, point};
use surefoot_server::hub::problem::{Answer, Refusal};
use surefoot_view::{Frame, History, Missing, Question};
use surefoot_wire::view::Range;
use tokio::sync::Semaphore;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::board::{Board, no_frames};
use crate::api::{MAX_BULK, Rewind, RewindAnswer, Rewound};

/// Takes a batch that another view server has passed on, and passes on none of it.
const FORWARDED_PATH: &str = "/internal/v1/rewind";
/// By then a view server that does not answer has lost its tiles.
const FORWARD_WITHIN: Duration = Duration::from_secs(1);
const DEFAULT_LIMIT: usize = 16;
const MAX_LIMIT: usize = 1_000;
/// The most that the limits of one batch add up to, which makes about 20 MB of JSON.
const MAX_LISTED: usize = MAX_BULK * DEFAULT_LIMIT;
/// A time that is more ticks than this after the newest read is a mistake, and not merely early.
const FURTHEST_AHEAD: f64 = 1_000.0;
/// A larger batch is answered on a thread of its own, so that no health check waits for it. For a
/// small one, waking that thread would cost more than the search.
const SMALL_BATCH: usize = 16;
/// For so long after a question, frames are indexed as they come. Questions at that rate would reach
/// most of them anyway, and would wait 5 ms for each round of 10,000 players.
const INDEX_AHEAD_FOR: Duration = Duration::from_millis(100);

type Shared = State<Arc<Rewinder>>;
/// Answers, by their questions' places in a batch.
type ByIndex = BTreeMap<usize, RewindAnswer>;
/// Makes the response of a whole batch's answers.
type Finish = fn(Vec<RewindAnswer>) -> Response;

pub struct Rewinder {
    board: Arc<Board>,
    range: Range,
    shards: u16,
    /// `None` if the game has no world time. Searches clone the pointer, and let go of the lock.
    history: Option<Mutex<Arc<History>>>,
    searchers: Arc<Semaphore>,
    asked_at: Mutex<Option<Instant>>,
    http: reqwest::Client,
    /// How many questions have had each status.
    answered: Mutex<BTreeMap<u16, u64>>,
}

/// A [`Rewind`], as a query.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct RewindQuery {
    /// The point, as `x,y,z`.
    at_mm: String,
    /// The moment, which may fall between two ticks.
    world_time: f64,
    /// At most the game's view range.
    radius_mm: u64,
    /// The most players to list: 16 by default, and 1,000 at most.
    limit: Option<usize>,
    /// Answer even if some shards' players are not known, and name those in `missing_shards`.
    partial: Option<bool>,
}

/// How many threads take requests, and how many more answer large batches. One core is the views'.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| (cores.get() - 1).max(1))
}

pub fn public_routes() -> OpenApiRouter<Arc<Rewinder>> {
    OpenApiRouter::new().routes(routes!(rewind, rewinds))
}

/// On a view server: who was near a point at a world time.
#[utoipa::path(get, path = "/v1/rewind", tag = "views", params(RewindQuery), security(("views" = [])),
    responses(
        (status = 200, body = Rewound),
        (status = 410, description = "That time is too early for this place, and always will be"),
        (status = 503, description = "That time is not known yet: ask again")))]
async fn rewind(State(rewinder): Shared, Query(asked): Query<RewindQuery>) -> Answer<Response> {
    let RewindQuery { world_time, radius_mm, limit, .. } = asked;
    let (at_mm, partial) = (point(&asked.at_mm)?, asked.partial.unwrap_or_default());
    let finish = |mut answers: Vec<RewindAnswer>| match answers.remove(0) {
        RewindAnswer { rewound: Some(rewound), .. } => Json(rewound).into_response(),
        RewindAnswer { status, error, .. } => {
            let status = status.try_into().unwrap_or(StatusCode::BAD_GATEWAY);
            Refusal(status, error.unwrap_or_default()).into_response()
        }
    };
    rewinder.route(vec![Rewind { at_mm, world_time, radius_mm, limit, partial }], finish).await
}

/// On a view server: up to 4,096 rewinds, whose limits add up to 65,536 at most. Each has an answer of its own.
#[utoipa::path(post, path = "/v1/rewind", tag = "views", security(("views" = [])),
    request_body = Vec<Rewind>, responses((status = 200, body = Vec<RewindAnswer>)))]
async fn rewinds(State(rewinder): Shared, Json(batch): Json<Vec<Rewind>>) -> Answer<Response> {
    check_size(&batch)?;
    rewinder.route(batch, |answers| Json(answers).into_response()).await
}

async fn forwarded(State(rewinder): Shared, Json(batch): Json<Vec<Rewind>>) -> Answer<Response> {
    check_size(&batch)?;
    rewinder.search(batch, BTreeMap::new(), |answers| Json(answers).into_response()).await
}

/// A limit that is too high is refused by itself, and does not spoil its batch.
fn check_size(batch: &[Rewind]) -> Answer<()> {
    let limits = batch.iter().map(|it| it.limit.unwrap_or(DEFAULT_LIMIT));
    if batch.len() > MAX_BULK || limits.filter(|it| *it <= MAX_LIMIT).sum::<usize>() > MAX_LISTED {
        return Err(Refusal::bad_request(format!(
            "a batch can have {MAX_BULK} rewinds, whose limits add up to {MAX_LISTED} at most"
        )));
    }
    Ok(())
}

impl Rewinder {
    pub fn new(
        board: Arc<Board>,
        range: Range,
        shards: u16,
        (has_world_time, riding): (bool, Option<Riding>),
    ) -> Result<Self> {
        let history = || Arc::new(History::new(board.me, range, shards).with_riding(riding)).into();
        Ok(Rewinder {
            history: has_world_time.then(history),
            board,
            range,
            shards,
            searchers: Semaphore::new(threads()).into(),
            asked_at: None.into(),
            http: surefoot_api::protocol::client(None)?
                .redirect(Policy::none())
                .timeout(FORWARD_WITHIN)
                .build()?,
            answered: BTreeMap::from([200, 400, 410, 503].map(|status| (status, 0))).into(),
        })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        let authorize = async |State(board): State<Arc<Board>>, request: Request| {
            board.authorize(request.headers()).map(|()| request)
        };
        Router::from(public_routes())
            .route(FORWARDED_PATH, post(forwarded))
            .route_layer(map_request(decode_json))
            .route_layer(map_request_with_state(self.board.clone(), authorize))
            .with_state(self)
    }

    pub fn handle_frames<'a>(&self, frames: impl Iterator<Item = &'a Frame>) {
        let Some(mut history) = self.history.as_ref().map(Mutex::lock) else { return };
        Arc::make_mut(&mut history).handle_frames(self.board.now(), frames);
        if self.asked_at.lock().is_some_and(|it| it.elapsed() < INDEX_AHEAD_FOR) {
            let history = history.clone();
            tokio::task::spawn_blocking(move || history.index_newest());
        }
    }

    pub fn add_metrics(&self, scrape: &mut Scrape) {
        for (status, &total) in self.answered.lock().iter() {
            let help = "Rewinds that the view server has answered from its own history.";
            scrape.add(
                "view_rewinds_total",
                help,
                &[("status", &status.to_string())],
                total as f64,
            );
        }
    }

    /// Has each question answered where its tile is, and gives `finish` the answers in order.
    async fn route(self: Arc<Self>, batch: Vec<Rewind>, finish: Finish) -> Answer<Response> {
        let (world, mut shares) = (self.board.latest(), BTreeMap::<_, BTreeMap<_, _>>::new());
        // The whole request fails, so that a client turns to another view server.
        if !world.is_fresh(self.board.now()) {
            return Err(no_frames());
        }
        for (index, asked) in batch.iter().enumerate() {
            let home = world.home_of(self.range.tile_of(asked.at_mm));
            if let Some(other) = home.filter(|it| *it != self.board.me && self.check(asked).is_ok())
            {
                shares.entry(other.admin).or_default().insert(index, *asked);
            }
        }
        let asks = shares.into_iter().map(|(to, share)| self.forward(to, share));
        let answered = join_all(asks).await.into_iter().flatten().collect();
        self.search(batch, answered, finish).await
    }

    async fn forward(&self, to: SocketAddr, share: BTreeMap<usize, Rewind>) -> ByIndex {
        let request = self.http.post(format!("http://{to}{FORWARDED_PATH}"));
        let request = request.bearer_auth(self.board.secrets.get().views[0].reveal());
        let request = request.json(&Vec::from_iter(share.values()));
        let asked = async {
            let answers: Vec<_> = request.send().await?.error_for_status()?.json().await?;
            ensure!(answers.len() == share.len(), "it gave {} answers", answers.len());
            Ok(answers)
        };
        let answers = asked.await.unwrap_or_else(|why| {
            let why = format!("the view server at {to} has that place, and has failed: {why:#}");
            vec![shown(Err(Refusal::unavailable(why))); share.len()]
        });
        share.into_keys().zip(answers).collect()
    }

    /// Answers the rest of the batch from its own history.
    async fn search(
        self: Arc<Self>,
        batch: Vec<Rewind>,
        mut answered: ByIndex,
        finish: Finish,
    ) -> Answer<Response> {
        *self.asked_at.lock() = Some(Instant::now());
        let (is_small, searchers) = (batch.len() <= SMALL_BATCH, self.searchers.clone());
        let mut work = move || {
            let answer = |(index, asked)| {
                answered.remove(&index).unwrap_or_else(|| {
                    let answer = shown(self.answer(asked));
                    *self.answered.lock().entry(answer.status).or_default() += 1;
                    answer
                })
            };
            finish(batch.iter().enumerate().map(answer).collect())
        };
        if is_small {
            return Ok(work());
        }
        let turn = searchers.acquire_owned().await;
        let in_turn = move || {
            let _turn = turn;
            work()
        };
        tokio::task::spawn_blocking(in_turn).await.map_err(Refusal::unavailable)
    }

    fn check(&self, asked: &Rewind) -> Answer<Question> {
        let Rewind { at_mm, world_time: time, radius_mm, .. } = *asked;
        let (most_mm, limit) = (self.range.enter_mm(), asked.limit.unwrap_or(DEFAULT_LIMIT));
        let rule = match () {
            _ if radius_mm > most_mm => format!("radius_mm can be {most_mm} at most"),
            _ if limit > MAX_LIMIT => format!("limit can be {MAX_LIMIT} at most"),
            _ if !(time.is_finite() && time >= 0.0) => format!("{time} is no world time"),
            _ => return Ok(Question { at_mm, time, radius_mm, limit }),
        };
        Err(Refusal::bad_request(rule))
    }

    fn answer(&self, asked: &Rewind) -> Answer<Rewound> {
        let timeless =
            || Refusal::bad_request("this game has no surroundings, and so no world time");
        let history = self.history.as_ref().ok_or_else(timeless)?.lock().clone();
        let question = self.check(asked)?;
        let newest = history.newest().ok_or_else(no_frames)?.0;
        if question.time > newest as f64 + FURTHEST_AHEAD {
            return Err(Refusal::bad_request(format!(
                "that time is far in the future: the world's is about {newest}, in ticks of 10 ms"
            )));
        }
        let Missing { shards: missing_shards, known_from } = history.missing(&question);
        let (missing, all) = (missing_shards.len(), usize::from(self.shards));
        if missing > 0 && !asked.partial || missing == all && !history.is_drawn_ahead(&question) {
            let lack = format!("{missing} of {all} shards are not known at that time and place");
            return Err(match known_from {
                Some(from) => {
                    Refusal(StatusCode::GONE, format!("{lack}, but only from {}", from.0))
                }
                None => Refusal::unavailable(format!("{lack} yet: the newest read is of {newest}")),
            });
        }
        let found = history.rewind(&question);
        let players = found.players.into_iter().map(Into::into).collect();
        Ok(Rewound { players, more: found.more, trailing: found.trailing, missing_shards })
    }
}

fn shown(answer: Answer<Rewound>) -> RewindAnswer {
    match answer {
        Ok(rewound) => RewindAnswer { status: 200, rewound: Some(rewound), error: None },
        Err(Refusal(status, why)) => {
            RewindAnswer { status: status.into(), rewound: None, error: Some(why) }
        }
    }
}
