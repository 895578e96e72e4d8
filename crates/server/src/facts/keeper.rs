//! The loop of the facts' thread: read the store's news, tell the workers, and make the changes that wait.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use surefoot_node::store::{Failure, Run};
use surefoot_service::Failures;
use surefoot_store::FactsPort;
use surefoot_store::facts::{ACCEPTED_LOSS, Append, Page};
use tokio::runtime::Handle;

use super::fence::Gate;
use super::turns::Racer;
use super::{Change, Edit, Job, Outcome, receipts, seen, shown};
use crate::api::MAX_BULK;
use crate::hub::problem::Refusal;
use crate::hub::{Hub, NO_DATE};

/// A change that is dated 500 ms ahead has about 180 ms to reach every server.
pub const POLL_EVERY: Duration = Duration::from_millis(25);
const CHECK_PRIMARY_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A server that has written no page of a renewal for so long is relieved.
const RENEWER_IS_GONE_AFTER: Duration = Duration::from_secs(2);

const HAS_LOST: &str = "the store has lost confirmed changes of facts, or one that was under way, \
    which this server lacks too: unless another puts them back, merge the store's later copy, or give \
    `\"accept_loss\": true` to POST /v1/facts";
const MAY_HAVE_LOST: &str = "too many servers have not answered since this one or the store started, \
    and they may know of later facts: start or retire them, or give `\"accept_loss\": true` to \
    POST /v1/facts";

pub struct Keeper {
    primary_checked_at: Instant,
    hub: Arc<Hub>,
    runtime: Handle,
    port: FactsPort,
    gate: Gate,
    racer: Racer,
    failures: Failures,
}

impl Keeper {
    pub fn new(hub: Arc<Hub>, port: FactsPort) -> Keeper {
        Keeper {
            primary_checked_at: Instant::now(),
            runtime: Handle::current(),
            port,
            gate: Gate::default(),
            racer: Racer::default(),
            failures: Failures::default(),
            hub,
        }
    }

    pub fn run(&mut self, queue: &mpsc::Receiver<Job>) {
        // A hundred thousand new facts must not hold up the inputs.
        crate::process::yield_to_workers();
        let mut wait = POLL_EVERY;
        loop {
            let (mut jobs, mut edits) = (Vec::new(), 0);
            for job in queue.recv_timeout(wait).into_iter().chain(queue.try_iter()) {
                edits += if let Job::Change(change) = &job { change.edits.len() } else { 1 };
                jobs.push(job);
                if edits >= MAX_BULK {
                    break;
                }
            }
            wait = if self.work(jobs) { POLL_EVERY } else { RETRY_AFTER };
        }
    }

    /// Returns whether the store could be used.
    pub fn work(&mut self, jobs: Vec<Job>) -> bool {
        let (mut changes, mut reads) = (Vec::new(), Vec::new());
        for job in jobs {
            match job {
                Job::Change(change) => changes.push(change),
                Job::Read(read) => reads.push(read),
            }
        }
        let outcome = self.synchronize(&mut changes);
        self.racer.end_turn(&self.hub, &self.runtime);
        let outcome = outcome.and_then(|()| self.check_primary(!reads.is_empty()));
        *self.hub.facts.trouble.lock() = outcome.as_ref().err().map(|why| format!("{why:#}"));
        match &outcome {
            Ok(()) => _ = self.failures.clear(),
            Err(why) => {
                if self.failures.is_new(why) {
                    tracing::warn!("the world's facts cannot change here: {why:#}");
                }
                let refusal = || Err(Refusal::unavailable(format!("{why:#}")));
                changes.into_iter().for_each(|it| _ = it.reply.send(refusal()));
            }
        }
        let holding = self.hub.facts.holding();
        reads.into_iter().for_each(|read| read(outcome.as_ref().map(|()| holding.mirror())));
        outcome.is_ok()
    }

    /// Without the coordinator, this server would not hear that a primary which is cut off with it has
    /// a successor. Only a commit shows that it has none.
    fn check_primary(&mut self, is_asked: bool) -> Result<()> {
        let is_due = is_asked || self.primary_checked_at.elapsed() > CHECK_PRIMARY_EVERY;
        if is_due && !self.hub.coordinator.is_reachable() {
            self.port.confirm_reads()?;
            self.primary_checked_at = Instant::now();
        }
        Ok(())
    }

    /// The `changes` that are left after an error may or may not have been made.
    fn synchronize(&mut self, changes: &mut Vec<Change>) -> Result<()> {
        let began = Instant::now();
        loop {
            let doubt = self.catch_up()?;
            changes.retain(|it| !it.reply.is_closed());
            if let Some(doubt) = doubt {
                for refused in changes.extract_if(.., |it| !it.accepts_loss) {
                    refused.reply.send(Err(Refusal::unavailable(doubt))).ok();
                }
                // An accepted loss gives up all that the store lacks, so what is held here goes back first.
                let repairs = self.hub.facts.holding().mirror().repairs_in_doubt();
                ensure!(repairs || !changes.is_empty(), doubt);
            }
            let lost = self.hub.facts.holding().mirror().lost();
            if lost > 0 {
                let repair = self.hub.facts.holding().mirror().repair(self.hub.cluster.id);
                if self.commit(repair)? {
                    tracing::warn!(lost, "the store has lost changes of facts: putting them back");
                }
                continue;
            }
            if doubt.is_none() && self.hub.facts.holding().mirror().awaits_renewal() {
                self.renew()?;
                continue;
            }
            if !changes.is_empty() && !self.racer.give_way(&self.hub) {
                self.try_changes(changes, doubt.is_some(), began)?;
            }
            if changes.is_empty() && doubt.is_none() {
                return Ok(());
            }
        }
    }

    /// Writes a renewal's pages, or follows the server that does. They change no value, so the workers
    /// are told only afterwards.
    fn renew(&mut self) -> Result<()> {
        let hub = self.hub.clone();
        loop {
            let Some(page) = hub.facts.holding().renewal(hub.cluster.id) else { return Ok(()) };
            if !self.write(page)? {
                break;
            }
        }
        let look = || {
            let holding = hub.facts.holding();
            (holding.mirror().head(), holding.mirror().awaits_renewal())
        };
        let (mut last, mut moved_at) = (look().0, Instant::now());
        while moved_at.elapsed() < RENEWER_IS_GONE_AFTER {
            self.read_store()?;
            match look() {
                (head, awaits) if !awaits || head.run != last.run => break,
                (head, _) if head != last => (last, moved_at) = (head, Instant::now()),
                _ => std::thread::sleep(POLL_EVERY),
            }
        }
        Ok(())
    }

    /// A server believes an old store, once mended, only if it holds every change that it knows of.
    ///
    /// Returns why it does not believe this one, if so.
    fn catch_up(&mut self) -> Result<Option<&'static str>> {
        let (hub, mut known) = (self.hub.clone(), self.hub.facts.position.load(Relaxed));
        let mut run = self.read_store()?;
        if !hub.facts.is_informed_in(run) {
            self.runtime.block_on(seen::get_informed(&hub, run));
            known = hub.facts.position.load(Relaxed);
            run = self.read_store()?;
        }
        let mut holding = hub.facts.holding();
        if holding.mirror().furthest() < known {
            return Ok(Some(HAS_LOST));
        }
        holding.publish(&hub)?;
        Ok((!hub.facts.is_informed_in(run)).then_some(MAY_HAVE_LOST))
    }

    fn read_store(&mut self) -> Result<Run> {
        loop {
            let (cluster, holding) = (self.hub.cluster.id, self.hub.facts.holding());
            let (after, last) = (holding.mirror().position(), holding.mirror().head());
            drop(holding);
            let page = self.port.read(cluster, after)?;
            // A server that starts has made sure already that the store is no clone's.
            if self.hub.facts.has_published() && page.head.run != last.run {
                self.check_listed(page.head.run)?;
            }
            let mut holding = self.hub.facts.holding();
            // A loan may have replaced the mirror meanwhile.
            if holding.mirror().position() == after {
                holding.take_page(page, &self.hub);
            }
            if holding.mirror().is_current() {
                return Ok(holding.mirror().head().run);
            }
        }
    }

    /// Only a run that the coordinator lists is known to be this cluster's, and not a clone's.
    fn check_listed(&self, run: Run) -> Result<()> {
        if self.hub.coordinator.read(|map| map.store_runs.last().is_none_or(|it| it.run != run)) {
            self.hub.workers[0].needs_store_review.notify_one();
            bail!("the store's present run has yet to be listed in the coordinator");
        }
        Ok(())
    }

    /// Answers each change that is refused, made or to be passed on. The others must be tried again.
    fn try_changes(
        &mut self,
        changes: &mut Vec<Change>,
        is_in_doubt: bool,
        began: Instant,
    ) -> Result<()> {
        let unix_ms = self.runtime.block_on(self.hub.unix_ms()).context(NO_DATE)?;
        // However long this thread then stalls, the commit fails if any later change has been made.
        let is_late = |it: &mut Change| it.expires_unix_ms.is_some_and(|it| it < unix_ms);
        for late in changes.extract_if(.., is_late) {
            late.reply.send(Err(Refusal::unavailable("the change has waited too long"))).ok();
        }
        let mut holding = self.hub.facts.holding();
        self.gate.check(&self.hub, &self.runtime, holding.mirror().fence(self.hub.cluster.id))?;
        holding.place(&self.hub)?;
        let verdicts = holding.draft(&self.hub, changes);
        let accepts_loss = is_in_doubt && verdicts.iter().any(Result::is_ok);
        // Any new record takes the store beyond all that a server has seen, and so ends every server's doubt.
        let mut values = Vec::from_iter(accepts_loss.then(|| (ACCEPTED_LOSS.into(), None)));
        let has_repeat = verdicts.iter().any(|it| matches!(it, Ok(Some(_))));
        values.extend(has_repeat.then(|| (receipts::PREFIX.into(), None)));
        if !is_in_doubt {
            let refused = changes.iter().zip(&verdicts).filter_map(|(change, verdict)| {
                receipts::of_refusal(&change.edits, verdict.as_ref().err()?.0)
            });
            values.extend(BTreeSet::from_iter(refused).into_iter().map(|name| (name, None)));
        }
        if !values.is_empty() || verdicts.iter().any(Result::is_ok) {
            values.splice(..0, holding.mirror().gap_marker().map(|name| (name, None)));
        }
        let mut offsets = Vec::new();
        for (Change { edits, .. }, verdict) in changes.iter().zip(&verdicts) {
            offsets.push(values.len() as u64);
            if matches!(verdict, Ok(None)) {
                values.extend(edits.iter().map(|it| (it.name.clone(), it.value.clone())));
            }
        }
        let count = values.len() as u64;
        let least = (1_000 * unix_ms).max(self.hub.facts.position.load(Relaxed) + 1);
        let append = holding.mirror().append(self.hub.cluster.id, least, values);
        drop(holding);
        let (head, first) = (append.head, append.head.position + 1 - count);
        if !self.commit(append)? {
            for it in std::mem::take(changes) {
                match it.writer {
                    Some(writer) => _ = it.reply.send(Ok(Outcome::PassOn(writer, it.edits))),
                    None => changes.push(it),
                }
            }
            if !changes.is_empty() {
                self.racer.lose(&self.hub, &self.runtime, began.elapsed());
            }
            return Ok(());
        }
        if accepts_loss {
            seen::note_informed(&self.hub, head.run);
        }
        let judged = changes.drain(..verdicts.len()).zip(verdicts).zip(offsets);
        for ((Change { edits, reply, .. }, verdict), offset) in judged {
            let saved = |(it, at): (&Edit, u64)| Some(shown(&it.name, (at, it.value.as_ref()?)));
            let made = |earlier: Option<u64>| {
                let revisions = earlier.unwrap_or(first + offset)..;
                Outcome::Made(edits.iter().zip(revisions).filter_map(saved).collect(), head)
            };
            reply.send(verdict.map(made)).ok();
        }
        Ok(())
    }

    /// [`Keeper::write`], and then tells the workers.
    fn commit(&mut self, append: Append) -> Result<bool> {
        let (head, has_records) = (append.head, !append.records.is_empty());
        let is_written = self.write(append)?;
        // Players keep what they know, rather than learn facts that are known to be old.
        let is_latest = head.position >= self.hub.facts.position.load(Relaxed);
        if is_written && has_records && (self.hub.facts.has_published() || is_latest) {
            self.hub.facts.holding().publish(&self.hub)?;
        }
        Ok(is_written)
    }

    /// Writes to the store, and then to the mirror. Returns false if another server has written first.
    fn write(&mut self, append: Append) -> Result<bool> {
        self.check_listed(append.head.run)?;
        // Refusals alone write nothing, but must not go by a deposed primary's facts.
        if append.records.is_empty() {
            return self.check_primary(true).map(|()| true);
        }
        match self.port.append(append.clone()) {
            Err(error) if error.failure == Failure::Superseded => return Ok(false),
            outcome => outcome?,
        }
        let (Append { expected, head, records, .. }, mut holding) =
            (append, self.hub.facts.holding());
        ensure!(holding.mirror().head() == expected, "the store was slow to answer");
        holding.take_own(Page { head, records });
        Ok(true)
    }
}
