//! Deciding when players' packets have waited so long that the relay should drop them unread.
//!
//! A queue that empties now and then only absorbs bursts. One that never does makes every packet
//! late, and carries no more for it. Dropping costs no input, since a client sends again what
//! its owner lacks, and it spares the relay the replies, which are the dearer half of its work.

use std::time::Duration;

use surefoot_game::Time;
use surefoot_game::fixed::Rng;

/// How long the queue may go without emptying, in microseconds. It is drawn afresh each time,
/// because players send on a fixed beat, and a fixed period could always drop the same ones.
const PATIENCE_US: (i64, i64) = (20_000, 40_000);
/// The most that is dropped in one go. A flood may arrive faster than it can even be dropped.
const LONGEST_DROP: Duration = Duration::from_millis(10);

/// Watches the queue in front of a relay.
pub struct StandingQueue {
    /// When to begin to drop, unless the queue has emptied by then.
    drop_from: Option<Time>,
    rng: Rng,
}

impl StandingQueue {
    /// Any `seed` will do.
    pub fn new(seed: u64) -> StandingQueue {
        StandingQueue { drop_from: None, rng: Rng::new(seed) }
    }

    /// Notes a batch that was read at `now`, and says whether to drop it. A batch that is not full
    /// has emptied the queue, and is the freshest there is.
    pub fn should_drop(&mut self, now: Time, is_full: bool) -> bool {
        match self.drop_from {
            _ if !is_full => self.drop_from = None,
            Some(from) if now < from + LONGEST_DROP => return now >= from,
            _ => {
                let patience_us = self.rng.between(PATIENCE_US.0, PATIENCE_US.1);
                self.drop_from = Some(now + Duration::from_micros(patience_us as u64));
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Batches arrive every `gap_us`, and take 100 µs to forward or 10 to drop. Returns the longest
    /// wait of one that was forwarded in milliseconds, and how many were in the second.
    fn serve(gap_us: u64, burst: u64) -> (u64, u64) {
        let (mut queue, mut now_us) = (StandingQueue::new(1), 0);
        let (mut longest_us, mut forwarded) = (0, 0);
        let arrival_us = |batch: u64| batch / burst * burst * gap_us;
        for batch in (0..).take_while(|batch| arrival_us(*batch) < 1_000_000) {
            now_us = arrival_us(batch).max(now_us);
            let is_dropped =
                queue.should_drop(Time(now_us * 1_000), arrival_us(batch + 1) <= now_us);
            if !is_dropped {
                longest_us = longest_us.max(now_us - arrival_us(batch));
                forwarded += 1;
            }
            now_us += if is_dropped { 10 } else { 100 };
        }
        (longest_us / 1_000, forwarded)
    }

    #[test]
    fn bursts_lose_nothing_and_overload_builds_no_lasting_queue() {
        assert_eq!(serve(125, 80).1, 8_000);
        let (longest_ms, forwarded) = serve(50, 1);
        assert!(longest_ms <= 20 && forwarded > 8_500, "{longest_ms} ms, {forwarded}");
        assert!(serve(5, 1).1 > 6_000, "a flood must not stop it");
    }
}
