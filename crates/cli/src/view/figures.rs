//! The thread that indexes figures. It has nothing else to do, so no number of them delays a frame.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Result;
use surefoot_game::Time;
use surefoot_view::{FigureNews, Figures};

use super::board::Board;

/// The servers' news of one round comes within about this of each other.
const GATHER: Duration = Duration::from_millis(5);
const QUEUED_NEWS: usize = 256;

/// Takes each answer, with when it was asked for.
pub type Indexer = SyncSender<(Time, FigureNews)>;

pub fn start_indexer(board: Arc<Board>) -> Result<Indexer> {
    let (indexer, news) = sync_channel(QUEUED_NEWS);
    let work = move || keep_indexing(&board, &news);
    std::thread::Builder::new().name("figures".into()).spawn(work)?;
    Ok(indexer)
}

fn keep_indexing(board: &Board, news: &Receiver<(Time, FigureNews)>) {
    let mut figures = Figures::default();
    loop {
        let patience = figures.next_deadline().map_or(Duration::MAX, |at| at - board.now());
        let first = match news.recv_timeout(patience) {
            Err(RecvTimeoutError::Disconnected) => return,
            received => received.ok(),
        };
        std::thread::sleep(GATHER);
        let all = first.into_iter().chain(news.try_iter());
        all.for_each(|(asked_at, it)| figures.handle_news(asked_at, it));
        let snapshot = Arc::new(figures.snapshot(board.now()));
        // The last one is freed after the lock is released, since the threads that serve clients wait for that.
        let _last = std::mem::replace(&mut *board.figures.lock(), snapshot);
    }
}
