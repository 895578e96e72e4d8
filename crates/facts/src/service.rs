//! What a server's API asks of the facts, and the state that its tasks share.

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::select;
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surefoot_game::{SurroundingsLayout, Time};
use surefoot_types::facts::Facts;
use surefoot_types::facts_head::{FactsHead, Tip};
use surefoot_types::map::ServerId;

use crate::gate::Gate;
use crate::head::UNMARKED_IS_ASKED_AFTER;
use crate::holding::Holding;
use crate::notes::Notes;
use crate::rounds::Rounds;
use crate::turns::Turns;
use crate::{Committed, Host, Keeper, Mirror, PassedOn, Record, Value};

const QUEUED_JOBS: usize = 1_024;
/// A write to the store has failed by then.
const PATIENCE: Duration = Duration::from_secs(8);
/// After that long, the peers will have asked for themselves whether a change is confirmed.
const MARKED_WITHIN: Duration = Duration::from_millis(100);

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

/// The verdict on a change, and the tip that must be confirmed before it is given.
pub(crate) type Judged = (Answer<Vec<Record>>, Option<Tip>);

pub(crate) enum Outcome {
    Judged(Judged),
    PassOn(ServerId, Vec<Edit>),
}

/// It is given the mirror once that has caught up with the store, or else why it cannot.
type Read = Box<dyn FnOnce(Result<&Mirror, &anyhow::Error>) + Send>;

pub(crate) enum Job {
    Change(Change),
    Read(Read),
    /// It only has the keeper catch up with the store, and is dropped then.
    Hurry(oneshot::Sender<()>),
}

/// One server's facts. Its [`Keeper`], [`Service::keep_borrowing`] and [`Service::follow_head`] must run beside it.
pub struct Service<H> {
    /// The server.
    pub host: H,
    jobs: Mutex<mpsc::Sender<Job>>,
    pub(crate) holding: Mutex<Holding>,
    pub(crate) gate: Mutex<Gate>,
    /// Whether this server has confirmed a change that the store's marker may lack.
    pub(crate) owes_marker: AtomicBool,
    /// The tip of the facts that the gate has, and the tasks that wait for a later one.
    held: Mutex<(Option<Tip>, Vec<oneshot::Sender<()>>)>,
    /// The furthest position that this server's shards may have gone by.
    pub(crate) shown: AtomicU64,
    pub(crate) head: Mutex<FactsHead>,
    pub(crate) head_answered_at: Mutex<Time>,
    pub(crate) offering: futures::lock::Mutex<()>,
    pub(crate) rounds: Rounds,
    pub(crate) notes: Mutex<Notes>,
    /// Why the keeper's last attempt to catch up with the store has failed, if it has.
    pub(crate) trouble: Mutex<Option<String>>,
    pub(crate) borrowing: futures::lock::Mutex<()>,
    pub(crate) turns: Turns,
}

impl<H: Host> Service<H> {
    /// It has no facts until the keeper has started.
    pub fn new(host: H, layout: SurroundingsLayout) -> (Service<H>, Keeper) {
        let (jobs, queue) = mpsc::channel(QUEUED_JOBS);
        let (held, shown, head, head_answered_at, rounds) = Default::default();
        let (borrowing, turns, gate, owes_marker, notes, offering) = Default::default();
        let service = Service {
            host,
            jobs: jobs.into(),
            holding: Holding::new(layout).into(),
            gate,
            owes_marker,
            held,
            shown,
            head,
            head_answered_at,
            offering,
            rounds,
            notes,
            trouble: Some("this server has yet to check the store".into()).into(),
            borrowing,
            turns,
        };
        (service, Keeper::new(queue))
    }

    /// Returns the facts that were put, once the store has the edits, and shard 0 has logged that.
    pub async fn change(&self, edits: Vec<Edit>) -> Answer<Vec<Record>> {
        let (writer, expires_unix_ms) = (self.host.writer().await, self.host.deadline_unix_ms());
        self.submit(edits, Way { writer, expires_unix_ms, ..Way::default() }).await
    }

    /// The same, as the writer. One round mostly confirms all that wait here. But this server may not reach
    /// shard 0, so it soon leaves that to the one that was asked.
    pub async fn change_for_peer(&self, change: PassedOn) -> Answer<Committed> {
        let (edits, expires_unix_ms) = (change.edits, Some(change.expires_unix_ms));
        let (verdict, mut tip) =
            self.commit(edits, Way { expires_unix_ms, ..Way::default() }).await?;
        if let Some(it) = tip
            && let Some(Ok(())) = self.host.within(UNMARKED_IS_ASKED_AFTER, self.confirm(it)).await
        {
            self.await_marker(it).await;
            tip = None;
        }
        Ok(Committed::new(verdict, tip))
    }

    /// Gives up whatever the store has lost, but only if the edits are made.
    pub async fn accept_loss(&self, edits: Vec<Edit>) -> Answer<Vec<Record>> {
        let expires_unix_ms = self.host.deadline_unix_ms();
        self.submit(edits, Way { accepts_loss: true, writer: None, expires_unix_ms }).await
    }

    async fn submit(&self, edits: Vec<Edit>, way: Way) -> Answer<Vec<Record>> {
        let (verdict, tip) = self.commit(edits, way).await?;
        if let Some(tip) = tip {
            self.confirm(tip).await?;
            self.await_marker(tip).await;
        }
        verdict
    }

    async fn commit(&self, edits: Vec<Edit>, way: Way) -> Answer<Judged> {
        match self.queue(|reply| Job::Change(Change { edits, way, reply })).await? {
            Outcome::Judged(judged) => Ok(judged),
            Outcome::PassOn(writer, edits) => self.pass_on(writer, edits).await,
        }
    }

    /// Without the marker, a crash of shard 0's leader just now would keep the change from the players.
    async fn await_marker(&self, tip: Tip) {
        if self.gate.lock().marked < tip.position {
            self.host.within(MARKED_WITHIN, self.hurry()).await;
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

    /// Looks at the facts, with every change that has been confirmed so far. The store may still lose any
    /// other, so the answer waits until all that it shows is confirmed.
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Answer<T> {
        let (seen, tip) = self.read_store(|mirror| (look(mirror), mirror.tip())).await?;
        // A server that is cut off from shard 0 hears of the confirmation from the others.
        let heard = async {
            while !self.gate.lock().is_confirmed(tip) {
                self.host.sleep(crate::turns::POLL_EVERY).await;
            }
            Ok(())
        };
        select(pin!(heard), pin!(self.confirm(tip))).await.factor_first().0?;
        Ok(seen)
    }

    /// Fails unless the store has every confirmed change.
    pub async fn check_store(&self) -> Answer<()> {
        self.read_store(|_| ()).await
    }

    async fn read_store<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Answer<T> {
        let lack = match self.held() {
            Some(_) => "cannot use the store, so its facts may be out of date",
            None => "has no facts yet",
        };
        let refusal =
            move |why: &anyhow::Error| Refusal::unavailable(format!("this server {lack}: {why:#}"));
        self.queue(|reply| {
            Job::Read(Box::new(move |mirror| _ = reply.send(mirror.map(look).map_err(refusal))))
        })
        .await
    }

    pub(crate) fn look<T>(&self, look: impl FnOnce(&Mirror) -> T) -> T {
        look(self.holding.lock().mirror())
    }

    /// The tip of this server's facts. Its workers have those that are confirmed.
    pub fn held(&self) -> Option<Tip> {
        self.held.lock().0
    }

    pub(crate) async fn await_held(&self, tip: Tip) {
        loop {
            let (waiting, published) = oneshot::channel();
            match &mut *self.held.lock() {
                (held, _) if *held >= Some(tip) => return,
                (_, all) => {
                    all.retain(|it| !it.is_canceled());
                    all.push(waiting);
                }
            }
            drop(self.hurry());
            published.await.ok();
        }
    }

    /// A shard's steps have gone by the facts at this position, so its next need the same or later ones.
    pub fn hurry_to(&self, position: u64) {
        if self.shown.fetch_max(position, Relaxed) < position {
            drop(self.hurry());
        }
    }

    /// The keeper has caught up, or has failed to, when this ends.
    fn hurry(&self) -> oneshot::Receiver<()> {
        let (done, is_done) = oneshot::channel();
        self.jobs.lock().try_send(Job::Hurry(done)).ok();
        is_done
    }

    /// The first facts that the workers get must be at least this late, unless the store is believed.
    pub(crate) fn least_tip(&self) -> Tip {
        match self.head() {
            // A disk notes a change before it is confirmed, so it counts only while shard 0 cannot tell.
            FactsHead { term: 0, confirmed, .. } => {
                confirmed.max(self.host.noted().unwrap_or_default())
            }
            head => head.confirmed,
        }
    }

    /// Gives the workers the mirror's confirmed facts. But players keep what they know, rather than learn
    /// facts that are known to be old.
    pub(crate) fn publish(&self, is_believed: bool) -> anyhow::Result<()> {
        let mut holding = self.holding.lock();
        let tip = holding.mirror().tip();
        let is_fit = is_believed || self.held().is_some() || tip >= self.least_tip();
        if !is_fit || holding.mirror().is_torn() {
            return Ok(());
        }
        if self.held() != Some(tip) {
            *self.held.lock() = (Some(tip), Vec::new());
        }
        holding.offer_to(&self.gate, &self.host)?;
        self.learn(Tip::default());
        Ok(())
    }

    /// Gives the workers whatever has waited for the news that this tip is confirmed.
    pub(crate) fn learn(&self, confirmed: Tip) {
        let mut gate = self.gate.lock();
        gate.confirmed = gate.confirmed.max(confirmed);
        gate.pass().into_iter().for_each(|facts| self.show(facts));
    }

    /// The caller holds the gate, so that no facts overtake later ones.
    pub(crate) fn show(&self, facts: Arc<Facts>) {
        self.shown.fetch_max(facts.position, Relaxed);
        self.host.publish(Some(facts));
    }

    /// The store has lost facts. Unless a peer can put any back, workers that have none let their players go on without.
    pub(crate) async fn end_first_wait(&self) {
        if !self.gate.lock().keeps_workers_waiting() {
            return;
        }
        let best = self.best_holder(self.host.members()).await;
        let may_come = best.is_some_and(|(theirs, _)| theirs > self.look(Mirror::tip));
        let mut gate = self.gate.lock();
        if !may_come && gate.keeps_workers_waiting() {
            gate.has_given_up = true;
            self.host.publish(None);
        }
    }

    async fn queue<T>(&self, job: impl FnOnce(oneshot::Sender<Answer<T>>) -> Job) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        self.jobs.lock().try_send(job(reply)).ok();
        let answer = self.host.within(PATIENCE, answer).await.and_then(Result::ok);
        answer.ok_or_else(|| Refusal::unavailable("too much is waiting for the store's facts"))?
    }
}
