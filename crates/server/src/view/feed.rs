//! The view server's end of the view feed: it asks every server for frames, and makes snapshots.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use reqwest::{Client, RequestBuilder, StatusCode};
use surefoot_game::Time;
use surefoot_service::Failures;
use surefoot_view::{FigureNews, Frame, Revision, ViewServer, World};
use tokio::sync::mpsc::{Sender, channel};
use tokio::sync::watch;
use tokio::task::{JoinHandle, block_in_place};
use tokio::time::{Instant, sleep};

use super::board::Board;
use super::figures::{Indexer, start_indexer};
use super::rewind::Rewinder;
use crate::http::view_feed::{Asker, FIGURES_PATH, FRAME_PATH, GAME_PATH, ServedGame};

/// A dead machine closes no connection.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The servers' frames of one round come within about this of each other.
pub const GATHER: Duration = Duration::from_millis(5);
/// A server that no frame has named for this long has left the cluster.
const FORGET_AFTER: Duration = Duration::from_secs(10);
pub const QUEUED_FRAMES: usize = 256;

#[derive(Clone)]
pub struct Feed {
    board: Arc<Board>,
    seeds: Vec<String>,
    http: Client,
    scheme: &'static str,
}

impl Feed {
    pub fn new(board: Arc<Board>, seeds: Vec<String>, ca: Option<&Path>) -> Result<Feed> {
        let builder = crate::http::client(ca).context("bad --ca")?.timeout(PATIENCE);
        let scheme = if ca.is_some() { "https" } else { "http" };
        Ok(Feed { board, seeds, http: builder.build()?, scheme })
    }

    /// Waits for any server to answer. Fails if one refuses the secret.
    pub async fn served_game(&self) -> Result<ServedGame> {
        let mut failures = Failures::default();
        for seed in self.seeds.iter().cycle() {
            let asked = async { self.get(seed, GAME_PATH).send().await?.error_for_status() };
            match async { asked.await?.json().await }.await {
                Ok(game) => return Ok(game),
                Err(error) => {
                    let is_refused = error.status() == Some(StatusCode::UNAUTHORIZED);
                    ensure!(!is_refused, "{seed} does not have this `views` secret");
                    let error = anyhow::Error::from(error);
                    if failures.is_new(&error) {
                        tracing::warn!(seed, "waiting for the cluster: {error:#}");
                    }
                }
            }
            sleep(RETRY_AFTER).await;
        }
        anyhow::bail!("--cluster names no server")
    }

    /// Keeps the board's snapshot and the history up to date for ever.
    pub async fn follow(self, rewinder: &Rewinder) -> Result<()> {
        let (sender, mut frames) = channel(QUEUED_FRAMES);
        let indexer = start_indexer(self.board.clone())?;
        let mut askers = BTreeMap::<SocketAddr, (Instant, JoinHandle<()>)>::new();
        let (mut world, mut seeds) = (World::default(), self.seeds.iter().cycle());
        loop {
            let patience = if askers.is_empty() { RETRY_AFTER } else { PATIENCE };
            let first = match tokio::time::timeout(patience, frames.recv()).await {
                Ok(frame) => frame,
                // It knows no server yet, or all that it knew have gone.
                Err(_) => self.ask(seeds.next().context("--cluster names no server")?).await.ok(),
            };
            sleep(GATHER).await;
            let others = std::iter::from_fn(|| frames.try_recv().ok());
            let gathered = Vec::from_iter(first.into_iter().chain(others));
            rewinder.handle_frames(gathered.iter().map(|(_, frame)| frame));
            for (asked_at, frame) in gathered {
                for &server in &frame.servers {
                    let start = || {
                        let (frames, indexer) = (sender.clone(), indexer.clone());
                        tokio::spawn(self.clone().keep_asking(server, frames, indexer))
                    };
                    askers.entry(server).or_insert_with(|| (Instant::now(), start())).0 =
                        Instant::now();
                }
                world.handle_frame(asked_at, frame);
            }
            let gone = askers.extract_if(.., |_, (named_at, _)| named_at.elapsed() > FORGET_AFTER);
            gone.for_each(|(_, (_, asker))| asker.abort());
            let snapshot = block_in_place(|| world.snapshot(self.board.now()));
            *self.board.snapshot.lock() = Arc::new(snapshot);
        }
    }

    async fn keep_asking(self, server: SocketAddr, frames: Sender<(Time, Frame)>, to: Indexer) {
        let (server, (announce, announced)) = (server.to_string(), watch::channel(Revision(0)));
        tokio::join!(
            self.keep_asking_for_frames(&server, frames, announce),
            self.keep_asking_for_figures(&server, announced, to),
        );
    }

    /// Asks only once a frame has `announced` news, so a game without figures never does.
    async fn keep_asking_for_figures(
        &self,
        server: &str,
        mut announced: watch::Receiver<Revision>,
        indexer: Indexer,
    ) {
        let (mut heard, mut failures) = (Revision::default(), Failures::default());
        while announced.wait_for(|it| it.is_news_since(heard)).await.is_ok() {
            let hear = async {
                let (asked_at, bytes) = self.fetch(server, FIGURES_PATH, heard).await?;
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
                    tracing::warn!(server, "no figures: {error:#}");
                }
                Err(_) => {}
            }
            // The answer may reach further than the last frame did, so only the next can tell of more.
            announced.changed().await.ok();
        }
    }

    async fn keep_asking_for_frames(
        &self,
        server: &str,
        frames: Sender<(Time, Frame)>,
        announce: watch::Sender<Revision>,
    ) {
        let mut failures = Failures::default();
        while !frames.is_closed() {
            match self.ask(server).await {
                Ok(frame) => {
                    failures.clear();
                    announce.send_replace(frame.1.figures);
                    frames.send(frame).await.ok();
                }
                Err(error) => {
                    if failures.is_new(&error) {
                        tracing::warn!(server, "no frames: {error:#}");
                    }
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// One frame, and when it was asked for.
    async fn ask(&self, server: &str) -> Result<(Time, Frame)> {
        let (asked_at, bytes) = self.fetch(server, FRAME_PATH, Revision::default()).await?;
        Ok((asked_at, Frame::read(&bytes).context("the frame cannot be read")?))
    }

    async fn fetch(&self, server: &str, path: &str, heard: Revision) -> Result<(Time, Bytes)> {
        let (ViewServer { players, players_ipv6, admin }, asked_at) =
            (self.board.me, self.board.now());
        let barred = self.board.bars.lock().players();
        let asker = Asker { players, players_ipv6, admin, barred, heard: heard.0 };
        let request = self.get(server, path).query(&asker);
        let answer = async { request.send().await?.error_for_status()?.bytes().await };
        let bytes = answer.await.map_err(reqwest::Error::without_url)?;
        self.board.feed_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok((asked_at, bytes))
    }

    fn get(&self, server: &str, path: &str) -> RequestBuilder {
        let secret = self.board.secrets.get().views[0].reveal();
        self.http.get(format!("{}://{}{path}", self.scheme, server.trim())).bearer_auth(secret)
    }
}
