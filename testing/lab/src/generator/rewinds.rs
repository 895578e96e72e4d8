//! The threads that ask view servers for rewinds, at a steady rate however slow the answers, and the one
//! that judges those.

use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use crossbeam_channel::{Sender, TryRecvError, bounded, unbounded};
use futures::{StreamExt, stream};
use surefoot_game::{Game, WorldTime};
use surefoot_load::views::{Ledger, RewindJudge, RewindReport, Shooter};
use surefoot_net::thread::pin_to_cores;
use surefoot_server::api::{Rewind, RewindAnswer};
use surefoot_view::{Question, Rewound};
use surefoot_wire::view::Range;
use tokio::sync::Semaphore;
use tokio::time::{sleep, sleep_until};

use super::Plan;

const THREADS: u32 = 2;
/// Each has a pool of so many, as a backend would. The wait for one counts as latency.
const CONNECTIONS: usize = 16;
/// A question whose answer is not known yet is asked again after this, of the next view server.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// The sleep between the judge's turns, which spares it a wake-up for each answer.
const GATHER: Duration = Duration::from_millis(10);

/// It is told when the run begins, and asks until the run ends or the sender is dropped.
pub type Rewinders = (Sender<Instant>, JoinHandle<RewindReport>);

struct Asker {
    http: reqwest::Client,
    connections: Semaphore,
    urls: Vec<String>,
    secret: String,
    /// As [`RewindJudge::take`] takes them.
    outcomes: Sender<(Question, Outcome, (u64, Duration))>,
}

type Outcome = Result<Rewound, String>;

pub fn start(plan: &Plan, game: &impl Game, ledger: &Arc<Ledger>) -> Result<Rewinders> {
    ensure!(game.surroundings().is_some(), "--rewinds needs a game with a world time");
    let urls =
        Vec::from_iter(plan.audiences.iter().map(|(at, _)| format!("http://{at}/v1/rewind")));
    let cores = Vec::from_iter(plan.audiences.iter().flat_map(|(_, cores)| cores.iter().copied()));
    let (range_mm, batch) = (Range::new(game.view_range_mm()).enter_mm(), plan.play.rewind_batch);
    let ((outcomes, to_judge), (begin, run)) = (unbounded(), bounded::<Instant>(1));
    let thread = |nth: u32| {
        let http = reqwest::Client::builder().no_proxy().timeout(GIVE_UP_AFTER).build()?;
        let (urls, secret) = (urls.clone(), plan.secrets.views[0].reveal());
        let shooter =
            Shooter::new(ledger.clone(), range_mm, plan.scenario.seed ^ u64::from(nth) << 32);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok((
            nth,
            Asker {
                http,
                connections: Semaphore::new(CONNECTIONS),
                urls,
                secret,
                outcomes: outcomes.clone(),
            },
            shooter,
            runtime,
        ))
    };
    let threads = (0..THREADS).map(thread).collect::<Result<Vec<_>>>()?;
    let (from, until) = (plan.scenario.measure_from(), plan.scenario.duration());
    let gap = Duration::from_secs(1) * batch / plan.play.rewinds;
    let mut judge = RewindJudge::new(ledger.clone()).with_riding(game.riding());
    let work = move || {
        pin_to_cores(&cores).expect("these cores were allowed a moment ago");
        let Ok(start) = run.recv() else { return judge.finish() };
        let goes_on =
            |at: &Duration| *at < until && run.try_recv() != Err(TryRecvError::Disconnected);
        std::thread::scope(|scope| {
            for (nth, asker, mut shooter, runtime) in threads {
                let offsets = (nth..).step_by(THREADS as usize).map(move |turn| from + gap * turn);
                let dues = offsets.take_while(goes_on).map(move |offset| start + offset);
                let aim = move || Vec::from_iter((0..batch).map(|_| shooter.aim(world_time())));
                scope.spawn(move || runtime.block_on(asker.run(dues, aim)));
            }
            while let Ok(first) = to_judge.recv() {
                for (question, outcome, effort) in [first].into_iter().chain(to_judge.try_iter()) {
                    judge.take(question, outcome, effort);
                }
                judge.advance(world_time());
                std::thread::sleep(GATHER);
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
    async fn run(
        &self,
        dues: impl Iterator<Item = Instant>,
        mut aim: impl FnMut() -> Vec<Question>,
    ) {
        let wait = async |due: Instant| {
            sleep_until(due.into()).await;
            due
        };
        let dues = stream::iter(dues).then(wait).enumerate();
        dues.for_each_concurrent(None, |(turn, due)| self.settle(aim(), turn, due)).await;
    }

    async fn settle(&self, mut batch: Vec<Question>, turn: usize, due: Instant) {
        for (url, repeated) in self.urls.iter().cycle().skip(turn % self.urls.len()).zip(0..) {
            let answers = self.ask(url, &batch).await.unwrap_or_else(|why| {
                vec![
                    RewindAnswer { status: 503, rewound: None, error: Some(why.to_string()) };
                    batch.len()
                ]
            });
            let took = due.elapsed();
            for (question, answer) in std::mem::take(&mut batch).into_iter().zip(answers) {
                if answer.status == 503 && took < GIVE_UP_AFTER {
                    batch.push(question);
                    continue;
                }
                let rewound = answer.rewound.map(|it| Rewound {
                    players: it.players.into_iter().map(Into::into).collect(),
                    more: it.more,
                    trailing: it.trailing,
                });
                let outcome = rewound.ok_or(answer.error.unwrap_or_default());
                _ = self.outcomes.send((question, outcome, (repeated, took)));
            }
            if batch.is_empty() {
                return;
            }
            sleep(REPEAT_AFTER).await;
        }
    }

    async fn ask(&self, url: &str, batch: &[Question]) -> reqwest::Result<Vec<RewindAnswer>> {
        let rewind = |&Question { at_mm, time, radius_mm, limit }| Rewind {
            at_mm,
            world_time: time,
            radius_mm,
            limit: Some(limit),
            partial: false,
        };
        let _connection = self.connections.acquire().await;
        let request = self.http.post(url).json(&Vec::from_iter(batch.iter().map(rewind)));
        request.bearer_auth(&self.secret).send().await?.error_for_status()?.json().await
    }
}
