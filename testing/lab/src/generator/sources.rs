//! The threads that stream a run's figures, as a studio's servers would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use surefoot_game::{Game, Presence, SessionId, Tick, WorldTime};
use surefoot_load::views::Herd;
use surefoot_net::thread::pin_to_cores;
use surefoot_server::FigureSource;
use surefoot_server::api::Figure;

use super::Plan;
use crate::wait;

const FIGURES_PER_SOURCE: u64 = 2_000;
const SEND_EVERY: Duration = Duration::from_millis(100);
/// The figures live around the places at which so many players would spawn.
const PASTURES: u64 = 256;

/// Each source waits to be told when the run began, and streams until its sender is dropped.
pub type Sources = Vec<Sender<Instant>>;

/// Starts the sources of the run's herd, if it has one.
pub fn start<G: Game>(plan: &Plan, game: &G) -> Result<(Option<Arc<Herd>>, Sources)> {
    let Some(count) = plan.play.figures.map(u64::from) else { return Ok((None, Vec::new())) };
    ensure!(!plan.audiences.is_empty(), "--figures needs --views");
    let spawn = |session| Presence::of(game, session, Tick(0), &game.spawn(session));
    // Every server gets a source, so that a fault in any of them is felt.
    let sources = count.div_ceil(FIGURES_PER_SOURCE).max(plan.status.servers.len() as u64);
    let herd =
        Arc::new(Herd::new(count, sources, (0..PASTURES).map(SessionId).map(spawn).collect()));
    let cores = Vec::from_iter(plan.audiences.iter().flat_map(|(_, cores)| *cores).copied());
    let servers = Vec::from_iter(plan.status.servers.iter().map(|it| it.member.admin));
    let cluster = plan.admin.with_servers(&servers);
    let start = |number| {
        let (run, began) = bounded(1);
        let source = cluster.figure_source(format!("lab-{number}"));
        let (herd, cores) = (herd.clone(), cores.clone());
        std::thread::Builder::new().name(format!("source-{number}")).spawn(move || {
            pin_to_cores(&cores).expect("these cores were allowed a moment ago");
            stream(&herd, (number, &source), &began);
        })?;
        Ok(run)
    };
    let runs = (0..sources).map(start).collect::<Result<_>>()?;
    Ok((Some(herd), runs))
}

fn stream(herd: &Herd, (number, source): (u64, &FigureSource), run: &Receiver<Instant>) {
    let Ok(start) = run.recv() else { return };
    let mut due = start + SEND_EVERY * number as u32 / herd.sources() as u32;
    while run.recv_deadline(due) == Err(RecvTimeoutError::Timeout) {
        let time = WorldTime::from_unix_ms(wait::unix_time().as_millis() as u64);
        let figure = |Presence { session, position_mm, appearance, visibility, .. }| Figure {
            id: session.0,
            position_mm,
            appearance,
            visibility,
        };
        let list = herd.stream(start.elapsed().into(), number, time);
        // A list that no server takes shows in what the watchers count.
        source.show(time, list.into_iter().map(figure).collect()).ok();
        due = Instant::now().max(due + SEND_EVERY);
    }
}
