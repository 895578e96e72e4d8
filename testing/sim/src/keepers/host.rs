//! A simulated server, as the logic of facts sees it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::channel::oneshot;
use futures::stream::{FuturesUnordered, StreamExt};
use surefoot_facts::{
    Answer, Append, Committed, ConfirmedFacts, Fence, Head, Holds, Host, Loan, Message, Migration,
    Page, PassedOn, Service, Unanswered,
};
use surefoot_game::Time;
use surefoot_node::facts::Facts;
use surefoot_node::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_node::map::ServerId;
use surefoot_node::store::Run;

use super::backend::listing_of;
use super::store::{Log, NAMES_IN_A_TRANSACTION};
use super::{COORDINATOR, STORE, Scene, Server, end_of};

const START_UNIX_MS: u64 = 1_800_000_000_000;
/// Gossip calls a server down that has been silent for so long.
const DOWN_AFTER: Duration = Duration::from_millis(300);

pub(super) struct Machine {
    pub scene: Rc<Scene>,
    pub id: ServerId,
    /// Since when a call has been waiting for the store.
    pub waiting_since: Cell<Option<Time>>,
    /// That of the request which is just being read.
    pub deadline_unix_ms: Cell<Option<u64>>,
}

impl Scene {
    pub fn unix_ms(&self) -> u64 {
        START_UNIX_MS + self.now().millis()
    }
}

impl Machine {
    fn is_deposed(&self) -> bool {
        let store = self.scene.store.borrow();
        store.is_fork_deposed && store.fork.as_ref().is_some_and(|it| it.0 & end_of(self.id) != 0)
    }

    fn reaches_store(&self) -> bool {
        self.scene.reaches(end_of(self.id), STORE) && self.scene.store.borrow().outages == 0
    }

    /// Either way of the call may be lost.
    async fn call_store<T>(&self, act: impl FnOnce(&mut Log) -> T) -> Result<T> {
        let scene = &self.scene;
        self.waiting_since.set(Some(scene.now()));
        scene.travel().await;
        let done =
            self.reaches_store().then(|| act(scene.store.borrow_mut().log_for(end_of(self.id))));
        scene.travel().await;
        let done = done.filter(|_| self.reaches_store() && !scene.has_mishap());
        if done.is_none() {
            scene.sleep_millis(1..=1_000).await;
        }
        self.waiting_since.set(None);
        done.map_or_else(|| bail!("the store does not answer"), Ok)
    }

    /// As over TCP, a request or an answer that meets a cut may arrive when that ends.
    fn call<T: 'static, F: AsyncFnOnce(&Service<Machine>) -> T + 'static>(
        &self,
        to: ServerId,
        call: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (scene, ends) = (self.scene.clone(), (end_of(self.id), end_of(to)));
        let (reply, answer) = oneshot::channel();
        self.scene.tasks.spawn(None, async move {
            let answered = async {
                scene.cross(ends).await?;
                let answer = scene.ask(to, call).await?;
                scene.cross(ends).await.map(|()| answer)
            };
            if let Some(answer) = answered.await {
                reply.send(answer).ok();
            } else {
                scene.sleep_millis(1..=3_000).await;
            }
        });
        async { answer.await.ok() }
    }

    fn up(&self) -> Vec<ServerId> {
        let (now, servers) = (self.now(), self.scene.servers.borrow());
        let me = &servers[usize::from(self.id.0)];
        let is_up = |id: &&ServerId| me.heard.get(id).is_some_and(|at| now - *at < DOWN_AFTER);
        me.map.members.keys().filter(is_up).copied().collect()
    }
}

impl Host for Machine {
    fn me(&self) -> ServerId {
        self.id
    }

    fn cluster(&self) -> u64 {
        1
    }

    fn game_version(&self) -> u32 {
        1
    }

    fn now(&self) -> Time {
        self.scene.now()
    }

    async fn sleep(&self, span: Duration) {
        self.scene.tasks.sleep(span).await
    }

    async fn unix_ms(&self) -> Result<u64> {
        let Server { date_ahead_ms, pause: (lag, until), .. } = *self.scene.server(self.id);
        let lag_ms = if self.now() < until { lag.as_millis() as u64 } else { 0 };
        Ok(self.scene.unix_ms() + date_ahead_ms - lag_ms)
    }

    async fn confirmed_unix_ms(&self) -> Option<u64> {
        let others = self.members().into_iter().filter(|it| *it != self.id);
        let mut answers = FuturesUnordered::from_iter(others.map(|it| self.call(it, async |_| ())));
        let any = async {
            while answers.next().await?.is_none() {}
            Some(())
        };
        self.within(Duration::from_secs(1), any).await??;
        self.scene.server(self.id).pause = Default::default();
        self.unix_ms().await.ok()
    }

    fn deadline_unix_ms(&self) -> Option<u64> {
        self.deadline_unix_ms.take()
    }

    fn random(&self) -> usize {
        self.scene.rng.borrow_mut().number() as usize
    }

    fn report(&self, trouble: Option<&str>) {
        trouble.inspect(|why| tracing::debug!("server {}: {why}", self.id.0));
    }

    fn members(&self) -> Vec<ServerId> {
        self.scene.server(self.id).map.members.keys().copied().collect()
    }

    fn listed_runs(&self) -> Vec<Run> {
        self.scene.server(self.id).map.runs.clone()
    }

    fn list_run(&self) {}

    fn reaches_coordinator(&self) -> bool {
        self.scene.reaches(end_of(self.id), COORDINATOR)
    }

    fn check_open(&self, _: Option<Fence>) -> Result<()> {
        Ok(())
    }

    async fn read(&self, after: u64) -> Result<Page> {
        self.call_store(|log| log.read(after)).await
    }

    async fn append(&self, append: Append) -> Result<bool> {
        ensure!(!self.is_deposed(), "the store has no standby");
        if self.scene.has_mishap() {
            let (scene, me) = (self.scene.clone(), end_of(self.id));
            self.scene.tasks.spawn(None, async move {
                scene.sleep_millis(1..=4_000).await;
                scene.store.borrow_mut().log_for(me).append(append);
            });
            self.scene.sleep_millis(1..=1_000).await;
            bail!("the store does not answer");
        }
        self.call_store(|log| log.append(append)).await
    }

    async fn confirm_reads(&self) -> Result<()> {
        ensure!(!self.is_deposed(), "the store has no standby");
        self.call_store(|_| ()).await
    }

    fn store_silence(&self) -> Duration {
        self.waiting_since.get().map_or(Duration::ZERO, |since| self.now() - since)
    }

    fn names_in_a_transaction(&self) -> usize {
        NAMES_IN_A_TRANSACTION
    }

    async fn peers_that_are_up(&self) -> Option<Vec<ServerId>> {
        let (mut peers, zones) = (self.up(), self.scene.server(self.id).map.members.clone());
        peers.retain(|it| *it != self.id);
        peers.sort_by_key(|it| (zones[it] == zones[&self.id], *it < self.id));
        Some(peers)
    }

    async fn writer(&self) -> Option<ServerId> {
        self.up().first().copied().filter(|it| *it != self.id)
    }

    fn send(&self, to: ServerId, message: Message) -> impl Future<Output = Option<Holds>> {
        self.call(to, async move |it| it.answer(message).await)
    }

    async fn borrow(&self, from: ServerId, ours: Head) -> Option<Loan> {
        self.call(from, async move |it| it.lend(ours)).await
    }

    async fn borrow_confirmed(&self, from: ServerId, least: u64) -> Option<ConfirmedFacts> {
        self.call(from, async move |it| it.lend_confirmed(least)).await?
    }

    async fn pass_on(
        &self,
        to: ServerId,
        change: PassedOn,
    ) -> Result<Answer<Committed>, Unanswered> {
        let answer = self.call(to, async move |it| it.change_for_peer(change).await).await;
        answer.ok_or(Unanswered { why: "the connection broke".into(), may_arrive: true })
    }

    async fn offer(&self, offer: FactsOffer, _: Duration) -> Option<FactsHead> {
        loop {
            let leader = self.scene.shard.borrow().leader;
            if let Some(leader) = leader {
                let answer =
                    self.call(leader, async move |it| it.host.scene.take_offer(leader, offer));
                if let Some(Some(Some(head))) = self.within(DOWN_AFTER, answer).await {
                    return Some(head);
                }
            }
            self.sleep(Duration::from_millis(25)).await;
        }
    }

    fn noted(&self) -> Option<Tip> {
        self.scene.server(self.id).noted
    }

    async fn note(&self, tip: Tip, again: bool) -> bool {
        if self.noted() >= Some(tip) && !again {
            return true;
        }
        let (write, free_at) = self.scene.server(self.id).disk_queue;
        if !write.is_zero() {
            let done_at = free_at.max(self.now()) + write;
            self.scene.server(self.id).disk_queue.1 = done_at;
            self.sleep(done_at - self.now()).await;
        }
        self.scene.travel().await;
        let mut server = self.scene.server(self.id);
        server.noted = server.noted.max((server.disk_failures == 0).then_some(tip));
        server.disk_failures == 0
    }

    fn migrate(
        &self,
        _: Vec<(u32, Vec<u8>)>,
        _: Migration,
    ) -> Result<Vec<Result<Vec<u8>, String>>> {
        unreachable!("the game has one version")
    }

    fn releases(&self) -> u64 {
        0
    }

    fn forecast(&self, facts: &Arc<Facts>) {
        self.scene.server(self.id).forecast = Some((self.now(), facts.clone()));
    }

    fn publish(&self, facts: Option<Arc<Facts>>) {
        self.scene.server(self.id).steps_without_facts = facts.is_none();
        let Some(facts) = facts else { return };
        let listing = listing_of(&facts);
        tracing::debug!("server {} publishes {} {listing:?}", self.id.0, facts.position);
        let verdict = self.scene.judge.borrow().check_whole(&listing);
        let verdict =
            verdict.and(self.scene.judge.borrow_mut().check_shown(facts.position, &listing));
        self.scene.note(verdict, &format!("server {} gives its workers", self.id.0));
        self.scene.shown.update(|it| it.max(facts.position));
        self.scene.server(self.id).published = Some(facts);
    }
}
