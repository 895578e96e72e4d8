//! The `surefoot` program from outside: real processes, a real client, HTTP and the command line.

mod api;
mod brittle;
mod brittle_game;
mod builds;
mod carrying;
mod commands;
mod crowd;
mod eras;
mod going_back;
mod known_issues;
mod lifecycle;
mod mistakes;
mod player;
mod poor_links;
mod quarantine;
mod relays;
mod returning;
mod rig;
mod routing;
mod stopping;
mod store;
mod successors;
mod views;

use std::time::{Duration, Instant};

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
