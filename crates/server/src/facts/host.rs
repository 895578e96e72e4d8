//! The store, the peers, the coordinator and the workers, as the logic of facts uses them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use surefoot_facts::{
    Answer, Append, Committed, ConfirmedFacts, Fence, Head, Holds, Host, Loan, Message, Migration,
    Page, PassedOn, Refusal, Unanswered,
};
use surefoot_game::Time;
use surefoot_node::admin::{Request, Response};
use surefoot_node::facts::Facts;
use surefoot_node::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_node::map::ServerId;
use surefoot_node::store::{Failure, Run};
use surefoot_service::Failures;
use surefoot_store::{FactsPort, Silence};
use tokio::runtime::Handle;

use super::fence::Gate;
use super::note::Note;
use super::peers;
use crate::api::Problem;
use crate::hub::{Hub, NO_DATE};
use crate::worker::Control;

/// Where a server takes a [`Message`]. None of these three is part of the public API.
pub const MESSAGE_PATH: &str = "/internal/v1/facts/message";
/// Where it lends facts, as postcard.
pub const LOAN_PATH: &str = "/internal/v1/facts/loan";
pub const CONFIRMED_PATH: &str = "/internal/v1/facts/confirmed";
/// Where the writer takes the changes that are passed on.
pub const EDITS_PATH: &str = "/internal/v1/facts/edits";

const MESSAGE_LIFE: Duration = Duration::from_secs(1);

pub struct Server {
    hub: Arc<Hub>,
    note: Arc<Note>,
    started_at: Instant,
    /// Its calls block the keeper's thread, which alone makes them.
    port: Mutex<FactsPort>,
    silence: Silence,
    gate: Mutex<Gate>,
    failures: Mutex<Failures>,
}

impl Server {
    pub(super) fn new(hub: &Arc<Hub>) -> Server {
        let (port, note) = (FactsPort::new(&hub.store), Note::load(hub).into());
        let (gate, failures) = Default::default();
        let (hub, started_at, silence) = (hub.clone(), Instant::now(), port.silence());
        Server { hub, note, started_at, port: port.into(), silence, gate, failures }
    }

    fn post(&self, to: ServerId, path: &str, body: &impl Serialize) -> Option<RequestBuilder> {
        Some(self.hub.call(Method::POST, to, path)?.json(body))
    }
}

async fn fetch_loan<T: DeserializeOwned>(call: RequestBuilder) -> Option<T> {
    let answer = call.send().await.ok()?.error_for_status().ok()?;
    postcard::from_bytes(&answer.bytes().await.ok()?).ok()
}

impl Host for Server {
    fn me(&self) -> ServerId {
        self.hub.me.id
    }

    fn cluster(&self) -> u64 {
        self.hub.cluster.id
    }

    fn game_version(&self) -> u32 {
        self.hub.cluster.game.version
    }

    fn now(&self) -> Time {
        Time(0) + self.started_at.elapsed()
    }

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await
    }

    fn deadline_unix_ms(&self) -> Option<u64> {
        crate::hub::deadline::unix_ms()
    }

    async fn unix_ms(&self) -> Result<u64> {
        self.hub.unix_ms().await.context(NO_DATE)
    }

    async fn confirmed_unix_ms(&self) -> Option<u64> {
        let (unix_ms, confirmation) = self.hub.confirmed_date().await?;
        confirmation.has_witness.then_some(unix_ms)
    }

    fn random(&self) -> usize {
        usize::from_le_bytes(surefoot_api::protocol::random())
    }

    fn report(&self, trouble: Option<&str>) {
        let mut failures = self.failures.lock();
        match trouble {
            Some(why) if failures.is_new(why) => {
                tracing::warn!("the world's facts cannot change here: {why}");
            }
            Some(_) => {}
            None => _ = failures.clear(),
        }
    }

    fn members(&self) -> Vec<ServerId> {
        self.hub.coordinator.read(|map| map.members.keys().copied().collect())
    }

    fn listed_runs(&self) -> Vec<Run> {
        self.hub.coordinator.read(|map| map.store_runs.iter().map(|it| it.run).collect())
    }

    fn list_run(&self) {
        self.hub.workers[0].needs_store_review.notify_one();
    }

    fn reaches_coordinator(&self) -> bool {
        self.hub.coordinator.is_reachable()
    }

    fn check_open(&self, fence: Option<Fence>) -> Result<()> {
        self.gate.lock().check(&self.hub, fence)
    }

    async fn read(&self, after: u64) -> Result<Page> {
        Ok(self.port.lock().read(self.hub.cluster.id, after)?)
    }

    async fn append(&self, append: Append) -> Result<bool> {
        match self.port.lock().append(append) {
            Err(error) if error.failure == Failure::Superseded => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    async fn confirm_reads(&self) -> Result<()> {
        Ok(self.port.lock().confirm_reads()?)
    }

    fn store_silence(&self) -> Duration {
        self.silence.length()
    }

    async fn peers_that_are_up(&self) -> Option<Vec<ServerId>> {
        peers::that_are_up(&self.hub).await
    }

    async fn writer(&self) -> Option<ServerId> {
        peers::writer(&self.hub).await
    }

    fn send(&self, to: ServerId, message: Message) -> impl Future<Output = Option<Holds>> {
        let call = self.post(to, MESSAGE_PATH, &message);
        let answer = async { call?.timeout(MESSAGE_LIFE).send().await.ok()?.json().await.ok() };
        let answer = tokio::spawn(answer);
        async { answer.await.ok()? }
    }

    async fn borrow(&self, from: ServerId, ours: Head) -> Option<Loan> {
        fetch_loan(self.post(from, LOAN_PATH, &ours)?).await
    }

    async fn borrow_confirmed(&self, from: ServerId, least: u64) -> Option<ConfirmedFacts> {
        fetch_loan(self.post(from, CONFIRMED_PATH, &least)?).await?
    }

    async fn pass_on(
        &self,
        to: ServerId,
        change: PassedOn,
    ) -> Result<Answer<Committed>, Unanswered> {
        let has_left = Unanswered { why: "it has left".into(), may_arrive: false };
        let call = self.post(to, EDITS_PATH, &change).ok_or(has_left)?;
        let answer = async {
            let response = call.send().await?;
            Ok(match response.status() {
                status if status.is_success() => Ok(response.json().await?),
                status => Err(Refusal(status, response.json::<Problem>().await?.error)),
            })
        };
        // A connection that has broken may still deliver the change.
        let failed = |why: reqwest::Error| Unanswered {
            may_arrive: !why.is_connect(),
            why: why.to_string(),
        };
        answer.await.map_err(failed)
    }

    async fn offer(&self, offer: FactsOffer, patience: Duration) -> Option<FactsHead> {
        match self.hub.ask(&[Request::FactsHead(offer)], patience).await.pop()? {
            Ok(Response::FactsHead(head)) => Some(head),
            _ => None,
        }
    }

    fn noted(&self) -> Option<Tip> {
        self.note.tip()
    }

    async fn note(&self, tip: Tip, again: bool) -> bool {
        if self.noted() >= Some(tip) && !again {
            return true;
        }
        let note = self.note.clone();
        self.hub.for_batches.spawn_blocking(move || note.raise(tip, again)).await.unwrap_or(false)
    }

    fn migrate(
        &self,
        facts: Vec<(u32, Vec<u8>)>,
        which: Migration,
    ) -> Result<Vec<Result<Vec<u8>, String>>> {
        let job = self.hub.translator.run_each(facts, move |game, (from, old)| match which {
            Migration::Asked => game.migrate_fact(from, &old),
            Migration::Stored => game.migrate_stored_fact(from, &old),
        });
        Handle::current().block_on(job).context("the game's code is stuck")
    }

    fn releases(&self) -> u64 {
        self.hub.translator.releases()
    }

    fn forecast(&self, facts: &Arc<Facts>) {
        self.hub.workers.iter().for_each(|it| it.tell(Control::UnconfirmedFacts(facts.clone())));
    }

    fn publish(&self, facts: Option<Arc<Facts>>) {
        self.hub.workers.iter().for_each(|worker| worker.tell(Control::Facts(facts.clone())));
    }
}
