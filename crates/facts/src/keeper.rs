//! The one task that uses the store: it reads the news, tells the workers, and makes the changes that wait.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};
use surefoot_game::Time;
use surefoot_types::admin::CLOCK_SKEW;
use surefoot_types::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_types::store::Run;

use crate::loans::NEWS_WITHIN;
use crate::markers::ACCEPTED_LOSS;
use crate::service::{Change, Job, Outcome};
use crate::turns::{POLL_EVERY, Racer};
use crate::{
    Answer, Append, Edit, Head, Host, Mirror, Page, Record, Refusal, Service, Value, receipts,
};

/// So many edits end a batch.
pub const BATCH: usize = 4_096;
const CHECK_PRIMARY_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A marker that loses so many races is left to the next change, or to the servers that ask.
const MARKER_TRIES: usize = 3;
/// Whoever has written no page of a renewal or a replacement for so long is taken to have died.
const WRITER_IS_GONE_AFTER: Duration = Duration::from_secs(2);

const HAS_LOST: &str = "the store has lost confirmed changes of facts, which this server lacks too: \
    unless another puts them back, merge the store's later copy, or give `\"accept_loss\": true` to \
    POST /v1/facts";
const HAS_LOST_ANY: &str =
    "the store has lost confirmed changes of facts, or one that was under way";
const MAY_HAVE_LOST: &str = "too many servers have not answered, or have lost their disks, and they \
    may know of later facts than shard 0 does: start or retire them, or give `\"accept_loss\": true` \
    to POST /v1/facts";
const TORN: &str = "the store's facts are half replaced: unless a server finishes that, run \
    `merge-store` again, or bring back any copy of the store, or run `accept-store-loss --facts`";

/// It blocks, and so needs a thread of its own.
pub struct Keeper {
    queue: mpsc::Receiver<Job>,
    /// The last run of the store that was found to have every confirmed change.
    believed: Option<Run>,
    primary_checked_at: Time,
    racer: Racer,
    /// The last head at which the log was found torn, and since when.
    torn: Option<(Head, Time)>,
}

/// Whether the store may be used.
#[derive(Clone, Copy)]
enum Standing {
    /// It may, in the term of this head.
    Believed(FactsHead),
    /// Why not, and the offer with which an accepted loss would begin a term.
    Doubted(&'static str, FactsOffer),
}

/// A transaction, and for each change in it the verdict: its first revision, or its refusal.
type Draft = (Append, Vec<Answer<u64>>);

impl Keeper {
    pub(crate) fn new(queue: mpsc::Receiver<Job>) -> Keeper {
        let racer = Racer::default();
        Keeper { queue, believed: None, primary_checked_at: Time(0), racer, torn: None }
    }

    /// Returns once the workers have been given the facts, or the first attempt to get them has failed.
    /// It does not ask shard 0, which may be waiting for this very server.
    pub async fn start(&mut self, facts: &Service<impl Host>) {
        read_store(facts).await.and_then(|()| facts.publish(false)).ok();
        if facts.held().is_none() {
            facts.borrow_from_best(facts.host.members()).await;
        }
    }

    /// It never returns.
    pub async fn run(&mut self, facts: &Service<impl Host>) {
        let mut wait = Duration::ZERO;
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
        let (mut changes, mut reads, mut hurried) = (Vec::new(), Vec::new(), Vec::new());
        for job in jobs {
            match job {
                Job::Change(change) => changes.push(change),
                Job::Read(read) => reads.push(read),
                Job::Hurry(done) => hurried.push(done),
            }
        }
        let mut outcome = self.synchronize(facts, &mut changes).await;
        self.racer.end_turn(&facts.host).await;
        if outcome.is_ok() {
            if facts.owes_marker.swap(false, Relaxed) {
                mark_confirmed(facts).await.ok();
            }
            hurried.clear();
            outcome = self.check_primary(&facts.host, !reads.is_empty()).await;
        }
        let trouble = outcome.as_ref().err().map(|why| format!("{why:#}"));
        facts.host.report(trouble.as_deref());
        facts.trouble.lock().clone_from(&trouble);
        if let Some(why) = trouble {
            changes.into_iter().for_each(|it| _ = it.reply.send(Err(Refusal::unavailable(&why))));
        }
        facts.look(|mirror| reads.into_iter().for_each(|it| it(outcome.as_ref().map(|()| mirror))));
        outcome.is_ok()
    }

    /// A primary that was cut off or frozen with this server may have a successor, of which the coordinator's
    /// news has yet to come. Only a commit shows that it has none.
    async fn check_primary(&mut self, host: &impl Host, is_asked: bool) -> Result<()> {
        let is_due = host.now() - self.primary_checked_at > CHECK_PRIMARY_EVERY;
        if is_asked || is_due && !host.reaches_coordinator() {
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
            let shown = facts.shown.load(Relaxed);
            let standing = self.catch_up(facts).await?;
            changes.retain(|it| !it.reply.is_canceled());
            match standing {
                Standing::Doubted(why, _) => {
                    // A mere doubt may end by itself, and show that the store has lost nothing.
                    if why != MAY_HAVE_LOST {
                        facts.end_first_wait().await;
                    }
                    for refused in changes.extract_if(.., |it| !it.way.accepts_loss) {
                        refused.reply.send(Err(Refusal::unavailable(why))).ok();
                    }
                    ensure!(!changes.is_empty(), why);
                }
                Standing::Believed(head) if facts.look(Mirror::awaits_renewal) => {
                    renew(facts, head).await?;
                    continue;
                }
                Standing::Believed(head) if needs_later_tip(facts, head, shown) => {
                    let nothing = vec![(receipts::PREFIX.into(), None)];
                    write(facts, facts.look(|it| append_in(head, facts, it, shown, nothing))?)
                        .await?;
                    continue;
                }
                Standing::Believed(_) => {}
            }
            if !changes.is_empty() && !self.racer.give_way(host, &facts.turns).await {
                self.try_changes(facts, changes, standing, began).await?;
            }
            if changes.is_empty() && matches!(standing, Standing::Believed(_)) {
                return Ok(());
            }
        }
    }

    /// Makes the store and the mirror the same, and judges them by the head.
    async fn catch_up(&mut self, facts: &Service<impl Host>) -> Result<Standing> {
        let mut has_asked = false;
        loop {
            // A store that is read after the head is known has every change that the head takes in.
            let head = facts.head();
            read_store(facts).await?;
            while facts.look(|it| it.behind().is_some()) {
                replace_store(facts).await?;
                read_store(facts).await?;
            }
            let (run, tip, is_torn) = facts.look(|it| (it.head().run, it.tip(), it.is_torn()));
            ensure!(!is_torn || self.is_left_torn(facts), TORN);
            let is_in_term = head.term > 0 && head.run == run && tip.term <= head.term;
            let is_believed = is_in_term && tip >= head.confirmed && !is_torn;
            facts.publish(is_believed)?;
            if is_believed {
                self.believed = Some(run);
                return Ok(Standing::Believed(head));
            } else if !std::mem::replace(&mut has_asked, true) {
                let asked = facts.offer(FactsOffer::default()).await;
                asked.map_err(|why| {
                    if tip < facts.least_tip() { why.context(HAS_LOST_ANY) } else { why }
                })?;
                continue;
            } else if facts.head() != head {
                continue;
            }
            check_listed(&facts.host, run)?;
            // Players may know a change that was never confirmed. It is dropped only if no peer has it.
            let peers = facts.host.peers_that_are_up().await.unwrap_or_default();
            facts.host.within(NEWS_WITHIN, facts.borrow_from_best(peers)).await;
            if facts.look(Mirror::tip) > tip {
                continue;
            }
            let was_believed = self.believed == Some(run) || facts.look(|it| it.has_term_in(run));
            let (offer, is_sure) =
                facts.next_term(head, (run, tip), was_believed && !is_torn).await?;
            match (is_in_term, is_sure) {
                _ if is_torn => return Ok(Standing::Doubted(TORN, offer)),
                (true, _) => return Ok(Standing::Doubted(HAS_LOST, offer)),
                (_, false) => return Ok(Standing::Doubted(MAY_HAVE_LOST, offer)),
                _ => facts.offer(offer).await?,
            };
        }
    }

    /// Whether nobody goes on with the replacement that has torn the log.
    fn is_left_torn(&mut self, facts: &Service<impl Host>) -> bool {
        let (head, now) = (facts.look(Mirror::head), facts.host.now());
        self.torn.take_if(|(last, _)| *last != head);
        now - self.torn.get_or_insert((head, now)).1 >= WRITER_IS_GONE_AFTER
    }

    /// Answers each change that is refused, made or to be passed on. The others must be tried again.
    async fn try_changes(
        &mut self,
        facts: &Service<impl Host>,
        changes: &mut Vec<Change>,
        standing: Standing,
        began: Time,
    ) -> Result<()> {
        let (head, unix_ms) = (facts.look(Mirror::head), facts.host.unix_ms().await?);
        // However long this machine then stalls, the commit fails if any later change has been made.
        let today = refuse_late(&facts.host, changes, (head, standing), unix_ms).await;
        let (append, verdicts) = draft(facts, changes, standing, today)?;
        if append.expected != head {
            // A loan has come meanwhile.
            return Ok(());
        }
        let (term, is_empty) = (standing.head().term, append.records.is_empty());
        let tip = match append.records.last() {
            Some((position, _)) => Some(Tip { term, position: *position }),
            None => Some(facts.look(Mirror::tip)).filter(|it| it.term == term),
        };
        if let Standing::Doubted(_, offer) = standing
            && !is_empty
        {
            let begun = facts.offer(offer).await?;
            if (begun.term, begun.run) != (term, append.head.run) {
                return Ok(());
            }
        }
        if is_empty {
            // Refusals alone write nothing, but must not go by a deposed primary's facts.
            self.check_primary(&facts.host, true).await?;
        } else if write(facts, append).await? {
            facts.publish(true)?;
        } else {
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
        for (Change { edits, way, reply }, verdict) in changes.drain(..verdicts.len()).zip(verdicts)
        {
            // An acceptance that finds nothing to accept and changes nothing needs no other server.
            let is_idle = way.accepts_loss
                && matches!(standing, Standing::Believed(_))
                && edits.iter().all(|it| it.name.starts_with(receipts::PREFIX));
            let saved = |(Edit { name, value, .. }, revision)| Record { name, revision, value };
            let put = |first: u64| {
                edits.into_iter().zip(first..).map(saved).filter(|it| it.value.is_some()).collect()
            };
            reply.send(Ok(Outcome::Judged((verdict.map(put), tip.filter(|_| !is_idle))))).ok();
        }
        Ok(())
    }
}

impl Standing {
    /// The head in whose term changes are made.
    fn head(self) -> FactsHead {
        match self {
            Standing::Believed(head) | Standing::Doubted(_, FactsOffer { head, .. }) => head,
        }
    }
}

/// Refuses the changes that could undo a later one in the log with this `head`, and returns the date.
///
/// The server's own date may have stood still. But positions are dates, so a log that ends well before a
/// deadline has no change from after it. Any other needs the word of the peers, since it may also have been
/// written while most clocks were ahead.
async fn refuse_late(
    host: &impl Host,
    changes: &mut Vec<Change>,
    (head, standing): (Head, Standing),
    unix_ms: u64,
) -> u64 {
    let reached = head.position / 1_000 + CLOCK_SKEW.as_millis() as u64;
    let is_before = |it: &Change, date| it.way.expires_unix_ms.is_some_and(|it| it < date);
    let (mut today, mut latest) = (unix_ms, unix_ms);
    // An old copy's log ends early, and to accept its loss gives up the later changes that it lacks.
    let is_doubted = matches!(standing, Standing::Doubted(..));
    let is_word =
        |it: &Change| is_doubted && it.way.accepts_loss && it.way.expires_unix_ms.is_some();
    if changes.iter().any(|it| is_before(it, reached) || is_word(it)) {
        let confirmed = host.confirmed_unix_ms().await;
        for word in changes.extract_if(.., |it| confirmed.is_none() && is_word(it)) {
            word.reply.send(Err(Refusal::unavailable("too few servers confirm the date"))).ok();
        }
        (today, latest) = confirmed.map_or((today, today.max(reached)), |it| (it, it));
    }
    for late in changes.extract_if(.., |it| is_before(it, latest)) {
        late.reply.send(Err(Refusal::unavailable("the change has waited too long"))).ok();
    }
    today
}

/// Players who were `shown` a change that has been given up go by no earlier position. And the last
/// changes of an earlier term can be confirmed only beneath one of this term.
fn needs_later_tip(facts: &Service<impl Host>, head: FactsHead, shown: u64) -> bool {
    let tip = facts.look(Mirror::tip);
    let is_stranded = tip.term < head.term && facts.gate.lock().waits_since().is_some();
    tip.position < shown || is_stranded && check_open(facts).is_ok()
}

fn check_open(facts: &Service<impl Host>) -> Result<()> {
    facts.host.check_open(facts.look(|it| it.fence(facts.host.cluster())))
}

/// Raises the store's marker, unless a change has just done so.
async fn mark_confirmed(facts: &Service<impl Host>) -> Result<()> {
    for _ in 0..MARKER_TRIES {
        check_open(facts)?;
        let append = facts.look(|it| {
            let confirmed = confirmed_part(facts, it);
            it.append_with_markers(facts.host.cluster(), (0, confirmed), 0, Vec::new())
        });
        if append.records.is_empty() || write(facts, append).await? {
            break;
        }
        read_store(facts).await?;
    }
    facts.publish(false)
}

/// The position for the mirror's marker. A log without terms takes none, since its tip is its head.
fn confirmed_part(facts: &Service<impl Host>, mirror: &Mirror) -> u64 {
    let (tip, confirmed) = (mirror.tip(), facts.gate.lock().confirmed);
    if tip.term == confirmed.term && tip.term > 0 { tip.min(confirmed).position } else { 0 }
}

async fn read_store(facts: &Service<impl Host>) -> Result<()> {
    loop {
        let (after, last) = facts.look(|it| (it.position(), it.head()));
        let page = facts.host.read(after).await?;
        // A server that starts has made sure already that the store is no clone's.
        if facts.held().is_some() && page.head.run != last.run {
            check_listed(&facts.host, page.head.run)?;
        }
        let mut holding = facts.holding.lock();
        // A loan may have been taken meanwhile.
        if (holding.mirror().position(), holding.mirror().head()) == (after, last) {
            holding.change(|mirror| mirror.take(page));
            if holding.mirror().is_current() {
                return Ok(());
            }
        }
    }
}

/// Makes the store the same as the mirror, unless another server writes to it first.
async fn replace_store(facts: &Service<impl Host>) -> Result<()> {
    let host = &facts.host;
    for append in facts.look(|it| it.replacement(host.cluster(), host.names_in_a_transaction())) {
        check_listed(host, append.head.run)?;
        if !host.append(append).await? {
            return Ok(());
        }
    }
    tracing::warn!("the store had lost changes of facts: they were put back");
    Ok(())
}

/// Writes a renewal's pages, or follows the server that does. They change no value, so the workers
/// are told only afterwards.
async fn renew(facts: &Service<impl Host>, head: FactsHead) -> Result<()> {
    let host = &facts.host;
    loop {
        let Some(page) = facts.holding.lock().renewal() else { return Ok(()) };
        if !write(facts, facts.look(|it| append_in(head, facts, it, 0, page))?).await? {
            break;
        }
    }
    let look = || facts.look(|it| (it.head(), it.awaits_renewal() && it.behind().is_none()));
    let (mut last, mut moved_at) = (look().0, host.now());
    while host.now() - moved_at < WRITER_IS_GONE_AFTER {
        read_store(facts).await?;
        match look() {
            (head, awaits) if !awaits || head.run != last.run => break,
            (head, _) if head != last => (last, moved_at) = (head, host.now()),
            _ => host.sleep(POLL_EVERY).await,
        }
    }
    Ok(())
}

/// The transaction that makes these changes in the head's term, from the position `least` on.
fn append_in(
    head: FactsHead,
    facts: &Service<impl Host>,
    mirror: &Mirror,
    least: u64,
    changes: Vec<(String, Option<Value>)>,
) -> Result<Append> {
    // A loan may have brought another log since the store was judged.
    let is_same = mirror.head().run == head.run && mirror.tip().term <= head.term;
    ensure!(is_same, "the store has restarted meanwhile");
    let confirmed = if changes.is_empty() { 0 } else { confirmed_part(facts, mirror) };
    let least = least.max(head.confirmed.position + 1);
    Ok(mirror.append_with_markers(facts.host.cluster(), (head.term, confirmed), least, changes))
}

/// Writes to the store, and then to the mirror. Returns false if another server has written first.
async fn write(facts: &Service<impl Host>, append: Append) -> Result<bool> {
    check_listed(&facts.host, append.head.run)?;
    if !facts.host.append(append.clone()).await? {
        return Ok(false);
    }
    let (Append { expected, head, records, .. }, mut holding) = (append, facts.holding.lock());
    // A loan may have brought these very records.
    if holding.mirror().head() == expected {
        holding.change(|mirror| mirror.take(Page { head, records }));
    }
    Ok(true)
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
    standing: Standing,
    unix_ms: u64,
) -> Result<Draft> {
    let (host, cluster, mut holding) = (&facts.host, facts.host.cluster(), facts.holding.lock());
    host.check_open(holding.mirror().fence(cluster))?;
    holding.place(host)?;
    let verdicts = holding.draft(host, changes);
    let mut values = Vec::new();
    match standing {
        Standing::Doubted(..) if verdicts.iter().any(|it| matches!(it, Ok(None))) => {
            values.push((ACCEPTED_LOSS.into(), None));
        }
        // Not even the term's marker is written, since that would end the doubt. A repeat was for another loss.
        Standing::Doubted(why, _) => {
            let refusals =
                verdicts.into_iter().map(|it| it.and(Err(Refusal::unavailable(why)))).collect();
            return Ok((holding.mirror().append(cluster, 0, 0, []), refusals));
        }
        Standing::Believed(_) => {
            let refused = changes.iter().zip(&verdicts).filter_map(|(change, verdict)| {
                receipts::of_refusal(&change.edits, verdict.as_ref().err()?.0)
            });
            values.extend(BTreeSet::from_iter(refused).into_iter().map(|name| (name, None)));
        }
    }
    let has_repeat = verdicts.iter().any(|it| matches!(it, Ok(Some(_))));
    values.extend(has_repeat.then(|| (receipts::PREFIX.into(), None)));
    let mut offsets = Vec::new();
    for (Change { edits, .. }, verdict) in changes.iter().zip(&verdicts) {
        offsets.push(values.len() as u64);
        if matches!(verdict, Ok(None)) {
            values.extend(edits.iter().map(|it| (it.name.clone(), it.value.clone())));
        }
    }
    let count = values.len() as u64;
    let append = append_in(standing.head(), facts, holding.mirror(), 1_000 * unix_ms, values)?;
    let first = append.head.position + 1 - count;
    let placed = verdicts.into_iter().zip(offsets);
    Ok((append, placed.map(|(it, offset)| Ok(it?.unwrap_or(first + offset))).collect()))
}
