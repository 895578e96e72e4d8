//! What a server's API asks of the facts, and the state that its tasks share.

use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surefoot_game::SurroundingsLayout;
use surefoot_types::map::ServerId;
use surefoot_types::store::Run;

use crate::holding::Holding;
use crate::turns::Turns;
use crate::{Head, Host, Keeper, Message, Mirror, PassedOn, Record, Seen, Start, Value, receipts};

const QUEUED_JOBS: usize = 1_024;
/// A write to the store has failed by then.
const PATIENCE: Duration = Duration::from_secs(8);

/// What a request came to.
pub type Answer<T> = Result<T, Refusal>;

/// Why a request was not carried out, or with 503, may not have been.
#[derive(Debug)]
pub struct Refusal(pub StatusCode, pub String);

impl Refusal {
    pub(crate) fn unavailable(why: impl Display) -> Refusal {
        Refusal(StatusCode::SERVICE_UNAVAILABLE, format!("{why:#}"))
    }
}

/// What is to become of one fact.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edit {
    /// Which fact.
    pub name: String,
    /// `None` deletes it.
    pub value: Option<Value>,
    /// The revision that it must have, or 0 if it must not exist.
    pub if_revision: Option<u64>,
    /// Whether it is put even where there is no room for it.
    #[serde(default)]
    pub may_crowd: bool,
}

/// Edits that are made together or not at all, and who waits for the facts that they put.
pub(crate) struct Change {
    pub edits: Vec<Edit>,
    pub way: Way,
    pub reply: oneshot::Sender<Answer<Outcome>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Way {
    /// Whether an operator gives up, with these edits, any changes that the store has lost.
    pub accepts_loss: bool,
    /// Who is to make them if they lose a race here.
    pub writer: Option<ServerId>,
    /// No commit may begin later. It is the request's deadline, or that of a [`PassedOn`].
    pub expires_unix_ms: Option<u64>,
}

pub(crate) enum Outcome {
    /// With the head that it left.
    Made(Vec<Record>, Head),
    PassOn(ServerId, Vec<Edit>),
}

/// It is given the mirror once that has caught up with the store, or else why it cannot.
type Read = Box<dyn FnOnce(Result<&Mirror, &anyhow::Error>) + Send>;

pub(crate) enum Job {
    Change(Change),
    Read(Read),
}

/// One server's facts. Its [`Keeper`] and [`Service::tend`] must run beside it.
pub struct Service<H> {
    /// The server.
    pub host: H,
    jobs: Mutex<mpsc::Sender<Job>>,
    pub(crate) holding: Mutex<Holding>,
    /// How far the store's log is known to have got.
    pub(crate) position: AtomicU64,
    /// The position up to which this server has found witnesses.
    pub(crate) witnessed: futures::lock::Mutex<u64>,
    /// The furthest that may have been confirmed with its help, as the writer or as a witness.
    pub(crate) vouched: AtomicU64,
    /// The position up to which it holds the facts themselves, once it has any for its workers.
    held: Mutex<Option<u64>>,
    /// See [`Service::get_informed`].
    pub(crate) informed_in: Mutex<Option<Run>>,
    pub(crate) inherited: Option<(Run, u64)>,
    /// See [`Seen::remembers`].
    pub(crate) remembers: AtomicBool,
    /// See [`Service::settle_in`].
    pub(crate) is_newcomer: AtomicBool,
    /// Why the keeper's last attempt to catch up with the store has failed, if it has.
    pub(crate) trouble: Mutex<Option<String>>,
    pub(crate) borrowing: futures::lock::Mutex<()>,
    pub(crate) turns: Turns,
}

impl<H: Host> Service<H> {
    /// It has no facts until the keeper has started.
    pub fn new(host: H, layout: SurroundingsLayout, start: Start) -> (Service<H>, Keeper) {
        let (jobs, queue) = mpsc::channel(QUEUED_JOBS);
        let (witnessed, vouched, held, informed_in, trouble, borrowing, turns) = Default::default();
        let service = Service {
            host,
            jobs: jobs.into(),
            holding: Holding::new(layout).into(),
            position: start.position.into(),
            witnessed,
            vouched,
            held,
            informed_in,
            inherited: start.inherited,
            remembers: start.remembers.into(),
            is_newcomer: start.is_newcomer.into(),
            trouble,
            borrowing,
            turns,
        };
        (service, Keeper::new(queue))
    }

    /// Returns the facts that were put, once the store has the edits, and it would show if the store lost them.
    pub async fn change(&self, edits: Vec<Edit>) -> Answer<Vec<Record>> {
        let (writer, expires_unix_ms) = (self.host.writer().await, self.host.deadline_unix_ms());
        self.submit(edits, Way { writer, expires_unix_ms, ..Way::default() }).await
    }

    /// The same, as the writer.
    pub async fn change_for_peer(&self, change: PassedOn) -> Answer<Vec<Record>> {
        let expires_unix_ms = Some(change.expires_unix_ms);
        self.submit(change.edits, Way { expires_unix_ms, ..Way::default() }).await
    }

    /// Gives up whatever the store has lost, but only if the edits are made.
    pub async fn accept_loss(&self, edits: Vec<Edit>) -> Answer<Vec<Record>> {
        let way =
            Way { accepts_loss: true, writer: None, expires_unix_ms: self.host.deadline_unix_ms() };
        // This word is for when servers are away. If the store loses it, the doubt only comes back.
        if edits.iter().all(|it| it.name.starts_with(receipts::PREFIX)) {
            let made = self.ask(|reply| Job::Change(Change { edits, way, reply })).await;
            return made.map(|_| Vec::new());
        }
        self.submit(edits, way).await
    }

    async fn submit(&self, edits: Vec<Edit>, way: Way) -> Answer<Vec<Record>> {
        let (saved, head) =
            match self.ask(|reply| Job::Change(Change { edits, way, reply })).await? {
                Outcome::Made(saved, head) => (saved, head),
                Outcome::PassOn(writer, edits) => return self.pass_on(writer, edits).await,
            };
        self.gather(head.position).await?;
        // A server that met a later run of the store may have asked the witnesses before they knew.
        match self.read(|mirror| mirror.head().run).await? == head.run {
            true => Ok(saved),
            false => Err(Refusal::unavailable("the store has restarted meanwhile")),
        }
    }

    /// For each value, why no player could know it, if none could. It blocks.
    pub fn faults_of(&self, values: &[Value]) -> anyhow::Result<Vec<Option<String>>> {
        self.holding.lock().faults_of(&self.host, values)
    }

    /// Why this server can neither list nor change facts, if it cannot.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// Looks at the facts, with every change that has been confirmed so far.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Answer<T> {
        let lack = match self.held() {
            Some(_) => "cannot use the store, so its facts may be out of date",
            None => "has no facts yet",
        };
        let refusal =
            move |why: &anyhow::Error| Refusal::unavailable(format!("this server {lack}: {why:#}"));
        self.ask(|reply| {
            Job::Read(Box::new(move |mirror| _ = reply.send(mirror.map(look).map_err(refusal))))
        })
        .await
    }

    /// The other end of [`Host::send`].
    pub async fn answer(&self, message: Message) -> Option<Seen> {
        match message {
            Message::Seen(position) => {
                self.position.fetch_max(position, Relaxed);
                self.host.save_soon(position).await;
            }
            Message::Witness(position) => self.witness(position).await?,
            Message::Turn(word) => self.turns.hear(self.host.now(), word),
        }
        Some(self.seen())
    }

    /// How far the facts go that the workers were last given.
    pub fn held(&self) -> Option<u64> {
        *self.held.lock()
    }

    /// The log is known to have got this far. The keeper reads it at once, and doubts a store that has not.
    pub fn hurry_to(&self, position: u64) {
        self.position.fetch_max(position, Relaxed);
        if self.held() < Some(position) {
            self.jobs.lock().try_send(Job::Read(Box::new(|_| {}))).ok();
        }
    }

    /// Gives the workers the mirror's facts.
    pub(crate) fn publish(&self, holding: &mut Holding) -> anyhow::Result<()> {
        let position = holding.mirror().furthest();
        self.position.fetch_max(position, Relaxed);
        *self.held.lock() = Some(position);
        holding.publish(&self.host)
    }

    async fn ask<T>(&self, job: impl FnOnce(oneshot::Sender<Answer<T>>) -> Job) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        self.jobs.lock().try_send(job(reply)).ok();
        let answer = self.host.within(PATIENCE, answer).await.and_then(Result::ok);
        answer.ok_or_else(|| Refusal::unavailable("too much is waiting for the store's facts"))?
    }
}
