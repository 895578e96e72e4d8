//! The view server's end of the view feed: it asks every server for frames, and makes snapshots.
//! It also sends each server its players' offers.
//!
//! Each request names the origin whose game this process runs, so no frame of another is ever shown.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode};
use surefoot_api::protocol::Origin;
use surefoot_game::Time;
use surefoot_server::http::view_feed::{
    Asker, Builds, CONFIRMATION_PATH, FIGURES_PATH, FORWARD_TO, FRAME_PATH, GAME_PATH, OFFERS_PATH,
    PATIENCE, ServedGame,
};
use surefoot_service::Failures;
use surefoot_view::{FigureNews, Frame, Revision, ViewServer, World};
use surefoot_wire::ShardId;
use tokio::sync::mpsc::{Sender, channel};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout_at};

use super::bearings::{Bearings, Verdict};
use super::board::Board;
use super::figures::{Indexer, start_indexer};
use super::reach::Reach;
use super::rewind::Rewinder;

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// While a server is asked by way of another, the direct way is tried this often.
const TRY_DIRECT_EVERY: Duration = Duration::from_secs(2);
/// A dead server looks the same, so the others are asked for a way to it only this often.
const SEARCH_EVERY: Duration = Duration::from_secs(1);
/// The first frame of a round waits so long for the other servers'. One that misses its snapshot is
/// shown a whole round late.
const GATHER_FOR: Duration = Duration::from_millis(20);
/// A server that frames leave out, and that none has named for this long, has left the cluster.
const FORGET_AFTER: Duration = Duration::from_secs(10);
const QUEUED_FRAMES: usize = 256;

#[derive(Clone)]
pub struct Feed {
    board: Arc<Board>,
    seeds: Vec<String>,
    builds: Builds,
    http: Client,
    scheme: &'static str,
    reach: Arc<Mutex<Reach>>,
}

/// How one server is asked.
struct Way {
    server: SocketAddr,
    /// The server that passes the requests on, while there is no direct way.
    via: Mutex<Option<SocketAddr>>,
    /// Those of its last frame, or none once a request for one has failed.
    shards: Mutex<Vec<ShardId>>,
}

/// What a server has answered.
enum Heard {
    /// With when it was asked for.
    Frame(Time, Frame),
    /// The game of a later patch, of a site that was put back, or of a new cluster.
    Successor(ServedGame),
}

impl Feed {
    pub fn new(
        board: Arc<Board>,
        seeds: Vec<String>,
        builds: Builds,
        ca: Option<&Path>,
    ) -> Result<Feed> {
        let builder = surefoot_api::protocol::client(ca).context("bad --ca")?.timeout(PATIENCE);
        let scheme = if ca.is_some() { "https" } else { "http" };
        Ok(Feed { board, seeds, builds, http: builder.build()?, scheme, reach: Arc::default() })
    }

    /// Waits for any server to answer, and keeps to its origin. Fails if a seed refuses the secret.
    pub async fn join(&self) -> Result<ServedGame> {
        let known =
            Vec::from_iter(self.board.bearings.lock().servers.iter().map(|it| it.to_string()));
        let seeds = self.seeds.iter().map(|it| (it, true));
        let mut failures = Failures::default();
        for (server, is_seed) in known.iter().map(|it| (it, false)).chain(seeds).cycle() {
            match self.served_game(server).await {
                Ok(game) if self.may_follow(server, game.origin(), is_seed).await => {
                    self.board.bearings.lock().origin = Some(game.origin());
                    return Ok(game);
                }
                Ok(_) => {}
                Err(error) => {
                    let is_refused = is_seed && error.status() == Some(StatusCode::UNAUTHORIZED);
                    ensure!(!is_refused, "{server} does not have this `views` secret");
                    let error = anyhow::Error::from(error);
                    if failures.is_new(&error) {
                        tracing::warn!(server, "waiting for the cluster: {error:#}");
                    }
                }
            }
            if is_seed {
                sleep(RETRY_AFTER).await;
            }
        }
        anyhow::bail!("--cluster names no server")
    }

    async fn served_game(&self, server: &str) -> reqwest::Result<ServedGame> {
        let request = self.get(server, GAME_PATH).query(&self.builds);
        request.send().await?.error_for_status()?.json().await
    }

    async fn may_follow(&self, server: &str, theirs: Origin, is_seed: bool) -> bool {
        let verdict = self.board.bearings.lock().judge(theirs, is_seed);
        match verdict {
            Verdict::Follow => true,
            Verdict::FollowIfConfirmed => {
                let request = self.get(server, CONFIRMATION_PATH).headers(theirs.headers());
                let answer = request.send().await.and_then(Response::error_for_status);
                answer.is_ok_and(|it| Origin::of(it.headers()) == Some(theirs))
            }
            Verdict::Ignore => false,
        }
    }

    /// Keeps the board's snapshot and the history up to date, until another origin has taken the place
    /// of its own. Returns that one's game, and where to find it.
    pub async fn follow(
        self,
        mut world: World,
        rewinder: &Rewinder,
    ) -> Result<(ServedGame, Bearings)> {
        let (sender, mut frames) = channel(QUEUED_FRAMES);
        let indexer = start_indexer(self.board.clone())?;
        let start = |server: SocketAddr| {
            let asker = self.clone().keep_asking(server, sender.clone(), indexer.clone());
            (Instant::now(), tokio::spawn(asker))
        };
        let known = self.board.bearings.lock().servers.clone();
        let mut askers = BTreeMap::from_iter(known.into_iter().map(|it| (it, start(it))));
        let mut seeds = self.seeds.iter().cycle();
        loop {
            let patience = if askers.is_empty() { RETRY_AFTER } else { PATIENCE };
            let first = match tokio::time::timeout(patience, frames.recv()).await {
                Ok(frame) => frame,
                // It knows no server yet, or all that it knew have gone.
                Err(_) => {
                    self.ask(seeds.next().context("--cluster names no server")?, true).await.ok()
                }
            };
            let (mut round, until) = (Vec::from_iter(first), Instant::now() + GATHER_FOR);
            while round.len() < askers.len()
                && let Ok(Some(next)) = timeout_at(until, frames.recv()).await
            {
                round.push(next);
            }
            let others = std::iter::from_fn(|| frames.try_recv().ok());
            let mut gathered = Vec::new();
            for heard in round.into_iter().chain(others) {
                match heard {
                    Heard::Frame(asked_at, frame) => gathered.push((asked_at, frame)),
                    Heard::Successor(game) => {
                        let (origin, servers) = (Some(game.origin()), askers.into_keys().collect());
                        return Ok((game, Bearings { origin, servers }));
                    }
                }
            }
            let has_news = !gathered.is_empty();
            rewinder.handle_frames(gathered.iter().map(|(_, frame)| frame));
            for (asked_at, frame) in gathered {
                for &server in &frame.servers {
                    askers.entry(server).or_insert_with(|| start(server)).0 = Instant::now();
                }
                world.handle_frame(asked_at, frame);
            }
            if has_news {
                let gone =
                    askers.extract_if(.., |_, (named_at, _)| named_at.elapsed() > FORGET_AFTER);
                gone.for_each(|(_, (_, asker))| asker.abort());
                self.board.bearings.lock().servers = askers.keys().copied().collect();
            }
            block_in_place(|| self.board.publish(world.snapshot(self.board.now())));
        }
    }

    async fn keep_asking(self, server: SocketAddr, frames: Sender<Heard>, to: Indexer) {
        let (way, (announce, announced)) = (
            Way { server, via: None.into(), shards: Mutex::default() },
            watch::channel(Revision(0)),
        );
        let asking = async {
            tokio::join!(
                self.keep_asking_for_frames(&way, frames, announce),
                self.keep_asking_for_figures(&way, announced, to),
                self.keep_sending_offers(&way),
            )
        };
        tokio::select! {
            _ = asking => {}
            () = self.keep_trying_directly(&way) => {}
        }
    }

    /// It runs beside the frames, which a try that fails would hold up for longer than servers wait.
    async fn keep_trying_directly(&self, way: &Way) {
        loop {
            sleep(TRY_DIRECT_EVERY).await;
            let is_detour = way.via.lock().is_some();
            if is_detour && self.served_game(&way.server.to_string()).await.is_ok() {
                *way.via.lock() = None;
            }
        }
    }

    /// Asks only once a frame has `announced` news, so a game without figures never does.
    async fn keep_asking_for_figures(
        &self,
        way: &Way,
        mut announced: watch::Receiver<Revision>,
        indexer: Indexer,
    ) {
        let (mut heard, mut failures) = (Revision::default(), Failures::default());
        while announced.wait_for(|it| it.is_news_since(heard)).await.is_ok() {
            let hear = async {
                let via = *way.via.lock();
                let request = self.get_by_way_of(via, way.server, FIGURES_PATH);
                let (asked_at, bytes) = self.fetch(request, heard).await?;
                let news = FigureNews::read(&bytes).context("they cannot be read")?;
                let revision = news.revision;
                indexer.try_send((asked_at, news)).context("too many wait to be indexed")?;
                anyhow::Ok(revision)
            };
            match hear.await {
                Ok(revision) => {
                    heard = revision;
                    failures.clear();
                }
                Err(error) if failures.is_new(&error) => {
                    tracing::warn!(server = %way.server, "no figures: {error:#}");
                }
                Err(_) => {}
            }
            // The answer may reach further than the last frame did, so only the next can tell of more.
            announced.changed().await.ok();
        }
    }

    /// They have a request of their own, because the next one for a frame has left before they are made.
    async fn keep_sending_offers(&self, way: &Way) {
        let (tray, mut failures) = (&self.board.offers, Failures::default());
        let mut filled = tray.subscribe();
        while filled.changed().await.is_ok() {
            let take = || tray.take(&way.shards.lock());
            while let Some(offers) = take() {
                let via = *way.via.lock();
                let request =
                    self.by_way_of(Method::POST, via, way.server, OFFERS_PATH).body(offers);
                match self.fetch(request, Revision::default()).await {
                    Ok(_) => _ = failures.clear(),
                    Err(error) => {
                        tray.failed_requests.fetch_add(1, Relaxed);
                        if failures.is_new(&error) {
                            tracing::warn!(server = %way.server, "offers are lost: {error:#}");
                        }
                    }
                }
            }
        }
    }

    async fn keep_asking_for_frames(
        &self,
        way: &Way,
        frames: Sender<Heard>,
        announce: watch::Sender<Revision>,
    ) {
        let (mut failures, mut search_at) = (Failures::default(), Instant::now());
        while !frames.is_closed() {
            let (server, via) = (way.server, *way.via.lock());
            let heard = match via {
                None => self.ask(&server.to_string(), false).await,
                Some(_) => self.fetch_frame(self.get_by_way_of(via, server, FRAME_PATH)).await,
            };
            match heard {
                Ok(heard) => {
                    failures.clear();
                    if let Heard::Frame(_, frame) = &heard {
                        announce.send_replace(frame.figures);
                        *way.shards.lock() = frame.parts.iter().map(|it| it.shard).collect();
                        if via.is_none() {
                            self.reach.lock().note_frame(Instant::now().into(), server);
                        }
                    }
                    frames.send(heard).await.ok();
                }
                Err(error) => {
                    way.shards.lock().clear();
                    if via.is_none() && failures.is_new(&error) {
                        tracing::warn!(%server, "no frames: {error:#}");
                    }
                    // A server that refuses is within reach, and would refuse by any way.
                    let is_lost = via.is_some() || is_unanswered(&error);
                    let mut detour = None;
                    if is_lost && Instant::now() >= search_at {
                        search_at = Instant::now() + SEARCH_EVERY;
                        detour = self.find_detour(server).await;
                    }
                    *way.via.lock() = detour;
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// The first of several servers that gets an answer from `server`. One by one, each that is behind the
    /// same cut would take a second.
    async fn find_detour(&self, server: SocketAddr) -> Option<SocketAddr> {
        let random = usize::from_le_bytes(surefoot_api::protocol::random());
        let others = self.reach.lock().pick(Instant::now().into(), server, random);
        let mut tries = FuturesUnordered::from_iter(others.into_iter().map(|via| {
            let answer = self.get_by_way_of(Some(via), server, GAME_PATH).send();
            async move { answer.await.and_then(Response::error_for_status).map(|_| via) }
        }));
        loop {
            if let Ok(via) = tries.next().await? {
                return Some(via);
            }
        }
    }

    /// Asks for one frame, and if that is refused, for the server's origin.
    async fn ask(&self, server: &str, is_seed: bool) -> Result<Heard> {
        match self.fetch_frame(self.get(server, FRAME_PATH)).await {
            Err(error) if !is_unanswered(&error) => {
                let game = self.served_game(server).await.map_err(reqwest::Error::without_url)?;
                let (ours, theirs) = (self.board.bearings.lock().origin, game.origin());
                ensure!(
                    ours != Some(theirs) && self.may_follow(server, theirs, is_seed).await,
                    error
                );
                Ok(Heard::Successor(game))
            }
            heard => heard,
        }
    }

    async fn fetch_frame(&self, request: RequestBuilder) -> Result<Heard> {
        let (asked_at, bytes) = self.fetch(request, Revision::default()).await?;
        Ok(Heard::Frame(asked_at, Frame::read(&bytes).context("the frame cannot be read")?))
    }

    async fn fetch(&self, request: RequestBuilder, heard: Revision) -> Result<(Time, Bytes)> {
        let (ViewServer { players, players_ipv6, admin }, asked_at) =
            (self.board.me, self.board.now());
        let barred = self.board.bars.lock().players();
        let asker = Asker { players, players_ipv6, admin, barred, heard: heard.0 };
        let origin = self.board.bearings.lock().origin.map(Origin::headers);
        let request = request.headers(origin.expect("it has joined")).query(&asker);
        let answer = request.send().await.and_then(Response::error_for_status);
        let answer = answer.map_err(reqwest::Error::without_url)?;
        let bytes = answer.bytes().await.map_err(reqwest::Error::without_url)?;
        self.board.feed_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok((asked_at, bytes))
    }

    fn get_by_way_of(&self, via: Option<SocketAddr>, to: SocketAddr, path: &str) -> RequestBuilder {
        self.by_way_of(Method::GET, via, to, path)
    }

    fn by_way_of(
        &self,
        method: Method,
        via: Option<SocketAddr>,
        to: SocketAddr,
        path: &str,
    ) -> RequestBuilder {
        match via {
            None => self.request(method, &to.to_string(), path),
            Some(via) => {
                self.request(method, &via.to_string(), path).header(FORWARD_TO, to.to_string())
            }
        }
    }

    fn get(&self, server: &str, path: &str) -> RequestBuilder {
        self.request(Method::GET, server, path)
    }

    fn request(&self, method: Method, server: &str, path: &str) -> RequestBuilder {
        let secret = self.board.secrets.get().views[0].reveal();
        self.http
            .request(method, format!("{}://{}{path}", self.scheme, server.trim()))
            .bearer_auth(secret)
    }
}

fn is_unanswered(error: &anyhow::Error) -> bool {
    error.downcast_ref::<reqwest::Error>().is_some_and(|it| !it.is_status())
}
