//! The loop of the facts' thread: read the store's news, tell the workers, and make the changes that wait.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::http::StatusCode;
use surefoot_coordinator::Stage;
use surefoot_game::SurroundingsLayout;
use surefoot_node::facts::Fact;
use surefoot_node::store::{Failure, Run};
use surefoot_service::Failures;
use surefoot_store::FactsPort;
use surefoot_store::facts::{ACCEPTED_LOSS, Mirror, Value};
use tokio::runtime::Handle;

use super::{Atlas, Change, Edit, Job, Outcome, seen, shown};
use crate::api::MAX_BULK;
use crate::http::problem::{Answer, Refusal};
use crate::hub::Hub;
use crate::worker::Control;

/// A change that is dated 500 ms ahead has about 180 ms to reach every server.
const POLL_EVERY: Duration = Duration::from_millis(25);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Keeper {
    hub: Arc<Hub>,
    runtime: Handle,
    port: FactsPort,
    mirror: Mirror,
    atlas: Atlas,
    /// The names whose facts the mirror has changed, and the atlas has yet to.
    unplaced: Vec<String>,
    failures: Failures,
}

/// The edits that one transaction is to make.
#[derive(Default)]
struct Draft {
    values: BTreeMap<String, Option<Value>>,
    /// What the atlas had before each edit that has been tried on it.
    undo: Vec<(String, Option<Arc<Fact>>)>,
}

impl Keeper {
    pub fn new(hub: Arc<Hub>, layout: SurroundingsLayout) -> Keeper {
        Keeper {
            runtime: Handle::current(),
            port: FactsPort::new(&hub.store),
            mirror: Mirror::default(),
            atlas: Atlas::new(layout),
            unplaced: Vec::new(),
            failures: Failures::default(),
            hub,
        }
    }

    pub fn run(&mut self, queue: &mpsc::Receiver<Job>) {
        // A hundred thousand new facts must not hold up the inputs.
        crate::yield_to_workers();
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
                Job::AcceptLoss(reply) => {
                    let outcome = self.accept_loss().map_err(|why| format!("{why:#}"));
                    reply.send(outcome.map_err(Refusal::unavailable)).ok();
                }
            }
        }
        let outcome = self.synchronize(&mut changes);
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
        reads.into_iter().for_each(|read| read(&self.mirror, outcome.is_ok()));
        outcome.is_ok()
    }

    /// The `changes` that are left after an error may or may not have been made.
    fn synchronize(&mut self, changes: &mut Vec<Change>) -> Result<()> {
        loop {
            self.catch_up()?;
            changes.retain(|it| !it.reply.is_closed());
            match self.mirror.lost() {
                0 if changes.is_empty() => return Ok(()),
                0 => self.try_changes(changes)?,
                lost => {
                    tracing::warn!(lost, "the store has lost changes of facts: putting them back");
                    self.append(BTreeMap::new())?;
                }
            }
        }
    }

    /// A server mends an old store if it holds every change that it knows of. Otherwise it can only refuse to believe one.
    fn catch_up(&mut self) -> Result<()> {
        if !self.hub.facts.has_published() {
            self.ask_peers()?;
        }
        let known = self.hub.facts.position.load(Relaxed);
        self.read_store()?;
        ensure!(
            self.mirror.furthest() >= known,
            "the store has lost confirmed changes of facts, which this server lacks too: unless another \
             puts them back, merge the store's later copy, or give `\"accept_loss\": true` to POST /v1/facts"
        );
        self.publish()
    }

    fn read_store(&mut self) -> Result<()> {
        loop {
            let page = self.port.read(self.hub.cluster.id, self.mirror.position())?;
            // A server that starts has made sure already that the store is no clone's.
            if self.hub.facts.has_published() && page.head.run != self.mirror.head().run {
                self.check_listed(page.head.run)?;
            }
            self.unplaced.extend(self.mirror.take(page));
            if self.mirror.is_current() {
                return Ok(());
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

    fn publish(&mut self) -> Result<()> {
        self.hub.facts.position.fetch_max(self.mirror.furthest(), Relaxed);
        self.hub.facts.held.store(self.mirror.furthest(), Relaxed);
        if self.hub.facts.has_published() && self.unplaced.is_empty() {
            return Ok(());
        }
        for names in self.unplaced.chunks(MAX_BULK) {
            let held = Vec::from_iter(names.iter().map(|name| self.mirror.get(name)));
            for (name, fact) in names.iter().zip(self.as_players_know(&held)?) {
                let fact =
                    fact.inspect_err(|why| tracing::error!(name, why, "no player knows a fact"));
                self.atlas.set(name, fact.unwrap_or(None));
            }
        }
        self.unplaced = Vec::new();
        self.hub.facts.has_published.store(true, Relaxed);
        let facts = Arc::new(self.atlas.by_place().clone());
        self.hub.workers.iter().for_each(|worker| worker.tell(Control::Facts(facts.clone())));
        Ok(())
    }

    /// Each value with its revision, in the cluster's version of the game.
    fn as_players_know(&self, values: &[Option<(u64, &Value)>]) -> Result<Vec<Known>> {
        let ours = self.hub.cluster.game.version;
        let earlier = values.iter().flatten().filter(|(_, it)| it.game_version < ours);
        let earlier = Vec::from_iter(earlier.map(|(_, it)| (it.game_version, it.bytes.clone())));
        let mut migrated = Vec::new().into_iter();
        if !earlier.is_empty() {
            let job = self.hub.translator.run(move |game| {
                Vec::from_iter(earlier.iter().map(|(from, old)| game.migrate_fact(*from, old)))
            });
            migrated = self.runtime.block_on(job).context("the game's code is stuck")?.into_iter();
        }
        let mut know = |(revision, value): (u64, &Value)| match value.game_version {
            version if version > ours => Err(format!("it is of version {version} of the game")),
            version if version == ours => self.atlas.fact(revision, value.region, &value.bytes),
            _ => self.atlas.fact(revision, value.region, &migrated.next().expect("one for each")?),
        };
        Ok(values.iter().map(|value| value.map(&mut know).transpose()).collect())
    }

    /// Answers each change that is refused, made or to be passed on. The others must be tried again.
    fn try_changes(&mut self, changes: &mut Vec<Change>) -> Result<()> {
        let stage =
            self.hub.coordinator.cluster_record().filter(|it| it.patches() == self.hub.patches);
        ensure!(
            stage.is_some_and(|it| *it.stage() == Stage::Open),
            "the world is closed for a patch"
        );
        let (mut draft, mut drafted) = (Draft::default(), 0);
        // A change of a fact that the draft has already must wait, so that it gets a revision of its own.
        while let Some(Change { edits, .. }) = changes.get(drafted)
            && edits.iter().all(|it| !draft.values.contains_key(&it.name))
        {
            let tried = draft.undo.len();
            match self.try_edits(edits, &mut draft) {
                Ok(()) => drafted += 1,
                Err(refusal) => {
                    self.undo(draft.undo.split_off(tried));
                    changes.remove(drafted).reply.send(Err(refusal)).ok();
                }
            }
        }
        self.undo(draft.undo);
        let Some(revisions) = self.append(draft.values)? else {
            for Change { edits, writer, reply } in std::mem::take(changes) {
                match writer {
                    Some(writer) => _ = reply.send(Ok(Outcome::PassOn(writer, edits))),
                    None => changes.push(Change { edits, writer, reply }),
                }
            }
            return Ok(());
        };
        // What is confirmed must be in a mirror too, in case the store goes back at once.
        let run = self.mirror.head().run;
        self.catch_up()?;
        ensure!(self.mirror.head().run == run, "the store has restarted meanwhile");
        for Change { edits, reply, .. } in changes.drain(..drafted) {
            let saved =
                |it: &Edit| Some(shown(&it.name, (revisions[&it.name], it.value.as_ref()?)));
            reply.send(Ok(Outcome::Made(edits.iter().filter_map(saved).collect()))).ok();
        }
        Ok(())
    }

    /// All the old values go first, so that facts can change places in one request.
    fn try_edits(&mut self, edits: &[Edit], draft: &mut Draft) -> Answer<()> {
        let refusal = |status, name, why| Refusal::new(status, format!("fact `{name}`: {why}"));
        for Edit { name, if_revision, .. } in edits {
            let revision = self.mirror.get(name).map_or(0, |(revision, _)| revision);
            if if_revision.is_some_and(|it| it != revision) {
                let why = format!("its revision is {revision}");
                return Err(refusal(StatusCode::PRECONDITION_FAILED, name, why));
            }
            draft.undo.push((name.clone(), self.atlas.set(name, None)));
        }
        let unused_revisions = (0..u64::MAX - draft.undo.len() as u64).rev();
        let values =
            edits.iter().zip(unused_revisions).map(|(it, at)| Some((at, it.value.as_ref()?)));
        let facts = self.as_players_know(&Vec::from_iter(values)).map_err(Refusal::unavailable)?;
        for (Edit { name, .. }, fact) in edits.iter().zip(facts) {
            if let Some(fact) = fact.map_err(|why| refusal(StatusCode::BAD_REQUEST, name, why))? {
                let room = self.atlas.check_room(&fact.region);
                room.map_err(|why| refusal(StatusCode::CONFLICT, name, why))?;
                draft.undo.push((name.clone(), self.atlas.set(name, Some(fact))));
            }
        }
        draft.values.extend(edits.iter().map(|it| (it.name.clone(), it.value.clone())));
        Ok(())
    }

    fn undo(&mut self, tried: Vec<(String, Option<Arc<Fact>>)>) {
        tried.into_iter().rev().for_each(|(name, old)| _ = self.atlas.set(&name, old));
    }

    /// Gives each name's new revision, or `None` if another server has written first.
    fn append(
        &mut self,
        values: BTreeMap<String, Option<Value>>,
    ) -> Result<Option<BTreeMap<String, u64>>> {
        self.check_listed(self.mirror.head().run)?;
        let least = (1_000 * crate::unix_ms()).max(self.hub.facts.position.load(Relaxed) + 1);
        let append = self.mirror.append(self.hub.cluster.id, least, values);
        let revisions = append.records.iter().map(|(_, it)| (it.name.clone(), it.revision));
        let revisions = BTreeMap::from_iter(revisions);
        match if revisions.is_empty() { Ok(()) } else { self.port.append(append) } {
            Err(error) if error.failure == Failure::Superseded => return Ok(None),
            outcome => outcome?,
        }
        Ok(Some(revisions))
    }

    /// A server that starts may find the store away, or older than what the others hold.
    fn ask_peers(&mut self) -> Result<()> {
        let Some((held, peer)) = self.runtime.block_on(seen::best_peer(&self.hub)) else {
            return Ok(());
        };
        let stored = self.port.read(self.hub.cluster.id, i64::MAX.cast_unsigned());
        if held >= self.hub.facts.position.load(Relaxed)
            && !stored.is_ok_and(|page| page.head.position >= held)
            && let Some(loan) = self.runtime.block_on(seen::borrow_from(&self.hub, peer))
        {
            self.mirror = Mirror::borrowed(loan);
            self.unplaced.extend(self.mirror.after("").map(|it| it.name.clone()));
            self.publish()?;
        }
        Ok(())
    }

    /// Any new record takes the store beyond all that a server has seen, and so ends every server's doubt.
    fn accept_loss(&mut self) -> Result<()> {
        loop {
            self.read_store()?;
            if self.append([(ACCEPTED_LOSS.into(), None)].into())?.is_some() {
                return Ok(());
            }
        }
    }
}

/// A fact as players know it, or `None` if it is deleted, or why no player can know it.
type Known = Result<Option<Arc<Fact>>, String>;
