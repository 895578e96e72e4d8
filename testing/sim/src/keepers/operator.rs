//! What must hold once a round's faults have ended, and what an operator does if facts are in doubt.

use std::time::Duration;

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
        let (settled_at, shown) = (self.now(), self.shown.get());
        self.judge.borrow_mut().end_round(settled_at);
        // Any server may inherit a shard whose players were shown a change that has been dropped.
        self.ids().into_iter().filter_map(|it| self.process(it)).for_each(|it| it.hurry_to(shown));
        self.tasks.sleep(LEARNT_WITHIN).await;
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
