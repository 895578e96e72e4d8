//! Runs the dry run's calls on a thread of their own, which is left behind if one loops or crashes.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use surefoot_game::Game;
use surefoot_net::thread::{Watched, trap_exits};
use surefoot_node::dry_run::SavedPlayer;
use surefoot_node::guard::{CallId, Guard};
use surefoot_node::incident::{Cause, Incident};

use crate::lookout::{Finding, HUNG_AFTER, LOOK_EVERY, Lookout};
use crate::serve::process::catch_panics_under;

/// Each may spin until the process ends.
const MAX_ABANDONED_THREADS: usize = 16;

/// How many commands a player would lose, or why it cannot be migrated.
type Outcome = Result<usize, Box<Incident>>;
/// Some players, and the place of the first to try.
type Job<G> = (Arc<Vec<SavedPlayer<G>>>, usize);

pub struct Tester<G: Game> {
    game: Arc<G>,
    guard: Arc<Guard>,
    lookout: Lookout<CallId>,
    jobs: Sender<Job<G>>,
    outcomes: Arc<Mutex<Vec<Outcome>>>,
    finished: Receiver<()>,
    abandoned_threads: usize,
}

impl<G: Game> Tester<G> {
    pub fn start(game: Arc<G>) -> Result<Self> {
        let (guard, outcomes) =
            (Arc::new(Guard::new(size_of::<G::Input>())), Arc::<Mutex<Vec<_>>>::default());
        let ((jobs, queue), (finish, finished), (watch, watched)) =
            (channel::<Job<G>>(), channel(), channel());
        let shared = (game.clone(), guard.clone(), outcomes.clone());
        std::thread::Builder::new().name("dry-run".into()).spawn(move || {
            let (game, guard, outcomes) = shared;
            watch.send(Watched::this_thread()).ok();
            catch_panics_under(guard.clone());
            // Without the filter, a call that exits only ends the dry run.
            trap_exits().ok();
            for (players, first) in queue {
                for player in &players[first..] {
                    let outcome = player.try_with(&game, &guard);
                    outcomes.lock().push(outcome);
                }
                finish.send(()).ok();
            }
        })?;
        let lookout = Lookout::new(watched.recv()?.context("cannot watch a thread")?, HUNG_AFTER);
        Ok(Tester { game, guard, lookout, jobs, outcomes, finished, abandoned_threads: 0 })
    }

    /// Gives each player's outcome, in order.
    pub fn try_all(&mut self, players: Vec<SavedPlayer<G>>) -> Result<Vec<Outcome>> {
        let (players, mut all) = (Arc::new(players), Vec::new());
        while all.len() < players.len() {
            self.jobs.send((players.clone(), all.len())).ok();
            let failure = self.wait()?;
            all.append(&mut self.outcomes.lock());
            if let Some(incident) = failure {
                // A call that was only very slow may have returned meanwhile.
                all.truncate(players.iter().take_while(|it| it.id() != incident.session).count());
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
            "this build loops or crashes on too many players to list them. The last was {session}: {message}"
        );
        *self = Tester { abandoned_threads, ..Tester::start(self.game.clone())? };
        Ok(())
    }
}
