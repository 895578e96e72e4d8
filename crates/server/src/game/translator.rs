//! The thread that runs the game's code for the HTTP API: states and events to JSON, and JSON to
//! commands and facts.
//!
//! It has a watchdog, as a worker does. Once a player has been reported, no server shows the game that
//! player's state again, so a backend that tries the next server does not end that one too. Nor is the
//! game given a command again that it has failed to read, whomever that is for. Others may fail
//! as that one did, so until the release they are left to [`super::parser`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use serde_json::Value;
use surefoot_coordinator::{Coordinator, Record};
use surefoot_game::{Digest, MAX_STATE_BYTES, SessionId, Tick};
use surefoot_node::guard::Guard;
use surefoot_node::incident::{Call, Cause, Incident, ReportNumber};
use surefoot_node::map::ServerId;
use tokio::sync::{mpsc, oneshot};

use super::rules::Rules;
use crate::api::{PendingCommand, hash_key};
use crate::process;
use crate::worker::disks::Disks;
use crate::worker::watchdog;

const QUEUED_JOBS: usize = 256;
/// Longer than a worker's, since this code allocates all the time, and a starved thread may hold the
/// allocator's lock. No input waits meanwhile.
const HUNG_AFTER: Duration = Duration::from_secs(1);
/// The thread is stuck for as long as its watchdog waits for the coordinator.
const PATIENCE: Duration = Duration::from_secs(2);
/// Work on many items gives way to other jobs after this long.
const TURN: Duration = Duration::from_millis(50);

/// A failure on a fact that a request has brought is reported under this one ID. The next request may
/// fail as it did, so the report bars that call for all requests. It bars no stored fact.
const THE_WORLD: SessionId = SessionId(u64::from_be_bytes(*b"\xffworld\xff\xff"));

type Job = Box<dyn FnOnce(&Calls) + Send>;

pub struct Translator {
    jobs: mpsc::Sender<Job>,
    reports: Arc<Mutex<Reports>>,
}

/// The game, as a job may call it.
pub struct Calls {
    rules: Arc<dyn Rules>,
    guard: Arc<Guard>,
    reports: Arc<Mutex<Reports>>,
    server: ServerId,
    coordinator: Coordinator,
}

pub enum Parsed {
    Command(Vec<u8>),
    /// The game has failed to read another command, so this one must not be read in a server.
    TooRisky(Value),
}

#[derive(Default)]
struct Reports {
    last: ReportNumber,
    releases: u64,
    /// Of each player who has not been released since.
    by_session: BTreeMap<SessionId, (ReportNumber, Incident)>,
}

/// A player may be sound as it is now, so a failure on a backup's state is reported under a hash.
fn culprit_of_state(session: SessionId, version: u32, state: &[u8]) -> SessionId {
    let hash = Digest::of(&[&session.0.to_le_bytes(), &version.to_le_bytes(), state]);
    SessionId(u64::from_le_bytes(hash.0))
}

impl Translator {
    pub fn start(
        rules: Arc<dyn Rules>,
        server: ServerId,
        coordinator: Coordinator,
        disks: Disks,
    ) -> Result<Translator> {
        let (sender, mut jobs) = mpsc::channel::<Job>(QUEUED_JOBS);
        let (guard, reports) =
            (Arc::new(Guard::new(size_of::<u128>())), Arc::<Mutex<Reports>>::default());
        let (followed, translator) =
            (reports.clone(), Translator { jobs: sender, reports: reports.clone() });
        coordinator.subscribe(move |record| followed.lock().follow(record));
        let run = move || {
            watchdog::watch_this_thread(
                &guard,
                server,
                &coordinator,
                disks,
                Disks::default(),
                HUNG_AFTER,
            );
            process::catch_panics_under(guard.clone());
            let calls = Calls { rules, guard, reports, server, coordinator };
            while let Some(job) = jobs.blocking_recv() {
                job(&calls);
            }
        };
        let thread = std::thread::Builder::new().name("translator".into());
        thread.spawn(run).context("cannot start a thread")?;
        Ok(translator)
    }

    /// `None` if the thread is stuck.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Calls) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let job = move |calls: &Calls| {
            if !reply.is_closed() {
                reply.send(job(calls)).ok();
            }
        };
        let asked = async {
            self.jobs.send(Box::new(job)).await.ok()?;
            answer.await.ok()
        };
        tokio::time::timeout(PATIENCE, asked).await.ok()?
    }

    /// Runs `each` on all the items, in turns, so that their number cannot make the thread seem stuck.
    pub async fn run_each<I: Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<I>,
        each: impl Fn(&Calls, I) -> T + Copy + Send + 'static,
    ) -> Option<Vec<T>> {
        let (mut done, mut rest) = (Vec::with_capacity(items.len()), items.into_iter());
        while rest.len() > 0 {
            let turn = move |calls: &Calls| {
                let began = Instant::now();
                for item in rest.by_ref() {
                    done.push(each(calls, item));
                    if began.elapsed() >= TURN {
                        break;
                    }
                }
                (done, rest)
            };
            (done, rest) = self.run(turn).await?;
        }
        Some(done)
    }

    /// Whether [`Calls::try_state`] has ended a server with this state.
    pub fn is_fatal(&self, session: SessionId, version: u32, state: &[u8]) -> bool {
        let culprit = culprit_of_state(session, version, state);
        self.reports.lock().by_session.contains_key(&culprit)
    }

    /// Rises with each release, after which a call that was barred may be made again.
    pub fn releases(&self) -> u64 {
        self.reports.lock().releases
    }
}

impl Calls {
    pub fn view(&self, session: SessionId, state: &[u8]) -> Option<Value> {
        // Only this call can be found slow, since only here does a quick one pay a long one off.
        self.look_at(session, || self.guard.step(session, Call::Json, || self.rules.view(state)))
    }

    pub fn parse_command(&self, session: SessionId, json: Value) -> Result<Parsed> {
        if matches!(self.reported_call(session), Some(Call::Json | Call::Parse)) {
            bail!("the game's JSON code has failed on this player: release it, or give `hex`");
        }
        let hash = hash_key(&json.to_string()).to_le_bytes();
        if let Some(other) = self.reports.lock().player_who_was_sent(&hash) {
            bail!("the game's JSON code has failed on this command, for player {other}");
        }
        if self.reports.lock().by_session.values().any(|(_, it)| it.call == Call::Parse) {
            return Ok(Parsed::TooRisky(json));
        }
        self.guard.note_input(session, Tick(0), &hash);
        Ok(Parsed::Command(self.call(session, Call::Parse, || self.rules.parse_command(json))??))
    }

    pub fn show_event(&self, session: SessionId, game_version: u32, bytes: &[u8]) -> Option<Value> {
        let layout = self.rules.events().filter(|_| game_version == self.rules.version())?;
        let show = || (layout.to_json)(bytes);
        self.look_at(session, || self.guard.run_uncharged(session, Call::Json, show))
    }

    pub fn parse_fact(&self, json: &Value) -> Result<Vec<u8>, String> {
        let (layout, json) =
            (self.rules.facts().ok_or("this game has no facts")?, json.to_string());
        self.call_for(THE_WORLD, Call::Json, || (layout.parse_fact)(&json))
    }

    /// For a fact that a request has brought.
    pub fn migrate_fact(&self, from_version: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        self.call_for(THE_WORLD, Call::Migrate, || self.rules.migrate_fact(from_version, old))
    }

    /// A failure is reported under a hash of just what the game was given, and so bars no other fact.
    pub fn migrate_stored_fact(&self, from_version: u32, old: &[u8]) -> Result<Vec<u8>, String> {
        let hash = Digest::of(&[b"fact", &from_version.to_le_bytes(), old]);
        let culprit = SessionId(u64::from_le_bytes(hash.0));
        self.call_for(culprit, Call::Migrate, || self.rules.migrate_fact(from_version, old))
    }

    /// As at a login, a state of this version also passes if its `pending` commands mend it. Those of an
    /// earlier version are migrated too. An empty state is a deleted player's.
    pub fn try_state(
        &self,
        session: SessionId,
        version: u32,
        state: &[u8],
        pending: &[PendingCommand],
    ) -> Result<(), String> {
        if state.len() > MAX_STATE_BYTES || (state.is_empty() && pending.is_empty()) {
            return Err(format!("no state has {} bytes", state.len()));
        }
        let culprit = culprit_of_state(session, version, state);
        let judge = |state: &[u8]| {
            self.call_for(culprit, Call::Migrate, || self.rules.try_state(session, version, state))
        };
        let verdict = if state.is_empty() { Ok(()) } else { judge(state) };
        if verdict.is_ok() && version < self.rules.version() {
            return pending.iter().try_for_each(|command| {
                self.call_for(culprit, Call::Migrate, || {
                    self.rules.try_command(version, &command.hex);
                    Ok(())
                })
            });
        }
        if verdict.is_ok() || pending.is_empty() || version != self.rules.version() {
            return verdict;
        }
        let mut state = state.to_vec();
        for command in pending {
            self.call_for(culprit, Call::Migrate, || self.rules.apply(&mut state, &command.hex))?;
        }
        judge(&state)
    }

    /// For a `culprit` that is no player.
    fn call_for<T>(
        &self,
        culprit: SessionId,
        call: Call,
        code: impl FnOnce() -> Result<T, String>,
    ) -> Result<T, String> {
        if self.reported_call(culprit) == Some(call) {
            return Err(format!(
                "this code of the game's has failed before: mend it, and release {culprit}"
            ));
        }
        self.call(culprit, call, code).map_err(|why| why.to_string())?
    }

    fn look_at<T>(
        &self,
        session: SessionId,
        guarded: impl FnOnce() -> Result<Option<T>, Box<Incident>>,
    ) -> Option<T> {
        match self.reported_call(session) {
            Some(_) => None,
            None => self.conclude(guarded()).ok()?,
        }
    }

    /// It also tells the guard which reports this answer has taken into account.
    fn reported_call(&self, session: SessionId) -> Option<Call> {
        let reports = self.reports.lock();
        self.guard.note_report(reports.last);
        reports.by_session.get(&session).map(|(_, incident)| incident.call)
    }

    fn call<T>(&self, session: SessionId, call: Call, code: impl FnOnce() -> T) -> Result<T> {
        self.conclude(self.guard.run_uncharged(session, call, code))
    }

    fn conclude<T>(&self, outcome: Result<T, Box<Incident>>) -> Result<T> {
        self.guard.end_pass();
        let incident = match outcome {
            Ok(value) => return Ok(value),
            Err(incident) => incident,
        };
        let error = anyhow!("the game's code failed: {}", incident.message);
        if incident.cause == Cause::Slow {
            // It holds up every other player's reads, and only a report can reach its owner.
            let (coordinator, server) = (self.coordinator.clone(), self.server);
            let last_read = self.guard.last_report();
            let report = move || coordinator.report_crash(server, last_read, &incident);
            std::thread::Builder::new().name("report".into()).spawn(report)?;
        }
        Err(error)
    }
}

impl Reports {
    /// Who was reported for the command with this hash.
    fn player_who_was_sent(&self, hash: &[u8]) -> Option<SessionId> {
        let mut incidents = self.by_session.values().map(|(_, incident)| incident);
        let is_for_it = |it: &&Incident| {
            it.call == Call::Parse && it.inputs.iter().any(|(_, input)| input == hash)
        };
        incidents.find(is_for_it).map(|it| it.session)
    }

    fn follow(&mut self, record: Record) {
        match record {
            Record::CrashReport(report, incident) => {
                self.last = report;
                self.by_session.insert(incident.session, (report, incident));
            }
            Record::Release(report, session) => {
                self.releases += 1;
                self.by_session.retain(|it, (last, _)| *it != session || *last > report);
            }
            _ => {}
        }
    }
}
