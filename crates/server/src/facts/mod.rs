//! The thread that keeps this server's copy of the world's facts, changes them, and tells the workers.

mod atlas;
mod fence;
mod holding;
mod keeper;
pub mod loans;
pub mod newcomer;
mod quorum;
pub mod receipts;
pub mod seen;
pub mod turns;
pub mod witnesses;
pub mod writer;

use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use surefoot_node::map::ServerId;
use surefoot_node::store::Run;
use surefoot_store::FactsPort;
use surefoot_store::facts::{Head, Mirror, Value};
use tokio::sync::{oneshot, watch};

pub use self::atlas::{Atlas, Sketch, shown};
use self::holding::Holding;
use self::keeper::Keeper;
use crate::api::Fact;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

const QUEUED_JOBS: usize = 1_024;
/// A write to the store has failed by then.
const PATIENCE: Duration = Duration::from_secs(8);

/// What is to become of one fact.
#[derive(Serialize, Deserialize)]
pub struct Edit {
    pub name: String,
    /// `None` deletes it.
    pub value: Option<Value>,
    pub if_revision: Option<u64>,
    /// Whether it is put even where there is no room for it.
    #[serde(default)]
    pub may_crowd: bool,
}

/// Edits that are made together or not at all, and who waits for the facts that they put.
pub struct Change {
    edits: Vec<Edit>,
    /// Whether an operator gives up, with these edits, any changes that the store has lost.
    accepts_loss: bool,
    /// Who is to make them if they lose a race here.
    writer: Option<ServerId>,
    /// See [`writer::PassedOn`].
    expires_unix_ms: Option<u64>,
    reply: oneshot::Sender<Answer<Outcome>>,
}

enum Outcome {
    /// With the head that it left.
    Made(Vec<Fact>, Head),
    PassOn(ServerId, Vec<Edit>),
}

/// It is given the mirror once that has caught up with the store, or else why it cannot.
type Read = Box<dyn FnOnce(Result<&Mirror, &anyhow::Error>) + Send>;

pub enum Job {
    Change(Change),
    Read(Read),
}

/// The other threads' end of the keeper's queue.
pub struct Handle {
    jobs: mpsc::SyncSender<Job>,
    /// It is set if the game has facts.
    holding: OnceLock<Mutex<Holding>>,
    /// How far the store's log is known to have got.
    position: AtomicU64,
    /// What this server's disk says of that.
    saved: watch::Sender<u64>,
    /// The thread that writes it there.
    saver: OnceLock<std::thread::Thread>,
    /// The position up to which this server has found witnesses.
    witnessed: tokio::sync::Mutex<u64>,
    /// The furthest that may have been confirmed with its help, as the writer or as a witness.
    vouched: AtomicU64,
    /// The position up to which it holds the facts themselves, once it has any for its workers.
    held: watch::Sender<Option<u64>>,
    /// See [`seen::get_informed`].
    informed_in: Mutex<Option<Run>>,
    /// See [`seen::Seen::remembers`].
    remembers: AtomicBool,
    /// See [`newcomer`].
    is_newcomer: AtomicBool,
    /// Why the keeper's last attempt to catch up with the store has failed, if it has.
    trouble: Mutex<Option<String>>,
    borrowing: tokio::sync::Mutex<()>,
    pub turns: turns::Turns,
}

pub fn queue(is_newcomer: bool) -> (Handle, mpsc::Receiver<Job>) {
    let (sender, jobs) = mpsc::sync_channel(QUEUED_JOBS);
    let (holding, position, saved, saver, witnessed, held) = Default::default();
    let (informed_in, trouble, borrowing) = Default::default();
    let handle = Handle {
        jobs: sender,
        holding,
        position,
        saved,
        saver,
        witnessed,
        vouched: AtomicU64::new(0),
        held,
        informed_in,
        remembers: AtomicBool::new(false),
        is_newcomer: is_newcomer.into(),
        trouble,
        borrowing,
        turns: turns::Turns::default(),
    };
    (handle, jobs)
}

/// Does nothing if the game has no facts. Otherwise it returns once the workers' queues have the
/// facts, or the first attempt to read them has failed. See [`seen::load`] for `is_sealed`.
pub fn start(hub: &Arc<Hub>, jobs: mpsc::Receiver<Job>, is_sealed: bool) -> Result<()> {
    let Some(layout) = hub.rules.facts() else { return Ok(()) };
    seen::load(hub, is_sealed);
    hub.facts.holding.get_or_init(|| Holding::new(layout).into());
    let port = FactsPort::new(&hub.store);
    let (silence, mut keeper) = (port.silence(), Keeper::new(hub.clone(), port));
    keeper.work(Vec::new());
    if !hub.facts.has_published() {
        let loan = loans::borrow_from_best(hub.clone(), seen::peers(hub));
        tokio::runtime::Handle::current().block_on(loan);
    }
    tokio::spawn(loans::keep_borrowing(hub.clone(), silence));
    if hub.facts.is_newcomer.load(Acquire) {
        tokio::spawn(newcomer::settle_in(hub.clone()));
    }
    for worker in &hub.workers {
        let (hub, mut needed) = (hub.clone(), worker.needs_facts.subscribe());
        tokio::spawn(async move {
            while needed.changed().await.is_ok() {
                hub.facts.hurry_to(*needed.borrow());
            }
        });
    }
    let (hub, saver) = (hub.clone(), std::thread::Builder::new().name("facts-seen".into()));
    saver.spawn(move || seen::keep_saved(&hub)).context("cannot start a thread")?;
    let thread = std::thread::Builder::new().name("facts".into());
    thread.spawn(move || keeper.run(&jobs)).map(drop).context("cannot start a thread")
}

/// Returns once the store has the edits, and the servers' disks would show it if the store lost them.
pub async fn change(hub: &Hub, edits: Vec<Edit>) -> Answer<Vec<Fact>> {
    let writer = writer::find(hub).await;
    submit(hub, |reply| Change { edits, accepts_loss: false, writer, expires_unix_ms: None, reply })
        .await
}

/// The same, as the writer.
pub async fn change_for_peer(hub: &Hub, change: writer::PassedOn) -> Answer<Vec<Fact>> {
    let (edits, expires_unix_ms) = (change.edits, Some(change.expires_unix_ms));
    submit(hub, |reply| Change { edits, accepts_loss: false, writer: None, expires_unix_ms, reply })
        .await
}

/// Like [`change`], but it tries here until it wins. A loss is accepted only if the edits are made.
pub async fn change_here(hub: &Hub, edits: Vec<Edit>, accepts_loss: bool) -> Answer<Vec<Fact>> {
    let changes_no_fact = edits.iter().all(|it| it.name.starts_with(receipts::PREFIX));
    let change = |reply| Change { edits, accepts_loss, writer: None, expires_unix_ms: None, reply };
    // This word is for when servers are away. If the store loses it, the doubt only comes back.
    if accepts_loss && changes_no_fact {
        return hub.facts.ask(|reply| Job::Change(change(reply))).await.map(|_| Vec::new());
    }
    submit(hub, change).await
}

async fn submit(
    hub: &Hub,
    change: impl FnOnce(oneshot::Sender<Answer<Outcome>>) -> Change,
) -> Answer<Vec<Fact>> {
    let (saved, head) = match hub.facts.ask(|reply| Job::Change(change(reply))).await? {
        Outcome::Made(saved, head) => (saved, head),
        Outcome::PassOn(writer, edits) => return writer::pass_on(hub, writer, edits).await,
    };
    witnesses::gather(hub, head.position).await?;
    // A server that met a later run of the store may have asked the witnesses before they knew.
    match hub.facts.read(|mirror| mirror.head().run).await? == head.run {
        true => Ok(saved),
        false => Err(Refusal::unavailable("the store has restarted meanwhile")),
    }
}

/// For each value, why no player could know it, if none could.
pub async fn faults_of(hub: Arc<Hub>, values: Vec<Value>) -> Answer<Vec<Option<String>>> {
    if hub.rules.facts().is_none() {
        return Ok(vec![Some("this game's state has no room for facts".into()); values.len()]);
    }
    let faults = tokio::task::spawn_blocking(move || hub.facts.holding().faults_of(&hub, &values));
    faults.await.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)
}

impl Handle {
    /// Why this server can neither list nor change facts, if it cannot.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// Looks at the facts, with every change that has been confirmed so far.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Answer<T> {
        let lack = match self.has_published() {
            true => "cannot use the store, so its facts may be out of date",
            false => "has no facts yet",
        };
        let refusal =
            move |why: &anyhow::Error| Refusal::unavailable(format!("this server {lack}: {why:#}"));
        self.ask(|reply| {
            Job::Read(Box::new(move |mirror| _ = reply.send(mirror.map(look).map_err(refusal))))
        })
        .await
    }

    fn holding(&self) -> MutexGuard<'_, Holding> {
        self.holding.get().expect("the game has facts").lock()
    }

    fn is_informed_in(&self, run: Run) -> bool {
        *self.informed_in.lock() == Some(run)
    }

    fn has_published(&self) -> bool {
        self.held.borrow().is_some()
    }

    /// The log is known to have got this far. The keeper reads it at once, and doubts a store that has not.
    fn hurry_to(&self, position: u64) {
        self.position.fetch_max(position, Relaxed);
        if *self.held.borrow() < Some(position) {
            self.jobs.try_send(Job::Read(Box::new(|_| {}))).ok();
        }
    }

    fn note_held(&self, position: u64) {
        self.position.fetch_max(position, Relaxed);
        self.held.send_replace(Some(position));
    }

    async fn ask<T>(&self, job: impl FnOnce(oneshot::Sender<Answer<T>>) -> Job) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        self.jobs.try_send(job(reply)).ok();
        let answer = tokio::time::timeout(PATIENCE, answer).await.ok().and_then(Result::ok);
        answer.ok_or_else(|| Refusal::unavailable("too much is waiting for the store's facts"))?
    }
}
