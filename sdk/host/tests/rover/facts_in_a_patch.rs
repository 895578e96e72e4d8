//! No change of facts slips past a patch: neither after its dry run, nor through a server that missed it.
//! And a backup's facts from before a patch come back.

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
    let breezes = (0..2_000).map(|nth| {
        let Region { min_mm, max_mm } = Region::around([nth * 100_000, 0, 0], 10);
        let hex = Some("00".repeat(16));
        (nth.to_string(), Some(FactRequest { min_mm, max_mm, hex, ..FactRequest::default() }))
    });
    admin.change_facts(breezes).unwrap();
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
    // With its peers frozen the change cannot be confirmed, so no read may show it.
    wait_until("the fence is passed", || {
        let refusal = put(&stale, "wind", "07000000").err();
        refusal.is_some_and(|it| it.to_string().contains("the store has the change"))
    });
    assert!(!stale.facts().is_ok_and(|it| it != before));
}

/// Backs up a wind of each strength, deletes them all, and patches to a game that migrates clumsily.
fn back_up_and_patch(studio: &mut Studio, winds: &[u8]) -> (AdminClient, PathBuf) {
    let game = windy(studio, 1);
    let next = studio.cc("next.so", "-shared -fPIC sdk/host/tests/rover/clumsy_windy.c", &[]);
    let admin = studio.serve(|| hosting(SERVER, &game));
    let wind = |(nth, north): (i64, &u8)| {
        let Region { min_mm, max_mm } = Region::around([10_000 * nth, 0, 0], 10);
        let hex = Some(format!("{north:026x}000000"));
        (nth.to_string(), Some(FactRequest { min_mm, max_mm, hex, ..FactRequest::default() }))
    };
    wait_until("they are put", || admin.change_facts((0..).zip(winds).map(wind)).is_ok());
    run(studio.pointed(&mut hosting(SERVER, &game)).arg("backup").arg(studio.path("saved")), 0);
    admin.change_facts((0..winds.len()).map(|nth| (nth.to_string(), None))).unwrap();
    studio.patch(|| hosting(SERVER, &next), &[]);
    (admin, next)
}

fn restore(studio: &Studio, game: &Path, code: i32) -> String {
    let admin = studio.client_of(0);
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    let mut command = hosting(SERVER, game);
    command.args(["restore", "--skip-unfit-facts"]).arg(studio.path("saved"));
    run(studio.pointed(&mut command), code)
}

#[test]
fn a_backups_facts_come_back_although_their_migration_is_slow() {
    let mut studio = Studio::new();
    let (admin, next) = back_up_and_patch(&mut studio, &[3; 1_024]);
    restore(&studio, &next, 0);
    assert_eq!(admin.facts().unwrap().len(), 1_024);
}

#[test]
fn a_fact_that_crashes_its_migration_keeps_no_other_of_a_backup_out() {
    let mut studio = Studio::new();
    let (admin, next) = back_up_and_patch(&mut studio, &[3, 7, 4]);
    assert!(restore(&studio, &next, 1).contains("nothing was done"));
    let studio = std::cell::RefCell::new(studio);
    wait_until("a server has ended", || studio.borrow_mut().servers_lost() == 1);
    let mut studio = studio.into_inner();
    studio.restart_lost(|| hosting(SERVER, &next));
    let said = restore(&studio, &next, 0);
    assert_eq!(Vec::from_iter(admin.facts().unwrap().into_iter().map(|it| it.name)), ["0", "2"]);
    assert!(said.contains("Fact `1` cannot be put back"), "{said}");
}
