//! The thread that keeps this server's copy of the world's facts, changes them, and tells the workers.

mod atlas;
mod keeper;
pub mod seen;
pub mod writer;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use surefoot_node::map::ServerId;
use surefoot_store::facts::{Mirror, Value};
use tokio::sync::{oneshot, watch};

pub use self::atlas::{Atlas, shown};
use self::keeper::Keeper;
use crate::api::Fact;
use crate::http::problem::{Answer, Refusal};
use crate::hub::Hub;

const QUEUED_JOBS: usize = 1_024;
/// A write to the store has failed by then.
const PATIENCE: Duration = Duration::from_secs(8);
const INFORMED_WITHIN: Duration = Duration::from_secs(1);

/// What is to become of one fact.
#[derive(Serialize, Deserialize)]
pub struct Edit {
    pub name: String,
    /// `None` deletes it.
    pub value: Option<Value>,
    pub if_revision: Option<u64>,
}

/// Edits that are made together or not at all, and who waits for the facts that they put.
pub struct Change {
    edits: Vec<Edit>,
    /// Who is to make them if they lose a race here.
    writer: Option<ServerId>,
    reply: oneshot::Sender<Answer<Outcome>>,
}

enum Outcome {
    Made(Vec<Fact>),
    PassOn(ServerId, Vec<Edit>),
}

/// It is given the mirror, and whether that has caught up with the store since the job was queued.
type Read = Box<dyn FnOnce(&Mirror, bool) + Send>;

pub enum Job {
    Change(Change),
    /// An operator gives up any changes that the store has lost.
    AcceptLoss(oneshot::Sender<Answer<()>>),
    Read(Read),
}

/// The other threads' end of the keeper's queue.
pub struct Handle {
    jobs: mpsc::SyncSender<Job>,
    /// Whether the workers have been given the facts at least once.
    has_published: AtomicBool,
    /// How far the store's log is known to have got.
    position: AtomicU64,
    /// What this server's disk says of that.
    saved: watch::Sender<u64>,
    /// The thread that writes it there.
    saver: OnceLock<std::thread::Thread>,
    /// What this server last told its peers of that.
    announced: tokio::sync::Mutex<u64>,
    /// The position up to which it holds the facts themselves.
    held: AtomicU64,
    /// See [`seen::get_informed`].
    is_informed: watch::Sender<bool>,
}

pub fn queue() -> (Handle, mpsc::Receiver<Job>) {
    let (sender, jobs) = mpsc::sync_channel(QUEUED_JOBS);
    let (has_published, position, saved, saver, announced, held, is_informed) = Default::default();
    (
        Handle {
            jobs: sender,
            has_published,
            position,
            saved,
            saver,
            announced,
            held,
            is_informed,
        },
        jobs,
    )
}

/// Does nothing if the game has no facts. Otherwise it returns once the workers' queues have the
/// facts, or the first attempt to read them has failed.
pub fn start(hub: &Arc<Hub>, jobs: mpsc::Receiver<Job>) -> Result<()> {
    let Some(layout) = hub.rules.facts() else { return Ok(()) };
    hub.facts.position.store(seen::load(hub), Relaxed);
    let mut keeper = Keeper::new(hub.clone(), layout);
    keeper.work(Vec::new());
    tokio::spawn(seen::get_informed(hub.clone()));
    let (hub, saver) = (hub.clone(), std::thread::Builder::new().name("facts-seen".into()));
    saver.spawn(move || seen::keep_saved(&hub)).context("cannot start a thread")?;
    let thread = std::thread::Builder::new().name("facts".into());
    thread.spawn(move || keeper.run(&jobs)).map(drop).context("cannot start a thread")
}

/// Returns once the store has the edits, and the servers' disks would show it if the store lost them.
pub async fn change(hub: &Hub, edits: Vec<Edit>) -> Answer<Vec<Fact>> {
    change_or_pass_on(hub, edits, writer::find(hub).await).await
}

/// With no `writer`, it tries here until it wins.
pub async fn change_or_pass_on(
    hub: &Hub,
    edits: Vec<Edit>,
    writer: Option<ServerId>,
) -> Answer<Vec<Fact>> {
    hub.facts.until_informed().await?;
    let saved = match hub.facts.ask(|reply| Job::Change(Change { edits, writer, reply })).await? {
        Outcome::Made(saved) => saved,
        Outcome::PassOn(writer, edits) => return writer::pass_on(hub, writer, &edits).await,
    };
    seen::announce(hub).await.map_err(|why| Refusal::unavailable(format!("{why:#}")))?;
    Ok(saved)
}

impl Handle {
    /// Looks at the facts, with every change that has been confirmed so far.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Answer<T> {
        self.until_informed().await?;
        let seen = self.read_as_held(|mirror, is_current| is_current.then(|| look(mirror))).await?;
        seen.ok_or_else(|| {
            Refusal::unavailable(
                "this server cannot use the store, so its facts may be out of date",
            )
        })
    }

    /// Looks at the last facts that this server has read, and is told whether they are current.
    pub async fn read_as_held<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror, bool) -> T + Send + 'static,
    ) -> Answer<T> {
        // The keeper may be asking a peer for them, and that peer's keeper may be who is asking here.
        if !self.has_published() {
            return Err(Refusal::unavailable(
                "this server has no facts yet: the store is away, or has lost changes of them. Its log says which",
            ));
        }
        self.ask(|reply| {
            Job::Read(Box::new(|mirror, is_current| _ = reply.send(Ok(look(mirror, is_current)))))
        })
        .await
    }

    pub async fn accept_loss(&self) -> Answer<()> {
        self.ask(Job::AcceptLoss).await.inspect(|()| _ = self.is_informed.send_replace(true))
    }

    async fn until_informed(&self) -> Answer<()> {
        let mut news = self.is_informed.subscribe();
        let waited = tokio::time::timeout(INFORMED_WITHIN, news.wait_for(|it| *it)).await;
        waited.map(drop).map_err(|_| {
            Refusal::unavailable(
                "too many servers have not answered since this one started, and they may know of later \
                 facts: start or retire them, or give `\"accept_loss\": true` to POST /v1/facts",
            )
        })
    }

    fn seen(&self) -> seen::Seen {
        let held = self.has_published().then(|| self.held.load(Relaxed));
        seen::Seen {
            position: self.position.load(Relaxed),
            held,
            is_informed: *self.is_informed.borrow(),
        }
    }

    fn has_published(&self) -> bool {
        self.has_published.load(Relaxed)
    }

    async fn ask<T>(&self, job: impl FnOnce(oneshot::Sender<Answer<T>>) -> Job) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        self.jobs.try_send(job(reply)).ok();
        let answer = tokio::time::timeout(PATIENCE, answer).await.ok().and_then(Result::ok);
        answer.ok_or_else(|| Refusal::unavailable("too much is waiting for the store's facts"))?
    }
}
