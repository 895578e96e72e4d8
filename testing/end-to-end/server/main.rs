//! The `surefoot` program from outside: real processes, a real client, HTTP and the command line.

mod addresses;
mod api;
mod brittle;
mod brittle_game;
mod builds;
mod carrying;
mod commands;
mod copies;
mod crowd;
#[path = "../../../crates/store/tests/stores/database.rs"]
#[allow(dead_code, reason = "the store's own tests use the rest")]
mod database;
mod deadlines;
mod eras;
#[path = "../../../crates/coordinator/tests/kv/etcd_cluster.rs"]
#[allow(dead_code, reason = "the coordinator's own tests use the rest")]
mod etcd_cluster;
mod feeds;
mod figures;
mod going_back;
mod late_words;
mod lifecycle;
mod memif;
mod merges;
mod mistakes;
mod operators_files;
mod origins;
mod patched_stores;
mod patches;
mod player;
mod poor_links;
mod quarantine;
mod relays;
mod requests;
mod returning;
mod rig;
mod routing;
mod samples;
mod signals;
mod stopping;
mod store;
mod store_runs;
mod stored_data;
mod successors;
mod views;
mod vouching;

use std::time::{Duration, Instant};

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// What `database.rs` takes from the store's tests.
mod subject {
    pub fn wait_for(what: &str, mut look: impl FnMut() -> Option<()>) {
        crate::wait_until(what, || look().is_some());
    }
}
