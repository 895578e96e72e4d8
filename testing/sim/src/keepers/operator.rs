//! What must hold once a round's faults have ended, and what an operator does if facts are in doubt.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, select};
use surefoot_facts::Mirror;
use surefoot_game::Time;

use super::Scene;
use super::backend::listing_of;
use super::judge::Verdict;
use super::store::NAMES_IN_A_TRANSACTION;

/// After the last fault has ended.
const SERVED_WITHIN: Duration = Duration::from_secs(5);
/// After that, every server's workers have the last change.
const LEARNT_WITHIN: Duration = Duration::from_millis(200);
/// So many messages, one after another, read the head, find holders and log the new head.
const WAYS_TO_CONFIRM: u64 = 10;

impl Scene {
    pub async fn settle(&self) -> Verdict {
        while self.shard.borrow().is_stalled() {
            self.salvage_shard();
        }
        if let Err(trouble) = self.await_progress().await {
            if !self.may_have_lost() {
                return Err(("a stall", format!("no confirmed change is lost, and yet {trouble}")));
            }
            self.recover().await.map_err(|it| ("a stall", format!("even now, {it}")))?;
        }
        self.judge.borrow_mut().end_round(self.now());
        self.check_learnt(LEARNT_WITHIN).await
    }

    /// Servers stop just as the store takes a change, which is so left unconfirmed: either all of them,
    /// or one while shard 0 is stalled. The new processes must have facts before their shards give up waiting.
    pub async fn restart_during_a_change(self: &Rc<Self>) -> Verdict {
        let mut stopped = self.ids();
        if self.rng.borrow_mut().chance(0.5) {
            stopped = vec![self.any_server()];
            self.ids().into_iter().for_each(|it| self.shard.borrow_mut().lose(it));
        }
        let (tip, moment) = (|| self.store.borrow().log.head.position, Duration::from_micros(100));
        let before = tip();
        let written = async {
            while tip() == before {
                self.tasks.sleep(moment).await;
            }
        };
        select(pin!(self.change([self.any_server(); 2])), pin!(written)).await;
        self.log(format!("these stop: {stopped:?}"));
        stopped.iter().for_each(|it| self.end(*it));
        join_all(stopped.iter().map(|it| self.start(*it))).await;
        while self.ids().into_iter().any(|it| self.process(it).is_none()) {
            self.tasks.sleep(moment).await;
        }
        let ways = Duration::from_micros(WAYS_TO_CONFIRM * self.plan.slowest_way_us);
        self.check_learnt(LEARNT_WITHIN + ways).await
    }

    async fn check_learnt(&self, within: Duration) -> Verdict {
        let (settled_at, shown) = (self.now(), self.shown.get());
        // Any server may inherit a shard whose players were shown a change that has been dropped.
        self.ids().into_iter().filter_map(|it| self.process(it)).for_each(|it| it.hurry_to(shown));
        self.tasks.sleep(within).await;
        for id in self.ids() {
            let facts = self.server(id).published.clone().filter(|it| it.position >= shown);
            let facts =
                facts.ok_or(("a stall", format!("server {} has no facts to give", id.0)))?;
            let verdict = self.judge.borrow().check_answers(settled_at, &listing_of(&facts));
            self.note(verdict, &format!("server {} has given its workers", id.0));
        }
        Ok(())
    }

    /// Waits until a change has been confirmed through each server.
    async fn await_progress(&self) -> Result<(), String> {
        for id in self.ids() {
            let mut deadline = self.now() + SERVED_WITHIN;
            loop {
                match self.change([id; 2]).await {
                    Some(true) => break,
                    // It has lost to a change of the round, and that is progress too.
                    Some(false) => deadline += Duration::from_millis(100),
                    None => {}
                }
                if self.now() > deadline {
                    let why = self.process(id).and_then(|it| it.trouble());
                    return Err(format!("server {} confirms no change: {why:?}", id.0));
                }
                self.tasks.sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(())
    }

    /// A change can have been confirmed only if two servers have held it. A salvaged shard cannot tell even that.
    fn may_have_lost(&self) -> bool {
        let servers = self.servers.borrow();
        let mut ever = Vec::from_iter(servers.iter().map(|it| it.has_held()));
        ever.sort();
        let holders = if self.shard.borrow().was_salvaged() { 1 } else { 2 };
        let held = servers.iter().filter_map(|it| it.process.as_ref()?.held()).max();
        held < ever[ever.len() - holders]
    }

    /// Merges every copy of the store that there is, or does not, and accepts whatever is still lost.
    async fn recover(&self) -> Result<(), String> {
        if self.store.borrow().log.mirror().is_torn() {
            let first = self.store.borrow().copies[0].clone();
            self.restart_store(Some(first)).await;
        }
        if self.rng.borrow_mut().chance(0.5) {
            self.log("the operator merges the copies".into());
            let store = &mut *self.store.borrow_mut();
            for mut mirror in store.copies.iter().map(|it| it.mirror()).filter(|it| !it.is_torn()) {
                store.log.catch_up(&mut mirror);
                let all = Mirror::replacement(&mirror, 1, NAMES_IN_A_TRANSACTION);
                assert!(all.into_iter().all(|it| store.log.append(it)));
            }
        }
        if self.await_progress().await.is_err() {
            self.accept_loss().await;
        }
        self.await_progress().await
    }

    /// Gives that word to any server, if it asks for it.
    pub async fn accept_loss(&self) {
        let server = self.any_server();
        let trouble = self.process(server).and_then(|it| it.trouble());
        if trouble.is_some_and(|it| it.contains("accept_loss")) {
            self.log(format!("the operator accepts the loss at server {}", server.0));
            self.outcome.borrow_mut().losses_accepted += 1;
            self.judge.borrow_mut().given_up_before = Time(u64::MAX);
            self.ask(server, async |it| it.accept_loss(Vec::new()).await).await;
        }
    }
}
