//! The threads that ask view servers for rewinds, at a steady rate however slow the answers, and the one
//! that judges those.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle, sleep};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use surefoot_game::{Game, WorldTime};
use surefoot_load::views::{Ledger, RewindJudge, RewindReport, Shooter};
use surefoot_net::thread::pin_to_cores;
use surefoot_server::ViewClient;
use surefoot_server::api::{Rewind, RewindAnswer};
use surefoot_view::{Question, Rewound};
use surefoot_wire::view::Range;

use super::Plan;

/// Each has one request under way at most.
const ASKERS: u32 = 32;
/// A question whose answer is not known yet is asked again after this, until it is too old.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// The sleep between the judge's turns, which spares it a wake-up for each answer.
const GATHER: Duration = Duration::from_millis(10);

/// It is told when the run begins, and asks until the run ends or the sender is dropped.
pub type Rewinders = (Sender<Instant>, JoinHandle<RewindReport>);

#[derive(Clone, Copy)]
struct Asked {
    question: Question,
    due: Instant,
    repeated: u64,
}

struct Asker {
    client: ViewClient,
    shooter: Shooter,
    batch: u32,
    outcomes: Sender<(Asked, Result<Rewound, String>, Duration)>,
}

pub fn start(plan: &Plan, game: &impl Game, ledger: &Arc<Ledger>) -> Result<Rewinders> {
    ensure!(game.surroundings().is_some(), "--rewinds needs a game with a world time");
    let servers = Vec::from_iter(plan.audiences.iter().map(|(server, _)| server.to_string()));
    let cores = Vec::from_iter(plan.audiences.iter().flat_map(|(_, cores)| cores.iter().copied()));
    let (range, batch) = (Range::new(game.view_range_mm()), plan.play.rewind_batch);
    let ((outcomes, to_judge), (begin, run)) = (unbounded(), bounded::<Instant>(1));
    let asker = |nth: u32| {
        let in_turn = servers.iter().cycle().skip(nth as usize).take(servers.len()).cloned();
        let shooter = Shooter::new(
            ledger.clone(),
            range.enter_mm(),
            plan.scenario.seed ^ u64::from(nth) << 32,
        );
        let client = ViewClient::connect(in_turn, &plan.secrets.views[0])?;
        Ok(Asker { client, shooter, batch, outcomes: outcomes.clone() })
    };
    let askers = (0..ASKERS).map(asker).collect::<Result<Vec<_>>>()?;
    let (from, until) = (plan.scenario.measure_from(), plan.scenario.duration());
    let (gap, mut judge) =
        (Duration::from_secs(1) * batch / plan.play.rewinds, RewindJudge::new(ledger.clone()));
    let work = move || {
        pin_to_cores(&cores).expect("these cores were allowed a moment ago");
        let (Ok(start), run) = (run.recv(), &run) else { return judge.finish() };
        std::thread::scope(|scope| {
            for (asker, nth) in askers.into_iter().zip(0..) {
                let offsets = (nth..).step_by(ASKERS as usize).map(move |turn| from + gap * turn);
                let dues = offsets.take_while(move |it| *it < until).map(move |it| start + it);
                scope.spawn(move || asker.run(dues, run));
            }
            while let Ok(first) = to_judge.recv() {
                for (asked, outcome, took) in [first].into_iter().chain(to_judge.try_iter()) {
                    judge.take(asked.question, outcome, (asked.repeated, took));
                }
                judge.advance(world_time());
                sleep(GATHER);
            }
        });
        judge.finish()
    };
    Ok((begin, Builder::new().name("rewinds".into()).spawn(work)?))
}

/// The lab's servers share its clock.
fn world_time() -> WorldTime {
    WorldTime::from_unix_ms(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

impl Asker {
    fn run(mut self, mut dues: impl Iterator<Item = Instant>, run: &Receiver<Instant>) {
        let mut repeats = VecDeque::<(Instant, Asked)>::new();
        loop {
            let due = dues.next();
            let Some(wake_at) = due.or(repeats.front().map(|(at, _)| *at)) else { return };
            if run.recv_deadline(wake_at).is_err_and(|why| why.is_disconnected()) {
                return;
            }
            let aim = |due| Asked { question: self.shooter.aim(world_time()), due, repeated: 0 };
            let fresh = (0..self.batch).filter_map(|_| due).map(aim);
            let again = std::iter::from_fn(|| repeats.pop_front_if(|(at, _)| *at <= wake_at));
            let batch = Vec::from_iter(fresh.chain(again.map(|(_, asked)| asked)));
            for (answer, asked) in self.ask(&batch).into_iter().zip(batch) {
                let took = asked.due.elapsed();
                if answer.status == 503 && took < GIVE_UP_AFTER {
                    let asked = Asked { repeated: asked.repeated + 1, ..asked };
                    repeats.push_back((Instant::now() + REPEAT_AFTER, asked));
                    continue;
                }
                let outcome = answer.rewound.map(|it| Rewound {
                    players: it.players.into_iter().map(Into::into).collect(),
                    more: it.more,
                    trailing: it.trailing,
                });
                _ = self.outcomes.send((
                    asked,
                    outcome.ok_or(answer.error.unwrap_or_default()),
                    took,
                ));
            }
        }
    }

    fn ask(&self, batch: &[Asked]) -> Vec<RewindAnswer> {
        let request = |&Asked { question: Question { at_mm, time, radius_mm, limit }, .. }| {
            Rewind { at_mm, world_time: time, radius_mm, limit: Some(limit), partial: false }
        };
        self.client.rewind(&Vec::from_iter(batch.iter().map(request))).unwrap_or_else(|why| {
            vec![
                RewindAnswer { status: 503, rewound: None, error: Some(why.to_string()) };
                batch.len()
            ]
        })
    }
}
