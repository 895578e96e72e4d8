//! Runs a command's calls of the game on a thread of their own, which is left behind if one loops or crashes.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use surefoot_game::{Game, SessionId};
use surefoot_net::thread::trap_exits;
use surefoot_node::dry_run::SavedPlayer;
use surefoot_node::guard::{CallId, Guard};
use surefoot_node::incident::{Cause, Incident};
use surefoot_node::rescue::RescuedPlayer;
use surefoot_server::process::catch_panics_under;
use surefoot_server::process::lookout::{Finding, HUNG_AFTER, LOOK_EVERY, Lookout, watch_under};

/// Each may spin until the process ends.
const MAX_ABANDONED_THREADS: usize = 16;

/// What a new build is tried on.
pub trait Subject<G>: Send + Sync + 'static {
    type Output: Send;
    /// Its calls are guarded under this ID, which no other subject of the same trial has.
    fn id(&self) -> SessionId;
    fn try_with(&self, game: &G, guard: &Guard) -> Outcome<Self::Output>;
}

impl<G: Game> Subject<G> for SavedPlayer<G> {
    /// How many commands it would lose.
    type Output = usize;

    fn id(&self) -> SessionId {
        SavedPlayer::id(self)
    }

    fn try_with(&self, game: &G, guard: &Guard) -> Outcome<usize> {
        SavedPlayer::try_with(self, game, guard)
    }
}

impl<G: Game> Subject<G> for RescuedPlayer<G> {
    type Output = ();

    fn id(&self) -> SessionId {
        RescuedPlayer::id(self)
    }

    fn try_with(&self, game: &G, guard: &Guard) -> Outcome<()> {
        RescuedPlayer::try_with(self, game, guard)
    }
}

pub type Outcome<T> = Result<T, Box<Incident>>;
/// Some subjects, and the place of the first to try.
type Job<S> = (Arc<Vec<S>>, usize);

pub struct Tester<G: Game, S: Subject<G> = SavedPlayer<G>> {
    game: Arc<G>,
    guard: Arc<Guard>,
    lookout: Lookout<CallId>,
    jobs: Sender<Job<S>>,
    outcomes: Arc<Mutex<Vec<Outcome<S::Output>>>>,
    finished: Receiver<()>,
    abandoned_threads: usize,
}

impl<G: Game, S: Subject<G>> Tester<G, S> {
    pub fn start(game: Arc<G>) -> Result<Self> {
        let (guard, outcomes) =
            (Arc::new(Guard::new(size_of::<G::Input>())), Arc::<Mutex<Vec<_>>>::default());
        let ((jobs, queue), (finish, finished), (watch, watched)) =
            (channel::<Job<S>>(), channel(), channel());
        let shared = (game.clone(), guard.clone(), outcomes.clone());
        std::thread::Builder::new().name("dry-run".into()).spawn(move || {
            let (game, guard, outcomes) = shared;
            watch.send(watch_under(guard.clone())).ok();
            catch_panics_under(guard.clone());
            // Without the filter, a call that exits only ends the dry run.
            trap_exits().ok();
            for (subjects, first) in queue {
                for subject in &subjects[first..] {
                    let outcome = subject.try_with(&game, &guard);
                    outcomes.lock().push(outcome);
                }
                finish.send(()).ok();
            }
        })?;
        let lookout = Lookout::new(watched.recv()?.context("cannot watch a thread")?, HUNG_AFTER);
        Ok(Tester { game, guard, lookout, jobs, outcomes, finished, abandoned_threads: 0 })
    }

    /// Gives each subject's outcome, in order.
    pub fn try_all(&mut self, subjects: Vec<S>) -> Result<Vec<Outcome<S::Output>>> {
        let (subjects, mut all) = (Arc::new(subjects), Vec::new());
        while all.len() < subjects.len() {
            self.jobs.send((subjects.clone(), all.len())).ok();
            let failure = self.wait()?;
            all.append(&mut self.outcomes.lock());
            if let Some(incident) = failure {
                // A call that was only very slow may have returned meanwhile.
                all.truncate(subjects.iter().take_while(|it| it.id() != incident.session).count());
                all.push(Err(incident.clone().into()));
                self.replace_thread(&incident)?;
            }
        }
        Ok(all)
    }

    /// Waits until the job is done, or else names the call that will never return.
    fn wait(&mut self) -> Result<Option<Incident>> {
        let mut patience = LOOK_EVERY;
        while self.finished.recv_timeout(std::mem::take(&mut patience)).is_err() {
            match self.lookout.look(|| self.guard.current_call()) {
                Finding::Stuck(call, how) => {
                    if let Some(incident) = self.guard.blame(call, Cause::Loop, how) {
                        return Ok(Some(incident));
                    }
                }
                Finding::Crashed(how) => {
                    let blame = |call| self.guard.blame(call, Cause::Crash, how.clone());
                    return self.guard.current_call().and_then(blame).map(Some).context(how);
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn replace_thread(&mut self, Incident { session, message, .. }: &Incident) -> Result<()> {
        self.lookout.sideline()?;
        let abandoned_threads = self.abandoned_threads + 1;
        ensure!(
            abandoned_threads <= MAX_ABANDONED_THREADS,
            "this build loops or crashes on too many players or facts to list them. The last was {session}: {message}"
        );
        *self = Tester { abandoned_threads, ..Tester::start(self.game.clone())? };
        Ok(())
    }
}
