//! The date in a fact's revision.

use std::time::UNIX_EPOCH;

use super::*;

#[test]
fn one_wrong_clock_does_not_date_the_log_of_facts() {
    let mut studio = Studio::new();
    studio.serve(server);
    studio.restart(3, || {
        let mut ahead = server();
        ahead.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
        ahead.envs([("FAKETIME", "+1d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        ahead
    });
    let admin = studio.client_of(3);
    wait_until("a fact is put", || {
        let change = door("door", Region::around([0; 3], 1_000), WorldTime(1));
        let Ok(put) = admin.change_facts([change]) else { return false };
        let dated = Duration::from_micros(put[0].revision);
        assert!(dated < UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60));
        true
    });
}
