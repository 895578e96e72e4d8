//! One answer from a worker, shared by all who were waiting for it.
//!
//! Health checks and metrics need no token. If each request made the worker copy its figures, a
//! stranger could keep it from its players for as long as it liked.

use std::time::Duration;

use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep_until};

const ASK_EVERY: Duration = Duration::from_millis(10);

pub struct Question<T> {
    /// When the worker was last asked, and what it said, unless the asker gave up first.
    latest: Mutex<Option<(Instant, Option<T>)>>,
}

impl<T> Default for Question<T> {
    fn default() -> Self {
        Question { latest: Mutex::new(None) }
    }
}

impl<T: Clone> Question<T> {
    /// The answer is never from before this call. `None` if the worker has stopped.
    pub async fn ask(&self, query: impl FnOnce() -> oneshot::Receiver<T>) -> Option<T> {
        let arrived = Instant::now();
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((asked_at, Some(answer))) if *asked_at > arrived => return Some(answer.clone()),
            Some((asked_at, _)) => sleep_until(*asked_at + ASK_EVERY).await,
            None => {}
        }
        let (_, answer) = latest.insert((Instant::now(), None));
        *answer = query().await.ok();
        answer.clone()
    }
}
