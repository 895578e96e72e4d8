//! An answer that costs the workers time, and that anybody may ask for.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// A flood has it made no more often than this.
const EVERY: Duration = Duration::from_millis(100);
/// So much unused time is saved up, so that a few requests in a row need not wait.
const BURST: Duration = Duration::from_secs(5);

/// All who wait for it share one answer, which is never older than their requests.
pub struct Paced<T>(Mutex<Turns<T>>);

struct Turns<T> {
    spent_until: Instant,
    /// The last answer, and when its making began.
    last: Option<(Instant, T)>,
}

impl<T> Default for Paced<T> {
    fn default() -> Self {
        Paced(Mutex::new(Turns { spent_until: Instant::now(), last: None }))
    }
}

impl<T: Clone> Paced<T> {
    pub async fn get(&self, make: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let mut turns = self.0.lock().await;
        if let Some((_, answer)) = turns.last.as_ref().filter(|(began, _)| *began > asked) {
            return answer.clone();
        }
        if turns.spent_until > Instant::now() + BURST {
            sleep_until(turns.spent_until - BURST).await;
        }
        // It is paid for first, since the asker may hang up.
        let began = Instant::now();
        turns.spent_until = turns.spent_until.max(began) + EVERY;
        turns.last.insert((began, make.await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_flood_shares_few_answers_and_none_is_older_than_its_request() {
        let (paced, made, began) = (Paced::default(), Cell::new(0), Instant::now());
        let ask = || async {
            while began.elapsed() < Duration::from_secs(1) {
                let before = made.get();
                let make = async { made.replace(made.get() + 1) };
                assert!(paced.get(make).await >= before);
            }
        };
        tokio::join!(ask(), ask(), ask());
        assert!(EVERY * made.get() <= BURST + began.elapsed() + EVERY, "{made:?}");
    }
}
