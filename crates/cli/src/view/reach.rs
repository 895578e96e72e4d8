//! The servers that a view server reaches directly, any of which may pass a request on.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// A server within reach gives many frames in this time.
const LIFE: Duration = Duration::from_millis(500);
/// So many are tried at once.
const MOST_TRIED: usize = 8;

#[derive(Default)]
pub struct Reach(BTreeMap<SocketAddr, Instant>);

impl Reach {
    pub fn note_frame(&mut self, now: Instant, from: SocketAddr) {
        self.0.insert(from, now);
    }

    /// Those by way of which to try `server`. Servers of one zone often have neighbouring addresses, and
    /// are behind the same cut, so these are spread evenly from a `random` start.
    pub fn pick(&mut self, now: Instant, server: SocketAddr, random: usize) -> Vec<SocketAddr> {
        self.0.retain(|it, at| *it != server && now - *at < LIFE);
        let stride = self.0.len().div_ceil(MOST_TRIED).max(1);
        self.0.keys().skip(random % stride).step_by(stride).copied().collect()
    }
}

#[test]
fn any_other_server_that_has_lately_answered_may_be_picked_and_not_only_the_last() {
    let (mut reach, then) = (Reach::default(), Instant::now());
    let ([silent, cut, first, last], now) =
        ([1, 2, 3, 4].map(|port| SocketAddr::from(([10, 0, 0, 1], port))), then + LIFE);
    reach.note_frame(then, silent);
    [cut, first, last].into_iter().for_each(|it| reach.note_frame(now, it));
    assert_eq!(reach.pick(now, cut, 5), [first, last]);
    assert_eq!(reach.pick(now + LIFE, cut, 0), []);
    (0..80).for_each(|port| reach.note_frame(now, ([10, 0, 0, 2], port).into()));
    let ports = reach.pick(now, cut, 13).into_iter().map(|it| it.port());
    assert!(ports.eq((3..80).step_by(10)));
}
