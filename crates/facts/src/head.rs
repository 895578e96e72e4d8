//! Confirming changes in shard 0's log, and beginning a term there for each run of the store.
//!
//! A term's changes are made in one run, and only on a log that has every earlier confirmed change. So
//! a log whose tip has reached the confirmed one has them all.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all, join4};
use futures::stream::{FuturesUnordered, StreamExt};
use surefoot_types::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_types::map::ServerId;
use surefoot_types::store::Run;

use crate::turns::POLL_EVERY;
use crate::{Answer, Holds, Host, Message, Refusal, Service};

const CONFIRMED_WITHIN: Duration = Duration::from_secs(4);
/// That is long enough for a failover.
const SHARD_ANSWERS_WITHIN: Duration = Duration::from_secs(1);
const PEER_ANSWERS_WITHIN: Duration = Duration::from_millis(300);
const HELD_WITHIN: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A change is mostly marked as confirmed by the next reading of the store. Shard 0 is asked about one
/// that is not, and after the longer time its writer is taken to have died.
pub(crate) const UNMARKED_IS_ASKED_AFTER: Duration = Duration::from_millis(60);
const UNMARKED_IS_ADOPTED_AFTER: Duration = Duration::from_millis(400);
/// By the start, a shard 0 that is well has answered. By the end, it is stalled, and forecasts would be false.
const FORECAST_WHILE: Range<Duration> = Duration::from_millis(100)..SHARD_ANSWERS_WITHIN;
/// So many servers hold a change before it is confirmed. One more is asked, so that none is waited for.
const HOLDERS: usize = 2;

const NO_ANSWER: &str = "too many servers have not answered, or shard 0 is stalled, and they may \
    know of later facts: see the status";

impl<H: Host> Service<H> {
    /// The head, as this server last heard of it.
    pub fn head(&self) -> FactsHead {
        *self.head.lock()
    }

    /// Returns the head afterwards. Offers take turns, so that no answer overtakes a later one.
    pub(crate) async fn offer(&self, offer: FactsOffer) -> Result<FactsHead> {
        let answer = self.host.within(SHARD_ANSWERS_WITHIN, async {
            let _one_at_a_time = self.offering.lock().await;
            let head = self.host.offer(offer, SHARD_ANSWERS_WITHIN).await?;
            (*self.head.lock(), *self.head_answered_at.lock()) = (head, self.host.now());
            self.learn(head.confirmed);
            Some(head)
        });
        answer.await.flatten().context(NO_ANSWER)
    }

    /// Fails if no change could be confirmed now. It changes nothing.
    pub async fn check_confirmable(&self) -> Answer<()> {
        self.offer(FactsOffer::default()).await.map_err(Refusal::unavailable)?;
        let found = self.host.within(CONFIRMED_WITHIN, async {
            while !self.find_holders(self.held().unwrap_or_default(), Message::Rehearse).await {
                self.host.sleep(POLL_EVERY).await;
            }
        });
        let why = "too few servers could note a change of facts on their disks: see their logs";
        found.await.ok_or_else(|| Refusal::unavailable(why))
    }

    /// It never returns.
    pub async fn follow_head(&self) {
        join4(
            self.keep_asking(),
            self.keep_confirming(),
            self.keep_noting(),
            self.keep_forecasting(),
        )
        .await;
    }

    /// A failover of shard 0 takes longer than a change that is dated 500 ms ahead can spare. So while that
    /// shard is silent, clients are told what waits for it, and predict no step that it would change.
    async fn keep_forecasting(&self) {
        loop {
            self.host.sleep(POLL_EVERY).await;
            let (answered_at, mut gate) = (*self.head_answered_at.lock(), self.gate.lock());
            let Some(read_at) = gate.waits_since() else { continue };
            // An answer from before this server asked about the change does not show that the shard is well.
            let is_silent = answered_at < read_at + UNMARKED_IS_ASKED_AFTER
                || self.host.now() - answered_at > FORECAST_WHILE.start;
            if is_silent && FORECAST_WHILE.contains(&(self.host.now() - read_at)) {
                gate.forecast().inspect(|it| self.host.forecast(it));
            }
        }
    }

    /// So no change stays in the store, where the backend can list it, and yet from the players.
    async fn keep_confirming(&self) {
        loop {
            self.host.sleep(POLL_EVERY).await;
            let waited = self.gate.lock().waits_since().map(|it| self.host.now() - it);
            // A shard's players stand still until its server has the facts that they went by.
            let is_needed = || !self.gate.lock().has_passed(self.shown.load(Relaxed));
            let is_due = |after| waited.is_some_and(|it| it >= after || is_needed());
            if is_due(UNMARKED_IS_ASKED_AFTER)
                && self.host.check_open(None).is_ok()
                && self.offer(FactsOffer::default()).await.is_ok()
                && is_due(UNMARKED_IS_ADOPTED_AFTER)
                && let Some(tip) = self.held()
                && self.confirm(tip).await.is_err()
            {
                // A server that cannot use the store fails at once, for as long as that lasts.
                self.host.sleep(UNMARKED_IS_ADOPTED_AFTER).await;
            }
        }
    }

    /// So a server that only reads notices another term, and its disk learns of every change.
    async fn keep_asking(&self) {
        loop {
            self.host.sleep(ASK_EVERY).await;
            let answered_at = *self.head_answered_at.lock();
            // Each answer adds to the shard's log, and a patch waits until no log grows.
            if self.host.now() - answered_at >= ASK_EVERY && self.host.check_open(None).is_ok() {
                self.offer(FactsOffer::default()).await.ok();
            }
            let head = self.head();
            if head.term > 0 {
                self.note(head.confirmed, false).await;
            }
        }
    }

    /// Confirms every change up to `tip`. Changes that wait together share one round.
    pub(crate) async fn confirm(&self, tip: Tip) -> Answer<()> {
        let confirmed = self.host.within(CONFIRMED_WITHIN, async {
            loop {
                let head = self.head();
                if head.term > 0 && head.confirmed.term == tip.term && head.confirmed >= tip {
                    self.owes_marker.store(true, Relaxed);
                    return Ok(());
                } else if head.term != tip.term {
                    return Err(Refusal::unavailable("the store has restarted meanwhile"));
                }
                let Some(round) = self.rounds.begin_or_await().await else { continue };
                let latest = self.held().filter(|it| it.term == tip.term).unwrap_or(tip).max(tip);
                let confirmed = round.aim(head.confirmed, latest);
                let offer =
                    FactsOffer { in_term: head.term, head: FactsHead { confirmed, ..head } };
                if !self.find_holders(confirmed, Message::Hold).await
                    || self.offer(offer).await.is_err()
                {
                    self.host.sleep(POLL_EVERY).await;
                }
            }
        });
        confirmed.await.unwrap_or_else(|| {
            Err(Refusal::unavailable(
                "the store has the change, but too few servers could note it, or shard 0 is \
                 stalled: see the status",
            ))
        })
    }

    /// With two that hold a change, it reaches the players although one crashes with the store. Their
    /// disks note it too, in case shard 0 is salvaged.
    async fn find_holders(&self, tip: Tip, message: fn(Tip) -> Message) -> bool {
        let (me, peers) = (self.host.me(), self.host.peers_that_are_up().await.unwrap_or_default());
        let mut lacking = HOLDERS.min(self.host.members().len());
        let mut calls = [me].into_iter().chain(peers).map(|it| self.ask(it, message(tip)));
        let mut asked = FuturesUnordered::from_iter(calls.by_ref().take(HOLDERS + 1));
        while lacking > 0
            && let Some(answer) = asked.next().await
        {
            match answer.is_some_and(|it| it.held.min(it.noted) >= Some(tip)) {
                true => lacking -= 1,
                false => asked.extend(calls.next()),
            }
        }
        lacking == 0
    }

    pub(crate) async fn ask(&self, server: ServerId, message: Message) -> Option<Holds> {
        let holds = match server == self.host.me() {
            true => self.answer(message).await,
            false => {
                self.host.within(PEER_ANSWERS_WITHIN, self.host.send(server, message)).await??
            }
        };
        self.learn(holds.confirmed);
        Some(holds)
    }

    /// The other end of [`Host::send`].
    pub async fn answer(&self, message: Message) -> Holds {
        match message {
            Message::Ask => {}
            Message::Hold(tip) | Message::Rehearse(tip) => {
                let again = matches!(message, Message::Rehearse(_));
                let both = join(self.await_held(tip), self.note(tip, again));
                if self.host.within(HELD_WITHIN, both).await != Some(((), true)) && again {
                    return Holds { noted: None, ..self.holds() };
                }
            }
            Message::Turn(word) => self.turns.hear(self.host.now(), word),
        }
        self.holds()
    }

    fn holds(&self) -> Holds {
        let confirmed = self.gate.lock().confirmed;
        Holds { held: self.held(), confirmed, noted: self.host.noted() }
    }

    /// The offer that ends the `old` term, for a `run` of the store whose log ends at `tip`, and whether
    /// it is sure to cover every confirmed change. `was_believed` says that the cluster has used that run.
    pub(crate) async fn next_term(
        &self,
        old: FactsHead,
        (run, tip): (Run, Tip),
        was_believed: bool,
    ) -> Result<(FactsOffer, bool)> {
        let date = self.host.unix_ms().await;
        // Where the last term is not known, only the date tells one that is later.
        let date = if old.term > 0 { date.unwrap_or(0) } else { date? };
        let (confirmed, is_sure) = match old.term {
            0 => self.recall((run, tip), was_believed).await?,
            _ => (old.confirmed, true),
        };
        let term = date.max(old.term.max(tip.term).max(confirmed.term) + 1);
        let head = FactsHead { term, run, confirmed, ..old };
        Ok((FactsOffer { in_term: old.term, head }, is_sure))
    }

    /// What shard 0 does not know, because it is new to facts or was salvaged, the servers' disks do.
    async fn recall(&self, (run, tip): (Run, Tip), was_believed: bool) -> Result<(Tip, bool)> {
        ensure!(self.host.reaches_coordinator(), "this server cannot reach the coordinator");
        // A run cannot go back, and the cluster has used no other since it believed this one.
        if was_believed && self.host.listed_runs().iter().filter(|it| **it == run).count() == 1 {
            return Ok((tip, true));
        }
        let asked = self.host.members().into_iter().map(|it| self.ask(it, Message::Ask));
        let answers = join_all(asked).await;
        let noted = answers.iter().flatten().filter_map(|it| it.noted).max().unwrap_or_default();
        // A disk with no note may have been emptied, unless there has never been a fact to note.
        let is_blank = self.look(|it| it.has_only_fences() && noted.max(tip) <= it.tip());
        let knows = |it: &Holds| it.noted.is_some() || is_blank;
        let unknown = answers.iter().filter(|it| !it.as_ref().is_some_and(knows)).count();
        Ok((noted, unknown < HOLDERS))
    }
}
