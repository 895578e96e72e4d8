//! No change of facts slips past a patch: neither after its dry run, nor through a server that missed it.

use surefoot::server::api::Fact;
use surefoot::server::{AdminClient, AdminError};

use super::studio::wait_until;
use super::*;

fn windy(studio: &Studio, version: u32) -> PathBuf {
    let arguments = format!("-shared -fPIC -DVERSION={version} sdk/examples/windy.c");
    studio.cc(&format!("windy-{version}.so"), &arguments, &[])
}

fn put(admin: &AdminClient, name: &str, north: &str) -> Result<Vec<Fact>, AdminError> {
    let (hex, Region { min_mm, max_mm }) = (Some(format!("{north:0>32}")), Region::EVERYWHERE);
    let wind = FactRequest { min_mm, max_mm, hex, ..FactRequest::default() };
    admin.change_facts([(name.into(), Some(wind))])
}

#[test]
fn a_fact_that_is_put_during_the_dry_run_is_tried_too() {
    let mut studio = Studio::new();
    let (game, [trying, go]) = (windy(&studio, 1), ["trying", "go"].map(|it| studio.path(it)));
    let source = "sdk/host/tests/rover/waiting_windy.c";
    let arguments = format!("-shared -fPIC -DTRYING={trying:?} -DGO={go:?} {source}");
    let next = studio.cc("next.so", &arguments, &[]);
    let admin = studio.serve(|| hosting(SERVER, &game));
    put(&admin, "wind", "03000000").unwrap();
    let refusal = std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the facts have been read", || trying.exists());
            let outcome = put(&admin, "gale", "00000001");
            std::fs::create_dir(&go).unwrap();
            outcome.unwrap();
        });
        studio.try_patch(|| hosting(SERVER, &next), &[], 1)
    });
    assert!(refusal.contains("open again") && refusal.contains("`gale`: too strong"), "{refusal}");
    wait_until("facts change again", || put(&admin, "gale", "04000000").is_ok());
    studio.patch(|| hosting(SERVER, &next), &[]);
    wait_until("they do after the patch", || put(&admin, "gale", "05000000").is_ok());
}

#[test]
fn a_server_that_has_missed_a_patch_changes_no_fact_until_it_has_asked_the_coordinator() {
    let mut studio = Studio::new();
    let [game, next] = [1, 2].map(|version| windy(&studio, version));
    studio.serve(|| hosting(SERVER, &game));
    let (admin, stale) = (studio.client_of(0), studio.client_of(3));
    let before = put(&stale, "wind", "03000000").unwrap();
    studio.signal(3, "STOP");
    let log =
        std::fs::read_dir(studio.path("coordinator")).unwrap().next().unwrap().unwrap().path();
    let log = std::fs::File::options().write(true).open(log).unwrap();
    let heard = log.metadata().unwrap().len();
    studio.patch(|| hosting(SERVER, &next), &[]);
    wait_until("the new build serves the facts", || admin.facts().is_ok());

    // It thaws with the store, and with no news of the coordinator or its peers.
    (0..3).for_each(|id| studio.signal(id, "STOP"));
    log.set_len(heard).unwrap();
    studio.signal(3, "CONT");
    wait_until("it uses the store", || stale.facts().is_ok());
    let refusal = put(&stale, "wind", "07000000").unwrap_err().to_string();
    assert!(refusal.contains("has yet to hear"), "{refusal}");
    assert_eq!(stale.facts().unwrap(), before);

    // The coordinator has in fact gone back, and the fence must not outlast that.
    wait_until("the fence is passed", || {
        put(&stale, "wind", "07000000").ok();
        stale.facts().is_ok_and(|it| it != before)
    });
}
