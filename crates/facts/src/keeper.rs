//! The loop of the facts' thread: read the store's news, tell the workers, and make the changes that wait.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};
use surefoot_game::Time;
use surefoot_types::store::Run;

use crate::service::{Change, Job, Outcome};
use crate::turns::Racer;
use crate::{ACCEPTED_LOSS, Answer, Append, Edit, Host, Page, Record, Refusal, Service, receipts};

/// So many edits end a batch.
pub const BATCH: usize = 4_096;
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

/// The one task that uses the store. It blocks, and so needs a thread of its own.
pub struct Keeper {
    queue: mpsc::Receiver<Job>,
    primary_checked_at: Time,
    racer: Racer,
}

/// A transaction, and for each change in it the verdict: its first revision, or its refusal.
type Draft = (Append, Vec<Answer<u64>>);

impl Keeper {
    pub(crate) fn new(queue: mpsc::Receiver<Job>) -> Keeper {
        Keeper { queue, primary_checked_at: Time(0), racer: Racer::default() }
    }

    /// Returns once the workers have been given the facts, or the first attempt to get them has failed.
    pub async fn start(&mut self, facts: &Service<impl Host>) {
        self.work(facts, Vec::new()).await;
        if facts.held().is_none() {
            facts.borrow_from_best(facts.peers()).await;
        }
    }

    /// It never returns.
    pub async fn run(&mut self, facts: &Service<impl Host>) {
        let mut wait = POLL_EVERY;
        loop {
            let (mut jobs, mut edits) = (Vec::new(), 0);
            let mut next = facts.host.within(wait, self.queue.next()).await;
            while let Some(job) = next.flatten() {
                edits += if let Job::Change(change) = &job { change.edits.len() } else { 1 };
                jobs.push(job);
                next = (edits < BATCH).then(|| self.queue.next().now_or_never()).flatten();
            }
            wait = if self.work(facts, jobs).await { POLL_EVERY } else { RETRY_AFTER };
        }
    }

    /// Returns whether the store could be used.
    async fn work(&mut self, facts: &Service<impl Host>, jobs: Vec<Job>) -> bool {
        let (mut changes, mut reads) = (Vec::new(), Vec::new());
        for job in jobs {
            match job {
                Job::Change(change) => changes.push(change),
                Job::Read(read) => reads.push(read),
            }
        }
        let mut outcome = self.synchronize(facts, &mut changes).await;
        self.racer.end_turn(&facts.host).await;
        if outcome.is_ok() {
            outcome = self.check_primary(&facts.host, !reads.is_empty()).await;
        }
        let trouble = outcome.as_ref().err().map(|why| format!("{why:#}"));
        facts.host.report(trouble.as_deref());
        facts.trouble.lock().clone_from(&trouble);
        if let Some(why) = trouble {
            changes.into_iter().for_each(|it| _ = it.reply.send(Err(Refusal::unavailable(&why))));
        }
        let holding = facts.holding.lock();
        reads.into_iter().for_each(|read| read(outcome.as_ref().map(|()| holding.mirror())));
        outcome.is_ok()
    }

    /// Without the coordinator, this server would not hear that a primary which is cut off with it has
    /// a successor. Only a commit shows that it has none.
    async fn check_primary(&mut self, host: &impl Host, is_asked: bool) -> Result<()> {
        let is_due = is_asked || host.now() - self.primary_checked_at > CHECK_PRIMARY_EVERY;
        if is_due && !host.reaches_coordinator() {
            host.confirm_reads().await?;
            self.primary_checked_at = host.now();
        }
        Ok(())
    }

    /// The `changes` that are left after an error may or may not have been made.
    async fn synchronize(
        &mut self,
        facts: &Service<impl Host>,
        changes: &mut Vec<Change>,
    ) -> Result<()> {
        let (host, began) = (&facts.host, facts.host.now());
        loop {
            let doubt = catch_up(facts).await?;
            changes.retain(|it| !it.reply.is_canceled());
            if let Some(doubt) = doubt {
                for refused in changes.extract_if(.., |it| !it.way.accepts_loss) {
                    refused.reply.send(Err(Refusal::unavailable(doubt))).ok();
                }
                // An accepted loss gives up all that the store lacks, so what is held here goes back first.
                let repairs = facts.holding.lock().mirror().repairs_in_doubt();
                ensure!(repairs || !changes.is_empty(), doubt);
            }
            let lost = facts.holding.lock().mirror().lost();
            if lost > 0 {
                let repair = facts.holding.lock().mirror().repair(host.cluster());
                if self.commit(facts, repair).await? {
                    tracing::warn!(lost, "the store has lost changes of facts: putting them back");
                }
                continue;
            }
            if doubt.is_none() && facts.holding.lock().mirror().awaits_renewal() {
                self.renew(facts).await?;
                continue;
            }
            if !changes.is_empty() && !self.racer.give_way(host, &facts.turns).await {
                self.try_changes(facts, changes, doubt.is_some(), began).await?;
            }
            if changes.is_empty() && doubt.is_none() {
                return Ok(());
            }
        }
    }

    /// Writes a renewal's pages, or follows the server that does. They change no value, so the workers
    /// are told only afterwards.
    async fn renew(&mut self, facts: &Service<impl Host>) -> Result<()> {
        let host = &facts.host;
        loop {
            let Some(page) = facts.holding.lock().renewal(host.cluster()) else { return Ok(()) };
            if !self.write(facts, page).await? {
                break;
            }
        }
        let look = || {
            let holding = facts.holding.lock();
            (holding.mirror().head(), holding.mirror().awaits_renewal())
        };
        let (mut last, mut moved_at) = (look().0, host.now());
        while host.now() - moved_at < RENEWER_IS_GONE_AFTER {
            read_store(facts).await?;
            match look() {
                (head, awaits) if !awaits || head.run != last.run => break,
                (head, _) if head != last => (last, moved_at) = (head, host.now()),
                _ => host.sleep(POLL_EVERY).await,
            }
        }
        Ok(())
    }

    /// Answers each change that is refused, made or to be passed on. The others must be tried again.
    async fn try_changes(
        &mut self,
        facts: &Service<impl Host>,
        changes: &mut Vec<Change>,
        is_in_doubt: bool,
        began: Time,
    ) -> Result<()> {
        let unix_ms = facts.host.unix_ms().await?;
        // However long this thread then stalls, the commit fails if any later change has been made.
        let is_late = |it: &mut Change| it.way.expires_unix_ms.is_some_and(|it| it < unix_ms);
        for late in changes.extract_if(.., is_late) {
            late.reply.send(Err(Refusal::unavailable("the change has waited too long"))).ok();
        }
        let (append, verdicts) = draft(facts, changes, is_in_doubt, unix_ms)?;
        let head = append.head;
        if !self.commit(facts, append).await? {
            for it in std::mem::take(changes) {
                match it.way.writer {
                    Some(writer) => _ = it.reply.send(Ok(Outcome::PassOn(writer, it.edits))),
                    None => changes.push(it),
                }
            }
            if !changes.is_empty() {
                self.racer.lose(&facts.host, facts.host.now() - began).await;
            }
            return Ok(());
        }
        if is_in_doubt && verdicts.iter().any(Result::is_ok) {
            facts.note_informed(head.run);
        }
        for (Change { edits, reply, .. }, verdict) in changes.drain(..verdicts.len()).zip(verdicts)
        {
            let saved = |(Edit { name, value, .. }, revision)| Record { name, revision, value };
            let made = |first: u64| {
                let records = edits.into_iter().zip(first..).map(saved);
                Outcome::Made(records.filter(|it| it.value.is_some()).collect(), head)
            };
            reply.send(verdict.map(made)).ok();
        }
        Ok(())
    }

    /// [`Keeper::write`], and then tells the workers.
    async fn commit(&mut self, facts: &Service<impl Host>, append: Append) -> Result<bool> {
        let (head, has_records) = (append.head, !append.records.is_empty());
        let is_written = self.write(facts, append).await?;
        // Players keep what they know, rather than learn facts that are known to be old.
        let is_latest = head.position >= facts.position.load(Relaxed);
        if is_written && has_records && (facts.held().is_some() || is_latest) {
            facts.publish(&mut facts.holding.lock())?;
        }
        Ok(is_written)
    }

    /// Writes to the store, and then to the mirror. Returns false if another server has written first.
    async fn write(&mut self, facts: &Service<impl Host>, append: Append) -> Result<bool> {
        check_listed(&facts.host, append.head.run)?;
        // Refusals alone write nothing, but must not go by a deposed primary's facts.
        if append.records.is_empty() {
            return self.check_primary(&facts.host, true).await.map(|()| true);
        }
        if !facts.host.append(append.clone()).await? {
            return Ok(false);
        }
        let (Append { expected, head, records, .. }, mut holding) = (append, facts.holding.lock());
        ensure!(holding.mirror().head() == expected, "the store was slow to answer");
        holding.take_own(Page { head, records });
        Ok(true)
    }
}

/// A server believes an old store, once mended, only if it holds every change that it knows of.
///
/// Returns why it does not believe this one, if so.
async fn catch_up(facts: &Service<impl Host>) -> Result<Option<&'static str>> {
    let mut known = facts.position.load(Relaxed);
    let mut run = read_store(facts).await?;
    if !facts.is_informed_in(run) {
        facts.get_informed(run).await;
        known = facts.position.load(Relaxed);
        run = read_store(facts).await?;
    }
    let mut holding = facts.holding.lock();
    if holding.mirror().furthest() < known {
        return Ok(Some(HAS_LOST));
    }
    facts.publish(&mut holding)?;
    Ok((!facts.is_informed_in(run)).then_some(MAY_HAVE_LOST))
}

async fn read_store(facts: &Service<impl Host>) -> Result<Run> {
    loop {
        let (after, last) = {
            let holding = facts.holding.lock();
            (holding.mirror().position(), holding.mirror().head())
        };
        let page = facts.host.read(after).await?;
        // A server that starts has made sure already that the store is no clone's.
        if facts.held().is_some() && page.head.run != last.run {
            check_listed(&facts.host, page.head.run)?;
        }
        let mut holding = facts.holding.lock();
        // A loan may have replaced the mirror meanwhile.
        if holding.mirror().position() == after {
            holding.take_page(page, facts.vouched.load(Relaxed));
        }
        if holding.mirror().is_current() {
            return Ok(holding.mirror().head().run);
        }
    }
}

/// Only a run that the coordinator lists is known to be this cluster's, and not a clone's.
fn check_listed(host: &impl Host, run: Run) -> Result<()> {
    if host.listed_runs().last() != Some(&run) {
        host.list_run();
        bail!("the store's present run has yet to be listed in the coordinator");
    }
    Ok(())
}

/// Judges the first of the `changes` by the mirror, and makes one transaction of those.
fn draft(
    facts: &Service<impl Host>,
    changes: &[Change],
    is_in_doubt: bool,
    unix_ms: u64,
) -> Result<Draft> {
    let (host, cluster, mut holding) = (&facts.host, facts.host.cluster(), facts.holding.lock());
    host.check_open(holding.mirror().fence(cluster))?;
    holding.place(host)?;
    let verdicts = holding.draft(host, changes);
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
    let least = (1_000 * unix_ms).max(facts.position.load(Relaxed) + 1);
    let append = holding.mirror().append(cluster, least, values);
    let first = append.head.position + 1 - count;
    let placed = verdicts.into_iter().zip(offsets);
    Ok((append, placed.map(|(it, offset)| Ok(it?.unwrap_or(first + offset))).collect()))
}
